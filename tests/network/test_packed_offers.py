"""The rows of an `OfferList` keep every field of an offer, and have the constraints that the fields declare."""

import dataclasses
import math
import random
import zlib
from dataclasses import replace

import pytest

from pushsum.accounts.cohorts import MAX_COHORT_WEIGHT, StepBase
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.parts import Part
from pushsum.accounts.sums import Lane
from pushsum.base.contacts import Contact
from pushsum.base.weights import MAX_JOINED_WEIGHT, MAX_UNITS
from pushsum.errors import ProtocolError
from pushsum.wire.messages import MESSAGE_SERIALIZER
from pushsum.wire.messages.collections import Capability, UploadKind
from pushsum.wire.messages.metrics import OfferedWindow
from pushsum.wire.messages.offers import MAX_OFFER_COUNT, Announcement, EntryOffer
from pushsum.wire.packed_offers import decode_offers, encode_offers
from pushsum.wire.validation import check_message
from tests.fuzzing import limit_memory, mutate_bytes

STRIPE_COUNT, MAX_HEIGHT = 3, 2**62
MINIMAL = EntryOffer(
    0, Contact(1, 2, None), Manifest(), UploadKind(Lane.UPDATE), Capability.UNAVAILABLE, 0, False, False
)
BASE = StepBase(MAX_HEIGHT, MAX_COHORT_WEIGHT, True)
ANNOUNCEMENT = Announcement(MAX_JOINED_WEIGHT, True, True, 5, BASE, MAX_HEIGHT - 1, True, 3.0)
COMPLETE = EntryOffer(
    2,
    Contact(2**63 - 1, 2**63 - 2, "höst:1", "[2001:db8::1]:7400"),
    Manifest.from_parts([Part(7, 0, 3), Part(8, 5, 6), Part(9, 1, 2, 0, 4)]),
    UploadKind(Lane.METRIC, (4,), True, True, 6),
    Capability.REACHABLE,
    2**32 - 1,
    True,
    True,
    0.25,
    MAX_UNITS,
    OfferedWindow(12, 6, b"loss"),
    {3: 4},
    True,
    b"\x80\x81",
    ANNOUNCEMENT,
    True,
)


def transfer_offers(offers):
    received = []
    for sent in encode_offers(offers):
        check_message(message := MESSAGE_SERIALIZER.decode(b"".join(MESSAGE_SERIALIZER.encode(sent))), STRIPE_COUNT)
        received += decode_offers(message)
    return received


def list_variants(minimal, complete):
    """Return `minimal` once with each field of `complete`."""
    names = [each.name for each in dataclasses.fields(complete)]
    assert [each for each in names if getattr(minimal, each) == getattr(complete, each)] == []
    return [replace(minimal, **{each: getattr(complete, each)}) for each in names]


def test_each_field_arrives_unchanged_and_in_order():
    announcements = list_variants(Announcement(), ANNOUNCEMENT)
    announcements += [Announcement(base=each) for each in list_variants(StepBase(0, 0.0), BASE)]
    offers = [each for each in list_variants(MINIMAL, COMPLETE) if each.kind == MINIMAL.kind and not each.metrics]
    offers += [
        COMPLETE,
        replace(MINIMAL, base_heights=None),
        *(replace(MINIMAL, announcement=x) for x in announcements),
    ]
    routed = [(offer, index % 64) for index, offer in enumerate(offers * 30)]
    assert len(routed) > 2 * MAX_OFFER_COUNT
    assert transfer_offers(routed) == routed


@pytest.mark.parametrize(
    ("changes", "reason"),
    [
        ({"step_weight": math.nan}, "EntryOffer.step_weight must be from"),
        ({"step_weight": -1.0}, "EntryOffer.step_weight must be from"),
        ({"step_weight": 2 * MAX_JOINED_WEIGHT}, "EntryOffer.step_weight must be from"),
        ({"divisor_units": MAX_UNITS + 1}, "EntryOffer.divisor_units must be from"),
        ({"announcement": Announcement(math.inf)}, "Announcement.next_weight must be from"),
        ({"announcement": Announcement(-1.0)}, "Announcement.next_weight must be from"),
        ({"announcement": Announcement(last_base_step_count=MAX_HEIGHT + 1)}, "last_base_step_count must be from"),
        ({"announcement": Announcement(base=StepBase(MAX_HEIGHT + 1, 1.0))}, "StepBase.step_count must be from"),
        ({"announcement": Announcement(base=StepBase(0, math.nan))}, "StepBase.announced_weight must be from"),
        ({"manifest": Manifest(bytes(24))}, "must be sorted and merged"),
        ({"manifest": Manifest(bytes(23))}, "multiple of 24"),
        ({"capability": 5}, "malformed"),
        ({"metrics": COMPLETE.metrics}, "only for that"),
    ],
)
def test_an_invalid_field_is_refused(changes, reason):
    with pytest.raises(ProtocolError, match=reason):
        transfer_offers([(MINIMAL, 0), (replace(MINIMAL, **changes), 0)])


def test_malformed_rows_raise_only_protocol_errors():
    message, rng, refused_count = next(encode_offers([(COMPLETE, 1), (MINIMAL, 2)])), random.Random(0), 0
    rows = zlib.decompress(message.rows)
    for invalid in (message.rows[:-1], message.rows + b"\0", *map(zlib.compress, (rows[:-1], rows * 129))):
        with pytest.raises(ProtocolError):
            decode_offers(replace(message, rows=invalid))
    for _ in range(3000):
        try:
            offers = decode_offers(replace(message, rows=zlib.compress(mutate_bytes(rows, rng))))
        except ProtocolError:
            refused_count += 1
        else:
            assert transfer_offers(offers) == offers
    assert 0 < refused_count < 3000


def test_rows_expand_to_a_bounded_size():
    message = replace(next(encode_offers([(MINIMAL, 0)])), rows=zlib.compress(bytes(64 << 20)))
    with limit_memory(16 << 20), pytest.raises(ProtocolError, match="at most"):
        decode_offers(message)


def test_a_forwarder_sends_large_offers_only_in_lists_that_its_neighbor_accepts():
    large, oversized = ((replace(MINIMAL, step_levels=bytes(size)), 1) for size in (1 << 20, 5 << 20))
    assert transfer_offers([large] * 5 + [oversized, large]) == [large] * 6


def test_an_offer_whose_step_count_overflows_does_not_stop_its_author():
    overflowing = replace(MINIMAL, announcement=Announcement(base=StepBase(2**64, 1.0)))
    assert transfer_offers([(overflowing, 0), (MINIMAL, 0)]) == [(MINIMAL, 0)]


def test_a_step_offer_takes_under_50_bytes():
    rng, offers = random.Random(0), []
    for _ in range(MAX_OFFER_COUNT):
        author = Contact(rng.getrandbits(63), rng.getrandbits(63), None, f"203.0.113.{rng.randrange(5)}:7400")
        label, weight = 2**50 + rng.getrandbits(30), float(rng.randrange(20, 400))
        offer = replace(MINIMAL, author=author, position=rng.getrandbits(32), step_weight=weight)
        announcement = Announcement(weight, True, False, 2, StepBase(10**6, weight), 10**6)
        manifest = Manifest.from_range(author.peer_id, label, label + 1)
        offers.append((replace(offer, manifest=manifest, announcement=announcement), 3))
    [message] = encode_offers(offers)
    assert sum(map(len, MESSAGE_SERIALIZER.encode(message))) < 50 * len(offers)
