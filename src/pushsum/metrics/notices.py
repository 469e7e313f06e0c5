"""Floods which windows are active and which was finished last. A peer fetches a result from the first that has it."""

from pushsum.metrics.state import RETENTION_ROUNDS, MetricsState
from pushsum.overlay.connections import Connection
from pushsum.roster.context import Context
from pushsum.roster.neighbors import Neighbors
from pushsum.wire.messages.metrics import MetricsNotice, MetricsRequest

_EMPTY_NOTICE = MetricsNotice((), 0, 0)


class NoticeGossip:
    def __init__(self, context: Context, state: MetricsState, neighbors: Neighbors) -> None:
        self._context = context
        self._state = state
        self._neighbors = neighbors
        # The last notices on each connection to a neighbor.
        self._sent: dict[Connection, MetricsNotice] = {}
        self._received: dict[Connection, MetricsNotice] = {}
        # The connections whose notice has a result that this peer has yet to ask for.
        self._sources: list[Connection] = []

    def handle_notice(self, connection: Connection, notice: MetricsNotice) -> None:
        self._received[connection] = notice
        for end_round in notice.active_end_rounds:
            self._state.activate_window(end_round)
        if _get_version(notice) > self._state.history.latest_version and connection not in self._sources:
            self._sources.append(connection)

    def advance(self) -> None:
        state, connections = self._state, self._context.connections
        self._received = {key: each for key, each in self._received.items() if connections.get(key.connection_id)}
        self._fetch_results()
        if not state.is_in_use:
            self._sent.clear()
            return
        notice = MetricsNotice(tuple(sorted(state.active_end_rounds)), *state.history.latest_version)
        linked = (each.connection for each in self._neighbors.linked)
        self._sent = {each: self._sent.get(each, _EMPTY_NOTICE) for each in linked}
        for connection, sent in self._sent.items():
            if notice != sent and _has_news(notice, sent, self._received.get(connection, _EMPTY_NOTICE)):
                self._sent[connection] = notice
                connections.send(connection, notice, resets_idle_time=False)

    def _fetch_results(self) -> None:
        history, window_rounds = self._state.history, self._state.schedule.window_rounds
        while self._sources and not history.is_fetching():
            connection = self._sources.pop(0)
            if (notice := self._received.get(connection)) and _get_version(notice) > history.latest_version:
                # An owner must not collect a window again that the swarm has finished.
                missed_rounds = min(notice.latest_end_round - history.latest_version[0], RETENTION_ROUNDS)
                history.request_windows([connection], MetricsRequest(max(1, -(-missed_rounds // window_rounds))))


def _get_version(notice: MetricsNotice) -> tuple[int, int]:
    return notice.latest_end_round, notice.latest_peer_count


def _has_news(notice: MetricsNotice, sent: MetricsNotice, received: MetricsNotice) -> bool:
    has_new_window = not set(notice.active_end_rounds) <= {*sent.active_end_rounds, *received.active_end_rounds}
    return has_new_window or _get_version(notice) > max(_get_version(sent), _get_version(received))
