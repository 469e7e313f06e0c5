"""Which group this peer is in. It turns messages and timeouts into the events of `role.py`, and acts on each.

A method that can make this peer a coordinator takes `own`, the peer's present status, for the new configuration.
"""

import math
from collections.abc import Sequence
from dataclasses import replace

from pushsum.base import tuning
from pushsum.ledger.shares import Contact
from pushsum.mixing.coordinator.coordinator import Coordinator, OwnStatus
from pushsum.mixing.coordinator.follower import REPORT_REQUEST, Follower
from pushsum.mixing.coordinator.merge_search import MergeSearch
from pushsum.mixing.coordinator.role import ROLE_TRANSITIONS, Role, RoleEvent
from pushsum.mixing.coordinator.weight_sender import WeightSender
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.overlay.membership import Membership
from pushsum.wire.configuration import GroupConfiguration, GroupSummary, Member
from pushsum.wire.messages import CoordinatorReport, MemberReport, Redirect


class Formation(Component):
    configuration: GroupConfiguration

    def __init__(
        self, context: PeerContext, membership: Membership, weight_sender: WeightSender, max_size: int, own: OwnStatus
    ) -> None:
        super().__init__(context)
        self._weight_sender = weight_sender
        self._max_size = max_size
        self._search = MergeSearch(context, membership, max_size)
        self.role = Role.COORDINATOR
        # The state of the role: a `Follower` in JOINING, MEMBER and FAILING_OVER, and a `Coordinator` in the others.
        self._role_state: Coordinator | Follower | None = None
        # In FAILING_OVER, when the first failed coordinator last answered.
        self._failover_at = self._clock.now
        # The members for which this peer's former group lacked weight, and until when they may follow it.
        self._awaited_ids: set[int] = set()
        self._awaited_until = -math.inf
        self._start_group(own)

    @property
    def is_settled(self) -> bool:
        """Whether the configuration comes from the coordinator that this peer follows now."""
        state = self._role_state
        return not isinstance(state, Follower) or state.coordinator.peer_id == self.configuration.coordinator.peer_id

    @property
    def is_withdrawn(self) -> bool:
        return self.role is Role.WITHDRAWN

    def withdraw(self, own: OwnStatus) -> None:
        """Become a group of one for good."""
        self._apply_event(RoleEvent.WITHDREW)
        self._start_group(own)

    def restart_group(self, own: OwnStatus, joiners: Sequence[Member] = ()) -> None:
        """As a coordinator, start a group with `joiners`. The members join it again, and fetch this peer's estimate."""
        self._start_group(own, [replace(each, is_synced=False, is_merged=False) for each in joiners])

    def observe_backlog(self, round_count: float, own: OwnStatus) -> None:
        """Stay alone from when `round_count` rounds of undelivered publishes exceed the limit until none is left."""
        if self.role is Role.CATCHING_UP:
            if round_count == 0:
                self._apply_event(RoleEvent.CAUGHT_UP)
        elif round_count > tuning.MAX_BACKLOG_ROUNDS and not self.is_withdrawn:
            self._apply_event(RoleEvent.FELL_BEHIND)
            self._start_group(own)

    def observe_group(self, connection: Connection, summary: GroupSummary, *, is_direct: bool = False) -> None:
        """Consider a merge into the group `summary`. `is_direct` says that the sender on `connection` is in it."""
        if self.configuration.should_merge_into(summary, self._max_size):
            self._search.add_candidate(connection, summary, len(self.configuration.members))
        elif isinstance(self._role_state, Coordinator) and is_direct:
            self._role_state.shed_members(replace(summary, coordinator=connection.resolve(summary.coordinator)))

    def remove_member(self, peer_id: int) -> None:
        if isinstance(self._role_state, Coordinator):
            self._role_state.remove_member(peer_id)

    def advance(self, own: OwnStatus, unreachable_owner_ids: tuple[int, ...], *, may_send_weight: bool) -> None:
        """Take the role's due steps. `may_send_weight` says that the mass of the peer's weight is in its estimate."""
        if self._is_awaiting_member():
            own = replace(own, member=replace(own.member, awaits_member=True))
        if isinstance(self._role_state, Follower):
            self._advance_follower(self._role_state, own, unreachable_owner_ids, may_send_weight)
        if isinstance(self._role_state, Coordinator):
            self.configuration = self._role_state.advance(own, may_send_weight=may_send_weight)
            if self.configuration.coordinator.peer_id != own.member.contact.peer_id:
                self._follow(self.configuration.coordinator)
            elif self.role is Role.COORDINATOR and (target := self._search.advance(self.configuration)):
                self._merge_into(target)

    def handle_member_report(self, connection: Connection, report: MemberReport) -> None:
        state = self._role_state
        if self.role is Role.COORDINATOR and isinstance(state, Coordinator):
            state.handle_report(connection, report)
            if report.merge_candidate is not None:
                self.observe_group(connection, report.merge_candidate)
            return
        # A fellow member may know sooner than this peer that it is to coordinate, after a split or a failure.
        may_be_early = self.is_settled and connection.contact.peer_id in self.configuration.by_peer_id
        coordinator = state.coordinator if isinstance(state, Follower) and not may_be_early else None
        self._connections.send(connection, Redirect(coordinator))

    def handle_coordinator_report(self, connection: Connection, report: CoordinatorReport, own: OwnStatus) -> None:
        self._connections.complete_request(connection, REPORT_REQUEST)
        if (follower := self._find_follower(connection)) is None:
            return
        self._apply_event(RoleEvent.ANSWERED)
        follower.record_answer(report.estimate_digest)
        old = self.configuration
        new = report.configuration if report.delta is None else report.delta.apply_to(old)
        if new is None or (new.group_id == old.group_id and new.version <= old.version):
            return
        counted = new.by_peer_id.get(own.member.contact.peer_id)
        if counted is None or counted.contact.incarnation != own.member.contact.incarnation:
            return
        members = [replace(each, contact=connection.resolve(each.contact)) for each in new.members]
        self.configuration = replace(new, members=tuple(members))
        if new.coordinator.peer_id == own.member.contact.peer_id:
            self._apply_event(RoleEvent.PROMOTED)
            self._start_group(own, members[1:], new.owner_ids)
        elif new.coordinator.peer_id != connection.contact.peer_id:
            self._follow(new.coordinator)

    def handle_redirect(self, connection: Connection, redirect: Redirect, own: OwnStatus) -> None:
        duration_s = self._connections.complete_request(connection, REPORT_REQUEST)
        if (follower := self._find_follower(connection)) is None:
            return
        follower.record_redirect(duration_s or 0.0)
        # After a split, this peer may have got the configuration long before the coordinator that it names.
        is_early = (
            self.role is not Role.MEMBER
            and self.is_settled
            and self._clock.now < follower.answered_at + self._connections.timeouts.failure_s
        )
        if redirect.coordinator is None or is_early:
            return
        if redirect.coordinator.peer_id == own.member.contact.peer_id:
            # Two groups have merged into each other. Without a random pause, they could keep doing so.
            self._search.pause_for(self._rng.random() * self._connections.timeouts.base_s)
            self._take_over(own)
        else:
            self._follow(connection.resolve(redirect.coordinator)).inherit_deadline(follower)

    def _await_members_without_weight(self) -> None:
        """Note the members whose updates the present group, which this peer is leaving, has too little weight for."""
        group = self.configuration
        members = (each for each in group.members if not group.can_take_updates(each.weight, each.joined_weight))
        if peer_ids := {each.contact.peer_id for each in members} - {self._state.ledger.peer_id}:
            self._awaited_ids = peer_ids
            self._awaited_until = self._clock.now + tuning.MAX_MEMBER_ARRIVAL_ROUNDS * self._clock.period_s

    def _is_awaiting_member(self) -> bool:
        if self._awaited_ids and self.is_settled:
            self._awaited_ids -= self.configuration.by_peer_id.keys()
        return bool(self._awaited_ids) and not self._clock.is_due(self._awaited_until)

    def _apply_event(self, event: RoleEvent) -> None:
        self.role = ROLE_TRANSITIONS[self.role][event]

    def _find_follower(self, connection: Connection) -> Follower | None:
        """Return the state of the role if this peer reports to the other end of `connection`."""
        state, peer_id = self._role_state, connection.contact.peer_id
        return state if isinstance(state, Follower) and state.coordinator.peer_id == peer_id else None

    def _replace_role_state(self, state: Coordinator | Follower) -> None:
        if isinstance(self._role_state, Follower):
            self._role_state.leave_group()
        self._role_state = state
        self._clock.schedule(self._clock.now)

    def _follow(self, coordinator: Contact) -> Follower:
        if self.is_settled:
            self._await_members_without_weight()
        self._apply_event(RoleEvent.REDIRECTED)
        follower = Follower(self._context, self._weight_sender, coordinator)
        self._replace_role_state(follower)
        self._search.discard_candidate()
        return follower

    def _start_group(self, own: OwnStatus, others: Sequence[Member] = (), owner_ids: Sequence[int | None] = ()) -> None:
        """Coordinate a new group of `own` and `others`, whose stripes stay with `owner_ids` where possible."""
        writer = self._writer
        owner_ids = owner_ids or [None] * writer.state.stripe_count
        coordinator = Coordinator(self._context, self._weight_sender, self._max_size, others, owner_ids)
        self._replace_role_state(coordinator)
        self._search.restart()
        self.configuration = coordinator.advance(own, may_send_weight=False)

    def _take_over(self, own: OwnStatus) -> None:
        """Coordinate the members of the last configuration, except those that have failed during the failover."""
        since = self._failover_at if self.role is Role.FAILING_OVER else math.inf
        others = [
            each
            for each in self.configuration.members
            if each.contact.peer_id != own.member.contact.peer_id
            and not self._connections.has_failed(each.contact, since)
        ]
        self._apply_event(RoleEvent.PROMOTED)
        self._start_group(own, others, self.configuration.owner_ids)

    def _merge_into(self, coordinator: Contact) -> None:
        for member in self.configuration.members:
            if (connection := self._connections.get_by_peer_id(member.contact.peer_id)) is not None:
                self._connections.send(connection, Redirect(coordinator))
        self._follow(coordinator)

    def _advance_follower(
        self, follower: Follower, own: OwnStatus, unreachable_owner_ids: tuple[int, ...], may_send_weight: bool
    ) -> None:
        if follower.has_coordinator_failed():
            self._fail_over(follower, own)
            return
        connection, group = self._connections.connect(follower.coordinator), self.configuration
        # An open request has its own deadline, which a payload extends.
        is_request_open = connection is not None and REPORT_REQUEST in connection.requests
        if not is_request_open and follower.is_answer_overdue():
            self._apply_event(RoleEvent.TIMED_OUT)
            self._start_group(own)
        elif connection is not None:
            if may_send_weight:
                follower.send_excess_weight(group, own.member)
            candidate = self._search.candidate
            if not is_request_open and follower.report_if_due(
                connection, group, own.member, unreachable_owner_ids, candidate
            ):
                self._search.discard_candidate()

    def _fail_over(self, follower: Follower, own: OwnStatus) -> None:
        """Turn to the first candidate that has not failed, now that the coordinator of `follower` has."""
        connections, own_id = self._connections, own.member.contact.peer_id
        coordinator, *others = self.configuration.members
        others.sort(key=lambda each: (not each.is_synced, -each.capability, each.contact.peer_id))
        candidates = [each.contact for each in (coordinator, *others) if each.capability]
        if self.role is not Role.FAILING_OVER:
            self._failover_at = follower.answered_at
        remaining = [each for each in candidates if not connections.has_failed(each, self._failover_at)]
        # Later candidates are checked meanwhile: a few at first, and all once a second failure suggests a partition.
        dial_count = len(remaining) if self.role is Role.FAILING_OVER else tuning.FAILOVER_DIAL_COUNT
        for index, contact in enumerate(remaining if self.is_settled else ()):
            if (connection := connections.get_by_peer_id(contact.peer_id)) is not None:
                connections.ping(connection)
            elif contact.peer_id != own_id and index < dial_count and not connections.is_congested:
                connections.connect(contact)
        self._apply_event(RoleEvent.COORDINATOR_FAILED)
        successor = next(iter(remaining), None)
        if successor is None or self._clock.now > self._failover_at + connections.timeouts.failover_s:
            self._apply_event(RoleEvent.TIMED_OUT)
            self._start_group(own)
        elif successor.peer_id == own_id:
            self._take_over(own)
        else:
            self._follow(successor)
