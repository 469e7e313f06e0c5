"""Flat vectors stored without their all-zero blocks, so that a sparse update costs few flash writes."""

from dataclasses import dataclass

import numpy as np

from pushsum.base.arrays import Array

_BLOCK_SIZE = 32
# Above this fraction of non-zero blocks, omitting the rest is not worth a copy.
_MAX_SPARSE_DENSITY = 0.9


@dataclass(frozen=True, slots=True)
class SparseVector:
    # One bit per whole block, set if the block is in `values`. Empty if `values` is the whole vector.
    block_mask: bytes
    # The kept blocks, then the final partial block.
    values: Array

    @classmethod
    def from_dense(cls, dense: Array) -> "SparseVector":
        blocks, tail = _split_blocks(dense)
        # The first value of each block is usually enough to show that the vector is dense.
        if np.count_nonzero(blocks[:, 0]) >= _MAX_SPARSE_DENSITY * len(blocks):
            return cls(b"", dense)
        is_kept = (blocks != 0).any(axis=1)
        if np.count_nonzero(is_kept) >= _MAX_SPARSE_DENSITY * len(blocks):
            return cls(b"", dense)
        return cls(np.packbits(is_kept).tobytes(), np.concatenate([blocks[is_kept].ravel(), tail]))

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
