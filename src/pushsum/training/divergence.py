"""The limit above which a step counts as diverged. journal/diverged-steps.md has the measurements."""

import statistics
from collections import deque
from collections.abc import Iterable

from pushsum.training.settings import TrainerSettings

_RECENT_STEP_COUNT = 16
# A normal first step can be larger than the model, and many times larger if the model has few parameters.
_FIRST_STEP_RATIO = 2.0
_MIN_FIRST_STEP_NORM = 200.0
# A model below this norm is initialized near zero, so its norm does not indicate the scale of the trained model.
_NEAR_ZERO_NORM = 1.0
_NEAR_ZERO_FIRST_STEP_NORM = 2e5
# Steps that shrink to zero at convergence, or start there in a warm-up, must not block later training.
_MIN_RECENT_NORM = 2.0
_ACCEPTED_MODEL_FRACTION = 0.5


class DivergenceGuard:
    """`recent_steps` has the L2 norm and the optimizer step count of each of the last accepted steps."""

    def __init__(self, settings: TrainerSettings, recent_steps: Iterable[tuple[float, float]] = ()) -> None:
        self._settings = settings
        self.recent_steps = deque(recent_steps, maxlen=_RECENT_STEP_COUNT)
        self._has_dropped_step = False

    def compute_limit(self, model_norm: float, step_count: float) -> float:
        """Return the largest L2 norm for the progress of `step_count` optimizer steps from a model of `model_norm`.

        It is `max_step_ratio` times the smaller of a large first step and the median recent step, and at least half of
        `model_norm`. Unlike the maximum, the median does not follow a step norm that grows exponentially.
        """
        min_norm = _NEAR_ZERO_FIRST_STEP_NORM if model_norm < _NEAR_ZERO_NORM else _MIN_FIRST_STEP_NORM
        reference_norm = max(_FIRST_STEP_RATIO * model_norm, min_norm)
        if self._has_dropped_step:
            # Otherwise the same diverged step passes as soon as the model has grown.
            reference_norm /= self._settings.max_step_ratio
        reference_norm *= max(1.0, step_count / self._settings.steps_per_update)
        if self.recent_steps:
            recent_norm = statistics.median(norm * max(1.0, step_count / count) for norm, count in self.recent_steps)
            reference_norm = min(reference_norm, max(recent_norm, _MIN_RECENT_NORM))
        return max(self._settings.max_step_ratio * reference_norm, _ACCEPTED_MODEL_FRACTION * model_norm)

    def record_step(self, norm: float, step_count: float) -> None:
        """Add an accepted step to `recent_steps`, unless `norm` is zero."""
        if norm:
            self.recent_steps.append((norm, max(1.0, step_count)))

    def record_drop(self) -> None:
        self._has_dropped_step = True

    def clear_steps(self) -> None:
        self.recent_steps.clear()
        self._has_dropped_step = False
