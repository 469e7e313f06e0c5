"""An update that lacks a full batch delays no update of the other kind."""

from tests.protocol.faults import is_published
from tests.protocol.support import create_swarm, submit_update, wait_until

NAMES = "abcd"


def create_holding_swarm():
    swarm = create_swarm(NAMES, size=400, min_aggregation_count=3, small_batch_policy="hold")
    return swarm, swarm.devices["a"]


def test_the_wait_for_a_plain_update_ignores_an_earlier_held_step():
    swarm, author = create_holding_swarm()
    held_receipt = submit_update(swarm, "a", 1.0, as_step=True)
    receipts = [submit_update(swarm, name, 1.0) for name in NAMES]
    wait_until(swarm, lambda: is_published(author, receipts[0]))
    assert not is_published(author, held_receipt) and author.get_status().mixed_update_index == 0


def test_a_step_between_held_plain_updates_is_published_and_final():
    swarm, author = create_holding_swarm()
    held_receipts = [submit_update(swarm, "a", 1.0)]
    receipts = [submit_update(swarm, name, 1.0, as_step=True) for name in NAMES]
    held_receipts.append(submit_update(swarm, "a", 1.0))
    wait_until(swarm, lambda: is_published(author, receipts[0]))
    wait_until(swarm, lambda: author.get_receipt(receipts[0].update_id).is_final)
    assert not any(is_published(author, each) or author.get_receipt(each.update_id).is_final for each in held_receipts)
