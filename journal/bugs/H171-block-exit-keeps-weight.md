# H171: a trainer's block did not suspend after a late change of schema

**Found by.** A language model's independent check of the clients.

**Symptom.** `GenerationMismatchError` left the block, and all weight stayed on the phone.

**Cause.** Only an error from the block's body led to a handover, not one from its last `synchronize()`.

**Fix.** Both do.

**Test.** `test_the_block_suspends_if_its_last_synchronization_finds_another_schema`.

**Cost.** None.
