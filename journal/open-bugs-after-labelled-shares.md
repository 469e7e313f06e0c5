# The open bugs of 0.4 after labelled shares

Release 0.4 had 64 open ids. [Labelled shares](labelled-shares.md) leave 22 of them open and 7 partly closed. 32 are closed, and 3 are
obsolete because they needed peers of release 0.3. The README's [known issues](../README.md#known-issues) and the [known delays](../docs/guarantees.md#known-delays) also list the bugs that are new.

A language model that had not written the tests compared each one below with its bug's entry, and ran it on the new core. All their cases passed, and
none is an expected failure. Where a bug needed a removed mechanism, such as a rebase or a second group, its test injects the nearest faults that
still exist. Paths are under `tests/`.

| Id | Bug | State | Passing test, or why it remains |
|---|---|---|---|
| [L2](bugs/L2-expiry.md) | A channel stays blocked after 0.3 expired a share | Obsolete | `protocol/test_pending_updates.py::test_an_upload_outlasts_the_restarts_of_its_owner`. Channels are gone, and no entry expires. The test has the same faults without 0.3 peers. |
| [L3](bugs/L3-copied-disks.md) | Copies of a disk leave surplus weight, or count an update twice | Partly closed | `protocol/test_copied_disks.py::test_a_copy_that_is_destroyed_before_it_meets_a_witness_leaves_no_surplus`. An unnoticed snapshot restore behind a partition can fork or overlap an account, which loses final updates. An update that is submitted again after a restore applies twice. |
| [L6](bugs/L6-lost-join.md) | A join whose every record is destroyed is in no audit | Open | No surviving disk has ever had it. |
| [L8](bugs/L8-oldest-phone-first.md) | Rebases erase steps from behind a partition | Closed | `training/test_partitions.py::test_a_side_that_stopped_before_the_heal_keeps_its_share`, `training/test_partitions.py::test_a_late_adopter_keeps_its_side_of_the_training`. The sides now merge to their weighted average, not to their sum. |
| [L11](bugs/L11-suspend-during-pause.md) | Shares for absent peers stay on a suspended phone | Closed | `protocol/test_suspend.py::test_a_suspend_keeps_no_upload_whose_owner_has_been_absent_for_the_departure_timeout`. |
| [L14](bugs/L14-restored-seeds.md) | Outdated seeds replace the model of phones whose weight is lost | Closed | `protocol/test_newest_estimate.py::test_outdated_seeds_do_not_replace_the_model_of_phones_whose_last_partner_is_destroyed`. |
| [L52](bugs/L52-old-phones-resume-first.md) | In pairs, resumed phones pull a more trained model back | Closed | `protocol/test_newest_estimate.py::test_resumed_phones_in_pairs_continue_from_the_model_with_more_training`. |
| [L60](bugs/L60-incomplete-recovery.md) | A second fault leaves a lost owner's sums unrecovered | Closed | `protocol/test_stopped_owner.py::test_an_author_that_stops_during_the_failover_loses_no_update`. |
| [L61](bugs/L61-publish-misses-minority.md) | A lost owner's publish that missed some peers loses their updates | Closed | `protocol/test_stopped_owner.py::test_a_block_that_has_missed_peers_loses_no_update`, `protocol/test_stopped_owner.py::test_a_stopped_peer_gets_a_published_update_although_the_owner_is_uninstalled`. |
| [L65](bugs/L65-uninstall-loses-provisional-mass.md) | An uninstall takes a part of other peers' updates | Closed | `protocol/test_returning_peers.py::test_the_life_cycle_of_phones_does_not_move_the_estimate`. |
| [L102](bugs/L102-return-erases-unread-upload.md) | An owner's return erases the update of an uninstalled member | Partly closed | `protocol/test_owner_return.py::test_uploads_that_the_owner_never_read_count_once_during_its_return`. The update is still lost if the owner returns with another update of the same retried batch. |
| [L116](bugs/L116-partial-liability-on-old-release.md) | A 0.3 successor strands the shares of a suspended phone | Obsolete | `protocol/test_suspend.py::test_the_suspend_of_a_killed_owner_strands_no_upload`. Peers of 0.3 cannot connect. The test has the same faults without them. |
| [L117](bugs/L117-staggered-backups.md) | After all peers are restored, an unpublished update counts in part | Open | Only the stripes that some backup has can count. |
| [L121](bugs/L121-no-rebase-during-outage.md) | Seeds and killed phones pull the model back after an outage | Closed | `training/test_seed_outages.py::test_returning_seeds_do_not_pull_the_model_back`. |
| [L140](bugs/L140-seeds-pull-back-after-outage.md) | Seeds pull back the training from their outage | Closed | `training/test_nights.py::test_outages_over_several_nights_lose_no_training`. |
| [L143](bugs/L143-steps-lost-while-weight-is-partly-back.md) | In pairs, steps are partly lost while the seeds return | Closed | `training/test_seed_outages.py::test_steps_count_in_full_while_the_seeds_return`. |
| [L152](bugs/L152-dormant-peer-drops-metrics.md) | A dormant peer's metrics are lost | Closed | `metrics/test_stop.py::test_a_dormant_peer_hands_over_the_values_that_it_has_recorded_since`. Its `close` still drops them, as documented. |
| [W2](bugs/W2-wait-returns-early.md) | A wait returns without its update | Closed | `protocol/test_absent_peers.py::test_a_published_update_stays_when_its_author_returns_to_a_seed_that_has_never_had_it`, `protocol/test_copied_disks.py::test_the_wait_of_a_restored_owner_that_reaches_one_peer_returns_the_whole_update`. |
| [W3](bugs/W3-dominant-peer.md) | A dominant peer's update is magnified | Closed | `protocol/test_heavy_peers.py::test_the_update_of_a_dominant_peer_is_neither_magnified_nor_negative`. |
| [W5](bugs/W5-negative-updates.md) | An update counts negatively after heavy peers merge | Closed | `protocol/test_heavy_peers.py::test_the_update_of_a_dominant_peer_is_neither_magnified_nor_negative`. |
| [W10](bugs/W10-unchecked-operator-intent.md) | `publish` omits an added layer | Closed | `cli/test_refused_operator_input.py::test_publish_refuses_an_added_layer`. Release 0.4 had already fixed it. |
| [W11](bugs/W11-undetected-faults.md) | `step()` submits unmarked old weights or a harmful step | Open | The trainer cannot tell them from training. |
| [W12](bugs/W12-metric-peer-count.md) | A metric's peer count is wrong, and a retry counts twice | Partly closed | The peer count is fixed; see its entry. A retry without `metric_id` still counts twice. |
| [W14](bugs/W14-rebase-repeats-update.md) | A rebase repeats a late update | Closed | `training/test_returning_phones.py::test_an_unpublished_step_is_added_once_to_later_training`. |
| [W18](bugs/W18-load-before-warm-up.md) | `step()` submits a checkpoint in a loop with no optimizer or gradients | Open | The trainer cannot tell it from training. |
| [W20](bugs/W20-optimizer-weight-copy.md) | An unreachable copy of the weights undoes other peers' updates | Open | The trainer cannot refresh that copy. |
| [W25](bugs/W25-repeated-initialization.md) | `step()` submits a repeated initialization outside PyTorch | Open | Nothing marks it. |
| [W27](bugs/W27-step-divided-by-idle-peers.md) | Idle peers divide a first step | Closed | `protocol/test_step_mean.py::test_idle_peers_divide_neither_the_first_step_nor_one_after_a_pause`. |
| [W39](bugs/W39-repeated-generation-number.md) | Peers of 0.3 mix two generations of one number | Obsolete | Peers of 0.3 cannot connect, so its test is deleted. |
| [W43](bugs/W43-round-jump-after-sleep.md) | A former round period moves the round counter | Open | Both sides have counted different numbers of rounds, and the counter never decreases. |
| [W44](bugs/W44-audit-after-suspends.md) | An audit reports a mismatch after a join was not passed on | Closed | `protocol/test_audits.py::test_an_audit_reports_no_mismatch_if_a_peer_stops_as_soon_as_it_has_passed_the_average_on`. |
| [W62](bugs/W62-step-outlives-its-group.md) | A step counts many times its size | Closed | `protocol/test_lone_trainer.py::test_an_offline_step_counts_at_its_size_after_the_swarm_has_moved_on`. |
| [W81](bugs/W81-provisional-mass-released-early.md) | Updates count again when new peers supply the weight | Closed | `protocol/test_returning_peers.py::test_the_weight_of_a_new_peer_does_not_repeat_the_updates_that_it_adopted`. |
| [W90](bugs/W90-training-overshoots-after-partition.md) | The model overshoots after both sides of a partition train | Closed | `training/test_partitions.py::test_training_to_one_optimum_on_both_sides_does_not_overshoot`. |
| [W100](bugs/W100-compensation-absent.md) | A recovered update counts twice, and a successor can read it | Partly closed | `protocol/test_stopped_owner.py::test_a_retried_update_counts_once_whatever_its_author_does_before_the_owner_returns`. It counts once. A leaver's successor can still read it, and now every entry that is not final. |
| [W102](bugs/W102-refund-precedes-sum.md) | A recovered upload counts twice while its owner returns | Closed | `protocol/test_owner_return.py::test_uploads_that_the_owner_never_read_count_once_during_its_return`. See L102 for the loss that remains. |
| [W181](bugs/W181-stale-peer-suspends.md) | A stale peer that suspends enters at once | Closed | `protocol/test_staleness.py::test_a_stale_peer_in_a_handover_pulls_nothing_back`. |
| [W201](bugs/W201-optimizer-reload-resets-copies.md) | Optimizer state from another run loses its copies' lead | Open | The cause is in the trainer, not in the protocol. |
| [W202](bugs/W202-own-update-negative.md) | A lost owner's update counts negatively | Closed | `protocol/test_stopped_owner.py::test_no_update_counts_negatively_after_an_owner_with_its_own_update_has_stopped`. |
| [W216](bugs/W216-step-weight-after-restart.md) | Steps count too much after `step_weight` grows | Fixed later | `protocol/test_step_mean.py::test_step_weights_that_grow_together_without_an_announcement_give_the_mean`. [The divisor](divisor.md) now corrects first steps in different blocks too. |
| [W231](bugs/W231-publish-to-dropped-members.md) | A light owner's wait returns without its update | Closed | `protocol/test_interrupted_updates.py::test_the_wait_of_a_light_owner_returns_its_whole_update_although_its_block_is_undelivered`. |
| [W236](bugs/W236-restored-pytree-state.md) | Optimizer state that is restored without its weights undoes or repeats updates | Open | The cause is in the trainer, not in the protocol. |
| [W238](bugs/W238-training-makes-up-for-checkpoint.md) | Training after the restore of an old checkpoint repeats the swarm's | Open | The cause is in the trainer, not in the protocol. |
| [W260](bugs/W260-adopter-keeps-magnified-update.md) | In pairs, a heavy adopter makes a magnified update permanent | Closed | `protocol/test_pairwise.py::test_a_heavy_adopter_does_not_make_a_magnified_update_permanent`. |
| [P1](bugs/P1-small-and-unmasked-sums.md) | Steps go up unmasked or in small sums | Open | Without `hold`, a step waits for a full batch only with 32 trainers, or with 8 and a budget. A lone update goes up alone. |
| [P2](bugs/P2-uncounted-exposures.md) | Exposures that `exposed_uploads` does not count | Open | A joined model that differs, and updates that a peer saves while alone, go up unmasked. |
| [P3](bugs/P3-neighbor-receives-own-metrics.md) | A neighbor receives a phone's own metrics | Partly closed | `metrics/test_privacy.py::test_no_message_has_the_metric_value_of_one_peer`. A peer that stops without two neighbors that record the same names is still exposed, and counts that. |
| [P4](bugs/P4-sealed-upload-skips-hmac.md) | There is no defense against a modified enrolled peer | Open | The design assumes that enrolled peers follow the protocol. |
| [H1](bugs/H1-slow-convergence.md) | Convergence can take over 60 rounds | Open | Slow peers, full links and `hold` still miss the bound. |
| [H2](bugs/H2-lasting-overload.md) | Pauses cause extra handshakes | Open | A pause longer than the timeout still closes connections. |
| [H3](bugs/H3-handover-overruns.md) | `suspend` misses its deadline on full links | Open | It waits for the running batch and its own. |
| [H5](bugs/H5-version-split.md) | Revocations do not cross protocol versions | Fixed later | A peer exchanges lists in the other version, as a client. |
| [H7](bugs/H7-spent-budget.md) | A handover can time out on a spent budget | Open | Other peers' requests are paid from the same limit. |
| [H8](bugs/H8-idle-dials.md) | Join records grow without bound | Open | The join of a peer that has left is never removed. |
| [H19](bugs/H19-step-wait-takes-13-rounds.md) | A step waits for members that have stopped | Partly closed | `protocol/test_exposure.py::test_idle_time_before_a_run_does_not_delay_its_last_step`. A step that needs a full batch, as on a budget, still waits until enough trainers return. |
| [H24](bugs/H24-leave-exceeds-reserve.md) | `leave` does not fit a budget's reserve | Closed | `peer/test_budget.py::test_the_reserve_pays_for_a_leave_with_a_large_model`. It covers 10, 12 and 18 bytes a parameter, but not the minimum of 8. |
| [H33](bugs/H33-large-schema.md) | `publish` refuses tensor names that do not compress to 16 MiB | Fixed later | The signed schema is UTF-8. |
| [H61](bugs/H61-suspend-resends-shares-of-departed-peers.md) | Uninstalls slow every `suspend` | Closed | `protocol/test_absent_peers.py::test_the_bytes_of_a_suspend_do_not_grow_with_recent_uninstalls`. |
| [H62](bugs/H62-update-withheld-with-step.md) | An update is withheld with a heavy step | Closed | `protocol/test_lone_trainer.py::test_an_update_is_published_with_a_step_while_most_peers_are_offline`. |
| [H63](bugs/H63-adoption-waits-for-departure.md) | A new peer waits for the departure timeout | Closed | `protocol/test_newest_estimate.py::test_a_new_peer_adopts_before_the_departure_timeout_of_the_only_other_phone`. |
| [H65](bugs/H65-trainer-timeout-slow-members.md) | Fast trainers train at the pace of slow ones | Open | Where steps need a full batch, fewer than 8 fast trainers still wait for slow ones. |
| [H80](bugs/H80-global-forward-hooks.md) | A strict `torch.export` fails until the first `step()` | Open | The cause is in the trainer, not in the protocol. |
| [H99](bugs/H99-lost-departure-notice.md) | The last peer waits if a departure notice is lost | Closed | `protocol/test_last_peer.py::test_the_last_peer_is_current_although_the_departure_notice_was_lost`. |
| [H156](bugs/H156-stranded-exchange-delays-waits.md) | Waits for earlier updates last after an uninstall | Closed | `protocol/test_publication.py::test_an_earlier_update_stays_published_after_its_owner_is_uninstalled`. |
