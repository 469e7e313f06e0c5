"""What a straggler timeout, or the early start of a round, costs the steps that it omits."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.aggregation import uploader
from pushsum.aggregation.batch import BatchTask
from pushsum.engine.pace import Pace
from pushsum.progress import step_author, step_writer
from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages.batches import MemberRequest
from tests.protocol.faults import expect_failure, pause_at_first, record_messages
from tests.protocol.support import (
    add_peer,
    are_published,
    find_name,
    get_node,
    get_peer_id,
    list_owners,
    restart_peer,
    sum_counter,
    wait_until,
)
from tests.protocol.test_block_drafts import (
    announce_steps,
    classify_as_slow,
    count_published,
    create_fleet,
    create_fleet_with_slow_link,
    submit_noise,
    submit_ones,
    train_rounds,
)
from tests.simulation.sum_search import record_sums


@pytest.mark.parametrize(
    ("model_scale", "is_announced"),
    [
        (1.0, False),
        (25.0, True),
        pytest.param(25.0, False, marks=expect_failure("P1: the others wait for their steps")),
    ],
)
def test_a_step_on_a_slow_link_is_not_exposed_in_a_small_swarm(monkeypatch, model_scale, is_announced):
    monkeypatch.setattr(Pace, "is_slow", False)
    size = 20_000
    swarm, names = create_fleet(7, size)
    add_peer(swarm, "slow", None, link_slowdown=100, is_dial_only=True)
    wait_until(swarm, lambda: swarm.devices["slow"].get_status().is_current, max_rounds=20)
    swarm.run_rounds(4)
    swarm.network.links = replace(swarm.network.links, model_scale=model_scale)
    submit_noise(swarm, ["slow"], size, as_step=True)
    swarm.run_rounds(0.1)
    submit_noise(swarm, names, size, as_step=True)
    announce_steps(swarm, names if is_announced else [])
    assert swarm.run_rounds(120, lambda: are_published(swarm, [*names, "slow"]))
    assert sum_counter(swarm, "exposed_uploads") == 0


def train_until_released(swarm, names, round_count, size=8):
    """Let each of `names` save a step once its last one is published or lent."""
    for _ in range(4 * round_count):
        for name in names:
            count = swarm.devices[name].get_status().update_count
            if get_node(swarm, name).engine.steps.find_released_index(count) == count:
                submit_noise(swarm, [name], size, as_step=True)
        swarm.run_rounds(0.25)


@pytest.mark.parametrize("peer_count", [5, 7])
def test_trainers_that_hide_a_late_step_go_on_without_it(monkeypatch, peer_count):
    swarm, names = create_fleet_with_slow_link(monkeypatch, peer_count, as_step=True)
    train_until_released(swarm, names, 7, 20_000)
    assert not are_published(swarm, ["slow"])
    assert all(swarm.devices[name].get_status().update_count >= 5 for name in names)
    assert swarm.run_rounds(120, lambda: not any(each.state.pending_steps for each in swarm.list_running()))
    assert sum_counter(swarm, "exposed_uploads") == 0


def test_trainers_that_cannot_lend_after_a_failover_do_not_wait_for_a_late_step(monkeypatch):
    swarm, names = create_fleet_with_slow_link(monkeypatch, 6, as_step=True)
    swarm.run_rounds(0.6)
    swarm.devices[list_owners(swarm)[0]].stop()
    assert swarm.run_rounds(6, lambda: are_published(swarm, names))
    # The slow peer offers its step again once it has downloaded the swarm's first block.
    train_until_released(swarm, names, 30, 20_000)
    assert all(swarm.devices[name].get_status().update_count >= 25 for name in names)
    assert swarm.run_rounds(120, lambda: not any(each.state.pending_steps for each in swarm.list_running()))
    assert sum_counter(swarm, "exposed_uploads") == 0


def test_a_loan_lasts_as_long_as_its_batch(monkeypatch):
    swarm, names = create_fleet_with_slow_link(monkeypatch, 7, as_step=True, staleness_limit_rounds=6)
    announce_steps(swarm, names)
    assert swarm.run_rounds(120, lambda: are_published(swarm, [*names, "slow"]))
    assert (sum_counter(swarm, "overlapping_sums_refused"), sum_counter(swarm, "exposed_uploads")) == (0, 0)


def train_and_measure_lag(swarm, names, round_count, size=20_000):
    """Return the greatest number of rounds for which a step of `names` has been unpublished."""
    saved_rounds, max_lag_rounds = {}, 0
    for round_index in range(round_count):
        train_until_released(swarm, names, 1, size)
        for name in names:
            status = swarm.devices[name].get_status()
            for index in range(status.mixed_update_index + 1, status.update_count + 1):
                max_lag_rounds = max(max_lag_rounds, round_index - saved_rounds.setdefault((name, index), round_index))
    return max_lag_rounds


@pytest.mark.parametrize("peer_count", [5, 7])
@pytest.mark.parametrize("settings", [{}, {"small_batch_policy": "hold"}])
def test_lenders_that_train_on_publish_each_step_during_a_slow_upload(monkeypatch, peer_count, settings):
    with record_sums() as recording:
        swarm, names = create_fleet_with_slow_link(monkeypatch, peer_count, as_step=True, **settings)
        swarm.network.hosts["slow"].bytes_per_s /= 3
        train_until_released(swarm, names, 6, 20_000)
        assert train_and_measure_lag(swarm, names, 8) <= 4
        assert not swarm.devices[names[0]].state.replica.progress[0].manifest.get_stop(get_peer_id(swarm, "slow"))
        assert swarm.run_rounds(240, lambda: are_published(swarm, ["slow"]))
    assert recording.find_leaks(3) == []
    assert (sum_counter(swarm, "overlapping_sums_refused"), sum_counter(swarm, "exposed_uploads")) == (0, 0)


def test_a_loan_that_precedes_the_first_block_takes_later_steps(monkeypatch):
    swarm, names = create_fleet_with_slow_link(monkeypatch, 5, as_step=True)
    sent = record_messages(swarm)
    train_until_released(swarm, names, 7, 20_000)
    kinds = [body.collection.kind for *_, message in sent if isinstance(body := find_body(message), MemberRequest)]
    assert {each.model_digest for each in kinds if each.has_lenders} == {0}
    assert are_published(swarm, names) and not are_published(swarm, ["slow"])


def test_a_lent_step_stays_lent_if_the_next_ones_exceed_its_extent(monkeypatch):
    swarm, names = create_fleet_with_slow_link(monkeypatch, 5, as_step=True)
    announce_steps(swarm, names)
    swarm.run_rounds(6)
    for name in names:
        swarm.submit_update(name, {"w": np.full(20_000, 1e3)}, as_step=True)
    swarm.run_rounds(3)
    assert all(len(swarm.devices[name].state.replica.step_logs[0].entries) == 1 for name in names)
    assert not count_published(swarm, names)
    assert swarm.run_rounds(120, lambda: are_published(swarm, [*names, "slow"]))
    assert sum_counter(swarm, "exposed_uploads") == 0


def test_a_long_loan_does_not_block_that_of_another_slow_trainer(monkeypatch):
    swarm, (first, second, *fast) = create_fleet(14)
    classify_as_slow(monkeypatch, swarm, [first, second])
    advance_batch = BatchTask.advance

    def delay_first_loan(task):
        if not (task._lenders and task._calls[0].contact.peer_id == get_peer_id(swarm, first)):
            advance_batch(task)

    monkeypatch.setattr(BatchTask, "advance", delay_first_loan)
    submit_ones(swarm, first, as_step=True)
    train_until_released(swarm, fast, 3)
    submit_ones(swarm, second, as_step=True)
    train_until_released(swarm, fast, 10)
    assert are_published(swarm, [second]) and not are_published(swarm, [first])
    assert sum_counter(swarm, "exposed_uploads") == 0


@pytest.mark.parametrize("as_step", [False, True])
def test_an_upload_that_outlasts_the_retention_of_the_others_is_unmasked(monkeypatch, as_step):
    monkeypatch.setattr(uploader, "_REFINEMENT_ROUNDS", 2)
    swarm, names = create_fleet_with_slow_link(monkeypatch, 5, as_step=as_step)
    announce_steps(swarm, names if as_step else [])
    assert swarm.run_rounds(120, lambda: are_published(swarm, [*names, "slow"]))
    assert sum_counter(swarm, "exposed_uploads") == 0


def test_a_lone_slow_upload_stops_no_trainer_at_the_end_of_a_term(monkeypatch):
    monkeypatch.setattr(Pace, "is_slow", False)
    swarm, names = create_fleet(7, 20_000)
    add_peer(swarm, "slow", None, link_slowdown=100, is_dial_only=True)
    wait_until(swarm, lambda: swarm.devices["slow"].get_status().is_current, max_rounds=20)
    swarm.network.links = replace(swarm.network.links, model_scale=25.0)
    swarm.network.hosts["slow"].bytes_per_s /= 8
    submit_noise(swarm, ["slow"], 20_000, as_step=True)
    swarm.run_rounds(2)
    assert train_and_measure_lag(swarm, names, 30) <= 4


def test_a_slow_step_whose_lenders_restart_gets_new_ones(monkeypatch):
    swarm, (slow, *fast) = create_fleet(6)
    classify_as_slow(monkeypatch, swarm, [slow])
    train_rounds(swarm, fast, 2)
    advance_batch = BatchTask.advance
    with monkeypatch.context() as patch:
        patch.setattr(BatchTask, "advance", lambda task: None if task._lenders else advance_batch(task))
        submit_ones(swarm, slow, as_step=True)
        train_until_released(swarm, fast, 3)
        for name in fast:
            restart_peer(swarm, name)
        train_until_released(swarm, fast, 4)
    assert not are_published(swarm, [slow])
    train_until_released(swarm, fast, 8)
    assert are_published(swarm, [slow])
    assert swarm.devices[slow].get_status().counters.get("exposed_uploads", 0) == 0


@pytest.mark.parametrize("policy", ["upload", "hold"])
def test_lenders_that_wait_for_their_steps_withdraw_them(monkeypatch, policy):
    with record_sums() as recording:
        swarm, names = create_fleet_with_slow_link(monkeypatch, 7, as_step=True, small_batch_policy=policy)
        assert swarm.run_rounds(7, lambda: are_published(swarm, names))
        swarm.run_rounds(60)
    is_exposed = policy == "upload"
    assert (are_published(swarm, ["slow"]), sum_counter(swarm, "exposed_uploads")) == (is_exposed, is_exposed)
    assert len(recording.find_leaks(3)) == is_exposed and sum_counter(swarm, "overlapping_sums_refused") == 0


@pytest.mark.parametrize("policy", ["upload", "hold"])
def test_the_next_step_of_a_waiting_lender_takes_up_its_promise(monkeypatch, policy):
    with record_sums() as recording:
        swarm, (slow, *fast) = create_fleet(7, small_batch_policy=policy)
        classify_as_slow(monkeypatch, swarm, [slow])
        advance_batch = BatchTask.advance
        with monkeypatch.context() as patch:
            patch.setattr(BatchTask, "advance", lambda task: None if task._lenders else advance_batch(task))
            submit_ones(swarm, slow, as_step=True)
            for index in range(1, 4):
                for name in fast:
                    submit_ones(swarm, name, as_step=True)
                is_published = swarm.run_rounds(5 if index < 3 else 1, lambda: not count_pending(swarm, fast))
                assert is_published == (index < 3)
        swarm.run_rounds(1)
    assert not count_pending(swarm, [slow, *fast]) and recording.find_leaks(3) == []
    assert (sum_counter(swarm, "batches_failed"), sum_counter(swarm, "exposed_uploads")) == (0, 0)


def test_lenders_do_not_wait_for_a_slow_member_that_has_stopped(monkeypatch):
    swarm, (slow, *fast) = create_fleet(4)
    classify_as_slow(monkeypatch, swarm, [slow])
    for name in (slow, *fast):
        submit_ones(swarm, name, as_step=True)
    announce_steps(swarm, fast)
    record_messages(swarm, lambda sender, _, phase: sender == slow and phase == "upload")
    wait_until(swarm, lambda: get_node(swarm, fast[0]).engine.steps.find_released_index(1) == 1)
    swarm.devices[slow].stop()
    assert swarm.run_rounds(4, lambda: are_published(swarm, fast))


def test_lenders_that_wait_and_step_rarely_do_not_starve_a_slow_trainer(monkeypatch):
    swarm, (slow, *fast) = create_fleet(7, small_batch_policy="hold")
    classify_as_slow(monkeypatch, swarm, [slow])
    train_rounds(swarm, fast, 1)
    advance_batch = BatchTask.advance

    def delay_loans(task):
        clock = task._context.clock
        if not task._lenders or clock.is_due(task._state_started_at + 7 * clock.period_s):
            advance_batch(task)

    monkeypatch.setattr(BatchTask, "advance", delay_loans)
    submit_ones(swarm, slow, as_step=True)
    for _ in range(6):
        train_rounds(swarm, fast, 1)
        swarm.run_rounds(11)
    assert are_published(swarm, [slow]) and sum_counter(swarm, "exposed_uploads") == 0


@pytest.mark.parametrize(
    "has_restarts", [False, pytest.param(True, marks=expect_failure("H1290: each loan ends when its lenders restart"))]
)
def test_lenders_in_short_sessions_do_not_starve_a_slow_trainer(monkeypatch, has_restarts):
    swarm, (slow, *fast) = create_fleet(10, small_batch_policy="hold")
    classify_as_slow(monkeypatch, swarm, [slow])
    train_rounds(swarm, fast, 1)
    advance_batch = BatchTask.advance

    def delay_loans(task):
        clock = task._context.clock
        if not task._lenders or clock.is_due(task._state_started_at + 7 * clock.period_s):
            advance_batch(task)

    monkeypatch.setattr(BatchTask, "advance", delay_loans)
    submit_ones(swarm, slow, as_step=True)
    for round_index in range(36):
        if has_restarts:
            restart_peer(swarm, fast[round_index % len(fast)])
        for name in fast:
            submit_ones(swarm, name, as_step=True)
        swarm.run_rounds(1)
    assert are_published(swarm, [slow])


def count_pending(swarm, names):
    return sum(len(swarm.devices[name].state.pending_steps) for name in names)


@expect_failure("H1000: finding the slow member and withdrawing the steps take about 6 rounds")
def test_a_slow_upload_delays_the_publication_of_a_full_batch_by_at_most_4_rounds(monkeypatch):
    swarm, names = create_fleet_with_slow_link(monkeypatch, 7, as_step=True)
    assert swarm.run_rounds(4, lambda: are_published(swarm, names))


@pytest.mark.parametrize("fast_count", [2, 3, 8])
def test_the_steps_of_a_slow_trainer_get_lenders_in_a_small_swarm(monkeypatch, fast_count):
    swarm, (slow, *fast) = create_fleet(2 + fast_count)
    classify_as_slow(monkeypatch, swarm, [slow])
    for update_index in range(1, 4):
        for name in (slow, *fast):
            submit_ones(swarm, name, as_step=True)
        swarm.run_rounds(2)
        assert count_published(swarm, [slow, *fast], update_index) == 1 + fast_count
    assert sum_counter(swarm, "exposed_uploads") == 0


def test_a_slow_step_waits_for_the_next_fast_ones_and_exposes_none_of_them(monkeypatch):
    swarm, (slow, *fast) = create_fleet(6)
    classify_as_slow(monkeypatch, swarm, [slow])
    train_rounds(swarm, fast, 2)
    submit_ones(swarm, slow, as_step=True)
    swarm.run_rounds(1.4)
    for name in fast:
        submit_ones(swarm, name, as_step=True)
        swarm.run_rounds(0.1)
    swarm.run_rounds(1)
    assert are_published(swarm, [slow])
    assert sum_counter(swarm, "exposed_uploads") == 0


def test_a_slow_step_is_published_after_the_fast_trainers_have_stopped(monkeypatch):
    swarm, (slow, *fast) = create_fleet(6)
    classify_as_slow(monkeypatch, swarm, [slow])
    train_rounds(swarm, fast, 1)
    submit_ones(swarm, slow, as_step=True)
    assert swarm.run_rounds(6, lambda: are_published(swarm, [slow]))


def test_a_round_waits_for_a_step_whose_author_lacks_the_last_block():
    swarm, names = create_fleet(6)
    record_messages(swarm, lambda _, receiver, phase: receiver == names[0] and phase == "block")
    for round_count in (1.2, 0.5):
        for name in names:
            submit_ones(swarm, name, as_step=True)
        swarm.run_rounds(round_count)
    swarm.network.intercept = None
    assert swarm.run_rounds(8, lambda: count_published(swarm, names, 2) == len(names))
    assert sum_counter(swarm, "exposed_uploads") == 0


@pytest.fixture
def held_steps(monkeypatch):
    monkeypatch.setattr(step_author.StepAuthor, "needs_full_batch", True)
    monkeypatch.setattr(step_writer, "_STRAGGLER_BATCH_COUNT", 0)


@pytest.mark.parametrize("reserve_batch_count", [32, 3])
@pytest.mark.parametrize("pause_rounds", [0.6, 1.8])
def test_a_last_step_that_is_dropped_from_its_batch_is_published(
    held_steps, monkeypatch, reserve_batch_count, pause_rounds
):
    monkeypatch.setattr(step_writer, "_MIN_RESERVE_BATCH_COUNT", reserve_batch_count)
    swarm, names = create_fleet(26)
    train_rounds(swarm, names, 1)
    for name in names:
        submit_ones(swarm, name, as_step=True)
    device = pause_at_first(swarm, MemberRequest)
    swarm.run_rounds(pause_rounds)
    assert count_published(swarm, names, 2) >= len(names) - 8
    device.resume()
    assert swarm.run_rounds(2, lambda: count_published(swarm, names, 2) == len(names))
    assert sum_counter(swarm, "exposed_uploads") == 0


def test_several_lost_batches_wait_for_their_late_members(held_steps):
    swarm, names = create_fleet(20)
    for name in names:
        submit_ones(swarm, name, as_step=True)
    sent = record_messages(swarm)
    wait_until(swarm, lambda: any(phase == "invitation" for _, _, phase, _ in sent))
    plans = [plan for *_, message in sent for plan in getattr(find_body(message), "batches", ())]
    aggregator_ids = {each.aggregator.peer_id for each in plans}
    late_ids = {next(each.peer_id for each in plan.members if each.peer_id not in aggregator_ids) for plan in plans}
    devices = [swarm.devices[find_name(swarm, each)] for each in sorted(late_ids)[:2]]
    for device in devices:
        device.pause()
    swarm.run_rounds(1.8)
    assert 0 < count_published(swarm, names) < len(names) / 2
    for device in devices:
        device.resume()
    assert swarm.run_rounds(2, lambda: are_published(swarm, names))


@pytest.mark.parametrize("is_slow", [False, True])
def test_a_step_that_misses_the_last_block_of_a_large_swarm_is_published(held_steps, monkeypatch, is_slow):
    monkeypatch.setattr(step_writer, "_MIN_RESERVE_BATCH_COUNT", 3)
    swarm, (late, *names) = create_fleet(26)
    classify_as_slow(monkeypatch, swarm, [late] * is_slow)
    train_rounds(swarm, names, 4)
    submit_ones(swarm, late, as_step=True)
    assert swarm.run_rounds(2, lambda: not any(each.state.pending_steps for each in swarm.list_running()))
    assert sum_counter(swarm, "exposed_uploads") == 0


def test_the_reserve_is_published_if_no_step_needs_it(held_steps, monkeypatch):
    monkeypatch.setattr(step_writer, "_MIN_RESERVE_BATCH_COUNT", 3)
    swarm, names = create_fleet(26)
    train_rounds(swarm, names, 4)
    assert swarm.run_rounds(2, lambda: not any(each.state.pending_steps for each in swarm.list_running()))


def test_a_step_that_no_other_hides_stays_saved_until_training_resumes(held_steps):
    swarm, (late, *names) = create_fleet(8)
    train_rounds(swarm, names, 2)
    submit_ones(swarm, late, as_step=True)
    swarm.run_rounds(100)
    restart_peer(swarm, late)
    swarm.run_rounds(4)
    status = swarm.devices[late].get_status()
    assert (status.mixed_update_index, status.is_waiting_for_batch) == (0, True)
    train_rounds(swarm, names, 2)
    assert swarm.devices[late].get_status().mixed_update_index == 1
    assert (sum_counter(swarm, "exposed_uploads"), sum_counter(swarm, "stale_steps_dropped")) == (0, 0)


def test_slow_and_fast_steps_share_a_batch_while_vanished_trainers_still_count(held_steps, monkeypatch):
    swarm, names = create_fleet(9)
    slow, fast, vanished = names[:2], names[2:4], names[4:]
    classify_as_slow(monkeypatch, swarm, slow)
    for name in vanished:
        swarm.devices[name].call(lambda core, now: core.node.engine.steps.announce_training(1.0))
    for name in (*slow, *fast, *fast):
        submit_ones(swarm, name, as_step=True)
    assert swarm.run_rounds(2, lambda: are_published(swarm, [*slow, *fast]))


def test_a_slow_step_is_published_although_no_trainer_can_lend(held_steps, monkeypatch):
    swarm, (slow, *fast) = create_fleet(10)
    classify_as_slow(monkeypatch, swarm, [slow])
    submit_ones(swarm, slow, as_step=True)
    for _ in range(11):
        for name in 2 * fast:
            submit_ones(swarm, name, as_step=True)
        swarm.run_rounds(1)
    assert are_published(swarm, [slow])
    assert sum_counter(swarm, "exposed_uploads") == 0


@pytest.mark.parametrize("first_count", [8, 6])
def test_new_trainers_share_the_batch_of_a_burst_of_steps(first_count):
    swarm, names = create_fleet(9)
    for name in names[:first_count]:
        submit_ones(swarm, name, as_step=True)
    swarm.run_rounds(3)
    for name in names:
        submit_ones(swarm, name, as_step=True)
        swarm.run_rounds(0.025)
    swarm.run_rounds(4)
    assert sum_counter(swarm, "exposed_uploads") == 0
