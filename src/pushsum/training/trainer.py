"""The trainer: turns local training progress into the updates that a peer averages.

The model is the peer's estimate, plus half of this trainer's unpublished updates, plus the progress since the last one.
An interval is the local steps of one update. While the peer cannot mix, progress is deferred: it stays in the model and
the checkpoint, and only the mean of its intervals is submitted later.

Everything that the trainer does to the swarm is an ordinary update with a receipt. Every wait is bounded.
"""

import abc
import contextlib
import logging
import os
import secrets
import threading
from collections import Counter
from collections.abc import Callable, Collection, Iterator, MutableMapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, Generic, Self, TypeVar

from pushsum.arrays import Array, Tensors
from pushsum.errors import InvalidInputError, PeerStateError, PeerTimeoutError, PeerUnavailableError, StaleUpdateError
from pushsum.ledger.weights import to_units
from pushsum.peer.config import check_path, check_timeout, check_type
from pushsum.peer.interface import DEFAULT_SUSPEND_TIMEOUT_S, PeerInterface
from pushsum.peer.peer import Peer
from pushsum.results import Estimate, Receipt
from pushsum.storage.store import STATE_NAME
from pushsum.training.adapters import ModelAdapter, NumpyAdapter, copy_shared_tensors
from pushsum.training.checkpoint import Checkpoint, Deferral, decode_checkpoint, encode_checkpoint
from pushsum.training.interruption import CallInterruptedError, Waiter
from pushsum.training.local_model import LocalModel
from pushsum.training.peer_monitor import POLL_INTERVAL_ROUNDS, PeerMonitor, UnpublishedUpdate
from pushsum.training.rounding import CHECKPOINT_STEP_RATIO, UPDATE_STEP_RATIO, compute_total_norm
from pushsum.training.selection import TensorSelection
from pushsum.training.settings import TrainerSettings

logger = logging.getLogger(__name__)

Model = TypeVar("Model")
UpdateCallback = Callable[[Tensors, Receipt], None]

# Steps that start from none of an unpublished update repeat it. Steps that start from all of it undo the part that
# averaging is about to remove.
_UNPUBLISHED_FRACTION = 0.5


@dataclass(frozen=True, slots=True)
class _Update:
    """Kept until the peer answers, because a retry must repeat the same id and the same data."""

    delta: Tensors
    checkpoint: bytes
    base: Estimate | None = None
    # None unless the update is a step.
    step_weight: float | None = None
    # Random, because a request of a crashed trainer may still be saved after its successor has read the checkpoint.
    update_id: str = field(default_factory=lambda: f"trainer-{secrets.token_hex(8)}")


class BaseTrainer(abc.ABC, Generic[Model]):
    """Trains `model` with the swarm of `peer`, a `Peer` or a `Client`. Not thread-safe.

    The constructor loads the peer's estimate into `model`, and restores `step_count` and `user_state` as of the last
    saved update. `on_update(delta, receipt)` is called once for each update that the peer has saved.
    `include` lists frozen parameters to average, and `exclude` tensors to keep on this peer; see `TensorSelection`.
    Setting `interrupt_event` is the same as calling `interrupt`, and also works before the constructor has returned.
    """

    def __init__(
        self,
        peer: PeerInterface,
        model: Model,
        settings: TrainerSettings | None = None,
        *,
        on_update: UpdateCallback | None = None,
        include: Collection[str] = (),
        exclude: Collection[str] = (),
        interrupt_event: threading.Event | None = None,
    ) -> None:
        check_type("interrupt_event", interrupt_event, threading.Event, is_optional=True)
        self._process_id = os.getpid()
        self.peer = peer
        self.settings = settings or TrainerSettings()
        # Event totals: updates, deferred_updates, stale_updates, rebases, mix_timeouts and peer_unavailable.
        self.counters: Counter[str] = Counter()
        self._on_update = on_update
        self._owns_peer = self._is_suspended = False
        self._waiter = Waiter(interrupt_event or threading.Event())
        with self._waiter.finish_calls_if_interrupted():
            checkpoint = decode_checkpoint(self._waiter.run_call(peer.get_checkpoint))
            self._monitor = PeerMonitor(peer, self._waiter, self.counters)
        # `user_state` is a small JSON-serializable dict for the caller, such as the position in its data.
        self.step_count, self.user_state = checkpoint.step_count, checkpoint.user_state
        self._weight = checkpoint.weight or self._monitor.status.joined_weight
        estimate = self._monitor.estimate
        self._adapter = self.create_adapter(model, TensorSelection(include, exclude))
        prefixed_adapter = self._adapter.create_prefixed_adapter()
        if prefixed_adapter and estimate.tensors.keys() <= prefixed_adapter.get_roles().keys():
            self._adapter = prefixed_adapter
        self._local_model = LocalModel(self._adapter, estimate.tensors)
        self._local_model.add_progress(checkpoint.deferred_progress)
        self._loaded_estimate: Estimate | None = estimate
        self._unsaved_update: _Update | None = None
        self._deferral = checkpoint.deferral
        # The norm of the progress when an interval was last added to `_deferral`.
        self._deferred_norm = self._local_model.measure_progress() if self._deferral else 0.0
        self._next_poll_time = self._next_update_time = 0.0
        self._start_interval()
        if not self._monitor.can_submit or self._deferral or self._monitor.stale_holding:
            # A resumed peer gets a few rounds to reach the swarm, so that the first steps start from a current model.
            with self._tolerate_unavailable_peer():
                self._monitor.wait_until(lambda: self._monitor.can_submit, self.settings.mix_timeout_rounds)
                self._follow_peer()
        self._start_interval()

    @property
    def mixed_estimate(self) -> Estimate:
        """The model to serve or evaluate: the peer's estimate when it was last read. Any thread may read it."""
        return self._monitor.estimate

    @property
    def swarm_round_index(self) -> int:
        """The swarm's round count, which is equal on all connected peers however late they joined."""
        return self._monitor.status.swarm_round_index

    @property
    def weight(self) -> float:
        """The amount of local data. Assign to it when that changes, and the next update is weighted by it."""
        return self._weight

    @weight.setter
    def weight(self, weight: float) -> None:
        to_units(weight)
        self._weight = float(weight)

    @property
    def is_interrupted(self) -> bool:
        return self._waiter.interrupt_event.is_set()

    @staticmethod
    @abc.abstractmethod
    def create_adapter(model: Model, selection: TensorSelection) -> ModelAdapter: ...

    @classmethod
    def get_shared_tensors(
        cls, model: Model, *, include: Collection[str] = (), exclude: Collection[str] = ()
    ) -> Tensors:
        """Return a copy of the tensors that are averaged: the `model` argument for a peer that you open yourself."""
        return copy_shared_tensors(cls.create_adapter(model, TensorSelection(include, exclude)))

    @classmethod
    def compute_constants(
        cls, model: Model, *, include: Collection[str] = (), exclude: Collection[str] = ()
    ) -> dict[str, str]:
        """Return a digest of each frozen tensor: the `constants` argument for a peer that you open yourself."""
        return cls.create_adapter(model, TensorSelection(include, exclude)).compute_constants()

    @classmethod
    def join(
        cls,
        data_directory: str | os.PathLike[str],
        model: Model,
        *,
        credentials: str | os.PathLike[str],
        weight: float,
        seeds: Sequence[str] = (),
        adopt: bool | None = None,
        settings: TrainerSettings | None = None,
        include: Collection[str] = (),
        exclude: Collection[str] = (),
        interrupt_event: threading.Event | None = None,
        **peer_arguments: Any,
    ) -> Self:
        """Open a `Peer`, which `close` closes, and return its trainer. Joining again resumes.

        `weight` is the current amount of local data. A new peer with `seeds` adopts the swarm's model unless `adopt` is
        False. `peer_arguments`, such as `listen`, are passed to `Peer`.
        """
        adapter = cls.create_adapter(model, TensorSelection(include, exclude))
        check_path("data_directory", data_directory)
        is_resumed = os.path.exists(os.path.join(data_directory, STATE_NAME))
        peer = _open_peer(
            adapter,
            data_directory=data_directory,
            credentials=credentials,
            weight=None if is_resumed else weight,
            seeds=seeds,
            adopt=bool(seeds) if adopt is None else adopt,
            interrupt_event=interrupt_event,
            **peer_arguments,
        )
        try:
            trainer = cls(peer, model, settings, include=include, exclude=exclude, interrupt_event=interrupt_event)
            trainer.weight = weight
        except BaseException:
            peer.close()
            raise
        trainer._owns_peer = True
        return trainer

    def step(self) -> None:
        """Call after each optimizer step. It may change the model in place, so not between forward and backward."""
        self._check_process()
        self.step_count += 1
        if self.step_count - self._interval_step_count >= self.settings.steps_per_update:
            self._finish_interval()
        elif self._waiter.read_clock() >= self._next_poll_time and not self.is_interrupted:
            self._poll_peer()

    def synchronize(self) -> bool:
        """Submit the progress so far, wait until it is published, and load the estimate. Return whether it was saved.

        False means that the peer is unavailable, and the next call retries, or that the progress was stale.
        """
        self._check_process()
        is_saved = False
        with self._waiter.finish_calls_if_interrupted(), self._tolerate_unavailable_peer():
            is_saved = self._save_progress(0.0, self.settings.mix_timeout_rounds)
            self._monitor.wait_until_published(self.settings.mix_timeout_rounds)
            self._monitor.refresh_state(must_read_estimate=True)
            self._follow_peer()
        self._start_interval()
        return is_saved

    def interrupt(self) -> None:
        """End the current wait and skip later ones. Call it from any thread or from a signal handler.

        From then on `step` leaves the peer alone, and `synchronize` and `suspend` still save the progress.
        """
        self._waiter.interrupt_event.set()

    def suspend(self, timeout_s: float = DEFAULT_SUSPEND_TIMEOUT_S) -> bool:
        """Save the progress, hand the peer's mass to the swarm, and close. Return whether the mass was handed over.

        Otherwise it stays on the peer's disk. Joining again resumes in both cases.
        """
        self._check_process()
        check_timeout("timeout_s", timeout_s)
        monitor, waiter, deadline = self._monitor, self._waiter, self._waiter.read_clock() + timeout_s
        self._is_suspended = True
        with contextlib.closing(self), waiter.finish_calls_if_interrupted(), self._tolerate_unavailable_peer():
            timeout_rounds = min(self.settings.mix_timeout_rounds, timeout_s / 2 / monitor.status.round_period_s)
            self._save_progress(0.0, timeout_rounds if monitor.status.connection_count else 0.0)
            is_offline = not monitor.status.connection_count and not monitor.is_alone
            remaining_s = 0.0 if is_offline else max(0.0, deadline - waiter.read_clock())
            try:
                waiter.run_call(lambda: self.peer.suspend(remaining_s))
                return True
            except PeerTimeoutError as error:
                logger.info("the mass stays on the peer's disk: %s", error)
        return False

    def close(self) -> None:
        """Close the peer if `join` opened it. Progress since the last update is not submitted."""
        if self._owns_peer and not self._is_forked():
            self.peer.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *exception_info: object) -> None:
        """Synchronize, unless an exception may have interrupted an optimizer step, then close."""
        try:
            if exception_type is None and not self._is_forked() and not self._is_suspended:
                self.synchronize()
        finally:
            self.close()

    def _is_forked(self) -> bool:
        return os.getpid() != self._process_id

    def _check_process(self) -> None:
        # A forked child has no peer thread to answer it, and through a `Client` it would repeat its parent's progress.
        if self._is_forked():
            raise PeerStateError(
                f"the trainer belongs to process {self._process_id}, and cannot be used in the forked process "
                f"{os.getpid()}; create it in the process that trains"
            )

    def _start_interval(self) -> None:
        self._interval_step_count = self.step_count
        self._interval_start_time = self._waiter.read_clock()
        self._interval_mix_time = self._monitor.mix_time
        self._base_round_index = self._monitor.estimate.round_index

    def _finish_interval(self) -> None:
        monitor, now = self._monitor, self._waiter.read_clock()
        self._interval_step_count = self.step_count
        # A peer with no contacts trains at full speed, and saves only as often as any other.
        if self.is_interrupted or (monitor.is_isolated and now < self._next_update_time):
            self._defer_interval()
            return
        duration_s, period_s = now - self._interval_start_time, monitor.status.round_period_s
        self._next_update_time = now + self.settings.min_update_interval_rounds * period_s
        with self._tolerate_unavailable_peer():
            self._save_progress(UPDATE_STEP_RATIO, self.settings.mix_timeout_rounds)
            monitor.refresh_state()
            if not (self._deferral or monitor.is_alone):
                self._wait_for_base(duration_s / period_s)
            self._follow_peer()
        if (self._deferral or self._unsaved_update) and not monitor.is_isolated:
            self._waiter.sleep_until(self._next_update_time - duration_s)
        self._start_interval()

    def _wait_for_base(self, duration_rounds: float) -> None:
        """Wait for the estimate from which the next interval starts."""
        monitor, settings = self._monitor, self.settings
        if duration_rounds < settings.overlap_threshold_rounds or monitor.status.is_leaf:
            monitor.wait_until_published(settings.mix_timeout_rounds)
        interval_rounds = settings.min_update_interval_rounds
        monitor.wait_until(
            lambda: monitor.has_mixed_since(self._interval_mix_time, interval_rounds),
            interval_rounds + settings.mix_timeout_rounds,
        )

    def _poll_peer(self) -> None:
        status, now = self._monitor.status, self._waiter.read_clock()
        self._next_poll_time = now + POLL_INTERVAL_ROUNDS * status.round_period_s
        if now - self._interval_start_time >= status.staleness_limit_rounds / 2 * status.round_period_s:
            # Otherwise a loop that takes over K rounds for an interval would only produce stale updates.
            self._finish_interval()
            return
        with self._tolerate_unavailable_peer():
            self._refresh_state()
            self._follow_peer()

    @contextlib.contextmanager
    def _tolerate_unavailable_peer(self) -> Iterator[None]:
        """Let training continue without the peer, and try it again in a round."""
        try:
            yield
        except CallInterruptedError:
            pass
        except PeerUnavailableError as error:
            if self._unsaved_update or self._local_model.measure_progress():
                logger.warning("the peer is unavailable, so the progress is not saved yet: %s", error)
            self.counters["peer_unavailable"] += 1
            self._next_poll_time = self._waiter.read_clock() + self._monitor.status.round_period_s

    def _refresh_state(self) -> None:
        """Settle an update whose outcome is unknown, then read the peer's state."""
        if self._unsaved_update:
            self._save_update(self._unsaved_update)
        self._monitor.refresh_state()

    def _follow_peer(self) -> None:
        """Act on the state that was last read: settle an absence that has ended, and load a new estimate."""
        monitor = self._monitor
        self._rebase_stale_mass()
        if self._deferral and monitor.can_submit:
            self._local_model.check_model()
            self._submit_step(UPDATE_STEP_RATIO)
            monitor.refresh_state()
        if monitor.estimate is not self._loaded_estimate:
            self._load_estimate(keep_progress=True)

    def _save_progress(self, step_ratio: float, timeout_rounds: float) -> bool:
        """End an interval. Return False if the progress was discarded as stale."""
        monitor = self._monitor
        self._local_model.check_model()
        try:
            self._refresh_state()
            monitor.wait_until(lambda: monitor.can_submit, timeout_rounds)
        except PeerUnavailableError:
            self._defer_interval()
            raise
        self._rebase_stale_mass()
        is_last = (self._is_suspended or self.is_interrupted) and not self._deferral
        if monitor.can_submit or (is_last and monitor.can_submit_last):
            return self._submit_step(step_ratio)
        self._defer_interval()
        with self._undo_invalid_progress():
            progress = self._local_model.round_progress(CHECKPOINT_STEP_RATIO)
        self._save_update(_Update(self._local_model.create_zero_delta(), self._encode_checkpoint(progress)))
        self.counters["deferred_updates"] += 1
        return True

    def _defer_interval(self) -> None:
        """Count the training since the last call as one interval, if there was any."""
        monitor = self._monitor
        if monitor.is_alone:
            return
        deferral = self._deferral or Deferral(self._base_round_index)
        previous_norm, self._deferred_norm = self._deferred_norm, self._local_model.measure_progress()
        self._deferral = replace(
            deferral,
            interval_count=deferral.interval_count + (self._deferral is None or self._deferred_norm != previous_norm),
            unpublished_norm=deferral.unpublished_norm or (0.0 if monitor.is_mixing else monitor.measure_unpublished()),
        )

    def _submit_step(self, step_ratio: float) -> bool:
        checkpoint, scale, base_round_index = self._encode_checkpoint(), 1.0, self._base_round_index
        if self._deferral and not self._monitor.is_alone:
            self._defer_interval()
            scale = 0.0 if self._deferral.unpublished_norm else 1 / self._deferral.interval_count
            base_round_index = self._deferral.base_round_index
        # With no other peer the estimate has not moved, so the base is never outdated.
        base = None if self._monitor.is_alone else Estimate({}, base_round_index, is_current=True)
        self._deferral = self._loaded_estimate = None
        self._base_round_index = self._monitor.estimate.round_index
        with self._undo_invalid_progress():
            delta = self._local_model.take_step(scale, step_ratio)
            return self._save_update(_Update(delta, checkpoint, base, self._weight))

    @contextlib.contextmanager
    def _undo_invalid_progress(self) -> Iterator[None]:
        """Reset the model if the progress is not finite or is over max_update_norm, so that the caller can go on."""
        try:
            yield
        except InvalidInputError:
            self._load_estimate(keep_progress=False)
            raise

    def _encode_checkpoint(self, deferred_progress: Tensors | None = None) -> bytes:
        checkpoint = Checkpoint(self.step_count, self.user_state, self._weight)
        if deferred_progress:
            checkpoint = replace(checkpoint, deferral=self._deferral, deferred_progress=deferred_progress)
        return encode_checkpoint(checkpoint)

    def _save_update(self, update: _Update) -> bool:
        """Return False if the peer refused `update` as stale. After PeerUnavailableError it stays unsaved."""
        self._unsaved_update = update
        try:
            receipt = self._waiter.run_call(
                lambda: self.peer.submit_update(
                    update.delta,
                    update_id=update.update_id,
                    base=update.base,
                    as_step=update.step_weight is not None,
                    checkpoint=update.checkpoint,
                    step_weight=update.step_weight,
                )
            )
        except (InvalidInputError, StaleUpdateError) as error:
            self._unsaved_update = None
            if isinstance(error, InvalidInputError):
                raise
            logger.warning("discarded the local progress: %s", error)
            self.counters["stale_updates"] += 1
            self._load_estimate(keep_progress=False)
            return False
        self._unsaved_update = None
        if update.step_weight is not None:
            self._monitor.unpublished.append(UnpublishedUpdate(update.delta, receipt, self._waiter.read_clock()))
        self.counters["updates"] += 1
        if self._on_update:
            self._on_update(update.delta, receipt)
        return True

    def _load_estimate(self, *, keep_progress: bool) -> None:
        offset: Tensors = {}
        for update in self._monitor.unpublished:
            offset = {name: _UNPUBLISHED_FRACTION * each + offset.get(name, 0) for name, each in update.delta.items()}
        self._local_model.load_estimate(self._monitor.estimate.tensors, keep_progress=keep_progress, offset=offset)
        self._loaded_estimate = self._monitor.estimate
        if not keep_progress:
            self._deferral = None

    def _rebase_stale_mass(self) -> None:
        """Move the mass that the peer held during its absence to the swarm's estimate, which it would pull back."""
        monitor, local_model = self._monitor, self._local_model
        if monitor.stale_holding is None or not monitor.estimate.is_current:
            return
        (stale_estimate, weight), monitor.stale_holding = monitor.stale_holding, None
        if not self.settings.rebase or not weight or monitor.is_alone:
            return
        local_model.check_model()
        scale = weight / monitor.status.joined_weight
        delta = local_model.compute_difference(monitor.estimate.tensors, stale_estimate.tensors, scale)
        if self._deferral and compute_total_norm(delta) <= scale * self._deferral.unpublished_norm:
            # The estimate may have moved only by this peer's own update, which must not count again.
            return
        try:
            progress = local_model.round_progress(CHECKPOINT_STEP_RATIO) if self._deferral else None
            self._save_update(_Update(delta, self._encode_checkpoint(progress)))
        except InvalidInputError as error:
            logger.info("skipped the rebase: %s", error)
        else:
            self.counters["rebases"] += 1


class Trainer(BaseTrainer[MutableMapping[str, Array]]):
    """Trains a dict of NumPy arrays with the swarm. Call `step()` after each local step."""

    @staticmethod
    def create_adapter(model: MutableMapping[str, Array], selection: TensorSelection) -> ModelAdapter:
        return NumpyAdapter(model, selection)


def _open_peer(adapter: ModelAdapter, **arguments: Any) -> Peer:
    """Open a peer with the model's plain names, unless its data directory or its swarm has the wrappers' prefixes."""
    constants = adapter.compute_constants()
    try:
        return Peer(model=copy_shared_tensors(adapter), constants=constants, **arguments)
    except InvalidInputError:
        # Version 0.1 kept the prefixes, and a swarm's tensor names never change.
        if prefixed_adapter := adapter.create_prefixed_adapter():
            with contextlib.suppress(InvalidInputError):
                return Peer(model=copy_shared_tensors(prefixed_adapter), constants=constants, **arguments)
        raise
