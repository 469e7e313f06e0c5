"""Literal push-sum, which `mixing="pairs"` selects."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.ledger.shares import WeightShare
from pushsum.ledger.weights import to_float
from pushsum.settings import SwarmSettings
from pushsum.testing.simulator.marked_workload import MarkedWorkload
from pushsum.testing.simulator.network import format_address
from pushsum.testing.simulator.swarm_checks import complete_handover, start_stability_check, wait_for_convergence
from pushsum.wire.messages import Delivery, PairOffer
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    get_protocol,
    submit_update,
    sum_counter,
    wait_until,
)
from tests.storage.simulated_swarm import SimulatedSwarm
from tests.storage.support import FIXTURE_DIRECTORY, audit_disks, load_archive


def create_pairs(names, **options):
    return create_swarm(names, mixing="pairs", **options)


def read_mean(swarm, name):
    return swarm.devices[name].get_estimate().tensors["w"].mean()


def test_a_peer_sends_half_of_its_weight_to_random_peers_and_serves_mass_over_weight():
    swarm, offered_weights, pushes = create_pairs("abcdefgh", size=3000), {}, []

    def record_push(sender, receiver, message):
        if isinstance(message, PairOffer):
            offered_weights[sender, receiver] = message.summary.weight
        elif isinstance(message, Delivery) and message.residues:
            (share,) = message.shares
            assert isinstance(share, WeightShare)
            pushes.append((sender, receiver, offered_weights.get((sender, receiver), 0) // 2 == share.weight))
        return message

    swarm.network.intercept = record_push
    swarm.submit_update("a")
    for _ in range(60):
        swarm.run_rounds(0.1)
        for state in (device.state for device in swarm.devices.values()):
            expected = state.compute_mass() / to_float(state.holding.weight)
            np.testing.assert_allclose(state.holding.estimate, expected, atol=1e-12)
    assert {sender for sender, _, is_half in pushes if is_half} == set("abcdefgh")
    assert len({receiver for sender, receiver, _ in pushes if sender == "a"}) >= 4


def test_a_share_costs_under_six_bits_a_value():
    swarm = create_pairs("abcd", size=20_000)
    for name in swarm.devices:
        swarm.submit_update(name)
    wait_for_convergence(swarm)
    assert 0 < 8 * sum_counter(swarm, "payload_bytes_sent") < 6 * 20_000 * sum_counter(swarm, "gossip_exchanges")


def test_residues_that_decode_to_other_values_are_replaced_by_a_copy():
    swarm = create_pairs("ab", workload=MarkedWorkload({"w": 3000}, "float64", 1, 0))
    initial_value = swarm.devices["b"].get_estimate().tensors["w"][7]
    update = {name: np.zeros_like(values) for name, values in swarm.workload.get_model(0).items()}
    update["w"] += 0.01 * np.random.default_rng(0).standard_normal(3000)
    update["w"][7] = 1
    swarm.submit_update("a", update)
    wait_for_convergence(swarm)
    assert sum_counter(swarm, "handover_bytes_sent") > 0
    assert swarm.devices["b"].get_estimate().tensors["w"][7] == pytest.approx(initial_value + 0.5, abs=0.02)


@pytest.mark.parametrize("is_suspended", [False, True])
def test_survivors_keep_the_average_when_99_percent_of_the_weight_is_killed(is_suspended):
    swarm = create_pairs("", size=3000)
    for name, weight in {"a": 1, "b": 1, "c": 200, "d": 200}.items():
        add_peer(swarm, name, None, weight=weight)
    wait_for_convergence(swarm)
    assert start_stability_check(swarm)
    if is_suspended:
        complete_handover(swarm, "c", is_permanent=False)
    # Push-sum evens out weight, so the test moves it to the victim.
    for name in "ab":
        state, node = swarm.devices[name].state, get_protocol(swarm, name)
        digests = tuple(map(state.holding.get_digest, state.stripes))
        share = WeightShare(state.holding.weight * 199 // 200, digests, {})
        node.transfers.commit(swarm.devices["d"].state.own_contact, share)
    expected = swarm.devices["a"].get_estimate().tensors["w"]
    swarm.devices["d"].stop(is_power_lost=True)
    if is_suspended:
        swarm.devices["c"].start()
    else:
        swarm.devices["c"].stop(is_power_lost=True)
    swarm.run_rounds(80)
    for name in "abc" if is_suspended else "ab":
        estimate = swarm.devices[name].get_estimate()
        assert estimate.is_current
        assert np.linalg.norm(estimate.tensors["w"] - expected) < 1e-3 * np.linalg.norm(expected)


@pytest.mark.parametrize("is_permanent", [False, True])
def test_a_handover_passes_on_an_unmixed_update(is_permanent):
    swarm = create_pairs("abcd")
    submit_update(swarm, "b", 8.0)
    complete_handover(swarm, "b", is_permanent=is_permanent)
    assert_converges_to(swarm, 3.0, "acd")


def test_many_returning_peers_do_not_drain_their_only_public_peer():
    swarm = create_pairs("a")
    phones = [add_peer(swarm, f"phone{index}", is_dial_only=True) for index in range(16)]
    wait_for_convergence(swarm)
    for phone in phones:
        complete_handover(swarm, phone.name, is_permanent=False)
    for phone in phones:
        phone.start()
    # Answers and its own offer can divide its weight by 32 in each of the two rounds before weight comes back.
    assert not swarm.run_rounds(10, lambda: to_float(swarm.devices["a"].state.holding.weight) < 17 / 32**2)
    assert_converges_to(swarm, 1.0)


def test_a_stale_peer_takes_the_current_estimate_before_its_own_mass_counts():
    swarm = create_pairs("abc", staleness_limit_rounds=6)
    swarm.devices["c"].stop(is_power_lost=False)
    submit_update(swarm, "a", 12.0)
    swarm.run_rounds(15)
    swarm.devices["c"].start()
    wait_until(swarm, lambda: swarm.devices["c"].get_status().is_current)
    assert [read_mean(swarm, name) for name in "abc"] == pytest.approx([7.0] * 3, rel=1e-3)
    assert swarm.devices["c"].get_status().counters["stale_shares_limited"]
    assert_converges_to(swarm, 5.0)


def test_a_stale_share_enters_by_halves():
    swarm, weights = create_pairs("ab", staleness_limit_rounds=6), []

    def drop_share(sender, receiver, message):
        if sender == "a" and isinstance(message, Delivery):
            weights.append(message.shares[0].weight)
            return None
        return message

    swarm.network.intercept = drop_share
    submit_update(swarm, "a", 4.0)
    wait_until(swarm, lambda: weights)
    swarm.run_rounds(0.02)
    swarm.network.set_partition("a")
    # Without offers, only the stale share moves weight.
    swarm.network.intercept = lambda sender, receiver, message: None if isinstance(message, PairOffer) else message
    swarm.run_rounds(15)
    holding = swarm.devices["b"].state.holding
    initial_weight = holding.weight
    swarm.network.set_partition(())
    wait_until(swarm, lambda: holding.weight != initial_weight)
    assert holding.weight - initial_weight == weights[0] - weights[0] // 2
    assert swarm.devices["b"].get_status().counters["stale_shares_limited"] == 1
    swarm.network.intercept = None
    assert_converges_to(swarm, 3.0)


def test_the_steps_of_all_peers_move_the_average_by_their_mean():
    swarm = create_pairs("abcd")
    for name, value in zip("abcd", (1.0, 2.0, 3.0, 6.0), strict=True):
        submit_update(swarm, name, value, as_step=True)
    assert_converges_to(swarm, 4.0)
    assert sum_counter(swarm, "exposed_uploads") == 4 * swarm.config.stripe_count


def test_an_update_is_mixed_only_after_an_exchange():
    swarm = create_pairs("ab")
    device = swarm.devices["a"]
    swarm.network.set_partition("a")
    receipt = submit_update(swarm, "a", 4.0)

    def has_mixed():
        return device.node.core.has_mixed(receipt.update_index, device.node.now)

    assert not swarm.run_rounds(5, has_mixed)
    swarm.network.heal()
    wait_until(swarm, has_mixed, 20)
    assert read_mean(swarm, "a") == pytest.approx(3.0, rel=0.05)


@pytest.mark.parametrize("nat_kind", ["home", "symmetric"])
def test_slow_peers_behind_nat_converge(nat_kind):
    swarm = create_pairs("ab")
    for index in range(14):
        add_peer(swarm, f"phone{index}", 9.0, nat_kind=nat_kind, slowdown=10 if index < 3 else 1)
    assert_converges_to(swarm, 8.0)


def test_signed_settings_switch_between_the_modes_while_updates_are_unmixed():
    swarm = create_swarm("abcd", size=3000)
    for version, mixing in enumerate(["pairs", "groups", "pairs"], 1):
        settings = replace(swarm.config.settings, mixing=mixing)
        for name, device in swarm.devices.items():
            submit_update(swarm, name, 1.0)
            device.call(
                lambda core, now, settings=settings, version=version: core.apply_settings(settings, version, now)
            )
            swarm.run_rounds(0.7)
        assert_converges_to(swarm, 1.0 + version)
        assert {each.get_status().group_size for each in swarm.devices.values()} == {0 if mixing == "pairs" else 4}


def test_disks_with_the_sums_and_open_shares_of_groups_of_one_converge():
    disks, expected = load_archive("format2_pairs", FIXTURE_DIRECTORY)
    swarm = SimulatedSwarm(list(disks))
    swarm.world = replace(swarm.world, settings=SwarmSettings(mixing="pairs"))
    peers = [swarm.start_peer(disk, format_address(name)) for name, disk in disks.items()]
    swarm.run_rounds(30)
    target = np.array(expected["mass"]) / to_float(expected["weight_units"])
    for peer in peers:
        assert np.linalg.norm(peer.get_estimate() - target) < 1e-3 * np.linalg.norm(target)
        assert not peer.state.holding.sums
        peer.stop()
    assert audit_disks(disks.values()).is_balanced


@pytest.mark.xfail(reason="W260", raises=AssertionError)
def test_a_heavy_adopter_does_not_make_a_magnified_update_permanent():
    for seed in range(8):
        swarm = create_swarm("abcdefghi", mixing="pairs", seed=seed)
        add_peer(swarm, "heavy", weight=100.0)
        swarm.run_rounds(12)
        submit_update(swarm, "heavy", 1.0)
        add_peer(swarm, "new", weight=100.0, adopt=True, seeds=["heavy"])
        swarm.run_rounds(30)
        assert read_mean(swarm, "a") < 2.05
