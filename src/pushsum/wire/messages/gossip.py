"""The messages with which two owners of a stripe, or two peers that mix in pairs, average."""

from dataclasses import dataclass
from typing import Annotated

from pushsum.base.arrays import Buffer, Float32Array, Float64Array
from pushsum.base.constraints import Range, StripeIndex, SwarmRound, SwarmTime
from pushsum.ledger.shares import Contact
from pushsum.ledger.state import HeaviestPeer
from pushsum.ledger.weights import PeerUnits, SignedPeerUnits, Weight
from pushsum.wire.messages.base import Timed


@dataclass(frozen=True, slots=True)
class MeanSummary:
    """The weight behind a group's mean on one stripe. `mixing/late_mass.py` defines the rest."""

    weight: Weight
    late_weight: Weight
    unspread_weight: Weight
    heaviest: HeaviestPeer
    crossed_weight: Weight = 0.0
    # The largest weight whose mass is missing from some group's mean, and when that group last said so.
    outstanding_weight: Weight = 0.0
    outstanding_at: SwarmTime = 0.0

    @property
    def needs_heavy_partner(self) -> bool:
        return self.late_weight > 0 and self.weight < self.heaviest.weight


@dataclass(frozen=True, slots=True)
class GossipOffer(Timed):
    stripe_index: StripeIndex
    exchange_id: Annotated[int, Range(0, 2**63)]
    group_id: int
    # Two groups that both count this peer, one of them wrongly, must not average.
    heaviest_member_id: int
    summary: MeanSummary
    # Of the group's mean, seeded with `exchange_id`, and for each segment the distance that is not worth an exchange.
    sketch: Float32Array
    thresholds: Float64Array
    census: Float64Array
    # The swarm time until which more updates are expected.
    busy_until: SwarmTime
    swarm_time: SwarmTime
    step_census: Float64Array | None = None
    # `sketch` in float64, if it covers integers of over 16 bits.
    precise_sketch: Float64Array | None = None


@dataclass(frozen=True, slots=True)
class GossipDecline:
    """Refuses an offer, or cancels one's own."""

    stripe_index: StripeIndex
    exchange_id: int
    # The stripe's owner in the sender's group: the sender itself if it is only busy.
    owner: Contact | None


@dataclass(frozen=True, slots=True)
class GossipMean(Timed):
    stripe_index: StripeIndex
    exchange_id: int
    summary: MeanSummary
    # For each segment, the RMS distance between the two means, or 0 if it is left out.
    distances: Float64Array
    # The indexes of the segments that are in `exact_values`. The others are in `lattice_data`.
    exact_segments: tuple[int, ...]
    exact_values: Float64Array
    lattice_data: Buffer
    # One of the sender's other partners. Groups with no public member are found only in this way.
    referral: Contact | None
    census: Float64Array
    busy_until: SwarmTime
    swarm_time: SwarmTime
    step_census: Float64Array | None = None


@dataclass(frozen=True, slots=True)
class GossipRefinement:
    stripe_index: StripeIndex
    exchange_id: int
    is_reply: bool
    data: Buffer


@dataclass(frozen=True, slots=True)
class PairSummary:
    """What decides the weights of the two shares in a push-sum exchange."""

    # Negative for a debt.
    weight: SignedPeerUnits
    # Whether the sender last mixed over K rounds ago.
    is_stale: bool
    # Whether the sender gives all its weight, and takes none.
    is_leaving: bool
    # What the sender's estimate counts with beyond `weight`.
    provisional_weight: PeerUnits = 0
    # The sender's `Clock.mixed_round` if it holds no weight and has no provisional updates.
    mixed_round: SwarmRound | None = None


@dataclass(frozen=True, slots=True)
class PairOffer(Timed):
    summary: PairSummary
    sketch_seed: Annotated[int, Range(0, 2**32)]
    # Of the sender's whole estimate.
    sketch: Float32Array
    swarm_time: SwarmTime
    # `sketch` in float64, if it covers integers of over 16 bits.
    precise_sketch: Float64Array | None = None


@dataclass(frozen=True, slots=True)
class PairReply(Timed):
    summary: PairSummary
    # For each tensor, the RMS distance between the two estimates. None declines the offer.
    distances: Float64Array | None
    # Another peer to which the sender is connected.
    referral: Contact | None
    swarm_time: SwarmTime
    # Of the peers that the sender knows. It is set if the offer has provisional weight.
    mean_joined_weight: PeerUnits | None = None
