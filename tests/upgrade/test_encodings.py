"""The encodings of channels and of sealed uploads, which are part of disk format 2. Release 0.4 computed the bytes."""

from dataclasses import replace

import pytest

from pushsum.errors import ProtocolError
from pushsum.serialization import Serializer
from pushsum.upgrade.blocks import CodedBlock, derive_sealing_key, unseal_block
from pushsum.upgrade.channels import Channel

UPLOAD = Channel.for_upload(member=5, owner=7, stripe_index=2)
KEY = bytes.fromhex("3b259b0c201533bee9e89cc98893d7bff9d22baa990fc1a1380a20407f4f1502")
SEALED = bytes.fromhex(
    "7075736873756d207365616c656420321a6afa78992f9336d2a2ec75108d4194061d558ba08676ad0bcd13f03a6f7e401aff0b78c1e4"
)
SEALED_WITH_ZERO_KEY = bytes.fromhex(
    "7075736873756d207365616c65642032b28204fe3dc5df96c910561381217a2b7c2dc1616778d51f2fe1ee947f6fe42c9549c8c57e5b"
)
SEALED_BY_RELEASE_0_2 = bytes.fromhex("f76fa92d7c62")
_PREFIX_SIZE_BYTES = 16


@pytest.mark.parametrize(
    ("channel", "stored", "sender", "is_upload"),
    [
        (Channel(5, 7), (5, 7), 5, False),
        (UPLOAD, (5 + 3 * 2**64, 7), 5, True),
        (UPLOAD.refund_channel, (7 - 3 * 2**64, 5), 7, False),
    ],
)
def test_stored_pair_decodes_to_its_channel(channel, stored, sender, is_upload):
    decoded = Serializer(Channel).decode(b"".join(Serializer(tuple[int, int]).encode(stored)))
    assert (decoded, decoded.sender, decoded.is_upload) == (channel, sender, is_upload)


@pytest.mark.parametrize(("channel", "commit_key"), [(Channel(5, 7), 7), (UPLOAD, 7 + 3 * 2**64)])
def test_commit_key_identifies_a_channel_of_one_sender(channel, commit_key):
    assert channel.commit_key == commit_key


@pytest.mark.parametrize("data", [SEALED, SEALED_WITH_ZERO_KEY, SEALED_BY_RELEASE_0_2], ids=["0.4", "0.3", "0.2"])
def test_an_upload_that_a_release_sealed_is_unsealed(data):
    assert derive_sealing_key(12345, UPLOAD.cursor_key) == KEY
    assert unseal_block(CodedBlock(2, 1.5, data), 7, KEY) == CodedBlock(2, 1.5, b"upload")


def test_every_flipped_bit_of_the_tag_or_the_ciphertext_is_refused():
    for bit_index in range(8 * _PREFIX_SIZE_BYTES, 8 * len(SEALED)):
        data = bytearray(SEALED)
        data[bit_index // 8] ^= 1 << bit_index % 8
        with pytest.raises(ProtocolError, match="failed authentication"):
            unseal_block(CodedBlock(2, 1.5, data), 7, KEY)


@pytest.mark.parametrize(
    ("number", "key", "changes"),
    [(8, KEY, {}), (7, bytes(32), {}), (7, KEY, {"scale": 2.0}), (7, KEY, {"stripe_index": 1})],
)
def test_another_number_key_scale_or_stripe_is_refused(number, key, changes):
    with pytest.raises(ProtocolError, match="failed authentication"):
        unseal_block(replace(CodedBlock(2, 1.5, SEALED), **changes), number, key)
