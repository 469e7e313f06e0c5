"""How the trainer reads and writes a model's tensors, and the adapter for a dictionary of NumPy arrays."""

import abc
from collections.abc import Collection, MutableMapping
from functools import cached_property
from typing import Any

import numpy as np

from pushsum.base.arrays import Array, Tensors
from pushsum.errors import InvalidInputError
from pushsum.tensors.variance_names import split_name
from pushsum.training.roles import TensorRole, create_initial_state, infer_roles
from pushsum.training.selection import TensorSelection
from pushsum.training.weight_copies import (
    ModelStateCopies,
    check_state_keys,
    is_copy_key,
    is_origin_key,
    match_state_names,
    move_weight_copy,
)


class ModelAdapter(abc.ABC):
    # The state that has copies, and their parameters, as of the last `prepare_replacement` or `finish_replacement`.
    _replaced_values: Tensors | None = None
    # The origins that the last replacement has loaded. The weights of the same checkpoint may follow them.
    _loaded_origin_keys: frozenset[str] = frozenset()

    @abc.abstractmethod
    def get_roles(self) -> dict[str, TensorRole]:
        """Return the role of every tensor that the model has now, under each of its names."""

    @abc.abstractmethod
    def get_storage_key(self, name: str) -> object:
        """Return a hashable key that is equal for tied tensors."""

    @abc.abstractmethod
    def get_shape(self, name: str) -> tuple[int, ...]: ...

    @abc.abstractmethod
    def read_tensor(self, name: str) -> Array:
        """Return the current values as float32 or float64. The result may alias the model."""

    @abc.abstractmethod
    def sample_tensor(self, name: str, indexes: Array) -> Array:
        """Return the values at the flat `indexes`, modulo the tensor's size, without a copy of the whole tensor."""

    def list_flag_names(self) -> list[str]:
        """Return the scalars in which a layer may record its initialization, if hooks report its forward passes."""
        return []

    def has_active_optimizer(self) -> bool:
        """Return whether an optimizer that changes the model in place may have stepped since the last replacement."""
        return False

    def read_flag(self, name: str) -> bool:
        return bool(self.read_tensor(name).any())

    @abc.abstractmethod
    def write_tensor(self, name: str, values: Array) -> None:
        """Overwrite the tensor, in place if it is mutable, rounding `values` to its dtype."""

    @abc.abstractmethod
    def reset_optimizer_state(self) -> None:
        """Reset the optimizer state that is reachable from the model."""

    def prepare_load(self, weights: Tensors, *, is_reset: bool) -> Tensors:
        """Call before writing `weights`. Return the optimizer's copies of them, to be written with them.

        If `is_reset`, a copy does not keep its offset from the weights.
        """
        copies: Tensors = {}
        self._loaded_origin_keys = frozenset()
        for key, names in self._match_optimizer_state(weights).items():
            state = {name: self.read_tensor(name) for name in names}
            old_weights = {name: self.read_tensor(each) for name, each in names.items()}
            new_weights = {name: weights[each] for name, each in names.items()}
            restarted = self._restart_origin(key, new_weights) if is_reset else {}
            copies |= restarted or self._state_copies.move_subtree(key, state, old_weights, new_weights, is_reset)
        return copies

    @cached_property
    def _state_copies(self) -> ModelStateCopies:
        return ModelStateCopies()

    def finish_load(self) -> None:  # noqa: B027
        """Call after writing the weights of `prepare_load`."""

    def prepare_replacement(self) -> None:
        """Call before the application replaces the weights."""
        names = {
            name
            for key, each in self._match_copies().items()
            for name in (*self._list_state_names(key), *each.values())
        }
        self._replaced_values = {name: np.array(self.read_tensor(name)) for name in names}

    def finish_replacement(self) -> None:
        """Call after the application has replaced the weights. If it has replaced them or a copy, the copy follows."""
        previous, loaded_keys = self._replaced_values or {}, self._loaded_origin_keys

        def has_changed(names: Collection[str]) -> bool:
            return not all(np.array_equal(previous[name], self.read_tensor(name), equal_nan=True) for name in names)

        for key, names in self._match_copies().items() if previous else ():
            state_names = self._list_state_names(key)
            all_names = (*state_names, *names.values())
            if any(name not in previous or previous[name].shape != self.get_shape(name) for name in all_names):
                continue
            # A restored copy may be unchanged, as an origin is. The state beside it then shows the restore.
            has_new_weights = has_changed(names.values())
            is_new = has_changed(state_names if has_new_weights or is_origin_key(key) else names)
            if is_new == has_new_weights:
                continue
            if is_new and (
                restarted := self._restart_origin(key, {name: self.read_tensor(each) for name, each in names.items()})
            ):
                for name, values in restarted.items():
                    self.write_tensor(name, values)
                continue
            if key in loaded_keys or (is_new and is_origin_key(key)):
                self._loaded_origin_keys = self._loaded_origin_keys - {key} | ({key} if is_new else set())
                continue
            for name, each in names.items():
                values, weights = self.read_tensor(name), self.read_tensor(each)
                self.write_tensor(name, move_weight_copy(key, values, previous[each], weights, is_new=is_new))
        if previous:
            self.prepare_replacement()

    def restore_replacement(self, tensors: Tensors) -> None:
        """Put back the `tensors` of an open replacement, which a load has overwritten."""
        self.prepare_replacement()
        for name, values in tensors.items():
            self.write_tensor(name, values)
        self.finish_replacement()

    def record_undone_steps(self, names: Collection[str]) -> None:  # noqa: B027
        """Call when a replacement has taken back steps of the tensors `names`."""

    def check_optimizers(self, names: Collection[str]) -> None:
        """Raise InvalidInputError if an optimizer of the parameters `names` cannot follow a load."""
        check_state_keys(self._match_optimizer_state(names), "the model's optimizer")

    def _match_optimizer_state(self, names: Collection[str]) -> dict[str, dict[str, str]]:
        roles = self.get_roles()
        state_shapes = {name: self.get_shape(name) for name in roles if roles[name] is TensorRole.OPTIMIZER_STATE}
        parameter_shapes = {name: self.get_shape(name) for name in names if roles[name] is TensorRole.PARAMETER}
        local_names = [name for name in roles if roles[name] is TensorRole.LOCAL]
        subtrees = match_state_names(state_shapes, parameter_shapes, local_names)
        # Elsewhere than in Optax's SAM, `cache` is usually a sum of squared gradients.
        for prefix in [key.removesuffix("cache") for key in subtrees if key.endswith(".cache")]:
            if f"{prefix}steps_since_sync" in roles:
                subtrees[f"{prefix}cached_params"] = subtrees.pop(f"{prefix}cache")
        return subtrees

    def _restart_origin(self, key: str, weights: Tensors) -> Tensors:
        """Return the writes that put Optax's MADGRAD, COCOB or Mechanic at rest, or none for another optimizer.

        `weights` is by the names in the subtree `key`.
        """
        prefix, _, field = key.rpartition(".")
        sum_field = {"x0": "s", "init_particles": "cumulative_gradients"}.get(field)
        if sum_field is None:
            return {}
        roles = self.get_roles()
        if f"{prefix}.r" in roles:
            # Mechanic computes its sum from the origin.
            return weights
        sums = {f"{prefix}.{sum_field}{name[len(key) :]}": np.zeros_like(each) for name, each in weights.items()}
        has_sums = all(name in roles and self.get_shape(name) == each.shape for name, each in sums.items())
        return weights | sums if has_sums else {}

    def _list_state_names(self, key: str) -> list[str]:
        """Return the optimizer state in the subtree `key` and its siblings."""
        prefix = key[: key.rfind(".") + 1]
        names = (name for name, role in self.get_roles().items() if role is TensorRole.OPTIMIZER_STATE)
        return [name for name in names if ".".join(split_name(name)).startswith(prefix)]

    def _match_copies(self) -> dict[str, dict[str, str]]:
        return {key: names for key, names in self._match_optimizer_state(self.get_roles()).items() if is_copy_key(key)}

    def set_peer_names(self, names: Collection[str]) -> None:  # noqa: B027
        """Record the tensors that the peer has. A buffer among them is averaged even if its values are not finite."""

    def list_frozen_names(self) -> list[str]:
        """Return the floating-point parameters that are frozen, and neither included nor excluded."""
        return []

    def compute_constants(self) -> dict[str, str]:
        """Return a digest of each frozen tensor's values, by name."""
        return {}

    def sort_names(self, names: Collection[str]) -> list[str]:
        """Return `names` in order of preference. A tied tensor is shared under the first of its names."""
        return sorted(names)

    def create_legacy_adapters(self) -> list["ModelAdapter"]:
        """Return an adapter for each different set of names under which an earlier version shared this model."""
        return []


def create_unsupported_error(name: str, reason: str) -> InvalidInputError:
    return InvalidInputError(f"tensor {name!r} cannot be averaged: {reason}; exclude=[{name!r}] keeps it on this peer")


def widen_values(values: Array) -> Array:
    """Return `values` as float32 or float64, without a copy if they already are."""
    return np.asarray(values, dtype=np.float64 if values.dtype.itemsize > 4 else np.float32)


def sample_values(values: Array, indexes: Array) -> Array:
    return widen_values(values.flat[indexes % values.size]) if values.size else np.zeros(indexes.size)


def clip_values(values: Array, dtype: np.dtype[Any]) -> Array:
    """Return `values` such that a cast to `dtype` is finite. Only float16 has a smaller range than an estimate."""
    if dtype != np.float16:
        return values
    limit = float(np.finfo(np.float16).max)
    return np.asarray(np.clip(values, -limit, limit))


def list_shared_names(adapter: ModelAdapter) -> list[str]:
    """Return the names of the tensors that are averaged: no local tensors, and tied tensors once."""
    names_by_key: dict[object, str] = {}
    roles = adapter.get_roles()
    for name in adapter.sort_names(roles):
        if roles[name].is_averaged:
            names_by_key.setdefault(adapter.get_storage_key(name), name)
    if not names_by_key:
        raise InvalidInputError("model has no trainable floating-point tensor that is not excluded")
    return list(names_by_key.values())


def select_adapter(adapter: ModelAdapter, swarm_names: Collection[str]) -> ModelAdapter:
    """Return `adapter`, unless only one of its legacy adapters has all of `swarm_names`."""

    def has_names(candidate: ModelAdapter) -> bool:
        return candidate.get_roles().keys() >= set(swarm_names)

    return adapter if has_names(adapter) else next(filter(has_names, adapter.create_legacy_adapters()), adapter)


def copy_shared_tensors(adapter: ModelAdapter) -> Tensors:
    """Return what a peer joins with. 16-bit tensors become float32."""
    return {name: np.array(adapter.read_tensor(name)) for name in list_shared_names(adapter)}


def copy_optimizer_state(adapter: ModelAdapter) -> Tensors:
    """Return the floating-point optimizer state that is part of the model."""
    names = [name for name, role in adapter.get_roles().items() if role is TensorRole.OPTIMIZER_STATE]
    return {name: np.array(adapter.read_tensor(name)) for name in names}


class NumpyAdapter(ModelAdapter):
    """Looks each array up on every access, so a training loop may rebind entries as well as update them in place."""

    def __init__(self, tensors: MutableMapping[str, Array], selection: TensorSelection | None = None) -> None:
        if not isinstance(tensors, MutableMapping):
            raise InvalidInputError(
                f"model must be a dict of NumPy arrays, got {type(tensors).__name__}; "
                "use pushsum.TorchTrainer for a torch.nn.Module, and pushsum.JaxTrainer for a pytree"
            )
        if invalid_names := [name for name in tensors if not isinstance(name, str)]:
            raise InvalidInputError(f"tensor names must be strings, got {invalid_names!r:.100}")
        self._tensors = tensors
        self._selection = selection or TensorSelection()
        self._selection.check_patterns(tensors)
        self._initial_state = {
            name: create_initial_state(name, tensors[name])
            for name, role in infer_roles(tensors).items()
            if role is TensorRole.OPTIMIZER_STATE and isinstance(tensors[name], np.ndarray | np.generic)
        }

    def get_roles(self) -> dict[str, TensorRole]:
        excluded_keys = {self.get_storage_key(name) for name in self._tensors if self._selection.is_excluded(name)}
        return {
            name: TensorRole.LOCAL if self.get_storage_key(name) in excluded_keys or not self._is_float(name) else role
            for name, role in infer_roles(self._tensors).items()
        }

    def reset_optimizer_state(self) -> None:
        for name in self._initial_state.keys() & self._tensors.keys():
            self.write_tensor(name, self._initial_state[name])

    def _is_float(self, name: str) -> bool:
        tensor = self._tensors[name]
        if not isinstance(tensor, np.ndarray | np.generic):
            raise create_unsupported_error(name, f"it must be a NumPy array, got {type(tensor).__name__}")
        if tensor.dtype.kind in "biu":
            return False
        if tensor.dtype.kind != "f" and tensor.dtype.name != "bfloat16":
            raise create_unsupported_error(name, f"it has the unsupported dtype {tensor.dtype}")
        return True

    def get_storage_key(self, name: str) -> object:
        return id(self._tensors[name])

    def get_shape(self, name: str) -> tuple[int, ...]:
        return np.shape(self._tensors[name])

    def read_tensor(self, name: str) -> Array:
        return widen_values(self._tensors[name])

    def sample_tensor(self, name: str, indexes: Array) -> Array:
        return sample_values(np.asarray(self._tensors.get(name, ())), indexes)

    def write_tensor(self, name: str, values: Array) -> None:
        tensor = self._tensors[name]
        values = clip_values(values, tensor.dtype)
        if tensor.flags.writeable:
            tensor[...] = values
        else:
            tied_names = [other_name for other_name, other in self._tensors.items() if other is tensor]
            self._tensors.update(dict.fromkeys(tied_names, np.array(values, dtype=tensor.dtype)))
