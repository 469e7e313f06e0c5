"""The search for a group to merge into. Any member may find a candidate, and only a coordinator acts on one."""

import math
from dataclasses import replace

from pushsum.base import tuning
from pushsum.base.limits import compute_backoff_s
from pushsum.ledger.shares import Contact
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.overlay.membership import Membership
from pushsum.wire.configuration import Capability, GroupConfiguration, GroupSummary, get_min_size


class MergeSearch(Component):
    def __init__(self, context: PeerContext, membership: Membership, max_size: int) -> None:
        super().__init__(context)
        self._membership = membership
        self._max_size = max_size
        self.candidate: GroupSummary | None = None
        self._started_at = self._paused_until = self._merge_at = self._sample_at = self._clock.now
        self._sample_interval_s = 0.0
        # By peer id, when this coordinator first saw a member hand over.
        self._leaving_since: dict[int, float] = {}

    def restart(self) -> None:
        """Start over, for a group that this peer has begun to coordinate."""
        self.candidate = None
        self._started_at = self._sample_at = self._clock.now
        self._sample_interval_s = 0.0

    def pause_for(self, duration_s: float) -> None:
        self._paused_until = self._clock.now + duration_s

    def discard_candidate(self) -> None:
        self.candidate = None

    def add_candidate(self, connection: Connection, summary: GroupSummary, own_size: int) -> None:
        """Keep `summary`, which arrived on `connection`, if it is the best candidate for a group of `own_size`.

        The best one gives a merged size nearest two thirds of the maximum.
        """
        clock, connections = self._clock, self._connections
        # An unreachable coordinator is a fallback for connected peers that have found no reachable one.
        has_searched = clock.now > self._started_at + connections.timeouts.base_s
        if not (summary.capability or (has_searched and connections.get_by_peer_id(summary.coordinator.peer_id))):
            return
        summary = replace(summary, coordinator=connection.resolve(summary.coordinator))
        if self.candidate is None:
            self._merge_at = clock.now + clock.poll_s
        best_size = 2 * self._max_size / 3 - own_size
        self.candidate = min(
            summary, self.candidate or summary, key=lambda each: (not each.capability, abs(each.size - best_size))
        )

    def advance(self, group: GroupConfiguration) -> Contact | None:
        """Return the coordinator into whose group `group` is to merge now, or None to keep searching."""
        if not self._clock.is_due(self._paused_until) or self._wait_for_handovers(group):
            return None
        clock, candidate = self._clock, self.candidate
        if candidate is not None:
            if self._connections.has_failed(candidate.coordinator, self._merge_at - clock.poll_s):
                self.candidate = None
            elif self._is_merge_due(group, candidate.coordinator):
                self.candidate = None
                if group.should_merge_into(candidate, self._max_size):
                    return candidate.coordinator
        self._sample_if_due(group)
        return None

    def _wait_for_handovers(self, group: GroupConfiguration) -> bool:
        """Return whether to postpone a merge of `group`, whose rebase would cost each handover another publish."""
        clock = self._clock
        leaving_ids = (each.contact.peer_id for each in group.members if each.capability is Capability.LEAVING)
        self._leaving_since = {each: self._leaving_since.get(each, clock.now) for each in leaving_ids}
        can_take_weight = (
            group.is_current and group.summary.capability > Capability.LEAVING and not group.has_insufficient_weight
        )
        deadline = max(self._leaving_since.values(), default=-math.inf) + tuning.HANDOVER_ROUNDS * clock.period_s
        return can_take_weight and not clock.is_due(deadline)

    def _is_merge_due(self, group: GroupConfiguration, coordinator: Contact) -> bool:
        """Return whether no better candidate is expected, and `coordinator` is alive or `group` has one member.

        A group that is mixing must not break up for a coordinator that has failed since it was heard of.
        """
        if self._membership.is_sampling and not self._clock.is_due(self._merge_at):
            return False
        if len(group.members) == 1:
            return True
        connection = self._connections.connect(coordinator)
        return connection is not None and self._connections.confirm_alive(connection)

    def _sample_if_due(self, group: GroupConfiguration) -> None:
        clock = self._clock
        is_small = len(group.members) < max(2, get_min_size(self._max_size))
        # The interval doubles, and regular shuffles take over: a small swarm has only one small group.
        if (is_small or group.has_insufficient_weight) and clock.is_due(self._sample_at):
            max_s = clock.period_s if len(group.members) == 1 and not self._connections else math.inf
            self._sample_interval_s = max(clock.poll_s, compute_backoff_s(self._sample_interval_s, 1, max_s))
            self._sample_at = clock.now + self._sample_interval_s
            clock.schedule(self._sample_at)
            self._membership.sample(tuning.SAMPLE_COUNT, group.by_peer_id)
