"""Masked uploads: `(indexes + mask with the next member - mask with the previous member) mod 2 ** bit_count`.

The members of a batch form a ring, so the masks cancel in the sum of all uploads, and in no other sum. A mask is the
SHAKE-128 output for the two members' X25519 secret and the batch's id. This is the pairwise masking of Bonawitz et al.
on a ring, without its recovery from dropouts.
"""

import copy
import hashlib
import hmac
import random
import secrets
from collections.abc import Sequence
from functools import lru_cache, partial
from itertools import compress, pairwise

import numpy as np

from pushsum.base.arrays import Array, Bounds, Buffer, Float64Array
from pushsum.codec.batch_plan import Rounding, SegmentFormat
from pushsum.codec.key_agreement import KEY_SIZE_BYTES, compute_public_key, compute_shared_secret
from pushsum.codec.packing import Reader
from pushsum.codec.random_bits import draw_secret_words
from pushsum.codec.rotation import compute_rotated_size, rotate_segment
from pushsum.codec.vectors import IndexedSegment, encode_indexed
from pushsum.errors import ProtocolError
from pushsum.tensors.arithmetic import compute_max_magnitude

_CACHED_SECRET_COUNT = 256
_TAG_SIZE_BYTES = 32
# Releases 0.2 and 0.3 generated lower keys.
_MIN_INBOX_KEY = 2 * 10**39


class MaskKeys:
    """A key pair that is never saved. Masks cancel exactly, so its value affects no result of a simulation."""

    def __init__(self) -> None:
        private_key = secrets.token_bytes(KEY_SIZE_BYTES)
        self.public_key = compute_public_key(private_key)
        self._get_secret = lru_cache(_CACHED_SECRET_COUNT)(partial(compute_shared_secret, private_key))

    def derive_seeds(self, batch_id: int, previous_key: bytes, next_key: bytes) -> tuple[bytes, bytes]:
        """Return the seeds of the mask to add and of the mask to subtract."""
        prefix = b"pushsum upload mask" + batch_id.to_bytes(16, "little")
        return (
            prefix + self._get_secret(next_key) + self.public_key + next_key,
            prefix + self._get_secret(previous_key) + previous_key + self.public_key,
        )


class BatchCodec:
    """Codes one stripe in the formats of one batch. Indexes and residues are lists with an array for each segment."""

    def __init__(self, bounds: Bounds, formats: Sequence[SegmentFormat]) -> None:
        self._bounds = bounds
        self._formats = formats
        self._counts = [
            compute_rotated_size(end - start) if each.is_rotated else end - start
            for (start, end), each in zip(pairwise(bounds), formats, strict=True)
        ]

    def round_values(self, values: Float64Array, limits: Sequence[int], rng: random.Random) -> list[Array]:
        """Return the indexes of `values`, reduced to `limits`. The dither of fine segments is drawn from `rng`."""
        is_fine = [each.rounding is Rounding.FINE for each in self._formats]
        segments, words = [], draw_secret_words(rng, sum(compress(self._counts, is_fine)))
        for (start, end), each, limit in zip(pairwise(self._bounds), self._formats, limits, strict=True):
            coordinates = rotate_segment(values[start:end]) if each.is_rotated else values[start:end].copy()
            # After the inverse rotation, the error of clipping would be in all values of the segment.
            if each.is_rotated and (peak := compute_max_magnitude(coordinates)) > limit * each.step:
                coordinates *= limit * each.step / peak
            coordinates.clip(-limit * each.step, limit * each.step, out=coordinates)
            coordinates *= 1 / each.step
            if each.rounding is Rounding.FINE:
                coordinates += words[: len(coordinates)] * np.float32(2**-16)
                words = words[len(coordinates) :]
            indexes = np.rint(coordinates, out=coordinates).astype(np.int32 if each.is_rotated else np.int64)
            # A limit above 2 ** 53 is not exact as a float.
            segments.append(indexes.clip(-limit, limit, out=indexes))
        return segments

    def encode_plain(self, indexes: Sequence[Array], factor: float = 1.0) -> bytes:
        """Return the coded vector of the values that `indexes` stand for, times `factor`."""
        segments = [
            IndexedSegment(segment, factor * each.step, each.is_rotated)
            for segment, each in zip(indexes, self._formats, strict=True)
        ]
        return encode_indexed(segments, self._bounds)

    def encode_masked(self, indexes: Sequence[Array], seeds: tuple[bytes, bytes]) -> bytes:
        size = sum(map(_compute_packed_size, self._counts, (each.bit_count for each in self._formats)))
        masks = (self.decode_residues(hashlib.shake_128(seed).digest(size)) for seed in seeds)
        parts = []
        for segment, added, subtracted, each in zip(indexes, *masks, self._formats, strict=True):
            added -= subtracted
            added += segment.astype(added.dtype)
            parts += _pack_residues(added, each.bit_count)
        return b"".join(parts)

    def decode_residues(self, data: Buffer) -> list[Array]:
        """Return the unsigned integers in a masked upload, or raise ProtocolError. Their sums may overflow."""
        reader = Reader(data)
        residues = [
            _unpack_residues(reader, count, each.bit_count)
            for count, each in zip(self._counts, self._formats, strict=True)
        ]
        reader.check_exhausted()
        return residues

    def convert_to_indexes(self, residues: Sequence[Array]) -> list[Array]:
        """Return the sum of a batch's indexes, given the sum of all of its residues."""
        segments = []
        for segment, each in zip(residues, self._formats, strict=True):
            shift = 8 * segment.itemsize - each.bit_count
            signed = segment.view(f"<i{segment.itemsize}") << shift >> shift
            segments.append(signed.astype(np.int32 if each.is_rotated else np.int64, copy=False))
        return segments


def generate_inbox_key(rng: random.Random) -> int:
    """Return a key of 40 digits from `rng`. A seeded `rng`, with which simulations replay exactly, does not advance."""
    return _MIN_INBOX_KEY + (rng if isinstance(rng, random.SystemRandom) else copy.copy(rng)).getrandbits(128)


def requires_tag(inbox_key: int) -> bool:
    """Return whether the inbox is too recent to have had a member of release 0.2, which sealed without a tag."""
    return inbox_key >= _MIN_INBOX_KEY


def derive_sealing_key(inbox_key: int, sender: int) -> bytes:
    return hashlib.shake_128(f"pushsum sealing key {inbox_key} {sender}".encode()).digest(KEY_SIZE_BYTES)


def apply_keystream(data: Buffer, key: bytes, nonce: int) -> bytes:
    """Encrypt or decrypt `data`. A key and a nonce must be used for only one plaintext."""
    keystream = hashlib.shake_128(b"pushsum sealed upload" + key + str(nonce).encode()).digest(len(data))
    return (np.frombuffer(data, np.uint8) ^ np.frombuffer(keystream, np.uint8)).tobytes()


def encrypt_authenticated(plaintext: Buffer, key: bytes, associated_data: bytes) -> bytes:
    """Return a tag over `associated_data` and `plaintext`, followed by the ciphertext.

    The tag is also the nonce (the SIV construction), so two copies of a disk never use one keystream for two uploads.
    """
    tag = _compute_tag(plaintext, key, associated_data)
    return tag + apply_keystream(plaintext, key, int.from_bytes(tag))


def decrypt_authenticated(data: Buffer, key: bytes, associated_data: bytes) -> bytes:
    """Invert `encrypt_authenticated`, or raise ProtocolError if any argument has changed."""
    tag = bytes(data[:_TAG_SIZE_BYTES])
    plaintext = apply_keystream(data[_TAG_SIZE_BYTES:], key, int.from_bytes(tag))
    if not hmac.compare_digest(tag, _compute_tag(plaintext, key, associated_data)):
        raise ProtocolError("a sealed upload failed authentication: it was changed, or the sealing key is wrong")
    return plaintext


def _compute_tag(plaintext: Buffer, key: bytes, associated_data: bytes) -> bytes:
    return hmac.digest(hmac.digest(key, associated_data, "sha256"), plaintext, "sha256")


def _compute_packed_size(count: int, bit_count: int) -> int:
    return bit_count // 8 * count + bit_count % 8 * -(-count // 8)


def _list_field_widths(bit_count: int) -> list[int]:
    """Return the bit widths of the planes into which residues are split, from the least significant."""
    return [width for width in (32, 16, 8) if bit_count & width] + [1] * (bit_count % 8)


def _pack_residues(residues: Array, bit_count: int) -> list[bytes]:
    parts = []
    for width in _list_field_widths(bit_count):
        if width == 1:
            residues = residues.astype(np.uint8, copy=False)
        parts.append((np.packbits(residues & 1) if width == 1 else residues.astype(f"<u{width // 8}")).tobytes())
        residues = residues >> residues.dtype.type(width)
    return parts


def _unpack_residues(reader: Reader, count: int, bit_count: int) -> Array:
    planes = [reader.read_array(f"<u{width // 8}", count) for width in _list_field_widths(bit_count) if width > 1]
    high_bits = np.zeros(count, np.uint8)
    for plane in reversed([reader.read_array("u1", -(-count // 8)) for _ in range(bit_count % 8)]):
        high_bits += high_bits
        high_bits += np.unpackbits(plane, count=count)
    residues: Array = high_bits.astype(np.min_scalar_type((1 << bit_count) - 1), copy=False)
    for plane in reversed(planes):
        residues <<= residues.dtype.type(8 * plane.itemsize)
        residues |= plane
    return residues
