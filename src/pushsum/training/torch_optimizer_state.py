"""Lists and resets the state of one PyTorch optimizer."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import numpy as np
import torch
from torch.optim import Optimizer

from pushsum.base.arrays import Array
from pushsum.training.adapters import sample_values
from pushsum.training.roles import is_moment
from pushsum.training.torch_tensors import compute_digest, describe_unsupported, read_sample, read_values, write_values
from pushsum.training.weight_copies import includes_moves, is_copy_key, is_origin_key, is_weight_copy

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
# The state of `parameterfree.COCOB`, beside its origin `x0`.
_COCOB_KEYS = ("sum_negative_gradients", "grad_norm_sum", "L", "reward")
# The stride is a prime, so that the sample has every row and column alike.
_SAMPLE_INDEXES = 1_000_003 * np.arange(256)


@dataclass(slots=True)
class _Candidate:
    """State near the weights under an unknown key: a copy if a step writes it, and otherwise a penalty's target."""

    sample: list[bytes]
    # By parameter, the sum of the moves that it has missed. Applying them late has the same lasting effect.
    deferred_moves: dict[torch.Tensor, Array] = field(default_factory=dict)

    def is_refreshed(self, tensors: dict[torch.Tensor, torch.Tensor]) -> bool:
        pairs = []
        for data, (parameter, tensor) in zip(self.sample, tensors.items(), strict=False):
            values = read_sample(tensor, _SAMPLE_INDEXES)
            if parameter in self.deferred_moves and len(data) == values.nbytes:
                move = sample_values(np.asarray(self.deferred_moves[parameter]), _SAMPLE_INDEXES)
                pairs.append((values - np.frombuffer(data, values.dtype), move))
        return len(self.sample) == len(tensors) and includes_moves(pairs)


class OptimizerState:
    """What is known of one optimizer's state. It holds no reference to the optimizer."""

    def __init__(self, optimizer: Optimizer, parameters: Collection[torch.Tensor]) -> None:
        # `Optimizer.load_state_dict` replaces this object.
        self.state_object = vars(optimizer).get("state")
        self._candidates: dict[str, _Candidate] = {}
        self._copy_keys: set[str] = set()
        if {"kappa", "xi"} <= set(getattr(optimizer, "defaults", None) or ()):
            # AccSGD keeps a second iterate under this name.
            self._copy_keys.add("momentum_buffer")
        self.list_copies(optimizer, parameters)
        self._initial_entries = self._read_initial_entries(optimizer, parameters)

    def list_copies(
        self, optimizer: Optimizer, parameters: Collection[torch.Tensor]
    ) -> list[tuple[str, torch.Tensor, torch.Tensor]]:
        """Return the key, the parameter and the tensor of each copy or candidate for one of `parameters`."""
        tensors = collect_state(optimizer, parameters)
        for key in tensors.keys() - self._list_keys():
            if is_copy_key(key):
                self._copy_keys.add(key)
            elif is_weight_copy(key, ((read_values(copy), read_values(each)) for each, copy in tensors[key].items())):
                self._candidates[key] = _Candidate(_sample_tensors(tensors[key]))
        return [(key, *each) for key in self._list_keys() & tensors.keys() for each in tensors[key].items()]

    def get_deferred_moves(self, key: str) -> dict[torch.Tensor, Array] | None:
        """Return where to add the moves of `key` instead of writing it, or None if it is known to be a copy."""
        return self._candidates[key].deferred_moves if key in self._candidates else None

    def check_candidates(
        self, optimizer: Optimizer, parameters: Collection[torch.Tensor], *, has_stepped: bool
    ) -> None:
        """A candidate that has changed is a copy if the optimizer `has_stepped`, and was otherwise refreshed."""
        tensors = collect_state(optimizer, parameters) if self._candidates else {}
        for key, candidate in list(self._candidates.items()):
            if (sample := _sample_tensors(tensors.get(key, {}))) == candidate.sample:
                continue
            if has_stepped and candidate.sample:
                if candidate.is_refreshed(tensors.get(key, {})):
                    candidate.deferred_moves.clear()
                for parameter, tensor in tensors.get(key, {}).items():
                    if (move := candidate.deferred_moves.pop(parameter, None)) is not None:
                        write_values(tensor, read_values(tensor) + move)
                self._copy_keys.add(key)
                del self._candidates[key]
            candidate.sample = sample
            candidate.deferred_moves.clear()

    def has_copies(self) -> bool:
        return bool(self._list_keys())

    def _list_keys(self) -> set[str]:
        return self._copy_keys | self._candidates.keys()

    def reset_entries(self, optimizer: Optimizer, parameters: Collection[torch.Tensor]) -> None:
        """Return the state for `parameters` to what the constructor of `optimizer` created."""
        state = _get_own_state(optimizer)
        for parameter in [each for each in parameters if each in state]:
            entries = state[parameter]
            if isinstance(optimizer, torch.optim.Adagrad) and entries:
                entries["step"].zero_()
                entries["sum"].fill_(optimizer.defaults["initial_accumulator_value"])
            elif initial_entries := self._initial_entries.get(parameter):
                state[parameter] = {key: entries[key] for key in initial_entries if key in entries}
                for key, value in state[parameter].items():
                    if not isinstance(value, torch.Tensor):
                        state[parameter][key] = initial_entries[key]
                    elif key in self._copy_keys and value.shape == parameter.shape:
                        write_values(value, read_values(parameter))
                    elif initial_entries[key] is not None:
                        write_values(value, np.array(initial_entries[key]))
            else:
                del state[parameter]

    def _read_initial_entries(
        self, optimizer: Optimizer, parameters: Collection[torch.Tensor]
    ) -> dict[torch.Tensor, dict[str, Any]]:
        """Return the entries that the constructor created, or none if a step or a checkpoint has changed any.

        A floating-point tensor stands as the value that fills it, and a copy or any other tensor as None.
        """
        state, initial_entries = _get_own_state(optimizer), dict[torch.Tensor, dict[str, Any]]()
        if type(optimizer).__module__.startswith("torch.optim."):
            return {}
        for parameter in [each for each in parameters if each in state and isinstance(state[each], dict)]:
            entries = initial_entries[parameter] = dict(state[parameter])
            for key, value in entries.items():
                if isinstance(value, torch.Tensor):
                    entries[key] = None
                    if key not in self._list_keys() and value.numel() and not describe_unsupported(value):
                        values = read_values(value)
                        entries[key] = float(values.flat[0])
                        if (values != entries[key]).any():
                            return {}
                elif not isinstance(value, int | float | str | None):
                    return {}
                if entries[key] and (key == "step" or is_moment(str(key))):
                    return {}
        return initial_entries


def list_parameters(optimizer: Optimizer) -> list[torch.Tensor]:
    return [parameter for group in getattr(optimizer, "param_groups", ()) for parameter in group.get("params", ())]


def list_mode_flags(optimizer: Optimizer) -> list[bool]:
    """Return the booleans of `optimizer` and its groups, such as the `train_mode` of a schedule-free one."""
    containers = [vars(optimizer), *getattr(optimizer, "param_groups", ())]
    return [value for each in containers for value in each.values() if isinstance(value, bool)]


def compute_copy_digest(optimizer: Optimizer, key: str, parameter: torch.Tensor, tensor: torch.Tensor) -> str:
    """Return a digest of the copy `tensor`. That of an origin includes the accumulated steps."""
    entries = _get_own_state(optimizer).get(parameter)
    return compute_digest([tensor, *entries.values()] if is_origin_key(key) and isinstance(entries, dict) else tensor)


def create_offset_reader(optimizer: Optimizer, key: str, parameter: torch.Tensor) -> Callable[[], Array] | None:
    """For the origin of MADGRAD, COCOB, KT or TRAC, return a function for its offset from the weights.

    With that offset, a step with a zero gradient does not change `parameter`.
    """
    if key == "trac":
        # TRAC has no sum of steps. It rescales the offset itself.
        return lambda: np.zeros_like(read_values(parameter))
    if key != "x0":
        return None
    attributes, entries = vars(optimizer), _get_own_state(optimizer).get(parameter)
    if attributes.keys() >= {"_wealth", "_iter"} and (sums := collect_state(optimizer, {parameter}).get("theta")):
        # `parameterfree.KT` keeps its state in its groups.
        return lambda: np.asarray(-read_values(sums[parameter]) * attributes["_wealth"] / max(1, attributes["_iter"]))
    if not isinstance(entries, dict):
        return None
    if entries.keys() >= {"s", "grad_sum_sq"}:
        groups = (group for group in optimizer.param_groups if any(each is parameter for each in group["params"]))
        return partial(_compute_madgrad_offset, entries, float(next(groups, {}).get("eps", 0)))
    if entries.keys() >= set(_COCOB_KEYS) and "_alpha" in attributes:
        return partial(_compute_cocob_offset, entries, float(attributes["_alpha"]))
    return None


def _compute_madgrad_offset(entries: dict[str, torch.Tensor], epsilon: float) -> Array:
    denominator = np.cbrt(read_values(entries["grad_sum_sq"])) + epsilon
    return np.asarray(read_values(entries["s"]) / np.where(denominator, denominator, np.inf))


def _compute_cocob_offset(entries: dict[str, torch.Tensor], alpha: float) -> Array:
    negative_sum, magnitude_sum, max_magnitude, reward = (read_values(entries[key]) for key in _COCOB_KEYS)
    denominator = np.maximum(magnitude_sum + max_magnitude, alpha * max_magnitude) * max_magnitude
    return np.asarray(-(reward + max_magnitude) * negative_sum / np.where(denominator, denominator, np.inf))


def collect_state(
    optimizer: Optimizer, parameters: Collection[torch.Tensor]
) -> dict[str, dict[torch.Tensor, torch.Tensor]]:
    """Return, by key and then by parameter, the tensors of `optimizer` that have the shape of one of `parameters`."""
    tensors: defaultdict[str, dict[torch.Tensor, torch.Tensor]] = defaultdict(dict)
    for key, parameter, value in _iterate_state(optimizer):
        is_state = parameter in parameters and isinstance(value, torch.Tensor) and value not in parameters
        is_supported = is_state and not (describe_unsupported(value) or describe_unsupported(parameter))
        if is_supported and value.shape == parameter.shape and key not in _BUILT_IN_KEYS:
            tensors[str(key)][parameter] = value
    return dict(tensors)


def _get_own_state(optimizer: Optimizer) -> dict[Any, Any]:
    """A wrapper, such as that of Accelerate, has none."""
    state = vars(optimizer).get("state")
    return state if isinstance(state, dict) else {}


def _sample_tensors(tensors: dict[torch.Tensor, torch.Tensor]) -> list[bytes]:
    return [read_sample(each, _SAMPLE_INDEXES).tobytes() for each in tensors.values()]


def _iterate_state(optimizer: Optimizer) -> Iterator[tuple[object, torch.Tensor, Any]]:
    """Yield the key, parameter and value of each entry in a dict by parameter, or in a list in their order."""
    groups = getattr(optimizer, "param_groups", ())
    owners = [(vars(optimizer), list_parameters(optimizer)), *((group, group.get("params", ())) for group in groups)]
    nested_state = {key: each for key, each in _get_own_state(optimizer).items() if isinstance(key, str)}
    owners.append((nested_state, list_parameters(optimizer)))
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
                    # The package `trac-optimizer` has its origin under this name.
                    yield "trac" if (attribute, key) == ("_trac", "ref") else key, parameter, value


def _flatten_lists(value: object) -> list[object]:
    return [item for each in value for item in _flatten_lists(each)] if isinstance(value, list | tuple) else [value]
