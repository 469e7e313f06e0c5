"""The messages that copy a peer's estimate or ledger. No mass moves."""

from dataclasses import dataclass
from typing import Annotated

from pushsum.base import tuning
from pushsum.base.arrays import Buffer
from pushsum.base.constraints import MaxLength, Range, SwarmRound, SwarmTime
from pushsum.ledger.shares import Contact
from pushsum.tensors.schema import TensorSchema


@dataclass(frozen=True, slots=True)
class EstimateRequest:
    # False if the sender has found no current peer to adopt from, and also takes an estimate that cannot be outdated.
    needs_current: bool
    # Whether it takes this estimate at any age, as the newest of several peers that are not current.
    accepts_stale: bool = False


@dataclass(frozen=True, slots=True)
class EstimateReply:
    """A copy of the estimate, coded by stripe; no mass moves. Empty if the sender is busy or not current."""

    stripes: tuple[Buffer, ...]
    # The swarm time of the sender's last mix.
    mixed_at: SwarmTime | None
    # From a sender that is not current: public peers that it has seen, and that the receiver may be able to reach.
    referrals: Annotated[tuple[Contact, ...], MaxLength(tuning.SAMPLE_COUNT)] = ()
    # The sender's `Clock.mixed_round`, or None if it cannot mix yet.
    mixed_round: SwarmRound | None = None


@dataclass(frozen=True, slots=True)
class NewerEstimateRequest:
    """Asks for a copy of the estimate, current or not, because the sender's own is older."""


@dataclass(frozen=True, slots=True)
class NewerEstimateReply:
    # As in `EstimateReply`.
    stripes: tuple[Buffer, ...]
    # Both are of the sender's last mix.
    age_s: Annotated[float, Range(0, 1e12)]
    mixed_round: SwarmRound


@dataclass(frozen=True, slots=True)
class AuditRequest:
    # The ids of the peers to pass it along, of which the last answers.
    route: tuple[int, ...] = ()
    # For each peer that has passed it on, the id of the connection that it came from.
    return_path: tuple[int, ...] = ()


@dataclass(frozen=True, slots=True)
class AuditReply:
    """A serialized LedgerReport, or nothing if the route is broken."""

    report: Buffer
    return_path: tuple[int, ...]


@dataclass(frozen=True, slots=True)
class ExportRequest:
    """A client asks for a copy of the estimate, if it is current."""


@dataclass(frozen=True, slots=True)
class ExportReply:
    schema: TensorSchema
    stripes: tuple[Buffer, ...]
    # The round of the sender's last mix.
    swarm_round_index: int
    generation_number: int
    # Why there are no stripes.
    refusal: str | None
