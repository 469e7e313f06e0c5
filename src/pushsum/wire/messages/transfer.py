"""The messages that move each share exactly once, and that detect old and cloned disks."""

from dataclasses import dataclass, field
from typing import Annotated

from pushsum.base.arrays import Buffer
from pushsum.base.constraints import Range, StripeIndex, SwarmTime
from pushsum.ledger.channels import Channel
from pushsum.ledger.lineage import Lineage
from pushsum.ledger.shares import Contact, Share
from pushsum.wire.messages.base import Sequenced, Timed


@dataclass(frozen=True, slots=True)
class ObservedPublish:
    """The owner `incarnation` published the stripe's sum after it had reached `previous_sequence`."""

    incarnation: int
    stripe_index: int
    previous_sequence: int


@dataclass(frozen=True, slots=True)
class ForkCheckReply:
    conflicting_lineage: Lineage | None
    publishes: tuple[ObservedPublish, ...] = ()


@dataclass(frozen=True, slots=True)
class Activation(Sequenced):
    """The sender is no longer fenced."""

    sequence: int


@dataclass(frozen=True, slots=True)
class JoinRecord:
    """Asks the receiver to keep the joined weight in the sender's Hello for good."""

    is_reply: bool


@dataclass(frozen=True, slots=True)
class Delivery(Timed, Sequenced):
    channel: Channel
    first_number: Annotated[int, Range(1, 2**63)]
    shares: tuple[Share, ...]
    # About when the first was committed, in swarm time.
    committed_at: SwarmTime
    sequence: int
    # The receiver's may lag, which would understate the age.
    swarm_time: SwarmTime = 0.0
    # The committed shares that did not fit.
    backlog_count: Annotated[int, Range(0, 2**63)] = 0
    # By index, stripes of the first share, a weight share, that are coded against the receiver's estimate.
    residues: dict[StripeIndex, Buffer] = field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class Acknowledgment(Sequenced):
    channel: Channel
    # The receiver's cursor, or None if it cannot credit the channel's shares.
    number: int | None
    # The stripes that the next share, a weight share, must carry.
    missing_stripes: tuple[StripeIndex, ...]
    sequence: int
    # On an upload channel, the last upload that was summed. Later acknowledged ones were refused.
    summed_number: int = 0
    # With a refusal.
    sealing_key: bytes | None = None
    # Whether an upload that `sealing_key` unseals must be authenticated.
    requires_tag: bool = False


@dataclass(frozen=True, slots=True)
class LocateRequest:
    """Asks who answers for the receivers of undelivered shares: receiver incarnation -> last known peer id."""

    receivers: dict[int, int]


@dataclass(frozen=True, slots=True)
class LocateReply:
    # By receiver incarnation.
    contacts: dict[int, Contact]


@dataclass(frozen=True, slots=True)
class ForwardedDelivery:
    """From an owner to a relay, with a hash in place of each publish's data; and then complete to the member."""

    # The member, and then the owner.
    peer_id: int
    delivery: Delivery
    is_complete: bool


@dataclass(frozen=True, slots=True)
class IdleRequest:
    """Asks whether the receiver may yet deliver a share to the sender."""

    request_id: int


@dataclass(frozen=True, slots=True)
class IdleReply:
    request_id: int
    # The sender has no open share for the receiver and no update in doubt with it, and counts it neither with weight
    # nor as an owner or coordinator.
    is_idle: bool
    # The sender is mixing and has not begun a handover, so it can be a successor.
    is_active: bool
