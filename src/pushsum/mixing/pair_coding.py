"""The arithmetic of a push-sum share. Nothing here affects conservation: what is rounded off stays with the sender."""

from itertools import pairwise

import numpy as np

from pushsum.base.arrays import Array, Buffer, Float32Array, Float64Array
from pushsum.codec import sketch
from pushsum.codec.vectors import MAX_MAGNITUDE, encode_exact, encode_residues
from pushsum.errors import ProtocolError
from pushsum.ledger.local_mass import compute_digest
from pushsum.ledger.shares import WeightShare
from pushsum.ledger.state import PeerState
from pushsum.mixing.precision import Precision
from pushsum.settings import SwarmSettings
from pushsum.tensors.arithmetic import compute_rms, round_to_float32
from pushsum.tensors.stripes import Stripe

# The largest rounding step, over the distance between two peers. The step is the next lower power of two.
_STEP_RATIO = 1.0
# A small tensor with only positive values may hold variances, which should not round to 0. It gets this ratio.
_VARIANCE_STEP_RATIO = 1 / 16
# Standard deviations beyond the expected largest difference, which residues still cover.
_RADIUS_MARGIN = 1.5
# They also cover this multiple of the amount by which the last received share exceeded that. Training's tails are long.
_TAIL_FACTOR = 3.0
# Up to this size they cover a segment whose whole difference is in one value.
_MAX_SPARSE_SIZE = 64


class PairCodec:
    """Compares the estimate in `state` with a partner's, and builds shares of it. Distances are RMS, by tensor."""

    def __init__(self, state: PeerState, settings: SwarmSettings) -> None:
        self._state = state
        self._precision = Precision(state, settings)
        self._is_float32 = settings.share_encoding == "float32"
        # By stripe index, each segment's largest difference over its RMS, for the last share received.
        self._peak_ratios: dict[int, Float64Array] = {}

    def compute_sketch(self, seed: int) -> Float32Array:
        return sketch.compute_sketch(self._state.holding.estimate, self._state.schema.bounds, seed)

    def compute_precise_sketch(self, seed: int) -> Float64Array | None:
        """Return `PairOffer.precise_sketch`."""
        if not self._precision.is_wide_integer.any():
            return None
        return sketch.compute_precise_sketch(self._state.holding.estimate, self._state.schema.bounds, seed)

    def estimate_distances(
        self, partner_sketch: Float32Array, seed: int, precise_sketch: Float64Array | None = None
    ) -> Float64Array:
        """Return the distances from the estimate with those sketches for `seed`, or raise ProtocolError."""
        estimate, bounds = self._state.holding.estimate, self._state.schema.bounds
        return sketch.estimate_distances(estimate, bounds, seed, partner_sketch, precise_sketch)

    def check_distances(self, distances: Float64Array) -> None:
        """Raise ProtocolError unless `distances` has one valid value for each tensor."""
        tensor_count = len(self._state.schema.bounds) - 1
        if len(distances) != tensor_count or not np.all((distances >= 0) & (distances <= np.float64(MAX_MAGNITUDE))):
            raise ProtocolError(f"distances must be {tensor_count} finite, non-negative values")

    def is_within_tolerance(self, distances: Float64Array) -> bool:
        return all(
            np.all(distances[stripe.tensor_range] <= self._precision.compute_tolerances(stripe))
            for stripe in self._state.stripes
        )

    def measure_tails(self) -> None:
        """Record the shape of the pending mass, which after a credit is the difference from a partner."""
        for index, mass in self._state.holding.pending.items():
            bounds = self._state.stripes[index].bounds
            peaks, magnitudes = np.maximum.reduceat(np.abs(mass), bounds[:-1]), compute_rms(mass, bounds)
            self._peak_ratios[index] = np.divide(peaks, magnitudes, out=np.zeros_like(peaks), where=magnitudes > 0)

    def build_exact_share(self, weight: int) -> WeightShare:
        return WeightShare(weight, tuple(map(self._state.holding.get_digest, self._state.stripes)), {})

    def build_rounded_share(
        self, weight: int, returned_weight: int, distances: Float64Array
    ) -> tuple[WeightShare, dict[int, Buffer]]:
        """Return a share of `weight`, and its `Delivery.residues` for a receiver at `distances`.

        The step shrinks with `returned_weight`, that of the receiver's own share. Otherwise a light, distant receiver
        would leave the sender with a remainder that is large beside the change of its estimate.
        """
        digests: list[int] = []
        copies: dict[int, Buffer] = {}
        residues: dict[int, Buffer] = {}
        for stripe in self._state.stripes:
            spreads = np.maximum(distances[stripe.tensor_range], self._precision.compute_tolerances(stripe) / 2)
            values = self._round_stripe(stripe, spreads * min(1.0, 2 * returned_weight / weight))
            digests.append(compute_digest(values))
            segments, radii = np.split(values, stripe.bounds[1:-1]), spreads * self._choose_radius_ratios(stripe)
            whole = [encode_exact(each, (0, len(each))) for each in segments]
            reduced = [encode_residues(each, (0, len(each)), [radii[index]]) for index, each in enumerate(segments)]
            copies[stripe.index] = b"".join(whole)
            # A sparse segment can be smaller than its residues.
            residues[stripe.index] = b"".join(min(each, key=len) for each in zip(whole, reduced, strict=True))
        return WeightShare(weight, tuple(digests), copies), residues

    def _choose_radius_ratios(self, stripe: Stripe) -> Float64Array:
        """Return, for each segment of `stripe`, the largest difference that residues cover, over the RMS difference."""
        sizes = np.diff(stripe.bounds)
        expected = np.sqrt(np.where(sizes <= _MAX_SPARSE_SIZE, sizes, 2 * np.log(sizes)))
        excess = np.maximum(0, self._peak_ratios.get(stripe.index, expected) - expected)
        ratios: Float64Array = expected + _RADIUS_MARGIN + _TAIL_FACTOR * excess
        return ratios

    def _round_stripe(self, stripe: Stripe, distances: Float64Array) -> Array:
        holding, tolerances = self._state.holding, self._precision.compute_tolerances(stripe)
        values = stripe.select(holding.estimate).astype(np.float64)
        if self._is_float32:
            rounded = round_to_float32(values)
            is_accurate = np.abs(rounded - values) <= np.repeat(tolerances, np.diff(stripe.bounds))
            return holding.cast_values(np.where(is_accurate, rounded, values))
        is_positive = np.minimum.reduceat(values, stripe.bounds[:-1]) > 0
        ratios = np.where(is_positive & self._precision.find_exact_segments(stripe), _VARIANCE_STEP_RATIO, _STEP_RATIO)
        steps = np.exp2(np.floor(np.log2(ratios * np.maximum(distances, tolerances / 2))))
        for (start, end), step in zip(pairwise(stripe.bounds), steps.tolist(), strict=True):
            values[start:end] = np.rint(values[start:end] / step) * step
        return holding.cast_values(values)
