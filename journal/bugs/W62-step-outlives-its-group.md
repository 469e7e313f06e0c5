# W62: a step moved the estimate by many times its size after most of its group had stopped

**Found by.** A language model's independent check of the core under load.

**Symptom.** The only trainer of 12 peers saved a step of 1 with a scale of 12. Ten peers stopped, and the estimate moved by 6.

**Cause.** Pending mass counted as meant for the peer's joined weight at most.

**Fix.** At a start, and whenever the group loses weight, the scales in the unpublished receipts are compared with that weight. Below
45%, the pending mass is withheld. It is then divided among other groups, or enters when the weight returns.

After a smaller loss, the peer commits each lost member's part of the step to that member, as an owner does with a sum. The connected
peers' target then has the step at its size, so this needs no decision between a partition and an uninstall.

A withheld step was also divided among groups that had half of its weight together, as while a group forms again after a restart.
Until the departure timeout, they now need all of it, as a single group does.

**Open in 0.4.** A step moves the estimate by up to 2.2 times its `delta` if it is still withheld at the departure timeout,
or if it is pending together with a rebase, or goes up in a full masked batch, or if its owner learns of the loss first. A threshold of 90% was tried. It withheld the
step in 7 of 8 runs, but the peers then lacked a saved contribution until the departure timeout. If the absent peers were uninstalled,
Convergence requires that step at its receipt's scale within 60 rounds, and nobody can tell that from a partition. The threshold was undone.

A withheld step never enters if its weight was destroyed. Seed 5300127 fails `settlement` with such a step, and seed 71 fails `convergence`
with one that waits for the departure timeout.

**Test.** `tests/protocol/test_heavy_steps.py`. A step that is pending with a rebase is expected to fail.

**Cost.** Such a step is in doubt meanwhile. The peer saves and sends a copy of it for each lost member, which can read it.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_an_offline_step_counts_at_its_size_after_the_swarm_has_moved_on` in `tests/protocol/test_lone_trainer.py`.
