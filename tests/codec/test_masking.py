import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from pushsum.codec.key_agreement import compute_public_key, compute_shared_secret
from pushsum.codec.rotation import compute_rotated_size, invert_rotation, rotate_segment
from pushsum.errors import ProtocolError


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
