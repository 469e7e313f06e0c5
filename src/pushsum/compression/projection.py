"""The form in which all members of a collection upload their steps, and in which its block has their sum.

A compressed segment becomes its selected rows, rotated, in units of the segment's grid step. The rotation makes the
values Gaussian, so they fit a small modulus, and no size shows which rows a member has changed.
A projection for sparse rows appends a segment of *row counts*: for each row, how many members have changed it.
"""

import random
import struct
import zlib
from dataclasses import dataclass, replace
from functools import lru_cache
from itertools import accumulate, pairwise
from typing import Annotated

import numpy as np
import xxhash
from numpy.typing import DTypeLike

from pushsum.base.arrays import Array, Bounds, Float64Array
from pushsum.base.constraints import Range
from pushsum.codec.exact import round_to_grid
from pushsum.codec.packing import Reader, compress_bytes
from pushsum.codec.rotation import MAX_FLOAT32_INDEX, compute_rotated_size, invert_rotation, rotate_segment
from pushsum.compression.rows import RowLayout, get_row_layout
from pushsum.errors import ProtocolError
from pushsum.tensors.arithmetic import compute_max_magnitude, compute_rms
from pushsum.tensors.schema import TensorSchema
from pushsum.tensors.stripes import Stripe

MIN_GRID_STEP, MAX_GRID_STEP = 1e-100, 1e70
# `invert_rotation` is bit-exact up to this magnitude.
MAX_INTEGER = 2.0**40
# The largest grid step of a partial sum over its RMS. The noise has about 1% of its energy at most.
_PARTIAL_SUM_STEP_RATIO = 0.25
CommonRms = tuple[Annotated[float, Range(0, MAX_GRID_STEP)], ...]


@dataclass(frozen=True, slots=True)
class Projection:
    # A compressed bitmap of the selected rows.
    rows: bytes
    # For each segment. 0 marks one that is not compressed. A further one is the step weight of a row count of 1.
    grid_steps: tuple[Annotated[float, Range(0, MAX_GRID_STEP)], ...]
    # With row counts, the divisor that the owner expects for the block.
    divisor: Annotated[float, Range(0, MAX_GRID_STEP)] = 0.0
    # Empty, or for each segment the RMS of the part that all steps have in common, for a step weight of 1.
    # A block has that of its own steps, and a collection that of the last block.
    common_rms: CommonRms = ()

    @classmethod
    def from_rows(cls, is_selected: Array, grid_steps: Float64Array) -> "Projection":
        return cls(compress_bytes(np.packbits(is_selected), zlib.Z_RLE), tuple(grid_steps.tolist()))

    def compute_digest(self) -> int:
        """Return a 48-bit digest of `rows` and `divisor`, which a block keeps. It is 0 without row counts."""
        return xxhash.xxh3_64_intdigest(struct.pack("<d", self.divisor) + self.rows) >> 16 | 1 if self.divisor else 0

    def predict_common_rms(self, step_weight: float) -> tuple[float, ...]:
        """Return for each segment the RMS, in grid steps, of the common part of steps with that total weight."""
        pairs = zip(self.common_rms, self.grid_steps, strict=False)
        return tuple(rms * step_weight / step if step >= MIN_GRID_STEP else 0.0 for rms, step in pairs)


class Projector:
    """Converts between the masses of a stripe with `layout` and their form under `projection`."""

    def __init__(self, projection: Projection, layout: RowLayout) -> None:
        """Raise ProtocolError unless `projection` fits `layout`, and selects all rows that are not compressible."""
        reader, row_count, grid_steps = Reader(projection.rows), len(layout.sizes), np.array(projection.grid_steps)
        self.is_selected = np.unpackbits(reader.read_compressed(-(-row_count // 8)), count=row_count).view(np.bool_)
        reader.check_exhausted()
        self.has_row_counts = len(grid_steps) == len(layout.bounds) and bool(grid_steps[-1] >= MIN_GRID_STEP)
        self.grid_steps = grid_steps = grid_steps[:-1] if self.has_row_counts else grid_steps
        if not np.array_equal(grid_steps >= MIN_GRID_STEP, layout.is_compressible) or (
            grid_steps[~layout.is_compressible].any()
            or not self.is_selected[np.repeat(~layout.is_compressible, np.diff(layout.bounds))].all()
        ):
            raise ProtocolError("a projection must have a grid step for each compressible segment, and all other rows")
        self.projection, self.layout, self.has_all_rows = projection, layout, bool(self.is_selected.all())
        self.counts = np.add.reduceat(layout.sizes * self.is_selected, layout.bounds[:-1], dtype=np.int64).tolist()
        # No segment may be empty.
        sizes = [
            compute_rotated_size(max(1, count)) if step else count
            for count, step in zip(self.counts, grid_steps, strict=True)
        ]
        self.mass_bounds: Bounds = tuple(accumulate(sizes, initial=0))
        self.bounds: Bounds = self.mass_bounds + (sum(sizes) + row_count,) * self.has_row_counts

    def build_mask(self) -> Array:
        """Return whether each value of the stripe is selected."""
        return np.repeat(self.is_selected, self.layout.sizes)

    def project_mass(self, mass: Array, dtype: DTypeLike = np.float64) -> Float64Array:
        """Return the selected rows of `mass` in their projected form, not yet rounded and without row counts.

        The rotation is computed in `dtype`. Other segments stay exact.
        """
        selected = mass if self.has_all_rows else mass[self.build_mask()]
        values = (np.empty if all(self.counts) else np.zeros)(self.mass_bounds[-1])
        for source, target, step in self._list_segments():
            values[target] = rotate_segment(selected[source], 1 / step, dtype) if step else selected[source]
        return values

    def expand_mass(self, values: Float64Array) -> Float64Array:
        """Invert `project_mass`, with the same bits on every machine. Raise ProtocolError for invalid integers."""
        if not len(values):
            return values
        selected = np.empty(sum(self.counts))
        for source, target, step in self._list_segments():
            if step:
                invert_rotation(_narrow_indexes(values[target]), step, source.stop - source.start, selected[source])
            else:
                selected[source] = values[target]
        if self.has_all_rows:
            return selected
        mass = np.zeros(len(mask := self.build_mask()))
        mass[mask] = selected
        return mass

    def compute_row_weights(self, values: Float64Array) -> Float64Array | None:
        """Return the weight of the steps that have changed each row, or None if `values` has no row counts."""
        if not (self.has_row_counts and len(values)):
            return None
        counts: Float64Array = values[self.mass_bounds[-1] :].clip(0, MAX_INTEGER)
        return counts * self.projection.grid_steps[-1]

    def coarsen_sum(
        self, values: Float64Array, step_ratio: float, rng: random.Random
    ) -> tuple[Projection, Float64Array]:
        """Round each compressed segment of `values` to `step_ratio` times its RMS, unless its grid is coarser.

        The rounding is stochastic. The rotation never changes, so similar sums would otherwise get the same error.
        """
        values, grid_steps = values.copy(), list(self.projection.grid_steps)
        for index, (start, stop) in enumerate(pairwise(self.mass_bounds)):
            if grid_steps[index]:
                part = values[start:stop].clip(-MAX_INTEGER, MAX_INTEGER, out=values[start:stop])
                factor = max(1.0, step_ratio * float(compute_rms(part, (0, len(part)))[0]))
                part /= factor
                part[:] = round_to_grid(part, (0, len(part)), np.ones(1), rng)
                grid_steps[index] = min(MAX_GRID_STEP, grid_steps[index] * factor)
        return replace(self.projection, grid_steps=tuple(grid_steps)), values

    def round_partial_sum(self, values: Float64Array, rng: random.Random) -> Float64Array:
        """Round each wide compressed segment of `values` stochastically to multiples of a power of two.

        A sum then has at most 5 bits a value, however many steps it has. The units stay those of the projection.
        """
        steps = _PARTIAL_SUM_STEP_RATIO * compute_rms(values, self.mass_bounds) * (self.grid_steps > 0)
        result = values.copy() if (steps >= 2).any() else values
        for index in np.flatnonzero(steps >= 2).tolist():
            part = result[self.mass_bounds[index] : self.mass_bounds[index + 1]]
            part[:] = round_to_grid(part, (0, len(part)), steps[index : index + 1], rng)
        return result

    def _list_segments(self) -> list[tuple[slice, slice, float]]:
        """Return the range among the selected values, the projected range and the step of each nonempty segment."""
        ranges = zip(pairwise(accumulate(self.counts, initial=0)), pairwise(self.mass_bounds), strict=True)
        return [
            (slice(*source), slice(*target), step)
            for (source, target), step in zip(ranges, self.grid_steps.tolist(), strict=True)
            if source[0] < source[1]
        ]


def _narrow_indexes(values: Float64Array) -> Array:
    """Return `values` in the narrowest dtype in which `invert_rotation` is exact, or raise ProtocolError."""
    peak = compute_max_magnitude(values)
    indexes = values.astype(np.float32 if peak <= MAX_FLOAT32_INDEX else np.float64)
    if not (peak <= MAX_INTEGER and (np.rint(indexes, out=indexes) == values).all()):
        raise ProtocolError(f"a compressed segment must have integers of at most {MAX_INTEGER:g}")
    return indexes


def get_projector(schema: TensorSchema, stripe: Stripe, projection: Projection) -> Projector:
    """Raise ProtocolError unless `projection` fits `stripe`."""
    return _create_projector(projection, get_row_layout(schema, stripe))


_create_projector = lru_cache(maxsize=32)(Projector)
