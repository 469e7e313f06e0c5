"""A simulated device: a disk, a peer process that can crash at any point, and the application's calls to it."""

import math
import random
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar

from pushsum.accounts.records import BlockApplied
from pushsum.base.arrays import Buffer
from pushsum.base.documents import DocumentKind, SignedDocument
from pushsum.base.phases import FINAL_PHASES, Throttle
from pushsum.core import writer
from pushsum.core.life_cycle import TRANSITIONS, Event
from pushsum.core.share_core import ShareCore
from pushsum.core.state import ReplicaChanged, ShareRecord, ShareState
from pushsum.errors import CorruptDataError, PeerStateError, StaleUpdateError, StepQueueFullError, StorageError
from pushsum.fleet.signed_settings import SignedSettings, decode_settings
from pushsum.overlay.effects import Archive, Effects
from pushsum.overlay.overlay import OverlayConfig
from pushsum.peer import core_factory
from pushsum.results import Estimate, Receipt, Status
from pushsum.rpc import link_meter
from pushsum.storage.share_format import SHARE_FORMAT
from pushsum.storage.store import STATE_NAME, SnapshotPolicy, Store, read_state
from pushsum.testing.simulator.crashes import CrashInjector, SimulatedCrash
from pushsum.testing.simulator.disk import MemoryArchive, SimulatedDisk
from pushsum.testing.simulator.documents import SimulatedDocuments
from pushsum.testing.simulator.history import History, Target, Update
from pushsum.testing.simulator.node import Node, NodeConfig, World
from pushsum.testing.simulator.oracle import Oracle
from pushsum.testing.simulator.scaling import override_globals, override_sizes
from pushsum.testing.simulator.step_oracle import StepOracle
from pushsum.testing.simulator.violations import require
from pushsum.wire.messages import Message

T = TypeVar("T")
_WALL_TIME_OFFSET_S = 1.8e9


@dataclass(frozen=True, slots=True)
class Environment:
    """What all devices of a swarm share."""

    world: World
    target: Target
    # None if the model has no markers.
    oracle: Oracle | None
    step_oracle: StepOracle | None
    # With None, devices write nothing to their disks, and cannot restart.
    snapshot_policy: SnapshotPolicy | None
    stripe_count: int
    chunk_size_bytes: int
    # Called whenever the process of a device has ended.
    on_stop: Callable[["Device"], None]


class Device:
    """One data directory over all its runs."""

    def __init__(self, environment: Environment, config: NodeConfig, disk: SimulatedDisk, history: History) -> None:
        self.name, self.config, self.disk, self.history = config.host.name, config, disk, history
        self.documents = SimulatedDocuments()
        self.node: Node[ShareCore] | None = None
        # The running peer's state, or else what the disk holds.
        self.state: ShareState | None = None
        # Whether its next run starts with a budget.
        self.has_budget = False
        # The limits that its next run obeys. Those of a modified peer differ from `Host.limits`.
        self.limits = config.host.limits
        self._environment, self._world, self._oracle = environment, environment.world, environment.oracle
        self._step_oracle = environment.step_oracle
        self._overrides = [(writer, "apply_record", self._step_oracle.apply_record)] if self._step_oracle else []
        self._store: Store[ShareState, ShareRecord] | None = None
        self._crashes = CrashInjector(self._log_event)
        self.wall_error_s = 0.0
        self._handover_count = 0
        # The `round_index` of the last estimate that the application read, and when it did.
        self._base: tuple[int, float] | None = None
        self._has_unchecked_records = False
        # An idle peer writes no records, and is checked when it starts a round.
        self._checked_round_deadline = -math.inf
        disk.before_operation = self._crashes.count_operation

    @property
    def is_handing_over(self) -> bool:
        return self.node is not None and self.node.core.phase in ("suspending", "leaving")

    def start(self, initial_state: ShareState | None = None, *, wall_error_s: float = 0.0) -> None:
        """Recover the disk, or else create `initial_state` on it. The wall clock is ahead by `wall_error_s`."""
        assert self.node is None, f"{self.history.name} is already running"
        self._log_event("start", f"wall_error_s={wall_error_s:.0f}")
        if wall_error_s != self.wall_error_s:
            # A peer cannot know how long it was off if its wall clock was set meanwhile.
            self.wall_error_s, self._base = wall_error_s, None
            if self._step_oracle is not None:
                self._step_oracle.record_unknown_ages(self.history)
        self.run_guarded(lambda: self._open(initial_state))
        self.call(lambda core, now: None)

    def stop(self, *, is_power_lost: bool = False, is_mid_batch: bool = False) -> None:
        """Kill the process, if there is one, and check that the disk replays to its state."""
        self._log_event("stop", f"is_power_lost={is_power_lost}")
        if self.node is not None and self.node.core.phase not in FINAL_PHASES:
            self._record_failure()
        if self._step_oracle is not None:
            self._step_oracle.record_stop(self.history)
        node, self.node = self.node, None
        self._crashes.cancel_crash()
        if node is not None:
            node.stop(is_power_lost=is_power_lost)
        self.history.was_interrupted |= is_mid_batch
        if self._environment.snapshot_policy is not None:
            if node is not None and not is_mid_batch:
                is_equal = _encode_state(self._read_state()) == _encode_state(node.core.state)
                require(is_equal, "saved", f"the log of {self.history.name} does not replay to its state")
            self.disk.unlock()
            if is_power_lost:
                self.disk.lose_power()
            if is_power_lost or is_mid_batch or node is None:
                self.state = self._read_state()
        self._environment.on_stop(self)

    def close(self) -> None:
        """Stop cleanly, as `Peer.close` does. A paused process is killed."""
        self.call(ShareCore.prepare_close)
        if self.node is not None and not self.node.is_paused and self._store is not None:
            self.run_guarded(self._store.close)
        if self.node is not None:
            self.stop()

    def pause(self) -> None:
        if self.node is not None:
            self._log_event("pause")
            self._record_failure()
            self.node.is_paused = True

    def resume(self) -> None:
        if self.node is not None and self.node.is_paused:
            self._log_event("resume")
            self._record_failure()
            self.node.resume()

    def set_throttle(self, throttle: Throttle) -> None:
        """Apply `throttle` for the rest of this run, as a budget would."""
        if self.node is not None:
            self._log_event("throttle", throttle)
            if throttle is not self.node.throttle:
                self._record_failure()
            self.node.throttle = throttle
            self.node.run_batch()

    def arm_crash(self, kind: str, operation_count: int) -> None:
        self._crashes.arm_crash(kind, operation_count)

    def call(self, function: Callable[[ShareCore, float], T]) -> T | None:
        """Return `function(core, now)` once its batch is saved, or None if the peer does not answer."""
        return None if self.node is None else self.node.run_batch(function)

    def install_document(self, document: SignedDocument) -> None:
        """Give `document` to the peer, if it answers."""
        self.call(lambda core, now: self.documents.install_received(document.kind, document.data))
        self.call(lambda core, now: None)

    def get_status(self) -> Status | None:
        return self.call(ShareCore.get_status)

    def get_estimate(self) -> Estimate | None:
        """Return the served estimate, which becomes the base of later updates."""
        self._has_unchecked_records = True
        if (estimate := self.call(ShareCore.get_estimate)) is not None:
            self._base = estimate.round_index, self._world.scheduler.now
        return estimate

    def get_receipt(self, update_id: str) -> Receipt | None:
        return self.call(lambda core, now: core.get_receipt(update_id))

    def announce_step(self, step_weight: float) -> None:
        """Announce a step from the present estimate, or with a `step_weight` of 0 withdraw that."""

        def announce(core: ShareCore, now: float) -> None:
            self._log_event("announce", step_weight)
            core.announce_step_weight(step_weight, now)
            if self._step_oracle is not None:
                self._step_oracle.record_announcement(self.history, core, step_weight)

        self.call(announce)

    def submit_update(self, update: Update, *, has_base: bool = False) -> Receipt | None:
        """Return the receipt, or None if the peer refuses the update or does not answer."""
        history = self.history
        base = self._base if has_base and update.update_id not in history.receipts else None

        def submit(core: ShareCore, now: float) -> Receipt | None:
            if self._step_oracle is not None:
                self._step_oracle.record_step(history, core, update)
            try:
                receipt = core.submit_update(
                    update.delta,
                    update.update_id,
                    now,
                    base_round_index=base[0] if base else None,
                    as_step=update.step_weight is not None,
                    step_weight=update.step_weight,
                )
            except (PeerStateError, StaleUpdateError, StepQueueFullError) as error:
                self._log_event("refused", update.update_id, error)
                return None
            self._log_event("submit", update.update_id)
            if update.update_id not in history.receipts:
                history.unanswered[update.update_id] = update
            if self._oracle is not None:
                self._oracle.record_update(history, update, receipt.generation)
            if self._step_oracle is not None:
                self._step_oracle.record_saved_step(history, update)
            if base is not None:
                age_rounds = (self._world.scheduler.now - base[1]) / core.settings.round_period_s
                # Ages are counted in whole rounds.
                is_fresh = age_rounds <= core.settings.staleness_limit_rounds + 1
                require(is_fresh, "staleness", f"{history.name} accepted a base that is {age_rounds:.1f} rounds old")
            return receipt

        if (receipt := self.call(submit)) is not None:
            self._record_receipt(update, receipt)
        return receipt

    def hand_over(self, timeout_s: float = math.inf, *, is_permanent: bool) -> bool:
        """Begin to leave or suspend, and return whether the peer could. It stops when it has finished.

        After `timeout_s`, the handover is canceled and the peer keeps running.
        """
        node = self.node

        def begin(core: ShareCore, now: float) -> bool:
            try:
                core.begin_handover(now, is_permanent=is_permanent, timeout_s=timeout_s)
            except PeerStateError as error:
                self._log_event("refused the handover:", error)
                return False
            self._log_event("begin", core.phase)
            self._handover_count += 1
            if is_permanent and self._oracle is not None:
                self._oracle.record_leave_start(self.history, core.state.replica.join_id)
            if math.isfinite(timeout_s):
                self._world.scheduler.call_later(timeout_s, cancel, self._handover_count)
            return True

        def cancel(handover_number: int) -> None:
            if node is None or node is not self.node or handover_number != self._handover_count:
                return
            if node.is_paused:
                self._world.scheduler.call_later(self._world.settings.round_period_s, cancel, handover_number)
            else:
                self.cancel_handover()

        is_begun = bool(self.call(begin))
        self.call(lambda core, now: None)
        return is_begun

    def cancel_handover(self) -> None:
        def cancel(core: ShareCore, now: float) -> None:
            # A throttled peer reports the phase "suspending" too, but only the end of its throttle cancels that.
            if core.node.run_state in TRANSITIONS[Event.CANCEL]:
                self._log_event("cancel the handover:", core.describe_handover_blocker())
                core.cancel_handover(now)

        self.call(cancel)

    def run_guarded(self, action: Callable[[], T]) -> T | None:
        """Call `action`, and end the process if it crashes, its disk fails or its handover finishes."""
        sizes = override_sizes(self._environment.stripe_count, self._environment.chunk_size_bytes)
        # Manifests and joins are not scaled, and would show a faster link than the one that carries model data.
        max_rate = link_meter, "MAX_BYTES_PER_S", self.config.host.bytes_per_s / self._world.network.links.model_scale
        with sizes, override_globals([*self._overrides, max_rate]):
            try:
                result = action()
                self._observe_peer()
            except CorruptDataError:
                raise
            except (SimulatedCrash, StorageError):
                self.stop(is_power_lost=self._crashes.kind == "power_loss", is_mid_batch=True)
                return None
        if self.node is not None and (phase := self.node.core.phase) in FINAL_PHASES:
            if self._oracle is not None:
                self._oracle.check_handover(self.history, self.node.core, self.node.now)
            if self._step_oracle is not None:
                self._step_oracle.check_handover(self.history, self.node.core)
            # The application has been told that the handover is complete, so power loss must not change that.
            self.node.stop(is_power_lost=False)
            self.stop(is_power_lost=self._world.rng.random() < 0.5)
            has_left = self.state is not None and self.state.has_left
            require(has_left == (phase == "left"), "saved", f"{self.history.name} has {phase}, but not on its disk")
        return result

    def save(self, effects: Effects[ShareRecord], state: ShareState) -> None:
        for record in effects.records if self._world.scheduler.trace else ():
            self._log_event("  log and sync" if effects.must_sync else "  log", record)
        self._has_unchecked_records |= bool(effects.records)
        if self._store is not None:
            self._store.save(effects, state)
        for change in (each.record for each in effects.records if isinstance(each, ReplicaChanged)):
            if self._oracle is not None and isinstance(change, BlockApplied) and change.is_own:
                self._oracle.record_own_block(self.history, state.generation_number, change)
        self.config.host.counters["syncs"] += effects.must_sync

    def observe_send(self, message: Message) -> None:
        self._crashes.count_operation("send")

    def _observe_peer(self) -> None:
        """Take note of a join that has been saved, and show the peer to the oracle."""
        if (node := self.node) is None:
            return
        core, history, oracle = node.core, self.history, self._oracle
        if oracle is not None:
            oracle.record_arrival(history, node.received_at)
        if self._step_oracle is not None:
            self._step_oracle.record_arrival(history, core, node.now - node.received_at)
        if not self._has_unchecked_records and core.get_round_deadline() == self._checked_round_deadline:
            return
        self._has_unchecked_records, self._checked_round_deadline = False, core.get_round_deadline()
        if not history.has_joined and core.phase != "joining":
            history.has_joined, tensors = True, core.get_join_receipt().adopted_tensors
            adopted, number = None if tensors is None else core.schema.flatten(tensors), core.state.generation_number
            self._environment.target.add_join(history.client, adopted, number)
            if oracle is not None:
                oracle.record_join(history, adopted, number)
        if oracle is not None:
            oracle.check_peer(history, core, node.now)
        if self._step_oracle is not None:
            self._step_oracle.check_peer(history, core, node.now)
        history.was_interrupted = False

    def _record_failure(self) -> None:
        if self.node is not None and self._step_oracle is not None:
            is_owner = self.node.core.node.engine.owned_stripe_count > 0
            self._step_oracle.faults.record_failure(self._world.scheduler.now, is_owner=is_owner)

    def _record_receipt(self, update: Update, receipt: Receipt) -> None:
        history = self.history
        if self._oracle is not None:
            self._oracle.check_receipt(history, receipt)
        if history.unanswered.pop(update.update_id, None) and update.step_weight is None:
            self._environment.target.add_update(update.delta, history.client.weight, receipt.generation)
        history.receipts.setdefault(update.update_id, receipt)
        history.last_update = update

    def _open(self, state: ShareState | None) -> None:
        if (policy := self._environment.snapshot_policy) is not None:
            self._store = Store(self.disk, SHARE_FORMAT, policy)
            if (recovered := self._store.recover()) is None and state is not None:
                self._store.create(state)
            state = recovered or state
        if state is None:
            raise ValueError(f"{self.history.name} has no saved state, so initial_state is required")
        self.state = state
        archive: Archive = self._store or MemoryArchive()
        self.node = Node(self._world, self.config, self, lambda rng, now: self._create_core(state, archive, rng, now))
        # As an application does, it asks for the outcome of the calls that a crash has interrupted.
        for update in list(self.history.unanswered.values()):
            if (receipt := self.node.core.get_receipt(update.update_id)) is not None:
                self._record_receipt(update, receipt)
        self.history.unanswered.clear()
        if self._oracle is not None:
            self._oracle.check_recovery(self.history, self.node.core, self.node.now)
        # The records of the start are not saved before the first batch.
        self._has_unchecked_records = False

    def _create_core(self, state: ShareState, archive: Archive, rng: random.Random, now: float) -> ShareCore:
        document = self.documents.newest.get(DocumentKind.SETTINGS)
        settings = decode_settings(document) if document else SignedSettings(0, self._world.settings)
        return core_factory.create_core(
            state,
            settings.swarm,
            archive,
            OverlayConfig(self.config.address, self.config.seeds, limits=self.limits),
            rng=rng,
            now=now,
            wall_time=_WALL_TIME_OFFSET_S + self._world.scheduler.now + self.wall_error_s,
            settings_version=settings.version,
            has_budget=self.has_budget,
        )

    def _read_state(self) -> ShareState | None:
        with override_sizes(self._environment.stripe_count):
            return read_state(self.disk, SHARE_FORMAT) if STATE_NAME in self.disk.list_names() else None

    def _log_event(self, *details: object) -> None:
        self._world.scheduler.log_event(self.history.name, *details)


def _encode_state(state: ShareState | None) -> Buffer | None:
    return None if state is None else b"".join(SHARE_FORMAT.snapshot_serializer.encode(state))
