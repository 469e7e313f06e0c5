# W236: optimizer state that was restored after the join undid other peers' updates

**Found by.** A language model's independent check of the clients.

**Symptom.** In JAX, a saved schedule-free state took the estimate from 0.275 to 0.138.

**Cause.** Only the PyTorch adapter followed replacements.

**Fix.** If a block replaces only a copy in a pytree or dict, the copy restarts from the weights. If it replaces only the weights, the copy moves with them.
In JAX, an assignment of only the state before any training needs no block.

**Test.** `test_a_restore_of_half_of_the_pair_undoes_no_update`.

**Cost.** Each block copies such state and its weights.

**What remains.** An origin in a pytree, as in MADGRAD, keeps its offset, since the trainer does not know that optimizer's formula.
It must be restored with its own weights. `test_an_origin_that_is_restored_alone_undoes_no_update` is an expected failure.
