"""Joining, suspending, leaving and being uninstalled."""

import itertools
import random

import numpy as np
import pytest

from pushsum.ledger.audit import build_ledger_report, compute_audit
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover, measure_errors, wait_for_convergence
from pushsum.testing.workloads import Workload
from pushsum.wire.messages import Acknowledgment
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    assert_converges_to,
    create_swarm,
    submit_update,
    sum_counter,
    wait_for_delivery,
    wait_until,
)


def test_a_join_record_survives_the_new_peer_and_any_two_others():
    swarm = create_swarm("abcdefgh")
    core = add_peer(swarm, "n", adopt=True).node.core
    wait_until(swarm, lambda: core.phase != "joining" and not core.is_making_first_contact)
    swarm.destroy_disk("n")
    for device in swarm.devices.values():
        device.stop(is_power_lost=True)
    for survivors in itertools.combinations(swarm.devices.values(), 6):
        audit = compute_audit([build_ledger_report(device.state) for device in survivors])
        assert (audit.live_weight, audit.departed_weight) == (6, 3)


def test_adoption_keeps_integers_that_float32_cannot_hold():
    values = np.array([123_456_789, 2_000_000_011], np.int64)
    swarm = create_swarm("a", stripe_count=1, workload=FixedWorkload({"w": values}, {"w": np.zeros(2, np.int64)}))
    device = add_peer(swarm, "b", None, adopt=True, is_dial_only=True)
    wait_for_convergence(swarm)
    np.testing.assert_array_equal(device.node.core.get_join_receipt().adopted_tensors["w"], values)
    np.testing.assert_array_equal(device.get_estimate().tensors["w"], values)


@pytest.mark.parametrize("is_permanent", [False, True])
@pytest.mark.parametrize("kind", ["upload", "publish"])
def test_an_uninstall_in_the_middle_of_a_round_blocks_no_handover(kind, is_permanent):
    swarm = create_swarm("abcdef", stripe_count=6)
    for name in "abcdef":
        submit_update(swarm, name, 1.0)
    swarm.destroy_disk(wait_for_delivery(swarm, kind, is_lost=False)[1])
    *leavers, last = swarm.devices
    for name in leavers:
        complete_handover(swarm, name, is_permanent=is_permanent)
    assert swarm.devices[last].get_status().weight == 5
    assert check_audit(swarm).departed_weight == 1


def test_an_uninstall_does_not_erase_the_updates_of_suspended_peers():
    swarm, authors = create_swarm("abcdefghijkl"), "defghijkl"
    for name in authors:
        submit_update(swarm, name, 4.0)
        swarm.devices[name].hand_over(60.0, is_permanent=False)
        swarm.run_rounds(0.2)
    wait_until(swarm, lambda: not any(swarm.devices[name].node for name in authors), 6)
    swarm.destroy_disk(max("abc", key=lambda name: swarm.devices[name].get_status().weight))
    for name in authors:
        swarm.devices[name].start()
    assert_converges_to(swarm, 4.0)


def test_suspend_sends_no_payload_and_the_resumed_peer_takes_its_weight_back():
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
    total = swarm.oracle.compute_total(swarm.oracle.list_live())
    assert sum(each.state.holding.weight for each in devices[:6]) == total.weight
    assert max(measure_errors(swarm, devices[0].state.holding.estimate, total)) < 1e-3


def test_a_leaver_keeps_its_last_update_in_the_target():
    swarm = create_swarm("abc", size=3000)
    submit_update(swarm, "a", 6.0)
    complete_handover(swarm, "a", is_permanent=True)
    complete_handover(swarm, "b", is_permanent=True)
    assert_converges_to(swarm, 3.0)


def test_a_peer_whose_leave_timed_out_mixes_again():
    swarm = create_swarm("ab")
    swarm.network.intercept = lambda sender, receiver, message: None if isinstance(message, Acknowledgment) else message
    swarm.devices["a"].hand_over(2 * swarm.period_s, is_permanent=True)
    swarm.run_rounds(2.1)
    assert sum_counter(swarm, "shares_received") > 0
    swarm.network.heal()
    assert submit_update(swarm, "a", 4.0)
    assert_converges_to(swarm, 3.0)


def test_a_leave_outlasts_the_failure_of_its_only_successor():
    swarm = create_swarm("ab")
    swarm.devices["a"].hand_over(60 * swarm.period_s, is_permanent=True)
    wait_until(swarm, lambda: not swarm.devices["a"].state.ledger.inboxes)
    swarm.devices["b"].stop()
    swarm.run_rounds(3)
    swarm.devices["b"].start()
    wait_until(swarm, lambda: "a" not in swarm.devices)
    assert check_audit(swarm).live_weight == 2


def test_a_leave_that_starts_over_without_weight_does_not_wait_for_published_updates():
    swarm = create_swarm("bc")
    device = add_peer(swarm, "a", weight=98.0)
    submit_update(swarm, "a", 1.0)
    assert_converges_to(swarm, 1.98)
    device.hand_over(20 * swarm.period_s, is_permanent=True)
    wait_until(swarm, lambda: not device.state.ledger.inboxes)
    ((successor, _),) = device.state.ledger.inbox_successors.values()
    swarm.destroy_disk(successor.address.partition(":")[0])
    wait_until(swarm, lambda: "a" not in swarm.devices, 6)
