"""Updates that were published with provisional weight count once, whichever peers leave or return afterwards."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover, wait_for_convergence
from pushsum.wire import versions
from pushsum.wire.messages import Delivery
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    assert_converges_to,
    create_swarm,
    get_protocol,
    submit_update,
    wait_until,
)
from tests.protocol.test_newest_estimate import restore_while_suspended
from tests.protocol.test_provisional_weight import create_trained_swarm, create_weightless_swarm, for_each_mixing


def get_value(swarm, name):
    return float(swarm.devices[name].get_estimate().tensors["w"].mean())


def list_running_names(swarm):
    return [name for name, device in swarm.devices.items() if device.node]


def train_peers(swarm, names, target_value):
    for name in names:
        swarm.devices[name].call(lambda core, now: core.configure_rebase(now, is_enabled=True, acknowledged_index=0))
    for _ in range(60):
        for name in names:
            submit_update(swarm, name, 0.25 * (target_value - get_value(swarm, name)), as_step=True)
        swarm.run_rounds(2)
    np.testing.assert_allclose([get_value(swarm, name) for name in names], target_value, rtol=0.01)


def disable_rebases(swarm, names):
    for name in names:
        swarm.devices[name].call(lambda core, now: core.configure_rebase(now, is_enabled=False))


def create_partitioned_swarm(mixing):
    """Return a swarm at w = 1, whose phones c to f are cut off from a and b, which hold all weight."""
    swarm = create_swarm("abcdef", mixing=mixing)
    for name in "cdef":
        complete_handover(swarm, name, is_permanent=False)
    swarm.network.set_partition(list("cdef"))
    for name in "cdef":
        swarm.devices[name].start()
    swarm.run_rounds(20)
    return swarm


@for_each_mixing
@pytest.mark.parametrize(
    ("trainer_names", "disabled_names", "expected_value"),
    [("abcdef", "", 10.0), ("cdef", "ab", 7.0), ("cdef", "", 10.0)],
)
def test_training_on_both_sides_of_a_partition_counts_once(mixing, trainer_names, disabled_names, expected_value):
    swarm = create_partitioned_swarm(mixing)
    disable_rebases(swarm, disabled_names)
    train_peers(swarm, trainer_names, 10.0)
    swarm.network.heal()
    wait_for_convergence(swarm)
    assert get_value(swarm, "a") == pytest.approx(expected_value, rel=0.03)


@for_each_mixing
@pytest.mark.parametrize("is_permanent", [False, True])
def test_training_on_both_sides_counts_once_if_cut_off_phones_hand_over_before_the_heal(mixing, is_permanent):
    swarm = create_partitioned_swarm(mixing)
    train_peers(swarm, "abcdef", 10.0)
    for name in "cde":
        complete_handover(swarm, name, is_permanent=is_permanent)
    swarm.network.heal()
    wait_for_convergence(swarm, list("abf"))
    assert get_value(swarm, "a") == pytest.approx(10.0, rel=0.03)


@for_each_mixing
@pytest.mark.parametrize("suspended_names", ["", "ef"])
def test_weight_that_returns_in_parts_magnifies_no_update(mixing, suspended_names):
    swarm = create_swarm("", mixing=mixing)
    for name in "abcdefg":
        add_peer(swarm, name, weight=1e-6 if name in "abc" else 1.0, seeds=["a", "d"] if name > "d" else None)
    wait_for_convergence(swarm)
    for name in "defg":
        complete_handover(swarm, name, is_permanent=False)
    swarm.run_rounds(10)
    for name in "abc":
        swarm.devices[name].stop()
    for name in "defg":
        swarm.devices[name].start()
    swarm.run_rounds(20)
    submit_update(swarm, "d", 36.0)
    assert_converges_to(swarm, 10.0, list("defg"))
    for name in suspended_names:
        complete_handover(swarm, name, is_permanent=False)
    for name in "ab":
        swarm.devices[name].start()
        swarm.run_rounds(35)
        assert get_value(swarm, "d") < 10.01
        assert mixing == "pairs" or suspended_names or get_value(swarm, "d") > 9.99
    swarm.devices["c"].start()
    assert_converges_to(swarm, 10.0, list_running_names(swarm))


@for_each_mixing
def test_suspends_to_light_new_seeds_do_not_move_the_estimate(mixing):
    swarm = create_trained_swarm(mixing)
    for name in "ef":
        add_peer(swarm, name, seeds=["c"], adopt=True, weight=0.01)
    swarm.run_rounds(15)
    for name in "bcd":
        complete_handover(swarm, name, is_permanent=False)
    swarm.run_rounds(55)
    for name in "bcd":
        swarm.devices[name].start()
    swarm.run_rounds(40)
    assert get_value(swarm, "e") == pytest.approx(5.0, rel=0.01)


@for_each_mixing
def test_light_new_seeds_keep_the_training_that_they_inherit_beyond_the_departure_timeout(mixing):
    swarm = create_trained_swarm(mixing, departure_timeout_s=600.0)
    for name in "bcd":
        swarm.devices[name].call(lambda core, now: core.configure_rebase(now, is_enabled=True, acknowledged_index=0))
    for name in "ef":
        add_peer(swarm, name, seeds=["c"], adopt=True, weight=0.01)
    swarm.run_rounds(15)
    for name in "bcd":
        complete_handover(swarm, name, is_permanent=False)
    swarm.run_rounds(110)
    for name in "abcd":
        swarm.devices[name].start()
    assert_converges_to(swarm, (4 * 4 + 0.02 * 5) / 4.02)


def test_a_suspend_passes_no_provisional_mass_to_a_peer_without_the_feature(monkeypatch):
    monkeypatch.setattr(versions, "SUPPORTED_FEATURES", ~versions.Feature.PROVISIONAL_HANDOVER)
    swarm = create_trained_swarm("pairs")
    device = swarm.devices["d"]
    device.hand_over(20 * swarm.period_s, is_permanent=False)
    swarm.run_rounds(10)
    assert device.node is not None and device.state.holding.provisional_mass


@for_each_mixing
@pytest.mark.parametrize(("disabled_names", "expected_value"), [("a", 8.2), ("", 10.0)])
def test_a_new_trainer_cancels_no_training_of_its_own_group(mixing, disabled_names, expected_value):
    swarm = create_trained_swarm(mixing)
    add_peer(swarm, "e", seeds=["c"], adopt=True)
    swarm.run_rounds(10)
    train_peers(swarm, "bcde", 10.0)
    swarm.devices["a"].start()
    disable_rebases(swarm, disabled_names)
    wait_for_convergence(swarm)
    assert get_value(swarm, "a") == pytest.approx(expected_value, rel=0.03)


@for_each_mixing
@pytest.mark.parametrize("names", ["d", "b", "bd"])
def test_a_suspended_phone_keeps_no_updates_of_other_phones(mixing, names):
    swarm = create_trained_swarm(mixing)
    for name in names:
        swarm.devices[name].hand_over(10 * swarm.period_s, is_permanent=False)
    wait_until(swarm, lambda: all(swarm.devices[name].node is None for name in names), 6)
    for name in names:
        swarm.destroy_disk(name)
    swarm.devices["a"].start()
    assert_converges_to(swarm, 4.0)


@pytest.mark.parametrize(
    ("mixing", "weight", "event"),
    [
        *(("groups", 30.0, event) for event in ("suspend", "leave", "resume", "timeout")),
        ("pairs", 3.0, "suspend"),
        ("pairs", 30.0, "suspend"),
    ],
)
def test_the_weight_of_a_suspended_new_peer_does_not_repeat_the_updates_that_it_adopted(mixing, weight, event):
    swarm = create_trained_swarm(mixing, departure_timeout_s=600.0)
    add_peer(swarm, "e", seeds=["c"], adopt=True, weight=weight)
    swarm.run_rounds(10)
    complete_handover(swarm, "e", is_permanent=event == "leave")
    swarm.run_rounds(80 if event == "timeout" else 10)
    if event == "resume":
        swarm.devices["e"].start()
    elif event == "timeout":
        assert not any(swarm.devices[name].state.holding.provisional_weight for name in "bcd")
        complete_handover(swarm, "b", is_permanent=False)
        swarm.devices["b"].start()
    assert_converges_to(swarm, 5.0, list_running_names(swarm))
    swarm.devices["a"].start()
    assert_converges_to(swarm, (4 * 4 + weight * 5) / (4 + weight), list_running_names(swarm))


@for_each_mixing
def test_the_rollback_of_a_restored_phone_does_not_move_the_provisional_estimate(mixing):
    swarm = create_trained_swarm(mixing)
    backup = swarm.take_backup("d")
    complete_handover(swarm, "d", is_permanent=False)
    device = swarm.restore_backup(backup, "d")
    device.start()
    wait_until(swarm, lambda: device.get_status().rollback_count == 1)
    swarm.run_rounds(20)
    assert get_value(swarm, "b") == pytest.approx(5.0, rel=1e-3)
    swarm.devices["a"].start()
    assert_converges_to(swarm, 4.0)


def create_restored_swarm(mixing):
    """Return a swarm in which the weightless phones c and d are at w = 10. The disk of c has once been restored."""
    swarm = create_swarm("", mixing=mixing, departure_timeout_s=900.0)
    for name in "abcd":
        add_peer(swarm, name, weight=1e-6 if name in "ab" else 1.0)
    wait_for_convergence(swarm)
    restore_while_suspended(swarm, "c")
    for name in "cd":
        complete_handover(swarm, name, is_permanent=False)
    swarm.run_rounds(10)
    for name in "ab":
        swarm.devices[name].stop()
    for name in "cd":
        swarm.devices[name].start()
    swarm.run_rounds(20)
    submit_update(swarm, "c", 18.0)
    assert_converges_to(swarm, 10.0, list("cd"))
    return swarm


@for_each_mixing
def test_half_of_the_weight_does_not_release_all_mass_of_a_restored_phone(mixing):
    swarm = create_restored_swarm(mixing)
    swarm.devices["a"].start()
    swarm.run_rounds(35)
    assert get_value(swarm, "c") < 10.01
    swarm.devices["b"].start()
    assert_converges_to(swarm, 10.0)


@for_each_mixing
def test_the_suspend_of_a_restored_phone_does_not_move_the_estimate_of_light_seeds(mixing):
    swarm = create_restored_swarm(mixing)
    for name in "ef":
        add_peer(swarm, name, seeds=["c"], adopt=True, weight=0.01)
    swarm.run_rounds(10)
    swarm.devices["d"].stop()
    swarm.run_rounds(5)
    complete_handover(swarm, "c", is_permanent=False)
    swarm.run_rounds(45)
    assert get_value(swarm, "e") == pytest.approx(10.0, rel=0.01)


def test_mass_for_weight_that_a_restore_has_destroyed_enters_at_the_departure_timeout():
    swarm = create_swarm("abc", departure_timeout_s=300.0)
    complete_handover(swarm, "c", is_permanent=False)
    backup = swarm.take_backup("c")
    swarm.devices["c"].start()
    swarm.run_rounds(8)
    swarm.restore_backup(backup, "c").start()
    swarm.run_rounds(10)
    for name in "bc":
        complete_handover(swarm, name, is_permanent=False)
    swarm.devices["a"].stop()
    for name in "bc":
        swarm.devices[name].start()
    submit_update(swarm, "b", 8.0)
    swarm.run_rounds(30)
    swarm.devices["a"].start()
    swarm.run_rounds(45)
    assert check_audit(swarm).live_weight == pytest.approx(2, rel=0.01)
    assert get_value(swarm, "a") == pytest.approx(5.0, rel=0.01)


@for_each_mixing
def test_a_phone_that_has_missed_the_suspend_of_a_new_peer_releases_no_mass(mixing):
    swarm = create_trained_swarm(mixing)
    swarm.devices["b"].stop()
    add_peer(swarm, "e", seeds=["c"], adopt=True, weight=3.0)
    swarm.run_rounds(10)
    complete_handover(swarm, "e", is_permanent=False)
    swarm.devices["b"].start()
    swarm.run_rounds(35)
    assert get_value(swarm, "b") == pytest.approx(5.0, rel=0.01)
    swarm.devices["a"].start()
    assert_converges_to(swarm, (4 * 4 + 3 * 5) / 7, list("abcd"))


def test_a_suspend_hands_over_a_change_that_is_small_for_its_stripe():
    workload = FixedWorkload({"w": np.ones(4), "large": np.full(4, 1e6)})
    swarm = create_weightless_swarm("groups", workload=workload, stripe_count=1)
    swarm.submit_update("b", {"w": np.full(4, 12.0), "large": np.zeros(4)})
    assert_converges_to(swarm, 5.0, list("bcd"))
    complete_handover(swarm, "d", is_permanent=False)
    swarm.destroy_disk("d")
    swarm.devices["a"].start()
    assert_converges_to(swarm, 4.0)


@pytest.mark.xfail(reason="L65", strict=True)
def test_a_phone_that_is_uninstalled_without_a_handover_takes_no_updates_of_other_phones():
    swarm = create_trained_swarm("groups")
    swarm.destroy_disk("d")
    swarm.devices["a"].start()
    assert_converges_to(swarm, 4.0)


def test_an_unanswered_share_of_provisional_weight_delays_no_handover():
    swarm = create_trained_swarm("pairs")
    swarm.network.intercept = lambda sender, _, message: (
        None if sender == "d" and isinstance(message, Delivery) else message
    )
    submit_update(swarm, "d", 3.0)
    wait_until(swarm, lambda: any(each.count_open_shares() for each in swarm.devices["d"].state.outboxes.values()))
    swarm.run_rounds(0.1)
    swarm.devices["d"].stop()
    swarm.network.intercept = None
    swarm.run_rounds(20)
    (debtor_name,) = (name for name in "bc" if swarm.devices[name].get_status().owed_weight)
    complete_handover(swarm, debtor_name, is_permanent=False)
    for name in ("a", "d", debtor_name):
        swarm.devices[name].start()
    assert_converges_to(swarm, 4.75)
    assert check_audit(swarm).is_balanced


@pytest.mark.parametrize("seed", range(3))
def test_the_release_of_inherited_mass_in_pairs_does_not_overshoot(seed):
    swarm = create_trained_swarm("pairs", seed=seed)
    for name in "bc":
        complete_handover(swarm, name, is_permanent=False)
    for name in "abc":
        swarm.devices[name].start()
    for _ in range(200):
        swarm.run_rounds(0.2)
        assert max(get_value(swarm, name) for name in "abcd") < 5.01
    assert_converges_to(swarm, 4.0)


def test_a_configuration_of_release_0_3_releases_no_mass():
    swarm = create_trained_swarm("groups")
    mixer, holding = get_protocol(swarm, "b").mixer, swarm.devices["b"].state.holding
    coordinator, *others = (replace(each, provisional_weight=None) for each in mixer.configuration.members)
    mixer._group.configuration = replace(mixer.configuration, members=(replace(coordinator, weight=0), *others))
    expected_mass = holding.provisional_mass[0].copy()
    mixer.pending_weight.advance(may_assume_weight=True)
    assert expected_mass.any()
    np.testing.assert_array_equal(holding.provisional_mass[0], expected_mass)


@pytest.mark.parametrize("seed", range(3))
def test_a_wait_in_pairs_returns_no_estimate_that_the_returning_weight_has_diluted(seed):
    swarm = create_trained_swarm("pairs", seed=seed)
    core = swarm.devices["b"].node.core
    wait_until(swarm, lambda: core.is_serving_update(1), 30)
    swarm.devices["a"].start()
    for _ in range(400):
        swarm.run_rounds(0.1)
        assert get_value(swarm, "b") > 3.7 or not core.is_serving_update(1)
    assert core.is_serving_update(1)


@pytest.mark.xfail(reason="W81", strict=True, raises=AssertionError)
def test_the_weight_that_a_killed_new_peer_leaves_behind_releases_no_mass():
    swarm = create_trained_swarm("pairs")
    add_peer(swarm, "e", seeds=["c"], adopt=True, weight=60.0)
    swarm.run_rounds(10)
    swarm.devices["e"].stop()
    swarm.run_rounds(70)
    assert get_value(swarm, "b") == pytest.approx(5.0, rel=0.01)


@pytest.mark.xfail(reason="W81", raises=AssertionError)
def test_new_peers_release_no_mass_in_a_swarm_of_several_groups():
    swarm = create_trained_swarm("groups", group_size=4)
    for name in "ef":
        add_peer(swarm, name, 5.0, seeds=["e"], weight=30.0)
    add_peer(swarm, "g", seeds=["c"], adopt=True, weight=30.0)
    swarm.run_rounds(10)
    add_peer(swarm, "h", 5.0, seeds=["c", "e"])
    swarm.run_rounds(20)
    assert get_value(swarm, "b") == pytest.approx(5.0, rel=1e-3)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("absent_rounds", [0, 45])
def test_a_wait_returns_no_estimate_that_the_returning_weight_has_diluted(absent_rounds, seed):
    swarm = create_trained_swarm("groups", seed=seed)
    swarm.run_rounds(absent_rounds + seed / 3)
    swarm.devices["a"].start()
    core = swarm.devices["b"].node.core
    for _ in range(400):
        swarm.run_rounds(0.05)
        assert get_value(swarm, "b") > 3.99 or not core.is_serving_update(1)
    assert core.is_serving_update(1)
