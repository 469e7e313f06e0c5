"""The adapter for a `torch.nn.Module`: which entries of its state dict are averaged, frozen or local."""

from collections.abc import Collection

import numpy as np
import torch

from pushsum.base.arrays import Array, Tensors
from pushsum.errors import InvalidInputError
from pushsum.tensors.schema import MAX_MAGNITUDE
from pushsum.training.adapters import ModelAdapter, create_unsupported_error, list_shared_names
from pushsum.training.roles import TensorRole, get_statistic_role, infer_roles, is_initialization_flag
from pushsum.training.selection import TensorSelection
from pushsum.training.torch_names import Naming, has_pretrained_format, map_checkpoint_names, map_plain_names
from pushsum.training.torch_optimizers import ModuleOptimizers
from pushsum.training.torch_tensors import (
    compute_digest,
    describe_unsupported,
    is_dense,
    read_sample,
    read_values,
    write_values,
)


class TorchAdapter(ModelAdapter):
    """Writes are in place, so optimizers keep their references and their state."""

    def __init__(self, module: torch.nn.Module, selection: TensorSelection, naming: Naming = Naming.CHECKPOINT) -> None:
        check_module("model", module)
        self.module = module
        self.optimizers = ModuleOptimizers(module)
        # Whether the call of `state_dict` in progress is the adapter's own.
        self.is_scanning = False
        self._selection = selection
        self._naming = naming
        self._peer_names: frozenset[str] = frozenset()
        self._scan_module()
        selection.check_patterns(self.plain_names.values())

    def create_legacy_adapters(self) -> list[ModelAdapter]:
        adapters: dict[frozenset[str], ModelAdapter] = {frozenset(list_shared_names(self)): self}
        for naming in (Naming.PLAIN, Naming.PREFIXED):
            adapter = TorchAdapter(self.module, self._selection, naming)
            adapters.setdefault(frozenset(list_shared_names(adapter)), adapter)
        return [adapter for adapter in adapters.values() if adapter is not self]

    def sort_names(self, names: Collection[str]) -> list[str]:
        if self._naming is Naming.CHECKPOINT and has_pretrained_format(self.module):
            return [name for name in self.plain_names if name in names]
        return sorted(names)

    def get_roles(self) -> dict[str, TensorRole]:
        self._scan_module()
        roles = dict.fromkeys(self.plain_names, TensorRole.LOCAL)
        return roles | {name: self._get_role(name) for name in self._list_selected_names() if name in self._paths}

    def set_peer_names(self, names: Collection[str]) -> None:
        self._peer_names = frozenset(names)

    def list_frozen_names(self) -> list[str]:
        names = [name for name in self._list_constant_names() if name in self._paths]
        return [name for name in names if not describe_unsupported(self._get_tensor(name))]

    def compute_constants(self) -> dict[str, str]:
        return {self.plain_names[name]: compute_digest(self._get_value(name)) for name in self._list_constant_names()}

    def get_storage_key(self, name: str) -> object:
        tensor = self._get_value(name)
        if not isinstance(tensor, torch.Tensor) or not is_dense(tensor):
            return id(tensor)
        return tensor.device, tensor.data_ptr(), tensor.shape, tensor.stride()

    def get_shape(self, name: str) -> tuple[int, ...]:
        return tuple(self._get_tensor(name).shape)

    def read_tensor(self, name: str) -> Array:
        return read_values(self._get_tensor(name))

    def write_tensor(self, name: str, values: Array) -> None:
        write_values(self._get_tensor(name), values)

    def copy_other_tensors(self, names: Collection[str]) -> dict[str, torch.Tensor]:
        """Return a copy of each dense tensor that training may change, except `names`."""
        skipped_keys = set(map(self.get_storage_key, [*names, *self._list_constant_names()]))
        tensors = {
            name: self._get_tensor(name) for name in self._paths if self.get_storage_key(name) not in skipped_keys
        }
        return {name: tensor.detach().clone() for name, tensor in tensors.items() if is_dense(tensor)}

    def restore_tensors(self, copies: dict[str, torch.Tensor]) -> None:
        """Write the result of `copy_other_tensors` back, except into tensors that have been resized."""
        for name, values in copies.items():
            tensor = self._get_value(name)
            # An expanded view cannot be written, and so has not changed.
            if isinstance(tensor, torch.Tensor) and tensor.shape == values.shape and not torch.equal(tensor, values):
                with torch.inference_mode(tensor.is_inference()):
                    tensor.detach().copy_(values)

    def reset_optimizer_state(self) -> None:
        self.optimizers.reset_state()

    def has_active_optimizer(self) -> bool:
        return self.optimizers.is_active()

    def sample_tensor(self, name: str, indexes: Array) -> Array:
        tensor = self._get_value(name)
        return read_sample(tensor, indexes) if isinstance(tensor, torch.Tensor) else np.zeros(indexes.size)

    def list_flag_names(self) -> list[str]:
        names = [
            name
            for name in self._paths
            if is_dense(tensor := self._get_tensor(name))
            and tensor.numel() == 1
            and (tensor.dtype == torch.bool or is_initialization_flag(name))
        ]
        return names + [
            f"{prefix}.{attribute}".removeprefix(".")
            for prefix, path in self._layer_paths.items()
            for attribute, value in vars(_resolve_path(self.module, path)).items()
            if isinstance(value, bool) and is_initialization_flag(attribute) and attribute != "_is_hf_initialized"
        ]

    def read_flag(self, name: str) -> bool:
        prefix, _, attribute = name.rpartition(".")
        value = _resolve_path(self.module, self._paths.get(name, f"{self._layer_paths.get(prefix)}.{attribute}"))
        # A forward pass may have resized a placeholder, which is then no flag.
        return (not isinstance(value, torch.Tensor) or value.numel() == 1) and bool(value)

    def prepare_load(self, weights: Tensors, *, is_reset: bool) -> Tensors:
        self.optimizers.shared_parameters = set(map(self._get_tensor, weights))
        self.optimizers.prepare_load(is_reset=is_reset)
        return {}

    def finish_load(self) -> None:
        self.optimizers.finish_load()

    def prepare_replacement(self) -> None:
        self.optimizers.prepare_replacement()

    def finish_replacement(self) -> None:
        self.optimizers.finish_replacement()

    def restore_replacement(self, tensors: Tensors) -> None:
        # The copies follow when the replacement ends.
        for name, values in tensors.items():
            self.write_tensor(name, values)

    def record_undone_steps(self, names: Collection[str]) -> None:
        self.optimizers.discard_offsets(set(map(self._get_tensor, names)))

    def check_optimizers(self, names: Collection[str]) -> None:
        self.optimizers.check_state()

    def list_tensor_names(self, tensor: torch.Tensor) -> list[str]:
        return [name for name in self._paths if self._get_value(name) is tensor]

    def _scan_module(self) -> None:
        module = self.module
        try:
            self.is_scanning = True
            state = module.state_dict(keep_vars=True)
        finally:
            self.is_scanning = False
        # The base class's methods, because wrappers override them to return names that are not attribute paths.
        parameters = dict(torch.nn.Module.named_parameters(module))
        registered = parameters | dict(torch.nn.Module.named_buffers(module))
        paths_by_id = {id(tensor): path for path, tensor in registered.items()}
        paths = {}
        for key, value in state.items():
            # A state dict hook may copy a tensor or rename it.
            if isinstance(tensor := _resolve_path(module, key), torch.Tensor) and (
                tensor is value or id(value) not in paths_by_id
            ):
                paths[key] = key
            elif id(value) in paths_by_id:
                paths[key] = paths_by_id[id(value)]
        listed_ids = {id(_resolve_path(module, path)) for path in paths.values()}
        self._unlisted_paths = {
            path for path, tensor in parameters.items() if tensor.requires_grad and id(tensor) not in listed_ids
        }
        paths |= {path: path for path in sorted(self._unlisted_paths)}
        keys = map_plain_names(module, [*state, *paths])
        if self._naming is Naming.CHECKPOINT:
            names = {keys[plain_name]: name for plain_name, name in map_checkpoint_names(module, keys).items()}
        else:
            names = {key: key if self._naming is Naming.PREFIXED else plain_name for plain_name, key in keys.items()}
        # For each name that the peer uses, the name without wrapper prefixes.
        self.plain_names = {names[key]: plain_name for plain_name, key in keys.items()}
        self._paths = {name: paths[key] for key, name in names.items() if key in paths}
        self._layer_paths = {name.rpartition(".")[0]: path.rpartition(".")[0] for name, path in self._paths.items()}
        # Entries that `state_dict` computes, such as extra state and packed weights. They cannot be written in place.
        self._computed_values = {name: state[key] for key, name in names.items() if key not in paths}

    def _list_constant_names(self) -> list[str]:
        roles = self.get_roles()
        shared_keys = {self.get_storage_key(name) for name, role in roles.items() if role.is_averaged}
        return [
            name
            for name in self._list_selected_names()
            if _is_frozen(self._get_value(name)) and self.get_storage_key(name) not in shared_keys
        ]

    def _list_selected_names(self) -> list[str]:
        """Return the names of the tensors that are not excluded under any of their names."""
        names = self.plain_names
        excluded_keys = {self.get_storage_key(name) for name in names if self._selection.is_excluded(names[name])}
        return [name for name in names if self.get_storage_key(name) not in excluded_keys]

    def _get_role(self, name: str) -> TensorRole:
        tensor, plain_name = self._get_tensor(name), self.plain_names[name]
        reason = describe_unsupported(tensor)
        if isinstance(tensor, torch.nn.Parameter):
            if not tensor.requires_grad and not self._selection.is_included(plain_name):
                return TensorRole.LOCAL
            if reason or self._paths[name] in self._unlisted_paths:
                raise create_unsupported_error(plain_name, reason or "it is trainable, but state_dict() omits it")
            # Keras stores its statistics as frozen parameters.
            return TensorRole.PARAMETER if tensor.requires_grad else infer_roles([name])[name]
        # A buffer with NaN, infinite or nearly infinite entries is a placeholder or a mask, which cannot be averaged.
        if reason or not (name in self._peer_names or (np.abs(read_values(tensor)) <= MAX_MAGNITUDE).all()):
            return TensorRole.LOCAL
        return get_statistic_role(name)

    def _get_value(self, name: str) -> object:
        # Looked up on every access, because `module.to()` and `self.buffer = ...` replace buffers.
        return _resolve_path(self.module, self._paths[name]) if name in self._paths else self._computed_values.get(name)

    def _get_tensor(self, name: str) -> torch.Tensor:
        if not isinstance(tensor := self._get_value(name), torch.Tensor):
            raise InvalidInputError(f"the model's {name!r} must be a tensor, got {type(tensor).__name__}")
        return tensor


def check_module(argument: str, module: object) -> None:
    if not isinstance(module, torch.nn.Module):
        raise InvalidInputError(f"{argument} must be a torch.nn.Module, got {type(module).__name__}")


def _resolve_path(owner: object, path: str) -> object:
    for attribute in filter(None, path.split(".")):
        owner = getattr(owner, attribute, None)
    return owner


def _is_frozen(value: object) -> bool:
    """Return whether `value` holds weights that are not trained. A buffer may be per-peer state, so it never does."""
    if isinstance(value, tuple):
        return any(map(_is_frozen, value))
    if isinstance(value, torch.nn.Parameter):
        return not value.requires_grad and not isinstance(value, torch.nn.UninitializedParameter)
    return isinstance(value, torch.Tensor) and value.is_quantized
