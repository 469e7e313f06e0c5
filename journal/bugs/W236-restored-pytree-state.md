# W236: optimizer state that was restored after the join undid other peers' updates (partly fixed)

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

**Origins in PyTorch.** A tester (a language model) noted that only a general rule is impossible. So the origins of `parameterfree`'s COCOB and KT now get the offset at which a zero gradient
moves nothing, as MADGRAD's does. That of TRAC becomes the weights, since TRAC has no sum of steps, and rescales the offset itself. The state's names select the rule, and no values do.
In the table, another peer's update takes a weight to 1.5, the optimizer alone loads its earlier state, and 20 steps follow.

| Optimizer | Before | After |
|---|---|---|
| COCOB and KT of `parameterfree` 0.0.1 | 1.0 | 1.5 |
| TRAC of `pytorch-optimizer` | 2.05 | 1.5 |

`test_a_parameter_free_optimizer_changes_no_remote_update_and_repeats_no_step` has optimizers with the same state. The cost is TRAC's offset, from which it tunes its scale, after each such load.
A tester found that it also resets when the model and the optimizer resume together, which was right before: toward a target of 2, a weight reached 2.078 in place of 1.774.

**TRAC after a whole resume.** A new trainer finds weights and an origin. In one execution they are from one checkpoint, and TRAC's steps have made their offset, which must stay. In another the application has saved only the optimizer, the weights are a later estimate,
and other peers' updates have made the same offset, which must not be rescaled. The calls and values are the same: TRAC keeps no sum of steps against which to check the offset.
`test_trac_that_resumes_with_its_own_weights_keeps_its_offset` and `test_trac_that_resumes_with_later_weights_rescales_no_remote_update` are that pair. 0.5 passes only the first, and this release only the second.

The reset was kept, since it moves no weight and changes only this phone's later steps, as it does for MADGRAD (1.43 in place of 1.559 in the same run). Keeping the offset turned another peer's update of 0.5 into 0.21.
The argument holds for state from a run without a trainer. Otherwise digests of each export on the peer's disk could tell the two apart, as for W201. That was not built.

**What remains.** In PyTorch, the origin of any other optimizer keeps its offset, and so does that of a release of these with other names.
`test_an_unknown_origin_that_is_restored_alone_follows_the_weights` is an expected failure.

**The correct loop.** An origin whose offset the optimizer's own steps have made has the same values, and must keep it. Only the sum of those steps differs, and reading it needs that optimizer's private names. `tests/training/test_ambiguous_loops.py` has it, and passes.
Exporting the weights with the state would serve every optimizer, and [failed for W201](W201-optimizer-reload-resets-copies.md).

**Check.** A second language model found that the argument for TRAC holds for state from a run without a trainer, since a zero gradient moves no weight from any origin.
**That for unknown origins does not hold.** The two optimizers differ in their sum of steps, and a step with a zero gradient on a copy of the optimizer reveals that without any name.
A script took the tensor whose shift moves the result of such a step equally, and shifted it until the step moved nothing. With the tests' COCOB and KT, a remote update then stayed at 1.5 instead of 1.0, and a whole resume was unchanged.
It did not help TRAC, and ran neither in the trainer nor with the published optimizers. It needs a copy of the optimizer's state and a step for each candidate, and cannot serve a step that needs a closure. That fix is left to try.
