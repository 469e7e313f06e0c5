"""Keeps the optimizers of a PyTorch module consistent with the writes of the trainer and with replacements.

A copy of the weights moves together with the write, and only if nothing else has changed it since the write began.
By the time of its next step, an optimizer may have refreshed the copy, swapped it, or perturbed the weights.

A module has no reference to its optimizers. They are found by PyTorch's global step hook, which is registered while any
trainer is open, and among the garbage collector's objects.
"""

import weakref
from collections import defaultdict, deque
from collections.abc import Callable, Collection
from dataclasses import dataclass

import numpy as np
import torch
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle

from pushsum.base.arrays import Array
from pushsum.training.instances import find_instances
from pushsum.training.torch_optimizer_state import (
    OptimizerState,
    collect_state,
    compute_copy_digest,
    create_offset_reader,
    list_mode_flags,
    list_parameters,
)
from pushsum.training.torch_tensors import compute_digest, read_values, write_values
from pushsum.training.weight_copies import check_state_keys, is_origin_key, move_weight_copy

# Unlike `find_instances`, it also has those that `gc.freeze()` has hidden.
_stepped_optimizers: weakref.WeakSet[Optimizer] = weakref.WeakSet()
_MAX_SNAPSHOT_COUNT = 64


@dataclass(slots=True)
class _WeightCopy:
    key: str
    parameter: torch.Tensor
    tensor: torch.Tensor
    # While `tensor` has `digest`, it belongs to these values of `parameter`.
    weights: Array
    digest: str
    # Whether it drops its offset from the weights.
    is_reset: bool
    # That of `OptimizerState.get_deferred_moves`.
    deferred_moves: dict[torch.Tensor, Array] | None
    # The first `weights`, and the digests of the other values of `parameter` that `tensor` belonged to at that time.
    first_weights: Array
    equivalent_digests: Collection[str]
    # That of `create_offset_reader`.
    read_rest_offset: Callable[[], Array] | None
    # The optimizer, and its `list_mode_flags` when `parameter` had `weights`, unless a block has changed them.
    optimizer: weakref.ref[Optimizer]
    mode_flags: list[bool] | None
    # Whether a load has returned `parameter` and `tensor` to values that they have had together.
    is_restored: bool = False
    # Whether a load has returned only `parameter` to a snapshot, so that the offset is from the steps since then.
    is_outdated: bool = False

    def is_current(self) -> bool:
        return not self.is_reset and np.array_equal(read_values(self.parameter), self.weights) and self.is_unchanged()

    def is_unchanged(self) -> bool:
        return compute_digest(self.tensor) == self.digest

    def follow_parameter(self) -> None:
        weights = np.array(read_values(self.parameter))
        has_moved = self.is_reset or not np.array_equal(weights, self.weights)
        if has_moved and weights.shape == self.weights.shape and self.is_unchanged():
            values, moves = read_values(self.tensor), self.deferred_moves
            old_values = values + moves.get(self.parameter, 0) if moves else values
            target = weights
            if self.equivalent_digests and compute_digest(self.parameter) in self.equivalent_digests:
                target, self.first_weights = self.first_weights, weights
                self.is_reset, self.is_restored = False, True
            if self.is_reset and self.read_rest_offset:
                new_values = np.asarray(weights + self.read_rest_offset())
            else:
                new_values = move_weight_copy(self.key, old_values, self.weights, target, is_new=self.is_reset)
            if moves is None:
                write_values(self.tensor, new_values)
            else:
                moves[self.parameter] = new_values - values
            if self.is_reset:
                self.equivalent_digests = ()
            self.weights, self.is_reset, self.digest = weights, False, compute_digest(self.tensor)
            self.mode_flags = self._read_mode_flags()

    def follow_replacement(self, snapshot_digests: Collection[str]) -> None:
        if self.is_reset and is_origin_key(self.key):
            # An origin that was loaded just before the weights is from the same checkpoint.
            self.weights = self.first_weights = np.array(read_values(self.parameter))
        self.is_restored = False
        self.follow_parameter()
        self.is_outdated = not self.is_restored and compute_digest(self.parameter) in snapshot_digests

    def accept_mode_change(self) -> None:
        """Ignore the change of `parameter` if its optimizer has made it, as in a schedule-free `train()`."""
        if self.mode_flags not in (None, self._read_mode_flags()):
            self.weights, self.equivalent_digests = np.array(read_values(self.parameter)), ()

    def request_reset(self) -> None:
        self.is_reset, self.equivalent_digests = True, ()

    def _read_mode_flags(self) -> list[bool] | None:
        return self.mode_flags if (optimizer := self.optimizer()) is None else list_mode_flags(optimizer)


class ModuleOptimizers:
    def __init__(self, module: torch.nn.Module) -> None:
        self._module = module
        self._parameters: set[torch.Tensor] = set(module.parameters())
        self.parameter_ids = set(map(id, self._parameters))
        # Those that the trainer writes. The others' optimizers need no help.
        self.shared_parameters: set[torch.Tensor] = set()
        self._states: weakref.WeakKeyDictionary[Optimizer, OptimizerState] = weakref.WeakKeyDictionary()
        # By the tensor's `id`, since a wrapper may share its optimizer's state. From a replacement until the next step,
        # since the application may reverse it without a report. Otherwise only during a load.
        self._copies: dict[int, _WeightCopy] = {}
        self._has_replacement = False
        # By key and parameter, the digests of the copy and of the parameter at each possible snapshot.
        self._snapshots: defaultdict[tuple[str, torch.Tensor], deque[tuple[str, str]]] = defaultdict(
            lambda: deque(maxlen=_MAX_SNAPSHOT_COUNT)
        )
        self._export_hook: Callable[[Optimizer], None] | None = None
        self._export_handles: weakref.WeakKeyDictionary[Optimizer, RemovableHandle] = weakref.WeakKeyDictionary()
        self._last_optimizer_id = 0
        # `step_count`, `list_mode_flags` and whether a parameter had a gradient, when the last replacement began.
        self._replacement_step_count = 0
        self._mode_flags: list[list[bool]] = []
        self._had_gradient = False
        # Whether there may be an optimizer that is not in `_states`, and one whose first step is not yet reported.
        self._needs_search = self._has_new_optimizer = True
        self._has_reported_step = False
        # Whether a step has begun since `_check_candidates`.
        self._is_stepping = False
        self.step_count = 0

    def prepare_load(self, *, is_reset: bool) -> None:
        """Call before the parameters are changed other than by training."""
        self._parameters = set(self._module.parameters())
        self.parameter_ids = set(map(id, self._parameters))
        self._check_candidates(has_stepped=self._is_stepping)
        found = self._find_optimizers() if self._needs_search else ()
        self._needs_search = not self._has_reported_step
        if not self._has_replacement:
            self._copies = {}
        for optimizer in {*found, *self._states}:
            self._record_copies(optimizer, is_new=self._add_optimizer(optimizer))
        for copy in self._copies.values() if is_reset else ():
            copy.request_reset()
        self._last_optimizer_id = 0

    def record_snapshot(self) -> None:
        """Record that each copy belongs to the current weights, so that a return to both leaves it alone."""
        for optimizer, state in self._states.items():
            is_current = state.has_copies() and state.state_object is vars(optimizer).get("state")
            for key, parameter, tensor in state.list_copies(optimizer, self._parameters) if is_current else ():
                copy, moves = self._copies.get(id(tensor)), state.get_deferred_moves(key) or {}
                is_pending = (copy and not copy.is_current()) or np.any(moves.get(parameter, 0))
                copy_digest = "" if is_pending else compute_copy_digest(optimizer, key, parameter, tensor)
                digests = copy_digest, compute_digest(parameter)
                if digests not in self._snapshots[key, parameter]:
                    self._snapshots[key, parameter].append(digests)

    def discard_offsets(self, parameters: Collection[torch.Tensor]) -> None:
        """Call if a replacement has taken back steps of `parameters`. A copy's offset would repeat or reverse them."""
        for copy in self._copies.values():
            if copy.parameter in parameters and not copy.is_restored:
                copy.request_reset()

    def keep_offsets(self) -> None:
        """Call after a replacement that takes back no step, even if it has restored a snapshot."""
        for copy in self._copies.values():
            copy.is_outdated = False

    def has_pending_copies(self) -> bool:
        return bool(self._copies)

    def set_export_hook(self, hook: Callable[[Optimizer], None] | None) -> None:
        """Replace the hook that runs before the `state_dict` of each current and later optimizer."""
        self._export_hook = hook
        for handle in self._export_handles.values():
            handle.remove()
        for optimizer in self._states:
            self._register_export_hook(optimizer)

    def finish_load(self) -> None:
        self._move_copies()
        if not self._has_replacement:
            self._copies = {}

    def prepare_replacement(self) -> None:
        self.prepare_load(is_reset=False)
        self._has_replacement, self._had_gradient = True, self._has_gradient()
        self._replacement_step_count, self._mode_flags = self.step_count, list(map(list_mode_flags, self._states))

    def finish_replacement(self) -> None:
        has_same_modes = self._mode_flags == list(map(list_mode_flags, self._states))
        for copy in self._copies.values():
            if not has_same_modes:
                # An optimizer has made the change, as in a schedule-free `eval()`, and needs its state to reverse it.
                copy.mode_flags = None
            elif not np.array_equal(read_values(copy.parameter), copy.weights):
                copy.follow_replacement([each for _, each in self._snapshots[copy.key, copy.parameter]])

    def is_optimizer(self, optimizer: Optimizer) -> bool:
        return not self._parameters.isdisjoint(list_parameters(optimizer))

    def is_active(self) -> bool:
        """Return whether a step may have followed the last replacement: the loop may also apply gradients itself."""
        if self.step_count > self._replacement_step_count:
            return True
        is_gradient_unused = not self._had_gradient or (not self.step_count and bool(self._find_optimizers()))
        return self._has_gradient() and is_gradient_unused

    def prepare_step(self, optimizer: Optimizer, is_fresh_copy: Callable[[torch.Tensor, torch.Tensor], bool]) -> None:
        """Set the copies in new state, which may be from a checkpoint, to the weights.

        `is_fresh_copy(parameter, tensor)` returns whether `tensor` has the values of `parameter` when this step began.
        """
        _stepped_optimizers.add(optimizer)
        self._check_candidates(has_stepped=self._is_stepping)
        self._is_stepping = True
        # A wrapper such as Lookahead has state, but may never run the hook.
        self._needs_search |= optimizer not in self._states
        found = {optimizer, *self._states} if self.step_count else {optimizer, *self._find_optimizers()}
        self._has_new_optimizer |= not self.step_count
        self.step_count += 1
        for each in filter(self._add_optimizer, found):
            self._record_copies(each, is_new=True)
        for copy in self._copies.values():
            copy.accept_mode_change()
            if copy.is_outdated and copy.is_current():
                copy.request_reset()
            copy.is_reset = copy.is_reset and not is_fresh_copy(copy.parameter, copy.tensor)
        self._has_replacement = False
        self.finish_load()
        if self._last_optimizer_id != id(optimizer):
            self._last_optimizer_id = id(optimizer)
            self.record_snapshot()

    def record_step(self) -> None:
        """Call when the application reports a step."""
        self._check_candidates(has_stepped=self._is_stepping or not self.step_count)
        self._has_reported_step = True
        if not self.step_count:
            # No hook has separated the replacement from the training that followed it.
            self._copies, self._has_replacement = {}, False
        if self._has_new_optimizer:
            # A copy that the first step has created is still near the weights.
            for optimizer, state in self._states.items():
                state.list_copies(optimizer, self._parameters)
            self._has_new_optimizer = False

    def check_state(self) -> None:
        for optimizer in self._states:
            check_state_keys(collect_state(optimizer, self.shared_parameters), type(optimizer).__name__)

    def reset_state(self) -> None:
        """Reset the state that any optimizer in this process holds for a parameter of the module."""
        for optimizer in self._find_optimizers():
            self._add_optimizer(optimizer)
            self._states[optimizer].reset_entries(optimizer, self._parameters)

    def _check_candidates(self, *, has_stepped: bool) -> None:
        for optimizer, state in self._states.items():
            state.check_candidates(optimizer, self._parameters, has_stepped=has_stepped)
        self._is_stepping = False

    def _has_gradient(self) -> bool:
        return any(each.grad is not None for each in self._parameters)

    def _find_optimizers(self) -> set[Optimizer]:
        return set(filter(self.is_optimizer, {*_stepped_optimizers, *find_instances(Optimizer)}))

    def _add_optimizer(self, optimizer: Optimizer) -> bool:
        """Return whether `optimizer` is new, or has loaded a checkpoint."""
        state_object = vars(optimizer).get("state")
        if optimizer not in self._states:
            self._states[optimizer] = OptimizerState(optimizer, self._parameters)
            self._register_export_hook(optimizer)
        elif self._states[optimizer].state_object is state_object:
            return False
        self._states[optimizer].state_object, self._has_new_optimizer = state_object, True
        return True

    def _register_export_hook(self, optimizer: Optimizer) -> None:
        # A wrapper may not have called the base constructor.
        if self._export_hook and "_optimizer_state_dict_pre_hooks" in vars(optimizer):
            self._export_handles[optimizer] = Optimizer.register_state_dict_pre_hook(optimizer, self._export_hook)

    def _record_copies(self, optimizer: Optimizer, *, is_new: bool) -> None:
        """If the state `is_new`, each copy is reset unless a snapshot shows that it belongs to the weights."""
        state = self._states[optimizer]
        previous_copies = {
            (each.key, id(each.parameter), each.digest): each
            for each in self._copies.values()
            if is_new and each.is_current()
        }
        for key, parameter, tensor in state.list_copies(optimizer, self._parameters):
            if parameter not in self.shared_parameters:
                continue
            if (copy := self._copies.get(id(tensor))) and copy.is_unchanged():
                continue
            weights, digest = np.array(read_values(parameter)), compute_digest(tensor)
            copy_digest, moves = compute_copy_digest(optimizer, key, parameter, tensor), state.get_deferred_moves(key)
            snapshots = () if moves and np.any(moves.get(parameter, 0)) else self._snapshots[key, parameter]
            digests = {each for recorded_digest, each in snapshots if recorded_digest == copy_digest}
            parameter_digest = compute_digest(parameter)
            is_reset = is_new and parameter_digest not in digests
            copy = _WeightCopy(
                key,
                parameter,
                tensor,
                weights,
                digest,
                is_reset,
                moves,
                weights,
                digests if is_reset else digests | {parameter_digest},
                create_offset_reader(optimizer, key, parameter),
                weakref.ref(optimizer),
                list_mode_flags(optimizer),
            )
            if not is_reset and (previous := previous_copies.get((key, id(parameter), digest))):
                # The state was saved and loaded within a swap, whose reversal still restores it.
                copy.first_weights, copy.equivalent_digests = previous.first_weights, previous.equivalent_digests
            self._copies[id(tensor)] = copy

    def _move_copies(self) -> None:
        for copy in self._copies.values():
            copy.follow_parameter()
