# H53: a rebase spent the disk reserve

**Found by.** A language model's independent check of the trainer's fixes.

**Symptom.** A phone that woke with 20 bytes a parameter left wrote 17 to rebase, and `suspend()` then returned False.

**Cause.** The reserve covered only the handover, which a stale peer cannot start before it has rebased.

**Fix.** The disk reserve of a peer that rebases is 32 bytes a parameter instead of 16.

**Test.** `tests/peer/test_budget.py`.

**Cost.** Those 16 bytes are not spent on updates. The reserve is still at most half of the limit, so the smallest
budgets do not cover a rebase.
