"""A fleet's first steps send no joins, and wait for full batches."""

import numpy as np
import pytest

from pushsum.accounts.joins import JoinMap
from pushsum.progress.step_author import MIN_PRIVATE_MEMBER_COUNT
from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages.reports import JoinList, JoinsRequest
from tests.protocol.faults import record_messages
from tests.protocol.support import FixedWorkload, add_peer, create_swarm, get_node, submit_update, sum_counter

NAMES = [f"p{index}" for index in range(MIN_PRIVATE_MEMBER_COUNT)]


@pytest.fixture
def swarm():
    swarm = create_swarm(NAMES, stripe_count=1)
    swarm.run_rounds(8)
    return swarm


def test_first_steps_of_about_the_joined_weight_send_no_joins(swarm):
    sent = record_messages(swarm)
    for name in NAMES[:20]:
        submit_update(swarm, name, 1.0, step_weight=2.0)
    swarm.run_rounds(10)
    assert not any(isinstance(each, JoinList) or isinstance(find_body(each), JoinsRequest) for *_, each in sent)
    assert {device.get_status().trainer_count for device in swarm.list_running()} == {20}
    assert len({device.state.replica.joins.data for device in swarm.list_running()}) == 1


def test_a_first_step_of_another_weight_is_recorded(swarm):
    submit_update(swarm, NAMES[0], 1.0, step_weight=50.0)
    swarm.run_rounds(3)
    join_id = swarm.devices[NAMES[0]].state.replica.join_id
    assert {device.state.replica.joins[join_id].step_weight for device in swarm.list_running()} == {50.0}


def test_first_steps_wait_for_a_full_batch(swarm):
    for name in NAMES[:7]:
        submit_update(swarm, name, 1.0, step_weight=1.0)
    swarm.run_rounds(5)
    assert not swarm.devices[NAMES[0]].get_status().has_trained
    submit_update(swarm, NAMES[7], 1.0, step_weight=1.0)
    swarm.run_rounds(4)
    assert sum_counter(swarm, "steps_published") == 8 and not sum_counter(swarm, "exposed_steps")


def test_a_newcomer_that_lacks_the_joins_counts_the_authors(swarm):
    state = swarm.devices[NAMES[0]].state.replica
    state.joins = JoinMap.from_mapping({state.join_id: state.joins[state.join_id]})
    del state.join_totals
    assert get_node(swarm, NAMES[0]).engine._stripes[0].step_author.needs_full_batch


def test_a_returning_peer_counts_the_authors_of_any_stripe_that_has_caught_up():
    swarm = create_swarm(NAMES[:1], stripe_count=2)
    state = swarm.devices[NAMES[0]].state.replica
    old_joins, old_accounts = state.joins, state.accounts[0]
    for name in NAMES[1:]:
        add_peer(swarm, name)
    swarm.run_rounds(8)
    state.joins, state.accounts[0] = JoinMap.from_mapping({state.join_id: old_joins[state.join_id]}), old_accounts
    del state.join_totals
    assert get_node(swarm, NAMES[0]).engine._stripes[1].step_author.needs_full_batch


@pytest.mark.parametrize("last_value", [1.0, 0.0])
def test_a_step_is_not_added_to_only_six_other_changes(last_value):
    swarm = create_swarm(NAMES, workload=FixedWorkload({"w": np.zeros(128)}), stripe_count=1)
    swarm.run_rounds(8)
    for name, value in zip(NAMES, [1.0] * 7 + [last_value], strict=False):
        swarm.submit_update(name, {"w": np.full(128, value)}, as_step=True)
    swarm.run_rounds(5)
    assert sum_counter(swarm, "exposed_steps") == 0


@pytest.mark.parametrize("zero_count", [8, 16, 24])
def test_repeated_steps_of_zeros_keep_no_other_step_from_a_full_batch(zero_count):
    swarm = create_swarm(NAMES, workload=FixedWorkload({"w": np.zeros(128)}), stripe_count=1)
    swarm.run_rounds(8)
    for update_index in range(1, 4):
        for index, name in enumerate(NAMES):
            swarm.submit_update(name, {"w": np.full(128, float(index >= zero_count))}, as_step=True)
        swarm.run_rounds(1.2)
        assert all(get_node(swarm, name).engine.is_update_published(update_index) for name in NAMES)
    assert sum_counter(swarm, "exposed_steps") == 0


def test_a_slow_step_gets_lenders_although_slow_steps_of_zeros_fill_its_group():
    swarm = create_swarm(NAMES[:22], workload=FixedWorkload({"w": np.zeros(128)}), stripe_count=1)
    for name in NAMES[22:]:
        add_peer(swarm, name, None, slowdown=4.0)
    swarm.run_rounds(20)
    update_counts = dict.fromkeys(NAMES, 0)
    for _ in range(60):
        for name, count in update_counts.items():
            if not count or get_node(swarm, name).engine.is_update_published(count):
                swarm.submit_update(name, {"w": np.full(128, float(name not in NAMES[22:-1]))}, as_step=True)
                update_counts[name] += 1
        swarm.run_rounds(0.25)
    assert update_counts[NAMES[-1]] > 2 and sum_counter(swarm, "exposed_steps") == 0
