"""A peer that was off, asleep or cut off is not current, and its old state does not replace newer state."""

from dataclasses import replace

import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from tests.protocol.faults import assert_stays_within
from tests.protocol.scenarios import (
    MANY_NAMES,
    for_each_upload_mode,
)
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    restart_peer,
    submit_update,
    wait_for_delivery,
    wait_until,
)


@pytest.mark.parametrize("wall_error_s", [0.0, -86400.0])
@pytest.mark.parametrize("mode", ["suspend", "stop", "old_disk"])
def test_a_peer_that_restarts_offline_is_not_current(mode, wall_error_s):
    swarm = create_swarm("abc", staleness_limit_rounds=6)
    phone = add_peer(swarm, "phone", is_dial_only=True)
    wait_for_convergence(swarm)
    backup = swarm.take_backup("phone")
    if mode == "suspend":
        complete_handover(swarm, "phone", is_permanent=False)
    phone.stop()
    submit_update(swarm, "a", 36.0)
    swarm.run_rounds(15)
    if mode == "old_disk":
        phone = swarm.restore_backup(backup, "phone")
    swarm.network.set_offline("phone", True)
    phone.start(wall_error_s=wall_error_s)
    assert not swarm.run_rounds(10, lambda: phone.get_estimate().is_current)
    swarm.network.heal()
    assert_converges_to(swarm, 10.0)


@pytest.mark.parametrize("keeps_network", [False, True], ids=["sleep", "pause"])
@pytest.mark.parametrize("name", "abc")
def test_a_device_that_wakes_serves_no_old_estimate_and_refuses_an_old_base(name, keeps_network):
    swarm = create_swarm("abc", staleness_limit_rounds=10)
    phone = swarm.devices[name]
    assert phone.get_estimate().is_current
    phone.pause()
    swarm.network.set_offline(name, not keeps_network)
    swarm.run_rounds(2)
    submit_update(swarm, "a" if name != "a" else "b", 297.0)
    swarm.run_rounds(38)
    swarm.network.heal()
    phone.resume()
    assert submit_update(swarm, name, 1.0, has_base=True) is None
    for _ in range(100):
        estimate = phone.get_estimate()
        assert not estimate.is_current or estimate.tensors["w"][0] > 99.9
        swarm.run_rounds(0.05)
    assert_converges_to(swarm, 100.0)


@pytest.mark.parametrize(
    ("running_rounds", "is_power_lost"),
    [
        (0.05, False),
        (0.05, True),
        (5, False),
        (5, True),
    ],
)
def test_a_stale_peer_is_marked_and_pulls_nothing_back(running_rounds, is_power_lost):
    swarm = create_swarm("abc", staleness_limit_rounds=6)
    stale = add_peer(swarm, "stale", weight=3.0, slowdown=2.0)
    wait_until(swarm, lambda: stale.node.core.phase == "active" and stale.get_estimate().is_current)
    swarm.run_rounds(running_rounds)
    stale.stop(is_power_lost=is_power_lost)
    swarm.run_rounds(2)
    submit_update(swarm, "a", 30.0)
    swarm.run_rounds(12)
    stale.start()
    assert not stale.get_status().is_current
    assert stale.get_status().is_stale or running_rounds < 1
    assert_stays_within(swarm, 6.0, 6.0, 12)
    assert_converges_to(swarm, 6.0)


def test_updates_saved_offline_count_once_each():
    swarm = create_swarm("abcd", staleness_limit_rounds=6)
    complete_handover(swarm, "d", is_permanent=False)
    swarm.network.set_offline("d", True)
    swarm.devices["d"].start()
    for _ in range(12):
        assert submit_update(swarm, "d", 1.0)
        swarm.run_rounds(1)
    swarm.network.heal()
    assert_converges_to(swarm, 4.0)


@pytest.mark.parametrize("is_permanent", [False, True], ids=["suspend", "leave"])
@pytest.mark.parametrize("has_update", [False, True])
@pytest.mark.parametrize("timeout_rounds", [20, 3])
def test_a_stale_peer_in_a_handover_pulls_nothing_back(timeout_rounds, has_update, is_permanent):
    swarm = create_swarm("abc", staleness_limit_rounds=6)
    stale = add_peer(swarm, "stale", weight=3.0, is_dial_only=True)
    wait_for_convergence(swarm)
    stale.stop()
    swarm.run_rounds(4)
    submit_update(swarm, "a", 3.0)
    swarm.run_rounds(10)
    stale.start()
    if has_update:
        submit_update(swarm, "stale", 0.0)
    swarm.run_rounds(1)
    stale.hand_over(timeout_rounds * swarm.period_s, is_permanent=is_permanent)
    assert_stays_within(swarm, 1.5, 1.5, 12)
    assert swarm.devices["a"].get_estimate().is_current
    assert stale.node is None
    assert_converges_to(swarm, 1.5, "abc")


@pytest.mark.parametrize("seed", range(6, 12))
def test_stale_peers_on_full_links_make_no_update_negative(seed):
    swarm = create_swarm("abcd", stripe_count=1, seed=seed, staleness_limit_rounds=6, round_period_s=0.5)
    for name in "xyz":
        add_peer(swarm, name, weight=20.0)
    wait_for_convergence(swarm)
    for name in "xyzcd":
        swarm.devices[name].stop(is_power_lost=True)
    swarm.run_rounds(12)
    submit_update(swarm, "a", 64.0)
    swarm.run_rounds(14)
    # A copy of the model takes half a round.
    links = swarm.network.links
    swarm.network.links = replace(links, model_scale=links.bytes_per_s * swarm.period_s / (16 * swarm.schema.size))
    for name in "xyzcd":
        swarm.devices[name].start()
    assert_converges_to(swarm, 2.0)


def test_stale_peers_that_return_together_pull_nothing_back():
    fresh_names, stale_names = "abcdefghi", "jklmnopqr"
    swarm = create_swarm(fresh_names + stale_names, staleness_limit_rounds=12)
    for name in stale_names:
        swarm.devices[name].stop()
    swarm.run_rounds(4)
    submit_update(swarm, "a", 9.0)
    swarm.run_rounds(16)
    for name in stale_names:
        swarm.devices[name].start()
    for _ in range(16):
        assert swarm.devices["a"].get_estimate().is_current
        assert_stays_within(swarm, 1.5, 1.5, 1)
    assert_converges_to(swarm, 1.5)


@pytest.mark.parametrize(("wall_error_s", "is_stale"), [(0.0, False), (-5.0, False), (-3600.0, True)])
def test_a_wall_clock_that_has_gone_back_by_over_a_round_makes_the_saved_estimate_stale(wall_error_s, is_stale):
    swarm = create_swarm("abc")
    restart_peer(swarm, "c", wall_error_s=wall_error_s)
    assert swarm.devices["c"].get_status().is_stale == is_stale
    assert_converges_to(swarm, 1.0)


@for_each_upload_mode
@pytest.mark.parametrize("kind", ["upload", "sum", "block"])
def test_an_upload_counts_once_although_every_peer_was_off_and_had_its_wall_clock_set_back(kind, upload_mode):
    swarm = create_swarm(
        MANY_NAMES if kind == "sum" else "abcd",
        size=400,
        staleness_limit_rounds=6,
        min_aggregation_count=3,
        upload_mode=upload_mode,
    )
    for name in swarm.devices:
        submit_update(swarm, name, 2.0)
    wait_for_delivery(swarm, kind, is_lost=True)
    for device in swarm.devices.values():
        device.stop()
    swarm.run_rounds(12)
    for device in swarm.devices.values():
        device.start(wall_error_s=-3600.0)
    assert all(device.get_status().is_stale for device in swarm.devices.values())
    assert_converges_to(swarm, 3.0)


def test_a_peer_that_was_killed_in_a_suspend_pulls_nothing_back():
    swarm = create_swarm("abc")
    swarm.devices["a"].hand_over(60.0, is_permanent=False)
    swarm.devices["a"].stop()
    swarm.run_rounds(4)
    submit_update(swarm, "b", 6.0)
    swarm.run_rounds(40)
    swarm.devices["a"].start()
    assert_stays_within(swarm, 3.0, 3.0, 16)
    assert_converges_to(swarm, 3.0)


@pytest.mark.parametrize(("age_rounds", "is_published"), [(0, True), (13, False)])
def test_a_step_that_many_blocks_have_passed_is_dropped_only_if_it_is_old_too(age_rounds, is_published):
    swarm = create_swarm("abc", staleness_limit_rounds=12)
    submit_update(swarm, "a", 1.0, as_step=True)
    wait_for_convergence(swarm)
    swarm.devices["c"].stop()
    for _ in range(20):
        submit_update(swarm, "a", 1.0, as_step=True)
        swarm.run_rounds(1.5)
    swarm.network.set_offline("c", True)
    swarm.devices["c"].start()
    receipt = submit_update(swarm, "c", 1.0, as_step=True)
    swarm.run_rounds(age_rounds)
    swarm.network.heal()
    wait_for_convergence(swarm)
    assert bool(swarm.devices["c"].get_receipt(receipt.update_id).scale) == is_published
