"""Finds the tensors in which a step's rounding would change the meaning of small values, although no name marks them.

See journal/bugs/W423-values-far-below-the-rms.md.
"""

from itertools import pairwise

import numpy as np

from pushsum.accounts.state import ReplicaState
from pushsum.base.arrays import Array
from pushsum.compression.rows import ROW_SIZE, get_row_layout
from pushsum.tensors.arithmetic import compute_rms

# A positive tensor whose least value is above this part of its RMS, such as a scale that started at 1, is no variance.
_MAX_VARIANCE_RATIO = 1 / 4
# A matrix counts as pruned if a step keeps zeros in this part of it. Fewer arise by chance, on the grid of its values.
_MIN_PRUNED_FRACTION = 1 / 16
_SAMPLE_ROW_COUNT = 256


def find_variance_segments(state: ReplicaState, stripe_index: int) -> Array:
    """Return whether each segment of the model has only positive values, some of them small."""
    values, bounds = _get_model(state, stripe_index), state.stripes[stripe_index].bounds
    return np.array([_is_variance(values[start:stop]) for start, stop in pairwise(bounds)], np.bool_)


def may_compress(state: ReplicaState, delta: Array) -> bool:
    """Return False if the noise of a compressed `delta` would reach a variance, or weights that are pruned."""
    for stripe in state.stripes:
        values, changes = _get_model(state, stripe.index), stripe.select(delta)
        is_compressible = get_row_layout(state.schema, stripe).is_compressible
        for index in np.flatnonzero(is_compressible).tolist():
            segment = slice(*stripe.bounds[index : index + 2])
            if _is_variance(values[segment]) or _is_pruned(values[segment], changes[segment]):
                return False
    return True


def _get_model(state: ReplicaState, stripe_index: int) -> Array:
    if (branch := state.progress[stripe_index].merged) is not None:
        return branch.values
    return state.compute_origin(stripe_index, state.find_provisional_total(stripe_index))


def _is_variance(values: Array) -> bool:
    # Nearly every other tensor has a negative value in its first row.
    if values[:ROW_SIZE].min() <= 0:
        return False
    return bool(0 < values.min() < _MAX_VARIANCE_RATIO * compute_rms(values, (0, len(values)))[0])


def _is_pruned(values: Array, changes: Array) -> bool:
    """Only rows with a weight and a change count, which leaves out a table of zeros whose rows train one by one."""
    row_count = len(values) // ROW_SIZE
    # An odd stride meets all columns of a matrix whose width is a power of two.
    stride = row_count // _SAMPLE_ROW_COUNT | 1
    values, changes = (each[: row_count * ROW_SIZE].reshape(-1, ROW_SIZE)[::stride] for each in (values, changes))
    is_trained = values.any(axis=1, keepdims=True) & changes.any(axis=1, keepdims=True)
    return bool(((values == 0) & (changes == 0) & is_trained).mean() >= _MIN_PRUNED_FRACTION)
