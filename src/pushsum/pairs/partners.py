"""Draws a fresh random partner for each exchange.

The candidates are neighbors, owners, the overlay's contacts, and a small view. Both ends of an invitation add each
other and each other's last partners to that view, so it wanders over the whole swarm. No result depends on it.
"""

from collections.abc import Callable, Container, Sequence

from pushsum.base.contacts import Contact
from pushsum.base.limits import BoundedDict
from pushsum.roster.context import Context
from pushsum.roster.neighbors import Neighbors
from pushsum.roster.owners import OwnerTracker
from pushsum.wire.messages.collections import Capability
from pushsum.wire.messages.pairs import MAX_SAMPLE_COUNT

_MAX_VIEW_SIZE = 32
_MAX_AVOIDED_COUNT = 256
# A peer that has refused an invitation, or has not answered it, is drawn again after this long.
_AVOIDED_ROUNDS = 2
# A relay's link carries both halves twice, so only this fraction of the draws has the peers that need one.
_RELAYED_PROBABILITY = 0.05


class Partners:
    def __init__(
        self,
        context: Context,
        neighbors: Neighbors,
        list_contacts: Callable[[], Sequence[Contact]],
        trackers: Sequence[OwnerTracker],
    ) -> None:
        self._context = context
        self._neighbors = neighbors
        self._list_contacts = list_contacts
        self._trackers = trackers
        self._view = BoundedDict[int, Contact](_MAX_VIEW_SIZE)
        self._recent = BoundedDict[int, Contact](MAX_SAMPLE_COUNT)
        # By peer id, the time until which it is not drawn.
        self._avoided = BoundedDict[int, float](_MAX_AVOIDED_COUNT)
        self._last_id = context.state.peer_id

    def list_samples(self) -> tuple[Contact, ...]:
        """Return the last peers that have sent or accepted an invitation. One suffices if a view holds all."""
        samples = tuple(self._recent.values())
        return samples if self._context.state.join_totals.member_count > _MAX_VIEW_SIZE else samples[-1:]

    def record_answer(self, contact: Contact, samples: Sequence[Contact]) -> None:
        context = self._context
        self._avoided.pop(contact.peer_id, None)
        self._recent.put(contact.peer_id, contact := context.resolve_contact(contact, contact.peer_id))
        for each in (contact, *samples):
            self._view.put(each.peer_id, context.resolve_contact(each, contact.peer_id))

    def record_partner(self, peer_id: int) -> None:
        self._last_id = peer_id

    def record_failure(self, peer_id: int) -> None:
        clock = self._context.clock
        self._view.pop(peer_id, None)
        self._recent.pop(peer_id, None)
        self._avoided.put(peer_id, clock.now + _AVOIDED_ROUNDS * clock.period_s)

    def draw_partner(self, busy_ids: Container[int]) -> Contact | None:
        """Return a random candidate outside `busy_ids`. It is the last partner only if there is no other."""
        context, now = self._context, self._context.clock.now
        candidates = {
            each.peer_id: each
            for each in self._list_candidates()
            if each.peer_id not in busy_ids and self._avoided.get(each.peer_id, now) <= now
        }
        candidates.pop(context.state.peer_id, None)
        if context.rng.random() > _RELAYED_PROBABILITY:
            relayed_ids = {each.contact.peer_id for each in context.connections if each.is_relayed}
            candidates = {key: each for key, each in candidates.items() if key not in relayed_ids} or candidates
        if len(candidates) > 1:
            candidates.pop(self._last_id, None)
        return context.rng.choice(list(candidates.values())) if candidates else None

    def _list_candidates(self) -> list[Contact]:
        """Neighbors and owners join groups whose views have only each other, also if a slow peer lies between them."""
        context, linked = self._context, self._neighbors.linked
        owners = [each.route.heartbeat.owner for each in self._trackers if each.route is not None]
        if not context.connections.has_handshake_budget:
            return [each.contact for each in context.connections]
        if len(self._view) < _MAX_VIEW_SIZE:
            return [*owners, *self._list_contacts(), *self._view.values(), *(each.contact for each in linked)]
        fast = [each.contact for each in linked if each.capability is not Capability.SLOW]
        has_owners = context.rng.random() * context.state.join_totals.member_count < _MAX_VIEW_SIZE / 2
        return [*(owners if has_owners else ()), *self._view.values(), *context.rng.sample(fast, min(1, len(fast)))]
