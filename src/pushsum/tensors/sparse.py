"""Flat vectors without their all-zero blocks, as logs of disk formats 1 and 2 store updates."""

from dataclasses import dataclass

import numpy as np

from pushsum.base.arrays import Array

_BLOCK_SIZE = 32


@dataclass(frozen=True, slots=True)
class SparseVector:
    # One bit per whole block, set if the block is in `values`. Empty if `values` is the whole vector.
    block_mask: bytes
    # The kept blocks, then the final partial block.
    values: Array

    def expand_range(self, start: int, stop: int, size: int) -> Array | None:
        """Return the values in [start, stop) of the vector of `size` values, or None if all were omitted."""
        if not self.block_mask:
            return self.values[start:stop]
        blocks, tail = _split_blocks(self.values)
        first, last = start // _BLOCK_SIZE, -(-stop // _BLOCK_SIZE)
        is_kept = np.unpackbits(np.frombuffer(self.block_mask, np.uint8), count=last)
        indexes, offset = np.flatnonzero(is_kept[first:]), np.count_nonzero(is_kept[:first])
        has_tail = last > size // _BLOCK_SIZE
        if not len(indexes) and not has_tail:
            return None
        dense = np.zeros((last - first, _BLOCK_SIZE), self.values.dtype)
        dense[indexes] = blocks[offset : offset + len(indexes)]
        if has_tail:
            dense[-1, : len(tail)] = tail
        return dense.ravel()[start - first * _BLOCK_SIZE : stop - first * _BLOCK_SIZE]


def _split_blocks(vector: Array) -> tuple[Array, Array]:
    end = len(vector) - len(vector) % _BLOCK_SIZE
    return vector[:end].reshape(-1, _BLOCK_SIZE), vector[end:]
