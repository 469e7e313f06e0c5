"""The trainer: paces a training loop, and decides when its progress is saved and the swarm's is loaded.

An interval is the local steps of one update. Everything that the trainer does to the swarm is an ordinary update with a
receipt. Every wait is bounded.
"""

import abc
import contextlib
import logging
import os
import threading
import weakref
from collections import Counter
from collections.abc import Collection, Iterator, MutableMapping, Sequence
from typing import Any, Generic, Self, SupportsFloat, TypeVar

from pushsum.base.arrays import Array, Tensors
from pushsum.errors import (
    BudgetError,
    CredentialsError,
    GenerationMismatchError,
    PeerStateError,
    PeerTimeoutError,
    PeerUnavailableError,
)
from pushsum.ledger.weights import to_units
from pushsum.peer.config import check_path, check_timeout, check_type
from pushsum.peer.interface import DEFAULT_SUSPEND_TIMEOUT_S, PeerInterface
from pushsum.peer.peer import Peer
from pushsum.results import Estimate
from pushsum.storage.store import STATE_NAME
from pushsum.training.adapters import ModelAdapter, NumpyAdapter, copy_shared_tensors, select_adapter
from pushsum.training.checkpoint import Checkpoint, decode_checkpoint
from pushsum.training.interruption import CallInterruptedError, Waiter
from pushsum.training.legacy_rebase import LegacyRebaser
from pushsum.training.local_model import LocalModel
from pushsum.training.peer_monitor import POLL_INTERVAL_ROUNDS, PeerMonitor
from pushsum.training.peer_opening import close_peer, open_peer
from pushsum.training.peer_session import PeerSession
from pushsum.training.replacement import ReplacementTracker
from pushsum.training.selection import TensorSelection
from pushsum.training.settings import TrainerSettings
from pushsum.training.update_saver import UpdateCallback, UpdateSaver

logger = logging.getLogger(__name__)

Model = TypeVar("Model")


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
        # Event totals. docs/training.md lists them.
        self.counters: Counter[str] = Counter()
        self._owns_peer = self._is_suspended = False
        self._waiter = Waiter(interrupt_event or threading.Event(), is_remote=not isinstance(peer, Peer))
        with self._waiter.finish_calls_if_interrupted():
            session = PeerSession(peer, self._waiter, rebase=self.settings.rebase)
            checkpoint = decode_checkpoint(self._waiter.run_call(peer.get_checkpoint))
            self._monitor = PeerMonitor(peer, self._waiter, self.counters)
        # `user_state` is a small JSON-serializable dict for the caller, such as the position in its data.
        self.step_count, self.user_state = checkpoint.step_count, checkpoint.user_state
        self._weight = checkpoint.weight or self._monitor.status.joined_weight
        estimate = self._monitor.estimate
        self._adapter = select_adapter(self.create_adapter(model, TensorSelection(include, exclude)), estimate.tensors)
        needs_legacy_rebase = self.settings.rebase and not session.is_supported
        legacy_rebaser = LegacyRebaser(copy_shared_tensors(self._adapter)) if needs_legacy_rebase else None
        self._local_model = LocalModel(
            self._adapter,
            estimate.tensors,
            max_step_ratio=self.settings.max_step_ratio,
            has_trained=self.step_count > 0,
        )
        self._replacements = ReplacementTracker(self._adapter, self._local_model, self.counters)
        # A reference cycle would keep the copies of the model until a full garbage collection.
        proxy = weakref.proxy(self)
        self._saver = UpdateSaver(
            peer,
            session,
            self._waiter,
            self._monitor,
            self._local_model,
            self.settings,
            self.counters,
            checkpoint,
            lambda: Checkpoint(proxy.step_count, proxy.user_state, proxy.weight),
            on_update,
            legacy_rebaser,
        )
        self._next_poll_time = self._next_update_time = 0.0
        # The counter `weight_replacements` at each of the last two steps.
        self._replacement_counts = (0, 0)
        self._start_interval()
        if not self._monitor.can_submit or self._saver.is_deferring or self._monitor.status.unacknowledged_rebase_count:
            # A resumed peer gets a few rounds to reach the swarm, so that the first steps start from a current model.
            with self._tolerate_unavailable_peer():
                self._monitor.wait_until(lambda: self._monitor.can_submit, self.settings.mix_timeout_rounds)
                self._saver.follow_peer(is_resuming=True)
        self._start_interval()
        self._watch_model()

    @property
    def mixed_estimate(self) -> Estimate:
        """The model to serve or evaluate: the peer's estimate when it was last read. Any thread may read it."""
        return self._monitor.estimate

    @property
    def swarm_round_index(self) -> int:
        """The swarm's round count, which is equal on all connected peers however late they joined."""
        return self._monitor.status.swarm_round_index

    @property
    def generation(self) -> int:
        """The generation of the model."""
        return self._saver.generation

    @property
    def optimizer_reset_count(self) -> int:
        """How often a new generation or a diverged step has invalidated the optimizer state.

        The trainer resets PyTorch optimizers, and state that is part of `model`. Reset other state when this changes.
        """
        return self._local_model.optimizer_reset_count

    @property
    def app_settings(self) -> dict[str, Any]:
        """The `[app]` table of the swarm's signed settings, when the peer was last read."""
        return self._monitor.app_settings

    @property
    def weight(self) -> float:
        """The amount of local data. Assign to it when that changes, and the next update is weighted by it."""
        return self._weight

    @weight.setter
    def weight(self, weight: float) -> None:
        to_units(weight)
        self._weight = float(weight)
        if isinstance(self.peer, Peer):
            # The next update reports a peer that has stopped.
            with contextlib.suppress(PeerStateError, PeerUnavailableError):
                self.peer.announce_step_weight(self._weight)

    @property
    def is_interrupted(self) -> bool:
        """Whether the loop should end: `interrupt` was called, or the peer's budget is spent."""
        return self._waiter.interrupt_event.is_set() or self._monitor.confirm_budget_spent()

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
        peer = open_peer(
            adapter,
            is_resumed=is_resumed,
            data_directory=data_directory,
            credentials=credentials,
            weight=None if is_resumed else weight,
            seeds=seeds,
            adopt=bool(seeds) if adopt is None else adopt,
            interrupt_event=interrupt_event,
            rebase=(settings or TrainerSettings()).rebase,
            **peer_arguments,
        )
        try:
            trainer = cls(peer, model, settings, include=include, exclude=exclude, interrupt_event=interrupt_event)
            trainer.weight = weight
        except BaseException as error:
            close_peer(peer, type(error))
            raise
        trainer._owns_peer = True
        return trainer

    def step(self) -> None:
        """Call after each optimizer step. It may change the model in place, so not between forward and backward."""
        self._check_process()
        self._detect_replacement(is_step=True)
        self._replacements.record_step()
        self._local_model.lazy_buffers.record_step()
        self.step_count += 1
        self._is_suspended = False
        self._overwrite_replacement()
        if self.step_count - self._interval_step_count >= self.settings.steps_per_update:
            self._finish_interval()
        elif self._waiter.read_clock() >= self._next_poll_time and not self.is_interrupted:
            self._poll_peer()
        self._check_credentials()

    def record_metric(self, name: str, value: SupportsFloat, example_count: SupportsFloat = 1) -> None:
        """Add `value`, a mean over `example_count` examples, to the fleet's mean of `name`. It suits every step."""
        self._check_process()
        self._monitor.metrics.record_value(name, value, example_count)

    def synchronize(self) -> bool:
        """Submit the progress so far, wait until it is published, and load the estimate. Return whether it was saved.

        False means that the peer is unavailable, and the next call retries, or that the progress was discarded.
        """
        self._check_process()
        is_saved = False
        with self._prepare_save():
            is_saved = self._saver.save_progress(self.settings.mix_timeout_rounds)
            self._monitor.wait_until_published(self.settings.mix_timeout_rounds)
            self._monitor.refresh_state(must_read_estimate=True)
            self._saver.follow_peer()
        self._start_interval()
        self._check_credentials()
        return is_saved

    @contextlib.contextmanager
    def replace_weights(self, *, updates_statistics: bool = False) -> Iterator[None]:
        """Do not submit what the block does to the model, such as copying a moving average into it.

        With `updates_statistics`, the block runs forward passes, and its changes to the statistics are submitted.
        """
        self._replacements.begin_replacement(updates_statistics=updates_statistics)
        try:
            yield
        finally:
            self._replacements.end_replacement()

    def interrupt(self) -> None:
        """End the current wait and skip later ones. Call it from any thread or from a signal handler.

        From then on `step` leaves the peer alone, and `synchronize` and `suspend` still save the progress.
        """
        self._waiter.interrupt_waits()

    def suspend(self, timeout_s: float = DEFAULT_SUSPEND_TIMEOUT_S) -> bool:
        """Save the progress, hand the peer's mass to the swarm, and close. Return whether the mass was handed over.

        Otherwise it stays on the peer's disk. Joining again resumes in both cases.
        """
        self._check_process()
        check_timeout("timeout_s", timeout_s)
        monitor, waiter, deadline = self._monitor, self._waiter, self._waiter.read_clock() + timeout_s
        self._is_suspended = True
        cleanup = contextlib.ExitStack()
        cleanup.callback(self.close)
        cleanup.callback(monitor.metrics.flush_values)
        with waiter.limit_calls(deadline), cleanup, self._prepare_save():
            timeout_rounds = min(self.settings.mix_timeout_rounds, timeout_s / 2 / monitor.status.round_period_s)
            with contextlib.suppress(GenerationMismatchError):
                monitor.wait_for_reconnection(timeout_s / 4)
                self._saver.save_last_progress(timeout_rounds if monitor.status.connection_count else 0.0)
            is_offline = not (monitor.status.connection_count or monitor.is_alone or monitor.status.phase == "dormant")
            remaining_s = 0.0 if is_offline else max(0.0, deadline - waiter.read_clock())
            try:
                waiter.run_call(lambda: self.peer.suspend(remaining_s))
                return True
            except PeerTimeoutError as error:
                logger.info("the mass stays on the peer's disk: %s", error)
        return False

    def close(self) -> None:
        """Send the recorded metrics, and close the peer if `join` opened it. Unsaved progress is not submitted."""
        if not self._is_forked():
            # `suspend` has sent them within its timeout.
            if not self._is_suspended:
                self._monitor.metrics.flush_values()
            if self._owns_peer:
                self.peer.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *exception_info: object) -> None:
        """Synchronize, unless an exception may have interrupted an optimizer step, then close."""
        try:
            if exception_type is None and not self._is_forked() and not self._is_suspended:
                self.synchronize()
            elif self._owns_peer and not self._is_forked():
                close_peer(self.peer, exception_type)
        except GenerationMismatchError:
            if self._owns_peer:
                close_peer(self.peer, GenerationMismatchError)
            raise
        finally:
            self.close()

    def _watch_model(self) -> None:
        """Start to observe replacements of the weights, if the framework reports them."""

    def _detect_replacement(self, *, is_step: bool) -> None:
        """Report any replacement that is only apparent now, before a step or a save, to `_replacements`."""

    @contextlib.contextmanager
    def _prepare_save(self) -> Iterator[None]:
        self._detect_replacement(is_step=False)
        with (
            self._replacements.exclude_replacements(),
            self._waiter.finish_calls_if_interrupted(),
            self._tolerate_unavailable_peer(),
        ):
            yield

    def _overwrite_replacement(self) -> None:
        """Reload the estimate after a replacement. Steps from older weights would repeat the swarm's training.

        Replacements before consecutive steps, such as a projection, are part of the loop and stay in the model.
        """
        (earlier_count, last_count), count = self._replacement_counts, self.counters["weight_replacements"]
        self._replacement_counts = last_count, count
        if earlier_count == last_count != count:
            self._saver.reload_estimate()

    def _is_forked(self) -> bool:
        return os.getpid() != self._process_id

    def _check_process(self) -> None:
        # A forked child has no peer thread to answer it, and through a `Client` it would repeat its parent's progress.
        if self._is_forked():
            raise PeerStateError(
                f"the trainer belongs to process {self._process_id}, and cannot be used in the forked process "
                f"{os.getpid()}; create it in the process that trains"
            )

    def _check_credentials(self) -> None:
        if reason := self._monitor.status.credentials_error:
            raise CredentialsError(f"the progress cannot reach the swarm: {reason}")

    def _start_interval(self) -> None:
        self._interval_step_count = self.step_count
        self._interval_start_time = self._waiter.read_clock()
        self._interval_mix_time = self._monitor.mix_time
        self._saver.start_interval()

    def _finish_interval(self) -> None:
        monitor, now = self._monitor, self._waiter.read_clock()
        self._interval_step_count = self.step_count
        if self.is_interrupted:
            self._saver.record_interrupted_interval()
            return
        # A peer with no contacts trains at full speed, and saves only as often as any other.
        if monitor.is_isolated and now < self._next_update_time:
            self._saver.defer_interval()
            return
        duration_s, period_s = now - self._interval_start_time, monitor.status.round_period_s
        self._next_update_time = now + self.settings.min_update_interval_rounds * period_s
        with self._tolerate_unavailable_peer():
            self._saver.save_progress(self.settings.mix_timeout_rounds)
            monitor.refresh_state()
            if not (self._saver.is_deferring or monitor.is_alone):
                self._wait_for_base(duration_s / period_s)
            self._saver.follow_peer()
        if monitor.must_wait_for_budget:
            self._wait_for_budget()
        elif (self._saver.is_deferring or self._saver.has_unsaved_update) and not monitor.is_isolated:
            self._waiter.sleep_until(self._next_update_time - duration_s)
        self._start_interval()

    def _wait_for_budget(self) -> None:
        self.counters["budget_waits"] += 1
        with self._tolerate_unavailable_peer():
            self._monitor.wait_for_budget()
            self._saver.refresh_state()
            self._monitor.wait_until_published(self.settings.mix_timeout_rounds)
            self._saver.follow_peer()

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
            self._saver.refresh_state()
            self._saver.follow_peer()

    @contextlib.contextmanager
    def _tolerate_unavailable_peer(self) -> Iterator[None]:
        """Let training continue without the peer, and try it again in a round."""
        try:
            yield
        except (CallInterruptedError, BudgetError):
            pass
        except PeerUnavailableError as error:
            if self._saver.has_unsaved_update or self._local_model.measure_progress():
                logger.warning("the peer is unavailable, so the progress is not saved yet: %s", error)
            self.counters["peer_unavailable"] += 1
            self._next_poll_time = self._waiter.read_clock() + self._monitor.status.round_period_s


class Trainer(BaseTrainer[MutableMapping[str, Array]]):
    """Trains a dict of NumPy arrays with the swarm. Call `step()` after each local step."""

    @staticmethod
    def create_adapter(model: MutableMapping[str, Array], selection: TensorSelection) -> ModelAdapter:
        return NumpyAdapter(model, selection)
