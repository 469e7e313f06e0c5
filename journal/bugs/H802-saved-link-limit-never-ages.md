# H802: a saved link limit never ended in short runs

**Found by.** A review by a language model.

**Symptom.** A phone that had once measured a slow link, and then ran for under 12 rounds at a time without a transfer, stayed a leaf.

**Cause.** The limit's age was saved every 12 rounds of a run.

**Fix.** It is saved after 1, 2, 4 and 8 more rounds too. That costs a leaf up to four small records in each run.

**Test.** `test_a_saved_limit_ends_although_each_run_is_short` in `tests/protocol/test_slow_links.py`.
