"""The arithmetic of one gossip exchange. Only the segments on which two owners disagree are sent."""

from dataclasses import dataclass
from itertools import accumulate

import numpy as np

from pushsum.base.arrays import Array, Bounds, Buffer, Float64Array
from pushsum.codec import lattice
from pushsum.codec.vectors import MAX_MAGNITUDE, STEP_EXACT, STEP_OMITTED, check_magnitude, encode_rounded
from pushsum.errors import ProtocolError
from pushsum.tensors.arithmetic import compute_rms
from pushsum.tensors.stripes import Stripe
from pushsum.wire.messages import GossipMean

_MIN_DISTANCE = 1e-60


@dataclass(frozen=True, slots=True)
class Selection:
    """Some segments of a stripe, as one vector."""

    indexes: list[int]
    ranges: list[slice]
    bounds: Bounds

    @classmethod
    def from_mask(cls, stripe: Stripe, mask: Array) -> "Selection":
        indexes: list[int] = np.flatnonzero(mask).tolist()
        ranges = [slice(stripe.bounds[index], stripe.bounds[index + 1]) for index in indexes]
        return cls(indexes, ranges, tuple(accumulate((each.stop - each.start for each in ranges), initial=0)))

    def gather(self, values: Float64Array) -> Float64Array:
        return np.concatenate([values[:0], *(values[each] for each in self.ranges)])

    def subtract_from(self, target: Float64Array, values: Array) -> None:
        for each, start in zip(self.ranges, self.bounds, strict=False):
            target[each] -= values[start : start + each.stop - each.start]


class PartnerMean:
    """Another group's mean, decoded against the own one. It is complete once `refinement_request` is empty."""

    def __init__(self, stripe: Stripe, message: GossipMean, own_mean: Float64Array) -> None:
        check_segment_values("distances", message.distances, stripe)
        self._stripe, self.message = stripe, message
        is_exact = np.array([index in message.exact_segments for index in range(len(message.distances))])
        self._exact = Selection.from_mask(stripe, is_exact)
        self._rounded = Selection.from_mask(stripe, (message.distances > 0) & ~is_exact)
        if len(message.exact_values) != self._exact.bounds[-1]:
            raise ProtocolError(f"expected {self._exact.bounds[-1]} exact values, got {len(message.exact_values)}")
        if self._exact.indexes:
            check_magnitude(message.exact_values)
        self._decoding = None
        if self._rounded.indexes:
            reference = self._rounded.gather(own_mean)
            self._decoding = lattice.decode_points(message.lattice_data, reference, self._rounded.bounds)

    @property
    def refinement_request(self) -> bytes:
        return self._decoding.request if self._decoding else b""

    def refine(self, data: Buffer) -> None:
        if self._decoding is not None:
            lattice.apply_refinement(self._decoding, data, self._rounded.bounds)

    def encode_difference(self, own_mean: Float64Array, step_ratio: float) -> bytes:
        """Return `own_mean` less the partner's, rounded at `step_ratio` times its RMS. `own_mean` is overwritten."""
        self._exact.subtract_from(own_mean, self.message.exact_values)
        if self._decoding is not None:
            self._rounded.subtract_from(own_mean, self._decoding.points)
        steps = np.full(len(self.message.distances), STEP_OMITTED)
        magnitudes = compute_rms(own_mean, self._stripe.bounds).clip(min=_MIN_DISTANCE)
        steps[self._rounded.indexes] = step_ratio * magnitudes[self._rounded.indexes]
        steps[self._exact.indexes] = STEP_EXACT
        return encode_rounded(own_mean, self._stripe.bounds, steps)


def check_segment_values(name: str, values: Array, stripe: Stripe) -> None:
    if len(values) != len(stripe.bounds) - 1 or not np.all((values >= 0) & (values <= MAX_MAGNITUDE)):
        raise ProtocolError(f"{name} must be {len(stripe.bounds) - 1} finite, non-negative values")
