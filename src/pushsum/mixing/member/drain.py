"""A member's part of a handover: it flushes its updates, and then releases its stripes and its weight to the group."""

import enum

from pushsum.base import tuning
from pushsum.mixing.member.replica import Replica
from pushsum.mixing.member.upload import Uploader
from pushsum.overlay.context import Component, PeerContext
from pushsum.transfer.transfers import Transfers
from pushsum.wire.configuration import GroupConfiguration, Member


class _Stage(enum.Enum):
    IDLE = enum.auto()
    FLUSHING = enum.auto()
    RELEASING = enum.auto()


class Drain(Component):
    def __init__(self, context: PeerContext, transfers: Transfers) -> None:
        super().__init__(context)
        self._transfers = transfers
        self._stage = _Stage.IDLE
        self._weight_deadline = self._clock.now

    @property
    def is_leaving(self) -> bool:
        return self._stage is not _Stage.IDLE

    @property
    def is_releasing(self) -> bool:
        return self._stage is _Stage.RELEASING

    def start(self) -> None:
        self._stage = _Stage.FLUSHING
        self._weight_deadline = self._clock.now + self._connections.timeouts.handover_weight_s
        self._clock.schedule(self._clock.now)

    def cancel(self) -> None:
        self._stage = _Stage.IDLE

    def finish_flush(
        self, group: GroupConfiguration, *, is_flushed: bool, is_waiting_for_weight: bool, has_unsettled_updates: bool
    ) -> str | None:
        """Start the release if it has become possible. Return what the flush is waiting for, or None."""
        if self.is_releasing:
            return None
        if len(group.members) == 1:
            return "no reachable peer has taken the mass"
        if is_waiting_for_weight:
            # Updates for which no weight comes stay pending, on this disk or on the successor's.
            if has_unsettled_updates and not self._clock.is_due(self._weight_deadline):
                return "its group has too little weight to take its updates"
        elif not is_flushed or self._transfers.is_delivering_upload:
            return "its updates are not published yet"
        if self._state.ledger.peer_id in group.stripes_by_owner and not self._can_release_stripes():
            return "its group is waiting for its publish"
        self._stage = _Stage.RELEASING
        self._clock.schedule(self._clock.now)
        return None

    def finish_release(
        self, group: GroupConfiguration, uploader: Uploader, replica: Replica, *, is_waiting_for_weight: bool
    ) -> str | None:
        """Return what the release is waiting for, or None once `group` no longer counts on this peer."""
        holding, own = self._state.holding, group.by_peer_id[self._state.ledger.peer_id]
        if holding.weight < 0:
            return "the peer has a debt to pay"
        if holding.weight or own.weight or own.joined_weight or not self.list_staying_members(group):
            return "no reachable peer has taken the mass"
        is_owner = own.contact.peer_id in group.stripes_by_owner
        if (holding.sums and not is_owner) or not replica.confirm_uncounted():
            return "an owner of its group has not answered"
        # Once this peer has withdrawn, nothing tells the owners that their sums lack its correction.
        is_delivering = uploader.has_heavy_correction and self._transfers.is_delivering
        if (is_delivering or not uploader.is_idle) and not is_waiting_for_weight:
            return "an owner of its group has not taken its pending mass"
        return None

    def list_staying_members(self, group: GroupConfiguration) -> list[Member]:
        own_id = self._state.ledger.peer_id
        return [each for each in group.members if each.joined_weight and each.contact.peer_id != own_id]

    def _can_release_stripes(self) -> bool:
        """Return whether the last publish has arrived, and a new owner has the time to take over before the next."""
        clock = self._clock
        if clock.now >= clock.get_time(clock.swarm_round + tuning.GOSSIP_START_PHASE):
            return False
        return not self._transfers.is_delivering or clock.is_due(
            clock.get_time(clock.swarm_round + tuning.DRAIN_DELIVERY_PHASE)
        )
