"""The stripes of a group exchange: their ranges, their steps, and the corrections that an owner returns."""

from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from pushsum.arrays import Bounds, Float32Array, Float64Array
from pushsum.protocol.messages import GroupRoster
from pushsum.protocol.shares import StripeContent
from pushsum.tensors import delta_codec, grid, mass

# Steps as fractions of the group's spread, times the square root of its size. The mean of a group is itself off by
# spread / sqrt(size), so much finer steps would be wasted.
_UPLOAD_STEP_FACTOR = 2.5
_RETURN_STEP_FACTOR = 2.2
# Bounds the bits a value when an update has arrived since the spread was measured.
_MAX_DISTANCE_IN_STEPS = 24
# A member of average weight takes over 1 / (1 + this) of the rounding error that has accumulated with the owner.
_ERROR_DIFFUSION_DAMPING = 2.0


@dataclass(frozen=True, slots=True)
class Stripe:
    start: int
    stop: int
    # The tensors' offsets within the stripe, and the group's spread in each, over the square root of its size.
    bounds: Bounds
    mean_errors: Float64Array

    @classmethod
    def from_roster(cls, roster: GroupRoster, index: int, model_bounds: Bounds) -> "Stripe":
        size, count = model_bounds[-1], len(roster.owner_addresses)
        start, stop = size * index // count, size * (index + 1) // count
        segments, bounds = grid.clip_segments(model_bounds, start, stop)
        return cls(start, stop, tuple(bounds), roster.spreads[segments] / np.sqrt(roster.member_count))

    def select(self, values: Float64Array) -> Float64Array:
        return values[self.start : self.stop]

    def choose_upload_steps(self, distances: Float64Array) -> Float64Array:
        return np.maximum(_UPLOAD_STEP_FACTOR * self.mean_errors, distances / _MAX_DISTANCE_IN_STEPS)

    def build_corrections(
        self, own_values: Float64Array, own_weight: float, uploads: deque[tuple[float, Float32Array]]
    ) -> Iterator[StripeContent]:
        """Yield, for each (weight, values) of `uploads`, the mass that moves that member to the weighted mean.

        `uploads` is consumed, so that each correction reuses the memory of its upload.
        The corrections sum to the opposite of the owner's own, so debiting them moves the owner to the mean too, but
        for the sum of their rounding errors. Feeding part of that sum into each next correction keeps it small.
        """
        total_weight = own_weight + sum(weight for weight, _ in uploads)
        mean = own_values.copy()
        for weight, values in uploads:
            mass.add_difference(mean, values, 1.0, own_values, weight / total_weight)
        damping = _ERROR_DIFFUSION_DAMPING * (total_weight / (len(uploads) + 1)) ** 2
        # Stripe-sized temporaries would cost more than the arithmetic, so everything happens in these two vectors.
        correction, error_mass = np.empty(len(mean)), np.zeros(len(mean))
        while uploads:
            weight, values = uploads.popleft()
            correction[:] = values
            np.subtract(mean, correction, out=correction)
            distances = mass.compute_rms(correction, self.bounds)
            steps = np.maximum(_RETURN_STEP_FACTOR * self.mean_errors, distances / _MAX_DISTANCE_IN_STEPS)
            absorbed_fraction = weight**2 / (weight**2 + damping)
            mass.add_scaled(correction, error_mass, -absorbed_fraction / weight)
            data, rounded = delta_codec.encode_deltas(correction, self.bounds, steps)
            error_mass *= 1 - absorbed_fraction
            mass.add_difference(error_mass, rounded, 1.0, correction, weight)
            yield StripeContent(self.start, self.stop, weight, data)
