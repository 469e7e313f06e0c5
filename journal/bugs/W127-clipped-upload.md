# W127: a clipped masked upload changed other parameters

**Found by.** A language model's independent check of the core. Release 0.3 has it too.

**Symptom.** With no fault, about 5% of the estimates had errors of 7% of an update's size in parameters that no update had changed.

**Cause.** An update that is saved between an offer and its invitation can exceed the batch's limit. Clipping the rotated values spread the
error over the whole segment, until the rest went up.

**Fix.** The segment is scaled down to the limit instead, so the upload is a multiple of the pending mass.

**Test.** `test_an_upload_above_its_limit_changes_no_other_value` in `tests/codec/test_masking.py`.

**Cost.** One more pass over each masked segment.
