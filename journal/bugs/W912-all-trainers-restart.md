# W912: pending steps count twice their mean if all peers stop and return in groups (open)

**Found by.** A tester (a language model), on real processes: first after a power loss of 33 peers with 8 stripes, then with default settings.

**Symptom.** 36 trainers announced their steps, saved them from one base two rounds later, and stopped at once. 16 restarted, and the other 20 did so 7 rounds later.
The steps moved the model by 1.8 to 2.0 times their mean in three runs, after SIGKILL or SIGTERM, with divisors of about 16 and 20. If all restart together, they share one divisor.

**Cause.** The owner's table of trainers and the heartbeat's `training_weight` are only in memory. The first block after the restart counts only the trainers that have returned.
The argument of [W321](W321-trainers-leave-the-divisor.md) does not apply, since the peers that have heard the announcements return with their disks.

**Fix.** None has been tried. A peer could save the last `training_weight` with its clock, and reserve it as after a failover.

**Test.** `tests/protocol/test_restart_of_all_trainers.py`, whose case with two groups is expected to fail.
