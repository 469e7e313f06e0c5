"""All that a peer knows about fleet metrics. It is in memory only, and outlives an engine that is replaced.

A window is open, then closed, then finished. A closed window is *active* once any peer has values in it or has been
read, and only then is anything sent for it. A peer keeps its entry and the sums that it holds until it has the result.
"""

import math
import random
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from fractions import Fraction

from pushsum.accounts.manifest import Manifest
from pushsum.base.contacts import Contact
from pushsum.base.limits import BoundedDict
from pushsum.metrics.history import MetricsHistory
from pushsum.metrics.recorder import MetricRecorder
from pushsum.metrics.results import FleetMetrics
from pushsum.metrics.schedule import WindowSchedule
from pushsum.metrics.totals import MAX_DIGIT, add_totals, convert_to_total, may_include_sum, scale_totals
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connection, Connections
from pushsum.wire.messages.metrics import MAX_ACTIVE_WINDOW_COUNT, Census, MetricsRequest, MetricSum, MetricTotal

# A window that has no result this long after its end is dropped.
RETENTION_ROUNDS = 24
# A read keeps this many windows active, although they have no values.
_READ_WINDOW_COUNT = 16
_MAX_HELD_SUM_COUNT = 32_768
# In place of an incarnation: a neighbor has taken the sum from this peer, which is stopping.
HANDED_OVER = -1
# By field of `Census`, the counters whose growth it has.
_STEP_COUNTER_NAMES = {
    "published_step_count": ("steps_published",),
    "publish_latency_ms": ("step_publish_milliseconds",),
    "refused_step_count": ("stale_updates_refused", "excessive_updates_refused", "stale_steps_dropped"),
    "exposed_step_count": ("exposed_steps",),
}


@dataclass(frozen=True, slots=True)
class MaskedUpload:
    aggregator: Contact
    collection_id: int
    batch_id: int
    sent_at: float


@dataclass(slots=True)
class Entry:
    """This peer's part of a closed window."""

    content: MetricSum
    # The collections that may have it. While there is one, its content must not change.
    collection_ids: set[int] = field(default_factory=set)
    # Its last upload, until the aggregator has invited it again or a stop has asked for the outcome.
    unconfirmed_upload: MaskedUpload | None = None


@dataclass(slots=True)
class HeldSum:
    content: MetricSum
    # The incarnation of the owner for which another peer has taken it, or HANDED_OVER.
    forwarded_for: int | None = None
    # Whether this peer has collected it as the owner, and no other peer has it yet.
    needs_copy: bool = False


class MetricsState:
    def __init__(
        self, clock: Clock, connections: Connections, rng: random.Random, window_s: float, counters: Counter[str]
    ) -> None:
        self._clock = clock
        self._connections = connections
        self._rng = rng
        self.recorder = MetricRecorder()
        self.schedule = WindowSchedule(clock, window_s)
        self.history = MetricsHistory(clock, connections, rng)
        # These three are by `end_round_index`.
        self.entries: dict[int, Entry] = {}
        self.sums: dict[int, dict[Manifest, HeldSum]] = {}
        self.active_end_rounds: set[int] = set()
        # The `end_round_index` under which this peer holds, or has held, each sum of a stopped peer.
        self._stop_end_rounds = BoundedDict[Manifest, int](_MAX_HELD_SUM_COUNT)
        # The negative of what the open window has given as cover.
        self._open_corrections: dict[str, MetricTotal] = {}
        self._counters = counters
        # What earlier entries have of `_STEP_COUNTER_NAMES`.
        self._taken_counts = Counter[str]()
        self._opening_byte_count = 0
        self._remaining_read_count = 0
        # While the peer is stopping, the time after which it no longer waits for another peer to take its metrics.
        self.stop_deadline: float | None = None
        self.is_closing = False

    @property
    def is_in_use(self) -> bool:
        """Whether the fleet has collected a window lately, and so will probably collect the next."""
        latest_round = self.history.latest_version[0]
        max_age_rounds = RETENTION_ROUNDS + self.schedule.window_rounds
        return bool(self.active_end_rounds) or 0 < latest_round > self._clock.swarm_round - max_age_rounds

    def advance(self, peer_id: int, byte_count: int, is_current: Callable[[], bool]) -> None:
        """Close the open window if it has ended, and drop what is obsolete. This run has sent `byte_count` bytes."""
        clock, schedule = self._clock, self.schedule
        if (rounds := schedule.close_due_window(is_current)) is not None:
            content = self.take_open_values(peer_id, rounds)
            # A peer that slept through the end of the window was not live.
            if clock.swarm_round < rounds.stop + schedule.window_rounds / 2:
                is_split = self._connections.incompatible.get_recent_version() is not None
                byte_rate = min(round((byte_count - self._opening_byte_count) / len(rounds)), MAX_DIGIT)
                census = replace(
                    content.census, peer_count=1, current_count=int(is_current()), split_count=int(is_split)
                )
                content = replace(content, census=replace(census, bytes_sent_per_round=byte_rate))
            self.entries[rounds.stop], self._opening_byte_count = Entry(content), byte_count
            was_read, self._remaining_read_count = self._remaining_read_count > 0, self._remaining_read_count - 1
            if content.totals or rounds.stop in self.sums or was_read:
                self.activate_window(rounds.stop)
            # It schedules the end of the next window.
            self.advance(peer_id, byte_count, is_current)
        for end_round in [each for each in {*self.entries, *self.sums, *self.active_end_rounds} if self._is_over(each)]:
            self.entries.pop(end_round, None)
            self.sums.pop(end_round, None)
            self.active_end_rounds.discard(end_round)

    def apply_settings(self, window_s: float) -> None:
        self.schedule.apply_settings(window_s)
        for held in [each for sums in self.sums.values() for each in sums.values()]:
            if self._has_other_open_end(held.content):
                del self.sums[held.content.end_round_index][held.content.manifest]
                self._stop_end_rounds.pop(held.content.manifest, None)
                self.hold_sum(held.content)

    def begin_stop(self, timeout_s: float = math.inf) -> None:
        """Hand the metrics over once the peer waits for nothing else, and in time for its `timeout_s`."""
        self.stop_deadline = self._clock.now + max(timeout_s / 2, timeout_s - 1)

    def cancel_stop(self) -> None:
        self.stop_deadline = None

    def begin_close(self, timeout_s: float) -> None:
        """Hand the metrics over at once. The peer stops after `timeout_s`, so the batches are planned for that."""
        if not self.is_closing:
            self.is_closing, self.stop_deadline = True, self._clock.now + timeout_s
            self._clock.schedule(self._clock.now)

    def activate_window(self, end_round: int) -> None:
        # The sender's clock may be slightly ahead.
        is_plausible = end_round <= self._clock.swarm_round + 1 and not self._is_over(end_round)
        if is_plausible and len(self.active_end_rounds) < MAX_ACTIVE_WINDOW_COUNT:
            self.active_end_rounds.add(end_round)

    def hold_sum(self, content: MetricSum, *, needs_copy: bool = False) -> None:
        """Keep `content`, and forward it even if this peer has done so before, since it has come back."""
        if content.last_round_index is None and not content.census.peer_count:
            last_round = max(0, min(self._clock.swarm_round, content.end_round_index - 1))
            content = replace(content, last_round_index=last_round)
        if self._has_other_open_end(content):
            rounds = self.schedule.get_open_rounds()
            content = replace(content, end_round_index=rounds.stop, round_count=len(rounds))
        # Two holders that get new settings in different windows give their copies different ends.
        if self._stop_end_rounds.get(content.manifest, content.end_round_index) != content.end_round_index:
            return
        if not self._is_over(content.end_round_index) and sum(map(len, self.sums.values())) < _MAX_HELD_SUM_COUNT:
            if not content.census.peer_count:
                self._stop_end_rounds.put(content.manifest, content.end_round_index)
            self.sums.setdefault(content.end_round_index, {})[content.manifest] = HeldSum(content, None, needs_copy)
            if content.totals and content.end_round_index <= self._clock.swarm_round:
                self.activate_window(content.end_round_index)

    def list_countable_sums(self, end_round: int) -> list[MetricSum]:
        """Return the sums of the window `end_round`, less those of which an earlier result may have counted a copy."""
        sums = [each.content for each in self.sums.get(end_round, {}).values()]
        first_round = min(
            (each.last_round_index for each in sums if each.last_round_index is not None), default=end_round
        )
        windows = self.history.list_windows(range(first_round + 1, end_round))
        return [each for each in sums if not any(may_include_sum(window, each) for window in windows)]

    def create_manifest(self) -> Manifest:
        return Manifest.from_range(self._rng.getrandbits(63), 0, 1)

    def take_open_values(self, peer_id: int, rounds: range) -> MetricSum:
        """Return a new entry of the window `rounds`, with what was recorded since the last call."""
        totals, self._open_corrections = self._compute_open_totals(peer_id), {}
        self.recorder.take_values()
        counts = self._count_steps()
        census = Census(**{key: min(count - self._taken_counts[key], MAX_DIGIT) for key, count in counts.items()})
        self._taken_counts = Counter(counts)
        return MetricSum(rounds.stop, len(rounds), self.create_manifest(), census, totals)

    def has_untaken_step_counts(self) -> bool:
        return any(count > self._taken_counts[key] for key, count in self._count_steps().items())

    def find_divisible_totals(self, end_round: int) -> dict[str, MetricTotal]:
        """Return this peer's totals in the window `end_round`, unless an owner may have them."""
        if end_round == self.schedule.get_open_rounds().stop:
            return self._compute_open_totals(0)
        entry = self.entries.get(end_round)
        return entry.content.totals if entry is not None and not entry.collection_ids else {}

    def adjust_totals(self, end_round: int, totals: dict[str, MetricTotal], sign: int) -> None:
        """Add `sign` times `totals` to those that `find_divisible_totals` returns, if it has all of their names."""
        if not totals.keys() <= (previous := self.find_divisible_totals(end_round)).keys():
            return
        added, is_open = scale_totals(totals, Fraction(sign)), end_round == self.schedule.get_open_rounds().stop
        for name, total in totals.items():
            factor = 1 + sign * total.example_units / max(1, previous[name].example_units)
            self.recorder.scale_unsent_values(name, factor, is_taken=not is_open)
        if is_open:
            self._open_corrections = add_totals(self._open_corrections, added)
        elif (entry := self.entries.get(end_round)) is not None:
            entry.content = replace(entry.content, totals=add_totals(entry.content.totals, added))

    def poll_metrics(self, window_count: int) -> FleetMetrics | None:
        """Return the last `window_count` finished windows, or None while the peer is catching up."""
        self._remaining_read_count = _READ_WINDOW_COUNT
        return self.history.get_metrics(window_count) if self.history.catch_up(self.schedule.duration_s) else None

    def handle_request(self, connection: Connection, request: MetricsRequest) -> None:
        # Only a client's request is a read. A neighbor's would start a catch-up that spreads to every peer.
        is_ready = connection.remote is not None or self.poll_metrics(1) is not None
        self.history.send_reply(connection, request, is_ready=is_ready)

    def _count_steps(self) -> dict[str, int]:
        return {key: sum(self._counters[name] for name in names) for key, names in _STEP_COUNTER_NAMES.items()}

    def _compute_open_totals(self, peer_id: int) -> dict[str, MetricTotal]:
        totals = {name: convert_to_total(value, peer_id) for name, value in self.recorder.get_values().items()}
        return add_totals(totals, self._open_corrections)

    def _has_other_open_end(self, content: MetricSum) -> bool:
        """Return whether `content` is of the open window, but has the end that it had with other settings."""
        rounds, end_round = self.schedule.get_open_rounds(), content.end_round_index
        is_next_window = end_round - content.round_count >= rounds.stop
        return not (content.census.peer_count or is_next_window) and rounds.start < end_round != rounds.stop

    def _is_over(self, end_round: int) -> bool:
        age_rounds = self._clock.swarm_round - end_round
        is_in_range = -2 * self.schedule.window_rounds <= age_rounds < RETENTION_ROUNDS
        return not is_in_range or self.history.has_window(end_round)
