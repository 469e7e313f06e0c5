"""The delta codec: exact decoding, closeness to the entropy and malformed input."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from pushsum.tensors.delta_codec import decode_deltas, encode_deltas

from pushsum.errors import ProtocolError
from tests.codec.codec_inputs import SCALES, SIZES, corrupt_bytes

pytestmark = pytest.mark.filterwarnings("error")


@settings(max_examples=200, derandomize=True, deadline=None)
@given(st.lists(st.tuples(SIZES, SCALES, SCALES), min_size=1, max_size=5), st.integers(0, 2**32))
def test_any_scales_decode_to_the_returned_points(segments, seed):
    sizes, scales, steps = map(np.array, zip(*segments, strict=True))
    bounds = (0, *sizes.cumsum().tolist())
    values = np.random.default_rng(seed).laplace(size=bounds[-1]) * scales.repeat(sizes)
    payload, points = encode_deltas(values, bounds, steps)
    assert decode_deltas(payload, bounds).tobytes() == points.tobytes()
    tolerances = (0.51 * steps + 1e-5 * scales + 1e-30).repeat(sizes)
    assert (np.abs(points - values.clip(-(2.0**127), 2.0**127)) <= tolerances).all()


@pytest.mark.parametrize("spread", [0, 0.7, 1.5, 2.5, 4, 100])
@pytest.mark.parametrize(("degrees_of_freedom", "max_excess"), [(1000, 0.07), (3, 0.2)])
def test_size_is_close_to_the_entropy(spread, degrees_of_freedom, max_excess):
    values = np.random.default_rng(0).standard_t(degrees_of_freedom, 150_000) * spread
    payload, points = encode_deltas(values, (0, len(values)), np.ones(1))
    frequencies = np.unique(points, return_counts=True)[1] / len(values)
    assert 8 * len(payload) / len(values) < max_excess - frequencies @ np.log2(frequencies)


def test_corrupt_payload_raises_protocol_error_or_decodes_to_finite_values():
    rng, bounds, error_count = np.random.default_rng(1), (0, 10, 700), 0
    payload, _ = encode_deltas(rng.standard_t(2, 700), bounds, np.array([0, 0.1]))
    for _ in range(3000):
        try:
            assert np.isfinite(decode_deltas(corrupt_bytes(payload, rng), bounds)).all()
        except ProtocolError:
            error_count += 1
    assert error_count > 1000


def test_payload_that_expands_past_the_bounds_is_refused():
    payload, _ = encode_deltas(np.zeros(100_000), (0, 100_000), np.ones(1))
    with pytest.raises(ProtocolError, match="exactly 5 bytes"):
        decode_deltas(payload, (0, 10))
