"""Paces an owner's publishes to the links of its group.

A skipped publish costs no bytes later: the sum keeps its change, and the next publish has both. Publishes that queue on
a link are each sent in full, and the uploads, syncs and configurations on that link wait behind them.
"""

from pushsum.base import tuning
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.wire.configuration import Capability


class PublishPacer(MixingComponent):
    def __init__(self, context: MixingContext) -> None:
        super().__init__(context)
        # The rounds that an overloaded owner has yet to skip, and the rounds skipped since the last publish.
        self._pause_rounds = 0.0
        self._skipped_rounds = 0

    def acquire_slot(self, *, expects_updates: bool) -> bool:
        """Return whether to publish in this round. Call it once in each round in which the gate allows a publish.

        `expects_updates` says whether any group has just received an update.
        """
        share_counts = [
            self._transfers.count_unacknowledged(each.contact)
            for each in self._group.configuration.members
            if each is not self._group.own_member
        ]
        is_skipped = self._skip_for_own_link(share_counts)
        is_skipped |= self._may_wait_for_members(expects_updates) and (
            any(share_counts) or self._has_payload_in_transit()
        )
        self._skipped_rounds = self._skipped_rounds + 1 if is_skipped else 0
        return not is_skipped

    @property
    def _staleness_limit_rounds(self) -> float:
        return self._clock.staleness_limit_s / self._clock.period_s

    def _skip_for_own_link(self, share_counts: list[int]) -> bool:
        """Return whether this peer's own link is full, or has just been. Most members then lag.

        `share_counts` has the number of unacknowledged shares of each other member.
        """
        is_overloaded = self._group.configuration.members_per_owner >= tuning.OVERLOAD_MEMBER_COUNT
        max_count = 0 if is_overloaded else len(self._group.owned_stripes)
        if 2 * sum(count > max_count for count in share_counts) > len(share_counts):
            max_rounds = int(tuning.MAX_PUBLISH_PAUSE_FRACTION * self._staleness_limit_rounds)
            self._pause_rounds = min(self._pause_rounds + tuning.PUBLISH_PAUSE_ROUNDS * is_overloaded, max_rounds)
            return True
        is_paused, self._pause_rounds = self._pause_rounds > 0, max(0, self._pause_rounds - 1)
        return is_paused

    def _has_payload_in_transit(self) -> bool:
        """Return whether the last event on a connection to a member was recent progress of a large message."""
        cutoff = self._clock.now - self._connections.timeouts.recent_progress_s
        connections = filter(None, map(self._connections.get_by_peer_id, self._group.configuration.by_peer_id))
        return any(each.progressed_at >= max(each.heard_at, cutoff) for each in connections)

    def _may_wait_for_members(self, expects_updates: bool) -> bool:
        """Return whether the publish may wait until the links to all members are idle.

        Convergence ends with the slowest member anyway. A handover does not, nor do the updates of a fast group, which
        therefore keeps its pace if it `expects_updates`.
        """
        is_fast = self._group.own_member.capability is not Capability.SLOW
        if self._group.configuration.has_handover or (is_fast and expects_updates):
            return False
        return self._skipped_rounds < int(tuning.MAX_MEMBER_WAIT_FRACTION * self._staleness_limit_rounds)
