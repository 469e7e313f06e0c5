"""Extents, batch formats and sums of masked uploads."""

import itertools
import struct

import numpy as np
import pytest

from pushsum.codec.masked_sums import (
    REFINEMENT_PRIMES,
    MaskedSum,
    MaskedUpload,
    contains_extent,
    mask_values,
    measure_extent,
    plan_format,
    widen_extent,
)
from pushsum.codec.masking import MaskKeys
from pushsum.codec.packing import Reader, split_digits, unpack_digits
from pushsum.errors import ProtocolError
from tests.fuzzing import fuzz_parser

pytestmark = pytest.mark.filterwarnings("error")

BOUNDS = (0, 1, 1, 12, 312, 4500)
SEEDS = (b"next", b"previous")


def generate_values(rng, max_bit_count=12):
    lengths = np.diff(BOUNDS)
    limits = np.repeat(2 ** rng.uniform(0, max_bit_count, len(lengths)) * (rng.random(len(lengths)) < 0.8), lengths)
    return np.rint(rng.uniform(-limits, limits)) * np.repeat(2.0 ** rng.integers(-24, -20, len(lengths)), lengths)


def plan_batch(members, bounds):
    return plan_format([measure_extent(values, bounds) for values in members], bounds)


def run_batch(members, bounds, seeds=None):
    """Return the finished sum, and the bytes that each member has sent."""
    batch_format = plan_batch(members, bounds)
    seeds = seeds or [(bytes([index]), bytes([(index - 1) % len(members)])) for index in range(len(members))]
    total = MaskedSum(bounds, batch_format)
    uploads = [MaskedUpload(values, bounds, batch_format, each) for values, each in zip(members, seeds, strict=True)]
    for upload in uploads:
        total.add_upload(data := upload.encode())
    size_bytes = len(data)
    while frame_bitmap := total.find_wrapped_frames():
        for upload in uploads:
            total.add_refinement(data := upload.encode_refinement(total.refinement_count, frame_bitmap))
        size_bytes += len(data)
    return total, size_bytes


def compute_masked_sum(members, bounds, seeds=None):
    return run_batch(members, bounds, seeds)[0].compute_values()


def draw_members(kind, rng, shape):
    normal = rng.normal(size=shape)
    return {
        "independent": normal,
        "correlated": 0.7 * normal + 0.7 * normal[0, ::-1],
        "equal": np.tile(normal[0], (shape[0], 1)),
        "heavy-tailed": rng.standard_t(2, shape),
        "sparse": normal * (rng.random(shape) < 0.002),
        "equal-sparse": np.tile(rng.random(shape[1]) < 0.002, (shape[0], 1)) * 1.0,
    }[kind]


@pytest.mark.parametrize("scale", [1, 300, 40_000])
@pytest.mark.parametrize("kind", ["independent", "correlated", "equal", "heavy-tailed", "sparse", "equal-sparse"])
def test_every_wrap_is_repaired(kind, scale):
    bounds = (0, 3, 300, 9000, 9001, 30_000)
    for member_count in (2, 10, 40):
        members = np.rint(scale * draw_members(kind, np.random.default_rng(member_count), (member_count, bounds[-1])))
        assert np.array_equal(compute_masked_sum(members, bounds), members.sum(axis=0)), member_count


@pytest.mark.parametrize(
    ("kind", "refinement_count", "max_excess_bits"), [("independent", 0, 1.5), ("correlated", 1, 1.8), ("equal", 2, 2)]
)
def test_an_upload_is_close_to_the_entropy_of_the_sum(kind, refinement_count, max_excess_bits):
    members = np.rint(500 * draw_members(kind, np.random.default_rng(0), (12, 100_000)))
    total, size_bytes = run_batch(members, (0, 100_000))
    assert total.refinement_count == refinement_count
    assert 8 * size_bytes / 100_000 < np.log2(4.13 * members.sum(axis=0).std()) + max_excess_bits


def test_a_refinement_has_only_the_frames_that_wrapped():
    members = np.rint(500 * np.random.default_rng(0).normal(size=(10, 100_000)))
    _, expected_bytes = run_batch(members, (0, 100_000))
    members[:, 50_000] = 2000
    total, size_bytes = run_batch(members, (0, 100_000))
    assert np.array_equal(total.compute_values(), members.sum(axis=0))
    assert 0 < size_bytes - expected_bytes < 1000


@pytest.mark.parametrize("refinement_index", [0, 1])
def test_a_single_refinement_is_uniform_and_independent_of_the_upload(refinement_index):
    values, bounds, prime = np.ones(32_768), (0, 32_768), REFINEMENT_PRIMES[refinement_index]
    upload = MaskedUpload(values, bounds, batch_format := plan_batch([values], bounds), SEEDS)
    total = MaskedSum(bounds, batch_format)
    total.add_upload(upload.encode())
    digits = unpack_digits(Reader(upload.encode_refinement(refinement_index, b"\xff")), len(values), prime)
    _, upload_indexes = np.unique(total.compute_values(), return_inverse=True)
    counts = np.bincount(upload_indexes * prime + digits)
    assert len(counts) * counts.var() / counts.mean() < len(counts) + 5 * np.sqrt(2 * len(counts))


def test_fuzzed_frame_bitmaps_are_rejected_or_answered():
    values = np.rint(500 * np.random.default_rng(0).normal(size=40_000))
    upload = MaskedUpload(values, (0, 40_000), plan_batch([values], (0, 40_000)), SEEDS)
    fuzz_parser(lambda data: upload.encode_refinement(0, data), [b"\x21\x80"], ProtocolError, case_count=200)


def test_the_sum_is_exact_on_mixed_grids():
    for seed in range(60):
        rng = np.random.default_rng(seed)
        members = [generate_values(rng, rng.choice([2, 16, 45])) for _ in range(rng.integers(2, 7))]
        assert np.array_equal(compute_masked_sum(members, BOUNDS), sum(members)), seed


@pytest.mark.parametrize("member_count", [2, 3])
def test_masks_from_derived_seeds_cancel(member_count):
    keys = [MaskKeys() for _ in range(member_count)]
    seeds = [
        key.derive_seeds(7, keys[index - 1].public_key, keys[(index + 1) % member_count].public_key)
        for index, key in enumerate(keys)
    ]
    members = [generate_values(np.random.default_rng(seed)) for seed in range(member_count)]
    assert np.array_equal(compute_masked_sum(members, BOUNDS, seeds), sum(members))


@pytest.mark.parametrize("count", [3, 300, 4200])
@pytest.mark.parametrize("step", [1.0, 5e-324])
def test_extreme_sums_do_not_wrap(count, step):
    for peak in [*range(1, 20), *(factor * 2.0**exponent for exponent in range(5, 61) for factor in (1, 1.8))]:
        values = np.resize(np.floor([peak, -peak, 1.0]), count) * step
        assert np.array_equal(compute_masked_sum([values, values], (0, count)), 2 * values), peak


@pytest.mark.parametrize(
    "members",
    [[[1, 2.0**61], [1, 2.0**61]], [[1, 0], [2.0**-70, 0]], [[1, 1e-30], [0, 0]], [[-1e90, 1e80], [5e-324, 1]]],
)
@pytest.mark.parametrize("count", [2, 300])
def test_a_sum_of_over_63_bits_loses_only_its_lowest_bits(members, count):
    members = np.tile(members, count // 2)
    error = compute_masked_sum(members, (0, count)) - members.sum(axis=0)
    assert np.abs(error).max() <= 2.0**-56 * np.abs(members).max()


def test_no_format_holds_a_sum_that_is_too_large():
    assert plan_batch(np.array([[2.0**332, 0], [2.0**332, 0]]), (0, 2)) is None


def test_an_upload_is_close_to_the_size_of_the_smallest_modulus():
    for peak in (301, 4097, 70_001):
        values, bounds = np.full(50_000, float(peak)), (0, 50_000)
        # A short segment's extent is a bound.
        batch_format = plan_format([measure_extent(values[:1], (0, 1))] * 4, bounds)
        upload = mask_values(values, bounds, batch_format, SEEDS)
        assert 8 * len(upload) / len(values) < np.log2(8 * peak) + 0.25


def test_all_zero_segments_take_no_bytes():
    values = np.zeros(BOUNDS[-1])
    assert mask_values(values, BOUNDS, plan_batch([values, values], BOUNDS), SEEDS) == b""


@pytest.mark.parametrize(("significand", "shift"), [(3, 0), (1, 9), (31, 7), (17, 9)])
def test_a_single_upload_is_uniform(significand, shift):
    bounds, modulus, batch_format = (0, 200_000), significand << shift, struct.pack("<hBB", 0, significand, shift)
    total = MaskedSum(bounds, batch_format)
    total.add_upload(mask_values(np.ones(bounds[-1]), bounds, batch_format, SEEDS))
    counts = np.bincount(total.compute_values().astype(int) % modulus, minlength=modulus)
    chi_squared = modulus * counts.var() / counts.mean()
    assert chi_squared < modulus + 5 * np.sqrt(2 * modulus)


def test_every_incomplete_sum_is_uniform():
    bounds, batch_format, keys = (0, 65_536), struct.pack("<hBB", 0, 1, 4), [MaskKeys() for _ in range(4)]

    def create_upload(index, batch_id):
        seeds = keys[index].derive_seeds(batch_id, keys[index - 1].public_key, keys[(index + 1) % 4].public_key)
        return mask_values(np.zeros(bounds[-1]), bounds, batch_format, seeds)

    uploads = [create_upload(index, 1) for index in range(4)]
    subsets = [each for count in (1, 2, 3) for each in itertools.combinations(uploads, count)]
    for subset in (*subsets, [*uploads[:3], create_upload(3, 2)]):
        total = MaskedSum(bounds, batch_format)
        for upload in subset:
            total.add_upload(upload)
        # The limit is 10 standard deviations, since the keys are not seeded.
        assert np.abs(np.bincount(total.compute_values().astype(int) % 16, minlength=16) - 4096).max() < 620


@pytest.mark.parametrize("value", [2.0, 32.0, -32.0, 5e-324, 1e308, np.inf])
def test_values_that_the_format_cannot_hold_are_rejected(value):
    with pytest.raises(ProtocolError):
        mask_values(np.array([value]), (0, 1), struct.pack("<hBB", 2, 16, 0), SEEDS)


def test_fuzzed_extents_are_rejected_or_give_a_valid_format():
    values = generate_values(np.random.default_rng(1))
    extent = measure_extent(values, BOUNDS)

    def parse_extent(data):
        if (batch_format := plan_format([extent, data], BOUNDS)) is not None:
            mask_values(values, BOUNDS, batch_format, SEEDS)

    fuzz_parser(parse_extent, [extent], ProtocolError)


def test_fuzzed_formats_are_rejected_or_give_the_exact_sum():
    values = generate_values(np.random.default_rng(1))

    def parse_format(data):
        total = MaskedSum(BOUNDS, data)
        total.add_upload(mask_values(values, BOUNDS, data, SEEDS))
        total.add_upload(mask_values(0 * values, BOUNDS, data, SEEDS[::-1]))
        assert bool(total.find_wrapped_frames()) != np.array_equal(total.compute_values(), values)

    fuzz_parser(parse_format, [plan_batch([values], BOUNDS)], ProtocolError)


def test_a_rejected_upload_leaves_the_sum_unchanged():
    values = generate_values(np.random.default_rng(1))
    batch_format = plan_batch([values, values], BOUNDS)
    total = MaskedSum(BOUNDS, batch_format)

    def parse_upload(data):
        expected = total.compute_values()
        try:
            total.add_upload(data)
        except ProtocolError:
            assert np.array_equal(total.compute_values(), expected)
            raise

    fuzz_parser(parse_upload, [mask_values(values, BOUNDS, batch_format, SEEDS)], ProtocolError, case_count=400)


@pytest.mark.parametrize(("radix", "digit_count"), [(3, 8), (25, 3), (127, 2)])
def test_the_digits_of_one_mask_word_identify_it(radix, digit_count):
    numbers = np.arange(radix**digit_count, dtype=np.uint16)
    digits = split_digits(numbers, radix, digit_count).reshape(digit_count, -1)
    assert digits.max() == radix - 1 and np.array_equal(radix ** np.arange(digit_count) @ digits, numbers)


@pytest.mark.parametrize(("scale", "is_contained"), [(0, True), (0.5, True), (2, True), (2**-4, False), (16, False)])
def test_a_format_for_a_widened_extent_holds_the_values_that_it_contains(scale, is_contained):
    bounds, values = (0, 8, 40), np.arange(-19.0, 21.0)
    extent = widen_extent(measure_extent(values, bounds), bounds)
    assert contains_extent(extent, measure_extent(scale * values, bounds), bounds) == is_contained
    if is_contained:
        batch_format = plan_format([extent, extent], bounds)
        total = MaskedSum(bounds, batch_format)
        for seeds in (SEEDS, SEEDS[::-1]):
            total.add_upload(mask_values(scale * values, bounds, batch_format, seeds))
        assert not total.find_wrapped_frames() and (total.compute_values() == 2 * scale * values).all()
