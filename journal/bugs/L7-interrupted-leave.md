# L7: an interrupted leave and eight restarts destroyed weight

**Found by.** A language model's independent check of the core under load, and another of the ledger.

**Symptom.** With every disk intact, the swarm held a weight of 3 of 4, and the audit balanced.

**Cause.** A leaver's chain passes to its successor, and the peer continues that chain if its leave does not finish.
Once its announced lineage no longer overlapped the successor's copy, the greater depth was taken for proof of a fork.

**Fix.** A leaver's chain is only a prefix, so depth proves nothing against it. The liability stays with the successor,
which alone pays for a true earlier fork. Withdrawing it was rejected: the records are a committed share, and taking
them back would leave an interval in which both ends pay, or neither.

A successor that still runs 0.3 has the bug.

**Test.** `tests/protocol/test_long_lineages.py`: `test_restarts_after_an_interrupted_leave_write_off_nothing`.
`tests/simulation/life_cycle_search.py` finds it too.

**Cost.** A copy that left before its fork was detected is charged only on evidence that overlaps its chain.
