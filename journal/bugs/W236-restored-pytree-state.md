# W236: optimizer state that was restored after the join undid other peers' updates

**Found by.** A language model's independent check of the clients.

**Symptom.** In JAX, a saved schedule-free state took the estimate from 0.275 to 0.138.

**Cause.** Only the PyTorch adapter followed replacements.

**Fix.** If a block replaces only a copy in a pytree or dict, the copy restarts from the weights. If it replaces only the weights, the copy moves with them.
In JAX, an assignment of only the state before any training needs no block.

**Test.** `test_a_restore_of_half_of_the_pair_undoes_no_update`.

**Cost.** Each block copies such state and its weights.

**Origins.** Joining with the untrained model and MADGRAD's saved state submitted all earlier training again, and a new generation reversed it.
The origin had kept an offset from the wrong weights. For Optax's MADGRAD, COCOB and Mechanic it now becomes the weights, and the sum
of steps zero (`test_an_origin_restarts_from_other_weights`). That costs their momentum at each join.

**What remains.** In PyTorch, the sums of COCOB and TRAC have no common names, so their origin keeps its offset.
`test_an_unknown_origin_that_is_restored_alone_follows_the_weights` is an expected failure.

**The correct loop.** An origin whose offset the optimizer's own steps have made has the same values, and must keep it. Only the sum of those steps differs, and reading it would need each optimizer's private names. `tests/training/test_ambiguous_loops.py` has it, and passes.
Its optimizer has no such sum. So the pair shows that no general rule exists, and not that a rule for COCOB or TRAC is impossible. Exporting the weights with the state would serve every optimizer, and
[failed for W201](W201-optimizer-reload-resets-copies.md), since it breaks the loading of earlier checkpoints.

A tester (a language model) checked this, and agrees that only a general rule is impossible, so rules for the keys of COCOB and TRAC are left to try.
