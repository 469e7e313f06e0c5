"""Training steps. The last coordinate of the model has no marker, so only steps change it."""

import numpy as np
import pytest

from pushsum.accounts import layout
from tests.engine.swarm import Swarm


@pytest.fixture(autouse=True)
def use_two_stripes(monkeypatch):
    monkeypatch.setattr(layout, "MIN_STRIPE_SIZE", 512)


def start_swarm(count, **settings):
    swarm = Swarm(**settings)
    for _ in range(count):
        swarm.add_node()
    swarm.run_rounds(12)
    return swarm


def train(swarm, nodes, round_count, delta=1.0):
    """Make a step of `delta` on each of `nodes` in each round in which its last one is published."""
    for _ in range(round_count):
        for node in nodes:
            if not node.has_pending_step():
                node.submit_step(delta)
        swarm.run_rounds(1)


def read_progress(swarm):
    swarm.run_rounds(8)
    estimates = [node.engine.get_estimate() for node in swarm.list_running()]
    assert all(np.array_equal(each, estimates[0]) for each in estimates)
    return float(estimates[0][-1])


@pytest.mark.parametrize("count", [1, 2, 12, 40])
def test_trainers_that_are_online_together_make_one_whole_step_a_round(count):
    swarm = start_swarm(count)
    train(swarm, swarm.nodes, 60)
    step_count = sum(node.step_count for node in swarm.nodes) / count
    assert step_count >= 57
    assert read_progress(swarm) == pytest.approx(step_count, rel=0.01)
    assert swarm.nodes[-1].engine.steps.get_step_scale(swarm.nodes[-1].step_count, 1.0) == pytest.approx(1)
    # No block is sent as a whole branch, and a change of owner starts no chain.
    assert swarm.sum_counters()["branches_received"] == 0
    assert len(swarm.nodes[0].state.progress[0].merged.header.totals) == 1
    assert swarm.sum_counters()["exposed_uploads"] == 0 or count == 2


def test_a_heal_averages_both_sides_by_their_step_weight():
    swarm = start_swarm(8, min_cohort_count=1)
    train(swarm, swarm.nodes, 3)
    start = read_progress(swarm)
    for node in swarm.nodes[6:]:
        node.side = 1
    swarm.run_rounds(30)
    for node in swarm.nodes:
        node.submit_step(5.0 if node.side else 1.0)
    swarm.run_rounds(5)
    for node in swarm.nodes:
        node.side = 0
    swarm.run_rounds(20)
    assert read_progress(swarm) - start == pytest.approx((6 * 1 + 2 * 5) / 8)
    assert all(len(node.state.progress[0].branches) == 1 for node in swarm.nodes)


def test_lone_trainers_move_the_model_as_far_as_the_same_ones_together():
    swarm = start_swarm(5)
    train(swarm, swarm.nodes, 1)
    start = read_progress(swarm)
    for node in swarm.nodes:
        train(swarm, [node], 1)
        swarm.run_rounds(50)
    assert read_progress(swarm) - start == pytest.approx(1)


@pytest.mark.parametrize("starts_alone", [False, True])
def test_a_heavy_join_does_not_move_a_trained_model(starts_alone):
    swarm = start_swarm(4)
    train(swarm, swarm.nodes, 5)
    read_progress(swarm)
    expected = swarm.nodes[0].engine.get_estimate()
    swarm.add_node(1e6, is_alone=starts_alone)
    swarm.run_rounds(20)
    read_progress(swarm)
    assert swarm.nodes[0].state.get_weight_units(0) == sum(node.state.weight_units for node in swarm.nodes)
    assert np.array_equal(swarm.nodes[-1].engine.get_estimate(), expected)


@pytest.mark.parametrize(("trained_rounds", "is_dropped"), [(10, False), (50, True)])
def test_a_step_is_dropped_only_after_much_later_training(trained_rounds, is_dropped):
    swarm = start_swarm(4)
    train(swarm, swarm.nodes, 2)
    read_progress(swarm)
    absent = swarm.nodes[-1]
    absent.submit_step(100.0)
    absent.stop()
    train(swarm, swarm.nodes[:-1], trained_rounds)
    swarm.run_rounds(60)
    start = read_progress(swarm)
    absent.start()
    assert read_progress(swarm) - start == pytest.approx(0 if is_dropped else 25)
    assert absent.engine.steps.get_step_scale(absent.step_count, 1.0) == pytest.approx(0 if is_dropped else 1)
    train(swarm, [absent], 2)
    read_progress(swarm)
    assert len(absent.state.progress[0].manifest.data) == 4 * 24, "a dropped step has left a gap in the manifest"


def test_steps_of_a_large_swarm_wait_for_a_full_batch():
    swarm = start_swarm(32)
    train(swarm, swarm.nodes, 2)
    start = read_progress(swarm)
    train(swarm, swarm.nodes[:7], 10)
    assert read_progress(swarm) == start
    train(swarm, swarm.nodes[7:8], 1)
    assert read_progress(swarm) - start == pytest.approx(8 / 16)
    assert swarm.sum_counters()["exposed_uploads"] == 0


def test_a_burst_of_steps_counts_whole():
    swarm = start_swarm(3)
    for _ in range(9):
        swarm.nodes[1].submit_step(1.0)
    assert read_progress(swarm) == pytest.approx(9)


def test_trainers_without_a_budget_fill_the_batch_of_those_with_one():
    swarm = Swarm()
    swarm.budgeted_addresses = {"peer4:1", "peer7:1"}
    for _ in range(10):
        swarm.add_node()
    swarm.run_rounds(12)
    train(swarm, swarm.nodes, 6)
    assert read_progress(swarm) == pytest.approx(6, rel=0.01)
    assert swarm.sum_counters()["exposed_uploads"] == 0
