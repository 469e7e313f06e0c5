"""One-way messages between neighbors: heights, heartbeats and joins."""

import enum
from dataclasses import dataclass
from typing import Annotated

from pushsum.accounts.cohorts import CohortWeight
from pushsum.accounts.layout import MAX_STRIPE_COUNT
from pushsum.accounts.sums import Height, Identifier
from pushsum.accounts.version import Version
from pushsum.base.constraints import MaxLength, Range, StripeIndex, SwarmTime
from pushsum.base.contacts import Contact
from pushsum.wire.messages.collections import MAX_EPOCH_COUNT, Capability
from pushsum.wire.messages.pairs import Epoch

Duration = Annotated[float, Range(0, 1e12)]
MAX_LOAN_COUNT = 8
MAX_DEPUTY_COUNT = 3
MAX_SILENT_OWNER_COUNT = 4


@dataclass(frozen=True, slots=True)
class SilentOwner:
    """Voids the heartbeats of `account_id` up to the one with `height` and `swarm_time`."""

    account_id: Identifier
    height: Height
    swarm_time: SwarmTime


@dataclass(frozen=True, slots=True)
class Heartbeat:
    """An owner's statement, once a round, that it takes offers for its account."""

    account_id: Identifier
    height: Height
    swarm_time: SwarmTime
    owner: Contact
    # Only with `mixing="pairs"`.
    epochs: Annotated[tuple[Epoch, ...], MaxLength(MAX_EPOCH_COUNT)] = ()
    # `Head.checksum` at `height`. It reveals a fork whose sides have the same height.
    checksum: Identifier = 0
    # The low 16 bits of the ids of the neighbors that watch the owner, first the one that would replace it.
    deputy_tags: Annotated[tuple[Annotated[int, Range(0, 0xFFFF)], ...], MaxLength(MAX_DEPUTY_COUNT)] = ()
    # The earlier owners that a deputy has found silent, until their heartbeats have expired.
    silent_owners: Annotated[tuple[SilentOwner, ...], MaxLength(MAX_SILENT_OWNER_COUNT)] = ()
    # That of the announced and the offered steps. A peer that replaces the owner reserves it, since it lacks the table.
    training_weight: CohortWeight = 0.0
    # The ids of the running collections to which fast trainers have lent steps.
    loan_ids: Annotated[tuple[Identifier, ...], MaxLength(MAX_LOAN_COUNT)] = ()

    @property
    def version(self) -> tuple[int, float]:
        return self.height, self.swarm_time


@dataclass(frozen=True, slots=True)
class ReplicaReport:
    stripe_index: StripeIndex
    # What the sender has synced to its disk.
    version: Version
    heartbeat: Heartbeat | None
    heartbeat_age_s: Duration
    # False if `version` would make the receiver current with too little, as during the sender's first download.
    is_synced: bool = True
    # Without a `heartbeat`, the `training_weight` of the last one, which has expired and has that age.
    training_weight: CohortWeight = 0.0


class SeedStatement(enum.IntEnum):
    """Whether the dedicated seeds have stated that the swarm has trained. A greater value overrides a lesser one."""

    NONE = 0
    # No seed has answered the peer in this run. It has the statement from an earlier run, or from a neighbor.
    SAVED_TRAINED = 1
    UNTRAINED = 2
    TRAINED = 3


@dataclass(frozen=True, slots=True)
class Profile:
    capability: Capability
    # Whether it has so many neighbors that peers should choose other partners.
    is_full: bool
    owned_stripe_count: Annotated[int, Range(0, MAX_STRIPE_COUNT)]
    # Whether it is stale, and has yet to reach another member. See `roster/isolation.py`.
    is_searching: bool = False
    # See `replication/witnesses.py`.
    is_confirmed: bool = True
    # Whether a round that it owned has recently taken too long, so that others should own the stripes.
    has_stalled: bool = False
    # Of the model with which it has joined, or 0 if that was already final or rounded at the start of this run.
    model_digest: Identifier = 0
    # See `replication/witnesses.py`.
    is_overdue: bool = False
    # Whether its disk is about to be deleted, and so is no copy of anything.
    is_leaving: bool = False
    seed_statement: SeedStatement = SeedStatement.NONE


@dataclass(frozen=True, slots=True)
class NeighborReport:
    swarm_time: SwarmTime
    # Whether the sender has chosen the receiver as a partner, and so expects its reports.
    is_partner: bool
    profile: Profile
    uptime_s: Duration
    joins_digest: int
    # Only the stripes that have changed, except in a periodic report.
    stripes: Annotated[tuple[ReplicaReport, ...], MaxLength(MAX_STRIPE_COUNT)]
    # A random reachable neighbor of the sender.
    sample: Contact | None
    # Random neighbors of the sender behind NAT, for a receiver that has yet to punch to any peer.
    punch_candidates: Annotated[tuple[Contact, ...], MaxLength(2)] = ()
    # In a first report or a probe, whether the sender's accounts have an update with the receiver's peer id.
    has_receiver_update: bool = False


@dataclass(frozen=True, slots=True)
class Renewal:
    """A report in which only times have changed (`roster/renewals.py`). An empty one asks for a complete report."""

    data: bytes


@dataclass(frozen=True, slots=True)
class JoinList:
    data: bytes


@dataclass(frozen=True, slots=True)
class JoinsRequest:
    """Asks for the joins in each bucket whose digest differs. They are the payload of a `Confirmation`."""

    # A u64 for each bucket, of which there are a power of two. Empty to ask for none.
    bucket_digests: bytes
    # Joins that the receiver syncs before it replies.
    data: bytes = b""


@dataclass(frozen=True, slots=True)
class JoinDigestsRequest:
    """Asks for the receiver's `JoinsRequest.bucket_digests`. They are the payload of a `Confirmation`."""

    bucket_count: int
