"""Moving weight inside a group. Between identical estimates it needs no payload, so a sender waits for that."""

import xxhash

from pushsum.base import tuning
from pushsum.ledger.shares import WeightShare
from pushsum.overlay.context import Component, PeerContext
from pushsum.transfer.transfers import Transfers
from pushsum.wire.configuration import Member


class WeightSender(Component):
    def __init__(self, context: PeerContext, transfers: Transfers) -> None:
        super().__init__(context)
        self._transfers = transfers
        # Receiver's peer id -> when this peer first and last wanted to send.
        self._waits: dict[int, tuple[float, float]] = {}

    def compute_digest(self) -> int:
        """Return a hash of the whole estimate."""
        return xxhash.xxh3_64_intdigest(repr(self._list_digests()).encode())

    def is_in_transit(self, receiver: Member) -> bool:
        """Return whether `receiver` has yet to acknowledge weight from this peer."""
        ledger = self._state.ledger
        account = ledger.accounts.get((ledger.head.incarnation, receiver.contact.incarnation))
        return account is not None and account.unacknowledged != 0

    def send_weight(self, receiver: Member, weight: int, receiver_digest: int) -> bool:
        """Commit `weight` units to `receiver`, whose estimate has `receiver_digest`. Return False to wait instead."""
        clock, contact = self._clock, receiver.contact
        connection = self._connections.get_by_contact(contact)
        if connection is None:
            return False
        if receiver_digest != self.compute_digest():
            self._waits = {key: wait for key, wait in self._waits.items() if wait[1] > clock.now - clock.period_s}
            started_at, _ = self._waits.get(contact.peer_id, (clock.now, clock.now))
            self._waits[contact.peer_id] = started_at, clock.now
            if not receiver.is_synced or not clock.is_due(started_at + tuning.MAX_SYNC_WAIT_ROUNDS * clock.period_s):
                return False
        if not self._connections.confirm_alive(connection):
            return False
        self._waits.pop(contact.peer_id, None)
        self._transfers.commit(contact, WeightShare(weight, self._list_digests(), {}))
        clock.schedule(clock.now)
        return True

    def _list_digests(self) -> tuple[int, ...]:
        return tuple(map(self._state.holding.get_digest, self._state.stripes))
