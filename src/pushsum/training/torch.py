"""The PyTorch front end. It needs the `torch` extra."""

from typing import Any

import torch

from pushsum.errors import InvalidInputError
from pushsum.training.selection import TensorSelection, format_names
from pushsum.training.torch_adapter import TorchAdapter, check_module
from pushsum.training.torch_hooks import LoadHooks
from pushsum.training.torch_names import map_plain_names
from pushsum.training.torch_tensors import describe_unsupported, is_dense, write_values
from pushsum.training.trainer import BaseTrainer


class TorchTrainer(BaseTrainer[torch.nn.Module]):
    """Trains a `torch.nn.Module` with the swarm. Call `step()` after each `optimizer.step()`."""

    _adapter: TorchAdapter
    # The number of optimizer steps as of the last `step`.
    _reported_step_count = 0

    @staticmethod
    def create_adapter(model: torch.nn.Module, selection: TensorSelection) -> TorchAdapter:
        return TorchAdapter(model, selection)

    def load_mixed_estimate(self, module: torch.nn.Module) -> None:
        """Load `mixed_estimate` into `module` with a strict `load_state_dict`. It also works after `close`.

        Entries that are not averaged come from the module in training. If `module` is that one, the change is not
        submitted as progress, and the progress so far is still part of the next update.
        """
        check_module("module", module)
        source_state = self._adapter.module.state_dict(keep_vars=True)
        source = {name: source_state[key] for name, key in map_plain_names(self._adapter.module, source_state).items()}
        # The destination's own state dict has its wrappers' prefixes and its layers' version metadata.
        state = module.state_dict()
        keys = map_plain_names(module, state)
        destination = {name: state[key] for name, key in keys.items()}
        _check_same_entries(source, destination)
        source |= self._convert_mixed_estimate(destination)
        state.update({key: source[name] for name, key in keys.items()})
        self._local_model.check_structure()
        with self._replacements.preserve_progress():
            try:
                module.load_state_dict(state, strict=True)
            except RuntimeError as error:
                raise InvalidInputError(f"module refused the estimate: {error}") from error
        if not self._adapter.optimizers.parameter_ids.isdisjoint(map(id, module.parameters())):
            self._adapter.optimizers.keep_offsets()

    def has_unreported_step(self) -> bool:
        """Return whether an optimizer has stepped, or the parameters have changed, since the last `step`."""
        return (
            self._adapter.optimizers.step_count != self._reported_step_count or self._local_model.history.is_trained()
        )

    def close(self) -> None:
        self._load_hooks.remove_hooks()
        super().close()

    def _watch_model(self) -> None:
        self._load_hooks = LoadHooks(self._adapter, self._replacements, self._local_model)

    def _detect_replacement(self, *, is_step: bool) -> None:
        self._load_hooks.end_pending_calls()
        if is_step:
            self._reported_step_count = self._adapter.optimizers.step_count
            self._load_hooks.record_step()

    def _convert_mixed_estimate(self, destination: dict[str, Any]) -> dict[str, torch.Tensor]:
        """Return the averaged tensors under each of their plain names, in the dtypes of `destination`."""
        adapter, estimate = self._adapter, self._local_model.select_valid_values(self.mixed_estimate.tensors)
        values_by_key = {adapter.get_storage_key(name): values for name, values in estimate.items()}
        tensors = {}
        for name, plain_name in adapter.plain_names.items():
            if (values := values_by_key.get(adapter.get_storage_key(name))) is not None:
                if reason := describe_unsupported(destination[plain_name]):
                    raise InvalidInputError(f"cannot load tensor {plain_name!r} of module: {reason}")
                tensors[plain_name] = torch.empty(values.shape, dtype=destination[plain_name].dtype, device="cpu")
                write_values(tensors[plain_name], values)
        return tensors


def _check_same_entries(source: dict[str, Any], destination: dict[str, Any]) -> None:
    """Refuse a mismatch in advance, because `load_state_dict` reports one only after it has loaded the rest."""
    if source.keys() != destination.keys():
        raise InvalidInputError(
            f"module differs from the model in training: it lacks {format_names(source.keys() - destination.keys())} "
            f"and adds {format_names(destination.keys() - source.keys())}"
        )
    for name, expected in source.items():
        actual = destination[name]
        are_dense = all(isinstance(value, torch.Tensor) and is_dense(value) for value in (expected, actual))
        # A layer may resize a buffer when it loads it.
        if isinstance(expected, torch.nn.Parameter) and are_dense and actual.shape != expected.shape:
            raise InvalidInputError(
                f"tensor {name!r} has shape {tuple(actual.shape)} in module, expected {tuple(expected.shape)}"
            )
