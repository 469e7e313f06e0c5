"""Which group this peer is in: it follows one coordinator, or is one.

A peer starts as a group of one. A small group merges by sending its members to another group's coordinator. When a
coordinator fails, its members turn to the next in a fixed order. A peer that finds no coordinator starts over alone.
"""

import math
import random
from collections.abc import Callable
from dataclasses import replace

from pushsum.base import tuning
from pushsum.ledger.shares import Contact
from pushsum.mixing.coordinator.coordinator import Coordinator
from pushsum.mixing.coordinator.weight_sender import WeightSender
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connection, Connections
from pushsum.overlay.membership import Membership
from pushsum.overlay.writer import StateWriter
from pushsum.wire.configuration import Capability, GroupConfiguration, GroupSummary, Member, get_min_size
from pushsum.wire.messages import CoordinatorReport, LeaveGroup, MemberReport, Redirect

_REPORT = "report"


class Formation:
    configuration: GroupConfiguration

    def __init__(
        self,
        writer: StateWriter,
        clock: Clock,
        connections: Connections,
        membership: Membership,
        weight_sender: WeightSender,
        rng: random.Random,
        max_size: int,
        describe_self: Callable[[], Member],
    ) -> None:
        self._writer = writer
        self._clock = clock
        self._connections = connections
        self._membership = membership
        self._weight_sender = weight_sender
        self._rng = rng
        self._max_size = max_size
        self._describe_self = describe_self
        # This peer's own coordinator role, or the peer that it reports to.
        self._leader: Coordinator | Contact | None = None
        self._answered_at = self._report_at = self._sample_at = self._merge_at = clock.now
        self._followed_at = self._coordinated_at = self._backoff_until = clock.now
        self._sample_interval_s = 0.0
        self._reported: tuple[Member, int] | None = None
        self._leader_digest: int | None = None
        # Since when the configuration's coordinator has been known to have failed.
        self._failover_at: float | None = None
        self._merge_candidate: GroupSummary | None = None
        self.may_merge = True
        # By peer id, when this coordinator first saw a member hand over.
        self._leaving_since: dict[int, float] = {}
        self._is_behind = False
        self.restart()

    @property
    def is_settled(self) -> bool:
        """Whether the configuration comes from the coordinator that this peer follows now."""
        return not isinstance(self._leader, Contact) or self._leader.peer_id == self.configuration.coordinator.peer_id

    def observe_backlog(self, round_count: float) -> None:
        """A member whose link is slower than its owners publish stays alone until it has caught up."""
        was_behind, self._is_behind = self._is_behind, round_count > tuning.MAX_BACKLOG_ROUNDS * (not self._is_behind)
        if self._is_behind and not was_behind:
            self.restart()

    def restart(self) -> None:
        """Become a group of one."""
        self._coordinate([], [None] * self._writer.state.stripe_count)

    def observe_group(self, connection: Connection, summary: GroupSummary, *, is_direct: bool = False) -> None:
        """Remember the best group to merge into: the one that gives a size nearest two thirds of the maximum."""
        if not self.configuration.should_merge_into(summary, self._max_size):
            if isinstance(self._leader, Coordinator) and is_direct:
                self._leader.shed_members(replace(summary, coordinator=connection.resolve(summary.coordinator)))
            return
        # An unreachable coordinator is a fallback for connected peers that have found no reachable one.
        has_searched = self._clock.now > self._coordinated_at + self._connections.timeouts.base_s
        if not (summary.capability or (has_searched and self._connections.get_by_peer_id(summary.coordinator.peer_id))):
            return
        summary = replace(summary, coordinator=connection.resolve(summary.coordinator))
        if self._merge_candidate is None:
            self._merge_at = self._clock.now + 2 * self._clock.retry_s
        room = 2 * self._max_size / 3 - len(self.configuration.members)
        self._merge_candidate = min(
            summary, self._merge_candidate or summary, key=lambda each: (not each.capability, abs(each.size - room))
        )

    def remove_member(self, peer_id: int) -> None:
        if isinstance(self._leader, Coordinator):
            self._leader.remove_member(peer_id)

    def advance(self, unreachable_owner_ids: tuple[int, ...]) -> None:
        if isinstance(self._leader, Contact):
            self._advance_member(self._leader, unreachable_owner_ids)
        if isinstance(self._leader, Coordinator):
            self.configuration = self._leader.advance(self._describe_self())
            if self.configuration.coordinator.peer_id != self._own_id:
                self._follow(self.configuration.coordinator)
            elif self.may_merge and not self._is_behind and self._clock.is_due(self._backoff_until):
                self._seek_merge()

    def handle_member_report(self, connection: Connection, report: MemberReport) -> None:
        if isinstance(self._leader, Coordinator) and self.may_merge and not self._is_behind:
            self._leader.handle_report(connection, report)
            if report.merge_candidate is not None:
                self.observe_group(connection, report.merge_candidate)
            return
        # A fellow member may know sooner than this peer that it is to coordinate, after a split or a failure.
        may_be_early = self.is_settled and connection.contact.peer_id in self.configuration.by_peer_id
        leader = self._leader if isinstance(self._leader, Contact) and not may_be_early else None
        self._connections.send(connection, Redirect(leader))

    def handle_coordinator_report(self, connection: Connection, report: CoordinatorReport) -> None:
        self._connections.complete_request(connection, _REPORT)
        if not self._is_leader(connection):
            return
        self._answered_at, self._leader_digest, self._failover_at = self._clock.now, report.estimate_digest, None
        old = self.configuration
        new = report.configuration if report.delta is None else report.delta.apply_to(old)
        if new is None or (new.group_id == old.group_id and new.version <= old.version):
            return
        own = new.by_peer_id.get(self._own_id)
        if own is None or own.contact.incarnation != self._writer.state.ledger.head.incarnation:
            return
        members = [replace(each, contact=connection.resolve(each.contact)) for each in new.members]
        self.configuration = replace(new, members=tuple(members))
        if new.coordinator.peer_id == self._own_id:
            self._coordinate(members[1:], list(new.owner_ids))
        elif new.coordinator.peer_id != connection.contact.peer_id:
            self._follow(new.coordinator)

    def handle_redirect(self, connection: Connection, redirect: Redirect) -> None:
        duration_s = self._connections.complete_request(connection, _REPORT) or 0.0
        if not self._is_leader(connection):
            return
        # The time that the request spent behind a payload does not count.
        self._answered_at += max(0.0, duration_s - self._connections.timeouts.unqueued_reply_s)
        # After a split, this peer may have got the configuration long before the coordinator that it names.
        is_early = (
            self._leader_digest is None
            and connection.contact.peer_id == self.configuration.coordinator.peer_id
            and self._clock.now < self._answered_at + self._connections.timeouts.failure_s
        )
        if redirect.coordinator is None or is_early:
            self._report_at = self._clock.now + 2 * self._clock.retry_s
        elif redirect.coordinator.peer_id == self._own_id:
            # Two groups have merged into each other. Without a random pause, they could keep doing so.
            self._backoff_until = self._clock.now + self._rng.random() * self._connections.timeouts.base_s
            self._take_over()
        else:
            # The time left does not start again, so a cycle of redirects ends.
            answered_at = self._answered_at
            self._follow(connection.resolve(redirect.coordinator))
            self._answered_at, self._report_at = answered_at, self._clock.now + self._clock.retry_s / 4

    @property
    def _own_id(self) -> int:
        return self._writer.state.ledger.peer_id

    def _is_leader(self, connection: Connection) -> bool:
        return isinstance(self._leader, Contact) and self._leader.peer_id == connection.contact.peer_id

    def _leave_group(self) -> None:
        """Tell the previous coordinator, so that two groups do not count this peer's weight until a timeout."""
        if isinstance(self._leader, Contact) and (connection := self._connections.get_by_peer_id(self._leader.peer_id)):
            self._connections.send(connection, LeaveGroup())

    def _follow(self, contact: Contact) -> None:
        self._leave_group()
        self._leader, self._leader_digest, self._merge_candidate = contact, None, None
        self._followed_at = self._answered_at = self._report_at = self._clock.now
        self._clock.schedule(self._clock.now)

    def _coordinate(self, others: list[Member], owner_ids: list[int | None]) -> None:
        self._leave_group()
        self._leader = Coordinator(
            self._writer,
            self._clock,
            self._connections,
            self._weight_sender,
            self._rng,
            self._max_size,
            others,
            owner_ids,
        )
        self._failover_at = self._merge_candidate = None
        self._coordinated_at = self._clock.now
        self._sample_at, self._sample_interval_s = self._clock.now, 0.0
        self.configuration = self._leader.advance(self._describe_self())
        self._clock.schedule(self._clock.now)

    def _take_over(self) -> None:
        since = math.inf if self._failover_at is None else self._failover_at
        others = [
            each
            for each in self.configuration.members
            if each.contact.peer_id != self._own_id and not self._connections.has_failed(each.contact, since)
        ]
        self._coordinate(others, list(self.configuration.owner_ids))

    def _advance_member(self, leader: Contact, unreachable_owner_ids: tuple[int, ...]) -> None:
        clock, connections = self._clock, self._connections
        if connections.has_failed(leader, max(self._answered_at, self._followed_at)):
            self._fail_over(leader)
            return
        connection = connections.connect(leader)
        # An open request has its own deadline, which a payload extends.
        is_request_open = connection is not None and _REPORT in connection.requests
        if not is_request_open and clock.is_due(self._answered_at + connections.timeouts.coordinator_silence_s):
            self.restart()
        elif connection is not None:
            self._send_excess_weight(leader)
            if not is_request_open:
                self._report_if_due(connection, unreachable_owner_ids)

    def _report_if_due(self, connection: Connection, unreachable_owner_ids: tuple[int, ...]) -> None:
        clock, configuration, own = self._clock, self.configuration, self._describe_self()
        has_news = self._leader_digest is not None and self._reported != (own, configuration.group_id)
        is_balanced = own.weight == configuration.by_peer_id[self._own_id].target_weight
        # A heartbeat goes early if it can share a write with other messages to the coordinator.
        is_heartbeat = is_balanced and self._leader_digest is not None and self._answered_at < clock.now
        slack_s = tuning.TIMER_SLACK_S if is_heartbeat and connection.used_at == clock.now else 0.0
        if not has_news and not clock.is_due(self._report_at - slack_s, slack_s):
            return
        self._reported = own, configuration.group_id
        # Weight moves soonest if the two digests are compared often.
        self._report_at = clock.now + (
            self._connections.timeouts.report_interval_s if is_balanced else 2 * clock.retry_s
        )
        clock.schedule(self._report_at)
        outflow = self._writer.state.ledger.compute_outflow(connection.contact.incarnation)
        report = MemberReport(
            configuration.group_id,
            configuration.version,
            replace(own, weight=own.weight + outflow),
            self._weight_sender.compute_digest(),
            unreachable_owner_ids,
            self._merge_candidate,
            self._writer.sequence,
            clock.swarm_time,
        )
        self._merge_candidate = None
        self._connections.send_request(connection, report, _REPORT)

    def _send_excess_weight(self, leader: Contact) -> None:
        coordinator, own = self.configuration.members[0], self.configuration.by_peer_id[self._own_id]
        # A member that hands over knows its next target, and need not wait for the configuration that has it.
        is_releasing = coordinator.capability > Capability.LEAVING and not self._describe_self().joined_weight
        excess = min(own.weight, self._writer.state.holding.weight) - (0 if is_releasing else own.target_weight)
        if excess > 0 and self._leader_digest is not None and coordinator.contact.peer_id == leader.peer_id:
            self._weight_sender.send_weight(coordinator, excess, self._leader_digest)

    def _fail_over(self, failed: Contact) -> None:
        connections = self._connections
        coordinator, *others = self.configuration.members
        others.sort(key=lambda each: (not each.is_synced, -each.capability, each.contact.peer_id))
        candidates = [each.contact for each in (coordinator, *others) if each.capability]
        if self._failover_at is None:
            self._failover_at = self._answered_at
            # All candidates are tried at once, since a partition may have taken most of them.
            for contact in candidates if failed.peer_id == coordinator.contact.peer_id else ():
                if connections.is_congested:
                    break
                if contact.peer_id != self._own_id and (connection := connections.connect(contact)) is not None:
                    connections.ping(connection)
        since = self._failover_at
        successor = next((each for each in candidates if not connections.has_failed(each, since)), None)
        if successor is None or self._clock.now > since + connections.timeouts.failover_s:
            self.restart()
        elif successor.peer_id == self._own_id:
            self._take_over()
        else:
            self._follow(successor)

    def _confirm_alive(self, coordinator: Contact) -> bool:
        """A group that is mixing must not break up for a coordinator that has failed since it was heard of."""
        if len(self.configuration.members) == 1:
            return True
        connection = self._connections.connect(coordinator)
        return connection is not None and self._connections.confirm_alive(connection)

    def _wait_for_handovers(self) -> bool:
        """Return whether to postpone a merge, whose rebase would cost each handover another publish."""
        clock, group = self._clock, self.configuration
        leaving_ids = (each.contact.peer_id for each in group.members if each.capability is Capability.LEAVING)
        self._leaving_since = {each: self._leaving_since.get(each, clock.now) for each in leaving_ids}
        can_take_weight = (
            group.is_current and group.summary.capability > Capability.LEAVING and not group.has_insufficient_weight
        )
        deadline = max(self._leaving_since.values(), default=-math.inf) + tuning.HANDOVER_ROUNDS * clock.period_s
        return can_take_weight and not clock.is_due(deadline)

    def _seek_merge(self) -> None:
        if self._wait_for_handovers():
            return
        clock, configuration, candidate = self._clock, self.configuration, self._merge_candidate
        if candidate is not None and self._connections.has_failed(
            candidate.coordinator, self._merge_at - 2 * clock.retry_s
        ):
            candidate = self._merge_candidate = None
        is_due = candidate is not None and (not self._membership.is_sampling or clock.is_due(self._merge_at))
        if candidate is not None and is_due and self._confirm_alive(candidate.coordinator):
            self._merge_candidate = None
            if configuration.should_merge_into(candidate, self._max_size):
                for member in configuration.members:
                    if (connection := self._connections.get_by_peer_id(member.contact.peer_id)) is not None:
                        self._connections.send(connection, Redirect(candidate.coordinator))
                self._follow(candidate.coordinator)
                return
        is_small = len(configuration.members) < max(2, get_min_size(self._max_size))
        # The interval doubles, and regular shuffles take over: a small swarm has only one small group.
        if (is_small or configuration.has_insufficient_weight) and clock.is_due(self._sample_at):
            self._sample_interval_s = max(2 * self._sample_interval_s, 2 * clock.retry_s)
            if len(configuration.members) == 1 and not self._connections:
                self._sample_interval_s = min(self._sample_interval_s, clock.period_s)
            self._sample_at = clock.now + self._sample_interval_s
            clock.schedule(self._sample_at)
            self._membership.sample(tuning.SAMPLE_COUNT, configuration.by_peer_id)
