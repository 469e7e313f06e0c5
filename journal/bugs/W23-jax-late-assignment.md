# W23: a JAX assignment after `synchronize()` was submitted

**Found by.** A language model's independent check of the clients.

**Symptom.** Assigning the best parameters after the loop and a `synchronize()` returned the swarm from 3 to 1.

**Cause.** The tree of the last step was forgotten at the first save.

**Fix.** The setter keeps the previous tree whenever `step_count` is positive, also after a restart.

**Test.** `tests/training/test_jax_replacement.py`.
