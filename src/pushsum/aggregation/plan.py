"""Draws the batches, aggregators and holders of one collection from the peers that have just made offers."""

import bisect
import itertools
import random
from collections import defaultdict
from collections.abc import Sequence
from operator import itemgetter
from typing import TypeVar

from pushsum.base.contacts import Contact
from pushsum.wire.messages.collections import Capability
from pushsum.wire.messages.offers import EntryOffer
from pushsum.wire.messages.trees import BatchPlan

T = TypeVar("T")
# A peer that adds this many sums has one of them itself, and receives the others over one link.
FAN_IN = 4
# A batch has this many members above `min_aggregation_count`: its aggregator, and one that may fail.
SPARE_MEMBER_COUNT = 2
# Push-sum among 2, 4 and 8 holders sends 2, 8 and 24 stripes. From these batch counts, that is under 5% of all bytes.
_MIN_BATCH_COUNTS = (2, 16, 48)
# With fewer batches, all stripes usually have the same ones, and some stripe would have too few assigned aggregators.
_MIN_ASSIGNED_BATCH_COUNT = 5
# Rounding steps grow with the swarm, until the plain update of a light author is mere noise, which hides no other.
# From this many batches, an author is light if the median weight is this many times its own.
_MIN_WEIGHED_BATCH_COUNT, _LIGHT_WEIGHT_RATIO = 8, 4


def split_evenly(items: Sequence[T], count: int) -> list[tuple[T, ...]]:
    return [tuple(items[len(items) * index // count : len(items) * (index + 1) // count]) for index in range(count)]


def choose_min_count(min_count: int, available_count: int) -> int:
    """Return how many of `available_count` updates a sum needs. Each of its authors can subtract its own from it."""
    return min_count + (0 < min_count < available_count)


def separate_slow_offers(offers: Sequence[EntryOffer], min_count: int) -> tuple[list[EntryOffer], list[EntryOffer]]:
    """Return the offers of a fast and of a slow collection. Both have over `min_count` updates, if possible."""
    fast, slow = [each for each in offers if not each.is_slow], [each for each in offers if each.is_slow]
    fast.sort(key=lambda each: not each.has_update)
    fast_count, slow_count = (sum(each.has_update for each in group) for group in (fast, slow))
    if not slow_count or fast_count + slow_count < min_count:
        return fast, slow
    min_count = choose_min_count(min_count, fast_count + slow_count)
    borrowed_count = max(0, min_count - slow_count)
    if fast_count - borrowed_count < min_count:
        borrowed_count = fast_count
    return fast[borrowed_count:], slow + fast[:borrowed_count]


def plan_batches(
    offers: Sequence[EntryOffer],
    outsiders: Sequence[Contact],
    min_count: int,
    rotation: int,
    rng: random.Random,
    stripe_count: int = 1,
) -> list[BatchPlan]:
    """Cut `offers` into batches that each have `min_count` updates, if there are that many.

    A batch's aggregator is its reachable member with the index `rotation`, so that each stripe has another. One with
    a budget is the last choice. If there is none, the aggregator is one of `outsiders`.
    `_assign_aggregators` and `_shift_aggregators` keep several stripes from delaying each other.
    """
    ordered = sorted(offers, key=lambda each: each.position)
    updates, others = [each for each in ordered if each.has_update], [each for each in ordered if not each.has_update]
    batch_size = min_count + SPARE_MEMBER_COUNT
    is_assigned = stripe_count > 1 and len(offers) >= _MIN_ASSIGNED_BATCH_COUNT * batch_size

    def split_batches(part: list[EntryOffer]) -> list[tuple[EntryOffer, ...]]:
        """A somewhat larger batch takes less time than an aggregator of two stripes."""
        count = max(1, len(part) // batch_size)
        capable = (each for each in part if each.capability >= Capability.BUDGETED)
        assigned_count = sum(_is_assigned(each, stripe_count) for each in capable) if is_assigned else count
        return _split_by_weight(part, assigned_count if count / 2 < assigned_count < count else count, batch_size)

    if len(others) < batch_size:
        groups = split_batches(updates)
        groups[0] += tuple(others)
    else:
        groups = split_batches(updates) + split_batches(others)
    members = [list(group) for group in groups if group]
    capable = [_list_capable(group) for group in members]
    if is_assigned:
        _assign_aggregators(members, capable, stripe_count)
    aggregators = {index: each[rotation % len(each)] for index, each in enumerate(capable) if each}
    if stripe_count > 1:
        _shift_aggregators(members, aggregators)
    return [
        BatchPlan(
            aggregators[index].author if index in aggregators else rng.choice(outsiders),
            tuple(each.author for each in group),
        )
        for index, group in enumerate(members)
    ]


def _split_by_weight(offers: Sequence[EntryOffer], count: int, batch_size: int) -> list[tuple[EntryOffer, ...]]:
    """Return up to `count` runs of `offers`. If they are many, light authors do not count towards `batch_size`."""
    if count < _MIN_WEIGHED_BATCH_COUNT:
        return split_evenly(offers, count)
    min_units = sorted(each.divisor_units for each in offers)[len(offers) // 2] // _LIGHT_WEIGHT_RATIO
    indexes = [index for index, each in enumerate(offers) if each.divisor_units >= min_units]
    starts = [each[0] for each in split_evenly(indexes, min(count, len(indexes) // batch_size))]
    return [tuple(offers[start:stop]) for start, stop in itertools.pairwise([0, *starts[1:], len(offers)])]


def _shift_aggregators(members: list[list[EntryOffer]], aggregators: dict[int, EntryOffer]) -> None:
    """Move each of `aggregators`, which are by batch index, to the previous batch.

    Otherwise two members would upload different stripes to each other, and each one's requests would wait on their
    connection behind its own upload. With two batches, that would still be so.
    """
    for has_update in (False, True):
        homes = [(index, each) for index, each in aggregators.items() if each.has_update == has_update]
        for (index, replaced), (_, moved) in itertools.pairwise(homes + homes[:1] if len(homes) > 2 else ()):
            members[index] = [moved if each is replaced else each for each in members[index]]
            aggregators[index] = moved


def _list_capable(group: Sequence[EntryOffer]) -> list[EntryOffer]:
    min_capability = max(Capability.BUDGETED, *(each.capability for each in group))
    return [each for each in group if each.capability >= min_capability]


def _is_assigned(offer: EntryOffer, stripe_count: int) -> bool:
    return offer.position % stripe_count == offer.stripe_index


def _assign_aggregators(members: list[list[EntryOffer]], capable: list[list[EntryOffer]], stripe_count: int) -> None:
    """Reduce each batch's `capable` members to one whose position, modulo `stripe_count`, is the stripe's index.

    The stripes of a large swarm have different offers and batches, so an index would select some peers in several
    stripes, and every block would wait for their links. A batch without such a member swaps one with the nearest batch.
    """
    # By capability and `has_update`, the index of each further such member's batch, and that member.
    spares: defaultdict[tuple[Capability, bool], list[tuple[int, EntryOffer]]] = defaultdict(list)
    lacking_indexes = []
    for index, candidates in enumerate(capable):
        if assigned := [each for each in candidates if _is_assigned(each, stripe_count)]:
            capable[index] = assigned[:1]
            for each in assigned[1:]:
                spares[each.capability, each.has_update].append((index, each))
        elif candidates:
            lacking_indexes.append(index)
    for index in lacking_indexes:
        replaced = capable[index][0]
        if not (matching := spares[replaced.capability, replaced.has_update]):
            continue
        after = bisect.bisect(matching, index, key=itemgetter(0))
        _, nearest = min((abs(matching[each][0] - index), each) for each in (after - 1, after % len(matching)))
        other_index, spare = matching.pop(nearest)
        members[index] = [spare if each is replaced else each for each in members[index]]
        members[other_index] = [replaced if each is spare else each for each in members[other_index]]
        capable[index] = [spare]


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
