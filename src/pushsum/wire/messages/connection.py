"""The messages that open, check and close a connection, and that spread contacts."""

import enum
from dataclasses import dataclass
from typing import Annotated

from pushsum.base import tuning
from pushsum.base.constraints import MaxLength, Range, SwarmTime
from pushsum.base.contacts import Contact
from pushsum.tensors.schema import TensorSchema
from pushsum.wire.messages.base import Load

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
    # Whether its NAT maps the punch port anew for each destination.
    is_symmetric: bool = False


@dataclass(frozen=True, slots=True)
class PeerHello:
    """The first message in each direction."""

    swarm_id: str
    schema_fingerprint: str
    # Of the tensors that are not averaged, or None if the application gave none.
    constants_fingerprint: str | None
    peer_id: Annotated[int, Range(0, 2**63 - 1)]
    incarnation: Annotated[int, Range(0, 2**63 - 1)]
    addresses: Addresses
    # Where the connection came from, as its acceptor sees it.
    observed_address: str | None
    # A probe only shows that a connection is possible, and is closed after its Hello.
    is_probe: bool
    load: Load
    swarm_time: SwarmTime
    generation_number: int
    round_period_s: float
    settings_version: int
    # Masks of the features in `versions.py`: what the sender has, and what it needs the receiver to have.
    features: FeatureMask
    required_features: FeatureMask
    # A dedicated seed has no model, so its fingerprints, generation and times mean nothing.
    is_seed: bool = False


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
class PeerDeparture:
    """The sender has left if `has_left`, and otherwise suspended."""

    has_left: bool


@dataclass(frozen=True, slots=True)
class Shuffle:
    # Each with its age in shuffles.
    contacts: tuple[tuple[Contact, int], ...]
    is_reply: bool
    # The sender had lost contact with the receiver, so a partition may have healed.
    is_reconnect: bool


class Stage(enum.IntEnum):
    """How far a peer has come. That of a swarm is the greatest of any peer's."""

    NEW = 0
    JOINED = 1
    TRAINED = 2


@dataclass(frozen=True, slots=True)
class ReferralRequest:
    """Asks a dedicated seed for other peers. It is sent again whenever a field changes."""

    stage: Stage
    is_reachable: bool


@dataclass(frozen=True, slots=True)
class Referrals:
    contacts: Annotated[tuple[Contact, ...], MaxLength(tuning.SHUFFLE_SIZE)] = ()
    stage: Stage = Stage.NEW
    # Whether no peer has joined, although the seed has run long enough to know.
    is_swarm_empty: bool = False


@dataclass(frozen=True, slots=True)
class Keepalive:
    """The sender needs the connection to stay open, and asks for the receiver's load."""


@dataclass(frozen=True, slots=True)
class KeepaliveReply:
    load: Load
    relay_count: Annotated[int, Range(0, tuning.MAX_RELAY_COUNT)]


@dataclass(frozen=True, slots=True)
class BudgetNotice:
    """The sender has a budget. It follows the sender's Hello, or refuses a `BudgetQuery`."""


@dataclass(frozen=True, slots=True)
class BudgetQuery:
    """A client's next request is only for a peer without a budget. One with a budget closes the connection."""


@dataclass(frozen=True, slots=True)
class PeerIdConflict:
    """Another process has run with the receiver's peer id during this run of the receiver, which takes a new id."""

    # That of the other process. The receiver keeps its id unless the conflict with one process lasts.
    incarnation: Annotated[int, Range(0, 2**63 - 1)]


@dataclass(frozen=True, slots=True)
class UnknownMessage:
    """What a message that a later release has added decodes as. It is ignored."""
