"""How an update is logged. Both forms are lossless."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import xxhash

from pushsum.base.arrays import Array, Buffer
from pushsum.codec.vectors import decode_vector, encode_exact, is_coarsely_rounded
from pushsum.tensors.sparse import SparseVector
from pushsum.tensors.stripes import Stripe

_DIGEST_CHUNK_SIZE = 32_768


@dataclass(frozen=True, slots=True)
class CodedUpdate:
    """An update of small multiples of powers of two, like the trainer's. It takes a few bits a value."""

    stripes: tuple[Buffer, ...]


LoggedUpdate = SparseVector | CodedUpdate


def encode_update(delta: Array, stripes: Sequence[Stripe]) -> LoggedUpdate:
    if all(is_coarsely_rounded(stripe.select(delta), stripe.bounds) for stripe in stripes):
        return CodedUpdate(tuple(encode_exact(stripe.select(delta), stripe.bounds) for stripe in stripes))
    return SparseVector.from_dense(delta)


def compute_update_digest(delta: Array, as_step: bool) -> str:
    """Hash the values as float64, so that a retry in another dtype is still the same data."""
    digest = xxhash.xxh3_64(seed=as_step)
    for start in range(0, len(delta), _DIGEST_CHUNK_SIZE):
        digest.update(delta[start : start + _DIGEST_CHUNK_SIZE].astype(np.float64).data)
    return digest.hexdigest()


def decode_update(update: LoggedUpdate, stripe: Stripe, size: int) -> Array | None:
    """Return the update's values on `stripe`, or None if they are known to be zero."""
    if isinstance(update, CodedUpdate):
        return decode_vector(update.stripes[stripe.index], stripe.bounds)
    return update.expand_range(stripe.start, stripe.stop, size)
