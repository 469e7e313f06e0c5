# L160: a restored snapshot with an earlier clock reused its original's labels (partly fixed)

**Found by.** The fault search, with a snapshot restore and a wall clock error.

**Symptom.** An update was reported as published, and was in no estimate.

**Cause.** Labels jump to the wall clock in each run. With a clock behind the saved labels there was no jump, so the copy issued the label that
its original had used for another update, and then found it in the manifest.

**Fix.** Labels then jump by a random amount, which is more than a run issues.

**Still open.** If the original has restarted after the snapshot, its own jump covers the copy's labels. A jump of days would win that only by chance, and
would end the order by time for copies with correct clocks. It needs an entry that is sealed before the copy meets any peer, which takes a second restart.

**Test.** `tests/protocol/test_label_jumps.py`.
