"""The work that the offers of a large swarm cause at a forwarder and at an owner."""

from functools import partial

import numpy as np

from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import Lane
from pushsum.aggregation.collector import Collector
from pushsum.base.contacts import Contact
from pushsum.wire.messages.collections import Capability, UploadKind
from pushsum.wire.messages.offers import Offerer, OfferList
from pushsum.wire.packed_offers import decode_offers, encode_offers
from tests.protocol.faults import record_messages
from tests.protocol.support import (
    FixedWorkload,
    assert_converges_to,
    create_swarm,
    find_name,
    find_non_owner,
    get_node,
    list_owners,
    send_message,
    wait_until,
)

OFFER_COUNT = 1000


def stream_offers(swarm, sender, receiver):
    """Send `OFFER_COUNT` forwarded offers without entries, one in each list, evenly over the next 5 s."""
    for index in range(OFFER_COUNT):
        offerer = Offerer(Contact(index, 1, "192.0.2.1:7400"), Capability.REACHABLE, index, False)
        [message] = encode_offers([(offerer.create_offer(0, Manifest(), UploadKind(Lane.STEP), has_update=False), 1)])
        swarm.scheduler.call_later(5 * index / OFFER_COUNT, partial(send_message, swarm, sender, receiver, message))
    swarm.scheduler.run_for(5.3)


def create_pair():
    swarm = create_swarm("ab", workload=FixedWorkload({"w": np.ones(8)}), stripe_count=1)
    return swarm, list_owners(swarm)[0], find_non_owner(swarm)


def test_a_busy_forwarder_sends_all_offers_in_order_and_in_few_lists():
    swarm, owner, forwarder = create_pair()
    sent = record_messages(swarm)
    stream_offers(swarm, owner, forwarder)
    lists = [message for sender, *_, message in sent if sender == forwarder and isinstance(message, OfferList)]
    assert [offer.position for each in lists for offer, _ in decode_offers(each)] == list(range(OFFER_COUNT))
    assert len(lists) < OFFER_COUNT / 10


def test_a_busy_owner_advances_once_for_many_lists(monkeypatch):
    swarm, owner, forwarder = create_pair()
    engine, times = get_node(swarm, owner).engine, []
    advance = engine.advance
    monkeypatch.setattr(engine, "advance", lambda *x, **y: (times.append(swarm.scheduler.now), advance(*x, **y)))
    stream_offers(swarm, forwarder, owner)
    assert len(times) < OFFER_COUNT / 5
    assert np.diff([each for each in times if each < times[0] + 5]).max() < 0.015 * swarm.period_s


def test_an_offer_of_an_update_passes_a_forwarder_that_has_suspended():
    names = [f"p{index}" for index in range(16)]
    swarm = create_swarm(names, workload=FixedWorkload({"w": np.zeros(8)}), stripe_count=1)
    swarm.run_rounds(10)
    [owner] = list_owners(swarm)
    trackers = {name: get_node(swarm, name).engine._stripes[0].tracker for name in names}
    next_hops = {name: find_name(swarm, each.route.next_hop_id) for name, each in trackers.items()}
    author, forwarder = next(each for each in next_hops.items() if each[1] != owner)
    route = trackers[author].route
    swarm.devices[forwarder].hand_over(3 * swarm.period_s, is_permanent=False)
    wait_until(swarm, lambda: swarm.devices[forwarder].node is None)
    swarm.run_rounds(0.02)
    sent = record_messages(swarm)
    swarm.submit_update(author, {"w": np.ones(8)})
    wait_until(swarm, lambda: any(each[1:3] == (owner, "offer") for each in sent))
    assert trackers[author].route is route


def test_an_owner_checks_an_offer_again_only_after_a_block(monkeypatch):
    swarm, _, author = create_pair()
    checked, is_outdated = [], Collector._is_outdated
    monkeypatch.setattr(Collector, "_is_outdated", lambda *each: checked.append(each[1]) or is_outdated(*each))
    swarm.submit_update(author, {"w": np.ones(8)})
    assert_converges_to(swarm, 1.5)
    assert len(checked) == 1
