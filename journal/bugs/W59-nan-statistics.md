# W59: statistics that were NaN were never loaded again

**Found by.** A language model's independent check of the clients.

**Symptom.** After one NaN batch, a new trainer served NaN, and `join` reported another schema.

**Cause.** A buffer that is not finite was taken for a placeholder, even if the peer averages it.

**Fix.** A buffer that the peer has is averaged whatever its values are.

**Test.** `tests/training/test_resumed_roles.py`.
