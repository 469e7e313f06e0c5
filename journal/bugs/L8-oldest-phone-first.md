# L8: the oldest phone's return erased a night's training

**Found by.** A language model's independent check of the clients.

**Symptom.** If the phone with the oldest model returned first, the average fell from 7.5 to 2.6.

**Cause.** The trainer saved `first current estimate - old estimate`. It assumed that a current estimate is newer, that
it has none of the peer's own mass, and that the trainer sees both.

**Fix.** The peer rebases, before it mixes (`node/rebase.py`). Peers save and gossip how far updates have moved the
model, and how far old mass has pulled it back (`node/distance_tracker.py`). A stale peer with weight that meets one
with a lead stops mixing, copies that estimate, and saves the difference in one batch. Each value moves only by what
separates the new estimate from both the old estimate and the holding's mean, and the whole by at most the lead. A share
that was committed before the rebase and arrives after it is deducted from it.

*Rejected.* The time of the last mix or update: old peers refresh both. A progress coordinate in every share would be
exact, but changes every kind of share.

**Test.** `tests/training/test_rebase.py`. `tests/training/night_search.py` runs seeded nights with kills, crashes,
suspends and outages, against bounds from the steps' receipts and from served estimates.

**Cost.** A rebase downloads one lossless estimate, and keeps a blob of the model's size. A training peer sends up to
about 32 more small messages a round, which reveal its update's norm. In pairs, a trainer's peer keeps one more copy of
the estimate. With 12 peers, random steps five times their common drift, and absences of 25 to 30 rounds, a rebase
cancelled 73 to 93% of the pull (14 returns in the simulator).

**Dilution.** One number cannot order two models that were trained apart, and `node/jump_detector.py` misses small
merges. So reports also name a publisher of each recent period. Peers that disagree on a settled period have been apart,
and record a dilution. A rebase across one omits what averaging can explain: a net move toward the first estimate, and
moves toward it of which none passes it. Training in that direction is then omitted too. The fraction of the pull that
is cancelled was not measured again. See `tests/training/test_rebase_dilution.py`.

**A side that stops before the heal.** No running peers then meet, so no dilution was recorded, and the rebases erased up to all of
that side's training. A seeded search found it. A peer now saves who was connected when it last learned of training. A rebase on any
other peer's estimate omits what averaging can explain, and records a dilution if that is anything. In a large swarm, this applies
to most rebases. With random steps five times their drift, it cancelled over 99% of the pull, as without the rule (2 simulated runs).

**Dense steps.** All tests gave each step its own values, and the rule worked value by value. With the same runs rotated, rebases kept
63 to 70% of a partition's training. Each protected direction now also has its dot product fixed (`node/stale_holding.py`), and they keep
all of it. The training of the last rounds before a stop counts as unshared, which covers a partition that is too short to notice.
See `tests/training/test_rebase_directions.py`. With this change, the peak memory of a process that rebased 5M parameters rose from 566 MB to 935 MB
(one run of each, before snapshots were added).

**After common training.** Longer common training hid that direction: 19 to 33% of a partition's training was kept, and a language model's check lost half on
processes. A peer now saves a rounded snapshot when it loses a partner, and protects the progress since each of up to four (`node/estimate_history.py`).
That costs one more blob write at most every 8 rounds. On a noisy quadratic problem, a rebase still covered 99% of the difference, and 69% once that was mostly noise.

**Open in 0.4, after these attempts.** A dense step from the round or two before that loss is noticed, or from the 8 rounds after another snapshot, counts as common. Of one such step, 32% was kept.
If the other side trains further in nearly the same direction, a rebase takes its values: of a dense component that only this side had, 3% was kept. Adding the other side's change since the snapshot would keep it, but repeats the steps if that side has them after all, and the values cannot tell which. See `test_a_rebase_keeps_the_dense_training_of_a_partition_whose_sides_share_a_direction`. The pull of stale weight in flight, such as a deferred share in pairs, is not cancelled.

**Light, stale seeds.** A language model's check found that the whole gap to their older estimate counted as a pull, so killed phones skipped their rebase
and 20 fell to 10. Weighting that gap on the returning peer did not help. The seeds now rebase instead ([L140](L140-seeds-pull-back-after-outage.md)).
See `test_light_stale_seeds_do_not_cancel_the_lead`.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. The sides now merge to their weighted average, not to
their sum. See `test_a_side_that_stopped_before_the_heal_keeps_its_share` in `tests/training/test_partitions.py` and
`test_a_late_adopter_keeps_its_side_of_the_training` in `tests/training/test_partitions.py`.
