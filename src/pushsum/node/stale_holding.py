"""The arithmetic of a rebase: which part of the difference from another estimate is training that a holding lacks.

The rest of that difference is training that the other estimate lacks, and taking it would erase saved steps. It points
against a known direction: the holding's unmixed mass, or a part of its progress. These are protected value by value,
which is exact for steps on different values, and as a whole, which is exact for dense steps that are orthogonal.
"""

import math
from dataclasses import dataclass
from itertools import chain

import numpy as np

from pushsum.base.arrays import Array, Float64Array
from pushsum.ledger.rebase_state import TrainingDistance

# In 5 moves, the trailing estimate takes this multiple of what it still lacks of an update that has not spread.
_MAX_TRAILING_RATIO = 2.0
# Noisy training moves values back, a few of them past the first estimate: by at least this fraction of the norm.
_MIN_CROSSING_FRACTION = 0.1
_MAX_ITERATION_COUNT = 32
_DOT_PRODUCT_TOLERANCE = 1e-4


@dataclass(frozen=True, slots=True)
class StaleHolding:
    weight: int
    distance: TrainingDistance
    # Mass over weight, which includes unmixed updates and shares; the estimate without those; and the first estimate.
    mean: Float64Array
    base: Array
    origin: Array
    # Whether the peer has updates from a release that counted no distance.
    has_uncounted_updates: bool
    # Whether `base` is the trailing estimate, which has a part of the unmixed updates.
    is_base_trailing: bool = False
    # The peer's `Clock.mixed_round`.
    mixed_round: float = 0.0
    # Whether the other estimate may lack training of this holding that no distance shows.
    has_unshared_training: bool = False
    # How far `mean` has been moved by training that was too recent to have spread.
    unsettled_norm: float = math.inf
    # `origin` minus the model before any training.
    adopted_progress: Float64Array | None = None
    # The part of `weight` that the peer has joined with. Other peers may keep provisional mass for the rest.
    own_weight_fraction: float = 1.0
    # Estimates between `origin` and `mean`, after each of which other peers may have missed training.
    snapshots: tuple[Array, ...] = ()

    def compute_delta(self, estimate: Array, distance: TrainingDistance) -> Float64Array:
        """Return the change of `mean` that adds the training which `estimate`, at `distance`, has had since."""
        own, max_ratio = self.distance, 1 + _MAX_TRAILING_RATIO * self.is_base_trailing
        delta = omit_unmixed_mass(estimate - self.mean, self.mean - self.base, max_ratio)
        uncertain_norm = abs(distance.reverted - own.reverted) + own.saved - own.published + self.unsettled_norm
        is_diluted = distance.diluted > own.diluted or distance.diluted >= own.published > 0
        if is_diluted or self.has_uncounted_updates or self.has_unshared_training:
            uncertain_norm = math.inf
        deltas = [
            limit_norm(self._omit_dilution(delta, uncertain_norm), distance.compute_total_lead(own, self.mixed_round))
        ]
        if distance.uncounted_round > self.mixed_round:
            deltas.append(limit_norm(self._omit_dilution(delta, math.inf), self._estimate_uncounted_lead(delta)))
        delta = max(deltas, key=_compute_norm)
        provisional_norm = min(norm := _compute_norm(delta), max(0.0, distance.provisional - own.provisional))
        return limit_norm(delta, norm - (1 - self.own_weight_fraction) * provisional_norm)

    def _omit_dilution(self, delta: Float64Array, max_norm: float) -> Float64Array:
        """Return `delta` without the part, of up to `max_norm`, that averaging with less trained estimates explains.

        That scales earlier steps down, so it moves the model toward `origin` as a whole, and no value past it.
        """
        progress = self.mean - self.origin
        backward = np.where(delta * progress < 0, delta, 0)
        noise_norm = _compute_norm(np.maximum(np.abs(backward) - np.abs(progress), 0)) / _MIN_CROSSING_FRACTION
        result = delta - limit_norm(backward, min(max_norm, _compute_norm(backward) - noise_norm))
        for direction in chain([progress], (self.mean - each for each in self.snapshots)):
            if norm := _compute_norm(direction):
                min_product = min(0.0, float(delta @ direction) + min(max_norm, norm) * norm)
                result = _set_dot_product(result, direction, max(min_product, float(result @ direction)), result)
        return result

    def _estimate_uncounted_lead(self, delta: Float64Array) -> float:
        """Return the length of `delta` beyond any return toward the initial model.

        Unlike a projection on `adopted_progress`, this also holds if each application has its own random initial model.
        """
        product = 0.0 if self.adopted_progress is None else min(0.0, float(delta @ self.adopted_progress))
        return math.sqrt(max(0.0, float(delta @ delta) + product))


def omit_unmixed_mass(difference: Float64Array, unmixed: Float64Array, max_ratio: float = 1.0) -> Float64Array:
    """Return the `difference` to another estimate, without what a lack of up to `max_ratio * unmixed` explains.

    Unmixed mass is therefore neither erased nor, if that estimate already has it, added again.
    """
    lower, upper = difference + np.minimum(unmixed, 0), difference + np.maximum(unmixed, 0)
    delta, product = np.clip(0, lower, upper), float(difference @ unmixed)
    target = max(product, min(0.0, product + max_ratio * float(unmixed @ unmixed)))
    # A value whose whole difference is explained stays at zero.
    return _set_dot_product(delta, unmixed, target, np.clip(2 * delta, lower, upper))


def _compute_norm(values: Float64Array) -> float:
    return float(np.linalg.norm(values))


def limit_norm(values: Float64Array, max_norm: float) -> Float64Array:
    norm = _compute_norm(values)
    return values * (max(0.0, max_norm) / norm) if norm > max(0.0, max_norm) else values


def _set_dot_product(
    values: Float64Array, direction: Float64Array, target: float, limits: Float64Array
) -> Float64Array:
    """Return the vector nearest to `values`, between 0 and `limits`, whose dot product with `direction` is `target`.

    If there is none, its dot product is as near as those bounds allow.
    """
    error = target - float(values @ direction)
    if not error:
        return values
    lower, upper, max_error = np.minimum(limits, 0), np.maximum(limits, 0), _DOT_PRODUCT_TOLERANCE * abs(error)
    ends = np.where(error * direction > 0, upper, lower)
    # Newton's method. Values that reach their bound make each step fall short, so none overshoots.
    for _ in range(_MAX_ITERATION_COUNT):
        step = direction * (values != ends)
        if abs(error) <= max_error or not (slope := float(step @ step)):
            break
        values = np.clip(values + error / slope * step, lower, upper)
        error = target - float(values @ direction)
    return values
