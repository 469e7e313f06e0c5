"""One round of a training job: the calls of the application's functions, and the checks of what they return."""

import enum
import logging
import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple, Protocol, SupportsFloat

import numpy as np
import xxhash

from pushsum.base.arrays import Array, Tensors
from pushsum.base.weights import MAX_JOINED_WEIGHT, MIN_JOINED_WEIGHT
from pushsum.errors import InvalidInputError
from pushsum.metrics.recorder import convert_scalar
from pushsum.training.job_model import JobAdapter
from pushsum.training.local_model import LocalModel
from pushsum.training.rounding import compute_total_norm
from pushsum.training.selection import format_names

logger = logging.getLogger(__name__)

# A norm that is summed in float32 over millions of values can be off by this fraction.
_MAX_CLIPPING_ERROR = 1e-3
# Scaling rounds each float32 value by less than this fraction.
_SCALING_ERROR = 2.0**-22


class MetricFunction(Protocol):
    def __call__(self, name: str, value: SupportsFloat, example_count: SupportsFloat = 1) -> None: ...


@dataclass(frozen=True, slots=True)
class RoundContext:
    """The second argument of `train_round`."""

    # The number of earlier calls of `train_round` in this job.
    round_index: int
    # The swarm's round count, which is equal on all connected peers.
    swarm_round_index: int
    generation: int
    # The `[app]` table of the swarm's signed settings.
    app_settings: dict[str, Any]
    # A small JSON-serializable dict that is saved with each update, and restored by the next job.
    user_state: dict[str, Any]
    record_metric: MetricFunction = field(repr=False)
    _is_interrupted: Callable[[], bool] = field(repr=False)

    @property
    def is_interrupted(self) -> bool:
        """Whether the job is ending. This round is then discarded, so `train_round` should return at once."""
        return self._is_interrupted()


@dataclass(frozen=True, slots=True)
class RoundFunctions:
    """The arguments of these names of `run_training_job`."""

    train_round: Callable[[Any, RoundContext], object]
    evaluate: Callable[[Any], SupportsFloat] | None
    transform_update: Callable[[Tensors], Mapping[str, Array]] | None
    max_loss_increase: float

    def __post_init__(self) -> None:
        for name in ("train_round", "evaluate", "transform_update"):
            function = getattr(self, name)
            if not callable(function) and (function is not None or name == "train_round"):
                raise InvalidInputError(f"{name} must be a function, got {type(function).__name__}")
        if (increase := convert_scalar(self.max_loss_increase)) is None or not 0 <= increase < math.inf:
            raise InvalidInputError(
                f"max_loss_increase must be a finite, non-negative fraction, got {self.max_loss_increase!r:.100}"
            )


class RoundOutcome(enum.Enum):
    ACCEPTED = enum.auto()
    # The loss has risen by more than `max_loss_increase`.
    REJECTED = enum.auto()
    INTERRUPTED = enum.auto()
    NO_EXAMPLES = enum.auto()
    # The peer's budget has refused to save it.
    THROTTLED = enum.auto()


class TrainedRound(NamedTuple):
    outcome: RoundOutcome
    example_count: float = 0.0
    # The result of `transform_update`, which the model has rounded to its dtypes.
    update: Tensors | None = None


class RoundRunner:
    """Makes a round's training the progress of `local_model`. The caller saves or undoes it."""

    def __init__(self, functions: RoundFunctions, adapter: JobAdapter, local_model: LocalModel) -> None:
        self._functions = functions
        self._adapter = adapter
        self._local_model = local_model

    def run_round(self, context: RoundContext, get_max_norm: Callable[[], float | None]) -> TrainedRound:
        """`get_max_norm` returns the swarm's `max_update_norm`."""
        outcome, example_count = self._train_model(context)
        if outcome is not RoundOutcome.ACCEPTED or self._functions.transform_update is None:
            return TrainedRound(outcome, example_count)
        delta = self._local_model.compute_progress()
        update = _convert_update(self._functions.transform_update(dict(delta)), delta)
        update = _correct_clipping(update, get_max_norm())
        self._local_model.replace_progress(update)
        return TrainedRound(outcome, example_count, update)

    def _train_model(self, context: RoundContext) -> tuple[RoundOutcome, float]:
        initial_loss: float | Exception
        try:
            initial_loss = self._compute_loss()
        except Exception as error:
            # A mean over no examples fails or is NaN. Only the count of `train_round` shows whether that is the cause.
            initial_loss = error
        result = self._functions.train_round(self._adapter.get_model(), context)
        if context.is_interrupted:
            return RoundOutcome.INTERRUPTED, 0.0
        model, count = result if isinstance(result, tuple) and len(result) == 2 else (None, result)
        if not (example_count := _convert_example_count(count)):
            return RoundOutcome.NO_EXAMPLES, 0.0
        if isinstance(initial_loss, Exception):
            raise initial_loss
        if math.isnan(initial_loss):
            raise InvalidInputError("evaluate returned NaN before train_round, so it cannot judge a round")
        self._adapter.set_model(model)
        self._local_model.check_structure()
        loss, max_increase = self._compute_loss(), self._functions.max_loss_increase
        if loss <= initial_loss or loss <= initial_loss + max_increase * abs(initial_loss):
            return RoundOutcome.ACCEPTED, example_count
        logger.warning(
            "dropped a round that took the loss from %.6g to %.6g, beyond max_loss_increase=%g; "
            "train_round must train from the weights that it is given",
            initial_loss,
            loss,
            max_increase,
        )
        return RoundOutcome.REJECTED, example_count

    def _compute_loss(self) -> float:
        """Return the result of `evaluate`, or a constant without one. Raise InvalidInputError if it changes weights."""
        if self._functions.evaluate is None:
            return 0.0
        digests = self._compute_digests()
        result = self._functions.evaluate(self._adapter.get_model())
        if changed_names := [name for name, _ in digests.items() - self._compute_digests().items()]:
            raise InvalidInputError(
                f"evaluate changed the parameters {format_names(changed_names)}; "
                "if a layer initializes itself from data, run one forward pass before run_training_job"
            )
        if (loss := convert_scalar(result)) is None:
            raise InvalidInputError(f"evaluate must return the loss as one number, got {result!r:.100}")
        return loss

    def _compute_digests(self) -> dict[str, int]:
        return {
            name: xxhash.xxh3_64_intdigest(self._adapter.read_tensor(name).ravel("K").data)
            for name in self._local_model.parameter_names
        }


def _correct_clipping(update: Tensors, max_norm: float | None) -> Tensors:
    """Return `update` within `max_norm`, if it exceeds that only by the rounding of a clip to that norm."""
    if max_norm is None:
        return update
    norm, clipped_norm = compute_total_norm(update), max_norm * (1 - _SCALING_ERROR)
    if not clipped_norm < norm <= max_norm * (1 + _MAX_CLIPPING_ERROR):
        return update
    return {name: np.asarray(values * (clipped_norm / norm)) for name, values in update.items()}


def _convert_example_count(value: object) -> float:
    count = convert_scalar(value)
    if count is None or isinstance(value, bool) or not (count == 0 or MIN_JOINED_WEIGHT <= count <= MAX_JOINED_WEIGHT):
        raise InvalidInputError(
            "train_round must return example_count or (model, example_count), "
            f"with a count of 0 or from {MIN_JOINED_WEIGHT:g} to {MAX_JOINED_WEIGHT:g}, got {value!r:.100}"
        )
    return count


def _convert_update(update: object, delta: Tensors) -> Tensors:
    """Return the result `update` of `transform_update` in the dtypes of its argument `delta`."""
    if not isinstance(update, Mapping) or update.keys() != delta.keys():
        actual = format_names(map(str, update)) if isinstance(update, Mapping) else type(update).__name__
        raise InvalidInputError(f"transform_update must return a dict of {format_names(delta)}, got {actual}")
    converted = {}
    for name, expected in delta.items():
        values = np.asarray(update[name])
        if values.shape != expected.shape or values.dtype.kind not in "fiu":
            raise InvalidInputError(
                f"transform_update returned {values.dtype} of shape {values.shape} for tensor {name!r}, "
                f"expected real numbers of shape {expected.shape}"
            )
        converted[name] = values.astype(expected.dtype)
        if not np.isfinite(converted[name]).all():
            raise InvalidInputError(f"transform_update returned NaN or infinity in tensor {name!r}")
    return converted
