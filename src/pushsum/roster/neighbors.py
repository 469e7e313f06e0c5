"""The random graph on which heights, heartbeats and joins spread.

A peer chooses a few random partners, and is linked to those and to the peers that have chosen it. Candidates are the
overlay's public contacts, its open connections, and reachable peers that neighbors name. No peer has a full roster,
and no result depends on this view.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

from pushsum.accounts.version import Version
from pushsum.base.contacts import Contact
from pushsum.base.limits import BoundedDict
from pushsum.overlay.connections import Connection
from pushsum.overlay.membership import is_crowding
from pushsum.roster.context import Context
from pushsum.roster.renewals import ReportLog
from pushsum.wire.messages.collections import Capability
from pushsum.wire.messages.reports import NeighborReport

_PARTNER_COUNT = 3
_MAX_PARTNER_COUNT = 6
_FULL_LINK_COUNT = 12
_MAX_CANDIDATE_COUNT = 32
_MAX_SAMPLE_COUNT = 16
# The single reports of peers that are not linked are kept for this many, or up to twice that. Each batch scans them.
_MAX_UNLINKED_COUNT = 32
# The mean life of a partner. Replacing one costs a handshake.
_REDRAW_ROUNDS = 30
# Linked peers report at least every REPORT_ROUNDS. One that is silent for a round longer gets a ping.
REPORT_ROUNDS = 2


@dataclass(slots=True, eq=False)
class Neighbor:
    """What has arrived on one connection."""

    connection: Connection
    report: NeighborReport | None = None
    # By stripe index.
    versions: dict[int, Version] = field(default_factory=dict)
    log: ReportLog = field(default_factory=ReportLog)

    @property
    def contact(self) -> Contact:
        return self.connection.contact

    @property
    def capability(self) -> Capability:
        return self.report.profile.capability if self.report else Capability.UNAVAILABLE

    @property
    def is_leaving(self) -> bool:
        return self.report is not None and self.report.profile.is_leaving

    def has_copy(self, stripe_index: int, version: Version) -> bool:
        """Return whether it has reported `version` as synced, on a disk that stays in the swarm.

        This is what "on another disk" means for updates, steps and accounts.
        """
        return not self.is_leaving and self.versions.get(stripe_index, Version()).has_reached(version)


class Neighbors:
    def __init__(self, context: Context, list_contacts: Callable[[], Sequence[Contact]]) -> None:
        self._context = context
        self._list_contacts = list_contacts
        self._by_peer_id: dict[int, Neighbor] = {}
        # By peer id, oldest first: the contact, and when it was chosen or last connected.
        self._partners: dict[int, tuple[Contact, float]] = {}
        self._samples = BoundedDict[int, Contact](_MAX_SAMPLE_COUNT)
        self._last_sampled = BoundedDict[int, Contact](_PARTNER_COUNT)
        # Peers behind NAT that neighbors have named.
        self.punch_candidates = BoundedDict[int, Contact](_MAX_SAMPLE_COUNT)
        self._draw_at = -math.inf
        self._redraw_at = self._draw_redraw_time()
        self.linked: list[Neighbor] = []
        # By stripe index. It grows whenever a neighbor reports that stripe.
        self.revisions = [0] * len(context.state.stripes)
        # `Connections.removed_count` at the last `advance`.
        self._removed_count = 0

    def list_reporting(self) -> list[Neighbor]:
        """Return the connected peers that have sent a report, linked or not."""
        return [each for each in self._by_peer_id.values() if each.report is not None]

    def list_available(self) -> list[Neighbor]:
        """Return the linked peers that have joined, and are not stopping."""
        return [each for each in self.linked if each.capability is not Capability.UNAVAILABLE]

    def has_copy(self, stripe_index: int, version: Version) -> bool:
        return any(each.has_copy(stripe_index, version) for each in self.list_reporting())

    def count_members(self) -> int:
        """Return how many connected peers have joined, and are not stopping."""
        return sum(each.capability is not Capability.UNAVAILABLE for each in self._by_peer_id.values())

    def list_partner_ids(self) -> list[int]:
        return list(self._partners)

    def is_partner(self, neighbor: Neighbor) -> bool:
        return neighbor.contact.peer_id in self._partners

    @property
    def is_full(self) -> bool:
        return len(self.linked) >= _FULL_LINK_COUNT

    def handle_connected(self) -> None:
        self._draw_at = -math.inf

    def handle_report(self, neighbor: Neighbor, report: NeighborReport) -> bool:
        """Return whether `report` repeats the neighbor's role, joins and versions."""
        connection, previous, neighbor.report = neighbor.connection, neighbor.report, report
        is_repetition = previous is not None and _get_role(previous) == _get_role(report)
        connections, contact = self._context.connections, connection.contact
        # Until such a run answers, its timeout is several times longer, also if it then vanishes. A ping right after
        # the handshake would precede its reports, and miss their delay.
        if previous is None and connections.requests.has_timed_out(contact.peer_id, contact.incarnation):
            connections.ping(connection)
        for stripe in report.stripes:
            is_repetition &= neighbor.versions.get(stripe.stripe_index) == stripe.version
            neighbor.versions[stripe.stripe_index] = stripe.version
            self.revisions[stripe.stripe_index] += 1
        if report.sample is not None:
            sample = self._context.resolve_contact(report.sample, connection.contact.peer_id)
            self._samples.put(sample.peer_id, sample)
        for contact in report.punch_candidates:
            self.punch_candidates.put(
                contact.peer_id, self._context.resolve_contact(contact, connection.contact.peer_id)
            )
        return is_repetition

    def discard_version(self, peer_id: int, stripe_index: int, version: Version) -> None:
        """Forget that `peer_id` has reported `version`, so that it is no source until it reports again."""
        if (neighbor := self._by_peer_id.get(peer_id)) is not None and neighbor.versions.get(stripe_index) is version:
            del neighbor.versions[stripe_index]
            neighbor.log = ReportLog()

    def add_partner(self, contact: Contact) -> None:
        """Link to `contact`, in place of the oldest partner if there are too many."""
        self._partners.pop(contact.peer_id, None)
        self._partners[contact.peer_id] = contact, self._context.clock.now
        if len(self._partners) > _MAX_PARTNER_COUNT:
            del self._partners[next(iter(self._partners))]
        self._context.clock.schedule(self._context.clock.now)

    def add_surplus_partners(self, peer_ids: Iterable[int]) -> None:
        """Link to all of `peer_ids`, however many. One surplus partner is dropped in each later round."""
        clock, contacts = self._context.clock, {each.peer_id: each for each in self._list_contacts()}
        for peer_id in peer_ids:
            # A common neighbor can introduce a peer by its id alone.
            self._partners.setdefault(peer_id, (contacts.get(peer_id, Contact(peer_id, 0, None)), clock.now))
        clock.schedule(clock.now)

    def _sample_linked(self) -> list[Neighbor]:
        """Return `linked`, or a random part of it if many peers have joined through this one."""
        if len(self.linked) <= _MAX_CANDIDATE_COUNT:
            return self.linked
        return self._context.rng.sample(self.linked, _MAX_CANDIDATE_COUNT)

    def draw_sample(self) -> Contact | None:
        linked = self._sample_linked()
        candidates = [each for each in linked if each.capability >= Capability.BUDGETED and _is_useful(each)]
        if not candidates:
            # A peer that is cut off refers a new one to those that it has lost.
            return self._context.rng.choice(list(self._last_sampled.values())) if self._last_sampled else None
        contact = self._context.rng.choice(candidates).contact
        self._last_sampled.put(contact.peer_id, contact)
        return contact

    def draw_punch_candidates(self, receiver: Neighbor) -> tuple[Contact, ...]:
        """Return peers behind NAT with which `receiver` can try to punch, if it is not reachable yet."""
        if receiver.contact.address or receiver.capability >= Capability.BUDGETED:
            return ()
        candidates = [
            each.contact for each in self._sample_linked() if each is not receiver and not each.contact.address
        ]
        return tuple(self._context.rng.sample(candidates, min(2, len(candidates))))

    def advance(self) -> None:
        """Replace lost partners, and update `linked`."""
        clock, connections = self._context.clock, self._context.connections
        if self._removed_count != connections.removed_count:
            self._removed_count, known = connections.removed_count, self._by_peer_id.items()
            self._by_peer_id = {key: each for key, each in known if connections.get_by_peer_id(key) is each.connection}
        if clock.is_due(self._draw_at, clock.period_s / 2):
            self._draw_at = clock.now + clock.period_s
            clock.schedule(self._draw_at + clock.period_s / 2)
            self._draw_partners()
            for neighbor in self.linked:
                is_silent = clock.now - neighbor.connection.heard_at > (REPORT_ROUNDS + 1) * clock.period_s
                if is_silent and connections.get(neighbor.connection.connection_id):
                    connections.ping(neighbor.connection)
        self._connect_partners()
        for key, each in self._by_peer_id.items():
            each.connection.is_linked = key in self._partners or (each.report is not None and each.report.is_partner)
        self.linked = [each for each in self._by_peer_id.values() if each.connection.is_linked]
        if len(self._by_peer_id) > len(self.linked) + 2 * _MAX_UNLINKED_COUNT:
            unlinked_ids = [key for key, each in self._by_peer_id.items() if not each.connection.is_linked]
            for key in unlinked_ids[:-_MAX_UNLINKED_COUNT]:
                del self._by_peer_id[key]

    def _connect_partners(self) -> None:
        clock, connections = self._context.clock, self._context.connections
        for peer_id, (contact, since) in list(self._partners.items()):
            if (connection := connections.get_by_peer_id(peer_id)) is not None:
                self._partners[peer_id] = self.get_or_add(connection).contact, clock.now
            elif connections.has_failed(contact, since) or clock.is_due(since + 2 * connections.timeouts.failure_s):
                del self._partners[peer_id]
                self._draw_at = min(self._draw_at, clock.now + clock.failure_retry_s)
                clock.schedule(self._draw_at)
            else:
                connections.connect(contact)

    def _draw_partners(self) -> None:
        context, connections = self._context, self._context.connections
        useful_ids = [key for key in self._partners if key in self._by_peer_id and _is_useful(self._by_peer_id[key])]
        if len(useful_ids) >= _PARTNER_COUNT:
            # A recent partner may be the only link to another side of a partition, or to a new owner.
            surplus_ids = [key for key in self._partners if key not in useful_ids[-_PARTNER_COUNT:]]
            for key in surplus_ids:
                if (key == surplus_ids[0] or self._is_crowded(key)) and self._has_equal_replica(key):
                    del self._partners[key]
        self._replace_relayed_partner()
        missing_count = _PARTNER_COUNT - len(useful_ids)
        count = min(missing_count, _MAX_PARTNER_COUNT - len(self._partners))
        if context.clock.now >= self._redraw_at:
            self._redraw_at, count = self._draw_redraw_time(), max(1, count)
        if count <= 0:
            return
        contacts = [each.contact for each in connections if not each.is_relayed]
        if connections.has_handshake_budget or not self.linked:
            contacts = [*self._samples.values(), *self._list_contacts(), *contacts]
        # Every peer knows the public ones, if those are few.
        public_count = len({each.peer_id for each in contacts if each.address})
        if self.linked and is_crowding(context.state.join_totals.member_count, public_count):
            contacts = [each for each in contacts if not each.address] or contacts
        excluded_ids = {context.state.peer_id, *self._partners}
        candidates = list({each.peer_id: each for each in contacts if each.peer_id not in excluded_ids}.values())
        candidates = [each for each in candidates if not self._is_crowded(each.peer_id)] or candidates
        for contact in context.rng.sample(candidates, min(count, len(candidates))):
            self._samples.pop(contact.peer_id, None)
            self.add_partner(contact)

    def _is_crowded(self, peer_id: int) -> bool:
        connection = self._context.connections.get_by_peer_id(peer_id)
        return connection is not None and connection.is_crowded

    def _replace_relayed_partner(self) -> None:
        """A peer that cannot punch links to further public peers, which also gives its tunnels a choice of relays."""
        connections = self._context.connections
        relayed_count = sum(
            key in self._by_peer_id and self._by_peer_id[key].connection.is_relayed for key in self._partners
        )
        if (
            not relayed_count
            or len(self._partners) - relayed_count >= _PARTNER_COUNT
            or not connections.has_handshake_budget
        ):
            return
        candidates = [
            each
            for each in (*self._samples.values(), *self._list_contacts())
            if each.address
            and each.peer_id not in (*self._partners, self._context.state.peer_id)
            and not connections.dials.has_failed(each.address)
        ]
        if candidates:
            self.add_partner(self._context.rng.choice(candidates))

    def _has_equal_replica(self, peer_id: int) -> bool:
        """Return whether the peer is disconnected, or has the same accounts as this one at any heights."""
        neighbor = self._by_peer_id.get(peer_id)
        accounts = self._context.state.accounts
        return neighbor is None or all(
            neighbor.versions.get(index, Version()).heights.keys() == each.heights.keys()
            for index, each in enumerate(accounts)
        )

    def _draw_redraw_time(self) -> float:
        clock = self._context.clock
        return clock.now + self._context.rng.uniform(0.5, 1.5) * _REDRAW_ROUNDS / _PARTNER_COUNT * clock.period_s

    def get_or_add(self, connection: Connection) -> Neighbor:
        neighbor = self._by_peer_id.get(connection.contact.peer_id)
        if neighbor is None or neighbor.connection is not connection:
            neighbor = self._by_peer_id[connection.contact.peer_id] = Neighbor(connection)
        return neighbor


def _get_role(report: NeighborReport) -> object:
    return report.is_partner, report.profile, report.joins_digest


def _is_useful(neighbor: Neighbor) -> bool:
    """Return whether `neighbor` counts as one of the partners that a peer needs. It does until it reports otherwise."""
    report = neighbor.report
    return report is None or (report.profile.capability > Capability.SLOW and not report.profile.is_full)
