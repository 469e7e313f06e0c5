# H464: a malformed report ended an audit with a bare error

**Found by.** A review by a language model, and then a fuzz test.

**Symptom.** A contact id that is not hexadecimal raised `ValueError`, and a weight beyond the range of a float cannot be converted either.

**Cause.** Reports were checked only for their types.

**Fix.** Decoding checks those values, and such a report counts as no answer.

**Test.** `tests/peer/test_fuzzed_operator_data.py`, which also fuzzes generation files. That found nothing.

**Cost.** None.
