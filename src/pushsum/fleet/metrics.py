"""Fleet metrics: one scalar push-sum for each window of swarm rounds, over the connections that are open anyway.

    | window: peers record | mixing: each peer pushes half of its mass to a neighbor, 36 times | finished

Nothing is saved, and only a handover is acknowledged. A fault can lose mass, which the markers reveal.
Groups play no part, so metrics also cover the peers that fail to mix the model. See journal/fleet-metrics.md.
"""

import math

from pushsum.errors import ProtocolError
from pushsum.fleet.metrics_handover import ReceiverSearch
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
from pushsum.wire.messages.metrics import (
    MetricHandover,
    MetricHandoverMessage,
    MetricHandoverReply,
    MetricNames,
    MetricShare,
    MetricsMessage,
    MetricsReply,
    MetricsRequest,
)
from pushsum.wire.versions import Feature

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
        self._period_s = self._clock.period_s
        self._window_rounds = self._count_window_rounds(window_s)
        # The swarm round in which `_window_rounds` last changed.
        self._resized_round = 0
        self._contributor_bit = 1 << (self._state.ledger.peer_id % CONTRIBUTOR_BIT_COUNT)
        self.recorder = MetricRecorder()
        self._history = MetricsHistory(context)
        # By `end_round_index` and `round_count`. Peers that resize the window at different times cover other rounds.
        self._masses: dict[tuple[int, int], WindowMass] = {}
        # The keys of `_masses` that have values of this peer, none of which has been sent.
        self._unsent_keys: set[tuple[int, int]] = set()
        # Set while the peer is stopping.
        self._search: ReceiverSearch | None = None
        # Whether a handover has finished. Only a dormant peer can begin another.
        self._is_stopped = False
        # The receiver and the content of an unanswered `MetricHandover`.
        self._offer: tuple[Connection, list[WindowMass]] | None = None
        self._names: dict[int, str] = {}
        # The start of the present recording is a monotonic time, so that it moves with a jump of the swarm time.
        self._opened_at = self._clock.now
        # A first partner may have restarted too, with a swarm time that has yet to jump.
        self._may_close_at = self._clock.now + self._period_s
        self._closed_round = self._opening_byte_count = self._byte_count = 0
        self._push_at = self._clock.now
        # When each connection last carried a share of this peer.
        self._pushed_at: dict[Connection, float] = {}

    def record_bytes_sent(self, byte_count: int) -> None:
        """Record that the peer has sent `byte_count` bytes since it started."""
        self._byte_count = byte_count

    def apply_settings(self, window_s: float) -> None:
        """Use `window_s` and the clock's round period. The open window keeps its start, and gets a new end."""
        clock = self._clock
        self._opened_at = clock.now - (clock.now - self._opened_at) * clock.period_s / self._period_s
        self._period_s = clock.period_s
        # A longer round period can set the swarm round back.
        self._closed_round = min(self._closed_round, clock.swarm_round)
        if (window_rounds := self._count_window_rounds(window_s)) != self._window_rounds:
            for mass in self._masses.values():
                if not mass.is_stale(clock.swarm_round, self._window_rounds):
                    mass.sent_round = clock.swarm_round
            self._window_rounds, self._resized_round = window_rounds, clock.swarm_round
            for key in [key for key, mass in self._masses.items() if self._is_of_open_window(mass)]:
                self._add_mass(self._masses.pop(key))

    def advance(self, *, is_current: bool) -> None:
        """Close, mix and finish the windows that are due. A window that closes records `is_current`."""
        clock, mixing_rounds = self._clock, MIXING_WINDOW_COUNT * self._window_rounds
        if clock.is_due(max(clock.get_time(self._get_open_rounds().stop), self._may_close_at)):
            self._close_window(is_current)
        for mass in list(self._masses.values()):
            if clock.is_due(clock.get_time(self._get_mixing_start_round(mass) + mixing_rounds)):
                self._finish_window(mass)
        interval_s = self._duration_s / _SHARES_PER_WINDOW
        # New settings may have shortened the interval.
        self._push_at = min(self._push_at, clock.now + interval_s)
        if clock.is_due(self._push_at, slack_s=interval_s / 2):
            self._push_at = max(self._push_at + interval_s, clock.now + interval_s / 2)
            clock.schedule(self._push_at + interval_s / 2)
            self._push_share()

    def hand_over(self, *, may_wait: bool = True) -> bool:
        """Give all mass, and what was recorded in the open window, to another peer. Return False while waiting.

        Recorded values wait for an acknowledgment if `may_wait`. The loss of other mass shows in the markers.
        """
        if is_dormant := self._is_stopped:
            # The window that was open at the last handover may have ended since.
            self._opened_at = self._clock.now
        if (recorded := self._take_recorded_mass()).values:
            self._add_mass(recorded)
            if is_dormant:
                self._search = ReceiverSearch(self._context, self._membership, is_dormant=True)
        search = self._search = self._search or ReceiverSearch(self._context, self._membership)
        if self._offer is not None and self._connections.get(self._offer[0].connection_id) is None:
            # A receiver replies before it closes the connection, unless it has crashed or has not read the offer.
            self._settle_offer(self._offer[0], is_accepted=False)
        self._is_stopped = not may_wait
        has_values = self._offer is not None or bool(self._list_held_hashes())
        may_wait = may_wait and has_values and not self._clock.is_due(search.deadline)
        if self._offer is not None or not self._masses:
            return not may_wait
        if (connection := search.choose_receiver(may_dial=may_wait)) is None:
            return not (may_wait and search.is_dialing)
        masses, self._masses = list(self._masses.values()), {}
        self._count_exposures(masses)
        if may_wait and Feature.METRIC_HANDOVER in connection.features:
            self._offer = connection, masses
            self._send_message(connection, MetricHandover(encode_share(masses), tuple(self._names.values())))
            return False
        self._send_message(connection, encode_share(masses))
        self._send_names(connection)
        return True

    def defer_mixing(self) -> bool:
        """Return whether a dormant peer has woken only to hand its values over, and so should join no group."""
        return self._search is not None and self._search.is_dormant and not self._clock.is_due(self._search.deadline)

    def cancel_handover(self) -> None:
        """Accept the metrics of stopping peers again."""
        self._search = self._offer = None
        self._is_stopped = False

    def poll_metrics(self, window_count: int) -> FleetMetrics | None:
        """Return the last `window_count` finished windows, or None while the peer is catching up."""
        return self._history.get_metrics(window_count) if self._history.catch_up(self._duration_s) else None

    def handle_message(self, connection: Connection, message: MetricsMessage | MetricHandoverMessage) -> None:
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
        elif isinstance(message, MetricHandover):
            if self._search is None:
                for mass in decode_share(message.share):
                    self._add_mass(mass, is_received=True)
                self._add_names(message.names)
            self._send_message(connection, MetricHandoverReply(is_accepted=self._search is None))
        elif isinstance(message, MetricHandoverReply):
            self._settle_offer(connection, is_accepted=message.is_accepted)
        elif not message.is_reply:
            self._send_names(connection)
        else:
            self._add_names(message.names)

    def _settle_offer(self, connection: Connection, *, is_accepted: bool) -> None:
        if self._offer is not None and self._offer[0] is connection:
            (_, masses), self._offer = self._offer, None
            for mass in () if is_accepted else masses:
                self._add_mass(mass)

    def _add_names(self, names: tuple[str, ...]) -> None:
        if not all(map(is_valid_name, names)):
            raise ProtocolError("a metric's name is empty, too long or not printable")
        self._names |= {hash_name(name): name for name in names}
        self._prune_names()

    def _count_window_rounds(self, window_s: float) -> int:
        return max(MIN_WINDOW_ROUNDS, round(min(window_s / self._clock.period_s, _MAX_WINDOW_ROUNDS)))

    @property
    def _duration_s(self) -> float:
        return self._window_rounds * self._clock.period_s

    def _get_open_rounds(self) -> range:
        clock, window_rounds = self._clock, self._window_rounds
        opened_round = max(self._closed_round, (clock.swarm_time - (clock.now - self._opened_at)) / clock.period_s)
        start_round = max(self._closed_round, math.floor(opened_round / window_rounds) * window_rounds)
        return range(start_round, (max(start_round, self._resized_round) // window_rounds + 1) * window_rounds)

    def _get_mixing_start_round(self, mass: WindowMass) -> int:
        """A resize changes the interval between shares, so the windows that are mixing start their schedule again."""
        return max(mass.end_round_index, self._resized_round)

    def _take_recorded_mass(self) -> WindowMass:
        rounds = self._get_open_rounds()
        mass = WindowMass(rounds.stop, len(rounds))
        mass.is_large_fleet = self._history.max_peer_count >= MIN_LARGE_FLEET_PEER_COUNT
        for name, value in self.recorder.take_values().items():
            key = hash_name(name)
            self._names[key], mass.values[key] = name, value
            mass.contributor_bitmaps[key] = self._contributor_bit
        self._unsent_keys &= self._masses.keys()
        if mass.values:
            self._unsent_keys.add((mass.end_round_index, mass.round_count))
        return mass

    def _count_exposures(self, masses: list[WindowMass]) -> None:
        """Count those of `masses`, which are about to be sent, that first show a neighbor this peer's values."""
        keys = self._unsent_keys.intersection((mass.end_round_index, mass.round_count) for mass in masses)
        self._unsent_keys -= keys
        if keys:
            self.recorder.mark_taken_values_sent()
        self._counters.update(unmasked_metric_shares=len(keys), exposed_uploads=len(keys))

    def _close_window(self, is_current: bool) -> None:
        clock, mass, byte_count = self._clock, self._take_recorded_mass(), self._byte_count
        # A peer that slept through the end of the window was not live, and its mass would have no time to mix.
        if clock.swarm_round < mass.end_round_index + self._window_rounds / 2:
            mass.is_current = MetricValue(float(is_current), 1.0)
            mass.bytes_sent_per_round = MetricValue((byte_count - self._opening_byte_count) / mass.round_count, 1.0)
            mass.is_split = MetricValue(float(self._connections.incompatible.get_recent_version() is not None), 1.0)
            mass.markers[self._draw_marker_id()] = 1.0
            self._add_mass(mass)
        self._opened_at, self._closed_round, self._opening_byte_count = clock.now, mass.end_round_index, byte_count

    def _draw_marker_id(self) -> int:
        return self._rng.getrandbits(32)

    def _is_of_open_window(self, mass: WindowMass) -> bool:
        """Return whether `mass` has values that were handed over in rounds which this peer is still recording."""
        rounds = self._get_open_rounds()
        return not mass.markers and rounds.start < mass.end_round_index < rounds.stop + mass.round_count

    def _add_mass(self, mass: WindowMass, *, is_received: bool = False) -> None:
        if self._is_of_open_window(mass):
            # No peer closes a window at the end that it had before a resize.
            rounds = self._get_open_rounds()
            if (mass.end_round_index, mass.round_count) in self._unsent_keys:
                self._unsent_keys.add((rounds.stop, len(rounds)))
            mass.end_round_index, mass.round_count = rounds.stop, len(rounds)
        age_windows = (self._clock.swarm_round - self._get_mixing_start_round(mass)) / self._window_rounds
        key = mass.end_round_index, mass.round_count
        has_room = key in self._masses or len(self._masses) < _MAX_HELD_WINDOW_COUNT
        if has_room and abs(age_windows) < MIXING_WINDOW_COUNT:
            empty_mass = WindowMass(mass.end_round_index, mass.round_count, sent_round=self._clock.swarm_round)
            held = self._masses.setdefault(key, empty_mass)
            if is_received:
                held.add_share(mass, self._clock.swarm_round)
            else:
                held.add_mass(mass)

    def _finish_window(self, mass: WindowMass) -> None:
        start_round, window_rounds = self._get_mixing_start_round(mass), self._window_rounds
        # Markers cannot reveal the peers that this one never heard of, because it was asleep or cut off.
        has_received = mass.received_round >= start_round + window_rounds
        has_mixed = (
            has_received and not mass.is_stale(self._clock.swarm_round, window_rounds)
        ) or self._membership.is_alone
        is_settled = mass.moved_round < start_round + (MIXING_WINDOW_COUNT - _SETTLED_WINDOWS) * window_rounds
        window = mass.estimate_window(self._names) if has_mixed and is_settled else None
        # A result for far fewer peers than are connected is this peer's own mass, returned by new neighbors.
        if window is not None and 2 * window.peer_count > len(list_metrics_neighbors(self._connections)):
            self._history.add_windows((window,))
        del self._masses[mass.end_round_index, mass.round_count]
        self._prune_names()

    def _push_share(self) -> None:
        swarm_round = self._clock.swarm_round
        closed = (mass for (end_round, _), mass in sorted(self._masses.items()) if end_round <= swarm_round)
        masses = [mass for mass in closed if not mass.is_stale(swarm_round, self._window_rounds)]
        if not masses or (connection := self._choose_receiver()) is None:
            return
        for mass in masses:
            mass.halve_mass()
            mass.sent_round = swarm_round
        self._pushed_at[connection] = self._clock.now
        self._count_exposures(masses)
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
        offered = self._offer[1] if self._offer else ()
        return {key for mass in (*self._masses.values(), *offered) for key in mass.values}

    def _prune_names(self) -> None:
        held_hashes = self._list_held_hashes()
        self._names = {key: name for key, name in self._names.items() if key in held_hashes}

    def _send_names(self, connection: Connection) -> None:
        self._send_message(connection, MetricNames(tuple(self._names.values()), is_reply=True))

    def _send_message(self, connection: Connection, message: MetricShare | MetricNames | MetricHandoverMessage) -> None:
        size_bytes = sum(map(len, MESSAGE_SERIALIZER.encode(message)))
        self._counters["metrics_bytes_sent"] += size_bytes + _MESSAGE_OVERHEAD_BYTES
        self._connections.send(connection, message, resets_idle_time=False)
