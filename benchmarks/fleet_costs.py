"""Prints the costs that grow with the number of trainers, for one stripe and one round, without simulating them all.

python benchmarks/fleet_costs.py TRAINER_COUNT...
"""

import json
import random
import sys
import time
from collections.abc import Callable
from dataclasses import replace

import numpy as np

from pushsum.accounts.branches import Branch, BranchHead, BranchHeader, ChainTotal, Progress, StepBlock
from pushsum.accounts.joins import Join, encode_joins
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.parts import Part
from pushsum.accounts.sums import Lane
from pushsum.aggregation.plan import plan_batches
from pushsum.base.contacts import Contact
from pushsum.engine.bodies import encode_body
from pushsum.wire.messages import MESSAGE_SERIALIZER
from pushsum.wire.messages.collections import Capability, Collection, UploadKind
from pushsum.wire.messages.offers import MAX_OFFER_COUNT, EntryOffer, Offerer, OfferList
from pushsum.wire.messages.trees import SumRequest
from pushsum.wire.validation import check_message

KIND = UploadKind(Lane.STEP, needs_full_batch=True)
# A trainer offers each step once, and again at a heartbeat.
OFFERS_PER_ROUND = 2


def measure_cpu_ms(action: Callable[[], object]) -> float:
    start_s = time.process_time()
    action()
    return round(1e3 * (time.process_time() - start_s), 1)


def create_offer(rng: random.Random, peer_id: int, stop: int) -> EntryOffer:
    author = Contact(peer_id, rng.getrandbits(63), None, f"203.0.113.{rng.randrange(200)}:7400")
    offerer = Offerer(author, Capability.REACHABLE, rng.getrandbits(32), False)
    manifest = Manifest.from_range(peer_id, stop, stop + 1)
    return replace(offerer.create_offer(0, manifest, KIND, has_update=True), step_weight=rng.random())


def measure_costs(trainer_count: int) -> dict[str, float]:
    """Of the trainers, 90% have a step in the block."""
    rng = random.Random(0)
    stops = {rng.getrandbits(63): rng.getrandbits(51) for _ in range(trainer_count)}
    parent = Manifest.from_parts(Part(key, 0, stop) for key, stop in stops.items())
    added = Manifest.from_parts(Part(key, stop, stop + 1) for key, stop in stops.items() if rng.random() < 0.9)
    progress = Progress({1: Branch(BranchHeader(BranchHead(1, 1, 1), {1: ChainTotal(1)}, parent), np.zeros(1))})
    block = StepBlock(BranchHead(1, 2, 1), {1: 1}, added, 1, 1.0).compress_manifest(parent)
    offers = [create_offer(rng, *each) for each in stops.items()]
    lists = (offers[start : start + MAX_OFFER_COUNT] for start in range(0, trainer_count, MAX_OFFER_COUNT))
    frames = [b"".join(MESSAGE_SERIALIZER.encode(OfferList(tuple((offer, 5) for offer in each)))) for each in lists]

    def receive_offers() -> None:
        for message in map(MESSAGE_SERIALIZER.decode, frames * OFFERS_PER_ROUND):
            assert isinstance(message, OfferList)
            check_message(message, 1)
            assert not any(parent.overlaps(offer.manifest) for offer, _ in message.offers)

    def encode_plans() -> bytes:
        return encode_body(SumRequest(Collection(1, 0, 1, 1, KIND), tuple(plan_batches(offers, [], 8, 0, rng))))

    return {
        "trainer_count": trainer_count,
        "joins_bytes": len(encode_joins({key: Join(1, name=f"phone{index}") for index, key in enumerate(stops)})),
        "branch_manifest_bytes": len(parent.data),
        "block_manifest_bytes": len(block.increments) + len(block.manifest.data),
        "block_cpu_ms": measure_cpu_ms(lambda: progress.apply_block(block, np.ones(1))),
        "owner_offer_bytes": OFFERS_PER_ROUND * sum(map(len, frames)),
        "owner_offer_cpu_ms": measure_cpu_ms(receive_offers),
        "owner_plan_bytes": len(encode_plans()),
        "owner_plan_cpu_ms": measure_cpu_ms(encode_plans),
    }


if __name__ == "__main__":
    for count in sys.argv[1:]:
        print(json.dumps(measure_costs(int(count))))
