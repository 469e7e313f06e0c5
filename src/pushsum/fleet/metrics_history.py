"""The finished windows of fleet metrics. They are kept in memory, and a read first catches up with some neighbors."""

import math

from pushsum.base.arrays import Buffer
from pushsum.errors import ProtocolError
from pushsum.fleet.metrics_recorder import MAX_NAME_COUNT, is_valid_name
from pushsum.fleet.metrics_results import MAX_WINDOW_COUNT, FleetMetrics, MetricsWindow
from pushsum.overlay.connections import Connection, Connections
from pushsum.overlay.context import Component, PeerContext
from pushsum.serialization import DecodeError, Serializer
from pushsum.wire.messages import MAX_SCALAR_MESSAGE_SIZE_BYTES
from pushsum.wire.messages.metrics import MetricsReply, MetricsRequest
from pushsum.wire.versions import Feature

_NEIGHBOR_COUNT = 3
# A read waits this long for them. A later reply serves the next read.
_CATCH_UP_TIMEOUT_S = 2.0
# Peer counts that differ by more than this factor are from two sides of a partition.
_PARTITION_RATIO = 1.5
_MAX_ROUND_INDEX = 2**63
_REQUEST = "metrics"
_SERIALIZER: Serializer[FleetMetrics] = Serializer(FleetMetrics, MAX_SCALAR_MESSAGE_SIZE_BYTES)


class MetricsHistory(Component):
    def __init__(self, context: PeerContext) -> None:
        super().__init__(context)
        # By `end_round_index`.
        self._windows: dict[int, MetricsWindow] = {}
        self._asked: list[Connection] = []
        # When neighbors were last asked, and when that was for the last request that got a reply.
        self._asked_at = self._caught_up_at = -math.inf

    @property
    def max_peer_count(self) -> int:
        """The largest `peer_count` of any window that is kept, or 0."""
        return max((window.peer_count for window in self._windows.values()), default=0)

    def add_windows(self, windows: tuple[MetricsWindow, ...]) -> None:
        """Of two results for one window, keep that of the larger side of a partition, or else the better mixed."""
        for window in windows:
            pair = self._windows.get(window.end_round_index, window), window
            min_peer_count = max(each.peer_count for each in pair) / _PARTITION_RATIO
            self._windows[window.end_round_index] = min(
                pair, key=lambda each: (each.peer_count < min_peer_count, each.mixing_error)
            )
        for end_round_index in sorted(self._windows)[:-MAX_WINDOW_COUNT]:
            del self._windows[end_round_index]

    def catch_up(self, window_duration_s: float) -> bool:
        """Ask neighbors for the windows that this peer may lack, unless it just has. Return False while waiting."""
        clock, neighbors = self._clock, list_metrics_neighbors(self._connections)
        if neighbors and clock.now >= self._asked_at + _CATCH_UP_TIMEOUT_S + window_duration_s / 2:
            # Public peers tend to run longest, and to receive the most shares.
            neighbors.sort(key=lambda each: (each.contact.address is None, self._rng.random()))
            window_count = min((clock.now - self._caught_up_at) / window_duration_s + 2, MAX_WINDOW_COUNT)
            self._asked, self._asked_at = neighbors[:_NEIGHBOR_COUNT], clock.now
            for connection in self._asked:
                self._connections.send_request(connection, MetricsRequest(int(window_count)), _REQUEST)
        is_waiting = any(_REQUEST in each.requests for each in self._asked)
        return not is_waiting or clock.is_due(self._asked_at + _CATCH_UP_TIMEOUT_S)

    def get_metrics(self, window_count: int) -> FleetMetrics:
        clock, end_rounds = self._clock, sorted(self._windows)[-window_count:]
        return FleetMetrics(
            clock.swarm_time / clock.period_s, clock.period_s, tuple(self._windows[each] for each in end_rounds)
        )

    def build_reply(self, request: MetricsRequest) -> MetricsReply:
        if not 0 < request.window_count <= MAX_WINDOW_COUNT:
            raise ProtocolError(f"window_count must be from 1 to {MAX_WINDOW_COUNT}, got {request.window_count!r:.40}")
        return MetricsReply(b"".join(_SERIALIZER.encode(self.get_metrics(request.window_count))))

    def handle_reply(self, connection: Connection, reply: MetricsReply) -> None:
        if self._connections.complete_request(connection, _REQUEST) is not None:
            windows = decode_metrics(reply.report).windows
            self.add_windows(tuple(each for each in windows if each.end_round_index <= self._clock.swarm_round))
            if windows:
                self._caught_up_at = self._asked_at


def list_metrics_neighbors(connections: Connections) -> list[Connection]:
    """Return those of `connections` whose other end takes part in fleet metrics."""
    return [each for each in connections if Feature.FLEET_METRICS in each.features]


def decode_metrics(data: Buffer) -> FleetMetrics:
    """Return the content of a MetricsReply, or raise ProtocolError."""
    try:
        metrics = _SERIALIZER.decode(data)
    except DecodeError as error:
        raise ProtocolError(f"invalid fleet metrics: {error}") from error
    if not all(map(_is_valid_window, metrics.windows)):
        raise ProtocolError("invalid fleet metrics: a round, a peer count or a name is out of range")
    return metrics


def _is_valid_window(window: MetricsWindow) -> bool:
    has_valid_names = len(window.metrics) <= MAX_NAME_COUNT and all(map(is_valid_name, window.metrics))
    return has_valid_names and 0 < window.peer_count < 2**32 and 0 <= window.end_round_index <= _MAX_ROUND_INDEX
