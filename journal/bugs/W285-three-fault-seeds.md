# W285: three of 4,000 fault seeds broke a safety check

**Found by.** The fault search, in the seeds 100570, 102245 and 103805. Two of our three first guesses were wrong: the check of the first was right, and the second was not
[W281](W281-join-voided-with-an-update.md). Only the second needed a copied disk.

| Symptom | Cause | Fix | Test in `tests/protocol` |
|---|---|---|---|
| A peer left with the last copy of a final update. | The other disk was destroyed, and a leave waited for no download by its successor. | The successor must have reported the leaver's replica. | `test_last_copy.py` |
| Two updates counted twice, which the oracle read as mass without weight. | A copy had an unsynced third update, which the original lost in a power failure. Their entries conflicted in that label, and the copy sent all three with new labels. | A copy gives up the last label of its last entry if that ends the conflict. | `test_label_jumps.py` |
| A step had the scale 0, and counted. | Its author dropped it as stale after the upload. | The log keeps the labels of its last 8 dropped steps, and corrects the receipt when a branch ends at one. | `test_dropped_steps.py` |

A later upload covers the labels of a dropped step, so only the stop of an upload shows what it had. Steps that have shared an upload are therefore dropped together.
Leaving a gap for each dropped step was rejected, since phones drop one on many mornings and the rows would never go.

That left a receipt at the scale 0 if the step's branch was merged with a later step of its author before that author saw it. The third fix is therefore replaced:
an uploaded step [is never dropped as stale](L301-step-in-some-stripes.md).

A copy still repeated its entry if the original had lost several unsynced updates at once, until [W367](W367-copy-repeats-unlabelled-state.md).

**Cost.** A leave can wait for one more download. An upload of several steps costs a sync.

**Afterwards.** Of 8,081 seeds from 300000, 19 missed a deadline, and one found a check that did not count a holder which had switched generation.
In one, a restored snapshot published the first update of a copy's entry, which then counted twice ([L3](L3-copied-disks.md)).
The late seeds that we read mostly have slow links or `hold` ([H1](H1-slow-convergence.md)). These are not traced: in 304306, with `hold`, a copy never uploaded in one stripe. In 306880 and 307388
the swarm lacks the join of a peer that has left. In the first, the only other disk that had it was overwritten by a backup, so the oracle may expect too much. [H346](H346-untraced-fault-seeds.md) has since traced these, and 304716, 306893, 307764 and 307770. Of 300 earlier seeds in pairs, 5 failed, one with a divisor that was off by 1e-4.
