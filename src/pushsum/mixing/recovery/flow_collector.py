"""One member's reconstruction of a lost owner's sums, as the total of its neighbors' flows. No mass moves.

    neighbor -- FlowOffer: bounds and public key -----------> collector, which waits for the other members' offers
    neighbor <- FlowInvitation: formats and neighbors' keys -
    neighbor -- MaskedFlows --------------------------------> collector, which adds them up once it has all
    each member and contributor <- RecoveredSum -------------

The masks are those of `owner/masked_batches.py`, so the collector learns only the total, as the owner did. An offer
that comes late gets another batch.
"""

import math
from collections.abc import Callable, Container, Mapping
from dataclasses import dataclass, field, replace

from pushsum.base.arrays import Array, Buffer
from pushsum.codec.batch_plan import Rounding, SegmentDeclaration, check_declarations, plan_batch
from pushsum.codec.masking import BatchCodec
from pushsum.ledger.shares import Contact, MemberPart, RecordsShare
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.mixing.recovery.flow_sender import FlowSender
from pushsum.overlay.connections import Connection
from pushsum.wire.messages.recovery import (
    RECOVERED_SUM_SERIALIZER,
    FlowInvitation,
    FlowOffer,
    MaskedFlows,
    RecoveredSum,
    RecoveredSumAcknowledgment,
    StripePlan,
)
from pushsum.wire.versions import Feature

_BATCH_ID_BIT_COUNT = 96
_NO_FLOW = SegmentDeclaration(Rounding.UNROTATED, 0.0, 1.0)
# None stands for the collector itself.
_Offers = dict[Connection | None, FlowOffer]


@dataclass(slots=True)
class _Batch:
    batch_id: int
    offers: _Offers
    missing: list[Connection | None]
    # Both by stripe index.
    codecs: dict[int, BatchCodec]
    residues: dict[int, list[Array]] = field(default_factory=dict)


class FlowCollector(MixingComponent):
    """`members` has the weights of the owner's other members. `find_due_time` returns `RecoveredSum.due_at`.

    The owner counted `total_weight`, and the total is divided by `divisor_weight`.
    """

    def __init__(
        self,
        context: MixingContext,
        sender: FlowSender,
        first_offer: FlowOffer,
        members: Mapping[Contact, float],
        total_weight: float,
        divisor_weight: float,
        find_due_time: Callable[[], float],
    ) -> None:
        super().__init__(context)
        self.checkpoint_sequence = first_offer.checkpoint_sequence
        self._owner_incarnation = first_offer.owner_incarnation
        self._sender = sender
        self._members = {each.incarnation: each for each in members}
        self._weights = {each.incarnation: weight for each, weight in members.items()}
        self._total_weight, self._divisor_weight = total_weight, divisor_weight
        self._parts = tuple(MemberPart(each, weight) for each, weight in members.items() if weight > 0)
        self._find_due_time = find_due_time
        self._offers: _Offers = {}
        self._queued_at = math.inf
        self._batch: _Batch | None = None
        self._sums: list[RecoveredSum] = []
        # By the receiver's peer id and the batch id.
        self._unacknowledged: dict[tuple[int, int], tuple[Contact, RecoveredSum]] = {}
        # The keys of `_unacknowledged` whose member has claimed its part, and those whose sum is in an outbox.
        self._claimed_keys: set[tuple[int, int]] = set()
        self._committed_keys: set[tuple[int, int]] = set()
        self._unclaimed: list[tuple[Contact, RecoveredSum]] = []

    @property
    def is_active(self) -> bool:
        return bool(self._offers or self._batch or self._unacknowledged)

    @property
    def is_delivering(self) -> bool:
        """Whether a connected peer has yet to acknowledge a sum."""
        return any(self._find_connection(contact) for contact, _ in self._unacknowledged.values())

    def handle_offer(self, connection: Connection | None, offer: FlowOffer) -> None:
        """Queue `offer`. If its flows have been summed, its sender gets the sums again."""
        for index, declarations in offer.declarations.items():
            check_declarations(declarations, self._state.stripes[index].bounds)
        contact = self._get_contact(connection)
        if any(contact.incarnation in each.contributors for each in self._sums):
            for total in self._sums if offer.declarations else [self._build_sum(0, {}, {})]:
                self._queue_sum(contact, total)
        elif self._batch is None or contact.incarnation not in self._list_incarnations(self._batch.offers):
            self._offers[connection] = offer
            self._queued_at = min(self._queued_at, self._clock.now)

    def handle_flows(self, connection: Connection | None, flows: MaskedFlows) -> None:
        batch = self._batch
        if batch is None or batch.batch_id != flows.batch_id or connection not in batch.missing:
            return
        if flows.data.keys() != batch.codecs.keys():
            self._abort_batch(batch, connection)
            return
        decoded = {index: codec.decode_residues(flows.data[index]) for index, codec in batch.codecs.items()}
        for index, residues in decoded.items():
            for segment, addend in zip(residues, batch.residues.get(index, ()), strict=False):
                segment += addend
        batch.residues = decoded
        batch.missing.remove(connection)
        if not batch.missing:
            self._sum_batch(batch)

    def handle_acknowledgment(self, connection: Connection, acknowledgment: RecoveredSumAcknowledgment) -> None:
        key = connection.contact.peer_id, acknowledgment.batch_id
        if (entry := self._unacknowledged.pop(key, None)) is None:
            return
        if not acknowledgment.is_claimed:
            self._unclaimed.append(entry)
        else:
            self._claimed_keys.add(key)

    def take_unclaimed_sums(self, departed_ids: Container[int]) -> list[tuple[Contact, RecoveredSum]]:
        """Return each sum with a member that cannot compensate its part, although its weight is in the swarm.

        That member has said so, lacks the feature, or has finished a handover and is in `departed_ids`.
        """
        for key, (contact, _) in list(self._unacknowledged.items()):
            connection = self._connections.get_by_peer_id(contact.peer_id)
            is_unable = connection is not None and connection.can_mix and self._find_connection(contact) is None
            if key not in self._claimed_keys and (is_unable or contact.peer_id in departed_ids):
                self._unclaimed.append(self._unacknowledged.pop(key))
        unclaimed, self._unclaimed = self._unclaimed, []
        return unclaimed

    def advance(self, *, may_dial: bool) -> None:
        """Abort a broken batch, open the next one if it is due, and send the unacknowledged sums."""
        if (batch := self._batch) is not None:
            failed = next((each for each in batch.missing if each and batch.batch_id not in each.requests), None)
            if failed is not None:
                # Closing it makes sure that the missing flows are never read.
                self._connections.close(failed)
                self._abort_batch(batch, failed)
        self._offers = {key: each for key, each in self._offers.items() if self._sender.is_open(key)}
        if self._offers and self._batch is None and self._is_queue_due():
            self._close_queue()
        for key, (contact, total) in list(self._unacknowledged.items()):
            if contact.peer_id == self._state.ledger.peer_id:
                del self._unacknowledged[key]
                self._sender.send_message(None, total)
            elif (connection := self._find_connection(contact)) is None:
                self._commit_sum(contact, total)
                if may_dial:
                    self._connections.connect(contact)
            elif (request_key := (self._owner_incarnation, total.batch_id)) not in connection.requests:
                size_bytes = sum(map(len, total.data.values()))
                self._counters.update(publish_bytes_sent=size_bytes, payload_bytes_sent=size_bytes)
                self._sender.send_message(connection, total, request_key)

    def _commit_sum(self, member: Contact, total: RecoveredSum) -> None:
        """Commit `total` to the absent `member` once, so that it arrives even if this peer stops."""
        if total.data and total.receiver_weight and (member.peer_id, total.batch_id) not in self._committed_keys:
            self._committed_keys.add((member.peer_id, total.batch_id))
            data = b"".join(RECOVERED_SUM_SERIALIZER.encode(total))
            self._transfers.commit(member, RecordsShare(b"", recovered_sum=data))

    def _is_queue_due(self) -> bool:
        """Return whether the wait for offers has timed out. The first batch waits only for the connected members."""
        timeouts = self._connections.timeouts
        if self._clock.now >= self._queued_at + timeouts.owner_unreachable_s + timeouts.failure_s:
            return True
        offered = self._list_incarnations(self._offers)
        expected = (each for key, each in self._members.items() if key not in offered)
        expected = (each for each in expected if self._connections.get_by_contact(each))
        return not self._sums and None in self._offers and not any(map(self._find_connection, expected))

    def _close_queue(self) -> None:
        """Invite the offers that have flows, unless that would expose an update under `hold`."""
        queued, self._offers, self._queued_at = self._offers, {}, math.inf
        offers = {key: each for key, each in queued.items() if each.declarations}
        update_stripes = [index for each in offers.values() for index in each.update_stripes]
        min_count = self._settings.min_aggregation_count * (self._settings.upload_mode == "masked")
        exposed = {index for index in update_stripes if update_stripes.count(index) < min_count}
        if offers and not (exposed and self._settings.small_batch_policy == "hold"):
            self._open_batch(offers, exposed)
            # They wait for the same sum, and an aborted batch must not wait for them again.
            self._offers = {key: each for key, each in queued.items() if key not in offers}
            return
        for connection in queued:
            self._queue_sum(self._get_contact(connection), self._build_sum(0, {}, {}))

    def _open_batch(self, offers: _Offers, exposed_stripes: set[int]) -> None:
        batch = self._batch = _Batch(self._rng.getrandbits(_BATCH_ID_BIT_COUNT), offers, list(offers), {})
        plans: list[dict[int, StripePlan]] = [{} for _ in offers]
        for index in sorted({index for each in offers.values() for index in each.declarations}):
            bounds = self._state.stripes[index].bounds
            default = (_NO_FLOW,) * (len(bounds) - 1)
            formats, limits = plan_batch([each.declarations.get(index, default) for each in offers.values()])
            batch.codecs[index] = BatchCodec(bounds, formats)
            for plan, own_limits in zip(plans, limits, strict=True):
                plan[index] = StripePlan(formats, own_limits, index in exposed_stripes)
        keys = [each.public_key for each in offers.values()]
        for position, connection in enumerate(offers):
            neighbor_keys = keys[position - 1], keys[(position + 1) % len(keys)]
            invitation = FlowInvitation(self._owner_incarnation, batch.batch_id, plans[position], *neighbor_keys)
            self._sender.send_message(connection, invitation, batch.batch_id)

    def _abort_batch(self, batch: _Batch, failed: Connection | None) -> None:
        self._offers |= {key: each for key, each in batch.offers.items() if key is not failed}
        self._batch, self._queued_at = None, min(self._queued_at, self._clock.now)

    def _sum_batch(self, batch: _Batch) -> None:
        factor = 1 / self._divisor_weight
        data: dict[int, Buffer] = {
            index: codec.encode_plain(codec.convert_to_indexes(batch.residues[index]), factor)
            for index, codec in batch.codecs.items()
        }
        total = self._build_sum(batch.batch_id, batch.offers, data)
        self._batch, self._offers = None, {key: each for key, each in self._offers.items() if each.declarations}
        self._queued_at = self._queued_at if self._offers else math.inf
        self._sums.append(total)
        for contact in (*self._members.values(), *map(self._get_contact, batch.offers)):
            self._queue_sum(contact, total)

    def _build_sum(self, batch_id: int, offers: _Offers, data: dict[int, Buffer]) -> RecoveredSum:
        due_at = self._sums[0].due_at if self._sums else self._find_due_time()
        contributors = self._list_incarnations(offers)
        return RecoveredSum(
            self._owner_incarnation, self.checkpoint_sequence, batch_id, contributors, data, self._total_weight, due_at
        )

    def _queue_sum(self, receiver: Contact, total: RecoveredSum) -> None:
        data = total.data if receiver.incarnation in self._members else {}
        weight = self._weights.get(receiver.incarnation, 0.0)
        parts = self._parts if receiver.incarnation in total.contributors else ()
        total = replace(
            total, data=data, receiver_incarnation=receiver.incarnation, receiver_weight=weight, parts=parts
        )
        self._unacknowledged[receiver.peer_id, total.batch_id] = receiver, total

    def _list_incarnations(self, offers: _Offers) -> tuple[int, ...]:
        return tuple(self._get_contact(each).incarnation for each in offers)

    def _get_contact(self, connection: Connection | None) -> Contact:
        return connection.contact if connection else self._state.own_contact

    def _find_connection(self, contact: Contact) -> Connection | None:
        connection = self._connections.get_by_peer_id(contact.peer_id)
        return connection if connection and connection.can_mix and Feature.SUM_RECOVERY in connection.features else None
