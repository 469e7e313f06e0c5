# H1211: a small checkpoint stopped a peer whose disk budget was almost spent

**Found by.** An independent tester (a language model), with a real peer. 0.5 has the same check.

**Symptom.** With 50 kB of `disk_bytes` left, `save_checkpoint` of one byte stopped the peer with `StorageError`, in every run. A larger one raised `BudgetError`.

**Cause.** The call compared only the data with the remaining bytes. The store also needs room for the most that a frame can add, about 64 kB.

**Fix.** The check includes that room twice, once for the checkpoint and once for the peer's own small records. So checkpoints are refused from about 130 kB before the limit.

**Test.** `test_a_checkpoint_that_does_not_fit_the_disk_budget_never_stops_the_peer` in `tests/peer/test_budget.py`.
