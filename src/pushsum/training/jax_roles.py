"""The roles of a pytree's leaves. Node types are compared by name, so that no JAX library has to be imported."""

from collections.abc import Iterator
from typing import Any

import jax

from pushsum.training.roles import TensorRole, get_statistic_role, infer_roles

# By package and class name. The first class of a node's method resolution order that is listed applies.
_NODE_ROLES = {
    ("flax", "Param"): TensorRole.PARAMETER,
    ("flax", "OptState"): TensorRole.OPTIMIZER_STATE,
    ("flax", "DynamicScale"): TensorRole.OPTIMIZER_STATE,
    ("flax", "Variable"): TensorRole.STATISTIC,
    ("equinox", "State"): TensorRole.STATISTIC,
    ("equinox", "StateIndex"): TensorRole.STATISTIC,
    ("jmp", "DynamicLossScale"): TensorRole.OPTIMIZER_STATE,
    ("optax", "LookaheadParams"): TensorRole.PARAMETER,
}


def infer_leaf_roles(tree: Any, names: list[str]) -> dict[str, TensorRole]:
    """Return the role of each leaf of `tree` by its name in `names`. A node's type overrides a leaf's key path."""
    roles = infer_roles(names)
    for name, role in zip(names, _iterate_roles(tree, None), strict=True):
        if role:
            roles[name] = get_statistic_role(name) if role is TensorRole.STATISTIC else role
    return roles


def _iterate_roles(node: Any, parent_role: TensorRole | None) -> Iterator[TensorRole | None]:
    """Yield, for each leaf of `node`, the role of its outermost ancestor whose type has one."""
    # Flax before 0.11 stores a variable's class in `VariableState.type`.
    node_type = node.type if type(node).__name__ == "VariableState" else type(node)
    types = [(base.__module__.partition(".")[0], base.__name__) for base in node_type.__mro__]
    default_role = TensorRole.OPTIMIZER_STATE if types[0][0] == "optax" else None
    role = parent_role or next((_NODE_ROLES[each] for each in types if each in _NODE_ROLES), default_role)
    children = jax.tree_util.tree_leaves(node, is_leaf=lambda each: each is not node)
    if children and children[0] is node:
        yield role
    elif types[0] == ("jax", "OptimizerState"):
        # jax.example_libraries.optimizers stores each parameter before its state.
        for leaves in node.packed_state:
            yield from [TensorRole.PARAMETER] + [TensorRole.OPTIMIZER_STATE] * (len(leaves) - 1)
    else:
        for child in children:
            yield from _iterate_roles(child, role)
