"""An owner's side of masked uploads: it collects offers into batches, and sums each batch whole or not at all.

    member -- UploadOffer: magnitudes and public key ---------> owner, which waits for enough offers
    member <- UploadInvitation: formats and neighbors' keys ---
    member -- MaskedUpload, once it is committed -------------> owner, which saves the sum when it has all of them
    member <- UploadOutcome: summed or refused ----------------

An open batch lacks at least one upload, without which the others are uniformly random. Aborting makes sure that the
missing one is never read. So an owner learns only the sums that it saves, and no upload is in two of those.
"""

import math
from dataclasses import dataclass, field
from itertools import compress
from typing import NamedTuple

from pushsum.base import tuning
from pushsum.base.arrays import Array
from pushsum.codec.batch_plan import check_declarations, find_rare_contributors, plan_batch
from pushsum.codec.masking import BatchCodec, derive_sealing_key
from pushsum.ledger.channels import Channel
from pushsum.ledger.masked_uploads import get_cursor
from pushsum.ledger.records import BatchSummed
from pushsum.ledger.shares import CodedBlock, Correction
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.mixing.late_mass import LateMass
from pushsum.mixing.member.masked_upload import can_fill_batch
from pushsum.mixing.owner.gossip import Gossip
from pushsum.mixing.owner.publish import Publisher
from pushsum.overlay.connections import Connection
from pushsum.wire.configuration import Capability
from pushsum.wire.messages import MaskedUpload, UploadInvitation, UploadOffer, UploadOutcome

_BATCH_ID_BIT_COUNT = 96
_Offers = dict[Connection, UploadOffer]


class _Arrival(NamedTuple):
    number: int
    correction: Correction
    duration_s: float


@dataclass(eq=False, slots=True)
class _Batch:
    batch_id: int
    stripe_index: int
    codec: BatchCodec
    opened_at: float
    is_exposed: bool
    offers: list[UploadOffer]
    # None for a member whose upload is missing.
    arrivals: dict[Connection, _Arrival | None]
    residues: list[Array] = field(default_factory=list)

    def list_missing(self) -> list[Connection]:
        return [connection for connection, arrival in self.arrivals.items() if arrival is None]


@dataclass(slots=True)
class _OfferQueue:
    waiting_since: float
    close_at: float = 0.0
    offers: _Offers = field(default_factory=dict)
    # The owner's own update waits too, since a publish of it alone would reveal it.
    own_offer: UploadOffer | None = None
    has_new_offer: bool = False

    def list_offers(self) -> list[UploadOffer]:
        return [*self.offers.values(), *filter(None, [self.own_offer])]


class BatchCollector(MixingComponent):
    def __init__(self, context: MixingContext, publisher: Publisher, gossip: Gossip, late_mass: LateMass) -> None:
        super().__init__(context)
        self._publisher = publisher
        self._gossip = gossip
        self._late_mass = late_mass
        self._min_count = self._settings.min_aggregation_count
        self._may_expose = self._settings.small_batch_policy == "upload"
        self._max_wait_rounds = min(
            tuning.EXPECTED_STEP_WAIT_FRACTION * self._settings.staleness_limit_rounds,
            tuning.MAX_EXPECTED_STEP_WAIT_ROUNDS,
        )
        # By batch id.
        self._batches: dict[int, _Batch] = {}
        # By stripe index.
        self._queues: dict[int, _OfferQueue] = {}
        self._open_channels: set[Channel] = set()

    def is_in_open_batch(self, channel: Channel) -> bool:
        return channel in self._open_channels

    def handle_offer(self, connection: Connection | None, offer: UploadOffer) -> None:
        """Queue `offer` for the next batch. `connection` is None for this peer's own offer."""
        index = offer.stripe_index
        if connection is not None:
            check_declarations(offer.declarations, self._state.stripes[index].bounds)
            if self._get_channel(connection, index) in self._open_channels:
                return
        queue = self._queues.setdefault(index, _OfferQueue(self._clock.now))
        queue.has_new_offer = True
        # Publishes must not wait for slow members while updates are queued.
        if self._may_expose:
            self._gossip.record_upload(offer.kind)
        if connection is None:
            queue.own_offer = offer
        else:
            queue.offers[connection] = offer

    def handle_upload(self, connection: Connection, upload: MaskedUpload) -> list[UploadInvitation]:
        """Add `upload` to its batch. If that completes it, return any invitation for this peer itself."""
        duration_s = self._connections.complete_request(connection, upload.batch_id) or 0.0
        batch = self._batches.get(upload.batch_id)
        if batch is None or connection not in batch.arrivals:
            self._send_outcome(connection, upload.stripe_index, upload.number, duration_s)
        elif batch.arrivals[connection] is None:
            residues = batch.codec.decode_residues(upload.data) if upload.number else []
            for total, addend in zip(residues, batch.residues, strict=False):
                total += addend
            batch.residues, batch.arrivals[connection] = (
                residues,
                _Arrival(upload.number, upload.correction, duration_s),
            )
            if not upload.number:
                self._end_batch(batch)
            elif None not in batch.arrivals.values():
                return self._sum_batch(batch)
        return []

    def reconfigure(self) -> None:
        """Abort the batches that the group could magnify. Call it after the publisher's `reconfigure`."""
        for batch in list(self._batches.values()):
            if not all(self._publisher.accepts_upload(each.contact, batch.stripe_index) for each in batch.arrivals):
                self._abort_batch(batch)

    def advance(self) -> list[UploadInvitation]:
        """Abort broken batches and close the queues that are due. Return the invitations for this peer itself."""
        clock, invitations = self._clock, []
        for batch in list(self._batches.values()):
            is_broken = any(batch.batch_id not in each.requests for each in batch.list_missing())
            if is_broken or clock.is_due(batch.opened_at + clock.staleness_limit_s):
                self._abort_batch(batch)
        if not self._queues:
            return []
        # With other groups, a late sum would be published before it has been gossiped.
        is_only_group = self._gossip.measure_swarm()[1] <= len(self._group.configuration.members)
        phases = tuning.BATCH_PHASES[: None if is_only_group else 1]
        is_in_phase = is_only_group or clock.now < clock.get_time(clock.swarm_round + phases[0])
        for index, queue in list(self._queues.items()):
            queue.close_at = queue.close_at or self._find_closing_time(phases)
            if queue.has_new_offer and is_in_phase:
                queue.has_new_offer = False
                queue.close_at = min(queue.close_at, clock.now + self._compute_offer_wait_s(queue))
            if self._has_overdue_offer(queue):
                queue.close_at = min(queue.close_at, clock.now + tuning.OVERDUE_OFFER_WAIT_ROUNDS * clock.period_s)
            if clock.now >= queue.close_at:
                queue.close_at = self._find_closing_time(phases)
                invitations += self._close_queue(index, queue)
            if queue.offers or queue.own_offer:
                clock.schedule(queue.close_at)
            else:
                del self._queues[index]
        return invitations

    def _has_overdue_offer(self, queue: _OfferQueue) -> bool:
        due_rounds = (each.due_round for each in queue.list_offers() if each.due_round is not None)
        return self._clock.now >= self._clock.get_time(min(due_rounds, default=math.inf) + tuning.BATCH_PHASES[0])

    def _compute_offer_wait_s(self, queue: _OfferQueue) -> float:
        """Return how long it is worth waiting for the members that have not offered."""
        peer_ids = {each.contact.peer_id for each in queue.offers}
        peer_ids.update([self._state.ledger.peer_id] if queue.own_offer else [])
        capabilities = {
            each.capability for each in self._group.configuration.members if each.contact.peer_id not in peer_ids
        }
        if capabilities - {Capability.SLOW}:
            return math.inf
        return tuning.SLOW_OFFER_WAIT_ROUNDS * self._clock.period_s if capabilities else 0.0

    def _find_closing_time(self, phases: tuple[float, ...]) -> float:
        times = (self._clock.get_time(self._clock.swarm_round + phase) for phase in (*phases, 1 + phases[0]))
        return next(time for time in times if time > self._clock.now)

    def _close_queue(self, index: int, queue: _OfferQueue) -> list[UploadInvitation]:
        """Invite the offers in `queue`, or keep them while there are too few for the stripe `index`.

        Return the invitation for this peer itself if no batch opens. Otherwise `_sum_batch` returns it.
        """
        if self._group.configuration.owner_ids[index] != self._state.ledger.peer_id:
            queue.own_offer = None
        # Ordering by id keeps a member's neighbors, and the members of a small batch, the same in every round.
        queue.offers = offers = {
            each: queue.offers[each]
            for each in sorted(queue.offers, key=lambda each: each.contact.peer_id)
            if self._connections.get_by_peer_id(each.contact.peer_id) is each
            and self._publisher.accepts_upload(each.contact, index)
        }
        is_exposed = not self._meets_min_aggregation_count(queue.list_offers())
        if is_exposed and not self._may_close_small_batch(index, queue):
            return []
        # Under `hold`, an offer that a batch would expose stays in the queue.
        held: _Offers = {}
        while not self._may_expose and (rare := self._find_rare_contributors(index, offers)):
            held |= {each: offers[each] for each in rare}
            offers = {each: offer for each, offer in offers.items() if each not in held}
        if not (self._may_expose or self._meets_min_aggregation_count(self._list_summed_offers(index, offers))):
            return []
        if not is_exposed and self._should_wait_for_member(queue):
            return []
        queue.offers = held
        if len(offers) > 1:
            parts = self._separate_slow_members(offers)
            for part in [offers] if any(self._find_rare_contributors(index, each) for each in parts) else parts:
                self._open_batch(index, part, is_exposed)
            return []
        invitation = UploadInvitation(index, is_exposed=True)
        for connection in offers:
            self._connections.send(connection, invitation)
        return self._invite_self(invitation)

    def _meets_min_aggregation_count(self, offers: list[UploadOffer]) -> bool:
        """Return whether `offers` has at least `min_aggregation_count` updates. If it has none, count all offers."""
        return (sum(each.kind.has_update for each in offers) or len(offers)) >= self._min_count

    def _find_rare_contributors(self, index: int, offers: _Offers) -> list[Connection]:
        """Return the senders of `offers` that update a tensor which too few others update on the stripe `index`."""
        return list(compress(offers, self._find_rare_offers(self._list_summed_offers(index, offers))))

    def _list_summed_offers(self, index: int, offers: _Offers) -> list[UploadOffer]:
        """Return `offers`, and then this peer's own offer of the stripe `index` unless `hold` keeps it pending."""
        summed = list(offers.values())
        own_offer = self._queues[index].own_offer
        if own_offer is not None and (self._may_expose or not self._find_rare_offers([*summed, own_offer])[-1]):
            summed.append(own_offer)
        return summed

    def _find_rare_offers(self, offers: list[UploadOffer]) -> list[bool]:
        """Return, for each of `offers`, whether it updates a tensor that too few of them update."""
        updates = [each.declarations for each in offers if each.kind.has_update]
        is_rare = iter(find_rare_contributors(updates, self._min_count))
        return [each.kind.has_update and next(is_rare) for each in offers]

    def _should_wait_for_member(self, queue: _OfferQueue) -> bool:
        """Return whether `queue` is full only with the owner's update, which the owner knows, and more are expected."""
        expected_count = self._group.configuration.expected_step_count - self._group.own_member.expects_step
        return (
            expected_count >= self._min_count
            and not self._meets_min_aggregation_count(list(queue.offers.values()))
            and not self._has_overdue_offer(queue)
            and self._clock.now - queue.waiting_since < self._max_wait_rounds * self._clock.period_s
        )

    def _may_close_small_batch(self, index: int, queue: _OfferQueue) -> bool:
        """Return whether too few offers may go up anyway. Members of an open batch are about to offer again."""
        if not self._may_expose or any(each.stripe_index == index for each in self._batches.values()):
            return False
        wait_rounds: float = tuning.AGGREGATION_WAIT_ROUNDS
        if sum(each.is_training for each in self._group.configuration.members) >= self._min_count:
            wait_rounds = tuning.TRAINING_AGGREGATION_WAIT_ROUNDS
        if self._group.configuration.expected_step_count >= self._min_count:
            wait_rounds = max(wait_rounds, self._max_wait_rounds)
        has_timed_out = self._clock.now - queue.waiting_since >= wait_rounds * self._clock.period_s
        return has_timed_out or self._has_overdue_offer(queue) or not can_fill_batch(self._state, self._settings)

    def _separate_slow_members(self, offers: _Offers) -> list[_Offers]:
        """Split `offers` into batches in which as few fast members as possible wait for slow ones."""
        slow = {connection: offer for connection, offer in offers.items() if offer.is_slow}
        fast = {connection: offer for connection, offer in offers.items() if not offer.is_slow}
        for connection in list(fast) if slow else ():
            if not self._meets_min_aggregation_count(list(slow.values())):
                slow[connection] = fast.pop(connection)
        return [slow, fast] if slow and self._meets_min_aggregation_count(list(fast.values())) else [offers]

    def _open_batch(self, index: int, offers: _Offers, is_exposed: bool) -> None:
        """Invite the senders of `offers` to one batch, in a ring whose neighbors share a mask."""
        formats, limits = plan_batch([each.declarations for each in offers.values()])
        batch_id, keys = self._rng.getrandbits(_BATCH_ID_BIT_COUNT), [each.public_key for each in offers.values()]
        codec = BatchCodec(self._state.stripes[index].bounds, formats)
        self._batches[batch_id] = _Batch(
            batch_id, index, codec, self._clock.now, is_exposed, list(offers.values()), dict.fromkeys(offers)
        )
        rare = self._find_rare_contributors(index, offers)
        for position, connection in enumerate(offers):
            neighbor_keys = keys[position - 1], keys[(position + 1) % len(keys)]
            channel = self._get_channel(connection, index)
            sealing_key = derive_sealing_key(self._state.ledger.inboxes[channel.receiver].key, channel.cursor_key)
            invitation = UploadInvitation(
                index,
                is_exposed or connection in rare,
                batch_id,
                formats,
                limits[position],
                *neighbor_keys,
                sealing_key,
            )
            self._connections.send_request(connection, invitation, batch_id)
            self._open_channels.add(channel)

    def _sum_batch(self, batch: _Batch) -> list[UploadInvitation]:
        """Add the complete `batch` to the stripe's sum, and return any invitation for this peer itself."""
        index, codec = batch.stripe_index, batch.codec
        arrivals = {connection: arrival for connection, arrival in batch.arrivals.items() if arrival is not None}
        numbers = {
            self._get_channel(connection, index).cursor_key: each.number for connection, each in arrivals.items()
        }
        block = CodedBlock(index, 1.0, codec.encode_plain(codec.convert_to_indexes(batch.residues)))
        self._writer.write(BatchSummed(numbers, block), sync=True)
        for (connection, arrival), offer in zip(arrivals.items(), batch.offers, strict=True):
            self._late_mass.add_to_sum(index, arrival.correction, connection.contact.incarnation)
            self._publisher.record_masked_upload(connection.contact, offer.kind)
        self._gossip.resume_stripe(index)
        self._end_batch(batch)
        own_offer = self._queues[index].own_offer if index in self._queues else None
        is_rare = own_offer is not None and self._find_rare_offers([*batch.offers, own_offer])[-1]
        return self._invite_self(UploadInvitation(index, batch.is_exposed or is_rare))

    def _abort_batch(self, batch: _Batch) -> None:
        """Close the connection of one missing upload: one whose request has ended, if there is any."""
        self._connections.close(min(batch.list_missing(), key=lambda each: batch.batch_id in each.requests))
        self._end_batch(batch)

    def _end_batch(self, batch: _Batch) -> None:
        del self._batches[batch.batch_id]
        if (queue := self._queues.get(batch.stripe_index)) is not None:
            queue.waiting_since = self._clock.now
        for connection, arrival in batch.arrivals.items():
            self._open_channels.remove(self._get_channel(connection, batch.stripe_index))
            if arrival is not None:
                self._send_outcome(connection, batch.stripe_index, arrival.number, arrival.duration_s)

    def _invite_self(self, invitation: UploadInvitation) -> list[UploadInvitation]:
        if (queue := self._queues.get(invitation.stripe_index)) is not None and queue.own_offer is not None:
            queue.own_offer = None
            return [invitation]
        return []

    def _send_outcome(self, connection: Connection, index: int, number: int, duration_s: float) -> None:
        if number and self._connections.get(connection.connection_id) is connection:
            summed_number = get_cursor(self._state.ledger, self._get_channel(connection, index)) or 0
            outcome = UploadOutcome(index, number, summed_number, duration_s, self._writer.sequence)
            self._connections.send(connection, outcome)

    def _get_channel(self, connection: Connection, index: int) -> Channel:
        return Channel.for_upload(connection.contact.incarnation, self._state.ledger.head.incarnation, index)
