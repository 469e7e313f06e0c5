"""The sending end of channels. `ledger/share_transitions.py` has the saved side of each step.

    sender: commit, sync -- Delivery ------> receiver: credit, sync
    sender: forget      <-- Acknowledgment --

No timeout refunds a share. An outbox is delivered again, on any connection to whoever answers for its receiver, until
it is acknowledged. Meanwhile it is in nobody's estimate and blocks nothing.

Most receivers that are absent for the departure timeout have been uninstalled, so their outboxes become passive: they
cause no dials until a neighbor reports the receiver or its successor. A peer probes one of them an hour.
"""

from collections import deque
from collections.abc import Container, Iterable, Iterator
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from pushsum.base import tuning
from pushsum.base.arrays import Buffer
from pushsum.ledger import records
from pushsum.ledger.channels import Channel
from pushsum.ledger.records import Location
from pushsum.ledger.share_transitions import attach_stripes
from pushsum.ledger.shares import (
    Contact,
    MassShare,
    Outbox,
    PublishShare,
    RecordsShare,
    Share,
    ShareKind,
    WeightShare,
    measure_share_bytes,
)
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.transfer.compensation_refunds import CompensationRefunds
from pushsum.transfer.forwarding import PublishForwarder, replace_data_by_hash
from pushsum.transfer.handover_batches import split_into_batches
from pushsum.transfer.outbox_retention import apply_retention, fill_expired_gap, restore_outbox
from pushsum.transfer.share_receiver import Arrival, Origin, ShareReceiver
from pushsum.transfer.share_reversal import reverse_shares
from pushsum.transfer.upload_settlement import Settlement, UploadSettlement
from pushsum.wire.messages import (
    Acknowledgment,
    Delivery,
    ForwardedDelivery,
    LocateReply,
    LocateRequest,
    get_max_message_size,
)

# Bounds the memory of one frame, and how long it keeps other messages waiting.
_MAX_DELIVERY_SHARE_COUNT = 8
# A member learns of its backlog only from deliveries, so one with several rounds of publishes must arrive soon.
_MAX_BACKLOG_DELIVERY_BYTES = 16_384
_MAX_LOCATE_COUNT = 16
# In each run, since the sender may have been the one that was absent.
_MAX_OVERDUE_SEARCH_COUNT = 2
_PROBE_INTERVAL_S = 3600.0
_DURATION_SAMPLE_COUNT = 256


@dataclass(slots=True)
class _Attempts:
    """What is not saved about the delivery of one outbox."""

    failing_since: float | None = None
    retry_at: float = 0.0
    # The searches for the receiver after the departure timeout, while this peer had a connection.
    overdue_search_count: int = 0
    # The last share sent, and the last one committed at that time.
    sent_number: int = 0
    committed_number: int = 0
    forwarded_number: int = 0
    missing_stripes: frozenset[int] = frozenset()
    # For the next delivery only. See `Delivery.residues`.
    residues: dict[int, Buffer] = field(default_factory=dict)
    # An incarnation that has said that it does not answer for the receiver.
    refuser_incarnation: int | None = None
    # For an outbox of mass shares to this disk: its last number, and the kinds and weights of its shares.
    waiting_shares: tuple[int, set[tuple[ShareKind, float]]] | None = None

    @property
    def is_passive(self) -> bool:
        return self.overdue_search_count >= _MAX_OVERDUE_SEARCH_COUNT


@dataclass(frozen=True, slots=True)
class LocalDelivery:
    """An outbox is due whose inbox is on this disk too."""

    origin: Origin
    first_number: int
    # The kind and the weight of each share, or None unless all are mass shares. They are known without reading an
    # archived outbox, which may wait for weeks.
    mass_shares: set[tuple[ShareKind, float]] | None


class Commit(NamedTuple):
    receiver: Contact
    channel: Channel
    number: int
    share: Share


class Transfers(Component):
    def __init__(self, context: PeerContext, departure_timeout_s: float) -> None:
        super().__init__(context)
        self._departure_timeout_s = departure_timeout_s
        self.receiver = ShareReceiver(context)
        self.forwarder = PublishForwarder(context)
        self.uploads = UploadSettlement(context)
        self.compensations = CompensationRefunds(context, self.receiver, self.uploads, self._defer_share)
        self._attempts: dict[Channel, _Attempts] = {}
        # The outboxes to look at in each step, in a dict for its order. Archived ones return to it once a round.
        self._active = dict.fromkeys(self._state.outboxes)
        # Seconds from the sending to the acknowledgment of recent deliveries.
        self.durations_s: deque[float] = deque(maxlen=_DURATION_SAMPLE_COUNT)
        # Both by owner id.
        self._upload_durations_s: dict[int, float] = {}
        self._earlier_durations_s: dict[int, float] = {}
        self._reviewed_round = self._clock.swarm_round
        self._probed_at = self._clock.now
        self._commits: list[Commit] = []
        # The channels from the running incarnation whose outboxes have expired.
        self._expired_channels: set[Channel] = set()

    @property
    def is_delivering(self) -> bool:
        """Whether any share is unacknowledged whose receiver has not just failed to take it."""
        return any(map(self.is_delivering_on, self._state.outboxes))

    @property
    def is_delivering_upload(self) -> bool:
        """Whether a masked upload may be refunded soon."""
        return any(self.is_delivering_on(each) for each in self._state.outboxes if each.is_upload)

    def set_departure_timeout(self, timeout_s: float) -> None:
        self._departure_timeout_s = timeout_s

    def observe_upload(self, owner_id: int, duration_s: float) -> None:
        self._upload_durations_s[owner_id] = min(duration_s, self._upload_durations_s.get(owner_id, duration_s))

    def take_fastest_upload_s(self, owner_ids: Container[int] = ()) -> float | None:
        """Return the shortest delivery of an update since the previous call, or None if none has ended.

        The last delivery to each of `owner_ids` counts too, since the one to a slow owner ends rounds after it.
        """
        durations_s, self._upload_durations_s = self._upload_durations_s, {}
        earlier_s = {key: each for key, each in self._earlier_durations_s.items() if key in owner_ids}
        self._earlier_durations_s = earlier_s | durations_s
        return min(self._earlier_durations_s.values()) if durations_s else None

    def commit(self, receiver: Contact, share: Share, source: Location = Location.PENDING) -> None:
        self.write_commits(records.ShareCommitted(receiver, share, source), [receiver])

    def write_commits(self, record: records.Record, receivers: list[Contact]) -> None:
        """Save a record that commits shares to `receivers`. The next `deliver_outboxes` sends them."""
        self._writer.write(record, sync=True)
        self._active.update((self._get_channel(receiver), None) for receiver in receivers)
        for receiver in () if isinstance(record, records.PendingCommitted) else receivers:
            self.record_commit(receiver, self._get_channel(receiver))

    def record_commit(self, receiver: Contact, channel: Channel) -> None:
        """Keep the share that has just been committed on `channel` for `take_commits`."""
        outbox = self._state.outboxes.get(channel)
        if outbox is not None and outbox.shares and receiver.peer_id != self._state.ledger.peer_id:
            self._commits.append(Commit(receiver, channel, outbox.last_number, outbox.shares[-1]))

    def take_commits(self) -> list[Commit]:
        """Return the commits to other peers since the previous call, or since `deliver_outboxes` if that is later."""
        commits, self._commits = self._commits, []
        return commits

    def attach_residues(self, receiver: Contact, residues: dict[int, Buffer]) -> None:
        """Send `residues` with the next delivery to `receiver`, whose only unacknowledged share they encode."""
        self._get_attempts(self._get_channel(receiver)).residues = residues

    def schedule_delivery(self, channels: Iterable[Channel]) -> None:
        """Make the next `deliver_outboxes` deliver outboxes that handover records have added."""
        self._active.update(dict.fromkeys(channels))
        self._clock.schedule(self._clock.now)

    def delay_delivery(self, receiver: Contact) -> None:
        """Deliver the shares for `receiver` no sooner than one round from now."""
        self._get_attempts(self._get_channel(receiver)).retry_at = self._clock.now + self._clock.period_s

    def _defer_share(self, share: Share) -> None:
        self.commit(self._state.own_contact, share)
        self.delay_delivery(self._state.own_contact)

    def restart_deliveries(self) -> None:
        """Forget all attempts, whose shares and stripes a switch of generation has replaced."""
        self._attempts.clear()
        self.schedule_delivery(self._state.outboxes)

    def count_unacknowledged(self, receiver: Contact) -> int:
        outbox = self._state.outboxes.get(self._get_channel(receiver))
        is_deferral = receiver.peer_id == self._state.ledger.peer_id
        return len(outbox.list_shares_after(outbox.acknowledged_number)) if outbox and not is_deferral else 0

    def may_commit_after_gap(self) -> bool:
        """Return whether the addressee of an expired outbox of the running incarnation is connected or a member.

        A clone has then acknowledged those shares, so the addressee could credit no later one on that channel.
        """
        return bool(self._expired_channels) and any(
            self._get_channel(each.contact) in self._expired_channels
            for peers in (self._connections, self._state.counted)
            for each in peers
        )

    def has_unsent(self, receiver: Contact) -> bool:
        """Return whether a message that is sent now could overtake a share."""
        channel = self._get_channel(receiver)
        outbox, attempts = self._state.outboxes.get(channel), self._attempts.get(channel)
        return outbox is not None and (attempts is None or attempts.sent_number < outbox.last_number)

    def deliver_outboxes(self) -> Iterator[LocalDelivery]:
        """Send each outbox that is due. Yield those for this disk, which the caller credits or leaves for a retry."""
        self._commits.clear()
        # A slow device starts its rounds too rarely to find a leaver's successor in time.
        if self._clock.swarm_round != self._reviewed_round:
            self._reviewed_round = self._clock.swarm_round
            self._review_outboxes()
        # A relay must get a publish before it is asked to forward it.
        for channel in sorted(self._active, key=self._is_relayed):
            outbox = self._state.outboxes.get(channel)
            if outbox is None:
                self._attempts.pop(channel, None)
            elif (local_delivery := self._deliver(channel, outbox)) is not None:
                yield local_delivery
            if outbox is None or outbox.archived:
                del self._active[channel]
            if channel.sender in self._state.ledger.losing_incarnations and channel in self._state.outboxes:
                self._reverse_shares(channel)

    def open_local_delivery(self, delivery: LocalDelivery) -> Arrival:
        """Return the shares of `delivery`, after loading any that are archived."""
        restore_outbox(self._writer, delivery.origin.channel)
        shares = self._state.outboxes[delivery.origin.channel].list_shares_after(delivery.first_number - 1)
        return Arrival(delivery.origin, delivery.first_number, tuple(shares))

    def acknowledge_local_delivery(self, arrival: Arrival) -> None:
        """Release the outbox of `arrival` if all of its shares are credited."""
        channel, credited_count = arrival.origin.channel, self.receiver.count_credited(arrival)
        if credited_count >= len(arrival.shares):
            incarnation = self._state.ledger.head.incarnation
            self._writer.write(records.SharesAcknowledged(channel, arrival.last_number, incarnation))
        else:
            fill_expired_gap(self._writer, channel, arrival.first_number + credited_count - 1)

    def _reverse_shares(self, channel: Channel) -> None:
        for receiver, negative in () if self.is_delivering_on(channel) else reverse_shares(self._writer, channel):
            self._writer.write(records.ShareCommitted(receiver, negative, Location.PENDING), sync=True)
            self.schedule_delivery([self._get_channel(receiver)])

    def _review_outboxes(self) -> None:
        for channel in list(self._state.outboxes):
            apply_retention(self._writer, self._clock, channel, is_in_flight=self._is_in_flight(channel))
            if channel not in self._state.outboxes:
                self._expired_channels.add(channel)
        incarnation = self._state.ledger.head.incarnation
        self._expired_channels = {each for each in self._expired_channels if each.sender == incarnation}
        self._active = dict.fromkeys(self._state.outboxes) | self._active
        if self._state.outboxes and (connections := list(self._connections)):
            self.locate_receivers(self._rng.choice(connections))
        if self._clock.now - self._probed_at > _PROBE_INTERVAL_S:
            self._probed_at = self._clock.now
            if passive := [each for key, each in self._state.outboxes.items() if self._get_attempts(key).is_passive]:
                self._dial_receiver(self._rng.choice(passive), may_have_left=True)

    def resume_with(self, connection: Connection) -> None:
        """Deliver at once to a peer that has connected or become active."""
        for channel, outbox in self._state.outboxes.items():
            if outbox.receiver.peer_id == connection.contact.peer_id:
                self._restart_search(channel)
        self.locate_receivers(connection)

    def locate_receivers(self, connection: Connection) -> None:
        """Ask who now answers for the receivers that have failed, or for which another incarnation has acknowledged."""
        sample: list[tuple[int, int]] = []
        # Passive outboxes accumulate, and must not displace the others.
        for is_passive in (False, True):
            receivers = [
                (channel.receiver, outbox.receiver.peer_id)
                for channel, outbox in self._state.outboxes.items()
                if self._needs_locating(channel, outbox) and self._is_passive(channel, outbox) == is_passive
            ]
            sample += self._rng.sample(receivers, min(_MAX_LOCATE_COUNT, len(receivers)))
        if sample:
            self._connections.send(connection, LocateRequest(dict(sample)))

    def handle_locate_reply(self, connection: Connection, reply: LocateReply) -> None:
        for channel, outbox in self._state.outboxes.items():
            contact = reply.contacts.get(channel.receiver)
            if contact is not None and self._needs_locating(channel, outbox):
                is_own_claim = contact.incarnation == connection.contact.incarnation
                if is_own_claim or contact.incarnation != self._get_attempts(channel).refuser_incarnation:
                    # A reply names the peer that was asked about only if that is running.
                    if contact.peer_id == outbox.receiver.peer_id and self._get_attempts(channel).is_passive:
                        self._restart_search(channel)
                    self._redirect(channel, connection.resolve(contact))

    def redirect_to_successor(self, peer_id: int, successor: Contact) -> None:
        for channel, outbox in self._state.outboxes.items():
            if outbox.receiver.peer_id == peer_id:
                self._redirect(channel, successor)

    def handle_acknowledgment(self, connection: Connection, acknowledgment: Acknowledgment) -> Settlement | None:
        """Apply the answer to a delivery on `connection`. Return the outcome if it settles a masked upload."""
        channel, number = acknowledgment.channel, acknowledgment.number
        duration_s, outbox = self._connections.complete_request(connection, channel), self._state.outboxes.get(channel)
        if duration_s is None or outbox is None or outbox.archived:
            return None
        attempts, incarnation = self._get_attempts(channel), connection.contact.incarnation
        missing_stripes, settlement = frozenset(acknowledgment.missing_stripes), None
        attempts.sent_number = number or 0
        if number is None:
            attempts.refuser_incarnation = incarnation
        if number is not None and number >= _get_next_number(outbox, incarnation):
            first = outbox.shares[0]
            if isinstance(first, MassShare) and first.kind.has_update and not channel.is_upload:
                self.observe_upload(connection.contact.peer_id, duration_s)
            is_caught_up = number >= attempts.committed_number and duration_s < self._clock.staleness_limit_s / 4
            number = min(number, outbox.last_number)
            if channel.is_upload:
                settlement = self.uploads.settle_upload(acknowledgment, incarnation)
            else:
                self._writer.write(records.SharesAcknowledged(channel, number, incarnation, is_caught_up))
            if incarnation != outbox.receiver.incarnation:
                self._redirect(channel, connection.contact)
            self.durations_s.append(duration_s)
            attempts.failing_since, attempts.missing_stripes = None, missing_stripes
        elif number is not None and fill_expired_gap(self._writer, channel, number):
            attempts.failing_since = None
        elif missing_stripes <= attempts.missing_stripes:
            self._postpone(attempts)
        else:
            attempts.missing_stripes |= missing_stripes
        return settlement

    def _get_channel(self, receiver: Contact) -> Channel:
        return Channel(self._state.ledger.head.incarnation, receiver.incarnation)

    def _get_attempts(self, channel: Channel) -> _Attempts:
        if (attempts := self._attempts.get(channel)) is None:
            attempts = self._attempts[channel] = _Attempts(retry_at=self._clock.now)
        return attempts

    def _needs_locating(self, channel: Channel, outbox: Outbox) -> bool:
        return (
            self._get_attempts(channel).failing_since is not None or outbox.acknowledged_number >= outbox.first_number
        )

    def _is_passive(self, channel: Channel, outbox: Outbox) -> bool:
        is_acknowledged = outbox.acknowledged_number == outbox.last_number
        return self._get_attempts(channel).is_passive or (is_acknowledged and self._is_overdue(outbox))

    def _is_relayed(self, channel: Channel) -> bool:
        outbox = self._state.outboxes.get(channel)
        connection = self._connections.get_by_peer_id(outbox.receiver.peer_id) if outbox else None
        return connection is not None and connection.is_relayed

    def _is_in_flight(self, channel: Channel) -> bool:
        connection = self._connections.get_by_peer_id(self._state.outboxes[channel].receiver.peer_id)
        return connection is not None and channel in connection.requests

    def is_delivering_on(self, channel: Channel) -> bool:
        outbox = self._state.outboxes[channel]
        return bool(outbox.count_open_shares()) and not self._is_stalled(channel, outbox)

    def _is_stalled(self, channel: Channel, outbox: Outbox) -> bool:
        since = self._get_attempts(channel).failing_since
        if since is None or self._is_in_flight(channel):
            return False
        has_failed = self._connections.has_failed(outbox.receiver, since)
        return has_failed or self._clock.is_due(since + self._connections.timeouts.failure_s)

    def _redirect(self, channel: Channel, receiver: Contact) -> None:
        outbox = self._state.outboxes.get(channel)
        if outbox is not None and outbox.receiver != receiver and receiver.peer_id != self._state.ledger.peer_id:
            self._writer.write(records.OutboxRedirected(channel, receiver))
            self._restart_search(channel)

    def _restart_search(self, channel: Channel) -> None:
        attempts, self._active[channel] = self._get_attempts(channel), None
        attempts.retry_at, attempts.overdue_search_count = self._clock.now, 0

    def _search_receiver(self, channel: Channel, outbox: Outbox, attempts: _Attempts) -> None:
        since = attempts.failing_since
        may_have_left = since is not None and self._clock.now - since > self._connections.timeouts.successor_search_s
        self._dial_receiver(outbox, may_have_left=may_have_left)
        # A handover resets `committed_at`, and must not restart the search each time.
        is_overdue = self._is_overdue(outbox) or (
            self._clock.local_time - outbox.waiting_since > self._departure_timeout_s
            and all(each.incarnation != channel.sender for each in self._state.ledger.chain)
        )
        if may_have_left and self._connections and is_overdue:
            attempts.overdue_search_count += 1

    def _dial_receiver(self, outbox: Outbox, *, may_have_left: bool) -> None:
        self._connections.connect(outbox.receiver)
        # If the receiver has left, a former fellow member knows its successor, and is asked once it connects.
        if may_have_left and self._state.recent_partners and not self._connections.is_congested:
            self._connections.connect(self._rng.choice(self._state.recent_partners))

    def _is_overdue(self, outbox: Outbox) -> bool:
        return self._clock.local_time - outbox.committed_at > self._departure_timeout_s

    def _postpone(self, attempts: _Attempts, *, is_local: bool = False) -> None:
        clock = self._clock
        if attempts.failing_since is None:
            attempts.failing_since = clock.now
        age_s = clock.now - attempts.failing_since
        remote_interval_s = max(tuning.MAX_REDELIVERY_ROUNDS * clock.period_s, (age_s - self._departure_timeout_s) / 16)
        max_interval_s = clock.period_s if is_local else remote_interval_s
        attempts.retry_at = clock.now + min(max(clock.failure_retry_s, age_s / 2), max_interval_s)
        clock.schedule(attempts.retry_at)

    def _deliver(self, channel: Channel, outbox: Outbox) -> LocalDelivery | None:
        connection = self._connections.get_by_peer_id(outbox.receiver.peer_id)
        if connection is not None and channel in connection.requests:
            return None
        is_addressee = connection is not None and connection.contact.incarnation == channel.receiver
        is_local = channel.receiver in self._state.ledger.inboxes and not is_addressee
        receiver = connection.contact if connection else outbox.receiver
        acknowledger = self._state.ledger.head.incarnation if is_local else receiver.incarnation
        number, attempts = _get_next_number(outbox, acknowledger), self._get_attempts(channel)
        if number > outbox.last_number or not self._clock.is_due(attempts.retry_at):
            return None
        if is_local:
            self._postpone(attempts, is_local=True)
            return self._build_local_delivery(channel, outbox, number)
        if connection is None:
            if not attempts.is_passive:
                self._search_receiver(channel, outbox, attempts)
            self._postpone(attempts)
        elif not connection.can_mix:
            self._postpone(attempts)
        else:
            restore_outbox(self._writer, channel)
            shares = [] if channel.is_upload else _limit_share_count(channel, outbox.list_shares_after(number - 1))
            # The other half is for the stripes that `_prepare_share` adds to weight shares.
            batches = split_into_batches(shares, measure_share_bytes, get_max_message_size(self._state.schema) / 2)
            self._send_shares(connection, channel, outbox, number, _limit_publish_rounds(next(batches, [])))
        return None

    def _build_local_delivery(self, channel: Channel, outbox: Outbox, number: int) -> LocalDelivery:
        attempts = self._attempts[channel]
        if not outbox.archived:
            shares = outbox.list_shares_after(number - 1)
            weights = [(each.kind, abs(each.block.scale)) for each in shares if isinstance(each, MassShare)]
            attempts.waiting_shares = (outbox.last_number, set(weights)) if len(weights) == len(shares) else None
        last_number, mass_shares = attempts.waiting_shares or (None, None)
        origin = Origin(None, is_direct=False, channel=channel, is_stale=True, is_overdue=self._is_overdue(outbox))
        return LocalDelivery(origin, number, mass_shares if last_number == outbox.last_number else None)

    def _send_shares(
        self, connection: Connection, channel: Channel, outbox: Outbox, number: int, shares: list[Share]
    ) -> None:
        attempts, relay = self._attempts[channel], self.forwarder.find_forwarder(connection)
        attempts.committed_number = outbox.last_number
        delivery = Delivery(
            channel,
            number,
            (),
            self._clock.to_swarm_time(outbox.waiting_since),
            self._writer.sequence,
            swarm_time=self._clock.swarm_time,
            backlog_count=outbox.last_number - number + 1 - len(shares),
        )
        publishes = [share for share in shares if isinstance(share, PublishShare)]
        is_first_attempt = attempts.forwarded_number < number
        if relay and is_first_attempt and 0 < len(publishes) == len(shares) and not self.has_unsent(relay.contact):
            # They do not count as sent, because a message in the tunnel could overtake them.
            attempts.forwarded_number = number + len(shares) - 1
            delivery = replace(delivery, shares=tuple(map(replace_data_by_hash, publishes)))
            self._connections.send_request(
                connection, ForwardedDelivery(connection.contact.peer_id, delivery, False), channel, relay
            )
        else:
            attempts.sent_number = number + len(shares) - 1
            sent = tuple(self._prepare_share(share, attempts) for share in shares)
            residues, attempts.residues = attempts.residues, {}
            for name in ("gossip_bytes_sent", "payload_bytes_sent") if residues else ():
                self._counters[name] += sum(map(len, residues.values()))
            self._connections.send_request(connection, replace(delivery, shares=sent, residues=residues), channel)

    def _prepare_share(self, share: Share, attempts: _Attempts) -> Share:
        """Return the share as it is sent, and count its bytes."""
        category = "handover"
        if isinstance(share, WeightShare):
            stripes = [self._state.stripes[index] for index in sorted(attempts.missing_stripes)]
            copies = attach_stripes(self._state, share, stripes).copies
            share = replace(share, copies={stripe.index: copies[stripe.index] for stripe in stripes})
        elif isinstance(share, PublishShare):
            category = "publish"
        elif isinstance(share, MassShare):
            category = {ShareKind.GOSSIP: "gossip", ShareKind.RETURN: "handover"}.get(share.kind, "upload")
        size_bytes = 0 if isinstance(share, RecordsShare) else measure_share_bytes(share)
        self._counters[f"{category}_bytes_sent"] += size_bytes
        self._counters["payload_bytes_sent"] += size_bytes
        self._counters["shares_sent"] += 1
        return share


def _limit_share_count(channel: Channel, shares: list[Share]) -> list[Share]:
    """Return the first `_MAX_DELIVERY_SHARE_COUNT` of `shares`, or all up to an `OutboxCopy` of `channel`."""
    copies = (each.outbox_copy if isinstance(each, RecordsShare) else None for each in shares)
    count = next((count for count, each in enumerate(copies, 1) if each and each.channel == channel), 0)
    return shares[: max(count, _MAX_DELIVERY_SHARE_COUNT)]


def _limit_publish_rounds(shares: list[Share]) -> list[Share]:
    """Return `shares` up to the first repeated publish of a stripe that ends beyond `_MAX_BACKLOG_DELIVERY_BYTES`."""
    stripe_indexes, size_bytes = set(), 0
    for position, share in enumerate(shares):
        size_bytes += measure_share_bytes(share)
        if isinstance(share, PublishShare):
            if share.publish.stripe_index in stripe_indexes and size_bytes > _MAX_BACKLOG_DELIVERY_BYTES:
                return shares[:position]
            stripe_indexes.add(share.publish.stripe_index)
    return shares


def _get_next_number(outbox: Outbox, receiver_incarnation: int) -> int:
    """Return the number of the first share of `outbox` that `receiver_incarnation` has not acknowledged."""
    has_acknowledged = outbox.acknowledger_incarnation == receiver_incarnation
    return max(outbox.first_number, outbox.acknowledged_number + 1 if has_acknowledged else 0)
