"""The encoding of channels, which is part of disk format 2."""

import pytest

from pushsum.ledger.channels import Channel
from pushsum.serialization import Serializer

UPLOAD = Channel.for_upload(member=5, owner=7, stripe_index=2)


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
    assert (channel.commit_key, Channel.from_commit_key(5, commit_key)) == (commit_key, channel)
