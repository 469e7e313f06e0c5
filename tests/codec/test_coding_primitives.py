"""Mixed-radix packing, the repair table and the parity code, each on its own."""

import math

import numpy as np
import pytest

from pushsum.codec.packing import Reader, compute_packed_size, pack_digits, unpack_digits
from pushsum.storage.migrations.lattice import parity_code, repair_table


@pytest.mark.parametrize("radix", [1, 2, 3, 9, 16, 17, 255, 256, 257, 65535, 65536])
@pytest.mark.parametrize("count", [1, 33, 1001, 40_000])
def test_digits_round_trip_in_nearly_their_entropy(radix, count):
    for digits in (np.random.default_rng(0).integers(radix, size=count), np.full(count, radix - 1)):
        packed = pack_digits(digits.astype(np.int32), radix)
        assert np.array_equal(unpack_digits(Reader(packed), count, radix), digits)
        assert len(packed) == compute_packed_size(count, radix) <= count * (math.log2(radix) + 0.005) / 8 + 40


@pytest.mark.parametrize(("width", "error_count", "max_magnitude"), [(128, 220, 1), (512, 800, 8), (2048, 3600, 2)])
def test_repair_table_corrects_sparse_errors(width, error_count, max_magnitude):
    rng, size = np.random.default_rng(width), 1 << 17
    values = rng.integers(-(1 << 20), 1 << 20, size, np.int32)
    guesses = values.copy()
    magnitudes = np.minimum(rng.geometric(0.7, error_count), max_magnitude)
    guesses[rng.choice(size, error_count, replace=False)] += magnitudes * rng.choice([-1, 1], error_count)
    cells = repair_table.build_table(values, width) - repair_table.build_table(guesses, width)
    np.add.at(guesses, *repair_table.peel_errors(cells, width, size))
    assert np.array_equal(guesses, values)


def test_parity_code_finds_the_bits_that_wrapped():
    differences = np.random.default_rng(0).normal(size=100_000) / 4.4
    wraps = np.rint(differences).astype(np.int32)
    reliabilities = ((1 - 2 * np.abs(differences - wraps)) * parity_code._MAX_RELIABILITY).astype(np.int8)
    width = 8217
    assert parity_code.count_checks(width) <= 0.25 * len(wraps)
    flips = parity_code._find_flips(reliabilities, parity_code._compute_parities(wraps, width), width, 50)
    assert np.count_nonzero(wraps) > 2500
    assert len(np.setxor1d(flips, np.flatnonzero(wraps))) < 100
