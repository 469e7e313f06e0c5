import numpy as np
import pytest

from pushsum.codec.rotation import rotate_segment
from pushsum.errors import InvalidInputError
from pushsum.ledger.shares import MassShare, RawBlock, ShareKind
from pushsum.ledger.totals import DiskTotals
from pushsum.settings import SwarmSettings
from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from pushsum.wire.messages import Delivery, MaskedUpload, UploadInvitation, UploadOffer, UploadOutcome
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    assert_converges_to,
    create_swarm,
    list_owners,
    restart_peer,
    submit_update,
    sum_counter,
    wait_until,
)

NAMES = list("abcde")


def create_masked_swarm(size=300, value=-1.0, **options):
    """Return a swarm of five with one stripe, its owner and the other members. A non-negative w would be exact."""
    swarm = create_swarm([], size=size, stripe_count=1, upload_mode="masked", min_aggregation_count=3, **options)
    for name in NAMES:
        add_peer(swarm, name, value)
    wait_for_convergence(swarm)
    (owner,) = list_owners(swarm)
    return swarm, owner, [name for name in NAMES if name != owner]


def record_messages(swarm, lost_type=()):
    """Return a growing list of (sender, receiver, message). Messages of `lost_type` are lost."""
    sent = []

    def record_message(sender, receiver, message):
        sent.append((sender, receiver, message))
        return None if isinstance(message, lost_type) else message

    swarm.network.intercept = record_message
    return sent


def list_mass_shares(sent):
    deliveries = [message for _, _, message in sent if isinstance(message, Delivery)]
    return [share for each in deliveries for share in each.shares if isinstance(share, MassShare)]


def update_until(swarm, message_type, *, is_lost=False):
    """Add 5 on every peer, and run until a message of `message_type` is sent. Return the list of all messages."""
    sent = record_messages(swarm, message_type if is_lost else ())
    for name in NAMES:
        submit_update(swarm, name, 5.0)
    wait_until(swarm, lambda: any(isinstance(message, message_type) for _, _, message in sent))
    return sent


def list_upload_outboxes(swarm):
    outboxes = [item for device in swarm.devices.values() for item in device.state.outboxes.items()]
    return [outbox for channel, outbox in outboxes if channel.is_upload]


def test_simultaneous_updates_go_up_in_one_batch():
    swarm, _, _ = create_masked_swarm()
    sent = update_until(swarm, UploadOutcome)
    assert_converges_to(swarm, 4.0)
    assert not any(share.kind.has_update for share in list_mass_shares(sent))
    assert (sum_counter(swarm, "aggregated_uploads"), sum_counter(swarm, "exposed_uploads")) == (5, 0)
    assert all(device.get_status().mixed_update_index == 1 for device in swarm.devices.values())


@pytest.mark.parametrize("fault", ["restart", "pause", "offline"])
@pytest.mark.parametrize("role", ["owner", "member"])
@pytest.mark.parametrize("message_type", [UploadOffer, UploadInvitation, MaskedUpload, UploadOutcome])
def test_fault_at_any_step_loses_no_update(message_type, role, fault):
    swarm, owner, members = create_masked_swarm()
    update_until(swarm, message_type)
    name = owner if role == "owner" else members[-1]
    if fault == "restart":
        restart_peer(swarm, name)
    node = swarm.devices[name].node
    node.is_paused = fault == "pause"
    swarm.network.set_offline(name, fault == "offline")
    wait_for_convergence(swarm, [each for each in NAMES if each != name or fault == "restart"])
    swarm.network.set_offline(name, False)
    node.resume()
    assert_converges_to(swarm, 4.0)


def test_uninstalled_member_loses_only_its_own_update():
    swarm, owner, members = create_masked_swarm()
    update_until(swarm, UploadInvitation)
    swarm.destroy_disk(members[0])
    # A batch that is summed while the owner counts that member would be divided by its weight too.
    record_messages(swarm, UploadOffer)
    wait_until(swarm, lambda: len(swarm.devices[owner].state.counted) == 4)
    record_messages(swarm)
    assert_converges_to(swarm, 4.0)
    assert (sum_counter(swarm, "uploads_refunded"), sum_counter(swarm, "exposed_uploads")) == (3, 0)


def test_aborting_a_batch_closes_the_connection_of_a_missing_upload():
    swarm, owner, _ = create_masked_swarm()
    update_until(swarm, MaskedUpload, is_lost=True)
    connection_ids = set(swarm.devices[owner].node.sockets)
    wait_until(swarm, lambda: swarm.oracle.record_counts["UploadRefunded"])
    assert connection_ids - set(swarm.devices[owner].node.sockets)


def test_lone_update_waits_and_is_then_counted_as_exposed():
    swarm, _, members = create_masked_swarm()
    submit_update(swarm, members[0], -5.0)
    swarm.run_rounds(1)
    assert sum_counter(swarm, "exposed_uploads") == 0
    assert assert_converges_to(swarm, -2.0) <= 2
    assert swarm.devices[members[0]].get_status().counters["exposed_uploads"] == 1


def test_hold_policy_keeps_updates_pending_through_a_restart_until_enough_members_update():
    swarm, owner, members = create_masked_swarm(small_batch_policy="hold")
    sent = record_messages(swarm)
    for name in (owner, members[0]):
        submit_update(swarm, name, 5.0)
    restart_peer(swarm, members[0])
    swarm.run_rounds(20)
    assert not list_mass_shares(sent)
    assert all((device.get_estimate().tensors["w"] == -1).all() for device in swarm.devices.values())
    submit_update(swarm, members[1], 5.0)
    assert_converges_to(swarm, 2.0)
    assert sum_counter(swarm, "exposed_uploads") == 0


def test_small_tensor_stays_exact():
    workload = FixedWorkload({"variance": np.array([50.0, 1e-12, 0.0])})
    swarm, _, _ = create_masked_swarm(value=None, workload=workload)
    for name in NAMES:
        swarm.submit_update(name, {"variance": np.array([-10.0, -0.5e-12, 0.0])})
    wait_for_convergence(swarm)
    assert swarm.oracle.record_counts["BatchSummed"]
    np.testing.assert_allclose(swarm.devices["a"].get_estimate().tensors["variance"], [40, 0.5e-12, 0], rtol=1e-3)


def test_refund_by_a_clone_of_the_owner_is_reversed():
    swarm, owner, members = create_masked_swarm()
    backup = swarm.take_backup(owner)
    update_until(swarm, UploadOutcome, is_lost=True)
    swarm.devices[owner].stop()
    swarm.network.intercept = None
    swarm.add_host("clone", members)
    swarm.restore_backup(backup, "clone").start()
    wait_until(swarm, lambda: swarm.oracle.record_counts["UploadRefunded"] == len(members))
    swarm.devices[owner].start()
    assert_converges_to(swarm, 4.0)


@pytest.mark.parametrize("lost_type", [MaskedUpload, UploadOutcome])
def test_successor_cannot_read_an_upload_in_doubt_and_still_settles_it(lost_type, prevent_recovery):
    swarm, owner, members = create_masked_swarm()
    sent = update_until(swarm, lost_type, is_lost=True)
    swarm.devices[owner].stop()
    swarm.network.intercept = None
    leaver = next(sender for sender, _, message in sent if isinstance(message, MaskedUpload))
    (outbox,) = (each for key, each in swarm.devices[leaver].state.outboxes.items() if key.is_upload)
    data, sealing_key = bytes(outbox.shares[0].block.data), outbox.sealing_key
    prevent_recovery(swarm.devices[leaver])
    wait_for_convergence(swarm, members)
    complete_handover(swarm, leaver, is_permanent=True)
    for name in set(members) - {leaver}:
        assert not any(data in each or sealing_key in each for each in swarm.devices[name].disk.get_contents().values())
    totals = DiskTotals(swarm.devices[owner].state)
    for device in swarm.devices.values():
        totals.add_disk(device.state, None)
    np.testing.assert_allclose(swarm.schema.split(totals.compute_totals()[0])["w"], 20.0, rtol=1e-12)
    swarm.devices[owner].start()
    assert_converges_to(swarm, 4.0)
    assert swarm.oracle.record_counts["UploadUnsealed"] == (lost_type is MaskedUpload)


def test_remainder_that_a_successor_gets_does_not_reveal_the_update_modulo_the_step():
    swarm, _, members = create_masked_swarm(size=1024)
    sent, rng = record_messages(swarm), np.random.default_rng(0)
    updates = {name: rng.standard_normal(1024) * 1e-3 for name in NAMES}
    for name in NAMES:
        submit_update(swarm, name, updates[name])
    complete_handover(swarm, members[0], is_permanent=True)
    step = next(message.formats[1].step for _, _, message in sent if isinstance(message, UploadInvitation))
    shares = [each for each in list_mass_shares(sent) if each.kind is ShareKind.RETURN]
    (values,) = (each.block.values for each in shares if isinstance(each.block, RawBlock))
    phases = 2 * np.pi * rotate_segment(swarm.schema.split(values)["w"] - updates[members[0]]) / step
    # Without the noise of one step, the remainder is 0.4 steps.
    assert swarm.schema.split(values)["w"].std() > 0.9 * step
    assert abs(np.cos(phases).mean()) < 0.07


@pytest.mark.parametrize(
    "settings",
    [
        {"min_aggregation_count": 2},
        {"upload_mode": "off"},
        {"small_batch_policy": "hold", "upload_mode": "plain"},
        {"small_batch_policy": "hold", "upload_mode": "masked", "mixing": "pairs"},
        {"small_batch_policy": "hold", "upload_mode": "masked", "group_size": 7},
    ],
)
def test_invalid_settings_are_refused(settings):
    with pytest.raises(InvalidInputError, match=next(iter(settings))):
        SwarmSettings(**settings)


def test_update_waits_longer_for_members_that_are_training():
    swarm, _, members = create_masked_swarm()
    for names in (NAMES, members[:1], members[1:]):
        for name in names:
            submit_update(swarm, name, -1.0, as_step=True)
        swarm.run_rounds(3.5)
    assert (sum_counter(swarm, "aggregated_uploads"), sum_counter(swarm, "exposed_uploads")) == (9, 0)


@pytest.mark.parametrize("as_step", [False, True])
def test_stripe_that_steps_change_little_is_published_in_every_round(as_step):
    workload = FixedWorkload({"w": np.full(4096, -1.0)})
    swarm = create_swarm(NAMES, workload=workload, upload_mode="masked", min_aggregation_count=3)
    rng, changed_rounds = np.random.default_rng(0), []
    for round_index in range(20):
        previous = swarm.devices["a"].get_estimate().tensors["w"]
        for name in NAMES:
            swarm.submit_update(
                name, {"w": np.append(rng.standard_normal(2048), np.full(2048, -0.03))}, as_step=as_step
            )
        swarm.run_rounds(1)
        change = swarm.devices["a"].get_estimate().tensors["w"] - previous
        assert change[:2048].std() > 0.2
        changed_rounds += [round_index] if abs(change[2048:].mean()) > 0.02 else []
    assert changed_rounds == list(range(1, 20))
    wait_for_convergence(swarm)
    assert sum_counter(swarm, "exposed_uploads") == 0
