"""Flat vectors stored without their all-zero blocks, so that a sparse update costs few flash writes."""

from dataclasses import dataclass

import numpy as np

from pushsum.arrays import Array, Float64Array
from pushsum.tensors import mass

_BLOCK_SIZE = 32
_CHUNK_BLOCK_COUNT = 1024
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
        is_kept = (blocks != 0).any(axis=1)
        if np.count_nonzero(is_kept) >= _MAX_SPARSE_DENSITY * len(blocks):
            return cls(b"", dense)
        return cls(np.packbits(is_kept).tobytes(), np.concatenate([blocks[is_kept].ravel(), tail]))

    def add_to(self, target: Float64Array, scale: float) -> None:
        """target += scale * self, bit-exactly."""
        if not self.block_mask:
            mass.add_scaled(target, self.values, scale)
            return
        target_blocks, target_tail = _split_blocks(target)
        blocks, tail = _split_blocks(self.values)
        indexes = np.flatnonzero(np.unpackbits(np.frombuffer(self.block_mask, np.uint8)))
        for start in range(0, len(indexes), _CHUNK_BLOCK_COUNT):
            chunk = slice(start, start + _CHUNK_BLOCK_COUNT)
            target_blocks[indexes[chunk]] += blocks[chunk].astype(np.float64) * scale
        mass.add_scaled(target_tail, tail, scale)


def _split_blocks(vector: Array) -> tuple[Array, Array]:
    end = len(vector) - len(vector) % _BLOCK_SIZE
    return vector[:end].reshape(-1, _BLOCK_SIZE), vector[end:]
