# W349: authors kept their remainders after a step had shrunk the tensor

**Found by.** An independent tester (a language model), on four real peers without a fault.

**Symptom.** After plain updates and a step that shrank a tensor 200-fold, the error stayed above 1e-3, although every author was online.

**Cause.** An author compared its rounding remainder with the estimate only when the accounts changed. A step changes only the progress.

**Fix.** It also does so when the progress changes.

**Test.** `test_authors_send_their_remainders_once_a_step_has_shrunk_the_tensor` in `tests/protocol/test_rounding.py`.

**Cost.** A peer that has saved plain updates makes a few passes over a stripe for each block of steps. One that only trains has no remainder.
