"""The constraints that fields declare are checked at any depth, and the error names the field."""

import pytest

from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import Lane
from pushsum.base.contacts import Contact
from pushsum.errors import ProtocolError
from pushsum.wire import messages
from pushsum.wire.messages import calls
from pushsum.wire.messages.collections import Capability, UploadKind
from pushsum.wire.messages.offers import Offerer
from pushsum.wire.packed_offers import encode_offers
from pushsum.wire.validation import check_message

STRIPE_COUNT = 3
CONTACT = Contact(1, 2, None)


def build_reply(digest, size_bytes):
    content = calls.CallContent(calls.InlinePayload(b""), (calls.PayloadReference(digest, size_bytes),))
    return calls.CallReply(1, content)


def build_offer_list(stripe_index):
    offerer = Offerer(CONTACT, Capability.REACHABLE, 0, is_slow=False)
    offer = offerer.create_offer(stripe_index, Manifest(), UploadKind(Lane.UPDATE), has_update=True)
    return next(encode_offers([(offer, 0)]))


@pytest.mark.parametrize(
    ("name", "build_message", "valid_value", "invalid_value"),
    [
        ("DialBackRequest.port", messages.DialBackRequest, 65535, 65536),
        ("DialBackRequest.port", messages.DialBackRequest, 1, 0),
        ("KeepaliveReply.load", lambda load: messages.KeepaliveReply(load, 0), 0, -1),
        ("CallStatus.call_id", lambda call_id: calls.CallStatus(call_id, calls.CallStatusCode.PENDING), 0, -1),
        ("PayloadReference.size_bytes", lambda size_bytes: build_reply(bytes(16), size_bytes), 1, 0),
        ("PayloadReference.digest", lambda size_bytes: build_reply(bytes(size_bytes), 1), 16, 15),
        ("OfferGroup.stripe_index", build_offer_list, 2, 3),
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
