"""The arithmetic between a model in training and its peer's estimate. No I/O and no clock.

Invariant: `model - origin` is exactly the training progress that has not been taken as a step. The origin is
recomputed from the values that the model really holds after each write, so rounding an estimate to a 16-bit dtype is
never mistaken for progress, and progress is never lost to that rounding.
"""

import math
from typing import NamedTuple

import numpy as np

from pushsum.base.arrays import Array, Tensors
from pushsum.errors import InvalidInputError
from pushsum.training.adapters import ModelAdapter
from pushsum.training.completion import run_to_completion
from pushsum.training.initialization import InitializationFlags
from pushsum.training.lazy_buffers import LazyBuffers
from pushsum.training.model_guard import ModelGuard
from pushsum.training.roles import TensorRole, is_mean
from pushsum.training.rounding import compute_total_norm
from pushsum.training.step_history import StepHistory

# A statistic other than a mean is non-negative if it has this many local values, some positive and none negative,
# unless the estimate has a negative value above this fraction of its RMS.
_MIN_SIGN_SAMPLE_SIZE = 32
_MAX_NOISE_RATIO = 0.1
# Intervals that start from none of an unpublished step repeat it. Those that start from all of it undo the part that
# averaging is about to remove. A statistic starts from all of it, because each interval would repeat the whole rest.
_UNPUBLISHED_FRACTION = 0.5


class _Write(NamedTuple):
    """Values to write, and the progress that the model has afterwards. Applying it again has no further effect."""

    values: Tensors
    progress: Tensors
    saved_progress: Tensors
    # False if the progress no longer has the earlier steps.
    keeps_steps: bool = True


class LocalModel:
    def __init__(
        self, adapter: ModelAdapter, estimate: Tensors, *, max_step_ratio: float = math.inf, has_trained: bool = False
    ) -> None:
        """Check that the model matches the peer's `estimate`, then load it. See `InitializationFlags`."""
        self._guard = ModelGuard(adapter, estimate)
        self._adapter = adapter
        roles = adapter.get_roles()
        # The averaged tensors. A parameter that is frozen later stays among them.
        self._roles = {name: roles[name] for name in estimate if roles[name].is_averaged}
        self._shapes = {name: values.shape for name, values in estimate.items()}
        statistics = {name: estimate[name] for name, role in self._roles.items() if role is not TensorRole.PARAMETER}
        self.lazy_buffers = LazyBuffers(adapter, statistics)
        self._origin: Tensors = dict(statistics)
        self.parameter_names = {name for name, role in self._roles.items() if role is TensorRole.PARAMETER}
        sizes = {name: estimate[name].size for name in sorted(self.parameter_names)}
        self.history = StepHistory(adapter, sizes, max_step_ratio)
        averaged = {name: estimate[name] for name in self._roles}
        self.flags = InitializationFlags(adapter, averaged, self.lazy_buffers, has_trained=has_trained)
        # The part of the progress that is saved in a checkpoint.
        self._saved_progress: Tensors = {}
        self._held_change: Tensors = {}
        self._unfinished_write: _Write | None = None
        self.optimizer_reset_count = 0
        self.load_estimate(estimate, keep_progress=False)

    def load_estimate(self, estimate: Tensors, *, keep_progress: bool, offset: Tensors | None = None) -> None:
        """Set the model to `estimate`, plus the progress since the last step if `keep_progress`.

        `offset` is the unpublished step. It moves the model until the next load, and is not progress.
        """
        self._guard.check_structure()
        self.finish_write()
        progress = self.compute_progress() if keep_progress else {}
        if not keep_progress:
            self._held_change = {}
        weights = {}
        for name, role in self._select_roles().items():
            current = self._adapter.read_tensor(name)
            base = np.asarray(estimate[name], dtype=current.dtype)
            if offset:
                base = base + (_UNPUBLISHED_FRACTION if role is TensorRole.PARAMETER else 1) * offset[name]
            values = base + progress.setdefault(name, np.zeros((), base.dtype))
            if role is not TensorRole.PARAMETER:
                values = _repair_statistic(name, role, values, base, current)
                # A repair counts as progress, so that the next step applies it to the estimate.
                progress[name] = values - base
            weights[name] = np.asarray(values + self._held_change[name] if name in self._held_change else values)
        saved_progress = self._saved_progress if keep_progress else {}
        self._write_weights(_Write(weights, progress, saved_progress, keep_progress), not keep_progress)

    def finish_write(self) -> None:
        """Complete a write that an exception has interrupted. Until then, `model - origin` is not the progress."""
        if (write := self._unfinished_write) is None:
            return
        for name, values in write.values.items():
            self._adapter.write_tensor(name, values)
        # Read back only after every write, because tied names share storage.
        for name, values in write.progress.items():
            self._origin[name] = self._adapter.read_tensor(name) - values
        self._saved_progress = write.saved_progress
        if write.values:
            self._adapter.finish_load()
            self.history.end_write()
            self.flags.record_values()
        self.history.start_segment(self._origin, keeps_steps=write.keeps_steps)
        self._unfinished_write = None

    def select_valid_values(self, estimate: Tensors) -> Tensors:
        """Return the averaged tensors of `estimate`, with the local value where a variance is not positive."""
        return {
            name: estimate[name]
            if role is TensorRole.PARAMETER
            else _repair_statistic(name, role, estimate[name], estimate[name], self._adapter.read_tensor(name))
            for name, role in self._select_roles().items()
        }

    def list_averaged_names(self) -> list[str]:
        return list(self._select_roles())

    def check_structure(self) -> None:
        self._guard.check_structure()

    def check_model(self) -> None:
        """Raise InvalidInputError if the model or its optimizer cannot train with the swarm. Call it before updates."""
        self._guard.check_structure()
        self._guard.check_constants()
        self._adapter.check_optimizers(self.parameter_names)

    def compute_progress(self) -> Tensors:
        self.finish_write()
        return {name: np.asarray(self._adapter.read_tensor(name) - self._origin[name]) for name in self._select_roles()}

    def set_progress(self, progress: Tensors) -> None:
        """Make `progress` the progress since the last step, without changing the model."""
        current = self.compute_progress() if progress else {}
        names = [name for name in progress.keys() & current.keys() if not np.array_equal(current[name], progress[name])]
        if names:
            self._apply_write(_Write({}, {name: progress[name] for name in names}, self._saved_progress))

    def get_saved_progress(self) -> Tensors:
        """Return the progress that remains if the steps since the last update are discarded."""
        return {name: np.zeros_like(self._origin[name]) for name in self._select_roles()} | self._saved_progress

    def subtract_saved_progress(self, progress: Tensors) -> Tensors:
        return {name: np.asarray(values - self._saved_progress.get(name, 0)) for name, values in progress.items()}

    def hold_change(self, change: Tensors) -> bool:
        """Keep `change`, which is in the model but is not progress, across loads. Return whether one was held."""
        previous, self._held_change = self._held_change, change
        return bool(previous)

    def accept_held_change(self) -> None:
        """Add the change of `hold_change` to the progress."""
        change, self._held_change = self._held_change, {}
        if change:
            self.set_progress({name: each + change.get(name, 0) for name, each in self.compute_progress().items()})

    def measure_progress(self) -> float:
        """Return the L2 norm of the progress since the last step."""
        return compute_total_norm(self.compute_progress())

    def measure_parameter_norms(self) -> tuple[float, float]:
        """Return the L2 norms of the parameters' progress and of their values without it. Statistics are omitted."""
        names = [name for name, role in self._roles.items() if role is TensorRole.PARAMETER]
        progress = self.compute_progress()
        progress_norm = compute_total_norm({name: progress[name] for name in names})
        return progress_norm, compute_total_norm({name: self._origin[name] for name in names})

    def reset_optimizer_state(self) -> None:
        weights = {name: self._adapter.read_tensor(name) for name in self.parameter_names}
        copies = self._adapter.prepare_load(weights, is_reset=True)
        self._adapter.reset_optimizer_state()
        for name, values in copies.items():
            self._adapter.write_tensor(name, values)
        self._adapter.finish_load()
        self.optimizer_reset_count += 1

    def mark_progress_saved(self) -> Tensors:
        """Return the progress for a checkpoint, or raise InvalidInputError if it is not finite."""
        self._saved_progress = self._compute_finite_progress()
        return self._saved_progress

    def add_progress(self, progress: Tensors) -> None:
        """Move the model as training would. The tensors of `progress` may be flat."""
        origins = {name: self._origin[name] for name in progress.keys() & self._select_roles().keys()}
        if origins:
            progress = {name: progress[name].reshape(each.shape).astype(each.dtype) for name, each in origins.items()}
            weights = {name: np.asarray(each + progress[name]) for name, each in origins.items()}
            self._write_weights(_Write(weights, progress, progress))

    def replace_progress(self, progress: Tensors) -> None:
        """Set the model to the values that it would have with `progress`, which is zero for a tensor that it omits."""
        self._guard.check_structure()
        self.finish_write()
        origins = {name: self._origin[name] for name in self._select_roles()}
        progress = {name: progress.get(name, np.zeros((), each.dtype)) for name, each in origins.items()}
        weights = {name: np.asarray(each + progress[name]) for name, each in origins.items()}
        self._write_weights(_Write(weights, progress, self._saved_progress, keeps_steps=False))

    def compute_step(self, scale: float) -> Tensors:
        """Return `scale` times the progress as a delta for the peer, or raise InvalidInputError if it is not finite."""
        progress = self._compute_finite_progress()
        return self._add_local_zeros({name: np.asarray(scale * values) for name, values in progress.items()})

    def clear_progress(self) -> None:
        zeros = {name: np.zeros((), self._origin[name].dtype) for name in self._select_roles()}
        self._apply_write(_Write({}, zeros, {}, keeps_steps=False))

    def _write_weights(self, write: _Write, is_reset: bool = False) -> None:
        copies = self._adapter.prepare_load(write.values, is_reset=is_reset)
        self.history.begin_write()
        self._apply_write(write._replace(values=write.values | copies))

    def _apply_write(self, write: _Write) -> None:
        def start_write() -> None:
            self._unfinished_write = write
            self.finish_write()

        run_to_completion(start_write)

    def _compute_finite_progress(self) -> Tensors:
        progress = self.compute_progress()
        for name, values in progress.items():
            if not np.isfinite(values).all():
                raise InvalidInputError(f"tensor {name!r} contains NaN or infinity after training")
        return progress

    def _select_roles(self) -> dict[str, TensorRole]:
        """Return the roles of the tensors that are averaged now: no buffer that was resized, or only filled once."""
        return {
            name: role
            for name, role in self._roles.items()
            if self._adapter.get_shape(name) == self._shapes[name] and not self.lazy_buffers.is_filled(name)
        }

    def _add_local_zeros(self, delta: Tensors) -> Tensors:
        return delta | {name: np.zeros(shape, np.float32) for name, shape in self._shapes.items() if name not in delta}


def _repair_statistic(name: str, role: TensorRole, values: Array, estimate: Array, local_values: Array) -> Array:
    """Return `values`, which is `estimate` plus any progress, with `local_values` where it is negative by mistake.

    Quantization noise can cause that, and so can adding this peer's decrease of a statistic to the swarm's.
    """
    if role is TensorRole.VARIANCE:
        return np.where(values > 0, values, np.where(local_values >= 0, local_values, 1))
    max_noise = 0.0
    if values.size >= _MIN_SIGN_SAMPLE_SIZE and not is_mean(name) and local_values.any() and (local_values >= 0).all():
        max_noise = _MAX_NOISE_RATIO * np.sqrt(np.mean(np.square(estimate, dtype=np.float64)))
    is_non_negative = ((estimate >= 0) | (estimate >= -max_noise).all()) & (local_values >= 0)
    return np.where((values < 0) & is_non_negative, local_values, values)
