"""Draws the batches, aggregators and holders of one collection from the peers that have just made offers."""

import itertools
import random
from collections.abc import Sequence
from typing import TypeVar

from pushsum.base.contacts import Contact
from pushsum.wire.messages.collections import Capability
from pushsum.wire.messages.offers import EntryOffer
from pushsum.wire.messages.trees import BatchPlan

T = TypeVar("T")
# A peer that adds this many sums has one of them itself, and receives the others over one link.
FAN_IN = 4
# A batch has this many members above `min_aggregation_count`, so that a member that fails exposes nobody.
SPARE_MEMBER_COUNT = 2
# Push-sum among 2, 4 and 8 holders sends 2, 8 and 24 stripes. From these batch counts, that is under 5% of all bytes.
_MIN_BATCH_COUNTS = (2, 16, 48)


def split_evenly(items: Sequence[T], count: int) -> list[tuple[T, ...]]:
    return [tuple(items[len(items) * index // count : len(items) * (index + 1) // count]) for index in range(count)]


def separate_slow_offers(offers: Sequence[EntryOffer], min_count: int) -> tuple[list[EntryOffer], list[EntryOffer]]:
    """Return the offers of a fast and of a slow collection. Neither has fewer than `min_count` updates if avoidable."""
    fast, slow = [each for each in offers if not each.is_slow], [each for each in offers if each.is_slow]
    fast.sort(key=lambda each: not each.has_update)
    fast_count, slow_count = (sum(each.has_update for each in group) for group in (fast, slow))
    if not slow_count or fast_count + slow_count < min_count:
        return fast, slow
    borrowed_count = max(0, min_count - slow_count)
    if fast_count - borrowed_count < min_count:
        borrowed_count = fast_count
    return fast[borrowed_count:], slow + fast[:borrowed_count]


def plan_batches(
    offers: Sequence[EntryOffer], outsiders: Sequence[Contact], min_count: int, rotation: int, rng: random.Random
) -> list[BatchPlan]:
    """Cut `offers` into batches that each have `min_count` updates, if there are that many.

    A batch's aggregator is its reachable member with the index `rotation`, so that each stripe has another. One with
    a budget is the last choice. If there is none, the aggregator is one of `outsiders`.
    """
    ordered = sorted(offers, key=lambda each: each.position)
    updates, others = [each for each in ordered if each.has_update], [each for each in ordered if not each.has_update]
    batch_size = min_count + SPARE_MEMBER_COUNT
    if len(others) < batch_size:
        groups = split_evenly(updates, max(1, len(updates) // batch_size))
        groups[0] += tuple(others)
    else:
        groups = [group for part in (updates, others) for group in split_evenly(part, max(1, len(part) // batch_size))]
    batches = []
    for group in filter(None, groups):
        min_capability = max(Capability.BUDGETED, *(each.capability for each in group))
        capable = [each.author for each in group if each.capability >= min_capability] or [rng.choice(outsiders)]
        batches.append(BatchPlan(capable[rotation % len(capable)], tuple(each.author for each in group)))
    return batches


def count_holders(batch_count: int) -> int:
    return 1 << sum(batch_count >= each for each in _MIN_BATCH_COUNTS)


def plan_children(
    batches: Sequence[BatchPlan], own_peer_id: int, rng: random.Random
) -> list[tuple[Contact, tuple[BatchPlan, ...]]]:
    """Return at most FAN_IN peers, each with the batches that it is to sum.

    Each is the aggregator of one of those, and this peer where possible. A tree of n batches then sends n - 1 sums.
    """
    level_count = next(each for each in itertools.count(1) if FAN_IN**each >= len(batches))
    child_count = next(each for each in itertools.count(1) if each**level_count >= len(batches))
    children = []
    for group in split_evenly(batches, child_count):
        own_batches = [each for each in group if each.aggregator.peer_id == own_peer_id]
        children.append((rng.choice(own_batches or group).aggregator, group))
    return children
