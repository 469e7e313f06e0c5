import itertools
import random
from dataclasses import replace

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from pushsum.codec.batch_plan import (
    Rounding,
    SegmentDeclaration,
    SegmentFormat,
    check_declarations,
    check_plan,
    plan_batch,
    round_up_peaks,
)
from pushsum.codec.key_agreement import compute_public_key, compute_shared_secret
from pushsum.codec.masking import BatchCodec, MaskKeys, apply_keystream
from pushsum.codec.rotation import compute_rotated_size, invert_rotation, rotate_segment
from pushsum.codec.vectors import decode_vector, read_vector
from pushsum.errors import ProtocolError


def mask_uploads(codec, indexes_by_member, batch_id=1, keys=None):
    keys = keys or [MaskKeys() for _ in indexes_by_member]
    uploads = []
    for position, indexes in enumerate(indexes_by_member):
        neighbors = keys[position - 1], keys[(position + 1) % len(keys)]
        seeds = keys[position].derive_seeds(batch_id, *(each.public_key for each in neighbors))
        uploads.append(codec.encode_masked(indexes, seeds))
    return uploads


def sum_uploads(codec, uploads):
    return codec.convert_to_indexes([sum(each) for each in zip(*map(codec.decode_residues, uploads), strict=True)])


def test_x25519_matches_the_cryptography_package():
    rng = np.random.default_rng(0)
    for _ in range(20):
        private_key, other_key = rng.bytes(32), rng.bytes(32)
        reference = X25519PrivateKey.from_private_bytes(private_key)
        assert compute_public_key(private_key) == reference.public_key().public_bytes_raw()
        expected_secret = reference.exchange(X25519PublicKey.from_public_bytes(other_key))
        assert compute_shared_secret(private_key, other_key) == expected_secret


@pytest.mark.parametrize("size", [1, 3, 70, 1025, 4096, 156_250])
def test_rotation_is_orthonormal_and_pads_little(size):
    values = np.random.default_rng(size).standard_normal(size)
    rotated = rotate_segment(values)
    assert size <= len(rotated) == compute_rotated_size(size) <= size * 33 / 32
    assert np.linalg.norm(rotated) == pytest.approx(np.linalg.norm(values))
    np.testing.assert_allclose(invert_rotation(rotated, 1.0, size), values, atol=1e-12)


def test_rotation_spreads_one_row_over_the_segment():
    values = np.zeros(156_250)
    values[6400:6464] = np.random.default_rng(0).standard_normal(64)
    rotated = rotate_segment(values)
    assert np.abs(rotated).max() < 5 * np.sqrt(np.mean(rotated**2))


@pytest.mark.parametrize("bit_count", range(64))
def test_masks_cancel_for_the_extreme_sums_of_every_modulus(bit_count):
    limit = max(0, 2**bit_count // 2 - 1)
    codec = BatchCodec((0, 21), [SegmentFormat(Rounding.UNROTATED, 1.0, bit_count)])
    signs = np.resize(np.array([1, -1, 0]), 21)
    uploads = mask_uploads(codec, [[signs * part] for part in (limit // 2, limit - limit // 2, 0)])
    assert len(uploads[0]) <= 24 * bit_count / 8
    np.testing.assert_array_equal(sum_uploads(codec, uploads)[0], signs * limit)


@pytest.mark.parametrize("rounding", Rounding)
@pytest.mark.parametrize("member_count", [2, 7, 31, 47])
def test_no_sum_can_wrap(rounding, member_count):
    rng = np.random.default_rng(member_count)
    for step, sigma in itertools.product((1e-200, 1e-3, 1e3), (0, 1, 30)):
        peaks = round_up_peaks(rng.lognormal(0, sigma, member_count) * (rng.random(member_count) < 0.9))
        formats, limits = plan_batch([[SegmentDeclaration(rounding, peak, step)] for peak in peaks.tolist()])
        assert 2 * sum(limit for (limit,) in limits) < 2 ** formats[0].bit_count
        for each, peak in zip(limits, peaks, strict=True):
            check_plan(formats, each, (0, 1))
            assert (each[0] > 0) == (peak > 0)


def test_sum_equals_what_members_debit_even_if_they_exceed_their_declarations():
    bounds, rng = (0, 2000, 2300, 2310, 2400), np.random.default_rng(0)
    declarations = [
        *(SegmentDeclaration(each, 4.0, 1e-3) for each in Rounding),
        SegmentDeclaration(Rounding.FINE, 0, 1),
    ]
    formats, limits = plan_batch([declarations] * 5)
    codec = BatchCodec(bounds, formats)
    indexes = [
        codec.round_values(10.0**power * rng.standard_normal(2400), limits[0], random.Random(power))
        for power in range(5)
    ]
    debits = [codec.encode_plain(each) for each in indexes]
    for data in debits:
        assert read_vector(data, bounds).tobytes() == decode_vector(bytes(data), bounds).tobytes()
    total = decode_vector(codec.encode_plain(sum_uploads(codec, mask_uploads(codec, indexes))), bounds)
    np.testing.assert_allclose(total, sum(decode_vector(data, bounds) for data in debits), rtol=0, atol=1e-12)


def test_every_incomplete_sum_is_uniform():
    codec = BatchCodec((0, 65_536), [SegmentFormat(Rounding.UNROTATED, 1.0, 4)])
    zeros, keys = [[np.zeros(65_536, np.int64)]] * 4, [MaskKeys() for _ in range(4)]
    uploads, repeated = (mask_uploads(codec, zeros, batch_id, keys) for batch_id in (1, 2))
    subsets = [each for count in (1, 2, 3) for each in itertools.combinations(uploads, count)]
    for subset in (*subsets, [*uploads[:3], repeated[3]]):
        # The limit is 10 standard deviations, since the keys are not seeded.
        assert np.abs(np.bincount(sum_uploads(codec, subset)[0] + 8, minlength=16) - 4096).max() < 620


@pytest.mark.parametrize("high_bit", [0, 2**255])
@pytest.mark.parametrize(
    "coordinate",
    [
        0,
        1,
        *range(2**255 - 20, 2**255 - 17),
        325606250916557431795983626356110631294008115727848805560023387167927233504,
        39382357235489614581723060781553021112529911719440698176882885853963445705823,
    ],
)
def test_public_key_with_an_all_zero_secret_is_refused(coordinate, high_bit):
    private_key, public_key = bytes(range(32)), (coordinate + high_bit).to_bytes(32, "little")
    with pytest.raises(ValueError, match="shared key"):
        X25519PrivateKey.from_private_bytes(private_key).exchange(X25519PublicKey.from_public_bytes(public_key))
    with pytest.raises(ProtocolError, match="all zeros"):
        compute_shared_secret(private_key, public_key)


def test_dither_is_unbiased_reproducible_and_new_for_each_segment_and_upload():
    declaration = SegmentDeclaration(Rounding.FINE, 8.0, 1.0)
    formats, limits = plan_batch([(declaration, declaration)] * 3)
    codec, rng = BatchCodec((0, 4096, 8192), formats), random.Random(0)
    values = np.tile(invert_rotation(np.ones(4096, np.int32), formats[0].step / 4, 4096), 2).astype(np.float64)
    segments = [*codec.round_values(values, limits[0], rng), *codec.round_values(values, limits[0], rng)]
    assert len({each.tobytes() for each in segments}) == 4
    assert np.mean(segments) == pytest.approx(0.25, abs=0.02)
    assert np.array_equal(codec.round_values(values, limits[0], random.Random(0)), segments[:2])


def test_keystream_depends_on_key_and_nonce():
    data, key = bytes(range(64)), bytes(32)
    assert apply_keystream(apply_keystream(data, key, 1), key, 1) == data
    ciphertexts = {apply_keystream(data, *each) for each in ((key, 1), (key, 2), (b"1" * 32, 1))}
    assert len(ciphertexts - {data}) == 3


@pytest.mark.parametrize("changes", [{"bit_count": 31}, {"bit_count": -1}, {"bit_count": 3}, {"step": 0.0}])
def test_invalid_plan_is_refused(changes):
    with pytest.raises(ProtocolError, match="out of range"):
        check_plan([replace(SegmentFormat(Rounding.FINE, 1.0, 8), **changes)], [4], (0, 100))


@pytest.mark.parametrize(("peak", "step", "count"), [(-1.0, 1.0, 1), (1e99, 1.0, 1), (1.0, 0.0, 1), (1.0, 1.0, 2)])
def test_invalid_declarations_are_refused(peak, step, count):
    with pytest.raises(ProtocolError, match="declarations"):
        check_declarations([SegmentDeclaration(Rounding.FINE, peak, step)] * count, (0, 100))


@pytest.mark.parametrize("size_bytes", [0, 99, 101])
def test_upload_of_the_wrong_size_is_refused(size_bytes):
    with pytest.raises(ProtocolError, match="payload"):
        BatchCodec((0, 100), [SegmentFormat(Rounding.UNROTATED, 1.0, 8)]).decode_residues(bytes(size_bytes))


def test_an_upload_above_its_limit_changes_no_other_value():
    values = np.zeros(4096)
    values[:64] = np.random.default_rng(0).standard_normal(64)
    codec = BatchCodec((0, len(values)), [SegmentFormat(Rounding.FINE, 1e-4, 16)])
    decoded = decode_vector(codec.encode_plain(codec.round_values(values, [1000], random.Random(0))), (0, len(values)))
    fraction = decoded @ values / (values @ values)
    assert 0.1 < fraction < 0.5
    assert np.abs(decoded - fraction * values).max() < 1e-3
