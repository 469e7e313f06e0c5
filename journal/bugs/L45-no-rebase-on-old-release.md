# L45: no rebase on training by peers of release 0.3

**Found by.** A language model's independent check of the trainer's fixes.

**Symptom.** An upgraded phone returned after only a 0.3 phone had trained. The estimate fell from 10 to 5, where 0.3
kept 8.4 of 9.5.

**Cause.** A rebase needs a lead in training distance, which only updates of upgraded peers create.

**Open.** No fix was tried. A 0.3 peer does not say whether a move of the estimate is training or the pull of old mass,
and rebasing on either is L8. A peer that suspends needs no rebase.

**Test.** `tests/training/test_rebase.py`.
