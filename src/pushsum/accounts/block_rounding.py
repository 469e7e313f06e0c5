"""Rounds the sum of a block of updates to a coarser grid than that of its authors, which saves 3 to 6 bits a value.

An account equals the sum of its entries minus the remainders that `Head.remainders` lists, which `engine/remainders.py`
keeps. Each has a *share* of a fixed error budget until it counts. If both of its disks are lost, later blocks get
finer, and in the end exact. See journal/rounded-blocks.md.
"""

import math
from typing import NamedTuple

import numpy as np

from pushsum.accounts.grid import find_fine_segments
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.state import ReplicaState
from pushsum.accounts.sums import Sum, decode_mass, encode_mass
from pushsum.base.arrays import Array, Float64Array
from pushsum.base.weights import to_float
from pushsum.codec.exact import MAX_FACTOR, encode_exact
from pushsum.codec.fixed_point import Segments, convert_to_fixed_point

# The error of all remainders together, over the tolerance.
_BUDGET_RATIO = 2.0
# Of the budget's variance. While a remainder is missing, 8 owners may round without knowing of each other.
_FIRST_SHARE = 3 / 4
_MAX_LATER_SHARE = (1 - _FIRST_SHARE) / 8
_MIN_SHARE = 2.0**-12
# A remainder may exceed its nominal RMS by this factor, through sampling noise or because its tensor has shrunk.
_MAX_EXCESS_RATIO = 1.1
# In a smaller swarm the saving is small, and a lost owner's remainder would be a large part of all.
MIN_JOIN_COUNT = 16
MIN_SEGMENT_SIZE = 1024
# A block's step is at least this many of its authors' steps, and its RMS at least this many of its own.
_MIN_STEP_RATIO, _MIN_RMS_STEPS = 2, 2


class RoundedBlock(NamedTuple):
    data: bytes
    # The encoded remainder, or b"" if the block is exact.
    remainder: bytes = b""
    share: float = 0.0


def round_block(
    state: ReplicaState, stripe_index: int, tolerance: float, mass: Float64Array, block_sum: Sum
) -> RoundedBlock:
    """Encode `block_sum`, which is the updates `mass` plus returned remainders. A `tolerance` of 0 keeps it exact."""
    bounds, total = state.stripes[stripe_index].bounds, block_sum.mass
    share = _choose_share(state, stripe_index, block_sum.manifest) if tolerance else 0.0
    if not share or not (limits := _compute_limits(state, stripe_index, tolerance, share, total)).any():
        return RoundedBlock(encode_mass(total, bounds))
    segments = Segments(bounds)
    significands, exponents = np.frexp(limits * math.sqrt(12))
    factors, units = (significands * (MAX_FACTOR + 1)).astype(np.int32), np.ldexp(1 / (MAX_FACTOR + 1), exponents)
    grid_steps = np.ldexp(1.0, convert_to_fixed_point(total, segments).exponents)
    # The remainder must lie on the authors' grid, or returning it would cost more bits.
    factors = np.where(units < grid_steps, factors * units // grid_steps, factors).astype(np.int32)
    units = np.maximum(units, grid_steps)
    steps = factors * units
    is_rounded = (steps >= _MIN_STEP_RATIO * grid_steps) & (segments.compute_rms(mass) >= _MIN_RMS_STEPS * steps)
    _, remainder = _split_mass(total, segments, factors, units, is_rounded)
    # Equal values have equal errors, which can be larger than uniform ones.
    is_rounded &= segments.compute_rms(remainder) <= _MAX_EXCESS_RATIO * limits
    quotients, remainder = _split_mass(total, segments, factors, units, is_rounded)
    data = encode_exact(quotients, bounds, np.where(is_rounded, factors, 1))
    return RoundedBlock(data, encode_exact(remainder, bounds), share) if remainder.any() else RoundedBlock(data)


def is_remainder_excessive(state: ReplicaState, stripe_index: int, tolerance: float, share: float, data: bytes) -> bool:
    """Return whether the encoded remainder `data` exceeds its `share` of the budget for the present estimate."""
    remainder = decode_mass(data, bounds := state.stripes[stripe_index].bounds)
    limits = _compute_limits(state, stripe_index, tolerance, share, remainder)
    return bool((Segments(bounds).compute_rms(remainder) > _MAX_EXCESS_RATIO * limits).any())


def _choose_share(state: ReplicaState, stripe_index: int, returned: Manifest) -> float:
    if len(state.joins) < MIN_JOIN_COUNT:
        return 0.0
    accounts = state.accounts[stripe_index]
    spent = sum(
        each.share
        for each in accounts.remainders.values()
        if not (each.manifest.overlaps(returned) or each.manifest.overlaps(accounts.total.manifest))
    )
    share = min(_MAX_LATER_SHARE, (1 - spent) / 8) if spent else _FIRST_SHARE
    return share if share >= _MIN_SHARE else 0.0


def _compute_limits(
    state: ReplicaState, stripe_index: int, tolerance: float, share: float, added_mass: Float64Array
) -> Float64Array:
    """Return the RMS that each segment of a remainder may have once `added_mass` counts, or 0 if it must be exact.

    It is relative to the model without updates if that is smaller, since a lost remainder outlasts updates that cancel.
    """
    segments, total = Segments(state.stripes[stripe_index].bounds), state.accounts[stripe_index].compute_total()
    model, weight = state.compute_model(stripe_index, total), to_float(state.get_weight_units(stripe_index))
    if not (len(model) and weight) or state.progress[stripe_index].branches:
        return np.zeros(len(segments))
    average = state.compute_average(stripe_index, total) + added_mass / weight
    rms = np.minimum(segments.compute_rms(model), segments.compute_rms(average))
    is_coarse = ~find_fine_segments(state, stripe_index, average) & (segments.lengths >= MIN_SEGMENT_SIZE)
    limits: Float64Array = rms * is_coarse * (weight * tolerance * _BUDGET_RATIO * math.sqrt(share))
    return limits


def _split_mass(
    mass: Float64Array, segments: Segments, factors: Array, units: Float64Array, is_rounded: Array
) -> tuple[Float64Array, Float64Array]:
    """Return the nearest multiples of `factors * units`, divided by `factors`, and what they leave of `mass`."""
    quotients, remainder = mass.copy(), np.zeros(len(mass))
    for index in np.flatnonzero(is_rounded).tolist():
        values, quotient, rest = (segments.gather_values(each, [index]) for each in (mass, quotients, remainder))
        np.rint(values / (factors[index] * units[index]), out=quotient)
        quotient *= units[index]
        np.subtract(values, quotient * factors[index], out=rest)
    return quotients, remainder
