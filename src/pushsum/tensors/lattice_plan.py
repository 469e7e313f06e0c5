"""How the sender sizes each pass. These choices affect only bytes and round trips, never the decoded values.

The constants are measured in journal/share-codec.md.
"""

import math
from itertools import pairwise

import numpy as np

from pushsum.arrays import Array
from pushsum.tensors import parity_code, repair_table
from pushsum.tensors.grid import BLOCK_SIZE, count_blocks
from pushsum.tensors.lattice_pass import MAX_MODULUS, RAW, Moduli, PassPlan, collapse_moduli

MAX_KNOWN_MODULUS = 1 << 23
_MIN_TABLE_SIZE = 1024
_MIN_PARITY_SIZE = 1 << 15
# The modulus in standard deviations, by the codes that the frame is large enough for.
_PLAIN_SPAN, _TABLE_SPAN, _PARITY_SPAN = 8.0, 5.2, 4.4
_REFINEMENT_SPAN = 5.5
_PARITY_OVERHEAD = 1.3
_ERRORS_PER_CELL = 0.68
# Below this spread, a value crosses a lattice boundary so rarely that a residue of one bit costs more than repair.
_MIN_SPREAD = 0.02
_MAX_SPARSE_VARIANCE = 0.045
_REFINEMENT_ERROR_RATE = 0.015
_SATURATED_RMS = 50
_SATURATED_MODULUS = 256
# A coarse ladder keeps the number of distinct moduli in a frame, and so of NumPy calls, small.
_MODULUS_LADDER = np.array([1, 2, 3, 4, 5, 6, 8, 10, 12, 16, 20, 26, 32, 42, 52, 64, 90, 128, _SATURATED_MODULUS])


def plan_first_pass(frame_bounds: list[int], spreads: list[float]) -> PassPlan:
    """Plan the pass over a frame whose segments differ from the reference by `spreads` steps RMS, at most."""
    size = frame_bounds[-1]
    span = _PARITY_SPAN if size >= _MIN_PARITY_SIZE else _TABLE_SPAN if size >= _MIN_TABLE_SIZE else _PLAIN_SPAN
    moduli, error_count = [1] * count_blocks(size), 0.0
    for (start, end), spread in zip(pairwise(frame_bounds), spreads, strict=True):
        if (spread < _MIN_SPREAD and size >= _MIN_TABLE_SIZE) or spread == 0:
            error_count += 0.8 * spread * (end - start)
            continue
        deviation = math.hypot(spread, math.sqrt(1 / 12))
        modulus = math.ceil(min(span * deviation, MAX_MODULUS + 1))
        error_count += (end - start) * math.erfc(modulus / deviation / math.sqrt(8)) * (modulus <= MAX_MODULUS)
        first, last = start // BLOCK_SIZE, count_blocks(end)
        moduli[first:last] = [max(modulus, moduli[first])] + [modulus] * (last - first - 1)
    block_moduli = collapse_moduli(np.array([RAW if modulus > MAX_MODULUS else modulus for modulus in moduli]))
    if size < _MIN_TABLE_SIZE or error_count == 0:
        return PassPlan(block_moduli)
    table_width, min_width = _choose_table_width(error_count, size), repair_table.compute_min_width(size)
    if size < _MIN_PARITY_SIZE or table_width < 2 * min_width:
        return PassPlan(block_moduli, 0, table_width)
    rate = error_count / size
    entropy = -rate * math.log2(rate) - (1 - rate) * math.log2(1 - rate)
    return PassPlan(
        block_moduli, max(min_width, parity_code.choose_width(_PARITY_OVERHEAD * entropy * size)), min_width
    )


def plan_refinement(differences: Array, known: Moduli, size: int, exact_blocks: list[slice], is_last: bool) -> PassPlan:
    """Plan a pass from the int8 `differences` of the two peers' block sketches, one row a block.

    Blocks with few small errors are left to the repair table. The others get a modulus that leaves few small errors.
    """
    squares = np.square(differences, dtype=np.float64)
    peak_squares, bucket_count = squares.max(axis=1), squares.shape[1]
    # One outlier is cheaper to repair than to cover with the modulus, so it does not count toward the variance.
    caps = 4 + 9 * (squares.sum(axis=1) - peak_squares) / max(1, bucket_count - 1)
    energies = np.minimum(squares, caps[:, None]).sum(axis=1)
    variances = energies / min(size, BLOCK_SIZE)
    has_table = size >= _MIN_TABLE_SIZE
    is_dense = variances > _MAX_SPARSE_VARIANCE * has_table
    row_count = repair_table.MAX_ROW_COUNT // (1 if bucket_count == 1 else 4)
    needed = np.maximum(
        is_dense * np.maximum(2, _REFINEMENT_SPAN * np.sqrt(variances)),
        np.sqrt(peak_squares) / repair_table.get_max_magnitude(row_count) * 1.3
        if has_table
        else 2 * np.sqrt(peak_squares),
    )
    needed[squares.mean(axis=1) > _SATURATED_RMS**2] = _SATURATED_MODULUS
    moduli = _MODULUS_LADDER[np.searchsorted(_MODULUS_LADDER[:-1], needed)]
    moduli[(moduli * np.ravel(known) > MAX_KNOWN_MODULUS) | (is_last & (moduli > 1))] = RAW
    for blocks in exact_blocks:
        # The difference of two bit patterns is rarely small.
        moduli[blocks][peak_squares[blocks] > 0] = RAW
    if not has_table:
        return PassPlan(collapse_moduli(moduli))
    error_count = np.where(is_dense, _REFINEMENT_ERROR_RATE * BLOCK_SIZE, energies)[moduli != RAW].sum()
    table_width = max(_choose_table_width(error_count * (1 + is_last), size), -(-size // row_count))
    return PassPlan(collapse_moduli(moduli), 0, table_width)


def _choose_table_width(error_count: float, size: int) -> int:
    cell_count = (error_count + 4 * math.sqrt(error_count)) / _ERRORS_PER_CELL
    return max(repair_table.compute_min_width(size), math.ceil(cell_count / repair_table.PART_COUNT))
