"""The adapter for a JAX pytree. Its leaves are immutable, so a write replaces them in a copy of the user's tree."""

from collections import Counter
from typing import Any

import jax
import numpy as np

from pushsum.base.arrays import Array
from pushsum.errors import InvalidInputError
from pushsum.training.adapters import (
    ModelAdapter,
    clip_values,
    create_unsupported_error,
    sample_values,
    widen_values,
)
from pushsum.training.jax_roles import infer_leaf_roles
from pushsum.training.roles import TensorRole, create_initial_state
from pushsum.training.selection import TensorSelection, format_names

_FLOAT_DTYPE_NAMES = ("float16", "bfloat16", "float32", "float64")


class JaxAdapter(ModelAdapter):
    """A leaf's name is its key path, joined with dots. Leaves are never tied, even if they are one object."""

    def __init__(self, tree: Any, selection: TensorSelection) -> None:
        self._selection = selection
        self._leaves: dict[str, Any] = {}
        self._structure: Any = jax.tree_util.tree_structure(None)
        self._structural_roles: dict[str, TensorRole] = {}
        self.set_tree(tree)
        selection.check_patterns(self._leaves)
        self._initial_state = {
            name: create_initial_state(name, np.array(leaf))
            for name, leaf in self._leaves.items()
            if self._structural_roles[name] is TensorRole.OPTIMIZER_STATE and _is_numeric_array(leaf)
        }

    def get_tree(self) -> Any:
        self.has_unread_write = False
        return jax.tree_util.tree_unflatten(self._structure, self._leaves.values())

    def set_tree(self, tree: Any) -> None:
        leaves, structure = jax.tree_util.tree_flatten(tree)
        if any(isinstance(leaf, jax.core.Tracer) for leaf in leaves):
            raise InvalidInputError("params contains a tracer; use the trainer outside of jax.jit and jax.grad")
        if structure != self._structure:
            self._structural_roles = infer_leaf_roles(tree, _list_leaf_names(tree))
        self._leaves = dict(zip(self._structural_roles, leaves, strict=True))
        self._structure = structure
        # Whether a leaf has been written since the last `get_tree`.
        self.has_unread_write = False

    def get_roles(self) -> dict[str, TensorRole]:
        return {name: self._get_role(name) for name in self._leaves}

    def get_storage_key(self, name: str) -> object:
        return name

    def get_shape(self, name: str) -> tuple[int, ...]:
        return tuple(np.shape(self._leaves[name]))

    def read_tensor(self, name: str) -> Array:
        # A copy, because JAX cannot donate a buffer that NumPy references.
        return widen_values(np.array(self._get_leaf(name)))

    def sample_tensor(self, name: str, indexes: Array) -> Array:
        leaf = self._get_leaf(name) if name in self._leaves else ()
        if isinstance(leaf, jax.Array) and leaf.size:
            # Indexing in JAX would run in the application's mesh and under its transfer guard.
            return sample_values(np.asarray(leaf.addressable_data(0)), indexes)
        return sample_values(np.array(leaf), indexes)

    def write_tensor(self, name: str, values: Array) -> None:
        self._leaves[name] = self._create_leaf(name, values)
        self.has_unread_write = True

    def finish_replacement(self) -> None:
        # The application may reverse a swap by assigning a tree that it has read before.
        has_unread_write = self.has_unread_write
        super().finish_replacement()
        self.has_unread_write = has_unread_write

    def has_same_parameters(self, tree: Any) -> bool:
        leaves, structure = jax.tree_util.tree_flatten(tree)
        return structure == self._structure and all(
            leaf is self._leaves[name] or role is not TensorRole.PARAMETER
            for leaf, (name, role) in zip(leaves, self._structural_roles.items(), strict=True)
        )

    def has_deleted_leaf(self) -> bool:
        return any(isinstance(leaf, jax.Array) and leaf.is_deleted() for leaf in self._leaves.values())

    def reset_optimizer_state(self) -> None:
        for name in self._initial_state.keys() & self._leaves.keys():
            self.write_tensor(name, self._initial_state[name])

    def create_tree(self, tensors: dict[str, Array]) -> Any:
        """Return a tree like the current one, with the values of `tensors` in the leaves that they name."""
        leaves = self._leaves | {name: self._create_leaf(name, values) for name, values in tensors.items()}
        return jax.tree_util.tree_unflatten(self._structure, leaves.values())

    def copy_tree(self, tensors: dict[str, Array]) -> Any:
        """Return `create_tree(tensors)` with copies of the other arrays, which a training step may donate."""
        leaves = jax.tree_util.tree_leaves(self.create_tree(tensors))
        copies = [
            leaf.copy() if name not in tensors and isinstance(leaf, jax.Array | np.ndarray) else leaf
            for name, leaf in zip(self._leaves, leaves, strict=True)
        ]
        return jax.tree_util.tree_unflatten(self._structure, copies)

    def _get_leaf(self, name: str) -> Any:
        leaf = self._leaves[name]
        if isinstance(leaf, jax.Array) and leaf.is_deleted():
            raise InvalidInputError(f"tensor {name!r} was donated or deleted; assign its replacement to params")
        return leaf

    def _create_leaf(self, name: str, values: Array) -> Any:
        leaf = self._leaves[name]
        # A copy, because `device_put` may alias its argument.
        array = np.array(clip_values(values, leaf.dtype), leaf.dtype)
        if not isinstance(leaf, jax.Array):
            return array
        return jax.device_put(array, leaf.sharding if leaf.committed else None)

    def _get_role(self, name: str) -> TensorRole:
        leaf = self._leaves[name]
        if self._selection.is_excluded(name) or not isinstance(leaf, jax.Array | np.ndarray | np.generic):
            return TensorRole.LOCAL
        if not jax.numpy.issubdtype(leaf.dtype, np.inexact):
            return TensorRole.LOCAL
        if leaf.dtype.name not in _FLOAT_DTYPE_NAMES:
            raise create_unsupported_error(name, f"it has the unsupported dtype {leaf.dtype}")
        if isinstance(leaf, jax.Array) and not leaf.is_fully_addressable:
            raise create_unsupported_error(name, "it is sharded over several processes")
        return self._structural_roles[name]


def _is_numeric_array(leaf: object) -> bool:
    return isinstance(leaf, jax.Array | np.ndarray | np.generic) and jax.numpy.issubdtype(leaf.dtype, np.number)


def _list_leaf_names(tree: Any) -> list[str]:
    paths = [path for path, _ in jax.tree_util.tree_leaves_with_path(tree)]
    names = [jax.tree_util.keystr(path, simple=True, separator=".") or "params" for path in paths]
    if repeated_names := [name for name, count in Counter(names).items() if count > 1]:
        raise InvalidInputError(f"several leaves have the same dot-separated key path: {format_names(repeated_names)}")
    return names
