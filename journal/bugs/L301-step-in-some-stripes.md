# L301: a step was dropped in only some stripes, by staleness or by a leave

**Found by.** A review by a language model, in the simulator. The docs listed the first form as a limit.

**Symptom.** A trainer that stopped between the blocks of two stripes and returned after K rounds had the factors 0.2 and 0. So did one whose `leave` lacked a full batch for 3 rounds. A wait returned for such a step.

**Cause.** Each stripe dropped steps by itself, whatever the others had uploaded.

**Fix.** The author decides for all stripes (`progress/step_staleness.py`). Before the first upload it syncs a mark in every log, after which the step cannot become stale. A copy of the disk infers the mark from any stripe that has published the step.
`leave` drops nothing, and times out. A wait raises if any stripe has dropped its step. The records of dropped steps and the revision of receipts are deleted.

**Test.** `test_a_step_that_one_stripe_has_is_finished_late_while_a_later_one_is_dropped`, `test_a_copy_finishes_an_old_step_that_its_original_has_sent_to_one_stripe` and `test_a_leave_returns_only_once_every_stripe_has_the_step`, in `tests/protocol/test_step_log.py`.

**Wrong guess.** Dropping a step once any one stripe had K later blocks dropped it earlier than promised in the others. It now needs K blocks in all.

**Cost.** One more sync a step. An interrupted step can count in its remaining stripes after any time, with the divisor of that round. A phone with a held step cannot leave until a batch is full.
