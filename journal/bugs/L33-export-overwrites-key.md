# L33: `export --overwrite` destroyed a private key

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** With the authority's file or credentials as OUTPUT, the command replaced them and exited with 0.

**Cause.** Unlike the other commands that replace a file, it did not look at the old content.

**Fix.** It refuses a file that holds a key.

**Test.** `tests/cli/test_refused_operator_input.py`.

**Cost.** None.
