"""The messages between a group's members, its coordinator and the owners of its stripes."""

from dataclasses import dataclass
from typing import Annotated

from pushsum.base import tuning
from pushsum.base.arrays import Array
from pushsum.base.constraints import MaxLength, Range, StripeIndex, SwarmRound, SwarmTime
from pushsum.ledger.shares import Contact
from pushsum.ledger.state import HeaviestPeer, SumForward
from pushsum.ledger.weights import Weight
from pushsum.wire.configuration import GroupConfiguration, GroupSummary, Member
from pushsum.wire.configuration_updates import ConfigurationDelta
from pushsum.wire.messages.base import Sequenced, Timed


@dataclass(frozen=True, slots=True)
class MemberReport(Timed, Sequenced):
    """A member's heartbeat to its coordinator. From anyone else, it asks to join."""

    group_id: int
    version: int
    # Its weight leaves out the shares between the two, so that it holds however many of them are in flight.
    member: Member
    estimate_digest: int
    unreachable_owner_ids: tuple[int, ...]
    # A group that this one should merge into.
    merge_candidate: GroupSummary | None
    sequence: int
    swarm_time: SwarmTime
    # The sender's `Clock.mixed_round` until the receiver has answered it, and then 0.
    mixed_round: SwarmRound = 0.0


@dataclass(frozen=True, slots=True)
class CoordinatorReport(Timed, Sequenced):
    """Answers a MemberReport, and is also sent whenever the configuration changes."""

    # None if the member has it, or gets `delta` instead.
    configuration: GroupConfiguration | None
    estimate_digest: int
    sequence: int
    swarm_time: SwarmTime
    delta: ConfigurationDelta | None = None
    # The sender's `Clock.mixed_round` if it holds no weight, and otherwise 0.
    mixed_round: SwarmRound = 0.0


@dataclass(frozen=True, slots=True)
class Redirect:
    # None if the sender may be about to coordinate, so that the receiver should ask again.
    coordinator: Contact | None


@dataclass(frozen=True, slots=True)
class LeaveGroup:
    """The sender is no longer a member of the receiver's group."""


@dataclass(frozen=True, slots=True)
class StripeStatus:
    stripe_index: StripeIndex
    digest: int
    # The swarm time of the last publish that mixed the stripe, or None if its estimate is not a mixed one.
    mixed_at: SwarmTime | None
    # The coded estimate, if the receiver asked for it.
    data: bytes | None = None
    is_withheld: bool = False
    # False if the last publish may lack a member's correction, or what other groups hold.
    is_complete: bool = True
    # Whether a member, or a disconnected owner of another group, may hold a part of the earlier updates.
    is_diluted: bool = False
    # With `is_diluted`, the swarm round of the last publish that had a new cause for it.
    dilution_round: int = 0


@dataclass(frozen=True, slots=True)
class StepTotals:
    """Totals over the connected groups other than the sender's."""

    # Of the oldest row in the totals.
    measured_at: SwarmTime
    weight: Weight
    # The `step_weight` of the members with `has_saved_step`, and of those with `is_training`.
    saved_step_weight: Weight
    training_weight: Weight


@dataclass(frozen=True, slots=True)
class OwnerReport(Timed):
    """Follows each round's publishes, also if there were none, and answers a SyncRequest."""

    # Empty if the sender cannot answer yet.
    stripes: tuple[StripeStatus, ...]
    counted_weight: int
    # The receiver's shares up to this number were in the sums that were published. None in an answer.
    included_number: int | None
    # Lower bounds for the peers that are connected now.
    swarm_weight: Weight
    swarm_size: Annotated[float, Range(1, 2**63)]
    heaviest: HeaviestPeer
    swarm_time: SwarmTime
    # The sender's, so that a report that a later message has overtaken is not taken to include a later batch.
    sequence: int
    step_totals: StepTotals | None = None
    # Whether each share of the sender's incarnation was acknowledged before this round's publishes.
    are_earlier_shares_acknowledged: bool = False


@dataclass(frozen=True, slots=True)
class SyncRequest:
    # Samples of each stripe on which the sender's estimate differs. They are empty after a failed decoding.
    samples: dict[StripeIndex, Array]


@dataclass(frozen=True, slots=True)
class ReleaseRequest:
    """Asks the former owner `owner_id`, or its successor, to say when it has passed on the sums of those stripes."""

    owner_id: int
    request_id: int
    # By stripe index, the time after which it has received the updates.
    sent_times: dict[StripeIndex, SwarmTime]
    # Those that it does not own in the sender's group. Its next publish has the sums of the others.
    moved_stripes: tuple[StripeIndex, ...]
    # False if the sender may have got no part of a returned sum.
    has_weight: bool
    # An incarnation whose inbox the receiver is known to have inherited, or 0.
    inherited_incarnation: int = 0


@dataclass(frozen=True, slots=True)
class ReleaseReply:
    owner_id: int
    request_id: int
    forwards: dict[StripeIndex, Annotated[tuple[SumForward, ...], MaxLength(tuning.MAX_SUM_FORWARD_COUNT)]]
