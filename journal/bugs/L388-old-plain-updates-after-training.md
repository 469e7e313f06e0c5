# L388: the old side's later plain updates do not count whole once the new side has trained (open)

**Found by.** Reading the upgrade, while fixing [L382](L382-old-training-dropped.md).

**Symptom.** A swarm that only averaged starts to upgrade, and an upgraded peer saves the first step. Plain updates that the old side has published, and that no upgraded directory had, never count.
If the old side trains too, they count with the weight of its training.

**Cause.** An old directory has one mass, in which joined models and published updates cannot be told apart. A trained swarm ignores joined models.

**Argument.** The right entry is that mass minus its weight times the average from which the new side began to train. No peer keeps that average, only a sketch of it, and keeping it would cost every phone a model for as long as an old
directory may return. If the old side has trained too, its model is a sum of steps and plain updates whose parts it never recorded. No attempt was built. Two designs were worked out:

| Design | Why it was not built |
|---|---|
| Upgraded directories keep that average, and a late one fetches it and adds the difference as an update | The sides of a partition keep different averages. If the old side trains later, its model has the same updates, which then count again. |
| A directory that only averaged adds its mass as an update from the start | A swarm that new installations have trained would get the whole model a second time, and so would one whose old side trains later. |

**What changed.** The receipts of such a directory have `is_scale_exact=False`, and never become final. Its updates that it had not sent count whole.

That held only if the old side had no steps, and the directory a newer model. Otherwise its receipts became final and exact. In two rollouts on real processes under kills and pauses, its plain updates then counted 0.6 to 1.6 times,
also some from before the first upgrade, which the first upgraded directories held unevenly. In pairs, the last four updates of a directory with an older model than its partner's did not count at all.

The migration had doubted only the updates that 0.4 had not published, and in pairs only the last. But a published plain update, or any update in pairs, is spread unevenly over the directories, and one directory's model replaces them all.
It now doubts all of those. The doubt applies if the swarm has trained when the directory upgrades, or as soon as an old model is installed. So a receipt can stop being final during a rollout.

**Test.** `test_an_older_directory_has_no_final_receipt_once_the_new_side_has_trained` and `test_a_plain_update_is_not_final_once_an_old_model_has_replaced_its_mass`. `test_plain_updates_of_the_old_side_count_whole_after_the_new_side_has_trained` is expected to fail.
