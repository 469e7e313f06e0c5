# A fleet's first steps flooded the map of joins, and were exposed

**Found by.** A run of 20,000 real trainers, and a language model's review of the privacy rule.

**Symptom.** The first step took 7 rounds. In three of them each peer sent 0.7 MB, and nothing was published. 87 steps were exposed.

**Cause.** A first step wrote its weight into its author's join, which every peer replicates. Among 128 simulated trainers, each peer received every such row 7 times,
in 76 messages, and merged each changed row in a Python loop. The same rows decided whether a step needs a full batch, so the earliest steps, and those of a newcomer without the map, needed none.

**Fix.** From 32 members, every step needs a full batch. While a peer's map has less weight than the accounts, it counts the authors of its manifests too.
In such a swarm, a first step within a factor of 4 of the joined weight changes no version. Each peer gives the authors of its own branch their joined weight as their step weight,
and the digests of the map ignore that mark, so neither a flood nor a repair follows. The same run now sends no row. A merge of changed rows is vectorized.

Two options were dropped. Counting the branch's authors without saving the mark would forget all trainers at a new generation. Delaying the rows at random would keep the digests different, and so start repairs, for hours.

**Test.** `tests/protocol/test_first_steps_of_a_fleet.py`.

**Cost.** Fewer than `min_aggregation_count` trainers among 32 members now wait for others. In 0.5, 3 trainers beside 29 members that never train published at once; now they never do ([H19](H19-step-wait-takes-13-rounds.md)).
A bounded wait would expose the first steps of a fleet that starts slowly, so a timed-out wait names the cause instead. `trainer_count` rises only once a first step is published.
A peer that has missed all blocks of a generation may not count the phones that trained only in that one. A step weight that is not near the joined weight is still flooded, since `pushsum peers` must show it.
