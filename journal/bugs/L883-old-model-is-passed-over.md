# L883: an upgrade passed over a newer old model in two cases (fixed)

**Found by.** The search over rollouts, in 3 of 110 new seeds.

| Symptom | Cause | Fix | Rollout |
|---|---|---|---|
| After a generation, a host's model with 24 more step weight did not count until one of its trainers upgraded. | The swarm stepped without a `Trainer`, which only a trainer's announced rate shows. Those of earlier generations were ignored. | They count if the present generation has none. | `1d0bd08-88209` |
| A model replaced one that had one more round of steps, in one of two stripes. | The newer one had got that block after its last recorded mix and distance, so both had one rank, and digests decided. | A directory that has run into the next round ranks one round later. | `1d0bd08-88103` |

Two models can still have one rank if both have run into that round and only one has its block. That is the lag of one round in the limits of [L382](L382-old-training-dropped.md). Neither case was repeated on real processes.
