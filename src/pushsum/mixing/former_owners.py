"""The owners that this peer has recently left. Until each has been heard from, it may hold shares for this peer."""

import math
from collections.abc import Iterable

from pushsum.base import tuning
from pushsum.ledger.shares import Contact
from pushsum.mixing.context import MixingComponent, MixingContext


class FormerOwners(MixingComponent):
    def __init__(self, context: MixingContext) -> None:
        super().__init__(context)
        self._max_wait_s = tuning.MAX_WITHHOLDING_ROUNDS * self._clock.period_s
        self._left_at: dict[Contact, float] = {}
        self.add_owners(each.contact for each in self._state.counted if each.is_sender)

    @property
    def deadline(self) -> float:
        """The time at which the last of them expires."""
        return max(self._left_at.values(), default=-math.inf) + self._max_wait_s

    def add_owners(self, contacts: Iterable[Contact]) -> None:
        self._drop_expired()
        own_id = self._state.ledger.peer_id
        self._left_at.update((contact, self._clock.now) for contact in contacts if contact.peer_id != own_id)

    def confirm_settled(self) -> bool:
        """Return whether all have had the time to drop this peer and to deliver, and otherwise contact them."""
        self._drop_expired()
        for contact, left_at in list(self._left_at.items()):
            if (connection := self._connections.connect(contact)) is None:
                continue
            settled_at = max(left_at, connection.opened_at) + self._connections.timeouts.member_drop_s
            if self._clock.is_due(settled_at) and self._connections.confirm_alive(connection):
                del self._left_at[contact]
        return not self._left_at

    def _drop_expired(self) -> None:
        cutoff = self._clock.now - self._max_wait_s
        self._left_at = {contact: time for contact, time in self._left_at.items() if time > cutoff}
