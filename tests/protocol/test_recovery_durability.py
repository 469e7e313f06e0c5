"""A recovery keeps each update although a second peer stops or is uninstalled while the owner is absent."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.ledger.shares import MassShare, ShareKind
from pushsum.node.handover import Throttle
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover, wait_for_convergence
from pushsum.wire.messages import Acknowledgment, Delivery, MaskedUpload
from pushsum.wire.messages.recovery import RecoveredSum
from tests.protocol.support import (
    add_peer,
    create_swarm,
    find_coordinator,
    list_owners,
    restart_peer,
    submit_update,
    wait_until,
)
from tests.protocol.test_dormancy import set_throttle
from tests.protocol.test_exchange import create_lost_upload
from tests.protocol.test_owner_return import assert_stays_at_average, find_collector
from tests.protocol.test_sum_recovery import DELAYED_RECOVERY_ROUNDS, assert_has_updates, start_updates

_NAMES = "abcdef"


def stop_owner_with_sum():
    """Return what `start_updates` does, with the owner stopped. `hold` delays the compensations by 30 rounds."""
    swarm, owner, survivors = start_updates(_NAMES, small_batch_policy="hold")
    swarm.run_rounds(0.85)
    swarm.devices[owner].stop()
    return swarm, owner, survivors


def assert_counts_once_before_and_after_return(swarm, owner, updaters, observers):
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    assert_stays_at_average(swarm, _NAMES, updaters, observers, 1)
    swarm.devices[owner].start()
    swarm.run_rounds(16)
    assert_stays_at_average(swarm, _NAMES, updaters, observers, 1)


@pytest.mark.parametrize("killed_count", [2, 5])
def test_members_that_lose_power_with_the_collector_keep_their_parts(killed_count):
    swarm, owner, survivors = stop_owner_with_sum()
    swarm.run_rounds(10)
    collector = find_collector(swarm, survivors)
    killed = sorted(survivors, key=lambda name: name != collector)[:killed_count]
    for name in killed:
        swarm.devices[name].stop(is_power_lost=True)
    for name in killed:
        swarm.devices[name].start()
    assert_counts_once_before_and_after_return(swarm, owner, survivors, survivors)


def test_a_member_that_suspends_right_after_a_kill_passes_on_its_part():
    swarm, owner, survivors = stop_owner_with_sum()
    swarm.run_rounds(10)
    member = next(name for name in survivors if name != find_collector(swarm, survivors))
    swarm.devices[member].stop()
    swarm.run_rounds(2)
    # The handover outruns any repeat of the sum.
    swarm.network.intercept = lambda sender, receiver, message: None if isinstance(message, RecoveredSum) else message
    swarm.devices[member].start()
    complete_handover(swarm, member, is_permanent=False)
    assert_counts_once_before_and_after_return(swarm, owner, survivors, set(survivors) - {member})


def test_the_compensation_of_a_restarted_member_is_refunded_after_release_0_3_has_sealed_it(monkeypatch):
    swarm, owner, survivors = stop_owner_with_sum()
    swarm.run_rounds(10)
    restart_peer(swarm, survivors[-1])
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    with monkeypatch.context() as patch:
        patch.setattr("pushsum.ledger.masked_uploads.is_private", lambda _: True)
        complete_handover(swarm, survivors[-1], is_permanent=True)
    assert_counts_once_before_and_after_return(swarm, owner, survivors, survivors[:-1])
    assert swarm.oracle.record_counts["UploadUnsealed"] == 1


def test_a_restored_member_does_not_compensate_its_saved_part_again():
    swarm, owner, survivors = stop_owner_with_sum()
    swarm.run_rounds(10)
    backup = swarm.take_backup(survivors[-1])
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    swarm.restore_backup(backup, survivors[-1]).start()
    assert_counts_once_before_and_after_return(swarm, owner, survivors, survivors)


@pytest.mark.parametrize("change", ["restart", "suspend", "leave"])
def test_a_member_that_was_absent_gets_its_part_after_the_collector_has_stopped(change):
    swarm, owner, survivors = start_updates(_NAMES)
    swarm.run_rounds(0.85)
    *others, member = survivors
    for name in (owner, member):
        swarm.devices[name].stop()
    swarm.run_rounds(10)
    collector = find_collector(swarm, others)
    if change == "restart":
        restart_peer(swarm, collector)
    else:
        complete_handover(swarm, collector, is_permanent=change == "leave")
    swarm.devices[member].start()
    assert_counts_once_before_and_after_return(swarm, owner, others, set(survivors) - {collector})


@pytest.mark.parametrize("delay_rounds", [0, 1, 2, 3])
@pytest.mark.parametrize("changes", [{"min_aggregation_count": 4}, {"round_period_s": 5.0}])
def test_new_settings_right_after_an_uninstall_lose_no_update(delay_rounds, changes):
    swarm, owner, survivors = start_updates(_NAMES)
    swarm.run_rounds(0.6)
    swarm.destroy_disk(owner)
    swarm.run_rounds(delay_rounds)
    settings = replace(swarm.config.settings, **changes)
    for name in survivors:
        swarm.devices[name].call(lambda core, now: core.apply_settings(settings, 1, now))
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    assert_has_updates(swarm, survivors, _NAMES)
    assert all(swarm.devices[name].get_status().mixed_update_index == 1 for name in survivors)


def test_the_sums_of_an_owner_that_has_used_up_its_budget_are_recovered():
    swarm, owner, survivors = start_updates(_NAMES)
    swarm.run_rounds(0.6)
    set_throttle(swarm, [owner], Throttle.DISCONNECT)
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    assert swarm.devices[owner].state.holding.sums
    assert_stays_at_average(swarm, _NAMES, survivors, survivors, 1)
    set_throttle(swarm, [owner], Throttle.NONE)
    assert_stays_at_average(swarm, _NAMES, survivors, survivors)


def test_an_upload_that_is_in_flight_to_an_owner_without_budget_is_recovered():
    swarm, sender, owner = create_lost_upload()
    set_throttle(swarm, [owner], Throttle.DISCONNECT)
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    assert swarm.devices[sender].get_estimate().tensors["w"] == pytest.approx(3, abs=0.01)


def stop_owner_with_unacknowledged_share(names, kind, *, is_read, absence_rounds=DELAYED_RECOVERY_ROUNDS, **settings):
    """Stop the receiver of the first share of `kind`. Return the swarm, it, the updaters, the sender and the share."""
    swarm, sent = create_swarm(names, size=16, stripe_count=1, upload_mode="plain", **settings), []
    swarm.run_rounds(8)

    def drop_message(sender, receiver, message):
        if isinstance(message, Delivery) and not sent:
            shares = (each for each in message.shares if isinstance(each, MassShare) and each.kind is kind)
            sent.extend((receiver, sender, each) for each in shares)
            return None if sent and not is_read else message
        return None if sent and isinstance(message, Acknowledgment) and (sender, receiver) == sent[0][:2] else message

    swarm.network.intercept = drop_message
    updaters = [name for name in names if name not in list_owners(swarm)]
    for name in updaters:
        submit_update(swarm, name, 10.0 * (np.arange(16) == names.index(name)))
    wait_until(swarm, lambda: sent)
    swarm.run_rounds(0.03)
    owner, sender, share = sent[0]
    swarm.devices[owner].stop()
    swarm.network.intercept = None
    swarm.run_rounds(absence_rounds)
    return swarm, owner, updaters, sender, share


@pytest.mark.parametrize("is_read", [False, True])
@pytest.mark.parametrize("change", [None, "restart", "suspend"])
def test_the_unacknowledged_upload_of_an_uninstalled_member_counts_once(is_read, change):
    swarm, owner, survivors, sender, share = stop_owner_with_unacknowledged_share(
        _NAMES, ShareKind.UPDATE, is_read=is_read
    )
    swarm.destroy_disk(sender)
    swarm.run_rounds(4)
    for name in (each for each in survivors if each != sender):
        assert not any(bytes(share.block.data) in data for data in swarm.devices[name].disk.get_contents().values())
        if change == "restart":
            restart_peer(swarm, name)
        elif change == "suspend":
            complete_handover(swarm, name, is_permanent=False)
            swarm.devices[name].start()
        swarm.run_rounds(4)
    swarm.devices[owner].start()
    swarm.run_rounds(16)
    assert_stays_at_average(swarm, _NAMES, survivors, set(survivors) - {sender}, 1)
    wait_for_convergence(swarm)
    check_audit(swarm)


def test_an_unread_upload_counts_once_throughout_a_return_after_other_members_were_uninstalled():
    swarm, owner, survivors, sender, _ = stop_owner_with_unacknowledged_share(_NAMES, ShareKind.UPDATE, is_read=False)
    uninstalled = [name for name in survivors if name != sender][:2]
    for name in uninstalled:
        swarm.destroy_disk(name)
    swarm.run_rounds(4)
    swarm.devices[owner].start()
    assert_stays_at_average(swarm, _NAMES, survivors, set(survivors) - set(uninstalled))


def test_a_sender_that_returns_after_the_delivery_of_its_copy_adds_no_upload_again():
    swarm, owner, survivors, sender, _ = stop_owner_with_unacknowledged_share(_NAMES, ShareKind.UPDATE, is_read=False)
    swarm.devices[sender].stop()
    swarm.devices[owner].start()
    swarm.run_rounds(16)
    assert_stays_at_average(swarm, _NAMES, survivors, [owner], 1)
    swarm.devices[sender].start()
    swarm.run_rounds(16)
    assert_stays_at_average(swarm, _NAMES, survivors, _NAMES, 1)
    assert swarm.devices[sender].get_status().mixed_update_index == 1


def test_a_stale_upload_is_not_divided_if_its_owner_has_returned_before_the_compensations():
    names = "abcdefghijkl"
    swarm, owner, updaters, sender, _ = stop_owner_with_unacknowledged_share(
        names, ShareKind.UPDATE, is_read=False, absence_rounds=12, group_size=7, staleness_limit_rounds=8
    )
    members = [name for name in updaters if find_coordinator(swarm, name) == find_coordinator(swarm, sender)]
    swarm.devices[sender].stop()
    swarm.devices[owner].start()
    swarm.run_rounds(30)
    for name in [each for each in members if each != sender][:2]:
        swarm.destroy_disk(name)
    swarm.run_rounds(4)
    swarm.devices[sender].start()
    swarm.run_rounds(16)
    # All of the update of 10 is with the 10 peers that remain.
    assert swarm.devices[sender].get_estimate().tensors["w"][names.index(sender)] == pytest.approx(2, abs=0.01)


def test_a_saved_part_counts_once_if_its_owner_has_returned_early_and_is_then_uninstalled():
    names = "abcdefghijkl"
    swarm, owner, updaters, sender, _ = stop_owner_with_unacknowledged_share(
        names, ShareKind.UPDATE, is_read=False, absence_rounds=12, group_size=7
    )
    *_, member = (name for name in updaters if name != sender and swarm.devices[name].state.recovered_parts)
    swarm.devices[member].stop()
    swarm.run_rounds(4)
    swarm.devices[owner].start()
    swarm.run_rounds(12)
    swarm.destroy_disk(owner)
    swarm.run_rounds(4)
    swarm.devices[member].start()
    swarm.run_rounds(16)
    change = swarm.devices[sender].get_estimate().tensors["w"][names.index(sender)] - 1
    # The member also recovers a fifth of the owner's own part, which is 1/30 of the update.
    assert change == pytest.approx(10 / len(names), rel=0.05)


def test_unread_uploads_of_more_stripes_than_one_delivery_has_count_once():
    swarm = create_swarm("ab", size=2048, stripe_count=32, upload_mode="plain")
    for name in "cde":
        add_peer(swarm, name, nat_kind="symmetric")
    swarm.run_rounds(8)
    swarm.network.intercept = lambda _, receiver, message: (
        None if receiver == "a" and isinstance(message, Delivery) else message
    )
    submit_update(swarm, "c", 5.0)
    wait_until(swarm, lambda: swarm.devices["c"].get_status().unacknowledged_share_count > 8)
    swarm.run_rounds(0.03)
    swarm.devices["a"].stop()
    swarm.network.intercept = None
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    for name in "bd":
        swarm.destroy_disk(name)
    swarm.run_rounds(4)
    swarm.devices["a"].start()
    swarm.run_rounds(16)
    # The first half is the 16 stripes that "a" owned.
    np.testing.assert_allclose(swarm.devices["c"].get_estimate().tensors["w"][:1024], 2, atol=0.01)


def test_the_unread_share_of_an_uninstalled_gossip_partner_counts_on_both_sides():
    names = "abcdefghijkl"
    swarm, owner, survivors, sender, _ = stop_owner_with_unacknowledged_share(
        names, ShareKind.GOSSIP, is_read=False, group_size=7
    )
    swarm.destroy_disk(sender)
    swarm.devices[owner].start()
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    assert_stays_at_average(swarm, names, survivors, set(survivors) - {sender}, 1)


@pytest.mark.xfail(reason="L102", strict=True, raises=AssertionError)
def test_the_return_of_an_owner_keeps_the_unread_masked_upload_of_an_uninstalled_member():
    swarm, owner, survivors = start_updates(_NAMES)
    swarm.network.intercept = lambda sender, receiver, message: None if isinstance(message, MaskedUpload) else message
    swarm.run_rounds(0.35)
    swarm.devices[owner].stop()
    swarm.network.intercept = None
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    swarm.destroy_disk(survivors[-1])
    swarm.devices[owner].start()
    swarm.run_rounds(16)
    assert_has_updates(swarm, survivors, _NAMES)


@pytest.mark.parametrize(
    "is_uninstalled",
    [False, pytest.param(True, marks=pytest.mark.xfail(reason="L61", strict=True, raises=AssertionError))],
)
def test_a_stopped_member_gets_its_part_of_a_published_update_although_the_owner_is_uninstalled(is_uninstalled):
    swarm = create_swarm(_NAMES, stripe_count=1, upload_mode="plain")
    (owner,) = list_owners(swarm)
    updater, *_, member = sorted(swarm.devices.keys() - {owner})
    submit_update(swarm, updater, len(_NAMES))
    wait_until(swarm, lambda: any(each.max() > 1 for each in swarm.devices[owner].state.holding.sums.values()))
    swarm.devices[member].stop()
    swarm.run_rounds(10)
    if is_uninstalled:
        swarm.destroy_disk(owner)
    swarm.run_rounds(3)
    swarm.devices[member].start()
    swarm.run_rounds(60)
    assert swarm.devices[updater].get_estimate().tensors["w"] == pytest.approx(2, rel=1e-3)
