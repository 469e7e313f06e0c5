"""Conversion between float32 values and the int32 indexes of their nearest lattice points.

The point of `index` is `(index - offset) * step`, in float32. A segment whose step is 0 is exact: its indexes are
the bit patterns of its values. Only element-wise IEEE and integer operations are used, so results are bit-exact on
every machine.
"""

from collections.abc import Iterator
from itertools import pairwise
from typing import Any

import numpy as np

from pushsum.base.arrays import Array, Bounds, Float32Array, Float64Array
from pushsum.codec.integers import split_frames
from pushsum.codec.packing import Reader
from pushsum.errors import ProtocolError
from pushsum.tensors.stripes import clip_segments

# Below this index, the float32 rounding errors of a point add up to less than half a step, so it keeps its index.
MAX_INDEX = 1 << 21
# The headroom is for the wrong candidates of an unfinished decoding.
_INDEX_LIMIT = MAX_INDEX + (1 << 16)
# These limits keep every point finite and normal.
_MAX_VALUE = 2.0**127
_MIN_STEP = 2.0**-100
_MAX_STEP = _MAX_VALUE / MAX_INDEX
_ROUNDING_BIAS = np.float32(1.5 * 2**23)


def cast_values(values: Array, bounds: Bounds, steps: Float64Array) -> tuple[Float32Array, Float32Array]:
    """Return a finite float32 copy of `values`, and `steps` limited to the range that those values allow."""
    result, peaks = np.empty(len(values), np.float32), np.zeros(len(steps), np.float32)
    for start, end in split_frames(len(values)):
        frame = result[start:end]
        segments, frame_bounds = clip_segments(bounds, start, end)
        with np.errstate(over="ignore"):
            frame[:] = values[start:end]
        # The magnitudes of floats are ordered like their bit patterns, whose maximum is faster to compute.
        frame_peaks = np.maximum.reduceat(frame.view(np.int32) & 0x7FFFFFFF, frame_bounds[:-1]).view(np.float32)
        if frame_peaks.max() > _MAX_VALUE:
            np.clip(frame, -_MAX_VALUE, _MAX_VALUE, out=frame)
        np.maximum(peaks[segments], frame_peaks, out=peaks[segments])
    floors = np.maximum(peaks.astype(np.float64) / MAX_INDEX, _MIN_STEP)
    return result, (np.fmin(np.fmax(steps, floors), _MAX_STEP) * (steps != 0)).astype(np.float32)


def read_steps(reader: Reader, bounds: Bounds) -> Float32Array:
    """Read one effective step for each segment."""
    steps = reader.read_array("<f4", len(bounds) - 1).copy()
    if not all(step == 0 or _MIN_STEP <= step <= _MAX_STEP for step in steps.tolist()):
        raise ProtocolError(f"a step is neither 0 nor between {_MIN_STEP:.1e} and {_MAX_STEP:.1e}")
    return steps


class Grid:
    """The lattice of the values in [start, end)."""

    def __init__(self, bounds: Bounds, steps: Float32Array, offset: float, start: int, end: int) -> None:
        segments, frame_bounds = clip_segments(bounds, start, end)
        step_list = steps[segments].tolist()
        self._offset = np.float32(offset)
        ranges = list(pairwise(frame_bounds))
        self._exact_slices = [slice(*pair) for pair, step in zip(ranges, step_list, strict=True) if step == 0]
        self._steps: Any = np.array([step or 1.0 for step in step_list], np.float32)
        self._steps = self._steps[0] if len(ranges) == 1 else self._steps.repeat([high - low for low, high in ranges])

    def locate_values(self, values: Array) -> tuple[Array, Float32Array]:
        """Return the indexes nearest to `values`, of any magnitude, and how many steps each value is above its own."""
        with np.errstate(over="ignore"):
            narrowed = values.astype(np.float32, copy=False)
            coordinates = narrowed / self._steps
        coordinates += self._offset
        coordinates.clip(-_INDEX_LIMIT, _INDEX_LIMIT, out=coordinates)
        for exact in self._exact_slices:
            coordinates[exact] = 0
        nearest = np.rint(coordinates)
        coordinates -= nearest
        return self._insert_patterns(_convert_to_integers(nearest), narrowed), coordinates

    def compute_indexes(self, values: Float32Array) -> Array:
        """Return the indexes nearest to `values`, which are lattice points or come from `cast_values`."""
        coordinates = values / self._steps
        coordinates += self._offset
        for exact in self._exact_slices:
            coordinates[exact] = 0
        return self._insert_patterns(_convert_to_integers(coordinates), values)

    def round_values(self, values: Float32Array) -> None:
        """Replace `values`, which come from `cast_values`, by their nearest points."""
        exact_values = [values[exact] + np.float32(0) for exact in self._exact_slices]
        values /= self._steps
        values += self._offset
        np.rint(values, out=values)
        values -= self._offset
        values *= self._steps
        for exact, saved in zip(self._exact_slices, exact_values, strict=True):
            values[exact] = saved

    def write_points(self, indexes: Array, points: Float32Array) -> None:
        """Write the points of `indexes` to `points`, a separate array. Any int32 index gives a finite point."""
        points[:] = indexes
        points.clip(-_INDEX_LIMIT, _INDEX_LIMIT, out=points)
        points -= self._offset
        points *= self._steps
        for exact in self._exact_slices:
            values = _fold_patterns(indexes[exact]).view(np.float32)
            points[exact] = np.where(np.isfinite(values), values, 0)

    def _insert_patterns(self, indexes: Array, values: Float32Array) -> Array:
        for exact in self._exact_slices:
            # Adding zero turns -0.0 into 0.0.
            indexes[exact] = _fold_patterns(values[exact] + np.float32(0))
        return indexes


def iterate_grids(bounds: Bounds, steps: Float32Array, offset: float) -> Iterator[tuple[slice, Grid]]:
    """Yield the range and the grid of each frame."""
    for start, end in split_frames(bounds[-1]):
        yield slice(start, end), Grid(bounds, steps, offset, start, end)


def _convert_to_integers(values: Float32Array) -> Array:
    """Round `values`, whose magnitudes are below 2 ** 22, to int32 in their own memory."""
    # The sum has no fraction bits left, so the addition rounds like np.rint and leaves the integer in the mantissa.
    values += _ROUNDING_BIAS
    integers = values.view(np.int32)
    integers -= _ROUNDING_BIAS.view(np.int32)
    return integers


def _fold_patterns(values: Array) -> Array:
    """XOR a hash of the high half into the low half, which is all that refinement compares. Self-inverse."""
    patterns = values.view(np.uint32)
    folded: Array = patterns ^ ((patterns >> 16) * np.uint32(0x9E3779B1) >> 16)
    return folded.view(np.int32)
