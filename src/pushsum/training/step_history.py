"""Recognizes a replacement that returns the model to earlier values, from a fixed sample of its parameters.

It never classifies a change that no hook has reported: training on uneven data also returns to earlier values.
"""

import itertools
import math
import zlib
from collections import defaultdict, deque
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from pushsum.base.arrays import Array, Tensors
from pushsum.training.adapters import ModelAdapter

_SAMPLE_SIZE = 4096
_MIN_TENSOR_SAMPLE_SIZE = 16
_MAX_STEP_COUNT = 4096
_RECENT_STEP_COUNT = 64
# Each origin other than the current one is a copy of the model.
_MAX_ORIGIN_COUNT = 3
# A step returns to earlier values if its distance from them is at most this fraction of its norm.
_RETURN_TOLERANCE = 0.25
# The fraction of its norm by which that distance may exceed an ordinary step.
_STRICT_RETURN_TOLERANCE = 0.02


class StepStart(NamedTuple):
    """Samples from before and after the writes that have followed the last training."""

    trained: Array
    written: Array


def _create_hash_queue() -> deque[int]:
    return deque(maxlen=_MAX_STEP_COUNT)


@dataclass(slots=True, eq=False)
class _Segment:
    """The values that the model has had while its progress was measured from `origin`."""

    origin: Tensors
    # The hash of each parameter's sample at the start, and at each step.
    first_hashes: dict[str, int]
    hashes: defaultdict[str, deque[int]] = field(default_factory=lambda: defaultdict(_create_hash_queue))
    # The checksum of each whole parameter at each export.
    checksums: defaultdict[str, deque[int]] = field(default_factory=lambda: defaultdict(_create_hash_queue))


class StepHistory:
    """`sizes` has the element count of each parameter. `max_step_ratio` is that of `TrainerSettings`."""

    def __init__(self, adapter: ModelAdapter, sizes: dict[str, int], max_step_ratio: float) -> None:
        self._adapter = adapter
        self._max_step_ratio = max_step_ratio
        rng, count = np.random.default_rng(0), max(_MIN_TENSOR_SAMPLE_SIZE, _SAMPLE_SIZE // max(1, len(sizes)))
        self._indexes = {
            name: np.sort(rng.choice(size, min(size, count), replace=False)) for name, size in sizes.items() if size
        }
        self._whole_names = {name for name, size in sizes.items() if size <= count}
        sample = self.read_sample()
        self.start = StepStart(sample, sample)
        self._norms: deque[float] = deque(maxlen=_RECENT_STEP_COUNT)
        # Since the last update, oldest first.
        self._segments: list[_Segment] = []

    def read_sample(self) -> Array:
        parts = [self._adapter.sample_tensor(name, indexes) for name, indexes in self._indexes.items()]
        return np.concatenate([np.empty(0), *parts])

    def is_trained(self) -> bool:
        """Return whether the sample has changed since the last step or write."""
        return not np.array_equal(self.read_sample(), self.start.written, equal_nan=True)

    def has_start_values(self, name: str, sample_tensor: Callable[[Array], Array]) -> bool:
        """Return whether the parameter `name` has changed since the last step or write, from a tensor's values.

        `sample_tensor(indexes)` reads that tensor.
        """
        if (indexes := self._indexes.get(name)) is None:
            return False
        start_hash = self._compute_hashes(self.start.written)[name]
        samples = sample_tensor(indexes), self._adapter.sample_tensor(name, indexes)
        return [hash(each.astype(np.float64).tobytes()) == start_hash for each in samples] == [True, False]

    def begin_write(self) -> bool:
        """Call before a change that is not training. Return whether there was training since the last step or write."""
        sample = self.read_sample()
        if is_trained := not np.array_equal(sample, self.start.written, equal_nan=True):
            self.start = StepStart(sample, sample)
        return is_trained

    def end_write(self) -> None:
        self.start = self.start._replace(written=self.read_sample())

    def set_start(self, start: StepStart) -> None:
        self.start = start

    def start_segment(self, origin: Tensors, *, keeps_steps: bool) -> None:
        """Call after the origin has moved. `keeps_steps` is False if the earlier steps were submitted or discarded."""
        segments = self._segments if keeps_steps else []
        kept = sorted(segments, key=lambda each: bool(each.checksums))[1 - _MAX_ORIGIN_COUNT :]
        sample = self.read_sample()
        self._segments = [*filter(kept.__contains__, segments), _Segment(dict(origin), self._compute_hashes(sample))]
        self._add_hashes(sample)

    def record_export(self) -> None:
        """Call when the application may copy the model, unless a replacement is still part of the progress."""
        for name in self._indexes:
            self._segments[-1].checksums[name].append(self._compute_checksum(name))

    def find_origin(self, names: Collection[str]) -> Tensors | None:
        """Return the origin at the step or export whose values the last writes have restored in parameters `names`."""
        trained, written = map(self._compute_hashes, self.start)
        has_export = any(each.checksums for each in self._segments)
        checksums = {name: self._compute_checksum(name) for name in names if has_export}

        def is_restored(segment: _Segment, name: str) -> bool:
            # If a sample has not changed in the segment, older values that differ elsewhere may have it too.
            is_unique = name in self._whole_names or written[name] not in (trained[name], segment.first_hashes[name])
            is_exported = checksums.get(name) in segment.checksums.get(name, ())
            return is_exported or (is_unique and written[name] in segment.hashes[name])

        segments = (each for each in reversed(self._segments) if all(is_restored(each, name) for name in names))
        return next((each.origin for each in segments), None)

    def has_returned_to(self, sample: Array, *, allows_step: bool) -> bool:
        """Return whether the model has moved from the last write to `sample`, or if `allows_step` a step past it."""
        current = self.read_sample()
        norm, distance = _measure_distance(current, self.start.written), _measure_distance(current, sample)
        limit = self._max_step_ratio * max(self._norms) if allows_step and self._norms else 0.0
        return distance < _RETURN_TOLERANCE * norm and distance - _STRICT_RETURN_TOLERANCE * norm <= limit < norm

    def record_step(self, *, is_step: bool) -> None:
        """Record the change since `start`, and start the next step. A change of zero counts only if `is_step`."""
        sample = self.read_sample()
        norm = _measure_distance(sample, self.start.written)
        if math.isfinite(norm) and (norm or is_step):
            self._norms.append(norm)
        self._add_hashes(sample)
        self.start = StepStart(sample, sample)

    def _add_hashes(self, sample: Array) -> None:
        for name, value in self._compute_hashes(sample).items():
            self._segments[-1].hashes[name].append(value)

    def _compute_checksum(self, name: str) -> int:
        return zlib.crc32(np.ascontiguousarray(self._adapter.read_tensor(name)).data)

    def _compute_hashes(self, sample: Array) -> dict[str, int]:
        bounds = itertools.pairwise(itertools.accumulate(map(len, self._indexes.values()), initial=0))
        return {name: hash(sample[slice(*each)].tobytes()) for name, each in zip(self._indexes, bounds, strict=True)}


def _measure_distance(first: Array, second: Array) -> float:
    with np.errstate(invalid="ignore", over="ignore"):
        return math.sqrt(np.square(first - second).sum())
