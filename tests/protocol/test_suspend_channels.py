"""Once `suspend` has returned, the other peers reach the average of the receipts without the suspended disk."""

import random

import numpy as np
import pytest

from pushsum.node.handover import Throttle
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover
from tests.protocol.support import assert_converges_to, create_swarm, submit_update, sum_counter, wait_until

MIXING_MODES = ["groups", "pairs"]
FAULTS = ["pause", "kill", "offline"]


def start_fault(swarm, name, fault):
    """Start `fault` on the peer `name`, and return the function that ends it."""
    device = swarm.devices[name]
    if fault == "pause":
        device.node.is_paused = True
        return device.node.resume
    if fault == "kill":
        device.stop()
        return device.start
    swarm.network.set_offline(name, True)
    return lambda: swarm.network.set_offline(name, False)


def submit_updates(swarm, names, rng):
    """Submit a random update on each of `names`, and return their sum."""
    values = {name: rng.uniform(1, 9) for name in names}
    return sum(value for name, value in values.items() if submit_update(swarm, name, value))


def run_suspensions(seed, mixing, fault):
    """Suspend random peers under updates, while another has `fault` unless that is None, and check the average."""
    rng = random.Random(seed)
    names = list("abcdefgh"[: rng.choice([3, 4, 8])])
    swarm = create_swarm(
        names, seed=seed, mixing=mixing, stripe_count=rng.choice([1, 2, 4]), group_size=rng.choice([4, 32]),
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
    assert_converges_to(swarm, total / len(names))
    assert check_audit(swarm).departed_weight == 0
    return swarm
