"""Finds Optax state that has a copy of the weights, but is outside the pytree, where the trainer cannot move it."""

import math
import sys
from typing import Any

import jax
import numpy as np

from pushsum.training.instances import find_instances


class ExternalStateCheck:
    """`shapes` has the shape of each parameter of `tree`."""

    def __init__(self, tree: Any, shapes: set[tuple[int, ...]]) -> None:
        self._shapes = shapes
        has_state = any(map(_is_schedule_free, jax.tree.leaves(tree, is_leaf=_is_schedule_free)))
        # The step counters that existed at the join, which may be another model's. None once the check has passed.
        self._known_counters = None if has_state else self._find_step_counters()

    def detect_external_state(self) -> bool:
        """Return whether a schedule-free optimizer outside the tree has stepped. Call it after training."""
        if self._known_counters is not None:
            known_ids = set(map(id, self._known_counters))
            # `step_count` starts at 1.
            if any(id(each) not in known_ids and np.any(np.array(each) > 1) for each in self._find_step_counters()):
                return True
        self._known_counters = None
        return False

    def _find_step_counters(self) -> list[jax.Array]:
        if (contrib := sys.modules.get("optax.contrib")) is None:
            return []
        return [
            counter
            for state in find_instances(contrib.ScheduleFreeState)
            if self._is_of_model({getattr(leaf, "shape", ()) for leaf in jax.tree.leaves(state.z)})
            for counter in jax.tree.leaves(state.step_count)
            if isinstance(counter, jax.Array) and not isinstance(counter, jax.core.Tracer) and not counter.is_deleted()
        ]

    def _is_of_model(self, shapes: set[tuple[int, ...]]) -> bool:
        """Return whether a state with `shapes` has a matrix of the model, or either has the other's largest shape."""
        common = shapes & self._shapes
        largest = (max(each, key=math.prod, default=None) for each in (shapes, self._shapes))
        return any(len(shape) > 1 for shape in common) or not common.isdisjoint(largest)


def _is_schedule_free(node: object) -> bool:
    return type(node).__name__ == "ScheduleFreeState" and type(node).__module__.startswith("optax.")
