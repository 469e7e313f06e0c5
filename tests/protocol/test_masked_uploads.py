"""Updates go up in masked batches, and a fault in any phase of a batch loses none."""

import numpy as np
import pytest

from pushsum.errors import InvalidInputError
from pushsum.settings import SwarmSettings
from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages.handover import RemainderShare
from tests.protocol.faults import PHASES, expect_failure, get_counters, record_messages, wait_for_phase
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    assert_converges_to,
    create_swarm,
    list_owners,
    restart_peer,
    submit_update,
    sum_counter,
    wait_until,
)
from tests.protocol.test_exposure import SHORT_WAIT

NAMES = list("abcde")


def create_masked_swarm(size=300, value=-1.0, has_budget=False, names=NAMES, **options):
    """Return a swarm with one stripe, its owner and the other peers."""
    swarm = create_swarm([], size=size, stripe_count=1, upload_mode="masked", min_aggregation_count=3, **options)
    for name in names:
        add_peer(swarm, name, value, has_budget=has_budget)
    wait_for_convergence(swarm)
    (owner,) = list_owners(swarm)
    for name in names:
        get_counters(swarm, name).clear()
    return swarm, owner, [name for name in names if name != owner]


def update_until(swarm, phase, *, is_lost=False):
    """Add 5 on every peer, and run until a message of `phase` is sent. Return its sender and its receiver."""
    return wait_for_phase(swarm, phase, is_lost=is_lost, updates=dict.fromkeys(swarm.devices, 5.0))


def test_simultaneous_updates_go_up_in_one_batch():
    swarm, _, _ = create_masked_swarm()
    sent = record_messages(swarm)
    for name in NAMES:
        submit_update(swarm, name, 5.0)
    assert_converges_to(swarm, 4.0)
    plans = [find_body(message).masks for _, _, phase, message in sent if phase == "mask"]
    assert (len(plans), len({each.batch_id for each in plans})) == (4, 1)
    assert (sum_counter(swarm, "aggregated_uploads"), sum_counter(swarm, "exposed_uploads")) == (5, 0)
    assert all(device.get_status().mixed_update_index == 1 for device in swarm.devices.values())


@pytest.mark.parametrize("fault", ["restart", "pause", "offline"])
@pytest.mark.parametrize("end_index", [0, 1], ids=["sender", "receiver"])
@pytest.mark.parametrize("phase", PHASES)
def test_fault_at_any_step_loses_no_update(phase, end_index, fault):
    names = "abcdefghij" if phase == "sum" else NAMES
    swarm, _, _ = create_masked_swarm(names=names)
    name = update_until(swarm, phase)[end_index]
    if fault == "restart":
        restart_peer(swarm, name)
    if fault == "pause":
        swarm.devices[name].pause()
    swarm.network.set_offline(name, fault == "offline")
    wait_for_convergence(swarm, [each for each in names if each != name or fault == "restart"])
    swarm.network.set_offline(name, False)
    swarm.devices[name].resume()
    assert_converges_to(swarm, 4.0)


def test_uninstalled_member_loses_only_its_own_update():
    swarm, owner, _ = create_masked_swarm()
    aggregator, _ = update_until(swarm, "mask")
    swarm.destroy_disk(min(set(NAMES) - {owner, aggregator}))
    assert_converges_to(swarm, 3.0)
    assert sum_counter(swarm, "exposed_uploads") == 0


def test_a_member_whose_uploads_are_all_lost_does_not_block_the_others():
    swarm, owner, _ = create_masked_swarm()
    aggregator, _ = update_until(swarm, "mask")
    name = min(set(NAMES) - {owner, aggregator})
    record_messages(swarm, lambda sender, receiver, phase: (sender, phase) == (name, "upload"))
    others = [swarm.devices[each] for each in NAMES if each != name]
    wait_until(swarm, lambda: all(each.node.core.has_mixed(1, each.node.now) for each in others))
    swarm.network.heal()
    assert_converges_to(swarm, 4.0)


def test_lone_update_waits_and_is_then_counted_as_exposed():
    swarm, _, members = create_masked_swarm()
    submit_update(swarm, members[0], -5.0)
    swarm.run_rounds(1)
    assert sum_counter(swarm, "exposed_uploads") == 0
    assert assert_converges_to(swarm, -2.0) <= 2
    assert swarm.devices[members[0]].get_status().counters["exposed_uploads"] == 1


def test_hold_policy_keeps_updates_pending_through_a_restart_until_enough_members_update():
    swarm, owner, members = create_masked_swarm(small_batch_policy="hold")
    sent = record_messages(swarm)
    for name in (owner, members[0]):
        submit_update(swarm, name, 5.0)
    restart_peer(swarm, members[0])
    swarm.run_rounds(20)
    assert not {"upload", "sum"} & {phase for _, _, phase, _ in sent}
    assert all((device.get_estimate().tensors["w"] == -1).all() for device in swarm.devices.values())
    submit_update(swarm, members[1], 5.0)
    assert_converges_to(swarm, 2.0)
    assert sum_counter(swarm, "exposed_uploads") == 0


@expect_failure("a small tensor is rounded like a large one")
def test_small_tensor_stays_exact():
    workload = FixedWorkload({"variance": np.array([50.0, 1e-12, 0.0])})
    swarm, _, _ = create_masked_swarm(value=None, workload=workload)
    for name in NAMES:
        swarm.submit_update(name, {"variance": np.array([-10.0, -0.5e-12, 0.0])})
    wait_for_convergence(swarm)
    assert sum_counter(swarm, "aggregated_uploads") == 5
    np.testing.assert_allclose(swarm.devices["a"].get_estimate().tensors["variance"], [40, 0.5e-12, 0], rtol=1e-3)


@pytest.mark.parametrize("lost_phase", ["upload", "block"])
@expect_failure("a successor can read an entry that is not final")
def test_a_leaver_whose_owner_has_stopped_shows_its_update_to_no_successor(lost_phase):
    swarm, owner, members = create_masked_swarm()
    update_until(swarm, lost_phase, is_lost=True)
    swarm.devices[owner].stop()
    wait_for_convergence(swarm, members)
    counters = get_counters(swarm, members[0])
    complete_handover(swarm, members[0], is_permanent=True)
    assert counters["exposed_uploads"] == 0


@pytest.mark.parametrize("lost_phase", ["upload", "block"])
def test_the_update_of_a_leaver_whose_owner_has_stopped_counts_once_on_its_return(lost_phase):
    swarm, owner, members = create_masked_swarm()
    update_until(swarm, lost_phase, is_lost=True)
    swarm.devices[owner].stop()
    wait_for_convergence(swarm, members)
    complete_handover(swarm, members[0], is_permanent=True)
    swarm.devices[owner].start()
    assert_converges_to(swarm, 4.0)


def test_a_successor_gets_no_remainder_of_a_final_update():
    swarm, _, members = create_masked_swarm(size=1024)
    sent, rng = record_messages(swarm), np.random.default_rng(0)
    for name in NAMES:
        submit_update(swarm, name, rng.standard_normal(1024) * 1e-3)
    complete_handover(swarm, members[0], is_permanent=True)
    # Two peers get one share each, which is uniform noise.
    bodies = [(receiver, find_body(message)) for _, receiver, phase, message in sent if phase == "handover"]
    assert [type(body) for _, body in bodies] == [RemainderShare] * 2
    assert bodies[0][0] != bodies[1][0]
    wait_for_convergence(swarm)


@pytest.mark.parametrize(
    "settings",
    [
        {"min_aggregation_count": 2},
        {"upload_mode": "off"},
        {"small_batch_policy": "hold", "upload_mode": "plain"},
        {"small_batch_policy": "hold", "upload_mode": "masked", "mixing": "pairs"},
    ],
)
def test_invalid_settings_are_refused(settings):
    with pytest.raises(InvalidInputError, match=next(iter(settings))):
        SwarmSettings(**settings)


@pytest.mark.parametrize("has_budget", [True, pytest.param(False, marks=SHORT_WAIT)])
def test_a_step_waits_longer_for_members_that_are_training(has_budget):
    swarm, _, members = create_masked_swarm(has_budget=has_budget)
    for names in (NAMES, members[:1], members[1:]):
        for name in names:
            submit_update(swarm, name, -1.0, as_step=True)
        swarm.run_rounds(3.5)
    assert (sum_counter(swarm, "aggregated_uploads"), sum_counter(swarm, "exposed_uploads")) == (9, 0)


@pytest.mark.parametrize("as_step", [False, True])
def test_stripe_that_steps_change_little_is_published_in_every_round(as_step):
    workload = FixedWorkload({"w": np.full(4096, -1.0)})
    swarm = create_swarm(NAMES, workload=workload, upload_mode="masked", min_aggregation_count=3)
    rng, changed_rounds = np.random.default_rng(0), []
    for round_index in range(20):
        previous = swarm.devices["a"].get_estimate().tensors["w"]
        for name in NAMES:
            delta = {"w": np.append(rng.standard_normal(2048), np.full(2048, -0.03))}
            swarm.submit_update(name, delta, as_step=as_step)
        swarm.run_rounds(1)
        change = swarm.devices["a"].get_estimate().tensors["w"] - previous
        assert change[:2048].std() > 0.2
        changed_rounds += [round_index] if abs(change[2048:].mean()) > 0.02 else []
    assert changed_rounds[-19:] == list(range(1, 20))
    assert sum_counter(swarm, "exposed_uploads") == 0


def submit_equal_updates(swarm):
    """Equal updates wrap a modulus that is sized for independent ones. Return the expected estimate."""
    update = np.random.default_rng(0).normal(size=(50, 100))
    for name in swarm.devices:
        swarm.submit_update(name, {"w": update})
    return 1 + update


@pytest.mark.parametrize("is_member_lost", [False, True])
def test_a_sum_that_wraps_is_refined(is_member_lost):
    workload = FixedWorkload({"w": np.ones((50, 100))})
    swarm = create_swarm(NAMES, workload=workload, stripe_count=1, min_aggregation_count=3)
    expected, receivers = submit_equal_updates(swarm), []

    def record_refinement(sender, receiver, message):
        if getattr(find_body(message), "refinement", None):
            receivers.append(receiver)
        return message

    swarm.network.intercept = record_refinement
    wait_until(swarm, lambda: receivers)
    if is_member_lost:
        restart_peer(swarm, receivers[0])
    wait_for_convergence(swarm)
    assert sum_counter(swarm, "batches_failed") == is_member_lost
    for device in swarm.devices.values():
        assert np.linalg.norm(device.get_estimate().tensors["w"] - expected) < 1e-3 * np.linalg.norm(expected)
