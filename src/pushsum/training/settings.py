"""The trainer's settings. journal/trainer.md has the measurements behind each default."""

import math
from dataclasses import KW_ONLY, dataclass, fields

from pushsum.errors import InvalidInputError


@dataclass(frozen=True, slots=True)
class TrainerSettings:
    # Local steps between updates. More steps need fewer rounds, but fit the peer's own data more.
    steps_per_update: int = 200
    _: KW_ONLY
    # Shortest time between updates, which bounds traffic and flash writes. A faster loop sleeps in `step()`.
    min_update_interval_rounds: float = 1.0
    # After local steps that take this long, the next ones do not wait until the update is published. Waiting gives
    # each step a fresher base, but costs up to a quarter of the updates; see journal/training-on-labelled-shares.md.
    # Raise it only if each step must start from an estimate that has the previous one.
    overlap_threshold_rounds: float = 0.0
    # Longest wait for a peer that has stopped mixing. After it, the trainer goes on alone.
    mix_timeout_rounds: float = 5.0
    # Longest wait of one `step()` for a peer's budget, or with one for a full batch. The loop then goes on alone.
    budget_timeout_rounds: float = 30.0
    # A step is dropped above this multiple of the recent steps' norm, or of twice the model's; see `DivergenceGuard`.
    max_step_ratio: float = 5.0
    # Whether the peer may round the steps of a large model, and delay their rare rows; see journal/step-compression.md.
    compress_steps: bool = True

    def __post_init__(self) -> None:
        ranges = {"steps_per_update": (1, math.inf), "max_step_ratio": (1, math.inf)}
        ranges |= {"mix_timeout_rounds": (0, 1e6), "min_update_interval_rounds": (0, 1e6)}
        if not isinstance(self.compress_steps, bool):
            raise InvalidInputError(f"compress_steps must be True or False, got {self.compress_steps!r}")
        for field in (each for each in fields(self) if each.type is not bool):
            value = getattr(self, field.name)
            minimum, maximum = ranges.get(field.name, (0, math.inf))
            kind, types = ("an integer", int) if field.type is int else ("a number", int | float)
            if not isinstance(value, types) or isinstance(value, bool) or not minimum <= value <= maximum:
                raise InvalidInputError(f"{field.name} must be {kind} from {minimum:g} to {maximum:g}, got {value!r}")
