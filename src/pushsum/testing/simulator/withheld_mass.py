"""The mass that a connected set of peers may leave out of its average, because its weight would magnify it.

It is derived from the oracle's accounts and from values, and never from what a peer reports about itself.
"""

import math
from collections.abc import Sequence
from itertools import pairwise

import numpy as np

from pushsum.arrays import Array, Float64Array
from pushsum.testing.simulator.device import Device
from pushsum.testing.simulator.history import UNITS_PER_WEIGHT, Amount, ShareId
from pushsum.testing.simulator.stability import compute_tensor_norms
from pushsum.testing.simulator.swarm import Swarm

_MAX_MAGNIFICATION = 2
# A fine step is this multiple of the tolerance times the peer's weight, and a remainder is below one step.
_FINE_STEP_RATIO = math.sqrt(6)
# No tolerance is below the rounding error of a float32 estimate.
_MIN_RELATIVE_TOLERANCE = 2.0**-21


def list_withheld_shares(swarm: Swarm, devices: Sequence[Device]) -> list[ShareId]:
    """Return the shares of mass that a peer addressed to itself, for over twice the weight of `devices`."""
    oracle, histories = swarm.oracle, [device.history for device in devices]
    max_weight = _MAX_MAGNIFICATION * oracle.compute_total(histories).weight / UNITS_PER_WEIGHT
    return [
        (channel, number)
        for channel, number in oracle.list_in_flight(histories)
        if channel[0] == channel[1]
        and (amount := oracle.shares[channel, number].amount).weight == 0
        and abs(amount.scale) > max_weight
    ]


def subtract_withheld_mass(swarm: Swarm, devices: Sequence[Device], total: Amount, estimate: Array) -> Amount:
    """Return `total`, which `devices` hold, less the mass that they may withhold and that `estimate` lacks."""
    shares = Amount(0, np.zeros(swarm.schema.size), generation=total.generation)
    for share_id in list_withheld_shares(swarm, devices):
        shares.add(swarm.oracle.shares[share_id].amount)
    heavy_devices = [each for each in devices if each.history.client.units > _MAX_MAGNIFICATION * total.weight]
    published, served_mass = total.copy(), total.weight / UNITS_PER_WEIGHT * estimate.astype(np.float64)
    for mass in (shares.mass, *(_extract_remainder(swarm, device) for device in heavy_devices)):
        for segment in _list_segments(devices[0]) if mass.any() else ():
            missing = published.mass[segment] - served_mass[segment]
            if np.linalg.norm(missing - mass[segment]) < np.linalg.norm(missing):
                published.mass[segment] -= mass[segment]
    return published


def _extract_remainder(swarm: Swarm, device: Device) -> Float64Array:
    """Return the pending mass of `device` in the segments where its RMS is at most one fine step, and 0 elsewhere."""
    schema, pending = swarm.schema, np.zeros(swarm.schema.size)
    if (state := device.state) is None:
        return pending
    for index, values in state.holding.pending.items():
        state.stripes[index].select(pending)[:] = values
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
