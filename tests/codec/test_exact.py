"""Rounding to power-of-two grids, and the lossless code."""

import math
import random
import struct

import numpy as np
import pytest

from pushsum.codec.exact import (
    decode_exact,
    decode_fixed_point,
    encode_exact,
    encode_fixed_point,
    round_to_fixed_point,
    round_to_grid,
)
from pushsum.errors import ProtocolError
from tests.fuzzing import fuzz_parser

pytestmark = pytest.mark.filterwarnings("error")


def generate_stripe(seed):
    """Return values and bounds with empty, zero, sparse, wide, subnormal and off-grid segments."""
    rng, segments = np.random.default_rng(seed), []
    for _ in range(rng.choice([1, 3, 20])):
        count = rng.choice([0, 1, 2, 33, 500])
        segment = np.rint(rng.standard_t(rng.choice([1, 50]), count) * 2.0 ** rng.integers(-1, 64))
        if rng.random() < 0.2:
            segment = rng.normal(size=count) * 10.0 ** rng.integers(-320, 20, count)
        segment *= rng.random(count) < rng.choice([0, 0.02, 0.5, 1, 1])
        segments.append(np.ldexp(segment, int(rng.choice([-1074, -1000, -20, 0, 200]))))
    return np.concatenate(segments), (0, *np.cumsum([len(segment) for segment in segments]).tolist())


def round_segment(values, step, seed=0):
    return round_to_grid(np.array(values), (0, len(values)), np.array([step]), random.Random(seed))


def measure_bits_per_value(values, bounds):
    data = encode_exact(values, bounds)
    assert np.array_equal(decode_exact(data, bounds), values)
    return 8 * len(data) / len(values)


def test_rounding_picks_a_neighboring_multiple_and_is_idempotent():
    values = np.random.default_rng(0).normal(size=300) * (np.arange(300) < 200)
    bounds, steps = (0, 100, 100, 200, 300), np.array([0.3, 1, 2.0**-10, 0])
    grid = np.repeat([0.25, 2.0**-10, 1], 100)
    rounded = round_to_grid(values, bounds, steps, random.Random(0))
    assert not (rounded % grid).any()
    assert (np.abs(rounded - values) < grid).all()
    assert np.array_equal(round_to_grid(rounded, bounds, steps, random.Random(1)), rounded)


@pytest.mark.parametrize("value", [0.0, 1.0, -3.0, 2.0**50 - 1])
def test_no_dither_changes_a_multiple(value):
    assert (round_segment(np.full(500_000, value), 1.0) == value).all()


@pytest.mark.parametrize("value", [0.01, -0.3, 0.5, 2.0**48 + 0.25])
def test_rounding_is_unbiased(value):
    errors = round_segment(np.full(100_000, value), 1.0) - value
    assert abs(errors.mean()) < 4 * errors.std() / math.sqrt(len(errors))


@pytest.mark.parametrize(
    ("value", "step", "expected"),
    [(2.0**-1001, 5e-324, {0, 2.0**-1000}), (2.0**50 - 0.5, 1e-300, {2.0**50 - 2, 2.0**50})],
)
def test_a_grid_that_is_too_fine_is_coarsened(value, step, expected):
    assert set(round_segment([value] * 100, step).tolist()) == expected


def test_encoding_is_lossless_and_ignores_the_sign_of_zero():
    for seed in range(300):
        values, bounds = generate_stripe(seed)
        values.flags.writeable = False
        data = encode_exact(values, bounds)
        decoded = decode_exact(memoryview(data), bounds)
        assert decoded.tobytes() == (values + 0.0).tobytes(), seed
        assert decoded.flags.writeable
        assert encode_exact(decoded, bounds) == data, seed


@pytest.mark.parametrize("sign", [1, -1])
def test_integers_next_to_each_power_of_two_are_lossless(sign):
    for bit_count in range(66):
        for offset in (-1, 0, 1):
            values = sign * np.array([1, 1, 2.0**bit_count + offset])
            assert np.array_equal(decode_exact(encode_exact(values, (0, 3)), (0, 3)), values)


@pytest.mark.parametrize(("segment_count", "scale"), [(1, 1), (100, 1), (1, 2.0**12), (1, 2.0**30)])
def test_gaussian_integers_cost_little_more_than_their_entropy(segment_count, scale):
    rng, bounds = np.random.default_rng(0), tuple(range(0, 200_001, 200_000 // segment_count))
    sigmas = np.repeat(scale * np.geomspace(100, 5000, segment_count), np.diff(bounds))
    entropy_bits = np.log2(sigmas * math.sqrt(2 * math.pi * math.e)).mean()
    assert measure_bits_per_value(np.rint(rng.normal(0, sigmas)) / 1024, bounds) < entropy_bits + 0.15


@pytest.mark.parametrize(("density", "max_bits"), [(0, 0.001), (0.001, 0.04), (0.01, 0.25), (0.5, 7.2)])
def test_zeros_are_nearly_free(density, max_bits):
    rng = np.random.default_rng(0)
    values = np.rint(rng.normal(0, 1000, 100_000)) * (rng.random(100_000) < density)
    assert measure_bits_per_value(values, (0, len(values))) < max_bits


@pytest.mark.parametrize(
    "data",
    [
        encode_exact(np.array([-1.1e100]), (0, 1)),
        *(struct.pack("<Bhd", 127, 0, value) for value in (math.nan, math.inf, 1.1e100)),
    ],
)
def test_values_out_of_range_are_rejected(data):
    with pytest.raises(ProtocolError, match=r"magnitudes|non-finite"):
        decode_exact(data, (0, 1))


@pytest.mark.parametrize("seed", range(5))
def test_fuzzed_payloads_are_rejected_or_in_range(seed):
    values, bounds = generate_stripe(seed) if seed else (np.eye(20).ravel(), (0, 400))

    def parse_payload(data):
        decoded = decode_exact(data, bounds)
        assert decoded.shape == values.shape
        assert (np.abs(decoded) <= 1e100).all()

    fuzz_parser(parse_payload, [encode_exact(values, bounds)], ProtocolError, case_count=300, seed=seed)


def test_step_of_zero_rounds_to_the_finest_grid():
    values = 0.69 * np.random.default_rng(0).standard_normal(1000)
    rounded = round_to_grid(values, (0, 1000), np.zeros(1), random.Random(0))
    assert np.abs(rounded - values).max() <= 2.0**-49 * np.abs(values).max()


@pytest.mark.parametrize("step", [1e-12, 1e-6, 2.0**-14, 1e-2, 100.0])
@pytest.mark.parametrize("size", [300, 40_000])
def test_rounded_integers_have_the_encoding_and_the_grids_of_their_values(step, size):
    bounds = 0, size, 2 * size, 3 * size, 3 * size + 1
    values = np.random.default_rng(size).standard_normal(bounds[-1]).clip(-1 + 1e-9, 1 - 1e-9)
    values[size : 2 * size], values[2 * size : 3 * size] = 0, np.rint(values[2 * size : 3 * size])
    rounded = round_to_fixed_point(values, bounds, np.full(4, step), random.Random(0))
    data = encode_fixed_point(rounded, bounds)
    cached, decoded = decode_fixed_point(data, bounds), decode_fixed_point(bytearray(data), bounds)
    assert cached is rounded
    for actual, expected in zip(rounded, decoded, strict=True):
        np.testing.assert_array_equal(actual, expected, strict=True)
    assert data == encode_exact(round_to_grid(values, bounds, np.full(4, step), random.Random(0)), bounds)


@pytest.mark.parametrize("sigma", [3, 4, 8])
def test_narrow_normal_integers_need_no_bitmap_of_their_zeros(sigma):
    values = np.rint(np.random.default_rng(sigma).normal(size=200_000) * sigma)
    assert len(encode_exact(values, (0, len(values)))) * 8 / len(values) < np.log2(4.133 * sigma) + 0.07
