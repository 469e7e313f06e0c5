"""The delays that show overload: of this peer's own timers, and of each other peer's replies.

A timeout under overload closes a working connection, and the handshakes and failovers that follow add to the load.
The few peers that serve many others are the slowest, so the replies of quick peers must not erase their round trips.
"""

import itertools
import statistics
from collections.abc import Iterable

from pushsum.base import tuning
from pushsum.base.limits import BoundedDict
from pushsum.overlay.connection import Connection

_MAX_MEASURED_PEER_COUNT = 128


class OverloadDetector:
    def __init__(self) -> None:
        # This peer's rendezvous, on which its new routes depend.
        self.rendezvous: str | None = None
        # By `Connection.remote_key`, in the order of their last measurement.
        self._round_trips_s = BoundedDict[str | int | None, float](_MAX_MEASURED_PEER_COUNT)
        self._median_round_trip_s = self._last_round_trip_s = self._stall_s = 0.0
        # A slow average of the delay. It covers the failovers that follow a long overload.
        self._sustained_delay_s = 0.0

    @property
    def _recent_delay_s(self) -> float:
        return max(self._median_round_trip_s, self._stall_s, self._round_trips_s.get(self.rendezvous, 0.0))

    def compute_delay_s(self, *connections: Connection) -> float:
        """Return the delay of an exchange on `connections`. Without any, one slow partner does not raise it."""
        round_trips_s = (self._round_trips_s.get(each.remote_key, 0.0) for each in connections)
        return max(self._recent_delay_s, self._sustained_delay_s, *round_trips_s)

    def record_stall(self, duration_s: float) -> None:
        self._stall_s = max(self._stall_s, duration_s)

    def record_handshake(self, connection: Connection, duration_s: float) -> None:
        """Replace the round trip of the new `connection`. A quick handshake shows that an earlier delay has ended."""
        self._round_trips_s.pop(connection.remote_key, None)
        self.record_round_trip(connection, duration_s / tuning.HANDSHAKE_ROUND_TRIP_COUNT)

    def record_round_trip(self, connection: Connection, duration_s: float, *, is_upper_bound: bool = False) -> None:
        """Measure `connection`. A `duration_s` that `is_upper_bound` can only lower its round trip."""
        previous_s = self._round_trips_s.get(connection.remote_key, 0.0)
        self._last_round_trip_s = min(duration_s, previous_s) if is_upper_bound else duration_s
        # A loaded peer answers many requests at once, the latest of them quickly. Only the last lowers the estimate.
        decay = 1.0 if connection.is_waiting else tuning.ROUND_TRIP_DECAY
        self._round_trips_s.put(connection.remote_key, max(decay * previous_s, self._last_round_trip_s))
        recent_s = itertools.islice(reversed(self._round_trips_s.values()), tuning.OVERLOAD_SAMPLE_COUNT)
        self._median_round_trip_s = statistics.median_low(recent_s)

    def start_round(self, late_connections: Iterable[Connection]) -> None:
        """Lower the stall, and each round trip but those of `late_connections` towards the last one measured."""
        self._sustained_delay_s += (self._recent_delay_s - self._sustained_delay_s) / tuning.OVERLOAD_AVERAGE_ROUNDS
        self._stall_s *= tuning.OVERLOAD_DECAY
        for key in self._round_trips_s.keys() - {each.remote_key for each in late_connections}:
            excess_s = max(0.0, self._round_trips_s[key] - self._last_round_trip_s)
            self._round_trips_s[key] -= (1 - tuning.OVERLOAD_DECAY) * excess_s
