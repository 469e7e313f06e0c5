"""The rows of a stripe, and the choice of those that the next block has. It depends only on earlier blocks.

Trainers do not see their remainders, so they repeat the correction of an unsent row. A row's *load* is the weight of
the steps whose change of it is still in a remainder, over their divisors. A load of 1 moves it as far as one step of
all trainers would, so a row is *due* when its load is expected to reach that. Others compete by load and age.
journal/bugs/W284-late-rows-overshoot.md has the measurements.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import pairwise

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from pushsum.base.arrays import Array, Float64Array
from pushsum.tensors.schema import TensorSchema
from pushsum.tensors.stripes import Stripe, clip_segments
from pushsum.tensors.variance_names import is_variance_name

ROW_SIZE = 64
# Smaller models, tensors and segments cost few bytes, and stay exact. So do vectors, which include most statistics.
MIN_MODEL_SIZE, _MIN_TENSOR_SIZE, _MIN_SEGMENT_SIZE = 2**17, 4096, 1024
# A block has all rows of a tensor with fewer.
_MIN_SPARSE_ROW_COUNT = 8192
# A block has the first fraction of a tensor's rows, or the due ones and the second fraction if that is more.
SPARSE_ROW_FRACTION, _MIN_OPTIONAL_ROW_FRACTION = 0.12, 0.03
# With more due rows than this, it has all.
_MAX_DUE_ROW_FRACTION = 0.6
# Loads are integers with this many units in 1.
_LOAD_UNITS = 2**14
_DUE_LOAD = 0.9 * _LOAD_UNITS
# A row without a load can still be in the remainder of a trainer that has missed its last block.
_MIN_LOAD = _LOAD_UNITS / 512
# A row's rate is the part of the last block's weight that has changed it, or this part of its previous rate.
_RATE_DECAY = 0.75
# A row is sent after this many blocks at the latest. The rows of one block become due over the second half of that.
_MAX_AGE = 250
# A level is the logarithm of an energy to the base 2 ** 0.5, plus this offset.
_LEVEL_OFFSET = 210
# This many rows fit the CPU's cache.
_CHUNK_ROW_COUNT = 512


@dataclass(frozen=True, slots=True, eq=False)
class RowLayout:
    """A row is ROW_SIZE consecutive values of a tensor, or fewer at either end of a segment."""

    sizes: Array
    # Those of the segments, in rows.
    bounds: tuple[int, ...]
    # For each segment.
    tensor_indexes: range
    is_compressible: Array


def get_row_layout(schema: TensorSchema, stripe: Stripe) -> RowLayout:
    return _build_row_layout(schema, stripe.start, stripe.stop)


@lru_cache(maxsize=16)
def _build_row_layout(schema: TensorSchema, start: int, stop: int) -> RowLayout:
    tensor_range, bounds = clip_segments(schema.bounds, start, stop)
    tensor_indexes, specs = range(tensor_range.start, tensor_range.stop), [each for each in schema.specs if each.size]
    sizes, is_compressible, names = [], [], _find_compressible_names(schema)
    for index, (first, last) in zip(tensor_indexes, pairwise(bounds), strict=True):
        spec, offset = specs[index], (start + first - schema.bounds[index]) % ROW_SIZE
        sizes.append(np.diff(np.r_[0, ROW_SIZE - offset : last - first : ROW_SIZE, last - first]).astype(np.uint8))
        is_compressible.append(spec.name in names and last - first >= _MIN_SEGMENT_SIZE)
    row_bounds = tuple(np.cumsum([0, *map(len, sizes)]).tolist())
    return RowLayout(np.concatenate(sizes), row_bounds, tensor_indexes, np.array(is_compressible))


def _find_compressible_names(schema: TensorSchema) -> set[str]:
    """Return the names of the large matrices. A model without any is flattened, so its largest vectors count."""
    specs = [each for each in schema.specs if "float" in each.dtype and not is_variance_name(each.name)]
    matrix_names = {each.name for each in specs if len(each.shape) > 1 and each.size >= _MIN_TENSOR_SIZE}
    names = matrix_names or {each.name for each in specs if each.size >= MIN_MODEL_SIZE}
    return names if schema.size >= MIN_MODEL_SIZE else set()


def update_statistics(
    statistics: bytes,
    layout: RowLayout,
    is_sent: Array,
    mass: Float64Array,
    divisor: float,
    row_weights: Float64Array | None = None,
    block_weight: float = math.inf,
) -> bytes:
    """Return the statistics after a block adds the rows `is_sent` of `mass / divisor`. They are bit-exact.

    They have loads and rates only with `row_weights`, the weight of the block's steps that have changed each row.
    A block sends only the remainders of its own authors, so it removes `block_weight / divisor` of a sent row's load.
    """
    levels, ages, loads, rates = _decode_statistics(statistics, layout)
    energies = (_compute_row_energies(layout, is_sent, mass, divisor) / (ages[is_sent] + 1.0)).clip(1e-100, 1e100)
    levels[is_sent] = (np.frexp(energies * energies)[1] + _LEVEL_OFFSET).clip(1, 255)
    statistics = np.stack([levels, np.where(is_sent, 0, np.minimum(ages, _MAX_AGE) + 1)]).astype(np.uint8).tobytes()
    if row_weights is None:
        return statistics
    block_weight = min(block_weight, divisor) or divisor
    added_loads, new_rates = (np.ceil(row_weights / each * _LOAD_UNITS) for each in (divisor, block_weight))
    loads = np.where(is_sent, loads * (1 - block_weight / divisor), loads + added_loads)
    table = np.stack([loads, np.maximum(new_rates, rates * _RATE_DECAY)])
    return statistics + table.clip(0, 2**16 - 1).astype("<u2").tobytes()


def _compute_row_energies(layout: RowLayout, is_sent: Array, mass: Float64Array, divisor: float) -> Float64Array:
    """Return the sum of squares of each sent row of `mass / divisor`, added in a fixed order."""
    sizes = layout.sizes[is_sent]
    starts, energies = np.cumsum(layout.sizes, dtype=np.int64)[is_sent] - sizes, np.empty(len(sizes))
    windows = sliding_window_view(mass if len(mass) >= ROW_SIZE else np.pad(mass, (0, ROW_SIZE)), ROW_SIZE)
    for first in range(0, len(sizes), _CHUNK_ROW_COUNT):
        chunk = slice(first, first + _CHUNK_ROW_COUNT)
        squares = windows[np.minimum(starts[chunk], len(windows) - 1)]
        for index in np.flatnonzero(sizes[chunk] < ROW_SIZE).tolist():
            start, size = int(starts[first + index]), int(sizes[first + index])
            squares[index, :size], squares[index, size:] = mass[start : start + size], 0
        squares /= divisor
        squares *= squares
        while (width := squares.shape[1] // 2) > 0:
            squares = squares[:, :width] + squares[:, width:]
        energies[chunk] = squares[:, 0]
    return energies


def select_rows(layouts: Sequence[RowLayout], statistics: Sequence[bytes], stripe_index: int) -> Array:
    """Return whether the stripe's next block has each row. A tensor's rows compete across all stripes."""
    layout = layouts[stripe_index]
    is_selected = np.ones(len(layout.sizes), bool)
    tables = [_decode_statistics(*each) for each in zip(statistics, layouts, strict=True)]
    for segment_index in np.flatnonzero(layout.is_compressible).tolist():
        tensor_index, segment = (
            layout.tensor_indexes[segment_index],
            slice(*layout.bounds[segment_index : segment_index + 2]),
        )
        parts = [
            table[:, each.bounds[index] : each.bounds[index + 1]]
            for table, each in zip(tables, layouts, strict=True)
            if 0 <= (index := tensor_index - each.tensor_indexes.start) < len(each.tensor_indexes)
        ]
        threshold = _find_threshold(parts)
        is_selected[segment] = _compute_priorities(tables[stripe_index][:, segment]) >= threshold
    return is_selected


def find_changed_rows(layout: RowLayout, mass: Array) -> Array:
    """Return whether each row is compressible, and has a value of `mass` other than 0."""
    is_changed = np.logical_or.reduceat(mass != 0, np.cumsum(layout.sizes, dtype=np.int64) - layout.sizes)
    return np.where(np.repeat(layout.is_compressible, np.diff(layout.bounds)), is_changed, False)


def has_unsent_rows(statistics: bytes, layout: RowLayout) -> bool:
    """Return whether the last compressed block of a stripe with `statistics` has omitted any row."""
    return bool(statistics[len(layout.sizes) : 2 * len(layout.sizes)].strip(b"\0"))


def _decode_statistics(statistics: bytes, layout: RowLayout) -> Array:
    """Return the levels, ages, loads and rates. Level 0 marks a row that no block has had."""
    row_count = len(layout.sizes)
    table = np.zeros((4, row_count), np.uint16)
    if len(statistics) in (2 * row_count, 6 * row_count):
        table[:2] = np.frombuffer(statistics, np.uint8, 2 * row_count).reshape(2, -1)
    if len(statistics) == 6 * row_count:
        table[2:] = np.frombuffer(statistics, "<u2", offset=2 * row_count).reshape(2, -1)
    return table


def _find_threshold(parts: list[Array]) -> float:
    """Return the least priority to send, from the statistics of each segment of one tensor."""
    priorities = np.concatenate([_compute_priorities(each)[each[0] > 0] for each in parts])
    if len(priorities) < _MIN_SPARSE_ROW_COUNT or (due_fraction := np.isinf(priorities).mean()) > _MAX_DUE_ROW_FRACTION:
        return 0.0
    fraction = max(SPARSE_ROW_FRACTION, due_fraction + _MIN_OPTIONAL_ROW_FRACTION)
    return float(np.sort(priorities)[-math.ceil(fraction * len(priorities))])


def _compute_priorities(table: Array) -> Float64Array:
    """Return a positive priority for each row, which is infinite if the row is due."""
    levels, ages, loads, rates = table.astype(np.float64)
    # It breaks ties, which would exceed the fraction of rows.
    offsets = np.arange(len(levels)) * 0.6180339887498949 % 1
    is_due = (levels == 0) | (loads + rates >= _DUE_LOAD) | (ages >= _MAX_AGE * (1 - offsets / 2))
    return np.where(is_due, np.inf, (loads + rates + _MIN_LOAD + offsets) * (ages + 1))
