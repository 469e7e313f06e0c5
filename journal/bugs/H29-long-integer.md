# H29: a very long integer stopped the peer

**Found by.** A language model's independent check of the local API.

**Symptom.** A `base_round_index` of 4,300 digits ended the process.

**Cause.** Formatting it for an error message raised `ValueError` inside a batch.

**Fix.** Both integer arguments that reach the core are limited to 64 bits before the call.

**Test.** `tests/peer/test_unusual_calls.py`.

**Cost.** None.

An independent check found it again in a later argument, so the limit now applies to every integer parameter.
