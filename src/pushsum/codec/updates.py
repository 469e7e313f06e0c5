"""The digest by which a retried update is recognized."""

import numpy as np
import xxhash

from pushsum.base.arrays import Array

_DIGEST_CHUNK_SIZE = 32_768


def compute_update_digest(delta: Array, as_step: bool) -> str:
    """Hash the values as float64, so that a retry in another dtype is still the same data."""
    digest = xxhash.xxh3_64(seed=as_step)
    for start in range(0, len(delta), _DIGEST_CHUNK_SIZE):
        digest.update(delta[start : start + _DIGEST_CHUNK_SIZE].astype(np.float64).data)
    return digest.hexdigest()
