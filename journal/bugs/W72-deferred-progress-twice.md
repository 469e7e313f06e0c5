# W72: two trainers submitted the same deferred progress

**Found by.** A language model's independent check of the trainer's fixes.

**Symptom.** A second trainer that attached to an offline peer resumed the deferred progress of the first. Both
submitted it later.

**Cause.** A trainer whose session had ended started another without reading the checkpoint.

**Fix.** Each deferral has a random id, which later checkpoints keep. A trainer whose session has ended drops a deferral
that the checkpoint shows as submitted.

**Test.** `tests/training/test_failing_calls.py`.

**Cost.** The steps that this trainer added to that deferral are dropped too, and counted in `stale_updates`.
