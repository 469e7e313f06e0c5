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

**Still open.** A gossip share that a fault delays subtracts a mean that its receiver no longer holds: -0.33 in the test below.
The share is committed, and its receiver cannot read one update's coefficient. Withholding the publish until gossip agrees again
would shorten this, but not end it for a group that is cut off. That was not built.

**Test.** `tests/protocol/test_heavy_joins.py`. Its random joins went negative with 41 of 200 seeds before, and with none of 600 after.
`test_a_late_gossip_share_makes_no_update_negative` is expected to fail.

**Cost.** Two fields of `Member`. Gossip and splits wait for a joiner's upload. Mean convergence of those joins went from 3.2 to 2.2 rounds.
