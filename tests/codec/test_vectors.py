"""Coded vectors: exact decoding, older releases' codings, closeness to the entropy and malformed input."""

from pathlib import Path

import numpy as np
import pytest

from pushsum.codec.integers import MAX_INTEGER, decode_integers, encode_integers
from pushsum.codec.packing import Reader
from pushsum.codec.vectors import (
    MAX_MAGNITUDE,
    decode_vector,
    encode_exact,
)
from pushsum.errors import ProtocolError
from tests.fuzzing import fuzz_parser, limit_memory

pytestmark = pytest.mark.filterwarnings("error")

OLD_VECTORS = dict(np.load(Path(__file__).with_name("old_vectors.npz")))
OLD_CODINGS, OLD_BOUNDS = ("float64", "float32", "any_step", "residues", "rotated"), (0, 3, 300)


@pytest.mark.parametrize("spread", [0.7, 1.5, 2.5, 4, 100])
@pytest.mark.parametrize(("degrees_of_freedom", "max_excess"), [(1000, 0.07), (3, 0.2)])
def test_size_is_close_to_the_entropy(spread, degrees_of_freedom, max_excess):
    values = np.random.default_rng(0).standard_t(degrees_of_freedom, 150_000) * spread
    data = encode_exact(np.rint(values), (0, len(values)))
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


@pytest.mark.parametrize("name", OLD_CODINGS)
def test_a_vector_of_release_0_4_decodes_to_the_same_bits(name):
    values = decode_vector(OLD_VECTORS[name].tobytes(), OLD_BOUNDS, OLD_VECTORS["reference"])
    assert values.tobytes() == OLD_VECTORS[f"{name}_values"].tobytes()


def test_residues_are_refused_without_a_reference():
    with pytest.raises(ProtocolError, match="unexpected segment coding"):
        decode_vector(OLD_VECTORS["residues"].tobytes(), OLD_BOUNDS)


@pytest.mark.parametrize("count", [1, 2, 33, 1025])
@pytest.mark.parametrize("scale", [0, 0.2, 8, 1e4, 1e9])
def test_integers_round_trip(count, scale):
    indexes = (np.random.default_rng(count).standard_cauchy(count) * scale).clip(-MAX_INTEGER, MAX_INTEGER).astype("i4")
    reader = Reader(b"".join(encode_integers(indexes)))
    np.testing.assert_array_equal(decode_integers(reader, count), indexes, strict=True)
    reader.check_exhausted()


@pytest.mark.parametrize("is_old", [False, True])
def test_fuzzed_vector_is_refused_or_decodes_to_bounded_values(is_old):
    rng, bounds, reference = np.random.default_rng(1), OLD_BOUNDS if is_old else (0, 3, 4200), OLD_VECTORS["reference"]
    values = rng.normal(size=bounds[-1])
    arrays = (
        np.rint(3 * values),
        np.rint(values / 5),
        np.rint(100 * rng.standard_t(2, len(values))),
        values.astype("f4"),
    )
    samples = [encode_exact(each, bounds) for each in (*arrays, values)]
    samples, reference = (
        ([OLD_VECTORS[name].tobytes() for name in OLD_CODINGS], reference) if is_old else (samples, values)
    )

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
    data = encode_exact(values, bounds)
    assert len(data) < values.nbytes / 8
    assert decode_vector(data, bounds).tobytes() == values.tobytes()
