"""Trainers that return after over K rounds, in the simulator."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from pushsum import Trainer
from pushsum.ledger.rebase_state import TrainingDistance
from pushsum.mixing.pairwise import PairwiseMixer
from pushsum.node.stale_holding import StaleHolding
from pushsum.testing.simulator.network import format_address
from tests.protocol.support import add_peer, wait_until
from tests.training.night_search import MODEL_SIZE, PHONE_WEIGHT, Fleet, NightSearch
from tests.training.simulated_peer import SimulatedPeer


@pytest.fixture(params=["groups", "pairs"])
def mixing(request):
    return request.param


@pytest.fixture
def create_fleet(monkeypatch, mixing):
    return partial(Fleet, monkeypatch, mixing)


def train_without(fleet, *absent_names, step_size=1.0):
    """Stop `absent_names`, take 10 steps on the last phone, and return the estimate once the absent ones are stale."""
    fleet.stop_phones(*absent_names)
    fleet.swarm.run_rounds(3)
    fleet.phones[fleet.names[-1]].take_steps(10, step_size)
    fleet.wait_until_stale()
    return fleet.get_estimate()


def start_phones(fleet, names):
    for name in names:
        fleet.start_phone(name)
        fleet.swarm.run_rounds(2)
    fleet.swarm.run_rounds(30)


def save_and_stop(fleet, name, delta):
    phone = fleet.phones[name]
    phone.model["w"] += delta
    phone.trainer.interrupt()
    assert phone.trainer.synchronize()
    fleet.stop_phones(name)


@pytest.mark.parametrize("has_outage", [False, True])
@pytest.mark.parametrize("order", [1, -1])
def test_the_average_ends_at_the_newest_model_in_any_order_of_return(create_fleet, order, has_outage):
    fleet = create_fleet()
    newest = train_without(fleet, "phone0")
    fleet.stop_phones()
    if has_outage:
        fleet.swarm.devices["seed"].stop()
    fleet.wait_until_stale()
    if has_outage:
        fleet.swarm.devices["seed"].start()
    start_phones(fleet, fleet.names[::order])
    assert fleet.compute_average() == pytest.approx(newest, rel=0.01)


def test_no_phone_rebases_on_an_estimate_that_old_mass_has_pulled_back(create_fleet):
    fleet = create_fleet()
    fleet.start_phone("phone0", rebase=False)
    train_without(fleet, "phone0")
    train_without(fleet, "phone1", step_size=0.2)
    fleet.stop_phones()
    fleet.wait_until_stale()
    average = fleet.compute_average()
    start_phones(fleet, fleet.names)
    assert (fleet.compute_average() >= 0.99 * average).all()


def test_light_stale_seeds_do_not_cancel_the_lead(create_fleet):
    fleet = create_fleet()
    seeds = fleet.swarm.devices["seed"], add_peer(fleet.swarm, "seed1", 0.0, weight=1)
    fleet.swarm.run_rounds(5)
    for device in seeds:
        device.stop()
    fleet.stop_phones("phone0", "phone1")
    fleet.swarm.run_rounds(8)
    fleet.start_phone("phone3").take_steps(10)
    fleet.swarm.run_rounds(8)
    newest = fleet.get_estimate("phone3")
    fleet.stop_phones()
    for device in seeds:
        device.start()
    fleet.wait_until_stale()
    start_phones(fleet, fleet.names[2:])
    start_phones(fleet, fleet.names[:2])
    assert fleet.compute_average() == pytest.approx(newest, rel=0.01)


def test_updates_that_were_unpublished_during_the_absence_count_once(create_fleet):
    fleet = create_fleet(phone_count=3)
    for name, delta in zip(fleet.names, (1.0, 0.5, -1.0), strict=True):
        save_and_stop(fleet, name, delta)
    fleet.wait_until_stale()
    start_phones(fleet, fleet.names)
    assert fleet.compute_average() == pytest.approx(fleet.compute_step_average(), rel=0.01)


@pytest.mark.parametrize("pause_rounds", [4, 25])
def test_a_phone_rebases_on_steps_whose_runs_ended_before_their_publish(create_fleet, pause_rounds):
    fleet = create_fleet(phone_count=3)
    fleet.stop_phones()
    for name in ("phone1", "phone2", "phone1"):
        fleet.swarm.run_rounds(pause_rounds)
        fleet.start_phone(name)
        fleet.swarm.run_rounds(4)
        save_and_stop(fleet, name, 1.0)
    start_phones(fleet, fleet.names[1:])
    newest = fleet.get_estimate()
    start_phones(fleet, ["phone0"])
    assert fleet.get_estimate() == pytest.approx(newest, rel=0.01)


def test_a_rebase_keeps_the_own_unmixed_update_and_adds_later_ones(create_fleet):
    fleet, (own_delta, later_delta) = create_fleet(seed_weight=PHONE_WEIGHT), np.eye(MODEL_SIZE)[:2]
    save_and_stop(fleet, "phone0", own_delta)
    newest = train_without(fleet, "phone1", step_size=later_delta)
    start_phones(fleet, fleet.names[:2])
    assert fleet.compute_average()[0] >= 0.99 * fleet.compute_step_average()[0]
    assert 0.95 * newest[1] <= fleet.compute_average()[1] <= 1.01 * newest[1]


def test_a_rebase_keeps_an_update_that_an_earlier_release_merged_into_the_estimate():
    estimate = np.array([30.0, 0.0])
    holding = StaleHolding(1, TrainingDistance(), estimate, estimate, np.zeros(2), has_uncounted_updates=True)
    assert holding.compute_delta(np.array([0.0, 50.0]), TrainingDistance(100, 100)).tolist() == [0, 50]


@pytest.mark.parametrize("round_count", [1, 2, 4, 9])
def test_a_rebase_keeps_an_unmixed_update_that_the_trailing_estimate_has_partly_followed(round_count):
    mean = np.array([1.0, 0.0])
    base = (1 - 0.8**round_count) * mean
    holding = StaleHolding(1, TrainingDistance(1, 1), mean, base, np.zeros(2), False, is_base_trailing=True)
    assert holding.compute_delta(np.array([0.0, 50.0]), TrainingDistance(100, 100)).tolist() == [0, 50]


def test_many_returning_phones_never_move_an_estimate_beyond_the_newest_model(create_fleet):
    fleet, values = create_fleet(phone_count=8, seed_weight=PHONE_WEIGHT), []
    newest = train_without(fleet, *fleet.names[:7])
    holding = fleet.swarm.devices["seed"].state.holding
    for name in fleet.names[:7]:
        fleet.start_phone(name)
        fleet.swarm.run_rounds(2, lambda: values.append(holding.estimate[0]))
    assert values == pytest.approx([newest[0]] * len(values), rel=0.01)
    assert fleet.compute_average() == pytest.approx(newest, rel=0.01)


def test_max_update_norm_does_not_limit_a_rebase(create_fleet):
    fleet = create_fleet(max_update_norm=10)
    newest = train_without(fleet, "phone0")
    start_phones(fleet, ["phone0"])
    assert fleet.get_estimate() == pytest.approx(newest, rel=0.01)


def test_a_phone_that_suspends_as_it_returns_rebases_first(create_fleet):
    fleet = create_fleet()
    newest, device = train_without(fleet, "phone0"), fleet.swarm.devices["phone0"]
    device.start()
    device.hand_over(100, is_permanent=False)
    wait_until(fleet.swarm, lambda: device.node is None)
    fleet.swarm.run_rounds(30)
    assert fleet.get_estimate() == pytest.approx(newest, rel=0.01)


@pytest.mark.parametrize("operation_count", range(1, 60, 6))
def test_a_crash_during_the_return_leaves_one_rebase_which_a_late_trainer_reports(create_fleet, operation_count):
    fleet, updates = create_fleet(phone_count=2), []
    newest, device = train_without(fleet, "phone0"), fleet.swarm.devices["phone0"]
    device.start()
    device.arm_crash("power_loss", operation_count)
    wait_until(fleet.swarm, lambda: device.node is None, 60)
    device.start()
    fleet.swarm.run_rounds(40)
    assert fleet.get_estimate() == pytest.approx(newest, rel=0.01)
    for _ in range(2):
        model = {"w": np.zeros(MODEL_SIZE)}
        Trainer(SimulatedPeer(fleet.swarm, "phone0"), model, on_update=lambda *update: updates.append(update))
    [(delta, receipt)] = updates
    expected = fleet.compute_step_average() + PHONE_WEIGHT * receipt.scale * delta["w"] / (2 * PHONE_WEIGHT + 1)
    assert fleet.compute_average() == pytest.approx(expected)


def test_a_publish_that_waited_for_the_absent_phone_counts_once(monkeypatch):
    fleet = Fleet(monkeypatch, "groups", seed=1)
    trainer_phone = fleet.phones["phone3"]
    trainer_phone.take_steps(3)
    fleet.swarm.run_rounds(0.6)
    fleet.swarm.network.set_partition({"phone0"})
    trainer_phone.take_steps(1, duration_rounds=0)
    newest = train_without(fleet, "phone0")
    assert fleet.swarm.devices["seed"].get_status().unacknowledged_share_count
    fleet.swarm.network.heal()
    start_phones(fleet, ["phone0"])
    assert fleet.get_estimate() == pytest.approx(newest, rel=0.003)


def test_a_running_phone_rebases_after_a_long_partition(create_fleet):
    fleet = create_fleet()
    fleet.swarm.network.set_partition({"phone0"})
    newest = train_without(fleet, "phone1")
    fleet.swarm.network.heal()
    fleet.swarm.run_rounds(40)
    assert fleet.get_estimate("phone0") == pytest.approx(newest, rel=0.01)
    # A checkpoint in the rebase would count steps that no update has.
    assert fleet.swarm.devices["phone0"].state.checkpoint is None


@pytest.mark.parametrize("is_detected_late", [False, True])
def test_a_restored_backup_leaves_no_rebase_in_the_average(create_fleet, is_detected_late):
    fleet = create_fleet(phone_count=2, seed_weight=PHONE_WEIGHT)
    swarm = fleet.swarm
    backup = swarm.take_backup("phone0")
    fleet.phones["phone1"].take_steps(10)
    swarm.run_rounds(30)
    newest = fleet.get_estimate()
    fleet.stop_phones("phone0")
    fleet.wait_until_stale()
    add_peer(swarm, "newcomer", 0.0, adopt=True)
    swarm.run_rounds(10)
    if is_detected_late:
        swarm.network.set_partition({"phone0", "newcomer"})
    swarm.hosts["phone0"] = replace(swarm.hosts["phone0"], seeds=(format_address("newcomer"),))
    device = swarm.restore_backup(backup, "phone0")
    start_phones(fleet, ["phone0"])
    assert device.get_status().update_count == is_detected_late
    swarm.network.heal()
    swarm.run_rounds(60)
    assert device.get_status().rollback_count == 1
    assert fleet.get_estimate() == pytest.approx(newest, rel=0.01)


@pytest.mark.parametrize("later_step_count", [0, 6])
def test_no_phone_rebases_on_the_average_of_two_sides_that_trained_apart(create_fleet, later_step_count):
    fleet, (first_delta, second_delta) = create_fleet(), np.eye(MODEL_SIZE)[:2]
    fleet.swarm.network.set_partition({"phone0", "phone1"})
    fleet.swarm.run_rounds(6)
    fleet.phones["phone0"].take_steps(5, first_delta)
    fleet.phones["phone3"].take_steps(10, second_delta)
    train_without(fleet, "phone2", step_size=0.3 * second_delta)
    fleet.phones["phone3"].take_steps(1, 0.3 * second_delta)
    fleet.phones["phone3"].take_steps(1, 0.3 * second_delta)
    fleet.swarm.run_rounds(10)
    fleet.swarm.network.heal()
    fleet.phones["phone0"].take_steps(later_step_count, 3 * first_delta)
    fleet.swarm.run_rounds(30)
    start_phones(fleet, ["phone2"])
    assert fleet.compute_average()[1] >= 0.99 * fleet.compute_step_average()[1]


@pytest.mark.parametrize("seed", range(8))
def test_rebases_over_several_nights_erase_and_repeat_nothing(monkeypatch, mixing, seed):
    NightSearch(monkeypatch, mixing, seed).run_nights()


@pytest.mark.xfail(reason="W14", strict=True)
def test_a_rebase_copies_no_update_that_was_meant_for_absent_weight(monkeypatch):
    fleet, (late_delta, later_delta) = Fleet(monkeypatch, "groups"), np.eye(MODEL_SIZE)[:2]
    save_and_stop(fleet, "phone0", late_delta)
    train_without(fleet, "phone1", step_size=later_delta)
    start_phones(fleet, ["phone0"])
    start_phones(fleet, ["phone1"])
    assert fleet.compute_average()[0] == pytest.approx(fleet.compute_step_average()[0], rel=0.01)


def publish_step(fleet, name, delta):
    """Return after the first exchange with the step, so that it counts as published but has not spread."""
    phone, state = fleet.phones[name], fleet.swarm.devices[name].state
    phone.model["w"] += delta
    phone.trainer.interrupt()
    assert phone.trainer.synchronize()
    while not state.training.distance.published:
        fleet.swarm.run_rounds(0.01)


def rebase_twice(fleet, name, later_delta):
    """Let `name` rebase, stop before it mixes, and rebase again on further training."""
    device = fleet.swarm.devices[name]
    for _ in range(2):
        fleet.phones[fleet.names[-1]].take_steps(10, later_delta)
        fleet.wait_until_stale()
        update_count = device.state.receipts.count
        device.start()
        while device.state.receipts.count == update_count:
            fleet.swarm.run_rounds(0.002)
        fleet.swarm.network.set_partition({name})
        fleet.swarm.run_rounds(1)
        device.stop()
        fleet.swarm.network.heal()
    start_phones(fleet, [name])


def test_a_second_rebase_keeps_an_unspread_update(monkeypatch):
    fleet, (own_delta, later_delta) = Fleet(monkeypatch, "pairs"), np.eye(MODEL_SIZE)[:2]
    publish_step(fleet, "phone0", own_delta)
    fleet.stop_phones("phone0")
    rebase_twice(fleet, "phone0", later_delta)
    assert fleet.compute_average()[0] >= 0.99 * fleet.compute_step_average()[0] > 0


def test_a_second_rebase_omits_the_dilution_that_the_first_omitted(create_fleet):
    fleet, (first_delta, later_delta) = create_fleet(phone_count=3), np.eye(MODEL_SIZE)[:2]
    fleet.stop_phones("phone1")
    fleet.swarm.run_rounds(3)
    fleet.phones["phone2"].take_steps(3, first_delta)
    fleet.swarm.run_rounds(10)
    fleet.stop_phones("phone0")
    start_phones(fleet, ["phone1"])
    rebase_twice(fleet, "phone0", later_delta)
    assert fleet.compute_average()[0] >= 0.99 * fleet.compute_step_average()[0]


def test_a_rebase_keeps_an_update_that_a_connected_phone_could_not_exchange(monkeypatch):
    fleet, (own_delta, later_delta) = Fleet(monkeypatch, "pairs"), np.eye(MODEL_SIZE)[:2]
    publish_step(fleet, "phone0", own_delta)
    with monkeypatch.context() as patch:
        patch.setattr(PairwiseMixer, "_can_answer", lambda *_: False)
        fleet.swarm.run_rounds(12)
        fleet.stop_phones("phone0")
    fleet.start_phone("phone3").take_steps(10, later_delta)
    fleet.wait_until_stale()
    start_phones(fleet, ["phone0"])
    assert fleet.compute_average()[0] >= 0.99 * fleet.compute_step_average()[0] > 0


@pytest.mark.xfail(reason="W90", strict=True, raises=AssertionError)
def test_training_to_one_optimum_on_both_sides_of_a_partition_does_not_overshoot(monkeypatch):
    fleet = Fleet(monkeypatch, "groups", phone_count=6)
    fleet.phones["phone0"].take_steps(4, 0.0)
    fleet.swarm.network.set_partition(set(fleet.names[2:]))
    for name in ("phone0", "phone2") * 8:
        fleet.phones[name].take_steps(1, 0.65 * (10 - fleet.phones[name].model["w"]))
    fleet.swarm.network.heal()
    fleet.swarm.run_rounds(40)
    assert fleet.get_estimate()[0] == pytest.approx(10, rel=0.03)
