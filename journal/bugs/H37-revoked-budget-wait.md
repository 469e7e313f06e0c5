# H37: a revoked phone waited for its budget

**Found by.** A language model's independent check of the clients.

**Symptom.** `step()` blocked instead of raising `CredentialsError`.

**Cause.** The wait for the budget ignored `credentials_error`.

**Fix.** That error ends the wait.

**Test.** `tests/training/test_failing_calls.py`.
