# W51: a generation turned -0.0 into 0.0

**Found.** By a language model's independent check of the operator's tools.

**Symptom.** The export of a pruned model differed from the published file.

**Cause.** An estimate never holds -0.0, so that equal values have equal digests. A piece on a grid lost the sign too.

**Fix.** Pieces keep the sign. The switch saves where the model has -0.0, and a zero there is served with that sign. Digests stay those of release 0.3.

**Test.** `test_a_generation_keeps_its_negative_zeros` in `tests/protocol/test_extreme_values.py`.

**Cost.** One bit a parameter in the snapshot and one copy for each read, only for a model with -0.0.

A later check found that `export --seed` still lost the sign. It now keeps it (`test_an_export_from_a_seed_keeps_negative_zeros`).
