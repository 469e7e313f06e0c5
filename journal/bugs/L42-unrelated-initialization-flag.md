# L42: an unrelated flag discarded all training

**Found by.** A language model's independent check of the trainer's fixes.

**Symptom.** With a `state_initialized` attribute on the root module, a loop without `step()` saved nothing.

**Cause.** The fix for W25 undid all unsaved progress of every tensor under the flag's layer.

**Fix.** Forward and optimizer hooks find the tensors that changed together with the flag. Only those are restored,
after the next optimizer step.

**Test.** `tests/training/test_unreported_changes.py`.

**Cost.** A copy of a layer's tensors at each forward pass and step while its flag is unset. NumPy and JAX have no such
hooks, so W25 is open there.
