"""Simulated connections: latency, shared bandwidth, partitions and message faults.

A connection delivers in order, as TCP does, unless `MessageFaults` says otherwise. A partition stalls traffic
without telling either end, and healing releases it.
"""

import random
from collections import Counter, deque
from dataclasses import dataclass, field
from typing import Protocol

from pushsum.protocol.messages import MESSAGE_SERIALIZER, Message
from pushsum.simulation.scheduler import Scheduler

# TCP and TLS 1.3 take one round trip each.
_HANDSHAKE_ROUND_TRIP_COUNT = 2
_SIZE_SAMPLE_PERIOD = 23


class Process(Protocol):
    """One run of a peer, as the network sees it."""

    def handle_connected(self, socket: "Socket") -> None: ...

    def handle_message(self, socket: "Socket", message: Message) -> None: ...

    def handle_progress(self, socket: "Socket") -> None: ...

    def handle_disconnected(self, socket: "Socket") -> None: ...


@dataclass(eq=False, slots=True)
class Host:
    """A machine with one link, which its transfers share equally in each direction."""

    name: str
    bytes_per_s: float
    is_powered: bool = True
    listener: Process | None = None
    upload_count: int = 0
    download_count: int = 0
    counters: Counter[str] = field(default_factory=Counter)


@dataclass(slots=True)
class _Packet:
    # None closes the connection.
    message: Message | None
    # Bytes that have yet to cross the link, and the unscaled model bytes among all of them.
    remaining_bytes: float = 0.0
    model_bytes: int = 0


@dataclass(eq=False, slots=True)
class Socket:
    """One end of a connection. `process` is None once this end is closed."""

    host: Host
    remote_host: Host
    process: Process | None
    connection_id: int = 0
    remote: "Socket | None" = None
    queue: deque[_Packet] = field(default_factory=deque)
    is_sending: bool = True
    last_arrival: float = 0.0


@dataclass(frozen=True, slots=True)
class MessageFaults:
    """Probabilities for each message. Safety must not rely on TLS ruling out loss, duplication and reordering."""

    max_delay_s: float
    loss: float = 0.0
    duplication: float = 0.0
    reordering: float = 0.0
    delay: float = 0.0
    cut: float = 0.0


@dataclass(frozen=True, slots=True)
class LinkModel:
    round_trip_s: float
    # Bandwidth is divided anew, and the receiver is told of progress, at this interval.
    progress_interval_s: float
    # Each byte of model data occupies the link as this many, so that a small model takes as long as a large one.
    model_scale: float = 1.0


class Network:
    def __init__(self, scheduler: Scheduler, rng: random.Random, links: LinkModel) -> None:
        self.hosts: dict[str, Host] = {}
        self.faults: MessageFaults | None = None
        self._scheduler = scheduler
        self._rng = rng
        self._links = links
        self._blocked_routes: set[tuple[str, str]] = set()
        self._stalled_sockets: list[Socket] = []
        self._message_counts: Counter[type] = Counter()
        self._message_sizes: dict[type, int] = {}

    def set_blocked_routes(self, routes: set[tuple[str, str]]) -> None:
        """Stall all traffic on the (source, destination) `routes`, and release it on all others."""
        self._blocked_routes = routes
        stalled_sockets, self._stalled_sockets = self._stalled_sockets, []
        for socket in stalled_sockets:
            self._send_queued(socket)

    def dial(self, process: Process, host: Host, connection_id: int, address: str) -> Socket:
        """Start a connection. An unreachable or powered-off host never answers."""
        socket = Socket(host, self.hosts[address.rpartition(":")[0]], process, connection_id)
        host.counters["dials"] += 1
        host.counters["dead_dials"] += socket.remote_host.listener is None
        self._scheduler.call_later(_HANDSHAKE_ROUND_TRIP_COUNT * self._links.round_trip_s, self._connect, socket)
        return socket

    def send(self, socket: Socket, message: Message) -> None:
        model_bytes, message_type = 0, type(message)
        self._message_counts[message_type] += 1
        is_model_data = _carries_model_data(message)
        # Serializing is a large part of the run time. Control messages are immutable, so a sample gives their size.
        if is_model_data or self.faults is not None or self._message_counts[message_type] % _SIZE_SAMPLE_PERIOD == 1:
            parts = MESSAGE_SERIALIZER.encode(message)
            message = MESSAGE_SERIALIZER.decode(bytearray().join(parts))
            self._message_sizes[message_type] = sum(map(len, parts))
            model_bytes = sum(map(len, parts[1:])) if is_model_data else 0
        size = self._message_sizes[message_type]
        socket.host.counters["messages"] += 1
        socket.host.counters["control_bytes"] += size - model_bytes
        self._enqueue(socket, _Packet(message, size + model_bytes * (self._links.model_scale - 1), model_bytes))

    def close(self, socket: Socket) -> None:
        """Close this end. Small queued messages still arrive; a large one is abandoned with all that follows it."""
        socket.process = None
        max_bytes = socket.host.bytes_per_s * self._links.progress_interval_s
        if any(packet.remaining_bytes > max_bytes for packet in socket.queue):
            while socket.queue.pop().remaining_bytes <= max_bytes:
                pass
        self._enqueue(socket, _Packet(None))

    def drop(self, socket: Socket) -> None:
        """Drop this end with no notice. The other end is reset when it sends to a host that is running."""
        socket.process = None
        socket.queue.clear()

    def cut(self, socket: Socket) -> None:
        """Reset the connection, as a NAT does. Each end notices at its own time."""
        for end in (socket, socket.remote):
            if end is not None:
                end.queue.clear()
                end.is_sending, end.remote = True, None
                self._scheduler.call_later(self._rng.uniform(0, 4 * self._links.round_trip_s), self._deliver, end, None)

    def _connect(self, socket: Socket) -> None:
        source, destination = socket.host, socket.remote_host
        routes = {(source.name, destination.name), (destination.name, source.name)}
        if socket.process is None or not destination.is_powered or routes & self._blocked_routes:
            return
        if destination.listener is None:
            self._deliver(socket, None)
            return
        source.counters["handshakes"] += 1
        socket.remote = Socket(destination, source, destination.listener, remote=socket, is_sending=False)
        destination.listener.handle_connected(socket.remote)
        # A process that dials itself may have crashed while accepting.
        if socket.process is not None:
            socket.process.handle_connected(socket)
            self._send_queued(socket)

    def _enqueue(self, socket: Socket, packet: _Packet) -> None:
        socket.queue.append(packet)
        if not socket.is_sending:
            self._send_queued(socket)

    def _send_queued(self, socket: Socket) -> None:
        socket.is_sending = True
        while socket.queue and socket.remote is not None:
            packet = socket.queue[0]
            if (socket.host.name, socket.remote_host.name) in self._blocked_routes:
                self._stalled_sockets.append(socket)
                return
            if packet.model_bytes:
                socket.host.upload_count += 1
                socket.remote_host.download_count += 1
                # Transfers that start together must all be counted before the first takes its part of the link.
                self._scheduler.call_later(0.0, self._transfer, socket, packet)
                return
            socket.queue.popleft()
            rate = min(socket.host.bytes_per_s, socket.remote_host.bytes_per_s)
            self._transmit(socket, socket.remote, packet.message, packet.remaining_bytes / rate)
        socket.is_sending = False

    def _transfer(self, socket: Socket, packet: _Packet, has_progressed: bool = False) -> None:
        """Move the next part of a message with model data, or finish it."""
        source, destination, remote = socket.host, socket.remote_host, socket.remote
        is_abandoned = not socket.queue or socket.queue[0] is not packet
        is_blocked = (source.name, destination.name) in self._blocked_routes
        if remote is None or is_abandoned or is_blocked or packet.remaining_bytes <= 0:
            source.upload_count -= 1
            destination.download_count -= 1
            if remote is not None and not is_abandoned and not is_blocked:
                self._transmit(socket, remote, socket.queue.popleft().message, 0.0)
            self._send_queued(socket)
            return
        if has_progressed and remote.process is not None:
            remote.process.handle_progress(remote)
        rate = min(source.bytes_per_s / source.upload_count, destination.bytes_per_s / destination.download_count)
        moved_bytes = min(packet.remaining_bytes, rate * self._links.progress_interval_s)
        packet.remaining_bytes -= moved_bytes
        source.counters["scaled_model_bytes"] += round(moved_bytes)
        self._scheduler.call_later(moved_bytes / rate, self._transfer, socket, packet, True)

    def _transmit(self, socket: Socket, remote: Socket, message: Message | None, duration_s: float) -> None:
        delay_s = duration_s + self._links.round_trip_s / 2
        faults, draw = self.faults, self._rng.random
        if faults is not None and message is not None:
            if draw() < faults.cut:
                self._scheduler.log_event("network", "cut before", type(message).__name__, "from", socket.host.name)
                self.cut(socket)
                return
            if draw() < faults.duplication:
                self._scheduler.call_later(delay_s + draw() ** 4 * faults.max_delay_s, self._deliver, remote, message)
            if draw() < faults.loss:
                self._scheduler.log_event("network", "lost", type(message).__name__, "from", socket.host.name)
                return
            if draw() < faults.reordering:
                self._scheduler.call_later(delay_s + draw() ** 4 * faults.max_delay_s, self._deliver, remote, message)
                return
            if draw() < faults.delay:
                delay_s += draw() ** 2 * faults.max_delay_s
        socket.last_arrival = max(socket.last_arrival, self._scheduler.now + delay_s)
        self._scheduler.call_at(socket.last_arrival, self._deliver, remote, message)

    def _deliver(self, socket: Socket, message: Message | None) -> None:
        process = socket.process
        if process is None:
            if message is not None and socket.host.is_powered:
                self._enqueue(socket, _Packet(None))
        elif message is None:
            self.drop(socket)
            process.handle_disconnected(socket)
        else:
            process.handle_message(socket, message)


def _carries_model_data(message: Message) -> bool:
    return hasattr(message, "content") or hasattr(message, "values")
