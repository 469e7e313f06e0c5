"""The peers that may yet commit a share to this incarnation.

A peer commits shares without asking: an owner to each member that it counts, and a partner in answer to a message that
it may read only after a pause. So each peer that this one has mixed with is expected to, until it has said otherwise.

    receiver -- IdleRequest --> sender
    receiver <- IdleReply ----- whether it has no open share for the receiver, and no reason to commit one
"""

import itertools
from typing import NamedTuple

from pushsum.base import tuning
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.wire.messages import IdleReply, IdleRequest

# A sender is asked after this long without a message, which is before its connection is closed as idle.
_REQUEST_DELAY_ROUNDS = tuning.IDLE_TIMEOUT_ROUNDS - 1.5


class _Activity(NamedTuple):
    time: float
    # Only the reply to a request with a higher id follows this activity.
    request_id: int
    # The own incarnation that first expected the sender, or None for an earlier run.
    incarnation: int | None


class ExpectedSenders(Component):
    def __init__(self, context: PeerContext) -> None:
        super().__init__(context)
        # By peer id.
        self._activities: dict[int, _Activity] = {}
        self._request_ids = itertools.count()
        self._counted = self._state.counted
        for peer_id in self._list_interrupted_senders():
            self._activities[peer_id] = _Activity(self._clock.now, self.take_request_id(), None)

    @property
    def has_earlier_senders(self) -> bool:
        """Whether a sender may have a share for an incarnation before the running one."""
        return any(each.incarnation != self._state.ledger.head.incarnation for each in self._activities.values())

    def __bool__(self) -> bool:
        return bool(self._activities)

    def __contains__(self, peer_id: int) -> bool:
        return peer_id in self._activities

    def add_sender(self, peer_id: int) -> None:
        known = self._activities.get(peer_id)
        incarnation = known.incarnation if known else self._state.ledger.head.incarnation
        self._activities[peer_id] = _Activity(self._clock.now, self.take_request_id(), incarnation)

    def remove_sender(self, peer_id: int) -> None:
        self._activities.pop(peer_id, None)

    def clear(self) -> None:
        self._activities.clear()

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
                self.add_sender(contact.peer_id)

    def start_round(self, departure_timeout_s: float) -> None:
        """Ask the inactive senders that are connected, and forget those that are silent for `departure_timeout_s`."""
        # A member of this peer's group counts it, so it would answer in every round that it is not idle.
        member_ids = {each.contact.peer_id for each in self._state.counted if self._state.holding.weight}
        for peer_id, activity in list(self._activities.items()):
            age_s, connection = self._clock.now - activity.time, self._connections.get_by_peer_id(peer_id)
            if age_s > departure_timeout_s:
                self.remove_sender(peer_id)
            elif connection and peer_id not in member_ids and age_s > _REQUEST_DELAY_ROUNDS * self._clock.period_s:
                self.send_request(connection)

    def send_request(self, connection: Connection) -> None:
        self._connections.send(connection, IdleRequest(self.take_request_id()), resets_idle_time=False)

    def handle_request(self, connection: Connection, request: IdleRequest, *, is_active: bool) -> None:
        """Answer `request`. `is_active` says whether this peer is mixing, and has not begun a handover."""
        state, contact = self._state, connection.contact
        has_share = any(
            each.receiver.peer_id == contact.peer_id and each.count_open_shares() for each in state.outboxes.values()
        )
        is_counted = any(
            each.contact.peer_id == contact.peer_id and (each.weight or each.is_sender) for each in state.counted
        )
        # This peer would commit an empty share to ask for the release of a doubt.
        has_doubt = any(
            each.holder_id == contact.peer_id for saved in state.publications.values() for each in saved.doubts
        )
        reply = IdleReply(request.request_id, not (has_share or is_counted or has_doubt), is_active)
        self._connections.send(connection, reply, resets_idle_time=False)

    def handle_reply(self, connection: Connection, reply: IdleReply) -> None:
        activity = self._activities.get(connection.contact.peer_id)
        if activity is not None and reply.is_idle and reply.request_id > activity.request_id:
            self.remove_sender(connection.contact.peer_id)

    def _list_interrupted_senders(self) -> list[int]:
        """Return the peers that the previous run expected, if it ended with weight and so without a handover."""
        state = self._state
        if len(state.ledger.chain) < 2 or not state.holding.weight:
            return []
        # A sender that has been dropped from the group has an unacknowledged empty share. Pairs count no members.
        contacts = (
            [each.contact for each in state.counted if each.is_sender] if state.counted else [*state.recent_partners]
        )
        contacts += [each.receiver for each in state.outboxes.values() if each.acknowledged_number < each.last_number]
        return [each.peer_id for each in contacts if each.peer_id != state.ledger.peer_id]
