# W160: an update counted as published while the debts of other copies held it

**Found by.** `tests/simulation/restore_search.py`, in 2 of 270 runs.

**Symptom.** Several restored peers had published an update among themselves, rolled back and joined their witnesses. For one round the
estimate had none of that update, while its peer reported it as published.

**Cause.** A rollback leaves pending mass on a peer with no weight. Pending mass counted as a correction for the weight that its peer
held, so the owners took a publish without it for complete.

**Fix.** After a rollback it counts for at least the joined weight (`mixing/late_mass.py`).

**Test.** Seed 120 in `tests/simulation/test_restore_search.py`.

**Cost.** In a group of under 8, gossip waits for that peer's first upload after each of its restarts.
