"""The messages by which a stale peer finds and copies a newer estimate. No mass moves."""

from dataclasses import dataclass, field
from typing import Annotated

from pushsum.base.arrays import Buffer
from pushsum.base.constraints import MaxLength, Range
from pushsum.ledger.provisional_account import WeightsByPeerId
from pushsum.ledger.rebase_state import TrainingDistance
from pushsum.ledger.weights import MAX_UNITS, PeerUnits


@dataclass(frozen=True, slots=True)
class DistanceSample:
    """The value that `TrainingDistance.total` had reached `age_s` ago."""

    total: Annotated[float, Range(0, 1e101)]
    age_s: Annotated[float, Range(0, 1e12)]


@dataclass(frozen=True, slots=True)
class DistanceReport:
    distance: TrainingDistance
    # The time since any peer last raised `distance.published`.
    age_s: Annotated[float, Range(0, 1e12)]
    weight: Annotated[int, Range(0, MAX_UNITS)]
    is_current: bool
    # Whether the sender is stale or new, or has only just become current.
    is_returning: bool
    # Whether its estimate has moved by provisional mass, which a returning weight receives unless it rebases.
    is_provisional: bool
    # The last sample from over K rounds ago, and the first one since.
    samples: Annotated[tuple[DistanceSample, ...], MaxLength(2)] = ()
    # Whether the sender, although it is not stale, would rebase on training of the receiver that it has missed.
    can_rebase: bool = False
    # The peers that have handed over while the sender had provisional mass. The receiver may have been absent then.
    withdrawn_weights: WeightsByPeerId = field(default_factory=dict)
    # The id and the weight with which the sender joined, if its disk has rolled back. Its `Hello` then has no weight.
    former_join: tuple[int, PeerUnits] | None = None


@dataclass(frozen=True, slots=True)
class RebaseRequest:
    """Asks for a copy of the estimate, whether or not it is current."""


@dataclass(frozen=True, slots=True)
class RebaseReply:
    # Coded by stripe, and empty if the sender is busy.
    stripes: tuple[Buffer, ...]
    report: DistanceReport
