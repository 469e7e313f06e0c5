"""Push-sum itself (Kempe, Dobra and Gehrke, 2003), which `mixing="pairs"` selects. See journal/literal-push-sum.md.

Once a round, a peer commits half of its mass and weight to a random peer. Its estimate is its mass over its weight.
The receiver answers with half of its own, so that a peer that nobody can dial, or that has no weight, gets shares too.

    initiator -- PairOffer (weight, sketch) --> responder
    initiator <-- PairReply (weight, distances) -- responder
    initiator <-- one WeightShare each way --> responder

The offer and the reply only choose the rounding step, and let peers that agree send nothing. Losing either costs time.
Conservation rests on `transfer/`, which credits each share exactly once.
"""

import enum
import math
import random
from collections import Counter, deque
from dataclasses import dataclass, replace

from pushsum.base import tuning
from pushsum.base.arrays import Float64Array
from pushsum.ledger.channels import Channel
from pushsum.ledger.records import Location, PartnerAdded, PendingCommitted, PendingMerged, StripeRebased
from pushsum.ledger.shares import Contact, MassShare, PublishShare, ShareKind, WeightShare, is_empty
from pushsum.ledger.weights import to_float
from pushsum.mixing import provisional_weight
from pushsum.mixing.budget import ByteBudget
from pushsum.mixing.freshness import MIN_LEAD_ROUNDS, Freshness
from pushsum.mixing.interface import MixerStatus, Withdrawal
from pushsum.mixing.pair_coding import PairCodec
from pushsum.mixing.pair_doubts import PairDoubts
from pushsum.mixing.pair_spread import UpdateSpread
from pushsum.mixing.pair_weight import WEIGHT_TOLERANCE, WeightSearch
from pushsum.mixing.precision import Precision
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connection, Connections
from pushsum.overlay.context import PeerContext
from pushsum.overlay.membership import Membership
from pushsum.overlay.writer import StateWriter
from pushsum.settings import SwarmSettings
from pushsum.transfer.share_receiver import Origin
from pushsum.transfer.transfers import Transfers
from pushsum.transfer.upload_settlement import Settlement
from pushsum.wire.configuration import Connectivity
from pushsum.wire.messages import Message, NewerEstimateReply, PairOffer, PairReply, PairSummary, Shuffle

# Peers whose estimates agree still exchange shares if one has this multiple of the other's weight.
_MAX_WEIGHT_RATIO = 4
# Above this ratio of a share's weight to its receiver's, a credit against the old estimate could lose precision.
_REBASE_WEIGHT_RATIO = 64
# Answers reduce a peer's weight by about this factor in a round at most. Otherwise many peers without weight would get
# shares so light that dividing by them magnifies even the rounding error of float32.
_MAX_WEIGHT_LOSS_FACTOR = 8
_MAX_REFERRAL_COUNT = 8
# After this long without a connection, the peer chooses another partner. The dial goes on.
_CONNECT_TIMEOUT_ROUNDS = 0.5
# How long it repeats its offer to a busy partner. Choosing again at once would let idle peers mix only with each other.
_BUSY_TIMEOUT_ROUNDS = 2
_OFFER_KEY = "pair offer"


class _Stage(enum.Enum):
    """The stages of an exchange, in their order. A responder starts at the last. A decline returns to the first."""

    CONNECTING = enum.auto()
    OFFERED = enum.auto()
    TRANSFERRING = enum.auto()


@dataclass(slots=True)
class _Exchange:
    partner: Contact
    stage: _Stage
    started_at: float
    expects_share: bool = False
    retry_at: float = -math.inf
    is_partner_stale: bool = True


def compute_share_weight(sender: PairSummary, receiver: PairSummary) -> int:
    """Return the weight that `sender` commits to `receiver` in an exchange."""
    if receiver.is_leaving or _must_defer(sender, receiver):
        return 0
    if _pays_debt(sender, receiver):
        return max(-receiver.weight, sender.weight // 2)
    # Both ends add the same amount, so provisional weight averages the estimates and stays where it is.
    provisional_part = max(0, min(each.provisional_weight + min(0, each.weight) for each in (sender, receiver))) // 2
    return max(0, sender.weight if sender.is_leaving else sender.weight // 2) + provisional_part


def _pays_debt(sender: PairSummary, receiver: PairSummary) -> bool:
    """Return whether `sender` takes over a debt, as an unanswered share leaves, that blocks `receiver`'s handover."""
    return sender.provisional_weight > 0 and not receiver.provisional_weight and receiver.weight < 0


def _have_similar_weights(first: PairSummary, second: PairSummary) -> bool:
    """Return whether two peers whose estimates agree need no exchange."""
    lighter, heavier = sorted((first.weight, second.weight))
    if first.provisional_weight and second.provisional_weight and heavier <= 0:
        return True
    if first.provisional_weight or second.provisional_weight:
        return lighter > (1 - WEIGHT_TOLERANCE) * heavier
    return heavier < _MAX_WEIGHT_RATIO * lighter


def _must_defer(peer: PairSummary, partner: PairSummary) -> bool:
    """Return whether `peer` is stale, and so takes the estimate of `partner` before its own mass counts again."""
    return peer.is_stale and not (partner.is_stale or peer.is_leaving or partner.is_leaving) and partner.weight > 0


class PairwiseMixer:
    """The `Mixer` for push-sum. It has at most one open exchange, so its link sets the pace of a slow peer."""

    def __init__(
        self,
        writer: StateWriter,
        clock: Clock,
        connections: Connections,
        membership: Membership,
        transfers: Transfers,
        settings: SwarmSettings,
        counters: Counter[str],
        rng: random.Random,
    ) -> None:
        self._writer, self._state, self._clock = writer, writer.state, clock
        self._connections, self._membership, self._transfers = connections, membership, transfers
        self._settings, self._counters, self._rng = settings, counters, rng
        self._codec = PairCodec(writer.state, settings)
        self._budget = ByteBudget(clock, settings, writer.state.schema.size)
        self._doubts = PairDoubts(writer, transfers)
        context = PeerContext(writer, clock, connections, counters, rng)
        self._freshness = Freshness(context, membership)
        self._weight_search = WeightSearch(context, settings, self._freshness)
        self._exchange: _Exchange | None = None
        self._offer_at = clock.now + rng.random() * clock.retry_s
        # Recent partners of this peer's partners. Peers behind NAT are in no view, and find each other in this way.
        self._referrals: deque[Contact] = deque(maxlen=_MAX_REFERRAL_COUNT)
        # A swarm round, and this peer's weight at its first offer received in that round.
        self._round_weight = (-1, 0)
        self._is_leaving = False
        # The last peer that has accepted an offer of this peer's handover.
        self._successor: Contact | None = None
        # The update count at the start of the last exchange, and of the last one that mixed, if any has.
        self._offered_update_count = writer.state.receipts.count
        self._mixed_update_count: int | None = None
        self._spread = UpdateSpread(clock)

    @property
    def is_current(self) -> bool:
        has_mixed = self._mixed_update_count is not None and self._clock.is_recent(self._clock.mixed_at)
        return has_mixed and (bool(self._connections) or self._membership.is_alone)

    @property
    def settled_update_index(self) -> int:
        return self._state.receipts.count if self._is_drained else self._mixed_update_count or 0

    @property
    def _published_update_index(self) -> int:
        return self._state.receipts.count if self._is_drained else self._spread.update_index

    @property
    def has_group(self) -> bool:
        return False

    @property
    def avoids_relaying(self) -> bool:
        return self._is_leaving

    def get_status(self) -> MixerStatus:
        weight = self._state.holding.mixing_weight
        return MixerStatus(
            to_float(max(0, weight)),
            self._published_update_index,
            self.settled_update_index,
            is_waiting_for_weight=weight <= 0,
            is_withholding_mass=self._state.holding.provisional_weight > 0,
        )

    def advance(self, *, is_reachable: bool, connectivity: Connectivity) -> None:
        is_offering = self._exchange is not None and self._exchange.stage is _Stage.OFFERED
        self._weight_search.advance(is_leaving=self._is_leaving, is_offering=is_offering)
        self._freshness.advance(lacks_weight=self._weight_search.is_searching)
        if self._exchange is not None and not self._advance_exchange(self._exchange):
            self._exchange = None
        needs_partner = not self._is_drained and self._exchange is None and self._clock.is_due(self._offer_at)
        if needs_partner and (self._is_leaving or self._budget.has_room):
            self._start_exchange()
        self.publish_if_alone()

    def publish_if_alone(self) -> None:
        if self._state.holding.weight > 0 and self._membership.is_alone:
            provisional_weight.release_provisional_mass(self._writer)
        self._update_estimate()
        if self._membership.is_alone:
            self._offered_update_count = self._state.receipts.count
            self._record_mix(is_partner_stale=False)

    def handle_message(self, connection: Connection, message: Message) -> None:
        if isinstance(message, PairOffer):
            self._handle_offer(connection, message)
        elif isinstance(message, PairReply):
            self._handle_reply(connection, message)
        elif isinstance(message, NewerEstimateReply):
            self._freshness.handle_reply(
                connection, message, is_needed=self._weight_search.needs_estimate(connection, message.mixed_round)
            )

    def complete_shuffle(self, shuffle: Shuffle, request: Shuffle | None) -> Shuffle:
        holding = self._state.holding
        is_current = self.is_current and holding.weight > 0
        return self._freshness.complete_shuffle(shuffle, is_current=is_current, has_weight=holding.weight > 0)

    def handle_shuffle(self, connection: Connection, shuffle: Shuffle) -> None:
        self._freshness.handle_shuffle(connection, shuffle)
        if (
            self._weight_search.needs_estimate(connection, shuffle.mixed_round)
            and not self._state.holding.provisional_weight
        ):
            self._freshness.request_estimate(connection)

    def handle_share(self, origin: Origin, share: WeightShare | MassShare | PublishShare) -> None:
        """Credit `share`. One without weight comes from a leaver, or from the time when the swarm mixed in groups."""
        own_weight, exchange = self._state.holding.mixing_weight, self._exchange
        self._counters["stale_shares_limited"] += origin.is_stale or self._summarize().is_stale
        if isinstance(share, MassShare) and share.provisional_account:
            self._transfers.receiver.credit_share(origin.channel, share, Location.PROVISIONAL)
            return
        if isinstance(share, WeightShare) and share.weight > _REBASE_WEIGHT_RATIO * abs(own_weight):
            for index, data in share.copies.items():
                self._writer.write(StripeRebased(index, data))
        self._transfers.receiver.credit_share(origin.channel, share, Location.PENDING)
        if isinstance(share, MassShare) and self.must_wait_for_weight(share.kind, share.block.scale, is_overdue=False):
            self._defer(share)
        elif origin.is_stale and not self._is_leaving:
            self._defer_half(share, own_weight if own_weight > 0 else self._state.joined_weight)
        if isinstance(share, WeightShare) and not origin.is_stale:
            self._codec.measure_tails()
            is_expected = exchange is not None and exchange.partner.incarnation == origin.channel.sender
            self._record_mix(is_partner_stale=exchange is None or not is_expected or exchange.is_partner_stale)
        if exchange is not None and exchange.partner.incarnation == origin.channel.sender:
            exchange.expects_share = False

    def handle_departure(self, peer_id: int, *, keeps_sums: bool) -> None:
        self._weight_search.record_departure(peer_id)
        if self._successor is not None and self._successor.peer_id == peer_id:
            self._successor = None

    def record_adoption(self, mixed_at: float | None) -> None:
        if mixed_at is not None:
            self._clock.record_mix(self._clock.local_time - max(0.0, self._clock.swarm_time - mixed_at))
            self._mixed_update_count = 0

    def scale_step(self, step_weight: int) -> float:
        """Return the scale at which a step counts with `step_weight`, or with the weight of a pair if that is less."""
        weight = self._state.holding.weight
        return (min(step_weight, 2 * weight) if weight > 0 else step_weight) / self._state.joined_weight

    def is_update_published(self, update_index: int) -> bool:
        is_in_doubt = any(start < update_index <= end for start, end in self._state.list_updates_in_doubt())
        is_diluted = self._weight_search.is_weight_returning
        return update_index <= self._published_update_index and not (is_in_doubt or is_diluted)

    def drain(self, *, has_unsettled_updates: bool, deadline: float) -> str | None:
        if not self._is_leaving:
            self._update_estimate()
            if self._state.holding.provisional_weight and (has_unsettled_updates or self._exchange is not None):
                return "its updates are not published yet"
            provisional_weight.drop_provisional_weight(self._writer)
            self._is_leaving, self._offer_at = True, self._clock.now
            self._clock.schedule(self._offer_at)
        if self._state.holding.weight < 0:
            return "the peer has a debt to pay"
        return None if self._is_drained and not self._has_deferred_share else "no reachable peer has taken the mass"

    def withdraw(self, *, is_permanent: bool) -> Withdrawal:
        if self._successor is None:
            raise RuntimeError("withdraw was called before drain had returned None")
        return Withdrawal((self._successor,))

    def cancel_handover(self) -> None:
        self._is_leaving, self._successor = False, None

    # What only groups need.

    def start_round(self) -> None:
        self._doubts.start_round()

    def record_update(self, *, is_nonzero_delta: bool) -> None:
        """Do nothing: the next `advance` or read merges the update."""

    def send_reports(self) -> None:
        """Do nothing: no message depends on a share's arrival."""

    def handle_settlement(self, settlement: Settlement) -> None:
        """Count a stale refund. It is pending mass like any other."""
        self._counters["stale_shares_limited"] += settlement.is_stale

    def is_in_open_batch(self, channel: Channel) -> bool:
        return False

    # Missing weight.

    def must_wait_for_weight(self, kind: ShareKind, weight: float, *, is_overdue: bool) -> bool:
        holding = self._state.holding
        return kind is ShareKind.WITHHELD and (holding.provisional_weight > 0 or holding.weight <= 0)

    # Push-sum.

    def _update_estimate(self) -> None:
        """Set the estimate to mass over weight. A peer without positive weight keeps its last estimate."""
        holding = self._state.holding
        if holding.mixing_weight > 0 and (holding.changed_stripes or holding.sums):
            self._writer.write(PendingMerged())
            holding.changed_stripes.clear()

    def _exchange_shares(self, contact: Contact, partner: PairSummary, distances: Float64Array) -> None:
        """Commit this peer's share to `contact`, whose tensors differ from its own by an RMS of `distances`."""
        if contact not in self._state.recent_partners:
            # With no partner on its disk, a restarted peer could not be checked, and would stay frozen.
            self._writer.write(PartnerAdded(contact), sync=not self._state.recent_partners)
        own, update_count = self._summarize(), self._state.receipts.count
        if self._settings.upload_mode == "masked" and update_count > self._offered_update_count:
            self._counters["exposed_uploads"] += self._state.stripe_count
        self._offered_update_count = update_count
        is_handover = own.is_leaving or partner.is_leaving
        if not is_handover and _have_similar_weights(own, partner) and self._codec.is_within_tolerance(distances):
            self._record_mix(is_partner_stale=partner.is_stale)
            self._spread.record_agreement()
            return
        expects_share = compute_share_weight(partner, own) > 0
        self._exchange = _Exchange(
            contact, _Stage.TRANSFERRING, self._clock.now, expects_share, is_partner_stale=partner.is_stale
        )
        if own.is_leaving:
            self._hand_over(contact)
        elif weight := compute_share_weight(own, partner):
            self._commit_rounded(contact, weight, compute_share_weight(partner, own), distances)
        elif _must_defer(own, partner) and own.weight > 0:
            self._defer(self._codec.build_exact_share(own.weight))

    def _commit_rounded(self, receiver: Contact, weight: int, returned_weight: int, distances: Float64Array) -> None:
        share, residues = self._codec.build_rounded_share(weight, returned_weight, distances)
        self._transfers.commit(receiver, share)
        self._transfers.attach_residues(receiver, residues)
        self._budget.spend(sum(map(len, residues.values())))
        self._counters["gossip_exchanges"] += 1

    def _hand_over(self, successor: Contact) -> None:
        """Commit everything to `successor` exactly. A remainder would later be divided by whatever weight returns."""
        holding, transfers, self._successor = self._state.holding, self._transfers, successor
        precision = Precision(self._state, self._settings)
        if holding.weight > 0:
            transfers.commit(successor, self._codec.build_exact_share(holding.weight))
        elif holding.private_stripe_bits or holding.sums or precision.has_unsent_mass(holding.pending):
            transfers.write_commits(PendingCommitted(successor), [successor])

    def _record_mix(self, *, is_partner_stale: bool) -> None:
        if self._state.holding.mixing_weight > 0 and not (is_partner_stale and self._freshness.is_searching()):
            self._clock.record_mix(self._clock.local_time, self._summarize().mixed_round)
            # A deferred share may have this peer's own updates.
            is_complete = not self._has_deferred_share
            self._mixed_update_count = self._offered_update_count if is_complete else self.settled_update_index
            self._spread.record_exchange(self._mixed_update_count, is_alone=self._membership.is_alone)

    def _summarize(self) -> PairSummary:
        clock, weight = self._clock, self._state.holding.weight
        is_stale = clock.mixed_at is not None and not clock.is_recent(clock.mixed_at)
        mixed_round = clock.mixed_round if self._freshness.is_unchanged(weight) else None
        return PairSummary(
            weight, is_stale, self._is_leaving and weight >= 0, self._state.holding.provisional_weight, mixed_round
        )

    # Staleness. A deferred share is one to this peer itself, which arrives a round later as a stale share.

    @property
    def _has_deferred_share(self) -> bool:
        inboxes = self._state.ledger.inboxes
        local = [each for channel, each in self._state.outboxes.items() if channel[1] in inboxes]
        if not self.must_wait_for_weight(ShareKind.WITHHELD, 0.0, is_overdue=False):
            return any(each.count_open_shares() for each in local)
        # Shares that wait for absent weight delay nothing, and no others stay long enough to be archived.
        shares = (share for each in local for share in each.list_shares_after(each.acknowledged_number))
        return not all(
            is_empty(each) or (isinstance(each, MassShare) and each.kind is ShareKind.WITHHELD) for each in shares
        )

    def _would_replace_newer_estimate(self, partner: PairSummary) -> bool:
        """Return whether an exchange with `partner` must wait.

        Of two estimates that stand for no mass, the newer one is copied instead. And a stale peer that may yet find a
        current one gives no weight to a partner that is not stale and has none.
        """
        own_round = self._summarize().mixed_round
        if own_round is not None and partner.mixed_round is not None:
            return abs(own_round - partner.mixed_round) > MIN_LEAD_ROUNDS
        is_exposed = not (partner.is_stale or partner.is_leaving) and partner.weight <= 0 < self._state.holding.weight
        return is_exposed and not self._is_leaving and self._freshness.is_searching()

    def _defer(self, share: WeightShare | MassShare) -> None:
        self._transfers.commit(self._state.own_contact, share)
        self._transfers.delay_delivery(self._state.own_contact)

    def _defer_half(self, share: WeightShare | MassShare | PublishShare, own_weight: int) -> None:
        """Defer half of the stale `share`, which has just been credited, unless it is light beside `own_weight`."""
        max_weight = tuning.STALE_WEIGHT_FRACTION * to_float(own_weight)
        if isinstance(share, WeightShare) and to_float(share.weight - 1) > max_weight:
            self._defer(replace(share, weight=share.weight // 2))
        elif isinstance(share, MassShare) and abs(share.block.scale) > max_weight:
            self._defer(replace(share, block=replace(share.block, scale=share.block.scale / 2)))

    # Finding a partner.

    @property
    def _is_drained(self) -> bool:
        return self._successor is not None and self._state.holding.weight == 0

    def _start_exchange(self) -> None:
        clock, connections, rng = self._clock, self._connections, self._rng
        # An accepted offer moves this to the next round.
        self._offer_at = self._draw_retry_time()
        clock.schedule(self._offer_at)
        contacts = [*self._referrals, *self._membership.list_contacts()]
        candidates = {} if self._is_leaving else {contact.peer_id: contact for contact in contacts}
        for connection in connections:
            candidates.pop(connection.contact.peer_id, None)
            if self._is_suitable(connection):
                candidates[connection.contact.peer_id] = connection.contact
        if candidates:
            current = [each for key, each in candidates.items() if key in self._freshness.current_ids]
            partner = rng.choice(current if current and self._freshness.is_searching() else list(candidates.values()))
            if partner in self._referrals:
                self._referrals.remove(partner)
            self._exchange = _Exchange(partner, _Stage.CONNECTING, clock.now)
            clock.schedule(clock.now)
        elif contacts:
            connections.connect(rng.choice(contacts))

    def _draw_retry_time(self) -> float:
        """Return a time shortly after now. It is random, so that two peers' offers do not keep crossing."""
        return self._clock.now + self._rng.uniform(1, 3) * self._clock.retry_s

    def _is_suitable(self, connection: Connection) -> bool:
        if self._is_leaving:
            # A handover must not wait for the timeout of a paused peer.
            return connection.can_mix and self._connections.confirm_alive(connection)
        if self._freshness.is_announcing_copy:
            return False
        # An exchange through a relay costs the relay twice as much as one of its own, and the relays of NATs are few.
        return connection.can_mix and not (connection.is_relayed and connection.contact.address is None)

    def _advance_exchange(self, exchange: _Exchange) -> bool:
        """Send the offer of `exchange` once its partner is connected. Return whether the exchange is still open."""
        clock, connections, partner = self._clock, self._connections, exchange.partner
        if exchange.stage is _Stage.CONNECTING:
            if not clock.is_due(exchange.retry_at):
                return True
            if (connection := connections.connect(partner)) is not None:
                if not self._is_leaving and self._freshness.has_newer_base(connection):
                    self._freshness.request_estimate(connection)
                    return False
                if is_suitable := self._is_suitable(connection):
                    self._send_offer(connection)
                    exchange.stage = _Stage.OFFERED
                return is_suitable
            has_failed = connections.has_failed(partner, exchange.started_at)
            return not (has_failed or clock.is_due(exchange.started_at + _CONNECT_TIMEOUT_ROUNDS * clock.period_s))
        if (connection := connections.get_by_peer_id(partner.peer_id)) is None:
            return False
        if exchange.stage is _Stage.OFFERED:
            return _OFFER_KEY in connection.requests
        is_waiting = exchange.expects_share or self._transfers.count_unacknowledged(partner) > 0
        progressed_at = max(exchange.started_at, connection.progressed_at)
        return is_waiting and not clock.is_due(progressed_at + connections.timeouts.failure_s)

    def _send_offer(self, connection: Connection) -> None:
        self._weight_search.release_mass_if_due()
        self._update_estimate()
        seed = self._rng.getrandbits(32)
        offer = PairOffer(
            self._summarize(),
            seed,
            self._codec.compute_sketch(seed),
            self._clock.swarm_time,
            precise_sketch=self._codec.compute_precise_sketch(seed),
        )
        self._connections.send_request(connection, offer, _OFFER_KEY)

    def _handle_offer(self, connection: Connection, offer: PairOffer) -> None:
        own = self._summarize()
        others = [each.contact for each in self._connections if each is not connection and each.can_mix]
        reply = PairReply(own, None, self._rng.choice(others) if others else None, self._clock.swarm_time)
        self._weight_search.observe_partner(connection, offer.summary)
        if offer.summary.provisional_weight:
            reply = replace(reply, mean_joined_weight=self._weight_search.compute_mean_joined_weight())
        if self._round_weight[0] != self._clock.swarm_round:
            self._round_weight = self._clock.swarm_round, own.weight
        if self._is_leaving or not (offer.summary.is_leaving or self._can_answer(connection, offer.summary)):
            self._connections.send(connection, reply)
            return
        self._update_estimate()
        distances = self._codec.estimate_distances(offer.sketch, offer.sketch_seed, offer.precise_sketch)
        self._connections.send(connection, replace(reply, distances=distances))
        self._exchange_shares(connection.contact, offer.summary, distances)

    def _can_answer(self, connection: Connection, partner: PairSummary) -> bool:
        """Return whether this peer can answer an offer on `connection`, with the summary `partner`, by a share."""
        if self._weight_search.would_lose_training(connection, partner) or self._freshness.has_newer_base(connection):
            return False
        if self._freshness.is_announcing_copy:
            return False
        own, is_idle = self._summarize(), self._exchange is None or self._exchange.stage is _Stage.CONNECTING
        has_weight = _MAX_WEIGHT_LOSS_FACTOR * own.weight > self._round_weight[1] or _pays_debt(own, partner)
        loses_weight = compute_share_weight(own, partner) > compute_share_weight(partner, own)
        is_ready = is_idle and self._budget.has_room and not self._transfers.count_unacknowledged(connection.contact)
        return is_ready and (has_weight or not loses_weight) and not self._would_replace_newer_estimate(partner)

    def _handle_reply(self, connection: Connection, reply: PairReply) -> None:
        clock = self._clock
        if self._connections.complete_request(connection, _OFFER_KEY) is None:
            return
        self._weight_search.observe_reply(connection, reply)
        if reply.referral is not None and reply.referral not in self._referrals:
            self._referrals.append(connection.resolve(reply.referral))
        if reply.distances is None:
            exchange, is_handover = self._exchange, self._is_leaving or reply.summary.is_leaving
            if exchange and not is_handover and clock.now < exchange.started_at + _BUSY_TIMEOUT_ROUNDS * clock.period_s:
                exchange.stage, exchange.retry_at = _Stage.CONNECTING, self._draw_retry_time()
            return
        self._codec.check_distances(reply.distances)
        if self._would_replace_newer_estimate(reply.summary):
            return
        if not self._is_leaving:
            # With fixed phases, the same peers would win a busy partner in every round.
            self._offer_at = clock.get_time(clock.swarm_round + 1 + self._rng.random())
        self._counters["rounds_completed"] += 1
        self._update_estimate()
        self._exchange_shares(connection.contact, reply.summary, reply.distances)
