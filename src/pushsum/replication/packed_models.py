"""The form in which a shared model travels. Its values are raw float32, of which a 16-bit model leaves half unused."""

import numpy as np

from pushsum.accounts.sums import compute_model_digest, encode_values
from pushsum.accounts.value_grid import decode_branch_values
from pushsum.codec.vectors import encode_bit_exact
from pushsum.tensors.stripes import Stripe

# The bits of a float32 that are 0 in every float16 and bfloat16.
_UNUSED_BITS = (1 << 13) - 1
# Coding other values would save a sixth of their bytes, for 0.2 s of CPU at 5M parameters.
_MIN_NARROW_FRACTION = 0.5
_SAMPLE_COUNT = 1024


class ModelPacker:
    def __init__(self, stripe: Stripe) -> None:
        self._stripe = stripe
        # The digest of the last model that was packed, and the result.
        self._last: tuple[int, bytes] | None = None

    def pack_model(self, data: bytes) -> bytes:
        """Return the raw values `data`, coded without loss if most of them have 16 bits."""
        if len(data) != 4 * self._stripe.size:
            return data
        sample = np.frombuffer(data, np.uint32)[:: 1 + self._stripe.size // _SAMPLE_COUNT]
        if np.count_nonzero(sample & _UNUSED_BITS) > (1 - _MIN_NARROW_FRACTION) * len(sample):
            return data
        digest = compute_model_digest(data)
        if self._last is None or self._last[0] != digest:
            self._last = (
                digest,
                min(data, encode_bit_exact(np.frombuffer(data, np.float32), self._stripe.bounds), key=len),
            )
        return self._last[1]

    def unpack_model(self, data: bytes) -> bytes:
        """Invert `pack_model`, or raise ProtocolError."""
        if not 0 < len(data) < 4 * self._stripe.size:
            return data
        return encode_values(decode_branch_values(data, self._stripe.bounds, np.dtype(np.float32)))

    def clear(self) -> None:
        self._last = None
