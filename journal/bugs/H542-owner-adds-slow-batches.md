# H542: the owner aggregated every batch of slow authors

**Found by.** A review by a language model, in the simulator: the owner got 4 of 4 batches of 40 slow authors.

**Cause.** A batch without a capable member took its aggregator from the round's other offers. If all were slow, only the owner remained.

**Fix.** An owner keeps up to 1,024 capable authors of the last 12 rounds.

**Test.** `test_recent_fast_authors_aggregate_the_batches_of_slow_ones` in `tests/protocol/test_block_drafts.py`.
