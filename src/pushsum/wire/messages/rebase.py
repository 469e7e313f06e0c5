"""The messages by which a stale peer finds and copies a newer estimate. No mass moves."""

from dataclasses import dataclass
from typing import Annotated

from pushsum.base.arrays import Buffer
from pushsum.base.constraints import Range
from pushsum.ledger.rebase_state import TrainingDistance
from pushsum.ledger.weights import MAX_UNITS


@dataclass(frozen=True, slots=True)
class DistanceReport:
    distance: TrainingDistance
    # The time since any peer last raised `distance.published`.
    age_s: Annotated[float, Range(0, 1e12)]
    weight: Annotated[int, Range(0, MAX_UNITS)]
    is_current: bool
    # Whether the sender is stale or new, or has only just become current.
    is_returning: bool
    # Whether its estimate has moved by provisional mass, which a returning weight receives without a rebase.
    is_provisional: bool

    def has_newer_base(self, distance: TrainingDistance, weight: int) -> bool:
        """Return whether `weight` and the sender's are both zero, and it has published more than `distance`."""
        is_weightless = self.weight == 0 and weight <= 0
        return is_weightless and self.distance.published > distance.published + distance.provisional


@dataclass(frozen=True, slots=True)
class RebaseRequest:
    """Asks for a copy of the estimate, whether or not it is current."""


@dataclass(frozen=True, slots=True)
class RebaseReply:
    # Coded by stripe, and empty if the sender is busy.
    stripes: tuple[Buffer, ...]
    report: DistanceReport
