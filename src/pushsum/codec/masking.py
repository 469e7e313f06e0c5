"""The keys and seeds of the masks in `masked_sums`.

The members of a batch form a ring, so the masks cancel in the sum of all uploads, and in no other sum. A mask is the
SHAKE-128 output for the two members' X25519 secret and the batch's id. This is the pairwise masking of Bonawitz et al.
on a ring, without its recovery from dropouts.
"""

import secrets
from functools import lru_cache, partial

from pushsum.codec.key_agreement import KEY_SIZE_BYTES, compute_public_key, compute_shared_secret

_CACHED_SECRET_COUNT = 256


class MaskKeys:
    """A key pair that is never saved. Masks cancel exactly, so it affects a result only through `fill_low_bits`."""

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
