"""The last step of a `suspend`: no open share may depend on the peer's disk, which may never return.

Usually every expected sender confirms that it has no share for the peer, and all of the peer's own are acknowledged.
Otherwise the peer passes its inboxes and outboxes to a successor, in the same records as a leaver. It does not always
do that, since a successor keeps each inbox.
"""

import math
from collections.abc import Sequence
from dataclasses import replace

from pushsum.base import tuning
from pushsum.ledger.channels import Channel
from pushsum.ledger.handover_records import HandoverRecords, encode_handover_records
from pushsum.ledger.masked_uploads import seal_outbox
from pushsum.ledger.share_transitions import detach_shares
from pushsum.ledger.shares import Contact, Inbox, MassShare, Outbox, ShareKind, measure_share_bytes
from pushsum.mixing.member.inherited_shares import record_inheritance
from pushsum.mixing.provisional_weight import hand_over_mass, has_provisional_updates
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.overlay.membership import Membership
from pushsum.transfer.expected_senders import ExpectedSenders
from pushsum.transfer.handover_batches import split_outbox
from pushsum.transfer.movable_inboxes import list_movable_inboxes, list_required_liabilities, pack_inboxes
from pushsum.transfer.outbox_retention import may_have_expired_gap
from pushsum.transfer.transfers import Transfers
from pushsum.wire.messages import IdleReply
from pushsum.wire.versions import Feature

# Outboxes for uninstalled peers accumulate, so a suspend limits the bytes that it passes on for long absent receivers.
# A fast peer sends this much in a quarter of a round.
_OVERDUE_BYTES_PER_PARAMETER = 1
_MIN_OVERDUE_LIMIT_BYTES = 2**18
_SHARE_OVERHEAD_BYTES = 256


def detach_outboxes(context: PeerContext, channels: Sequence[Channel], successor: Contact) -> list[HandoverRecords]:
    """Return the records that pass the outboxes of `channels` to `successor`, which the caller must commit."""
    state, handovers = context.writer.state, list[HandoverRecords]()
    for channel in channels:
        outbox = state.outboxes[channel]
        shares = detach_shares(state, outbox, context.writer.archive.load_blob)
        waiting_since = outbox.waiting_since - context.clock.local_time
        detached = replace(outbox, shares=shares, archived=None, waiting_since=waiting_since)
        detached.may_have_expired_gap = may_have_expired_gap(state, channel)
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
        # Whether the successor lacks `Feature.PARTIAL_LIABILITY`, so that the inboxes that need one stay.
        self._keeps_dependent_inboxes = False
        self._reply_deadline = self._request_at = self._search_at = self._clock.now

    @property
    def _has_senders(self) -> bool:
        return self._senders.expected_since < math.inf

    def start(self, candidates: Sequence[Contact], *, is_permanent: bool) -> None:
        """Begin after a withdrawal whose successors are `candidates`. With `is_permanent`, all inboxes pass anyway."""
        self._candidates, self._is_active, self._keeps_dependent_inboxes = candidates, {}, False
        self._senders.add_former_members(())
        if not is_permanent:
            self._senders.connect_to_senders()
        self._request_ids = range(self._senders.take_request_id(), 0)
        self._request_at = self._clock.now
        self._reply_deadline = self._search_at = self._clock.now + self._connections.timeouts.unqueued_reply_s

    def handle_reply(self, connection: Connection, reply: IdleReply) -> None:
        self._senders.handle_reply(connection, reply)
        if reply.request_id in self._request_ids:
            self._is_active[connection.contact.incarnation] = reply.is_active

    def has_open_channels(self, departure_timeout_s: float) -> bool:
        """Return whether a share is open or expected on a channel that a successor could take over.

        Provisional mass counts as a share that has yet to be committed.
        """
        if has_provisional_updates(self._state):
            return True
        inboxes = self._list_inboxes()
        if any(self._has_senders or each.ended_at is not None for each in inboxes.values()):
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
        if has_provisional_updates(self._state):
            self.pass_provisional_mass()
        elif (successor := self._find_successor()) is not None:
            self._commit_records(successor, departure_timeout_s)
        return False

    def accepts_partial_liability(self, successor: Contact) -> bool:
        connection = self._connections.get_by_contact(successor)
        return connection is not None and Feature.PARTIAL_LIABILITY in connection.features

    def pass_provisional_mass(self) -> None:
        """Commit the provisional mass to a peer with `Feature.PROVISIONAL_HANDOVER`, or else search for one."""
        if (successor := self._find_successor()) is not None:
            hand_over_mass(self._writer, self._transfers, successor)
            self._clock.schedule(self._clock.now)

    def _find_successor(self) -> Contact | None:
        if (successor := self._choose_successor()) is None and self._clock.is_due(self._search_at):
            self._search_successor()
        return successor

    def _send_requests(self, *, includes_all: bool) -> None:
        """Send an `IdleRequest` to each connected expected sender or, with `includes_all`, to each connected peer."""
        for connection in self._connections:
            if includes_all or connection.contact.peer_id in self._senders:
                self._senders.send_request(connection)
        self._request_ids = range(self._request_ids.start, self._senders.take_request_id())

    def _list_inboxes(self) -> dict[int, Inbox]:
        inboxes = list_movable_inboxes(self._state, self._senders.expected_since)
        if self._keeps_dependent_inboxes:
            return {key: each for key, each in inboxes.items() if not self._state.ledger.find_holder_depths(each)}
        return inboxes

    def _list_channels(self, inboxes: dict[int, Inbox], departure_timeout_s: float) -> list[Channel]:
        """Return the channels whose outboxes move with `inboxes`.

        A masked upload is refunded through its sender's inbox, and a share to this disk needs its receiver's.
        One whose receiver has been absent for `departure_timeout_s` is omitted. See `_select_overdue_channels`.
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

    def _select_overdue_channels(self, inboxes: dict[int, Inbox], listed: Sequence[Channel]) -> list[Channel]:
        """Return the channels that `listed` omits for their age, from the newest on, until their limit in bytes."""
        state, selected = self._state, []
        remaining_bytes = max(_MIN_OVERDUE_LIMIT_BYTES, _OVERDUE_BYTES_PER_PARAMETER * state.schema.size)
        overdue = [each for each in self._list_channels(inboxes, math.inf) if each not in listed]
        for channel in sorted(overdue, key=lambda each: -state.outboxes[each].waiting_since):
            shares = detach_shares(state, state.outboxes[channel], self._writer.archive.load_blob)
            remaining_bytes -= sum(measure_share_bytes(each) + _SHARE_OVERHEAD_BYTES for each in shares)
            if remaining_bytes < 0:
                break
            selected.append(channel)
        return selected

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
        if list_required_liabilities(self._state.ledger, self._list_inboxes()):
            connections.sort(
                key=lambda each: self.accepts_partial_liability(each.contact) and each.contact.incarnation in active
            )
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
        self._keeps_dependent_inboxes = not self.accepts_partial_liability(successor)
        inboxes = self._list_inboxes()
        liabilities = list_required_liabilities(state.ledger, inboxes)
        channels = self._list_channels(inboxes, departure_timeout_s)
        # Release 0.3 would delete them after 30 days.
        if self.accepts_partial_liability(successor):
            channels += self._select_overdue_channels(inboxes, channels)
        if not (self._has_senders or channels or state.ledger.head.incarnation in liabilities):
            # Only inherited inboxes are open. A new one would make the successor's own suspend pass them on again.
            inboxes.pop(state.ledger.head.incarnation, None)
        self._senders.record_delegation()
        handovers = detach_outboxes(self._context, [each for each in channels if not each.is_upload], successor)
        handovers += pack_inboxes(state, inboxes, load_blob, self._rng)
        handovers += detach_outboxes(self._context, [each for each in channels if each.is_upload], successor)
        for handover in handovers:
            self._transfers.commit(successor, encode_handover_records(handover))
        self._counters["channel_handovers"] += 1
        kept = list_movable_inboxes(state, self._senders.expected_since).values()
        end_times = [each.ended_at for each in kept if each.ended_at is not None and not each.former_holders]
        self._senders.clear(kept_since=min(end_times, default=None))
        self._clock.schedule(self._clock.now)


def _is_withheld(outbox: Outbox) -> bool:
    return all(
        isinstance(each, MassShare) and each.kind is ShareKind.WITHHELD and not each.provisional_account
        for each in outbox.shares
    )
