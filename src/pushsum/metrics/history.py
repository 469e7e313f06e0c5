"""The finished windows of fleet metrics. They are kept in memory, and a read first catches up with some neighbors."""

import math
import random
from collections.abc import Iterable
from dataclasses import replace

from pushsum.base.arrays import Buffer
from pushsum.errors import ProtocolError
from pushsum.metrics.results import MAX_WINDOW_COUNT, FleetMetrics, MetricsWindow
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connection, Connections
from pushsum.serialization import DecodeError, Serializer
from pushsum.wire.messages import MAX_SCALAR_MESSAGE_SIZE_BYTES
from pushsum.wire.messages.metrics import MAX_NAME_COUNT, MetricsReply, MetricsRequest, is_valid_name

_NEIGHBOR_COUNT = 3
# A read waits this long for them. A later reply serves the next read.
_FETCH_TIMEOUT_S = 2.0
_MAX_ROUND_INDEX = 2**62
_REQUEST = "metrics"
_SERIALIZER: Serializer[FleetMetrics] = Serializer(FleetMetrics, MAX_SCALAR_MESSAGE_SIZE_BYTES)


class MetricsHistory:
    def __init__(self, clock: Clock, connections: Connections, rng: random.Random) -> None:
        self._clock = clock
        self._connections = connections
        self._rng = rng
        # By `end_round_index`.
        self._windows: dict[int, MetricsWindow] = {}
        # The `end_round_index` and the `peer_count` of the last window.
        self.latest_version = 0, 0
        # The connections of the last request, and its time.
        self._asked: list[Connection] = []
        self._asked_at = -math.inf
        # When a read last asked neighbors.
        self._catch_up_at = -math.inf

    def has_window(self, end_round: int) -> bool:
        return end_round in self._windows

    def list_windows(self, end_rounds: range) -> list[MetricsWindow]:
        return [window for end_round, window in self._windows.items() if end_round in end_rounds]

    def add_windows(self, windows: Iterable[MetricsWindow]) -> None:
        """Of two results for one window, keep that with more peers. They may overlap, so they are never added."""
        for window in windows:
            known = self._windows.get(window.end_round_index, window)
            self._windows[window.end_round_index] = max(known, window, key=_rank_window)
            self.latest_version = max(self.latest_version, (window.end_round_index, window.peer_count))
        for end_round_index in sorted(self._windows)[:-MAX_WINDOW_COUNT]:
            del self._windows[end_round_index]
        self._clock.schedule(self._clock.now)

    def request_windows(self, connections: list[Connection], request: MetricsRequest) -> None:
        self._asked, self._asked_at = connections, self._clock.now
        for connection in connections:
            self._connections.send_request(connection, request, _REQUEST)

    def is_fetching(self) -> bool:
        is_unanswered = any(_REQUEST in each.requests for each in self._asked)
        return is_unanswered and not self._clock.is_due(self._asked_at + _FETCH_TIMEOUT_S)

    def catch_up(self, window_duration_s: float) -> bool:
        """Ask neighbors for missing and better results of any age, unless it just has. Return False while waiting."""
        now = self._clock.now
        if now >= self._catch_up_at + _FETCH_TIMEOUT_S + window_duration_s / 2 and (
            neighbors := [each for each in self._connections if _REQUEST not in each.requests]
        ):
            # Public peers tend to run longest.
            neighbors.sort(key=lambda each: (each.contact.address is None, self._rng.random()))
            peer_counts = {key: each.peer_count for key, each in self._windows.items()}
            self._catch_up_at = now
            self.request_windows(neighbors[:_NEIGHBOR_COUNT], MetricsRequest(MAX_WINDOW_COUNT, peer_counts))
        return not self.is_fetching()

    def get_metrics(self, window_count: int) -> FleetMetrics:
        clock, end_rounds = self._clock, sorted(self._windows)[-window_count:]
        return FleetMetrics(
            clock.swarm_time / clock.period_s, clock.period_s, tuple(self._windows[each] for each in end_rounds)
        )

    def send_reply(self, connection: Connection, request: MetricsRequest, *, is_ready: bool) -> None:
        if not 0 < request.window_count <= MAX_WINDOW_COUNT:
            raise ProtocolError(f"window_count must be from 1 to {MAX_WINDOW_COUNT}, got {request.window_count!r:.40}")
        metrics, known = self.get_metrics(request.window_count), request.known_peer_counts
        windows = tuple(each for each in metrics.windows if each.peer_count > known.get(each.end_round_index, -1))
        report = b"".join(_SERIALIZER.encode(replace(metrics, windows=windows))) if is_ready else b""
        self._connections.send(connection, MetricsReply(report), resets_idle_time=False)

    def handle_reply(self, connection: Connection, reply: MetricsReply) -> None:
        if self._connections.complete_request(connection, _REQUEST) is not None:
            windows = decode_metrics(reply.report).windows
            self.add_windows(each for each in windows if each.end_round_index <= self._clock.swarm_round)


def decode_metrics(data: Buffer) -> FleetMetrics:
    """Return the content of a MetricsReply, or raise ProtocolError."""
    try:
        metrics = _SERIALIZER.decode(data)
    except DecodeError as error:
        raise ProtocolError(f"invalid fleet metrics: {error}") from error
    if not all(map(_is_valid_window, metrics.windows)):
        raise ProtocolError("invalid fleet metrics: a round, a peer count or a name is out of range")
    return metrics


def _rank_window(window: MetricsWindow) -> tuple[int, float]:
    return window.peer_count, sum(each.example_count for each in window.metrics.values())


def _is_valid_window(window: MetricsWindow) -> bool:
    has_valid_names = len(window.metrics) <= MAX_NAME_COUNT and all(map(is_valid_name, window.metrics))
    return has_valid_names and 0 <= window.peer_count < 2**32 and 0 <= window.end_round_index <= _MAX_ROUND_INDEX
