"""The rounding steps of an author. They are sized so that the remainders of all authors together fit the tolerance."""

import math
import random
from itertools import pairwise
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from pushsum.accounts.account import AccountSet
from pushsum.accounts.state import ReplicaState
from pushsum.base.arrays import Array, Float64Array
from pushsum.base.weights import to_float
from pushsum.codec.exact import round_to_fixed_point
from pushsum.codec.fixed_point import FixedPoint, Segments
from pushsum.tensors.arithmetic import compute_rms
from pushsum.tensors.stripes import Stripe
from pushsum.tensors.variance_names import is_variance_name

# The error of all remainders over the tolerance, if each step were a power of two. On average it is 0.7 times that.
_ERROR_RATIO = 1.875
# A swarm that grows keeps the remainders of its first peers, which therefore round as if there were this many.
_MIN_AUTHOR_COUNT = 25
# Rounding leaves an RMS of 0.41 steps, and at most 0.5. A larger remainder is of a larger tensor, or fewer authors.
_MAX_REMAINDER_STEPS = 0.55
# Rounding then changes a training step by at most 0.04% of its RMS, or 0.05% with `fill_low_bits`.
_TRAINING_STEP_RATIO = 2.0**-10
_MAX_NOISE_STEPS = 2
# Counters, variances and tiny tensors have values whose error matters although they are far below the RMS.
_FINE_STEP_RATIO = 2.0**-24
_MAX_TINY_SIZE = 64
_MAX_VARIANCE_SIZE = 8192


class _Scales(NamedTuple):
    """For each segment of an estimate: its RMS, and whether it needs a fine grid."""

    rms: Float64Array
    is_fine: Array


# By replica, and then by stripe index and divisor. Each upload and block needs them, and they take several passes.
_cached_scales: WeakKeyDictionary[AccountSet, dict[tuple[int, int], _Scales | None]] = WeakKeyDictionary()


def compute_steps(state: ReplicaState, stripe_index: int, tolerance: float, own_mass: Float64Array) -> Float64Array:
    """Return the largest step for each segment of `own_mass`, which must not be empty."""
    return _plan_rounding(state, stripe_index, tolerance, own_mass)[0]


def round_update(
    state: ReplicaState, stripe_index: int, tolerance: float, mass: Float64Array, rng: random.Random
) -> FixedPoint:
    """Round `mass`, which must not be empty. Fine segments are rounded up, so that no variance becomes negative."""
    steps, is_fine, _ = _plan_rounding(state, stripe_index, tolerance, mass)
    return round_to_fixed_point(mass, state.stripes[stripe_index].bounds, steps, rng, is_fine)


def _plan_rounding(
    state: ReplicaState, stripe_index: int, tolerance: float, mass: Float64Array
) -> tuple[Float64Array, Array, Float64Array]:
    """Return each segment's largest step, whether it is fine, and the RMS of `mass`."""
    rms = own_rms = compute_rms(mass, state.stripes[stripe_index].bounds)
    if (scales := _get_scales(state, stripe_index)) is None:
        is_fine = find_fine_segments(state, stripe_index, mass)
    else:
        rms, is_fine = np.maximum(scales.rms * to_float(state.get_weight_units(stripe_index)), rms), scales.is_fine
    steps = rms * (_ERROR_RATIO * tolerance * math.sqrt(6 / max(_MIN_AUTHOR_COUNT, len(state.joins))))
    return np.where(is_fine, steps * _FINE_STEP_RATIO, steps), is_fine, own_rms


def _get_scales(state: ReplicaState, stripe_index: int) -> _Scales | None:
    """Return the scales of the stripe's estimate, or None if it has none yet."""
    has_trained = bool(state.progress[stripe_index].branches)
    cache = {} if has_trained else _cached_scales.setdefault(state.accounts[stripe_index], {})
    if (key := (stripe_index, state.get_weight_units(stripe_index))) not in cache:
        average, bounds = state.compute_average(stripe_index), state.stripes[stripe_index].bounds
        cache[key] = None
        if len(average):
            cache[key] = _Scales(compute_rms(average, bounds), find_fine_segments(state, stripe_index, average))
    return cache[key]


def compute_training_steps(rms: Float64Array, is_fine: Array) -> Float64Array:
    """Return the largest step for each segment of a training step, whose tensors have this `rms`."""
    return rms * np.where(is_fine, _TRAINING_STEP_RATIO * _FINE_STEP_RATIO, _TRAINING_STEP_RATIO)


def find_updated_segments(stripe: Stripe, mass: Float64Array, steps: Float64Array) -> bytes:
    """Return a byte for each segment: 1 if it is not tiny, and `mass` exceeds the rounding noise of `steps`."""
    is_updated = Segments(stripe.bounds).compute_peaks(mass) > _MAX_NOISE_STEPS * steps
    return bytes((is_updated & find_large_segments(stripe)).astype(np.uint8))


def find_large_segments(stripe: Stripe) -> Array:
    return np.array(stripe.tensor_sizes) > _MAX_TINY_SIZE


def compute_part_steps(state: ReplicaState, stripe_index: int, mass: Float64Array) -> Float64Array:
    """Return the largest step for each segment of a part of the entry `mass`, which keeps no remainder."""
    steps = compute_rms(mass, state.stripes[stripe_index].bounds) * _FINE_STEP_RATIO
    return _refine_steps(state, stripe_index, steps, np.abs(mass))


def compute_step_ratios(state: ReplicaState, stripe_index: int, ratio: float) -> Float64Array:
    """Return `ratio` for each segment of the stripe, or less for one that needs a fine grid."""
    stripe, average = state.stripes[stripe_index], state.compute_average(stripe_index)
    ratios = np.full(len(stripe.bounds) - 1, ratio)
    return _refine_steps(state, stripe_index, ratios, average if len(average) else np.zeros(stripe.size))


def find_fine_segments(state: ReplicaState, stripe_index: int, reference: Array) -> Array:
    """Return whether each segment is of a tiny tensor, an integer one, or one that in `reference` may be a variance."""
    stripe, is_fine = state.stripes[stripe_index], []
    specs = [spec for spec in state.schema.specs if spec.size][stripe.tensor_range]
    for spec, (start, end) in zip(specs, pairwise(stripe.bounds), strict=True):
        is_candidate = (len(spec.shape) == 1 and spec.size <= _MAX_VARIANCE_SIZE) or is_variance_name(spec.name)
        is_variance = is_candidate and reference[start:end].min() >= 0
        is_fine.append(spec.size <= _MAX_TINY_SIZE or "float" not in spec.dtype or is_variance)
    return np.array(is_fine, np.bool_)


def _refine_steps(state: ReplicaState, stripe_index: int, steps: Float64Array, reference: Array) -> Float64Array:
    return np.where(find_fine_segments(state, stripe_index, reference), steps * _FINE_STEP_RATIO, steps)


def has_excess_remainder(state: ReplicaState, stripe_index: int, tolerance: float) -> bool:
    """Return whether the stripe's rounding remainder has become too large to keep."""
    remainder = state.logs[stripe_index].unsealed_mass
    if not len(remainder):
        return False
    steps, is_fine, rms = _plan_rounding(state, stripe_index, tolerance, remainder)
    # Rounding up leaves up to a whole step.
    return bool((rms > np.where(is_fine, 1.0, _MAX_REMAINDER_STEPS) * steps).any())
