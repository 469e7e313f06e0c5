"""The receiving end of channels: credits each share once, for this peer and for the leavers that it succeeds.

The caller turns a delivery into an `Arrival`, decides where each of its due shares goes, credits it, and acknowledges.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace

from pushsum.base.arrays import Buffer
from pushsum.codec.vectors import decode_vector, encode_exact
from pushsum.ledger import records
from pushsum.ledger.channels import Channel
from pushsum.ledger.local_mass import compute_digest
from pushsum.ledger.records import Location
from pushsum.ledger.shares import Contact, Share, WeightShare, get_stripe, is_empty
from pushsum.ledger.staged_shares import get_staged_id
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component
from pushsum.wire.messages import Acknowledgment, Delivery, LocateReply, LocateRequest


@dataclass(frozen=True, slots=True)
class Origin:
    # None if the share comes from an outbox on this disk.
    deliverer: Contact | None
    # Whether the deliverer itself has sent it, to this incarnation.
    is_direct: bool
    channel: Channel
    is_stale: bool
    # Whether it has waited on this disk for the departure timeout.
    is_overdue: bool = False


@dataclass(frozen=True, slots=True)
class Arrival:
    """Consecutive shares, from `first_number` on, of a channel whose inbox is on this disk."""

    origin: Origin
    first_number: int
    shares: tuple[Share, ...]

    @property
    def last_number(self) -> int:
        return self.first_number + len(self.shares) - 1


class ShareReceiver(Component):
    def handle_locate_request(self, connection: Connection, request: LocateRequest) -> None:
        ledger, contacts = self._state.ledger, {}
        # A rollback changes a peer's id, but not the incarnations that it answers for.
        by_incarnation = {
            entry.incarnation: each for each in self._connections if each.lineage for entry in each.lineage.entries
        }
        for incarnation, peer_id in request.receivers.items():
            if incarnation in ledger.inboxes:
                contacts[incarnation] = Contact(ledger.peer_id, ledger.head.incarnation, None)
            elif incarnation in ledger.inbox_successors:
                contacts[incarnation] = self._follow_successors(ledger.inbox_successors[incarnation][0])
            elif (other := by_incarnation.get(incarnation) or self._connections.get_by_peer_id(peer_id)) is not None:
                contacts[incarnation] = other.contact
            elif (observation := ledger.observations.get(peer_id)) is not None and observation.successor is not None:
                contacts[incarnation] = self._follow_successors(observation.successor)
        if contacts:
            self._connections.send(connection, LocateReply(contacts))

    def open_delivery(self, connection: Connection, delivery: Delivery) -> Arrival | None:
        """Return the shares of `delivery` with their origin, or None if this disk has no inbox for them."""
        channel, shares, ledger = delivery.channel, delivery.shares, self._state.ledger
        if (inbox := ledger.inboxes.get(channel.receiver)) is None:
            return None
        is_direct = channel == Channel(connection.contact.incarnation, ledger.head.incarnation)
        if is_direct:
            connection.backlog_count = delivery.backlog_count
        # The sender may not know how long it was off. Few shares are committed after their addressee has ended.
        inbox_age_s = 0.0 if inbox.ended_at is None else self._clock.local_time - inbox.ended_at
        age_s = max(inbox_age_s, self._clock.swarm_time - delivery.committed_at)
        origin = Origin(connection.contact, is_direct, channel, age_s > self._clock.staleness_limit_s)
        if delivery.residues and shares and isinstance(shares[0], WeightShare):
            shares = (self._decode_residues(shares[0], delivery.residues), *shares[1:])
        return Arrival(origin, delivery.first_number, shares)

    def iterate_due_shares(self, arrival: Arrival) -> Iterator[Share]:
        """Yield each share of `arrival` that is next on its channel. Stop after one that the caller does not credit."""
        credited_count = self.count_credited(arrival)
        for index, share in enumerate(arrival.shares if credited_count >= 0 else ()):
            if index < credited_count and get_staged_id(arrival.origin.channel, share) not in self._state.staged:
                continue
            if self._list_missing_stripes(share):
                return
            sequence = self._writer.sequence
            yield share
            if self._writer.sequence == sequence:
                return

    def count_credited(self, arrival: Arrival) -> int:
        """Return the shares credited from `arrival.first_number` on. It is negative if earlier ones are missing."""
        channel = arrival.origin.channel
        return (
            self._state.ledger.inboxes[channel.receiver].cursors.get(channel.cursor_key, 0) - arrival.first_number + 1
        )

    def credit_share(self, channel: Channel, share: Share, destination: Location) -> None:
        """Add `share`, which `iterate_due_shares` has just yielded for `channel`, to `destination`."""
        state, ledger, writer = self._state, self._state.ledger, self._writer
        staged = state.staged.get(staged_id) if (staged_id := get_staged_id(channel, share)) else None
        staged_blocks = () if staged is None else writer.load_blocks(staged.blob_name, staged.weight)
        previous_weight, depths = state.holding.weight, ledger.find_holder_depths(ledger.inboxes[channel.receiver])
        writer.write(records.ShareCredited(channel, share, destination, staged_blocks), sync=True)
        self._counters["shares_received"] += 1
        # A copy of this disk, or of a leaver's, may credit the same share, so a rollback must give it up.
        if depths:
            blocks = () if is_empty(share) else state.list_share_blocks(share)
            number = ledger.inboxes[channel.receiver].cursors[channel.cursor_key]
            share_id = (channel, number) if blocks or is_empty(share) else None
            writer.record_resumed_mass(
                depths, staged_blocks or blocks, state.holding.weight - previous_weight, share_id
            )

    def count_stale_share(self, origin: Origin) -> None:
        self._counters["stale_shares_limited"] += origin.is_stale

    def acknowledge_delivery(self, connection: Connection, channel: Channel, arrival: Arrival | None) -> None:
        """Tell the deliverer on `connection` the cursor of `channel`. With no `arrival`, refuse the delivery."""
        number, missing_stripes = None, []
        if arrival is not None:
            credited_count = self.count_credited(arrival)
            number = arrival.first_number + credited_count - 1
            if 0 <= credited_count < len(arrival.shares):
                missing_stripes = self._list_missing_stripes(arrival.shares[credited_count])
            if any(get_staged_id(channel, share) for share in arrival.shares):
                number = min(number, arrival.last_number)
        self._connections.send(
            connection, Acknowledgment(channel, number, tuple(missing_stripes), self._writer.sequence)
        )
        # Whoever delivers for an incarnation that has ended may also receive for it.
        reverse = None if channel.is_upload else self._state.outboxes.get(Channel(channel.receiver, channel.sender))
        if reverse is not None and reverse.receiver.peer_id != connection.contact.peer_id:
            self._connections.send(connection, LocateRequest({channel.sender: reverse.receiver.peer_id}))

    def _list_missing_stripes(self, share: Share) -> list[int]:
        """Return the stripes of a weight `share` that it has no copy of, and in which this estimate differs."""
        if not isinstance(share, WeightShare):
            return []
        state = self._state
        differing = (
            each.index for each in state.stripes if state.holding.get_digest(each) != share.digests[each.index]
        )
        return [index for index in differing if index not in share.copies]

    def _decode_residues(self, share: WeightShare, residues: dict[int, Buffer]) -> WeightShare:
        """Return `share` with a self-contained copy of each stripe in `residues` that decodes to its digest."""
        holding, copies = self._state.holding, dict(share.copies)
        for index, data in residues.items():
            stripe = get_stripe(self._state.stripes, index)
            values = holding.cast_values(decode_vector(data, stripe.bounds, stripe.select(holding.estimate)))
            if compute_digest(values) == share.digests[index]:
                copies[index] = encode_exact(values, stripe.bounds)
        return replace(share, copies=copies)

    def _follow_successors(self, contact: Contact) -> Contact:
        """Return the latest known contact of the peer that answers for `contact`."""
        observations, visited_ids = self._state.ledger.observations, set()
        while contact.peer_id not in visited_ids:
            visited_ids.add(contact.peer_id)
            if (connection := self._connections.get_by_peer_id(contact.peer_id)) is not None:
                return connection.contact
            if (observation := observations.get(contact.peer_id)) is not None:
                contact = observation.successor or contact
        return contact
