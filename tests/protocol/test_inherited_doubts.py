"""A doubt follows the inboxes and shares that a handover passes to a successor."""

import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from tests.protocol.support import (
    add_peer,
    create_swarm,
    find_non_owner,
    list_owners,
    restart_peer,
    set_owner,
    submit_update,
    wait_for_delivery,
    wait_until,
)
from tests.protocol.test_publication import is_published


def test_a_successor_answers_for_an_owner_whose_first_inbox_is_elsewhere():
    swarm = create_swarm("abc", stripe_count=1)
    member, owner = swarm.devices[find_non_owner(swarm)], swarm.devices[list_owners(swarm)[0]]
    (successor,) = (each for each in swarm.devices.values() if each not in (member, owner))
    member.stop()
    complete_handover(swarm, owner.name, is_permanent=False)
    owner.start()
    member.start()
    restart_peer(swarm, successor.name)
    wait_for_convergence(swarm)
    set_owner(swarm, owner.name)
    receipt = submit_update(swarm, member.name, 3.0)
    wait_until(swarm, lambda: owner.get_status().staged_share_count)
    member.stop()
    swarm.run_rounds(5)
    complete_handover(swarm, owner.name, is_permanent=True)
    add_peer(swarm, "d", seeds=[successor.name])
    swarm.run_rounds(4)
    complete_handover(swarm, successor.name, is_permanent=False)
    successor.start()
    swarm.run_rounds(4)
    member.start()
    wait_until(swarm, lambda: is_published(member, receipt), 30)
    assert member.get_estimate().tensors["w"] == pytest.approx(1.75, abs=1e-2)


@pytest.mark.parametrize("upload_mode", ["plain", "masked"])
@pytest.mark.parametrize("has_second_successor", [False, True])
def test_a_doubt_lasts_while_the_upload_is_with_a_stopped_successor(
    upload_mode, has_second_successor, prevent_recovery
):
    swarm = create_swarm("abcdef", size=400, stripe_count=1, upload_mode=upload_mode, min_aggregation_count=3)
    member, owner = swarm.devices[find_non_owner(swarm)], swarm.devices[list_owners(swarm)[0]]
    receipt = submit_update(swarm, member.name, 6.0)
    wait_for_delivery(swarm, "upload", is_lost=True)
    owner.stop()
    sender = member.state.ledger.head.incarnation
    prevent_recovery(member)
    swarm.run_rounds(5)
    complete_handover(swarm, member.name, is_permanent=False)
    if has_second_successor:
        first = find_deliverer(swarm, sender)
        complete_handover(swarm, first.name, is_permanent=False)
        first.start()
    successor = find_deliverer(swarm, sender)
    successor.stop()
    owner.start()
    swarm.run_rounds(5)
    member.start()
    assert not swarm.run_rounds(20, lambda: is_published(member, receipt))
    successor.start()
    wait_until(swarm, lambda: is_published(member, receipt), 30)
    assert member.get_estimate().tensors["w"] == pytest.approx(2, abs=1e-2)


def test_a_doubt_lasts_while_a_successor_withholds_the_update():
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
    assert not swarm.run_rounds(45, lambda: is_published(phone, receipt))
    heavy.start()
    wait_until(swarm, lambda: is_published(phone, receipt), 40)
    assert phone.get_estimate().tensors["w"] == pytest.approx(1 + 100 / 1104, abs=1e-2)


def find_deliverer(swarm, sender_incarnation):
    """Return the device that has an unacknowledged share of `sender_incarnation`."""
    (device,) = (
        device
        for device in swarm.devices.values()
        if any(
            key.sender == sender_incarnation and each.count_open_shares() for key, each in device.state.outboxes.items()
        )
    )
    return device
