# W19: a restore after a loss spike reverted half of the swarm's weights

**Found by.** A language model's independent check of the clients.

**Symptom.** After a diverged step and `load_state_dict`, 52% of the swarm's weights returned to the checkpoint.

**Cause.** Each replaced value was clipped to between zero and the trained progress. A large spike contains the return
to the checkpoint wherever their signs agree.

**Fix.** No replaced value is submitted. A replacement only selects the unsaved steps that remain: those up to the step
that it restores, none, or all. See [weight-replacement.md](../weight-replacement.md).

**Test.** `tests/training/test_replacement_accounting.py`.

**Rejected.** Always keeping the steps submits a spike that is under the divergence limit, although the application
undid it. Always dropping them loses an interval to each moving average.

**Cost.** `step()` reads a sample of the parameters: 1.2 ms of CPU for 40 tensors with 5M values, on a busy machine.
