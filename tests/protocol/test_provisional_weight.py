"""Connected peers keep averaging while the weight that they joined with is absent."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.ledger.records import ProvisionalWeightSet
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    get_protocol,
    restart_peer,
    submit_update,
    wait_until,
)

PHONE_NAMES = ["b", "c", "d"]
for_each_mixing = pytest.mark.parametrize("mixing", ["groups", "pairs"])


def create_weightless_swarm(mixing, **settings):
    """Return a swarm at w = 1, whose stopped peer a holds the weight of the three running phones."""
    swarm = create_swarm("abcd", mixing=mixing, **settings)
    for name in PHONE_NAMES:
        complete_handover(swarm, name, is_permanent=False)
    swarm.devices["a"].stop()
    for name in PHONE_NAMES:
        swarm.devices[name].start()
    return swarm


def create_trained_swarm(mixing, **settings):
    """Return a weightless swarm whose phones are at w = 5. The average of all receipts is 4."""
    swarm = create_weightless_swarm(mixing, **settings)
    submit_update(swarm, "b", 12.0)
    assert assert_converges_to(swarm, 5.0, PHONE_NAMES) <= 30
    return swarm


@for_each_mixing
def test_phones_average_after_all_weight_was_destroyed(mixing):
    swarm = create_trained_swarm(mixing)
    swarm.destroy_disk("a")
    receipt = submit_update(swarm, "c", 3.0, as_step=True)
    assert_converges_to(swarm, 5.0 + receipt.scale)
    swarm.run_rounds(16 if mixing == "pairs" else 0)
    assert [swarm.devices[name].get_status().mixed_update_index for name in "bc"] == [1, 1]
    audit = check_audit(swarm)
    assert (audit.joined_weight, audit.live_weight, audit.departed_weight, audit.is_balanced) == (4, 0, 4, True)


@for_each_mixing
@pytest.mark.parametrize("absent_rounds", [0, 40])
def test_the_swarm_reaches_the_average_of_receipts_once_the_weight_returns(mixing, absent_rounds):
    swarm = create_trained_swarm(mixing)
    swarm.run_rounds(absent_rounds)
    swarm.devices["a"].start()
    assert_converges_to(swarm, 4.0)
    assert not any(device.state.holding.provisional_mass for device in swarm.devices.values())


@for_each_mixing
@pytest.mark.parametrize("event", ["restart", "suspend", "leave", "adopt"])
def test_the_life_cycle_moves_neither_the_provisional_estimate_nor_the_target(mixing, event):
    swarm = create_trained_swarm(mixing)
    if event == "restart":
        restart_peer(swarm, "b")
    elif event == "adopt":
        add_peer(swarm, "e", 100.0, seeds=["c"], adopt=True)
    else:
        complete_handover(swarm, "b", is_permanent=event == "leave")
        if event == "suspend":
            assert_converges_to(swarm, 5.0, ["c", "d"])
            swarm.devices["b"].start()
    swarm.run_rounds(15)
    assert_converges_to(swarm, 5.0, sorted(swarm.devices.keys() - {"a"}))
    swarm.devices["a"].start()
    assert_converges_to(swarm, 4.2 if event == "adopt" else 4.0)


def test_an_update_that_lacks_weight_is_published_within_its_own_size():
    swarm = create_swarm("y")
    add_peer(swarm, "x", weight=5000.0)
    assert_converges_to(swarm, 1.0)
    complete_handover(swarm, "x", is_permanent=False)
    swarm.devices["y"].stop()
    add_peer(swarm, "a")
    swarm.devices["x"].start()
    submit_update(swarm, "x", 1.0)
    wait_until(swarm, lambda: swarm.devices["x"].get_status().mixed_update_index == 1, 40)
    swarm.run_rounds(5)
    np.testing.assert_allclose(swarm.devices["a"].get_estimate().tensors["w"], 2.0, rtol=2e-3)
    swarm.devices["y"].start()
    assert_converges_to(swarm, 1 + 5000 / 5002)


def test_the_wait_for_weight_continues_across_restarts():
    swarm = create_swarm("y")
    add_peer(swarm, "x", weight=5000.0)
    assert_converges_to(swarm, 1.0)
    complete_handover(swarm, "x", is_permanent=False)
    swarm.destroy_disk("y")
    add_peer(swarm, "a")
    swarm.devices["x"].start()
    submit_update(swarm, "x", 1.0)
    for _ in range(5):
        restart_peer(swarm, "x")
        swarm.run_rounds(10)
    np.testing.assert_allclose(swarm.devices["a"].get_estimate().tensors["w"], 2.0, rtol=2e-3)


@for_each_mixing
def test_the_provisional_mass_of_a_leaver_delays_neither_updates_nor_handovers(mixing):
    swarm = create_trained_swarm(mixing)
    complete_handover(swarm, "b", is_permanent=True)
    for name in "cd":
        device = swarm.devices[name]
        submit_update(swarm, name, 2.0)
        wait_until(swarm, lambda device=device: device.get_status().mixed_update_index == 1, 20)
        complete_handover(swarm, name, is_permanent=False)
        device.start()
    swarm.devices["a"].start()
    assert_converges_to(swarm, 5.0)


@pytest.mark.parametrize("group_size", [48, 6])
def test_the_weight_of_new_peers_does_not_repeat_the_updates_that_they_adopted(group_size):
    swarm = create_trained_swarm("groups", group_size=group_size)
    swarm.destroy_disk("a")
    add_peer(swarm, "e", seeds=["c"], adopt=True, weight=30.0)
    swarm.run_rounds(10)
    assert_converges_to(swarm, 5.0)


def test_a_written_off_disk_decides_once_whether_it_needs_provisional_weight():
    swarm = create_swarm("abcde")
    mixer, state = get_protocol(swarm, "a").mixer, swarm.devices["a"].state
    own, weight = mixer._group.own_member, state.joined_weight
    other, *rest = (each for each in mixer.configuration.members if each is not own)
    members = (*rest, replace(own, weight=0), replace(other, provisional_weight=weight))
    mixer._group.configuration = replace(mixer.configuration, members=members)
    state.holding.weight = state.ledger.joined_weight = 0
    for _ in range(2):
        mixer.pending_weight.advance(may_assume_weight=True)
    records = get_protocol(swarm, "a").effects.records
    assert [each for each in records if isinstance(each, ProvisionalWeightSet)] == [ProvisionalWeightSet(weight)]
