# W47: peers that stopped together lost their metrics

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** Six of nine peers got SIGTERM, and the window had a mean of 1 for 7.67.

**Cause.** Each handed its values to a neighbor without an acknowledgment, and that neighbor was stopping too.

**Fix.** A handover of recorded values is acknowledged. A stopping peer refuses it, and the sender tries its other
neighbors and then dials up to 8 contacts.

**Test.** `tests/fleet/test_metrics_handover.py`.

**Cost.** `close`, `suspend` and `leave` take one more round trip if the peer holds recorded values, and at most 2 s.
After that, or with a neighbor of release 0.3 that is stopping, the values are lost as in a crash. Two messages and the
feature `METRIC_HANDOVER`.
