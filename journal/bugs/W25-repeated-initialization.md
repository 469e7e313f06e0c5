# W25: data-dependent initialization was submitted again

**Found by.** A language model's trial of public bug reports.

**Symptom.** After a restart, a layer's first forward pass reset the swarm's `shift` from 3 to 1.2.

**Cause.** The flag that guards the initialization stays on each peer, and is unset in a new process.

**Fix.** When a layer's flag changes, the trainer puts back those of its tensors that the swarm has trained.

**Test.** `tests/training/test_initialization.py`.

**Rejected.** Saving the flag does not help a new peer, and skips the filling of a local table that the flag may guard.

**Cost.** That layer loses its unsaved progress, usually one step in each run.
