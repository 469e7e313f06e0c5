"""The messages that open, check and close a connection, and that spread contacts."""

from dataclasses import dataclass
from typing import Annotated

from pushsum.base import tuning
from pushsum.base.constraints import Range, StripeIndex, SwarmRound, SwarmTime
from pushsum.ledger.lineage import Lineage
from pushsum.ledger.shares import Contact
from pushsum.ledger.weights import MAX_UNITS
from pushsum.tensors.schema import TensorSchema
from pushsum.wire.configuration import GroupSummary
from pushsum.wire.messages.base import Load, Sequenced

FeatureMask = Annotated[int, Range(0, 2**64 - 1)]


@dataclass(frozen=True, slots=True)
class Addresses:
    """How to reach the sender. It is sent again whenever it changes."""

    # Set once a connection has reached the sender's listener, with its IPv6 address if it has one.
    public: str | None = None
    alternate: str | None = None
    # Otherwise: a public peer that is connected to it, and its punch port on its own network.
    rendezvous: str | None = None
    local: str | None = None


@dataclass(frozen=True, slots=True)
class Hello:
    swarm_id: str
    schema_fingerprint: str
    # Of the tensors that are not averaged, or None if the application gave none.
    constants_fingerprint: str | None
    lineage: Lineage
    joined_weight: Annotated[int, Range(0, MAX_UNITS)]
    addresses: Addresses
    # Where the connection came from, as its acceptor sees it.
    observed_address: str | None
    # A probe only shows that a connection is possible, and is closed after its Hello.
    is_probe: bool
    load: Load
    # The sender has restarted, and wants a ForkCheckReply even if there is no conflict.
    is_unconfirmed: bool
    swarm_time: SwarmTime
    generation_number: int
    round_period_s: float
    settings_version: int
    # Masks of `versions.Feature`: what the sender has, and what it needs the receiver to have.
    features: FeatureMask
    required_features: FeatureMask


@dataclass(frozen=True, slots=True)
class ModelDescription:
    """Follows a Hello with another fingerprint, so that the other end can name the tensors that differ."""

    schema: TensorSchema
    constants: dict[str, str]


@dataclass(frozen=True, slots=True)
class Ping:
    number: int
    is_reply: bool


@dataclass(frozen=True, slots=True)
class Progress:
    """Part of a large message has arrived, so its sender must not time out."""


@dataclass(frozen=True, slots=True)
class DepartureNotice(Sequenced):
    """The sender has suspended or, if it names a successor, left."""

    successor: Contact | None
    sequence: int
    # The peers for which the sender or its successor has an open share or a doubt. None if the sender does not say.
    open_receiver_ids: tuple[int, ...] | None = None
    # Whether the sender has cut its handover short, and may still have sums or parts of them.
    keeps_sums: bool = False


@dataclass(frozen=True, slots=True)
class JoinCopies:
    """Joined weights by peer id. The sender is suspending, and the audit needs them to explain its former weight."""

    joins: dict[Annotated[int, Range(0, 2**64 - 1)], Annotated[int, Range(0, MAX_UNITS)]]


@dataclass(frozen=True, slots=True)
class LineageAnnouncement:
    """A peer has restarted with this lineage, or this lineage is evidence against a copy of that peer."""

    lineage: Lineage
    address: str | None
    age_rounds: int


@dataclass(frozen=True, slots=True)
class Shuffle:
    # Each with its age in shuffles.
    contacts: tuple[tuple[Contact, int], ...]
    is_reply: bool
    # The sender had lost contact with the receiver, so a partition may have healed.
    is_reconnect: bool
    announcements: tuple[LineageAnnouncement, ...] = ()
    group: GroupSummary | None = None
    # The stripes that the sender owns and, in a reply, its group's owners of those that the receiver does.
    owned_stripes: tuple[StripeIndex, ...] = ()
    owners: tuple[tuple[StripeIndex, Contact], ...] = ()
    # A group that the sender has recently seen.
    other_group: GroupSummary | None = None
    is_current: bool = False
    # The sender's `Clock.mixed_round` if neither it nor its group holds weight, and otherwise 0.
    mixed_round: SwarmRound = 0.0


@dataclass(frozen=True, slots=True)
class Keepalive:
    """The sender needs the connection to stay open, and asks for the receiver's load."""


@dataclass(frozen=True, slots=True)
class KeepaliveReply:
    load: Load
    relay_count: Annotated[int, Range(0, tuning.MAX_RELAY_COUNT)]


@dataclass(frozen=True, slots=True)
class UnknownMessage:
    """What a message that a later release has added decodes as. It is ignored."""
