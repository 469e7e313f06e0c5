"""Literal push-sum, which `mixing="pairs"` selects."""

import numpy as np
import pytest

from pushsum.pairs.share import PAYLOAD_COUNT
from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages.pairs import PairHalves
from tests.protocol.faults import assert_stays_within, get_value, is_published, record_messages, wait_for_phase
from tests.protocol.scenarios import UnmarkedWorkload, install_settings
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    submit_update,
    sum_counter,
    wait_until,
)


def create_pairs(names, **options):
    return create_swarm(names, mixing="pairs", **options)


def test_every_peer_sends_half_of_its_share_to_random_peers():
    swarm = create_pairs("abcdefgh", size=3000, stripe_count=1)
    sent = record_messages(swarm)
    for name in swarm.devices:
        swarm.submit_update(name)
    wait_for_convergence(swarm)
    halves = [
        (sender, receiver, np.frombuffer(message.content.payloads[PAYLOAD_COUNT - 2].data))
        for sender, receiver, phase, message in sent
        if phase == "sum" and isinstance(find_body(message), PairHalves)
    ]
    assert halves[0][2].tolist() == [0.5]
    assert {sender for sender, _, _ in halves} == set("abcdefgh")
    assert len({receiver for sender, receiver, _ in halves if sender == "a"}) >= 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="halves are coded on the fine grid of their authors")
def test_a_half_costs_under_six_bits_a_value():
    swarm = create_pairs("abcd", size=20_000, stripe_count=1)
    for name in swarm.devices:
        swarm.submit_update(name)
    wait_for_convergence(swarm)
    byte_count = sum(host.counters["sum_bytes"] for host in swarm.network.hosts.values())
    assert 0 < 8 * byte_count / sum_counter(swarm, "halves_sent") / 20_000 < 6


def test_an_outlier_among_small_values_arrives_whole():
    swarm = create_pairs("ab", size=3000)
    update = {name: np.zeros_like(values) for name, values in swarm.workload.get_model(0).items()}
    update["w"] += 0.01 * np.random.default_rng(0).standard_normal(3000)
    update["w"][7] = 1
    swarm.submit_update("a", update)
    wait_for_convergence(swarm)
    assert swarm.devices["b"].get_estimate().tensors["w"][7] == pytest.approx(1.5, abs=0.02)


@pytest.mark.parametrize("is_suspended", [False, True])
def test_survivors_keep_the_average_when_99_percent_of_the_weight_is_killed(is_suspended):
    swarm = create_pairs("", size=3000)
    for name, weight in {"a": 1, "b": 1, "c": 200, "d": 200}.items():
        add_peer(swarm, name, None, weight=weight)
    wait_for_convergence(swarm)
    if is_suspended:
        complete_handover(swarm, "c", is_permanent=False)
    expected = swarm.devices["a"].get_estimate().tensors["w"]
    swarm.devices["d"].stop(is_power_lost=True)
    if is_suspended:
        swarm.devices["c"].start()
    else:
        swarm.devices["c"].stop(is_power_lost=True)
    swarm.run_rounds(80)
    for device in swarm.list_running():
        estimate = device.get_estimate()
        assert estimate.is_current
        assert np.linalg.norm(estimate.tensors["w"] - expected) < 1e-3 * np.linalg.norm(expected)


@pytest.mark.parametrize("is_permanent", [False, True])
def test_a_handover_passes_on_an_unmixed_update(is_permanent):
    swarm = create_pairs("abcd")
    submit_update(swarm, "b", 8.0)
    complete_handover(swarm, "b", is_permanent=is_permanent)
    assert_converges_to(swarm, 3.0, "acd")


def test_many_returning_peers_do_not_move_the_estimate_of_their_only_public_peer():
    swarm = create_pairs("a")
    phones = [add_peer(swarm, f"phone{index}", is_dial_only=True) for index in range(16)]
    wait_for_convergence(swarm)
    for phone in phones:
        complete_handover(swarm, phone.name, is_permanent=False)
    for phone in phones:
        phone.start()
    assert_stays_within(swarm, 1.0, 1.0, 10)
    assert_converges_to(swarm, 1.0)


def test_a_stale_peer_takes_the_current_estimate_and_pulls_nothing_back():
    swarm = create_pairs("abc", staleness_limit_rounds=6)
    swarm.devices["c"].stop(is_power_lost=False)
    submit_update(swarm, "a", 12.0)
    swarm.run_rounds(15)
    swarm.devices["c"].start()
    assert swarm.devices["c"].get_status().is_stale
    wait_until(swarm, lambda: swarm.devices["c"].get_status().is_current)
    assert [get_value(swarm, name) for name in "abc"] == pytest.approx([5.0] * 3, rel=1e-3)
    assert_converges_to(swarm, 5.0)


def test_a_half_that_is_lost_before_a_long_partition_counts_once():
    swarm = create_pairs("ab", staleness_limit_rounds=6)
    submit_update(swarm, "a", 4.0)
    wait_for_phase(swarm, "sum", is_lost=True)
    swarm.run_rounds(0.02)
    swarm.network.set_partition("a")
    swarm.run_rounds(15)
    swarm.network.heal()
    assert_stays_within(swarm, 1.0, 3.0, 10)
    assert_converges_to(swarm, 3.0)


def test_the_steps_of_all_peers_move_the_average_by_their_mean():
    swarm = create_pairs("abcd")
    for name, value in zip("abcd", (1.0, 2.0, 3.0, 6.0), strict=True):
        submit_update(swarm, name, value, as_step=True)
    assert_converges_to(swarm, 4.0)


def test_an_update_is_mixed_only_after_an_exchange():
    swarm = create_pairs("ab")
    device = swarm.devices["a"]
    swarm.network.set_partition("a")
    receipt = submit_update(swarm, "a", 4.0)
    assert not swarm.run_rounds(5, lambda: is_published(device, receipt))
    swarm.network.heal()
    wait_until(swarm, lambda: is_published(device, receipt), 20)
    assert get_value(swarm, "a") == pytest.approx(3.0, rel=1e-3)


@pytest.mark.parametrize("nat_kind", ["home", "symmetric"])
def test_slow_peers_behind_nat_converge(nat_kind):
    swarm = create_pairs("ab")
    for index in range(14):
        add_peer(swarm, f"phone{index}", 9.0, nat_kind=nat_kind, slowdown=10 if index < 3 else 1)
    assert_converges_to(swarm, 8.0)


def test_signed_settings_switch_between_the_modes_while_updates_are_unmixed():
    swarm = create_pairs("abcd", size=3000)
    for version, mixing in enumerate(["auto", "pairs", "auto", "pairs"], 1):
        for name in swarm.devices:
            submit_update(swarm, name, 1.0)
            install_settings(swarm, name, version, mixing=mixing)
            swarm.run_rounds(0.7)
        wait_for_convergence(swarm)
        half_count = sum_counter(swarm, "halves_sent")
        submit_update(swarm, "a", 4.0)
        assert_converges_to(swarm, 1.0 + 2 * version)
        assert (sum_counter(swarm, "halves_sent") > half_count) == (mixing == "pairs")


@pytest.mark.parametrize("seed", range(8))
def test_a_heavy_adopter_does_not_make_a_magnified_update_permanent(seed):
    swarm = create_pairs("abcdefghi", workload=UnmarkedWorkload(seed))
    add_peer(swarm, "heavy", weight=100.0)
    swarm.run_rounds(12)
    receipt = submit_update(swarm, "heavy", 1.0)
    add_peer(swarm, "new", weight=100.0, adopt=True, seeds=["heavy"])
    wait_until(swarm, lambda: is_published(swarm.devices["heavy"], receipt))
    assert get_value(swarm, "heavy") > 1 + 100 / 209 - 2e-3
    wait_for_convergence(swarm)
    assert 1 + 100 / 209 - 2e-3 < get_value(swarm, "a") < 1 + 100 / 109 + 2e-3
