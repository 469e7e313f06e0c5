"""The arithmetic between a model in training and its peer's estimate. No I/O and no clock.

Invariant: `model - origin` is exactly the training progress that has not been taken as a step. The origin is
recomputed from the values that the model really holds after each write, so rounding an estimate to a 16-bit dtype is
never mistaken for progress, and progress is never lost to that rounding.
"""

import contextlib
import math
from collections.abc import Iterator

import numpy as np

from pushsum.arrays import Array, Tensors
from pushsum.errors import InvalidInputError
from pushsum.training.adapters import ModelAdapter, TensorRole
from pushsum.training.model_guard import ModelGuard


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
        # The estimate that the peer would hold had it not mixed since the last load.
        self._unmixed: Tensors = {}
        # Running mean of what mixing removed from this peer's steps: the part that only its own data asks for.
        self._drift: Tensors = {}
        self.load_estimate(estimate, keep_progress=False)

    def load_estimate(self, estimate: Tensors, *, keep_progress: bool, offset: Tensors | None = None) -> None:
        """Set the model to `estimate`, plus the progress since the last step if `keep_progress`.

        `offset` moves the parameters until the next load, and is not progress.
        """
        self._guard.check_structure()
        progress = self._compute_progress() if keep_progress else {}
        for name, role in self._roles.items():
            current = self._adapter.read_tensor(name)
            self._unmixed[name] = np.asarray(estimate[name], dtype=current.dtype)
            values = self._unmixed[name] + progress[name] if keep_progress else self._unmixed[name]
            if offset and role is TensorRole.PARAMETER:
                values = values + offset[name]
            if role is TensorRole.VARIANCE:
                # Quantization noise can push a small variance below zero. Keep the local value there, and count
                # the difference as progress, so that the next step repairs the estimate.
                valid_values = _repair_variance(values, current)
                progress[name] = valid_values - self._unmixed[name]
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
        """Return the L2 norm of the parameters' progress since the last step."""
        progress = self._compute_progress()
        vectors = [progress[name].ravel() for name, role in self._roles.items() if role is TensorRole.PARAMETER]
        return math.sqrt(sum(np.einsum("i,i", vector, vector, dtype=np.float64) for vector in vectors))

    def take_step(self, scale: float, drift_decay: float) -> Tensors:
        """Return the scaled, drift-corrected progress as a delta for the peer, and start a new step.

        Raises InvalidInputError, and changes nothing, if training has produced NaN or infinity.
        """
        step = self._compute_progress()
        for name, values in step.items():
            if not np.isfinite(values).all():
                raise InvalidInputError(f"tensor {name!r} contains NaN or infinity after training")
        for name, role in self._roles.items():
            step[name] *= scale if role is TensorRole.PARAMETER else min(scale, 1.0)
            if name in self._drift:
                step[name] -= self._drift[name]
                self._drift[name] *= drift_decay
            self._origin[name] = np.array(self._adapter.read_tensor(name))
            self._unmixed[name] = self._unmixed[name] + step[name]
        return self._add_local_zeros(step)

    def compute_difference(self, target: Tensors, estimate: Tensors, scale: float) -> Tensors:
        """Return `scale * (target - estimate)` as a delta for the peer."""
        return self._add_local_zeros(
            {
                name: np.asarray(scale * np.subtract(target[name], estimate[name], dtype=self._origin[name].dtype))
                for name in self._roles
            }
        )

    def interpolate(self, start: Tensors, end: Tensors, fraction: float) -> Tensors:
        """Return `start` with its shared tensors moved `fraction` of the way to `end`, in the dtypes of `start`."""
        return start | {
            name: np.asarray((1 - fraction) * start[name] + fraction * end[name], start[name].dtype)
            for name in self._roles
        }

    def update_drift(self, estimate: Tensors, gain: float) -> None:
        """Account for the mixing between the last load and `estimate`. Call it before loading `estimate`."""
        for name, role in self._roles.items():
            if role is TensorRole.PARAMETER:
                change = self._unmixed[name] - estimate[name]
                change *= gain
                if name in self._drift:
                    change += self._drift[name]
                self._drift[name] = change

    def clear_drift(self) -> None:
        self._drift.clear()

    def _compute_progress(self) -> Tensors:
        return {name: np.asarray(self._adapter.read_tensor(name) - origin) for name, origin in self._origin.items()}

    def _add_local_zeros(self, delta: Tensors) -> Tensors:
        zeros: dict[str, Array] = {name: np.zeros(shape, np.float32) for name, shape in self._local_shapes.items()}
        return delta | zeros


def _repair_variance(values: Array, local_values: Array) -> Array:
    return np.where(values > 0, values, np.where(local_values >= 0, local_values, 1))
