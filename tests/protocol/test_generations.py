"""Stories of a generation switch. The oracle holds every disk to `weight * model`, and checks the audit."""

from dataclasses import replace

import pytest

from pushsum.base import tuning
from pushsum.base.documents import DocumentKind
from pushsum.errors import StaleUpdateError
from pushsum.ledger.generations import encode_model
from pushsum.ledger.shares import RecordsShare, WeightShare
from pushsum.testing.simulator.convergence import ConvergenceConfig, simulate_convergence
from pushsum.testing.simulator.documents import sign_document
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover
from pushsum.wire.messages import Delivery, PieceReply
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    fill_tensor,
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


def stop_with_share_in_doubt(swarm, name, share_type, *, is_permanent):
    """Stop the peer `name` in a handover, once a share of `share_type` is committed and its delivery is lost."""
    lost = []

    def drop_delivery(sender, _receiver, message):
        shares = message.shares if sender == name and isinstance(message, Delivery) else ()
        if any(isinstance(share, share_type) and getattr(share, "data", True) for share in shares):
            return lost.append(message)
        return message

    swarm.network.intercept = drop_delivery
    swarm.devices[name].hand_over(1000, is_permanent=is_permanent)
    wait_until(swarm, lambda: lost)
    swarm.devices[name].stop(is_power_lost=True)
    swarm.network.intercept = None


def test_two_peers_that_return_together_do_not_bring_the_old_model_back():
    swarm = create_swarm("abcde")
    submit_update(swarm, "d", POISON)
    wait_for_delivery(swarm, "publish", is_lost=True)
    submit_update(swarm, "e", POISON)
    for name in "de":
        swarm.devices[name].stop()
    publish_model(swarm, "a")
    wait_for_generation(swarm, "abc")
    submit_update(swarm, "b", 5.0)
    swarm.run_rounds(50)
    for name in "de":
        swarm.devices[name].start()
    estimates = [swarm.devices[name].state.holding.estimate for name in "abc"]
    assert not swarm.run_rounds(10, lambda: any(abs(estimate).max() > 20 for estimate in estimates))
    assert_converges_to(swarm, MODEL_VALUE + 1)


@pytest.mark.parametrize(("share_type", "is_permanent"), [(WeightShare, False), (RecordsShare, True)])
def test_share_in_doubt_counts_for_its_weight_times_the_new_model(share_type, is_permanent):
    swarm = create_swarm("abcd")
    submit_update(swarm, "d", POISON)
    restart_peer(swarm, "d")
    assert_converges_to(swarm, 1 + POISON / 4)
    stop_with_share_in_doubt(swarm, "d", share_type, is_permanent=is_permanent)
    publish_model(swarm, "a")
    wait_for_generation(swarm, "abc")
    submit_update(swarm, "b", 4.0)
    swarm.run_rounds(5)
    swarm.devices["d"].start()
    assert_converges_to(swarm, MODEL_VALUE + 1)
    assert check_audit(swarm).live_weight == 4


def test_leaver_that_switches_after_committing_its_handover_still_leaves():
    swarm = create_swarm("abcd")
    device = swarm.devices["d"]
    device.hand_over(1000, is_permanent=True)
    wait_until(swarm, lambda: not device.state.ledger.inboxes)
    swarm.network.set_offline("d", True)
    publish_model(swarm, "d")
    wait_for_generation(swarm, "d")
    assert device.state.ledger.head.incarnation in device.state.ledger.inboxes
    swarm.install_generation("a")
    swarm.network.heal()
    wait_until(swarm, lambda: "d" not in swarm.devices)
    assert_converges_to(swarm, MODEL_VALUE)
    assert check_audit(swarm).live_weight == 4


def test_archived_shares_are_converted_and_skip_a_generation():
    swarm = create_swarm("abcd")
    submit_update(swarm, "a", POISON)
    sender, receiver = wait_for_delivery(swarm, "publish", is_lost=True)
    swarm.devices[receiver].stop()
    swarm.run_rounds(tuning.ARCHIVE_ROUNDS + 5)
    assert any(outbox.archived for outbox in swarm.devices[sender].state.outboxes.values())
    for number, value in enumerate((3.0, MODEL_VALUE), 1):
        publish_model(swarm, sender, value)
        wait_for_generation(swarm, swarm.devices.keys() - {receiver}, number)
    swarm.devices[receiver].start()
    assert_converges_to(swarm, MODEL_VALUE)
    assert not [name for name in swarm.devices[sender].disk.list_names() if "generation-1" in name]


@pytest.mark.parametrize("is_detected_late", [False, True])
def test_old_disk_owes_its_weight_times_the_new_model(is_detected_late):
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
        wait_until(swarm, lambda: device.node is None, max_rounds=60)
        generations_at_crash.add(device.state.generation_number - number)
        device.start()
        wait_for_generation(swarm, "b", number)
        assert check_audit(swarm).live_weight == 2
    assert generations_at_crash == {-1, 0}
    assert_converges_to(swarm, number)


def test_download_resumes_after_a_restart_and_refuses_a_wrong_piece():
    swarm = create_swarm("ab", size=64, stripe_count=8)
    indexes = []

    def record_piece(_sender, _receiver, message):
        if isinstance(message, PieceReply) and message.data:
            indexes.append(message.piece_index)
        return message

    swarm.network.intercept = lambda _, __, each: replace(each, data=b"wrong") if isinstance(each, PieceReply) else each
    publish_model(swarm, "a")
    swarm.run_rounds(2)
    device = swarm.devices["b"]
    assert "fails its hash" in device.get_status().last_refusal
    assert device.state.download.piece_mask == 0
    swarm.network.intercept = None
    wait_until(swarm, lambda: device.state.download.piece_mask.bit_count() == 5)
    device.stop()
    swarm.run_rounds(1)
    swarm.network.intercept = record_piece
    device.start()
    assert_converges_to(swarm, MODEL_VALUE)
    assert len(set(indexes)) == 3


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


def test_peer_that_is_downloading_is_not_current_and_refuses_updates():
    swarm = create_swarm("abc")
    replies = []
    swarm.network.intercept = lambda _, receiver, each: (
        replies.append(receiver) if isinstance(each, PieceReply) else each
    )
    publish_model(swarm, "a")
    wait_until(swarm, lambda: "b" in replies)
    node = swarm.devices["b"].node
    assert not node.core.get_estimate(node.now).is_current
    with pytest.raises(StaleUpdateError, match="generation 0 has been replaced"):
        node.core.submit_update(node.core.state.holding.estimate, "late", node.now)


def test_no_peer_uploads_the_model_more_than_a_few_times():
    config = ConvergenceConfig(24, 2048, warmup_rounds=2, tracking_rounds=0, switch_generation=True)
    figures = simulate_convergence(config).generation_switch
    assert figures["current_rounds"] <= 10
    assert figures["busiest_bytes_sent"] <= 3 * 4 * config.full_parameter_count
