"""Copies of a peer's join record on other disks, without which its weight could vanish from the audit."""

from pushsum.base import tuning
from pushsum.base.limits import compute_backoff_s
from pushsum.ledger.records import JoinCopied, JoinsReplicated
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.overlay.membership import Membership
from pushsum.wire.messages import JoinRecord

_JOIN = "join"
# In a large swarm, mixing has opened enough connections by then.
_FIRST_RETRY_ROUNDS = 2


class JoinReplication(Component):
    def __init__(self, context: PeerContext, membership: Membership) -> None:
        super().__init__(context)
        self._ledger = self._state.ledger
        self._membership = membership
        self._dialed_ids: set[int] = set()
        self._retry_count = 0
        self._retry_at = self._clock.now + _FIRST_RETRY_ROUNDS * self._clock.period_s

    @property
    def is_under_way(self) -> bool:
        """Whether the record lacks copies that a dial or request in progress may yet provide."""
        is_waiting = self._membership.is_sampling or any(_JOIN in each.requests for each in self._connections)
        return self._count_missing(tuning.MIN_JOIN_COPY_COUNT) > 0 and is_waiting

    def advance(self) -> None:
        missing_count = self._count_missing(tuning.MAX_JOIN_COPY_COUNT)
        if missing_count <= 0:
            return
        holders = self._ledger.join_holders
        candidates = [each for each in self._connections if each.contact.peer_id not in holders][:missing_count]
        for connection in candidates:
            if _JOIN not in connection.requests:
                self._connections.send_request(connection, JoinRecord(is_reply=False), _JOIN)
        if self._count_missing(tuning.MIN_JOIN_COPY_COUNT) > len(candidates):
            for contact in self._membership.list_contacts():
                if contact.peer_id not in self._dialed_ids and len(self._dialed_ids) < tuning.MAX_JOIN_COPY_COUNT:
                    self._dialed_ids.add(contact.peer_id)
                    self._connections.connect(contact)
        if self._clock.now >= self._retry_at:
            self._dial_candidates(missing_count - len(candidates))

    def handle_record(self, connection: Connection, record: JoinRecord) -> None:
        peer_id = connection.contact.peer_id
        if not record.is_reply:
            self.keep_join(peer_id)
            self._connections.send(connection, JoinRecord(is_reply=True))
        elif (
            self._connections.complete_request(connection, _JOIN) is not None
            and peer_id not in self._ledger.join_holders
        ):
            self._writer.write(JoinCopied(peer_id))

    def keep_join(self, peer_id: int) -> None:
        observation = self._ledger.observations.get(peer_id)
        if observation is not None and observation.joined_weight and peer_id not in self._ledger.joins:
            self._writer.write(JoinsReplicated({peer_id: observation.joined_weight}), sync=True)

    def _dial_candidates(self, max_count: int) -> None:
        """Dial up to `max_count` members or contacts that have no copy. Mixing connects a member only to its owners."""
        members = (each.contact for each in self._writer.state.counted)
        excluded_ids = {self._ledger.peer_id, *self._ledger.join_holders}
        contacts = {
            each.peer_id: each
            for each in (*members, *self._membership.list_contacts())
            if each.peer_id not in excluded_ids and self._connections.get_by_peer_id(each.peer_id) is None
        }
        for contact in list(contacts.values())[:max_count]:
            self._connections.connect(contact)
        first_s = _FIRST_RETRY_ROUNDS * self._clock.period_s
        self._retry_at = self._clock.now + compute_backoff_s(first_s, self._retry_count)
        self._retry_count += bool(contacts)

    def _count_missing(self, copy_count: int) -> int:
        return copy_count - len(self._ledger.join_holders) if self._ledger.joined_weight else 0
