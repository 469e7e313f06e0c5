"""Sending and crediting shares. `ledger/share_transitions.py` has the saved side of each step.

    sender: commit, sync -- Delivery ------> receiver: credit, sync
    sender: forget      <-- Acknowledgment --

No timeout refunds a share. An outbox is delivered again, on any connection to whoever answers for its receiver, until
it is acknowledged or its retention ends. Meanwhile it is in nobody's estimate and blocks nothing.
"""

import random
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial

from pushsum.ledger import records
from pushsum.ledger.ledger import ResumedMass
from pushsum.ledger.records import Location
from pushsum.ledger.share_transitions import attach_stripes, detach_shares
from pushsum.ledger.shares import (
    SHARES_SERIALIZER,
    ArchivedShares,
    Channel,
    CodedBlock,
    Contact,
    MassShare,
    Outbox,
    PublishShare,
    Purpose,
    Share,
    StagedShare,
    WeightShare,
    is_empty,
)
from pushsum.ledger.state import load_shares
from pushsum.protocol import tuning
from pushsum.protocol.clock import Clock
from pushsum.protocol.connections import Connection, Connections
from pushsum.protocol.messages import Acknowledgment, Delivery, LocateReply, LocateRequest
from pushsum.protocol.writer import StateWriter

# Bounds the memory of one frame, and how long it keeps other messages waiting.
_MAX_DELIVERY_SHARE_COUNT = 8
_MAX_LOCATE_COUNT = 16
_DURATION_SAMPLE_COUNT = 256


@dataclass(frozen=True, slots=True)
class Origin:
    # None if the share comes from an outbox on this disk.
    deliverer: Contact | None
    # Whether the deliverer itself has sent it, to this incarnation.
    is_direct: bool
    is_stale: bool


# The last argument credits the share, and must be called once.
ShareHandler = Callable[[Origin, Share, Callable[[Location], None]], None]


@dataclass(slots=True)
class _Attempts:
    """What is not saved about the delivery of one outbox."""

    failing_since: float | None = None
    retry_at: float = 0.0
    # The last share sent, and the last one committed at that time.
    sent_number: int = 0
    committed_number: int = 0
    missing_stripes: frozenset[int] = frozenset()
    # An incarnation that has said that it does not answer for the receiver.
    refuser_incarnation: int | None = None


class Transfers:
    def __init__(
        self,
        writer: StateWriter,
        clock: Clock,
        connections: Connections,
        counters: Counter[str],
        rng: random.Random,
        departure_timeout_s: float,
        handle_share: ShareHandler,
    ) -> None:
        self._writer = writer
        self._state = writer.state
        self._clock = clock
        self._connections = connections
        self._counters = counters
        self._rng = rng
        self._departure_timeout_s = departure_timeout_s
        self._handle_share = handle_share
        self._attempts: dict[Channel, _Attempts] = {}
        # The outboxes to look at in each step, in a dict for its order. Archived ones return to it once a round.
        self._active = dict.fromkeys(writer.state.outboxes)
        # Seconds from the sending to the acknowledgment of recent deliveries.
        self.durations_s: deque[float] = deque(maxlen=_DURATION_SAMPLE_COUNT)
        self._fastest_upload_s: float | None = None

    @property
    def is_delivering(self) -> bool:
        """Whether any share is unacknowledged whose receiver has not just failed to take it."""
        return any(
            outbox.count_open_shares() and not self._is_stalled(channel, outbox)
            for channel, outbox in self._state.outboxes.items()
        )

    def take_fastest_upload_s(self) -> float | None:
        """Return the shortest delivery of an update since the previous call."""
        duration_s, self._fastest_upload_s = self._fastest_upload_s, None
        return duration_s

    def commit(self, receiver: Contact, share: Share, source: Location = Location.PENDING) -> None:
        self.write_commits(records.ShareCommitted(receiver, share, source), [receiver])

    def write_commits(self, record: records.Record, receivers: list[Contact]) -> None:
        """Save a record that commits shares to `receivers`. The next `advance` sends them."""
        self._writer.write(record, sync=True)
        self._active.update((self._get_channel(receiver), None) for receiver in receivers)

    def count_unacknowledged(self, receiver: Contact) -> int:
        outbox = self._state.outboxes.get(self._get_channel(receiver))
        return len(outbox.list_shares_after(outbox.acknowledged_number)) if outbox else 0

    def has_unsent(self, receiver: Contact) -> bool:
        """Return whether a message that is sent now could overtake a share."""
        channel = self._get_channel(receiver)
        outbox, attempts = self._state.outboxes.get(channel), self._attempts.get(channel)
        return outbox is not None and (attempts is None or attempts.sent_number < outbox.last_number)

    def advance(self) -> None:
        for channel in list(self._active):
            outbox = self._state.outboxes.get(channel)
            if outbox is None:
                self._attempts.pop(channel, None)
            else:
                self._deliver(channel, outbox)
            if outbox is None or outbox.archived:
                del self._active[channel]

    def start_round(self) -> None:
        clock = self._clock
        for channel, outbox in list(self._state.outboxes.items()):
            idle_s = clock.local_time - outbox.committed_at
            # An acknowledged share waits only for the original of a clone, which is detected much sooner.
            is_acknowledged = outbox.acknowledged_number == outbox.last_number
            if idle_s > tuning.RETENTION_S / (30 if is_acknowledged else 1):
                self._writer.write(records.OutboxExpired(channel))
            elif outbox.shares and idle_s > tuning.ARCHIVE_ROUNDS * clock.period_s and not self._is_in_flight(channel):
                self._archive(channel, outbox)
        self._active = dict.fromkeys(self._state.outboxes) | self._active

    def resume_with(self, connection: Connection) -> None:
        """Deliver at once to a peer that has connected or become active."""
        for channel, outbox in self._state.outboxes.items():
            if outbox.receiver.peer_id == connection.contact.peer_id:
                self._active[channel] = None
                self._get_attempts(channel).retry_at = self._clock.now
        self.locate_receivers(connection)

    def locate_receivers(self, connection: Connection) -> None:
        """Ask where the receivers of failing deliveries are now."""
        receivers = [
            (channel[1], outbox.receiver.peer_id)
            for channel, attempts in self._attempts.items()
            if attempts.failing_since is not None and (outbox := self._state.outboxes.get(channel))
        ]
        if receivers:
            sample = self._rng.sample(receivers, min(_MAX_LOCATE_COUNT, len(receivers)))
            self._connections.send(connection, LocateRequest(dict(sample)))

    def handle_locate_request(self, connection: Connection, request: LocateRequest) -> None:
        ledger, contacts = self._state.ledger, {}
        for incarnation, peer_id in request.receivers.items():
            if incarnation in ledger.inboxes:
                contacts[incarnation] = Contact(ledger.peer_id, ledger.head.incarnation, None)
            elif (other := self._connections.find(peer_id)) is not None:
                contacts[incarnation] = other.contact
            elif (observation := ledger.observations.get(peer_id)) is not None and observation.successor is not None:
                contacts[incarnation] = observation.successor
        if contacts:
            self._connections.send(connection, LocateReply(contacts))

    def handle_locate_reply(self, connection: Connection, reply: LocateReply) -> None:
        for channel, attempts in self._attempts.items():
            contact = reply.contacts.get(channel[1])
            if attempts.failing_since is not None and contact is not None:
                is_own_claim = contact.incarnation == connection.contact.incarnation
                if is_own_claim or contact.incarnation != attempts.refuser_incarnation:
                    self._redirect(channel, connection.resolve(contact))

    def redirect_to_successor(self, peer_id: int, successor: Contact) -> None:
        for channel, outbox in self._state.outboxes.items():
            if outbox.receiver.peer_id == peer_id:
                self._redirect(channel, successor)

    def handle_delivery(self, connection: Connection, delivery: Delivery, *, can_credit: bool) -> None:
        channel, number, missing_stripes = delivery.channel, None, []
        if can_credit and (inbox := self._state.ledger.inboxes.get(channel[1])) is not None:
            is_direct = channel == (connection.contact.incarnation, self._state.ledger.head.incarnation)
            origin = Origin(
                connection.contact,
                is_direct,
                self._clock.swarm_time - delivery.committed_at > self._clock.staleness_limit_s,
            )
            missing_stripes = self._credit_shares(origin, channel, delivery.first_number, delivery.shares)
            number = inbox.cursors.get(channel[0], 0)
            if any(isinstance(share, StagedShare) for share in delivery.shares):
                number = min(number, delivery.first_number + len(delivery.shares) - 1)
        self._connections.send(
            connection, Acknowledgment(channel, number, tuple(missing_stripes), self._writer.sequence)
        )
        # Whoever delivers for an incarnation that has ended may also receive for it.
        reverse = self._state.outboxes.get((channel[1], channel[0]))
        if reverse is not None and reverse.receiver.peer_id != connection.contact.peer_id:
            self._connections.send(connection, LocateRequest({channel[0]: reverse.receiver.peer_id}))

    def handle_acknowledgment(self, connection: Connection, acknowledgment: Acknowledgment) -> None:
        channel, number = acknowledgment.channel, acknowledgment.number
        duration_s, outbox = self._connections.fulfil(connection, channel), self._state.outboxes.get(channel)
        if duration_s is None or outbox is None or outbox.archived:
            return
        attempts, incarnation = self._get_attempts(channel), connection.contact.incarnation
        missing_stripes = frozenset(acknowledgment.missing_stripes)
        attempts.sent_number = number or 0
        if number is None:
            attempts.refuser_incarnation = incarnation
        if number is not None and number >= _get_next_number(outbox, incarnation):
            if isinstance(first := outbox.shares[0], MassShare) and first.purpose.has_update:
                self._fastest_upload_s = min(duration_s, self._fastest_upload_s or duration_s)
            is_caught_up = number >= attempts.committed_number and duration_s < self._clock.staleness_limit_s / 4
            self._writer.write(
                records.SharesAcknowledged(channel, min(number, outbox.last_number), incarnation, is_caught_up)
            )
            self.durations_s.append(duration_s)
            attempts.failing_since, attempts.missing_stripes = None, missing_stripes
        elif missing_stripes <= attempts.missing_stripes:
            self._postpone(attempts)
        else:
            attempts.missing_stripes |= missing_stripes

    def _get_channel(self, receiver: Contact) -> Channel:
        return self._state.ledger.head.incarnation, receiver.incarnation

    def _get_attempts(self, channel: Channel) -> _Attempts:
        if (attempts := self._attempts.get(channel)) is None:
            attempts = self._attempts[channel] = _Attempts(retry_at=self._clock.now)
        return attempts

    def _is_in_flight(self, channel: Channel) -> bool:
        connection = self._connections.find(self._state.outboxes[channel].receiver.peer_id)
        return connection is not None and channel in connection.requests

    def _is_stalled(self, channel: Channel, outbox: Outbox) -> bool:
        since = self._get_attempts(channel).failing_since
        if since is None or self._is_in_flight(channel):
            return False
        has_failed = self._connections.has_failed(outbox.receiver, since)
        return has_failed or self._clock.is_due(since + self._connections.timeout_s)

    def _redirect(self, channel: Channel, receiver: Contact) -> None:
        outbox = self._state.outboxes.get(channel)
        if outbox is not None and outbox.receiver != receiver and receiver.peer_id != self._state.ledger.peer_id:
            self._writer.write(records.OutboxRedirected(channel, receiver))
            self._active[channel] = None
            self._get_attempts(channel).retry_at = self._clock.now

    def _postpone(self, attempts: _Attempts, max_rounds: float = tuning.MAX_REDELIVERY_ROUNDS) -> None:
        clock = self._clock
        if attempts.failing_since is None:
            attempts.failing_since = clock.now
        age_s = clock.now - attempts.failing_since
        max_interval_s = max(max_rounds * clock.period_s, (age_s - self._departure_timeout_s) / 16)
        attempts.retry_at = clock.now + min(max(4 * clock.retry_s, age_s / 2), max_interval_s)
        clock.schedule(attempts.retry_at)

    def _deliver(self, channel: Channel, outbox: Outbox) -> None:
        connection = self._connections.find(outbox.receiver.peer_id)
        if connection is not None and channel in connection.requests:
            return
        is_addressee = connection is not None and connection.contact.incarnation == channel[1]
        is_local = channel[1] in self._state.ledger.inboxes and not is_addressee
        acknowledger = connection.contact.incarnation if connection else outbox.acknowledger_incarnation
        number, attempts = _get_next_number(outbox, acknowledger), self._get_attempts(channel)
        if number > outbox.last_number or not self._clock.is_due(attempts.retry_at):
            return
        if connection is None and not is_local:
            self._connections.connect(outbox.receiver)
            self._postpone(attempts)
            return
        if outbox.archived:
            self._writer.write(records.OutboxRestored(channel, load_shares(outbox, self._writer.archive.load_blob)))
        shares = outbox.list_shares_after(number - 1)
        if connection is None or is_local:
            self._credit_shares(Origin(None, is_direct=False, is_stale=True), channel, number, tuple(shares))
            if self._state.ledger.inboxes[channel[1]].cursors.get(channel[0], 0) >= (last := number + len(shares) - 1):
                self._writer.write(records.SharesAcknowledged(channel, last, self._state.ledger.head.incarnation))
            self._postpone(attempts, max_rounds=1)
            return
        sent = tuple(self._prepare_share(share, attempts) for share in shares[:_MAX_DELIVERY_SHARE_COUNT])
        attempts.sent_number, attempts.committed_number = number + len(sent) - 1, outbox.last_number
        self._connections.ask(
            connection,
            Delivery(channel, number, sent, self._clock.to_swarm_time(outbox.waiting_since), self._writer.sequence),
            channel,
        )

    def _prepare_share(self, share: Share, attempts: _Attempts) -> Share:
        """Return the share as it is sent, and count its bytes."""
        kind, size_bytes = "handover", 0
        if isinstance(share, WeightShare):
            stripes = [self._state.stripes[index] for index in sorted(attempts.missing_stripes)]
            copies = attach_stripes(self._state, share, stripes).copies
            share = replace(share, copies={stripe.index: copies[stripe.index] for stripe in stripes})
            size_bytes = sum(map(len, share.copies.values()))
        elif isinstance(share, PublishShare):
            kind, size_bytes = "publish", len(share.publish.data)
        elif isinstance(share, MassShare):
            kind = {Purpose.GOSSIP: "gossip", Purpose.RETURN: "handover"}.get(share.purpose, "upload")
            size_bytes = len(share.block.data) if isinstance(share.block, CodedBlock) else share.block.values.nbytes
        self._counters[f"{kind}_bytes_sent"] += size_bytes
        self._counters["payload_bytes_sent"] += size_bytes
        self._counters["shares_sent"] += 1
        return share

    def _credit_shares(
        self, origin: Origin, channel: Channel, first_number: int, shares: tuple[Share, ...]
    ) -> list[int]:
        """Credit the shares that are next on `channel`. Return the stripes that the first uncredited one lacks."""
        state = self._state
        credited_count = state.ledger.inboxes[channel[1]].cursors.get(channel[0], 0) - first_number + 1
        for index, share in enumerate(shares if credited_count >= 0 else ()):
            # Copies of a format 1 disk number their shares independently, so the staged mass decides, not the cursor.
            is_staged = isinstance(share, StagedShare) and (channel[0], share.number) in state.staged
            if index < credited_count and not is_staged:
                continue
            if isinstance(share, WeightShare):
                differing = (
                    each.index for each in state.stripes if state.holding.get_digest(each) != share.digests[each.index]
                )
                if missing_stripes := [index for index in differing if index not in share.copies]:
                    return missing_stripes
            outbox_count = len(state.outboxes)
            self._handle_share(origin, share, partial(self._credit, channel, share))
            if len(state.outboxes) > outbox_count:
                self._active = dict.fromkeys(state.outboxes) | self._active
                self._clock.schedule(self._clock.now)
        return []

    def _credit(self, channel: Channel, share: Share, destination: Location) -> None:
        state, ledger, writer = self._state, self._state.ledger, self._writer
        staged = state.staged.get((channel[0], share.number)) if isinstance(share, StagedShare) else None
        staged_blocks = () if staged is None else writer.load_blocks(staged.blob_name)
        previous_weight = state.holding.weight
        writer.write(records.ShareCredited(channel, share, destination, staged_blocks), sync=True)
        self._counters["shares_received"] += 1
        # A copy of this disk may credit the same share, so a rollback must give it up.
        depth = ledger.find_depth(ledger.inboxes[channel[1]].holder_incarnation)
        if depth is not None and depth < len(ledger.chain) - 1 and not is_empty(share):
            blob_name = writer.save_blocks(staged_blocks or state.list_share_blocks(share))
            if blob_name is not None:
                writer.write(records.MassResumed(ResumedMass(blob_name, state.holding.weight - previous_weight, depth)))

    def _archive(self, channel: Channel, outbox: Outbox) -> None:
        shares = detach_shares(self._state, outbox, self._writer.archive.load_blob)
        blob_name = self._writer.save_blob("outbox", SHARES_SERIALIZER.encode(shares))
        archived = ArchivedShares(blob_name, len(shares), outbox.count_open_shares())
        self._writer.write(records.OutboxArchived(channel, archived))


def _get_next_number(outbox: Outbox, receiver_incarnation: int) -> int:
    """Return the number of the first share that this incarnation has not acknowledged."""
    has_acknowledged = outbox.acknowledger_incarnation == receiver_incarnation
    return max(outbox.first_number, outbox.acknowledged_number + 1 if has_acknowledged else 0)
