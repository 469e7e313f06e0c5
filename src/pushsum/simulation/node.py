"""The simulator's driver: one run of a `PeerCore`, from start to crash, on the simulated network."""

import contextlib
import math
import random
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Protocol

from pushsum.arrays import Buffer
from pushsum.errors import PeerStateError
from pushsum.ledger.state import PeerState
from pushsum.protocol.core import PeerCore
from pushsum.protocol.effects import Archive, Effects
from pushsum.protocol.messages import Message
from pushsum.settings import SwarmSettings
from pushsum.simulation.network import Host, Network, Socket
from pushsum.simulation.scheduler import Scheduler

_FINAL_PHASES = ("suspended", "left")


class Persistence(Archive, Protocol):
    def save(self, effects: Effects, state: PeerState) -> None: ...


class MemoryPersistence:
    """Keeps blobs in memory and only counts syncs, for peers that never crash."""

    def __init__(self) -> None:
        self.sync_count = 0
        self._blobs: dict[str, Buffer] = {}

    def save(self, effects: Effects, state: PeerState) -> None:
        self.sync_count += effects.must_sync

    def save_blob(self, name: str, parts: list[Buffer]) -> None:
        self._blobs[name] = bytearray().join(parts)

    def load_blob(self, name: str) -> Buffer:
        return self._blobs[name]

    def retain_blobs(self, names: set[str]) -> None:
        self._blobs = {name: blob for name, blob in self._blobs.items() if name in names}


@dataclass(frozen=True, slots=True)
class World:
    """What all nodes of one simulation share."""

    scheduler: Scheduler
    network: Network
    rng: random.Random
    settings: SwarmSettings


@dataclass(frozen=True, slots=True)
class NodeConfig:
    host: Host
    seeds: tuple[str, ...]
    is_dial_only: bool = False
    slowdown: float = 1.0
    # What the monotonic and the wall clock read at simulated time 0.
    monotonic_offset_s: float = 0.0
    wall_offset_s: float = 0.0


def get_address(host: Host) -> str:
    return f"{host.name}:7400"


class Node:
    """Feeds events to the core and performs its effects, saving before it sends. Call `start` once."""

    core: PeerCore

    def __init__(self, world: World, config: NodeConfig, persistence: Persistence) -> None:
        self.config = config
        self.is_running = False
        self.sockets: dict[int, Socket] = {}
        self._world = world
        self._scheduler = world.scheduler
        self._persistence = persistence
        self._inbound_count = 0
        self._wake_time = math.inf
        # A slow peer's rounds start no earlier than this, on its own clock.
        self._slow_round_time = -math.inf
        self._on_handover: Callable[[], None] | None = None

    @property
    def now(self) -> float:
        """The node's monotonic clock."""
        return self._scheduler.now + self.config.monotonic_offset_s

    def start(self, state: PeerState) -> None:
        world, config = self._world, self.config
        self.is_running = config.host.is_powered = True
        config.host.listener = None if config.is_dial_only else self
        if config.slowdown > 1:
            self._slow_round_time = self.now + world.rng.random() * config.slowdown * world.settings.round_period_s
        self.run_step(self._create_core, state)

    def stop(self, *, is_power_lost: bool = False) -> None:
        """End the process. Its connections are closed, or dropped without notice if the power is lost."""
        network, host = self._world.network, self.config.host
        self.is_running, host.is_powered, host.listener = False, not is_power_lost, None
        for socket in self.sockets.values():
            (network.drop if is_power_lost else network.close)(socket)
        self.sockets.clear()

    def run_step(self, action: Callable[..., object], *arguments: Any) -> None:
        """Call `action`, which may use the core, and then perform the core's effects."""
        if self.is_running:
            action(*arguments)
            self._perform_effects()

    def hand_over(self, timeout_s: float, on_success: Callable[[], None], *, is_permanent: bool) -> None:
        """Leave or suspend, unless already doing so. On a timeout the peer keeps running."""

        def begin() -> None:
            if self._on_handover is None:
                with contextlib.suppress(PeerStateError):
                    self.core.begin_handover(self.now, is_permanent=is_permanent)
                    self._on_handover = on_success
                    self._scheduler.call_later(timeout_s, self.run_step, cancel)

        def cancel() -> None:
            if self.core.phase not in _FINAL_PHASES:
                self._on_handover = None
                self.core.cancel_handover(self.now)

        self.run_step(begin)

    def handle_connected(self, socket: Socket) -> None:
        if socket.connection_id == 0:
            self._inbound_count += 1
            socket.connection_id = -self._inbound_count
            self.sockets[socket.connection_id] = socket
        self.run_step(self._report_event, socket, self.core.handle_connected, socket.remote_host.name)

    def handle_message(self, socket: Socket, message: Message) -> None:
        self.run_step(self._report_event, socket, self.core.handle_message, message)

    def handle_progress(self, socket: Socket) -> None:
        self.run_step(self._report_event, socket, self.core.handle_progress)

    def handle_disconnected(self, socket: Socket) -> None:
        self.run_step(self._report_disconnection, socket)

    def _create_core(self, state: PeerState) -> None:
        world, config = self._world, self.config
        self.core = PeerCore(
            state,
            world.settings,
            self._persistence,
            address=None if config.is_dial_only else get_address(config.host),
            seeds=config.seeds,
            rng=random.Random(world.rng.getrandbits(64)),
            now=self.now,
            wall_time=self._scheduler.now + config.wall_offset_s,
        )

    def _report_event(self, socket: Socket, handler: Callable[..., None], *details: object) -> None:
        if socket.connection_id in self.sockets:
            if self._scheduler.trace is not None:
                source = f"[{socket.connection_id} {socket.remote_host.name}]"
                self._scheduler.log_event(self.config.host.name, handler.__name__, source, *details)
            handler(socket.connection_id, *details, self.now)

    def _report_disconnection(self, socket: Socket) -> None:
        self._report_event(socket, self.core.handle_disconnected)
        self.sockets.pop(socket.connection_id, None)

    def _perform_effects(self) -> None:
        effects = self.core.take_effects()
        self._save_effects(effects)
        network = self._world.network
        for connection_id, address in effects.dials:
            self.sockets[connection_id] = network.dial(self, self.config.host, connection_id, address)
        for connection_id, message in effects.sends:
            if socket := self.sockets.get(connection_id):
                self._send_message(socket, message)
        for connection_id in effects.closes:
            if socket := self.sockets.pop(connection_id, None):
                self._scheduler.log_event(self.config.host.name, "close", connection_id)
                network.close(socket)
        if self._on_handover is not None and self.core.phase in _FINAL_PHASES:
            self.stop()
            self._on_handover()
            return
        wake_time = min(self.core.get_deadline(), self._get_round_time())
        if wake_time < self._wake_time:
            self._wake_time = wake_time
            # The microsecond covers rounding between the two clocks.
            self._scheduler.call_later(max(wake_time - self.now, 0.0) + 1e-6, self._wake, wake_time)

    def _save_effects(self, effects: Effects) -> None:
        self._persistence.save(effects, self.core.state)

    def _send_message(self, socket: Socket, message: Message) -> None:
        self._world.network.send(socket, message)

    def _get_round_time(self) -> float:
        return max(self.core.get_round_deadline(), self._slow_round_time)

    def _wake(self, wake_time: float) -> None:
        if wake_time == self._wake_time:
            self._wake_time = math.inf
            self.run_step(self._run_timers)

    def _run_timers(self) -> None:
        now = self.now
        if now >= self.core.get_deadline():
            self.core.handle_timer(now)
        if now >= self._get_round_time():
            if self.config.slowdown > 1:
                self._slow_round_time = now + self.config.slowdown * self._world.settings.round_period_s
            self._scheduler.log_event(self.config.host.name, "start_round", self.core.phase)
            self.core.start_round(now)
