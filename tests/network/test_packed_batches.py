"""The batches of a plan travel as columns."""

import random
from dataclasses import replace

import pytest

from pushsum.accounts.sums import Lane
from pushsum.base.contacts import Contact
from pushsum.engine.bodies import decode_body, encode_body
from pushsum.errors import ProtocolError
from pushsum.wire.messages.collections import Collection, UploadKind
from pushsum.wire.messages.trees import BatchPlan, HolderRequest, PackedBatches, SumRequest

COLLECTION = Collection(1, 0, 2, 3, UploadKind(Lane.STEP))
A, B, C = Contact(1, 2**64 - 1, "a:1"), Contact(2**63 - 1, 4, None, "b:2"), Contact(5, 6, "\n\ud800", "")
BATCHES = (BatchPlan(B, (A, B)), BatchPlan(A, (C,)), BatchPlan(replace(A, address="d:4"), (A,)), BatchPlan(C, ()))


@pytest.mark.parametrize("body", [SumRequest(COLLECTION, BATCHES), HolderRequest(COLLECTION, (), (A, B), 1)])
def test_a_plan_arrives_unchanged(body):
    assert decode_body(encode_body(body), 1) == body


@pytest.mark.parametrize(
    "changes",
    [
        {"member_counts": [2, 1, 1]},
        {"member_counts": [2, 1, 1, 2]},
        {"member_counts": [2, 1, 1, -1]},
        {"aggregator_indexes": [3, 1, 1, 0]},
        {"aggregator_indexes": [-1, 1, 1, 0]},
        {"aggregator_indexes": [1, 0, 1, 0]},
        {"ids": bytes(8)},
        {"ids": bytes(16 * 8)},
        {"addresses": []},
    ],
)
def test_columns_that_do_not_match_are_refused(monkeypatch, changes):
    packed = replace(PackedBatches.pack(BATCHES), **changes)
    monkeypatch.setattr(PackedBatches, "pack", lambda batches: packed)
    with pytest.raises(ProtocolError, match="malformed"):
        decode_body(encode_body(SumRequest(COLLECTION, BATCHES)), 1)


def test_a_member_behind_nat_takes_under_19_bytes():
    rng = random.Random(0)
    members = [
        Contact(rng.getrandbits(63), rng.getrandbits(63), None, f"seed{rng.randrange(5)}:1") for _ in range(2500)
    ]
    batches = tuple(BatchPlan(members[i + rng.randrange(10)], tuple(members[i : i + 10])) for i in range(0, 2500, 10))
    assert len(encode_body(SumRequest(COLLECTION, batches))) < 19 * len(members)
