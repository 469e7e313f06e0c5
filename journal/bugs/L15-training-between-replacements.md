# L15: training between two replacements was dropped

**Found by.** A language model's independent check of the clients.

**Symptom.** Five epochs of +1, each followed by an evaluation in `replace_weights()`, saved 1.

**Cause.** All replacements between two calls of `step()` were merged, with the training between them.

**Fix.** Replacements merge only while no parameter changes between them.

**Test.** `tests/training/test_replacement_accounting.py`.
