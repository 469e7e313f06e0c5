import numpy as np
import pytest

from pushsum.tensors.stripes import choose_stripe_count, split_stripes


def test_stripe_counts_are_pinned_because_peers_must_agree_on_them():
    expected = {1: 1, 16_383: 1, 16_384: 5, 196_607: 5, 196_608: 6, 2**20 - 1: 31, 2**20: 32, 10**9: 32}
    assert {size: choose_stripe_count(size) for size in expected} == expected


@pytest.mark.parametrize("seed", range(5))
def test_stripes_partition_the_model_evenly_and_segments_follow_the_tensors(seed):
    sizes = np.random.default_rng(seed).choice([1, 2, 8, 40], size=2 * seed + 1)
    tensor_indexes = np.arange(len(sizes)).repeat(sizes)
    for stripe_count in range(1, min(32, sizes.sum()) + 1):
        stripes = split_stripes((0, *sizes.cumsum().tolist()), stripe_count)
        assert [stripe.index for stripe in stripes] == list(range(stripe_count))
        assert [index for each in stripes for index in range(each.start, each.stop)] == list(range(sizes.sum()))
        assert np.ptp([stripe.size for stripe in stripes]) <= 1
        for stripe in stripes:
            indexes, counts = np.unique(stripe.select(tensor_indexes), return_counts=True)
            assert indexes.tolist() == list(range(len(sizes))[stripe.tensor_range])
            assert stripe.bounds == (0, *counts.cumsum())
