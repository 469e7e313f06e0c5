"""Peers with the real `Connections` and `Calls`, on ordered links with latency, bandwidth and seeded loss."""

import heapq
import itertools
from collections import Counter
from collections.abc import Callable
from random import Random
from unittest.mock import Mock

from pushsum.base.saved_clock import SavedClock
from pushsum.errors import ProtocolError
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connections, Contact
from pushsum.overlay.effects import Effects
from pushsum.rpc.calls import Calls
from pushsum.serialization import Serializer
from pushsum.settings import SwarmSettings
from pushsum.wire.messages import MAX_HEADER_SIZE_BYTES, Ping
from pushsum.wire.messages.calls import CallMessage

PERIOD_S = 5.0
FAILURE_S = 4.0
LATENCY_S = 0.025
MAX_PAYLOAD_SIZE_BYTES = 8 * 2**20
MALFORMED_PREFIX = b"malformed"
MAX_STEP_COUNT = 100_000
SERIALIZER = Serializer(CallMessage | Ping, MAX_HEADER_SIZE_BYTES)


def decode_body(data: bytes) -> bytes:
    if data.startswith(MALFORMED_PREFIX):
        raise ProtocolError("the body is malformed")
    return data


class Peer:
    def __init__(self, peer_id: int) -> None:
        self.contact = Contact(peer_id, 1, None)
        self.clock = Clock(SavedClock(), SwarmSettings(round_period_s=PERIOD_S), 0.0, 0.0)
        self.effects = Effects()
        self.counters = Counter()
        self.connections = Connections(self.clock, self.effects, self.counters, Mock())
        self.calls = Calls(
            self.clock,
            self.connections,
            Random(peer_id),
            self.counters,
            peer_id,
            bytes,
            decode_body,
            MAX_PAYLOAD_SIZE_BYTES,
        )
        self.requests = []

    def receive_message(self, connection_id: int, message) -> None:
        if (connection := self.connections.get(connection_id)) is None:
            return
        self.connections.record_message(connection)
        if isinstance(message, Ping):
            self.connections.requests.handle_ping(connection, message)
        else:
            self.calls.handle_message(connection, message)

    def advance(self) -> None:
        self.clock.clear_timer()
        self.connections.advance(avoids_relaying=False)
        self.requests += self.calls.take_requests()
        self.calls.advance()


class Network:
    """Three peers, of which peer 0 is connected to the other two."""

    def __init__(self, seed: int = 0, loss_rate: float = 0.0, bits_per_s: float = 20e6) -> None:
        self.now = 0.0
        self.rng = Random(seed)
        self.loss_rate = loss_rate
        self.peers = [Peer(peer_id) for peer_id in range(3)]
        self.silent_peer_ids = set()
        self.sent_messages = []
        self._bits_per_s = bits_per_s
        self._sequence = itertools.count(1)
        self._destinations = {}
        self._busy_until = {}
        self._deliveries = []
        self.connect_peer(1)
        self.connect_peer(2)

    def connect_peer(self, peer_id: int) -> None:
        """Connect peer 0 to `peer_id`. The messages in transit on their previous connection are lost."""
        connection_id = next(self._sequence)
        for local, remote in itertools.permutations((self.peers[0], self.peers[peer_id])):
            local.connections.register(local.connections.accept(connection_id), remote.contact, local.contact.peer_id)
            self._destinations[local, connection_id] = remote

    def run_for(self, duration_s: float, is_done: Callable[[], object] = lambda: False) -> None:
        deadline = self.now + duration_s
        for _ in range(MAX_STEP_COUNT):
            for peer in self.peers:
                peer.advance()
                self._transmit_messages(peer)
            if is_done() or self.now >= deadline:
                return
            arrival_time = self._deliveries[0][0] if self._deliveries else deadline
            self.now = min(deadline, arrival_time, *(peer.clock.deadline for peer in self.peers))
            for peer in self.peers:
                peer.clock.set_time(self.now)
            while self._deliveries and self._deliveries[0][0] <= self.now:
                _, _, peer, connection_id, data = heapq.heappop(self._deliveries)
                peer.receive_message(connection_id, SERIALIZER.decode(data))
        raise AssertionError(f"more than {MAX_STEP_COUNT} steps at time {self.now}")

    def run_until(self, is_done: Callable[[], object], timeout_s: float = 300.0) -> None:
        self.run_for(timeout_s, is_done)
        assert is_done(), f"the condition is false after {timeout_s} s"

    def _transmit_messages(self, peer: Peer) -> None:
        for connection_id, message in peer.effects.sends:
            self.sent_messages.append(message)
            # A lost ping closes its connection, which `silent_peer_ids` covers.
            is_lost = not isinstance(message, Ping) and self.rng.random() < self.loss_rate
            if is_lost or peer.contact.peer_id in self.silent_peer_ids:
                continue
            link, data = (peer, connection_id), b"".join(SERIALIZER.encode(message))
            sent_at = max(self.now, self._busy_until.get(link, 0.0)) + 8 * len(data) / self._bits_per_s
            self._busy_until[link] = sent_at
            delivery = sent_at + LATENCY_S, next(self._sequence), self._destinations[link], connection_id, data
            heapq.heappush(self._deliveries, delivery)
        peer.effects.sends.clear()
