"""The JAX front end. It needs the `jax` extra."""

from typing import Any

import jax

from pushsum.errors import InvalidInputError
from pushsum.training.jax_adapter import JaxAdapter
from pushsum.training.selection import TensorSelection
from pushsum.training.trainer import BaseTrainer


class JaxTrainer(BaseTrainer[Any]):
    """Trains a pytree with the swarm. In each step, read `params`, assign the updated tree to it, and call `step()`."""

    _adapter: JaxAdapter
    _has_assigned_params = False
    # The tree after the last `step`, until the next `synchronize`.
    _stepped_tree: Any = None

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
        self._adapter.set_tree(tree)
        self._has_assigned_params = True

    def step(self) -> None:
        """Call after each assignment to `params`."""
        if not self._has_assigned_params:
            raise InvalidInputError("assign the updated pytree to trainer.params before each step()")
        self._has_assigned_params = False
        super().step()
        self._stepped_tree = self._adapter.create_tree({})

    def get_mixed_params(self) -> Any:
        """Return `mixed_estimate` as a pytree like `params`, which supplies the leaves that are not averaged."""
        return self._adapter.create_tree(self._local_model.select_valid_values(self.mixed_estimate.tensors))

    def _detect_replacement(self, *, is_step: bool) -> None:
        """In a loop that calls `step`, an assignment without one is a replacement, unless its input was donated."""
        stepped_tree, self._stepped_tree = self._stepped_tree, None
        if is_step or stepped_tree is None or not self._has_assigned_params:
            return
        if not any(isinstance(leaf, jax.Array) and leaf.is_deleted() for leaf in jax.tree.leaves(stepped_tree)):
            assigned_tree = self._adapter.get_tree()
            self._adapter.set_tree(stepped_tree)
            with self.replace_weights():
                self._adapter.set_tree(assigned_tree)
