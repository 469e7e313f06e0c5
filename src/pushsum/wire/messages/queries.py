"""The messages that copy a peer's estimate or its map of joins. No mass moves."""

from dataclasses import dataclass
from typing import Annotated

from pushsum.base.arrays import Buffer
from pushsum.base.constraints import MaxLength
from pushsum.tensors.schema import TensorSchema


@dataclass(frozen=True, slots=True)
class EstimateRequest:
    """Asks for a copy of the estimate, if it is current."""


@dataclass(frozen=True, slots=True)
class EstimateReply:
    """A copy of the estimate, coded by stripe; no mass moves. Empty if the sender is busy or not current."""

    stripes: tuple[Buffer, ...]


@dataclass(frozen=True, slots=True)
class AuditRequest:
    # The ids of the peers to pass it along, of which the last answers.
    route: tuple[int, ...] = ()
    # For each peer that has passed it on, the id of the connection that it came from.
    return_path: tuple[int, ...] = ()
    # The digests of the maps of joins that the auditor has. The report omits such a map.
    known_digests: Annotated[tuple[int, ...], MaxLength(64)] = ()
    # Whether the report must have `devices`.
    should_list_devices: bool = False


@dataclass(frozen=True, slots=True)
class AuditReply:
    """A serialized JoinReport, or nothing if the route is broken."""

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
