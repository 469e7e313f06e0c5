"""The JAX front end. It needs the `jax` extra."""

import contextlib
from collections.abc import Iterator
from typing import Any

import jax

from pushsum.base.arrays import Tensors
from pushsum.errors import InvalidInputError
from pushsum.training.jax_adapter import JaxAdapter
from pushsum.training.jax_optimizers import ExternalStateCheck
from pushsum.training.selection import TensorSelection
from pushsum.training.trainer import BaseTrainer


class JaxTrainer(BaseTrainer[Any]):
    """Trains a pytree with the swarm. In each step, read `params`, assign the updated tree to it, and call `step()`."""

    _adapter: JaxAdapter
    _has_assigned_params = _has_trained = False
    # The tree before the first assignment since the last `step`, `synchronize` or `replace_weights` block.
    _previous_tree: Any = None
    # The progress before that assignment, once a block has followed it.
    _previous_progress: Tensors | None = None

    @staticmethod
    def create_adapter(model: Any, selection: TensorSelection) -> JaxAdapter:
        return JaxAdapter(model, selection)

    @property
    def params(self) -> Any:
        """The pytree in training. The constructor, `step` and `synchronize` replace its leaves."""
        return self._adapter.get_tree()

    @params.setter
    def params(self, tree: Any) -> None:
        if self._adapter.has_unread_write:
            raise InvalidInputError(
                "params has changed since it was last read, and this assignment would undo the swarm's progress; "
                "start each training step from trainer.params"
            )
        previous_tree = self._adapter.create_tree({})
        # Optimizer state that is assigned alone before any training is from a checkpoint.
        is_restore = not (self._has_trained or self._adapter.has_deleted_leaf()) and self._adapter.has_same_parameters(
            tree
        )
        if is_restore and not self._replacements.is_replacing:
            self._adapter.prepare_replacement()
            self._adapter.set_tree(tree)
            self._adapter.finish_replacement()
        else:
            self._adapter.set_tree(tree)
            self._has_trained |= not self._replacements.is_replacing
        if self._previous_tree is None and self.step_count and not self._replacements.is_replacing:
            self._previous_tree = previous_tree
        self._has_assigned_params = True

    def step(self) -> None:
        """Call after each assignment to `params`."""
        if not self._has_assigned_params:
            raise InvalidInputError("assign the updated pytree to trainer.params before each step()")
        self._check_optimizer_state()
        self._has_assigned_params = False
        super().step()

    def get_mixed_params(self) -> Any:
        """Return `mixed_estimate` as a pytree like `params`, which supplies the leaves that are not averaged."""
        return self._adapter.copy_tree(self._local_model.select_valid_values(self.mixed_estimate.tensors))

    @contextlib.contextmanager
    def replace_weights(self, *, updates_statistics: bool = False) -> Iterator[None]:
        # Only the next `step` or `synchronize` shows whether the assignments before the block were training.
        with self._undo_assignments() as is_undone:
            if is_undone and self._previous_progress is None:
                self._previous_progress = self._replacements.compute_trained_progress()
        with super().replace_weights(updates_statistics=updates_statistics):
            yield

    def _watch_model(self) -> None:
        shapes = set(map(self._adapter.get_shape, self._local_model.parameter_names))
        self._external_state_check = ExternalStateCheck(self._adapter.create_tree({}), shapes)

    def _check_optimizer_state(self) -> None:
        if self._has_assigned_params and self._external_state_check.detect_external_state():
            self._previous_tree = self._previous_progress = None
            self._replacements.discard_steps()
            raise InvalidInputError(
                "a schedule-free, MADGRAD, Mechanic, COCOB or SAM optimizer keeps its own copy of the weights outside "
                "params, which would undo other peers' updates, "
                "so its steps are not submitted; join with the pair (params, opt_state)"
            )

    def _detect_replacement(self, *, is_step: bool) -> None:
        """In a loop that calls `step`, an assignment without one is a replacement, unless its input was donated."""
        self._check_optimizer_state()
        progress, self._previous_progress = self._previous_progress, None
        if is_step or progress:
            self._previous_tree = None
        if progress and not is_step:
            self._replacements.replace_since(progress)
        with self._undo_assignments() as is_undone:
            if is_undone:
                self._replacements.begin_replacement()
        if is_undone:
            self._replacements.end_replacement()

    @contextlib.contextmanager
    def _undo_assignments(self) -> Iterator[bool]:
        """Put `_previous_tree` back during the block, and forget it. Yield False if it is unset or donated."""
        previous_tree, self._previous_tree = self._previous_tree, None
        leaves = jax.tree.leaves(previous_tree)
        if not leaves or any(isinstance(leaf, jax.Array) and leaf.is_deleted() for leaf in leaves):
            yield False
            return
        assigned_tree = self._adapter.get_tree()
        try:
            self._adapter.set_tree(previous_tree)
            yield True
        finally:
            self._adapter.set_tree(assigned_tree)
