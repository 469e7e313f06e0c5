"""Gossip between groups: each owner averages its stripe with the same stripe's owners in other groups.

    initiator -- GossipOffer: a sketch of its mean ----------> responder
    initiator <- GossipMean: lattice-coded, if they disagree -- responder
    initiator -- a share of h * (own mean - partner's mean) --> responder,    h = W1 * W2 / (W1 + W2)

The share is two opposite push-sum shares of weight h, netted into one. Only it moves mass, so an exchange that breaks
earlier costs nothing. An owner takes part in one exchange at a time.
"""

import math
from dataclasses import dataclass, field, replace

import numpy as np

from pushsum.base import tuning
from pushsum.base.arrays import Bounds, Float64Array
from pushsum.base.limits import put_bounded
from pushsum.codec import lattice, sketch
from pushsum.ledger.records import Location
from pushsum.ledger.shares import CodedBlock, Contact, Correction, MassShare, ShareKind
from pushsum.ledger.weights import to_float
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.mixing.group_view import GroupChange
from pushsum.mixing.late_mass import LateMass
from pushsum.mixing.owner.gossip_coding import PartnerMean, Selection, check_segment_values
from pushsum.mixing.owner.step_census import StepCensus
from pushsum.mixing.owner.swarm_size import SwarmSizeEstimator
from pushsum.overlay.connections import Connection
from pushsum.tensors.arithmetic import add_scaled
from pushsum.tensors.stripes import Stripe
from pushsum.wire.messages import GossipDecline, GossipMean, GossipOffer, GossipRefinement, MeanSummary
from pushsum.wire.messages.group import StepTotals

_EMPTY = np.zeros(0)
# A partner that has declined is dropped, and a sample finds it again within this many rounds.
_DECLINE_EXPIRY_ROUNDS = 4
# A group repeats `MeanSummary.outstanding_weight` in each round. This allows for one round in which it does not arrive.
_OUTSTANDING_EXPIRY_ROUNDS = 2


@dataclass(slots=True)
class _Exchange:
    partner: Contact
    started_at: float
    # Zero while the initiator waits for its connection.
    exchange_id: int = 0
    partner_mean: PartnerMean | None = None
    # What a responder has sent, for refinements.
    rounded: tuple[lattice.Lattice, Bounds] | None = None
    # What this end has said of its mean. A responder keeps the partner's for as long as the share would be in time.
    summary: MeanSummary | None = None
    partner_summary: MeanSummary | None = None


@dataclass(slots=True)
class _OwnedStripe:
    partners: dict[int, Contact] = field(default_factory=dict)
    # The last partner whose group had at least the heaviest peer's weight.
    heavy_partner_id: int = 0
    # The partner of the last completed exchange.
    last_partner_id: int = 0
    exchange: _Exchange | None = None
    swarm_round: int = -1
    start_at: float = 0.0
    offered_at: float = 0.0
    started_count: int = 0
    # Gossip ends for the round when this reaches zero. Each agreement lowers it, and a disagreement raises it.
    unconfirmed_count: int = 0
    # Whether its mean has been compared with a partner's since the last publish.
    has_compared: bool = False
    # By peer id, when each member of another group was last seen since the last comparison; and when the first was.
    seen_at: dict[int, float] = field(default_factory=dict)
    first_seen_at: float = math.inf
    # As partners have reported them in `MeanSummary`.
    outstanding_weight: float = 0.0
    outstanding_at: float = 0.0

    def record_other_group(self, peer_id: int, time: float) -> None:
        put_bounded(self.seen_at, peer_id, time, tuning.GOSSIP_PARTNER_COUNT)
        self.first_seen_at = min(self.first_seen_at, time)


class Gossip(MixingComponent):
    def __init__(self, context: MixingContext, late_mass: LateMass) -> None:
        super().__init__(context)
        self._late_mass = late_mass
        self._swarm_size = SwarmSizeEstimator(self._clock)
        self._swarm: tuple[float, float] | None = None
        self._step_census = StepCensus(self._clock)
        # As of the last publish.
        self.step_totals: StepTotals | None = None
        self._owned: dict[int, _OwnedStripe] = {}
        # The swarm time until which some group expects more updates.
        self._busy_until = 0.0
        self._reply_duration_s = 0.0
        # Whether a lost owner's sums awaited recovery at the last publish.
        self.is_awaiting_recovery = False

    @property
    def is_busy(self) -> bool:
        """Whether any group has received an update for the next publish."""
        return self._clock.swarm_time < self._busy_until

    @property
    def _step_ratio(self) -> float:
        return tuning.UPDATE_GOSSIP_STEP_RATIO if self.is_busy else tuning.GOSSIP_STEP_RATIO

    def lacks_partners(self, count: int) -> bool:
        return any(len(owned.partners) < count for owned in self._owned.values())

    def is_isolated(self, index: int) -> bool:
        """Return whether no other group is known. One that does not gossip counts for `MAX_WITHHOLDING_ROUNDS`."""
        owned, now, period_s = self._owned[index], self._clock.now, self._clock.period_s
        cutoff, members = now - _DECLINE_EXPIRY_ROUNDS * period_s, self._group.configuration.by_peer_id
        owned.seen_at = {key: time for key, time in owned.seen_at.items() if time >= cutoff and key not in members}
        if not owned.seen_at:
            owned.first_seen_at = math.inf
        is_expired = now - owned.first_seen_at > tuning.MAX_WITHHOLDING_ROUNDS * period_s
        return not owned.partners and (is_expired or not owned.seen_at)

    def record_other_group(self, peer_id: int) -> None:
        """Note that the peer `peer_id` is in a group with weight, whether or not that group may gossip now."""
        for owned in self._owned.values() if peer_id not in self._group.configuration.by_peer_id else ():
            owned.record_other_group(peer_id, self._clock.now)

    def find_outstanding_weight(self, index: int) -> float:
        """Return the largest weight whose mass of the stripe `index` another group's mean has recently lacked."""
        owned, max_age_s = self._owned[index], _OUTSTANDING_EXPIRY_ROUNDS * self._clock.period_s
        return owned.outstanding_weight if self._clock.swarm_time - owned.outstanding_at < max_age_s else 0.0

    def measure_swarm(self) -> tuple[float, float]:
        """Return the weight and the number of the connected peers."""
        self._swarm = self._swarm or self._swarm_size.estimate_swarm(self._group.configuration)
        return self._swarm

    def record_upload(self, kind: ShareKind) -> None:
        """Extend `is_busy` beyond the next publish if `kind` has an update."""
        if kind.has_update:
            end_round = self._clock.swarm_round + 1 + tuning.UPLOAD_END_PHASE
            self._busy_until = max(self._busy_until, end_round * self._clock.period_s)

    def resume_stripe(self, index: int) -> None:
        """Restart this round's gossip of the stripe `index`, whose mean has changed since its agreements."""
        if (owned := self._owned.get(index)) is not None:
            owned.started_count, owned.unconfirmed_count = 0, max(1, owned.unconfirmed_count)

    def take_comparison(self, index: int) -> bool:
        """Return whether the stripe's mean has been compared with a partner's since the previous call."""
        owned, self._swarm = self._owned[index], None
        self.step_totals = self._step_census.sum_other_groups(self._group.configuration.group_id)
        has_compared, owned.has_compared = owned.has_compared, False
        return has_compared

    def reconfigure(self, change: GroupChange) -> None:
        previous, configuration, self._swarm = change.old, change.new, None
        has_split = len(previous.members) >= 1.5 * len(configuration.members)
        if previous.group_id != configuration.group_id and not has_split:
            self._swarm_size.retire_group(previous.group_id)
            self._step_census.retire_group(previous.group_id)
        indexes = self._group.owned_stripes
        self._owned = {index: self._owned.get(index) or _OwnedStripe() for index in indexes}
        # A member that has restarted keeps its peer id, but its previous incarnation's part leaves the sum.
        incarnations = {each.contact.incarnation for each in configuration.members}
        keeps_members = all(each.contact.incarnation in incarnations for each in previous.members)
        for owned in self._owned.values():
            if owned.exchange is not None and not (keeps_members and previous.weight <= configuration.weight):
                owned.exchange.partner_summary = None
            owned.partners = {key: each for key, each in owned.partners.items() if key not in configuration.by_peer_id}

    def add_partner(self, index: int, contact: Contact, *, may_replace: bool) -> None:
        owned = self._owned.get(index)
        if owned is None or contact.peer_id in self._group.configuration.by_peer_id:
            return
        if not may_replace and len(owned.partners) >= tuning.GOSSIP_PARTNER_COUNT:
            return
        # A known partner keeps its age, so that a frequent one is replaced as soon as any other.
        if contact.peer_id in owned.partners:
            owned.partners[contact.peer_id] = contact
        else:
            put_bounded(owned.partners, contact.peer_id, contact, tuning.GOSSIP_PARTNER_COUNT)

    def advance(self) -> None:
        """Start an exchange for each owned stripe that is due for one in this round's gossip phase."""
        if self._group.configuration.weight > 0:
            for index, owned in self._owned.items():
                if owned.partners:
                    self._advance_stripe(self._state.stripes[index], owned)

    def handle_offer(self, connection: Connection, offer: GossipOffer, *, may_gossip: bool) -> None:
        """Answer `offer` with this group's mean, or decline it. `may_gossip` is the mixing gate's answer."""
        configuration, index = self._group.configuration, offer.stripe_index
        owned = self._owned.get(index)
        is_possible = (
            may_gossip
            and configuration.weight > 0
            and offer.group_id != configuration.group_id
            and offer.heaviest_member_id not in configuration.by_peer_id
            and connection.contact.peer_id not in configuration.by_peer_id
        )
        if is_possible:
            self._record_swarm_state(connection, offer)
            self.add_partner(index, connection.contact, may_replace=False)
        # Of two offers that cross, one is answered. If both were declined, their retries could keep crossing.
        own_id = owned.exchange.exchange_id if owned and owned.exchange and not owned.exchange.partner_mean else 0
        if owned is not None and own_id in connection.requests and own_id < offer.exchange_id:
            owned.exchange = None
        # A mean must not overtake the share of the previous exchange.
        is_ready = self._budget.has_room and not self._transfers.count_unacknowledged(connection.contact)
        if owned is None or not is_possible or self._is_occupied(owned) or not is_ready:
            owner = self._group.get_owner(index) if is_possible else None
            self._connections.send(connection, GossipDecline(index, offer.exchange_id, owner))
        else:
            self._send_mean(connection, offer, owned)

    def handle_decline(self, connection: Connection, decline: GossipDecline) -> None:
        if (owned := self._match_reply(connection, decline)) is None:
            return
        # Where a round trip takes longer than the usual pause, all owners would be occupied with their own offers.
        duration_s = min(self._clock.now - owned.offered_at, self._connections.timeouts.base_s)
        owned.start_at = max(
            owned.start_at, self._clock.now + tuning.GOSSIP_BACKOFF_ROUND_TRIPS * duration_s * self._rng.random()
        )
        owned.exchange = None
        owned.started_count -= 1
        owned.record_other_group(connection.contact.peer_id, self._clock.now)
        if decline.owner is None or decline.owner.peer_id != connection.contact.peer_id:
            owned.partners.pop(connection.contact.peer_id, None)
            if decline.owner is not None:
                self.add_partner(decline.stripe_index, connection.resolve(decline.owner), may_replace=False)

    def handle_mean(self, connection: Connection, message: GossipMean) -> None:
        """Commit the share that averages the two means, or end the exchange if `message` says that they agree."""
        self._record_swarm_state(connection, message)
        owned, stripe = self._match_reply(connection, message), self._state.stripes[message.stripe_index]
        if owned is None or owned.exchange is None:
            return
        check_segment_values("distances", message.distances, stripe)
        if message.referral is not None:
            self.add_partner(stripe.index, connection.resolve(message.referral), may_replace=False)
        if self._record_distances(owned, message.distances):
            mean = self._compute_mean(stripe)
            owned.exchange.partner_mean = PartnerMean(stripe, message, mean)
            self._commit_difference(connection, owned, owned.exchange.partner_mean, mean)
        else:
            self._end_exchange(stripe.index, owned.exchange, message.summary, was_equal=True)

    def handle_refinement(self, connection: Connection, message: GossipRefinement) -> None:
        owned = self._match_reply(connection, message)
        exchange = owned.exchange if owned else None
        if owned is None or exchange is None:
            return
        exchange.started_at = self._clock.now
        if message.is_reply and exchange.partner_mean is not None:
            exchange.partner_mean.refine(message.data)
            mean = self._compute_mean(self._state.stripes[message.stripe_index])
            self._commit_difference(connection, owned, exchange.partner_mean, mean)
        elif not message.is_reply and exchange.rounded is not None:
            data = lattice.encode_refinement(*exchange.rounded, message.data)
            self._count_bytes(len(data))
            self._connections.send(connection, GossipRefinement(message.stripe_index, message.exchange_id, True, data))

    def record_share(self, sender_incarnation: int, index: int) -> bool:
        """End the exchange that a share belongs to. Return whether the share is in time."""
        owned = self._owned.get(index)
        if owned is None or owned.exchange is None or owned.exchange.partner.incarnation != sender_incarnation:
            return False
        return self._end_exchange(index, owned.exchange, owned.exchange.partner_summary, was_equal=False)

    def _end_exchange(self, index: int, exchange: _Exchange, partner: MeanSummary | None, *, was_equal: bool) -> bool:
        self._owned[index].exchange = None
        if exchange.summary is not None and partner is not None:
            self._record_average(index, exchange.partner, exchange.summary, partner, was_equal=was_equal)
        return partner is not None

    def _record_average(
        self, index: int, partner: Contact, own: MeanSummary, other: MeanSummary, *, was_equal: bool
    ) -> None:
        owned = self._owned[index]
        is_repeat = partner.peer_id == owned.last_partner_id and bool(owned.partners.keys() - {partner.peer_id})
        owned.last_partner_id = partner.peer_id
        self._late_mass.record_average(index, own, other, was_equal=was_equal, is_repeat=is_repeat)
        if is_repeat and own.crossed_weight + other.crossed_weight:
            owned.unconfirmed_count = max(1, owned.unconfirmed_count)

    def _advance_stripe(self, stripe: Stripe, owned: _OwnedStripe) -> None:
        clock = self._clock
        if owned.swarm_round != clock.swarm_round:
            owned.swarm_round, owned.started_count, owned.unconfirmed_count = clock.swarm_round, 0, 1
            start_at = clock.get_time(clock.swarm_round + tuning.GOSSIP_START_PHASE) + self._draw_pause()
            owned.start_at = max(owned.start_at, start_at)
        is_unfinished = owned.unconfirmed_count > 0 and owned.started_count < tuning.GOSSIP_EXCHANGE_COUNT
        if not is_unfinished or clock.now > clock.get_time(clock.swarm_round + tuning.GOSSIP_END_PHASE):
            return
        if clock.is_due(owned.start_at) and not self._is_occupied(owned, counts_dial=True) and self._budget.has_room:
            self._drop_relayed_partners(owned)
            owned.exchange = _Exchange(self._choose_partner(stripe.index), clock.now)
        exchange = owned.exchange
        if exchange is None or exchange.exchange_id:
            return
        if self._connections.has_failed(exchange.partner, clock.now - tuning.IDLE_TIMEOUT_ROUNDS * clock.period_s):
            owned.partners.pop(exchange.partner.peer_id, None)
            owned.exchange = None
            clock.schedule(clock.now)
        elif (connection := self._connections.connect(exchange.partner)) and not self._transfers.count_unacknowledged(
            connection.contact
        ):
            self._send_offer(connection, stripe, owned)

    def _drop_relayed_partners(self, owned: _OwnedStripe) -> None:
        """Drop the relayed partners of `owned` while it has enough others.

        A relay doubles an exchange's bytes, and between groups it is usually one of the few public peers.
        """
        for peer_id in list(owned.partners):
            connection = self._connections.get_by_peer_id(peer_id)
            if connection is not None and connection.is_relayed and len(owned.partners) >= tuning.SAMPLE_COUNT:
                del owned.partners[peer_id]

    def _choose_partner(self, index: int) -> Contact:
        owned = self._owned[index]
        partner = self._rng.choice(list(owned.partners.values()))
        if self._late_mass.summarize_mean(index).needs_heavy_partner:
            partner, owned.heavy_partner_id = owned.partners.get(owned.heavy_partner_id, partner), 0
        return partner

    def _draw_pause(self) -> float:
        """Return a random pause in seconds. Without one, owners would find each other occupied."""
        window_s = (tuning.GOSSIP_END_PHASE - tuning.GOSSIP_START_PHASE) * self._clock.period_s
        return self._rng.random() * window_s / (1.5 * tuning.GOSSIP_EXCHANGE_COUNT)

    def _is_occupied(self, owned: _OwnedStripe, *, counts_dial: bool = False) -> bool:
        if owned.exchange is None or not (owned.exchange.exchange_id or counts_dial):
            return False
        timeout_s = max(self._connections.timeouts.gossip_dial_s, 3 * self._reply_duration_s)
        connection = self._connections.get_by_peer_id(owned.exchange.partner.peer_id)
        progressed_at = connection.progressed_at if connection else -math.inf
        # A second exchange would share the link with the first one's payload, and make both late.
        if connection is not None and owned.exchange.exchange_id:
            timeout_s = max(timeout_s, self._connections.timeouts.gossip_exchange_s)
        return not self._clock.is_due(max(owned.exchange.started_at, progressed_at) + timeout_s)

    def _match_reply(
        self, connection: Connection, message: GossipDecline | GossipMean | GossipRefinement
    ) -> _OwnedStripe | None:
        """Complete the request that `message` answers, and return its stripe if that exchange is still open."""
        if (duration_s := self._connections.complete_request(connection, message.exchange_id)) is not None:
            self._reply_duration_s = max(min(duration_s, self._connections.uptime_s), 0.9 * self._reply_duration_s)
        owned = self._owned.get(message.stripe_index)
        is_open = owned is not None and owned.exchange is not None and owned.exchange.exchange_id == message.exchange_id
        return owned if is_open else None

    def _send_offer(self, connection: Connection, stripe: Stripe, owned: _OwnedStripe) -> None:
        clock, exchange_id = self._clock, self._rng.getrandbits(32) + 1
        thresholds = self._precision.compute_tolerances(stripe)
        summary = self._summarize_mean(stripe.index)
        precise_sketch = sketch.compute_precise_sketch(self._compute_mean(stripe), stripe.bounds, exchange_id)
        offer = GossipOffer(
            stripe.index,
            exchange_id,
            self._group.configuration.group_id,
            max(self._group.configuration.members, key=lambda each: each.weight).contact.peer_id,
            summary,
            precise_sketch.astype(np.float32),
            thresholds,
            _EMPTY if owned.started_count else self._swarm_size.build_table(self._group.configuration),
            self._busy_until,
            clock.swarm_time,
            None if owned.started_count else self._step_census.build_table(self._group.configuration),
            precise_sketch=precise_sketch if self._precision.is_wide_integer[stripe.tensor_range].any() else None,
        )
        owned.exchange = _Exchange(connection.contact, clock.now, exchange_id, summary=summary)
        owned.started_count, owned.offered_at = owned.started_count + 1, clock.now
        owned.start_at = clock.now + self._draw_pause()
        self._connections.send_request(connection, offer, exchange_id)
        clock.schedule(owned.start_at)

    def _send_mean(self, connection: Connection, offer: GossipOffer, owned: _OwnedStripe) -> None:
        stripe = self._state.stripes[offer.stripe_index]
        check_segment_values("thresholds", offer.thresholds, stripe)
        mean = self._compute_mean(stripe)
        distances = sketch.estimate_distances(
            mean, stripe.bounds, offer.exchange_id, offer.sketch, offer.precise_sketch
        )
        summaries = self._summarize_mean(stripe.index), offer.summary
        # While updates arrive, a peer of release 0.3 offers thresholds far above the tolerance.
        distances[distances <= np.minimum(offer.thresholds, self._precision.compute_tolerances(stripe))] = 0
        is_exact = self._precision.find_exact_segments(stripe) | self._precision.is_wide_integer[stripe.tensor_range]
        exact = Selection.from_mask(stripe, (distances > 0) & is_exact)
        coded, data = Selection.from_mask(stripe, (distances > 0) & ~is_exact), b""
        if self._record_distances(owned, distances):
            exchange = owned.exchange = _Exchange(connection.contact, self._clock.now, offer.exchange_id)
            exchange.summary, exchange.partner_summary = summaries
            self._late_mass.start_exchange(stripe.index)
            if coded.indexes:
                steps = self._step_ratio * distances[coded.indexes]
                exchange.rounded = (
                    lattice.quantize(coded.gather(mean), coded.bounds, steps, offer.exchange_id),
                    coded.bounds,
                )
                data = lattice.encode_points(*exchange.rounded, distances[coded.indexes])
        else:
            self._record_average(stripe.index, connection.contact, *summaries, was_equal=True)
        message = GossipMean(
            stripe.index,
            offer.exchange_id,
            summaries[0],
            distances,
            tuple(exact.indexes),
            exact.gather(mean),
            data,
            self._rng.choice(list(owned.partners.values())) if len(offer.census) and owned.partners else None,
            self._swarm_size.build_table(self._group.configuration) if len(offer.census) else _EMPTY,
            self._busy_until,
            self._clock.swarm_time,
            None if offer.step_census is None else self._step_census.build_table(self._group.configuration),
        )
        self._count_bytes(len(data) + message.exact_values.nbytes)
        self._connections.send(connection, message)

    def _commit_difference(
        self, connection: Connection, owned: _OwnedStripe, partner: PartnerMean, own_mean: Float64Array
    ) -> None:
        """Commit the share that averages `own_mean` with `partner`, or first request the bits to decode `partner`."""
        index, exchange_id = partner.message.stripe_index, partner.message.exchange_id
        if request := partner.refinement_request:
            self._connections.send_request(
                connection, GossipRefinement(index, exchange_id, False, request), exchange_id
            )
            return
        offered = owned.exchange.summary if owned.exchange else None
        owned.exchange, owned.start_at = None, self._clock.now + self._draw_pause()
        own, other = self._late_mass.summarize_mean(index), partner.message.summary
        # The responder takes the share to average the two groups as the offer described them.
        is_as_offered = offered and own.weight == offered.weight > 0 and own.late_weight <= offered.late_weight
        if offered and is_as_offered and (data := partner.encode_difference(own_mean, self._step_ratio)):
            correction = Correction(own.weight, own.late_weight) * (other.weight / (own.weight + other.weight))
            share = MassShare(ShareKind.GOSSIP, CodedBlock(index, correction.weight, data), correction)
            self._transfers.commit(connection.contact, share, Location.SUM)
            self._late_mass.start_exchange(index)
            self._record_average(index, connection.contact, offered, other, was_equal=False)
            self._spend_budget(len(data))
            self._counters["gossip_exchanges"] += 1

    def _record_distances(self, owned: _OwnedStripe, distances: Float64Array) -> bool:
        """Return whether the two means disagree."""
        disagrees = bool(distances.any())
        owned.has_compared, owned.seen_at, owned.first_seen_at = True, {}, math.inf
        owned.unconfirmed_count = 2 if disagrees else owned.unconfirmed_count - (owned.exchange is not None)
        return disagrees

    def _record_swarm_state(self, connection: Connection, message: GossipOffer | GossipMean) -> None:
        self._busy_until = max(self._busy_until, message.busy_until)
        self._swarm_size.merge_table(message.census)
        if message.step_census is not None:
            self._step_census.merge_table(message.step_census)
        self._late_mass.observe_heaviest(message.summary.heaviest)
        if (owned := self._owned.get(message.stripe_index)) is None:
            return
        summary = message.summary
        if summary.weight >= summary.heaviest.weight:
            owned.heavy_partner_id = connection.contact.peer_id
        owned.outstanding_weight, owned.outstanding_at = max(
            (self.find_outstanding_weight(message.stripe_index), owned.outstanding_at),
            (summary.outstanding_weight, min(summary.outstanding_at, self._clock.swarm_time)),
        )

    def _summarize_mean(self, index: int) -> MeanSummary:
        configuration = self._group.configuration
        members = (each for each in configuration.members if each.has_installments or self.is_awaiting_recovery)
        weight, time = max(
            (to_float(max(0, min(configuration.weight, sum(each.weight for each in members)))), self._clock.swarm_time),
            (self.find_outstanding_weight(index), self._owned[index].outstanding_at),
        )
        return replace(self._late_mass.summarize_mean(index), outstanding_weight=weight, outstanding_at=time)

    def _compute_mean(self, stripe: Stripe) -> Float64Array:
        """Return the group's mean of `stripe`: the estimate plus the sum over the group's weight."""
        holding = self._state.holding
        mean = stripe.select(holding.estimate).astype(np.float64)
        if (total := holding.sums.get(stripe.index)) is not None and self._group.configuration.weight > 0:
            add_scaled(mean, total, 1 / to_float(self._group.configuration.weight))
        return mean

    def _count_bytes(self, byte_count: int) -> None:
        self._counters["gossip_bytes_sent"] += byte_count
        self._counters["payload_bytes_sent"] += byte_count
        self._spend_budget(byte_count)

    def _spend_budget(self, byte_count: int) -> None:
        """Charge `byte_count`, or less if this peer owns more than its part of the stripes and so serves others."""
        fair_count = self._state.stripe_count / len(self._group.configuration.members)
        self._budget.spend(byte_count * min(1.0, fair_count / len(self._owned)))
