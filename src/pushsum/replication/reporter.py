"""Tells neighbors this peer's heights and the newest heartbeats, and takes in theirs.

A linked neighbor hears of each change at once. Any other connection gets a single report now and then. If that shows
another owner, the two peers link, which is how the sides of a partition, or swarms that started apart, merge.
An idle peer sends renewals in place of most reports.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from weakref import ref

from pushsum.accounts.sums import merge_heights
from pushsum.accounts.version import Version
from pushsum.base.constraints import compile_check
from pushsum.base.contacts import Contact
from pushsum.overlay.connections import Connection
from pushsum.replication.replica import Replica
from pushsum.roster.context import Context
from pushsum.roster.neighbors import REPORT_ROUNDS, Neighbor, Neighbors
from pushsum.roster.owners import OwnerRoute, OwnerTracker
from pushsum.roster.renewals import ReportLog
from pushsum.wire.messages.collections import Capability
from pushsum.wire.messages.reports import Heartbeat, NeighborReport, Profile, Renewal, ReplicaReport

_PROBE_ROUNDS = 2
# A peer is idle once it has had the same replicas and live owners for this long. It then reports in full this often.
_IDLE_ROUNDS, _IDLE_REPORT_ROUNDS = 8, 24
# A renewal waits this long for the heartbeats of other stripes.
_RENEWAL_DELAY_ROUNDS = 0.03
# A slow peer forwards a heartbeat this late, so that offers take a route through it only if there is no other.
_SLOW_FORWARD_DELAY_ROUNDS = 0.15
_check_report = compile_check(NeighborReport)


@dataclass(slots=True)
class _Reported:
    """What one neighbor knows already."""

    versions: dict[int, Version] = field(default_factory=dict)
    # By stripe index, the last heartbeat in either direction.
    heartbeats: dict[int, Heartbeat] = field(default_factory=dict)
    profile: Profile | None = None
    is_partner: bool = False
    # When the next complete report is due, which repairs any loss. From an idle peer, a renewal suffices.
    repeat_at: float = -math.inf
    log: ReportLog = field(default_factory=ReportLog)
    # When even an idle peer sends a complete report.
    complete_at: float = -math.inf


class Reporter:
    def __init__(
        self, context: Context, neighbors: Neighbors, trackers: Sequence[OwnerTracker], replicas: Sequence[Replica]
    ) -> None:
        self._context = context
        self._neighbors = neighbors
        self._trackers = trackers
        self._replicas = replicas
        self._reported: dict[Neighbor, _Reported] = {}
        self._probed_ids: list[int] = []
        # Everything that the last reports were computed from.
        self._inputs: object = None
        self._probe_at = context.clock.now
        # By stripe index, the route that this peer reports, and when a newer one replaces it.
        self._routes: list[OwnerRoute | None] = [None] * len(trackers)
        self._forward_times = [math.inf] * len(trackers)
        # When the waiting renewals are sent.
        self._renew_at = math.inf
        # The versions and owners of all stripes, and the time from which the peer is idle if they stay.
        self._idle: tuple[object, float] = None, math.inf

    def request_probe(self, peer_id: int) -> None:
        """Send one report to `peer_id` in the next `advance`, if it is connected."""
        self._probed_ids.append(peer_id)

    def handle_renewal(self, connection: Connection, renewal: Renewal) -> bool:
        """Return whether `renewal` only repeats what this peer knows."""
        neighbor = self._neighbors.get_or_add(connection)
        if not renewal.data:
            self._reported.pop(neighbor, None)
            self._inputs = None
        elif (report := neighbor.log.decode_renewal(renewal)) is None:
            self._context.connections.send(connection, Renewal(b""))
        else:
            _check_report(report, len(self._replicas))
            return self._apply_report(neighbor, report)
        return False

    def handle_report(self, connection: Connection, report: NeighborReport) -> bool:
        """Return whether `report` only repeats what this peer knows."""
        neighbor = self._neighbors.get_or_add(connection)
        if neighbor.report is not None and neighbor.report.profile != report.profile:
            self._inputs = None
        neighbor.log.record_report(report, len(self._replicas))
        return self._apply_report(neighbor, report)

    def _apply_report(self, neighbor: Neighbor, report: NeighborReport) -> bool:
        context, connection, sender_id = self._context, neighbor.connection, neighbor.contact.peer_id
        context.clock.observe(report.swarm_time)
        is_first, sync_times = neighbor.report is None, self._list_sync_times()
        # A failover waits for any report.
        is_repetition = self._neighbors.handle_report(neighbor, report) and all(each.route for each in self._trackers)
        self._record_versions(neighbor)
        has_other_owner = False
        # Stale members that cannot reach each other have met once this peer is connected to several.
        is_witness = not report.profile.is_searching or self._neighbors.count_members() > 1
        for stripe in report.stripes:
            tracker, replica = self._trackers[stripe.stripe_index], self._replicas[stripe.stripe_index]
            heartbeat = stripe.heartbeat
            own_account_id = tracker.route.heartbeat.account_id if tracker.route else None
            account_id = heartbeat.account_id if heartbeat else None
            has_other_owner |= own_account_id != account_id
            if is_first:
                replica.recency.record_first_report(neighbor, own_account_id, account_id)
            if heartbeat is None:
                tracker.record_training_weight(stripe.training_weight, stripe.heartbeat_age_s)
                continue
            if (owner := context.resolve_contact(heartbeat.owner, sender_id)) is not heartbeat.owner:
                heartbeat = replace(heartbeat, owner=owner)
            replica.check_heartbeat(heartbeat)
            is_repetition &= not tracker.record_heartbeat(heartbeat, stripe.heartbeat_age_s, sender_id)
            heights = merge_heights(stripe.version.heights, {heartbeat.account_id: heartbeat.height})
            goal = Version(heights, stripe.version.heads)
            if stripe.is_synced and is_witness:
                sent_at = context.clock.now - stripe.heartbeat_age_s
                replica.recency.record_heartbeat(goal, sent_at, is_catching_up=replica.is_catching_up)
            if (reported := self._reported.get(neighbor)) is not None:
                reported.heartbeats[stripe.stripe_index] = heartbeat
        if has_other_owner and not report.is_partner and not self._neighbors.is_partner(neighbor):
            self._neighbors.add_partner(connection.contact)
        # The ages of one heartbeat differ by its time in transit.
        times = zip(sync_times, self._list_sync_times(), strict=True)
        return is_repetition and all(new <= old + context.clock.poll_s for old, new in times)

    def _list_sync_times(self) -> list[float]:
        return [-math.inf if (time := each.synced_at) is None else time for each in self._replicas]

    def _record_versions(self, neighbor: Neighbor) -> None:
        """Each report confirms the stripes that it omits."""
        for index, version in neighbor.versions.items():
            replica, route = self._replicas[index], self._trackers[index].route
            replica.record_replicas(neighbor)
            if route is None or route.next_hop_id == self._context.state.peer_id:
                replica.recency.record_report(version, is_catching_up=replica.is_catching_up)

    def advance(self, profile: Profile, joins_digest: int) -> None:
        context, clock, linked = self._context, self._context.clock, self._neighbors.linked
        # Weak references, so that a stopped peer's model is freed without a garbage collection.
        replicas = [(ref(each.accounts), ref(each.progress), each.version.rival_ids) for each in self._replicas]
        inputs = profile, linked, self._neighbors.list_partner_ids(), replicas, self._update_routes(profile)
        repeat_at = min((each.repeat_at for each in self._reported.values()), default=math.inf)
        if (
            inputs == self._inputs
            and not self._probed_ids
            and clock.now < min(repeat_at, self._probe_at, self._renew_at)
        ):
            clock.schedule(min(repeat_at + clock.period_s, self._renew_at))
            return
        self._inputs = inputs
        previous, self._reported = self._reported, {each: self._reported.get(each) or _Reported() for each in linked}
        # A former partner must learn that its reports are no longer expected.
        self._probed_ids += [
            each.contact.peer_id for each, old in previous.items() if old.is_partner and each not in self._reported
        ]
        stripes = [self._build_stripe_report(index) for index in range(len(self._replicas))]

        # By role and stripe indexes, the partial reports. One that goes to several neighbors is encoded once.
        partial_reports: dict[tuple[int, ...], NeighborReport] = {}

        def send_report(
            connection: Connection,
            is_partner: bool,
            changed: Sequence[ReplicaReport],
            punch_candidates: tuple[Contact, ...] = (),
            *,
            is_first: bool = True,
        ) -> NeighborReport:
            key = is_partner, *(each.stripe_index for each in changed)
            if changed is stripes or (report := partial_reports.get(key)) is None:
                sample = self._neighbors.draw_sample() if changed is stripes else None
                header = clock.swarm_time, is_partner, profile, round(context.uptime_s, 1), joins_digest
                report = partial_reports[key] = NeighborReport(*header, tuple(changed), sample, punch_candidates)
            if is_first and self._has_update(connection.contact.peer_id):
                report = replace(report, has_receiver_update=True)
            context.connections.send(connection, report)
            return report

        is_renewal_due, idle_at = clock.now >= self._renew_at, self._update_idle_time(stripes)
        self._renew_at = math.inf if is_renewal_due else self._renew_at
        for neighbor, reported in self._reported.items():
            is_partner = self._neighbors.is_partner(neighbor)
            changed = [each for each in stripes if _is_unreported(each, reported, neighbor)]
            has_new_role = (reported.profile, reported.is_partner) != (profile, is_partner)
            is_idle, is_due = idle_at <= clock.now < reported.complete_at, clock.now >= reported.repeat_at
            is_idle = is_idle and not has_new_role and all(map(reported.log.can_renew, changed))
            if is_idle and (is_due or (changed and is_renewal_due)):
                context.connections.send(
                    neighbor.connection, reported.log.encode_renewal(clock.swarm_time, joins_digest, changed)
                )
                self._record_sent(reported, changed, is_periodic=True)
            elif is_idle and changed:
                self._renew_at = min(self._renew_at, clock.now + _RENEWAL_DELAY_ROUNDS * clock.period_s)
            elif changed or has_new_role or is_due:
                if is_due or len(changed) == len(stripes) or clock.now >= reported.complete_at:
                    changed, reported.complete_at = stripes, clock.now + _IDLE_REPORT_ROUNDS * clock.period_s
                self._record_sent(reported, changed, is_periodic=changed is stripes)
                is_first, reported.profile, reported.is_partner = reported.profile is None, profile, is_partner
                punch_candidates = self._neighbors.draw_punch_candidates(neighbor) if changed is stripes else ()
                report = send_report(neighbor.connection, is_partner, changed, punch_candidates, is_first=is_first)
                reported.log.record_report(report, len(stripes))
            clock.schedule(min(reported.repeat_at + clock.period_s, self._renew_at))
        for connection in self._take_probed_connections():
            send_report(connection, False, stripes)

    def _has_update(self, author_id: int) -> bool:
        """The label 0 is that of the join."""
        return any(each.accounts.total.manifest.get_stop(author_id) > 1 for each in self._replicas)

    def _update_routes(self, profile: Profile) -> list[OwnerRoute | None]:
        clock, routes = self._context.clock, [each.route for each in self._trackers]
        if profile.capability is Capability.SLOW and any(
            each.capability > Capability.SLOW for each in self._neighbors.linked
        ):
            for index, (old, new) in enumerate(zip(self._routes, routes, strict=True)):
                forward_at = min(self._forward_times[index], clock.now + _SLOW_FORWARD_DELAY_ROUNDS * clock.period_s)
                is_held = _is_later_heartbeat(old, new, self._context.state.peer_id) and not clock.is_due(forward_at)
                routes[index], self._forward_times[index] = (old, forward_at) if is_held else (new, math.inf)
        self._routes = routes
        return routes

    def _update_idle_time(self, stripes: list[ReplicaReport]) -> float:
        clock, content = (
            self._context.clock,
            [(each.version, each.heartbeat and each.heartbeat.owner) for each in stripes],
        )
        if content != self._idle[0] or not all(each.heartbeat for each in stripes):
            self._idle = content, clock.now + _IDLE_ROUNDS * clock.period_s
        return self._idle[1]

    def _record_sent(self, reported: _Reported, stripes: list[ReplicaReport], *, is_periodic: bool) -> None:
        clock = self._context.clock
        if is_periodic:
            reported.repeat_at = clock.now + (REPORT_ROUNDS - 0.5) * clock.period_s
        for stripe in stripes:
            reported.versions[stripe.stripe_index] = stripe.version
            if stripe.heartbeat is not None:
                reported.heartbeats[stripe.stripe_index] = stripe.heartbeat

    def _take_probed_connections(self) -> list[Connection]:
        context, clock = self._context, self._context.clock
        is_due = clock.now >= self._probe_at
        if not (is_due or self._probed_ids):
            return []
        linked_ids = {each.contact.peer_id for each in self._reported}
        peer_ids, self._probed_ids = [each for each in self._probed_ids if each not in linked_ids], []
        if is_due:
            self._probe_at = clock.now + _PROBE_ROUNDS * clock.period_s
            others = (each.contact.peer_id for each in context.connections if not each.is_crowded)
            other_ids = [each for each in others if each not in linked_ids]
            peer_ids += context.rng.sample(other_ids, min(1, len(other_ids)))
        return list(filter(None, map(context.connections.get_by_peer_id, dict.fromkeys(peer_ids))))

    def _build_stripe_report(self, index: int) -> ReplicaReport:
        route, version = self._routes[index], self._replicas[index].version
        if route is None:
            sent_at, weight = self._trackers[index].find_training_weight()
            age_s = round(self._context.clock.now - sent_at, 3) if weight else 0.0
            return ReplicaReport(index, version, None, age_s, training_weight=weight)
        age_s, is_synced = (
            round(self._context.clock.now - route.sent_at, 3),
            self._replicas[index].synced_at is not None and not self._replicas[index].recency.is_behind,
        )
        return ReplicaReport(index, version, route.heartbeat, age_s, is_synced)


def _is_later_heartbeat(old: OwnerRoute | None, new: OwnerRoute | None, own_id: int) -> bool:
    """Return whether `new` is a later heartbeat of the account of `old`, from another peer."""
    if old is None or new is None or new is old:
        return False
    return new.next_hop_id != own_id and new.heartbeat.account_id == old.heartbeat.account_id


def _is_unreported(stripe: ReplicaReport, reported: _Reported, neighbor: Neighbor) -> bool:
    """A new version is no news for a neighbor that has it, unless that waits for its own blocks to be replicated."""
    known_version = reported.versions.get(stripe.stripe_index)
    if known_version is not stripe.version and known_version != stripe.version:
        is_waiting = neighbor.capability is Capability.UNAVAILABLE or (
            neighbor.report and neighbor.report.profile.owned_stripe_count
        )
        has_other_accounts = known_version is None or known_version.heights.keys() != stripe.version.heights.keys()
        if is_waiting or has_other_accounts or neighbor.versions.get(stripe.stripe_index) != stripe.version:
            return True
    heartbeat, known = stripe.heartbeat, reported.heartbeats.get(stripe.stripe_index)
    if heartbeat is None or heartbeat is known:
        return False
    return known is None or heartbeat.account_id != known.account_id or heartbeat.version > known.version
