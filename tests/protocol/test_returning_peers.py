"""Connected peers keep the true average while other peers are absent, and nothing moves when those return."""

import numpy as np
import pytest

from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover, wait_for_convergence
from tests.protocol.faults import assert_stays_within, for_each_mixing, get_value, is_published, wait_for_phase
from tests.protocol.scenarios import apply_event, assert_settles_at, choose_adoption_workload, suspend_and_uninstall
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    assert_converges_to,
    create_swarm,
    restart_peer,
    submit_update,
    wait_until,
)


def suspend_peers(swarm, names):
    for name in names:
        complete_handover(swarm, name, is_permanent=False)


def start_peers(swarm, names):
    for name in names:
        swarm.devices[name].start()


def train_peers(swarm, names, target_value):
    for _ in range(60):
        for name in names:
            submit_update(swarm, name, 0.25 * (target_value - get_value(swarm, name)), as_step=True)
        swarm.run_rounds(2)
    np.testing.assert_allclose([get_value(swarm, name) for name in names], target_value, rtol=0.01)


def create_resumed_swarm(mixing, **settings):
    """Return a swarm at w = 1, whose peer a stopped while the three running phones were suspended."""
    swarm = create_swarm("abcd", mixing=mixing, **settings)
    suspend_peers(swarm, "bcd")
    swarm.devices["a"].stop()
    start_peers(swarm, "bcd")
    return swarm


def create_updated_swarm(mixing, **settings):
    """Return a resumed swarm whose phones are at w = 4, the average of all receipts."""
    swarm = create_resumed_swarm(mixing, **settings)
    submit_update(swarm, "b", 12.0)
    assert assert_converges_to(swarm, 4.0) <= 30
    return swarm


def assert_return_moves_nothing(swarm, names, expected_value, round_count=10):
    assert_converges_to(swarm, expected_value)
    start_peers(swarm, names)
    assert_stays_within(swarm, expected_value, expected_value, round_count)
    assert_converges_to(swarm, expected_value)
    check_audit(swarm)


def create_partitioned_swarm(mixing):
    """Return a swarm at w = 1, whose phones c to f have resumed behind a partition."""
    swarm = create_swarm("abcdef", mixing=mixing, stripe_count=1, marker_count=384)
    suspend_peers(swarm, "cdef")
    swarm.network.set_partition("cdef")
    start_peers(swarm, "cdef")
    swarm.run_rounds(20)
    return swarm


@for_each_mixing
@pytest.mark.parametrize(
    ("trainer_names", "event"), [("abcdef", None), ("cdef", None), ("abcdef", "suspend"), ("abcdef", "leave")]
)
def test_training_on_both_sides_of_a_partition_counts_once(mixing, trainer_names, event):
    swarm = create_partitioned_swarm(mixing)
    train_peers(swarm, trainer_names, 10.0)
    for name in "cde" if event else "":
        apply_event(swarm, name, event)
    swarm.network.heal()
    wait_for_convergence(swarm)
    assert get_value(swarm, "a") == pytest.approx(10.0, rel=0.01)


@for_each_mixing
def test_a_new_trainer_and_a_returning_peer_cancel_no_training(mixing):
    swarm = create_updated_swarm(mixing, stripe_count=1)
    add_peer(swarm, "e", seeds=["c"], adopt=True)
    swarm.run_rounds(10)
    train_peers(swarm, "bcde", 10.0)
    assert_return_moves_nothing(swarm, "a", get_value(swarm, "b"))


@for_each_mixing
def test_phones_average_after_the_peer_that_outlasted_them_was_destroyed(mixing):
    swarm = create_updated_swarm(mixing)
    swarm.destroy_disk("a")
    submit_update(swarm, "c", 3.0, as_step=True)
    assert_converges_to(swarm, 7.0)
    assert [swarm.devices[name].get_status().mixed_update_index for name in "bc"] == [1, 1]
    audit = check_audit(swarm)
    assert (audit.joined_weight, audit.live_weight, audit.departed_weight) == (4, 3, 1)


@for_each_mixing
@pytest.mark.parametrize(("absent_rounds", "seed"), [(0, 0), (0.3, 1), (45.7, 2)])
def test_a_return_dilutes_no_published_update(mixing, absent_rounds, seed):
    swarm = create_updated_swarm(mixing, seed=seed)
    device = swarm.devices["b"]
    swarm.run_rounds(absent_rounds)
    swarm.devices["a"].start()
    for _ in range(400):
        swarm.run_rounds(0.05)
        assert get_value(swarm, "b") == pytest.approx(4.0, rel=1e-3)
        assert is_published(device, device.history.receipts["update1"])
    assert_converges_to(swarm, 4.0)


@for_each_mixing
@pytest.mark.parametrize(
    ("names", "event"),
    [("b", "restart"), ("b", "resume"), ("b", "leave"), ("bc", "suspend"), ("d", "uninstall"), ("b", "uninstall")],
)
def test_the_life_cycle_of_phones_does_not_move_the_estimate(mixing, names, event):
    swarm = create_updated_swarm(mixing)
    for name in names:
        apply_event(swarm, name, event)
    assert_stays_within(swarm, 4.0, 4.0, 15)
    start_peers(swarm, ["a", *(names if event == "suspend" else ())])
    assert_stays_within(swarm, 4.0, 4.0, 15)
    assert_settles_at(swarm, 4.0, 4)


@for_each_mixing
@pytest.mark.parametrize("names", ["d", "b", "bd"])
def test_a_suspended_phone_keeps_no_updates_of_other_phones(mixing, names):
    swarm = create_updated_swarm(mixing)
    for name in names:
        swarm.devices[name].hand_over(10 * swarm.period_s, is_permanent=False)
    wait_until(swarm, lambda: all(swarm.devices[name].node is None for name in names), 6)
    for name in names:
        swarm.destroy_disk(name)
    swarm.devices["a"].start()
    assert_converges_to(swarm, 4.0)


@for_each_mixing
@pytest.mark.parametrize("suspended_names", ["", "ef"])
def test_light_seeds_that_return_one_by_one_magnify_no_update(mixing, suspended_names):
    swarm = create_swarm("", mixing=mixing)
    for name in "abcdefg":
        add_peer(swarm, name, weight=1e-6 if name in "abc" else 1.0, seeds=["a", "d"] if name > "d" else None)
    wait_for_convergence(swarm)
    suspend_peers(swarm, "defg")
    swarm.run_rounds(10)
    for name in "abc":
        swarm.devices[name].stop()
    start_peers(swarm, "defg")
    swarm.run_rounds(20)
    submit_update(swarm, "d", 36.0)
    assert_converges_to(swarm, 10.0)
    suspend_peers(swarm, suspended_names)
    for name in "abc":
        assert_return_moves_nothing(swarm, name, 10.0)


@for_each_mixing
@pytest.mark.parametrize(("absent_rounds", "names"), [(55, "bcd"), (110, "abcd")])
def test_light_new_seeds_keep_the_estimate_while_all_phones_are_suspended(mixing, absent_rounds, names):
    swarm = create_updated_swarm(mixing, workload=choose_adoption_workload(mixing), departure_timeout_s=600.0)
    for name in "ef":
        add_peer(swarm, name, seeds=["c"], adopt=True, weight=0.01)
    swarm.run_rounds(15)
    suspend_peers(swarm, "bcd")
    swarm.run_rounds(absent_rounds)
    assert_return_moves_nothing(swarm, names, 4.0)


@for_each_mixing
@pytest.mark.parametrize(
    ("weight", "event", "absent_rounds"),
    [
        (1.0, None, 15),
        (30.0, None, 15),
        (3.0, "suspend", 10),
        (30.0, "suspend", 80),
        (30.0, "leave", 10),
        (30.0, "resume", 10),
        (60.0, "kill", 70),
    ],
)
def test_the_weight_of_a_new_peer_does_not_repeat_the_updates_that_it_adopted(mixing, weight, event, absent_rounds):
    swarm = create_updated_swarm(mixing, workload=choose_adoption_workload(mixing), departure_timeout_s=600.0)
    add_peer(swarm, "e", 100.0, seeds=["c"], adopt=True, weight=weight)
    assert_stays_within(swarm, 4.0, 4.0, 10)
    if event == "kill":
        swarm.devices["e"].stop()
    elif event:
        apply_event(swarm, "e", event)
    swarm.run_rounds(absent_rounds)
    if absent_rounds > 60:
        apply_event(swarm, "b", "resume")
    assert_return_moves_nothing(swarm, "a", 4.0)


@for_each_mixing
def test_a_phone_that_has_missed_the_join_and_the_suspend_of_a_new_peer_moves_nothing(mixing):
    swarm = create_updated_swarm(mixing)
    swarm.devices["b"].stop()
    add_peer(swarm, "e", seeds=["c"], adopt=True, weight=3.0)
    swarm.run_rounds(10)
    suspend_peers(swarm, "e")
    for name in "ba":
        assert_return_moves_nothing(swarm, name, 4.0)


def test_a_heavy_separate_swarm_with_the_same_model_repeats_no_update():
    swarm = create_updated_swarm("auto")
    for name in "ef":
        add_peer(swarm, name, 4.0, seeds=["e"], weight=30.0)
    add_peer(swarm, "g", seeds=["c"], adopt=True, weight=30.0)
    swarm.run_rounds(10)
    add_peer(swarm, "h", 4.0, seeds=["c", "e"])
    assert_stays_within(swarm, 4.0, 4.0, 20)
    assert_settles_at(swarm, 4.0, 95)


@for_each_mixing
def test_the_restore_of_a_phone_does_not_move_the_estimate(mixing):
    swarm = create_updated_swarm(mixing)
    backup = swarm.take_backup("d")
    suspend_peers(swarm, "d")
    device = swarm.restore_backup(backup, "d")
    device.start()
    assert_stays_within(swarm, 4.0, 4.0, 20)
    assert device.get_status().rollback_count == 1
    assert_return_moves_nothing(swarm, "a", 4.0)


@for_each_mixing
@pytest.mark.parametrize("has_new_seeds", [False, True])
def test_the_update_of_a_restored_phone_counts_once_beside_light_seeds(mixing, has_new_seeds):
    swarm = create_swarm("", mixing=mixing, workload=choose_adoption_workload(mixing), departure_timeout_s=900.0)
    for name in "abcd":
        add_peer(swarm, name, weight=1e-6 if name in "ab" else 1.0)
    wait_for_convergence(swarm)
    backup = swarm.take_backup("c")
    suspend_peers(swarm, "c")
    swarm.restore_backup(backup, "c").start()
    swarm.run_rounds(10)
    suspend_peers(swarm, "cd")
    swarm.run_rounds(10)
    for name in "ab":
        swarm.devices[name].stop()
    start_peers(swarm, "cd")
    swarm.run_rounds(20)
    submit_update(swarm, "c", 18.0)
    assert_converges_to(swarm, 10.0)
    if has_new_seeds:
        for name in "ef":
            add_peer(swarm, name, seeds=["c"], adopt=True, weight=0.01)
        swarm.run_rounds(10)
        swarm.devices["d"].stop()
        swarm.run_rounds(5)
        suspend_peers(swarm, "c")
        assert_stays_within(swarm, 10.0, 10.0, 45)
        start_peers(swarm, "cd")
    for name in "ab":
        assert_return_moves_nothing(swarm, name, 10.0)


def test_a_backup_of_a_suspended_phone_destroys_no_weight():
    swarm = create_swarm("abc", departure_timeout_s=300.0)
    suspend_peers(swarm, "c")
    backup = swarm.take_backup("c")
    swarm.devices["c"].start()
    swarm.run_rounds(8)
    swarm.restore_backup(backup, "c").start()
    swarm.run_rounds(10)
    suspend_peers(swarm, "bc")
    swarm.devices["a"].stop()
    start_peers(swarm, "bc")
    submit_update(swarm, "b", 9.0)
    swarm.run_rounds(30)
    assert_return_moves_nothing(swarm, "a", 4.0)
    assert check_audit(swarm).live_weight == 3


def test_a_suspend_hands_over_a_change_that_is_small_for_its_stripe():
    workload = FixedWorkload({"w": np.ones(4), "large": np.full(4, 1e6)})
    swarm = create_resumed_swarm("auto", workload=workload, stripe_count=1)
    swarm.submit_update("b", {"w": np.full(4, 12.0), "large": np.zeros(4)})
    assert_converges_to(swarm, 4.0)
    suspend_and_uninstall(swarm, "d")
    assert_return_moves_nothing(swarm, "a", 4.0)


def test_a_lost_half_delays_no_handover():
    swarm = create_updated_swarm("pairs")
    submit_update(swarm, "d", 3.0)
    wait_for_phase(swarm, "sum", is_lost=True)
    swarm.devices["d"].stop()
    swarm.run_rounds(20)
    suspend_peers(swarm, "b")
    start_peers(swarm, "adb")
    assert_settles_at(swarm, 4.75, 4)


@for_each_mixing
def test_a_leaver_delays_neither_updates_nor_handovers(mixing):
    swarm = create_updated_swarm(mixing)
    complete_handover(swarm, "b", is_permanent=True)
    for name in "cd":
        device = swarm.devices[name]
        submit_update(swarm, name, 2.0)
        wait_until(swarm, lambda device=device: device.get_status().mixed_update_index == 1, 20)
        apply_event(swarm, name, "resume")
    assert_return_moves_nothing(swarm, "a", 5.0)


@pytest.mark.parametrize("restart_count", [0, 5])
def test_a_heavy_phone_publishes_among_new_peers_that_have_not_met_its_partner(restart_count):
    swarm = create_swarm("y")
    add_peer(swarm, "x", weight=5000.0)
    assert_converges_to(swarm, 1.0)
    suspend_peers(swarm, "x")
    swarm.devices["y"].stop()
    add_peer(swarm, "a")
    swarm.devices["x"].start()
    submit_update(swarm, "x", 1.0)
    for _ in range(restart_count):
        restart_peer(swarm, "x")
        swarm.run_rounds(10)
    wait_until(swarm, lambda: swarm.devices["x"].get_status().mixed_update_index == 1, 40)
    assert_return_moves_nothing(swarm, "y", 1 + 5000 / 5002)
