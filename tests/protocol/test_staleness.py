"""A peer that was off, asleep or cut off is not current, and its old state does not replace newer state."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.ledger.shares import Correction
from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    get_protocol,
    list_owners,
    submit_update,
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
    phone.node.is_paused = True
    swarm.network.set_offline(name, not keeps_network)
    swarm.run_rounds(2)
    submit_update(swarm, "a" if name != "a" else "b", 297.0)
    swarm.run_rounds(38)
    swarm.network.heal()
    phone.node.resume()
    assert submit_update(swarm, name, 1.0, has_base=True) is None
    for _ in range(100):
        estimate = phone.get_estimate()
        assert not estimate.is_current or estimate.tensors["w"][0] > 75
        swarm.run_rounds(0.05)
    assert_converges_to(swarm, 100.0)


@pytest.mark.parametrize("is_power_lost", [False, True])
def test_a_peer_that_stops_right_after_its_first_mix_is_limited_when_it_returns(is_power_lost):
    swarm = create_swarm("abc", staleness_limit_rounds=6)
    stale = add_peer(swarm, "stale", weight=3.0, slowdown=2.0)
    wait_until(swarm, lambda: stale.node.core.phase == "active" and stale.get_estimate().is_current)
    swarm.run_rounds(0.05)
    stale.stop(is_power_lost=is_power_lost)
    swarm.run_rounds(2)
    submit_update(swarm, "a", 30.0)
    swarm.run_rounds(12)
    stale.start()
    values = []
    for _ in range(12):
        values.append(swarm.devices["a"].get_estimate().tensors["w"][0])
        swarm.run_rounds(1)
    assert np.diff(values).min() > -2
    assert_converges_to(swarm, 6.0)


def test_a_stale_peer_is_limited_visibly_and_its_mass_still_counts():
    swarm = create_swarm("abc", staleness_limit_rounds=6)
    stale = add_peer(swarm, "stale", weight=3.0)
    wait_for_convergence(swarm)
    stale.stop()
    swarm.run_rounds(2)
    submit_update(swarm, "a", 30.0)
    swarm.run_rounds(12)
    stale.start()
    assert stale.get_status().is_stale
    values = [swarm.devices["a"].get_estimate().tensors["w"][0]]
    for _ in range(12):
        swarm.run_rounds(1)
        values.append(swarm.devices["a"].get_estimate().tensors["w"][0])
        # Without a limit, the estimate would fall from 11 to 6 in one round.
        assert values[-2] - values[-1] < 2
    assert values[0] == pytest.approx(11)
    assert stale.get_status().counters["stale_shares_limited"] > 0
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
@pytest.mark.parametrize(
    "timeout_rounds", [20, pytest.param(3, marks=pytest.mark.xfail(reason="W181", strict=True, raises=AssertionError))]
)
def test_a_stale_peer_in_a_handover_enters_at_the_limited_rate(timeout_rounds, has_update, is_permanent):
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
    values = []
    for _ in range(12):
        values.append(swarm.devices["a"].get_estimate().tensors["w"].min())
        swarm.run_rounds(1)
    assert stale.node is None
    assert_converges_to(swarm, 1.5, "abc")
    assert np.diff(values).min() > -0.15


@pytest.mark.parametrize("seed", range(6, 12))
def test_stale_peers_whose_group_splits_make_no_update_negative(seed):
    swarm = create_swarm("abcd", stripe_count=1, seed=seed, group_size=3, staleness_limit_rounds=6, round_period_s=0.5)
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


def test_an_agreement_with_the_last_partner_does_not_count_as_spreading_late_mass():
    swarm = create_swarm("abcdefghi", stripe_count=1, group_size=3)
    swarm.run_rounds(10)
    name, *others = list_owners(swarm)
    mixer = get_protocol(swarm, name).mixer

    def record_average(partner_name, *, was_equal):
        partner, summary = swarm.devices[partner_name].state.own_contact, mixer._late_mass.summarize_mean(0)
        mixer.gossip._record_average(0, partner, summary, summary, was_equal=was_equal)
        return mixer._late_mass.summarize_mean(0).crossed_weight

    def run_exchanges(core, now):
        mixer._late_mass.add_to_sum(0, Correction(late_weight=1.0), None)
        spread_weight = record_average(others[0], was_equal=False)
        return spread_weight, record_average(others[0], was_equal=True), record_average(others[1], was_equal=True)

    spread_weight, repeated_weight, final_weight = swarm.devices[name].call(run_exchanges)
    assert spread_weight == repeated_weight > final_weight == 0
