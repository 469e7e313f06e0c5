# H80: a constant option kept global forward hooks for a whole run

**Found by.** A language model's independent check of the clients. It came from the fix for W25.

**Symptom.** If a layer had `zero_init = False`, a strict `torch.export` of another module raised an error.

**Cause.** The option looked like an unset initialization flag, and the hooks stayed until such a flag was set.

**Fix.** They are removed at the first `step()`.

**Test.** `test_global_forward_hooks_end_with_the_first_step`.

**Cost.** Only an optimizer's hook detects a later initialization.

**Open.** The export still fails before the first `step()`. Hooks on the module itself would break `torch.jit.script`.
