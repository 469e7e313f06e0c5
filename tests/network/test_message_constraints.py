"""The constraints that fields declare are checked at any depth, and the error names the field."""

import numpy as np
import pytest

from pushsum.errors import ProtocolError
from pushsum.ledger.channels import Channel
from pushsum.ledger.shares import CodedBlock, Contact, MassShare, ShareKind, WeightShare
from pushsum.wire import messages
from pushsum.wire.validation import check_message

STRIPE_COUNT = 3
CONTACT = Contact(1, 2, None)


def build_delivery(share):
    return messages.Delivery(Channel(1, 2), 1, (share,), 0.0, 0)


@pytest.mark.parametrize(
    ("name", "build_message", "valid_value", "invalid_value"),
    [
        ("DialBackRequest.port", messages.DialBackRequest, 65535, 65536),
        ("DialBackRequest.port", messages.DialBackRequest, 1, 0),
        ("EstimateReply.mixed_at", lambda time: messages.EstimateReply((), time), None, 1e13),
        ("SyncRequest.samples", lambda index: messages.SyncRequest({0: np.zeros(1), index: np.zeros(1)}), 2, 3),
        ("Shuffle.owners", lambda index: messages.Shuffle((), True, False, owners=((index, CONTACT),)), 0, -1),
        ("WeightShare.digests", lambda count: build_delivery(WeightShare(1, (0,) * count, {})), 3, 2),
        (
            "CodedBlock.stripe_index",
            lambda index: build_delivery(MassShare(ShareKind.UPLOAD, CodedBlock(index, 1.0, b""))),
            2,
            3,
        ),
        (
            "remaining_count",
            lambda count: messages.IntroductionRequest(1, 1, True, messages.RelayChain(CONTACT, count, None, (), (1,))),
            messages.MAX_CHAIN_VISIT_COUNT - 1,
            messages.MAX_CHAIN_VISIT_COUNT,
        ),
    ],
)
def test_field_out_of_range_is_refused_by_name(name, build_message, valid_value, invalid_value):
    check_message(build_message(valid_value), STRIPE_COUNT)
    with pytest.raises(ProtocolError, match=f"{name} must be from"):
        check_message(build_message(invalid_value), STRIPE_COUNT)
