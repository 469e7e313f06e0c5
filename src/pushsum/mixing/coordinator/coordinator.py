"""The coordinator's side of a group: it tracks the members, assigns the stripes, splits the group and moves weight.

All weight in a group moves through the coordinator. It therefore knows every member's weight at one instant, and an
owner never counts weight twice or not at all while it moves.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

from pushsum.base import tuning
from pushsum.mixing.coordinator.weight_sender import WeightSender
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.wire.configuration import (
    GROUP_ID_BIT_COUNT,
    Capability,
    GroupConfiguration,
    GroupSummary,
    Member,
    assign_owners,
    assign_target_weights,
    get_max_unsplit_size,
    list_eligible,
    split_members,
)
from pushsum.wire.configuration_updates import ConfigurationDelta, ConfigurationSender, ConfigurationUpdate
from pushsum.wire.messages import CoordinatorReport, MemberReport, Redirect

_CHECKS_PER_TIMEOUT = 6
# A demotion waits one timeout for each multiple of this many owners that a member cannot reach.
_OWNERS_PER_DEMOTION_TIMEOUT = 3


@dataclass(frozen=True, slots=True)
class OwnStatus:
    """This peer's entry in a configuration, and what only its own coordinator role needs to know."""

    member: Member
    # Whether it has restarted with late mass, which may be in its estimate, and has not been current since.
    is_estimate_unverified: bool


@dataclass(slots=True)
class _Entry:
    # Its weight leaves out the shares between the member and the coordinator.
    member: Member
    joined_at: float
    reported_at: float
    estimate_digest: int | None = None
    # The pings since its last report.
    ping_count: int = 0
    # Since when it has reported owners that it cannot reach.
    unreachable_since: float = math.inf


class Coordinator(Component):
    def __init__(
        self,
        context: PeerContext,
        weight_sender: WeightSender,
        max_size: int,
        others: Sequence[Member],
        owner_ids: Sequence[int | None],
    ) -> None:
        super().__init__(context)
        self._weight_sender = weight_sender
        self._max_size = max_size
        self._group_id = self._rng.getrandbits(GROUP_ID_BIT_COUNT)
        self._entries = {
            each.contact.peer_id: _Entry(self._add_outflow(each, -1), self._clock.now, self._clock.now)
            for each in others
        }
        self._owner_ids = list(owner_ids)
        self._configuration: GroupConfiguration | None = None
        self._sender = ConfigurationSender()
        self._own: tuple[OwnStatus, bool] | None = None
        self._is_changed = True
        self._rebuild_at = self._check_at = self._shed_at = self._clock.now
        self._rotate_at = self._clock.now + tuning.ROTATION_ROUNDS * self._clock.period_s
        self._demoted_until: dict[int, float] = {}
        self._ineligible_since: float | None = None
        self._split_at: float | None = None
        # The other half of the last split, and until when a report from one of its members may have crossed the split.
        self._last_split: tuple[GroupConfiguration, float] | None = None

    def handle_report(self, connection: Connection, report: MemberReport) -> None:
        clock, member = self._clock, replace(report.member, contact=connection.contact, target_weight=0)
        if self._last_split is not None and report.group_id == self._group_id:
            half, deadline = self._last_split
            # Counted again, the member would get its part of each sum twice.
            if clock.now < deadline and member.contact.peer_id in half.by_peer_id.keys() - self._entries.keys():
                self._send_report([member], half)
                return
        previous, configuration = self._entries.get(member.contact.peer_id), self._configuration
        entry = _Entry(member, previous.joined_at if previous else clock.now, clock.now, report.estimate_digest)
        if report.group_id == self._group_id and report.unreachable_owner_ids:
            entry.unreachable_since = min(clock.now, (previous or entry).unreachable_since)
            self._demote_owners(report.unreachable_owner_ids, entry.unreachable_since)
        elif report.group_id != self._group_id:
            # Its flags are about the estimate of another group.
            is_known = previous is not None and previous.member.contact == member.contact and previous.member.is_synced
            entry.member = replace(
                member, is_synced=is_known and member.is_synced, is_merged=is_known and member.is_merged
            )
        self._is_changed |= previous is None or previous.member != entry.member
        self._entries[member.contact.peer_id] = entry
        self._sender.record_report(member.contact.peer_id, report.version if report.group_id == self._group_id else 0)
        self._send_report([member], configuration if previous is not None else None)

    def remove_member(self, peer_id: int) -> None:
        self._is_changed |= self._entries.pop(peer_id, None) is not None
        self._demoted_until.pop(peer_id, None)
        self._sender.remove_member(peer_id)

    def shed_members(self, other: GroupSummary) -> None:
        """Redirect dependent members to `other`, if its public members serve fewer of them."""
        now, new_member_s = self._clock.now, self._connections.timeouts.new_member_s
        if self._configuration is None or now < self._shed_at:
            return
        # A new member has not had the time to punch.
        settled = [each.member for each in self._entries.values() if each.joined_at < now - new_member_s]
        movable = [each for each in settled if each.is_dependent and each.is_merged]
        for member in movable[: max(0, self._configuration.count_moves_to(other, self._max_size))]:
            if (connection := self._connections.get_by_peer_id(member.contact.peer_id)) is not None:
                self._shed_at = now + self._connections.timeouts.failure_s
                self._connections.send(connection, Redirect(other.coordinator))

    def advance(self, own: OwnStatus, *, may_send_weight: bool) -> GroupConfiguration:
        """Return the configuration with `own` as this peer's entry. It may name another coordinator.

        With `may_send_weight`, also send this peer's surplus to the members that are below their targets.
        """
        clock = self._clock
        if self._entries and clock.is_due(self._check_at):
            self._remove_silent_members()
        is_current = clock.is_recent(clock.mixed_at)
        self._is_changed |= self._own != (own, is_current) or clock.now >= self._rotate_at
        self._own = own, is_current
        if self._configuration is None or (self._is_changed and clock.is_due(self._rebuild_at)):
            self._is_changed = False
            self._configuration = self._rebuild(own, is_current)
        has_surplus = own.member.weight > self._configuration.by_peer_id[own.member.contact.peer_id].target_weight
        if may_send_weight and not self._is_changed:
            self._pay_debts(self._configuration)
        if may_send_weight and has_surplus and not self._is_changed:
            self._give_weight(own.member, self._configuration)
        return self._configuration

    def _demote_owners(self, owner_ids: Sequence[int], unreachable_since: float) -> None:
        """Take the stripes from `owner_ids` if a member has failed to reach them for long, since `unreachable_since`.

        The more owners a member cannot reach, the likelier it is that the fault is its own or its relay's.
        """
        clock = self._clock
        if (
            clock.now
            >= unreachable_since + len(owner_ids) // _OWNERS_PER_DEMOTION_TIMEOUT * self._connections.timeouts.failure_s
        ):
            until = clock.now + tuning.DEMOTION_ROUNDS * clock.period_s
            self._demoted_until.update((each, until) for each in owner_ids if each in self._entries)
            self._is_changed = True

    def _remove_silent_members(self) -> None:
        clock, timeout_s = self._clock, self._connections.timeouts.failure_s
        self._check_at = clock.now + timeout_s / _CHECKS_PER_TIMEOUT
        clock.schedule(self._check_at)
        self._is_changed |= self._ineligible_since is not None or self._split_at is not None
        for peer_id, entry in list(self._entries.items()):
            connection, silence_s = self._connections.get_by_peer_id(peer_id), clock.now - entry.reported_at
            # A payload delays reports and pings alike, so a member that answers only pings is in another group.
            if entry.ping_count > _CHECKS_PER_TIMEOUT or (connection is None and silence_s > timeout_s):
                self.remove_member(peer_id)
            elif connection is not None and silence_s > self._connections.timeouts.member_ping_s:
                entry.ping_count += connection.ping_sent_at is None
                self._connections.ping(connection, silent_since=connection.heard_at)
        for peer_id in [peer_id for peer_id, until in self._demoted_until.items() if until < clock.now]:
            del self._demoted_until[peer_id]
            self._is_changed = True

    def _rebuild(self, own: OwnStatus, is_current: bool) -> GroupConfiguration:
        others = [self._add_outflow(entry.member, 1) for entry in self._entries.values()]
        members = [replace(own.member, is_synced=True)] + [
            replace(each, capability=Capability.UNREACHABLE) if each.contact.peer_id in self._demoted_until else each
            for each in others
        ]
        eligible = list_eligible(members)
        if self._clock.now >= self._rotate_at:
            self._rotate_at = self._clock.now + tuning.ROTATION_ROUNDS * self._clock.period_s
            # Among slow members, the rebases after one rotation can last until the next.
            if len(eligible) >= 2 * len(self._owner_ids) and eligible[0].capability is Capability.FAST:
                self._owner_ids[self._rng.randrange(len(self._owner_ids))] = self._rng.choice(eligible).contact.peer_id
        if eligible[0] is members[0]:
            self._ineligible_since = None
        elif not self._wait_for_weight(members) and (successor := self._find_successor(eligible)):
            members.sort(key=lambda each: each is not successor)
            return self._announce(self._build(self._rng.getrandbits(GROUP_ID_BIT_COUNT), members, own, is_current))
        halves = split_members(members) if len(members) > self._max_size else None
        if self._confirm_split(members, halves or ()) and halves is not None:
            members, others = halves
            half = self._announce(self._build(self._rng.getrandbits(GROUP_ID_BIT_COUNT), others, own, is_current))
            self._last_split = half, self._clock.now + self._connections.timeouts.failure_s
            for member in others:
                del self._entries[member.contact.peer_id]
                self._sender.remove_member(member.contact.peer_id)
        configuration = self._build(self._group_id, members, own, is_current)
        if self._configuration is not None and configuration.broadcast_fields == self._configuration.broadcast_fields:
            return self._configuration
        self._owner_ids = list(configuration.owner_ids)
        return self._announce(configuration)

    def _find_successor(self, eligible: list[Member]) -> Member | None:
        """Return the first of `eligible` that has reported to this coordinator.

        Any other may be a dead incarnation, whose peer redirects back.
        """
        reported_ids = {peer_id for peer_id, entry in self._entries.items() if entry.estimate_digest is not None}
        return next((each for each in eligible if each.contact.peer_id in reported_ids), None)

    def _wait_for_weight(self, members: list[Member]) -> bool:
        """Return whether a slow coordinator keeps its role, since a successor would not count weight in transit."""
        if self._ineligible_since is None:
            self._ineligible_since = self._clock.now
        deadline = self._ineligible_since + self._connections.timeouts.coordinator_weight_s
        is_moving = any(
            each.weight != each.target_weight or self._weight_sender.is_in_transit(each)
            for each in assign_target_weights(members)
        )
        return is_moving and members[0].capability is Capability.SLOW and self._clock.now < deadline

    def _confirm_split(self, members: list[Member], halves: Sequence[list[Member]]) -> bool:
        """Return whether `members` split into `halves` now.

        A group that merged to get weight must not split before it has moved, nor into a half that lacks it.
        The member that needs the weight may be the last of its group to arrive, so the split waits while the others
        await it. It also waits for one timeout, since members of release 0.3 do not say so.
        A member's pending correction is summed first, since a half may have too little of the mass that it cancels.
        A slow group first mixes: a split returns a copy of each sum to each member that leaves, which syncs again.
        """
        if not halves or len(members) > get_max_unsplit_size(self._max_size):
            self._split_at = None
            return bool(halves)
        lacks_weight = any(
            2 * each.weight < min(each.target_weight, each.joined_weight) for each in assign_target_weights(members)
        )
        lacks_weight |= any(each.awaits_member for each in members)
        lacks_weight |= any(GroupConfiguration(0, 0, tuple(half), (), False).has_insufficient_weight for half in halves)
        is_slow = members[0].capability is Capability.SLOW
        is_ready = not lacks_weight and (not is_slow or all(each.is_merged for each in members))
        is_ready &= not GroupConfiguration(0, 0, tuple(members), (), False).has_pending_correction
        delay_s = tuning.SLOW_SPLIT_ROUNDS * self._clock.period_s if is_slow else self._connections.timeouts.base_s
        split_at = self._split_at or self._clock.now + delay_s
        is_due = is_ready and self._clock.now >= split_at
        self._split_at = split_at if is_ready and not is_due else None
        return is_due

    def _build(self, group_id: int, members: list[Member], own: OwnStatus, is_current: bool) -> GroupConfiguration:
        # A member that has not merged counts at this peer's estimate, so the group must not count as mixed yet.
        if own.is_estimate_unverified and not all(each.is_merged for each in members):
            members = [replace(each, is_merged=False) for each in members]
        version = 1 if self._configuration is None else self._configuration.version + 1
        owner_ids = assign_owners(members, self._owner_ids)
        return GroupConfiguration(group_id, version, assign_target_weights(members), owner_ids, is_current)

    def _announce(self, configuration: GroupConfiguration) -> GroupConfiguration:
        # Each broadcast costs the square of the group's size, so a large group collects its changes for longer.
        self._rebuild_at = self._clock.now + self._clock.retry_s * min(4, (len(configuration.members) - 1) / 8)
        self._send_report(configuration.members, configuration)
        return configuration

    def _send_report(self, members: Sequence[Member], configuration: GroupConfiguration | None) -> None:
        status = self._weight_sender.compute_digest(), self._writer.sequence, self._clock.swarm_time
        mixed_round = 0.0 if self._state.holding.weight > 0 else self._clock.mixed_round
        # By the id of its update. The driver encodes each message once.
        reports: dict[int, CoordinatorReport] = {}
        for member in members:
            if (connection := self._connections.get_by_peer_id(member.contact.peer_id)) is None:
                continue
            update: ConfigurationUpdate = configuration
            if configuration is not None and configuration.group_id == self._group_id:
                update = self._sender.take_update(member.contact.peer_id, configuration)
            if isinstance(update, ConfigurationDelta):
                report = CoordinatorReport(None, *status, update, mixed_round)
            else:
                report = CoordinatorReport(update, *status, None, mixed_round)
            self._connections.send(connection, reports.setdefault(id(update), report))

    def _pay_debts(self, configuration: GroupConfiguration) -> None:
        """Pay the members' debts from all held weight. The surplus alone shrinks with the debt, and never covers it."""
        for member in configuration.members[1:] if configuration.group_id == self._group_id else ():
            if member.weight < 0 <= member.target_weight:
                self._send_weight(member, min(self._state.holding.weight, -member.weight))

    def _send_weight(self, member: Member, weight: int) -> bool:
        """Commit `weight` units to `member` if that is possible now. Return whether it was."""
        digest = self._entries[member.contact.peer_id].estimate_digest
        is_sent = weight > 0 and digest is not None and self._weight_sender.send_weight(member, weight, digest)
        self._is_changed |= is_sent
        return is_sent

    def _give_weight(self, own: Member, configuration: GroupConfiguration) -> None:
        if configuration.group_id != self._group_id:
            return
        surplus = own.weight - configuration.members[0].target_weight
        for member in sorted(configuration.members[1:], key=lambda each: each.weight >= each.joined_weight):
            weight = min(surplus, member.target_weight - member.weight)
            if self._send_weight(member, weight):
                surplus -= weight

    def _add_outflow(self, member: Member, sign: int) -> Member:
        outflow = self._writer.state.ledger.compute_outflow(member.contact.incarnation)
        return replace(member, weight=member.weight + sign * outflow) if outflow else member
