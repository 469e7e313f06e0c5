# W62: a step moved the estimate by many times its size after most of its group had stopped

**Found by.** A language model's independent check of the core under load.

**Symptom.** The only trainer of 12 peers saved a step of 1 with a scale of 12. Ten peers stopped, and the estimate moved by 6.

**Cause.** Pending mass counted as meant for the peer's joined weight at most.

**Fix.** At a start, and whenever the group loses weight, the scales in the unpublished receipts are compared with that weight. Below
45%, the pending mass is withheld. It is then divided among other groups, or enters when the weight returns.

**Still open.** After a smaller loss, a step moves the estimate by up to 2.2 times its `delta`. A threshold of 90% was tried. It withheld the
step in 7 of 8 runs, but the peers then lacked a saved contribution until the departure timeout. If the absent peers were uninstalled,
Convergence requires that step at its receipt's scale within 60 rounds, and nobody can tell that from a partition. The threshold was undone.

**Test.** `tests/protocol/test_heavy_steps.py`. The loss of half of the group is expected to fail.

**Cost.** Such a step is in doubt meanwhile.
