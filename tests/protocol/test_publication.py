"""What a peer says about its updates: published, in doubt or settled."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.mixing.late_mass import LateMass
from pushsum.mixing.member.sum_release import SumRelease
from pushsum.testing.simulator.fault_search import run_seed
from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from pushsum.wire.messages import IdleReply, OwnerReport, ReleaseRequest, UploadInvitation, UploadOutcome
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    create_swarm,
    find_non_owner,
    get_protocol,
    list_owners,
    restart_peer,
    send_message,
    submit_update,
    wait_until,
)


def is_published(device, receipt):
    return device.call(lambda core, now: core.has_mixed(receipt.update_index, now))


def stop_owner_before_publish(upload_mode):
    """Return a swarm whose target is 2, a member with its receipt, and a stopped owner with half of the update."""
    swarm = create_swarm("abcde", size=400, upload_mode=upload_mode)
    member, owner = swarm.devices[find_non_owner(swarm)], swarm.devices[list_owners(swarm)[0]]
    receipt = submit_update(swarm, member.name, 5.0)
    wait_until(swarm, lambda: owner.get_status().staged_share_count)
    owner.stop()
    return swarm, member, receipt, owner


@pytest.mark.parametrize("upload_mode", ["plain", "masked"])
@pytest.mark.parametrize("restarts_member", [False, True])
def test_an_update_is_in_doubt_until_its_stopped_owner_returns(request, upload_mode, restarts_member):
    if not restarts_member:
        request.getfixturevalue("without_sum_recovery")
    swarm, member, receipt, owner = stop_owner_before_publish(upload_mode)
    if restarts_member:
        restart_peer(swarm, member.name)
    swarm.run_rounds(10)
    status = member.get_status()
    assert member.get_estimate().tensors["w"].min() == pytest.approx(1, abs=1e-2)
    assert (status.mixed_update_index, status.settled_update_index, status.in_doubt_update_count) == (0, 1, 1)
    assert status.is_current and not is_published(member, receipt)

    owner.start()
    wait_until(swarm, lambda: is_published(member, receipt))
    assert member.get_estimate().tensors["w"] == pytest.approx(2, abs=1e-2)
    assert member.get_status().in_doubt_update_count == 0


def test_an_uninstalled_owner_delays_neither_later_updates_nor_a_handover():
    swarm, member, lost_receipt, owner = stop_owner_before_publish("masked")
    swarm.destroy_disk(owner.name)
    swarm.run_rounds(4)
    receipt = submit_update(swarm, member.name, 4.0)
    wait_until(swarm, lambda: is_published(member, receipt), max_rounds=3)
    assert member.get_status().mixed_update_index == 2
    assert is_published(member, lost_receipt)
    assert member.get_estimate().tensors["w"].min() > 1 + 0.99 * (5 + 4) / 5
    complete_handover(swarm, member.name, is_permanent=False)


@pytest.mark.parametrize("is_permanent", [False, True])
def test_an_owner_that_hands_over_leaves_nothing_in_doubt(is_permanent):
    swarm = create_swarm("abcde", size=400)
    member, owner = swarm.devices[find_non_owner(swarm)], swarm.devices[list_owners(swarm)[0]]
    receipt = submit_update(swarm, member.name, 5.0)
    wait_until(swarm, lambda: owner.get_status().staged_share_count)
    complete_handover(swarm, owner.name, is_permanent=is_permanent)
    wait_until(swarm, lambda: is_published(member, receipt), max_rounds=3)
    assert member.get_estimate().tensors["w"] == pytest.approx(2, abs=1e-2)


def test_a_stripe_with_small_steps_is_published_in_every_round():
    workload = FixedWorkload({"w": np.full(6000, -1.0)})
    swarm, rng = create_swarm("abcd", workload=workload, min_aggregation_count=3), np.random.default_rng(0)
    magnitudes, device = np.repeat([1.0, 0.01], 3000), swarm.devices["a"]
    for _ in range(8):
        for name in swarm.devices:
            delta = {"w": magnitudes * rng.standard_normal(6000)}
            swarm.submit_update(name, delta, as_step=True)
        swarm.run_rounds(1)
    status = device.get_status()
    assert status.mixed_update_index == status.settled_update_index >= 7
    wait_until(swarm, lambda: device.get_status().mixed_update_index == 8)


def test_a_heavy_member_that_waits_for_a_former_owner_does_not_block_its_group():
    swarm = create_swarm("abcdef")
    heavy = add_peer(swarm, "heavy", weight=10.0, is_dial_only=True)
    wait_for_convergence(swarm)
    submit_update(swarm, "a", 16.0)
    wait_until(swarm, lambda: any(each.get_status().staged_share_count for each in swarm.devices.values()))
    swarm.network.intercept = lambda sender, receiver, message: (
        None if receiver == "heavy" and type(message).__name__ in ("Delivery", "OwnerReport") else message
    )
    swarm.run_rounds(1.2)
    heavy.stop()
    swarm.network.intercept = None
    swarm.destroy_disk(list_owners(swarm)[0])
    swarm.run_rounds(5)
    heavy.start()
    swarm.run_rounds(5)
    first, second = [each for each in swarm.devices.values() if each is not heavy][-2:]
    receipt = submit_update(swarm, first.name, 1.0)
    wait_until(swarm, lambda: is_published(first, receipt), max_rounds=3)
    submit_update(swarm, second.name, 1.0)
    complete_handover(swarm, second.name, is_permanent=True)


def test_a_returned_share_after_a_restart_does_not_keep_an_old_update_unpublished():
    swarm = create_swarm("abcde", size=400)
    member = swarm.devices[find_non_owner(swarm)]
    receipt = submit_update(swarm, member.name, 5.0)
    wait_for_convergence(swarm)
    restart_peer(swarm, member.name)

    def has_uploaded():
        mixer = get_protocol(swarm, member.name).mixer
        return mixer is not None and not mixer.publication.has_new_update(0)

    wait_until(swarm, has_uploaded)
    mixer = get_protocol(swarm, member.name).mixer
    assert mixer.settled_update_index == 0
    mixer.uploader.record_return(0, mixer.configuration.by_peer_id[mixer.configuration.owner_ids[0]].contact)
    wait_until(swarm, lambda: is_published(member, receipt), max_rounds=3)


def test_an_owner_that_withholds_its_publish_can_suspend(monkeypatch):
    swarm = create_swarm("abcde", size=400)
    monkeypatch.setattr(LateMass, "assess_publish", lambda *arguments, **options: 30)
    owner_name = list_owners(swarm)[0]
    submit_update(swarm, owner_name, 5.0)
    complete_handover(swarm, owner_name, is_permanent=False)


def test_an_update_that_a_masked_upload_clips_is_not_published():
    swarm = create_swarm("abcde", size=4000, min_aggregation_count=3)
    member, rng, invitations = swarm.devices[find_non_owner(swarm)], np.random.default_rng(0), []
    zeros = {name: np.zeros_like(values) for name, values in swarm.workload.get_model(0).items()}

    def record_invitation(sender, receiver, message):
        if receiver == member.name and isinstance(message, UploadInvitation) and message.stripe_index == 0:
            invitations.append(message)
        return message

    for _ in range(4):
        swarm.run_rounds(1)
        for name in swarm.devices:
            swarm.submit_update(name, zeros | {"w": rng.standard_normal(4000)})
    swarm.network.intercept = record_invitation
    wait_until(swarm, lambda: invitations)
    assert invitations[0].limits[0] == 0
    receipt = submit_update(swarm, member.name, 0.0)
    wait_until(swarm, lambda: is_published(member, receipt))
    assert member.get_estimate().tensors["a_markers"][0] == pytest.approx(1 / 5)


def test_a_doubt_moves_to_the_receiver_of_a_forwarded_sum(monkeypatch):
    swarm = create_swarm("abcde", size=400, stripe_count=1)
    owner = swarm.devices[list_owners(swarm)[0]]
    members = [device for device in swarm.devices.values() if device is not owner]
    receipts = {device.name: submit_update(swarm, device.name, 1.25) for device in members}
    with monkeypatch.context() as patch:
        patch.setattr(LateMass, "assess_publish", lambda *arguments, **options: 30)
        wait_until(swarm, lambda: owner.get_status().staged_share_count == 4)
        # The members learn of the forward only after its receiver has stopped.
        patch.setattr(SumRelease, "advance", lambda self: [])
        complete_handover(swarm, owner.name, is_permanent=False)
        (receiver,) = (device for device in members if device.state.holding.sums)
        for device in members:
            device.stop()
    members.remove(receiver)
    for device in (owner, *members):
        device.start()
    swarm.run_rounds(20)
    assert all(device.get_status().is_current for device in members)
    assert [device.get_status().in_doubt_update_count for device in members] == [1, 1, 1]

    receiver.start()
    wait_until(swarm, lambda: all(is_published(device, receipts[device.name]) for device in members), max_rounds=20)


def test_a_member_contacts_a_former_owner_that_it_has_no_share_for(monkeypatch):
    def count_unacknowledged():
        outboxes = member.state.outboxes.values()
        return sum(each.last_number - max(each.acknowledged_number, each.first_number - 1) for each in outboxes)

    def report_idle(sender, receiver, message):
        """Otherwise the owner names a successor, which answers for it."""
        return replace(message, is_idle=True) if sender == member.name and isinstance(message, IdleReply) else message

    swarm, member, receipt, owner = stop_owner_before_publish("plain")
    swarm.network.intercept = report_idle
    with monkeypatch.context() as patch:
        # An owner that was killed would also name one for the senders of its previous run.
        patch.setattr("pushsum.transfer.expected_senders.ExpectedSenders.expected_since", float("inf"))
        patch.setattr(SumRelease, "advance", lambda self: [])
        owner.start()
        wait_for_convergence(swarm)
        complete_handover(swarm, owner.name, is_permanent=False)
        swarm.run_rounds(3.5)
        assert count_unacknowledged() == 0
    swarm.run_rounds(100)
    assert count_unacknowledged() == 1
    owner.start()
    wait_until(swarm, lambda: is_published(member, receipt))


def test_the_successor_of_a_suspended_former_owner_ends_a_doubt(monkeypatch):
    swarm, member, receipt, owner = stop_owner_before_publish("plain")
    with monkeypatch.context() as patch:
        patch.setattr(SumRelease, "advance", lambda self: [])
        owner.start()
        wait_for_convergence(swarm)
        complete_handover(swarm, owner.name, is_permanent=False)
        assert not is_published(member, receipt)
    wait_until(swarm, lambda: is_published(member, receipt))
    assert member.get_estimate().tensors["w"] == pytest.approx(2, abs=1e-2)


def test_a_second_doubt_with_the_same_owner_leaves_the_updates_between_them_published(prevent_recovery):
    swarm, member, _, _ = stop_owner_before_publish("plain")
    prevent_recovery(member)
    swarm.run_rounds(4)
    receipt = submit_update(swarm, member.name, 1.0)
    wait_until(swarm, lambda: is_published(member, receipt))
    submit_update(swarm, member.name, 1.0)
    publication = get_protocol(swarm, member.name).mixer.publication
    ((owner_id, (index,)),) = publication.list_open_doubts().items()
    publication.record_partial_upload(index, owner_id)
    publication.record_owner_changes([index])
    assert member.state.list_updates_in_doubt() == [(0, 1), (2, 3)]


def test_a_returned_part_keeps_an_update_in_doubt_with_the_member_itself():
    swarm, member, _, owner = stop_owner_before_publish("plain")
    restart_peer(swarm, member.name)
    swarm.run_rounds(4)
    own_id, publications = member.state.ledger.peer_id, member.state.publications
    owner.start()
    wait_until(swarm, lambda: any(each.holder_id == own_id for saved in publications.values() for each in saved.doubts))


@pytest.mark.parametrize("has_weight", [False, True])
def test_only_a_member_without_weight_waits_for_the_parts_of_absent_members(has_weight):
    swarm, member, _, owner = stop_owner_before_publish("plain")
    next(device for device in reversed(swarm.devices.values()) if device not in (member, owner)).stop()
    owner.start()
    swarm.run_rounds(10.5)
    request = ReleaseRequest(owner.state.ledger.peer_id, 0, {0: 0.0, 1: 0.0}, (), has_weight)
    sum_release = get_protocol(swarm, owner.name).mixer.sum_release
    assert sum_release._has_released(member.state.ledger.peer_id, request) == has_weight


def test_a_report_that_a_batch_outcome_has_overtaken_does_not_publish_the_upload():
    swarm, last_messages = create_swarm("abcde", size=400, stripe_count=1, min_aggregation_count=3), {}
    member, owner_name = swarm.devices[find_non_owner(swarm)], list_owners(swarm)[0]

    def record_message(sender, receiver, message):
        if receiver == member.name:
            last_messages[type(message)] = message
        return message

    swarm.network.intercept = record_message
    wait_until(swarm, lambda: OwnerReport in last_messages)
    receipts = {name: submit_update(swarm, name, 1.0) for name in swarm.devices}
    wait_until(swarm, lambda: UploadOutcome in last_messages and not member.state.outboxes)
    send_message(swarm, owner_name, member.name, last_messages[OwnerReport])
    wait_until(swarm, lambda: is_published(member, receipts[member.name]))
    assert member.get_estimate().tensors["w"] == pytest.approx(2, abs=1e-2)


@pytest.mark.parametrize(
    "seed",
    [810188, 810298, 700112],
    ids=["rebase after the publish", "request before the upload", "owner change after a return"],
)
def test_an_update_that_is_not_in_the_estimate_is_not_reported_as_published(seed):
    assert not run_seed(seed).failures


def test_a_doubt_ends_although_the_member_missed_its_owners_departure():
    swarm = create_swarm("abcde", size=400, upload_mode="plain")
    member, owner = swarm.devices[find_non_owner(swarm)], swarm.devices[list_owners(swarm)[0]]
    receipt = submit_update(swarm, member.name, 5.0)
    wait_until(swarm, lambda: owner.get_status().staged_share_count)
    member.stop()
    swarm.run_rounds(3)
    complete_handover(swarm, owner.name, is_permanent=True)
    member.start()
    wait_until(swarm, lambda: is_published(member, receipt), max_rounds=20)
    assert member.get_estimate().tensors["w"] == pytest.approx(2, abs=1e-2)
