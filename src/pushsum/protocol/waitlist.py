"""Peers that found no free transfer slot here and have no other candidate, in the order of their arrival.

Rounds keep their phase, so at a listener that many peers depend on, the same few would otherwise win every slot.
A waiting peer is declined like any other and blocks on nothing. It is contacted when its turn comes.
"""

from pushsum.protocol.connections import Connection, Connections

_MAX_WAITING_COUNT = 64


class Waitlist:
    def __init__(self, connections: Connections) -> None:
        self._connections = connections
        # Keyed by peer id, so that a slow peer keeps its position when its idle connection closes.
        self._waiting: dict[int, Connection] = {}

    def add(self, connection: Connection) -> None:
        self._waiting[connection.peer.peer_id] = connection
        if len(self._waiting) > _MAX_WAITING_COUNT:
            closed_ids = (key for key, each in self._waiting.items() if not self._connections.is_open(each))
            del self._waiting[next(closed_ids, connection.peer.peer_id)]

    def remove(self, connection: Connection) -> None:
        self._waiting.pop(connection.peer.peer_id, None)

    def find_next(self) -> Connection | None:
        connections = self._connections
        reachable = (each for each in self._waiting.values() if connections.is_open(each))
        return next((each for each in reachable if not connections.is_unresponsive(each)), None)
