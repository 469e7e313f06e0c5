"""An unchanged offer is sent again only if it may have been lost."""

import numpy as np
import pytest

from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages.batches import MassRequest
from pushsum.wire.messages.offers import OfferList
from pushsum.wire.packed_offers import decode_offers
from tests.protocol.faults import begin_transfer, get_value
from tests.protocol.support import FixedWorkload, create_swarm, list_owners, wait_until

for_each_lane = pytest.mark.parametrize("as_step", [False, True])


def start_swarm():
    """Return a swarm with one stripe, its owner, and the other peers."""
    swarm = create_swarm("abcd", workload=FixedWorkload({"w": np.zeros(8)}), stripe_count=1, min_cohort_count=1)
    swarm.submit_update("a", {"w": np.zeros(8)}, as_step=True)
    swarm.run_rounds(6)
    [owner] = list_owners(swarm)
    return swarm, owner, sorted(swarm.devices.keys() - {owner})


def record_offer_times(swarm, author, is_lost=lambda message: False):
    """Return a growing list of the rounds from now at which `author` offers entries."""
    times, started_at = [], swarm.scheduler.now

    def record_offer(sender, receiver, message):
        if sender == author and isinstance(message, OfferList):
            offers = [offer for offer, hop_count in decode_offers(message) if offer.manifest and not hop_count]
            # A step and the announcement after it are saved at the same time.
            if offers and (time := (swarm.scheduler.now - started_at) / swarm.period_s) not in times:
                times.append(time)
        return None if is_lost(message) else message

    swarm.network.intercept = record_offer
    return times


def submit_ones(swarm, name, as_step):
    """A trainer announces its next step too, so that the content of its offer stays the same."""
    swarm.submit_update(name, {"w": np.ones(8)}, as_step=as_step)
    if as_step:
        swarm.devices[name].call(lambda core, now: core.announce_step_weight(1.0, now))


@for_each_lane
def test_a_lost_offer_is_repeated_after_one_round_and_then_after_two(as_step):
    swarm, _, (author, *_) = start_swarm()
    times = record_offer_times(swarm, author, lambda message: isinstance(message, OfferList) and len(times) < 4)
    submit_ones(swarm, author, as_step)
    swarm.run_rounds(8)
    assert times == pytest.approx([0, 1, 3, 5], abs=0.05)
    assert get_value(swarm, author) == pytest.approx(1 if as_step else 1 / 4)


@for_each_lane
def test_an_invited_author_does_not_repeat_its_offer_at_heartbeats(as_step):
    swarm, _, authors = start_swarm()
    times = record_offer_times(swarm, authors[0], lambda message: isinstance(find_body(message), MassRequest))
    for name in authors:
        submit_ones(swarm, name, as_step)
    swarm.run_rounds(1.9)
    assert len(times) == 1


@for_each_lane
def test_a_new_owner_gets_a_waiting_offer_at_once(as_step):
    swarm, _, (author, successor, _) = start_swarm()
    times = record_offer_times(swarm, author, lambda message: isinstance(message, OfferList))
    submit_ones(swarm, author, as_step)
    swarm.run_rounds(1.2)
    begin_transfer(swarm, successor)
    wait_until(swarm, lambda: successor in list_owners(swarm))
    swarm.run_rounds(0.1)
    assert len(times) == 3
    assert times[-1] < 2


@for_each_lane
def test_an_offer_is_repeated_within_a_round_while_blocks_come_without_it(as_step):
    swarm, owner, (author, *_) = start_swarm()
    times = record_offer_times(swarm, author, lambda message: isinstance(message, OfferList))
    submit_ones(swarm, author, as_step)
    swarm.run_rounds(1.1)
    submit_ones(swarm, owner, as_step)
    wait_until(swarm, lambda: get_value(swarm, author) > 0, 1.5)
    swarm.run_rounds(0.4 if len(times) > 2 else 0.8)
    assert 2 <= times[2] < 2.9
