# L160: a restored snapshot with an earlier clock reused its original's labels (fixed)

**Found by.** The fault search, with a snapshot restore and a wall clock error.

**Symptom.** An update was reported as published, and was in no estimate.

**Cause.** Labels jump to the wall clock in each run. With a clock behind the saved labels there was no jump, so the copy issued the label that
its original had used for another update, and then found it in the manifest.

**Fix.** Labels then jump by a random amount, which is more than a run issues.

That failed if the original had restarted after the snapshot, since its own jump covered the copy's labels. Each run now leaves a [gap](../label-gaps.md) before its labels.

Filling the oldest gaps still lost the copy's offline update, if its clock was behind and the original had since had more than 3 offline runs. No gap is filled any more, and resumed runs
use labels above every clock, which the first run cannot cover. That fixes plain updates.

**Steps** left no gaps, so an offline step of such a snapshot was still taken for published. But a run that has caught up has seen the other disk's steps, and has taken a new id. So only a run that saves a step before that
needs protection, and one unused label suffices. Every disk that has the step skips that label too, whereas the jump of any other disk covers both. A disk that finds the label in a branch therefore knows that its step is not there,
and sends it under an author id that it derives from the label, as would each of its copies.

| Rejected | Reason |
|---|---|
| A gap for every run | 24 bytes for each job in every stripe's manifest are 175 MB a year for 20,000 nightly jobs. |
| Send every step again that this disk has not uploaded | A later snapshot may have published it, and it would count twice. |
| Offline steps above every clock, like plain updates | Each later run of that phone would need a gap too. |

Two disks that both run connected, on two sides of a partition, can still issue overlapping labels, which is a fork ([L3](L3-copied-disks.md)).

**Test.** `tests/protocol/test_label_jumps.py`. On real processes, such a step had a final receipt and the coefficient 0 before, and has 1 now.

**Cost.** 24 bytes in each stripe's manifest for each later run that saves a plain update, or a step before it has caught up, until the next generation.
A job trains only from a current estimate, and so adds nothing. Steps from before and after such a gap take two uploads.

With `benchmarks/step_latency.py --peers 30 --rounds 20`, in one run each before and after this and the neighboring fixes, `steady` stayed at 1.0 steps a round and 1.44 MB. In `crash_loops`, whose trainers restart often,
the rate fell from 0.89 to 0.82, and the state grew from 119 to 143 kB. We did not separate the gaps' share of that rate from chance.
