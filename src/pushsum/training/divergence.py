"""The limit above which a step counts as diverged. journal/diverged-steps.md has the measurements."""

import statistics
from collections import deque
from collections.abc import Iterable
from typing import NamedTuple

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


class StepRecord(NamedTuple):
    norm: float
    model_norm: float
    # Optimizer steps, at least 1.
    step_count: float


class DivergenceGuard:
    """`recent_steps` are the last accepted steps of an earlier trainer."""

    def __init__(self, settings: TrainerSettings, recent_steps: Iterable[StepRecord] = ()) -> None:
        self._settings = settings
        self.recent_steps = deque(recent_steps, maxlen=_RECENT_STEP_COUNT)
        self._has_dropped_step = False

    def compute_limit(self, model_norm: float, step_count: float) -> float:
        """Return the largest L2 norm for the progress of `step_count` optimizer steps from a model of `model_norm`.

        It is `max_step_ratio` times the smaller of a large first step and the median recent step. It is at least twice
        the model's recent norm, because a step after a learning-rate warm-up is like a first one. Unlike the latest
        value, a median does not follow norms that grow exponentially.
        """
        ratio = self._settings.max_step_ratio
        # Otherwise a diverged peer's next step passes as soon as the model has grown.
        margin = 1 / ratio if self._has_dropped_step else 1.0
        min_norm = _NEAR_ZERO_FIRST_STEP_NORM if model_norm < _NEAR_ZERO_NORM else _MIN_FIRST_STEP_NORM
        interval_count = max(1.0, step_count / self._settings.steps_per_update)
        reference_norm = margin * interval_count * max(_FIRST_STEP_RATIO * model_norm, min_norm)
        if self.recent_steps:
            recent_norm = statistics.median(
                each.norm * max(1, step_count / each.step_count) for each in self.recent_steps
            )
            model_norm = min(model_norm, statistics.median(each.model_norm for each in self.recent_steps))
            reference_norm = min(reference_norm, max(recent_norm, _MIN_RECENT_NORM))
        return max(ratio * reference_norm, margin * _FIRST_STEP_RATIO * model_norm)

    def record_step(self, norm: float, model_norm: float, step_count: float) -> None:
        """Add an accepted step to `recent_steps`, unless `norm` is zero."""
        if norm:
            self.recent_steps.append(StepRecord(norm, model_norm, max(1.0, step_count)))

    def record_drop(self) -> None:
        self._has_dropped_step = True

    def clear_steps(self) -> None:
        self.recent_steps.clear()
        self._has_dropped_step = False
