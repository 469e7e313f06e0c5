"""Simulated connections: latency, shared bandwidth, partitions and message faults.

A connection delivers in order, as TCP does, unless `MessageFaults` says otherwise. A partition stalls traffic
without telling either end, and healing releases it. `_connect` alone decides whether a dial reaches a listener, and
`is_blocked` whether a route carries traffic. Reachability is not transitive: two hosts have no route if they share no
address family or their pair is blocked, and healing changes neither.
"""

import itertools
import math
import random
from collections import Counter, deque
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from typing import Protocol

from pushsum.base.device_limits import NO_LIMITS, DeviceLimits
from pushsum.network.shaping import DEFAULT_PIECE_DURATION_S
from pushsum.overlay.effects import Dial
from pushsum.testing.simulator.processor import Processor
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.wire.messages import MESSAGE_SERIALIZER, Message

# TCP and TLS 1.3 take one round trip each.
_HANDSHAKE_ROUND_TRIP_COUNT = 2
_SIZE_SAMPLE_PERIOD = 23
PUNCH_PORT = 7401
DUAL_STACK = frozenset((4, 6))


def format_address(host_name: str) -> str:
    return f"{host_name}:7400"


class Process(Protocol):
    """One run of a peer, as the network sees it."""

    is_paused: bool

    def handle_connected(self, socket: "Socket") -> None: ...

    def handle_message(self, socket: "Socket", message: Message) -> None: ...

    def handle_progress(self, socket: "Socket") -> None: ...

    def handle_disconnected(self, socket: "Socket") -> None: ...


@dataclass(eq=False, slots=True)
class Host:
    """A machine with one link, which its transfers share equally in each direction."""

    name: str
    bytes_per_s: float
    # A host behind "home" or "symmetric" NAT drops unsolicited connections, and only the first can punch.
    nat_kind: str = "none"
    is_powered: bool = True
    listener: Process | None = None
    upload_count: int = 0
    download_count: int = 0
    # When the "upload" and the "download" direction of the link will have carried their queued control messages.
    control_end_times: dict[str, float] = field(default_factory=dict)
    # The `bytes_per_s` for which those times were computed.
    control_bytes_per_s: float = 0.0
    counters: Counter[str] = field(default_factory=Counter)
    # Including what it has relayed.
    sent_byte_count: int = 0
    address_change_count: int = 0
    ip_versions: frozenset[int] = DUAL_STACK
    # With None, computing takes no time.
    processor: Processor | None = None
    # If set, each batch takes as long as this clock advances during it. With a real clock, a run does not repeat.
    read_cpu_time_s: Callable[[], float] | None = None
    # Those in its certificate, as other hosts see them.
    limits: DeviceLimits = NO_LIMITS

    @property
    def external_name(self) -> str:
        """The host part of the address at which others see it."""
        return f"{self.name}.{self.address_change_count}" if self.address_change_count else self.name


@dataclass(slots=True)
class _Packet:
    # None closes the connection.
    message: Message | None
    # Scaled bytes that have yet to cross the link.
    remaining_bytes: float = 0.0
    has_payload: bool = False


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
    remote_port: int = 0
    # For a tunnel, its relays' handles, nearest first. Tunnels and relays end with the connections that they depend on.
    relays: list["Socket"] = field(default_factory=list)
    dependents: list["Socket"] = field(default_factory=list)
    carriers: list["Socket"] = field(default_factory=list)
    # When traffic in either direction last renewed the connection's NAT mappings.
    renewed_at: float = math.inf

    def list_hops(self) -> list["Socket"]:
        """Return one end of each TCP connection that its traffic crosses."""
        return [carrier for relay in self.relays for carrier in relay.carriers] if self.relays else [self]

    def list_senders(self) -> list[Host]:
        return [self.host, *(relay.host for relay in self.relays)]

    def __str__(self) -> str:
        return f"[{self.connection_id} {self.remote_host.name}]"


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
    # Of a fast host, in each direction.
    bytes_per_s: float
    round_trip_s: float
    # Bandwidth is divided anew, and the receiver is told of progress, at this interval.
    progress_interval_s: float
    # Each byte of model data occupies the link as this many, so that a small model takes as long as a large one.
    model_scale: float = 1.0
    # A NAT forgets a connection that has been idle for this long, and then drops its packets without a reset.
    mapping_lifetime_s: float = math.inf


class Network:
    def __init__(
        self,
        scheduler: Scheduler,
        rng: random.Random,
        links: LinkModel,
        list_payloads: Callable[[Message], list[tuple[str, int]]],
        size_sample_period: int = _SIZE_SAMPLE_PERIOD,
    ) -> None:
        """`list_payloads` returns the kind and size in bytes of the variable parts of a message.

        All kinds but "control" are model data. Of the messages without any, one in `size_sample_period` of each type
        is serialized.
        """
        self._list_payloads = list_payloads
        self._size_sample_period = size_sample_period
        self.hosts: dict[str, Host] = {}
        self.faults: MessageFaults | None = None
        # Gets the sender's and the receiver's name and each message, and returns what to send instead, if anything.
        self.intercept: Callable[[str, str, Message], Message | None] | None = None
        # Gets the relay's name whenever model data starts to cross a tunnel.
        self.on_relayed_transfer: Callable[[str], None] | None = None
        # Gets each message that is sent, with its scaled size in bytes.
        self.on_send: Callable[[Socket, Message, int], None] | None = None
        self._scheduler = scheduler
        self._rng = rng
        self.links = links
        self._offline_names: set[str] = set()
        self._blocked_pairs: set[tuple[str, str]] = set()
        # By host name. The hosts that are absent form the last side.
        self._side_indexes: dict[str, int] = {}
        self._is_one_way = False
        self._stalled_sockets: list[Socket] = []
        self._message_counts: Counter[type] = Counter()
        self._control_sizes: dict[type, int] = {}
        self._disturbed_at = -math.inf

    @property
    def last_fault_time(self) -> float:
        """The present time while any traffic is blocked or subject to faults, and otherwise when that was last so."""
        is_blocked = self._side_indexes or self._offline_names or self._blocked_pairs
        is_faulty = is_blocked or self.faults or any(each.ip_versions != DUAL_STACK for each in self.hosts.values())
        return self._scheduler.now if is_faulty else self._disturbed_at

    def set_partition(self, *sides: Collection[str], is_one_way: bool = False) -> None:
        """Stall the traffic between `sides` and all other hosts, or only what a side sends to those after it."""
        self._scheduler.log_event("network", "partition", *sides, f"is_one_way={is_one_way}")
        self._disturbed_at = self._scheduler.now
        self._side_indexes = {name: index for index, side in enumerate(sides, -len(sides)) for name in side}
        self._is_one_way = is_one_way
        self.release_stalled()

    def set_offline(self, name: str, is_offline: bool) -> None:
        self._scheduler.log_event(name, f"is_offline={is_offline}")
        self._disturbed_at = self._scheduler.now
        (self._offline_names.add if is_offline else self._offline_names.discard)(name)
        self.release_stalled()

    def set_pair_blocked(self, first: str, second: str, is_blocked: bool = True) -> None:
        """Drop all packets between the hosts `first` and `second`, as a firewall does."""
        self._scheduler.log_event("network", "pair", first, second, f"is_blocked={is_blocked}")
        self._disturbed_at, pairs = self._scheduler.now, {(first, second), (second, first)}
        self._blocked_pairs = self._blocked_pairs | pairs if is_blocked else self._blocked_pairs - pairs
        self.release_stalled()

    def has_route(self, source: Host, destination: Host) -> bool:
        """Return whether packets from `source` reach `destination` in the healed network."""
        is_blocked = (source.name, destination.name) in self._blocked_pairs
        return not (is_blocked or source.ip_versions.isdisjoint(destination.ip_versions))

    def restore_routes(self) -> None:
        """Give every host both address families, and unblock all pairs."""
        self._disturbed_at = self._scheduler.now
        self._blocked_pairs.clear()
        for host in self.hosts.values():
            host.ip_versions = DUAL_STACK
        self.release_stalled()

    def heal(self) -> None:
        self.faults = self.intercept = self.on_relayed_transfer = None
        self._offline_names.clear()
        self.set_partition(())

    def dial(self, process: Process, host: Host, dial: Dial) -> Socket:
        """Start a connection. An unreachable or powered-off host never answers, and another address family fails."""
        external_name = dial.address.rpartition(":")[0]
        destination = self.hosts[external_name.partition(".")[0]]
        if destination.external_name != external_name:
            destination = Host(external_name, 0.0, is_powered=False)
        socket = Socket(host, destination, process, dial.connection_id)
        port = (
            PUNCH_PORT if dial.from_punch_port and host.nat_kind != "symmetric" else self._rng.randrange(30_000, 60_000)
        )
        host.counters["dials"] += 1
        host.counters["dead_dials"] += socket.remote_host.listener is None
        if host.ip_versions.isdisjoint(destination.ip_versions):
            self._scheduler.call_later(0.0, self._deliver, socket, None)
            return socket
        self._scheduler.call_later(_HANDSHAKE_ROUND_TRIP_COUNT * self.links.round_trip_s, self._connect, socket, port)
        return socket

    def pair(self, first: Socket, second: Socket) -> None:
        """Connect the two ends of a punch or a tunnel."""
        first.remote_host, second.remote_host = second.host, first.host
        self._scheduler.call_later(_HANDSHAKE_ROUND_TRIP_COUNT * self.links.round_trip_s, self._pair, first, second)

    def send(self, socket: Socket, message: Message) -> None:
        if self.intercept is not None:
            if (replacement := self.intercept(socket.host.name, socket.remote_host.name, message)) is None:
                return
            message = replacement
        message_type, payloads, counters = type(message), self._list_payloads(message), socket.host.counters
        self._message_counts[message_type] += 1
        variable_size = sum(size for kind, size in payloads if kind == "control")
        payloads = [each for each in payloads if each[0] != "control"]
        # Serializing is a large part of the run time. Control messages are immutable, so a sample gives their size.
        if payloads or (self._message_counts[message_type] - 1) % self._size_sample_period == 0:
            data = bytearray().join(MESSAGE_SERIALIZER.encode(message))
            message = MESSAGE_SERIALIZER.decode(data)
            self._control_sizes[message_type] = len(data) - variable_size - sum(size for _, size in payloads)
        size = control_size = self._control_sizes[message_type] + variable_size
        counters["messages"] += 1
        counters["control_bytes"] += control_size
        for kind, payload_size in payloads:
            size += (scaled_size := round(payload_size * self.links.model_scale))
            counters[f"{kind}_bytes"] += scaled_size
        for relay in socket.relays:
            relay.host.counters["relay_bytes"] += size
        for sender in socket.list_senders():
            sender.sent_byte_count += size
        if self.on_send is not None:
            self.on_send(socket, message, size)
        self._enqueue(socket, _Packet(message, size, size > control_size))

    def close(self, socket: Socket) -> None:
        """Close this end. Small queued messages still arrive; a large one is abandoned with all that follows it."""
        socket.process = None
        max_bytes = socket.host.bytes_per_s * self.links.progress_interval_s
        if any(packet.remaining_bytes > max_bytes for packet in socket.queue):
            while socket.queue.pop().remaining_bytes <= max_bytes:
                pass
        self._enqueue(socket, _Packet(None))
        self._end_dependents(socket)

    def drop(self, socket: Socket) -> None:
        """Drop this end with no notice. The other end is reset when it sends to a host that is running."""
        socket.process = None
        socket.queue.clear()

    def cut(self, socket: Socket) -> None:
        """Reset the connection, as a NAT does. Each end notices at its own time."""
        self._disturbed_at = self._scheduler.now
        for end in (socket, socket.remote):
            if end is not None:
                end.queue.clear()
                end.is_sending, end.remote = True, None
                self._scheduler.call_later(self._rng.uniform(0, 4 * self.links.round_trip_s), self._deliver, end, None)

    def expire_mapping(self, socket: Socket) -> None:
        """Drop all further packets of the connection, without telling either end."""
        self._disturbed_at = self._scheduler.now
        for end in filter(None, (socket, socket.remote)):
            end.renewed_at = -math.inf

    def _has_expired(self, socket: Socket) -> bool:
        is_behind_nat = socket.host.nat_kind != "none" or socket.remote_host.nat_kind != "none"
        return self._scheduler.now - socket.renewed_at >= (self.links.mapping_lifetime_s if is_behind_nat else math.inf)

    def _renew_mappings(self, socket: Socket) -> None:
        for hop in socket.list_hops():
            hop.renewed_at = (hop.remote or hop).renewed_at = self._scheduler.now

    def is_blocked(self, source: Host, destination: Host) -> bool:
        if source.name in self._offline_names or destination.name in self._offline_names:
            return True
        if not self.has_route(source, destination):
            return True
        distance = self._side_indexes.get(destination.name, 0) - self._side_indexes.get(source.name, 0)
        return distance > 0 if self._is_one_way else distance != 0

    def release_stalled(self) -> None:
        stalled_sockets, self._stalled_sockets = self._stalled_sockets, []
        for socket in stalled_sockets:
            self._send_queued(socket)

    def _connect(self, socket: Socket, port: int) -> None:
        source, destination = socket.host, socket.remote_host
        is_blocked = self.is_blocked(source, destination) or self.is_blocked(destination, source)
        if socket.process is None or not destination.is_powered or is_blocked or destination.nat_kind != "none":
            return
        if destination.listener is None:
            self._deliver(socket, None)
            return
        source.counters["handshakes"] += 1
        socket.remote = Socket(
            destination, source, destination.listener, remote=socket, is_sending=False, remote_port=port
        )
        destination.listener.handle_connected(socket.remote)
        socket.process.handle_connected(socket)
        self._send_queued(socket)

    def _pair(self, first: Socket, second: Socket) -> None:
        if first.process is None or second.process is None or self._is_stalled(first) or self._is_stalled(second):
            return
        first.host.counters["handshakes"] += 1
        first.remote, second.remote = second, first
        for process, socket in ((first.process, first), (second.process, second)):
            process.handle_connected(socket)
            self._send_queued(socket)

    def _is_stalled(self, socket: Socket) -> bool:
        if any(map(self._has_expired, socket.list_hops())):
            return True
        if not socket.relays:
            return self.is_blocked(socket.host, socket.remote_host)
        hops = itertools.pairwise((*socket.list_senders(), socket.remote_host))
        is_blocked = any(itertools.starmap(self.is_blocked, hops))
        return is_blocked or any(relay.process is None or relay.process.is_paused for relay in socket.relays)

    def _end_dependents(self, socket: Socket) -> None:
        dependents, socket.dependents = socket.dependents, []
        for dependent in dependents:
            self._scheduler.call_at(
                max(socket.last_arrival, self._scheduler.now) + self.links.round_trip_s, self._deliver, dependent, None
            )

    def _enqueue(self, socket: Socket, packet: _Packet) -> None:
        socket.queue.append(packet)
        if not socket.is_sending:
            self._send_queued(socket)

    def _send_queued(self, socket: Socket) -> None:
        socket.is_sending = True
        while socket.queue and socket.remote is not None:
            packet = socket.queue[0]
            if self._is_stalled(socket):
                self._stalled_sockets.append(socket)
                return
            self._renew_mappings(socket)
            if packet.has_payload:
                if socket.relays and self.on_relayed_transfer is not None:
                    self.on_relayed_transfer(socket.relays[0].host.name)
                for sender in socket.list_senders():
                    sender.upload_count += 1
                socket.remote_host.download_count += 1
                # Transfers that start together must all be counted before the first takes its part of the link.
                self._scheduler.call_later(0.0, self._transfer, socket, packet)
                return
            socket.queue.popleft()
            self._transmit(socket, socket.remote, packet.message, self._queue_control(socket, packet.remaining_bytes))
        socket.is_sending = False

    def _queue_control(self, socket: Socket, size_bytes: float) -> float:
        """Return the seconds until a control message of `size_bytes` has crossed every link of `socket`.

        On each link it waits for earlier control messages and for one piece of every transfer of model data, and gets
        one connection's part of the bandwidth.
        """
        links = [(each, "upload", each.upload_count) for each in socket.list_senders()]
        links.append((socket.remote_host, "download", socket.remote_host.download_count))
        now = end_time = self._scheduler.now
        for host, direction, transfer_count in links:
            if host.control_bytes_per_s != host.bytes_per_s:
                scale, host.control_bytes_per_s = host.control_bytes_per_s / host.bytes_per_s, host.bytes_per_s
                for key, each in host.control_end_times.items():
                    host.control_end_times[key] = now + scale * max(0.0, each - now)
            start_time = max(now, host.control_end_times.get(direction, now))
            host.control_end_times[direction] = start_time + size_bytes * (transfer_count + 1) / host.bytes_per_s
            end_time = max(end_time, host.control_end_times[direction])
        return end_time - now + DEFAULT_PIECE_DURATION_S * sum(transfer_count for _, _, transfer_count in links)

    def _transfer(self, socket: Socket, packet: _Packet, has_progressed: bool = False) -> None:
        """Move the next part of a message with model data, or finish it."""
        destination, remote = socket.remote_host, socket.remote
        is_abandoned = not socket.queue or socket.queue[0] is not packet
        is_blocked = self._is_stalled(socket)
        if remote is None or is_abandoned or is_blocked or packet.remaining_bytes <= 0:
            for sender in socket.list_senders():
                sender.upload_count -= 1
            destination.download_count -= 1
            if remote is not None and not is_abandoned and not is_blocked:
                self._transmit(socket, remote, socket.queue.popleft().message, 0.0)
            self._send_queued(socket)
            return
        self._renew_mappings(socket)
        if has_progressed and remote.process is not None:
            remote.process.handle_progress(remote)
        rate = min(
            *(each.bytes_per_s / each.upload_count for each in socket.list_senders()),
            destination.bytes_per_s / destination.download_count,
        )
        moved_bytes = min(packet.remaining_bytes, rate * self.links.progress_interval_s)
        packet.remaining_bytes -= moved_bytes
        self._scheduler.call_later(moved_bytes / rate, self._transfer, socket, packet, True)

    def _transmit(self, socket: Socket, remote: Socket, message: Message | None, duration_s: float) -> None:
        delay_s = duration_s + self.links.round_trip_s / 2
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
            self._end_dependents(socket)
            process.handle_disconnected(socket)
        else:
            process.handle_message(socket, message)
