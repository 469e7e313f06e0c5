# L382: a rolling upgrade dropped the old side's training (fixed, with an estimated weight)

**Found by.** An independent tester (a language model), on real processes. The search over rollouts confirmed the two further forms.

**Symptom.** After one step on the new side, 0 to 50% of 40 steps on the old side were kept. An old swarm that stepped without a `Trainer` kept none. New installations that trained first could replace the old model.

**Cause.** The old model's weight in the merge was the steps of the one directory that installed it, which is 0 for a host. A directory without a `Trainer` installed nothing.

**Fix.** The weight now depends on the model, not on who brings it. Every directory of 0.4 has the length of the path that its model has taken, its *distance*. Each upgraded trainer announces the weight of its steps over its
distance. The old side's weight is the distance gained, times the mean of those rates, times the peers that the directory has met and that have not upgraded. A directory fetches the announcements before it installs anything.
If no trainer has announced a rate, each round between the two models counts as one step. The first old model has the weight of its whole history, so it also outweighs a branch that it does not know of yet.
A directory whose swarm only averaged announces the distance that has entered the average, and installs a model beyond that only if the swarm has trained.

These options were argued, not built. 0.4 saved no total of step weight, and an uninstalled phone takes its receipts with it, so none is exact.

| Rejected | Reason |
|---|---|
| Each later directory adds the weight of its own steps | The merge has already happened. Pulling towards the old model again undoes the training since, and uninstalled trainers would count as 0. |
| The installer keeps the difference of the models, and adds more of it later | Each of hundreds of installers would have to keep a model, and to run. |
| The distance over the norm of a new step | A changed learning rate would change the weight. |
| The new side's divisor as the old side's cohort, as before | At the end of a rollout, ten old phones would count as 20,000. |

In 300 simulated rollouts of 5 to 8 peers, the estimate over the true weight had a median of 1.6 in 114 merges, with 80% from 0.57 to 3.8. Before, the median was 0 in the first 100.
In 100 more, with generations and restores, the greatest of 37 was 10.

**Limits.** A phone of a large fleet has met only a part of it, so the old side counts too little while both sides have thousands of trainers. The distance can be one round behind the model, and that round then counts with the next model, or not at all.
Releases before 0.4 have no distance, and use the directory's own steps times the peers that it has met.

**Cost.** An old directory waits one round trip for the announcements before it adds its mass. An announcement has four more fields.

**Test.** `tests/upgrade/test_rollouts.py`.
