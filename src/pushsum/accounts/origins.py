"""The model from which a branch has trained. The average of two networks with different origins is not a trained model.

See journal/bugs/W283-second-origin.md.
"""

from collections import defaultdict
from dataclasses import dataclass, replace
from typing import Annotated

import numpy as np

from pushsum.accounts.author_log import Label
from pushsum.accounts.layout import MAX_STRIPE_COUNT
from pushsum.accounts.manifest import Manifest, view_rows
from pushsum.accounts.parts import Part
from pushsum.accounts.sums import Height, Identifier, compute_model_digest
from pushsum.base.arrays import Array, Bounds
from pushsum.base.constraints import MaxLength
from pushsum.codec.random_bits import generate_random_words

_SKETCH_SIZE = 16
_CHUNK_SIZE = 1 << 12
# Averages of equal joined models differ by their rounding, which is far less. Two initializations differ by about 1.4.
_MAX_RELATIVE_DISTANCE = 0.02
# An older origin is kept unless the younger one has over this many times its steps.
_MAX_STEP_COUNT_RATIO = 2
# Random projections of a stripe's values. Empty stands for unknown values.
Sketch = Annotated[tuple[float, ...], MaxLength(_SKETCH_SIZE)]
ModelSketch = Annotated[tuple[Sketch, ...], MaxLength(MAX_STRIPE_COUNT)]


@dataclass(frozen=True, slots=True)
class BranchOrigin:
    digest: Identifier
    sketch: Sketch
    # The least label in the first block, and its author. A label is the wall time of its run, in all stripes alike.
    first_step: tuple[Label, Identifier] = (0, 0)
    # The `sketch` of every stripe when the first one began to train. The first block with steps sets it.
    model_sketch: ModelSketch = ()
    # Likewise with the plain updates, if there were any. An adoption moves a part of those into the joined models.
    estimate_sketch: ModelSketch = ()
    # A bit for each segment of the stripe: whether all its values were positive.
    positive_segments: bytes = b""

    def select_stripe(self, stripe_index: int) -> "BranchOrigin":
        """Return the origin with only that stripe's part of `model_sketch` and `estimate_sketch`."""
        selected = slice(stripe_index, stripe_index + 1)
        return replace(self, model_sketch=self.model_sketch[selected], estimate_sketch=self.estimate_sketch[selected])

    @classmethod
    def from_values(cls, values: Array) -> "BranchOrigin":
        factors = np.tile((generate_random_words("origin", _CHUNK_SIZE) / 2.0**16 - 0.5) / len(values), 2)
        sums = np.zeros(_CHUNK_SIZE)
        # Element-wise operations give every peer the same bits.
        with np.errstate(under="ignore"):
            for start in range(0, len(values), _CHUNK_SIZE):
                # Each chunk has the factors of the previous one, rotated by one index.
                chunk, offset = values[start : start + _CHUNK_SIZE], -(start // _CHUNK_SIZE) % _CHUNK_SIZE
                sums[: len(chunk)] += chunk * factors[offset : offset + len(chunk)]
        while len(sums) > _SKETCH_SIZE:
            sums = sums[::2] + sums[1::2]
        return cls(compute_model_digest(values.data), tuple(sums.tolist()))


@dataclass(frozen=True, slots=True)
class OriginClaim:
    """What decides between two peers' whole models."""

    # By stripe index. None if the stripe has no branch, or one of an earlier release.
    origins: Annotated[tuple[BranchOrigin | None, ...], MaxLength(MAX_STRIPE_COUNT)]
    # The least `BranchOrigin.first_step`, and a combination of the digests, of the stripes with steps.
    first_step: tuple[Label, Identifier]
    digest: Identifier
    # The least of any stripe.
    step_count: Height
    # The most stripes that have steps of one author. Stripes from several origins, or with a part of a step, have few.
    common_stripe_count: Height
    # The greatest `step_count` that the peer has seen in a conflict in this run, its opponents' values included.
    seen_step_count: Height = 0

    def conflicts_with(self, other: "OriginClaim") -> bool:
        return not all(map(are_compatible, self.origins, other.origins))

    def outranks(self, other: "OriginClaim") -> bool:
        """The oldest origin wins of those with at least half the steps of any that either peer has seen.

        For two origins that is `is_first_kept`, whose order has cycles among three.
        """
        if self.common_stripe_count != other.common_stripe_count:
            return self.common_stripe_count > other.common_stripe_count
        max_step_count = self.find_max_step_count(other)
        return self._compute_sort_key(max_step_count) <= other._compute_sort_key(max_step_count)

    def find_max_step_count(self, other: "OriginClaim") -> int:
        return max(self.step_count, self.seen_step_count, other.step_count, other.seen_step_count)

    def _compute_sort_key(self, max_step_count: int) -> tuple[int, tuple[int, int], int]:
        return max(0, max_step_count - _MAX_STEP_COUNT_RATIO * self.step_count), self.first_step, self.digest


def find_positive_segments(values: Array, bounds: Bounds) -> Array:
    is_positive: Array = np.minimum.reduceat(values, bounds[:-1]) > 0
    return is_positive


def are_compatible(first: BranchOrigin | None, second: BranchOrigin | None) -> bool:
    """Return whether branches with these origins may be averaged. That of an upgraded model is None, for unknown."""
    if first is None or second is None:
        return True
    if not (first.model_sketch and second.model_sketch):
        return _are_close(first.sketch, second.sketch)
    pairs = (first.model_sketch, second.model_sketch), (first.estimate_sketch, second.estimate_sketch)
    return any(left and right and all(map(_are_close, left, right)) for left, right in pairs)


def _are_close(first: Sketch, second: Sketch) -> bool:
    limit = _MAX_RELATIVE_DISTANCE * max(map(abs, first + second), default=0.0)
    return all(abs(left - right) <= limit for left, right in zip(first, second, strict=False))


def is_first_kept(first: BranchOrigin, first_step_count: int, second: BranchOrigin, second_step_count: int) -> bool:
    """Choose one of two incompatible origins. Weights play no part, so a heavy newcomer has no advantage.

    Age alone would let one early trial, or one wrong clock, erase any amount of training. Step counts alone would let
    peers choose differently between two sides that have trained equally long.
    """
    if (first.first_step, first.digest) <= (second.first_step, second.digest):
        return second_step_count <= _MAX_STEP_COUNT_RATIO * first_step_count
    return first_step_count > _MAX_STEP_COUNT_RATIO * second_step_count


def find_first_step(manifest: Manifest) -> tuple[int, int]:
    return min((stop, author_id) for author_id, _, stop in view_rows(manifest.touched.data).tolist())


def subtract_labels(manifest: Manifest, removed: Manifest) -> Manifest:
    """Return the labels that `manifest` has, and of which `removed` has no unit."""
    removed_ranges, parts = defaultdict(list), []
    for author_id, start, stop in view_rows(removed.touched.data).tolist():
        removed_ranges[author_id].append((start, stop))
    for author_id, start, stop in view_rows(manifest.touched.data).tolist():
        kept_start = start
        for removed_start, removed_stop in (*removed_ranges[author_id], (stop, stop)):
            if kept_start < min(removed_start, stop):
                parts.append(Part(author_id, kept_start, min(removed_start, stop)))
            kept_start = max(kept_start, removed_stop)
    return Manifest.from_parts(parts)
