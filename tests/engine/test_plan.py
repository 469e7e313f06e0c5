"""The batches and the tree of a large collection, and the load that they put on single links."""

import random
from collections import Counter
from dataclasses import replace

import pytest

from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import Lane
from pushsum.aggregation.plan import FAN_IN, plan_batches, plan_children
from pushsum.base.contacts import Contact
from pushsum.wire.messages.collections import Capability, UploadKind
from pushsum.wire.messages.offers import Offerer

STRIPE_COUNT, MIN_COUNT = 8, 8


def create_offers(count, rng, capabilities=(Capability.REACHABLE,)):
    offerers = (
        Offerer(Contact(peer_id, 1, None, None), rng.choice(capabilities), rng.getrandbits(32), False)
        for peer_id in range(1, count + 1)
    )
    return [each.create_offer(0, Manifest(), UploadKind(Lane.UPDATE), has_update=True) for each in offerers]


def test_no_peer_aggregates_two_stripes_although_their_offers_differ():
    rng, loads = random.Random(0), Counter()
    offers = create_offers(2000, rng)
    for index in range(STRIPE_COUNT):
        received = [replace(each, stripe_index=index) for each in offers if rng.random() < 0.98]
        batches = plan_batches(received, [], MIN_COUNT, index, rng, STRIPE_COUNT)
        assert all(each.aggregator in each.members and len(each.members) >= MIN_COUNT + 2 for each in batches)
        member_ids = sorted(member.peer_id for each in batches for member in each.members)
        assert member_ids == [each.author.peer_id for each in received]
        loads.update(each.aggregator.peer_id for each in batches)
    assert max(loads.values()) == 1


def test_a_swap_keeps_the_update_count_and_the_best_capability_of_each_batch():
    rng = random.Random(1)
    offers = create_offers(1000, rng, (Capability.RELAYED, Capability.BUDGETED, Capability.REACHABLE))
    offers = {each.author: replace(each, has_update=index >= 9) for index, each in enumerate(offers)}
    plans = (plan_batches(list(offers.values()), list(offers), MIN_COUNT, 0, rng, count) for count in (1, STRIPE_COUNT))
    for plain, assigned in zip(*plans, strict=True):
        kinds = [
            sorted((offers[key].capability, offers[key].has_update) for key in each.members)
            for each in (plain, assigned)
        ]
        assert kinds[0] == kinds[1] and offers[assigned.aggregator].capability == kinds[0][-1][0]


@pytest.mark.parametrize(("batch_count", "level_count"), [(2, 1), (4, 1), (5, 2), (13, 2), (64, 3), (250, 4)])
def test_a_tree_sends_one_sum_for_each_batch_but_that_of_its_root(batch_count, level_count):
    rng = random.Random(batch_count)
    batches = plan_batches(create_offers(10 * batch_count, rng), [], MIN_COUNT, 0, rng)

    def measure_tree(parent, group):
        """Return the number of remote sums, and the number that cross a link one after another."""
        if len(group) == 1:
            assert parent == group[0].aggregator
            return 0, 0
        children = plan_children(group, parent.peer_id, rng)
        remote_count = sum(child != parent for child, _ in children)
        totals, serial_counts = zip(*(measure_tree(*each) for each in children), strict=True)
        return remote_count + sum(totals), remote_count + max(serial_counts)

    total, serial_count = measure_tree(rng.choice(batches).aggregator, batches)
    assert total == batch_count - 1 and serial_count <= (FAN_IN - 1) * level_count
