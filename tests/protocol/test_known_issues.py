"""Known issues of the README that no other module shows. Each id names an entry in journal/bugs."""

import numpy as np
import pytest

from pushsum.base.phases import Throttle
from pushsum.settings import SwarmSettings
from pushsum.testing.simulator import convergence
from pushsum.testing.simulator.step_latency import measure_step_latency
from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages.metrics import MetricSumsRequest
from tests.metrics.support import (
    create_fleet,
    read_windows,
    record_metric,
    run_until_round,
    stop_peers,
)
from tests.protocol.faults import expect_failure, get_value
from tests.protocol.support import FixedWorkload, add_peer, create_swarm, fill_tensor, restart_peer, wait_until
from tests.protocol.test_announcements import announce_steps
from tests.protocol.test_late_steps import (
    LATE_NAMES,
    PRESENT_INDEX,
    read_second_stripe,
    stop_with_late_steps,
    train_rounds,
)
from tests.protocol.test_seeds import add_phone, create_seeded_swarm
from tests.protocol.test_slow_links import add_equal_peer, create_empty_swarm
from tests.simulation.sum_search import record_sums

HOLD_SETTINGS = {"small_batch_policy": "hold", "min_aggregation_count": 3}


def list_cases(passing_value, failing_value, reason):
    """Return the values of a parameter: a control without the trigger, and the case that shows the bug."""
    return [passing_value, pytest.param(failing_value, marks=expect_failure(reason))]


def create_swarm_of_ones(names, **options):
    return create_swarm(names, workload=FixedWorkload({"w": np.ones(8)}), **options)


def submit_update(swarm, name, value, **options):
    swarm.submit_update(name, fill_tensor(swarm.schema.split(np.zeros(swarm.schema.size)), value), **options)


def get_mixed_index(swarm, name):
    return swarm.devices[name].get_status().mixed_update_index


@expect_failure("W367: both copies of the memory give their next update the same label")
def test_the_manifests_show_which_update_of_a_twice_resumed_process_counts():
    """The simulator replays exactly, so the two runs have the same memory until their updates."""
    manifests = []
    for value in (3.0, 6.0):
        swarm = create_swarm_of_ones("abc", stripe_count=1)
        submit_update(swarm, "c", value)
        wait_until(swarm, lambda swarm=swarm: get_mixed_index(swarm, "c"))
        manifests.append(swarm.devices["c"].state.replica.accounts[0].total.manifest)
    assert manifests[0] != manifests[1]


@pytest.mark.parametrize("are_seeds_down", list_cases(False, True, "W911: no peer states that it has trained"))
def test_new_phones_that_reach_only_each_other_dilute_no_update_of_a_sleeping_swarm(are_seeds_down):
    swarm, old_names = create_seeded_swarm(["home"] * 2, min_cohort_count=1), ["phone0", "phone1"]
    for _ in range(5):
        for name in old_names:
            submit_update(swarm, name, 1.0, as_step=True)
        swarm.run_rounds(8)
    submit_update(swarm, "phone0", 4.0)
    swarm.run_rounds(8)
    stopped = [swarm.devices[name] for name in old_names] + list(swarm.seeds.values()) * are_seeds_down
    for device in stopped:
        device.stop()
    add_phone(swarm, "x", nat_kind="none")
    add_phone(swarm, "y", seeds=["x", *swarm.seeds], nat_kind="none")
    swarm.run_rounds(20)
    for device in stopped:
        device.start()
    swarm.run_rounds(60)
    assert [get_value(swarm, name) for name in ("phone0", "y")] == pytest.approx([8, 8], rel=1e-3)


@pytest.mark.parametrize("metric_id", list_cases("first", None, "W12: a retry equals a second value"))
def test_a_retried_metric_counts_once(metric_id):
    swarm = create_fleet("ab")
    for _ in range(2):
        swarm.devices["a"].call(lambda core, now: core.record_metric("loss", 1, 100, metric_id))
    run_until_round(swarm, 18.1)
    assert read_windows(swarm, "a")[6].metrics["loss"].example_count == 100


@pytest.mark.parametrize("is_killed", list_cases(False, True, "P1160: an exposed value has one holder"))
def test_a_stopped_peers_value_that_no_neighbor_could_hide_survives_its_holder(is_killed):
    swarm = create_fleet("abcdefghij")
    run_until_round(swarm, 7)
    record_metric(swarm, "j", "loss", 7, 100)
    holder_names = []

    def record_holder(sender, receiver, message):
        holder_names.extend([receiver] * isinstance(find_body(message), MetricSumsRequest))
        return message

    swarm.network.intercept = record_holder
    stop_peers(swarm, "j", "close")
    if is_killed:
        swarm.devices[holder_names[0]].stop()
    names = [each.name for each in swarm.list_running()][:3]
    for name in names:
        record_metric(swarm, name, "loss", 1, 1)
    run_until_round(swarm, 24.1)
    assert read_windows(swarm, names[0])[12].metrics["loss"].example_count == 103


@expect_failure("W343: an idle peer saves its clock only four times in K rounds")
def test_an_idle_peer_has_the_age_of_its_estimate_after_a_crash():
    swarm, added_ages = create_swarm("abc"), []
    for round_count in (24, 28):
        swarm.run_rounds(round_count)
        previous_age = swarm.devices["a"].get_status().rounds_since_mix
        swarm.devices["a"].stop()
        swarm.devices["a"].start()
        added_ages.append(swarm.devices["a"].get_status().rounds_since_mix - previous_age)
    assert max(added_ages) <= 1


@pytest.mark.parametrize("weight", list_cases(100.0, 1.0, "H481: a light round wastes its reserve"))
def test_a_step_and_a_later_one_from_its_base_move_the_model_by_their_mean(weight):
    swarm = create_swarm_of_ones("abc", min_cohort_count=1)
    announce_steps(swarm, "ab", 100.0)
    swarm.run_rounds(2)
    for name, step_weight in (("a", 100.0), ("b", weight)):
        submit_update(swarm, name, 1.0, as_step=True, step_weight=step_weight)
        announce_steps(swarm, [name], 0.0)
        swarm.run_rounds(3)
    assert get_value(swarm, "c") == pytest.approx(2, rel=0.01)


@pytest.mark.parametrize("names", list_cases([], LATE_NAMES[:1], "H480: a block has one divisor"))
def test_a_late_step_shortens_no_step_of_the_present_trainers(monkeypatch, names):
    swarm, _ = stop_with_late_steps(monkeypatch, **HOLD_SETTINGS)
    previous_value = read_second_stripe(swarm)[PRESENT_INDEX]
    for name in names:
        swarm.devices[name].start()
    train_rounds(swarm, 12)
    swarm.run_rounds(2)
    assert read_second_stripe(swarm)[PRESENT_INDEX] - previous_value > 11.9


@pytest.mark.parametrize("are_stopped", list_cases(False, True, "H19: only running authors fill a batch"))
def test_authors_that_take_turns_fill_a_batch(are_stopped):
    swarm = create_swarm("abcde", **HOLD_SETTINGS)
    for name in "bc":
        submit_update(swarm, name, 1.0, as_step=True)
    swarm.run_rounds(5)
    for name in "bc" * are_stopped:
        swarm.devices[name].stop()
    for name in "de":
        submit_update(swarm, name, 1.0, as_step=True)
    swarm.run_rounds(15)
    assert get_mixed_index(swarm, "e") == 1


@pytest.mark.parametrize("delay_rounds", list_cases(0, 5, "H544: no other step hides it"))
def test_the_last_step_of_a_night_is_published(delay_rounds):
    swarm = create_swarm("abcde", **HOLD_SETTINGS)
    for name in "abcd":
        submit_update(swarm, name, 1.0, as_step=True)
    swarm.run_rounds(delay_rounds)
    submit_update(swarm, "e", 1.0, as_step=True)
    swarm.run_rounds(60)
    assert get_mixed_index(swarm, "e") == 1


@pytest.mark.parametrize("step_rounds", list_cases(1, 10, "H65: every batch needs the slow trainer"))
def test_too_few_fast_trainers_publish_a_step_in_each_round(step_rounds):
    swarm = create_swarm("abc", **HOLD_SETTINGS)
    for round_index in range(20):
        for name in "ab" + "c" * (round_index % step_rounds == 0):
            if not swarm.devices[name].state.pending_steps:
                submit_update(swarm, name, 1.0, as_step=True)
        swarm.run_rounds(1)
    assert get_mixed_index(swarm, "a") >= 15


@pytest.mark.parametrize("are_seeds_down", list_cases(False, True, "K21: only a public host introduces it"))
def test_a_phone_that_restarts_at_once_finds_its_running_neighbors(are_seeds_down):
    swarm = create_seeded_swarm(["home"] * 3)
    for seed in list(swarm.seeds.values()) * are_seeds_down:
        seed.stop()
    restart_peer(swarm, "phone0")
    swarm.run_rounds(20)
    assert swarm.devices["phone0"].get_status().is_current


@expect_failure("H7: a download that has begun before the handover finishes on the reserve")
def test_a_running_download_takes_nothing_from_the_reserve_of_a_budget():
    swarm = create_empty_swarm(settings=SwarmSettings(small_batch_policy="hold"))
    for name in "abc":
        add_equal_peer(swarm, name, ["a"])
    swarm.add_host("spent", ["a", "b", "c"])
    device = swarm.add_peer("spent", model=swarm.workload.get_model(0), weight=1.0, has_budget=True)
    swarm.run_rounds(10)
    # Its update lacks a full batch, so its handover does not end.
    swarm.submit_update("spent")
    swarm.add_host("newcomer", ["spent"])
    for name in "abc":
        swarm.network.set_pair_blocked("newcomer", name)
    counters = device.config.host.counters
    sent_bytes = counters["block_bytes"]
    swarm.add_peer("newcomer", adopt=True)
    wait_until(swarm, lambda: counters["block_bytes"] > sent_bytes)
    device.set_throttle(Throttle.HAND_OVER)
    sent_bytes = counters["block_bytes"]
    swarm.run_rounds(6)
    assert counters["block_bytes"] - sent_bytes < 1e6


@pytest.mark.parametrize("mixing", list_cases("auto", "pairs", "H1, H346, H791: all mass crosses one slow link"))
def test_updates_are_published_in_60_rounds_behind_one_slow_relay(mixing):
    swarm = create_empty_swarm(settings=SwarmSettings(mixing=mixing), full_parameter_count=1_000_000)
    add_equal_peer(swarm, "relay", [], link_slowdown=10)
    for name in "abcdef":
        add_equal_peer(swarm, name, ["relay"], nat_kind="symmetric")
    swarm.run_rounds(10)
    for name in swarm.devices:
        swarm.submit_update(name)
    swarm.run_rounds(60)
    assert {get_mixed_index(swarm, name) for name in swarm.devices} == {1}


@expect_failure("K26: an owner gets every offer, and sends every plan")
def test_no_peer_sends_over_twice_the_median_with_a_small_model():
    swarm = convergence.create_swarm(convergence.ConvergenceConfig(50, 256, full_parameter_count=256, warmup_rounds=4))
    assert measure_step_latency(swarm, "steady", 3, 3)["busiest_over_median_bytes"] <= 2


@pytest.mark.parametrize("author_count", list_cases(9, 8, "P821: an author can subtract its own update"))
def test_no_author_sees_a_sum_of_seven_others(author_count):
    swarm = create_swarm("abcdefghi", stripe_count=1, small_batch_policy="hold")
    swarm.run_rounds(4)
    with record_sums() as recording:
        for name in list(swarm.devices)[:author_count]:
            submit_update(swarm, name, 1.0)
        swarm.run_rounds(5)
    assert recording.find_leaks(8) == []


@expect_failure("P4: an author cannot tell that the others in its batch collude")
def test_colluding_authors_cannot_compute_another_update():
    swarm, rng = create_swarm_of_ones("abcdefghi", small_batch_policy="hold"), np.random.default_rng(0)
    private_update, *known_updates = updates = rng.normal(size=(9, 8))
    for name, update in zip(swarm.devices, updates, strict=True):
        swarm.submit_update(name, {"w": update})
    swarm.run_rounds(5)
    computed = 9 * (swarm.devices["b"].get_estimate().tensors["w"] - 1) - sum(known_updates)
    assert computed != pytest.approx(private_update, abs=0.05)


@pytest.mark.parametrize("step_count", list_cases(0, 1, "L306: only the initial and the present model are compared"))
def test_a_step_before_the_first_contact_counts_if_its_base_is_a_recent_model(step_count):
    swarm = create_swarm_of_ones("abc", min_cohort_count=1)
    for _ in range(1 + step_count):
        submit_update(swarm, "a", 1.0, as_step=True)
        swarm.run_rounds(3)
    add_peer(swarm, "late", 2.0, seeds=["a"], is_dial_only=True)
    receipt = swarm.submit_update("late", {"w": np.ones(8)}, as_step=True)
    swarm.run_rounds(10)
    assert swarm.devices["late"].get_receipt(receipt.update_id).scale > 0
