"""Fleet metrics: one scalar push-sum for each window of swarm rounds, over the connections that are open anyway.

    | window: peers record | mixing: each peer pushes half of its mass to a neighbor, 36 times | finished

Nothing is saved or acknowledged. A fault can lose mass, which the markers reveal, and the next window starts afresh.
Groups play no part, so metrics also cover the peers that fail to mix the model. See journal/fleet-metrics.md.
"""

import math

from pushsum.errors import ProtocolError
from pushsum.fleet.metrics_history import MetricsHistory, list_metrics_neighbors
from pushsum.fleet.metrics_recorder import MetricRecorder, is_valid_name
from pushsum.fleet.metrics_results import FleetMetrics, MetricValue
from pushsum.fleet.metrics_window import (
    CONTRIBUTOR_BIT_COUNT,
    MIN_LARGE_FLEET_PEER_COUNT,
    WindowMass,
    decode_share,
    encode_share,
    hash_name,
)
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.overlay.membership import Membership
from pushsum.wire.messages import MESSAGE_SERIALIZER
from pushsum.wire.messages.metrics import MetricNames, MetricShare, MetricsMessage, MetricsReply, MetricsRequest

# A shorter window would cost over 2 kB a round.
MIN_WINDOW_ROUNDS = 6
_MAX_WINDOW_ROUNDS = 2**31
MIXING_WINDOW_COUNT = 2
_SHARES_PER_WINDOW = 18
# The last part of the mixing, in which no share may move a result that is reported.
_SETTLED_WINDOWS = 0.4
# Room for a leaver's open window, and for the windows of peers that have another round period.
_MAX_HELD_WINDOW_COUNT = 8
# The frame header and the TLS record around a message.
_MESSAGE_OVERHEAD_BYTES = 30


class MetricsAggregator(Component):
    def __init__(self, context: PeerContext, membership: Membership, window_s: float) -> None:
        super().__init__(context)
        self._membership = membership
        self.window_s = window_s
        self._contributor_bit = 1 << (self._state.ledger.peer_id % CONTRIBUTOR_BIT_COUNT)
        self.recorder = MetricRecorder()
        self._history = MetricsHistory(context)
        # By `end_round_index`.
        self._masses: dict[int, WindowMass] = {}
        self._names: dict[int, str] = {}
        # The start of the present recording is a monotonic time, so that it moves with a jump of the swarm time.
        self._opened_at = self._clock.now
        self._closed_round = self._opening_byte_count = self._byte_count = 0
        self._push_at = self._clock.now
        # When each connection last carried a share of this peer.
        self._pushed_at: dict[Connection, float] = {}

    def record_bytes_sent(self, byte_count: int) -> None:
        """Record that the peer has sent `byte_count` bytes since it started."""
        self._byte_count = byte_count

    def advance(self, *, is_current: bool) -> None:
        """Close, mix and finish the windows that are due. A window that closes records `is_current`."""
        clock, mixing_rounds = self._clock, MIXING_WINDOW_COUNT * self._window_rounds
        if clock.is_due(clock.get_time(self._get_open_end_round())):
            self._close_window(is_current)
        for mass in list(self._masses.values()):
            if clock.is_due(clock.get_time(mass.end_round_index + mixing_rounds)):
                self._finish_window(mass)
        interval_s = self._duration_s / _SHARES_PER_WINDOW
        # New settings may have shortened the interval.
        self._push_at = min(self._push_at, clock.now + interval_s)
        if clock.is_due(self._push_at, slack_s=interval_s / 2):
            self._push_at = max(self._push_at + interval_s, clock.now + interval_s / 2)
            clock.schedule(self._push_at + interval_s / 2)
            self._push_share()

    def hand_over(self) -> None:
        """Give all mass, and what was recorded in the open window, to the neighbor that was heard last."""
        self._add_mass(self._take_recorded_mass())
        if neighbors := list_metrics_neighbors(self._connections):
            connection = max(neighbors, key=lambda each: each.heard_at)
            self._send_message(connection, encode_share(list(self._masses.values())))
            self._send_names(connection)
        self._masses.clear()

    def poll_metrics(self, window_count: int) -> FleetMetrics | None:
        """Return the last `window_count` finished windows, or None while the peer is catching up."""
        return self._history.get_metrics(window_count) if self._history.catch_up(self._duration_s) else None

    def handle_message(self, connection: Connection, message: MetricsMessage) -> None:
        if isinstance(message, MetricsRequest):
            # Only a client's request starts a catch-up, which would otherwise spread to every peer.
            is_ready = connection.remote is not None or self._history.catch_up(self._duration_s)
            reply = self._history.build_reply(message) if is_ready else MetricsReply(b"")
            self._connections.send(connection, reply, resets_idle_time=False)
        elif isinstance(message, MetricsReply):
            self._history.handle_reply(connection, message)
        elif isinstance(message, MetricShare):
            for mass in decode_share(message):
                self._add_mass(mass, is_received=True)
            if self._list_held_hashes() - self._names.keys():
                self._send_message(connection, MetricNames((), is_reply=False))
        elif not message.is_reply:
            self._send_names(connection)
        elif all(map(is_valid_name, message.names)):
            self._names |= {hash_name(name): name for name in message.names}
            self._prune_names()
        else:
            raise ProtocolError("a metric's name is empty, too long or not printable")

    @property
    def _window_rounds(self) -> int:
        return max(MIN_WINDOW_ROUNDS, round(min(self.window_s / self._clock.period_s, _MAX_WINDOW_ROUNDS)))

    @property
    def _duration_s(self) -> float:
        return self._window_rounds * self._clock.period_s

    def _get_open_end_round(self) -> int:
        clock, window_rounds = self._clock, self._window_rounds
        opened_round = max(self._closed_round, (clock.swarm_time - (clock.now - self._opened_at)) / clock.period_s)
        return (math.floor(opened_round / window_rounds) + 1) * window_rounds

    def _take_recorded_mass(self) -> WindowMass:
        mass = WindowMass(self._get_open_end_round(), self._window_rounds)
        mass.is_large_fleet = self._history.max_peer_count >= MIN_LARGE_FLEET_PEER_COUNT
        for name, value in self.recorder.take_values().items():
            key = hash_name(name)
            self._names[key], mass.values[key] = name, value
            mass.contributor_bitmaps[key] = self._contributor_bit
        return mass

    def _close_window(self, is_current: bool) -> None:
        clock, mass, byte_count = self._clock, self._take_recorded_mass(), self._byte_count
        # A peer that slept through the end of the window was not live, and its mass would have no time to mix.
        if clock.swarm_round < mass.end_round_index + mass.round_count / 2:
            mass.is_current = MetricValue(float(is_current), 1.0)
            mass.bytes_sent_per_round = MetricValue((byte_count - self._opening_byte_count) / mass.round_count, 1.0)
            mass.is_split = MetricValue(float(self._connections.incompatible.get_recent_version() is not None), 1.0)
            mass.markers[self._draw_marker_id()] = 1.0
            self._add_mass(mass)
        self._opened_at, self._closed_round, self._opening_byte_count = clock.now, mass.end_round_index, byte_count

    def _draw_marker_id(self) -> int:
        return self._rng.getrandbits(32)

    def _add_mass(self, mass: WindowMass, *, is_received: bool = False) -> None:
        age_windows = (self._clock.swarm_round - mass.end_round_index) / self._window_rounds
        has_room = mass.end_round_index in self._masses or len(self._masses) < _MAX_HELD_WINDOW_COUNT
        if has_room and abs(age_windows) < MIXING_WINDOW_COUNT:
            empty_mass = WindowMass(mass.end_round_index, mass.round_count, sent_round=self._clock.swarm_round)
            held = self._masses.setdefault(mass.end_round_index, empty_mass)
            if is_received:
                held.add_share(mass, self._clock.swarm_round)
            else:
                held.add_mass(mass)

    def _finish_window(self, mass: WindowMass) -> None:
        # Markers cannot reveal the peers that this one never heard of, because it was asleep or cut off.
        has_received = mass.received_round >= mass.end_round_index + self._window_rounds
        has_mixed = (has_received and not mass.is_stale(self._clock.swarm_round)) or self._membership.is_alone
        is_settled = (
            mass.moved_round < mass.end_round_index + (MIXING_WINDOW_COUNT - _SETTLED_WINDOWS) * self._window_rounds
        )
        window = mass.estimate_window(self._names) if has_mixed and is_settled else None
        # A result for far fewer peers than are connected is this peer's own mass, returned by new neighbors.
        if window is not None and 2 * window.peer_count > len(list_metrics_neighbors(self._connections)):
            self._history.add_windows((window,))
        del self._masses[mass.end_round_index]
        self._prune_names()

    def _push_share(self) -> None:
        swarm_round = self._clock.swarm_round
        end_rounds = sorted(each for each in self._masses if each <= swarm_round)[-MIXING_WINDOW_COUNT:]
        masses = [self._masses[each] for each in end_rounds if not self._masses[each].is_stale(swarm_round)]
        if not masses or (connection := self._choose_receiver()) is None:
            return
        for mass in masses:
            mass.halve_mass()
            mass.sent_round = swarm_round
        self._pushed_at[connection] = self._clock.now
        self._send_message(connection, encode_share(masses))

    def _choose_receiver(self) -> Connection | None:
        """Take the connections in turn. One that has been silent since its last share is skipped, as it may be dead."""
        neighbors = list_metrics_neighbors(self._connections)
        self._pushed_at = {each: self._pushed_at.get(each, -math.inf) for each in neighbors}
        candidates = [each for each, pushed_at in self._pushed_at.items() if each.heard_at > pushed_at]
        # A tunnel costs its relay as many bytes again.
        return min(
            candidates, key=lambda each: (each.is_relayed, self._pushed_at[each], self._rng.random()), default=None
        )

    def _list_held_hashes(self) -> set[int]:
        return {key for mass in self._masses.values() for key in mass.values}

    def _prune_names(self) -> None:
        held_hashes = self._list_held_hashes()
        self._names = {key: name for key, name in self._names.items() if key in held_hashes}

    def _send_names(self, connection: Connection) -> None:
        self._send_message(connection, MetricNames(tuple(self._names.values()), is_reply=True))

    def _send_message(self, connection: Connection, message: MetricShare | MetricNames) -> None:
        size_bytes = sum(map(len, MESSAGE_SERIALIZER.encode(message)))
        self._counters["metrics_bytes_sent"] += size_bytes + _MESSAGE_OVERHEAD_BYTES
        self._connections.send(connection, message, resets_idle_time=False)
