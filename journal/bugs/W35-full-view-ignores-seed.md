# W35: a peer with a full view never dialed its seeds

**Found by.** A language model's independent check of the network.

**Symptom.** 28 restarted peers never found a seed that started later. Both sides were current.

**Cause.** A full view retried only seeds that had failed in the same run.

**Fix.** It retries each seed that has not answered in the last 360 rounds of this run. That also finds a seed that has lost
its disk.

**Test.** `tests/protocol/test_seed_retries.py`.

**Cost.** Up to one more dial to each seed per peer and 360 rounds.
