"""Finds the tensors in which a step's rounding would change the meaning of small values, although no name marks them.

See journal/bugs/W423-values-far-below-the-rms.md.
"""

import numpy as np

from pushsum.accounts.origins import find_positive_segments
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
    """Return whether each segment had only positive values before the training, and still has, some of them small."""
    return _read_model(state, stripe_index)[1]


def may_compress(state: ReplicaState, delta: Array) -> bool:
    """Return False if the noise of a compressed `delta` would reach a variance, or weights that are pruned."""
    for stripe in state.stripes:
        (values, is_variance), changes = _read_model(state, stripe.index), stripe.select(delta)
        for index in np.flatnonzero(get_row_layout(state.schema, stripe).is_compressible).tolist():
            segment = slice(*stripe.bounds[index : index + 2])
            if is_variance[index] or _is_pruned(values[segment], changes[segment]):
                return False
    return True


def _read_model(state: ReplicaState, stripe_index: int) -> tuple[Array, Array]:
    """Return the stripe's values, and the result of `find_variance_segments`."""
    bounds = state.stripes[stripe_index].bounds
    if (branch := state.progress[stripe_index].merged) is None:
        values = state.compute_origin(stripe_index, state.find_provisional_total(stripe_index))
        is_variance = find_positive_segments(values, bounds)
    else:
        values, origin = branch.values, branch.header.origin
        bits = np.frombuffer((origin.positive_segments if origin else b"").ljust(len(bounds), b"\0"), np.uint8)
        is_variance = np.unpackbits(bits, count=len(bounds) - 1).astype(np.bool_)
    for index in np.flatnonzero(is_variance).tolist():
        segment = values[bounds[index] : bounds[index + 1]]
        is_variance[index] = 0 < segment.min() < _MAX_VARIANCE_RATIO * compute_rms(segment, (0, len(segment)))[0]
    return values, is_variance


def _is_pruned(values: Array, changes: Array) -> bool:
    """Only rows with a weight and a change count, which leaves out a table of zeros whose rows train one by one."""
    row_count = len(values) // ROW_SIZE
    # An odd stride meets all columns of a matrix whose width is a power of two.
    stride = row_count // _SAMPLE_ROW_COUNT | 1
    values, changes = (each[: row_count * ROW_SIZE].reshape(-1, ROW_SIZE)[::stride] for each in (values, changes))
    is_trained = values.any(axis=1, keepdims=True) & changes.any(axis=1, keepdims=True)
    return bool(((values == 0) & (changes == 0) & is_trained).mean() >= _MIN_PRUNED_FRACTION)
