"""Training during an outage of the seeds, which hold the weight of suspended phones and have no trainer."""

import numpy as np
import pytest

from pushsum.mixing.rebase_updates import MAX_UNACKNOWLEDGED_REBASE_COUNT
from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.support import add_peer
from tests.training.night_search import PHONE_WEIGHT, Fleet
from tests.training.outage_search import OutageSearch
from tests.training.test_rebase import start_phones, train_without
from tests.training.test_rebase_directions import DENSE_DELTAS, compute_receipt_ratio

for_each_mixing = pytest.mark.parametrize("mixing", ["groups", "pairs"])
SEED_NAMES = ["seed", "seed1"]


def create_fleet(monkeypatch, mixing, suspended_count):
    """Return a fleet of three phones, whose two seeds hold weight of the first `suspended_count`."""
    fleet = Fleet(monkeypatch, mixing, phone_count=3)
    add_peer(fleet.swarm, "seed1", 0.0, weight=1)
    fleet.swarm.run_rounds(5)
    fleet.stop_phones()
    for name in fleet.names[:suspended_count]:
        fleet.swarm.devices[name].start()
    fleet.swarm.run_rounds(6)
    for name in fleet.names[:suspended_count]:
        complete_handover(fleet.swarm, name, is_permanent=False)
    fleet.swarm.run_rounds(3)
    return fleet


def set_seeds_running(fleet, *, is_running):
    for device in map(fleet.swarm.devices.get, SEED_NAMES):
        (device.start if is_running else device.stop)()


def train_phones(fleet, names, delta, **settings):
    """Start the phones `names`, train on the last, and return its estimate."""
    for name in names:
        fleet.start_phone(name, **settings)
    fleet.swarm.run_rounds(18)
    fleet.start_phone(names[-1], **settings).take_steps(10, delta)
    fleet.swarm.run_rounds(12)
    assert fleet.get_estimate(names[-1]) @ delta > 3
    return fleet.get_estimate(names[-1])


def assert_estimate_is_near(fleet, expected, name="seed"):
    assert np.linalg.norm(fleet.get_estimate(name) - expected) < 0.01 * np.linalg.norm(expected)


@for_each_mixing
@pytest.mark.parametrize(
    "suspended_count", [1, pytest.param(3, marks=pytest.mark.xfail(reason="L121", raises=AssertionError))]
)
@pytest.mark.parametrize("do_seeds_return_first", [False, True])
def test_restarted_seeds_do_not_pull_the_model_back(monkeypatch, mixing, suspended_count, do_seeds_return_first):
    fleet = create_fleet(monkeypatch, mixing, suspended_count)
    set_seeds_running(fleet, is_running=False)
    newest = train_phones(fleet, fleet.names[1:], DENSE_DELTAS[0])
    if do_seeds_return_first:
        fleet.stop_phones()
    set_seeds_running(fleet, is_running=True)
    fleet.swarm.run_rounds(10)
    start_phones(fleet, fleet.names)
    assert_estimate_is_near(fleet, newest)


@for_each_mixing
def test_a_phone_that_has_adopted_from_outdated_seeds_rebases_with_them(monkeypatch, mixing):
    fleet = create_fleet(monkeypatch, mixing, suspended_count=0)
    set_seeds_running(fleet, is_running=False)
    newest = train_phones(fleet, fleet.names, DENSE_DELTAS[0])
    fleet.stop_phones()
    set_seeds_running(fleet, is_running=True)
    add_peer(fleet.swarm, "newcomer", 0.0, adopt=True, weight=PHONE_WEIGHT)
    fleet.wait_until_stale()
    start_phones(fleet, fleet.names)
    assert_estimate_is_near(fleet, newest)


@for_each_mixing
def test_seeds_that_were_cut_off_together_rebase(monkeypatch, mixing):
    fleet = create_fleet(monkeypatch, mixing, suspended_count=1)
    fleet.swarm.network.set_partition(set(SEED_NAMES))
    newest = train_phones(fleet, fleet.names[1:], DENSE_DELTAS[0])
    fleet.swarm.run_rounds(10)
    fleet.swarm.network.heal()
    fleet.swarm.run_rounds(40)
    assert_estimate_is_near(fleet, newest)


@for_each_mixing
@pytest.mark.xfail(reason="L121", raises=AssertionError)
def test_seeds_rebase_on_ordinary_and_provisional_training_together(monkeypatch, mixing):
    fleet = create_fleet(monkeypatch, mixing, suspended_count=1)
    set_seeds_running(fleet, is_running=False)
    train_phones(fleet, fleet.names, DENSE_DELTAS[0])
    for name in fleet.names[1:]:
        complete_handover(fleet.swarm, name, is_permanent=False)
    fleet.stop_phones("phone0")
    newest = train_phones(fleet, fleet.names[1:], DENSE_DELTAS[1])
    set_seeds_running(fleet, is_running=True)
    start_phones(fleet, fleet.names)
    assert_estimate_is_near(fleet, newest)


@pytest.mark.parametrize("reason", ["disabled seeds", "disabled trainers", "own update"])
def test_seeds_save_no_rebase_if_an_application_expects_the_average_of_its_receipts(monkeypatch, reason):
    fleet = create_fleet(monkeypatch, "groups", suspended_count=1)
    for name in SEED_NAMES:
        if reason == "disabled seeds":
            fleet.swarm.devices[name].call(lambda core, now: core.configure_rebase(now, is_enabled=False))
        elif reason == "own update":
            fleet.swarm.submit_update(name, {"w": DENSE_DELTAS[1]})
    set_seeds_running(fleet, is_running=False)
    train_phones(fleet, fleet.names[1:], DENSE_DELTAS[0], rebase=reason != "disabled trainers")
    set_seeds_running(fleet, is_running=True)
    fleet.swarm.run_rounds(30)
    assert not any(fleet.swarm.devices[name].state.rebases.updates for name in SEED_NAMES)
    assert_estimate_is_near(fleet, fleet.compute_step_average())


def test_a_briefly_absent_seed_gets_provisional_mass_beside_one_that_rebases(monkeypatch):
    fleet = create_fleet(monkeypatch, "groups", suspended_count=3)
    fleet.swarm.devices["seed"].stop()
    start_phones(fleet, fleet.names)
    for name in fleet.names:
        complete_handover(fleet.swarm, name, is_permanent=False)
    fleet.swarm.devices["seed1"].stop()
    for name in fleet.names:
        fleet.swarm.devices[name].start()
    fleet.swarm.run_rounds(12)
    fleet.start_phone("phone0").take_steps(3, DENSE_DELTAS[0])
    newest = fleet.get_estimate("phone0")
    set_seeds_running(fleet, is_running=True)
    fleet.swarm.run_rounds(30)
    assert_estimate_is_near(fleet, newest)


def test_a_seed_that_does_not_rebase_gets_provisional_mass_beside_one_that_does(monkeypatch):
    fleet = create_fleet(monkeypatch, "groups", suspended_count=3)
    fleet.swarm.devices["seed1"].call(lambda core, now: core.configure_rebase(now, is_enabled=False))
    fleet.swarm.run_rounds(1)
    set_seeds_running(fleet, is_running=False)
    newest = train_phones(fleet, fleet.names, DENSE_DELTAS[0])
    set_seeds_running(fleet, is_running=True)
    fleet.swarm.run_rounds(30)
    assert_estimate_is_near(fleet, newest)


@for_each_mixing
def test_a_rebase_cancels_no_provisional_mass_of_phones_that_have_trained_apart(monkeypatch, mixing):
    fleet = Fleet(monkeypatch, mixing)
    for name in fleet.names:
        complete_handover(fleet.swarm, name, is_permanent=False)
    fleet.swarm.devices["seed"].stop()
    for names, delta in ((fleet.names[:2], DENSE_DELTAS[0]), (fleet.names[2:], 0.9 * DENSE_DELTAS[1])):
        train_phones(fleet, names, delta)
        fleet.stop_phones(*names)
    fleet.swarm.devices["seed"].start()
    start_phones(fleet, fleet.names[:2])
    start_phones(fleet, fleet.names[2:])
    assert fleet.swarm.devices["seed"].state.rebases.updates
    assert compute_receipt_ratio(fleet, DENSE_DELTAS[1]) == pytest.approx(1, rel=0.01)


@pytest.mark.parametrize("has_trainer", [False, pytest.param(True, marks=pytest.mark.xfail(reason="L8", strict=True))])
def test_a_peer_keeps_the_training_from_before_its_adoption(monkeypatch, has_trainer):
    fleet = Fleet(monkeypatch, "groups")
    train_without(fleet, "phone0", "phone1", step_size=DENSE_DELTAS[0])
    device = add_peer(fleet.swarm, "seed1", 0.0, adopt=True, weight=1)
    fleet.swarm.run_rounds(8)
    if has_trainer:
        fleet.start_phone("seed1")
    for name in ("seed", "phone2", "phone3"):
        complete_handover(fleet.swarm, name, is_permanent=False)
    device.stop()
    train_phones(fleet, fleet.names[:2], 4 * DENSE_DELTAS[1])
    device.start()
    fleet.swarm.run_rounds(20)
    assert device.state.rebases.updates
    assert compute_receipt_ratio(fleet, DENSE_DELTAS[0]) == pytest.approx(1, rel=0.01)


def test_stale_phones_with_provisional_mass_erase_no_later_training_in_pairs(monkeypatch):
    fleet = Fleet(monkeypatch, "pairs")
    for name in fleet.names:
        complete_handover(fleet.swarm, name, is_permanent=False)
    fleet.swarm.devices["seed"].stop()
    train_phones(fleet, fleet.names[:2], DENSE_DELTAS[0])
    fleet.stop_phones(*fleet.names[:2])
    fleet.swarm.devices["seed"].start()
    newest = train_phones(fleet, fleet.names[2:], 3 * DENSE_DELTAS[1])
    start_phones(fleet, fleet.names[:2])
    assert fleet.compute_average() @ DENSE_DELTAS[1] == pytest.approx(newest @ DENSE_DELTAS[1], rel=0.01)


def test_a_seed_does_not_rebase_if_small_batches_are_held(monkeypatch):
    fleet = Fleet(monkeypatch, "groups", phone_count=8, small_batch_policy="hold")
    device = fleet.swarm.devices["seed"]
    device.stop()
    fleet.swarm.run_rounds(3)
    for name in fleet.names:
        fleet.swarm.submit_update(name, {"w": DENSE_DELTAS[0]}, as_step=True)
    fleet.wait_until_stale()
    device.start()
    fleet.swarm.run_rounds(6)
    assert device.state.training.distance.published and not device.state.receipts.count


@pytest.mark.xfail(reason="L140", raises=AssertionError)
def test_an_untraced_schedule_of_outages_loses_no_training():
    OutageSearch("groups", 25).run_nights()


def test_unacknowledged_rebases_do_not_stop_a_seed(monkeypatch):
    fleet = Fleet(monkeypatch, "groups", phone_count=2)
    device = fleet.swarm.devices["seed"]
    for _ in range(MAX_UNACKNOWLEDGED_REBASE_COUNT + 1):
        device.stop()
        fleet.wait_until_stale()
        fleet.start_phone("phone0").take_steps(2)
        device.start()
        fleet.swarm.run_rounds(6)
    assert device.state.receipts.count > MAX_UNACKNOWLEDGED_REBASE_COUNT > len(device.state.rebases.updates)


@for_each_mixing
@pytest.mark.parametrize("seed", range(2))
def test_outages_over_several_nights_lose_no_training(mixing, seed):
    OutageSearch(mixing, seed).run_nights()
