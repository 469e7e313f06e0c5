"""The role of each tensor in training, and the roles that follow from the key paths of a model's tensors."""

import enum
import itertools
import re
from collections.abc import Collection

import numpy as np

from pushsum.base.arrays import Array
from pushsum.tensors.variance_names import is_variance_name, split_name

_OPTIMIZER_KEYS = {"opt_state", "opt_states", "optimizer", "optimizer_state", "optimizer_state_dict"}
_OPTIMIZER_KEYS |= {"exp_avg", "exp_avg_sq", "max_exp_avg_sq", "momentum_buffer"}
_STATISTIC_KEYS = {
    "batch_stats",
    "running_mean",
    "running_var",
    "moving_mean",
    "moving_variance",
    "mean_ema",
    "var_ema",
}
# The accumulators of gradients in Optax and PyTorch.
_MOMENT_KEYS = {"trace", "mu", "nu", "nu_max", "ema", "e_g", "e_x", "acc_grads", "grad_acc", "sum_of_squares"}
_MOMENT_KEYS |= {"m", "v", "v_row", "v_col", "exp_avg", "exp_avg_sq", "max_exp_avg_sq", "momentum_buffer"}
_FLAG_KEY_PATTERN = re.compile(r"(.*_)?(un)?init(ted|ed|iali[sz]ed)?(_done|_flag)?")


class TensorRole(enum.Enum):
    # Changed by gradient steps. Its updates are rounded.
    PARAMETER = enum.auto()
    # A running statistic. It is neither rounded nor offset, since either can invalidate it.
    STATISTIC = enum.auto()
    # A statistic that must stay positive.
    VARIANCE = enum.auto()
    # It stays on this peer, and is reset with the model.
    OPTIMIZER_STATE = enum.auto()
    # Frozen, excluded, or of a kind that has no average. The trainer neither submits nor overwrites it.
    LOCAL = enum.auto()

    @property
    def is_averaged(self) -> bool:
        return self not in (TensorRole.OPTIMIZER_STATE, TensorRole.LOCAL)


def infer_roles(names: Collection[str]) -> dict[str, TensorRole]:
    """Return the role of each of `names`, which are key paths that are joined with dots or slashes.

    The siblings of a subtree named "params" are not parameters: they are Flax collections or fields of a train state.
    """
    paths = {name: split_name(name) for name in names}
    all_paths = set(paths.values())
    state_paths = {path[: path.index("params")] for path in all_paths if "params" in path[:-1]}

    def infer_role(name: str, path: tuple[str, ...]) -> TensorRole:
        if _OPTIMIZER_KEYS.intersection(itertools.takewhile(lambda key: key != "params", path)):
            return TensorRole.OPTIMIZER_STATE
        is_collection = "params" not in path and any(path[: len(parent)] == parent for parent in state_paths)
        is_pair = path[-1] in ("mean", "var") and {(*path[:-1], "mean"), (*path[:-1], "var")} <= all_paths
        has_statistic_key = _STATISTIC_KEYS.intersection(path) or name.endswith(("running_mean", "running_var"))
        return get_statistic_role(name) if is_collection or is_pair or has_statistic_key else TensorRole.PARAMETER

    return {name: infer_role(name, path) for name, path in paths.items()}


def get_statistic_role(name: str) -> TensorRole:
    """Return VARIANCE or STATISTIC for a tensor that is known not to be a parameter."""
    return TensorRole.VARIANCE if is_variance_name(name) else TensorRole.STATISTIC


def is_moment(name: str) -> bool:
    return not _MOMENT_KEYS.isdisjoint(split_name(name))


def is_mean(name: str) -> bool:
    """Return whether the statistic `name` is a first moment, which may have either sign."""
    return split_name(name)[-1].endswith("mean") or "mean_ema" in split_name(name)


def is_initialization_flag(name: str) -> bool:
    return bool(_FLAG_KEY_PATTERN.fullmatch(split_name(name)[-1]))


def create_initial_state(name: str, values: Array) -> Array:
    """Return the values to which the optimizer state `name` is reset, given its `values` at the join.

    A moment is zero even if it was restored from a checkpoint. Other state may be a hyperparameter, and keeps `values`.
    """
    if is_moment(name) or not values.any():
        # This view allocates one element.
        return np.broadcast_to(np.zeros((), values.dtype), values.shape)
    return np.array(values)
