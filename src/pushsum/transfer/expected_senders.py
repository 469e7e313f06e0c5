"""The peers that may yet commit a share to this incarnation.

A peer commits shares without asking: an owner to each member that it counts, and a partner in answer to a message that
it may read only after a pause. Any member can become an owner, with the last configuration that it got before a
partition. So each peer that this one has mixed with, or shared a group with, is expected to, until it says otherwise.
No length of silence ends that. The senders of a run that ended without a handover are unknown, so its inboxes stay open
until a successor has them. They also do once an expected sender restarts, since it may have passed its outbox on.

    receiver -- IdleRequest --> sender
    receiver <- IdleReply ----- whether it has no open share for the receiver, and no reason to commit one
"""

import itertools
import math
from typing import NamedTuple

from pushsum.base import tuning
from pushsum.ledger.records import ConnectedSinceSet
from pushsum.ledger.shares import Contact
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.wire.configuration import Member
from pushsum.wire.messages import Activation, DepartureNotice, IdleReply, IdleRequest

# A sender is asked after this long without a message, which is before its connection is closed as idle.
_REQUEST_DELAY_ROUNDS = tuning.IDLE_TIMEOUT_ROUNDS - 1.5


class _Activity(NamedTuple):
    time: float
    # Only the reply to a request with a higher id follows this activity.
    request_id: int
    # The saved local time at which the sender was first expected.
    expected_since: float
    contact: Contact


class ExpectedSenders(Component):
    def __init__(self, context: PeerContext) -> None:
        super().__init__(context)
        # By peer id.
        self._activities: dict[int, _Activity] = {}
        # Receiver's peer id -> the own incarnation that had an open share for it when it passed outboxes on.
        self._delegated_receivers: dict[int, int] = {}
        self._kept_since: float | None = None
        self._members: tuple[Member, ...] = ()
        self._request_ids = itertools.count()
        self._counted = self._state.counted
        # `expected_since` of the senders that cannot be asked: those of earlier runs, and those that are long silent.
        self._unknown_since = math.inf
        if self._state.connected_since is not None:
            self._unknown_since = self._state.connected_since
        elif len(self._state.ledger.chain) > 1 and self._state.holding.weight:
            # An earlier release saved no such time.
            self._unknown_since = 0.0

    @property
    def expected_since(self) -> float:
        """A share is expected on each own inbox that has not ended before this local time. Infinity if on none."""
        return min([self._unknown_since, *(each.expected_since for each in self._activities.values())])

    def __bool__(self) -> bool:
        """Return whether a sender is expected that can be asked."""
        return bool(self._activities)

    def __contains__(self, peer_id: int) -> bool:
        return peer_id in self._activities

    def record_connection(self) -> None:
        """Save that other peers may commit shares to this incarnation, before any message gives them a reason to."""
        if self._state.connected_since is None:
            self._writer.write(ConnectedSinceSet(min(self._unknown_since, self._state.clock.local_time)), sync=True)

    def record_handover(self) -> None:
        """Save that no share is expected on this disk's inboxes, except on those that `clear` has kept open."""
        self.clear(kept_since=self._kept_since)
        if self._state.connected_since != self._kept_since:
            self._writer.write(ConnectedSinceSet(self._kept_since))

    def record_delegation(self) -> None:
        """Note the receivers of the open outboxes, which are about to pass to a successor."""
        self._delegated_receivers = dict.fromkeys(self.list_open_receivers(), self._state.ledger.head.incarnation)

    def list_open_receivers(self) -> set[int]:
        """Return the ids of the peers for which this incarnation has an open share, or has passed one on."""
        state, incarnation = self._state, self._state.ledger.head.incarnation
        delegated_ids = {key for key, each in self._delegated_receivers.items() if each == incarnation}
        return delegated_ids | {each.receiver.peer_id for each in state.outboxes.values() if each.count_open_shares()}

    def list_doubt_holders(self) -> set[int]:
        """Return the ids of the peers to which this one may commit an empty share, to ask for the release of a doubt.

        After a restart, a stripe's last owner holds its unpublished updates and its released doubts.
        """
        holder_ids: set[int] = set()
        for saved in self._state.publications.values():
            holder_ids.update(each.holder_id for each in saved.doubts)
            if saved.doubts or saved.published_count < saved.sent_count:
                holder_ids.add(saved.owner_id)
        return holder_ids

    def add_sender(self, contact: Contact) -> None:
        known = self._find_activity(contact)
        since = known.expected_since if known else self._state.clock.local_time
        self._activities[contact.peer_id] = _Activity(self._clock.now, self.take_request_id(), since, contact)

    def handle_departure(self, contact: Contact, notice: DepartureNotice) -> None:
        if is_listed := self._state.ledger.peer_id in (notice.open_receiver_ids or ()):
            self.add_sender(contact)
        if self._find_activity(contact) is None:
            return
        if is_listed or notice.open_receiver_ids is None:
            self._mark_unknown(contact.peer_id)
        else:
            del self._activities[contact.peer_id]

    def clear(self, kept_since: float | None = None) -> None:
        """Forget all senders. The inboxes that ended at or after the local time `kept_since` stay open."""
        self._activities.clear()
        self._kept_since, self._unknown_since = kept_since, math.inf if kept_since is None else kept_since

    def take_request_id(self) -> int:
        """Return an id that is above those of all earlier requests, and below those of all later ones."""
        return next(self._request_ids)

    def advance(self) -> None:
        """Add the group's new owners and coordinator, which commit shares to a member without a connection too."""
        if self._state.counted is self._counted:
            return
        known = {each.contact.incarnation for each in self._counted if each.is_sender}
        self._counted = self._state.counted
        for contact in (each.contact for each in self._counted if each.is_sender):
            if contact.incarnation not in known and contact.peer_id != self._state.ledger.peer_id:
                self.add_sender(contact)

    def add_former_members(self, members: tuple[Member, ...]) -> None:
        """Add the members of the last call that are not in `members`, unless they had handed over their weight."""
        previous, self._members = self._members, members
        if previous is members:
            return
        kept = {each.contact.incarnation for each in members}
        for contact in (each.contact for each in previous if each.joined_weight or each.weight):
            if contact.incarnation not in kept and contact.peer_id != self._state.ledger.peer_id:
                self.add_sender(contact)

    def connect_to_senders(self) -> None:
        """Connect to each expected sender, unless an unknown one makes their replies irrelevant."""
        for activity in self._activities.values() if self._unknown_since == math.inf else ():
            self._connections.connect(activity.contact)

    def start_round(self, departure_timeout_s: float) -> None:
        """Ask the inactive senders that are connected, and merge those that are silent for `departure_timeout_s`."""
        # A member of this peer's group counts it, so it would answer in every round that it is not idle.
        member_ids = {each.contact.peer_id for each in self._state.counted if self._state.holding.weight}
        for peer_id, activity in list(self._activities.items()):
            age_s, connection = self._clock.now - activity.time, self._connections.get_by_peer_id(peer_id)
            if age_s > departure_timeout_s:
                self._mark_unknown(peer_id)
            elif connection and peer_id not in member_ids and age_s > _REQUEST_DELAY_ROUNDS * self._clock.period_s:
                self.send_request(connection)

    def send_request(self, connection: Connection) -> None:
        self._connections.send(connection, IdleRequest(self.take_request_id()), resets_idle_time=False)

    def handle_request(self, connection: Connection, request: IdleRequest, *, is_active: bool) -> None:
        """Answer `request`. `is_active` says whether this peer is mixing, and has not begun a handover."""
        state, contact = self._state, connection.contact
        has_share = contact.peer_id in self.list_open_receivers()
        is_counted = any(
            each.contact.peer_id == contact.peer_id and (each.weight or each.is_sender) for each in state.counted
        )
        has_doubt = contact.peer_id in self.list_doubt_holders()
        reply = IdleReply(request.request_id, not (has_share or is_counted or has_doubt), is_active)
        if is_active and state.counted and any(each.peer_id == contact.peer_id for each in state.recent_partners):
            # A suspending member may be the only one left to know that this disk has gone beyond a backup.
            self._connections.send(connection, Activation(self._writer.sequence), resets_idle_time=False)
        self._connections.send(connection, reply, resets_idle_time=False)

    def handle_reply(self, connection: Connection, reply: IdleReply) -> None:
        activity = self._find_activity(connection.contact)
        if activity is not None and reply.is_idle and reply.request_id > activity.request_id:
            del self._activities[connection.contact.peer_id]

    def _find_activity(self, contact: Contact) -> _Activity | None:
        """Return the entry of `contact`. One of another incarnation of that peer becomes an unknown sender."""
        known = self._activities.get(contact.peer_id)
        if known is not None and known.contact.incarnation != contact.incarnation:
            self._mark_unknown(contact.peer_id)
        return self._activities.get(contact.peer_id)

    def _mark_unknown(self, peer_id: int) -> None:
        self._unknown_since = min(self._unknown_since, self._activities.pop(peer_id).expected_since)
