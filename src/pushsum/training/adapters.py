"""How the trainer reads and writes a model's tensors, and the adapter for a dictionary of NumPy arrays."""

import enum
from collections.abc import MutableMapping
from typing import Protocol

import numpy as np

from pushsum.arrays import Array, Tensors
from pushsum.errors import InvalidInputError


class TensorRole(enum.Enum):
    # Changed by gradient steps. Its steps are scaled and corrected for drift.
    PARAMETER = enum.auto()
    # A running statistic. Its steps are never scaled above 1, since extrapolating a statistic can invalidate it.
    STATISTIC = enum.auto()
    # A statistic that must stay positive.
    VARIANCE = enum.auto()
    # Frozen, integer or boolean. The trainer neither submits nor overwrites it.
    LOCAL = enum.auto()


class ModelAdapter(Protocol):
    def get_roles(self) -> dict[str, TensorRole]:
        """Return the role of every tensor, under each of its names."""

    def get_storage_key(self, name: str) -> object:
        """Return a hashable key that is equal for tied tensors."""

    def read_tensor(self, name: str) -> Array:
        """Return the current values as float32 or float64. The result may alias the model."""

    def write_tensor(self, name: str, values: Array) -> None:
        """Overwrite the tensor in place, rounding `values` to its dtype."""


def get_buffer_role(name: str) -> TensorRole:
    return TensorRole.VARIANCE if name.endswith("running_var") else TensorRole.STATISTIC


def list_shared_names(adapter: ModelAdapter) -> list[str]:
    """Return the names of the tensors that are averaged: no local tensors, and tied tensors once."""
    names_by_key: dict[object, str] = {}
    for name, role in sorted(adapter.get_roles().items()):
        if role is not TensorRole.LOCAL:
            names_by_key.setdefault(adapter.get_storage_key(name), name)
    if not names_by_key:
        raise InvalidInputError("model has no trainable floating-point tensor")
    return list(names_by_key.values())


def copy_shared_tensors(adapter: ModelAdapter) -> Tensors:
    """Return what a peer joins with. 16-bit tensors become float32."""
    return {name: np.array(adapter.read_tensor(name)) for name in list_shared_names(adapter)}


class NumpyAdapter:
    """Looks each array up on every access, so a training loop may rebind entries as well as update them in place."""

    def __init__(self, tensors: MutableMapping[str, Array]) -> None:
        if not isinstance(tensors, MutableMapping):
            raise InvalidInputError(
                f"model must be a dict of NumPy arrays, got {type(tensors).__name__}; "
                "use pushsum.TorchTrainer for a torch.nn.Module"
            )
        self._tensors = tensors

    def get_roles(self) -> dict[str, TensorRole]:
        return {name: self._get_role(name) for name in self._tensors}

    def _get_role(self, name: str) -> TensorRole:
        tensor = self._tensors[name]
        if not isinstance(tensor, np.ndarray | np.generic):
            raise InvalidInputError(f"tensor {name!r} must be a NumPy array, got {type(tensor).__name__}")
        if tensor.dtype.kind in "biu":
            return TensorRole.LOCAL
        if tensor.dtype.kind != "f" and tensor.dtype.name != "bfloat16":
            raise InvalidInputError(f"tensor {name!r} has the unsupported dtype {tensor.dtype}")
        return get_buffer_role(name) if name.endswith(("running_mean", "running_var")) else TensorRole.PARAMETER

    def get_storage_key(self, name: str) -> object:
        return id(self._tensors[name])

    def read_tensor(self, name: str) -> Array:
        tensor = self._tensors[name]
        return np.asarray(tensor, dtype=np.float64 if tensor.dtype.itemsize > 4 else np.float32)

    def write_tensor(self, name: str, values: Array) -> None:
        tensor = self._tensors[name]
        if tensor.dtype == np.float16:
            limit = float(np.finfo(np.float16).max)
            values = np.clip(values, -limit, limit)
        if tensor.flags.writeable:
            tensor[...] = values
        else:
            self._tensors[name] = np.array(values, dtype=tensor.dtype)
