"""Joining, suspending, leaving and being uninstalled."""

import random
from dataclasses import replace

import numpy as np
import pytest

from pushsum.testing.simulator.swarm_checks import (
    check_audit,
    complete_handover,
    measure_worst_errors,
    wait_for_convergence,
)
from pushsum.testing.workloads import Workload
from pushsum.wire import messages
from pushsum.wire.messages.calls import MAX_TOTAL_INLINE_SIZE_BYTES, CallReply
from tests.protocol.faults import begin_unconfirmed_leave, for_each_mixing, get_value
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    assert_converges_to,
    create_swarm,
    find_non_owner,
    restart_peer,
    submit_update,
    wait_for_delivery,
    wait_until,
)


def test_adoption_keeps_integers_that_float32_cannot_hold():
    values = np.array([123_456_789, 2_000_000_011], np.int64)
    swarm = create_swarm("a", stripe_count=1, workload=FixedWorkload({"w": values}, {"w": np.zeros(2, np.int64)}))
    device = add_peer(swarm, "b", None, adopt=True, is_dial_only=True)
    wait_for_convergence(swarm)
    np.testing.assert_array_equal(device.node.core.get_join_receipt().adopted_tensors["w"], values)
    np.testing.assert_array_equal(device.get_estimate().tensors["w"], values)


@pytest.mark.parametrize("is_permanent", [False, True])
@pytest.mark.parametrize("kind", ["upload", "block"])
def test_an_uninstall_in_the_middle_of_a_round_blocks_no_handover(kind, is_permanent):
    swarm = create_swarm("abcdef", stripe_count=6, marker_count=64)
    for name in "abcdef":
        submit_update(swarm, name, 1.0)
    swarm.destroy_disk(wait_for_delivery(swarm, kind, is_lost=False)[1])
    *leavers, last = swarm.devices
    for name in leavers:
        complete_handover(swarm, name, is_permanent=is_permanent)
    # The destroyed peer's own update is the only one that may be missing.
    values = swarm.devices[last].get_estimate().tensors["w"]
    assert ((values > 1 + 5 / 6 - 2e-3) & (values < 2 + 2e-3)).all()
    audit = check_audit(swarm)
    assert (audit.live_weight, audit.averaged_weight) == (1, 6)


def test_an_uninstall_does_not_erase_the_updates_of_suspended_peers():
    swarm, authors = create_swarm("abcdefghijkl"), "defghijkl"
    for name in authors:
        submit_update(swarm, name, 4.0)
        swarm.devices[name].hand_over(60.0, is_permanent=False)
        swarm.run_rounds(0.2)
    wait_until(swarm, lambda: not any(swarm.devices[name].node for name in authors), 6)
    swarm.destroy_disk(max("abc", key=lambda name: swarm.devices[name].get_status().owned_stripe_count))
    for name in authors:
        swarm.devices[name].start()
    assert_converges_to(swarm, 4.0)


def test_suspend_sends_no_payload_and_the_resumed_peer_has_its_weight():
    swarm = create_swarm("abc", size=3000)
    submit_update(swarm, "a", 3.0)
    assert_converges_to(swarm, 2.0)
    device = swarm.devices["a"]
    previous_counters = device.config.host.counters.copy()
    complete_handover(swarm, "a", is_permanent=False)
    assert [name for name in device.config.host.counters - previous_counters if "bytes" in name] == ["control_bytes"]
    device.start()
    assert_converges_to(swarm, 2.0)
    assert device.get_status().weight == 1


@pytest.mark.parametrize(("seed", "spread_rounds"), [(0, 3), (1, 0)])
def test_58_of_64_peers_that_unplug_together_each_suspend_within_two_rounds(seed, spread_rounds):
    swarm, rng = create_swarm("", workload=Workload(64, 2400, seed), round_period_s=4.0), random.Random(seed)
    devices = [add_peer(swarm, f"peer{index}", None, is_dial_only=index >= 4) for index in range(64)]
    swarm.run_rounds(6)

    def suspend_device(device):
        device.hand_over(2 * swarm.period_s, is_permanent=False)

    for device in devices[6:]:
        start_round = rng.random() * spread_rounds
        for index in range(3):
            swarm.scheduler.call_later((start_round + index) * swarm.period_s, swarm.submit_update, device.name)
        swarm.scheduler.call_later((start_round + 2 + rng.random()) * swarm.period_s, suspend_device, device)
    swarm.run_rounds(spread_rounds + 5)
    assert [each.name for each in devices[6:] if each.node] == []
    staying_names = [each.name for each in devices[:6]]
    wait_for_convergence(swarm, staying_names)
    assert check_audit(swarm).averaged_weight == pytest.approx(swarm.target.joined_weight, rel=1e-9)
    assert max(measure_worst_errors(swarm)) < 1e-3


def test_a_leaver_keeps_its_last_update_in_the_target():
    swarm = create_swarm("abc", size=3000)
    submit_update(swarm, "a", 6.0)
    complete_handover(swarm, "a", is_permanent=True)
    complete_handover(swarm, "b", is_permanent=True)
    assert_converges_to(swarm, 3.0)


def test_a_peer_whose_leave_timed_out_mixes_again():
    swarm = create_swarm("ab")
    swarm.network.intercept = lambda sender, receiver, message: None if isinstance(message, CallReply) else message
    swarm.devices["a"].hand_over(2 * swarm.period_s, is_permanent=True)
    swarm.run_rounds(2.1)
    swarm.network.heal()
    assert submit_update(swarm, "a", 4.0)
    assert_converges_to(swarm, 3.0)


def test_a_leave_outlasts_the_failure_of_its_only_successor():
    swarm = create_swarm("ab")
    begin_unconfirmed_leave(swarm, "a", 60 * swarm.period_s)
    swarm.devices["b"].stop()
    swarm.run_rounds(3)
    swarm.devices["b"].start()
    wait_until(swarm, lambda: "a" not in swarm.devices)
    audit = check_audit(swarm)
    assert (audit.live_weight, audit.averaged_weight) == (1, 2)
    assert_converges_to(swarm, 1.0)


def test_a_leave_starts_over_when_its_successor_is_destroyed():
    swarm = create_swarm("bc")
    add_peer(swarm, "a", weight=98.0)
    submit_update(swarm, "a", 1.0)
    assert_converges_to(swarm, 1.98)
    swarm.destroy_disk(begin_unconfirmed_leave(swarm, "a", 20 * swarm.period_s))
    wait_until(swarm, lambda: "a" not in swarm.devices, 6)
    assert get_value(swarm, *swarm.devices) == pytest.approx(1.98, rel=1e-3)


def create_limited_swarm(monkeypatch, names, mixing):
    """Return a swarm whose frame limit, which every message must meet, is just above a call's inline payloads."""
    monkeypatch.setattr(messages, "MAX_SCALAR_MESSAGE_SIZE_BYTES", MAX_TOTAL_INLINE_SIZE_BYTES + 2**15)
    swarm = create_swarm(names, size=2000, mixing=mixing)

    def check_size(sender, receiver, message):
        assert sum(map(len, messages.MESSAGE_SERIALIZER.encode(message))) <= messages.get_max_message_size(swarm.schema)
        return message

    swarm.network.intercept = check_size
    return swarm


@for_each_mixing
def test_the_successor_of_several_leavers_with_offline_restarts_can_leave(monkeypatch, mixing):
    swarm = create_limited_swarm(monkeypatch, "abcdef", mixing)
    for name in "bcdef":
        swarm.network.set_offline(name, True)
    for _ in range(5):
        for name in "bcdef":
            restart_peer(swarm, name)
            submit_update(swarm, name, 0.24)
    for name in "bcdef":
        swarm.network.set_offline(name, False)
    assert_converges_to(swarm, 2.0)
    for name in "bcdef":
        complete_handover(swarm, name, is_permanent=True)
    add_peer(swarm, "z", 2.0)
    assert_converges_to(swarm, 2.0)
    complete_handover(swarm, "a", is_permanent=True)
    assert check_audit(swarm).averaged_weight == 7


@for_each_mixing
def test_entries_that_exceed_a_frame_pass_to_a_successor(monkeypatch, mixing):
    swarm, rng = create_limited_swarm(monkeypatch, "abc", mixing), np.random.default_rng(0)
    swarm.devices["c"].stop()
    for _ in range(60):
        submit_update(swarm, "a", rng.standard_normal(2000))
        restart_peer(swarm, "a")
    # A copy doubts all its entries, so none of them becomes final before the leave.
    backup = swarm.take_backup("a")
    swarm.restore_backup(backup, "a").start()
    complete_handover(swarm, "a", is_permanent=True)
    assert swarm.network.hosts["a"].counters["handover_bytes"] > messages.get_max_message_size(swarm.schema)
    swarm.devices["c"].start()
    wait_for_convergence(swarm)
    assert max(measure_worst_errors(swarm)) < 1e-3


def test_a_suspend_meets_its_deadline_when_the_model_takes_half_a_round_on_a_link():
    swarm = create_swarm("abcdefghijklmnop", size=300, stripe_count=1)
    links = swarm.network.links
    model_scale = 0.5 * swarm.period_s * links.bytes_per_s / (8 * swarm.schema.size)
    swarm.network.links = replace(links, model_scale=model_scale)
    for round_index in range(12):
        for name in swarm.devices:
            swarm.scheduler.call_later(round_index * swarm.period_s, swarm.submit_update, name)
    swarm.run_rounds(3.3)
    complete_handover(swarm, name := find_non_owner(swarm), is_permanent=False)
    assert swarm.devices[name].node is None


@pytest.mark.parametrize("is_permanent", [False, True])
def test_an_absent_heavy_peer_does_not_block_the_handover_of_a_returned_one(is_permanent):
    swarm = create_swarm("ab")
    phone, absent = (add_peer(swarm, name, weight=99.0, is_dial_only=True) for name in "xy")
    swarm.run_rounds(3)
    complete_handover(swarm, "x", is_permanent=False)
    swarm.run_rounds(3)
    absent.stop()
    phone.start()
    swarm.run_rounds(5)
    phone.stop()
    swarm.run_rounds(3)
    submit_update(swarm, "a", 200.0)
    swarm.run_rounds(3)
    phone.start()
    swarm.run_rounds(5)
    complete_handover(swarm, "x", is_permanent=is_permanent)
    for device in [absent] if is_permanent else [absent, phone]:
        device.start()
    assert_converges_to(swarm, 2.0)
