"""A member's side of its relation to one coordinator: reports, their deadline, and weight above its target."""

from dataclasses import replace

from pushsum.base import tuning
from pushsum.ledger.shares import Contact
from pushsum.mixing.coordinator.weight_sender import WeightSender
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.wire.configuration import Capability, GroupConfiguration, GroupSummary, Member
from pushsum.wire.messages import LeaveGroup, MemberReport

REPORT_REQUEST = "report"


class Follower(Component):
    """Reports to `coordinator`. `Formation` creates one for each coordinator that it tries."""

    def __init__(self, context: PeerContext, weight_sender: WeightSender, coordinator: Contact) -> None:
        super().__init__(context)
        self._weight_sender = weight_sender
        self.coordinator = coordinator
        self._started_at = self.answered_at = self._report_at = self._clock.now
        # The description and the group id in the last report.
        self._reported: tuple[Member, int] | None = None
        # Of the coordinator's estimate. None until it has answered.
        self._digest: int | None = None

    def has_coordinator_failed(self) -> bool:
        return self._connections.has_failed(self.coordinator, max(self.answered_at, self._started_at))

    def is_answer_overdue(self) -> bool:
        connection = self._connections.get_by_peer_id(self.coordinator.peer_id)
        timeouts = self._connections.requests.compute_timeouts(*filter(None, [connection]))
        return self._clock.is_due(self.answered_at + timeouts.coordinator_silence_s)

    def record_answer(self, estimate_digest: int) -> None:
        self.answered_at, self._digest = self._clock.now, estimate_digest

    def record_redirect(self, duration_s: float) -> None:
        """Repeat soon the report that a `Redirect` answered after `duration_s`.

        The time that the report spent behind a payload extends the deadline for an answer.
        """
        self.answered_at += max(0.0, duration_s - self._connections.timeouts.unqueued_reply_s)
        self._report_at = self._clock.now + self._clock.poll_s

    def inherit_deadline(self, previous: "Follower") -> None:
        """Keep the deadline of `previous`, whose coordinator has redirected here, so that a cycle of redirects ends."""
        self.answered_at, self._report_at = previous.answered_at, self._clock.now + self._clock.retry_s / 4

    def leave_group(self) -> None:
        """Tell the coordinator, so that two groups do not count this peer's weight until a timeout."""
        if (connection := self._connections.get_by_peer_id(self.coordinator.peer_id)) is not None:
            self._connections.send(connection, LeaveGroup())

    def send_excess_weight(self, group: GroupConfiguration, own: Member) -> None:
        """Send the coordinator the weight that this peer, described by `own`, has above its target in `group`."""
        coordinator, counted = group.members[0], group.by_peer_id[own.contact.peer_id]
        # A member that hands over knows its next target, and need not wait for the configuration that has it.
        is_releasing = coordinator.capability > Capability.LEAVING and not own.joined_weight
        target_weight = 0 if is_releasing else counted.target_weight
        # One share, with any weight that `group` does not count yet, since each share may need a copy of the estimate.
        excess = own.weight - target_weight if counted.weight > target_weight else 0
        if excess > 0 and self._digest is not None and coordinator.contact.peer_id == self.coordinator.peer_id:
            self._weight_sender.send_weight(coordinator, excess, self._digest)

    def report_if_due(
        self,
        connection: Connection,
        group: GroupConfiguration,
        own: Member,
        unreachable_owner_ids: tuple[int, ...],
        merge_candidate: GroupSummary | None,
    ) -> bool:
        """Send a `MemberReport` if `own` or `group` has changed, or the interval has passed. Return whether it did."""
        clock, state, has_answer = self._clock, self._writer.state, self._digest is not None
        # `send_excess_weight` may have debited weight since `own` was built.
        if own.weight != state.holding.mixing_weight:
            own = replace(own, weight=state.holding.mixing_weight)
        has_changed = has_answer and self._reported != (own, group.group_id)
        is_balanced = own.weight == group.by_peer_id[own.contact.peer_id].target_weight
        # A heartbeat goes early if it can share a write with other messages to the coordinator.
        is_heartbeat = is_balanced and has_answer and self.answered_at < clock.now
        slack_s = tuning.TIMER_SLACK_S if is_heartbeat and connection.used_at == clock.now else 0.0
        if not has_changed and not clock.is_due(self._report_at - slack_s, slack_s):
            return False
        self._reported = own, group.group_id
        # Weight moves soonest if the two digests are compared often.
        interval_s = self._connections.timeouts.report_interval_s if is_balanced else clock.poll_s
        self._report_at = clock.now + interval_s
        clock.schedule(self._report_at)
        report = MemberReport(
            group.group_id,
            group.version,
            replace(own, weight=own.weight + state.ledger.compute_outflow(connection.contact.incarnation)),
            self._weight_sender.compute_digest(),
            unreachable_owner_ids,
            merge_candidate,
            self._writer.sequence,
            clock.swarm_time,
            0.0 if has_answer else clock.mixed_round,
        )
        self._connections.send_request(connection, report, REPORT_REQUEST)
        return True
