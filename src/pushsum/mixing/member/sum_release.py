"""Finding out when a former owner has passed on the sums that have this peer's updates in doubt.

    member -- ReleaseRequest: stripes --> former owner
    member <- ReleaseReply --------------  once it keeps none of those sums for the member, and its shares have arrived

Nobody dials for this. The two ends meet anyway, because each has a share for the other (`Publisher.reconfigure`).
"""

from pushsum.base import tuning
from pushsum.ledger.shares import MassShare, ShareKind
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.mixing.events import Released
from pushsum.mixing.member.publication import PublicationTracker
from pushsum.overlay.connections import Connection
from pushsum.wire.messages import ReleaseReply, ReleaseRequest


class SumRelease(MixingComponent):
    def __init__(self, context: MixingContext, publication: PublicationTracker) -> None:
        super().__init__(context)
        self._publication = publication
        self._request_at = self._clock.now
        # Counts this peer's changes of owners. An older reply may not cover the latest uploads.
        self._epoch = 0
        self._open_requests: dict[tuple[Connection, int], ReleaseRequest] = {}

    def record_owner_change(self) -> None:
        self._epoch, self._request_at = self._epoch + 1, self._clock.now

    def handle_request(self, connection: Connection, request: ReleaseRequest) -> None:
        if self._follow_successors(request.owner_id) == self._state.ledger.peer_id:
            self._open_requests[connection, request.owner_id] = request

    def handle_reply(self, reply: ReleaseReply) -> list[Released]:
        is_valid = reply.epoch == self._epoch
        indexes = self._publication.list_former_owners().get(reply.owner_id, []) if is_valid else []
        return [Released(index, reply.owner_id) for index in indexes]

    def advance(self) -> list[Released]:
        """Send the requests and replies that are due. Return the releases of sums that this peer itself had."""
        for (connection, owner_id), request in list(self._open_requests.items()):
            member_id = connection.contact.peer_id
            if self._connections.get_by_peer_id(member_id) is not connection:
                del self._open_requests[connection, owner_id]
            elif self._has_released(member_id, request):
                del self._open_requests[connection, owner_id]
                self._connections.send(connection, ReleaseReply(owner_id, request.epoch))
        if self._clock.now < self._request_at:
            return []
        self._request_at = self._clock.now + tuning.RELEASE_REQUEST_ROUNDS * self._clock.period_s
        return self._send_requests()

    def _send_requests(self) -> list[Released]:
        own_id, releases = self._state.ledger.peer_id, list[Released]()
        for owner_id, indexes in self._publication.list_former_owners().items():
            holder_id = self._follow_successors(owner_id)
            # If it owns a stripe again, its next publish has the sum.
            moved = tuple(index for index in indexes if self._group.configuration.owner_ids[index] != holder_id)
            request = ReleaseRequest(owner_id, self._epoch, moved)
            if holder_id == own_id and self._has_released(own_id, request):
                releases += [Released(index, owner_id) for index in indexes]
            elif (connection := self._connections.get_by_peer_id(holder_id)) and not self._has_open_upload(
                holder_id, moved
            ):
                self._connections.send(connection, request)
        return releases

    def _has_open_upload(self, peer_id: int, indexes: tuple[int, ...]) -> bool:
        """Return whether `peer_id` may yet return an update. A request can overtake a share that awaits delivery."""
        return any(
            (channel.is_upload and outbox.count_open_shares())
            or any(
                isinstance(share, MassShare) and share.kind.has_update and share.block.stripe_index in indexes
                for share in outbox.list_shares_after(outbox.acknowledged_number)
            )
            for channel, outbox in self._state.outboxes.items()
            if outbox.receiver.peer_id == peer_id
        )

    def _has_released(self, member_id: int, request: ReleaseRequest) -> bool:
        state = self._state
        for index in state.holding.sums.keys() & request.stripe_indexes:
            if index not in self._group.owned_stripes or member_id in self._group.configuration.by_peer_id:
                return False
        for channel, outbox in state.outboxes.items():
            kinds = {
                share.kind
                for share in outbox.list_shares_after(outbox.acknowledged_number)
                if isinstance(share, MassShare) and share.block.stripe_index in request.stripe_indexes
            }
            # The part of an absent member is absent with its weight, so the others' mean is complete without it.
            is_returning = ShareKind.RETURN in kinds and self._transfers.is_delivering_on(channel)
            is_for_member = outbox.receiver.peer_id == member_id and outbox.count_open_shares() > 0
            if ShareKind.SUM in kinds or is_returning or is_for_member:
                return False
        return True

    def _follow_successors(self, peer_id: int) -> int:
        observations, visited_ids = self._state.ledger.observations, set()
        while peer_id not in visited_ids and (known := observations.get(peer_id)) and known.successor:
            visited_ids.add(peer_id)
            peer_id = known.successor.peer_id
        return peer_id
