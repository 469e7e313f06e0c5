"""When phones wake, so that enough of them train at once to fill a masked batch. It reads no clock.

Slots are on the wall clock, which a phone knows without connecting. journal/wake-slots.md has the alternatives.
"""

import math
from dataclasses import dataclass

from pushsum.errors import InvalidInputError

_MAX_DURATION_S = 1e11


@dataclass(frozen=True, slots=True, kw_only=True)
class WakeSchedule:
    """Slots that start `offset_s` after each multiple of `period_s` in Unix time. All phones need the same values."""

    period_s: float = 1800.0
    offset_s: float = 0.0
    # Training starts this long after its slot, since the system starts jobs late. A job that is up to twice this late
    # joins the training in progress.
    start_delay_s: float = 180.0

    def __post_init__(self) -> None:
        for name, minimum in (("period_s", 1e-3), ("offset_s", -_MAX_DURATION_S), ("start_delay_s", 1e-3)):
            value = getattr(self, name)
            if isinstance(value, bool) or not isinstance(value, int | float) or not minimum <= value <= _MAX_DURATION_S:
                raise InvalidInputError(
                    f"{name} must be a number from {minimum:g} to {_MAX_DURATION_S:g}, got {value!r:.100}"
                )

    def compute_wake_time(self, wall_time: float) -> float:
        """Return the start of the first slot after `wall_time`."""
        return (math.floor((wall_time - self.offset_s) / self.period_s) + 1) * self.period_s + self.offset_s

    def compute_training_delay_s(self, wall_time: float) -> float | None:
        """Return how long a job that starts at `wall_time` waits for the others, or None if it has missed its slot."""
        lateness_s = (wall_time - self.offset_s) % self.period_s
        return max(0.0, self.start_delay_s - lateness_s) if lateness_s <= 2 * self.start_delay_s else None
