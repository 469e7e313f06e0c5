# W218: a lone trainer's steps counted 1.5 times after groups merged

**Found by.** A language model's independent check under load.

**Symptom.** The members of another group suspended. For 3 rounds, `receipt.scale` was 12 in a swarm of weight 8.

**Cause.** The census kept the dissolved group's row until it expired, and the group that had taken its weight counted that too.

**Fix.** A step is scaled to the lowest connected weight that its peer has measured since the census's oldest row. Weight that has moved
between any groups since then was counted once at that time.

**Test.** `test_the_weight_of_a_dissolved_group_counts_once_for_a_step`.

**Cost.** If other groups are idle, new weight counts for a step only once every row is newer than its arrival.
