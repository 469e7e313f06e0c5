"""Faults that start from a settled swarm, in which the right value of every later estimate is known."""

import random

import numpy as np

from pushsum.base.arrays import Float64Array
from pushsum.testing.simulator.device import Device
from pushsum.testing.simulator.estimate_checks import compute_max_age_s
from pushsum.testing.simulator.history import UNITS_PER_WEIGHT, require
from pushsum.testing.simulator.marked_workload import find_marker_indexes
from pushsum.testing.simulator.oracle import STALE_WEIGHT_FRACTION
from pushsum.testing.simulator.swarm import Swarm
from pushsum.testing.simulator.swarm_checks import (
    MAX_CONVERGENCE_ROUNDS,
    accept_own_average,
    start_stability_check,
    wait_for_convergence,
)
from pushsum.testing.simulator.withheld_mass import extract_pending_updates, list_heavy_devices, list_withheld_masses

_KILLED_FRACTIONS = (0.9, 0.95, 0.99)
# How long the survivors of a mass kill run after the departure timeout.
_DEPARTED_ROUNDS = 15
# docs/guarantees.md: how long a publish waits for an absent peer.
_MAX_WITHHOLDING_ROUNDS = 30
# docs/guarantees.md: however heavy a stale peer is, its difference enters within this many rounds.
_MAX_STALE_ROUNDS = 8
# Of the stale peer's difference. It covers the error of the converged estimates before and after.
_STALE_TOLERANCE = 0.05


def run_mass_kill(swarm: Swarm, rng: random.Random) -> bool:
    """Settle a converged swarm, kill at least 90% of its weight for over the departure timeout, and restart it.

    In half of the runs, peers save updates while they are killed. Return False if the swarm does not settle, which
    only a lost or copied disk excuses.
    """
    devices = sorted(swarm.devices.values(), key=_get_weight)
    survivors = devices[: rng.randrange(2, max(3, len(devices)))]
    victims = devices[len(survivors) :]
    fraction = rng.choice(_KILLED_FRACTIONS)
    missing_weight = sum(map(_get_weight, survivors)) * fraction / (1 - fraction) - sum(map(_get_weight, victims))
    # A smaller difference is a rounding error, and no valid weight.
    if missing_weight > 1e-6:
        victims += _add_heavy_peers(swarm, rng, missing_weight)
    if any(each.name == next(iter(swarm.hosts)) for each in victims):
        # The first host may be the only common neighbor of the survivors.
        swarm.network.restore_routes()
    if not start_stability_check(swarm):
        may_withhold = swarm.oracle.copy_count or not has_joined_weight(swarm)
        require(may_withhold, "settlement", f"the swarm has not settled after {MAX_CONVERGENCE_ROUNDS} rounds")
        return False
    on_stop, swarm.on_stop = swarm.on_stop, lambda device: None
    # Mixing in pairs may magnify an update, and so does the target itself if weight has been destroyed.
    if rng.random() < 0.5 and swarm.config.settings.mixing != "pairs" and has_joined_weight(swarm):
        for device in rng.choice((survivors, victims, survivors + victims)):
            for index in range(rng.randint(1, 3)):
                swarm.scheduler.call_later((index + rng.random()) * swarm.period_s, swarm.submit_update, device.name)
        swarm.run_rounds(2 * rng.random())
    gap_rounds = rng.choice((0, 1, 10)) / max(1, len(victims))
    if max(each.history.client.weight for each in victims) > sum(map(_get_weight, survivors)):
        swarm.scheduler.call_later(_MAX_WITHHOLDING_ROUNDS * swarm.period_s, _accept_late_mass, swarm, survivors)
    for device in rng.sample(victims, len(victims)):
        device.stop(is_power_lost=rng.random() < 0.5)
        swarm.run_rounds(gap_rounds)
    swarm.run_rounds(swarm.config.settings.departure_timeout_s / swarm.period_s - gap_rounds * len(victims) - 1)
    accept_own_average(swarm, [each.name for each in survivors])
    _accept_waiting_updates(swarm, survivors)
    swarm.run_rounds(gap_rounds * len(victims) + _DEPARTED_ROUNDS)
    swarm.on_stop = on_stop
    for device in victims:
        device.start()
    wait_for_convergence(swarm)
    swarm.oracle.stability_bound = None
    return True


def run_stale_return(swarm: Swarm, rng: random.Random) -> bool:
    """Stop a heavy peer of a converged swarm for over the staleness limit, while the others take an update.

    Its return lowers that update's marker, which must fall no faster than Staleness allows. Return False if the swarm
    has no peer that is heavy enough to be limited, or no free marker.
    """
    # The first host connects the others.
    candidates = [each for each in swarm.devices.values() if each.name != next(iter(swarm.hosts))]
    if len(candidates) < 2 or not has_joined_weight(swarm) or swarm.config.settings.mixing == "pairs":
        return False
    stale = max(candidates, key=_get_weight)
    others = [each for each in swarm.devices.values() if each is not stale]
    if _get_weight(stale) < 2 * STALE_WEIGHT_FRACTION * sum(map(_get_weight, others)):
        return False
    on_stop, swarm.on_stop = swarm.on_stop, lambda device: None
    stale.stop(is_power_lost=rng.random() < 0.5)
    swarm.on_stop = on_stop
    swarm.run_rounds(compute_max_age_s(swarm.config.settings) / swarm.period_s)
    swarm.submit_update(max(others, key=_get_weight).name)
    wait_for_convergence(swarm, [each.name for each in others])
    is_checked = _check_stale_merge(swarm, stale, others)
    wait_for_convergence(swarm)
    return is_checked


def has_joined_weight(swarm: Swarm) -> bool:
    """Return whether the live disks hold at least the weight that they joined with."""
    return sum(each.current.held.weight - each.client.units for each in swarm.oracle.list_live()) >= 0


def _accept_late_mass(swarm: Swarm, survivors: list[Device]) -> None:
    """Accept the average of `survivors`, less what they may withhold. A late share can put it above an update's size.

    Convergence requires that average within 60 rounds, since the others may be gone for good (journal/late-mass.md).
    """
    total = swarm.oracle.compute_total([each.history for each in survivors])
    if total.weight > 0:
        mass = total.mass - sum(list_withheld_masses(swarm, survivors, total.generation, may_wait=True))
        swarm.oracle.raise_marker_limits(mass * (UNITS_PER_WEIGHT / total.weight))


def _accept_waiting_updates(swarm: Swarm, survivors: list[Device]) -> None:
    """Count an update that has waited for the departure timeout at its size in the survivors' target."""
    weight = sum(map(_get_weight, survivors))
    if (bound := swarm.oracle.stability_bound) is not None and weight > 0:
        for device in list_heavy_devices(swarm, survivors):
            bound.add_update(extract_pending_updates(swarm, device) / weight)


def _get_weight(device: Device) -> float:
    return device.history.current.held.weight / UNITS_PER_WEIGHT


def _check_stale_merge(swarm: Swarm, stale: Device, others: list[Device]) -> bool:
    """Start `stale`, and bound the part of its difference that has entered the mean estimate of `others`."""
    indexes, weights = find_marker_indexes(swarm.schema), [_get_weight(each) for each in others]

    def read_markers(device: Device) -> Float64Array:
        assert device.state is not None
        return device.state.holding.estimate[indexes].astype(np.float64)

    def compute_mean() -> Float64Array:
        return np.average([read_markers(each) for each in others], axis=0, weights=weights)

    total, start, old = swarm.oracle.compute_total(swarm.oracle.list_live()), compute_mean(), read_markers(stale)
    difference = total.mass[indexes] * (UNITS_PER_WEIGHT / total.weight) - start
    stale_weight = _get_weight(stale)
    stale.start()
    if np.linalg.norm(difference) <= _STALE_TOLERANCE * np.linalg.norm(start):
        return False
    swarm.run_rounds(MAX_CONVERGENCE_ROUNDS, lambda: (read_markers(stale) != old).any())
    fraction_per_round = max(1 / _MAX_STALE_ROUNDS, STALE_WEIGHT_FRACTION * sum(weights) / stale_weight)
    for round_count in np.arange(0.25, 1 / fraction_per_round, 0.25):
        swarm.run_rounds(0.25)
        fraction = (compute_mean() - start) @ difference / (difference @ difference)
        limit = (round_count + 1) * fraction_per_round + _STALE_TOLERANCE
        details = f"{fraction:.3g} of the difference of {stale.name} entered within {round_count:g} rounds"
        require(fraction <= limit, "stale peer rate", f"{details}; the limit is {limit:.3g}")
    return True


def _add_heavy_peers(swarm: Swarm, rng: random.Random, total_weight: float) -> list[Device]:
    seed_name = next(name for name, host in swarm.hosts.items() if host.is_public and name in swarm.devices)
    names = [f"heavy{index}" for index in range(rng.randint(1, 3))]
    for name in names:
        swarm.add_host(name, [seed_name], is_dial_only=rng.random() < 0.5)
        swarm.add_peer(name, weight=total_weight / len(names))
    wait_for_convergence(swarm)
    return [swarm.devices[name] for name in names]


# Name -> (the fault, the fraction of seeds that run it)
SETTLED_FAULTS = {"mass_kill": (run_mass_kill, 0.5), "stale_return": (run_stale_return, 0.3)}
