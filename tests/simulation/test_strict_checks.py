"""Each check of values and deadlines passes in a scripted run, and fails in the same run with a planted bug."""

import math
import random
from dataclasses import replace

import numpy as np
import pytest

from pushsum.base import tuning
from pushsum.ledger.channels import Channel
from pushsum.ledger.state import PeerState
from pushsum.mixing.gate import MixingGate
from pushsum.mixing.member.upload import Uploader
from pushsum.mixing.mixer import GroupMixer
from pushsum.testing.simulator.faults import FaultSchedule
from pushsum.testing.simulator.history import UNITS_PER_WEIGHT, Amount, CommittedShare, PromiseViolationError
from pushsum.testing.simulator.marked_workload import MarkedWorkload, find_marker_indexes
from pushsum.testing.simulator.settled_faults import run_mass_kill, run_stale_return
from pushsum.testing.simulator.swarm_checks import (
    MAX_CONVERGENCE_ROUNDS,
    MAX_HANDOVER_ROUNDS,
    complete_handover,
    start_stability_check,
    wait_for_convergence,
)
from pushsum.testing.simulator.withheld_mass import subtract_withheld_mass
from tests.protocol.support import (
    add_peer,
    create_swarm,
    find_non_owner,
    list_owners,
    submit_update,
    wait_for_delivery,
    wait_until,
)


def kill_most_weight():
    for seed in range(8):
        swarm = create_swarm("abcd", workload=MarkedWorkload({"w": 300}, "float64", 1000, seed))
        assert run_mass_kill(swarm, random.Random(seed))


def return_stale_peer():
    assert run_stale_return(create_swarm("abc", staleness_limit_rounds=6), random.Random(0))


def deliver_stale_share():
    swarm = create_swarm("abcdef", staleness_limit_rounds=6, group_size=3)
    submit_update(swarm, "a", 6.0)
    _, receiver = wait_for_delivery(swarm, "gossip", is_lost=True)
    swarm.devices[receiver].stop()
    swarm.run_rounds(12)
    swarm.devices[receiver].start()
    wait_for_convergence(swarm)


def leave_during_faults(offline_names="c"):
    swarm = create_swarm("abc")
    for name in offline_names:
        swarm.network.set_offline(name, True)
    FaultSchedule(swarm).inject_leave(swarm.devices["a"])
    swarm.run_rounds(2 * MAX_HANDOVER_ROUNDS)
    return swarm


def stop_owner_between_updates():
    swarm = create_swarm("abcde", size=400)
    member, owner = find_non_owner(swarm), swarm.devices[list_owners(swarm)[0]]
    # Consecutive updates have their markers on different stripes.
    for _ in range(2):
        submit_update(swarm, member, 5.0)
    wait_until(swarm, lambda: owner.get_status().staged_share_count)
    owner.stop()
    swarm.run_rounds(5)
    submit_update(swarm, member, 5.0)
    swarm.run_rounds(5)


def round_for_group_weight(uploader, stripe):
    weight = uploader._group.configuration.weight / UNITS_PER_WEIGHT
    return uploader._precision.compute_tolerances(stripe) * weight * math.sqrt(6)


@pytest.mark.parametrize(
    ("expected_failure", "run_story", "replacement"),
    [
        ("stability", kill_most_weight, (Uploader, "_compute_fine_steps", round_for_group_weight)),
        # Both leave the counter `stale_shares_limited` as it is.
        ("stale peer rate", return_stale_peer, (tuning, "MAX_STALE_ROUNDS", 1)),
        ("stale share rate", deliver_stale_share, (tuning, "STALE_WEIGHT_FRACTION", math.inf)),
        ("handover during faults", leave_during_faults, (GroupMixer, "drain", lambda *_, **__: "it waits for c")),
        ("published update", stop_owner_between_updates, (PeerState, "list_updates_in_doubt", lambda state: [])),
    ],
)
def test_planted_bug_is_caught(expected_failure, run_story, replacement, monkeypatch):
    run_story()
    monkeypatch.setattr(*replacement)
    with pytest.raises(PromiseViolationError, match=expected_failure):
        run_story()


def test_a_handover_with_no_reachable_peer_may_time_out():
    assert leave_during_faults(offline_names="bc").devices["a"].node.core.phase == "active"


@pytest.mark.parametrize(
    ("run_check", "expected_rounds"),
    [
        (wait_for_convergence, MAX_CONVERGENCE_ROUNDS),
        (lambda swarm: complete_handover(swarm, "a", is_permanent=True), MAX_HANDOVER_ROUNDS),
    ],
    ids=["convergence", "handover"],
)
def test_wasted_bytes_and_a_reported_wait_for_weight_extend_no_deadline(run_check, expected_rounds, monkeypatch):
    swarm = create_swarm("abc")
    add_peer(swarm, "heavy", weight=10.0)
    wait_for_convergence(swarm)
    swarm.destroy_disk("heavy")
    monkeypatch.setattr(MixingGate, "is_waiting_for_weight", property(lambda mixer: run_check is wait_for_convergence))
    swarm.network.links = replace(swarm.network.links, model_scale=1e8)
    submit_update(swarm, "a", 3.0)
    start_time = swarm.scheduler.now
    with pytest.raises(PromiseViolationError):
        run_check(swarm)
    assert swarm.scheduler.now - start_time == pytest.approx(expected_rounds * swarm.period_s)


@pytest.mark.parametrize(("value", "expected_failures"), [(3.4, []), (3.41, ["stability"]), (math.nan, ["stability"])])
def test_stability_allows_the_target_error_and_the_coding_gain_of_each_update(value, expected_failures):
    swarm = create_swarm("ab")
    assert start_stability_check(swarm)
    tensors = swarm.devices["a"].get_estimate().tensors | {"w": np.full(8, value)}
    submit_update(swarm, "a", 2.0)
    swarm.oracle.violations = {}
    swarm.oracle.check_stability("a", np.concatenate([tensors[spec.name] for spec in swarm.schema.specs]))
    assert list(swarm.oracle.violations) == expected_failures


@pytest.mark.parametrize(("coefficient", "expected_failures"), [(-0.005, []), (-0.6, ["negative update"])])
def test_an_update_may_not_count_with_the_opposite_sign(coefficient, expected_failures):
    swarm = create_swarm("ab")
    submit_update(swarm, "a", 2.0)
    estimate = np.zeros(swarm.schema.size)
    estimate[find_marker_indexes(swarm.schema)[0]] = coefficient
    swarm.oracle.violations = {}
    swarm.oracle.check_markers("a", estimate)
    assert list(swarm.oracle.violations) == expected_failures


@pytest.mark.parametrize(
    ("connected_weight", "pending_value", "is_exempt"), [(0.4, 3e-4, True), (0.5, 3e-4, False), (0.4, 1e-3, False)]
)
def test_only_a_remainder_of_a_peer_with_over_twice_the_weight_is_exempt(connected_weight, pending_value, is_exempt):
    swarm = create_swarm("a", stripe_count=1)
    device = swarm.devices["a"]
    estimate = device.state.holding.estimate
    device.state.holding.pending[0] = pending_value * estimate
    total = Amount(int(connected_weight * UNITS_PER_WEIGHT), (connected_weight + pending_value) * estimate)
    device.history.current.held = total
    published = subtract_withheld_mass(swarm, [device], total, estimate)
    assert published.mass == pytest.approx(connected_weight * estimate if is_exempt else total.mass)


@pytest.mark.parametrize(
    ("receiver", "share_weight", "is_exempt"),
    [("a", 4.1, True), ("a", 4.0, False), ("b", 4.1, False), ("a", 5.1, False)],
)
def test_only_a_share_to_its_sender_for_over_twice_the_weight_is_exempt(receiver, share_weight, is_exempt):
    swarm = create_swarm("abcde")
    for name in "cde":
        swarm.destroy_disk(name)
    oracle, sender = swarm.oracle, swarm.devices["a"]
    share_id = Channel(sender.history.current.peer_id, swarm.devices[receiver].history.current.peer_id), 1000
    oracle.shares[share_id] = CommittedShare(Amount(0, np.ones(swarm.schema.size), 0, share_weight), 0.0, None)
    sender.history.current.obligations.outbox.add(share_id)
    total, estimate = oracle.compute_total(oracle.list_live()), sender.state.holding.estimate
    published = subtract_withheld_mass(swarm, list(swarm.devices.values()), total, estimate)
    assert published.mass == pytest.approx(2 * estimate + (not is_exempt) * share_weight)
