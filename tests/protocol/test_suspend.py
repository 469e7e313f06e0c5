"""Once `suspend` has returned, the other peers reach the average of the receipts without the suspended disk."""

import random

import numpy as np
import pytest

from pushsum.base.phases import Throttle
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover
from tests.protocol.faults import for_each_mixing, pause_running_peers, record_messages, wait_for_phase
from tests.protocol.scenarios import (
    assert_settles_at,
    create_swarm_with_block,
    for_each_fault,
    start_fault,
    stop_with_lost_upload,
    suspend_and_uninstall,
)
from tests.protocol.support import (
    FixedWorkload,
    assert_converges_to,
    create_swarm,
    list_owners,
    restart_peer,
    submit_update,
    wait_until,
)


def submit_updates(swarm, names, rng):
    """Submit a random update on each of `names`, and return their sum."""
    values = {name: rng.uniform(1, 9) for name in names}
    return sum(value for name, value in values.items() if submit_update(swarm, name, value))


def find_next_owner(swarm, names):
    """Return the one of `names` that has taken over the stripe, or else the first that runs."""
    running = [each.name for each in swarm.list_running() if each.name in names]
    return min(running, key=lambda name: name not in list_owners(swarm))


def run_past_departure_timeout(swarm):
    swarm.run_rounds(swarm.config.settings.departure_timeout_s / swarm.period_s + 5)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("fault", [None, "pause", "kill", "offline"])
@for_each_mixing
def test_the_average_does_not_depend_on_suspended_disks(mixing, fault, seed):
    rng = random.Random(seed)
    names = list("abcdefgh"[: rng.choice([3, 4, 8])])
    swarm = create_swarm(
        names,
        seed=seed,
        mixing=mixing,
        stripe_count=rng.choice([1, 2, 4]),
        min_aggregation_count=rng.choice([3, 8]),
        round_period_s=rng.choice([0.6, 10.0]),
    )
    rng.shuffle(names)
    suspending = names[2 : rng.randint(3, len(names))]
    total = len(names)
    for _ in range(2):
        total += submit_updates(swarm, names, rng)
        swarm.run_rounds(1.5 * rng.random())
    end_fault = start_fault(swarm, names[0], fault) if fault else lambda: None
    for _ in range(rng.choice([0, 1, 8])):
        total += submit_updates(swarm, names[1:], rng)
        swarm.run_rounds(1.5 * rng.random())
    for name in suspending:
        swarm.devices[name].hand_over(100 * swarm.period_s, is_permanent=False)
        swarm.run_rounds(0.1 * rng.random())
    wait_until(swarm, lambda: not any(swarm.devices[name].node for name in suspending), 60)
    for name in suspending:
        swarm.destroy_disk(name)
    end_fault()
    assert_settles_at(swarm, total / len(names), len(names))


@for_each_fault
@pytest.mark.parametrize("is_own_update", [False, True])
@pytest.mark.parametrize("first_event", ["suspend", "leave", "restart"])
def test_a_block_on_an_absent_owner_outlasts_a_chain_of_suspends(first_event, is_own_update, fault):
    swarm, owner, others = create_swarm_with_block("abcde", is_own_update=is_own_update)
    end_fault, name = start_fault(swarm, owner, fault), others[0]
    for index in range(3):
        if first_event == "restart":
            restart_peer(swarm, name)
            swarm.run_rounds(5)
        if first_event == "leave" and not index:
            complete_handover(swarm, name, is_permanent=True)
        else:
            suspend_and_uninstall(swarm, name)
        name = find_next_owner(swarm, others)
    end_fault()
    assert_settles_at(swarm, 2.0, 5)


def test_a_dormant_peer_holds_nothing_back_and_resumes():
    swarm, owner, (phone, host) = create_swarm_with_block("abc")
    end_fault = start_fault(swarm, owner, "pause")
    swarm.devices[phone].set_throttle(Throttle.HAND_OVER)
    wait_until(swarm, lambda: swarm.devices[phone].node.core.phase == "dormant")
    end_fault()
    assert_converges_to(swarm, 2.0, [owner, host])
    swarm.devices[phone].set_throttle(Throttle.NONE)
    submit_update(swarm, host, 3.0)
    assert_converges_to(swarm, 3.0)
    assert swarm.devices[phone].get_status().weight == 1


@pytest.mark.parametrize(("mixing", "phase"), [("auto", "upload"), ("auto", "sum"), ("pairs", "sum")])
@pytest.mark.parametrize("is_lost", [False, True])
def test_mass_that_is_sent_to_a_suspending_peer_reaches_the_average(is_lost, mixing, phase):
    swarm = create_swarm("abcdefghijkl", stripe_count=1, mixing=mixing, min_aggregation_count=3)
    for name in swarm.devices:
        submit_update(swarm, name, 1.0)
    suspend_and_uninstall(swarm, wait_for_phase(swarm, phase, is_lost=is_lost)[1])
    assert_converges_to(swarm, 2.0)


@for_each_mixing
@pytest.mark.parametrize("names", ["abc", "abcdefgh", "abcdefghijklmnop"])
def test_a_suspend_without_a_fault_leaves_its_update_final_and_sends_no_handover(names, mixing):
    swarm = create_swarm(names, mixing=mixing)
    sent, suspending = record_messages(swarm), names[2:][-5:]
    for name in suspending:
        submit_update(swarm, name, len(names))
        complete_handover(swarm, name, is_permanent=False)
    assert_converges_to(swarm, 1.0 + len(suspending))
    assert not [each for each in sent if each[2] == "handover"]
    for name in suspending:
        swarm.devices[name].start()
    assert_converges_to(swarm, 1.0 + len(suspending))
    assert all(swarm.devices[name].get_receipt("update1").is_final for name in suspending)


def test_a_suspend_that_is_repeated_after_a_timeout_loses_no_update():
    swarm, owner, (phone, _) = create_swarm_with_block("abc", is_own_update=False)
    end_fault = start_fault(swarm, owner, "pause")
    swarm.devices[phone].hand_over(0.5 * swarm.period_s, is_permanent=False)
    swarm.run_rounds(0.6)
    assert swarm.devices[phone].get_status().phase == "active"
    suspend_and_uninstall(swarm, phone)
    end_fault()
    assert_converges_to(swarm, 2.0)


@for_each_mixing
def test_a_new_generation_during_a_suspend_strands_no_weight(mixing):
    swarm = create_swarm("abc", mixing=mixing)
    device = swarm.devices["c"]
    record_messages(swarm, lambda sender, receiver, phase: phase in ("upload", "sum", "block"))
    submit_update(swarm, "c", 3.0)
    device.hand_over(30 * swarm.period_s, is_permanent=False)
    swarm.run_rounds(1)
    model = swarm.workload.get_model(0) | {"w": np.full(8, 5.0)}
    swarm.publish_generation("c", model)
    swarm.network.intercept = None
    wait_until(swarm, lambda: device.node is None)
    swarm.destroy_disk("c")
    swarm.install_generation("a")
    assert_converges_to(swarm, 5.0)
    submit_update(swarm, "a", 3.0)
    assert_settles_at(swarm, 6.0, 3)


@for_each_fault
@pytest.mark.parametrize("restart_count", [1, 3])
def test_a_suspend_after_restarts_does_not_wait_for_an_absent_owner(restart_count, fault):
    swarm, owner, (phone, _) = create_swarm_with_block("abc")
    end_fault = start_fault(swarm, owner, fault)
    for _ in range(restart_count):
        restart_peer(swarm, phone)
        swarm.run_rounds(5)
    suspend_and_uninstall(swarm, phone)
    end_fault()
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("restart_count", [0, 2])
def test_a_suspend_loses_no_block_of_an_owner_that_has_been_silent_for_the_departure_timeout(restart_count):
    swarm, owner, (phone, _) = create_swarm_with_block("abc")
    end_fault = start_fault(swarm, owner, "kill")
    run_past_departure_timeout(swarm)
    for _ in range(restart_count):
        restart_peer(swarm, phone)
        swarm.run_rounds(5)
        pause_running_peers(swarm, 1)
    suspend_and_uninstall(swarm, phone)
    end_fault()
    assert_converges_to(swarm, 2.0)


@for_each_mixing
@pytest.mark.parametrize("has_suspended", [False, True])
def test_the_suspend_of_a_killed_owner_strands_no_upload(mixing, has_suspended):
    swarm = create_swarm("abcd", stripe_count=1, mixing=mixing)
    if has_suspended:
        complete_handover(swarm, "a", is_permanent=False)
        swarm.run_rounds(5)
        swarm.devices["a"].start()
        swarm.run_rounds(8)
    stop_with_lost_upload(swarm, "d", "a")
    restart_peer(swarm, "a")
    swarm.run_rounds(10)
    suspend_and_uninstall(swarm, "a")
    swarm.devices["d"].start()
    assert_settles_at(swarm, 2.0, 4)


@for_each_mixing
@pytest.mark.parametrize("day_count", [0, 2, 31])
def test_an_upload_to_a_leaver_outlasts_the_suspends_of_two_successors(mixing, day_count):
    swarm = create_swarm("abcde", stripe_count=1, mixing=mixing)
    stop_with_lost_upload(swarm, "e", "a")
    restart_peer(swarm, "a")
    swarm.run_rounds(5)
    complete_handover(swarm, "a", is_permanent=True)
    for _ in range(2):
        pause_running_peers(swarm, day_count)
        suspend_and_uninstall(swarm, find_next_owner(swarm, "bcd"))
    swarm.devices["e"].start()
    assert_settles_at(swarm, 2.0, 5)


def test_a_suspend_sends_no_model_data_for_departed_peers():
    swarm = create_swarm("abc", stripe_count=3, departure_timeout_s=600.0)
    end_fault = start_fault(swarm, "c", "offline")
    submit_update(swarm, "a", 3.0)
    swarm.run_rounds(65)
    sent = record_messages(swarm)
    complete_handover(swarm, "a", is_permanent=False)
    assert not [each for each in sent if each[2] in ("upload", "sum", "handover")]
    swarm.devices["a"].start()
    end_fault()
    assert_converges_to(swarm, 2.0)


def test_a_suspend_outlasts_the_failure_of_the_next_owner():
    swarm, owner, (phone, *others) = create_swarm_with_block("abcd", is_own_update=False)
    end_fault, device = start_fault(swarm, owner, "pause"), swarm.devices[phone]
    device.hand_over(30 * swarm.period_s, is_permanent=False)
    wait_until(swarm, lambda: set(list_owners(swarm)) - {phone})
    end_second_fault = start_fault(swarm, find_next_owner(swarm, others), "kill")
    wait_until(swarm, lambda: device.node is None)
    swarm.destroy_disk(phone)
    end_fault()
    end_second_fault()
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("settings", [{}, {"upload_mode": "plain"}, {"mixing": "pairs"}], ids=str)
@pytest.mark.parametrize("has_update", [False, True])
def test_an_offline_suspend_after_a_restart_waits_only_for_an_unsent_update(has_update, settings):
    swarm = create_swarm("abc", workload=FixedWorkload({"w": np.full(3000, -3.0)}), **settings)
    device = swarm.devices["c"]
    noise = np.random.default_rng(0).standard_normal(3000)
    swarm.submit_update("c", {"w": noise})
    swarm.submit_update("a", {"w": -noise})
    complete_handover(swarm, "c", is_permanent=False)
    end_fault = start_fault(swarm, "c", "offline")
    device.start()
    if has_update:
        assert swarm.submit_update("c", {"w": np.full(3000, 3.0)})
    restart_peer(swarm, "c")
    device.hand_over(100 * swarm.period_s, is_permanent=False)
    swarm.run_rounds(10)
    assert (device.node is not None) == has_update
    end_fault()
    wait_until(swarm, lambda: device.node is None)
    swarm.destroy_disk("c")
    assert_converges_to(swarm, -3.0 + has_update)


@for_each_fault
def test_a_block_for_a_long_absent_peer_outlasts_a_chain_of_suspends(fault):
    swarm, name, (*others, absent) = create_swarm_with_block("abcde")
    end_fault = start_fault(swarm, absent, fault)
    run_past_departure_timeout(swarm)
    for _ in range(3):
        suspend_and_uninstall(swarm, name)
        swarm.run_rounds(15)
        name = find_next_owner(swarm, others)
    end_fault()
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("size", [8, 100_000])
def test_a_suspend_keeps_no_upload_whose_owner_has_been_absent_for_the_departure_timeout(size):
    swarm = create_swarm("abc", stripe_count=1, size=size)
    stop_with_lost_upload(swarm, "a", "b")
    swarm.devices["b"].stop()
    swarm.devices["a"].start()
    submit_update(swarm, "a", noise := np.random.default_rng(0).standard_normal(size))
    pause_running_peers(swarm, 1)
    suspend_and_uninstall(swarm, "a")
    swarm.devices["b"].start()
    submit_update(swarm, "b", -noise)
    assert_settles_at(swarm, 2.0, 3)


@for_each_fault
def test_a_peer_that_has_missed_a_block_suspends_while_the_next_owner_is_paused(fault):
    swarm, owner, (*others, name) = create_swarm_with_block("abcde")
    end_fault = start_fault(swarm, name, fault)
    swarm.run_rounds(3)
    complete_handover(swarm, owner, is_permanent=False)
    swarm.devices[owner].start()
    swarm.run_rounds(5)
    end_second_fault = start_fault(swarm, find_next_owner(swarm, others), "pause")
    end_fault()
    swarm.run_rounds(10)
    suspend_and_uninstall(swarm, name)
    end_second_fault()
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize(
    ("cut_off_count", "as_step", "delay_rounds", "period_s"),
    [(2, True, 10, 10.0), (1, False, 0, 0.4), (1, False, 10, 0.4)],
)
def test_a_suspend_takes_nothing_from_an_author_that_is_cut_off(cut_off_count, as_step, delay_rounds, period_s):
    swarm = create_swarm("abcdef", stripe_count=1, round_period_s=period_s)
    other, *_, phone, author = sorted(swarm.devices.keys() - set(list_owners(swarm)))
    for _ in range(6 * as_step):
        submit_update(swarm, author, 0.0, as_step=True)
        swarm.run_rounds(2)
    swarm.network.set_partition([author, other][:cut_off_count])
    submit_update(swarm, author, 1.0 if as_step else 6.0, as_step=as_step)
    swarm.run_rounds(delay_rounds)
    suspend_and_uninstall(swarm, phone)
    swarm.run_rounds(15)
    swarm.network.heal()
    assert_converges_to(swarm, 2.0)


@for_each_mixing
def test_a_peer_suspends_within_two_rounds_of_each_restart(mixing):
    swarm = create_swarm("abc", mixing=mixing)
    device = swarm.devices["c"]
    for _ in range(3):
        restart_peer(swarm, "c")
        submit_update(swarm, "c", 1.0)
        device.hand_over(1e6, is_permanent=False)
        wait_until(swarm, lambda: device.node is None, max_rounds=2)
    device.start()
    complete_handover(swarm, "c", is_permanent=True)
    assert not swarm.network.hosts["c"].counters["handover_bytes"]
    assert_converges_to(swarm, 2.0)
    assert check_audit(swarm).departed_weight == 1


@for_each_mixing
def test_a_peer_whose_last_partners_are_mostly_absent_suspends_within_two_rounds(mixing):
    swarm = create_swarm("abcd", mixing=mixing)
    swarm.run_rounds(10)
    for name in "cd":
        swarm.devices[name].stop()
    restart_peer(swarm, "b")
    swarm.devices["b"].hand_over(1e6, is_permanent=False)
    wait_until(swarm, lambda: swarm.devices["b"].node is None, max_rounds=2)
