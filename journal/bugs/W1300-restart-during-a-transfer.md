# W1300: a restart during a transfer loses the owner's list of trainers (open)

**Found by.** A tester (a language model) that checked the fix of [H1242](H1242-owner-in-a-crash-loop.md), on real processes. Release 0.5 has it too.

**Symptom.** Four trainers announced steps from one base, and two of them stopped. The owner was killed just after it had transferred its account, and restarted at once. With a one-way delay of 20 ms,
the four steps moved the model by 1.5 times their mean in every run, and by 1.07 in some runs in which the two had only paused. They moved it by at most their mean if the owner was not killed, was killed later, stayed down until a failover, or had announced a step itself.

**Cause.** The transfer is a saved block, but the `TrainerList` that follows it is only in memory. The next run spreads the block while the old heartbeat is alive. The successor then takes the role without a failover, and so does not reserve that heartbeat's `training_weight`.
Its first block counts only the trainers that can reach it. The argument of [W321](W321-trainers-leave-the-divisor.md) does not apply, since every peer has heard that weight.

Since H1242, a restarted owner transfers its account after about 0.1 rounds instead of 2. A second crash therefore hits that moment after another uptime.

**Fix.** None was tried, since the source was frozen. A successor could reserve the weight of the previous owner's last heartbeat until a list replaces it. The owner would then have to send an empty list too, which release 0.5 does not.

**Test.** `test_an_announcement_outlasts_a_restart_of_the_owner_during_a_transfer` in `tests/protocol/test_announcements.py` is expected to fail.
