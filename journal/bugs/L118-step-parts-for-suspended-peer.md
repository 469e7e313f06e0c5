# L118: a suspend during a partition stranded its part of the other side's updates

**Found by.** A language model's independent check of the fix for L11.

**Symptom.** Two members were cut off as one of them saved an update, and two others suspended. After the heal, the running peers were current with 2/3 of that update, or less.

**Cause.** A member expected shares only from its owners, its coordinator and its partners. But a trainer commits parts of a pending step to the members
that it has lost, and any member can become the owner of a configuration that still counts the other side.

**Fix.** Every member that leaves a peer's configuration is an expected sender, unless it had handed over its weight. The peer's own withdrawal removes all
members, so this includes one whose failure the group has yet to notice. The peer then connects to those senders, and asks them.

**First attempt.** It added only trainers, and only once the group had dropped them.

**Test.** `test_a_suspend_expects_shares_from_a_trainer_that_is_cut_off` and the two tests after it. Both reproductions on real processes pass.

**Cost.** A suspend makes one handshake with each member to which it is not connected, and waits up to a quarter of a timeout for the replies.
After any member has failed or restarted, the next suspend of each other member passes its inbox on. So does one that can reach a member only through a relay.
In a simulated group of 20, a suspend took 0.02 to 0.13 rounds behind home NATs and 0.22 to 0.32 behind symmetric ones, against 0.02 to 0.08 before.
