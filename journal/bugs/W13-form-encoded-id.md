# W13: a retry of a form-encoded id applied twice

**Found by.** An earlier review by a language model.

**Symptom.** An id `a b` that a form encoder sent as `a+b` was saved as `a+b`. Its retry through `Client` was a new
update.

**Cause.** An unescaped `+` is a plus sign from curl, and a space from a form encoder. The peer cannot know which.

**Fix.** The peer saves that the id was ambiguous. The same data under the other reading raises `UpdateConflictError`,
which names the saved id. Returning its receipt instead could drop a new update.

**Test.** `test_client_retry_of_a_form_encoded_id_does_not_apply_twice` in `tests/peer/test_local_api.py`.

**Cost.** The record `FormIdSaved`, for such ids only.
