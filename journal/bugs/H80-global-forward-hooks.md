# H80: a constant option kept global forward hooks for a whole run

**Found by.** A language model's independent check of the clients. It came from the fix for W25.

**Symptom.** If a layer had `zero_init = False`, a strict `torch.export` of another module raised an error.

**Cause.** The option looked like an unset initialization flag, and the hooks stayed until such a flag was set.

**Fix.** They are removed at the first `step()`.

**Test.** `test_global_forward_hooks_end_with_the_first_step`.

**Cost.** Only an optimizer's hook detects a later initialization.

**Open.** The export still fails before the first `step()`. Two ways without global hooks were tried, and both let it pass. Hooks on the
module itself broke `torch.jit.script`, also with `torch.jit.ignore`. Setting `_compiled_call_impl` made a `DataParallel` replica silently run the original's
weights, which is worse than this error.

The optimizer hooks of [W20](W20-optimizer-weight-copy.md) also rule out `fullgraph=True` for the compiled `step` of the module's own optimizer. No other way to find its copies of the weights was tried.
