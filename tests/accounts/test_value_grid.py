import numpy as np
import pytest

from pushsum.accounts.layout import split_model
from pushsum.accounts.value_grid import (
    ValueGrid,
    choose_grids,
    decode_branch_values,
    encode_branch_values,
    round_values,
)
from pushsum.errors import ProtocolError
from pushsum.tensors.schema import TensorSchema

SIZE = 200_000


def create_values(dtype=np.float32):
    return np.random.default_rng(0).standard_normal(SIZE).astype(dtype)


def choose_first_grids(tensors, change):
    """Return the grids of the first stripe, for values with an RMS of 1 and a block that adds `change` to each."""
    schema = TensorSchema.from_tensors(tensors)
    stripe = split_model(schema)[0]
    return choose_grids(
        schema, stripe, np.resize([1.0, -1.0], stripe.size), np.resize(change, stripe.size) * 4.0, 4.0, 3e-4
    )


def test_steps_far_below_the_grid_count_in_expectation():
    values, grids = np.ones(SIZE, np.float32), (ValueGrid(0, SIZE, -9),)
    for height in range(100):
        values += np.float32(2.0**-16)
        round_values(values, grids, 7, height)
    assert values.mean(dtype=float) - 1 == pytest.approx(100 * 2.0**-16, rel=0.01)
    # The dithers of the blocks are independent, so each value has a binomial distribution.
    assert values.var(dtype=float) == pytest.approx(100 * 2.0**-16 * 2.0**-9, rel=0.05)


def test_rounding_changes_neither_multiples_of_the_step_nor_other_ranges():
    values, grids = create_values(), (ValueGrid(10, SIZE - 10, -9),)
    round_values(values, grids, 1, 1)
    expected = values.copy()
    round_values(values, grids, 1, 2)
    assert values.tobytes() == expected.tobytes()
    assert np.array_equal(values[:10], create_values()[:10]) and np.array_equal(values[-10:], create_values()[-10:])


@pytest.mark.parametrize("grids", [[(0, SIZE + 1, 0)], [(5, 5, 0)], [(0, 9, 0), (8, 12, 0)], [(0, 9, -100)]], ids=str)
def test_invalid_grids_are_refused(grids):
    with pytest.raises(ProtocolError):
        round_values(np.full(SIZE, 1e30, np.float32), tuple(ValueGrid(*each) for each in grids), 1, 1)


def test_only_changed_weights_of_a_large_model_get_a_grid():
    large = np.zeros((2**15, 64), np.float32)
    exact = {"a": np.zeros(8192, np.float32), "b": np.zeros((128, 128), np.int32), "c": np.zeros((128, 128))}
    assert choose_first_grids({"w": large[: 2**14]}, 0.1) == ()
    assert choose_first_grids({"w": large}, 0.0) == ()
    assert [(each.start, each.exponent) for each in choose_first_grids(exact | {"w": large}, 0.1)] == [(40_960, -9)]


def test_a_small_change_gets_a_finer_grid_however_sparse_it_is():
    tensors = {"w": np.zeros((2**15, 64), np.float32)}
    for change in (3e-5, [3e-5] + [0.0] * 63):
        assert [each.exponent for each in choose_first_grids(tensors, change)] == [-17]


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_coding_keeps_every_bit(dtype):
    values, bounds = create_values(dtype), (0, 100, 200, SIZE)
    values[100] = -0.0
    round_values(values, (ValueGrid(200, SIZE, -9),), 1, 1)
    data = encode_branch_values(values, bounds)
    assert len(data) < 11.5 / 8 * SIZE
    assert decode_branch_values(data, bounds, np.dtype(dtype)).tobytes() == values.tobytes()


def test_vectors_and_matrices_without_a_negative_value_get_no_grid():
    for shape in [(2**21,), (2**15, 64)]:
        schema = TensorSchema.from_tensors({"scale": np.zeros(shape, np.float32)})
        stripe = split_model(schema)[0]
        assert choose_grids(schema, stripe, np.resize([1.0, 1e-9], stripe.size), np.ones(stripe.size), 4.0, 3e-4) == ()


def test_a_vector_gets_a_grid_only_in_a_model_without_a_matrix():
    tensors = {"scale": np.zeros(2**21, np.float32)}
    assert choose_first_grids(tensors | {"w": np.zeros((64, 64), np.float32)}, 0.25) == ()
    assert len(choose_first_grids(tensors, 0.25)) == 1
