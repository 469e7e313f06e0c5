"""How the sender sizes each pass. These choices affect only bytes and round trips, never the decoded values.

The constants are measured in journal/share-codec.md.
"""

import math
from itertools import pairwise

import numpy as np

from pushsum.base.arrays import Array
from pushsum.codec import repair_table
from pushsum.codec.grid import BLOCK_SIZE, count_blocks
from pushsum.codec.lattice_pass import MAX_MODULUS, RAW, Moduli, PassPlan, collapse_moduli

MAX_REFINEMENT_COUNT = 4
MAX_KNOWN_MODULUS = 1 << 23
_MIN_TABLE_SIZE = 1024
# The modulus in standard deviations, without and with a repair table.
_PLAIN_SPAN, _TABLE_SPAN = 8.0, 5.2
_REFINEMENT_SPAN = 6.5
_ERRORS_PER_CELL = 0.65
# Below this spread, a value crosses a lattice boundary so rarely that a residue of one bit costs more than repair.
_MIN_SPREAD = 0.02
# Up to this rate of errors, repairing them is cheaper than one more bit for each value of their block.
_MAX_SPARSE_VARIANCE = 0.06
# The rate of errors to expect after a refinement's modulus, whose variance estimate is rough.
_REFINEMENT_ERROR_RATE = 0.025
# Buckets wrap at 256, so from this RMS on they tell only that the errors are large.
_SATURATED_RMS = 50
# A short table keeps the number of distinct moduli in a frame, and so of NumPy calls, small.
_REFINEMENT_MODULI = np.array([1, 2, 3, 4, 5, 6, 8, 10, 12, 16, 20, 26, 32, 42, 52, 64, 90, 128, 256])


def plan_first_pass(frame_bounds: list[int], spreads: list[float]) -> PassPlan:
    """Plan the pass over a frame whose segments differ from the reference by `spreads` steps RMS, at most."""
    size = frame_bounds[-1]
    span = _TABLE_SPAN if size >= _MIN_TABLE_SIZE else _PLAIN_SPAN
    moduli, error_count = np.ones(count_blocks(size), np.int32), 0.0
    for (start, end), spread in zip(pairwise(frame_bounds), spreads, strict=True):
        if (spread < _MIN_SPREAD and size >= _MIN_TABLE_SIZE) or spread == 0:
            error_count += 0.8 * spread * (end - start)
            continue
        deviation = math.hypot(spread, math.sqrt(1 / 12))
        modulus = math.ceil(min(span * deviation, MAX_MODULUS + 1))
        error_count += (end - start) * math.erfc(modulus / deviation / math.sqrt(8)) * (modulus <= MAX_MODULUS)
        first = start // BLOCK_SIZE
        moduli[first], moduli[first + 1 : count_blocks(end)] = max(modulus, moduli[first]), modulus
    moduli[moduli > MAX_MODULUS] = RAW
    block_moduli = collapse_moduli(moduli)
    if size < _MIN_TABLE_SIZE or error_count == 0:
        return PassPlan(block_moduli)
    return PassPlan(block_moduli, _choose_table_width(error_count, size))


def plan_refinement(differences: Array, known: Moduli, size: int, exact_blocks: list[slice], number: int) -> PassPlan:
    """Plan refinement `number` from the int8 `differences` of the two peers' block sketches, one row a block.

    Blocks with few small errors are left to the repair table. The others get a modulus that leaves few small errors.
    """
    squares = np.square(differences, dtype=np.float64)
    peaks, variances = np.sqrt(squares.max(axis=1)), _estimate_variances(squares, min(size, BLOCK_SIZE))
    has_table, is_last = size >= _MIN_TABLE_SIZE, number == MAX_REFINEMENT_COUNT - 1
    # Fewer rows cost more cells, but correct larger errors, such as two that cancel in the sketch.
    row_count = repair_table.MAX_ROW_COUNT // (16 if is_last else 1 if number == squares.shape[1] == 1 else 4)
    is_dense = variances > _MAX_SPARSE_VARIANCE * has_table
    needed = np.maximum(
        is_dense * np.maximum(2, _REFINEMENT_SPAN * np.sqrt(variances)),
        peaks * (1.3 / repair_table.get_max_magnitude(row_count) if has_table else 2),
    )
    needed[squares.mean(axis=1) > _SATURATED_RMS**2] = _REFINEMENT_MODULI[-1]
    moduli = _REFINEMENT_MODULI[np.searchsorted(_REFINEMENT_MODULI[:-1], needed)]
    moduli[(moduli * np.ravel(known) > MAX_KNOWN_MODULUS) | (is_last & (moduli > 1))] = RAW
    for blocks in exact_blocks:
        # The difference of two bit patterns is rarely small.
        moduli[blocks][peaks[blocks] > 0] = RAW
    if not has_table:
        return PassPlan(collapse_moduli(moduli))
    error_count = BLOCK_SIZE * np.where(is_dense, _REFINEMENT_ERROR_RATE, variances)[moduli != RAW].sum()
    table_width = max(_choose_table_width(error_count * (1 + is_last), size), -(-size // row_count))
    # A wider table each time also regroups the values, so that the errors which blocked the last table separate.
    return PassPlan(collapse_moduli(moduli), table_width + number * (2 + repair_table.compute_min_width(size) // 4))


def _estimate_variances(squares: Array, block_size: int) -> Array:
    """Return the variance of each block's errors, from the `squares` of its few buckets."""
    bucket_count = squares.shape[1]
    # One outlier is cheaper to repair than to cover with the modulus, so it does not count in full.
    caps = 4 + 9 * (squares.sum(axis=1) - squares.max(axis=1)) / max(1, bucket_count - 1)
    variances: Array = np.minimum(squares, caps[:, None]).sum(axis=1) / block_size
    # If the blocks differ no more than sampling explains, their mean is a far better estimate.
    mean = variances.mean()
    if variances.var() < 1.5 * (2 * mean**2 / bucket_count + mean / block_size):
        variances[:] = mean
    return variances


def _choose_table_width(error_count: float, size: int) -> int:
    cell_count = (error_count + 4 * math.sqrt(error_count)) / _ERRORS_PER_CELL
    return max(repair_table.compute_min_width(size), math.ceil(cell_count / repair_table.PART_COUNT))
