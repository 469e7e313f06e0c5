"""The last step of a `suspend`: no open share may depend on the peer's disk, which may never return.

Usually every expected sender confirms that it has no share for the peer, and all of the peer's own are acknowledged.
Otherwise the peer passes its inboxes and outboxes to a successor, in the same records as a leaver. It does not always
do that, since a successor keeps each inbox.
"""

from collections.abc import Sequence
from dataclasses import replace

from pushsum.base import tuning
from pushsum.ledger.channels import Channel
from pushsum.ledger.handover_records import HandoverRecords, encode_handover_records
from pushsum.ledger.masked_uploads import seal_outbox
from pushsum.ledger.share_transitions import detach_shares
from pushsum.ledger.shares import Contact, Inbox, MassShare, Outbox, ShareKind
from pushsum.mixing.member.inherited_shares import record_inheritance
from pushsum.mixing.provisional_weight import hand_over_mass, has_provisional_updates
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.overlay.membership import Membership
from pushsum.transfer.expected_senders import ExpectedSenders
from pushsum.transfer.handover_batches import pack_liability, split_inboxes, split_outbox
from pushsum.transfer.movable_inboxes import list_movable_inboxes, list_required_liabilities
from pushsum.transfer.transfers import Transfers
from pushsum.wire.messages import IdleReply
from pushsum.wire.versions import Feature


def detach_outboxes(context: PeerContext, channels: Sequence[Channel], successor: Contact) -> list[HandoverRecords]:
    """Return the records that pass the outboxes of `channels` to `successor`, which the caller must commit."""
    state, handovers = context.writer.state, list[HandoverRecords]()
    for channel in channels:
        outbox = state.outboxes[channel]
        shares = detach_shares(state, outbox, context.writer.archive.load_blob)
        waiting_since = outbox.waiting_since - context.clock.local_time
        detached = replace(outbox, shares=shares, archived=None, waiting_since=waiting_since)
        record_inheritance(context, channel, detached, successor)
        handovers += split_outbox(state, channel, seal_outbox(detached))
    return handovers


class ChannelHandover(Component):
    def __init__(
        self, context: PeerContext, membership: Membership, transfers: Transfers, senders: ExpectedSenders
    ) -> None:
        super().__init__(context)
        self._membership = membership
        self._transfers = transfers
        self._senders = senders
        # The peers that were staying at the withdrawal, with the preferred one last.
        self._candidates: Sequence[Contact] = ()
        # By incarnation, `IdleReply.is_active` of the replies to requests after the withdrawal.
        self._is_active: dict[int, bool] = {}
        self._request_ids = range(0)
        self._reply_deadline = self._request_at = self._search_at = self._clock.now

    def start(self, candidates: Sequence[Contact]) -> None:
        """Begin after a withdrawal whose successors are `candidates`."""
        self._candidates, self._is_active = candidates, {}
        self._request_ids = range(self._senders.take_request_id(), 0)
        self._request_at = self._clock.now
        self._reply_deadline = self._search_at = self._clock.now + self._connections.timeouts.unqueued_reply_s

    def handle_reply(self, connection: Connection, reply: IdleReply) -> None:
        self._senders.handle_reply(connection, reply)
        if reply.request_id in self._request_ids:
            self._is_active[connection.contact.incarnation] = reply.is_active

    def has_open_channels(self, departure_timeout_s: float) -> bool:
        """Return whether a share is open or expected on a channel that a successor could take over.

        The senders to an inherited inbox are unknown, so one is expected for `departure_timeout_s`. Provisional mass
        counts as a share that has yet to be committed.
        """
        if has_provisional_updates(self._state):
            return True
        inboxes, cutoff = self._list_inboxes(departure_timeout_s), self._clock.local_time - departure_timeout_s
        if any(bool(self._senders) if each.ended_at is None else each.ended_at > cutoff for each in inboxes.values()):
            return True
        return any(self._is_open(channel) for channel in self._list_channels(inboxes, departure_timeout_s))

    def advance(self, departure_timeout_s: float) -> bool:
        """Ask the expected senders, or pass the channels to a successor. Return whether none is open any more."""
        clock, is_delivering = self._clock, self._transfers.is_delivering
        if not self.has_open_channels(departure_timeout_s):
            return not is_delivering
        if clock.is_due(self._request_at):
            self._request_at = clock.now + clock.retry_s
            clock.schedule(self._request_at)
            self._send_requests(includes_all=not self._request_ids)
        if is_delivering or (self._senders and not clock.is_due(self._reply_deadline)):
            return False
        if (successor := self._choose_successor()) is not None and has_provisional_updates(self._state):
            hand_over_mass(self._writer, self._transfers, successor)
            clock.schedule(clock.now)
        elif successor is not None:
            self._commit_records(successor, departure_timeout_s)
        elif clock.is_due(self._search_at):
            self._search_successor()
        return False

    def _send_requests(self, *, includes_all: bool) -> None:
        """Send an `IdleRequest` to each connected expected sender or, with `includes_all`, to each connected peer."""
        for connection in self._connections:
            if includes_all or connection.contact.peer_id in self._senders:
                self._senders.send_request(connection)
        self._request_ids = range(self._request_ids.start, self._senders.take_request_id())

    def _list_inboxes(self, departure_timeout_s: float) -> dict[int, Inbox]:
        cutoff = self._clock.local_time - departure_timeout_s
        return list_movable_inboxes(self._state, cutoff, has_earlier_senders=self._senders.has_earlier_senders)

    def _list_channels(self, inboxes: dict[int, Inbox], departure_timeout_s: float) -> list[Channel]:
        """Return the channels whose outboxes move with `inboxes`.

        A masked upload is refunded through its sender's inbox, and a share to this disk needs its receiver's.
        One whose receiver has been absent for `departure_timeout_s` stays, or each uninstall would slow every suspend.
        """
        kept = self._state.ledger.inboxes.keys() - inboxes.keys()
        cutoff = self._clock.local_time - departure_timeout_s
        return [
            channel
            for channel, outbox in self._state.outboxes.items()
            if (
                channel.sender not in kept
                if channel.is_upload
                else channel.receiver not in kept and outbox.count_open_shares()
            )
            and (
                channel.is_upload
                or channel.receiver in inboxes
                or outbox.waiting_since >= cutoff
                or self._connections.get_by_peer_id(outbox.receiver.peer_id)
            )
        ]

    def _is_open(self, channel: Channel) -> bool:
        """Return whether `channel` has an unacknowledged share, other than this disk's mass that waits for weight."""
        outbox = self._state.outboxes[channel]
        is_local = channel.receiver in self._state.ledger.inboxes
        return bool(outbox.count_open_shares()) and not (is_local and _is_withheld(outbox))

    def _choose_successor(self) -> Contact | None:
        """Return a connected peer that had not withdrawn when this one did, and has no open share from it.

        If two peers chose each other, each one's inbox would be in a share that only the other's inbox can credit.
        """
        ranks = {contact.incarnation: rank for rank, contact in enumerate(self._candidates)}
        failed_ids = {each.receiver.peer_id for each in self._state.outboxes.values() if each.count_open_shares()}
        active = {incarnation for incarnation, is_active in self._is_active.items() if is_active}
        # A candidate may have begun a handover, or be of a release that sends no reply.
        eligible = active | ranks.keys() if self._clock.is_due(self._reply_deadline) else active & ranks.keys()
        connections = [
            each
            for each in self._connections
            if each.can_mix and each.contact.incarnation in eligible and each.contact.peer_id not in failed_ids
        ]
        if has_provisional_updates(self._state):
            connections = [each for each in connections if Feature.PROVISIONAL_HANDOVER in each.features]
        connections.sort(key=lambda each: (each.contact.incarnation in active, ranks.get(each.contact.incarnation, -1)))
        return next((each.contact for each in reversed(connections) if self._connections.confirm_alive(each)), None)

    def _search_successor(self) -> None:
        self._search_at = self._clock.now + self._connections.timeouts.request_s
        self._clock.schedule(self._search_at)
        self._send_requests(includes_all=True)
        for contact in self._candidates[-tuning.SAMPLE_COUNT :]:
            self._connections.connect(contact)
        self._membership.sample(tuning.SAMPLE_COUNT)

    def _commit_records(self, successor: Contact, departure_timeout_s: float) -> None:
        state, load_blob = self._state, self._writer.archive.load_blob
        inboxes = self._list_inboxes(departure_timeout_s)
        liabilities = list_required_liabilities(state.ledger, inboxes)
        channels = self._list_channels(inboxes, departure_timeout_s)
        if not (self._senders or channels or state.ledger.head.incarnation in liabilities):
            # Only inherited inboxes are open. A new one would make the successor's own suspend pass them on again.
            inboxes.pop(state.ledger.head.incarnation, None)
        handovers = detach_outboxes(self._context, [each for each in channels if not each.is_upload], successor)
        handovers += [pack_liability(state, key, liability, load_blob) for key, liability in liabilities.items()]
        handovers += split_inboxes(state, inboxes, load_blob)
        handovers += detach_outboxes(self._context, [each for each in channels if each.is_upload], successor)
        for handover in handovers:
            self._transfers.commit(successor, encode_handover_records(handover))
        self._counters["channel_handovers"] += 1
        self._senders.clear()
        self._clock.schedule(self._clock.now)


def _is_withheld(outbox: Outbox) -> bool:
    return all(
        isinstance(each, MassShare) and each.kind is ShareKind.WITHHELD and not each.provisional_account
        for each in outbox.shares
    )
