# W980: the package `trac-optimizer` rescaled other peers' updates

**Found by.** A language model, which ran the published optimizers to check the fix of [W236](W236-restored-pytree-state.md).

**Symptom.** Under `step()`, with no restore, another peer's update of 0.5 became 1.04 after 20 steps without a gradient for that weight.

**Cause.** TRAC rescales the distance of the weights from an origin. This package has it under the key `ref`, and never writes it. The trainer took it for the frozen target of a penalty, and did not move it.

**Fix.** `ref` within the state `_trac` is an origin. With `trac-optimizer` 0.0.2, the update then stayed 0.5.

**Test.** `test_a_parameter_free_optimizer_changes_no_remote_update_and_repeats_no_step`.

**Cost.** Each load of an estimate also moves that origin.
