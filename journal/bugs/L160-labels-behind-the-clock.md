# L160: a restored snapshot with an earlier clock reused its original's labels (fixed for plain updates)

**Found by.** The fault search, with a snapshot restore and a wall clock error.

**Symptom.** An update was reported as published, and was in no estimate.

**Cause.** Labels jump to the wall clock in each run. With a clock behind the saved labels there was no jump, so the copy issued the label that
its original had used for another update, and then found it in the manifest.

**Fix.** Labels then jump by a random amount, which is more than a run issues.

That failed if the original had restarted after the snapshot, since its own jump covered the copy's labels. Each run now leaves a [gap](../label-gaps.md) before its labels.

Filling the oldest gaps still lost the copy's offline update, if its clock was behind and the original had since had more than 3 offline runs. No gap is filled any more, and resumed runs
use labels above every clock, which the first run cannot cover. That fixes plain updates.

**Still open.** Steps leave no gaps, so an offline step of a snapshot whose clock is behind is taken for published. It was not attempted. A gap would cost 24 bytes for each job in every
stripe's manifest, which is 175 MB a year for 20,000 nightly jobs, and step blocks and merges rely on one range for each author.

**Test.** `tests/protocol/test_label_jumps.py`.

**Cost.** 24 bytes in each stripe's manifest for each later run that saves a plain update, until the next generation.
