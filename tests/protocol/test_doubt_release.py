"""An update does not stay in doubt once every peer that may hold it has returned."""

from dataclasses import replace

import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover
from pushsum.wire.messages import DepartureNotice
from tests.protocol.support import (
    assert_converges_to,
    create_swarm,
    find_non_owner,
    list_owners,
    submit_update,
    wait_until,
)
from tests.protocol.test_publication import is_published, stop_owner_before_publish


def test_a_successor_that_missed_the_departure_notice_answers_for_the_owner():
    swarm = create_swarm("abc", stripe_count=1)
    member, owner = swarm.devices[find_non_owner(swarm)], swarm.devices[list_owners(swarm)[0]]
    receipt = submit_update(swarm, member.name, 3.0)
    wait_until(swarm, lambda: owner.get_status().staged_share_count)
    member.stop()
    swarm.run_rounds(3)
    swarm.network.intercept = lambda sender, receiver, message: (
        None if isinstance(message, DepartureNotice) else message
    )
    complete_handover(swarm, owner.name, is_permanent=True)
    member.start()
    wait_until(swarm, lambda: is_published(member, receipt), 20)
    assert member.get_estimate().tensors["w"] == pytest.approx(2, abs=1e-2)


def test_a_doubt_ends_in_pairs_once_its_owner_has_returned(prevent_recovery):
    swarm, member, receipt, owner = stop_owner_before_publish("plain")
    prevent_recovery(member)
    swarm.run_rounds(4)

    def select_pairs(core, now):
        core.apply_settings(replace(swarm.config.settings, mixing="pairs"), 1, now)

    for device in swarm.devices.values():
        device.call(select_pairs)
    swarm.run_rounds(10)
    assert not is_published(member, receipt)
    owner.start()
    owner.call(select_pairs)
    wait_until(swarm, lambda: is_published(member, receipt))
    assert_converges_to(swarm, 2.0)


def test_a_restored_owner_does_not_wait_for_its_former_id():
    swarm = create_swarm("abc", stripe_count=1)
    (name,) = list_owners(swarm)
    receipt = submit_update(swarm, name, 3.0)
    wait_until(swarm, lambda: any(each.sent_count for each in swarm.devices[name].state.publications.values()))
    backup = swarm.take_backup(name)
    assert_converges_to(swarm, 2.0)
    swarm.run_rounds(2)
    device = swarm.restore_backup(backup, name)
    device.start()
    wait_until(swarm, lambda: device.state.ledger.rollback_count and is_published(device, receipt), 20)
    assert_converges_to(swarm, 2.0)
    assert not device.state.list_updates_in_doubt()
    later = submit_update(swarm, name, 3.0)
    wait_until(swarm, lambda: is_published(device, later))


def test_a_publish_that_reached_one_member_does_not_end_a_restored_owners_wait():
    swarm = create_swarm("abcdef", stripe_count=1)
    (name,), witness = list_owners(swarm), find_non_owner(swarm)
    receipt = submit_update(swarm, name, 6.0)
    wait_until(swarm, lambda: any(each.sent_count for each in swarm.devices[name].state.publications.values()))
    backup = swarm.take_backup(name)
    swarm.network.set_partition([name, witness])
    swarm.run_rounds(6)
    device = swarm.restore_backup(backup, name)
    device.start()
    wait_until(swarm, lambda: device.state.ledger.rollback_count)
    assert device.state.written_off_updates == ((0, receipt.update_index),)
