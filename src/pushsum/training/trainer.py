"""The trainer: turns local training progress into the updates that a peer averages.

It runs on the caller's thread and starts none of its own; the peer gossips in the background meanwhile. Everything it
does to the swarm is an ordinary, receipted update, so receipts still define the target. Every wait is bounded.
"""

import abc
import contextlib
import logging
import os
import secrets
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterator, MutableMapping, Sequence
from dataclasses import dataclass
from typing import Any, Generic, Self, TypeVar

from pushsum.arrays import Array, Tensors
from pushsum.errors import InvalidInputError, PeerStateError, PeerTimeoutError, PeerUnavailableError, StaleUpdateError
from pushsum.peer.interface import PeerInterface
from pushsum.peer.peer import Peer
from pushsum.results import Estimate, Receipt
from pushsum.training.adapters import ModelAdapter, NumpyAdapter, copy_shared_tensors
from pushsum.training.checkpoint import decode_checkpoint, encode_checkpoint
from pushsum.training.local_model import LocalModel
from pushsum.training.scaling import StepLimiter, compute_step_scale
from pushsum.training.selection import TensorSelection
from pushsum.training.settings import TrainerSettings

logger = logging.getLogger(__name__)

Model = TypeVar("Model")
UpdateCallback = Callable[[Tensors, Receipt], None]

_POLL_INTERVAL_ROUNDS = 0.1
_MAX_READ_COUNT = 5
# A leaf's step is many rounds old, and is merged whole into a single partner.
_LEAF_STEP_SCALE = 0.5
_LEAF_INTERVAL_ROUNDS = 5
_MAX_WEIGHT_GROWTH = 4
_MIN_WEIGHT_RATIO = 0.05
_UNMIXED_STEP_FRACTION = 0.5
# Training this many times `steps_per_update` without mixing makes the estimate as harmful as a stale one.
_MAX_UNMIXED_INTERVAL_COUNT = 8


@dataclass(frozen=True, slots=True)
class _Update:
    """Kept until the peer answers, because a retry must repeat the same id and the same data."""

    delta: Tensors
    update_id: str
    base: Estimate | None
    as_step: bool
    checkpoint: bytes


class BaseTrainer(abc.ABC, Generic[Model]):
    """Trains `model` with the swarm of `peer`, a `Peer` or a `Client`. Not thread-safe.

    The constructor loads the peer's estimate into `model`, and restores `step_count` and `user_state` as of the last
    saved update. `on_update(delta, receipt)` is called once for each update that the peer has saved.
    `include` lists frozen parameters to average, and `exclude` tensors to keep on this peer; see `TensorSelection`.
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
    ) -> None:
        self._process_id = os.getpid()
        self.peer = peer
        self.settings = settings or TrainerSettings()
        # Event totals: updates, stale_updates, rebases, mix_timeouts and peer_unavailable.
        self.counters: Counter[str] = Counter()
        # `user_state` is a small JSON-serializable dict for the caller, such as the position in its data.
        self.step_count, self.user_state = decode_checkpoint(peer.get_checkpoint())
        self._on_update = on_update
        self._owns_peer = False
        self._status = peer.get_status()
        estimate = peer.get_estimate()
        self._adapter = self.create_adapter(model, TensorSelection(include, exclude))
        prefixed_adapter = self._adapter.create_prefixed_adapter()
        if prefixed_adapter and estimate.tensors.keys() <= prefixed_adapter.get_roles().keys():
            self._adapter = prefixed_adapter
        self._local_model = LocalModel(self._adapter, estimate.tensors)
        # The model to serve or evaluate: a moving average of estimates that held no unmixed step of this peer.
        self.mixed_estimate = estimate
        self._base = _drop_tensors(estimate)
        self._base_weight = self._status.weight
        self._step_limiter = StepLimiter()
        self._unsaved_update: _Update | None = None
        self._unmixed_receipt: Receipt | None = None
        # The delta and the scale of the last step, from its submission until the next load.
        self._last_step: tuple[Tensors, float] | None = None
        self._cycle_step_count = self._submitted_step_count = self._mixed_step_count = self.step_count
        self._needs_rebase = self._status.is_stale
        self._next_poll_time = self._next_update_time = 0.0
        if self._status.contact_count and not estimate.is_current:
            self._catch_up()
        self._training_start_time = time.monotonic()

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
        **peer_arguments: Any,
    ) -> Self:
        """Open a `Peer`, which `close` closes, and return its trainer. Joining again resumes.

        `weight` is the amount of local data. A new peer with `seeds` adopts the swarm's model unless `adopt` is False.
        `peer_arguments`, such as `listen`, are passed to `Peer`.
        """
        adapter = cls.create_adapter(model, TensorSelection(include, exclude))
        peer = _open_peer(
            adapter,
            data_directory=data_directory,
            credentials=credentials,
            weight=weight,
            seeds=seeds,
            adopt=bool(seeds) if adopt is None else adopt,
            **peer_arguments,
        )
        try:
            trainer = cls(peer, model, settings, include=include, exclude=exclude)
        except BaseException:
            peer.close()
            raise
        trainer._owns_peer = True
        return trainer

    def step(self) -> None:
        """Call after each optimizer step. It may change the model in place, so not between forward and backward."""
        self._check_process()
        self.step_count += 1
        if self.step_count - self._cycle_step_count >= self.settings.steps_per_update:
            self._run_update_cycle()
        elif time.monotonic() >= self._next_poll_time:
            self._poll_peer()

    def synchronize(self) -> bool:
        """Submit the progress so far, wait for it to mix, and load the estimate. Return whether it was saved.

        False means that the peer is unavailable, and the next call retries, or that the progress was stale.
        """
        self._check_process()
        with self._tolerate_unavailable_peer():
            self._refresh_status()
            is_saved = self._submit_progress()
            self._last_step = None
            self.mixed_estimate = self._load_estimate(self._wait_for_mix())
            self._training_start_time = time.monotonic()
            return is_saved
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
            if exception_type is None and not self._is_forked():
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

    def _catch_up(self) -> None:
        """Give a resumed peer a few rounds to reach the swarm, so that the first steps start from a current model."""
        deadline = time.monotonic() + self._get_mix_timeout_rounds() * self._status.round_period_s
        with self._tolerate_unavailable_peer():
            # A peer learns only from its first partner how long it was away.
            while not (self._status.is_current or self._needs_rebase) and time.monotonic() < deadline:
                time.sleep(_POLL_INTERVAL_ROUNDS * self._status.round_period_s)
                self._refresh_status()
            if not (self._needs_rebase and self._rebase()):
                self._reset_model(self.peer.get_estimate())

    def _run_update_cycle(self) -> None:
        self._cycle_step_count = self.step_count
        if self._is_alone() and time.monotonic() < self._next_update_time:
            return
        training_duration_s = time.monotonic() - self._training_start_time
        period_s = self._status.round_period_s
        # A leaf's step counts as much as a fast peer's although it holds almost no weight, so its rate is limited.
        interval_rounds = max(self.settings.min_update_interval_rounds, _LEAF_INTERVAL_ROUNDS * self._status.is_leaf)
        self._next_update_time = time.monotonic() + interval_rounds * period_s
        with self._tolerate_unavailable_peer():
            self._refresh_status()
            # At most one update is unmixed, so a fast loop cannot diverge from the swarm.
            if estimate := self._wait_for_mix():
                self._update_mixed_estimate(estimate)
            self._submit_progress()
        if not self._is_alone():
            # Idle before the next steps, not after them, so that they start from the freshest estimate.
            time.sleep(max(0.0, self._next_update_time - training_duration_s - time.monotonic()))
        is_overlapped = training_duration_s >= self.settings.overlap_threshold_rounds * period_s
        with self._tolerate_unavailable_peer():
            self._refresh_status()
            self._load_estimate(None if is_overlapped else self._wait_for_mix())
        self._training_start_time = time.monotonic()

    def _poll_peer(self) -> None:
        with self._tolerate_unavailable_peer():
            self._refresh_status()
            if self._status.round_index - self._base.round_index >= self._status.staleness_limit_rounds / 2:
                # Submit early, or a loop that takes over K rounds per update would only produce stale updates.
                self._submit_progress()
                self._load_estimate()
            elif self._unmixed_receipt and self._has_mixed():
                self._load_estimate()

    @contextlib.contextmanager
    def _tolerate_unavailable_peer(self) -> Iterator[None]:
        """Let training continue without the peer, and try it again in a round."""
        try:
            yield
        except PeerUnavailableError as error:
            logger.warning("the peer is unavailable, so training continues locally: %s", error)
            self.counters["peer_unavailable"] += 1
            self._next_poll_time = time.monotonic() + self._status.round_period_s

    def _refresh_status(self) -> None:
        """Settle an update whose outcome is unknown, then read the status."""
        if self._unsaved_update:
            self._save_update(self._unsaved_update)
        was_stale, self._status = self._status.is_stale, self.peer.get_status()
        self._next_poll_time = time.monotonic() + _POLL_INTERVAL_ROUNDS * self._status.round_period_s
        unmixed_step_count = self._submitted_step_count - self._mixed_step_count
        has_diverged = unmixed_step_count > _MAX_UNMIXED_INTERVAL_COUNT * self.settings.steps_per_update
        if has_diverged or (self._status.is_stale and not was_stale):
            self._needs_rebase = True

    def _has_mixed(self) -> bool:
        return self._unmixed_receipt is None or self._status.mixed_update_index >= self._unmixed_receipt.update_index

    def _get_mix_timeout_rounds(self) -> float:
        # A leaf exchanges many times less often than once a round.
        return self._status.staleness_limit_rounds / 2 if self._status.is_leaf else self.settings.mix_timeout_rounds

    def _is_alone(self) -> bool:
        return not self._status.contact_count and not self._status.connection_count

    def _is_cut_off(self) -> bool:
        return self._is_alone() or self._status.rounds_since_mix >= self._get_mix_timeout_rounds()

    def _wait_for_mix(self) -> Estimate | None:
        """Return the estimate if the last update mixes during the call."""
        if self._has_mixed() or self._is_cut_off():
            return None
        timeout_s = (self._get_mix_timeout_rounds() - self._status.rounds_since_mix) * self._status.round_period_s
        try:
            return self.peer.wait_for_estimate(mixed_after=self._unmixed_receipt, timeout_s=timeout_s)
        except PeerTimeoutError:
            self.counters["mix_timeouts"] += 1
            return None
        finally:
            self._refresh_status()

    def _submit_progress(self) -> bool:
        """Return False if the progress was discarded as outdated."""
        self._local_model.check_model()
        # Both show that a partner is reachable; a peer learns that it is stale from one.
        if self._needs_rebase and (self._status.is_stale or not self._is_cut_off()) and self._rebase():
            return False
        checkpoint = encode_checkpoint(self.step_count, self.user_state)
        scale = 1.0 if self._is_alone() else self._choose_step_scale()
        if self._status.is_leaf or self._is_cut_off():
            self._local_model.clear_drift()
        self._cycle_step_count = self._submitted_step_count = self.step_count
        try:
            delta = self._local_model.take_step(scale, self.settings.drift_decay)
            self._last_step = delta, scale
            # With no other peer the estimate has not moved, so the base is never outdated.
            base = None if self._is_alone() else self._base
            return self._save_update(_Update(delta, _create_update_id(), base, True, checkpoint))
        except InvalidInputError:
            # The progress is non-finite or over max_update_norm. Undo it, so that the caller can continue.
            self._reset_model(self.peer.get_estimate())
            raise

    def _choose_step_scale(self) -> float:
        status, settings = self._status, self.settings
        scale = compute_step_scale(status.joined_weight, status.partner_joined_weights, settings.max_step_scale)
        # Steps pile up while the peer is unavailable, and should not outweigh the other peers' steps.
        scale /= max(1.0, (self.step_count - self._submitted_step_count) / settings.steps_per_update / 2)
        if status.is_leaf:
            scale *= _LEAF_STEP_SCALE
        elif status.weight < _MIN_WEIGHT_RATIO * status.mean_partner_weight:
            # The peer would save the step at its partners' weight, and later merge it into its own, far smaller one.
            scale *= status.weight / status.mean_partner_weight
        elif status.weight > _MAX_WEIGHT_GROWTH * self._base_weight:
            # A small weight magnifies noise in the estimate. A step from there must not move a much larger weight.
            scale *= _MAX_WEIGHT_GROWTH * self._base_weight / status.weight
        return scale * self._step_limiter.compute_scale(self._local_model.measure_progress())

    def _save_update(self, update: _Update) -> bool:
        """Return False if the peer refused `update` as stale. After PeerUnavailableError it stays unsaved."""
        self._unsaved_update = None
        try:
            receipt = self.peer.submit_update(
                update.delta,
                update_id=update.update_id,
                base=update.base,
                as_step=update.as_step,
                checkpoint=update.checkpoint,
            )
        except PeerUnavailableError:
            self._unsaved_update = update
            raise
        except StaleUpdateError as error:
            logger.warning("discarded the local progress: %s", error)
            self.counters["stale_updates"] += 1
            self._reset_model(self.peer.get_estimate())
            return False
        self._unmixed_receipt = receipt
        self.counters["updates"] += 1
        if self._on_update:
            self._on_update(update.delta, receipt)
        return True

    def _load_estimate(self, estimate: Estimate | None = None) -> Estimate:
        """Move the model by whatever mixing has changed, keeping the progress since the last update."""
        estimate = estimate or self.peer.get_estimate()
        if self._has_mixed():
            self._unmixed_receipt = None
            self._mixed_step_count = self._submitted_step_count
        # A leaf's steps are pending outside its estimate.
        if self._has_mixed() or self._is_cut_off() or self._status.is_leaf:
            self._update_mixed_estimate(estimate)
        last_step, self._last_step = self._last_step, None
        is_delayed = self._status.is_leaf or (self._is_cut_off() and not self._is_alone())
        if self._unmixed_receipt and is_delayed:
            # The step may be pending outside the estimate. Training from there would submit the same step again and
            # again, and the sum would overshoot, so the model stays where it is.
            self._base = _drop_tensors(estimate)
            return estimate
        # After a gap the estimate has moved mostly by the swarm's progress, which is not this peer's drift.
        is_consecutive = estimate.round_index - self._base.round_index <= self.settings.mix_timeout_rounds
        if self.settings.drift_gain and is_consecutive and self._base.is_current and not self._status.is_leaf:
            self._local_model.update_drift(estimate.tensors, self.settings.drift_gain)
        offset = None
        if self._unmixed_receipt and last_step and not self._is_alone():
            # Mixing is about to dilute this peer's last step. Steps that start from all of it would undo what is no
            # longer there, and oscillate; steps that start from none of it would repeat it.
            step, scale = last_step
            offset = {name: (_UNMIXED_STEP_FRACTION / max(scale, 1.0) - 1) * values for name, values in step.items()}
        self._local_model.load_estimate(estimate.tensors, keep_progress=True, offset=offset)
        self._base, self._base_weight = _drop_tensors(estimate), self._status.weight
        return estimate

    def _update_mixed_estimate(self, estimate: Estimate) -> None:
        previous, smoothing = self.mixed_estimate, self.settings.estimate_smoothing
        is_recent = estimate.round_index - previous.round_index <= self._status.staleness_limit_rounds / 2
        if smoothing and previous.is_current and is_recent and not self._is_cut_off():
            tensors = self._local_model.interpolate(estimate.tensors, previous.tensors, smoothing)
            estimate = Estimate(tensors, estimate.round_index, estimate.is_current)
        self.mixed_estimate = estimate

    def _reset_model(self, estimate: Estimate) -> None:
        self._local_model.load_estimate(estimate.tensors, keep_progress=False)
        self._local_model.clear_drift()
        self._last_step = None
        self.mixed_estimate = estimate
        self._base, self._base_weight = _drop_tensors(estimate), self._status.weight
        self._submitted_step_count = self._mixed_step_count = self.step_count

    def _rebase(self) -> bool:
        """Move the peer's estimate to a partner's, so that an outdated model does not bias the average."""
        self._needs_rebase = False
        # A leaf, or a peer that handed over its weight, causes no bias, and its next share replaces its estimate.
        if not self.settings.rebase or self._status.is_leaf or not self._status.weight:
            return False
        checkpoint = encode_checkpoint(self.step_count, self.user_state)
        try:
            partner = self.peer.fetch_partner_estimate(self._get_mix_timeout_rounds() * self._status.round_period_s)
            own, weight = self._read_holding()
            # Loaded first, so that the model and the peer also agree if only a later retry saves the update.
            self._reset_model(partner)
            # Scaled here, not by the peer: a share that arrives before the save is current, and needs no correction.
            scale = weight / self._status.joined_weight
            delta = self._local_model.compute_difference(partner.tensors, own.tensors, scale)
            self._save_update(_Update(delta, _create_update_id(), None, False, checkpoint))
        except (PeerTimeoutError, InvalidInputError) as error:
            logger.info("skipped the rebase, so mixing alone updates the estimate: %s", error)
            return False
        self.counters["rebases"] += 1
        return True

    def _read_holding(self) -> tuple[Estimate, float]:
        """Return the peer's estimate and the weight that it held at the same time."""
        for _ in range(_MAX_READ_COUNT):
            weight, estimate = self.peer.get_status().weight, self.peer.get_estimate()
            if self.peer.get_status().weight == weight:
                return estimate, weight
        raise PeerTimeoutError(f"the peer's weight changed during each of {_MAX_READ_COUNT} reads of its estimate")


class Trainer(BaseTrainer[MutableMapping[str, Array]]):
    """Trains a dict of NumPy arrays with the swarm. Call `step()` after each local step."""

    @staticmethod
    def create_adapter(model: MutableMapping[str, Array], selection: TensorSelection) -> ModelAdapter:
        return NumpyAdapter(model, selection)


def _open_peer(adapter: ModelAdapter, **arguments: Any) -> Peer:
    """Open a peer with the model's plain names, unless its data directory or its swarm has the wrappers' prefixes."""
    try:
        return Peer(model=copy_shared_tensors(adapter), **arguments)
    except InvalidInputError:
        # Version 0.1 kept the prefixes, and a swarm's tensor names never change.
        if prefixed_adapter := adapter.create_prefixed_adapter():
            with contextlib.suppress(InvalidInputError):
                return Peer(model=copy_shared_tensors(prefixed_adapter), **arguments)
        raise


def _create_update_id() -> str:
    # Random, because a request of a crashed trainer may still be saved after its successor has read the checkpoint.
    return f"trainer-{secrets.token_hex(8)}"


def _drop_tensors(estimate: Estimate) -> Estimate:
    return Estimate({}, estimate.round_index, estimate.is_current)
