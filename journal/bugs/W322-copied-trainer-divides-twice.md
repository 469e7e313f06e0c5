# W322: a copied trainer was in the divisor twice

**Found by.** A review of the code by a language model.

**Symptom.** A lone trainer's directory was copied with a pending step. That step counted half.

**Cause.** The step has the former peer id as its author, and its offer the new one. The owner took the offer for that of another trainer.

**Fix.** A trainer is an author of a block if the block has the author of its offered steps (`progress/trainer_table.py`).

**Test.** `test_a_copy_of_a_trainer_is_in_the_divisor_of_its_inherited_step_once` in `tests/protocol/test_announcements.py`.
