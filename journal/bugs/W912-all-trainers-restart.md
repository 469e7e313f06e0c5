# W912: pending steps count twice their mean if all peers stop and return in groups

**Found by.** A tester (a language model), on real processes: first after a power loss of 33 peers with 8 stripes, then with default settings.

**Symptom.** 36 trainers announced their steps, saved them from one base two rounds later, and stopped at once. 16 restarted, and the other 20 did so 7 rounds later.
The steps moved the model by 1.8 to 2.0 times their mean in three runs, after SIGKILL or SIGTERM, with divisors of about 16 and 20. If all restart together, they share one divisor.

**Cause.** The owner's table of trainers and the heartbeat's `training_weight` are only in memory. The first block after the restart counts only the trainers that have returned.
The argument of [W321](W321-trainers-leave-the-divisor.md) does not apply, since the peers that have heard the announcements return with their disks.

**Fix.** While a trainer has an announced or a pending step whose base has no block, it saves each new `training_weight` that it hears. After a restart, its offers have that weight, and an owner that has no row for it reserves that as after a failover.

**Rejected.** Every peer could save the weight, and report it to its neighbors. But the last heartbeat of a slot often precedes its withdrawals, so each slot would begin with the last one's cohort.

**A second case (W961).** At first only a pending step kept the weight. Another tester showed 2.0 times the mean when the first group had announced its steps, and saved them after its restart.

**A third case.** A trainer that began after the restart was added to the saved weight only if it reached the owner after a trainer with that weight. In the other order, four steps counted 1.33 times their mean, on real processes too.
A row of the owner's table now records when a new trainer has created it, and the owner adds those rows to the saved weight. Both orders give 1.00.
The first version added all of them, and so counted a trainer twice that had gone on while the others slept, which `tests/training/test_step_privacy.py` showed. Rows from before the last offer of a trainer that has since become stale are now left out.
A new trainer is still missed if it has reached an earlier owner that had no saved weight. And if the announcement of a trainer is lost, and it restarts before a block from its base, the trainers that began under the present owner count twice for that base.

**The saved weight does not expire.** A pending step does not age while nobody trains, so it outlasts a night, and so must the weight. `docs/training.md` had named only the K rounds of an announcement.

**Still open.** The first group knows only the trainers that its members had heard of, and none if no member had begun a step from that base. The steps then count up to twice their mean.

**A failed attempt.** The rejected option was built: every peer saves the weight, and a trainer that had no step adds its own to it. The open case then gave 1.00 instead of 2.
But five trainers with one step in each of five wake slots, and no fault, moved the model by 1, 0.5, 0.33, 0.25 and 0.2 in the simulator, against 1 each. With a second announcement that all withdrew, two of five slots had 0.5.
The last heartbeat that a peer hears can precede the withdrawals, and the next slot adds to that weight. The compounding could be removed, but not the half:
a peer that stops with that heartbeat has the same disk whether the others then withdraw or save their steps. Its next step is right in one of those executions only.

**Cost.** Up to one small record for each heartbeat, without a sync, and 8 bytes in an offer before compression. Trainers that had withdrawn since shorten the steps of one base.

**Test.** `tests/protocol/test_restart_of_all_trainers.py`.
