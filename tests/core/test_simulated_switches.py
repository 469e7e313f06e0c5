"""Generations and dormant periods in the simulator, whose oracle checks every batch."""

import random

import pytest

from pushsum.base.documents import DocumentKind
from pushsum.base.phases import Throttle
from pushsum.fleet.signed_settings import SignedSettings, encode_settings
from pushsum.settings import SwarmSettings
from pushsum.testing.simulator import convergence
from pushsum.testing.simulator.documents import sign_document
from pushsum.testing.simulator.generation_switch import measure_switch
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover, wait_for_convergence
from pushsum.wire.messages import PieceCall
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    fill_tensor,
    list_owners,
    restart_peer,
    submit_update,
    wait_until,
)

POISON, MODEL_VALUE = 1e6, 7.0


def publish_model(swarm, name, value=MODEL_VALUE):
    swarm.publish_generation(name, fill_tensor(swarm.workload.get_model(0), value))


def run_random_faults(seed):
    """Mix switches with joins, restarts, sleep, partitions, dormancy and changes of `mixing`, and converge."""
    rng, names = random.Random(seed), [f"peer{index}" for index in range(random.Random(seed).choice((2, 3, 6, 12)))]
    # The oracle of a swarm in pairs accepts the fractions of entries that either mode can then have.
    swarm = create_swarm(names, seed=seed, mixing="pairs" if (changes_mixing := seed % 3 == 0) else "auto")
    for step_index in range(30):
        device = swarm.devices[name := rng.choice(names)]
        match rng.randrange(11):
            case 0 if device in swarm.list_running():
                publish_model(swarm, name, step_index + 1.0)
            case 1 if len(names) < 16:
                names.append(f"peer{len(names)}")
                # In pairs, the oracle cannot tell an adopted estimate from the fractions in it.
                adopts = rng.random() < 0.5 and not changes_mixing
                add_peer(swarm, names[-1], adopt=adopts, nat_kind=rng.choice(("none", "home", "symmetric")))
            case 2:
                restart_peer(swarm, name)
            case 3:
                device.stop(is_power_lost=True)
            case 4:
                device.pause()
            case 5:
                device.set_throttle(rng.choice(list(Throttle)))
            case 6:
                swarm.network.set_partition(rng.sample(names, rng.randrange(len(names))))
            case 7 if changes_mixing and device in swarm.list_running():
                settings = SignedSettings(0, SwarmSettings(mixing=rng.choice(("auto", "pairs"))))
                device.install_document(sign_document(DocumentKind.SETTINGS, step_index + 1, encode_settings(settings)))
            case _:
                swarm.submit_update(name)
        swarm.run_rounds(rng.choice((0.01, 0.1, 1, 3)))
    swarm.network.heal()
    for device in swarm.devices.values():
        if device.node is None:
            device.start()
        device.resume()
        device.set_throttle(Throttle.NONE)
    wait_for_convergence(swarm)
    check_audit(swarm)


@pytest.mark.parametrize("seed", range(12))
def test_random_faults_around_switches(seed):
    run_random_faults(seed)


def test_a_sleeping_peer_skips_a_generation_and_brings_no_update_back():
    swarm = create_swarm("abcde")
    swarm.network.set_offline("e", True)
    submit_update(swarm, "e", POISON)
    swarm.devices["e"].pause()
    for value in (POISON, MODEL_VALUE):
        publish_model(swarm, "a", value)
        assert_converges_to(swarm, value)
    submit_update(swarm, "b", 5.0)
    swarm.network.set_offline("e", False)
    swarm.devices["e"].resume()
    assert_converges_to(swarm, MODEL_VALUE + 1)


def test_peers_that_cannot_switch_take_no_partner_from_those_that_have():
    old_names, new_names = [f"old{index}" for index in range(12)], ["a", "b", "c"]
    swarm = create_swarm([*old_names, *new_names])
    swarm.network.intercept = lambda _, receiver, message: (
        None if receiver in old_names and isinstance(message, PieceCall) else message
    )
    publish_model(swarm, "a")
    for name in "bc":
        swarm.install_generation(name)
    submit_update(swarm, "a", 15.0)
    assert_converges_to(swarm, MODEL_VALUE + 1, new_names)


def test_a_dormant_owner_stops_nobody_and_sends_nothing():
    swarm = create_swarm("abcd")
    device = swarm.devices[name := list_owners(swarm)[0]]
    submit_update(swarm, name, 4.0)
    device.set_throttle(Throttle.HAND_OVER)
    wait_until(swarm, lambda: device.node.core.phase == "dormant")
    assert not device.get_status().owned_stripe_count and not device.get_estimate().is_current
    swarm.run_rounds(1)
    senders = set()
    swarm.network.intercept = lambda sender, _, message: senders.add(sender) or message
    others = sorted(swarm.devices.keys() - {name})
    submit_update(swarm, others[0], 4.0)
    assert_converges_to(swarm, 3.0, others)
    assert senders == set(others)
    device.set_throttle(Throttle.NONE)
    assert_converges_to(swarm, 3.0)


@pytest.mark.parametrize("is_permanent", [False, True])
def test_a_peer_that_disconnected_with_an_unpublished_update_wakes_to_hand_it_over(is_permanent):
    swarm = create_swarm("abcd")
    submit_update(swarm, "d", 4.0)
    swarm.devices["d"].set_throttle(Throttle.DISCONNECT)
    assert swarm.devices["d"].get_status().mixed_update_index == 0
    swarm.run_rounds(3)
    complete_handover(swarm, "d", is_permanent=is_permanent)
    assert_converges_to(swarm, 2.0)


def test_no_peer_uploads_the_model_more_than_a_few_times():
    config = convergence.ConvergenceConfig(24, 2048, warmup_rounds=8)
    figures = measure_switch(convergence.create_swarm(config), max_rounds=11)
    assert figures["current_rounds"] <= 10
    assert config.full_parameter_count < figures["busiest_bytes_sent"] <= 3 * 4 * config.full_parameter_count
