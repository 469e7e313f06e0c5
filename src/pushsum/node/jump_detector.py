"""Finds moves of the estimate that no update explains, such as the merge of two sides of a partition."""

from collections import deque
from typing import NamedTuple

import numpy as np

from pushsum.base.arrays import Array, Float64Array
from pushsum.ledger.rebase_state import TrainingDistance

# In rounds. The distance of an update may be reported a few rounds before or after the estimate moves.
_WINDOW_ROUNDS = 8
_JUMP_START_INDEX, _JUMP_END_INDEX = 3, 5
# A jump exceeds this multiple of the window's updates, and this fraction of the estimate, which covers coding error.
_MIN_UPDATE_RATIO = 1.5
_MIN_ESTIMATE_RATIO = 0.01
_SKETCH_SIZE = 251


class _Sample(NamedTuple):
    sketch: Float64Array
    distance: TrainingDistance


class JumpDetector:
    def __init__(self) -> None:
        self._samples: deque[_Sample] = deque(maxlen=_WINDOW_ROUNDS)

    def clear_samples(self) -> None:
        self._samples.clear()

    def add_sample(self, estimate: Array, distance: TrainingDistance) -> float:
        """Record one round. Return the least `distance.reverted` that includes a jump in the window, or 0."""
        samples = self._samples
        samples.append(_Sample(_compute_sketch(estimate), distance))
        if len(samples) < _WINDOW_ROUNDS or distance.uncounted_round > samples[0].distance.uncounted_round:
            return 0.0
        first, last = samples[0], samples[-1]
        # A move that is undone within the window is only an update that was spreading.
        moves = samples[_JUMP_END_INDEX].sketch - samples[_JUMP_START_INDEX].sketch, last.sketch - first.sketch
        norm = float(np.linalg.norm(moves, axis=1).min())
        update_norm = distance.saved - first.distance.published + distance.provisional - first.distance.provisional
        update_norm += distance.late - first.distance.late
        min_norm = max(_MIN_UPDATE_RATIO * update_norm, _MIN_ESTIMATE_RATIO * float(np.linalg.norm(last.sketch)))
        return first.distance.reverted + norm if norm > min_norm else 0.0


def _compute_sketch(values: Array) -> Float64Array:
    """Return a linear projection of `values` whose expected squared L2 norm is theirs."""
    row_count, remainder_size = divmod(len(values), _SKETCH_SIZE)
    signs = np.random.default_rng(0).choice(np.array([-1, 1], values.dtype), row_count)
    sketch = np.einsum("i,ij->j", signs, values[remainder_size:].reshape(row_count, _SKETCH_SIZE))
    return np.asarray(sketch + np.pad(values[:remainder_size], (0, _SKETCH_SIZE - remainder_size)), np.float64)
