"""An older estimate neither replaces a newer one, nor becomes current or is adopted while a newer one may exist."""

from dataclasses import replace

import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.faults import for_each_mixing
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, restart_peer, submit_update, wait_until


def read_value(swarm, name):
    return float(swarm.devices[name].get_estimate().tensors["w"][0])


def is_joining(device):
    return device.node.core.phase == "joining"


def train_peers(swarm, names, expected_value):
    for name in names:
        submit_update(swarm, name, 1.0)
    assert_converges_to(swarm, expected_value, list(names))


@for_each_mixing
def test_restored_seeds_take_the_model_of_the_phones(mixing):
    swarm = create_swarm("ab", mixing=mixing)
    for name in "xyz":
        add_peer(swarm, name, is_dial_only=True)
    assert_converges_to(swarm, 1.0)
    backups = {name: swarm.take_backup(name) for name in "ab"}
    train_peers(swarm, "abxyz", 2.0)
    for name in "xyz":
        complete_handover(swarm, name, is_permanent=False)
    for device in [swarm.restore_backup(backup, name) for name, backup in backups.items()]:
        device.start()
    swarm.run_rounds(15)
    for name in "xyz":
        swarm.devices[name].start()
    assert_converges_to(swarm, 2.0, list("abxyz"))


@for_each_mixing
@pytest.mark.parametrize("delay_rounds", [0, 20])
def test_resumed_phones_continue_from_the_model_that_mixed_last(mixing, delay_rounds):
    swarm = create_swarm("abcde", mixing=mixing)
    for name in "bcd":
        complete_handover(swarm, name, is_permanent=False)
    submit_update(swarm, "e", 5.0)
    assert_converges_to(swarm, 2.0, ["a", "e"])
    complete_handover(swarm, "e", is_permanent=False)
    swarm.destroy_disk("a")
    for name in "bcd":
        swarm.devices[name].start()
    swarm.run_rounds(delay_rounds)
    swarm.devices["e"].start()
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("stale_names", ["b", "bc"])
def test_a_stale_public_peer_takes_the_estimate_of_phones_that_cannot_punch(stale_names):
    swarm = create_swarm("a" + stale_names)
    for name in "wxyz":
        add_peer(swarm, name, is_dial_only=True, nat_kind="symmetric")
    assert_converges_to(swarm, 1.0)
    for name in stale_names:
        swarm.devices[name].stop()
    swarm.run_rounds(4)
    target = 1 + 5 / (5 + len(stale_names))
    train_peers(swarm, "awxyz", target)
    swarm.run_rounds(40)
    swarm.devices["a"].stop()
    for name in stale_names:
        swarm.devices[name].start()
    for _ in range(300):
        swarm.run_rounds(0.05)
        assert min(read_value(swarm, name) for name in "wxyz") > target - 2e-3
    assert_converges_to(swarm, target, list("wxyz" + stale_names))


@for_each_mixing
def test_stale_peers_that_return_together_become_current_only_through_a_current_peer(mixing):
    fresh_names, stale_names = "abc", "defghijklmnop"
    swarm = create_swarm(fresh_names + stale_names, mixing=mixing, staleness_limit_rounds=12)
    for name in stale_names:
        swarm.devices[name].stop()
    swarm.run_rounds(4)
    for name in fresh_names:
        submit_update(swarm, name, 1.0)
    swarm.run_rounds(16)
    for name in stale_names:
        swarm.devices[name].start()
    for _ in range(60):
        swarm.run_rounds(0.2)
        for name in stale_names:
            status = swarm.devices[name].get_status()
            assert not status.is_current or read_value(swarm, name) > 1.01
    assert_converges_to(swarm, 1 + 3 / 16)


@for_each_mixing
def test_a_swarm_that_was_off_is_current_within_the_default_wait(mixing):
    swarm = create_swarm("abcd", mixing=mixing)
    for device in swarm.devices.values():
        device.stop()
    swarm.run_rounds(40)
    for device in swarm.devices.values():
        device.start()
    swarm.run_rounds(6)
    assert all(device.get_status().is_current for device in swarm.devices.values())


@for_each_mixing
def test_a_new_peer_does_not_adopt_from_a_stale_seed(mixing):
    swarm = create_swarm("abc", mixing=mixing)
    swarm.network.set_partition(["b", "c"])
    swarm.run_rounds(4)
    submit_update(swarm, "b", 3.0)
    swarm.run_rounds(40)
    device = add_peer(swarm, "new", 7.0, seeds=["a"], adopt=True)
    swarm.run_rounds(20)
    assert is_joining(device)
    swarm.network.heal()
    wait_until(swarm, lambda: not is_joining(device))
    assert device.call(lambda core, _: core.get_join_receipt()).adopted_tensors["w"][0] > 1.9


@for_each_mixing
def test_a_stale_seed_refers_a_new_peer_to_the_peers_that_it_cannot_reach(mixing):
    swarm = create_swarm("abc", mixing=mixing)
    for name in "bc":
        swarm.network.set_pair_blocked("a", name)
    swarm.run_rounds(6)
    submit_update(swarm, "b", 3.0)
    swarm.run_rounds(45)
    device = add_peer(swarm, "new", 7.0, seeds=["a"], adopt=True)
    wait_until(swarm, lambda: not is_joining(device))
    assert device.call(lambda core, _: core.get_join_receipt()).adopted_tensors["w"][0] > 1.9


@for_each_mixing
@pytest.mark.parametrize(("is_suspended", "max_rounds"), [(True, 6), (False, 30)])
def test_a_new_peer_adopts_from_a_seed_whose_partners_have_suspended_or_departed(mixing, is_suspended, max_rounds):
    swarm = create_swarm("ab", mixing=mixing, departure_timeout_s=600.0)
    complete_handover(swarm, "b", is_permanent=False) if is_suspended else swarm.destroy_disk("b")
    swarm.run_rounds(40)
    device = add_peer(swarm, "new", 7.0, seeds=["a"], adopt=True)
    wait_until(swarm, lambda: not is_joining(device), max_rounds)
    assert_converges_to(swarm, 1.0, ["a", "new"])


@for_each_mixing
@pytest.mark.parametrize(("absent_names", "can_adopt"), [("c", True), ("cde", False)])
def test_a_seed_whose_last_partner_has_suspended_serves_its_estimate_if_it_has_most_weight(
    mixing, absent_names, can_adopt
):
    swarm = create_swarm("ab" + absent_names, mixing=mixing)
    swarm.network.set_partition(list(absent_names))
    swarm.run_rounds(10)
    complete_handover(swarm, "b", is_permanent=False)
    swarm.run_rounds(40)
    device = add_peer(swarm, "new", 7.0, seeds=["a"], adopt=True)
    swarm.run_rounds(20)
    assert is_joining(device) != can_adopt


@for_each_mixing
def test_a_new_public_peer_adopts_the_newest_estimate_of_stale_phones_that_cannot_mix_without_it(mixing):
    swarm = create_swarm("a", mixing=mixing)
    for name in "xyz":
        add_peer(swarm, name, is_dial_only=True, nat_kind="symmetric")
    assert_converges_to(swarm, 1.0)
    complete_handover(swarm, "x", is_permanent=False)
    submit_update(swarm, "y", 4.0)
    assert_converges_to(swarm, 2.0, list("ayz"))
    swarm.destroy_disk("a")
    swarm.devices["x"].start()
    swarm.run_rounds(45)
    swarm.hosts["a"] = replace(swarm.hosts["a"], seeds=("x:7400",))
    device = add_peer(swarm, "a", 7.0, adopt=True)
    wait_until(swarm, lambda: not is_joining(device))
    assert device.call(lambda core, _: core.get_join_receipt()).adopted_tensors["w"][0] == pytest.approx(2, abs=1e-2)


@for_each_mixing
def test_a_new_peer_adopts_a_stale_estimate_only_after_the_departure_timeout_of_the_only_other_phone(mixing):
    swarm = create_swarm("ab", mixing=mixing, departure_timeout_s=1000.0)
    swarm.destroy_disk("b")
    restart_peer(swarm, "a")
    swarm.run_rounds(45)
    device = add_peer(swarm, "new", 7.0, seeds=["a"], adopt=True)
    assert not swarm.run_rounds(40, lambda: not is_joining(device))
    wait_until(swarm, lambda: not is_joining(device), 20)


@pytest.mark.parametrize(
    ("mixing", "spare_names", "delay_rounds"),
    [
        ("auto", "x", 0),
        ("auto", "x", 20),
        ("auto", "xy", 0),
        ("auto", "xy", 20),
        ("pairs", "x", 0),
        ("pairs", "xy", 20),
    ],
)
def test_a_stale_seed_of_negligible_weight_does_not_replace_the_model_of_resumed_phones(
    mixing, spare_names, delay_rounds
):
    swarm = create_swarm("abc", mixing=mixing)
    for name in spare_names:
        add_peer(swarm, name, weight=1e-6)
    assert_converges_to(swarm, 1.0)
    for name in spare_names:
        swarm.devices[name].stop()
    submit_update(swarm, "b", 3.0)
    swarm.run_rounds(45)
    for name in "bc":
        complete_handover(swarm, name, is_permanent=False)
    swarm.devices["a"].stop()
    for names, round_count in ((spare_names, delay_rounds), ("bc", 45)):
        for name in names:
            swarm.devices[name].start()
        swarm.run_rounds(round_count)
    assert read_value(swarm, "b") == pytest.approx(2.0, rel=1e-3)
    swarm.devices["a"].start()
    assert_converges_to(swarm, 2.0)


@for_each_mixing
@pytest.mark.parametrize(
    ("new_values", "delay_rounds"), [([1.0], 0), ([1.0, 1.0], 0), ([1.0, 1.0], 20), ([1.0, -5.0], 20)]
)
def test_new_seeds_of_negligible_weight_do_not_replace_the_model_of_resumed_phones(mixing, new_values, delay_rounds):
    swarm = create_swarm("abc", mixing=mixing)
    train_peers(swarm, "abc", 2.0)
    for name in "bc":
        complete_handover(swarm, name, is_permanent=False)
    swarm.devices["a"].stop()
    for name in "bc":
        swarm.devices[name].start()
    swarm.run_rounds(delay_rounds)
    for name, value in zip("xy", new_values, strict=False):
        add_peer(swarm, name, value, weight=1e-6, seeds=["b", "x"])
    swarm.run_rounds(25)
    assert [read_value(swarm, name) for name in "bcx"] == pytest.approx([2.0] * 3, rel=1e-3)
    swarm.devices["a"].start()
    assert_converges_to(swarm, 2.0)


def restore_while_suspended(swarm, name):
    """Roll the disk of `name` back to a backup."""
    complete_handover(swarm, name, is_permanent=False)
    backup = swarm.take_backup(name)
    swarm.devices[name].start()
    swarm.run_rounds(6)
    complete_handover(swarm, name, is_permanent=False)
    device = swarm.restore_backup(backup, name)
    device.start()
    wait_until(swarm, lambda: device.get_status().rollback_count == 1)
    swarm.run_rounds(8)


def create_staggered_swarm(mixing, seed=0):
    """Return a swarm whose seed a has stopped. b and c have suspended at w = 1, d at 4, and e at 10."""
    swarm = create_swarm("abcde", mixing=mixing, seed=seed)
    for names, value in (("bc", 15.0), ("d", 30.0)):
        for name in names:
            complete_handover(swarm, name, is_permanent=False)
        submit_update(swarm, "e", value)
        swarm.run_rounds(20)
    complete_handover(swarm, "e", is_permanent=False)
    swarm.devices["a"].stop()
    return swarm


@for_each_mixing
def test_phones_with_a_new_seed_continue_from_the_model_with_more_training(mixing):
    swarm = create_staggered_swarm(mixing)
    for name in "bc":
        swarm.devices[name].start()
    submit_update(swarm, "b", 0.4)
    swarm.run_rounds(20)
    add_peer(swarm, "x", seeds=["b"], adopt=True, weight=1e-3)
    swarm.run_rounds(10)
    swarm.devices["e"].start()
    swarm.run_rounds(10)
    # x has adopted an earlier estimate, with too little weight to show.
    assert_converges_to(swarm, 10.08, list("bcex"))


@for_each_mixing
def test_an_update_from_the_outage_counts_once_when_the_other_phones_return(mixing):
    swarm = create_staggered_swarm(mixing)
    for name in "bc":
        swarm.devices[name].start()
    submit_update(swarm, "b", 60.0)
    swarm.run_rounds(25)
    for name in "de":
        swarm.devices[name].start()
    swarm.run_rounds(20)
    assert [read_value(swarm, name) for name in "bcde"] == pytest.approx([22.0] * 4, rel=1e-3)


@for_each_mixing
@pytest.mark.parametrize("idle_rounds", [0, 40])
def test_a_light_seed_keeps_inherited_training_when_a_phone_with_one_published_update_returns(mixing, idle_rounds):
    swarm = create_staggered_swarm(mixing)
    for name in "bc":
        swarm.devices[name].start()
    swarm.run_rounds(15)
    for _ in range(10):
        submit_update(swarm, "b", 6.0)
        swarm.run_rounds(3)
    add_peer(swarm, "x", seeds=["b", "d"], adopt=True, weight=1e-3)
    swarm.run_rounds(10)
    for name in "bc":
        complete_handover(swarm, name, is_permanent=False)
    swarm.run_rounds(idle_rounds)
    swarm.devices["d"].start()
    swarm.run_rounds(35)
    assert [read_value(swarm, name) for name in "dx"] == pytest.approx([16.0] * 2, rel=1e-3)


@for_each_mixing
def test_new_light_seeds_take_the_model_of_a_phone_with_a_restored_disk(mixing):
    swarm = create_swarm("a", mixing=mixing)
    swarm.add_host("x", [])
    add_peer(swarm, "b", seeds=["a", "x"])
    assert_converges_to(swarm, 1.0)
    restore_while_suspended(swarm, "b")
    train_peers(swarm, "ab", 2.0)
    swarm.run_rounds(5)
    complete_handover(swarm, "b", is_permanent=False)
    swarm.devices["a"].stop()
    for name in "xy":
        add_peer(swarm, name, weight=1e-6, seeds=["x"])
    swarm.run_rounds(10)
    swarm.devices["b"].start()
    swarm.run_rounds(30)
    assert [read_value(swarm, name) for name in "bxy"] == pytest.approx([2.0] * 3, rel=1e-3)


@pytest.mark.parametrize(("seed", "update_value"), [(1, 0.4), (0, 60.0)])
def test_resumed_phones_keep_the_updates_of_both_sets(seed, update_value):
    swarm = create_swarm("abcde", seed=seed)
    for name in "bc":
        complete_handover(swarm, name, is_permanent=False)
    submit_update(swarm, "d", 45.0)
    swarm.run_rounds(45)
    for name in "de":
        complete_handover(swarm, name, is_permanent=False)
    swarm.devices["a"].stop()
    for name in "bc":
        swarm.devices[name].start()
    submit_update(swarm, "b", update_value)
    swarm.run_rounds(20)
    for name in "de":
        swarm.devices[name].start()
    assert_converges_to(swarm, 10 + update_value / 5)
    swarm.devices["a"].start()
    assert_converges_to(swarm, 10 + update_value / 5)


def test_a_copied_estimate_is_not_replaced_by_one_with_less_training():
    swarm = create_staggered_swarm("auto")
    for name in "bce":
        swarm.devices[name].start()
    wait_until(swarm, lambda: min(read_value(swarm, name) for name in "bc") > 9.9)
    swarm.devices["e"].stop()
    submit_update(swarm, "b", 0.4)
    swarm.run_rounds(20)
    swarm.devices["d"].start()
    assert_converges_to(swarm, 10.08)


@pytest.mark.parametrize(("seed", "has_new_seed"), [(0, False), (0, True), (5, True)])
def test_resumed_phones_in_pairs_continue_from_the_model_with_more_training(seed, has_new_seed):
    swarm = create_staggered_swarm("pairs", seed)
    for name in "bcd":
        swarm.devices[name].start()
    submit_update(swarm, "b", 0.6)
    swarm.run_rounds(25)
    if has_new_seed:
        add_peer(swarm, "x", seeds=["b"], adopt=True, weight=1e-3)
        swarm.run_rounds(10)
    swarm.devices["e"].start()
    swarm.run_rounds(25)
    assert [read_value(swarm, name) for name in "bcde"] == pytest.approx([10.12] * 4, rel=1e-3)
    swarm.devices["a"].start()
    swarm.run_rounds(10)
    assert all(device.get_status().is_current for device in swarm.devices.values())
    assert [read_value(swarm, name) for name in "abcde"] == pytest.approx([10.12] * 5, rel=1e-3)


@pytest.mark.parametrize(("as_step", "expected_value"), [(True, 16.0), (False, 4.0)])
def test_outdated_seeds_do_not_replace_the_model_of_phones_whose_last_partner_is_destroyed(as_step, expected_value):
    swarm = create_swarm("abcde")
    for name in "bc":
        swarm.devices[name].stop()
    swarm.run_rounds(5)
    submit_update(swarm, "d", 15.0, as_step=as_step)
    swarm.run_rounds(40)
    for name in "de":
        complete_handover(swarm, name, is_permanent=False)
    swarm.destroy_disk("a")
    for name in "bcde":
        swarm.devices[name].start()
        swarm.run_rounds(8)
    assert read_value(swarm, "d") == pytest.approx(expected_value, rel=1e-3)
    assert_converges_to(swarm, expected_value)
