"""Delivers the shares that a recovery has counted, although their sender's disk may be lost by the owner's return.

    sender -- OutboxCopy --> a member of the absent owner -- OutboxCopy --> the owner, whenever it returns

A recovered sum includes the shares that the owner has not acknowledged. If it had not read one, the refunds of the
members' compensations remove that mass again, so the share itself must arrive. The channel's cursor admits each share
once, from the original or from the copy. Only the owner can decrypt the copy.
"""

from dataclasses import replace

from pushsum.base import tuning
from pushsum.base.limits import BoundedDict
from pushsum.ledger.channels import Channel
from pushsum.ledger.outbox_copies import unseal_copy
from pushsum.ledger.shares import OutboxCopy
from pushsum.overlay.context import Component, PeerContext
from pushsum.transfer.share_receiver import Arrival, Origin


class CopiedShares(Component):
    def __init__(self, context: PeerContext) -> None:
        super().__init__(context)
        self._first_arrival_times = BoundedDict[Channel, float](tuning.VIEW_SIZE**2)

    def open_copy(self, origin: Origin, copy: OutboxCopy) -> Arrival | None:
        """Return the shares of `copy`, which has come from `origin`, or None if this disk has no inbox for them."""
        if (inbox := self._state.ledger.inboxes.get(copy.channel.receiver)) is None:
            return None
        # They are older than `copy`, by an unknown time.
        origin = replace(origin, is_direct=False, channel=copy.channel, is_stale=True)
        return Arrival(origin, copy.first_number, tuple(unseal_copy(copy, inbox.key).shares))

    def must_wait_for_sender(self, copy: OutboxCopy) -> bool:
        """Dial the sender of `copy`, and return whether it may yet deliver. An upload returns to its deliverer."""
        arrived_at = self._first_arrival_times.get(copy.channel, self._clock.now)
        self._first_arrival_times.put(copy.channel, arrived_at)
        if self._clock.now >= arrived_at + self._connections.timeouts.owner_unreachable_s:
            return False
        self._connections.connect(copy.sender)
        return not self._connections.has_failed(copy.sender, arrived_at)
