"""Faults that start from a settled swarm, in which the right value of every later estimate is known."""

import random

from pushsum.testing.simulator.device import Device
from pushsum.testing.simulator.history import UNITS_PER_WEIGHT
from pushsum.testing.simulator.swarm import Swarm
from pushsum.testing.simulator.swarm_checks import accept_own_average, start_stability_check, wait_for_convergence

_KILLED_FRACTIONS = (0.9, 0.95, 0.99)
# How long the survivors of a mass kill run after the departure timeout.
_DEPARTED_ROUNDS = 15


def run_mass_kill(swarm: Swarm, rng: random.Random) -> bool:
    """Settle a converged swarm, kill at least 90% of its weight for over the departure timeout, and restart it.

    In half of the runs, peers save updates while they are killed. Return False if the swarm does not settle.
    """
    devices = sorted(swarm.devices.values(), key=_get_weight)
    survivors = devices[: rng.randrange(2, max(3, len(devices)))]
    victims = devices[len(survivors) :]
    fraction = rng.choice(_KILLED_FRACTIONS)
    missing_weight = sum(map(_get_weight, survivors)) * fraction / (1 - fraction) - sum(map(_get_weight, victims))
    if missing_weight > 0:
        victims += _add_heavy_peers(swarm, rng, missing_weight)
    if not start_stability_check(swarm):
        return False
    on_stop, swarm.on_stop = swarm.on_stop, lambda device: None
    # Mixing in pairs may magnify an update, and so does the target itself if weight has been destroyed.
    if rng.random() < 0.5 and swarm.config.settings.mixing == "groups" and has_joined_weight(swarm):
        for device in rng.choice((survivors, victims, survivors + victims)):
            for index in range(rng.randint(1, 3)):
                swarm.scheduler.call_later((index + rng.random()) * swarm.period_s, swarm.submit_update, device.name)
        swarm.run_rounds(2 * rng.random())
    gap_rounds = rng.choice((0, 1, 10)) / max(1, len(victims))
    for device in rng.sample(victims, len(victims)):
        device.stop(is_power_lost=rng.random() < 0.5)
        swarm.run_rounds(gap_rounds)
    swarm.run_rounds(swarm.config.settings.departure_timeout_s / swarm.period_s - gap_rounds * len(victims) - 1)
    accept_own_average(swarm, [each.name for each in survivors])
    swarm.run_rounds(gap_rounds * len(victims) + _DEPARTED_ROUNDS)
    swarm.on_stop = on_stop
    for device in victims:
        device.start()
    wait_for_convergence(swarm)
    swarm.oracle.stability_bound = None
    return True


def has_joined_weight(swarm: Swarm) -> bool:
    """Return whether the live disks hold at least the weight that they joined with."""
    return sum(each.current.held.weight - each.client.units for each in swarm.oracle.list_live()) >= 0


def _get_weight(device: Device) -> float:
    return device.history.current.held.weight / UNITS_PER_WEIGHT


def _add_heavy_peers(swarm: Swarm, rng: random.Random, total_weight: float) -> list[Device]:
    seed_name = next(name for name, host in swarm.hosts.items() if host.is_public and name in swarm.devices)
    names = [f"heavy{index}" for index in range(rng.randint(1, 3))]
    for name in names:
        swarm.add_host(name, [seed_name], is_dial_only=rng.random() < 0.5)
        swarm.add_peer(name, weight=total_weight / len(names))
    wait_for_convergence(swarm)
    return [swarm.devices[name] for name in names]


# Name -> (the fault, the fraction of seeds that run it)
SETTLED_FAULTS = {"mass_kill": (run_mass_kill, 0.5)}
