"""Open requests, the round trips that they measure, and the timeout of each connection.

Each request has its own deadline. When that passes, a ping follows the request. Both directions keep their order, so
a request that is unanswered when the ping returns was lost, and only its own bytes can delay that. A connection that
stays silent for the timeout while anything is awaited has failed.
"""

import math
from collections.abc import Hashable
from typing import Any

from pushsum.base import tuning
from pushsum.base.limits import BoundedDict, compute_backoff_s
from pushsum.overlay.clock import Clock
from pushsum.overlay.connection import Connection
from pushsum.overlay.effects import Effects
from pushsum.overlay.overload import OverloadDetector
from pushsum.overlay.timeouts import Timeouts
from pushsum.wire.messages import Ping

_MAX_SILENT_PEER_COUNT = 128


class Requests:
    def __init__(self, clock: Clock, effects: Effects[Any]) -> None:
        self._clock = clock
        self._effects = effects
        # The connections that may be awaiting something, in a dict for its order.
        self._waiting: dict[Connection, None] = {}
        self._resumed_at = clock.now
        self._slowest_round_trip_s = 0.0
        # The timeout grows while nobody answers, until the next measured round trip.
        self._backoff_timeout_s = 0.0
        self.overload = OverloadDetector()
        # By peer id, the incarnations whose last connection has timed out, until they answer a request or a ping.
        self._silent_incarnations = BoundedDict[int, int](_MAX_SILENT_PEER_COUNT)
        # The total time in which this peer did not run. Each stall counts for at most the shortest timeout.
        self.stalled_s = 0.0

    @property
    def timeouts(self) -> Timeouts:
        return self.compute_timeouts()

    @property
    def overload_factor(self) -> float:
        """1 unless this peer, its rendezvous or most of its partners are overloaded. It slows what can wait."""
        return 1 + self.compute_overload_s() / Timeouts(self._clock.period_s).base_s

    @property
    def uptime_s(self) -> float:
        """The time since this peer's last pause or sleep. A longer duration does not measure the network."""
        return self._clock.now - self._resumed_at

    @property
    def has_slow_round_trips(self) -> bool:
        return max(self._slowest_round_trip_s, self.overload.compute_delay_s()) > self.timeouts.congested_round_trip_s

    def compute_timeouts(self, *connections: Connection) -> Timeouts:
        """Return the intervals for an exchange on `connections`, which are at least those of `timeouts`."""
        round_trip_s = max(self._slowest_round_trip_s, self.overload.compute_delay_s(*connections))
        measured_s = max(tuning.TIMEOUT_ROUND_TRIP_FACTOR * round_trip_s, self._backoff_timeout_s)
        return Timeouts(self._clock.period_s, measured_s)

    def compute_overload_s(self, *connections: Connection) -> float:
        """Return what overload adds to the shortest timeout of an exchange on `connections`.

        A run that reconnects after a timeout was only slow. With the same timeout, it might never be measured.
        """
        measured_s = tuning.TIMEOUT_ROUND_TRIP_FACTOR * self.overload.compute_delay_s(*connections)
        timeouts = Timeouts(self._clock.period_s, measured_s)
        remotes = (each.remote for each in connections if each.remote is not None)
        was_silent = any(self.has_timed_out(each.peer_id, each.incarnation) for each in remotes)
        return max(timeouts.failure_s - timeouts.base_s, timeouts.base_s * was_silent)

    def has_timed_out(self, peer_id: int, incarnation: int) -> bool:
        """Return whether the last connection to that run has ended in silence, so that it may only be busy."""
        return self._silent_incarnations.get(peer_id) == incarnation

    def start_round(self) -> None:
        cutoff = self._clock.now - self._clock.retry_s
        self.overload.start_round(each for each in self._waiting if each.remote_host and each.silent_since < cutoff)

    def list_watched(self) -> list[Connection]:
        return list(self._waiting)

    def watch(self, connection: Connection) -> None:
        """Count the silence of `connection` from now, unless it is waiting already."""
        if not connection.is_waiting:
            connection.silent_since = self._clock.now
        self._waiting[connection] = None
        self._clock.schedule(self._clock.now + self.timeouts.request_s)

    def unwatch(self, connection: Connection) -> None:
        self._waiting.pop(connection, None)
        is_silent = connection.is_waiting and self._clock.now >= connection.silent_since + self.timeouts.base_s
        if is_silent and connection.remote is not None:
            self._silent_incarnations.put(connection.remote.peer_id, connection.remote.incarnation)

    def start(self, connection: Connection, key: Hashable) -> None:
        """Put `key` in `connection.requests`, where it stays until `complete`, or until the request is found lost."""
        self.watch(connection)
        connection.requests[key] = self._clock.now

    def complete(self, connection: Connection, key: Hashable) -> float | None:
        """End the request `key` and return its duration, or None if the reply is a duplicate or comes too late."""
        if (sent_at := connection.requests.pop(key, None)) is None:
            return None
        self._record_answer(connection)
        # The duration may include a payload, so it can only lower the estimate.
        self._observe_round_trip(min(self._clock.now - sent_at, self._slowest_round_trip_s))
        self.overload.record_round_trip(connection, self._clock.now - sent_at, is_upper_bound=True)
        return self._clock.now - sent_at

    def ping(self, connection: Connection, silent_since: float = math.inf) -> None:
        """Find out whether the other end is alive, within the timeout from now or from `silent_since`."""
        now = self._clock.now
        if connection.ping_sent_at is None or self._clock.is_due(connection.ping_sent_at + self.timeouts.lost_ping_s):
            self.watch(connection)
            connection.silent_since = min(connection.silent_since, max(silent_since, now - self.timeouts.request_s))
            connection.ping_sent_at = now
            connection.ping_number += 1
            self._effects.sends.append((connection.connection_id, Ping(connection.ping_number, is_reply=False)))

    def handle_ping(self, connection: Connection, ping: Ping) -> None:
        if not ping.is_reply:
            self._effects.sends.append((connection.connection_id, Ping(ping.number, is_reply=True)))
        elif ping.number == connection.ping_number and (ping_sent_at := connection.ping_sent_at) is not None:
            connection.ping_sent_at = None
            self._record_answer(connection)
            connection.requests = {key: time for key, time in connection.requests.items() if time >= ping_sent_at}
            if connection.progressed_at < ping_sent_at:
                self.overload.record_round_trip(connection, self._measure_round_trip(ping_sent_at))

    def record_handshake(self, connection: Connection) -> None:
        """Measure the outbound `connection`, whose Hello has just been answered."""
        if connection.dialed_address is not None:
            self._measure_round_trip(connection.opened_at)
        self.overload.record_handshake(connection, min(self._clock.now - connection.opened_at, self.uptime_s))

    def extend_deadlines(self, duration_s: float) -> None:
        """Extend every deadline by `duration_s`, a time in which this peer did not run."""
        stall_s = min(duration_s, self.timeouts.request_s)
        self._observe_round_trip(stall_s)
        self.overload.record_stall(stall_s)
        self.stalled_s += min(duration_s, self.timeouts.base_s)
        self._resumed_at = self._clock.now
        for connection in self._waiting:
            connection.silent_since = min(self._clock.now, connection.silent_since + duration_s)

    def back_off(self, expired_timeout_s: float) -> None:
        """Make the timeout longer than `expired_timeout_s`, until the next measured round trip."""
        self._backoff_timeout_s = compute_backoff_s(expired_timeout_s, 1, factor=tuning.TIMEOUT_BACKOFF_FACTOR)

    def _record_answer(self, connection: Connection) -> None:
        connection.has_answered = True
        if connection.remote is not None:
            self._silent_incarnations.pop(connection.remote.peer_id, None)

    def _measure_round_trip(self, started_at: float) -> float:
        """Record and return a round trip without a payload, from `started_at` until now."""
        duration_s = min(self._clock.now - started_at, self.uptime_s)
        self._observe_round_trip(duration_s)
        return duration_s

    def _observe_round_trip(self, duration_s: float) -> None:
        self._slowest_round_trip_s = max(self._slowest_round_trip_s * tuning.ROUND_TRIP_DECAY, duration_s)
        self._backoff_timeout_s = 0.0
