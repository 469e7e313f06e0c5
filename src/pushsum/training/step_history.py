"""Recognizes a model that has returned to earlier values, from a fixed sample of its parameters.

No hook reports an in-place copy. A step counts as one only if it is far larger than the recent steps and also ends
where the model has been before, which training does not do.
"""

import enum
import itertools
import math
from collections import defaultdict, deque
from typing import NamedTuple

import numpy as np

from pushsum.base.arrays import Array
from pushsum.training.adapters import ModelAdapter

_SAMPLE_SIZE = 4096
_MIN_TENSOR_SAMPLE_SIZE = 16
_MAX_STEP_COUNT = 4096
_RECENT_STEP_COUNT = 64
# A step returns to earlier values if its distance from them is at most this fraction of its norm.
_RETURN_TOLERANCE = 0.25
# A step with fewer distinct values can do so by chance, and has a stricter tolerance.
_MIN_DISTINCT_VALUE_COUNT = 32
_STRICT_RETURN_TOLERANCE = 0.02


class StepKind(enum.Enum):
    TRAINING = enum.auto()
    # It returned to the values of an earlier step.
    RESTORE = enum.auto()
    # It undid the load or replacement before it, so it was computed from another copy of the weights.
    OVERWRITE = enum.auto()


class StepStart(NamedTuple):
    """Samples from before and after the writes that have followed the last training."""

    trained: Array
    written: Array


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
        self._norms: deque[float] = deque(maxlen=_MAX_STEP_COUNT)
        # By sequence number. Older ones are sparser, so that their count is logarithmic.
        self._samples = {0: sample}
        # The hash of each parameter's sample at each step since the origin last moved.
        self._hashes: defaultdict[str, deque[int]] = defaultdict(lambda: deque(maxlen=_MAX_STEP_COUNT))
        self._first_hashes: dict[str, int] = {}
        # Whether the first step undid the first load. It is compared with the second, for lack of an earlier one.
        self._is_first_step_suspect = False

    def read_sample(self) -> Array:
        parts = [self._adapter.sample_tensor(name, indexes) for name, indexes in self._indexes.items()]
        return np.concatenate([np.empty(0), *parts])

    def is_trained(self) -> bool:
        """Return whether the sample has changed since the last step or write."""
        return not np.array_equal(self.read_sample(), self.start.written, equal_nan=True)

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

    def restart_hashes(self) -> None:
        """Call after the origin has moved: earlier values then differ from it by more than this peer's steps."""
        sample = self.read_sample()
        self._hashes.clear()
        self._add_hashes(sample)
        self._first_hashes = self._compute_hashes(sample)

    def list_rewound_names(self) -> list[str]:
        """Return the parameters that the last writes have set to their values at a step since `restart_hashes`."""
        trained, written = map(self._compute_hashes, self.start)
        # If a sample has not changed since `restart_hashes`, older values that differ elsewhere may have it too.
        return [
            name
            for name, value in written.items()
            if value in self._hashes[name]
            and (name in self._whole_names or value not in (trained[name], self._first_hashes[name]))
        ]

    def is_replaced_since(self, sample: Array) -> bool:
        """Return whether most values differ from `sample`, by far more than any recent step."""
        current = self.read_sample()
        is_large = _measure_distance(current, sample) > self._max_step_ratio * self._get_recent_norm()
        return is_large and 2 * int(np.count_nonzero(current != sample)) > sample.size

    def has_returned_to(self, sample: Array) -> bool:
        """Return whether the change since the last write is an ordinary step from `sample`, and none from `start`."""
        current = self.read_sample()
        return self._is_return(_measure_distance(current, self.start.written), _measure_distance(current, sample))

    def record_step(self, *, can_overwrite: bool) -> StepKind:
        """Classify the change since `start`, and start the next step. OVERWRITE needs `can_overwrite`."""
        start, sample = self.start, self.read_sample()
        norm = _measure_distance(sample, start.written)
        if can_overwrite and self._detect_overwrite(norm, _measure_distance(sample, start.trained)):
            kind = StepKind.OVERWRITE
        else:
            kind = StepKind.RESTORE if self._is_restore(sample, norm) else StepKind.TRAINING
        if kind is StepKind.TRAINING and math.isfinite(norm) and (norm or can_overwrite):
            self._norms.append(norm)
        if start.written is not start.trained:
            self._add_sample(start.written)
        self._add_sample(sample)
        self._add_hashes(sample)
        self.start = StepStart(sample, sample)
        return kind

    def _detect_overwrite(self, norm: float, distance: float) -> bool:
        """`distance` is the norm that the step has if it started from the values before the last writes."""
        was_suspect, has_returned = self._is_first_step_suspect, distance < _RETURN_TOLERANCE * norm
        self._is_first_step_suspect = has_returned and not self._norms
        if was_suspect and self._norms and self._norms[0] > self._max_step_ratio * norm:
            return True
        return self._is_return(norm, distance)

    def _is_return(self, norm: float, distance: float) -> bool:
        if not (distance < _RETURN_TOLERANCE * norm and self._norms):
            return False
        limit = self._max_step_ratio * self._get_recent_norm()
        return distance - _STRICT_RETURN_TOLERANCE * norm <= limit < norm

    def _is_restore(self, sample: Array, norm: float) -> bool:
        ratio = self._max_step_ratio
        if not (self._norms and all(norm > ratio * each for each in reversed(self._norms)) and math.isfinite(norm)):
            return False
        distances = (_measure_distance(sample, each) for each in self._samples.values())
        if np.unique((sample - self.start.written).astype(np.float32)).size >= _MIN_DISTINCT_VALUE_COUNT:
            return any(distance < _RETURN_TOLERANCE * norm for distance in distances)
        return norm > ratio**2 * max(self._norms) and any(each < _STRICT_RETURN_TOLERANCE * norm for each in distances)

    def _get_recent_norm(self) -> float:
        return max(itertools.islice(reversed(self._norms), _RECENT_STEP_COUNT), default=0.0)

    def _add_sample(self, sample: Array) -> None:
        number = max(self._samples) + 1
        self._samples = {
            index: each
            for index, each in (self._samples | {number: sample}).items()
            if index <= 1 or index % 2 ** ((number - index) // 8).bit_length() == 0
        }

    def _add_hashes(self, sample: Array) -> None:
        for name, value in self._compute_hashes(sample).items():
            self._hashes[name].append(value)

    def _compute_hashes(self, sample: Array) -> dict[str, int]:
        bounds = itertools.pairwise(itertools.accumulate(map(len, self._indexes.values()), initial=0))
        return {name: hash(sample[slice(*each)].tobytes()) for name, each in zip(self._indexes, bounds, strict=True)}


def _measure_distance(first: Array, second: Array) -> float:
    with np.errstate(invalid="ignore", over="ignore"):
        return math.sqrt(np.square(first - second).sum())
