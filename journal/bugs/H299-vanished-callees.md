# H299: peers that vanish delay the plain updates of a large swarm

**Open.** From 64 members, the calls of a collection of plain updates survive one timeout, so that a busy peer costs no second block ([mass start](../mass-start.md)).
A callee that has really gone now holds its collection for longer, and the next collection can meet another. Steps are not affected, since their sums drop stragglers.

**Found by.** Seven nights of 100 real peers, of which half go by `suspend` and the rest are killed. A fast peer's `suspend` took a median of 1.8 rounds, against 0.37 before that rule and
the [pacing](../resource-use.md) of small collections. Each is one run, and no update was lost. Blocks paused for up to 6 rounds while peers were going. We did not separate the two rules there.

In the simulator, with 24 peers and the rule forced on, a member that crashes in its batch delays the block from 0.3 to 1.1 rounds.

**Not built.** A call could fail at once if its dial is refused, but a phone that vanishes refuses nothing. An owner could drop stragglers while an author is stopping, at the cost of a second block.
