# A killed `export` left a temporary file

**Found by.** A language model's independent check of the operator's tools, as a lead.

**Symptom.** Each kill left a hidden file of up to the model's size.

**Cause.** The name was random, and nothing looked for it again.

**Fix.** The name is derived from OUTPUT, and its writer holds a lock. The next export to that path deletes such files
that are not locked.

**Test.** `tests/cli/test_refused_operator_input.py`.

**Cost.** None.
