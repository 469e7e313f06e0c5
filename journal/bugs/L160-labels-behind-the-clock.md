# L160: a restored snapshot with an earlier clock reused its original's labels (partly fixed)

**Found by.** The fault search, with a snapshot restore and a wall clock error.

**Symptom.** An update was reported as published, and was in no estimate.

**Cause.** Labels jump to the wall clock in each run. With a clock behind the saved labels there was no jump, so the copy issued the label that
its original had used for another update, and then found it in the manifest.

**Fix.** Labels then jump by a random amount, which is more than a run issues.

That failed if the original had restarted after the snapshot, since its own jump covered the copy's labels. Each run now leaves a [gap](../label-gaps.md) before its labels.

**Still open.** The copy's offline update is lost if its clock is behind, and the original has since had more than 3 runs that saved an update before they were current.
No bounded manifest can be exact for all runs. The labels of training steps have no gaps, and rely on the clock.

**Test.** `tests/protocol/test_label_jumps.py`.
