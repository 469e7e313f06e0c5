"""A member's copy of its group's estimate: keeping each stripe equal to its owner's, and knowing when it last mixed.

Publishes keep a stripe equal. Whenever an owner reports another digest, the member fetches the stripe and rebases on
it, which turns the difference into pending mass.
"""

import enum

import numpy as np

from pushsum.base import tuning
from pushsum.codec.vectors import decode_vector, take_samples
from pushsum.ledger.local_mass import compute_digest
from pushsum.ledger.records import StripeRebased
from pushsum.ledger.shares import Contact, Publish
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.mixing.events import Rebased, Reported
from pushsum.mixing.freshness import Freshness
from pushsum.mixing.group_view import GroupChange
from pushsum.overlay.connections import Connection
from pushsum.wire.configuration import get_min_size
from pushsum.wire.messages import OwnerReport, StripeStatus, SyncRequest

MAX_SYNC_STRIPE_COUNT = 4
_SYNC = "sync"
_MAX_SILENT_ROUNDS = 2


class _Sync(enum.Enum):
    UNKNOWN = enum.auto()
    DIFFERENT = enum.auto()
    # Decoding against the own estimate has failed, so the stripe must come whole.
    DISTANT = enum.auto()


class Replica(MixingComponent):
    def __init__(self, context: MixingContext, freshness: Freshness) -> None:
        super().__init__(context)
        self._freshness = freshness
        # The stripes that are not known to equal their owner's.
        self._unsynced: dict[int, _Sync] = {}
        # For each stripe, the local time at which it last mixed since this start.
        self._mixed_at: list[float | None] = [None] * self._state.stripe_count
        self._has_mixed = False
        # When the latest message from a member or a gossip partner was sent.
        self._heard_at = self._clock.now
        self._retry_at: dict[int, float] = {}
        self._check_at = self._clock.now
        self._disconnected_since: dict[int, float] = {}
        # By owner id, the weight that the owner last said it counts for this peer.
        self._counted_weights: dict[int, int] = {}
        self.unreachable_owner_ids: tuple[int, ...] = ()

    @property
    def is_synced(self) -> bool:
        return not self._unsynced

    @property
    def has_mixed_recently(self) -> bool:
        return self._has_mixed and self._clock.is_recent(self._clock.mixed_at)

    def is_stripe_synced(self, index: int) -> bool:
        return index not in self._unsynced

    def invalidate_stripe(self, index: int) -> None:
        """Compare the stripe with its owner's again, so that no share is uploaded without its rebase."""
        if self._group.configuration.owner_ids[index] != self._state.ledger.peer_id:
            self._unsynced.setdefault(index, _Sync.UNKNOWN)

    def confirm_counted(self, index: int) -> bool:
        """Return whether the stripe is synced with an owner that counts this peer's present weight, and else ask it."""
        owner_id, weight = self._group.configuration.owner_ids[index], self._state.holding.mixing_weight
        if owner_id == self._state.ledger.peer_id:
            return self._group.configuration.by_peer_id[owner_id].weight == weight
        if index in self._unsynced or self._counted_weights.get(owner_id) != weight:
            self._request_sync(owner_id)
            return False
        return True

    def get_mixed_at(self, index: int) -> float | None:
        """Return the swarm time at which the stripe last mixed."""
        mixed_at = self._mixed_at[index]
        return None if mixed_at is None else self._clock.to_swarm_time(mixed_at)

    def record_mix(self, indexes: list[int] | range, swarm_time: float | None) -> None:
        """Note when the stripes last mixed. None means that their estimate is not a mixed one."""
        clock = self._clock
        for index in indexes:
            self._mixed_at[index] = (
                None if swarm_time is None else clock.local_time - max(0, clock.swarm_time - swarm_time)
            )
        times = [time for time in self._mixed_at if time is not None]
        self._has_mixed = len(times) == len(self._mixed_at)
        if self._has_mixed:
            is_first_mix = clock.mixed_at is None
            is_unchanged = self._freshness.is_unchanged(self._group.configuration.summary.weight)
            clock.record_mix(min(times), clock.mixed_round if is_unchanged else None)
            if is_first_mix:
                # A disk without it would return as a new peer, whose difference enters at no limited rate.
                self._writer.write(clock.build_record(), sync=True)

    def observe_partner(self, swarm_time: float) -> None:
        self._heard_at = max(self._heard_at, self._clock.now - (self._clock.swarm_time - swarm_time))

    def record_own_publish(self, index: int) -> None:
        """Note that the stripe `index` mixed no later than a timeout after the last message from a partner.

        An owner that resumes after a pause publishes what it gathered before, which is not a new mix.
        """
        # Only a small group merges into a current one.
        is_small = len(self._group.configuration.members) < get_min_size(self._settings.group_size)
        if self._freshness.is_searching(needs_current_partner=is_small) and not self._group.configuration.is_current:
            return
        age_s = max(0.0, self._clock.now - self._heard_at - self._connections.timeouts.base_s)
        self.record_mix([index], self._clock.swarm_time - age_s)

    def can_install(self, sender: Contact, publish: Publish) -> bool:
        """Return whether `sender` owns the stripe of `publish`, and its base equals this peer's estimate."""
        is_owner = self._group.configuration.owner_ids[publish.stripe_index] == sender.peer_id
        return is_owner and publish.base_digest == self._state.holding.get_digest(
            self._state.stripes[publish.stripe_index]
        )

    def reconfigure(self, change: GroupChange) -> None:
        self._check_at = self._clock.now
        self._retry_at.clear()
        self._counted_weights = {
            key: weight for key, weight in self._counted_weights.items() if key in change.new.stripes_by_owner
        }
        for index in change.moved_stripes:
            self._unsynced[index] = _Sync.UNKNOWN
        for index in self._group.owned_stripes:
            self._unsynced.pop(index, None)

    def confirm_uncounted(self) -> bool:
        """Return whether no connected owner counts any weight for this peer, and otherwise ask those that did."""
        owner_ids = [
            key for key, weight in self._counted_weights.items() if weight and self._connections.get_by_peer_id(key)
        ]
        for owner_id in owner_ids:
            self._request_sync(owner_id)
        return not owner_ids

    def advance(self) -> None:
        """Connect to the owners, and request each stripe that is not known to equal that of its owner."""
        if len(self._group.configuration.members) > 1:
            if self._clock.now >= self._check_at:
                self._connect_to_owners()
            self._clock.schedule(self._check_at + (0.0 if self._disconnected_since else tuning.TIMER_SLACK_S))
        for owner_id in dict.fromkeys(self._group.configuration.owner_ids[index] for index in self._unsynced):
            self._request_sync(owner_id)

    def handle_report(self, connection: Connection, report: OwnerReport) -> list[Rebased | Reported]:
        """Compare each stripe in `report` with the estimate, and rebase on its data if they differ."""
        owner_id, events = connection.contact.peer_id, list[Rebased | Reported]()
        if report.included_number is None:
            self._connections.complete_request(connection, _SYNC)
            self._retry_at[owner_id] = self._clock.now + self._clock.retry_s
        observation = self._state.ledger.observations.get(owner_id)
        head = observation.lineage.head if observation else None
        is_overtaken = head and head.incarnation == connection.contact.incarnation and head.sequence > report.sequence
        included_number = None if is_overtaken else report.included_number
        for status in report.stripes:
            index = status.stripe_index
            if self._group.configuration.owner_ids[index] != owner_id:
                continue
            self._counted_weights[owner_id] = report.counted_weight
            previous = self._unsynced.get(index)
            is_equal = status.digest == self._state.holding.get_digest(self._state.stripes[index])
            if is_equal or self._rebase_stripe(status):
                self._unsynced.pop(index, None)
                if not is_equal:
                    events.append(Rebased(index, was_stale=self._clock.is_stale))
                events.append(
                    Reported(index, report.swarm_size, included_number, not status.is_withheld, status.is_complete)
                )
                if status.mixed_at is not None:
                    self.record_mix([index], status.mixed_at)
            elif previous is not _Sync.DISTANT:
                self._unsynced[index] = _Sync.DIFFERENT if status.data is None else _Sync.DISTANT
            if self._unsynced.get(index) is not previous:
                self._retry_at.pop(owner_id, None)
        return events

    def _rebase_stripe(self, status: StripeStatus) -> bool:
        """Replace the estimate of a stripe by `status.data`. Return False if that does not decode to the digest."""
        stripe, holding = self._state.stripes[status.stripe_index], self._state.holding
        if status.data is None:
            return False
        values = holding.cast_values(decode_vector(status.data, stripe.bounds, stripe.select(holding.estimate)))
        if compute_digest(values) != status.digest:
            return False
        self._writer.write(StripeRebased(stripe.index, status.data))
        self.record_mix([stripe.index], None)
        return True

    def _request_sync(self, owner_id: int) -> None:
        """Ask `owner_id` for a report with its stripes that differ, unless a request is open or too recent."""
        connection, state = self._connections.get_by_peer_id(owner_id), self._state
        if connection is None or _SYNC in connection.requests:
            return
        if owner_id in self._retry_at and not self._clock.is_due(self._retry_at[owner_id]):
            return
        indexes = [
            index
            for index in self._group.configuration.stripes_by_owner[owner_id]
            if self._unsynced.get(index) in (_Sync.DIFFERENT, _Sync.DISTANT)
        ]
        if indexes and state.ledger.peer_id in self._group.configuration.queued_ids:
            return
        samples = {
            index: take_samples(state.stripes[index].select(state.holding.estimate))
            if self._unsynced[index] is _Sync.DIFFERENT
            else np.zeros(0)
            for index in indexes[:MAX_SYNC_STRIPE_COUNT]
        }
        self._connections.send_request(connection, SyncRequest(samples), _SYNC)

    def _connect_to_owners(self) -> None:
        clock, configuration, own_id = self._clock, self._group.configuration, self._state.ledger.peer_id
        missing_ids = [
            key for key in configuration.stripes_by_owner if key != own_id and not self._connections.get_by_peer_id(key)
        ]
        for connection in filter(None, map(self._connections.get_by_peer_id, configuration.stripes_by_owner)):
            # Reports need no answer, so nothing else times out on a route that drops all packets of an idle group.
            if clock.now - connection.heard_at > _MAX_SILENT_ROUNDS * clock.period_s:
                self._connections.ping(connection)
        self._disconnected_since = {key: self._disconnected_since.get(key, clock.now) for key in missing_ids}
        for owner_id, since in self._disconnected_since.items():
            # Of two owners, the lower id dials first.
            if own_id < owner_id or own_id not in configuration.stripes_by_owner or since < clock.now:
                self._connections.connect(configuration.by_peer_id[owner_id].contact)
        cutoff = clock.now - self._connections.timeouts.owner_unreachable_s
        # A new owner is busy with the handshakes of all members, and its successor would be too.
        self.unreachable_owner_ids = tuple(
            key
            for key, since in self._disconnected_since.items()
            if since < cutoff and self._connections.has_failed_attempt(configuration.by_peer_id[key].contact, since)
        )
        self._check_at = clock.now + (self._connections.timeouts.owner_check_s if missing_ids else clock.period_s)
