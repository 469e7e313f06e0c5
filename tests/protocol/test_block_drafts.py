"""Collections start as offers arrive, and those that end in time share one block."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from pushsum.aggregation import batch
from pushsum.aggregation.collector import Collector
from pushsum.codec.masked_sums import MaskedSum, MaskedUpload
from pushsum.engine.pace import Pace
from pushsum.progress import step_author, step_writer
from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages.batches import MassRequest, MemberRequest
from pushsum.wire.messages.trees import HolderRequest, SumRequest
from tests.protocol.faults import pause_at_first, record_messages
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    are_published,
    create_swarm,
    find_name,
    get_node,
    list_owners,
    sum_counter,
    wait_until,
)


@pytest.fixture
def fleet_rules(monkeypatch):
    """Steps need a full batch, and have the straggler timeout of a large collection."""
    monkeypatch.setattr(step_author.StepAuthor, "needs_full_batch", True)
    monkeypatch.setattr(step_writer, "_STRAGGLER_BATCH_COUNT", 0)


@pytest.fixture
def collections(monkeypatch):
    """The `OpenCollection` of each start."""
    started, start_collection = [], Collector._start_collection

    def record_collection(collector, draft, *arguments):
        start_collection(collector, draft, *arguments)
        started.append(draft.running[-1])

    monkeypatch.setattr(Collector, "_start_collection", record_collection)
    return started


def create_fleet(peer_count, size=8, shape=None, **settings):
    """Return a swarm whose batches need 3 updates and so have 5, and its peers other than the owner."""
    workload = FixedWorkload({"w": np.ones(size).reshape(shape or size)})
    names = [f"peer{index}" for index in range(peer_count)]
    swarm = create_swarm(names, stripe_count=1, workload=workload, min_aggregation_count=3, **settings)
    swarm.run_rounds(2)
    return swarm, [name for name in names if name not in list_owners(swarm)]


def submit_ones(swarm, name, **options):
    swarm.submit_update(name, {"w": np.ones(8)}, **options)


def submit_noise(swarm, names, size, **options):
    for index, name in enumerate(names):
        swarm.submit_update(name, {"w": np.random.default_rng(index).normal(size=size)}, **options)


def announce_steps(swarm, names):
    """Announce the next step of each of `names`, as a trainer does."""
    for name in names:
        swarm.devices[name].call(lambda core, now: core.node.engine.steps.announce_training(1.0))


def classify_as_slow(monkeypatch, swarm, names):
    paces = [get_node(swarm, name).engine._pace for name in names]
    monkeypatch.setattr(Pace, "is_slow", property(lambda pace: pace in paces))


def train_rounds(swarm, names, round_count):
    """Let each of `names` save a step whenever its last one is published, at most once a round."""
    for _ in range(round_count):
        for name in names:
            if not swarm.devices[name].state.pending_steps:
                submit_ones(swarm, name, as_step=True)
        swarm.run_rounds(1)


def count_published(swarm, names, update_index=1):
    return sum(get_node(swarm, name).engine.is_update_published(update_index) for name in names)


def test_a_burst_of_updates_uploads_at_once_and_shares_its_block_with_a_late_one(collections):
    swarm, (*early, late) = create_fleet(30)
    block_count = sum_counter(swarm, "blocks_settled")
    collections.clear()
    for name in early:
        submit_ones(swarm, name)
    swarm.run_rounds(0.2)
    assert sum_counter(swarm, "aggregated_uploads") == len(early) - 5
    submit_ones(swarm, late)
    assert swarm.run_rounds(0.4, lambda: are_published(swarm, [*early, late]))
    assert [len(each.offers) for each in collections] == [len(early) - 5, 6]
    assert sum_counter(swarm, "blocks_settled") == block_count + 1
    assert sum_counter(swarm, "exposed_uploads") == 0
    late_batch = collections[1].batches[0]
    assert find_name(swarm, late_batch.aggregator.peer_id) != late


def test_late_compressed_steps_share_the_projection_of_their_block(fleet_rules, collections):
    size = 2**17
    swarm, (*early, late) = create_fleet(24, size, (512, 256))
    collections.clear()
    delta = np.random.default_rng(0).normal(size=size)
    for names in (early, [late]):
        for name in names:
            swarm.devices[name].call(lambda core, now: core.submit_update(delta, "a", now, as_step=True, compress=True))
        wait_until(swarm, lambda: collections)
    wait_until(swarm, lambda: are_published(swarm, [*early, late]), max_rounds=1)
    first, second = (each.collection.kind.projection for each in collections)
    assert first is not None and first == second
    assert sum_counter(swarm, "step_blocks_settled") == 1


@pytest.mark.parametrize("body_type", [MemberRequest, MassRequest, SumRequest, HolderRequest])
def test_steps_go_on_without_a_silent_callee_at_any_level(fleet_rules, body_type):
    swarm, names = create_fleet(40)
    for name in names:
        submit_ones(swarm, name, as_step=True)
    names.remove(pause_at_first(swarm, body_type).name)
    # A timeout takes 0.8 rounds.
    assert swarm.run_rounds(0.6, lambda: count_published(swarm, names) >= len(names) // 2)
    assert swarm.run_rounds(2.5, lambda: count_published(swarm, names) >= len(names) - 2)
    assert sum_counter(swarm, "exposed_uploads") == 0


def create_fleet_with_slow_link(monkeypatch, peer_count, *, as_step, **settings):
    """Return a swarm in which all have just saved an update, and its fast peers. That of "slow" takes many rounds."""
    monkeypatch.setattr(Pace, "is_slow", False)
    size = 20_000
    swarm, names = create_fleet(peer_count, size, **settings)
    add_peer(swarm, "slow", None, link_slowdown=100, is_dial_only=True)
    wait_until(swarm, lambda: swarm.devices["slow"].get_status().is_current, max_rounds=20)
    swarm.run_rounds(4)
    swarm.network.links = replace(swarm.network.links, model_scale=25.0)
    submit_noise(swarm, ["slow"], size, as_step=as_step)
    swarm.run_rounds(0.1)
    submit_noise(swarm, names, size, as_step=as_step)
    return swarm, names


def test_a_member_on_a_slow_link_holds_no_trainer_and_only_the_steps_that_hide_it(monkeypatch):
    swarm, names = create_fleet_with_slow_link(monkeypatch, 8, as_step=True)
    announce_steps(swarm, names)
    steps = [get_node(swarm, name).engine.steps for name in names]
    assert swarm.run_rounds(
        4, lambda: all(each.find_released_index(1) == 1 for each in steps) and count_published(swarm, names) == 4
    )
    assert sum_counter(swarm, "stragglers_dropped") == 1
    assert swarm.run_rounds(120, lambda: are_published(swarm, [*names, "slow"]))
    assert sum_counter(swarm, "exposed_uploads") == 0


@pytest.mark.parametrize("peer_count", [7, 21])
def test_a_plain_update_on_a_slow_link_holds_only_the_batch_that_hides_it(monkeypatch, peer_count):
    swarm, names = create_fleet_with_slow_link(monkeypatch, peer_count, as_step=False)
    assert swarm.run_rounds(4, lambda: count_published(swarm, names) >= len(names) - 6)
    assert swarm.run_rounds(120, lambda: are_published(swarm, [*names, "slow"]))
    assert sum_counter(swarm, "exposed_uploads") == 0


@pytest.mark.parametrize("delay_rounds", [0, 0.15])
def test_an_author_that_counts_as_slow_but_is_in_time_shares_the_block_of_a_burst(monkeypatch, delay_rounds):
    swarm, (*fast, slow) = create_fleet(30)
    classify_as_slow(monkeypatch, swarm, [slow])
    block_count = sum_counter(swarm, "blocks_settled")
    for name in fast:
        submit_ones(swarm, name)
    swarm.run_rounds(delay_rounds)
    submit_ones(swarm, slow)
    assert swarm.run_rounds(0.6, lambda: are_published(swarm, [*fast, slow]))
    assert sum_counter(swarm, "blocks_settled") == block_count + 1
    assert sum_counter(swarm, "exposed_uploads") == 0


def test_a_batch_waits_for_late_members_without_which_it_would_not_be_full(fleet_rules):
    swarm, names = create_fleet(4)
    for name in names:
        submit_ones(swarm, name, as_step=True)
    device = pause_at_first(swarm, MassRequest)
    swarm.run_rounds(0.6)
    device.resume()
    assert swarm.run_rounds(0.2, lambda: are_published(swarm, names))
    assert sum_counter(swarm, "stragglers_dropped") == 0


def test_the_late_upload_of_a_dropped_member_does_not_reveal_its_step(fleet_rules, monkeypatch):
    size, uploads, encode = 256, [], MaskedUpload.encode
    swarm, names = create_fleet(7, size)
    unmasked_ids, add_closing_upload = set(), batch.BatchTask._unmask_sum

    def record_upload(upload):
        uploads.append(data := encode(upload))
        return data

    def record_unmasking(task):
        unmasked_ids.add(task._members[0][2].masks.batch_id)
        add_closing_upload(task)

    monkeypatch.setattr(batch.BatchTask, "_unmask_sum", record_unmasking)
    monkeypatch.setattr(MaskedUpload, "encode", record_upload)
    sent = record_messages(swarm, lambda sender, _, phase: sender == names[0] and phase == "upload")
    submit_noise(swarm, names, size, as_step=True)
    wait_until(swarm, lambda: are_published(swarm, names[1:]), max_rounds=1.5)
    first, *_, last = [find_body(message).masks for _, _, phase, message in sent if phase == "mask"]
    assert first.batch_id != last.batch_id
    assert (
        unmasked_ids == {find_body(each[3]).masks.batch_id for each in sent if each[2] == "unmask"} == {last.batch_id}
    )
    # The aggregator adds all uploads of the first attempt, as if the lost one had arrived.
    total = MaskedSum((0, size), first.batch_format)
    for data in uploads[: len(names)]:
        total.add_upload(data)
    expected = sum(np.random.default_rng(index).normal(size=size) for index in range(len(names)))
    assert abs(np.corrcoef(total.compute_values(), expected)[0, 1]) < 0.25


def test_a_member_refuses_a_collection_that_is_older_than_its_last_one(collections):
    swarm, names = create_fleet(4)
    submit_ones(swarm, names[0])
    record_messages(swarm, lambda sender, receiver, phase: phase == "mask")
    collections.clear()
    wait_until(swarm, lambda: collections)
    swarm.run_rounds(0.1)
    latest, calls = collections[0].collection, []
    member = get_node(swarm, names[0]).engine._context.contact

    def invite_member(core, now):
        for offset in (-1, 1):
            collection = replace(latest, sequence_number=latest.sequence_number + offset)
            calls.append(core.node.engine._context.calls.start_call(member, MemberRequest(collection)))

    swarm.devices[names[1]].call(invite_member)
    wait_until(swarm, lambda: all(each.is_finished for each in calls))
    assert [each.state.name for each in calls] == ["REFUSED", "ANSWERED"]


def test_recent_fast_authors_aggregate_the_batches_of_slow_ones(monkeypatch, collections):
    swarm, names = create_fleet(32)
    fast, slow = names[:11], names[11:]
    classify_as_slow(monkeypatch, swarm, slow)
    for group in (fast, slow):
        collections.clear()
        for name in group:
            submit_ones(swarm, name, as_step=True)
        swarm.run_rounds(3)
    (collection,) = collections
    aggregators = Counter(find_name(swarm, each.aggregator.peer_id) for each in collection.batches)
    assert aggregators.total() == 4
    assert aggregators.keys() <= set(fast)
    assert are_published(swarm, slow)


def test_a_few_left_over_steps_wait_for_the_authors_of_the_last_block(monkeypatch):
    monkeypatch.setattr(step_author.StepAuthor, "needs_full_batch", True)
    swarm, names = create_fleet(20)
    few, most = names[:3], names[3:]
    for name in most:
        submit_ones(swarm, name, as_step=True)
    device = pause_at_first(swarm, MemberRequest)
    swarm.run_rounds(0.3)
    for name in few:
        submit_ones(swarm, name, as_step=True)
    swarm.run_rounds(0.3)
    device.resume()
    # A round after the first collection has started, but not yet after its block.
    swarm.run_rounds(0.7)
    assert are_published(swarm, most)
    for name in most:
        submit_ones(swarm, name, as_step=True)
    assert swarm.run_rounds(0.25, lambda: count_published(swarm, most, 2) == len(most) and are_published(swarm, few))
    assert sum_counter(swarm, "step_blocks_settled") == 2


def test_slow_steps_add_a_block_only_to_every_third_round(monkeypatch, collections):
    swarm, names = create_fleet(13)
    classify_as_slow(monkeypatch, swarm, names[:6])
    train_rounds(swarm, names, 2)
    collections.clear()
    train_rounds(swarm, names, 9)
    assert Counter(each.is_slow for each in collections) == {False: 9, True: 3}


def test_a_round_of_steps_starts_once_all_trainers_are_back(fleet_rules):
    swarm, names = create_fleet(9)
    train_rounds(swarm, names, 1)
    swarm.run_rounds(0.5)
    for name in names:
        submit_ones(swarm, name, as_step=True)
    assert swarm.run_rounds(0.08, lambda: count_published(swarm, names, 2) == len(names))


def test_the_slowest_author_holds_only_one_batch_of_slow_ones(monkeypatch):
    swarm, names = create_fleet(26)
    slowest, slow = names[0], names[1:20]
    classify_as_slow(monkeypatch, swarm, [slowest, *slow])
    train_rounds(swarm, names[20:], 1)
    record_messages(swarm, lambda sender, _, phase: sender == slowest and phase == "upload")
    train_rounds(swarm, [slowest, *slow], 5)
    assert count_published(swarm, slow) == len(slow) - 4
    train_rounds(swarm, [slowest, *slow], 5)
    assert count_published(swarm, slow, 3) >= len(slow) - 4


def test_slow_collections_that_do_not_end_leave_room_for_fast_ones(monkeypatch):
    monkeypatch.setattr("pushsum.aggregation.collector._MAX_DRAFT_COUNT", 2)
    swarm, names = create_fleet(7)
    classify_as_slow(monkeypatch, swarm, names[:2])
    record_messages(swarm, lambda sender, _, phase: sender in names[:2] and phase == "upload")
    for name in names[:2]:
        submit_ones(swarm, name)
        swarm.run_rounds(2)
    for name in names[2:]:
        submit_ones(swarm, name)
    assert swarm.run_rounds(1.5, lambda: are_published(swarm, names[2:]))


def test_a_member_whose_upload_progresses_is_not_left_without_a_batch(fleet_rules, monkeypatch):
    monkeypatch.setattr(Pace, "is_slow", False)
    size = 100_000
    swarm, names = create_fleet(6, size)
    add_peer(swarm, "slower", None, link_slowdown=20, is_dial_only=True)
    wait_until(swarm, lambda: swarm.devices["slower"].get_status().is_current, max_rounds=20)
    swarm.run_rounds(4)
    swarm.network.links = replace(swarm.network.links, model_scale=5.0)
    submit_noise(swarm, [*names, "slower"], size, as_step=True)
    assert swarm.run_rounds(3, lambda: are_published(swarm, [*names, "slower"]))
    assert sum_counter(swarm, "stragglers_dropped") == 0


def test_a_long_batch_survives_a_timeout_of_its_unmasking():
    size = 20_000
    swarm, names = create_fleet(5, size)
    swarm.network.links = replace(swarm.network.links, model_scale=500.0)
    sent = record_messages(swarm)
    submit_noise(swarm, names, size)
    wait_until(swarm, lambda: any(phase == "unmask" for _, _, phase, _ in sent))
    device = swarm.devices[next(receiver for _, receiver, phase, _ in sent if phase == "unmask")]
    device.pause()
    wait_until(swarm, lambda: sum_counter(swarm, "calls_failed"))
    device.resume()
    wait_until(swarm, lambda: are_published(swarm, names), max_rounds=30)
    assert sum_counter(swarm, "repeated_uploads") == 0


def test_late_offers_share_the_block_although_the_owner_lacks_their_joins(monkeypatch):
    swarm, names = create_fleet(30)
    (owner,) = list_owners(swarm)
    early, late = names[:-2], names[-2:]
    totals, block_count = swarm.devices[owner].state.replica.join_totals, sum_counter(swarm, "blocks_settled")
    monkeypatch.setattr(totals, "member_count", len(early))
    for group in (early, late):
        for name in group:
            submit_ones(swarm, name)
        swarm.run_rounds(0.04)
    assert swarm.run_rounds(0.6, lambda: are_published(swarm, names))
    assert sum_counter(swarm, "blocks_settled") == block_count + 1
    assert sum_counter(swarm, "exposed_uploads") == 0


@pytest.mark.parametrize("is_large", [False, True])
def test_a_short_pause_costs_no_step_its_batch(monkeypatch, is_large):
    if is_large:
        monkeypatch.setattr(step_writer, "_STRAGGLER_BATCH_COUNT", 0)
    monkeypatch.setattr(step_author.StepAuthor, "needs_full_batch", True)
    swarm, names = create_fleet(21)
    for name in names:
        submit_ones(swarm, name, as_step=True)
    device = pause_at_first(swarm, MemberRequest)
    swarm.run_rounds(0.6)
    device.resume()
    # In a large swarm, the block has not waited for it, and its batch waits for other late steps.
    assert swarm.run_rounds(2 if is_large else 0.3, lambda: are_published(swarm, names))


def test_a_burst_of_more_trainers_than_the_last_block_had_is_not_split():
    swarm, names = create_fleet(7)
    train_rounds(swarm, names[:4], 1)
    swarm.run_rounds(0.5)
    for group in (names[:4], names[4:]):
        for name in group:
            submit_ones(swarm, name, as_step=True)
        swarm.run_rounds(0.15)
    swarm.run_rounds(2)
    assert (sum_counter(swarm, "step_blocks_settled"), sum_counter(swarm, "exposed_uploads")) == (2, 0)
