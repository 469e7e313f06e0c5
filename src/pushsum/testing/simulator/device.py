"""A simulated device: a disk, a peer process that can crash at any point, and the application's calls to it."""

import dataclasses
import errno
import math
import os
from collections.abc import Callable
from typing import Any, TypeVar

from pushsum.base.arrays import Array, Buffer
from pushsum.base.documents import SignedDocument
from pushsum.errors import CorruptDataError, PeerStateError, StaleUpdateError, StorageError
from pushsum.ledger.state import PeerState
from pushsum.node.core import FINAL_PHASES, PeerCore
from pushsum.overlay.effects import Effects
from pushsum.results import Estimate, Receipt, Status
from pushsum.storage.store import STATE_NAME, SnapshotPolicy, Store, read_state
from pushsum.testing.simulator.disk import SimulatedDisk
from pushsum.testing.simulator.documents import SimulatedDocuments
from pushsum.testing.simulator.estimate_checks import EstimateChecker, compute_max_age_s
from pushsum.testing.simulator.history import History, require
from pushsum.testing.simulator.node import Node, NodeConfig, World
from pushsum.testing.simulator.oracle import Oracle
from pushsum.wire.messages import Acknowledgment, Message

T = TypeVar("T")
CRASH_KINDS = ("kill", "power_loss", "io_error", "full_disk")
_ERROR_NUMBERS = {"io_error": errno.EIO, "full_disk": errno.ENOSPC}
_WALL_TIME_OFFSET_S = 1.8e9


class SimulatedCrash(BaseException):
    """Ends a simulated process between two operations. No handler of the product may catch it."""


class _MemoryArchive(dict[str, Buffer]):
    def save_blob(self, name: str, parts: list[Buffer]) -> None:
        self[name] = bytearray().join(parts)

    def load_blob(self, name: str) -> Buffer:
        return self[name]

    def can_save_blob(self, size_bytes: int) -> bool:
        return True

    def retain_blobs(self, names: set[str]) -> None:
        for name in self.keys() - names:
            del self[name]


class Device:
    """One data directory over all its runs. `on_stop` is called whenever its process has ended.

    Without a `snapshot_policy` it writes nothing to its disk, and cannot restart.
    """

    def __init__(
        self,
        world: World,
        oracle: Oracle,
        config: NodeConfig,
        snapshot_policy: SnapshotPolicy | None,
        disk: SimulatedDisk,
        history: History,
        on_stop: Callable[["Device"], None],
    ) -> None:
        self.name, self.config, self.disk, self.history = config.host.name, config, disk, history
        self.documents = SimulatedDocuments()
        self.node: Node | None = None
        self.is_handing_over = False
        # The running peer's state, or else what the disk holds.
        self.state: PeerState | None = None
        self._world, self._oracle, self._snapshot_policy, self._on_stop = world, oracle, snapshot_policy, on_stop
        self._store: Store | None = None
        self._crash_kind, self._crash_countdown = "kill", 0
        # The `round_index` of the last estimate that the application read, and when it did.
        self._base: tuple[int, float] | None = None
        self._reset_clock(0.0)
        disk.before_operation = self._pass_crash_point

    def start(self, initial_state: PeerState | None = None, *, wall_error_s: float = 0.0) -> None:
        """Recover the disk, or else create `initial_state` on it. The wall clock is ahead by `wall_error_s`."""
        self._log_event("start", f"wall_error_s={wall_error_s:.0f}")
        if wall_error_s != self._wall_error_s:
            self._reset_clock(wall_error_s)
        self.run_guarded(lambda: self._open(initial_state))
        self.call(lambda core, now: None)

    def stop(self, *, is_power_lost: bool = False, is_mid_batch: bool = False) -> None:
        """End the process, if there is one, and check what the disk holds."""
        self._log_event("stop", f"is_power_lost={is_power_lost}")
        node, self.node, self._crash_countdown = self.node, None, 0
        self.is_handing_over = False
        if node is not None:
            node.stop(is_power_lost=is_power_lost)
        if self._snapshot_policy is not None:
            if node is not None and not is_mid_batch:
                is_equal = _unpack_value(read_state(self.disk)) == _unpack_value(node.core.state)
                require(is_equal, "recovery", f"the log of {self.history.name} does not replay to its state")
            self.disk.unlock()
            if is_power_lost:
                self.disk.lose_power()
            self.state = read_state(self.disk) if STATE_NAME in self.disk.list_names() else None
            self._oracle.check_recovery(self.history, self.state)
        self._on_stop(self)

    def arm_crash(self, kind: str, operation_count: int) -> None:
        """Crash before the `operation_count`-th next disk operation or send, or never if that is 0."""
        self._crash_kind, self._crash_countdown = kind, operation_count

    def call(self, function: Callable[[PeerCore, float], T]) -> T | None:
        """Return `function(core, now)` once its batch is saved, or None if the peer does not answer."""
        return None if self.node is None else self.node.run_batch(function)

    def install_document(self, document: SignedDocument) -> None:
        """Give `document` to the peer, if it answers."""
        self.call(lambda core, now: self.documents.install_received(document.kind, document.data))
        self.call(lambda core, now: None)

    def get_status(self) -> Status | None:
        return self.call(PeerCore.get_status)

    def get_estimate(self) -> Estimate | None:
        """Return the served estimate, which becomes the base of later updates."""
        if (estimate := self.call(PeerCore.get_estimate)) is not None:
            self._base = estimate.round_index, self._world.scheduler.now
        return estimate

    def submit_update(
        self, delta: Array, update_id: str, *, as_step: bool = False, has_base: bool = False
    ) -> Receipt | None:
        """Return the receipt, or None if the peer refuses the update or does not answer."""
        self.history.client.updates[update_id] = delta
        base = self._base if has_base and update_id not in self.history.current.receipts else None

        def submit(core: PeerCore, now: float) -> Receipt | None:
            index = base[0] if base else None
            try:
                return core.submit_update(
                    delta, update_id, now, base_round_index=index, as_step=as_step, checkpoint=b"c"
                )
            except (PeerStateError, StaleUpdateError) as error:
                self._log_event("refused", update_id, error)
                return None

        if (receipt := self.call(submit)) is not None:
            self._oracle.check_receipt(self.history, receipt)
            if base is not None:
                self._estimate_checker.check_accepted_base(base[1])
        return receipt

    def hand_over(
        self, timeout_s: float, *, is_permanent: bool, should_extend: Callable[[], bool] = lambda: False
    ) -> bool:
        """Begin to leave or suspend, and return whether the peer could. It stops when it has finished.

        After `timeout_s`, and once `should_extend()` is false, the handover is canceled and the peer keeps running.
        """
        node = self.node

        def begin(core: PeerCore, now: float) -> bool:
            try:
                core.begin_handover(now, is_permanent=is_permanent, timeout_s=timeout_s)
            except PeerStateError as error:
                self._log_event("refused the handover:", error)
                return False
            self._log_event("begin", core.phase)
            self._world.scheduler.call_later(timeout_s, cancel)
            self.is_handing_over = True
            return True

        def cancel() -> None:
            if node is None or not node.is_running:
                return
            if node.is_paused:
                self._world.scheduler.call_later(timeout_s, cancel)
            elif should_extend():
                self._world.scheduler.call_later(self._world.settings.round_period_s / 2, cancel)
            else:
                self._log_event("cancel the handover:", node.core.describe_handover_blocker())
                self.is_handing_over = False
                node.run_batch(PeerCore.cancel_handover)

        return bool(self.call(begin))

    def run_guarded(self, action: Callable[[], T]) -> T | None:
        """Call `action`, and end the process if it crashes, its disk fails or its handover finishes."""
        try:
            result = action()
        except CorruptDataError:
            raise
        except (SimulatedCrash, StorageError):
            self.stop(is_power_lost=self._crash_kind == "power_loss", is_mid_batch=True)
            return None
        if self.node is not None and (phase := self.node.core.phase) in FINAL_PHASES:
            # The client has been told that the handover is complete, so power loss must not change that.
            self.node.stop(is_power_lost=False)
            self.stop(is_power_lost=self._world.rng.random() < 0.5)
            self._oracle.check_handover(self.history, is_permanent=phase == "left")
        return result

    def save(self, effects: Effects, state: PeerState) -> None:
        """Save `effects.records` in the store, and show them and `state` to the checkers."""
        node = self.node
        assert node is not None
        core = node.core
        is_current = core.is_serving_update(0)
        for record in effects.records if self._world.scheduler.trace else ():
            self._log_event("  log and sync" if effects.must_sync else "  log", record)
        # A peer that is handing over takes a stale share whole.
        stale_age_s = compute_max_age_s(self._world.settings) if core.phase == "active" else math.inf
        share_age_s = self._oracle.check_batch(self.history, effects.records, state, stale_age_s)
        if self._store is not None and (effects.records or effects.must_sync):
            self._store.save(effects, state)
        if effects.must_sync:
            self.config.host.counters["syncs"] += 1
            del self.history.versions[:-1]
        self._estimate_checker.check_batch(node, effects.records, share_age_s, is_current=is_current)

    def observe_arrival(self, message: Message) -> None:
        self._estimate_checker.record_arrival(message)

    def observe_send(self, message: Message) -> None:
        self._pass_crash_point("send")
        if isinstance(message, Acknowledgment) and message.number:
            number = message.summed_number if message.channel.is_upload else message.number
            self._oracle.check_acknowledgment(self.history, message.channel, number)

    def _reset_clock(self, wall_error_s: float) -> None:
        """A peer cannot know how long it was off if its wall clock was set meanwhile, so ages start again."""
        self._wall_error_s = wall_error_s
        self._estimate_checker = EstimateChecker(self._oracle, self.history, self._world.settings)
        self._base = None

    def _pass_crash_point(self, operation: str) -> None:
        if self._crash_countdown == 0 or (operation == "send" and self._crash_kind in _ERROR_NUMBERS):
            return
        self._crash_countdown -= 1
        if self._crash_countdown == 0:
            self._log_event(self._crash_kind, "before", operation)
            if error_number := _ERROR_NUMBERS.get(self._crash_kind):
                raise OSError(error_number, os.strerror(error_number))
            raise SimulatedCrash

    def _open(self, state: PeerState | None) -> None:
        if self._snapshot_policy is not None:
            self._store = Store(self.disk, self._snapshot_policy)
            if (recovered := self._store.recover()) is None and state is not None:
                self._store.create(state)
            state = recovered or state
            self._oracle.check_recovery(self.history, state)
        del self.history.versions[:-1]
        if state is not None:
            wall_time = _WALL_TIME_OFFSET_S + self._world.scheduler.now + self._wall_error_s
            self.state = state
            self.node = Node(self._world, self.config, self, state, self._store or _MemoryArchive(), wall_time)

    def _log_event(self, *details: object) -> None:
        self._world.scheduler.log_event(self.history.name, *details)


def _unpack_value(value: Any) -> object:
    """Return nested lists that are equal only if the values are, bit for bit and in the same order."""
    if dataclasses.is_dataclass(value):
        value = [getattr(value, field.name) for field in dataclasses.fields(value)]
    if isinstance(value, list | tuple | dict):
        return [_unpack_value(each) for each in (value.items() if isinstance(value, dict) else value)]
    return value.tobytes() if hasattr(value, "tobytes") else value
