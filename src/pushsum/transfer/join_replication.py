"""Copies of a peer's join record on other disks, without which its weight could vanish from the audit."""

from itertools import accumulate, chain, islice

from pushsum.base import tuning
from pushsum.base.limits import compute_backoff_s
from pushsum.ledger.records import JoinCopied, JoinsReplicated
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.overlay.membership import Membership
from pushsum.wire.messages import JoinCopies, JoinRecord

_JOIN = "join"
# In a large swarm, mixing has opened enough connections by then.
_FIRST_RETRY_ROUNDS = 2
_COPY_BATCH_SIZE = 4096
# A phone sends this many joins of its earlier runs, which have usually passed them on already.
_MAX_RESENT_JOIN_COUNT = 256


class JoinReplication(Component):
    def __init__(self, context: PeerContext, membership: Membership) -> None:
        super().__init__(context)
        self._ledger = self._state.ledger
        self._membership = membership
        self._dialed_ids: set[int] = set()
        self._untried_seeds = iter(list(membership.seeds))
        self._retry_count = 0
        self._initial_join_count = len(self._ledger.joins)
        # For each connection, the index in `Ledger.joins` up to which it has carried `JoinCopies`.
        self._copied_counts: dict[Connection, int] = {}
        self._retry_at = self._clock.now + _FIRST_RETRY_ROUNDS * self._clock.period_s
        # The open connections on which this peer has requested `JoinCopies`.
        self._asked_connections: set[Connection] = set()
        self._checked_round = self._clock.swarm_round

    @property
    def is_under_way(self) -> bool:
        """Whether the record lacks copies that a dial or request in progress may yet provide."""
        is_waiting = self._membership.is_sampling or any(_JOIN in each.requests for each in self._connections)
        return self._count_missing(tuning.MIN_JOIN_COPY_COUNT) > 0 and is_waiting

    def advance(self) -> None:
        if self._checked_round != self._clock.swarm_round:
            self._checked_round = self._clock.swarm_round
            self._request_copies()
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

    def dial_untried_seeds(self) -> None:
        """Dial further seeds if every dial of this run has failed."""
        connections = self._connections
        if connections:
            self._untried_seeds = iter(())
        elif not connections.is_dialing:
            seeds = (seed for seed in self._untried_seeds if connections.dials.get_outcome(seed) is None)
            for seed in islice(seeds, tuning.SAMPLE_COUNT):
                connections.dial(seed)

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

    def send_copies_with_weight(self, *, is_public: bool) -> None:
        """Send the joins of a suspending peer to each peer that it is passing weight to, which may stem from them."""
        receivers = {receiver for (_, receiver), account in self._ledger.accounts.items() if account.unacknowledged}
        for connection in self._connections:
            if connection.contact.incarnation in receivers:
                self._send_copies(connection, is_public)

    def send_final_copies(self, *, is_public: bool) -> None:
        """Leave the joins with one connected peer, since weight that stems from them may have moved earlier."""
        if connections := list(self._connections):
            receiver = max(
                connections, key=lambda each: (each in self._copied_counts, bool(each.contact.address), each.heard_at)
            )
            self._send_copies(receiver, is_public)

    def handle_copies(self, connection: Connection, copies: JoinCopies) -> None:
        self.keep_join(connection.contact.peer_id)
        own_id, known = self._ledger.peer_id, self._ledger.joins
        if joins := {key: weight for key, weight in copies.joins.items() if key != own_id and key not in known}:
            self._writer.write(JoinsReplicated(joins), sync=True)
        if not copies.joins:
            self._send_copies(connection, is_public=True)

    def keep_join(self, peer_id: int) -> None:
        observation = self._ledger.observations.get(peer_id)
        if observation is not None and observation.joined_weight and peer_id not in self._ledger.joins:
            self._writer.write(JoinsReplicated({peer_id: observation.joined_weight}), sync=True)

    def _request_copies(self) -> None:
        """Ask one neighbor for its joins if this peer holds more weight than the joins that it knows can explain."""
        ledger = self._ledger
        observed = (each.joined_weight for key, each in ledger.observations.items() if key not in ledger.joins)
        totals = accumulate(chain([ledger.joined_weight], ledger.joins.values(), observed))
        if any(total >= self._state.holding.weight for total in totals):
            return
        self._asked_connections.intersection_update(self._connections)
        if connection := next((each for each in self._connections if each not in self._asked_connections), None):
            self._asked_connections.add(connection)
            self._connections.send(connection, JoinCopies({}))

    def _send_copies(self, connection: Connection, is_public: bool) -> None:
        counts = {each: self._copied_counts[each] for each in self._connections if each in self._copied_counts}
        first_index = 0 if is_public else max(0, self._initial_join_count - _MAX_RESENT_JOIN_COUNT)
        joins = islice(self._ledger.joins.items(), counts.get(connection, first_index), None)
        while batch := dict(islice(joins, _COPY_BATCH_SIZE)):
            self._connections.send(connection, JoinCopies(batch))
        self._copied_counts = counts | {connection: len(self._ledger.joins)}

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
