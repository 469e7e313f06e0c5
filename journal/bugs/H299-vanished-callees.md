# H299: peers that vanish delayed the plain updates of a large swarm

**Found by.** Seven nights of 100 real peers, of which half go by `suspend` and the rest are killed. A fast peer's `suspend` took a median of 1.8 rounds, and blocks paused for up to 6 rounds.

**Cause.** From 64 members, the calls of a collection of plain updates survived one timeout, so that a busy peer cost no second block ([mass start](../mass-start.md)).
A callee that had really gone held its collection for longer, and the next collection could meet another.

**Fix.** No call is persistent. A batch with a member that may only be busy is [retried in the same block](../block-drafts.md), and one with a stopping author goes on without it.
In the simulator, with 80 peers of which two vanish in each round, `suspend` takes a median of 1.5 rounds and at most 3.0. It took 3.5 and 10.0.

**Test.** `tests/protocol/test_stragglers.py`.

**Cost.** If a member pauses during its upload, the others in its batch upload again.
