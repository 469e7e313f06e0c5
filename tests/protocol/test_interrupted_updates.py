"""A wait for an update ends with the whole update, whatever happens to the peers that have handled it."""

import random

import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from pushsum.wire.messages import PeerDeparture
from tests.protocol.faults import (
    drop_messages,
    get_value,
    is_published,
    record_messages,
    set_owner,
    wait_for_phase,
)
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    find_non_owner,
    list_owners,
    restart_peer,
    submit_update,
    wait_until,
)
from tests.protocol.test_documents import publish_settings


def assert_wait_returns(swarm, device, receipt, expected_value, max_rounds):
    wait_until(swarm, lambda: is_published(device, receipt), max_rounds)
    assert device.get_estimate().tensors["w"] == pytest.approx(expected_value, abs=1e-2)


def wait_for_finality(swarm, device, receipt, max_rounds=20):
    wait_until(swarm, lambda: device.node.core.get_receipt(receipt.update_id).is_final, max_rounds)


def test_an_author_learns_of_its_update_after_its_owner_has_left_without_notice():
    swarm = create_swarm("abc", stripe_count=1)
    author = swarm.devices[find_non_owner(swarm)]
    receipt = submit_update(swarm, author.name, 3.0)
    owner, _ = wait_for_phase(swarm, "block", is_lost=True)
    author.stop()
    swarm.run_rounds(3)
    drop_messages(swarm, PeerDeparture)
    complete_handover(swarm, owner, is_permanent=True)
    author.start()
    assert_wait_returns(swarm, author, receipt, 2, 20)
    wait_for_finality(swarm, author, receipt)


def test_an_update_becomes_final_in_pairs_once_the_owner_from_before_the_switch_has_returned():
    swarm = create_swarm("abcde", size=400, upload_mode="plain")
    author = swarm.devices[find_non_owner(swarm)]
    receipt = submit_update(swarm, author.name, 5.0)
    owner = swarm.devices[wait_for_phase(swarm, "block", is_lost=True)[0]]
    owner.stop()
    swarm.run_rounds(4)
    publish_settings(swarm, author.name, mixing="pairs")
    swarm.run_rounds(10)
    assert not author.get_receipt(receipt.update_id).is_final
    owner.start()
    assert_wait_returns(swarm, author, receipt, 2, 10)
    wait_for_finality(swarm, author, receipt)
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize(("phone_count", "seed"), [(2, 5), (10, 0), (10, 1), (10, 2), (10, 7)])
def test_suspends_leave_every_update_of_a_running_peer_final(phone_count, seed):
    swarm, rng = create_swarm("abc", stripe_count=6, seed=seed), random.Random(seed)
    for index in range(10):
        phone = f"p{index % phone_count}"
        swarm.devices[phone].start() if phone in swarm.devices else add_peer(swarm, phone)
        for _ in range(rng.randint(1, 8)):
            for name in "abc":
                submit_update(swarm, name, 0.01)
            swarm.run_rounds(rng.uniform(0, 0.5))
        complete_handover(swarm, phone, is_permanent=False)
    swarm.run_rounds(20)
    for device in map(swarm.devices.get, "abc"):
        assert all(device.get_receipt(update_id).is_final for update_id in device.history.receipts)


def test_the_wait_of_a_light_owner_returns_its_whole_update_although_its_block_is_undelivered():
    swarm = create_swarm("bcd", stripe_count=1, upload_mode="plain")
    device = add_peer(swarm, "a", weight=0.001)
    swarm.run_rounds(5)
    set_owner(swarm, "a")
    swarm.network.set_partition("ab")
    swarm.run_rounds(10)
    record_messages(swarm, lambda sender, receiver, phase: (sender, receiver, phase) == ("a", "b", "block"))
    receipt = submit_update(swarm, "a", 3001.0)
    swarm.run_rounds(2)
    swarm.network.set_offline("b", True)
    swarm.run_rounds(5)
    swarm.network.set_offline("b", False)
    swarm.network.set_partition(())
    for _ in range(100):
        swarm.run_rounds(0.2)
        assert not is_published(device, receipt) or get_value(swarm, "a") == pytest.approx(2, rel=1e-3)
    swarm.network.heal()
    assert_converges_to(swarm, 2.0)


def test_an_author_learns_of_its_update_after_a_chain_of_handovers():
    swarm = create_swarm("abc", stripe_count=1)
    author, owner = swarm.devices[find_non_owner(swarm)], swarm.devices[list_owners(swarm)[0]]
    (successor,) = (each for each in swarm.devices.values() if each not in (author, owner))
    author.stop()
    complete_handover(swarm, owner.name, is_permanent=False)
    owner.start()
    author.start()
    restart_peer(swarm, successor.name)
    wait_for_convergence(swarm)
    set_owner(swarm, owner.name)
    receipt = submit_update(swarm, author.name, 3.0)
    wait_for_phase(swarm, "block", is_lost=True)
    author.stop()
    swarm.run_rounds(5)
    complete_handover(swarm, owner.name, is_permanent=True)
    add_peer(swarm, "d", seeds=[successor.name])
    swarm.run_rounds(4)
    complete_handover(swarm, successor.name, is_permanent=False)
    successor.start()
    swarm.run_rounds(4)
    author.start()
    assert_wait_returns(swarm, author, receipt, 1.75, 30)
    wait_for_finality(swarm, author, receipt)


@pytest.mark.parametrize("upload_mode", ["plain", "masked"])
@pytest.mark.parametrize("has_second_successor", [False, True])
def test_a_retried_update_counts_once_while_its_second_owner_is_stopped(upload_mode, has_second_successor):
    swarm = create_swarm("abcdef", size=400, stripe_count=1, upload_mode=upload_mode, min_aggregation_count=3)
    author, owner = swarm.devices[find_non_owner(swarm)], swarm.devices[list_owners(swarm)[0]]
    receipt = submit_update(swarm, author.name, 6.0)
    wait_for_phase(swarm, "upload", is_lost=True)
    owner.stop()
    swarm.run_rounds(5)
    complete_handover(swarm, author.name, is_permanent=False)
    swarm.run_rounds(1)
    if has_second_successor:
        first = swarm.devices[list_owners(swarm)[0]]
        complete_handover(swarm, first.name, is_permanent=False)
        first.start()
        swarm.run_rounds(1)
    successor = swarm.devices[list_owners(swarm)[0]]
    successor.stop()
    owner.start()
    swarm.run_rounds(5)
    author.start()
    assert_wait_returns(swarm, author, receipt, 2, 20)
    successor.start()
    assert_converges_to(swarm, 2.0)


def test_the_update_of_a_phone_is_published_whole_while_the_heaviest_peer_and_then_the_owner_are_stopped():
    swarm = create_swarm("abcd", stripe_count=1)
    heavy = add_peer(swarm, "heavy", weight=1000.0, is_dial_only=True)
    phone = add_peer(swarm, "phone", weight=100.0, is_dial_only=True)
    wait_for_convergence(swarm)
    complete_handover(swarm, "phone", is_permanent=False)
    swarm.run_rounds(4)
    heavy.stop()
    phone.start()
    swarm.run_rounds(6)
    receipt = submit_update(swarm, "phone", 1.0)
    step_receipt = submit_update(swarm, "phone", 0.0, as_step=True)
    wait_until(swarm, lambda: is_published(phone, step_receipt))
    owner = swarm.devices[list_owners(swarm)[0]]
    owner.stop()
    complete_handover(swarm, "phone", is_permanent=False)
    owner.start()
    swarm.run_rounds(6)
    phone.start()
    assert_wait_returns(swarm, phone, receipt, 1 + 100 / 1104, 10)
    heavy.start()
    assert_converges_to(swarm, 1 + 100 / 1104)


@pytest.mark.parametrize("has_earlier_retry", [False, True])
def test_the_waits_of_a_restored_author_end_across_restarts_of_its_owner(has_earlier_retry):
    def restart_owner(*, has_update):
        set_owner(swarm, "b")
        receipt = submit_update(swarm, "e" if has_update else "c", 4.0)
        wait_for_phase(swarm, "upload")
        restart_peer(swarm, "b")
        return receipt

    swarm = create_swarm("abcde", stripe_count=1, upload_mode="plain")
    backup = swarm.take_backup("e")
    submit_update(swarm, "e", 5.0)
    wait_for_convergence(swarm)
    author = swarm.restore_backup(backup, "e")
    author.start()
    wait_for_convergence(swarm)
    restart_owner(has_update=has_earlier_retry)
    swarm.destroy_disk("d")
    swarm.run_rounds(15)
    receipt = swarm.submit_zero_update("e")
    wait_until(swarm, lambda: is_published(author, receipt))
    assert_wait_returns(swarm, author, restart_owner(has_update=True), 1 + 13 / 5, 30)


def test_a_wait_ends_after_a_restart_of_its_author():
    swarm = create_swarm("abcd")
    device, receipt = swarm.devices["d"], submit_update(swarm, "d", 4.0)
    assert_wait_returns(swarm, device, receipt, 2, 10)
    restart_peer(swarm, "d")
    assert_wait_returns(swarm, device, receipt, 2, 12)
