"""A generation replaces the model on every disk, keeps the weight, and lets no earlier update back in."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.base.documents import DocumentKind
from pushsum.base.weights import to_units
from pushsum.codec.generations import encode_model
from pushsum.errors import StaleUpdateError
from pushsum.testing.simulator.documents import sign_document
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover
from pushsum.wire.messages import PieceCall
from pushsum.wire.messages.calls import CallReply, InlinePayload
from tests.protocol.faults import begin_unconfirmed_leave, drop_messages, record_messages, wait_for_phase
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    fill_tensor,
    get_node,
    restart_peer,
    submit_update,
    wait_for_delivery,
    wait_until,
)

POISON, MODEL_VALUE = 1e6, 7.0


def publish_model(swarm, name, value=MODEL_VALUE):
    swarm.publish_generation(name, fill_tensor(swarm.workload.get_model(0), value))


def wait_for_generation(swarm, names, number=1):
    wait_until(swarm, lambda: all(swarm.devices[name].state.generation_number == number for name in names))


def test_two_peers_that_return_together_do_not_bring_the_old_model_back():
    swarm = create_swarm("abcde")
    submit_update(swarm, "d", POISON)
    wait_for_delivery(swarm, "block", is_lost=True)
    submit_update(swarm, "e", POISON)
    for name in "de":
        swarm.devices[name].stop()
    publish_model(swarm, "a")
    wait_for_generation(swarm, "abc")
    submit_update(swarm, "b", 5.0)
    swarm.run_rounds(50)
    for name in "de":
        swarm.devices[name].start()
    engines = [get_node(swarm, name).engine for name in "abc"]
    assert not swarm.run_rounds(10, lambda: any(abs(each.get_estimate()).max() > 20 for each in engines))
    assert_converges_to(swarm, MODEL_VALUE + 1)


@pytest.mark.parametrize("is_detected_late", [False, True])
def test_a_restored_disk_brings_no_update_of_an_earlier_generation_back(is_detected_late):
    swarm = create_swarm("abcd")
    submit_update(swarm, "d", POISON)
    backup = swarm.take_backup("d")
    complete_handover(swarm, "d", is_permanent=False)
    publish_model(swarm, "a")
    wait_for_generation(swarm, "abc")
    swarm.network.set_offline("d", is_detected_late)
    swarm.restore_backup(backup, "d").start()
    if is_detected_late:
        swarm.install_generation("d")
    submit_update(swarm, "b", 4.0)
    swarm.run_rounds(5)
    swarm.network.heal()
    assert_converges_to(swarm, MODEL_VALUE + 1)
    assert swarm.devices["d"].get_status().rollback_count == 1
    assert check_audit(swarm).live_weight == 4


@pytest.mark.parametrize("kind", ["power_loss", "full_disk"])
def test_crash_at_each_step_of_the_download_and_the_switch(kind):
    swarm = create_swarm("ab")
    device = swarm.devices["b"]
    generations_at_crash = set()
    for number in range(1, 60):
        publish_model(swarm, "a", number)
        wait_until(swarm, lambda: device.state.download)
        device.arm_crash(kind, number)
        # An idle peer writes nothing, so checkpoints provide the operations that follow those of the switch.
        for _ in range(60):
            if swarm.run_rounds(1, lambda: device.node is None):
                break
            device.call(lambda core, now: core.save_checkpoint(b"saved"))
        assert device.node is None
        generations_at_crash.add(device.state.generation_number - number)
        device.start()
        wait_for_generation(swarm, "b", number)
        assert check_audit(swarm).live_weight == 2
    assert generations_at_crash == {-1, 0}
    assert_converges_to(swarm, number)


def test_generation_whose_model_nobody_has_stops_nothing():
    swarm = create_swarm("abc")
    content, _ = encode_model(swarm.workload.get_model(0))
    swarm.devices["a"].install_document(sign_document(DocumentKind.GENERATION, 1, content))
    wait_until(swarm, lambda: all(device.state.download for device in swarm.devices.values()))
    submit_update(swarm, "b", 3.0)
    assert_converges_to(swarm, 2.0)
    add_peer(swarm, "d", adopt=True)
    assert_converges_to(swarm, 2.0)
    complete_handover(swarm, "c", is_permanent=True)


@pytest.mark.parametrize("is_permanent", [False, True])
def test_a_peer_that_was_killed_in_a_handover_keeps_its_weight_in_the_new_generation(is_permanent):
    swarm = create_swarm("abcd")
    submit_update(swarm, "d", POISON)
    restart_peer(swarm, "d")
    assert_converges_to(swarm, 1 + POISON / 4)
    if is_permanent:
        begin_unconfirmed_leave(swarm, "d")
    else:
        submit_update(swarm, "d", POISON)
        swarm.devices["d"].hand_over(1000, is_permanent=False)
        wait_for_phase(swarm, "upload", is_lost=True)
    swarm.devices["d"].stop(is_power_lost=True)
    publish_model(swarm, "a")
    wait_for_generation(swarm, "abc")
    submit_update(swarm, "b", 4.0)
    swarm.run_rounds(5)
    swarm.devices["d"].start()
    assert_converges_to(swarm, MODEL_VALUE + 1)
    assert check_audit(swarm).live_weight == 4


def test_leaver_that_switches_after_asking_its_successor_still_leaves():
    swarm = create_swarm("abcd")
    begin_unconfirmed_leave(swarm, "d", 1000)
    swarm.network.set_offline("d", True)
    publish_model(swarm, "d")
    wait_for_generation(swarm, "d")
    swarm.install_generation("a")
    swarm.network.heal()
    wait_until(swarm, lambda: "d" not in swarm.devices)
    assert_converges_to(swarm, MODEL_VALUE)
    audit = check_audit(swarm)
    assert (audit.live_weight, audit.averaged_weight) == (3, 4)


def test_a_peer_that_missed_a_block_skips_a_generation():
    swarm = create_swarm("abcd")
    submit_update(swarm, "a", POISON)
    sender, receiver = wait_for_delivery(swarm, "block", is_lost=True)
    swarm.devices[receiver].stop()
    swarm.run_rounds(35)
    for number, value in enumerate((3.0, MODEL_VALUE), 1):
        publish_model(swarm, sender, value)
        wait_for_generation(swarm, swarm.devices.keys() - {receiver}, number)
    swarm.devices[receiver].start()
    assert_converges_to(swarm, MODEL_VALUE)
    assert not [name for name in swarm.devices[sender].disk.list_names() if "generation-1" in name]


def has_piece(message):
    reply = message.message if isinstance(message, PieceCall) else None
    return isinstance(reply, CallReply) and bool(reply.content.payloads)


def corrupt_piece(sender, receiver, message):
    if not has_piece(message):
        return message
    content = replace(message.message.content, payloads=(InlinePayload(b"wrong"),))
    return replace(message, message=replace(message.message, content=content))


def test_download_resumes_after_a_restart_and_refuses_a_wrong_piece():
    swarm = create_swarm("ab", size=64, stripe_count=8, marker_count=64)
    swarm.network.intercept = corrupt_piece
    publish_model(swarm, "a")
    swarm.run_rounds(2)
    device = swarm.devices["b"]
    assert "fails its hash" in device.get_status().last_refusal
    assert device.state.download.piece_mask == 0
    swarm.network.intercept = None
    wait_until(swarm, lambda: device.state.download.piece_mask.bit_count() == 5)
    device.stop()
    swarm.run_rounds(1)
    sent = record_messages(swarm)
    device.start()
    assert_converges_to(swarm, MODEL_VALUE)
    assert sum(has_piece(message) for *_, message in sent) == 3


def test_peer_that_is_downloading_is_not_current_and_refuses_updates():
    swarm = create_swarm("abc")
    receivers = []
    swarm.network.intercept = lambda _, receiver, each: receivers.append(receiver) if has_piece(each) else each
    publish_model(swarm, "a")
    wait_until(swarm, lambda: "b" in receivers)
    node = swarm.devices["b"].node
    assert not node.core.get_estimate(node.now).is_current
    with pytest.raises(StaleUpdateError, match="generation 0 has been replaced"):
        node.core.submit_update(np.ones(swarm.schema.size), "late", node.now)


def test_peers_without_a_switched_partner_refuse_updates_until_the_only_holder_is_lost():
    names = [f"peer{index}" for index in range(20)]
    swarm = create_swarm(names)
    swarm.run_rounds(10)
    drop_messages(swarm, PieceCall)
    publish_model(swarm, names[-1])
    others = [swarm.devices[name] for name in names[:-1]]
    wait_until(swarm, lambda: all(each.state.download for each in others))
    swarm.run_rounds(1)
    assert any(get_node(swarm, name).models.partner_generation_number == 0 for name in names[:-1])
    for _ in range(15):
        assert not any(each.get_status().is_current for each in others)
        swarm.run_rounds(1)
    swarm.destroy_disk(names[-1])
    wait_until(swarm, lambda: all(each.get_status().is_current for each in others), max_rounds=20)


def test_pieces_come_from_peers_with_a_budget_only_if_the_others_do_not_deliver():
    def count_phone_bytes():
        return sum(swarm.devices[name].get_status().counters.get("generation_bytes_sent", 0) for name in phone_names)

    swarm, phone_names = create_swarm(["host"], stripe_count=8), [f"phone{index}" for index in range(6)]
    for name in phone_names:
        add_peer(swarm, name, has_budget=True)
    assert_converges_to(swarm, 1.0)
    publish_model(swarm, "host")
    wait_for_generation(swarm, phone_names)
    assert count_phone_bytes() == 0
    publish_model(swarm, "phone0")
    swarm.network.intercept = lambda sender, _, each: None if sender == "host" and has_piece(each) else each
    wait_for_generation(swarm, phone_names, 2)
    assert count_phone_bytes() > 0


def test_a_copy_from_before_a_generation_does_not_double_the_weight_of_a_peer_that_had_met_nobody():
    swarm = create_swarm("a")
    backup = swarm.take_backup("a")
    publish_model(swarm, "a")
    swarm.run_rounds(2)
    swarm.add_host("copy", ["a"])
    swarm.restore_backup(backup, "copy").start()
    add_peer(swarm, "b")
    swarm.run_rounds(10)
    assert {each.state.replica.get_weight_units(0) for each in swarm.devices.values()} == {to_units(2.0)}
    assert check_audit(swarm).averaged_weight == 2
