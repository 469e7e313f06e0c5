"""The neighbors of a lost owner recover the updates in its sums, and give them up again if it returns."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.base.tuning import MAX_WITHHOLDING_ROUNDS
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover
from pushsum.testing.simulator.traffic import list_payloads
from pushsum.wire.messages import Acknowledgment, Delivery, Hello, OwnerReport, UploadOutcome
from pushsum.wire.messages.recovery import RecoveredSum
from pushsum.wire.versions import Feature
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    get_protocol,
    list_owners,
    restart_peer,
    submit_update,
    sum_counter,
    wait_until,
)
from tests.protocol.test_exchange import create_lost_upload
from tests.protocol.test_publication import is_published, stop_owner_before_publish

_RECOVERY_ROUNDS = 8
DELAYED_RECOVERY_ROUNDS = _RECOVERY_ROUNDS + MAX_WITHHOLDING_ROUNDS


def start_updates(names="abcde", *, min_aggregation_count=3, **settings):
    """Return a swarm in which each peer but one owner has just saved an update of 10, that owner, and the others."""
    swarm = create_swarm(names, size=16, stripe_count=1, min_aggregation_count=min_aggregation_count, **settings)
    return swarm, *submit_updates(swarm, names)


def submit_updates(swarm, names):
    clock = get_protocol(swarm, "a").clock
    swarm.run_rounds(4.05 - clock.swarm_time / clock.period_s % 1)
    owner = list_owners(swarm)[0]
    survivors = [name for name in names if name != owner]
    for name in survivors:
        submit_update(swarm, name, 10.0 * (np.arange(16) == names.index(name)))
    return owner, survivors


def assert_has_updates(swarm, updaters, names="abcde"):
    """The owner's weight may have departed before an update or after it."""
    for device in (swarm.devices[name] for name in updaters if name in swarm.devices):
        changes = device.get_estimate().tensors["w"][[names.index(name) for name in updaters]] - 1
        assert changes.min() > 0.99 * 10 / len(names)
        assert changes.max() < 1.01 * 10 / (len(names) - 1)


def assert_counts_once(swarm, updaters, names="abcde"):
    swarm.run_rounds(16)
    expected = [10 / len(names) * (name in updaters) for name in names]
    for device in swarm.devices.values():
        if device.node is not None:
            np.testing.assert_allclose(device.get_estimate().tensors["w"][: len(names)] - 1, expected, atol=0.01)


@pytest.mark.parametrize("upload_mode", ["masked", "plain"])
@pytest.mark.parametrize("delay_rounds", [0.01, 0.02, 0.5, 0.951, 0.96, 1.5])
def test_an_uninstall_at_any_phase_loses_no_update(delay_rounds, upload_mode):
    swarm, owner, survivors = start_updates(upload_mode=upload_mode)
    swarm.run_rounds(delay_rounds)
    swarm.destroy_disk(owner)
    swarm.run_rounds(_RECOVERY_ROUNDS)
    assert_has_updates(swarm, survivors)


@pytest.mark.parametrize("delay_rounds", [0.45, 0.56, 0.9])
def test_gossip_partners_revert_to_the_same_checkpoint(delay_rounds):
    swarm, owner, survivors = start_updates("abcdefgh", group_size=5)
    assert len(list_owners(swarm)) > 1
    swarm.run_rounds(delay_rounds)
    swarm.destroy_disk(owner)
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    assert_has_updates(swarm, survivors, "abcdefgh")


@pytest.mark.parametrize(("names", "group_size"), [("abcde", 48), ("abcdefgh", 5)])
def test_a_recovered_update_is_published(names, group_size):
    swarm, owner, survivors = start_updates(names, group_size=group_size)
    swarm.run_rounds(0.45)
    swarm.destroy_disk(owner)
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    for status in (swarm.devices[name].get_status() for name in survivors):
        assert (status.mixed_update_index, status.in_doubt_update_count) == (1, 0)


def stop_owner_after_outcome():
    swarm, owner, survivors = start_updates()
    swarm.run_rounds(0.6)
    swarm.devices[owner].stop()
    return swarm, owner, survivors


def stop_owner_before_outcome():
    """Return what `start_updates` does, once the owner has summed the batch and stopped without telling its members."""
    swarm, owner, survivors = start_updates()
    swarm.network.intercept = lambda sender, _, message: (
        None if sender == owner and isinstance(message, UploadOutcome | Acknowledgment) else message
    )
    wait_until(swarm, lambda: swarm.devices[owner].get_status().staged_share_count)
    swarm.devices[owner].stop()
    swarm.network.intercept = None
    return swarm, owner, survivors


def test_an_unacknowledged_update_is_in_doubt_again_until_its_owner_has_returned_its_sum():
    swarm, owner, survivors = stop_owner_before_outcome()
    swarm.run_rounds(_RECOVERY_ROUNDS)
    member = swarm.devices[survivors[0]]
    assert member.get_status().mixed_update_index == 1
    swarm.devices[owner].start()
    wait_until(swarm, lambda: member.get_status().counters.get("uploads_refunded"))
    assert member.get_status().in_doubt_update_count == 1
    wait_until(swarm, lambda: member.get_status().mixed_update_index == 1)
    assert_counts_once(swarm, survivors)


def drop_publishes(swarm, owner, receivers):
    swarm.network.intercept = lambda sender, receiver, message: (
        None if sender == owner and receiver in receivers and list_payloads(message) else message
    )


@pytest.mark.parametrize("missed_count", [1, 2, 3])
def test_a_publish_that_has_missed_members_loses_no_update(missed_count):
    swarm, owner, survivors = start_updates()
    swarm.run_rounds(0.6)
    drop_publishes(swarm, owner, survivors[:missed_count])
    wait_until(swarm, lambda: swarm.devices[survivors[-1]].get_estimate().tensors["w"].max() > 2)
    swarm.destroy_disk(owner)
    swarm.run_rounds(_RECOVERY_ROUNDS)
    assert_has_updates(swarm, survivors)


@pytest.mark.xfail(reason="L61", strict=True, raises=AssertionError)
def test_a_long_backlog_of_publishes_loses_no_update():
    swarm, owner, survivors = start_updates()
    swarm.run_rounds(0.6)
    drop_publishes(swarm, owner, survivors[:1])
    swarm.run_rounds(5)
    swarm.destroy_disk(owner)
    swarm.run_rounds(_RECOVERY_ROUNDS)
    assert_has_updates(swarm, survivors)


@pytest.mark.parametrize("fault", ["uninstall", "restore"])
def test_the_doubt_about_a_delivered_publish_ends_although_its_report_was_lost(fault):
    swarm, owner, survivors = start_updates()
    backup = swarm.take_backup(owner)
    swarm.network.intercept = lambda sender, _, message: None if isinstance(message, OwnerReport) else message
    wait_until(swarm, lambda: all(swarm.devices[name].state.holding.estimate.max() > 2 for name in survivors))
    swarm.destroy_disk(owner) if fault == "uninstall" else swarm.restore_backup(backup, owner).start()
    swarm.network.intercept = None
    swarm.run_rounds(_RECOVERY_ROUNDS)
    assert_has_updates(swarm, survivors)
    for status in (swarm.devices[name].get_status() for name in survivors):
        assert (status.mixed_update_index, status.in_doubt_update_count) == (1, 0)


@pytest.mark.parametrize("fault", ["pause", "partition"])
@pytest.mark.parametrize("absence_rounds", [45, 150])
def test_a_member_that_misses_the_recovery_takes_part_when_it_returns(fault, absence_rounds):
    swarm, owner, survivors = start_updates()
    swarm.run_rounds(0.6)
    swarm.destroy_disk(owner)
    node = swarm.devices[survivors[-1]].node
    if fault == "pause":
        node.is_paused = True
    else:
        swarm.network.set_partition([survivors[-1]])
    swarm.run_rounds(absence_rounds)
    node.resume() if fault == "pause" else swarm.network.heal()
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    assert_has_updates(swarm, survivors)
    assert swarm.devices[survivors[-1]].get_status().mixed_update_index == 1


@pytest.mark.parametrize(("names", "group_size"), [("abcde", 48), ("abcdefgh", 5)])
def test_an_uninstall_loses_no_update_that_its_owner_has_reported_as_published(names, group_size):
    swarm = create_swarm(names, stripe_count=1, group_size=group_size)
    swarm.run_rounds(4)
    owner = swarm.devices[list_owners(swarm)[0]]
    receipt = submit_update(swarm, owner.name, len(names))
    wait_until(swarm, lambda: is_published(owner, receipt))
    drop_publishes(swarm, owner.name, names)
    swarm.network.set_partition([owner.name])
    swarm.destroy_disk(owner.name)
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    assert_converges_to(swarm, 2.0)


def test_members_without_flows_vote_for_a_member_that_was_paused():
    swarm, member, receipt, owner = stop_owner_before_publish("plain")
    swarm.destroy_disk(owner.name)
    member.node.is_paused = True
    swarm.run_rounds(150)
    member.node.resume()
    wait_until(swarm, lambda: is_published(member, receipt), DELAYED_RECOVERY_ROUNDS)
    assert_converges_to(swarm, 2.0)


def test_a_successor_gets_neither_an_acknowledged_upload_nor_its_key():
    swarm, owner, survivors = start_updates()
    state = swarm.devices[survivors[-1]].state
    wait_until(swarm, lambda: any(key.is_upload for key in state.outboxes))
    (outbox,) = (each for key, each in state.outboxes.items() if key.is_upload)
    secrets = bytes(outbox.shares[0].block.data), outbox.sealing_key
    swarm.run_rounds(0.1)
    swarm.devices[owner].stop()
    swarm.run_rounds(_RECOVERY_ROUNDS)
    assert any(key.is_compensation for key in state.outboxes)
    complete_handover(swarm, survivors[-1], is_permanent=True)
    for name in survivors[:-1]:
        assert not any(each in data for data in swarm.devices[name].disk.get_contents().values() for each in secrets)


def test_a_recovered_rebase_ends_the_doubt_about_the_updates_of_an_earlier_run():
    swarm, owner, (other, *_, name) = start_updates(upload_mode="plain")
    swarm.run_rounds(3)
    member = swarm.devices[name]
    member.stop()
    swarm.run_rounds(3)
    submit_update(swarm, other, 5.0)
    swarm.run_rounds(3)
    member.start()
    wait_until(swarm, lambda: swarm.devices[owner].get_status().staged_share_count)
    swarm.destroy_disk(owner)
    wait_until(swarm, lambda: member.get_status().mixed_update_index == 1, DELAYED_RECOVERY_ROUNDS)


def test_one_lagging_member_does_not_erase_the_published_update_of_the_owner():
    swarm = create_swarm("abcdef", stripe_count=1)
    (owner,) = list_owners(swarm)
    laggard, *_, other = (name for name in swarm.devices if name != owner)
    drop_publishes(swarm, owner, [laggard])
    submit_update(swarm, owner, 60.0)
    wait_until(swarm, lambda: swarm.devices[other].get_estimate().tensors["w"].max() > 10)
    swarm.run_rounds(0.5)
    swarm.destroy_disk(owner)
    swarm.run_rounds(_RECOVERY_ROUNDS)
    assert swarm.devices[other].get_estimate().tensors["w"].min() > 1 + 0.99 * 10 * 4 / 5


def test_a_failed_gossip_partner_does_not_delay_a_suspend():
    swarm, owner, _ = start_updates("abcdefgh", group_size=5)
    (partner,) = set(list_owners(swarm)) - {owner}
    swarm.run_rounds(1.05)
    swarm.network.set_partition([owner])
    swarm.devices[partner].hand_over(2 * swarm.period_s, is_permanent=False)
    wait_until(swarm, lambda: swarm.devices[partner].node is None, max_rounds=2)


def test_a_recovered_step_waits_for_the_weight_that_it_was_scaled_for():
    swarm = create_swarm([], stripe_count=1)
    for name in "abc":
        add_peer(swarm, name, weight=30.0)
    for name in "wxyz":
        add_peer(swarm, name)
    swarm.run_rounds(10)
    (owner,) = list_owners(swarm)
    assert owner in "abc"
    for _ in range(3):
        submit_update(swarm, "z", 0.0, as_step=True)
        swarm.run_rounds(2)
    assert submit_update(swarm, "z", 1.0, as_step=True).scale > 90
    wait_until(swarm, lambda: swarm.devices[owner].get_status().staged_share_count)
    for name in "abc":
        swarm.devices[name].stop()
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    assert swarm.devices["z"].get_status().counters["shares_compensated"] == 1
    assert swarm.devices["z"].get_estimate().tensors["w"].max() < 1 + 1 / 0.45
    swarm.devices[owner].start()
    for _ in range(12):
        swarm.run_rounds(1)
        assert np.abs(swarm.devices["z"].get_estimate().tensors["w"] - 1).max() < 1 / 0.45
    for name in set("abc") - {owner}:
        swarm.devices[name].start()
    assert_converges_to(swarm, 2.0)


def test_a_publish_that_all_members_have_is_kept():
    swarm = create_swarm("abcd", stripe_count=1)
    (owner,) = list_owners(swarm)
    submit_update(swarm, owner, 100.0)
    wait_until(swarm, lambda: all(each.state.holding.estimate.max() > 25 for each in swarm.devices.values()))
    swarm.destroy_disk(owner)
    swarm.run_rounds(_RECOVERY_ROUNDS)
    assert_converges_to(swarm, 26.0)


def test_a_restore_of_the_owner_loses_no_update():
    swarm, owner, survivors = start_updates()
    backup = swarm.take_backup(owner)
    swarm.run_rounds(0.6)
    swarm.restore_backup(backup, owner).start()
    swarm.run_rounds(_RECOVERY_ROUNDS)
    assert swarm.devices[owner].get_status().rollback_count == 1
    assert_has_updates(swarm, survivors)


@pytest.mark.parametrize("fault", ["kill", "partition"])
@pytest.mark.parametrize(("names", "group_size"), [("abcde", 48), ("abcdefgh", 5)])
def test_an_owner_that_returns_reads_no_update_and_none_counts_twice(fault, names, group_size):
    swarm, owner, survivors = start_updates(names, group_size=group_size)
    swarm.run_rounds(0.7)
    swarm.devices[owner].stop() if fault == "kill" else swarm.network.set_partition([owner])
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    assert_has_updates(swarm, survivors, names)
    swarm.devices[owner].start() if fault == "kill" else swarm.network.heal()
    deliveries = []

    def record_delivery(sender, receiver, message):
        if isinstance(message, Delivery) and message.channel.is_upload:
            deliveries.append(message)
        return message

    swarm.network.intercept = record_delivery
    assert_counts_once(swarm, survivors, names)
    assert deliveries
    assert not any(each.shares for each in deliveries)
    assert len(names) > 5 or sum_counter(swarm, "exposed_uploads") == 0


@pytest.mark.parametrize("change", ["restart", "suspend", "leave"])
def test_a_compensation_outlasts_its_peer(change):
    swarm, owner, survivors = start_updates()
    swarm.run_rounds(0.6)
    swarm.devices[owner].stop()
    swarm.run_rounds(_RECOVERY_ROUNDS)
    if change == "restart":
        swarm.devices[survivors[-1]].stop(is_power_lost=True)
        swarm.devices[survivors[-1]].start()
    else:
        complete_handover(swarm, survivors[-1], is_permanent=change == "leave")
    swarm.devices[owner].start()
    assert_counts_once(swarm, survivors)


def test_a_member_that_leaves_during_the_recovery_takes_part_in_it():
    swarm, owner, survivors = start_updates()
    swarm.run_rounds(0.6)
    swarm.destroy_disk(owner)
    complete_handover(swarm, survivors[-1], is_permanent=True)
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    assert_has_updates(swarm, survivors)


def test_neighbors_that_close_during_the_delay_save_their_compensations():
    swarm, owner, survivors = start_updates("abcdefgh", group_size=5)
    swarm.run_rounds(0.9)
    swarm.destroy_disk(owner)
    swarm.run_rounds(_RECOVERY_ROUNDS)
    for name in survivors:
        swarm.devices[name].call(lambda core, now: core.prepare_close(now))
        restart_peer(swarm, name)
        swarm.run_rounds(2)
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    assert_has_updates(swarm, survivors, "abcdefgh")
    assert all(swarm.devices[name].get_status().mixed_update_index == 1 for name in survivors)


@pytest.mark.parametrize("is_closed", [False, True])
def test_a_member_that_restarts_during_the_delay_changes_no_coefficient(is_closed):
    swarm, owner, survivors = start_updates("abcdefgh", group_size=5)
    swarm.run_rounds(0.45)
    swarm.destroy_disk(owner)
    members = []

    def record_member(sender, receiver, message):
        if isinstance(message, RecoveredSum) and message.data:
            members.append(receiver)
        return message

    swarm.network.intercept = record_member
    swarm.run_rounds(_RECOVERY_ROUNDS)
    if is_closed:
        swarm.devices[members[0]].call(lambda core, now: core.prepare_close(now))
    restart_peer(swarm, members[0])
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    assert_has_updates(swarm, survivors, "abcdefgh")


def test_new_settings_during_the_delay_lose_no_update():
    swarm, owner, survivors = start_updates("abcdefgh", group_size=5)
    swarm.run_rounds(0.9)
    swarm.destroy_disk(owner)
    swarm.run_rounds(_RECOVERY_ROUNDS)
    settings = replace(swarm.config.settings, min_aggregation_count=4)
    for name in survivors:
        swarm.devices[name].call(lambda core, now: core.apply_settings(settings, 1, now))
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    assert_has_updates(swarm, survivors, "abcdefgh")


def test_a_successor_cannot_read_a_compensation_while_the_owner_is_absent(monkeypatch):
    monkeypatch.setattr("pushsum.mixing.recovery.sum_recovery.SumRecovery._find_collector", lambda *_: None)
    swarm, _, survivors = stop_owner_after_outcome()
    swarm.run_rounds(_RECOVERY_ROUNDS)
    (outbox,) = (each for key, each in swarm.devices[survivors[-1]].state.outboxes.items() if key.is_compensation)
    secrets = bytes(outbox.shares[0].block.data), outbox.sealing_key
    complete_handover(swarm, survivors[-1], is_permanent=True)
    for name in survivors[:-1]:
        assert not any(each in data for data in swarm.devices[name].disk.get_contents().values() for each in secrets)


@pytest.mark.parametrize("min_aggregation_count", [3, 4])
def test_hold_exposes_no_update_in_a_recovery_or_after_it(min_aggregation_count):
    swarm, owner, survivors = start_updates(small_batch_policy="hold", min_aggregation_count=min_aggregation_count)
    swarm.run_rounds(0.7)
    swarm.devices[owner].stop()
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    assert_has_updates(swarm, survivors)
    swarm.devices[owner].start()
    assert_counts_once(swarm, survivors)
    assert sum_counter(swarm, "exposed_uploads") == 0


@pytest.mark.parametrize("fault", ["kill", "partition"])
def test_a_short_outage_in_a_swarm_of_several_groups_causes_no_compensation(fault):
    names = "abcdefghijklmnop"
    swarm, owner, survivors = start_updates(names, group_size=5)
    swarm.run_rounds(0.7)
    swarm.devices[owner].stop() if fault == "kill" else swarm.network.set_partition([owner])
    swarm.run_rounds(MAX_WITHHOLDING_ROUNDS - 5)
    swarm.devices[owner].start() if fault == "kill" else swarm.network.heal()
    assert_counts_once(swarm, survivors, names)
    assert sum_counter(swarm, "shares_compensated") == 0


def test_a_short_partition_of_one_group_causes_no_compensation():
    swarm, owner, survivors = start_updates("abcdefgh")
    swarm.run_rounds(0.7)
    swarm.network.set_partition([owner, *survivors[:2]])
    swarm.run_rounds(MAX_WITHHOLDING_ROUNDS - 5)
    swarm.network.heal()
    assert_counts_once(swarm, survivors, "abcdefgh")
    assert sum_counter(swarm, "shares_compensated") == 0


@pytest.mark.parametrize("delay_rounds", [0.6, 0.955, 1.5])
def test_no_update_counts_twice_if_one_member_lacks_the_feature(delay_rounds):
    swarm = create_swarm("abcd", size=16, stripe_count=1, min_aggregation_count=3)

    def remove_feature(sender, receiver, message):
        is_changed = isinstance(message, Hello) and "e" in (sender, receiver)
        return replace(message, features=message.features & ~Feature.SUM_RECOVERY.value) if is_changed else message

    swarm.network.intercept = remove_feature
    add_peer(swarm, "e")
    owner, survivors = submit_updates(swarm, "abcde")
    swarm.run_rounds(delay_rounds)
    swarm.destroy_disk(owner)
    swarm.run_rounds(_RECOVERY_ROUNDS)
    assert_has_updates(swarm, [name for name in survivors if name != "e"])


@pytest.mark.xfail(reason="L60", strict=True, raises=AssertionError)
def test_a_member_that_restarts_before_the_recovery_loses_no_update():
    swarm, owner, survivors = start_updates()
    swarm.run_rounds(0.6)
    swarm.destroy_disk(owner)
    restart_peer(swarm, survivors[-1])
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    assert_has_updates(swarm, survivors)


@pytest.mark.parametrize("is_acknowledged", [True, False])
def test_no_update_counts_twice_if_its_member_is_uninstalled_before_the_owner_returns(is_acknowledged):
    swarm, owner, survivors = stop_owner_after_outcome() if is_acknowledged else stop_owner_before_outcome()
    swarm.run_rounds(_RECOVERY_ROUNDS)
    swarm.destroy_disk(survivors[-1])
    swarm.devices[owner].start()
    swarm.run_rounds(16)
    assert_has_updates(swarm, survivors)


@pytest.mark.parametrize("is_acknowledged", [True, False])
def test_the_return_of_an_owner_exposes_no_update_of_a_member_that_has_suspended(is_acknowledged):
    swarm, owner, survivors = stop_owner_after_outcome() if is_acknowledged else stop_owner_before_outcome()
    swarm.run_rounds(_RECOVERY_ROUNDS)
    complete_handover(swarm, survivors[-1], is_permanent=False)
    swarm.devices[owner].start()
    swarm.run_rounds(16)
    assert swarm.oracle.record_counts["UploadUnsealed"] == 0


@pytest.mark.parametrize("sender_leaves", [False, True])
def test_an_undelivered_upload_is_recovered_and_counts_once_when_its_owner_returns(sender_leaves):
    swarm, sender, owner = create_lost_upload()
    swarm.devices[owner].stop(is_power_lost=True)
    swarm.run_rounds(50)
    if sender_leaves:
        complete_handover(swarm, sender, is_permanent=True)
    assert_converges_to(swarm, 3.0, sorted(swarm.devices.keys() - {owner}))
    swarm.devices[owner].start()
    assert_converges_to(swarm, 3.0)
    assert check_audit(swarm).live_weight == 4


@pytest.mark.parametrize("upload_mode", ["plain", "masked"])
def test_a_recovered_update_stays_published_while_other_members_have_their_parts_pending(monkeypatch, upload_mode):
    swarm, member, receipt, owner = stop_owner_before_publish(upload_mode)
    wait_until(swarm, lambda: is_published(member, receipt))
    assert member.get_estimate().tensors["w"].min() > 1.99
    with monkeypatch.context() as patch:
        for name in swarm.devices.keys() - {member.name, owner.name}:
            patch.setattr(get_protocol(swarm, name).mixer.uploader, "advance", list)
        owner.start()
        assert not swarm.run_rounds(8, lambda: member.get_estimate().tensors["w"].min() < 1.99)
        assert member.get_status().counters["uploads_refunded"]
    swarm.run_rounds(4)
    assert is_published(member, receipt)
    assert member.get_estimate().tensors["w"] == pytest.approx(2, abs=1e-2)


@pytest.mark.xfail(reason="W100", strict=True, raises=AssertionError)
def test_an_update_that_no_collector_has_taken_counts_once_if_its_member_is_uninstalled():
    swarm, owner, survivors = stop_owner_after_outcome()
    member = swarm.devices[survivors[-1]]
    wait_until(swarm, lambda: get_protocol(swarm, member.name).mixer.recovery.has_due_compensation)
    member.call(lambda core, now: core.prepare_close(now))
    restart_peer(swarm, member.name)
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    swarm.destroy_disk(member.name)
    swarm.devices[owner].start()
    swarm.run_rounds(16)
    assert_has_updates(swarm, survivors)


def test_a_recovered_update_never_counts_negatively_when_its_owner_returns():
    swarm, _, _, owner = stop_owner_before_publish("plain")
    swarm.run_rounds(_RECOVERY_ROUNDS)
    settings = replace(swarm.config.settings, mixing="pairs")
    owner.start()
    for device in swarm.devices.values():
        device.call(lambda core, now: core.apply_settings(settings, 1, now))
    assert_converges_to(swarm, 2.0)


def test_the_return_of_an_owner_keeps_the_unread_upload_of_an_uninstalled_member():
    swarm, sender, owner = create_lost_upload()
    swarm.devices[owner].stop()
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    swarm.destroy_disk(sender)
    swarm.devices[owner].start()
    swarm.run_rounds(16)
    assert_converges_to(swarm, 3.0)
