import numpy as np
import pytest

from pushsum.tensors.sparse import SparseVector


def create_vector(dense):
    blocks, tail = np.split(dense, [len(dense) // 32 * 32])
    is_kept = blocks.reshape(-1, 32).any(axis=1)
    block_mask = b"" if is_kept.all() else np.packbits(is_kept).tobytes()
    return SparseVector(block_mask, np.concatenate([blocks[is_kept.repeat(32)], tail]))


@pytest.mark.parametrize("size", [1, 31, 32, 33, 256, 257, 1000])
@pytest.mark.parametrize("density", [0, 0.02, 1])
def test_any_range_expands_to_the_dense_values(size, density):
    rng = np.random.default_rng(size)
    dense = (rng.normal(size=size) * (rng.random(size) < density)).astype(np.float32)
    dense[-1] = density
    vector = create_vector(dense)
    for start, last in [(0, size - 1), *np.sort(rng.integers(size, size=(100, 2))).tolist()]:
        values = vector.expand_range(start, last + 1, size)
        values = np.zeros(last + 1 - start, np.float32) if values is None else values
        np.testing.assert_array_equal(values, dense[start : last + 1], strict=True)


def test_only_nonzero_blocks_and_the_tail_are_stored():
    vector = create_vector(np.eye(1, 1000, 70)[0])
    assert (len(vector.values), vector.expand_range(96, 992, 1000)) == (32 + 8, None)
