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
    # Local steps that take this long can miss their round's upload phase, so the next ones start from the next
    # published estimate, whether or not it has the update.
    overlap_threshold_rounds: float = 0.3
    # Longest wait for the peer to mix. After it, the trainer goes on alone.
    mix_timeout_rounds: float = 5.0
    # After a long absence, cancel the pull of this peer's outdated estimate on the swarm's average.
    rebase: bool = True
    # A step is dropped above this multiple of the recent steps' norm, or of twice the model's; see `DivergenceGuard`.
    max_step_ratio: float = 5.0

    def __post_init__(self) -> None:
        ranges = {"steps_per_update": (1, math.inf), "max_step_ratio": (1, math.inf)}
        ranges |= {"mix_timeout_rounds": (0, 1e6), "min_update_interval_rounds": (0, 1e6)}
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
