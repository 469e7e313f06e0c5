"""The mass that a connected set of peers may leave out of its average, because its weight would magnify it.

It is derived from the oracle's accounts and from values, and never from what a peer reports about itself.
"""

import math
from collections.abc import Sequence
from functools import partial
from itertools import combinations, pairwise

import numpy as np

from pushsum.base.arrays import Array, Float64Array
from pushsum.testing.simulator.device import Device
from pushsum.testing.simulator.history import MASS_TOLERANCE, UNITS_PER_WEIGHT, Amount, Generation, ShareId, require
from pushsum.testing.simulator.stability import compute_tensor_norms
from pushsum.testing.simulator.swarm import Swarm

_MAX_MAGNIFICATION = 2
# A fine step is this multiple of the tolerance times the peer's weight, and a remainder is below one step.
_FINE_STEP_RATIO = math.sqrt(6)
# No tolerance is below the rounding error of a float32 estimate.
_MIN_RELATIVE_TOLERANCE = 2.0**-21


def list_heavy_devices(swarm: Swarm, devices: Sequence[Device], factor: int = 1) -> list[Device]:
    """Return those of `devices` that joined with over `factor` times the weight that all of them hold."""
    weight = swarm.oracle.compute_total([device.history for device in devices]).weight
    return [device for device in devices if device.history.client.units > factor * weight]


def list_withheld_shares(swarm: Swarm, devices: Sequence[Device], *, may_wait: bool = False) -> list[ShareId]:
    """Return the shares of mass that a peer addressed to itself, for over twice the weight of `devices`.

    With `may_wait`, which ends with the departure timeout, any weight above that of `devices` is enough.
    The sender chooses a share's scale, so one above all the weight that has ever joined is not exempt.
    """
    oracle, histories = swarm.oracle, [device.history for device in devices]
    max_weight = (1 if may_wait else _MAX_MAGNIFICATION) * oracle.compute_total(histories).weight / UNITS_PER_WEIGHT
    joined_weight = math.fsum(history.client.weight for history in oracle.histories) * (1 + MASS_TOLERANCE)
    return [
        (channel, number)
        for channel, number in oracle.list_in_flight(histories)
        if channel.sender == channel.receiver
        and (amount := oracle.shares[channel, number].amount).weight == 0
        and max_weight < abs(amount.scale) <= joined_weight
    ]


def list_withheld_masses(
    swarm: Swarm, devices: Sequence[Device], generation: Generation | None, *, may_wait: bool
) -> list[Float64Array]:
    """Return the sum of the shares, and each pending vector, that `devices` may withhold."""
    shares = Amount(0, np.zeros(swarm.schema.size), generation=generation)
    for share_id in list_withheld_shares(swarm, devices, may_wait=may_wait):
        shares.add(swarm.oracle.shares[share_id].amount)
    if may_wait:
        pending = [_gather_pending(swarm, device) for device in list_heavy_devices(swarm, devices)]
    else:
        pending = [_extract_remainder(swarm, each) for each in list_heavy_devices(swarm, devices, _MAX_MAGNIFICATION)]
    return [mass for mass in (shares.mass, *pending) if mass.any()]


def subtract_withheld_mass(
    swarm: Swarm, devices: Sequence[Device], total: Amount, estimate: Array, *, may_wait: bool = False
) -> Amount:
    """Return `total`, which `devices` hold, less the mass that they may withhold and that `estimate` lacks."""
    published, served_mass = total.copy(), total.weight / UNITS_PER_WEIGHT * estimate.astype(np.float64)
    masses = list_withheld_masses(swarm, devices, total.generation, may_wait=may_wait)
    for segment in _list_segments(devices[0]) if masses else ():
        missing = published.mass[segment] - served_mass[segment]
        subsets = (subset for count in range(len(masses) + 1) for subset in combinations(masses, count))
        candidates = (sum((mass[segment] for mass in subset), np.zeros_like(missing)) for subset in subsets)
        published.mass[segment] -= min(candidates, key=partial(math.dist, missing))
    return published


def add_provisional_weight(swarm: Swarm, devices: Sequence[Device], total: Amount) -> Amount:
    """Return `total` with the provisional weight of `devices`, if weight is missing by the oracle's accounts.

    That weight counts at each estimate, in place of the mass that it has absorbed. A peer may count with no more of it
    than is missing, or than it joined with, apart from debts.
    """
    total, missing_weight = total.copy(), _compute_missing_weight(swarm, devices)
    debt_weight = sum(max(0, -device.history.current.held.weight) for device in devices)
    for device in devices if missing_weight > 0 else ():
        if (state := device.state) is None:
            continue
        weight, max_weight = state.holding.provisional_weight, device.history.client.units + debt_weight
        if swarm.config.settings.mixing == "groups":
            details = f"{device.history.name} counts with {weight} units, but {missing_weight} are missing"
            require(weight <= min(max_weight, missing_weight), "provisional weight", details)
        total.weight += weight
        total.mass += weight / UNITS_PER_WEIGHT * state.holding.estimate.astype(np.float64)
        for index, values in state.holding.provisional_mass.items():
            state.stripes[index].select(total.mass)[:] -= values
    return total


def _compute_missing_weight(swarm: Swarm, devices: Sequence[Device]) -> int:
    """Return the weight that `devices` and the peers that have handed over joined with, less what `devices` hold."""
    histories = [device.history for device in devices]
    weightless = [each for each in swarm.oracle.histories if each.current.has_joined and not each.current.held.weight]
    joined_weight = sum(each.client.units for each in {*histories, *weightless})
    return joined_weight - swarm.oracle.compute_total(histories).weight


def extract_pending_updates(swarm: Swarm, device: Device) -> Float64Array:
    """Return the pending mass of `device` in the segments where it is more than a rounding remainder."""
    return _gather_pending(swarm, device) - _extract_remainder(swarm, device)


def _gather_pending(swarm: Swarm, device: Device) -> Float64Array:
    pending = np.zeros(swarm.schema.size)
    if (state := device.state) is not None:
        for index, values in state.holding.pending.items():
            state.stripes[index].select(pending)[:] = values
    return pending


def _extract_remainder(swarm: Swarm, device: Device) -> Float64Array:
    """Return the pending mass of `device` in the segments where its RMS is at most one fine step, and 0 elsewhere."""
    schema, pending = swarm.schema, _gather_pending(swarm, device)
    if (state := device.state) is None:
        return pending
    tolerance, sizes = max(swarm.config.settings.agreement_tolerance, _MIN_RELATIVE_TOLERANCE), np.diff(schema.bounds)
    magnitudes = np.repeat(compute_tensor_norms(schema, state.holding.estimate) / np.sqrt(sizes), sizes)
    steps = _FINE_STEP_RATIO * tolerance * device.history.client.weight * magnitudes
    for segment in _list_segments(device):
        if np.linalg.norm(pending[segment]) > np.linalg.norm(steps[segment]):
            pending[segment] = 0
    return pending


def _list_segments(device: Device) -> list[slice]:
    """Return each intersection of a tensor and a stripe."""
    stripes = device.state.stripes if device.state else ()
    return [slice(each.start + start, each.start + end) for each in stripes for start, end in pairwise(each.bounds)]
