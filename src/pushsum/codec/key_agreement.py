"""X25519, transcribed from section 5 of RFC 7748. No library that has it has wheels for phones.

Python's integers are not constant-time. A key lasts one run of a peer, and is used once for each other public key.
"""

KEY_SIZE_BYTES = 32
_PRIME = 2**255 - 19
_A24 = 121665
_BASE_POINT = (9).to_bytes(KEY_SIZE_BYTES, "little")


def compute_public_key(private_key: bytes) -> bytes:
    return compute_shared_secret(private_key, _BASE_POINT)


def compute_shared_secret(private_key: bytes, public_key: bytes) -> bytes:
    scalar = int.from_bytes(private_key, "little") & (2**254 - 8) | 2**254
    x_1 = int.from_bytes(public_key, "little") % 2**255
    points = [(1, 0), (x_1, 1)]
    for bit_index in reversed(range(255)):
        bit = scalar >> bit_index & 1
        (x_2, z_2), (x_3, z_3) = points[bit], points[1 - bit]
        a, b = x_2 + z_2, x_2 - z_2
        aa, bb, da, cb = a * a % _PRIME, b * b % _PRIME, (x_3 - z_3) * a % _PRIME, (x_3 + z_3) * b % _PRIME
        points[bit] = aa * bb % _PRIME, (aa - bb) * (aa + _A24 * (aa - bb)) % _PRIME
        points[1 - bit] = (da + cb) ** 2 % _PRIME, x_1 * (da - cb) ** 2 % _PRIME
    x_2, z_2 = points[0]
    return (x_2 * pow(z_2, _PRIME - 2, _PRIME) % _PRIME).to_bytes(KEY_SIZE_BYTES, "little")
