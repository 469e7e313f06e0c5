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


@pytest.mark.parametrize("author_count", [100, 130, 2000])
def test_no_peer_aggregates_two_stripes_although_their_offers_differ(author_count):
    rng, loads = random.Random(0), Counter()
    offers = create_offers(author_count, rng)
    for index in range(STRIPE_COUNT):
        received = [replace(each, stripe_index=index) for each in offers if rng.random() < 0.98]
        batches = plan_batches(received, [], MIN_COUNT, index, rng, STRIPE_COUNT)
        assert all(each.aggregator in each.members and len(each.members) >= MIN_COUNT + 2 for each in batches)
        member_ids = sorted(member.peer_id for each in batches for member in each.members)
        assert member_ids == [each.author.peer_id for each in received]
        loads.update(each.aggregator.peer_id for each in batches)
    assert max(loads.values()) == 1


@pytest.mark.parametrize(("author_count", "max_fraction"), [(30, 0), (40, 0), (2000, 0.1)])
def test_two_peers_seldom_upload_to_each_other(author_count, max_fraction):
    rng, uploads = random.Random(2), set()
    offers = create_offers(author_count, rng)
    for index in range(STRIPE_COUNT):
        received = [replace(each, stripe_index=index) for each in offers]
        for batch in plan_batches(received, [], MIN_COUNT, index, rng, STRIPE_COUNT):
            uploads |= {(each, batch.aggregator) for each in batch.members if each != batch.aggregator}
    assert sum(each[::-1] in uploads for each in uploads) <= max_fraction * len(uploads)


def test_moving_aggregators_keeps_each_update_count_and_the_capabilities_of_all_aggregators():
    rng = random.Random(1)
    offers = create_offers(1000, rng, (Capability.RELAYED, *[Capability.BUDGETED, Capability.REACHABLE] * 10))
    offers = {each.author: replace(each, has_update=index >= 9) for index, each in enumerate(offers)}
    plans = (plan_batches(list(offers.values()), list(offers), MIN_COUNT, 0, rng, count) for count in (1, STRIPE_COUNT))
    plain, assigned = (
        (
            [sum(offers[key].has_update for key in each.members) for each in plan],
            sorted(offers[each.aggregator].capability for each in plan),
        )
        for plan in plans
    )
    assert plain == assigned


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
