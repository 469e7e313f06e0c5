"""The fixed ranges into which the flat model is cut. Each has one owner in each group."""

from bisect import bisect_left, bisect_right
from dataclasses import dataclass
from itertools import pairwise

from pushsum.base.arrays import Array, Bounds

MAX_STRIPE_COUNT = 32
# Below this size, a stripe's messages cost more than its values.
_MIN_STRIPE_SIZE = 32_768
# An owner sends its stripe to every member. With fewer stripes, that fills a link that carries the model once a round.
_MIN_STRIPE_COUNT = 5
# A smaller model has one stripe. Its payloads are no larger than handshakes, and a second stripe costs 35% more CPU.
_MIN_STRIPED_SIZE = 16_384


@dataclass(frozen=True, slots=True)
class Stripe:
    index: int
    start: int
    stop: int
    # The non-empty tensors that the stripe overlaps, and the offsets of their segments within it.
    tensor_range: slice
    bounds: Bounds
    # For each segment, the size of its whole tensor.
    tensor_sizes: tuple[int, ...]

    @property
    def size(self) -> int:
        return self.stop - self.start

    def select(self, values: Array) -> Array:
        return values[self.start : self.stop]


def choose_stripe_count(parameter_count: int) -> int:
    if parameter_count < _MIN_STRIPED_SIZE:
        return 1
    return min(MAX_STRIPE_COUNT, max(_MIN_STRIPE_COUNT, parameter_count // _MIN_STRIPE_SIZE))


def split_stripes(bounds: Bounds, stripe_count: int) -> tuple[Stripe, ...]:
    stripes, sizes = [], tuple(end - start for start, end in pairwise(bounds))
    for index in range(stripe_count):
        start, stop = bounds[-1] * index // stripe_count, bounds[-1] * (index + 1) // stripe_count
        tensor_range, stripe_bounds = clip_segments(bounds, start, stop)
        stripes.append(Stripe(index, start, stop, tensor_range, tuple(stripe_bounds), sizes[tensor_range]))
    return tuple(stripes)


def clip_segments(bounds: Bounds, start: int, end: int) -> tuple[slice, list[int]]:
    """Return the segments that overlap [start, end), and their bounds relative to `start`."""
    first, last = bisect_right(bounds, start) - 1, bisect_left(bounds, end)
    return slice(first, last), [0, *(bound - start for bound in bounds[first + 1 : last]), end - start]
