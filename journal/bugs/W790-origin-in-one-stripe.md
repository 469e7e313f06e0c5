# W790: a step counts in only some stripes if the older of two origins has a branch in only some (fixed, except for a stripe that both have)

**Found by.** The fault search, with seed 754162 and the basic faults, `steps` and `size_thresholds`.

**Symptom.** `step stripes: host6/disk6 step1 counts only in the stripes [0, 1]`. Its receipt was final, with an exact scale above 0.

**Trace.** The swarm has three stripes.

| Time | Event |
|---|---|
| 4.9 s, 6.9 s | host0 writes the first blocks of stripes 1 and 2. Stripe 0 gets none. |
| 7.5 s to 10.2 s | All peers stop twice. host0 loses its disk and joins again, and a partition begins. |
| 13.4 s | The new host0 lacks the branch of stripe 2, and opens first branches in stripes 0 and 2. In stripe 1 it continues from the old origin. |
| Afterwards | The two branches of stripe 2 meet, with 3 steps each. Their sketches of that stripe differ by 5.4%, and the limit is 2%. The older stays, and the step is discarded there. |

The sketches probably differ because the two origins average different sets of joins, whose models differ in this workload. That was not traced.

**Cause.** Only a merge discards steps, and a stripe merges only its own branches. `model_sketch` gives all stripes the same verdict on one pair of origins ([W283](W283-second-origin.md)),
but stripes 0 and 1 never had that pair. They had already published the step, which is the limit that [W660](W660-discarded-step-in-a-later-stripe.md) names.

**Effect.** The peers agree, but on a model whose stripes have different steps. If the initial models differ, its stripes come from different networks.
It takes two first branches with incompatible origins, of which the winner has reached only some stripes. The step counts need not be near the ratio of 2.

**Fix.** [One verdict for the whole model](W283-second-origin.md#one-verdict-for-the-whole-model), and a stripe that opens later continues the origin of the first.

**Still open.** A peer downloads some stripes of a trained swarm, loses it, opens the others from a model of its own, and outranks that swarm by training. The swarm's steps then remain in the downloaded stripes, with inexact scales.
No rule can make them whole or absent. They cannot be removed from those stripes, which have only sums. In the others, they are deltas on another network, and their authors have dropped them as final.
The peer cannot refuse to train either, since it cannot tell this from a swarm that has trained only those stripes, where it must go on. A dedicated seed can tell it, and it then waits ([W990](W990-partial-download-of-a-sleeping-swarm.md)).

**Test.** `tests/protocol/test_origins.py`. The open case is expected to fail.

**Check.** A tester (a language model) found by reasoning that the argument has a gap: the source's report shows which stripes have trained, so a peer can tell an interrupted download from a swarm that has trained only some, and could install its first branches all at once, as it does after a verdict.

**Tried, and undone.** A peer without any branch kept each reply in memory, until it had one for every stripe in which the sources had a branch, and installed them in one batch of records. That applied only without a dedicated seed's statement.

| | Before | With the attempt |
|---|---|---|
| Real processes: the swarm stops during a download, and the newcomers outrank it | 3 of 8 stripes keep its steps | None does |
| Simulation: 12 newcomers download a trained model of 4.8M values together | 9.2 rounds | 10.2 rounds |
| Fault seed 42140293: short runs on slow links | Converges | One peer downloads the same stripe four times, and the swarm misses its deadline |

A peer whose runs are shorter than the whole download never gets the model, whereas it now gets one stripe after another. That needs only short jobs on a slow link, so it is worse than this bug, in which the swarm's training is outranked either way.
The case also remained if the source itself had only one stripe of a first step. Left to try: save the replies on disk until the last has arrived, which needs a record for a download that is not installed.
