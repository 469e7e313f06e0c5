"""The trainer's settings. journal/trainer.md has the measurements behind each default."""

import math
from dataclasses import dataclass, fields

from pushsum.errors import InvalidInputError


@dataclass(frozen=True, slots=True)
class TrainerSettings:
    # Local steps between updates. More steps need fewer rounds, but fit the peer's own data more.
    steps_per_update: int = 200
    # Steps are scaled in proportion to the peer's joined weight, up to this factor. A higher cap follows the data
    # sizes more closely, but leaves the heaviest peers further from the average. 1 gives every peer the same step.
    max_step_scale: float = 1.5
    # Fraction of each mixing correction that is subtracted from later steps. 0 saves one model-sized buffer.
    drift_gain: float = 0.05
    # Factor by which that correction decays with each update.
    drift_decay: float = 0.95
    # Share of the previous value in `mixed_estimate`. It damps the noise of single exchanges, and delays progress by
    # about an update. Training does not depend on it.
    estimate_smoothing: float = 0.6
    # Shortest time between updates, which bounds flash writes. A faster loop sleeps in `step()`.
    min_update_interval_rounds: float = 1.0
    # If an update's local steps take at least this long, the next ones overlap with its mixing instead of waiting.
    overlap_threshold_rounds: float = 1.0
    # A peer that has not mixed for this long is taken to be cut off, and the trainer stops waiting for it.
    mix_timeout_rounds: float = 5.0
    # Replace an outdated estimate with a partner's after a long absence. It costs one uncompressed download.
    rebase: bool = True

    def __post_init__(self) -> None:
        ranges = {"steps_per_update": (1, math.inf), "max_step_scale": (1, math.inf)}
        ranges |= {"drift_gain": (0, 1), "drift_decay": (0, 1), "mix_timeout_rounds": (0, 1e6)}
        ranges |= {"estimate_smoothing": (0, 0.99), "min_update_interval_rounds": (0, 1e6)}
        for field in fields(self):
            value = getattr(self, field.name)
            minimum, maximum = ranges.get(field.name, (0, math.inf))
            if field.type is bool:
                is_valid, expected = isinstance(value, bool), "a bool"
            else:
                kind, types = ("an integer", int) if field.type is int else ("a number", int | float)
                is_valid = isinstance(value, types) and not isinstance(value, bool) and minimum <= value <= maximum
                expected = f"{kind} from {minimum:g} to {maximum:g}"
            if not is_valid:
                raise InvalidInputError(f"{field.name} must be {expected}, got {value!r}")
