# W5: an update counted negatively after heavy peers joined

**Found by.** The fault search, and a language model's independent check of the core under load.

**Symptom.** With no fault, current estimates counted an earlier update down to -0.56 times.

**Cause.** A group counted a member's weight at the group's estimate before that member's correction was summed.

1. Gossip then sent mass that the group lacked, or a split left the correction with too little weight.
2. A new owner gossiped just after a split, before the members had uploaded their parts of the old sum.
3. A report that crossed the split added its member again, which then got its part of the sum twice.
4. A slow member kept its part until its turn.

**Fix.** Members report a heavy correction until its owner has it, and upload it without a turn. Meanwhile the group does not
split, and does not gossip for up to 30 rounds. Every new owner waits before it gossips. A coordinator answers a crossing
report with the other half's configuration.

A delayed gossip share, or a member's correction that follows gossip (seed 5300280), subtracts a mean that the group has passed on: -0.33 in the test below.
The owner now withholds the publish until gossip has spread that mass so far that no update can be below -1/128.

**Open in 0.4.** A group that is cut off from the mass that cancels it holds a negative average. Convergence requires that average if the others were uninstalled,
and no peer can tell that from a partition. It is published once no other group is known, or after 30 rounds. A restart of the owner also ends the wait.

**Test.** `tests/protocol/test_heavy_joins.py`. Its random joins went negative with 41 of 200 seeds before, and with none of 600 after.
`test_a_late_gossip_share_makes_no_update_negative` has the delayed share.

**Cost.** Two fields of `Member`. One of `MeanSummary`. A late share can delay its stripe's publish. Gossip and splits wait for a joiner's upload. Mean convergence of those joins went from 3.2 to 2.2 rounds.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_the_update_of_a_dominant_peer_is_neither_magnified_nor_negative` in `tests/protocol/test_heavy_peers.py`.
