"""Where one payload takes several rounds, a group sends none that a later one would replace."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.base import tuning
from pushsum.codec.vectors import decode_vector
from pushsum.ledger.weights import UNITS_PER_WEIGHT
from pushsum.mixing.coordinator.follower import Follower
from pushsum.mixing.coordinator.weight_sender import WeightSender
from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from pushsum.wire.configuration import Capability
from pushsum.wire.messages import Acknowledgment, SyncRequest
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    get_protocol,
    list_owners,
    submit_update,
    wait_until,
)


def drop_messages(swarm, sender_name, message_type):
    swarm.network.intercept = lambda sender, _, message: (
        None if sender == sender_name and isinstance(message, message_type) else message
    )


def get_configuration(swarm, name):
    return get_protocol(swarm, name).mixer.configuration


def create_lagging_group():
    """Return a group whose only owner, "a", has a publish that "d" does not acknowledge."""
    swarm = create_swarm("a", staleness_limit_rounds=40, upload_mode="plain")
    for name in "bcd":
        add_peer(swarm, name, nat_kind="symmetric")
    wait_for_convergence(swarm)
    drop_messages(swarm, "d", Acknowledgment)
    submit_update(swarm, "b", 4.0)
    swarm.run_rounds(6)
    return swarm


def count_publishes(swarm, round_count, before_round=lambda: None):
    counters = get_protocol(swarm, "a").counters
    previous_count = counters["rounds_completed"]
    for _ in range(round_count):
        before_round()
        swarm.run_rounds(1)
        assert swarm.devices["b"].get_estimate().is_current
    return counters["rounds_completed"] - previous_count


def test_a_publish_waits_a_quarter_of_the_staleness_limit_for_a_lagging_member():
    swarm = create_lagging_group()
    assert count_publishes(swarm, 55) == 5
    swarm.network.intercept = None
    assert_converges_to(swarm, 2.0)


def test_a_lagging_member_does_not_delay_the_updates_of_a_fast_group():
    swarm = create_lagging_group()
    assert count_publishes(swarm, 8, lambda: submit_update(swarm, "b", 1.0)) >= 7


def test_a_lagging_member_does_not_delay_a_handover():
    swarm = create_lagging_group()
    node = add_peer(swarm, "e", 7.0, nat_kind="symmetric").node
    wait_until(swarm, lambda: len(get_configuration(swarm, "a").members) == 5)
    swarm.devices["e"].hand_over(10 * swarm.period_s, is_permanent=False)
    wait_until(swarm, lambda: not node.is_running, max_rounds=3)


def test_updates_stay_pending_until_the_last_member_of_an_unmixed_group_has_synced():
    swarm = create_swarm("a", upload_mode="plain")
    drop_messages(swarm, "b", SyncRequest)
    add_peer(swarm, "b", 6.0, is_dial_only=True)
    wait_until(swarm, lambda: len(get_configuration(swarm, "a").members) == 2)
    submit_update(swarm, "a", 5.0)
    swarm.run_rounds(3)
    assert swarm.devices["a"].get_status().wait_reason == "syncing"
    assert not swarm.network.hosts["a"].counters["publish_bytes"]
    swarm.network.intercept = None
    assert_converges_to(swarm, 6.0)


@pytest.mark.parametrize("sync_round", [12, 15, 18])
def test_a_slow_member_uploads_its_rebase_without_waiting_for_its_turn(sync_round):
    swarm = create_swarm("abc", upload_mode="plain")
    drop_messages(swarm, "slow", SyncRequest)
    add_peer(swarm, "slow", 5.0, slowdown=10.0)
    swarm.run_rounds(sync_round)
    swarm.network.intercept = None
    assert assert_converges_to(swarm, 2.0) <= 3


def test_a_slow_group_mixes_before_it_splits():
    swarm = create_swarm("", group_size=3)
    add_peer(swarm, "a", slowdown=10.0)
    swarm.network.set_partition("a")
    for name in "bcde":
        add_peer(swarm, name, 6.0, slowdown=10.0, seeds=["a"])
    swarm.run_rounds(12)
    swarm.network.heal()
    wait_until(swarm, lambda: len(get_configuration(swarm, "a").members) == 5, max_rounds=30)
    assert_converges_to(swarm, 5.0)
    assert [each.capability for each in get_configuration(swarm, "a").members] == [Capability.SLOW] * 5
    swarm.run_rounds(tuning.SLOW_SPLIT_ROUNDS)
    assert all(len(get_configuration(swarm, name).members) <= 3 for name in "abcde")


def test_a_publish_waits_for_an_upload_that_is_in_transit():
    swarm = create_swarm("a", size=9000, stripe_count=1, staleness_limit_rounds=40, upload_mode="plain")
    add_peer(swarm, "b", nat_kind="symmetric")
    add_peer(swarm, "c", nat_kind="symmetric")
    wait_for_convergence(swarm)
    swarm.network.links = replace(swarm.network.links, model_scale=15_000)
    swarm.submit_update("c", {**swarm.workload.get_model(0), "w": np.linspace(-1, 1, 9000)})
    swarm.run_rounds(2)
    assert count_publishes(swarm, 3) == 0
    assert swarm.devices["c"].get_status().unacknowledged_share_count == 1
    wait_for_convergence(swarm)


def test_a_returned_part_that_needs_over_15_bits_is_still_rounded():
    swarm = create_swarm("ab", size=9000, stripe_count=1, upload_mode="plain")
    (owner,) = list_owners(swarm)
    (member,) = set("ab") - {owner}
    swarm.submit_update(owner, {**swarm.workload.get_model(0), "w": np.linspace(-50, 50, 9000)})
    wait_until(swarm, lambda: np.any(swarm.devices[owner].state.holding.sums.get(0)))
    state = swarm.devices[owner].state
    stripe, weight = state.stripes[0], swarm.devices[member].state.holding.weight
    data = get_protocol(swarm, owner).mixer.publisher._encode_outflow(stripe, weight, weight)
    assert 15 < 8 * len(data) / 9000 < 24
    errors = decode_vector(data, stripe.bounds) - state.holding.sums[0] / 2
    assert np.sqrt(np.mean(errors**2)) < swarm.config.settings.agreement_tolerance / 2


def test_a_member_sends_weight_that_its_configuration_lacks_in_one_share(monkeypatch):
    swarm = create_swarm("a")
    add_peer(swarm, "b", nat_kind="symmetric", weight=50.0)
    wait_for_convergence(swarm)
    mixer, holding = get_protocol(swarm, "b").mixer, swarm.devices["b"].state.holding
    coordinator, own = mixer.configuration.members
    counted = replace(own, weight=2 * UNITS_PER_WEIGHT, target_weight=UNITS_PER_WEIGHT)
    (follower,) = (each for each in vars(mixer.formation).values() if isinstance(each, Follower))
    sent_weights = []
    monkeypatch.setattr(WeightSender, "send_weight", lambda _, __, weight, ___: sent_weights.append(weight))
    follower.send_excess_weight(replace(mixer.configuration, members=(coordinator, counted)), own)
    assert sent_weights == [holding.weight - UNITS_PER_WEIGHT]
