"""The simulator's driver: one run of a `PeerCore`, from start to crash, in batches like those of `peer/batch.py`."""

import math
import random
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol, TypeVar

from pushsum.ledger.generations import Generation
from pushsum.ledger.state import PeerState
from pushsum.node.core import PeerCore
from pushsum.node.handover import Throttle
from pushsum.overlay.effects import Archive, Dial, Effects
from pushsum.settings import SwarmSettings
from pushsum.testing.simulator.history import require
from pushsum.testing.simulator.nat import NatTraversal
from pushsum.testing.simulator.network import Host, Network, Socket, format_address
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.traffic import count_bytes_sent
from pushsum.wire.messages import Message

T = TypeVar("T")
# More timer batches than this within one round are a busy loop.
_MAX_WAKE_COUNT = 3000


@dataclass(frozen=True, slots=True)
class World:
    """What all nodes of one simulation share."""

    scheduler: Scheduler
    network: Network
    traversal: NatTraversal
    rng: random.Random
    settings: SwarmSettings
    # An event waits for up to this long, so that one batch covers several.
    max_batch_delay_s: float


@dataclass(frozen=True, slots=True)
class NodeConfig:
    host: Host
    seeds: tuple[str, ...]
    is_dial_only: bool = False
    slowdown: float = 1.0

    @property
    def is_public(self) -> bool:
        return not self.is_dial_only and self.host.nat_kind == "none"


class Supervisor(Protocol):
    """The device that a node runs on."""

    def run_guarded(self, action: Callable[[], T]) -> T | None: ...

    def save_batch(self, node: "Node") -> Effects: ...

    def observe_arrival(self, message: Message) -> None: ...

    def observe_send(self, message: Message) -> None: ...


class Node:
    """Feeds events to the core and performs its effects, saving before it sends."""

    def __init__(
        self,
        world: World,
        config: NodeConfig,
        supervisor: Supervisor,
        state: PeerState,
        archive: Archive,
        wall_time: float,
    ) -> None:
        self.sockets: dict[int, Socket] = {}
        self.is_running, self.is_paused = True, False
        self.throttle = Throttle.NONE
        self._world, self._scheduler, self._host, self._supervisor = world, world.scheduler, config.host, supervisor
        self._monotonic_offset_s = world.rng.uniform(0, 360_000)
        self._events: list[tuple[Socket, Callable[..., None], tuple[object, ...]]] = []
        self._inbound_count = self._wake_count = 0
        self._wake_time = math.inf
        self._slow_period_s = config.slowdown * world.settings.round_period_s if config.slowdown > 1 else 0.0
        self._earliest_round_time = self.now + world.rng.random() * self._slow_period_s
        earlier_byte_count = count_bytes_sent(config.host.counters)
        self.core = PeerCore(
            state,
            world.settings,
            archive,
            address=None if config.is_dial_only else format_address(config.host.name),
            seeds=config.seeds,
            rng=random.Random(world.rng.getrandbits(64)),
            now=self.now,
            wall_time=wall_time,
            get_bytes_sent=lambda: count_bytes_sent(config.host.counters) - earlier_byte_count,
        )
        config.host.is_powered, config.host.listener = True, None if config.is_dial_only else self

    @property
    def now(self) -> float:
        """The node's monotonic clock, which includes device sleep."""
        return self._scheduler.now + self._monotonic_offset_s

    def stop(self, *, is_power_lost: bool) -> None:
        """End the process. Its connections are closed, or dropped without notice if the power is lost."""
        network, host = self._world.network, self._host
        self.is_running, host.is_powered, host.listener = False, not is_power_lost, None
        for socket in self.sockets.values():
            (network.drop if is_power_lost else network.close)(socket)
        self.sockets.clear()

    def resume(self) -> None:
        self.is_paused = False
        self._world.network.release_stalled()
        self.run_batch()

    def expire_mappings(self) -> None:
        for socket in self.sockets.values():
            self._world.network.expire_mapping(socket)

    def change_address(self) -> None:
        """Move the host to another network, without telling the process. Its old address reaches nothing."""
        self._host.address_change_count += 1
        self.expire_mappings()

    def run_batch(self, call: Callable[[PeerCore, float], T] | None = None) -> T | None:
        """Return the result of `call(core, now)` once it is saved, or None if the peer is paused or stops first."""
        if self.is_paused or not self.is_running:
            return None
        return self._supervisor.run_guarded(lambda: self._process_batch(call))

    def handle_connected(self, socket: Socket) -> None:
        if socket.connection_id == 0:
            self._inbound_count += 1
            socket.connection_id = -self._inbound_count
            self.sockets[socket.connection_id] = socket
        self._queue_event(socket, self._add_connection, socket.remote_host.external_name, socket.remote_port)

    def handle_message(self, socket: Socket, message: Message) -> None:
        self._supervisor.observe_arrival(message)
        self._queue_event(socket, self.core.handle_message, message)
        # Signed documents spread below the protocol, which is not simulated. Here they accompany any message.
        sender = socket.remote.process if socket.remote else None
        if isinstance(sender, Node) and (generation := sender.core.state.get_newest_generation()):
            known = self.core.state.get_newest_generation()
            if known is None or known.number < generation.number:
                self._queue_event(socket, self._announce_generation, generation)

    def handle_progress(self, socket: Socket) -> None:
        self._queue_event(socket, self.core.handle_progress)

    def handle_disconnected(self, socket: Socket) -> None:
        self._queue_event(socket, self._remove_connection)

    def _add_connection(self, connection_id: int, remote_host: str, remote_port: int, now: float) -> None:
        self.core.handle_connected(connection_id, remote_host, now, remote_port, format_address(self._host.name))

    def _announce_generation(self, _connection_id: int, generation: Generation, now: float) -> None:
        self.core.announce_generation(generation, now)

    def _remove_connection(self, connection_id: int, now: float) -> None:
        del self.sockets[connection_id]
        self.core.handle_disconnected(connection_id, now)

    def _queue_event(self, socket: Socket, handler: Callable[..., None], *details: object) -> None:
        if not self._events:
            self._scheduler.call_later(self._world.rng.random() * self._world.max_batch_delay_s, self.run_batch)
        self._events.append((socket, handler, details))

    def _process_batch(self, call: Callable[[PeerCore, float], T] | None) -> T | None:
        core, now, events, self._events = self.core, self.now, self._events, []
        for socket, handler, details in events:
            if socket.connection_id in self.sockets:
                self._scheduler.log_event(self._host.name, handler.__name__, socket, *details)
                handler(socket.connection_id, *details, now)
        core.apply_throttle(self.throttle, now)
        if now >= self._get_round_time():
            self._scheduler.log_event(self._host.name, "start_round", core.phase)
            self._earliest_round_time, self._wake_count = now + self._slow_period_s, 0
            core.start_round(now)
        core.advance(now)
        result = None if call is None else call(core, now)
        self._perform_effects(self._supervisor.save_batch(self))
        if (wake_time := min(core.get_deadline(), self._get_round_time() + core.round_slack_s)) < self._wake_time:
            self._wake_time = wake_time
            # The microsecond covers rounding between the two clocks.
            self._scheduler.call_later(max(wake_time - now, 0.0) + 1e-6, self._wake, wake_time)
        return result

    def _perform_effects(self, effects: Effects) -> None:
        network = self._world.network
        for opening in effects.openings:
            self._scheduler.log_event(self._host.name, "  open", opening)
            if isinstance(opening, Dial):
                self.sockets[opening.connection_id] = network.dial(self, self._host, opening)
            else:
                end = self.sockets[opening.connection_id] = Socket(self._host, self._host, self, opening.connection_id)
                self._world.traversal.open(end, opening, self.sockets)
        for connection_id, message in effects.sends:
            if socket := self.sockets.get(connection_id):
                self._supervisor.observe_send(message)
                self._scheduler.log_event(self._host.name, "  send", socket, type(message).__name__)
                network.send(socket, message)
        for connection_id in effects.closes:
            if socket := self.sockets.pop(connection_id, None):
                self._scheduler.log_event(self._host.name, "  close", socket)
                network.close(socket)

    def _get_round_time(self) -> float:
        return max(self.core.get_round_deadline(), self._earliest_round_time)

    def _wake(self, wake_time: float) -> None:
        if wake_time == self._wake_time:
            self._wake_time = math.inf
            self._wake_count += 1
            require(self._wake_count < _MAX_WAKE_COUNT, "busy loop", self._host.name)
            self.run_batch()
