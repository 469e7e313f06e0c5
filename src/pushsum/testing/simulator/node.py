"""The simulator's driver: connects one run of a `BatchProcessor`, from start to crash, to the simulated network."""

import math
import random
from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, Protocol, TypeVar

from pushsum.base.phases import Throttle
from pushsum.network.events import Connected, Disconnected, FrameProgressed, MessageReceived, NetworkEvent
from pushsum.overlay.effects import Dial
from pushsum.peer.batch import BatchOutput, BatchProcessor, Call, RecordStore
from pushsum.peer.core_protocol import Core
from pushsum.settings import SwarmSettings
from pushsum.testing.simulator.documents import SimulatedDocuments
from pushsum.testing.simulator.nat import NatTraversal
from pushsum.testing.simulator.network import Host, Network, Socket, format_address
from pushsum.testing.simulator.processor import BATCH_COST, HANDSHAKE_COST
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.violations import require
from pushsum.wire.messages import Message

T = TypeVar("T")
CoreT = TypeVar("CoreT", bound=Core)
# More timer batches than this within one round period are a busy loop.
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
    # Multiplies the period of the peer's own rounds, and divides the rate of its link.
    slowdown: float = 1.0
    # Divides the rate of its link further, and leaves its timers alone.
    link_slowdown: float = 1.0

    @property
    def total_slowdown(self) -> float:
        return self.slowdown * self.link_slowdown

    @property
    def address(self) -> str | None:
        return None if self.is_dial_only else format_address(self.host.name)

    @property
    def is_public(self) -> bool:
        return not self.is_dial_only and self.host.nat_kind == "none"


class Supervisor(RecordStore, Protocol):
    """The device that a node runs on."""

    documents: SimulatedDocuments

    def run_guarded(self, action: Callable[[], T]) -> T | None: ...

    def observe_send(self, message: Message) -> None: ...


class Node(Generic[CoreT]):
    """Collects events into batches and performs their output, as `BatchLoop` does for a real peer."""

    def __init__(
        self,
        world: World,
        config: NodeConfig,
        supervisor: Supervisor,
        create_core: Callable[[random.Random, float], CoreT],
    ) -> None:
        self.sockets: dict[int, Socket] = {}
        self.is_running, self.is_paused = True, False
        self.throttle = Throttle.NONE
        # On the node's clock, when a batch last had a message or a part of one.
        self.received_at = -math.inf
        # Calls that every batch polls until they have finished.
        self.pending_calls: list[Call] = []
        self._world, self._scheduler, self._host, self._supervisor = world, world.scheduler, config.host, supervisor
        self._monotonic_offset_s = world.rng.uniform(0, 360_000)
        self._events: list[NetworkEvent] = []
        self._inbound_count = self._wake_count = 0
        self._wake_time = math.inf
        self._wake_period_index = 0
        # The work, in messages, that the host's processor has to do before the next batch.
        self._pending_cost = 0
        # While the processor does it, the callbacks that wait for that batch.
        self._after_batch: list[Callable[[], object]] | None = None
        # The simulated time at which the batches so far have used up their `Host.read_cpu_time_s`.
        self._busy_until = -math.inf
        self._earlier_byte_count = config.host.sent_byte_count
        round_phase = world.rng.random()
        self.core = create_core(random.Random(world.rng.getrandbits(64)), self.now)
        self._processor = BatchProcessor(
            self.core, supervisor, supervisor.documents, config.slowdown, round_phase, self.now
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

    def run_batch(self, call: Callable[[CoreT, float], T] | None = None) -> T | None:
        """Return the result of `call(core, now)` once it is saved, or None if the peer is paused or stops first."""
        if self.is_paused or not self.is_running:
            return None
        return self._supervisor.run_guarded(lambda: self._process_batch(call))

    def call_when_idle(self, callback: Callable[[], object]) -> None:
        """Call `callback` now, or after the batch for which the node is using its host's processor."""
        if self._after_batch is None:
            callback()
        else:
            self._after_batch.append(callback)

    def handle_connected(self, socket: Socket) -> None:
        if socket.connection_id == 0:
            self._inbound_count += 1
            socket.connection_id = -self._inbound_count
            self.sockets[socket.connection_id] = socket
        remote_host, local_address = socket.remote_host.external_name, format_address(self._host.name)
        self._queue_event(
            Connected(
                socket.connection_id,
                remote_host,
                socket.remote_port,
                local_address,
                remote_limits=socket.remote_host.limits,
            )
        )

    def handle_message(self, socket: Socket, message: Message) -> None:
        self._queue_event(MessageReceived(socket.connection_id, message))

    def handle_progress(self, socket: Socket) -> None:
        self._queue_event(FrameProgressed(socket.connection_id))

    def handle_disconnected(self, socket: Socket) -> None:
        self._queue_event(Disconnected(socket.connection_id, None))

    def _queue_event(self, event: NetworkEvent) -> None:
        if not self._events:
            self._scheduler.call_later(self._world.rng.random() * self._world.max_batch_delay_s, self._start_batch)
        self._events.append(event)
        self._pending_cost += HANDSHAKE_COST if isinstance(event, Connected) else 1

    def _start_batch(self) -> None:
        """Run a batch once the host's processor, if it has one, has done the pending work."""
        if (busy_s := self._busy_until - self._scheduler.now) > 0:
            self._scheduler.call_later(busy_s + 1e-6, self._start_batch)
        elif self._host.processor is None:
            self.run_batch()
        elif self._after_batch is None:
            cost, self._pending_cost, self._after_batch = self._pending_cost + BATCH_COST, 0, []
            self._host.processor.run_task(self._scheduler, cost, self._finish_computing)

    def _finish_computing(self) -> None:
        callbacks, self._after_batch = self._after_batch or [], None
        self.run_batch()
        for callback in callbacks:
            callback()

    def _take_events(self) -> list[NetworkEvent]:
        """Return the queued events of the sockets that are open, and forget the sockets that they end."""
        events = []
        for event in self._events:
            if socket := self.sockets.get(event.connection_id):
                self._scheduler.log_event(self._host.name, socket, event)
                events.append(event)
                if isinstance(event, Disconnected):
                    del self.sockets[event.connection_id]
                elif not isinstance(event, Connected):
                    self.received_at = self.now
        self._events.clear()
        return events

    def _process_batch(self, poll: Callable[[CoreT, float], T] | None) -> T | None:
        now, call = self.now, None if poll is None else Call(poll)
        # While the output of a batch is delayed, an event could belong to a connection that it closes.
        events = [] if self._scheduler.now < self._busy_until else self._take_events()
        bytes_sent, read_cpu_time_s = self._host.sent_byte_count - self._earlier_byte_count, self._host.read_cpu_time_s
        calls = [*self.pending_calls, call] if call else self.pending_calls
        start_cpu_s = read_cpu_time_s() if read_cpu_time_s else 0.0
        output = self._processor.process_batch(events, calls, self.throttle, bytes_sent, now)
        self.pending_calls = [each for each in self.pending_calls if not each.is_finished]
        if read_cpu_time_s is None:
            self._perform_output(output)
        else:
            self._busy_until = max(self._busy_until, self._scheduler.now) + read_cpu_time_s() - start_cpu_s
            self._scheduler.call_later(self._busy_until - self._scheduler.now, self._perform_delayed_output, output)
        if (wake_time := self._processor.get_deadline()) < self._wake_time:
            self._wake_time = wake_time
            # The microsecond covers rounding between the two clocks.
            self._scheduler.call_later(max(wake_time - now, 0.0) + 1e-6, self._wake, wake_time)
        if call and call.error:
            raise call.error
        return call.result if call else None

    def _perform_delayed_output(self, output: BatchOutput) -> None:
        if self.is_running:
            self._supervisor.run_guarded(lambda: self._perform_output(output))

    def _perform_output(self, output: BatchOutput) -> None:
        network = self._world.network
        if self._host.processor is None:
            self._pending_cost = 0
        self._pending_cost += len(output.sends) + HANDSHAKE_COST // 2 * len(output.openings)
        for opening in output.openings:
            self._scheduler.log_event(self._host.name, "  open", opening)
            if isinstance(opening, Dial):
                self.sockets[opening.connection_id] = network.dial(self, self._host, opening)
            else:
                end = self.sockets[opening.connection_id] = Socket(self._host, self._host, self, opening.connection_id)
                self._world.traversal.open(end, opening, self.sockets)
        for connection_id, message in output.sends:
            if socket := self.sockets.get(connection_id):
                self._supervisor.observe_send(message)
                self._scheduler.log_event(self._host.name, "  send", socket, type(message).__name__)
                network.send(socket, message)
        for connection_id in output.closes:
            if socket := self.sockets.pop(connection_id, None):
                self._scheduler.log_event(self._host.name, "  close", socket)
                network.close(socket)

    def _wake(self, wake_time: float) -> None:
        if wake_time == self._wake_time:
            self._wake_time = math.inf
            period_index = int(self.now // self.core.settings.round_period_s)
            self._wake_count = self._wake_count + 1 if period_index == self._wake_period_index else 0
            self._wake_period_index = period_index
            require(self._wake_count < _MAX_WAKE_COUNT, "busy loop", self._host.name)
            self._start_batch()
