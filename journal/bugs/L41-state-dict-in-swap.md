# L41: a `state_dict()` call lost training

**Found by.** A language model's independent check of the trainer's fixes.

**Symptom.** A loop that saved swapped-in average weights submitted as few as 87 of 400 steps.

**Cause.** The fix for W54 took a large change after `state_dict()` for a load. That matched the swap back, and manual
or compiled steps.

**Fix.** `state_dict()` only records checksums. The distributed loader is recognized by its own log events.

**Test.** `tests/training/test_unreported_changes.py`.
