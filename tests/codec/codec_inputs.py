"""Inputs that the tests of both codecs share."""

from hypothesis import strategies as st

SCALES = st.sampled_from([0.0, 1e-300, 1e-42, 1e-30, 1e-7, 1e-2, 1.0, 300.0, 1e30, 1e38, 1e300])
SIZES = st.sampled_from([1, 2, 17, 255, 256, 257, 1500, 33_000])


def corrupt_bytes(data, rng):
    """Return `data` truncated, extended, or with a few bytes replaced, mostly in its headers."""
    data = bytearray(data)
    kind = rng.integers(6)
    if kind == 0:
        return data[: rng.integers(len(data))]
    if kind == 1:
        return data + b"\0"
    for _ in range(rng.integers(1, 4)):
        data[rng.integers(len(data) if kind == 2 else min(len(data), 80))] = rng.choice([0, 1, 255, rng.integers(256)])
    return data
