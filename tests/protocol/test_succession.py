"""A leaver is nobody's second disk, and takes no block, join or departure with it."""

import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover
from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages.handover import SuccessorRequest
from pushsum.wire.messages.reports import JoinList, JoinsRequest
from tests.protocol.faults import audit_disks, find_phase, for_each_mixing, get_value, is_published, set_owner
from tests.protocol.scenarios import drop_blocks
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, submit_update, wait_until


def stall_leave(swarm, name, receivers_without_blocks=""):
    """Begin a leave whose request no successor receives."""

    def drop_message(sender, receiver, message):
        is_block = receiver in receivers_without_blocks and find_phase(swarm, message) == "block"
        return None if is_block or isinstance(find_body(message), SuccessorRequest) else message

    swarm.network.intercept = drop_message
    swarm.devices[name].hand_over(is_permanent=True)
    swarm.run_rounds(0.1)


@pytest.mark.parametrize("as_step", [False, True])
def test_an_update_that_only_a_leaver_has_fetched_is_neither_published_nor_final(as_step):
    swarm = create_swarm("abc", stripe_count=1)
    set_owner(swarm, "a")
    stall_leave(swarm, "b", "c")
    owner, receipt = swarm.devices["a"], submit_update(swarm, "a", 3.0, as_step=as_step)
    wait_until(swarm, lambda: get_value(swarm, "b") > 1.1)
    swarm.run_rounds(0.5)
    assert not is_published(owner, receipt)
    assert not owner.get_receipt(receipt.update_id).is_final
    swarm.devices["b"].cancel_handover()
    wait_until(swarm, lambda: is_published(owner, receipt) and owner.get_receipt(receipt.update_id).is_final, 0.5)


def test_a_leaver_passes_on_a_block_that_it_has_fetched_after_its_request():
    swarm = create_swarm("abc", stripe_count=1)
    set_owner(swarm, "a")
    stall_leave(swarm, "b", "c")
    submit_update(swarm, "a", 3.0)
    wait_until(swarm, lambda: get_value(swarm, "b") > 1.1)
    swarm.devices["a"].stop()
    swarm.run_rounds(0.1)
    drop_blocks(swarm, "c")
    assert not swarm.run_rounds(5, lambda: "b" not in swarm.devices)
    swarm.network.intercept = None
    wait_until(swarm, lambda: "b" not in swarm.devices)
    assert get_value(swarm, "c") == pytest.approx(2.0)


def test_a_final_update_is_still_on_two_disks_after_one_of_them_has_left():
    swarm = create_swarm("abc", stripe_count=1)
    set_owner(swarm, "a")
    drop_blocks(swarm, "c")
    receipt = submit_update(swarm, "a", 3.0)
    wait_until(swarm, lambda: swarm.devices["a"].node.core.get_receipt(receipt.update_id).is_final)
    swarm.devices["b"].hand_over(is_permanent=True)
    swarm.run_rounds(1)
    swarm.network.intercept = None
    wait_until(swarm, lambda: "b" not in swarm.devices)
    swarm.destroy_disk("a")
    assert get_value(swarm, "c") == pytest.approx(2.0)


@for_each_mixing
@pytest.mark.parametrize("seed", range(3))
def test_consecutive_leaves_lose_no_departure(mixing, seed):
    swarm = create_swarm("abcdefg", mixing=mixing, seed=seed)
    for name in "bcdefg":
        complete_handover(swarm, name, is_permanent=True)
    assert swarm.devices["a"].get_status().member_count == 1
    submit_update(swarm, "a", 7.0)
    assert_converges_to(swarm, 2.0)
    complete_handover(swarm, "a", is_permanent=False)


def test_a_successor_syncs_the_joins_that_only_the_leaver_has():
    swarm = create_swarm("ab")

    def drop_joins(sender, receiver, message):
        has_joins = isinstance(message, JoinList) or isinstance(find_body(message), JoinsRequest)
        return None if has_joins and "b" in (sender, receiver) else message

    swarm.network.intercept = drop_joins
    add_peer(swarm, "c", weight=5.0)
    swarm.run_rounds(2)
    swarm.destroy_disk("c")
    assert len(swarm.devices["b"].state.replica.joins) == 2
    complete_handover(swarm, "a", is_permanent=True)
    swarm.devices["b"].stop(is_power_lost=True)
    assert len(swarm.devices["b"].state.replica.joins) == 3
    assert audit_disks([swarm.devices["b"]]).joined_weight == 7


def test_a_leaver_is_no_copy_of_a_new_join():
    swarm = create_swarm("ab")
    swarm.devices["b"].stop()
    swarm.devices["a"].hand_over(is_permanent=True)
    device = add_peer(swarm, "c", seeds=["a"])
    swarm.run_rounds(1)
    assert device.get_status().join_copy_count == 0
