"""Fleet metrics: the totals of each window of rounds, added in masked batches. See journal/metrics-in-batches.md."""
