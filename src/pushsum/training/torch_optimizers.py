"""Keeps the optimizers of a PyTorch module consistent with the weights that the trainer writes.

A module has no reference to its optimizers. They are found by PyTorch's global step hook, which is registered while any
trainer is open, and among the garbage collector's objects.
"""

import weakref
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import torch
from torch.optim import Optimizer

from pushsum.base.arrays import Array
from pushsum.training.instances import find_instances
from pushsum.training.torch_tensors import describe_unsupported, read_values, write_values
from pushsum.training.weight_copies import is_weight_copy, move_weight_copy

# State of the optimizers in `torch.optim` that is neither a moment nor a copy, whatever its values are.
_BUILT_IN_KEYS = {
    "step",
    "sum",
    "square_avg",
    "grad_avg",
    "acc_delta",
    "exp_inf",
    "prev",
    "step_size",
    "variance",
    "ax",
}
_BUILT_IN_KEYS |= {"row_var", "col_var", "mu_product", "eta", "d", "t", "H_diag", "prev_flat_grad", "lr", "initial_lr"}

# Unlike `find_instances`, it also has those that `gc.freeze()` has hidden.
_stepped_optimizers: weakref.WeakSet[Optimizer] = weakref.WeakSet()


class ModuleOptimizers:
    def __init__(self, module: torch.nn.Module) -> None:
        self._module = module
        self._parameters: set[torch.Tensor] = set(module.parameters())
        # The `state` that each optimizer had in its last step. `Optimizer.load_state_dict` replaces that object.
        self._states: weakref.WeakKeyDictionary[Optimizer, object] = weakref.WeakKeyDictionary()
        # The values that each parameter had before the writes that its optimizers have not followed yet.
        self._old_weights: dict[torch.Tensor, Array] = {}
        self._has_new_write = False
        # Whether the write in progress is a load, and the only one that the optimizers have not followed.
        self._is_only_write = False
        # Whether a parameter had a gradient when the last replacement began.
        self._had_gradient = False
        self.step_count = 0

    def prepare_write(self) -> None:
        """Call before the parameters are changed other than by training."""
        self._parameters = set(self._module.parameters())
        self._old_weights = {
            each: self._old_weights[each] if each in self._old_weights else np.array(read_values(each))
            for each in self._parameters
            if each.requires_grad and not describe_unsupported(each)
        }
        self._has_new_write = True

    def prepare_load(self) -> None:
        self._is_only_write = not self._has_new_write
        self.prepare_write()

    def finish_load(self) -> None:
        """Move the copies now: a schedule-free optimizer may swap or mix them with the weights before its next step."""
        if self._is_only_write and self._states:
            self._is_only_write = False
            self._follow_writes(())

    def is_optimizer(self, optimizer: Optimizer) -> bool:
        return not self._parameters.isdisjoint(_list_parameters(optimizer))

    def prepare_replacement(self) -> None:
        self.prepare_write()
        self._had_gradient = self._has_gradient()

    def is_active(self) -> bool:
        """A first gradient since the last replacement also counts, since the loop may apply it itself."""
        if self.step_count:
            return True
        return self._has_gradient() and (not self._had_gradient or any(map(self.is_optimizer, _find_optimizers())))

    def prepare_step(self, optimizer: Optimizer) -> None:
        """Move the optimizers' copies of the weights by the writes since the last step."""
        _stepped_optimizers.add(optimizer)
        # A wrapper such as Lookahead has state, but may never run the hook.
        found = [optimizer] if self.step_count else filter(self.is_optimizer, _find_optimizers())
        self.step_count += 1
        self._follow_writes(found)

    def _follow_writes(self, found: Iterable[Optimizer]) -> None:
        optimizers = {*found, *(self._states if self._has_new_write else ())}
        moved_ids: set[int] = set()
        for each in optimizers:
            is_new = each not in self._states or self._states[each] is not vars(each).get("state")
            if is_new or self._has_new_write:
                self._move_copies(each, moved_ids, is_new=is_new)
            self._states[each] = vars(each).get("state")
        if self._old_weights:
            for parameter in (parameter for each in optimizers for parameter in _list_parameters(each)):
                self._old_weights.pop(parameter, None)
        self._has_new_write = False

    def reset_state(self) -> None:
        """Reset the state that any optimizer in this process holds for a parameter of the module."""
        parameters = set(self._module.parameters())
        for optimizer in _find_optimizers():
            # A wrapper, such as that of Accelerate, has no state of its own.
            state = vars(optimizer).get("state", {})
            for parameter in parameters.intersection(state):
                if isinstance(optimizer, torch.optim.Adagrad) and state[parameter]:
                    # It creates its state in the constructor. The others do so in the first step without one.
                    state[parameter]["step"].zero_()
                    state[parameter]["sum"].fill_(optimizer.defaults["initial_accumulator_value"])
                else:
                    del state[parameter]

    def _has_gradient(self) -> bool:
        return any(each.grad is not None for each in self._parameters)

    def _move_copies(self, optimizer: Optimizer, moved_ids: set[int], *, is_new: bool) -> None:
        """`moved_ids` has the `id` of each copy that has moved, since a wrapper may share its optimizer's state."""
        for key, tensors in _collect_state(optimizer, self._parameters).items():
            if not any(
                is_weight_copy(key, ((read_values(copy), read(parameter)) for parameter, copy in tensors.items()))
                for read in (self._read_old_weights, read_values)
            ):
                continue
            for parameter, copy in tensors.items():
                values, weights = read_values(copy), read_values(parameter)
                # The application may have refreshed the copy itself.
                if id(copy) not in moved_ids and not np.array_equal(values, weights):
                    old_weights = self._read_old_weights(parameter)
                    write_values(copy, move_weight_copy(key, values, old_weights, weights, is_new=is_new))
                moved_ids.add(id(copy))

    def _read_old_weights(self, parameter: torch.Tensor) -> Array:
        return self._old_weights[parameter] if parameter in self._old_weights else read_values(parameter)


def _find_optimizers() -> set[Optimizer]:
    return {*_stepped_optimizers, *find_instances(Optimizer)}


def _list_parameters(optimizer: Optimizer) -> list[torch.Tensor]:
    return [parameter for group in getattr(optimizer, "param_groups", ()) for parameter in group.get("params", ())]


def _collect_state(optimizer: Optimizer, parameters: set[torch.Tensor]) -> dict[str, dict[torch.Tensor, torch.Tensor]]:
    """Return, by key and then by parameter, the tensors of `optimizer` that have the shape of one of `parameters`."""
    tensors: defaultdict[str, dict[torch.Tensor, torch.Tensor]] = defaultdict(dict)
    for key, parameter, value in _iterate_state(optimizer):
        is_state = parameter in parameters and isinstance(value, torch.Tensor) and value not in parameters
        is_supported = is_state and not (describe_unsupported(value) or describe_unsupported(parameter))
        if is_supported and value.shape == parameter.shape and key not in _BUILT_IN_KEYS:
            tensors[str(key)][parameter] = value
    if "n" in tensors:
        # FTRL's `z` and `n` are sums of gradients.
        tensors.pop("z", None)
    return tensors


def _iterate_state(optimizer: Optimizer) -> Iterator[tuple[object, torch.Tensor, Any]]:
    """Yield the key, parameter and value of each entry in a dict by parameter, or in a list in their order."""
    groups = getattr(optimizer, "param_groups", ())
    owners = [(vars(optimizer), _list_parameters(optimizer)), *((group, group.get("params", ())) for group in groups)]
    for attributes, parameters in owners:
        for attribute, container in attributes.items():
            if isinstance(container, dict):
                by_id = {id(parameter): parameter for parameter in parameters}
                entries = [(by_id.get(key, key) if type(key) is int else key, each) for key, each in container.items()]
            else:
                values = _flatten_lists(container)
                entries = list(zip(parameters, values, strict=True)) if len(values) == len(parameters) else []
            for parameter, entry in entries:
                for key, value in entry.items() if isinstance(entry, dict) else [(attribute, entry)]:
                    yield key, parameter, value


def _flatten_lists(value: object) -> list[object]:
    return [item for each in value for item in _flatten_lists(each)] if isinstance(value, list | tuple) else [value]
