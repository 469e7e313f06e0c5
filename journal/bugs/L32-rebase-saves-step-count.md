# L32: a rebase saved a step count without its steps

**Found by.** A language model's independent check of the clients.

**Symptom.** A new trainer restored `step_count` 51, and no step was saved.

**Cause.** The rebase carried the live checkpoint.

**Fix.** The rebase of [L8](L8-oldest-phone-first.md) has no checkpoint.

**Test.** `test_a_running_phone_rebases_after_a_long_partition`.
