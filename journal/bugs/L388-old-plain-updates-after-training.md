# L388: the old side's later plain updates do not count whole once the new side has trained (open)

**Found by.** Reading the upgrade, while fixing [L382](L382-old-training-dropped.md).

**Symptom.** A swarm that only averaged starts to upgrade, and an upgraded peer saves the first step. Plain updates that the old side has published, and that no upgraded directory had, never count.
If the old side trains too, they count with the weight of its training.

**Cause.** An old directory has one mass, in which joined models and published updates cannot be told apart. A trained swarm ignores joined models.

**A failed attempt.** The right entry is that mass minus its weight times the average from which the new side began to train. A prototype handed that average to every late directory, outside the protocol.
Unless it knew of a step on the old side, the directory added the difference as an update.

| Simulated rollout | Without | With the prototype |
|---|---|---|
| The old side only averages: relative error in two rollouts | 0.26 and 0.53 | Under 1e-10 |
| The old side has stepped from 2.4 to 12.7, and a host upgrades before any of its trainers: the final model | 12.0 | 16.3 |

In the second row the host took the steps of peers without a `Trainer` for plain updates, and added them. The first trainer then installed them again with its model. The same follows if the old side starts
to train after such a directory has upgraded, which it cannot foresee. Counting twice is worse than a receipt that reports its doubt, so the prototype was not kept.

Taking the difference back needs its author, which may be uninstalled by then. And for an old side with both kinds, nothing can work: swapping the values of a step and a plain update of one phone leaves the same mass on every disk, but the merge must scale only the step.

A directory that only averaged could add its mass as an update from the start. That was not built: a swarm that new installations have trained would get the whole model a second time.

**What changed.** The receipts of such a directory have `is_scale_exact=False`, and never become final. Its updates that it had not sent count whole.

That held only if the old side had no steps, and the directory a newer model. Otherwise its receipts became final and exact. In two rollouts on real processes under kills and pauses, its plain updates then counted 0.6 to 1.6 times,
also some from before the first upgrade, which the first upgraded directories held unevenly. In pairs, the last four updates of a directory with an older model than its partner's did not count at all.

The migration had doubted only the updates that 0.4 had not published, and in pairs only the last. But a published plain update, or any update in pairs, is spread unevenly over the directories, and one directory's model replaces them all.
It now doubts all of those. The doubt applies if the swarm has trained when the directory upgrades, or as soon as an old model is installed. So a receipt can stop being final during a rollout.

A tester (a language model) checked the argument for an old side with both kinds, and found no gap.

**Test.** `test_an_older_directory_has_no_final_receipt_once_the_new_side_has_trained` and `test_a_plain_update_is_not_final_once_an_old_model_has_replaced_its_mass`. `test_plain_updates_of_the_old_side_count_whole_after_the_new_side_has_trained` is expected to fail.
