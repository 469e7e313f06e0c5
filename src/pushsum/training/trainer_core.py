"""What `step()` and `run_training_job` share: pacing, saving the progress, and loading the swarm's.

An interval is the local steps of one update, which the peer saves as a step with a receipt. Every wait is bounded.
"""

import abc
import contextlib
import logging
import math
import os
import threading
import weakref
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
from functools import partial
from typing import Any, Generic, Self, SupportsFloat, TypeVar

from pushsum.base.arrays import Tensors
from pushsum.base.device_limits import DeviceLimits
from pushsum.base.weights import to_units
from pushsum.errors import (
    BudgetError,
    CredentialsError,
    GenerationMismatchError,
    PeerStateError,
    PeerTimeoutError,
    PeerUnavailableError,
)
from pushsum.peer.config import check_path, check_timeout, check_type
from pushsum.peer.driver import CLOSE_TIMEOUT_S
from pushsum.peer.interface import PeerInterface
from pushsum.peer.peer import Peer
from pushsum.results import Estimate
from pushsum.storage.store import STATE_NAME
from pushsum.training.adapters import ModelAdapter, copy_shared_tensors, select_adapter
from pushsum.training.checkpoint import Checkpoint, decode_checkpoint
from pushsum.training.interruption import CallInterruptedError, Waiter
from pushsum.training.local_model import LocalModel
from pushsum.training.peer_monitor import PeerMonitor
from pushsum.training.peer_opening import open_peer
from pushsum.training.peer_session import PeerSession
from pushsum.training.selection import TensorSelection
from pushsum.training.settings import TrainerSettings
from pushsum.training.update_saver import UpdateCallback, UpdateSaver

logger = logging.getLogger(__name__)

Model = TypeVar("Model")
T = TypeVar("T")
# With these two and the transport's wait for queued frames, `suspend` returns within 2 s.
SHORT_SUSPEND_TIMEOUT_S = 0.5
_CLOSE_AFTER_SUSPEND_TIMEOUT_S = 0.5


class TrainerCore(abc.ABC, Generic[Model]):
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
        self._owned_peer: Peer | None = None
        self._is_suspended = self._is_announced = False
        self._waiter = Waiter(interrupt_event or threading.Event(), is_remote=not isinstance(peer, Peer))
        with self._waiter.finish_saving_calls():
            session = PeerSession(peer, self._waiter)
            checkpoint = decode_checkpoint(self._waiter.run_call(peer.get_checkpoint))
            self._monitor = PeerMonitor(peer, self._waiter, self.counters)
        # `user_state` is a small JSON-serializable dict for the caller, such as the position in its data.
        self.step_count, self.user_state = checkpoint.step_count, checkpoint.user_state
        status = self._monitor.status
        # A renewal may have lowered the limit below the saved weight.
        self._weight = min(checkpoint.weight or status.joined_weight, status.max_weight or math.inf)
        estimate = self._monitor.estimate
        self._adapter = select_adapter(self.create_adapter(model, TensorSelection(include, exclude)), estimate.tensors)
        self._local_model = LocalModel(
            self._adapter,
            estimate.tensors,
            max_step_ratio=self.settings.max_step_ratio,
            has_trained=self.step_count > 0,
        )
        # A reference cycle would keep the copies of the model until a full garbage collection.
        proxy = weakref.proxy(self)
        with self._waiter.finish_saving_calls():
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
            )
        self._next_poll_time = self._next_isolated_save_time = 0.0
        if not self._monitor.is_mixing or self._saver.is_deferring:
            with self._tolerate_unavailable_peer():
                self._wait_before_resuming()
                self._saver.follow_peer(is_resuming=True)
        # When the current interval was due to start, which is the origin of the pacing.
        self._scheduled_time = self._waiter.read_clock()
        self._start_interval()
        self._start_training()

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
    def app_settings(self) -> dict[str, Any]:
        """The `[app]` table of the swarm's signed settings, when the peer was last read."""
        return self._monitor.app_settings

    @property
    def weight(self) -> float:
        """The amount of local data. Assign to it when that changes, and the next update is weighted by it."""
        return self._weight

    @weight.setter
    def weight(self, weight: float) -> None:
        previous, self._weight = self._weight, self._convert_weight(weight)
        if self._weight != previous:
            self._announce_weight()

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
        weight: float | None,
        seeds: Sequence[str] = (),
        adopt: bool | None = None,
        settings: TrainerSettings | None = None,
        on_update: UpdateCallback | None = None,
        include: Collection[str] = (),
        exclude: Collection[str] = (),
        interrupt_event: threading.Event | None = None,
        **peer_arguments: Any,
    ) -> Self:
        """Open a `Peer`, which `close` closes, and return its trainer. Joining again resumes.

        `weight` is the current amount of local data. None keeps the saved one, which is 1 on a new peer.
        A new peer with `seeds` adopts the swarm's model unless `adopt` is False.
        `peer_arguments`, such as `listen`, are passed to `Peer`.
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
            **peer_arguments,
        )
        try:
            trainer = cls(
                peer,
                model,
                settings,
                on_update=on_update,
                include=include,
                exclude=exclude,
                interrupt_event=interrupt_event,
            )
            trainer.weight = trainer.weight if weight is None else weight
        except BaseException:
            peer.close()
            raise
        trainer._owned_peer = peer
        return trainer

    def record_metric(self, name: str, value: SupportsFloat, example_count: SupportsFloat = 1) -> None:
        """Add `value`, a mean over `example_count` examples, to the fleet's mean of `name`. It suits every step."""
        self._check_process()
        self._monitor.metrics.record_value(name, value, example_count)

    def interrupt(self) -> None:
        """End the current wait and skip later ones. Call it from any thread or from a signal handler.

        From then on `step` leaves the peer alone, and `synchronize` and `suspend` still save the progress.
        """
        self._waiter.interrupt_waits()

    def suspend(self, timeout_s: float = SHORT_SUSPEND_TIMEOUT_S) -> bool:
        """Save the progress, wait until all of it counts on another peer's disk, and close. Return whether it does.

        Otherwise it stays on this peer's disk. Joining again resumes in both cases.
        """
        self._check_process()
        check_timeout("timeout_s", timeout_s)
        monitor, waiter, deadline = self._monitor, self._waiter, self._waiter.read_clock() + timeout_s
        self._is_suspended, dropped_count = True, self._count_dropped_updates()
        cleanup = contextlib.ExitStack()
        cleanup.callback(self.close)
        cleanup.callback(monitor.metrics.flush_values)
        with waiter.limit_calls(deadline), cleanup, self._prepare_save():
            with contextlib.suppress(GenerationMismatchError):
                self._save_last_progress(timeout_s / 2)
            if not self._saver.is_deferring:
                self._withdraw_announcement()
            is_offline = not (monitor.status.connection_count or monitor.is_alone or monitor.status.phase == "dormant")
            remaining_s = 0.0 if is_offline else max(0.0, deadline - waiter.read_clock())
            try:
                waiter.run_call(lambda: self.peer.suspend(remaining_s))
                if self._count_dropped_updates() > dropped_count or monitor.has_dropped_step_at_stop():
                    return False
                saver = self._saver
                return not (saver.has_unsaved_step or (saver.is_deferring and self._local_model.measure_progress()))
            except PeerTimeoutError as error:
                logger.info("the unpublished steps stay on the peer's disk: %s", error)
        return False

    def close(self) -> None:
        """Send the recorded metrics, and close the peer if `join` opened it. Unsaved progress is not submitted."""
        if not self._is_forked():
            # `suspend` has done both within its timeout.
            if not self._is_suspended:
                self._withdraw_announcement()
                self._monitor.metrics.flush_values()
            if self._owned_peer:
                self._owned_peer.close(_CLOSE_AFTER_SUSPEND_TIMEOUT_S if self._is_suspended else CLOSE_TIMEOUT_S)

    def _convert_weight(self, weight: float) -> float:
        to_units(weight)
        DeviceLimits(self._monitor.status.max_weight).check_contribution("the trainer's weight", weight)
        return float(weight)

    def _wait_before_resuming(self) -> None:
        """Give a resumed peer a few rounds to reach the swarm, so that the first steps start from a current model."""
        self._monitor.wait_until(lambda: self._monitor.is_mixing, self.settings.mix_timeout_rounds)

    def _start_training(self) -> None:
        """Called at the end of the constructor, once the model holds the estimate."""

    @contextlib.contextmanager
    def _prepare_save(self) -> Iterator[None]:
        with self._waiter.finish_calls_if_interrupted(), self._tolerate_unavailable_peer():
            yield

    def _save_last_progress(self, timeout_s: float) -> None:
        self._monitor.wait_before_last_step(timeout_s)
        self._finish_save(self._saver.save_last_progress)

    def _finish_save(self, save: Callable[[], T]) -> T:
        """Return `save()`. If an interrupt ends it, repeat it without waits, since the loop may never call again."""
        try:
            return save()
        except CallInterruptedError:
            with self._waiter.limit_calls(self._waiter.read_clock()), self._waiter.finish_saving_calls():
                return save()

    def _count_dropped_updates(self) -> int:
        return self.counters["stale_updates"] + self.counters["diverged_updates"]

    def _load_published_estimate(self) -> None:
        self._monitor.wait_until_published(self.settings.mix_timeout_rounds)
        self._monitor.refresh_state(must_read_estimate=True)
        self._saver.follow_peer()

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
        self._saver.start_interval()
        self._announce_weight()

    def _announce_weight(self) -> None:
        """Make the divisor of other peers' steps count this trainer, before its own step is saved."""
        if not (self._waiter.interrupt_event.is_set() or self._monitor.status.is_throttled):
            # The next step reports a peer that has stopped.
            with contextlib.suppress(PeerStateError, PeerUnavailableError):
                self._is_announced = True
                self._waiter.run_call(partial(self.peer.announce_step_weight, self._predict_weight()))

    def _predict_weight(self) -> float:
        return self._weight

    def _withdraw_announcement(self) -> None:
        """No further step follows. If the peer does not answer at once, the announcement expires."""
        if self._is_announced:
            waiter, self._is_announced = self._waiter, False
            ignored = contextlib.suppress(CallInterruptedError, PeerStateError, PeerUnavailableError)
            with waiter.limit_calls(waiter.read_clock()), waiter.finish_saving_calls(), ignored:
                waiter.run_call(partial(self.peer.announce_step_weight, 0.0))

    def _finish_interval(self) -> None:
        monitor, settings, waiter = self._monitor, self.settings, self._waiter
        self._interval_step_count, now = self.step_count, waiter.read_clock()
        if self.is_interrupted:
            self._saver.record_interrupted_interval()
            return
        # A peer with no contacts trains at full speed, and saves only as often as any other.
        if monitor.is_isolated and now < self._next_isolated_save_time:
            self._saver.defer_interval()
            return
        period_s = monitor.status.round_period_s
        min_interval_s = settings.min_update_interval_rounds * period_s
        self._next_isolated_save_time, has_answered = now + min_interval_s, False
        with self._tolerate_unavailable_peer():
            self._saver.save_progress(settings.mix_timeout_rounds)
            if monitor.is_alone or now - self._interval_start_time < settings.overlap_threshold_rounds * period_s:
                monitor.wait_until_published(settings.mix_timeout_rounds)
            has_answered = True
        self._scheduled_time = max(self._scheduled_time + min_interval_s, waiter.read_clock())
        if monitor.is_isolated or monitor.must_wait_for_budget:
            self._scheduled_time = waiter.read_clock()
        waiter.sleep_until(self._scheduled_time)
        if has_answered:
            self._load_latest_estimate()
        if monitor.must_wait_for_budget:
            self._wait_for_budget()
        self._start_interval()

    def _wait_for_budget(self) -> None:
        self.counters["budget_waits"] += 1
        with self._tolerate_unavailable_peer():
            self._monitor.wait_for_budget(self.settings.budget_timeout_rounds)
            self._saver.refresh_state()
            self._monitor.wait_until_published(self.settings.mix_timeout_rounds)
            self._saver.follow_peer()
        self._scheduled_time = self._waiter.read_clock()

    def _load_latest_estimate(self) -> None:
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
            if self._saver.has_unsaved_step or self._local_model.measure_progress():
                logger.warning("the peer is unavailable, so the progress is not saved yet: %s", error)
            self.counters["peer_unavailable"] += 1
            self._next_poll_time = self._waiter.read_clock() + self._monitor.status.round_period_s
