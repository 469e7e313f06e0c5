"""Whom this peer knows: a partial view shuffled Cyclon-style, a few stable anchors, and lost contacts.

All three are bounded, so the cost per peer does not grow with the swarm. Anchors are visited in turn for as long as
they answer; they keep the peer's join record and are the witnesses that an old disk still knows. Lost contacts are
retried so that the sides of a partition meet again. Failure only steers partner choice; it never moves weight.

A new peer fills its view with copies of other views, which name the seeds and the earliest peers far too often. Peers
that dial in are a uniform sample, so once the view is full they replace those entries and the first anchors.
"""

from collections.abc import Collection, Sequence

from pushsum.protocol.connections import Connection, Connections
from pushsum.protocol.context import Context
from pushsum.protocol.messages import Contact, Deposit, Deposited, Rumor, Shuffle
from pushsum.protocol.records import ContactsSaved, JoinCopied, JoinsDeposited
from pushsum.protocol.rumors import MAX_RUMOR_AGE_ROUNDS, Rumors

VIEW_SIZE = 32
_SHUFFLE_SIZE = 12
_MIN_FULL_VIEW_SIZE = VIEW_SIZE * 3 // 4 + 1
_ANCHOR_COUNT = 4
_MIN_ANCHOR_COUNT = 2
_ANCHOR_VISIT_PERIOD_ROUNDS = 4
# Holders keep a join record for good, and hand it on when they leave, so copies to new anchors must end.
_MAX_JOIN_COPY_COUNT = 16
_MAX_LOST_COUNT = 32
# With a full view most lost contacts are dead, and one peer's success is enough to start a reunion.
_LOST_RETRY_PROBABILITY = 1 / 64
_REUNION_RETRY_COUNT = 2
_SAVE_PERIOD_ROUNDS = 4
_LEAF_MEMORY_ROUNDS = 20
# A handshake costs milliseconds of CPU. When rounds are short, peers mostly reuse their open connections.
_DIALS_PER_S = 0.5
_MAX_DIAL_BURST = 32
_MIN_REUSABLE_COUNT = 8
_SHUFFLE, _DEPOSIT = "shuffle", "deposit"


class Membership:
    def __init__(self, context: Context, connections: Connections, rumors: Rumors, seeds: Sequence[str]) -> None:
        self._context = context
        self._connections = connections
        self._rumors = rumors
        saved = context.state.contacts
        self._own_addresses = {context.address}
        self._seeds = [address for address in seeds if address != context.address]
        # Seeds whose peer has left. They do not keep this peer from being alone, but a new peer may start there.
        self._vacated_seeds: list[str] = []
        # Address -> age in rounds.
        self._view = dict.fromkeys(saved.view or self._seeds[:VIEW_SIZE], 0)
        self._anchors = list(saved.anchors)
        self._is_bootstrapping = not saved.view
        # Each is dropped at its next visit.
        self._bootstrap_anchors: set[str] = set()
        self._lost = list(saved.lost)
        # Address -> the round of its last retry.
        self._retried_at: dict[str, int] = {}
        self._sent_addresses: list[str] = []
        # Address -> when that peer last said that it was a leaf. Marks expire by time, not by this peer's own rounds:
        # two slow peers that avoid each other would otherwise take hundreds of rounds to learn of a change.
        self._leaves: dict[str | None, float] = {}
        self._round_count = 0
        self._dial_credit = float(_MAX_DIAL_BURST)
        self._dial_credit_at = context.now

    @property
    def contact_count(self) -> int:
        return len(self._view)

    @property
    def is_alone(self) -> bool:
        """True if the peer knows of no other member of the swarm, reachable or not."""
        if self._view or self._lost or self._seeds:
            return False
        return all(sighting.has_left for sighting in self._context.state.ledger.sightings.values())

    def get_addresses(self) -> list[str]:
        return list(dict.fromkeys([*self._anchors, *self._view]))

    def get_lost_addresses(self) -> list[str]:
        return list(self._lost)

    def get_leaf_addresses(self) -> set[str | None]:
        return set(self._leaves)

    def mark_leaf(self, address: str | None, *, is_leaf: bool) -> None:
        if is_leaf:
            self._leaves[address] = self._context.now
        else:
            self._leaves.pop(address, None)

    def choose_partner(self, excluded: Collection[str | None]) -> Connection | None:
        """Return a connection to a random responsive peer whose address is not in `excluded`."""
        connections = self._connections
        candidates = [address for address in self._view if address not in excluded]
        if not self._can_dial():
            reusable = [each.address for each in connections if each.address and each.address not in excluded]
            if len(reusable) >= _MIN_REUSABLE_COUNT:
                candidates = reusable
        while candidates:
            address = candidates.pop(self._context.rng.randrange(len(candidates)))
            connection = connections.find(address)
            if connection is None or not connections.is_unresponsive(connection):
                return self._connect(address)
        return None

    def choose_dial_only_partner(self) -> Connection | None:
        """Return an open connection from a responsive peer that cannot be dialed."""
        connections = self._connections
        candidates = [each for each in connections.list_dial_only() if not connections.is_unresponsive(each)]
        return self._context.rng.choice(candidates) if candidates else None

    def count_partners(self, excluded: Collection[str | None]) -> int:
        return sum(address not in excluded for address in self._view)

    def start_round(self) -> Connection | None:
        """Shuffle with the oldest contact, and return the connection so that an exchange can share it."""
        self._round_count += 1
        self._view = {address: age + 1 for address, age in self._view.items()}
        cutoff = self._context.now - _LEAF_MEMORY_ROUNDS * self._context.period_s
        self._leaves = {address: marked_at for address, marked_at in self._leaves.items() if marked_at > cutoff}
        if self._is_bootstrapping and self.count_partners(self._seeds) >= _MIN_FULL_VIEW_SIZE:
            self._end_bootstrap()
        is_full = self._is_full
        if not is_full or self._context.rng.random() < _LOST_RETRY_PROBABILITY:
            self._retry_lost(1 if self._view else _REUNION_RETRY_COUNT)
        if self._round_count % _ANCHOR_VISIT_PERIOD_ROUNDS == 0 and self._anchors and self._can_dial():
            anchor = self._anchors.pop(0)
            # A seed that stayed everyone's anchor would be visited by the whole swarm.
            if not (is_full and (anchor in self._seeds or anchor in self._bootstrap_anchors)):
                self._anchors.append(anchor)
                self._connect(anchor)
            self._bootstrap_anchors.discard(anchor)
        if not is_full or self._round_count % _SAVE_PERIOD_ROUNDS == 0:
            self._save()
        connection = self._shuffle_with_oldest()
        # A small view is walked in a fixed cycle, which would mix worse than random partners do.
        return connection if is_full else None

    def add_partner(self, connection: Connection) -> None:
        """Learn from a peer's Hello."""
        address = connection.address
        if address is None:
            return
        if address in self._lost:
            self._lost.remove(address)
        if address not in self._view and len(self._view) < VIEW_SIZE:
            self._view[address] = 0
            self._save()
        elif address not in self._view and connection.is_inbound:
            del self._view[max(self._view, key=self._view.__getitem__)]
            self._view[address] = 0
        awaits_inbound = self._is_full and self._connections.is_reachable and not connection.is_inbound
        anchor_count = _MIN_ANCHOR_COUNT if awaits_inbound else _ANCHOR_COUNT
        if len(self._anchors) < anchor_count and address not in self._anchors:
            self._anchors.append(address)
            self._save()
        if address in self._anchors:
            self._copy_join(connection)

    def visit_anchors(self) -> None:
        for address in self._anchors:
            self._connect(address)

    def _copy_join(self, connection: Connection) -> None:
        ledger = self._context.state.ledger
        needs_copy = ledger.joined_weight and len(ledger.join_holders) < _MAX_JOIN_COPY_COUNT
        if needs_copy and connection.peer.peer_id not in ledger.join_holders:
            self._connections.ask(connection, Deposit({ledger.peer_id: ledger.joined_weight}, (), False), _DEPOSIT)

    def keep_joins(self, connection: Connection, deposit: Deposit) -> None:
        self._context.write(JoinsDeposited(deposit.joins), sync=True)
        self._connections.send(connection, Deposited(deposit.is_leaving))

    def handle_join_copied(self, connection: Connection) -> None:
        peer_id = connection.peer.peer_id
        if self._connections.fulfil(connection, _DEPOSIT) and peer_id not in self._context.state.ledger.join_holders:
            self._context.write(JoinCopied(peer_id))

    def handle_shuffle(self, connection: Connection, shuffle: Shuffle) -> None:
        if connection.address in self._lost or connection.address in self._vacated_seeds:
            # Another connection to that peer has failed, or its leave did not finish. No new Hello comes while this
            # one stays open.
            self.add_partner(connection)
        received = list(shuffle.contacts[:_SHUFFLE_SIZE])
        if shuffle.is_reply:
            if not self._connections.fulfil(connection, _SHUFFLE):
                return
        else:
            self._send_shuffle(connection, is_reply=True, is_reunion=shuffle.is_reunion)
            if connection.address is not None:
                received.insert(0, Contact(connection.address, 0))
        self._merge(received)
        if shuffle.is_reunion:
            self._retry_lost(_REUNION_RETRY_COUNT)

    def remove_failed(self, address: str) -> None:
        was_known = address in self._view or address in self._anchors
        self._remove(address)
        if was_known and address not in self._lost:
            if len(self._lost) >= _MAX_LOST_COUNT:
                del self._lost[self._context.rng.randrange(len(self._lost))]
            self._lost.append(address)

    def remove_permanently(self, address: str, *, is_own: bool = False) -> None:
        self._remove(address)
        self._lost = [each for each in self._lost if each != address]
        if address in self._seeds and not is_own:
            self._vacated_seeds.append(address)
        self._seeds = [each for each in self._seeds if each != address]
        if is_own:
            self._own_addresses.add(address)
        self._save()

    @property
    def _is_full(self) -> bool:
        return len(self._view) >= _MIN_FULL_VIEW_SIZE

    def _end_bootstrap(self) -> None:
        self._is_bootstrapping = False
        self._bootstrap_anchors = set(self._anchors)
        for address in self._seeds:
            self._view.pop(address, None)

    def _remove(self, address: str) -> None:
        self._view.pop(address, None)
        if address in self._anchors:
            self._anchors.remove(address)

    def _can_dial(self) -> bool:
        now = self._context.now
        self._dial_credit = min(_MAX_DIAL_BURST, self._dial_credit + (now - self._dial_credit_at) * _DIALS_PER_S)
        self._dial_credit_at = now
        return self._dial_credit >= 1

    def _connect(self, address: str) -> Connection:
        if self._connections.find(address) is None:
            self._dial_credit = max(0.0, self._dial_credit - 1)
        return self._connections.connect(address)

    def _shuffle_with_oldest(self) -> Connection | None:
        for address in sorted(self._view, key=self._view.__getitem__, reverse=True):
            connection = self._connections.find(address)
            if connection is None and not self._can_dial():
                return None
            if connection is None or not self._connections.is_unresponsive(connection):
                connection = self._connect(address)
                self._view[address] = 0
                self._send_shuffle(connection, is_reply=False, is_reunion=False)
                return connection
        return None

    def _retry_lost(self, count: int) -> None:
        # Every peer has the same seeds, so only those that lack contacts turn to them.
        seeds = [] if self._is_full else [*self._seeds, *self._vacated_seeds]
        candidates = [
            address
            for address in dict.fromkeys([*self._lost, *seeds])
            if address not in self._view and not ((found := self._connections.find(address)) and found.waits)
        ]
        self._context.rng.shuffle(candidates)
        self._retried_at = {key: index for key, index in self._retried_at.items() if key in self._lost or key in seeds}
        # Random choice alone can miss the one live address for dozens of rounds, which is long for a slow peer.
        for address in sorted(candidates, key=lambda address: self._retried_at.get(address, -1))[:count]:
            self._retried_at[address] = self._round_count
            self._context.counters["lost_contacts_retried"] += 1
            self._send_shuffle(self._connect(address), is_reply=False, is_reunion=address in self._lost)

    def _send_shuffle(self, connection: Connection, *, is_reply: bool, is_reunion: bool) -> None:
        others = [address for address in self._view if address != connection.address]
        self._sent_addresses = self._context.rng.sample(others, min(_SHUFFLE_SIZE - (not is_reply), len(others)))
        contacts = tuple(Contact(address, self._view[address]) for address in self._sent_addresses)
        rumors = self._rumors.get_all() + self._sample_sighting()
        self._connections.send(connection, Shuffle(contacts, rumors, is_reply, is_reunion))
        if not is_reply:
            self._connections.expect(connection, _SHUFFLE)
            # The partner takes a fresh entry for this peer, so this peer gives up its entry for the partner.
            self._sent_addresses.append(connection.address or "")

    def _sample_sighting(self) -> tuple[Rumor, ...]:
        """Return a random sighting as an expired rumor, which its receiver checks but does not forward.

        A witness and an old disk may never connect, for example if both are dial-only.
        """
        sightings = list(self._context.state.ledger.sightings.values())
        sample = self._context.rng.sample(sightings, min(1, len(sightings)))
        return tuple(Rumor(each.lineage, each.address, MAX_RUMOR_AGE_ROUNDS) for each in sample)

    def _merge(self, contacts: list[Contact]) -> None:
        """Add `contacts` in place of the entries that were sent, which keeps in-degrees even."""
        for contact in contacts:
            address = contact.address
            if address in self._own_addresses:
                continue
            if address in self._view:
                self._view[address] = min(self._view[address], contact.age_rounds)
            # A shuffle does not restore a lost contact, or small swarms would circulate dead addresses forever.
            # It only moves the contact's retry forward.
            elif address in self._lost:
                self._retried_at.pop(address, None)
            else:
                while len(self._view) >= VIEW_SIZE and self._sent_addresses:
                    self._view.pop(self._sent_addresses.pop(), None)
                if len(self._view) < VIEW_SIZE:
                    self._view[address] = contact.age_rounds

    def _save(self) -> None:
        saved = ContactsSaved(tuple(sorted(self._view)), tuple(sorted(self._anchors)), tuple(self._lost))
        if saved != self._context.state.contacts:
            self._context.write(saved)
