"""No current estimate magnifies an update. The oracle reads each update's marker after every batch."""

import numpy as np
import pytest

from pushsum.ledger.shares import WeightShare
from pushsum.ledger.weights import to_float
from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from pushsum.wire.messages import CoordinatorReport, Delivery, GossipOffer
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    assert_converges_to,
    create_swarm,
    find_coordinator,
    get_protocol,
    list_owners,
    submit_update,
    wait_until,
)


def test_a_resumed_slow_peer_does_not_magnify_a_pending_update():
    swarm = create_swarm("a")
    add_peer(swarm, "b", slowdown=10)
    resumed = add_peer(swarm, "c", slowdown=10, is_dial_only=True)
    swarm.run_rounds(30)
    complete_handover(swarm, "c", is_permanent=False)
    resumed.start()
    swarm.devices["a"].stop()
    submit_update(swarm, "b", 3.0)
    swarm.run_rounds(12)
    swarm.devices["a"].start()
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("group_size", [4, 48])
def test_adopting_peers_do_not_multiply_an_unmixed_update(group_size):
    swarm = create_swarm("abcde", group_size=group_size)
    add_peer(swarm, "heavy", weight=1000.0)
    wait_for_convergence(swarm)
    submit_update(swarm, "heavy", 1.0)
    adopters = []
    for index in range(7):
        swarm.run_rounds(0.4)
        adopters.append(add_peer(swarm, f"adopter{index}", 0.0, weight=10 ** (index / 2), adopt=True))
    wait_for_convergence(swarm)
    for device in adopters:
        assert 0.99 <= device.node.core.get_join_receipt().adopted_tensors["w"].mean() <= 2.01
        assert 1.4 <= device.get_estimate().tensors["w"].mean() <= 2.01


@pytest.mark.parametrize("upload_mode", ["plain", "masked"])
def test_an_owner_that_loses_a_heavy_member_does_not_magnify_its_upload(upload_mode):
    swarm = create_swarm("abc", stripe_count=1, upload_mode=upload_mode)
    heavy = add_peer(swarm, "heavy", weight=997.0, is_dial_only=True)
    wait_for_convergence(swarm)
    owner = swarm.devices[list_owners(swarm)[0]]
    submit_update(swarm, "heavy", 1.0)
    wait_until(swarm, lambda: owner.get_status().staged_share_count)
    heavy.stop()
    assert_converges_to(swarm, 1.997, "abc")
    heavy.start()
    assert_converges_to(swarm, 1.997)


def test_a_group_that_lacks_weight_keeps_an_update_pending_visibly():
    swarm = create_swarm("a")
    heavy = add_peer(swarm, "heavy", weight=97.0)
    wait_for_convergence(swarm)
    complete_handover(swarm, "heavy", is_permanent=False)
    swarm.devices["a"].stop()
    add_peer(swarm, "b")
    add_peer(swarm, "c")
    heavy.start()
    submit_update(swarm, "heavy", 1.0)
    swarm.run_rounds(10)
    assert heavy.get_status().is_waiting_for_weight
    assert swarm.devices["b"].get_estimate().is_current
    swarm.devices["a"].start()
    assert_converges_to(swarm, 1.97)


def test_coding_error_never_makes_a_variance_negative():
    rng = np.random.default_rng(0)
    variance = np.where(np.arange(512) < 8, 1e-12, rng.uniform(1, 100, 512))
    models = [
        {
            "bn.running_var": (variance * rng.uniform(0.95, 1.05, 512)).astype(np.float32),
            "conv.weight": rng.standard_normal(5000, np.float32),
        }
        for _ in range(5)
    ]
    swarm = create_swarm("", workload=FixedWorkload(*models), group_size=3)
    devices = [add_peer(swarm, name, None) for name in "abcde"]
    for _ in range(40):
        swarm.run_rounds(0.25)
        assert min(device.get_estimate().tensors["bn.running_var"].min() for device in devices) >= 0
    wait_for_convergence(swarm)


def test_a_stale_group_gossips_before_it_is_current_again():
    swarm = create_swarm("abcd", group_size=3, staleness_limit_rounds=6)
    swarm.network.intercept = lambda _, __, message: None if isinstance(message, GossipOffer) else message
    swarm.run_rounds(2.2)
    for name in "abcd":
        protocol = get_protocol(swarm, name)
        protocol.mixer.replica.record_mix(range(2), protocol.clock.swarm_time - 7 * swarm.period_s)
    swarm.run_rounds(1)
    assert not any(device.get_estimate().is_current for device in swarm.devices.values())
    swarm.network.intercept = None
    swarm.run_rounds(1)
    assert all(device.get_estimate().is_current for device in swarm.devices.values())


@pytest.mark.parametrize("upload_mode", ["plain", "masked"])
def test_an_owner_returns_an_upload_if_its_group_has_since_lost_the_weight(upload_mode):
    swarm = create_swarm("a", stripe_count=1, upload_mode=upload_mode)
    holder = add_peer(swarm, "holder", weight=8.0, is_dial_only=True)
    heavy = add_peer(swarm, "heavy", weight=90.0, is_dial_only=True)
    add_peer(swarm, "b", is_dial_only=True)
    wait_for_convergence(swarm)
    complete_handover(swarm, "heavy", is_permanent=False)
    wait_for_convergence(swarm, ["a", "b", "holder"])
    get_protocol(swarm, "holder").mixer.formation._weight_sender.send_weight = lambda *_: False
    heavy.start()
    swarm.run_rounds(4)
    (owner,) = list_owners(swarm)
    holder_id = holder.state.ledger.peer_id
    holder.stop()
    swarm.run_rounds(0.02)
    swarm.network.intercept = lambda _, __, message: None if isinstance(message, CoordinatorReport) else message
    swarm.devices[owner].call(lambda core, now: get_protocol(swarm, owner).mixer.formation.remove_member(holder_id))
    wait_until(swarm, lambda: swarm.devices[owner].get_status().group_size == 3)
    submit_update(swarm, "heavy", 1.0)
    swarm.run_rounds(0.05)
    # With masks, the owner already drops the offer.
    assert ("upload_bytes_sent" in heavy.get_status().counters) == (upload_mode == "plain")
    swarm.network.intercept = None
    swarm.run_rounds(4)
    assert heavy.get_status().is_waiting_for_weight
    holder.start()
    assert_converges_to(swarm, 1.9)


def test_a_coordinator_that_becomes_slow_keeps_counting_weight_in_transit():
    swarm = create_swarm("abc")
    heavy = add_peer(swarm, "heavy", weight=97.0, is_dial_only=True)
    wait_for_convergence(swarm)
    coordinator, deliveries = find_coordinator(swarm, "a"), []

    def drop_weight_shares(sender, receiver, message):
        if isinstance(message, Delivery) and any(isinstance(each, WeightShare) for each in message.shares):
            deliveries.append(message)
            return None
        return message

    swarm.network.intercept = drop_weight_shares
    heavy.hand_over(20 * swarm.period_s, is_permanent=False)
    wait_until(swarm, lambda: deliveries)
    for _ in range(2):
        get_protocol(swarm, coordinator).mixer.slowness.observe_upload(swarm.period_s)
    swarm.run_rounds(0.5)
    assert to_float(get_protocol(swarm, "a").mixer.configuration.weight) == 100
    swarm.network.intercept = None
    wait_until(swarm, lambda: find_coordinator(swarm, "a") != coordinator)
