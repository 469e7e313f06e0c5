"""How a training job accesses a NumPy dict, a PyTorch module or a pytree. It never looks for an optimizer."""

import abc
import sys
from collections.abc import Callable, Collection, Mapping, MutableMapping
from functools import partial
from typing import Any

import numpy as np

from pushsum.base.arrays import Array, Tensors
from pushsum.errors import InvalidInputError
from pushsum.training.adapters import ModelAdapter, NumpyAdapter
from pushsum.training.roles import TensorRole
from pushsum.training.selection import TensorSelection, format_names


class JobAdapter(ModelAdapter, abc.ABC):
    """The tensors of `adapter`, which accesses `model` in place, without its tracking of optimizers and flags."""

    def __init__(self, adapter: ModelAdapter, model: Any) -> None:
        self._adapter = adapter
        self._model = model

    def get_model(self) -> Any:
        return self._model

    @abc.abstractmethod
    def set_model(self, model: Any) -> None:
        """Take the `model` that `train_round` has returned, which is None if it has returned only a count."""

    @abc.abstractmethod
    def back_up_model(self, averaged_names: Collection[str]) -> Callable[[], None]:
        """Return a function that undoes a round, but for the values of `averaged_names`, which a load then writes."""

    def get_roles(self) -> dict[str, TensorRole]:
        return self._adapter.get_roles()

    def get_storage_key(self, name: str) -> object:
        return self._adapter.get_storage_key(name)

    def get_shape(self, name: str) -> tuple[int, ...]:
        return self._adapter.get_shape(name)

    def read_tensor(self, name: str) -> Array:
        return self._adapter.read_tensor(name)

    def sample_tensor(self, name: str, indexes: Array) -> Array:
        return self._adapter.sample_tensor(name, indexes)

    def write_tensor(self, name: str, values: Array) -> None:
        self._adapter.write_tensor(name, values)

    def set_peer_names(self, names: Collection[str]) -> None:
        self._adapter.set_peer_names(names)

    def list_frozen_names(self) -> list[str]:
        return self._adapter.list_frozen_names()

    def compute_constants(self) -> dict[str, str]:
        return self._adapter.compute_constants()

    def sort_names(self, names: Collection[str]) -> list[str]:
        return self._adapter.sort_names(names)

    def create_legacy_adapters(self) -> list[ModelAdapter]:
        return [type(self)(each, self._model) for each in self._adapter.create_legacy_adapters()]

    def prepare_load(self, weights: Tensors, *, is_reset: bool) -> Tensors:
        """Return no copies of the weights: an optimizer ends with its round, and no load happens during one."""
        return {}

    def reset_optimizer_state(self) -> None:
        """Do nothing, since each round creates its own optimizer."""

    def check_optimizers(self, names: Collection[str]) -> None:
        """Accept any optimizer, since none has to follow a load."""


class _ModuleAdapter(JobAdapter):
    def set_model(self, model: Any) -> None:
        if model is not None and model is not self._model:
            raise InvalidInputError(
                f"train_round returned another {type(model).__name__} than its argument; "
                "train the argument in place, and return only the example count"
            )

    def back_up_model(self, averaged_names: Collection[str]) -> Callable[[], None]:
        adapter: Any = self._adapter
        return partial(adapter.restore_tensors, adapter.copy_other_tensors(averaged_names))


class _DictAdapter(JobAdapter):
    """`train_round` may change the dict in place, or return another one."""

    def back_up_model(self, averaged_names: Collection[str]) -> Callable[[], None]:
        arrays, averaged_keys = dict(self._model), set(map(self.get_storage_key, averaged_names))
        others = [each for each in arrays.values() if id(each) not in averaged_keys and each.flags.writeable]
        copies = [each.copy() for each in others]

        def restore_model() -> None:
            self._model.update(arrays)
            for array, values in zip(others, copies, strict=True):
                array[...] = values

        return restore_model

    def set_model(self, model: Any) -> None:
        if model is None:
            return
        if not isinstance(model, Mapping) or model.keys() != self._model.keys():
            actual = format_names(map(str, model)) if isinstance(model, Mapping) else type(model).__name__
            raise InvalidInputError(f"train_round must return a dict of {format_names(self._model)}, got {actual}")
        # Copies, because loads write in place. Tied arrays stay tied.
        changed = {name: values for name, values in model.items() if values is not self._model[name]}
        copies = {id(values): np.array(values) for values in changed.values()}
        self._model.update({name: copies[id(values)] for name, values in changed.items()})


class _PytreeAdapter(JobAdapter):
    """Its `model` is the `JaxAdapter` that holds the current tree."""

    def get_model(self) -> Any:
        return self._model.get_tree()

    def back_up_model(self, averaged_names: Collection[str]) -> Callable[[], None]:
        """Copy all leaves, since `train_round` may donate them."""
        return partial(self._model.set_tree, self._model.copy_tree({}))

    def set_model(self, model: Any) -> None:
        if model is None:
            raise InvalidInputError("model is a pytree, so train_round must return (trained_pytree, example_count)")
        self._model.set_tree(model)


def create_job_adapter(model: Any, selection: TensorSelection) -> JobAdapter:
    """Return the adapter for the type of `model`, or raise InvalidInputError if `model` has optimizer state."""
    adapter = _create_adapter(model, selection)
    if names := [name for name, role in adapter.get_roles().items() if role is TensorRole.OPTIMIZER_STATE]:
        raise InvalidInputError(
            f"model has optimizer state, which could undo other peers' updates: {format_names(names)}; "
            "pass only the weights, and create the optimizer in train_round"
        )
    return adapter


def _create_adapter(model: Any, selection: TensorSelection) -> JobAdapter:
    # A framework is imported only for its own models.
    if (torch := sys.modules.get("torch")) and isinstance(model, torch.nn.Module):
        from pushsum.training.torch_adapter import TorchAdapter

        return _ModuleAdapter(TorchAdapter(model, selection), model)
    if isinstance(model, MutableMapping) and all(isinstance(each, np.ndarray | np.generic) for each in model.values()):
        return _DictAdapter(NumpyAdapter(model, selection), model)
    error = InvalidInputError(
        "model must be a flat dict of NumPy arrays, a torch.nn.Module or, with the jax extra, a pytree of arrays; "
        f"got {type(model).__name__} {model!r:.100}"
    )
    try:
        from pushsum.training.jax_adapter import JaxAdapter
    except ImportError as import_error:
        raise error from import_error
    adapter = JaxAdapter(model, selection)
    if not selection.exclude and set(adapter.get_roles().values()) <= {TensorRole.LOCAL}:
        raise error
    return _PytreeAdapter(adapter, adapter)
