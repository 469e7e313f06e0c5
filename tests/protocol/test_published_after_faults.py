"""After a fault, an update counts as published only while the estimate has it."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.mixing.gate import Wait, WaitReason
from pushsum.mixing.owner import publish
from pushsum.testing.simulator.history import PromiseViolationError
from pushsum.testing.simulator.marked_workload import RoundedMarkedWorkload
from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence, wait_for_publication
from pushsum.wire.messages import Delivery, OwnerReport
from tests.protocol.support import (
    add_peer,
    create_swarm,
    find_coordinator,
    find_non_owner,
    get_protocol,
    list_owners,
    restart_peer,
    set_owner,
    submit_update,
    wait_until,
)
from tests.protocol.test_publication import is_published, stop_owner_before_publish
from tests.simulation.publication_search import run_mass_restart


def test_an_update_that_was_pending_on_a_restored_disk_is_never_published():
    swarm = create_swarm("abcde")
    name = find_non_owner(swarm)
    earlier = submit_update(swarm, name, 5.0)
    wait_for_convergence(swarm)
    pending = submit_update(swarm, name, 5.0)
    backup = swarm.take_backup(name)
    restart_peer(swarm, name)
    wait_until(swarm, lambda: swarm.devices[name].get_status().group_size == 5)
    device = swarm.restore_backup(backup, name)
    device.start()
    later = submit_update(swarm, name, 4.0)
    wait_for_convergence(swarm)
    restart_peer(swarm, name)
    wait_for_convergence(swarm)
    assert device.get_status().rollback_count == 1
    assert device.get_estimate().tensors["z_markers"][0] == 0
    assert [is_published(device, each) for each in (earlier, pending, later)] == [True, False, True]


@pytest.mark.parametrize("group_size", [4, 48])
def test_peers_that_restart_together_serve_each_published_update(group_size):
    run_mass_restart(0, group_size=group_size)


@pytest.mark.parametrize("cause", ["restart", "rebase", "heavy_join"])
def test_an_earlier_update_counts_again_only_after_a_complete_publish(cause):
    swarm = create_swarm("abcde")
    member = swarm.devices[find_non_owner(swarm)]
    receipt = submit_update(swarm, member.name, 5.0)
    wait_for_convergence(swarm)

    def mark_incomplete(sender, receiver, message):
        if not isinstance(message, OwnerReport):
            return message
        return replace(message, stripes=tuple(replace(each, is_complete=False) for each in message.stripes))

    if cause == "restart":
        restart_peer(swarm, member.name)
    elif cause == "heavy_join":
        add_peer(swarm, "heavy", weight=10.0)
    else:
        swarm.network.set_partition([member.name])
        swarm.run_rounds(3)
        submit_update(swarm, min(swarm.devices.keys() - {member.name}), 5.0)
        swarm.run_rounds(4)
        swarm.network.heal()
    swarm.network.intercept = mark_incomplete
    swarm.run_rounds(10)
    status = member.get_status()
    assert (status.is_current, status.mixed_update_index, status.settled_update_index) == (True, 0, 1)
    assert not is_published(member, receipt)
    swarm.network.intercept = None
    wait_until(swarm, lambda: is_published(member, receipt), max_rounds=2)


def test_a_doubt_lasts_while_other_members_have_their_parts_of_the_sum_pending(monkeypatch, prevent_recovery):
    swarm, member, receipt, owner = stop_owner_before_publish("plain")
    prevent_recovery(member)
    swarm.run_rounds(4)
    with monkeypatch.context() as patch:
        for name in swarm.devices.keys() - {member.name, owner.name}:
            patch.setattr(get_protocol(swarm, name).mixer.uploader, "advance", list)
        owner.start()
        assert not swarm.run_rounds(8, lambda: is_published(member, receipt))
        assert member.get_status().mixed_update_index == 0
    wait_until(swarm, lambda: is_published(member, receipt))
    assert member.get_estimate().tensors["w"] == pytest.approx(2, abs=1e-2)


@pytest.mark.parametrize("has_new_owner", [False, True])
def test_a_publish_is_not_complete_while_the_other_group_awaits_a_correction(has_new_owner, monkeypatch):
    swarm = create_swarm("abcdef", stripe_count=1, group_size=4)
    swarm.run_rounds(6)
    owner, partner = list_owners(swarm)
    flags = []

    def record_flags(sender, receiver, message):
        if sender == owner and isinstance(message, OwnerReport):
            flags.extend(each.is_complete for each in message.stripes)
        return message

    with monkeypatch.context() as patch:
        others = {each for each in swarm.devices if find_coordinator(swarm, each) == find_coordinator(swarm, partner)}
        for name in others if has_new_owner else [partner]:
            patch.setattr(get_protocol(swarm, name).mixer.gate, "check_gossip", lambda: Wait(WaitReason.CORRECTION))
        swarm.run_rounds(1.5)
        if has_new_owner:
            set_owner(swarm, owner := min(swarm.devices.keys() - others - {owner}))
        swarm.network.intercept = record_flags
        swarm.run_rounds(8)
    assert flags and not any(flags)
    wait_until(swarm, lambda: flags[-1])


def test_a_publish_is_not_complete_while_a_member_of_another_group_uploads_in_installments(monkeypatch):
    swarm = create_swarm("abcdef", stripe_count=1, group_size=4)
    swarm.run_rounds(6)
    name = find_non_owner(swarm)
    receipt = submit_update(swarm, name, 6.0)
    wait_for_convergence(swarm)
    other = next(each for each in swarm.devices if find_coordinator(swarm, each) != find_coordinator(swarm, name))
    uploader = get_protocol(swarm, other).mixer.uploader
    with monkeypatch.context() as patch:
        patch.setattr(type(uploader), "has_installments", property(lambda self: self is uploader))
        swarm.run_rounds(2)
        get_protocol(swarm, name).mixer.publication.record_rebase(0)
        assert not swarm.run_rounds(8, lambda: is_published(swarm.devices[name], receipt))
    wait_until(swarm, lambda: is_published(swarm.devices[name], receipt), max_rounds=4)


@pytest.mark.parametrize("weight", [3.0, 0.3, 0.05])
def test_an_update_is_not_published_while_its_part_for_weight_in_transit_is_returned(weight, monkeypatch):
    swarm = create_swarm("abc", stripe_count=1, upload_mode="plain")
    phone = add_peer(swarm, "phone", weight=weight, is_dial_only=True)
    wait_for_convergence(swarm)
    coordinator = find_coordinator(swarm, "phone")
    owner, name = (each for each in "abc" if each != coordinator)
    set_owner(swarm, owner)
    swarm.run_rounds(1.1 - swarm.scheduler.now / swarm.period_s % 1)
    receipt = submit_update(swarm, name, 3 + weight)
    swarm.run_rounds(0.1)
    with monkeypatch.context() as patch:
        patch.setattr(get_protocol(swarm, "phone").mixer.uploader, "advance", list)
        peer_id = phone.state.ledger.peer_id
        swarm.devices[coordinator].call(lambda core, now: core._protocol.mixer.formation.remove_member(peer_id))
        swarm.run_rounds(3, lambda: is_published(swarm.devices[name], receipt))
    wait_until(swarm, lambda: is_published(swarm.devices[name], receipt))
    assert swarm.devices[name].get_estimate().tensors["w"] == pytest.approx(2, abs=1e-2)


def test_an_update_is_not_published_while_the_sum_has_one_of_two_opposite_corrections():
    swarm = create_swarm("abc", stripe_count=1, upload_mode="plain")
    phone = add_peer(swarm, "phone", weight=3.0, is_dial_only=True)
    wait_for_convergence(swarm)
    coordinator = find_coordinator(swarm, "phone")
    owner, name = (each for each in "abc" if each != coordinator)
    device, blocked_names, published_values = swarm.devices[name], {coordinator, owner}, []

    def drop_deliveries(sender, receiver, message):
        return None if sender == "phone" and receiver in blocked_names and isinstance(message, Delivery) else message

    def record_value():
        if device.node.core.is_serving_update(receipt.update_index):
            published_values.append(device.state.holding.estimate[0] * 6)

    set_owner(swarm, owner)
    swarm.run_rounds(1.1 - swarm.scheduler.now / swarm.period_s % 1)
    receipt = submit_update(swarm, name, 6.0)
    swarm.run_rounds(0.8)
    swarm.network.intercept = drop_deliveries
    phone.hand_over(10 * swarm.period_s, is_permanent=False)
    swarm.run_rounds(0.2, record_value)
    assert phone.state.holding.weight == 0
    blocked_names.remove(coordinator)
    swarm.run_rounds(2.5, record_value)
    blocked_names.clear()
    swarm.run_rounds(6, record_value)
    assert is_published(device, receipt)
    assert min(published_values) > 0.99


@pytest.mark.parametrize(("has_restarted", "has_returned"), [(False, True), (True, True), (False, False)])
def test_an_update_is_in_doubt_while_a_stopped_owner_holds_the_rebase_that_has_it(has_restarted, has_returned):
    swarm = create_swarm("abcdefg", stripe_count=1)
    (owner,) = list_owners(swarm)
    name, partner, suspended, *_ = sorted(swarm.devices.keys() - {owner, find_coordinator(swarm, owner)})
    complete_handover(swarm, suspended, is_permanent=False)
    swarm.network.set_partition([name, partner])
    swarm.run_rounds(6)
    device, receipt = swarm.devices[name], submit_update(swarm, name, 7.0)
    wait_until(swarm, lambda: is_published(device, receipt))
    swarm.network.heal()
    wait_until(swarm, lambda: swarm.devices[owner].state.holding.sums.get(0, [0])[0] > 0.99)
    swarm.devices[owner].stop()
    if has_restarted:
        restart_peer(swarm, name)
    assert not swarm.run_rounds(10, lambda: is_published(device, receipt) and device.state.holding.estimate[0] < 0.14)
    if has_returned:
        swarm.devices[owner].start()
    wait_until(swarm, lambda: is_published(device, receipt), max_rounds=35)
    assert device.get_estimate().tensors["w"].min() > 1.99


def test_the_doubt_about_a_rebase_ends_after_a_switch_to_pairs():
    swarm = create_swarm("abc", stripe_count=1)
    name, (owner,) = find_non_owner(swarm), list_owners(swarm)
    device, receipt = swarm.devices[name], submit_update(swarm, name, 3.0)
    wait_for_convergence(swarm)
    device.stop()
    swarm.run_rounds(3)
    submit_update(swarm, owner, 3.0)
    swarm.run_rounds(3)
    device.start()
    wait_until(swarm, lambda: device.state.list_updates_in_doubt())
    settings = replace(swarm.config.settings, mixing="pairs")
    for each in swarm.devices.values():
        each.call(lambda core, now: core.apply_settings(settings, 1, now))
    swarm.run_rounds(20)
    assert is_published(device, receipt)


def test_a_reversal_puts_nothing_in_doubt_with_an_idle_owner_that_the_group_has_lost():
    swarm = create_swarm("abcde", stripe_count=1)
    name, (owner,) = find_non_owner(swarm), list_owners(swarm)
    device, receipt = swarm.devices[name], submit_update(swarm, name, 5.0)
    swarm.run_rounds(8)
    swarm.destroy_disk(owner)
    swarm.run_rounds(8)
    device.call(lambda core, now: get_protocol(swarm, name).mixer.publication.record_reversal(0))
    swarm.run_rounds(3)
    assert is_published(device, receipt)


def test_the_only_peer_keeps_its_update_published_across_a_restart():
    swarm = create_swarm("a")
    receipt = submit_update(swarm, "a", 1.0)
    wait_for_convergence(swarm)
    swarm.devices["a"].stop()
    swarm.devices["a"].start()
    wait_until(swarm, lambda: is_published(swarm.devices["a"], receipt))


def test_a_doubt_lasts_while_a_stale_sum_enters_by_halves():
    swarm = create_swarm("abcd", stripe_count=1, staleness_limit_rounds=6, upload_mode="plain")
    (owner,), name = list_owners(swarm), find_non_owner(swarm)
    add_peer(swarm, "heavy", weight=16.0, is_dial_only=True)
    wait_for_convergence(swarm)
    receipt = submit_update(swarm, name, 20.0)
    wait_until(swarm, lambda: swarm.devices[owner].state.holding.sums.get(0, np.zeros(1)).max() > 10)
    swarm.network.set_partition([owner])
    swarm.run_rounds(20)
    swarm.network.heal()
    wait_until(swarm, lambda: is_published(swarm.devices[name], receipt), max_rounds=40)
    assert swarm.devices[name].get_estimate().tensors["w"] == pytest.approx(2, abs=0.06)


def test_an_update_that_was_lost_in_the_sum_of_a_restored_owner_is_not_published():
    swarm = create_swarm("abc", stripe_count=1)
    (name,) = list_owners(swarm)
    receipt = submit_update(swarm, name, 3.0)
    wait_until(swarm, lambda: any(each.sent_count for each in swarm.devices[name].state.publications.values()))
    backup = swarm.take_backup(name)
    submit_update(swarm, name, 0.0)
    swarm.run_rounds(0.3)
    device = swarm.restore_backup(backup, name)
    device.start()
    wait_for_convergence(swarm)
    assert is_published(device, receipt) == (device.get_estimate().tensors["a_markers"][0] > 0)


def stream_rounded_markers(upload_mode):
    workload = RoundedMarkedWorkload({"w": 1100}, "float64", 4, seed=0)
    swarm = create_swarm("abcde", workload=workload, upload_mode=upload_mode, min_aggregation_count=3)
    for _ in range(8):
        for name in swarm.devices:
            swarm.submit_update(name)
        swarm.run_rounds(1)
    wait_for_publication(swarm)


@pytest.mark.parametrize("upload_mode", ["masked", "plain"])
def test_the_oracle_detects_a_coarse_publish_of_rounded_markers(upload_mode, monkeypatch):
    stream_rounded_markers(upload_mode)
    monkeypatch.setattr(publish, "limit_steps", lambda steps, magnitudes: steps.clip(min=1.2 * magnitudes))
    with pytest.raises(PromiseViolationError, match="published update"):
        stream_rounded_markers(upload_mode)
