"""X25519, transcribed from section 5 of RFC 7748. No library that has it has wheels for phones.

Python's integers are not constant-time. A key lasts one run of a peer, and is used once for each other public key.
"""

from pushsum.errors import ProtocolError

KEY_SIZE_BYTES = 32
_PRIME = 2**255 - 19
_A24 = 121665
_BASE_POINT = (9).to_bytes(KEY_SIZE_BYTES, "little")


def compute_public_key(private_key: bytes) -> bytes:
    return compute_shared_secret(private_key, _BASE_POINT)


def check_public_key(public_key: bytes) -> None:
    """Raise ProtocolError if `public_key` has the wrong size, or gives an all-zero secret.

    Every private key is a multiple of 8, so those keys are the points whose eighth multiple is at infinity.
    """
    if len(public_key) != KEY_SIZE_BYTES:
        raise ProtocolError(f"the size of public_key must be {KEY_SIZE_BYTES}, got {len(public_key)}")
    x, z = int.from_bytes(public_key, "little") % 2**255, 1
    for _ in range(3):
        x, z = _double_point(x, z)
    if z == 0:
        raise ProtocolError(f"public_key {public_key.hex()} has a low order, so its X25519 secret is all zeros")


def compute_shared_secret(private_key: bytes, public_key: bytes) -> bytes:
    """Return the secret, or raise ProtocolError if `check_public_key` refuses `public_key`."""
    check_public_key(public_key)
    scalar = int.from_bytes(private_key, "little") & (2**254 - 8) | 2**254
    x_1 = int.from_bytes(public_key, "little") % 2**255
    points = [(1, 0), (x_1, 1)]
    for bit_index in reversed(range(255)):
        bit = scalar >> bit_index & 1
        (x_2, z_2), (x_3, z_3) = points[bit], points[1 - bit]
        da, cb = (x_3 - z_3) * (x_2 + z_2) % _PRIME, (x_3 + z_3) * (x_2 - z_2) % _PRIME
        points[bit] = _double_point(x_2, z_2)
        points[1 - bit] = (da + cb) ** 2 % _PRIME, x_1 * (da - cb) ** 2 % _PRIME
    x_2, z_2 = points[0]
    return (x_2 * pow(z_2, _PRIME - 2, _PRIME) % _PRIME).to_bytes(KEY_SIZE_BYTES, "little")


def _double_point(x: int, z: int) -> tuple[int, int]:
    aa, bb = (x + z) ** 2 % _PRIME, (x - z) ** 2 % _PRIME
    return aa * bb % _PRIME, (aa - bb) * (aa + _A24 * (aa - bb)) % _PRIME
