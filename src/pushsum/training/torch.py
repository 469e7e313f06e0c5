"""The PyTorch front end. It needs the `torch` extra."""

import torch

from pushsum.arrays import Array
from pushsum.errors import InvalidInputError
from pushsum.training.adapters import ModelAdapter, TensorRole, get_buffer_role
from pushsum.training.trainer import BaseTrainer


class TorchAdapter:
    """Exposes a module's state dict. Writes are in place, so optimizers keep their references and their state."""

    def __init__(self, module: torch.nn.Module) -> None:
        if not isinstance(module, torch.nn.Module):
            raise InvalidInputError(f"model must be a torch.nn.Module, got {type(module).__name__}")
        self._module = module
        self._roles = {
            name: _get_role(name, tensor)
            for name, tensor in module.state_dict(keep_vars=True).items()
            if isinstance(tensor, torch.Tensor)
        }

    def get_roles(self) -> dict[str, TensorRole]:
        return self._roles

    def get_storage_key(self, name: str) -> object:
        tensor = self._get_tensor(name)
        return tensor.device, tensor.data_ptr(), tensor.shape, tensor.stride()

    def read_tensor(self, name: str) -> Array:
        tensor = self._get_tensor(name)
        return tensor.to("cpu", torch.float64 if tensor.dtype == torch.float64 else torch.float32).numpy()

    def write_tensor(self, name: str, values: Array) -> None:
        tensor = self._get_tensor(name)
        source = torch.tensor(values) if not values.flags.writeable else torch.from_numpy(values)
        if tensor.element_size() < 4:
            limit = torch.finfo(tensor.dtype).max
            source = source.clamp(-limit, limit)
        tensor.copy_(source)

    def _get_tensor(self, name: str) -> torch.Tensor:
        # Looked up on every access, because `module.to()` and `self.buffer = ...` replace buffers.
        module_path, _, attribute = name.rpartition(".")
        tensor: torch.Tensor = getattr(self._module.get_submodule(module_path), attribute)
        return tensor.detach()


def _get_role(name: str, tensor: torch.Tensor) -> TensorRole:
    is_parameter = isinstance(tensor, torch.nn.Parameter)
    if is_parameter and not tensor.requires_grad:
        return TensorRole.LOCAL
    if tensor.is_complex():
        raise InvalidInputError(f"tensor {name!r} has the unsupported dtype {tensor.dtype}")
    if is_parameter:
        return TensorRole.PARAMETER
    # A floating-point buffer with infinite entries is a constant attention mask, which cannot be averaged.
    if not tensor.is_floating_point() or tensor.isinf().any():
        return TensorRole.LOCAL
    return get_buffer_role(name)


class TorchTrainer(BaseTrainer[torch.nn.Module]):
    """Trains a `torch.nn.Module` with the swarm. Call `step()` after each `optimizer.step()`."""

    @staticmethod
    def create_adapter(model: torch.nn.Module) -> ModelAdapter:
        return TorchAdapter(model)
