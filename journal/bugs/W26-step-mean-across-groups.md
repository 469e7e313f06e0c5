# W26: steps were averaged within each group

**Found.** By a language model's independent check under load.

**Symptom.** With two groups, the only trainer's step of 1 moved the estimate by 0.5, and a large `step_weight` got half of its share.

**Cause.** A step was scaled to its group's weight and its group's training members.

**Fix.** Owners gossip each group's weight and step weights, and report the totals to their members. Totals that predate a peer's
first step could omit peers that started with it, and every group would then claim the whole swarm's weight. So they can only lower that peer's scale.

**Test.** `tests/protocol/test_step_mean.py`.

**Cost.** While any peer has trained, one gossip exchange of each stripe in a round carries 40 bytes more for each group, at most 6.4 kB. Beyond 40
groups the totals are extrapolated. The step of a lone trainer is meant for more weight than its group has. If the group is cut off
before it has gossiped that step, its estimate moves by the swarm's weight over its own, until it reconnects. This affects the
steps of up to four rounds. Pairs keep their documented scale: there an update enters its own peer's estimate at once.
