"""Identifies optimizer state that is a copy of the weights, such as master weights or a schedule-free iterate.

Such a copy must move with each load of an estimate. Otherwise later steps return to it, and undo other peers' updates.
"""

import re
import zlib
from collections.abc import Collection, Iterable

import numpy as np

from pushsum.base.arrays import Array, Tensors
from pushsum.errors import InvalidInputError
from pushsum.tensors.variance_names import split_name
from pushsum.training.roles import is_moment

_COPY_KEY_PATTERN = re.compile(
    r"z|x0|p0|init_particles|init_params|params0|trac|(.*_)?(master|slow|fp32|cached_params?)(_.*)?"
)
_CONTAINER_KEY_PATTERN = re.compile(r"\d+|params|parameters|weights|model|value")
_GRADIENT_KEY_PATTERN = re.compile(r"avg|moment|grad|ema|velocity")
# The point from which an optimizer measures its accumulated steps, as in MADGRAD. It keeps its offset from the weights.
_ORIGIN_KEYS = {"x0", "p0", "init_particles", "trac"}
# State of any other name is a copy if its distance from the weights is under this fraction of their norm.
_MAX_DISTANCE_RATIO = 0.25


class ModelStateCopies:
    """Moves the copies in optimizer state that is part of a pytree or a dict.

    State under an unknown key may be the frozen target of a penalty, so its moves wait until training has changed it.
    """

    def __init__(self) -> None:
        self._first_checksums: dict[str, list[int]] = {}
        self._deferred_moves: Tensors = {}
        self._frozen_values: Tensors = {}

    def move_subtree(self, key: str, state: Tensors, old_weights: Tensors, weights: Tensors, is_reset: bool) -> Tensors:
        """Return the values to write to the subtree `key`. All three arguments are by the names in `state`."""
        if is_moment(key):
            return {}
        checksums = [zlib.crc32(each.tobytes()) for each in state.values()]
        is_frozen = self._first_checksums.setdefault(key, checksums) == checksums and not is_copy_key(key)
        pairs = ((each, old_weights[name]) for name, each in state.items())
        if self._deferred_moves.keys().isdisjoint(state) and not is_weight_copy(key, pairs):
            return {}
        if not is_frozen and state.keys() <= self._deferred_moves.keys():
            moves = [
                (each - self._frozen_values.pop(name, each), self._deferred_moves[name]) for name, each in state.items()
            ]
            for name in state if includes_moves(moves) else ():
                del self._deferred_moves[name]
        copies = {}
        for name, values in state.items():
            old_values = values + self._deferred_moves.pop(name, 0)
            copies[name] = move_weight_copy(key, old_values, old_weights[name], weights[name], is_new=is_reset)
        if is_frozen:
            self._frozen_values |= {name: np.array(values) for name, values in state.items()}
            self._deferred_moves |= {name: copies.pop(name) - values for name, values in state.items()}
        return copies


def is_copy_key(key: str) -> bool:
    # Only the innermost name counts. An outer one may be the application's label for a whole optimizer.
    parts = [part for part in split_name(key) if not _CONTAINER_KEY_PATTERN.fullmatch(part)]
    is_match = parts and _COPY_KEY_PATTERN.fullmatch(parts[-1]) and not _GRADIENT_KEY_PATTERN.search(parts[-1])
    return bool(is_match) and not is_moment(key)


def is_origin_key(key: str) -> bool:
    return not _ORIGIN_KEYS.isdisjoint(split_name(key))


def is_weight_copy(key: str, pairs: Iterable[tuple[Array, Array]]) -> bool:
    """Return whether the optimizer state `key` is a copy. `pairs` has its values and the weights, by parameter."""
    if is_moment(key) or is_copy_key(key):
        return is_copy_key(key)
    # A scalar, such as a decay rate, can be near a parameter by chance.
    squares = [(_sum_squares(copy - weights), _sum_squares(weights)) for copy, weights in pairs if copy.ndim]
    return sum(each[0] for each in squares) < _MAX_DISTANCE_RATIO**2 * sum(each[1] for each in squares)


def includes_moves(pairs: Collection[tuple[Array, Array]]) -> bool:
    """Return whether an optimizer has refreshed its state from the weights, which already had the deferred moves.

    `pairs` has the state's change and its deferred move, by parameter.
    """
    return sum(_sum_squares(change - move) - _sum_squares(change) for change, move in pairs) < 0


def check_state_keys(keys: Collection[str], optimizer_name: str) -> None:
    """Raise InvalidInputError for FTRL, whose weights are a function of the gradient sums `z` and `n` alone."""
    paths = set(map(split_name, keys))
    if any(path[-1] == "z" and (*path[:-1], "n") in paths for path in paths):
        raise InvalidInputError(
            f"{optimizer_name} has the state z and n of FTRL, and computes the weights from those alone, "
            "which would undo other peers' updates; use an optimizer that steps from the current weights"
        )


def move_weight_copy(key: str, copy: Array, old_weights: Array, new_weights: Array, *, is_new: bool) -> Array:
    """Return the new values of `copy`. `is_new` means that it may come from other weights, as from a checkpoint."""
    if (is_new and not is_origin_key(key)) or not np.isfinite(copy - old_weights).all():
        return new_weights
    return np.asarray(new_weights + (copy - old_weights))


def match_state_names(
    state_shapes: dict[str, tuple[int, ...]],
    parameter_shapes: dict[str, tuple[int, ...]],
    local_names: Collection[str],
) -> dict[str, dict[str, str]]:
    """Return, by subtree, the parameter of each optimizer state leaf: the one with the longest common path suffix.

    The state of a tensor in `local_names` is omitted, if that is in the same tree of parameters and matches as well.
    """
    local_paths = set(map(split_name, local_names))
    paths = {name: split_name(name) for name in state_shapes | parameter_shapes}
    subtrees: dict[str, dict[str, str]] = {}
    for name, shape in state_shapes.items():
        path, length = paths[name], 0
        matches = [other for other, other_shape in parameter_shapes.items() if other_shape == shape]
        while length < len(path) - 1 and (
            longer := [other for other in matches if paths[other][-length - 1 :] == path[-length - 1 :]]
        ):
            matches, length = longer, length + 1
        if matches and (length or len(matches) == 1):
            match = min(matches, key=lambda other: len(paths[other]))
            roots = [paths[match][:end] for end in range(len(paths[match]))]
            suffixes = [path[-count:] for count in range(max(length, 1), len(path))]
            if not any(root + each in local_paths for root in roots for each in suffixes):
                subtrees.setdefault(".".join(path[: len(path) - length]), {})[name] = match
    return subtrees


def _sum_squares(values: Array) -> float:
    return float(np.square(values, dtype=np.float64).sum())
