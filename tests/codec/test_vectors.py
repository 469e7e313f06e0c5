"""Coded vectors and updates: exact decoding, rounding, closeness to the entropy and malformed input."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from pushsum.codec.integers import MAX_INTEGER, decode_integers, encode_integers
from pushsum.codec.packing import Reader
from pushsum.codec.updates import CodedUpdate, decode_update, encode_update
from pushsum.codec.vectors import (
    MAX_MAGNITUDE,
    STEP_EXACT,
    STEP_FLOAT32,
    STEP_OMITTED,
    decode_vector,
    encode_exact,
    encode_rounded,
    read_vector,
    take_samples,
)
from pushsum.errors import ProtocolError
from pushsum.tensors.stripes import split_stripes
from tests.codec.codec_inputs import SCALES, SIZES
from tests.fuzzing import fuzz_parser, limit_memory

pytestmark = pytest.mark.filterwarnings("error")


@settings(max_examples=200, derandomize=True, deadline=None)
@given(st.lists(st.tuples(SIZES, SCALES, SCALES), min_size=1, max_size=5), st.integers(0, 2**32))
def test_any_scales_round_to_half_a_step_and_the_sender_reads_the_same_bits(segments, seed):
    sizes, scales, steps = map(np.array, zip(*segments, strict=True))
    scales, steps = scales.clip(max=1e90), steps.clip(max=1e90)
    bounds, steps = (0, *sizes.cumsum().tolist()), np.maximum(steps, np.maximum(1e-6 * scales, 1e-200))
    values = np.random.default_rng(seed).laplace(size=bounds[-1]) * scales.repeat(sizes)
    data = encode_rounded(values, bounds, steps) or bytes(len(steps))
    decoded = decode_vector(data, bounds)
    assert read_vector(data, bounds).tobytes() == decoded.tobytes()
    assert (np.abs(decoded - values) <= 0.500001 * steps.repeat(sizes)).all()


@pytest.mark.parametrize("step", [STEP_EXACT, STEP_FLOAT32, 1e299])
def test_sender_refuses_a_magnitude_that_no_receiver_would_decode(step):
    with pytest.raises(ProtocolError, match=r"out of range|exceed"):
        read_vector(encode_rounded(np.full(4, 1e300), (0, 4), np.array([step])), (0, 4))


def test_special_steps_select_their_codings_and_large_indexes_are_clipped():
    steps = np.array([STEP_OMITTED, STEP_EXACT, STEP_FLOAT32, 1.0])
    decoded = decode_vector(encode_rounded(np.full(4, 1e60 / 3), range(5), steps, factor=2.0), range(5))
    assert decoded.tolist() == [0, 2e60 / 3, pytest.approx(2e60 / 3, rel=2**-24), 2 * MAX_INTEGER]
    assert encode_rounded(np.full(4, 0.4), (0, 1, 4), np.ones(2)) == b""


def test_dithered_rounding_averages_down_and_its_remainder_costs_nothing():
    values, bounds, steps, remainders = np.full(5000, 0.1), (0, 5000), np.ones(1), []
    for seed in np.random.default_rng(0).integers(2**47, size=100).tolist():
        remainders.append(values - decode_vector(encode_rounded(values, bounds, steps, seed), bounds))
        assert encode_rounded(remainders[-1], bounds, steps, seed) == b""
    # One remainder has a standard deviation of 0.3.
    assert np.sqrt(np.mean(np.mean(remainders, axis=0) ** 2)) < 0.033


@pytest.mark.parametrize("spread", [0.7, 1.5, 2.5, 4, 100])
@pytest.mark.parametrize(("degrees_of_freedom", "max_excess"), [(1000, 0.07), (3, 0.2)])
def test_size_is_close_to_the_entropy(spread, degrees_of_freedom, max_excess):
    values = np.random.default_rng(0).standard_t(degrees_of_freedom, 150_000) * spread
    data = encode_rounded(values, (0, len(values)), np.ones(1))
    frequencies = np.unique(np.rint(values), return_counts=True)[1] / len(values)
    assert 8 * len(data) / len(values) < max_excess - frequencies @ np.log2(frequencies)


@pytest.mark.parametrize("size", [1, 33, 5000])
@pytest.mark.parametrize(
    ("dtype", "scale"), [("f4", 1), ("f4", 2.0**-140), ("f8", 1), ("f8", 2.0**-1060), ("f8", 2.0**200)]
)
def test_exact_encoding_is_lossless(size, dtype, scale):
    noise = np.random.default_rng(size).normal(size=size)
    segments = [noise, 0 * noise, np.rint(3 * noise), np.rint(1e6 * noise), np.rint(noise / 4), noise.astype("f2")]
    values, bounds = (np.concatenate(segments) * scale).astype(dtype), range(0, 7 * size, size)
    np.testing.assert_array_equal(decode_vector(encode_exact(values, bounds), bounds), values)


def test_nearby_reference_leaves_only_the_low_bits():
    rng, bounds = np.random.default_rng(0), (0, 10, 8000)
    reference = np.rint(rng.normal(size=8000) * 3000) / 1024
    values = reference + rng.integers(-2, 3, 8000) / 1024
    data = encode_exact(values, bounds, take_samples(reference))
    assert 8 * len(data) / len(values) < 4
    np.testing.assert_array_equal(decode_vector(data, bounds, reference), values)
    with pytest.raises(ProtocolError, match="unexpected segment coding"):
        decode_vector(data, bounds)


@pytest.mark.parametrize("count", [1, 2, 33, 1025])
@pytest.mark.parametrize("scale", [0, 0.2, 8, 1e4, 1e9])
def test_integers_round_trip(count, scale):
    indexes = (np.random.default_rng(count).standard_cauchy(count) * scale).clip(-MAX_INTEGER, MAX_INTEGER).astype("i4")
    reader = Reader(b"".join(encode_integers(indexes)))
    np.testing.assert_array_equal(decode_integers(reader, count), indexes, strict=True)
    reader.check_exhausted()


@pytest.mark.parametrize("is_rounded", [False, True])
@pytest.mark.parametrize("density", [0.01, 1])
def test_logged_update_is_lossless_also_where_the_sample_missed_a_fine_value(is_rounded, density):
    rng, stripes = np.random.default_rng(0), split_stripes((0, 7, 9001), 3)
    delta = rng.normal(size=9001) * (rng.random(9001) < density)
    delta = np.rint(4 * delta) / 4 if is_rounded else delta
    delta[1] = 1 / 3
    update = encode_update(delta, stripes)
    assert isinstance(update, CodedUpdate) == is_rounded
    np.testing.assert_array_equal(np.concatenate([decode_update(update, each, 9001) for each in stripes]), delta)


def test_fuzzed_vector_is_refused_or_decodes_to_bounded_values():
    rng, bounds = np.random.default_rng(1), (0, 3, 4200)
    values, reference = rng.normal(size=4200), np.rint(1000 * rng.normal(size=4200))
    samples = [
        *(
            encode_rounded(values, bounds, np.array(steps))
            for steps in ([0, 0.3], [-1, 5.0], [np.inf, 5.0], [np.inf, 1])
        ),
        encode_rounded(rng.standard_t(2, 4200), bounds, np.full(2, 0.01)),
        *(encode_exact(values.astype(dtype), bounds) for dtype in ("f4", "f8")),
        encode_exact(reference + np.rint(values), bounds, take_samples(reference)),
    ]

    def parse_vector(data):
        assert np.abs(decode_vector(data, bounds, reference)).max() <= MAX_MAGNITUDE

    fuzz_parser(parse_vector, samples, ProtocolError, case_count=3000)


def test_payload_that_expands_past_its_count_is_refused():
    data = b"".join(encode_integers(np.zeros(4_000_000, np.int32)))
    with limit_memory(2**20), pytest.raises(ProtocolError, match="exactly 5 bytes"):
        decode_integers(Reader(data), 10)


@pytest.mark.parametrize("value", [1 / 3, 1e60, 1e-300, -0.5])
def test_a_sparse_exact_segment_is_compressed_without_loss(value):
    values, bounds = np.zeros(4096), (0, 4096)
    values[::64] = value
    data = encode_rounded(values, bounds, np.array([STEP_EXACT]))
    assert len(data) < values.nbytes / 8
    assert read_vector(data, bounds).tobytes() == decode_vector(data, bounds).tobytes() == values.tobytes()
