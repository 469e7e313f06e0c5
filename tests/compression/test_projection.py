import random

import numpy as np
import pytest
import xxhash

from pushsum.accounts.layout import split_model
from pushsum.codec.exact import encode_exact
from pushsum.codec.rotation import MAX_FLOAT32_INDEX, invert_rotation
from pushsum.compression.projection import Projection, Projector
from pushsum.compression.rows import SPARSE_ROW_FRACTION, get_row_layout, select_rows, update_statistics
from pushsum.errors import ProtocolError
from pushsum.tensors.schema import TensorSchema, TensorSpec

SCHEMA = TensorSchema(
    (
        TensorSpec("a_vector", (5001,), "float32"),
        TensorSpec("b_table", (10_000, 64), "float32"),
        TensorSpec("c_counts", (100, 100), "int64"),
        TensorSpec("d_small", (10, 100), "float32"),
    )
)
STRIPES = split_model(SCHEMA)
LAYOUTS = [get_row_layout(SCHEMA, each) for each in STRIPES]


def create_projector(index, is_selected, grid_step=0.5):
    layout = LAYOUTS[index]
    is_selected = is_selected | np.repeat(~layout.is_compressible, np.diff(layout.bounds))
    return Projector(Projection.from_rows(is_selected, grid_step * layout.is_compressible), layout)


def test_only_large_float_matrices_of_large_models_are_compressible():
    assert LAYOUTS[0].is_compressible.tolist() == [False, True]
    assert LAYOUTS[-1].is_compressible.tolist() == [True, False, False]
    schema = TensorSchema((TensorSpec("w", (300, 300), "float32"),))
    assert not any(get_row_layout(schema, each).is_compressible.any() for each in split_model(schema))


def test_rows_follow_their_tensor_across_stripes():
    assert [each.sizes.sum() for each in LAYOUTS] == [each.size for each in STRIPES]
    assert all(
        (each.start + int(rows.sizes[0]) - 5001) % 64 == 0 for each, rows in zip(STRIPES[1:], LAYOUTS[1:], strict=True)
    )


@pytest.mark.parametrize("fraction", [0, 0.001, 0.1, 1])
def test_expanding_a_rounded_projection_gives_the_selected_rows(fraction):
    rng = np.random.default_rng(0)
    projector = create_projector(0, rng.random(len(LAYOUTS[0].sizes)) < fraction, 1e-6)
    mass = np.rint(rng.normal(size=STRIPES[0].size) * 10)
    expanded = projector.expand_mass(np.rint(projector.project_mass(mass)))
    assert np.abs(expanded - mass * projector.build_mask()).max() < 1e-5
    assert not expanded[~projector.build_mask()].any()


def test_a_block_and_its_statistics_have_the_same_bits_on_every_machine():
    projector = create_projector(1, np.arange(len(LAYOUTS[1].sizes)) % 3 == 0, 0.3)
    mass = projector.expand_mass(np.arange(projector.bounds[-1]) ** 2 % 41 - 20.0)
    statistics = update_statistics(b"", LAYOUTS[1], projector.is_selected, mass, 7.0)
    assert xxhash.xxh3_64_hexdigest(mass.tobytes() + statistics) == "004dad625a0bdfe3"


def test_a_projection_that_does_not_fit_its_stripe_is_refused():
    layout, is_selected = LAYOUTS[0], np.ones(len(LAYOUTS[0].sizes), bool)
    for projection in (
        Projection(b"rows", (0.0, 1.0)),
        Projection.from_rows(is_selected[:-8], np.array([0.0, 1.0])),
        Projection.from_rows(~is_selected, np.array([0.0, 1.0])),
        *(Projection.from_rows(is_selected, np.array(each)) for each in ([1.0], [1.0, 1.0], [0.0, 0.0], [1e-200, 1.0])),
    ):
        with pytest.raises(ProtocolError):
            Projector(projection, layout)


@pytest.mark.parametrize("value", [0.5, 2.0**41])
def test_values_whose_expansion_is_not_bit_exact_are_refused(value):
    projector = create_projector(1, True)
    with pytest.raises(ProtocolError, match="must have integers"):
        projector.expand_mass(np.full(projector.bounds[-1], value))


def test_row_counts_follow_the_mass_and_are_not_coarsened():
    layout, plain = LAYOUTS[1], create_projector(1, True)
    projector = Projector(Projection(plain.projection.rows, (*plain.projection.grid_steps, 3.0)), layout)
    counts, values = np.arange(len(layout.sizes)) % 9.0, np.arange(plain.bounds[-1]) % 41 - 20.0
    assert projector.bounds == (*plain.bounds, plain.bounds[-1] + len(counts))
    assert np.array_equal(projector.expand_mass(np.r_[values, counts]), plain.expand_mass(values))
    projection, coarse_values = projector.coarsen_sum(np.r_[values, counts], 0.25, random.Random(0))
    assert np.array_equal(Projector(projection, layout).compute_row_weights(coarse_values), 3 * counts)
    assert plain.compute_row_weights(values) is None


def test_loads_and_rates_have_the_same_bits_on_every_machine():
    layout, statistics = LAYOUTS[1], b""
    indexes = np.arange(len(layout.sizes))
    for period in (3, 5, 7):
        mass = np.ones(STRIPES[1].size)
        statistics = update_statistics(statistics, layout, indexes % period == 0, mass, 7.0, indexes % 41 * 0.3)
    assert xxhash.xxh3_64_hexdigest(statistics) == "c9be0b05f69ddbbc"


def select_table_rows(block_count, get_load):
    """Return whether each block has each row of `b_table`. `get_load` maps row and block indexes to the added load."""
    statistics, selections = [b""] * len(STRIPES), []
    starts = [
        each.start + np.cumsum(rows.sizes, dtype=int) - rows.sizes for each, rows in zip(STRIPES, LAYOUTS, strict=True)
    ]
    row_indexes = [(each - 5001) // 64 for each in starts]
    for block_index in range(block_count):
        selections.append([select_rows(LAYOUTS, statistics, each.index) for each in STRIPES])
        for index, (stripe, layout) in enumerate(zip(STRIPES, LAYOUTS, strict=True)):
            mass, loads = np.ones(stripe.size), get_load(row_indexes[index].clip(0), block_index)
            statistics[index] = update_statistics(statistics[index], layout, selections[-1][index], mass, 1.0, loads)
    return np.array([np.concatenate(each)[79:-173] for each in selections])


@pytest.mark.parametrize("exponent", [0, 1])
def test_every_row_is_sent_within_250_blocks_and_a_dense_tensor_in_each(exponent):
    table = select_table_rows(260 if exponent else 3, lambda rows, _: (rows + 1.0) ** -exponent * (rows < 9000))
    assert table[0].all() and table[1:252].any(axis=0).all()
    assert table[1:].mean(axis=1) == pytest.approx(SPARSE_ROW_FRACTION if exponent else 1, abs=0.005)


@pytest.mark.parametrize(("row_count", "expected_fraction"), [(100, 0.12), (3000, 0.33), (7000, 1)])
def test_rows_that_all_trainers_start_to_change_are_in_every_later_block(row_count, expected_fraction):
    table = select_table_rows(9, lambda rows, block_index: np.where((rows < row_count) & (block_index >= 4), 1, 0.01))
    assert table[1:5].mean(axis=1) == pytest.approx(SPARSE_ROW_FRACTION, abs=0.005)
    assert table[5:, :row_count].all()
    assert table[5:].mean(axis=1) == pytest.approx(expected_fraction, abs=0.005)


def test_a_block_with_a_part_of_the_divisor_removes_that_part_of_the_load_of_its_rows():
    layout, mass = LAYOUTS[1], np.ones(STRIPES[1].size)
    is_sent, row_weights = np.zeros(len(layout.sizes), bool), np.ones(len(layout.sizes))
    statistics = update_statistics(b"", layout, is_sent, mass, 8.0, row_weights, 2.0)
    is_sent[0] = True
    statistics = update_statistics(statistics, layout, is_sent, mass, 8.0, row_weights, 2.0)
    loads, rates = np.frombuffer(statistics, "<u2").reshape(3, -1)[1:, :2] / 2**14
    assert loads.tolist() == [3 / 32, 1 / 4] and rates.tolist() == [0.5, 0.5]


@pytest.mark.parametrize("peak", [MAX_FLOAT32_INDEX, MAX_FLOAT32_INDEX + 1, 2**30])
def test_expansion_has_the_bits_of_float64_arithmetic_for_the_largest_sums(peak):
    projector = create_projector(1, True, 0.3)
    values = np.full(projector.bounds[-1], float(peak))
    values[::4097] -= 1
    assert projector.expand_mass(values).tobytes() == invert_rotation(values, 0.3, STRIPES[1].size).tobytes()


def test_a_float32_projection_is_within_the_resolution_of_the_dither():
    projector, mass = create_projector(0, True, 2.0**54), np.random.default_rng(0).normal(size=STRIPES[0].size) * 2**60
    errors = projector.project_mass(mass, np.float32) - projector.project_mass(mass)
    assert 0 < errors.std() < 2.0**-16 and not errors[: projector.bounds[1]].any()


@pytest.mark.parametrize("rms", [3, 20, 5000])
def test_a_partial_sum_is_rounded_to_5_bits_without_bias_and_only_where_it_is_compressed(rms):
    projector = create_projector(0, True)
    values, exact_count = np.rint(np.random.default_rng(0).normal(size=projector.bounds[-1]) * rms), projector.bounds[1]
    copies = np.array([projector.round_partial_sum(values, random.Random(seed)) for seed in range(25)])
    assert (copies[:, :exact_count] == values[:exact_count]).all() and (rms > 8 or (copies == values).all())
    assert (copies - values).std() < 0.11 * rms and (copies.mean(axis=0) - values).std() < 0.025 * rms
    size = len(values) - exact_count
    assert 8 * len(encode_exact(copies[0, exact_count:], (0, size))) < 5.2 * size
