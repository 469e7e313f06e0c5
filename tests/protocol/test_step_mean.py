"""One step of each training peer moves the estimate by their weighted mean, in any number of batches."""

import pytest

from tests.protocol.faults import get_value
from tests.protocol.scenarios import MANY_NAMES
from tests.protocol.support import assert_converges_to, create_swarm, restart_peer, submit_update, wait_until

for_each_batch_size = pytest.mark.parametrize("min_aggregation_count", [3, 8])


def submit_steps(swarm, step_weights):
    """Save a step of 1 on each peer of `step_weights`, and return the factors that their receipts expect."""
    receipts = [submit_update(swarm, name, 1.0, step_weight=weight) for name, weight in step_weights.items()]
    return [each.scale / len(swarm.devices) for each in receipts]


def measure_factors(swarm, step_weights):
    """Publish one step of each peer, and return the factors in the receipts, by whose sum the estimate must move."""
    observer = next(iter(step_weights))
    initial_value = get_value(swarm, observer)
    submit_steps(swarm, step_weights)
    devices = [swarm.devices[name] for name in step_weights]
    wait_until(
        swarm, lambda: all(each.get_status().mixed_update_index == each.state.receipts.count for each in devices), 3
    )
    factors = [each.get_receipt(each.history.last_update.update_id).scale / len(swarm.devices) for each in devices]
    assert get_value(swarm, observer) - initial_value == pytest.approx(sum(factors), rel=1e-3)
    return factors


@for_each_batch_size
def test_idle_peers_divide_neither_the_first_step_nor_one_after_a_pause(min_aggregation_count):
    swarm = create_swarm(MANY_NAMES, min_aggregation_count=min_aggregation_count, staleness_limit_rounds=12)
    for pause_rounds in (0, 8, 16, 16):
        swarm.run_rounds(pause_rounds)
        assert submit_steps(swarm, {"a": 1.0}) == pytest.approx([1])
    assert_converges_to(swarm, 5.0)


@for_each_batch_size
def test_step_weights_count_across_batches(min_aggregation_count):
    swarm = create_swarm(MANY_NAMES, min_aggregation_count=min_aggregation_count)
    weights = dict.fromkeys(MANY_NAMES, 1.0) | {"a": 1000.0}
    for _ in range(2):
        assert measure_factors(swarm, weights) == pytest.approx([weight / 1011 for weight in weights.values()])
        swarm.run_rounds(8)


def test_peers_that_start_or_resume_together_move_the_estimate_by_their_mean_in_every_round():
    swarm = create_swarm(MANY_NAMES, min_aggregation_count=3, staleness_limit_rounds=12)
    for _ in range(2):
        for _ in range(8):
            assert measure_factors(swarm, dict.fromkeys(MANY_NAMES, 1.0)) == pytest.approx([1 / 12] * 12)
        swarm.run_rounds(20)


def test_a_step_behind_a_partition_is_not_magnified():
    swarm = create_swarm(MANY_NAMES)
    submit_steps(swarm, {"a": 1.0})
    swarm.run_rounds(8)
    swarm.network.set_partition("abcdef")
    swarm.run_rounds(4)
    assert measure_factors(swarm, {"a": 1.0}) == pytest.approx([1])
    swarm.network.heal()
    assert_converges_to(swarm, 3.0)


@pytest.mark.parametrize("delay_rounds", [0, 5])
def test_grown_step_weights_count_after_all_peers_have_restarted(delay_rounds):
    swarm, weights = create_swarm("abcdef"), dict.fromkeys("abcdef", 100.0)
    for _ in range(2):
        submit_steps(swarm, weights)
        swarm.run_rounds(3)
    for name in swarm.devices:
        restart_peer(swarm, name)
    swarm.run_rounds(delay_rounds)
    assert submit_steps(swarm, weights) == pytest.approx([1 / 6] * 6)
    assert_converges_to(swarm, 4.0)


@pytest.mark.parametrize("start_phase", [0.1, 0.6])
def test_last_steps_before_suspends_move_the_estimate_by_their_mean(start_phase):
    swarm, names = create_swarm("abcdefgh"), "cdefgh"
    submit_steps(swarm, dict.fromkeys(names, 1.0))
    swarm.run_rounds(3 + start_phase)
    for name in names:
        assert submit_steps(swarm, {name: 1.0}) == pytest.approx([1 / 6])
        swarm.devices[name].hand_over(3 * swarm.period_s, is_permanent=False)
        swarm.run_rounds(0.15)
    assert_converges_to(swarm, 3.0, "ab")


@pytest.mark.parametrize("has_last_step", [False, True])
@pytest.mark.parametrize(("min_cohort_count", "expected_factor"), [(2, 1 / 2), (32, 1 / 4)])
def test_peers_that_have_suspended_divide_the_next_step_only_below_the_cohort(
    has_last_step, min_cohort_count, expected_factor
):
    swarm = create_swarm("abcd", min_cohort_count=min_cohort_count)
    swarm.run_rounds(0.2)
    submit_steps(swarm, dict.fromkeys("abcd", 1.0))
    swarm.run_rounds(0 if has_last_step else 3)
    for name in "cd":
        swarm.devices[name].hand_over(3 * swarm.period_s, is_permanent=False)
    wait_until(swarm, lambda: len(swarm.list_running()) == 2, 3)
    swarm.run_rounds(0.1)
    assert measure_factors(swarm, dict.fromkeys("ab", 1.0)) == pytest.approx([expected_factor] * 2)


def test_the_suspends_of_idle_peers_do_not_scale_a_step():
    swarm = create_swarm(MANY_NAMES)
    submit_steps(swarm, {"a": 1.0})
    swarm.run_rounds(8)
    for name in MANY_NAMES[6:]:
        swarm.devices[name].hand_over(6 * swarm.period_s, is_permanent=False)
    for _ in range(32):
        assert submit_steps(swarm, {"a": 1.0}) == pytest.approx([1])
        swarm.run_rounds(0.5)
    assert_converges_to(swarm, 34.0)


def test_step_weights_that_grow_together_without_an_announcement_give_the_mean():
    swarm = create_swarm("abcdef")
    for step_weight in (100.0, 1e4):
        assert measure_factors(swarm, dict.fromkeys("abcdef", step_weight)) == pytest.approx([1 / 6] * 6)
