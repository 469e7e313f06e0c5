# W25: data-dependent initialization was submitted again

**Found by.** A language model's trial of public bug reports.

**Symptom.** After a restart, a layer's first forward pass reset the swarm's `shift` from 3 to 1.2.

**Cause.** The flag that guards the initialization stays on each peer, and is unset in a new process.

**Fix.** When a forward pass in PyTorch changes a layer's flag, the trainer puts back the trained tensors that it changed.

**Test.** `tests/training/test_initialization.py`.

**Rejected.** Saving the flag does not help a new peer, and skips the filling of a local table that the flag may guard.

**Cost.** Those tensors lose one step in each run.

**Still wrong.** In NumPy and JAX, or outside a forward pass, no hook separates an initialization from training
([L42](L42-unrelated-initialization-flag.md)). `tests/training/test_undetected_faults.py` shows it.

No fix is possible there. The trainer sees one step in which a flag and a tensor have changed, as it does if an honest first step
sets the flag of a recurrent state. Dropping that step would lose all training of a loop with one `step()` a run.

**The correct loop.** `tests/training/test_ambiguous_loops.py` has the correct counterpart, and passes.

A tester (a language model) checked that both loops have the same calls and values, and found no gap.
