"""Passes the metrics of a stopping peer to a peer that keeps running. A peer that is also stopping refuses them."""

from pushsum.fleet.metrics_history import list_metrics_neighbors
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.overlay.membership import Membership

HANDOVER_TIMEOUT_S = 2.0
_MAX_DIAL_COUNT = 8


class ReceiverSearch(Component):
    """One handover's search for a receiver, which ends at `deadline`."""

    def __init__(self, context: PeerContext, membership: Membership, *, is_dormant: bool = False) -> None:
        super().__init__(context)
        self._membership = membership
        self.deadline = self._clock.now + HANDOVER_TIMEOUT_S
        self._asked_ids = {self._state.ledger.peer_id}
        self._has_dialed = False
        self.is_dormant = is_dormant

    def choose_receiver(self, *, may_dial: bool) -> Connection | None:
        """Return a connection that no earlier call has returned. If there is none and `may_dial`, dial once."""
        neighbors = [
            each for each in list_metrics_neighbors(self._connections) if each.contact.peer_id not in self._asked_ids
        ]
        if neighbors:
            connection = max(neighbors, key=lambda each: each.heard_at)
            self._asked_ids.add(connection.contact.peer_id)
            return connection
        # A peer that had no neighbor to ask is offline, and its dials would only delay the stop.
        if may_dial and not self._has_dialed and (self.is_dormant or len(self._asked_ids) > 1):
            self._has_dialed = True
            contacts = [each for each in self._membership.list_contacts() if each.peer_id not in self._asked_ids]
            for contact in self._rng.sample(contacts, min(len(contacts), _MAX_DIAL_COUNT)):
                self._connections.connect(contact)
        return None

    @property
    def is_dialing(self) -> bool:
        return self._has_dialed and self._connections.is_dialing
