"""Finding out when a former owner has passed on the sums that have this peer's updates in doubt.

    member -- ReleaseRequest: stripes --> former owner
    member <- ReleaseReply: forwards ----  once it keeps none of those sums for the member, and its shares have arrived

If the former owner has forwarded a sum, the doubt moves to the receiver, which is asked in turn. To reach a peer, the
member commits an empty share to it, whose outbox provides the dials, their backoff and the search for a successor.

That receiver may have suspended by then. So a peer that has passed on its last sum also sends an unsolicited reply to
its partners, which then name that peer's receivers in place of it.
"""

import itertools
from collections.abc import Set
from dataclasses import dataclass, field, replace

from pushsum.base import tuning
from pushsum.base.limits import compute_backoff_s
from pushsum.ledger.shares import EMPTY_SHARE, Contact, MassShare, Outbox, ShareKind
from pushsum.ledger.state import Doubt
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.mixing.events import Released
from pushsum.mixing.member.inherited_shares import list_incarnations, list_update_stripes
from pushsum.mixing.member.publication import PublicationTracker
from pushsum.overlay.connections import Connection
from pushsum.wire.messages import ReleaseReply, ReleaseRequest

# The `request_id` of a reply that answers no request.
_UNSOLICITED_ID = 2**62


@dataclass(slots=True)
class _Attempts:
    """This peer's attempts to get an answer from one former owner."""

    # By the lowest `Doubt.start` that each covers. Empty if a reply to an earlier request may miss the latest doubts.
    request_ids: dict[int, int] = field(default_factory=dict)
    request_count: int = 0
    contact_count: int = 0
    contact_at: float = 0.0


class SumRelease(MixingComponent):
    def __init__(self, context: MixingContext, publication: PublicationTracker) -> None:
        super().__init__(context)
        self._publication = publication
        self._request_at = self._clock.now
        self._request_ids = itertools.count()
        # By the former owner's peer id.
        self._attempts: dict[int, _Attempts] = {}
        self._open_requests: dict[tuple[Connection, int], ReleaseRequest] = {}
        self._has_sum = False

    def record_owner_change(self) -> None:
        """Repeat all requests, since a reply to an earlier one may not cover the latest uploads."""
        self._request_at = self._clock.now
        for attempts in self._attempts.values():
            attempts.request_ids, attempts.request_count = {}, 0

    def handle_request(self, connection: Connection, request: ReleaseRequest) -> None:
        """Keep `request` until `advance` can answer it, if this peer answers for its former owner."""
        ledger = self._state.ledger
        incarnations = (request.owner_id, request.inherited_incarnation)
        has_inherited = any(each in ledger.inboxes or each in ledger.inbox_successors for each in incarnations)
        if has_inherited or self._follow_successors(request.owner_id) == ledger.peer_id:
            self._open_requests[connection, request.owner_id] = request

    def handle_reply(self, reply: ReleaseReply) -> list[Released]:
        """Move doubts to the receivers that `reply` names, and return the releases of the others."""
        if reply.request_id == _UNSOLICITED_ID and not self._has_open_forward(reply.owner_id):
            self._redirect_forwards(reply)
        request_ids = self._attempts.get(reply.owner_id, _Attempts()).request_ids
        min_start = next((start for start, each in request_ids.items() if each == reply.request_id), None)
        if min_start is None:
            return []
        del self._attempts[reply.owner_id]
        for index in self._publication.list_open_doubts().get(reply.owner_id, ()):
            forwards = reply.forwards.get(index, ())
            for receiver in self._publication.move_doubts(index, reply.owner_id, forwards, min_start):
                self._attempts.pop(receiver.peer_id, None)
                self._contact_peer(receiver)
                self._request_at = self._clock.now
                self._clock.schedule(self._request_at)
        indexes = _select_doubts(self._publication.list_open_doubts().get(reply.owner_id, {}), min_start)
        return [Released(index, reply.owner_id, min_start) for index in indexes]

    def advance(self) -> list[Released]:
        """Send the requests and replies that are due. Return the releases of sums that this peer itself had."""
        for (connection, owner_id), request in list(self._open_requests.items()):
            member_id = connection.contact.peer_id
            if self._connections.get_by_peer_id(member_id) is not connection:
                del self._open_requests[connection, owner_id]
            elif self._has_released(member_id, request):
                del self._open_requests[connection, owner_id]
                self._connections.send(connection, self._build_reply(request))
        self._announce_release()
        if self._clock.now < self._request_at:
            return []
        self._request_at = self._clock.now + tuning.RELEASE_REQUEST_ROUNDS * self._clock.period_s
        open_doubts = self._publication.list_open_doubts()
        self._attempts = {key: self._attempts.get(key) or _Attempts(contact_at=self._clock.now) for key in open_doubts}
        replies = [self._send_request(owner_id, doubts) for owner_id, doubts in open_doubts.items()]
        return [release for reply in replies if reply is not None for release in self.handle_reply(reply)]

    def _announce_release(self) -> None:
        """Send the unsolicited reply if the last sum has left this disk since the previous call."""
        state, had_sum = self._state, self._has_sum
        self._has_sum = bool(state.holding.sums) or self._has_open_forward()
        if had_sum and not self._has_sum:
            forwards = {index: saved.forwards for index, saved in state.publications.items() if saved.forwards}
            for connection in self._connections:
                if connection.can_mix:
                    reply = ReleaseReply(state.ledger.peer_id, _UNSOLICITED_ID, forwards)
                    self._connections.send(connection, reply, resets_idle_time=False)

    def _redirect_forwards(self, reply: ReleaseReply) -> None:
        """Replace the sender of `reply`, in this peer's own forwards, by the receivers of its later forwards."""
        for index, saved in list(self._state.publications.items()):
            forwards = []
            for own in saved.forwards:
                if own.receiver.peer_id != reply.owner_id:
                    forwards.append(own)
                    continue
                later = (each for each in reply.forwards.get(index, ()) if each.sent_at >= own.sent_at)
                receivers = {each.receiver.peer_id: each.receiver for each in later}
                receivers.pop(self._state.ledger.peer_id, None)
                forwards += [replace(own, receiver=each) for each in receivers.values()]
            self._publication.save_forwards(index, forwards)

    def _has_open_forward(self, peer_id: int | None = None) -> bool:
        """Return whether a forwarded sum is unacknowledged by `peer_id`, or by default by any peer."""
        outboxes = (each for each in self._state.outboxes.values() if peer_id in (None, each.receiver.peer_id))
        return any(share.kind is ShareKind.SUM for each in outboxes for share in _list_mass_shares(each))

    def _send_request(self, owner_id: int, doubts: dict[int, list[Doubt]]) -> ReleaseReply | None:
        """Ask whoever answers for `owner_id` about `doubts`, by stripe index. Return any reply of this peer itself."""
        ledger, clock, attempts = self._state.ledger, self._clock, self._attempts[owner_id]
        holder_id, inherited_incarnation = self._find_holder(owner_id)
        # An earlier doubt may never end, so successive requests leave out more of those.
        starts = sorted({0}.union(*(sorted(doubt.start for doubt in each)[1:] for each in doubts.values())))
        min_start = starts[attempts.request_count % len(starts)]
        attempts.request_count += 1
        if min_start not in attempts.request_ids:
            attempts.request_ids[min_start] = next(self._request_ids)
        doubts = _select_doubts(doubts, min_start)
        request = ReleaseRequest(
            owner_id,
            attempts.request_ids[min_start],
            sent_times={index: min(doubt.sent_at for doubt in each) for index, each in doubts.items()},
            moved_stripes=tuple(index for index in doubts if self._group.configuration.owner_ids[index] != holder_id),
            has_weight=all(doubt.has_weight for each in doubts.values() for doubt in each),
            inherited_incarnation=inherited_incarnation,
        )
        if holder_id == ledger.peer_id:
            return self._build_reply(request) if self._has_released(holder_id, request) else None
        connection, observation = self._connections.get_by_peer_id(holder_id), ledger.observations.get(holder_id)
        if connection is not None and connection.lineage and self._publication.move_forked_doubts(connection.lineage):
            return None
        if connection is not None:
            if not self._has_open_upload(holder_id, request.moved_stripes):
                self._connections.send(connection, request)
        elif clock.now >= attempts.contact_at and observation and self._contact_peer(observation.contact):
            # A peer that has rolled back acknowledges the share under its new id, so repeats need a backoff too.
            attempts.contact_at = clock.now + compute_backoff_s(clock.period_s, attempts.contact_count)
            attempts.contact_count += 1
        return None

    def _contact_peer(self, contact: Contact) -> bool:
        """Commit an empty share to `contact` and return True, unless it is connected or a share awaits it already."""
        peer_id = contact.peer_id
        has_share = any(
            outbox.receiver.peer_id == peer_id and outbox.acknowledged_number < outbox.last_number
            for outbox in self._state.outboxes.values()
        )
        if has_share or peer_id == self._state.ledger.peer_id or self._connections.get_by_peer_id(peer_id):
            return False
        self._transfers.commit(contact, EMPTY_SHARE)
        return True

    def _build_reply(self, request: ReleaseRequest) -> ReleaseReply:
        forwards = {
            index: tuple(each for each in saved.forwards if each.sent_at > request.sent_times[index])
            for index, saved in self._state.publications.items()
            if index in request.sent_times and saved.forwards
        }
        return ReleaseReply(request.owner_id, request.request_id, forwards)

    def _has_open_upload(self, peer_id: int, indexes: tuple[int, ...]) -> bool:
        """Return whether `peer_id` may yet return an update. A request can overtake a share that awaits delivery."""
        return any(
            (channel.is_upload and outbox.count_open_shares())
            or any(share.kind.has_update and share.block.stripe_index in indexes for share in _list_mass_shares(outbox))
            for channel, outbox in self._state.outboxes.items()
            if outbox.receiver.peer_id == peer_id
        )

    def _has_released(self, member_id: int, request: ReleaseRequest) -> bool:
        """Return whether this disk holds no mass of the stripes in `request` that the peer `member_id` needs."""
        state, indexes = self._state, request.sent_times.keys()
        for index in state.holding.sums.keys() & request.moved_stripes:
            if index not in self._group.owned_stripes or member_id in self._group.configuration.by_peer_id:
                return False
        # A rollback turns the sums into pending mass, which is released only by its upload.
        if state.ledger.rollback_count and not state.holding.changed_stripes.isdisjoint(request.moved_stripes):
            return False
        if self._has_inherited_update(member_id, indexes):
            return False
        sent_at, forwards = min(request.sent_times.values(), default=0), self._build_reply(request).forwards
        receiver_ids = {each.receiver.peer_id for each in itertools.chain(*forwards.values())}
        for channel, outbox in state.outboxes.items():
            if outbox.receiver.peer_id == member_id and outbox.count_open_shares():
                return False
            if self._clock.to_swarm_time(outbox.committed_at) < sent_at:
                continue
            kinds = {share.kind for share in _list_mass_shares(outbox) if share.block.stripe_index in indexes}
            if outbox.archived and outbox.archived.open_count:
                kinds.add(ShareKind.SUM if outbox.receiver.peer_id in receiver_ids else ShareKind.RETURN)
            # The part of an absent member is absent with its weight, so the others' mean is complete without it. But
            # a member with no weight has no part, and the absent ones may have all of the sum.
            needs_returns = not request.has_weight or self._transfers.is_delivering_on(channel)
            if ShareKind.SUM in kinds or (ShareKind.RETURN in kinds and needs_returns):
                return False
        return True

    def _has_inherited_update(self, member_id: int, indexes: Set[int]) -> bool:
        """Return whether an update of `member_id` that this peer has inherited may still be on this disk."""
        state, incarnations = self._state, list_incarnations(self._state, member_id)
        inherited = {channel for channel in state.outboxes if channel.sender in incarnations}
        if member_id == state.ledger.peer_id or (not inherited and incarnations.isdisjoint(state.ledger.inboxes)):
            return False
        # A refunded or credited share becomes pending mass, or a share to this peer itself.
        held = set(state.holding.changed_stripes)
        for channel, outbox in state.outboxes.items():
            is_local = channel.receiver in state.ledger.inboxes
            if is_local or channel in inherited:
                held |= list_update_stripes(state, channel, outbox, includes_sums=is_local)
        return not held.isdisjoint(indexes)

    def _find_holder(self, owner_id: int) -> tuple[int, int]:
        """Return the id of the peer that answers for `owner_id`, and an incarnation whose inbox it has inherited, or 0.

        A peer that has missed a handover learns of the successor only as the new receiver of its shares.
        """
        ledger, visited_ids = self._state.ledger, set()
        peer_id, inherited_incarnation = self._follow_successors(owner_id), 0
        receiver_ids = {channel.receiver: each.receiver.peer_id for channel, each in self._state.outboxes.items()}
        while peer_id not in visited_ids:
            visited_ids.add(peer_id)
            known = ledger.observations.get(peer_id)
            # A peer id is the peer's first incarnation.
            incarnation = known.contact.incarnation if known else peer_id
            if incarnation in ledger.inboxes:
                return ledger.peer_id, incarnation
            if (receiver_id := receiver_ids.get(incarnation, peer_id)) != peer_id:
                peer_id, inherited_incarnation = self._follow_successors(receiver_id), incarnation
        return peer_id, inherited_incarnation

    def _follow_successors(self, peer_id: int) -> int:
        observations, visited_ids = self._state.ledger.observations, set()
        while peer_id not in visited_ids and (known := observations.get(peer_id)) and known.successor:
            visited_ids.add(peer_id)
            peer_id = known.successor.peer_id
        return peer_id


def _select_doubts(doubts: dict[int, list[Doubt]], min_start: int) -> dict[int, list[Doubt]]:
    """Return those of `doubts`, by stripe index, that start at `min_start` or later."""
    selected = {index: [doubt for doubt in each if doubt.start >= min_start] for index, each in doubts.items()}
    return {index: each for index, each in selected.items() if each}


def _list_mass_shares(outbox: Outbox) -> list[MassShare]:
    """Return the unacknowledged mass shares of `outbox` that are in memory."""
    return [share for share in outbox.list_shares_after(outbox.acknowledged_number) if isinstance(share, MassShare)]
