"""Whom this peer knows: a partial view that is shuffled Cyclon-style, and the addresses that it has lost.

Both are bounded, so the cost per peer does not grow with the swarm. Lost addresses are retried so that the sides of a
partition meet again. Failure only steers the choice of partners.
"""

import logging
import math
from collections.abc import Container, Sequence
from dataclasses import replace

from pushsum.base import tuning
from pushsum.base.contacts import Contact, SavedContacts
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import OverlayComponent, OverlayContext
from pushsum.overlay.referrals import ReferralClient
from pushsum.wire.messages import Shuffle

_SHUFFLE = "shuffle"
_FULL_VIEW_COUNT = tuning.VIEW_SIZE * 3 // 4
# The lost addresses, followed by incompatible ones. After its own upgrade, a peer needs those to find the swarm.
_MAX_SAVED_LOST_COUNT = 2 * tuning.VIEW_SIZE
# The seeds that are dialed at one time. All peers share them, and one that answers suffices.
_MAX_SEED_DIAL_COUNT = 3
# A seed that has answered may since have lost its disk and its contacts, so it is dialed again after this long.
_SEED_RECHECK_ROUNDS = 360
# A full view is stable once it has mixed for the first, and no contact has failed for the second.
# It then gets a new partner only once in the second.
_MIXING_ROUNDS, _STABLE_DIAL_ROUNDS = 32, 8
# If public peers are few, all members together turn to each about this often in a round.
_CONTACTS_PER_ROUND = 8
# A peer with fewer connections may be cut off, and uses its contacts regardless.
_MIN_CONNECTION_COUNT = 3
# In a round without a dial. A shuffle in each would be a third of an idle peer's bytes.
_STABLE_SHUFFLE_PROBABILITY = 1 / 4
# A stable view still changes with every shuffle, and the saved contacts stay as useful as the new ones.
_STABLE_SAVE_ROUNDS = 128
_logger = logging.getLogger(__name__)


def is_crowding(member_count: int, public_count: int) -> bool:
    """Return whether `public_count` public peers would be crowded if each member were connected to one of them."""
    return member_count > tuning.CROWDED_CONNECTION_COUNT * public_count and public_count <= _FULL_VIEW_COUNT


class Membership(OverlayComponent):
    def __init__(self, context: OverlayContext, seeds: Sequence[str]) -> None:
        super().__init__(context)
        self._incompatible = self._connections.incompatible
        self.seeds = list(dict.fromkeys(seeds))
        self.referrals = ReferralClient(context, self.seeds)
        # Seeds whose peer has left. They do not keep this peer from being alone, but a new peer may start there.
        self._vacated_seeds: set[str] = set()
        self._logged_seeds: set[str] = set()
        self._failed_seeds: set[str | None] = set()
        self._seed_answered_at: dict[str, float] = {}
        saved = self._local.saved_contacts
        # Peer id -> (contact, age in shuffles).
        self._view = {contact.peer_id: (contact, 0) for contact in saved.view}
        for contact in saved.view:
            self._incompatible.observe_contact(contact)
        # In the order of their next retry.
        self._lost = list(saved.lost)
        # By address, the lost contacts that a neighbor still has in its view, and that a relay may therefore reach.
        self._indirect: dict[str | None, Contact] = {}
        self.rendezvous = saved.rendezvous
        self._seed_index = self._rng.randrange(len(self.seeds) or 1)
        self._retry_order = self._retry_lost_addresses, self._retry_seeds
        # Addresses to shuffle with once they answer.
        self._dialed: set[str | None] = set()
        self._sent_ids: list[int] = []
        self._stable_at = self._clock.now + _MIXING_ROUNDS * self._clock.period_s
        self._saved_at = -math.inf
        self._shuffle_at = self._dial_at = self._clock.now + self._rng.random() * self._clock.period_s

    @property
    def contact_count(self) -> int:
        return len(self._view)

    def has_addresses(self, *, counts_lost: bool) -> bool:
        """Return whether a contact, a seed or, with `counts_lost`, a lost address may belong to another peer."""
        if self._view or self._incompatible.list_addresses() or (self._lost and counts_lost):
            return True
        return not self._vacated_seeds.union(self._lost).issuperset(self.seeds)

    def list_contacts(self) -> list[Contact]:
        return [contact for contact, _ in self._view.values()]

    def list_candidates(self) -> list[Contact]:
        """Return the contacts, and the peers that dedicated seeds have just named."""
        return self.list_contacts() + self.referrals.list_candidates()

    def sample(self, count: int, excluded_ids: Container[int] = (), *, may_retry: bool = True) -> None:
        """Shuffle with up to `count` random contacts. Where there are too few, turn to seeds and lost addresses."""
        candidates = [contact for contact in self.list_contacts() if contact.peer_id not in excluded_ids]
        for contact in self._rng.sample(candidates, min(count, len(candidates))):
            self._shuffle_with(contact.address, contact.peer_id)
        if len(candidates) < count:
            self._sample_indirect(excluded_ids)
            self.referrals.visit_next_seed()
        if may_retry:
            self._retry_addresses(count - len(candidates))

    def advance(self) -> None:
        clock = self._clock
        if not clock.is_due(self._shuffle_at):
            return
        self._shuffle_at = clock.now + self._connections.requests.overload_factor * max(
            clock.period_s, tuning.MIN_SHUFFLE_DIAL_PERIOD_S if self._is_full else tuning.MIN_SHUFFLE_PERIOD_S
        )
        clock.schedule(self._shuffle_at)
        self._view = {peer_id: (contact, age + 1) for peer_id, (contact, age) in self._view.items()}
        may_contact = self._draw_turn()
        if may_contact and (not self._is_full or self._rng.random() < tuning.LOST_RETRY_PROBABILITY):
            self._retry_addresses(2)
        if may_contact and self._view and clock.now >= self._dial_at and not self._connections.is_congested:
            contact, _ = max(self._view.values(), key=lambda entry: entry[1])
            self._view[contact.peer_id] = (contact, 0)
            if self._connections.get_by_peer_id(contact.peer_id) is None:
                # Public peers may be few, and every other peer dials only them. A full view mixes on open connections.
                rounds = tuning.IDLE_TIMEOUT_ROUNDS * (self._connections.dials_from_punch_port or self._is_full)
                if self._is_stable:
                    rounds = _STABLE_DIAL_ROUNDS
                period_s = tuning.MIN_FULL_VIEW_DIAL_PERIOD_S if self._is_full else tuning.MIN_SHUFFLE_DIAL_PERIOD_S
                self._dial_at = clock.now + max(period_s, rounds * clock.period_s)
            self._shuffle_with(contact.address, contact.peer_id)
        elif self._connections and (not self._is_stable or self._rng.random() < _STABLE_SHUFFLE_PROBABILITY):
            connections = [each for each in self._connections if not each.is_crowded] or list(self._connections)
            self._send_shuffle(self._rng.choice(connections))
        self._save()

    def add_partner(self, connection: Connection) -> None:
        """Learn from a peer's Hello."""
        contact, address = connection.contact, connection.contact.address
        if connection.is_seed:
            self._forget_address(address)
            self.referrals.handle_connected(connection)
            return
        was_lost = address in self._lost or connection.dialed_address in self._failed_seeds
        self._failed_seeds.discard(connection.dialed_address)
        self._seed_answered_at |= {seed: self._clock.now for seed in self.seeds if seed == address}
        was_lost |= self._incompatible.unblock_address(address)
        if address is not None:
            is_known = contact.peer_id in self._view and self._view[contact.peer_id][0] == contact
            self._vacated_seeds.discard(address)
            self._lost = [each for each in self._lost if each != address]
            if not is_known:
                self._remove_address(address)
                if len(self._view) < tuning.VIEW_SIZE or contact.peer_id in self._view:
                    self._view[contact.peer_id] = (contact, 0)
                    self._save()
        if was_lost or address in self._dialed:
            self._dialed.discard(address)
            self._send_shuffle(connection, is_reconnect=was_lost)

    def handle_shuffle(self, connection: Connection, shuffle: Shuffle) -> None:
        received = [
            (self._connections.translate_loopback(contact, connection), age)
            for contact, age in shuffle.contacts[: tuning.SHUFFLE_SIZE]
        ]
        if shuffle.is_reply:
            self._connections.complete_request(connection, _SHUFFLE)
        else:
            self._send_shuffle(connection, request=shuffle, is_reconnect=shuffle.is_reconnect)
        if connection.contact.address in self._lost:
            self._lost.remove(connection.contact.address)
        self._merge(received if shuffle.is_reply and self._is_full else [(connection.contact, 0), *received])
        if shuffle.is_reconnect:
            self._retry_addresses(2)

    def remove_failed(self, address: str, *, is_incompatible: bool) -> None:
        """Move `address` to the lost addresses. If it `is_incompatible`, it is blocked instead, and not retried."""
        self._dialed.discard(address)
        self._failed_seeds.update({address} & set(self.seeds))
        outcome = self._connections.dials.get_outcome(address)
        is_isolated = not self._connections.list_all()
        if is_isolated:
            # Opening returns once no dial is under way, so the next seeds must not wait for the next shuffle.
            for seed in list(filter(self._is_untried, self.seeds))[:2]:
                self._shuffle_with(seed)
        if address in self.seeds and address not in self._logged_seeds and outcome and is_isolated:
            self._logged_seeds.add(address)
            _logger.warning("Cannot reach seed %s: %s", address, outcome.failure)
        if was_in_view := self._remove_address(address):
            self._stable_at = max(self._stable_at, self._clock.now + _STABLE_DIAL_ROUNDS * self._clock.period_s)
            if not self._connections.dials_from_punch_port:
                self._dial_at = min(self._dial_at, self._clock.now + tuning.MIN_FULL_VIEW_DIAL_PERIOD_S)
        if is_incompatible:
            self._lost = [each for each in self._lost if each != address]
        elif (self._incompatible.unblock_address(address) or was_in_view) and address not in self._lost:
            if len(self._lost) >= tuning.VIEW_SIZE:
                del self._lost[self._rng.randrange(len(self._lost))]
            self._lost.append(address)

    def remove_leaver(self, contact: Contact) -> None:
        self._view.pop(contact.peer_id, None)
        self._lost = [address for address in self._lost if address != contact.address]
        self._vacated_seeds.update(
            seed for seed in self.seeds if seed == contact.address or self._get_answerer(seed) == contact.peer_id
        )
        self._save()

    def save_rendezvous(self, address: str | None) -> None:
        self.rendezvous = address
        self._local.save_contacts(replace(self._local.saved_contacts, rendezvous=address))

    def remove_own_address(self, address: str) -> None:
        self._forget_address(address)
        self.seeds[:] = [each for each in self.seeds if each != address]

    @property
    def _is_full(self) -> bool:
        return len(self._view) > _FULL_VIEW_COUNT

    @property
    def _is_stable(self) -> bool:
        return self._is_full and self._clock.now >= self._stable_at

    def _draw_turn(self) -> bool:
        """Return whether to use the view and the lost addresses in this round. All members may have the same few."""
        member_count, address_count = self._local.member_count, max(1, len(self._view) + len(self._lost))
        if not is_crowding(member_count, address_count) or len(self._connections) < _MIN_CONNECTION_COUNT:
            return True
        return self._rng.random() * member_count < _CONTACTS_PER_ROUND * address_count

    def _is_untried(self, address: str) -> bool:
        return not (self._connections.dials.get_outcome(address) or self._connections.dials.get(address))

    def _forget_address(self, address: str | None) -> None:
        self._dialed.discard(address)
        self._remove_address(address)
        self._lost = [each for each in self._lost if each != address]

    def _remove_address(self, address: str | None) -> bool:
        count = len(self._view)
        self._view = {peer_id: entry for peer_id, entry in self._view.items() if entry[0].address != address}
        return len(self._view) < count

    def _get_answerer(self, address: str | None) -> int | None:
        outcome = self._connections.dials.get_outcome(address)
        return outcome.peer_id if outcome else None

    def _sample_indirect(self, excluded_ids: Container[int]) -> None:
        """Shuffle through relays with public peers: a new one outside `excluded_ids`, and a connected one."""
        if candidates := [each for each in self._indirect.values() if each.peer_id not in excluded_ids]:
            # `add_partner` shuffles with each lost contact that connects.
            self._connections.connect(self._indirect.pop(self._rng.choice(candidates).address))
        if tunnels := [each for each in self._connections if each.is_relayed and each.contact.address]:
            self._send_shuffle(self._rng.choice(tunnels))

    def _retry_addresses(self, count: int) -> None:
        """Retry up to `count` lost addresses and `count` seeds. Those that use up the handshake budget go last next."""
        first, second = self._retry_order
        had_budget = self._connections.has_handshake_budget
        first(count)
        if had_budget and not self._connections.has_handshake_budget:
            self._retry_order = second, first
        second(count)

    def _lacks_budget_for(self, address: str) -> bool:
        return self._connections.dials.has_failed(address) and not self._connections.has_handshake_budget

    def _retry_lost_addresses(self, count: int) -> None:
        for _ in range(min(count, len(self._lost))):
            if self._lacks_budget_for(self._lost[0]):
                return
            self._lost.append(self._lost.pop(0))
            self._shuffle_with(self._lost[-1])

    def _retry_seeds(self, count: int) -> None:
        # Every peer has the same seeds, so one with a full view retries only those that may be in a separate swarm.
        cutoff = self._clock.now - _SEED_RECHECK_ROUNDS * self._clock.period_s
        seeds = [
            seed
            for seed in self.seeds
            if (seed in self._failed_seeds or self._seed_answered_at.get(seed, -math.inf) < cutoff or not self._is_full)
            and self._get_answerer(seed) not in self._view
            and not self.referrals.is_dedicated_seed(seed)
            # The visits reach those in time.
            and not (self.referrals.has_found_swarm and self._is_untried(seed))
        ]
        dial_count = sum(self._connections.dials.get(each) is not None for each in self.seeds)
        # Dials that are under way count, if the next seed can be a further one.
        max_count = _MAX_SEED_DIAL_COUNT - dial_count * (len(self.seeds) > _MAX_SEED_DIAL_COUNT)
        for _ in range(min(count, len(seeds), max_count)):
            if self._lacks_budget_for(seed := seeds[(self._seed_index + 1) % len(seeds)]):
                return
            self._seed_index += 1
            self._shuffle_with(seed)

    def _shuffle_with(self, address: str | None, peer_id: int | None = None) -> None:
        peer_id = self._get_answerer(address) if peer_id is None else peer_id
        if peer_id is not None and (connection := self._connections.get_by_peer_id(peer_id)) is not None:
            self._send_shuffle(connection)
        elif address is not None:
            self._dialed.add(address)
            self._connections.dial(address)

    def _send_shuffle(self, connection: Connection, request: Shuffle | None = None, is_reconnect: bool = False) -> None:
        if connection.is_seed or (request is None and _SHUFFLE in connection.requests):
            return
        others = [peer_id for peer_id in self._view if peer_id != connection.contact.peer_id]
        self._sent_ids = self._rng.sample(others, min(tuning.SHUFFLE_SIZE - (request is None), len(others)))
        shuffle = Shuffle(tuple(self._view[peer_id] for peer_id in self._sent_ids), request is not None, is_reconnect)
        self._connections.send(connection, shuffle)
        if request is None:
            self._connections.requests.start(connection, _SHUFFLE)
            # The partner takes a fresh entry for this peer, so this peer gives up its entry for the partner.
            self._sent_ids.append(connection.contact.peer_id)

    def _merge(self, entries: list[tuple[Contact, int]]) -> None:
        """Add `entries` in place of those that were sent, which keeps in-degrees even."""
        local = self._local
        for contact, age in entries:
            if contact.address is None or contact.peer_id == local.peer_id or local.has_peer_left(contact.peer_id):
                continue
            self._incompatible.observe_contact(contact)
            if self._incompatible.is_blocked(contact.address):
                continue
            if contact.peer_id in self._view:
                self._view[contact.peer_id] = min(self._view[contact.peer_id], (contact, age), key=lambda each: each[1])
            # A shuffle does not restore a lost address, or small swarms would circulate dead ones forever.
            elif contact.address in self._lost:
                self._lost.insert(0, self._lost.pop(self._lost.index(contact.address)))
                self._indirect[contact.address] = contact
            # Every peer starts with the seeds, so passing their entries on would keep them in too many views.
            elif not (age and contact.address in self.seeds and self._is_full):
                while len(self._view) >= tuning.VIEW_SIZE and self._sent_ids:
                    self._view.pop(self._sent_ids.pop(), None)
                if len(self._view) < tuning.VIEW_SIZE:
                    self._view[contact.peer_id] = (contact, age)
        self._indirect = {address: each for address, each in self._indirect.items() if address in self._lost}
        # The former occupant of an address never fails to answer, so nothing else would remove it.
        occupant_ids = {each.contact.address: each.contact.peer_id for each in self._connections.list_newest()}
        self._view = {key: entry for key, entry in self._view.items() if occupant_ids.get(entry[0].address, key) == key}

    def _save(self) -> None:
        """Save a view that is filling at once. In a full one, most saved contacts stay useful for long."""
        saved = self._local.saved_contacts
        lost = [*self._lost, *self._incompatible.list_addresses()][:_MAX_SAVED_LOST_COUNT]
        view, has_same_lost = self.list_contacts(), set(lost) == set(saved.lost)
        is_recent = self._clock.now < self._saved_at + _STABLE_SAVE_ROUNDS * self._clock.period_s
        if has_same_lost and (set(view) == set(saved.view) or (is_recent and self._is_stable)):
            return
        if len(saved.view) < tuning.SHUFFLE_SIZE or self._rng.random() < 1 / 4:
            self._saved_at = self._clock.now
            self._local.save_contacts(SavedContacts(tuple(view), tuple(sorted(lost)), self.rendezvous))
