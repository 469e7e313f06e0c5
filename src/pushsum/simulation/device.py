"""A simulated device of the fault search: a disk, and a checked peer process that can crash at any point."""

import dataclasses
import errno
import os
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from pushsum.arrays import Array
from pushsum.errors import CorruptDataError, PeerStateError, StaleUpdateError, StorageError
from pushsum.ledger.state import PeerState
from pushsum.protocol.effects import Effects
from pushsum.protocol.messages import Message
from pushsum.results import Receipt
from pushsum.simulation.checker import Checker, History
from pushsum.simulation.disk import SimulatedDisk
from pushsum.simulation.network import Socket
from pushsum.simulation.node import Node, NodeConfig, World
from pushsum.storage.store import STATE_NAME, SnapshotPolicy, Store, read_state

CRASH_KINDS = ("kill", "power_loss", "io_error", "full_disk")
_ERROR_NUMBERS = {"io_error": errno.EIO, "full_disk": errno.ENOSPC}
_HOUR_S = 3600.0


class SimulatedCrash(BaseException):
    """Ends a simulated process between two operations. No handler of the product may catch it."""


@dataclass(frozen=True, slots=True)
class DeviceOptions:
    snapshot_policy: SnapshotPolicy
    # The probability that effects wait for further events, so that one batch covers several.
    batch_probability: float


class Device:
    """One data directory over all its runs. `on_stop` is called whenever its process has ended."""

    def __init__(
        self,
        world: World,
        checker: Checker,
        config: NodeConfig,
        options: DeviceOptions,
        disk: SimulatedDisk,
        history: History,
        on_stop: Callable[["Device"], None],
    ) -> None:
        self.world, self.checker, self.config, self.options = world, checker, config, options
        self.disk, self.history = disk, history
        self.node: CheckedNode | None = None
        # What the disk holds while no process is running.
        self.stopped_state: PeerState | None = None
        # Once cleared, the process stops only between steps and with its log synced or cached.
        self.may_crash = True
        self._on_stop = on_stop
        self._crash_kind = "kill"
        self._crash_countdown = 0
        disk.before_operation = self.pass_crash_point

    @property
    def state(self) -> PeerState | None:
        return self.stopped_state if self.node is None else self.node.core.state

    def start(self, initial_state: PeerState | None = None) -> None:
        """Boot with new clocks, and recover the disk or else create `initial_state` on it."""
        rng = self.world.rng
        config = dataclasses.replace(
            self.config,
            monotonic_offset_s=rng.uniform(0, 100 * _HOUR_S),
            wall_offset_s=1.8e9 + rng.choice((0, 0, 24 * _HOUR_S)) * rng.uniform(-1, 1),
        )
        self.world.scheduler.log_event(self.history.name, "start", f"wall_offset_s={config.wall_offset_s:.0f}")
        self.run_guarded(self._open, config, initial_state)

    def arm_crash(self, kind: str, operation_count: int) -> None:
        """Crash before the `operation_count`-th next disk operation or send."""
        self._crash_kind, self._crash_countdown = kind, operation_count

    def pass_crash_point(self, operation: str) -> None:
        is_exempt = operation == "send" and self._crash_kind in _ERROR_NUMBERS
        if self._crash_countdown == 0 or is_exempt or not self.may_crash:
            return
        self._crash_countdown -= 1
        if self._crash_countdown == 0:
            self.world.scheduler.log_event(self.history.name, self._crash_kind, "before", operation)
            if error_number := _ERROR_NUMBERS.get(self._crash_kind):
                raise OSError(error_number, os.strerror(error_number))
            raise SimulatedCrash

    def run_guarded(self, action: Callable[..., object], *arguments: Any) -> None:
        """Call `action`, and end the process if it crashes or its disk fails."""
        try:
            action(*arguments)
        except CorruptDataError:
            raise
        except (SimulatedCrash, StorageError):
            self.stop(is_power_lost=self._crash_kind == "power_loss")

    def stop(self, *, is_power_lost: bool = False) -> None:
        """End the process, if there is one, and check what the disk holds."""
        self.world.scheduler.log_event(self.history.name, "stop", f"is_power_lost={is_power_lost}")
        if self.node is not None:
            if not self.may_crash:
                self.checker.remember_state(self.history, self.node.core.state)
            self.node.stop(is_power_lost=is_power_lost)
            self.node = None
        self._crash_countdown = 0
        self.disk.unlock()
        if is_power_lost:
            self.disk.lose_power()
        self.stopped_state = read_state(self.disk) if STATE_NAME in self.disk.list_names() else None
        self.checker.check_recovery(self.history, self.stopped_state)
        self._on_stop(self)

    def finish_handover(self) -> None:
        """The peer has told its client that it holds nothing, so power loss must not change that."""
        self.stop(is_power_lost=self.world.rng.random() < 0.5)
        state = self.stopped_state
        # A peer that knows no other has nobody to hand over to, and suspends with its mass.
        if state is None or state.has_left or state.contacts.view:
            self.checker.check_handover(self.history)

    def describe_state(self) -> str:
        if self.node is None:
            return "stopped"
        state = self.node.core.state
        details = (self.node.core.get_status(self.node.now), state.holding, state.held, state.contacts, state.incoming)
        return "\n    ".join(map(str, (*details, state.outgoing, state.ledger.build_lineage())))

    def _open(self, config: NodeConfig, initial_state: PeerState | None) -> None:
        store = Store(self.disk, self.options.snapshot_policy)
        state = store.recover()
        if state is None and initial_state is not None:
            store.create(state := initial_state)
        self.checker.check_recovery(self.history, state)
        self.checker.mark_synced(self.history)
        if state is not None:
            self.node = CheckedNode(self, config, store)
            self.node.start(state)


class CheckedNode(Node):
    """A node whose every step is checked, and that can be paused."""

    def __init__(self, device: Device, config: NodeConfig, store: Store) -> None:
        super().__init__(device.world, config, store)
        self._device = device
        self._postponed_steps: list[tuple[Callable[..., object], tuple[Any, ...]]] | None = None
        self._unreturned_receipts: list[Receipt] = []

    def pause(self) -> None:
        if self._postponed_steps is None:
            self._postponed_steps = []

    def resume(self) -> None:
        steps, self._postponed_steps = self._postponed_steps or [], None
        for action, arguments in steps:
            self.run_step(action, *arguments)

    def submit_update(self, delta: Array, update_id: str, as_step: bool) -> None:
        """Pass to `run_step`. The receipt reaches the client once the step's effects are saved."""
        try:
            receipt = self.core.submit_update(delta.copy(), update_id, self.now, as_step=as_step, checkpoint=b"trainer")
        except (PeerStateError, StaleUpdateError) as error:
            self._scheduler.log_event(self._device.history.name, "refused", update_id, error)
        else:
            self._unreturned_receipts.append(receipt)

    def run_step(self, action: Callable[..., object], *arguments: Any) -> None:
        if self._postponed_steps is not None:
            self._postponed_steps.append((action, arguments))
        elif self.is_running:
            self._device.run_guarded(self._run_batched, action, arguments)

    def _run_batched(self, action: Callable[..., object], arguments: tuple[Any, ...]) -> None:
        action(*arguments)
        rng = self._world.rng
        if self._device.may_crash and rng.random() < self._device.options.batch_probability:
            delay_s = 0.01 * rng.random() * self._world.settings.round_period_s
            self._scheduler.call_later(delay_s, self.run_step, lambda: None)
        else:
            self._perform_effects()

    def _save_effects(self, effects: Effects) -> None:
        checker, history = self._device.checker, self._device.history
        if self._scheduler.trace is not None:
            for record in effects.records:
                self._scheduler.log_event(history.name, "  log and sync" if effects.must_sync else "  log", record)
        checker.check_step(history, effects.records, self.core.state)
        if self._device.may_crash:
            checker.remember_state(history, self.core.state)
        super()._save_effects(effects)
        if effects.must_sync:
            checker.mark_synced(history)
        while self._unreturned_receipts:
            checker.check_receipt(history, self._unreturned_receipts.pop())

    def _send_message(self, socket: Socket, message: Message) -> None:
        self._device.pass_crash_point("send")
        self._scheduler.log_event(self._device.history.name, "  send", socket.connection_id, type(message).__name__)
        super()._send_message(socket, message)
