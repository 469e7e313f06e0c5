"""`run_training_job`: a training loop that pushsum controls, so it need not infer what a change of the model means.

Estimates are loaded only between rounds, and everything that a round changes is its update. A round is saved as one
step, or it is undone: no two rounds are ever added or averaged. journal/training-job.md has the design.
"""

import contextlib
import copy
import enum
import logging
import math
import os
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, Generic, SupportsFloat

from pushsum.base.arrays import Array, Tensors
from pushsum.errors import BudgetError, InvalidInputError, PeerTimeoutError
from pushsum.metrics.recorder import convert_scalar
from pushsum.peer.config import check_timeout, check_type
from pushsum.peer.interface import DEFAULT_SUSPEND_TIMEOUT_S
from pushsum.peer.peer import Peer
from pushsum.peer.run_budget import Budget
from pushsum.peer.system_clock import read_clock
from pushsum.results import Estimate
from pushsum.training.checkpoint import decode_checkpoint
from pushsum.training.job_model import JobAdapter, create_job_adapter
from pushsum.training.job_round import RoundContext, RoundFunctions, RoundOutcome, RoundRunner, TrainedRound
from pushsum.training.job_schedule import WakeSchedule
from pushsum.training.peer_monitor import POLL_INTERVAL_ROUNDS
from pushsum.training.selection import TensorSelection
from pushsum.training.settings import TrainerSettings
from pushsum.training.trainer_core import SHORT_SUSPEND_TIMEOUT_S, Model, TrainerCore

logger = logging.getLogger(__name__)

# What closing the peer may take after a suspend has timed out.
_CLOSE_DURATION_S = 1.0
# One round may train while the previous one is published. More would repeat it from an ever older base.
_MAX_OPEN_STEP_COUNT = 2
# A round is announced with this quantile of that many recent example counts; see journal/divisor.md.
_ANNOUNCED_QUANTILE, _RECENT_ROUND_COUNT = 0.25, 8


class JobEndReason(enum.StrEnum):
    MAX_ROUND_COUNT = enum.auto()
    DEADLINE = enum.auto()
    INTERRUPTED = enum.auto()
    BUDGET_SPENT = enum.auto()
    # `train_round` has returned a count of 0, or `weight` is 0.
    NO_EXAMPLES = enum.auto()
    # No round could start for `budget_timeout_rounds`, for lack of a connection or a full batch. Only a job with a
    # budget ends so, or one with `max_round_count` and no deadline.
    BLOCKED = enum.auto()
    # The job has started outside the slots of `schedule`, and has not opened the peer.
    MISSED_SLOT = enum.auto()


@dataclass(frozen=True, slots=True)
class JobResult(Generic[Model]):
    end_reason: JobEndReason
    # The Unix time at which to start the next job.
    next_wake_time: float
    # The model with the values of `estimate`. Only a pytree is another object than the argument.
    model: Model = field(repr=False)
    # The peer's last estimate. If the job has ended before the peer opened, it is None, and `model` is unchanged.
    estimate: Estimate | None = field(default=None, repr=False)
    # The calls of `train_round`, those whose training was kept, and those that `evaluate` has dropped.
    round_count: int = 0
    accepted_round_count: int = 0
    rejected_round_count: int = 0
    # The trainer's event totals, which show what became of the accepted rounds. docs/training.md lists them.
    counters: Counter[str] = field(default_factory=Counter)
    # The peer's, such as `bytes_sent` and `exposed_uploads`, with those of its suspend.
    peer_counters: Counter[str] = field(default_factory=Counter)
    # Whether its accepted rounds, and those that earlier jobs have left pending, all count on another disk. Otherwise
    # `counters` has those that were dropped, and the next job publishes the rest.
    is_published: bool = False
    user_state: dict[str, Any] = field(default_factory=dict)


def run_training_job(
    data_directory: str | os.PathLike[str],
    model: Model,
    train_round: Callable[[Model, RoundContext], SupportsFloat | tuple[Model, SupportsFloat] | None],
    *,
    credentials: str | os.PathLike[str],
    seeds: Sequence[str] = (),
    deadline_s: float = math.inf,
    max_round_count: int | None = None,
    evaluate: Callable[[Model], SupportsFloat] | None = None,
    max_loss_increase: float = 0.1,
    transform_update: Callable[[Tensors], Mapping[str, Array]] | None = None,
    weight: float | None = None,
    budget: Budget | None = None,
    schedule: WakeSchedule | None = None,
    suspend_timeout_s: float = DEFAULT_SUSPEND_TIMEOUT_S,
    settings: TrainerSettings | None = None,
    interrupt_event: threading.Event | None = None,
    **join_arguments: Any,
) -> JobResult[Model]:
    """Open the peer in `data_directory`, train `model` with the swarm in rounds, and suspend. Calling it again resumes.

    Args:
        model: A dict of NumPy arrays, a `torch.nn.Module` or a pytree, without optimizer state.
        train_round: Trains the model that it is given, with an optimizer that it creates. It returns its example
            count, or for a pytree `(trained_pytree, example_count)`. A count of 0 discards the round and ends the job.
        deadline_s: The time from this call by which the job ends, its suspend included.
        max_round_count: The most calls of `train_round`.
        evaluate: Returns a model's local loss, before and after each round. It is off by default because it needs the
            application's data. Pass it to drop harmful rounds, such as one that restores a checkpoint.
        max_loss_increase: A round is dropped if it raises that loss by more than this fraction of its magnitude.
        transform_update: Maps an accepted round's delta to the one to submit, for example by clipping it.
        weight: The expected example count. The divisor of other peers' steps counts it until this job's first one.
            By default it is the last saved count, and on a new peer 1, which owners scale to the counts of others.
            With 0, the job trains no round.
        budget: The job spends it without pacing, and then returns.
        schedule: The slots in which phones train together. It is off by default because a job outside them returns at
            once. Pass it if devices are awake only for minutes, and rarely 8 at a time; see journal/wake-slots.md.
        suspend_timeout_s: The longest suspend. Training ends this long before `deadline_s`, or at half of it.
        interrupt_event: Ends the job within 2 s of `train_round` returning. That round is discarded.
        join_arguments: Those of `Trainer.join`, such as `listen`, `exclude` and `on_update`.
    """
    functions = RoundFunctions(train_round, evaluate, transform_update, max_loss_increase)
    _check_max_round_count(max_round_count)
    check_type("budget", budget, Budget, is_optional=True)
    check_type("schedule", schedule, WakeSchedule, is_optional=True)
    stop_event, settings = _StopEvent(interrupt_event, deadline_s, suspend_timeout_s), _convert_settings(settings)
    if schedule and schedule.start_delay_s >= stop_event.training_duration_s:
        raise InvalidInputError(
            f"deadline_s={deadline_s:g} leaves no time to train after start_delay_s={schedule.start_delay_s:g}"
        )
    if (delay_s := schedule.compute_training_delay_s(time.time()) if schedule else 0.0) is None:
        return JobResult(JobEndReason.MISSED_SLOT, _compute_wake_time(schedule), model)
    start_time, has_examples = read_clock() + delay_s, convert_scalar(weight) != 0
    try:
        trainer = _JobTrainer.join(
            data_directory,
            model,
            credentials=credentials,
            weight=weight if has_examples else None,
            seeds=seeds,
            settings=settings,
            budget=budget and replace(budget, is_paced=False),
            interrupt_event=stop_event,
            **join_arguments,
        )
    except PeerTimeoutError:
        if (end_reason := stop_event.get_reason()) is None:
            raise
        if end_reason is JobEndReason.DEADLINE:
            logger.warning("the peer did not open in time for deadline_s=%g; check seeds", deadline_s)
        return JobResult(end_reason, _compute_wake_time(schedule), model)
    with contextlib.closing(trainer):
        trainer.start_job(functions, stop_event)
        # Nothing else would end a job that waits for its last rounds.
        needs_timeout = max_round_count is not None and deadline_s == math.inf
        end_reason = JobEndReason.NO_EXAMPLES
        if has_examples:
            end_reason = trainer.run_rounds(start_time, max_round_count, needs_timeout=needs_timeout)
        return trainer.finish_job(end_reason, schedule)


class _StopEvent(threading.Event):
    """Reads as set once `interrupt_event` is, or from the end of training until the suspend. Callers only poll it."""

    def __init__(self, interrupt_event: threading.Event | None, deadline_s: float, suspend_timeout_s: float) -> None:
        check_type("interrupt_event", interrupt_event, threading.Event, is_optional=True)
        check_timeout("deadline_s", deadline_s)
        check_timeout("suspend_timeout_s", suspend_timeout_s)
        super().__init__()
        self._interrupt_event = interrupt_event or threading.Event()
        self._suspend_timeout_s = suspend_timeout_s
        self.training_duration_s = max(deadline_s / 2, deadline_s - _CLOSE_DURATION_S - suspend_timeout_s)
        self._training_deadline = read_clock() + self.training_duration_s
        self._suspend_deadline = read_clock() + deadline_s - _CLOSE_DURATION_S

    def is_set(self) -> bool:
        return self.get_reason() is not None

    def get_reason(self) -> JobEndReason | None:
        if self._interrupt_event.is_set():
            return JobEndReason.INTERRUPTED
        return JobEndReason.DEADLINE if read_clock() >= self._training_deadline else None

    def begin_suspend(self) -> float:
        """Return the timeout of the suspend, which from now on only `interrupt_event` ends early."""
        self._training_deadline = math.inf
        max_timeout_s = SHORT_SUSPEND_TIMEOUT_S if self.is_set() else math.inf
        return max(0.0, min(self._suspend_timeout_s, max_timeout_s, self._suspend_deadline - read_clock()))


class _JobTrainer(TrainerCore[Any]):
    """Runs one job. Each accepted round is one step."""

    _adapter: JobAdapter
    _is_training = False

    @staticmethod
    def create_adapter(model: Any, selection: TensorSelection) -> JobAdapter:
        return create_job_adapter(model, selection)

    def start_job(self, functions: RoundFunctions, stop_event: _StopEvent) -> None:
        self._runner, self._stop_event = RoundRunner(functions, self._adapter, self._local_model), stop_event
        self._outcomes: Counter[RoundOutcome] = Counter()
        # A new peer's weight may be a guess.
        self._recent_counts = deque([self._weight] if self.step_count else [], _RECENT_ROUND_COUNT)

    def run_rounds(self, start_time: float, max_round_count: int | None, *, needs_timeout: bool) -> JobEndReason:
        """With `needs_timeout`, a job without a budget also ends if it is blocked."""
        next_round_time, self._is_training = start_time, max_round_count != 0
        self._announce_weight()
        while (end_reason := self._find_end_reason(max_round_count)) is None:
            self._waiter.sleep_until(next_round_time)
            if not self._prepare_round(needs_timeout=needs_timeout):
                return self._find_end_reason(max_round_count) or JobEndReason.BLOCKED
            self._run_round()
            min_interval_s = self.settings.min_update_interval_rounds * self._monitor.status.round_period_s
            next_round_time = max(next_round_time + min_interval_s, self._waiter.read_clock())
        return end_reason

    def finish_job(self, end_reason: JobEndReason, schedule: WakeSchedule | None) -> JobResult[Any]:
        self._withdraw_announcement()
        if end_reason in (JobEndReason.MAX_ROUND_COUNT, JobEndReason.NO_EXAMPLES) and not self._stop_event.is_set():
            with self._tolerate_unavailable_peer():
                self._load_published_estimate()
        self._check_credentials()
        is_suspended, status = self.suspend(self._stop_event.begin_suspend()), self._monitor.status
        self._local_model.load_estimate(self.mixed_estimate.tensors, keep_progress=False)
        # A stopping author waits for no batch, so its suspend exposes a step that `status` does not count yet.
        peer_counters = Counter(self.peer.counters_at_stop if isinstance(self.peer, Peer) else status.counters)
        if schedule and peer_counters["exposed_steps"]:
            logger.warning("this job's steps were exposed; small_batch_policy=hold makes every step wait for a batch")
        return JobResult(
            end_reason=end_reason,
            next_wake_time=_compute_wake_time(schedule, status.is_budget_spent * (status.budget_remaining_s or 0.0)),
            model=self._adapter.get_model(),
            estimate=self.mixed_estimate,
            round_count=self._outcomes.total(),
            accepted_round_count=self._outcomes[RoundOutcome.ACCEPTED],
            rejected_round_count=self._outcomes[RoundOutcome.REJECTED],
            counters=self.counters,
            peer_counters=peer_counters,
            is_published=is_suspended and not self._count_dropped_updates(),
            user_state=self.user_state,
        )

    def _find_end_reason(self, max_round_count: int | None) -> JobEndReason | None:
        self._check_credentials()
        if self._outcomes[RoundOutcome.INTERRUPTED]:
            return self._stop_event.get_reason() or JobEndReason.INTERRUPTED
        if self._outcomes[RoundOutcome.NO_EXAMPLES]:
            return JobEndReason.NO_EXAMPLES
        if self._outcomes[RoundOutcome.THROTTLED] and self._monitor.confirm_budget_spent():
            return JobEndReason.BUDGET_SPENT
        if self._outcomes.total() == max_round_count:
            return JobEndReason.MAX_ROUND_COUNT
        if reason := self._stop_event.get_reason():
            return reason
        return JobEndReason.BUDGET_SPENT if self._monitor.confirm_budget_spent() else None

    def _create_context(self) -> RoundContext:
        return RoundContext(
            self._outcomes.total(),
            self.swarm_round_index,
            self.generation,
            self.app_settings,
            copy.deepcopy(self.user_state),
            self.record_metric,
            self._stop_event.is_set,
        )

    def _start_training(self) -> None:
        """Give an earlier run's deferred progress its own step, with its own weight, before any round."""
        if self._saver.is_deferring and not self._monitor.status.is_throttled:
            with self._waiter.finish_saving_calls(), self._tolerate_unavailable_peer():
                self._saver.submit_deferred_step(is_resuming=True)

    def _announce_weight(self) -> None:
        """A job that trains no round must not shorten other peers' steps."""
        if self._is_training:
            super()._announce_weight()

    def _predict_weight(self) -> float:
        """Return a low count, since what the divisor reserves beyond a round's real count shortens all other steps."""
        counts = sorted(self._recent_counts) or [self._weight]
        return counts[int(_ANNOUNCED_QUANTILE * (len(counts) - 1))]

    def _prepare_round(self, *, needs_timeout: bool) -> bool:
        """Wait until a round could be saved, and load the estimate. Return False if the job ends first."""
        monitor, waiter, saver = self._monitor, self._waiter, self._saver
        has_timeout = needs_timeout or monitor.status.budget_remaining_s is not None
        timeout_rounds = self.settings.budget_timeout_rounds if has_timeout else math.inf
        deadline, has_waited = waiter.read_clock() + timeout_rounds * monitor.status.round_period_s, False
        while not self.is_interrupted:
            self._load_latest_estimate()
            self._check_credentials()
            is_outdated = monitor.status.is_stale and not monitor.is_mixing
            has_backlog = saver.is_deferring or saver.has_unsaved_step
            has_backlog |= len(monitor.open_step_ids) >= _MAX_OPEN_STEP_COUNT
            if not (is_outdated or has_backlog or monitor.must_wait_for_budget or self.is_interrupted):
                self._start_interval()
                return True
            if monitor.must_wait_for_budget and not has_waited:
                self.counters["budget_waits"], has_waited = self.counters["budget_waits"] + 1, True
            if waiter.read_clock() >= deadline:
                break
            waiter.sleep_until(waiter.read_clock() + POLL_INTERVAL_ROUNDS * monitor.status.round_period_s)
        return False

    def _run_round(self) -> None:
        """Save the round as a step, or undo it in all tensors."""
        context, update_count = self._create_context(), self.counters["updates"]
        restore_model = self._adapter.back_up_model(self._local_model.list_averaged_names())
        try:
            trained = self._runner.run_round(context, lambda: self.peer.get_settings().swarm.max_update_norm)
            self._check_process()
            outcome, previous_state = trained.outcome, (self.user_state, self.step_count, self._weight)
            if outcome in (RoundOutcome.ACCEPTED, RoundOutcome.REJECTED):
                # A position in the data must also pass a dropped round, or the next would repeat its examples.
                self.user_state = context.user_state
                try:
                    self._save_round(trained)
                except BudgetError:
                    # The step would be stale at the start of the next budget, so the next job repeats its examples.
                    self._saver.discard_refused_step()
                    outcome, (self.user_state, self.step_count, self._weight) = RoundOutcome.THROTTLED, previous_state
            self._outcomes[outcome] += 1
        finally:
            if self.counters["updates"] == update_count and not self._saver.has_unsaved_step:
                restore_model()
                # If the application has changed the model's structure, that error is raised already, or next.
                with contextlib.suppress(InvalidInputError):
                    self._saver.discard_progress()

    def _save_round(self, trained: TrainedRound) -> None:
        monitor, settings, is_accepted = self._monitor, self.settings, trained.outcome is RoundOutcome.ACCEPTED
        duration_s = self._waiter.read_clock() - self._interval_start_time
        if is_accepted:
            self._weight = self._convert_weight(trained.example_count)
            self._recent_counts.append(self._weight)
            self.step_count += 1
            with self._tolerate_unavailable_peer():
                monitor.refresh_state()
                monitor.wait_until(
                    lambda: monitor.can_submit or monitor.status.is_throttled, settings.mix_timeout_rounds
                )
        with self._waiter.finish_saving_calls():
            if not (is_accepted and self._saver.submit_progress(trained.update)):
                self._saver.save_state()
        if monitor.is_alone or duration_s < settings.overlap_threshold_rounds * monitor.status.round_period_s:
            with self._tolerate_unavailable_peer():
                monitor.wait_until_published(settings.mix_timeout_rounds)

    def _save_last_progress(self, timeout_s: float) -> None:
        """Save which dropped steps are counted, and deferred progress that the budget has refused. Then read that."""
        saver = self._saver
        with self._waiter.finish_saving_calls():
            with contextlib.suppress(BudgetError):
                saver.refresh_state()
                if self._count_dropped_updates() and not saver.is_deferring:
                    saver.save_state()
            if saver.has_unsaved_step:
                saver.save_last_progress()
            self.user_state = decode_checkpoint(self.peer.get_checkpoint()).user_state


def _compute_wake_time(schedule: WakeSchedule | None, min_delay_s: float = 0.0) -> float:
    wall_time = time.time() + min_delay_s
    return schedule.compute_wake_time(wall_time) if schedule else wall_time


def _check_max_round_count(max_round_count: int | None) -> None:
    check_type("max_round_count", max_round_count, int, is_optional=True)
    if max_round_count is not None and max_round_count < 0:
        raise InvalidInputError(f"max_round_count must not be negative, got {max_round_count}")


def _convert_settings(settings: TrainerSettings | None) -> TrainerSettings:
    check_type("settings", settings, TrainerSettings, is_optional=True)
    if settings and settings.steps_per_update not in (1, TrainerSettings().steps_per_update):
        raise InvalidInputError(
            f"steps_per_update={settings.steps_per_update} does not apply to a job: each train_round is one update"
        )
    return replace(settings or TrainerSettings(), steps_per_update=1)
