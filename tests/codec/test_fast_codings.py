"""The Rice and sparse codings."""

import contextlib

import numpy as np
import pytest

from pushsum.codec.integers import encode_integers
from pushsum.codec.packing import Reader
from pushsum.codec.rice import decode_rice, encode_rice
from pushsum.codec.vectors import decode_vector, encode_exact
from pushsum.errors import ProtocolError


@pytest.mark.parametrize("size", [20_000, 20_001])
@pytest.mark.parametrize("rms", [2.8, 170, 2800, 11_000, 9e7])
def test_rice_code_is_lossless_and_as_small_as_the_huffman_code(size, rms):
    indexes = np.rint(np.random.default_rng(0).normal(0, rms, size)).astype(np.int32)
    data = b"".join(encode_rice(indexes))
    assert np.array_equal(decode_rice(Reader(data), size), indexes)
    assert len(data) <= sum(map(len, encode_integers(indexes)))


def test_rice_code_declines_other_distributions():
    rng = np.random.default_rng(0)
    for values in (rng.laplace(0, 50, 20_000), rng.normal(100, 5, 20_000), rng.standard_t(2, 20_000) * 50):
        assert encode_rice(values.astype(np.int32)) is None


@pytest.mark.parametrize("step", [0.006, 40.0], ids=["normal", "sparse"])
def test_corrupt_segment_is_refused_or_finite(step):
    rng, bounds = np.random.default_rng(0), (0, 10_001)
    data = encode_exact(np.floor(rng.normal(size=bounds[-1]) / step + rng.random(bounds[-1])), bounds)
    for offset in [*range(40), *rng.integers(len(data), size=40)]:
        with pytest.raises(ProtocolError):
            decode_vector(data[:offset], bounds)
        for bit in range(8):
            corrupt = bytearray(data)
            corrupt[offset] ^= 1 << bit
            with contextlib.suppress(ProtocolError):
                assert np.isfinite(decode_vector(corrupt, bounds)).all()
