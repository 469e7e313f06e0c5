"""The state and the parameters of the mixing model.

Mixing is linear, so the model follows one update of size 1: an estimate is the factor by which that update counts in
it. Masses and estimates are exact fractions, stored as numerators over one denominator because integers hash faster.
"""

import enum
from dataclasses import dataclass
from typing import NamedTuple

PEER_NAMES = "ABCD"


class Variant(enum.Enum):
    """A difference from the baseline protocol. `journal/model-check.md` has the result of each."""

    # Rejected drafts.
    MEMBERS_PAY_FOR_PUBLISH = enum.auto()
    NO_RETURNED_PART = enum.auto()
    UNCLAIMED_SHARE_RETURNS = enum.auto()
    UNCOUNTED_UPLOAD_SUMMED = enum.auto()
    # Proposed rules.
    # An owner that loses its stripe returns every member's part, and forwards no sum.
    RETURN_ALL_PARTS = enum.auto()
    # A peer that does not own the stripe refuses an upload.
    ONLY_OWNER_SUMS = enum.auto()
    # An upload names the last report that its sender got. An owner refuses it if it has uncounted the sender since.
    REFUSE_STALE_UPLOAD = enum.auto()
    # A forwarded sum lists its members. The receiver returns the part of each that it does not count in full.
    SUM_LISTS_MEMBERS = enum.auto()
    # Weight leaves a peer only when it has no pending mass and has installed the publish of all that it uploaded.
    PUBLISH_BEFORE_WEIGHT = enum.auto()
    # The owner stops counting weight before it leaves a member, and no configuration counts weight in flight.
    UNCOUNT_BEFORE_WEIGHT = enum.auto()
    # After its weight changes, a peer uploads nothing until its owner reports that it counts the new weight.
    RESYNC_AFTER_WEIGHT = enum.auto()
    # An owner that counts less weight for a member returns the part of the difference.
    RETURN_REDUCED_PART = enum.auto()
    # A peer that has given weight away uploads only to a group with at least the weight that it held.
    UPLOAD_NEEDS_HELD_WEIGHT = enum.auto()
    # A responder saves the members of each exchange, and returns the part of each that it has since stopped counting.
    GOSSIP_LISTS_MEMBERS = enum.auto()
    # An owner neither starts nor answers an exchange with a partner that has not acknowledged its last share.
    ACKNOWLEDGE_BEFORE_GOSSIP = enum.auto()
    # A gossip share goes back to its sender if its exchange has ended or the responder's configuration has changed.
    REFUSE_LATE_GOSSIP = enum.auto()
    # An estimate is current only if its group has at least the joined weight of every peer that saved an update.
    MIN_CURRENT_WEIGHT = enum.auto()
    # An owner mixes only when every member has uploaded and has no open share, and groups change only when no share,
    # sum or exchange is open. One unreachable peer blocks the others.
    BLOCK_WHILE_IN_DOUBT = enum.auto()


class Budget(NamedTuple):
    """How often each action may still occur. Deliveries, adoptions, syncs and forwarded sums have no limit."""

    uploads: int = 0
    publishes: int = 0
    configurations: int = 0
    exchanges: int = 0
    weight_moves: int = 0
    restarts: int = 0
    destructions: int = 0


@dataclass(frozen=True)
class Scenario:
    """Peer A saved the update. A group is written with its owner first, who coordinates unless "/" names another."""

    weights: tuple
    groups: tuple
    budget: Budget
    # The groups to announce, in order. If empty, each announcement is any set of peers with any owner.
    announcements: tuple = ()
    # Whether the update starts in the estimate of A's group, instead of in A's pending mass.
    is_published: bool = False
    # Whether a group of one mixes, as with group_size=1. It also stands for a larger group of that weight.
    singletons_mix: bool = False
    # If given, the rest of `weights` is a surplus from peers that have left. A has no surplus.
    joined_weights: tuple = ()

    def __post_init__(self):
        if sorted("".join(group.partition("/")[0] for group in self.groups)) != list(PEER_NAMES[: len(self.weights)]):
            raise ValueError(f"groups={self.groups} must name one peer for each of weights={self.weights}")
        if self.announcements and len(self.announcements) != self.budget.configurations:
            raise ValueError(
                f"configurations must be {len(self.announcements)} with announcements={self.announcements}"
            )

    def get_joined_weight(self, index):
        return (self.joined_weights or self.weights)[index]


class Member(NamedTuple):
    index: int
    incarnation: int
    weight: int


class Configuration(NamedTuple):
    owner: int
    owner_incarnation: int
    coordinator: int
    members: tuple
    weight: int

    def has_member(self, index, incarnation):
        return any(member.index == index and member.incarnation == incarnation for member in self.members)


class Exchange(NamedTuple):
    exchange_id: int
    partner: int
    partner_incarnation: int
    # The responder's reply. None on the responder's side.
    partner_mean: int | None = None
    partner_members: tuple = ()


class Peer(NamedTuple):
    weight: int
    estimate: int
    configuration: Configuration
    # On an owner, the members known to have uploaded their difference from its estimate.
    merged: frozenset
    pending: int = 0
    sum: int = 0
    # A history variable: the mass that reached this disk outside an estimate, less what it sent on or published.
    unpublished: int = 0
    incarnation: int = 0
    # A configuration that is on its way to this peer.
    announced: Configuration | None = None
    exchange: Exchange | None = None
    is_synced: bool = True
    is_rebased: bool = False
    # Whether its owner has counted it anew since its last sync.
    is_recounted: bool = False
    is_releasing: bool = False
    is_destroyed: bool = False

    @property
    def mass(self):
        return self.weight * self.estimate + self.pending + self.sum


class Channel(NamedTuple):
    sender: int
    sender_incarnation: int
    receiver: int
    receiver_incarnation: int


class Share(NamedTuple):
    channel: Channel
    # "upload", "stale upload", "sum", "return", "gossip", "refused gossip", "publish" or "weight".
    kind: str
    mass: int
    weight: int = 0
    # Of a publish. The base estimate stands for its digest.
    change: int = 0
    base_estimate: int = 0
    exchange_id: int = 0
    # The members to which a forwarded sum or a gossip share belongs, in the variants that record them.
    members: tuple = ()


class State(NamedTuple):
    peers: tuple
    # The shares that are committed and not credited, by channel and then in the order of their commits.
    shares: tuple
    budget: Budget


def divide_exactly(numerator, divisor):
    quotient, remainder = divmod(numerator, divisor)
    if remainder:
        raise ArithmeticError(f"the common denominator has too few factors of divisor={divisor}")
    return quotient
