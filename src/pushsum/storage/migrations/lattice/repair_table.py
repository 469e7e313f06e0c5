"""An invertible table of weighted sums, which locates and corrects sparse integer errors.

The table has three parts. In a part of `width` cells, value `i` is added to cell `i % width` with the pseudorandom
weight of row `i // width`, modulo 2 ** 16. The difference of two tables depends only on the errors. A cell that holds
one small error identifies it by its value; removing that error from the other parts isolates more (peeling).
A table corrects up to about 0.7 errors a cell. Its result may be wrong, so the caller checks a hash.
"""

from functools import cache, lru_cache
from itertools import count
from math import gcd

import numpy as np

from pushsum.base.arrays import Array
from pushsum.codec.random_bits import generate_random_words

PART_COUNT = 3
MAX_ROW_COUNT = 1024
# Each part recognizes this many (row, magnitude) pairs in both signs, 6% of the values of a cell.
_PATTERN_COUNT = 2048
_MAX_SWEEP_COUNT = 40


def compute_min_width(size: int) -> int:
    return -(-size // MAX_ROW_COUNT)


def count_cells(width: int) -> int:
    return sum(_choose_part_widths(width))


def build_table(values: Array, width: int) -> Array:
    """Return the uint16 cells for int32 `values`. `width` is at least `compute_min_width(len(values))`."""
    part_widths = _choose_part_widths(width)
    padded = np.zeros(len(values) + part_widths[-1], np.uint16)
    padded[: len(values)] = values
    parts = []
    for weights, part_width in zip(_generate_weights(), part_widths, strict=True):
        row_count = -(-len(values) // part_width)
        parts.append(np.einsum("i,ij->j", weights[:row_count], padded[: row_count * part_width].reshape(row_count, -1)))
    return np.concatenate(parts)


def peel_errors(cells: Array, width: int, size: int) -> tuple[Array, Array]:
    """Return the positions, which may repeat, and values of errors. Subtract them from `cells`, a table difference."""
    part_widths = np.array(_choose_part_widths(width))
    part_starts = np.cumsum(part_widths) - part_widths
    row_bits = max(2, (-(-size // width) - 1).bit_length())
    patterns = _build_patterns(row_bits)
    weights, part_indexes = _generate_weights(), np.arange(PART_COUNT)[:, None]
    found_positions, found_errors = [np.empty(0, np.intp)], [np.empty(0, np.int16)]
    idle_count = 0
    # Peeling cannot start in a table with almost no empty cell.
    step_count = 0 if np.count_nonzero(cells) > 0.96 * len(cells) + 2 else _MAX_SWEEP_COUNT * PART_COUNT
    for step_index in range(step_count):
        if idle_count == 3 * PART_COUNT or not cells.any():
            break
        part = step_index % PART_COUNT
        codes = patterns[part].take(cells[part_starts[part] : part_starts[part] + part_widths[part]])
        columns = codes.nonzero()[0]
        errors = codes[columns] >> row_bits
        positions = (codes[columns] & ((1 << row_bits) - 1)) * part_widths[part : part + 1] + columns
        rows, targets = np.divmod(positions, part_widths[:, None])
        targets += part_starts[:, None]
        terms = weights[part_indexes, rows % MAX_ROW_COUNT] * errors.view(np.uint16)
        is_accepted = _screen_matches(
            cells[targets], terms, np.abs(errors) <= MAX_ROW_COUNT >> row_bits, idle_count // PART_COUNT
        )
        accepted = (is_accepted & (positions < size)).nonzero()[0]
        idle_count = 0 if len(accepted) else idle_count + 1
        np.subtract.at(cells, targets[:, accepted].ravel(), terms[:, accepted].ravel())
        found_positions.append(positions[accepted])
        found_errors.append(errors[accepted])
    return np.concatenate(found_positions), np.concatenate(found_errors).astype(np.int32)


def _screen_matches(contents: Array, terms: Array, is_small: Array, idle_sweep_count: int) -> Array:
    """Return which matches to accept, given the `contents` of their cells. The test relaxes while peeling stalls.

    A cell with several errors matches by chance, and accepting that adds an error. Two agreeing cells are certain.
    Small errors have few patterns, so they rarely match by chance. A real error leaves all of its cells nonzero,
    unless a false match emptied one.
    """
    is_accepted: Array = (contents == terms).sum(axis=0) >= 2
    if idle_sweep_count == 0:
        is_accepted |= contents.all(axis=0) & is_small
    else:
        is_accepted |= np.count_nonzero(contents, axis=0) > PART_COUNT - idle_sweep_count
    return is_accepted


@lru_cache(maxsize=64)
def _choose_part_widths(width: int) -> tuple[int, int, int]:
    """Return pairwise coprime widths, so that two values rarely share more than one cell.

    Evenly spaced widths would create many sets of six errors that block each other.
    """
    second = next(other for other in count(width + width // 61 + 1) if gcd(other, width) == 1)
    return width, second, next(other for other in count(second + width // 23 + 1) if gcd(other, width * second) == 1)


@cache
def _generate_weights() -> Array:
    """Return odd weights below 2 ** 15, distinct within a part, so that no two errors of 1 or -1 look alike."""
    ranks = generate_random_words("repair", PART_COUNT << 14).reshape(PART_COUNT, -1).argsort(kind="stable")
    return (2 * ranks[:, :MAX_ROW_COUNT] + 1).astype(np.uint16)


@lru_cache(maxsize=4)
def _build_patterns(row_bits: int) -> Array:
    """Map each cell value of each part to `error << row_bits | row` for the smallest error that explains it, or 0."""
    magnitudes = np.arange(1, (_PATTERN_COUNT >> row_bits) + 1)
    errors, rows = np.stack([magnitudes, -magnitudes], axis=1).reshape(-1, 1), np.arange(1 << row_bits)
    codes = np.append(errors << row_bits | rows, 0).astype(np.int16)
    code_indexes = np.full((PART_COUNT, 1 << 16), len(codes) - 1, np.int16)
    for indexes, weights in zip(code_indexes, _generate_weights(), strict=True):
        np.minimum.at(indexes, (errors * weights[rows] & 0xFFFF).ravel(), np.arange(len(codes) - 1, dtype=np.int16))
    patterns: Array = codes[code_indexes]
    return patterns
