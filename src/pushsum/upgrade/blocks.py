"""Mass on one stripe, as disk format 2 saved it. Field order is the format."""

import hashlib
import hmac
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace

import numpy as np

from pushsum.base.arrays import Array, Buffer, Float64Array
from pushsum.base.weights import MAX_UNITS, to_float
from pushsum.codec.vectors import check_magnitude, decode_vector
from pushsum.errors import ProtocolError
from pushsum.serialization import Serializer
from pushsum.tensors.arithmetic import add_scaled
from pushsum.tensors.stripes import Stripe

SEALING_KEY_SIZE_BYTES = 32
_TAG_SIZE_BYTES = 32
# Starts a sealed block, unless release 0.2 sealed it.
_AUTHENTICATED_PREFIX = b"pushsum sealed 2"


@dataclass(frozen=True, slots=True)
class CodedBlock:
    """The mass `scale * decode_vector(data)`."""

    stripe_index: int
    scale: float
    data: Buffer


@dataclass(frozen=True, slots=True)
class RawBlock:
    """The mass `scale * values`."""

    stripe_index: int
    scale: float
    values: Array


Block = CodedBlock | RawBlock
BLOCKS_SERIALIZER: Serializer[tuple[Block, ...]] = Serializer(tuple[Block, ...])


def read_block(block: Block, stripes: Sequence[Stripe]) -> tuple[Stripe, Array, float]:
    """Return the block's stripe, values and scale, or raise ProtocolError."""
    if not 0 <= block.stripe_index < len(stripes):
        raise ProtocolError(f"stripe_index must be from 0 to {len(stripes) - 1}, got {block.stripe_index!r:.40}")
    if abs(block.scale) > to_float(MAX_UNITS):
        raise ProtocolError(f"a block's scale of {block.scale:g} is out of range")
    stripe = stripes[block.stripe_index]
    if isinstance(block, CodedBlock):
        return stripe, decode_vector(block.data, stripe.bounds), block.scale
    if len(block.values) != stripe.size or block.values.dtype.kind != "f":
        raise ProtocolError(f"expected {stripe.size} floats, got {len(block.values)} of {block.values.dtype}")
    check_magnitude(block.values)
    return stripe, block.values, block.scale


def sum_blocks(blocks: Iterable[Block], stripes: Sequence[Stripe]) -> Float64Array:
    """Return the mass of `blocks` as one flat vector."""
    total = np.zeros(stripes[-1].stop)
    for block in blocks:
        stripe, values, scale = read_block(block, stripes)
        add_scaled(stripe.select(total), values, scale)
    return total


def derive_sealing_key(inbox_key: int, cursor_key: int) -> bytes:
    return hashlib.shake_128(f"pushsum sealing key {inbox_key} {cursor_key}".encode()).digest(SEALING_KEY_SIZE_BYTES)


def unseal_block(block: Block, number: int, sealing_key: bytes) -> Block:
    """Decrypt the upload `number` of a peer that has left, or raise ProtocolError if it fails authentication."""
    if not isinstance(block, CodedBlock):
        return block
    if not (data := bytes(block.data)).startswith(_AUTHENTICATED_PREFIX):
        return replace(block, data=_apply_keystream(data, sealing_key, number))
    tag_end = len(_AUTHENTICATED_PREFIX) + _TAG_SIZE_BYTES
    tag, ciphertext = data[len(_AUTHENTICATED_PREFIX) : tag_end], data[tag_end:]
    associated_data = f"{number} {block.stripe_index} {float(block.scale).hex()}".encode()
    # Release 0.3 sealed a compensation with zeros if its owner had never sent a key.
    for key in (sealing_key, bytes(SEALING_KEY_SIZE_BYTES)):
        plaintext = _apply_keystream(ciphertext, key, int.from_bytes(tag))
        if hmac.compare_digest(tag, hmac.digest(hmac.digest(key, associated_data, "sha256"), plaintext, "sha256")):
            return replace(block, data=plaintext)
    raise ProtocolError("a sealed upload failed authentication: it was changed, or the sealing key is wrong")


def _apply_keystream(data: bytes, key: bytes, nonce: int) -> bytes:
    keystream = hashlib.shake_128(b"pushsum sealed upload" + key + str(nonce).encode()).digest(len(data))
    return (np.frombuffer(data, np.uint8) ^ np.frombuffer(keystream, np.uint8)).tobytes()
