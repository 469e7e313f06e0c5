"""A collection goes on without a late member, aggregator or holder, whose authors join a later batch."""

from collections import defaultdict

import pytest

from pushsum.progress import step_author, step_writer
from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages.batches import MassRequest, MemberRequest
from pushsum.wire.messages.trees import HolderRequest, SumRequest
from tests.protocol.faults import pause_at_first
from tests.protocol.support import are_published, create_swarm, list_owners, submit_update, sum_counter, wait_until


@pytest.fixture
def swarm():
    return create_swarm("abcdefghij", stripe_count=1, marker_count=32)


def count_dropped(swarm):
    return sum(each.get_status().counters.get("stragglers_dropped", 0) for each in swarm.list_running())


def test_a_batch_goes_on_without_a_member_that_vanished_after_its_offer(swarm, monkeypatch):
    monkeypatch.setattr(step_author.StepAuthor, "needs_full_batch", True)
    monkeypatch.setattr(step_writer, "_STRAGGLER_BATCH_COUNT", 0)
    swarm.run_rounds(2)
    receipts = {name: submit_update(swarm, name, 1.0, as_step=True) for name in swarm.devices}
    swarm.run_rounds(0.1)
    name = next(each.name for each in swarm.list_running() if not each.node.core.node.engine.owned_stripe_count)
    swarm.devices[name].stop(is_power_lost=True)
    del receipts[name]
    # The offers pause for 0.25 rounds, and a timeout takes 0.8 more.
    assert swarm.run_rounds(0.8, lambda: are_published(swarm, receipts))
    assert count_dropped(swarm) == 1


def test_a_member_that_answers_pings_may_take_long(swarm):
    name = next(each.name for each in swarm.list_running() if not each.node.core.node.engine.owned_stripe_count)
    held = []

    def drop_first_reply(sender, receiver, message):
        if sender == name and type(message).__name__ == "CallReply" and not held:
            held.append(message)
            return None
        return message

    swarm.run_rounds(2)
    swarm.network.intercept = drop_first_reply
    receipts = {name: submit_update(swarm, name, 1.0, as_step=True) for name in swarm.devices}
    assert swarm.run_rounds(4, lambda: are_published(swarm, receipts))
    assert held and count_dropped(swarm) == 0


def test_a_batch_of_plain_updates_waits_for_a_member_that_is_busy(swarm):
    swarm.run_rounds(2)
    receipts = {name: submit_update(swarm, name, 1.0) for name in swarm.devices}
    swarm.run_rounds(0.1)
    device = next(each for each in swarm.list_running() if not each.node.core.node.engine.owned_stripe_count)
    device.pause()
    swarm.run_rounds(0.7)
    device.resume()
    assert swarm.run_rounds(1, lambda: are_published(swarm, receipts))
    assert count_dropped(swarm) == sum_counter(swarm, "exposed_uploads") == 0


@pytest.mark.parametrize("body_type", [MemberRequest, MassRequest, SumRequest, HolderRequest])
def test_plain_updates_share_one_block_although_a_callee_times_out(body_type):
    swarm = create_swarm([f"peer{index}" for index in range(40)], stripe_count=1, marker_count=96)
    blocks_before = sum_counter(swarm, "blocks_settled")
    receipts = {name: submit_update(swarm, name, 1.0) for name in swarm.devices}
    device = pause_at_first(swarm, body_type)
    swarm.run_rounds(1.8)
    device.resume()
    wait_until(swarm, lambda: are_published(swarm, receipts))
    assert sum_counter(swarm, "timeouts") > 0
    assert sum_counter(swarm, "blocks_settled") == blocks_before + 1
    assert sum_counter(swarm, "exposed_uploads") == 0
    # Only the batch that has begun to upload does so again.
    assert sum_counter(swarm, "repeated_uploads") == 10 * (body_type is MassRequest)


def test_only_the_batch_of_a_member_that_pauses_in_its_upload_is_repeated():
    swarm = create_swarm([f"peer{index}" for index in range(40)], stripe_count=1, marker_count=96)
    owners, names_by_batch_id, paused_names = list_owners(swarm), defaultdict(set), []

    def record_upload_request(sender, receiver, message):
        if isinstance(body := find_body(message), MassRequest):
            names_by_batch_id[body.masks.batch_id] |= {sender, receiver}
            if not paused_names and receiver not in owners:
                paused_names.append(receiver)
                swarm.devices[receiver].pause()
        return message

    swarm.network.intercept = record_upload_request
    receipts = {name: submit_update(swarm, name, 1.0) for name in swarm.devices}
    wait_until(swarm, lambda: paused_names)
    swarm.run_rounds(1.8)
    swarm.devices[paused_names[0]].resume()
    wait_until(swarm, lambda: are_published(swarm, receipts))
    paused_batch, repeated_batch = (each for each in names_by_batch_id.values() if paused_names[0] in each)
    # The owner can aggregate the second attempt.
    assert paused_batch <= repeated_batch <= paused_batch | set(owners)
    for name, device in swarm.devices.items():
        assert device.get_status().counters.get("repeated_uploads", 0) == (name in paused_batch)
    assert sum_counter(swarm, "exposed_uploads") == 0


def test_plain_updates_go_on_without_a_callee_that_stays_silent(swarm):
    receipts = {name: submit_update(swarm, name, 1.0) for name in swarm.devices}
    del receipts[pause_at_first(swarm, MassRequest).name]
    assert swarm.run_rounds(3, lambda: are_published(swarm, receipts))


@pytest.mark.parametrize("peer_count", [24, 64])
def test_a_member_that_crashes_in_its_batch_does_not_delay_plain_updates(peer_count):
    swarm = create_swarm([f"peer{index}" for index in range(peer_count)], stripe_count=1, marker_count=160)
    receipts = {name: submit_update(swarm, name, 1.0) for name in swarm.devices}
    device = pause_at_first(swarm, MemberRequest)
    device.resume()
    device.stop()
    del receipts[device.name]
    assert swarm.run_rounds(0.5, lambda: are_published(swarm, receipts))
