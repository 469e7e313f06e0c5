import hashlib
from dataclasses import replace

import numpy as np
import pytest

from pushsum.codec.vectors import decode_vector, encode_rounded
from pushsum.errors import ProtocolError
from pushsum.ledger.masked_uploads import seal_share, unseal_share
from pushsum.ledger.shares import CodedBlock, MassShare, ShareKind

BOUNDS, KEY = (0, 64), bytes(range(32))
SHARE = MassShare(ShareKind.UPDATE, CodedBlock(0, 1.0, bytes(encode_rounded(np.ones(64), BOUNDS, np.array([0.25])))))


def replace_block(share, **changes):
    return replace(share, block=replace(share.block, **changes))


def test_every_flipped_bit_of_a_sealed_upload_is_refused():
    sealed = seal_share(1, SHARE, KEY)
    assert unseal_share(1, sealed, KEY) == SHARE
    assert SHARE.block.data not in sealed.block.data
    for bit_index in range(8 * len(sealed.block.data)):
        data = bytearray(sealed.block.data)
        data[bit_index // 8] ^= 1 << bit_index % 8
        with pytest.raises(ProtocolError):
            decode_vector(unseal_share(1, replace_block(sealed, data=bytes(data)), KEY).block.data, BOUNDS)


@pytest.mark.parametrize(
    ("number", "key", "changes"),
    [(2, KEY, {}), (1, bytes(32), {}), (1, KEY, {"scale": 2.0}), (1, KEY, {"stripe_index": 1})],
)
def test_another_number_key_scale_or_stripe_is_refused(number, key, changes):
    with pytest.raises(ProtocolError, match="failed authentication"):
        unseal_share(number, replace_block(seal_share(1, SHARE, KEY), **changes), key)


def test_upload_that_release_0_2_sealed_is_unsealed():
    keystream = hashlib.shake_128(b"pushsum sealed upload" + KEY + b"7").digest(len(SHARE.block.data))
    data = bytes(first ^ second for first, second in zip(SHARE.block.data, keystream, strict=True))
    assert unseal_share(7, replace_block(SHARE, data=data), KEY) == SHARE
