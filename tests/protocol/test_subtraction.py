"""No peer can compute a sum of too few unknown updates from all the sums that it has seen."""

import pytest

from pushsum.settings import SwarmSettings
from pushsum.testing.simulator import convergence
from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages.trees import HolderRequest, SumReply, SumRequest
from tests.protocol.faults import expect_failure
from tests.protocol.support import create_swarm, find_name, list_owners, submit_update, sum_counter, wait_until
from tests.simulation.sum_search import find_small_combinations, record_sums
from tests.simulation.typist_inference import measure_inference

LONE_RETRY = expect_failure("P822: after a single burst, the retry of a batch has no other updates to hide among")


def create_rows(*groups):
    return {frozenset((author_id, 0) for author_id in group): f"sum{index}" for index, group in enumerate(groups)}


@pytest.mark.parametrize(
    ("groups", "expected_ids"),
    [
        ([range(10), range(10, 20), range(20)], None),
        ([range(10), range(5, 15)], None),
        ([range(10), range(9)], {9}),
        ([range(10), range(1, 11)], {0, 10}),
        ([range(10), range(10, 20), range(5, 15), [*range(5), *range(15, 19)]], {19}),
        ([range(7)], set(range(7))),
    ],
)
def test_the_search_finds_exactly_the_small_combinations(groups, expected_ids):
    found = find_small_combinations(create_rows(*groups), 8)
    assert [author_ids for author_ids, _ in found] == [expected_ids] * (expected_ids is not None)


def create_idle_swarm(peer_count, seed=0, **settings):
    swarm = create_swarm([f"p{index}" for index in range(peer_count)], stripe_count=1, seed=seed, **settings)
    swarm.run_rounds(4)
    return swarm


def save_updates(swarm, names, *, as_step=False):
    for name in names:
        submit_update(swarm, name, 1.0, as_step=as_step)


@pytest.mark.parametrize("as_step", [False, True])
def test_eight_updates_wait_for_the_ninth_author_of_the_last_block(as_step):
    swarm = create_idle_swarm(9, small_batch_policy="hold")
    *names, last_name = swarm.devices
    with record_sums() as recording:
        for each in (swarm.devices, names, [last_name]):
            save_updates(swarm, each, as_step=as_step)
            swarm.run_rounds(2)
    assert {each.get_status().mixed_update_index for each in swarm.list_running()} == {2}
    assert recording.find_leaks(8) == [] and sum_counter(swarm, "minimal_batch_uploads") == 0


def test_eight_plain_updates_wait_again_for_a_ninth_author_that_is_always_late():
    swarm = create_idle_swarm(9, small_batch_policy="hold")
    *names, last_name = swarm.devices
    for each in [names, [last_name]] * 2:
        save_updates(swarm, each)
        swarm.run_rounds(1.5)
    assert {each.get_status().mixed_update_index for each in swarm.list_running()} == {2}
    assert sum_counter(swarm, "minimal_batch_uploads") == 0


@pytest.mark.parametrize("step_rounds", [2, 3, 10])
def test_a_ninth_trainer_with_long_steps_does_not_set_the_pace_of_eight(step_rounds):
    swarm = create_idle_swarm(9, small_batch_policy="hold")
    *names, last_name = swarm.devices
    for tick in range(4 * 20):
        for name in [*names, *[last_name] * (tick % (4 * step_rounds) == 0)]:
            status = swarm.devices[name].get_status()
            if tick % 4 == 0 and status.mixed_update_index == status.update_count:
                save_updates(swarm, [name], as_step=True)
        swarm.run_rounds(0.25)
    assert min(swarm.devices[name].get_status().mixed_update_index for name in names) >= 17


def test_the_only_eight_updates_are_published_and_counted():
    swarm = create_idle_swarm(9, small_batch_policy="hold")
    with record_sums() as recording:
        save_updates(swarm, list(swarm.devices)[:8])
        swarm.run_rounds(5)
    assert [len(each.author_ids) for each in recording.find_leaks(8)] == [7] * 8
    assert sum_counter(swarm, "minimal_batch_uploads") == 8


@pytest.mark.parametrize(
    ("stopped_count", "as_step"),
    [(2, True), pytest.param(3, False, marks=LONE_RETRY)],
)
def test_the_rest_of_a_batch_whose_members_stop_joins_other_updates(stopped_count, as_step):
    swarm = create_idle_swarm(40)
    owners, stopped_names = list_owners(swarm), []

    def stop_members(sender, receiver, message):
        body = find_body(message)
        if isinstance(body, SumRequest | HolderRequest) and not stopped_names:
            batch = body.batches[0]
            names = [find_name(swarm, each.peer_id) for each in batch.members if each != batch.aggregator]
            stopped_names.extend([each for each in names if each not in owners][:stopped_count])
            for name in stopped_names:
                swarm.scheduler.call_later(0, swarm.devices[name].stop)
        return message

    swarm.network.intercept = stop_members
    with record_sums() as recording:
        for _ in range(2):
            save_updates(swarm, [each.name for each in swarm.list_running()], as_step=as_step)
            swarm.run_rounds(1.5)
        swarm.run_rounds(5)
    assert {each.get_status().mixed_update_index for each in swarm.list_running()} == {2}
    assert len(stopped_names) == stopped_count and recording.find_leaks(8) == []


def test_a_late_update_waits_for_the_next_ones_of_the_last_block():
    swarm = create_idle_swarm(12)
    late_name, *names = swarm.devices
    for each, round_count in ((names, 0.6), ([late_name], 1.6), (names, 2)):
        save_updates(swarm, each)
        swarm.run_rounds(round_count)
    assert swarm.devices[late_name].get_status().mixed_update_index == 1
    assert sum_counter(swarm, "exposed_uploads") == 0


def test_updates_within_the_rounding_noise_do_not_count_towards_a_batch():
    """With this tolerance, 100 peers round as coarsely as about 40,000 do by default."""
    settings = SwarmSettings(agreement_tolerance=6e-3)
    config = convergence.ConvergenceConfig(
        100, 2048, seed=2, full_parameter_count=60_000, warmup_rounds=5, settings=settings
    )
    swarm = convergence.create_swarm(config)
    for name in swarm.devices:
        swarm.submit_update(name)
    swarm.run_rounds(3)
    assert (sum_counter(swarm, "aggregated_uploads"), sum_counter(swarm, "exposed_uploads")) == (100, 0)


@pytest.mark.parametrize("seed", range(3))
def test_the_retries_after_a_lost_collection_enter_other_batches(seed):
    swarm = create_idle_swarm(50, seed)
    (owner,) = list_owners(swarm)

    def stop_owner(sender, receiver, message):
        if isinstance(find_body(message), SumReply):
            swarm.scheduler.call_later(0, swarm.devices[owner].stop)
            swarm.network.intercept = None
        return message

    swarm.network.intercept = stop_owner
    with record_sums() as recording:
        save_updates(swarm, swarm.devices, as_step=True)
        swarm.run_rounds(8)
    assert {each.get_status().mixed_update_index for each in swarm.list_running()} == {1}
    assert sum_counter(swarm, "repeated_uploads") > 40 and recording.find_leaks(8) == []


@pytest.mark.parametrize("has_next_updates", [True, pytest.param(False, marks=LONE_RETRY)])
def test_an_owner_cannot_subtract_the_retry_of_a_lost_sum(has_next_updates):
    swarm = create_idle_swarm(44)
    (owner,), senders, lost_names = list_owners(swarm), [], []

    def lose_sum(sender, receiver, message):
        author_ids = body.header.manifest.list_author_ids() if isinstance(body := find_body(message), SumReply) else []
        if 0 < len(author_ids) < 20 and receiver == owner and not senders:
            senders.append(sender)
            lost_names.extend(find_name(swarm, each) for each in author_ids)
            swarm.scheduler.call_later(0, swarm.devices[sender].pause)
        return None if sender in senders else message

    swarm.network.intercept = lose_sum
    with record_sums() as recording:
        save_updates(swarm, swarm.devices)
        wait_until(swarm, lambda: senders)
        swarm.run_rounds(0.3)
        save_updates(swarm, sorted(swarm.devices.keys() - lost_names) * has_next_updates)
        swarm.run_rounds(8)
    assert all(each.get_status().mixed_update_index == each.get_status().update_count for each in swarm.list_running())
    assert recording.find_leaks(8) == []


@expect_failure("K10: blocks and their manifests show who has typed a word")
def test_blocks_that_are_compared_over_rounds_name_no_typist():
    assert measure_inference("default", 16, 0.7, round_count=20)["named_from_blocks"] <= 3
