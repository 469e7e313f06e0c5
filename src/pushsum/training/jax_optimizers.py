"""Finds Optax state that has a copy of the weights, but is outside the pytree, where the trainer cannot move it."""

import math
import sys
from typing import Any

import jax
import numpy as np

from pushsum.training.instances import find_instances

# By class of `optax.contrib`: the field with the copy, and a counter with the value that it exceeds after a step.
_STATE_FIELDS = {
    "ScheduleFreeState": ("z", "step_count", 1),
    "MadgradState": ("x0", "count", 0),
    "MechanicState": ("x0", "count", 0),
    "COCOBState": ("init_particles", "subgradients", 0),
    # Its copy is in use only between an adversarial step and the next true one.
    "SAMState": ("cache", "steps_since_sync", 0),
}


class ExternalStateCheck:
    """`shapes` has the shape of each parameter of `tree`."""

    def __init__(self, tree: Any, shapes: set[tuple[int, ...]]) -> None:
        self._shapes = shapes
        has_state = any(map(_has_weight_copy, jax.tree.leaves(tree, is_leaf=_has_weight_copy)))
        # The step counters that existed at the join, which may be another model's. None once the check has passed.
        self._known_counters = None if has_state else self._find_step_counters()

    def detect_external_state(self) -> bool:
        """Return whether an optimizer with a copy outside the tree has stepped. Call it after training."""
        if self._known_counters is not None:
            known_ids = {id(counter) for counter, _ in self._known_counters}
            for counter, initial_value in self._find_step_counters():
                if id(counter) not in known_ids and np.any(np.array(counter) > initial_value):
                    return True
        self._known_counters = None
        return False

    def _find_step_counters(self) -> list[tuple[jax.Array, int]]:
        """Return each counter of a state that may be the model's, with its initial value."""
        contrib = sys.modules.get("optax.contrib")
        classes = [getattr(contrib, name) for name in _STATE_FIELDS if hasattr(contrib, name)]
        return [
            (counter, initial_value)
            for state in filter(_has_weight_copy, find_instances(*classes) if classes else ())
            for copy_field, counter_field, initial_value in [_STATE_FIELDS[type(state).__name__]]
            if self._is_of_model(
                {getattr(leaf, "shape", ()) for leaf in jax.tree.leaves(getattr(state, copy_field, None))}
            )
            for counter in jax.tree.leaves(getattr(state, counter_field, None))
            if isinstance(counter, jax.Array) and not isinstance(counter, jax.core.Tracer) and not counter.is_deleted()
        ]

    def _is_of_model(self, shapes: set[tuple[int, ...]]) -> bool:
        """Return whether a state with `shapes` has a matrix of the model, or either has the other's largest shape."""
        common = shapes & self._shapes
        largest = (max(each, key=math.prod, default=None) for each in (shapes, self._shapes))
        return any(len(shape) > 1 for shape in common) or not common.isdisjoint(largest)


def _has_weight_copy(node: object) -> bool:
    return type(node).__name__ in _STATE_FIELDS and type(node).__module__.startswith("optax.")
