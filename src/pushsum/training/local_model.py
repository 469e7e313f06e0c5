"""The arithmetic between a model in training and its peer's estimate. No I/O and no clock.

Invariant: `model - origin` is exactly the training progress that has not been taken as a step. The origin is
recomputed from the values that the model really holds after each write, so rounding an estimate to a 16-bit dtype is
never mistaken for progress, and progress is never lost to that rounding.
"""

import contextlib
from collections.abc import Iterator

import numpy as np

from pushsum.arrays import Array, Tensors
from pushsum.errors import InvalidInputError
from pushsum.training.adapters import ModelAdapter, TensorRole
from pushsum.training.model_guard import ModelGuard
from pushsum.training.rounding import compute_total_norm, round_tensor


class LocalModel:
    def __init__(self, adapter: ModelAdapter, estimate: Tensors) -> None:
        """Check that the model matches the peer's `estimate`, then load it."""
        self._guard = ModelGuard(adapter, estimate)
        self._adapter = adapter
        roles = adapter.get_roles()
        # The averaged tensors. A parameter that is frozen later stays among them.
        self._roles = {name: roles[name] for name in estimate if roles[name] is not TensorRole.LOCAL}
        self._local_shapes = {name: values.shape for name, values in estimate.items() if name not in self._roles}
        self._origin: Tensors = {}
        self.load_estimate(estimate, keep_progress=False)

    def load_estimate(self, estimate: Tensors, *, keep_progress: bool, offset: Tensors | None = None) -> None:
        """Set the model to `estimate`, plus the progress since the last step if `keep_progress`.

        `offset` moves the parameters until the next load, and is not progress.
        """
        self._guard.check_structure()
        progress = self._compute_progress() if keep_progress else {}
        for name, role in self._roles.items():
            current = self._adapter.read_tensor(name)
            base = np.asarray(estimate[name], dtype=current.dtype)
            values = base + progress[name] if keep_progress else base
            if offset and role is TensorRole.PARAMETER:
                values = values + offset[name]
            if role is TensorRole.VARIANCE:
                # Quantization noise can push a small variance below zero. Keep the local value there, and count
                # the difference as progress, so that the next step repairs the estimate.
                valid_values = _repair_variance(values, current)
                progress[name] = valid_values - base
                values = valid_values
            self._adapter.write_tensor(name, np.asarray(values))
        # Read back only after every write, because tied names share storage.
        for name in self._roles:
            self._origin[name] = self._adapter.read_tensor(name) - progress.get(name, 0)

    def select_valid_values(self, estimate: Tensors) -> Tensors:
        """Return the averaged tensors of `estimate`, with the local value where a variance is not positive."""
        return {
            name: _repair_variance(estimate[name], self._adapter.read_tensor(name))
            if role is TensorRole.VARIANCE
            else estimate[name]
            for name, role in self._roles.items()
        }

    def check_model(self) -> None:
        """Raise InvalidInputError if a tensor that is not averaged is being trained. Call it before each update."""
        self._guard.check_structure()
        self._guard.check_constants()

    @contextlib.contextmanager
    def preserve_progress(self) -> Iterator[None]:
        """Count no change that the block makes to the model as progress."""
        self._guard.check_structure()
        progress = self._compute_progress()
        try:
            yield
        finally:
            for name, values in progress.items():
                current = self._adapter.read_tensor(name)
                if not np.array_equal(current - self._origin[name], values):
                    self._origin[name] = current - values

    def measure_progress(self) -> float:
        """Return the L2 norm of the progress since the last step."""
        return compute_total_norm(self._compute_progress())

    def round_progress(self, step_ratio: float) -> Tensors:
        """Return the progress with its parameters rounded, or raise InvalidInputError if it is not finite."""
        return self._round_parameters(self._compute_finite_progress(), step_ratio)

    def add_progress(self, progress: Tensors) -> None:
        """Move the model as training would. The tensors of `progress` may be flat."""
        for name in progress.keys() & self._roles.keys():
            origin = self._origin[name]
            self._adapter.write_tensor(name, np.asarray(origin + progress[name].reshape(origin.shape), origin.dtype))

    def take_step(self, scale: float, step_ratio: float) -> Tensors:
        """Return `scale` times the progress as a delta for the peer. What rounding takes off stays as progress.

        Raises InvalidInputError, and changes nothing, if training has produced NaN or infinity.
        """
        progress = self._compute_finite_progress()
        if scale != 1:
            progress = {name: np.asarray(scale * values) for name, values in progress.items()}
        step = self._round_parameters(progress, step_ratio)
        for name in self._roles:
            self._origin[name] = self._adapter.read_tensor(name) - (progress[name] - step[name])
        return self._add_local_zeros(step)

    def compute_difference(self, target: Tensors, estimate: Tensors, scale: float) -> Tensors:
        """Return `scale * (target - estimate)` as a delta for the peer."""
        return self._add_local_zeros(
            {
                name: np.asarray(scale * np.subtract(target[name], estimate[name], dtype=self._origin[name].dtype))
                for name in self._roles
            }
        )

    def create_zero_delta(self) -> Tensors:
        return self._add_local_zeros({name: np.zeros(each.shape, each.dtype) for name, each in self._origin.items()})

    def _round_parameters(self, tensors: Tensors, step_ratio: float) -> Tensors:
        return {
            name: round_tensor(values, step_ratio) if self._roles[name] is TensorRole.PARAMETER else values
            for name, values in tensors.items()
        }

    def _compute_finite_progress(self) -> Tensors:
        progress = self._compute_progress()
        for name, values in progress.items():
            if not np.isfinite(values).all():
                raise InvalidInputError(f"tensor {name!r} contains NaN or infinity after training")
        return progress

    def _compute_progress(self) -> Tensors:
        return {name: np.asarray(self._adapter.read_tensor(name) - origin) for name, origin in self._origin.items()}

    def _add_local_zeros(self, delta: Tensors) -> Tensors:
        zeros: dict[str, Array] = {name: np.zeros(shape, np.float32) for name, shape in self._local_shapes.items()}
        return delta | zeros


def _repair_variance(values: Array, local_values: Array) -> Array:
    return np.where(values > 0, values, np.where(local_values >= 0, local_values, 1))
