# L43: restoring the best state dropped the steps before it

**Found by.** A language model's independent check of the trainer's fixes.

**Symptom.** Early stopping within one update saved 0 of 100 good steps.

**Cause.** The exact rewind needed a `step()` since the last loaded estimate. Otherwise any point nearer to the start
than to the end took back all steps.

**Fix.** `state_dict()` calls are recorded too, and the records outlive loads, with the origin that they had. An
unrecorded point along the steps keeps that fraction of them.

**Test.** `tests/training/test_replacement_accounting.py`.

**Cost.** Up to two more copies of the model between updates, and a checksum of the parameters for each `state_dict()`
call.
