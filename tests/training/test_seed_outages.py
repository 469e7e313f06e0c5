"""Training while the seeds, which have no trainer, are down, cut off, restored or replaced. In the simulator."""

from functools import partial

import pytest

from tests.protocol.support import add_peer
from tests.training.fleet import DENSE_DELTAS, PHONE_WEIGHT, SPARSE_DELTAS
from tests.training.simulated_peer import SimulatedThread, join_threads

SEED_NAMES = ["seed", "seed1"]


@pytest.fixture
def create_stopped_fleet(create_fleet):
    def stop_fleet(suspended_count):
        """Return a fleet with two seeds. Of its three phones, `suspended_count` have suspended and the rest crashed."""
        fleet = create_fleet(phone_count=3)
        add_peer(fleet.swarm, "seed1", 0.0, weight=1)
        fleet.swarm.run_rounds(5)
        fleet.stop_phones()
        for name in fleet.names[:suspended_count]:
            fleet.swarm.devices[name].start()
        fleet.swarm.run_rounds(6)
        fleet.suspend_peers(*fleet.names[:suspended_count])
        fleet.swarm.run_rounds(3)
        return fleet

    return stop_fleet


def set_seeds_running(fleet, *, is_running):
    for device in map(fleet.swarm.devices.get, SEED_NAMES):
        (device.start if is_running else device.stop)()


def train_phones(fleet, names, delta):
    """Start the phones `names`, train on the last, and return its estimate."""
    for name in names:
        fleet.start_phone(name)
    fleet.swarm.run_rounds(18)
    fleet.start_phone(names[-1]).take_steps(10, delta)
    fleet.swarm.run_rounds(12)
    assert fleet.get_estimate(names[-1]) @ delta > 3
    return fleet.get_estimate(names[-1])


@pytest.mark.parametrize("suspended_count", [1, 3])
@pytest.mark.parametrize("do_seeds_return_first", [False, True])
@pytest.mark.parametrize("disk", ["kept", "restored", "replaced"])
def test_returning_seeds_do_not_pull_the_model_back(create_stopped_fleet, suspended_count, do_seeds_return_first, disk):
    fleet = create_stopped_fleet(suspended_count)
    swarm, backups = fleet.swarm, {name: fleet.swarm.take_backup(name) for name in SEED_NAMES}
    if disk != "kept":
        train_phones(fleet, fleet.names[1:], DENSE_DELTAS[1])
    set_seeds_running(fleet, is_running=False)
    newest = train_phones(fleet, fleet.names[1:], DENSE_DELTAS[0])
    if do_seeds_return_first:
        fleet.stop_phones()
    for name in SEED_NAMES:
        if disk == "replaced":
            swarm.destroy_disk(name)
            add_peer(swarm, name, 5.0, weight=PHONE_WEIGHT)
        else:
            (swarm.restore_backup(backups[name], name) if disk == "restored" else swarm.devices[name]).start()
    swarm.run_rounds(10)
    fleet.start_phones(fleet.names)
    fleet.check_model(newest)


def test_a_phone_that_has_adopted_from_outdated_seeds_pulls_nothing_back(create_stopped_fleet):
    fleet = create_stopped_fleet(suspended_count=0)
    set_seeds_running(fleet, is_running=False)
    newest = train_phones(fleet, fleet.names, DENSE_DELTAS[0])
    fleet.stop_phones()
    set_seeds_running(fleet, is_running=True)
    add_peer(fleet.swarm, "newcomer", 0.0, adopt=True, weight=PHONE_WEIGHT)
    fleet.wait_until_stale()
    fleet.start_phones(fleet.names)
    fleet.check_model(newest)


def test_seeds_that_were_cut_off_together_copy_the_model(create_stopped_fleet):
    fleet = create_stopped_fleet(suspended_count=1)
    fleet.swarm.network.set_partition(set(SEED_NAMES))
    newest = train_phones(fleet, fleet.names[1:], DENSE_DELTAS[0])
    fleet.swarm.run_rounds(10)
    fleet.swarm.network.heal()
    fleet.swarm.run_rounds(40)
    fleet.check_model(newest)


def test_seeds_copy_two_nights_that_they_have_missed(create_stopped_fleet):
    fleet = create_stopped_fleet(suspended_count=1)
    set_seeds_running(fleet, is_running=False)
    train_phones(fleet, fleet.names, DENSE_DELTAS[0])
    fleet.suspend_peers(*fleet.names[1:])
    fleet.stop_phones("phone0")
    newest = train_phones(fleet, fleet.names[1:], DENSE_DELTAS[1])
    set_seeds_running(fleet, is_running=True)
    fleet.start_phones(fleet.names)
    fleet.check_model(newest)


def test_an_update_of_an_absent_seed_counts_whole_beside_the_training(create_stopped_fleet):
    fleet = create_stopped_fleet(suspended_count=1)
    for name in SEED_NAMES:
        fleet.swarm.submit_update(name, {"w": PHONE_WEIGHT * DENSE_DELTAS[1]})
    set_seeds_running(fleet, is_running=False)
    newest = train_phones(fleet, fleet.names[1:], DENSE_DELTAS[0])
    set_seeds_running(fleet, is_running=True)
    fleet.swarm.run_rounds(30)
    expected = newest + 2 * PHONE_WEIGHT * DENSE_DELTAS[1] / (3 * PHONE_WEIGHT + 2)
    for name in (*SEED_NAMES, *fleet.names[1:]):
        assert fleet.get_estimate(name) == pytest.approx(expected, abs=2e-3)


def test_a_briefly_and_a_long_absent_seed_both_copy_the_model(create_stopped_fleet):
    fleet = create_stopped_fleet(suspended_count=3)
    fleet.swarm.devices["seed"].stop()
    fleet.start_phones(fleet.names)
    fleet.suspend_peers(*fleet.names)
    fleet.swarm.devices["seed1"].stop()
    for name in fleet.names:
        fleet.swarm.devices[name].start()
    fleet.swarm.run_rounds(12)
    fleet.start_phone("phone0").take_steps(3, DENSE_DELTAS[0])
    newest = fleet.get_estimate("phone0")
    set_seeds_running(fleet, is_running=True)
    fleet.swarm.run_rounds(30)
    assert newest @ DENSE_DELTAS[0] > 1
    fleet.check_model(newest)


@pytest.mark.parametrize("early_seed_count", [1, 2])
def test_steps_count_in_full_while_the_seeds_return(create_stopped_fleet, early_seed_count):
    fleet = create_stopped_fleet(suspended_count=3)
    set_seeds_running(fleet, is_running=False)
    fleet.start_phones(fleet.names)
    for delta, names in zip(DENSE_DELTAS, (SEED_NAMES[:early_seed_count], SEED_NAMES[early_seed_count:]), strict=False):
        functions = [partial(fleet.start_phone(name).take_steps, 10, delta) for name in fleet.names]
        join_threads(fleet.swarm, [SimulatedThread(fleet.swarm.scheduler, each) for each in functions])
        for name in names:
            fleet.swarm.devices[name].start()
        fleet.swarm.run_rounds(15)
    fleet.swarm.run_rounds(30)
    fleet.check_model(10 * DENSE_DELTAS[0] + 10 * DENSE_DELTAS[1])


@pytest.mark.parametrize("return_order", [["seed", "phone0"], ["phone0", "seed"]])
def test_a_killed_phone_copies_the_training_from_before_and_during_an_outage(create_fleet, return_order):
    fleet = create_fleet()
    fleet.train_without("phone0", step_size=SPARSE_DELTAS[0])
    fleet.suspend_peers(*fleet.names[1:])
    fleet.swarm.run_rounds(3)
    fleet.swarm.devices["seed"].stop()
    newest = train_phones(fleet, fleet.names[1:], SPARSE_DELTAS[1])
    for name in return_order:
        fleet.swarm.devices[name].start()
        fleet.swarm.run_rounds(45)
    assert newest[:2].min() > 2
    fleet.check_model(newest)


def test_the_last_peer_of_a_night_repeats_no_step_after_the_seed_has_left(create_fleet):
    fleet = create_fleet()
    fleet.suspend_peers("seed", is_permanent=True)
    fleet.suspend_peers(*fleet.names[1:])
    fleet.swarm.run_rounds(3)
    fleet.stop_phones("phone0")
    newest = train_phones(fleet, fleet.names[1:], SPARSE_DELTAS[0])
    fleet.start_phones(["phone0"])
    fleet.check_model(newest)


def test_a_seed_that_misses_the_steps_of_returning_phones_cancels_none(create_fleet):
    fleet = create_fleet()
    for name in fleet.names:
        if name == "phone2":
            fleet.phones[name].take_steps(10, SPARSE_DELTAS[0])
        fleet.suspend_peers(name)
    fleet.swarm.devices["seed"].stop()
    for names, step_count in ((fleet.names[:2], 1), (fleet.names[2:], 10)):
        fleet.start_phones(names)
        fleet.start_phone("phone0").take_steps(step_count, SPARSE_DELTAS[step_count])
        fleet.swarm.run_rounds(3)
    newest = fleet.get_estimate("phone0")
    fleet.swarm.devices["seed"].start()
    fleet.swarm.run_rounds(40)
    assert newest[[0, 1, 10]].all()
    fleet.check_model(newest)


@pytest.mark.parametrize("mixing", ["auto"])
def test_a_returning_seed_saves_no_update_if_small_batches_are_held(create_fleet):
    fleet = create_fleet(phone_count=8, small_batch_policy="hold")
    device = fleet.swarm.devices["seed"]
    device.stop()
    fleet.swarm.run_rounds(3)
    for name in fleet.names:
        fleet.swarm.submit_update(name, {"w": DENSE_DELTAS[0]}, as_step=True)
    fleet.wait_until_stale()
    device.start()
    fleet.swarm.run_rounds(6)
    fleet.check_model(DENSE_DELTAS[0])
    assert not device.get_status().update_count


def test_a_seed_follows_training_through_many_outages(create_fleet):
    fleet = create_fleet(phone_count=2)
    for _ in range(8):
        fleet.swarm.devices["seed"].stop()
        fleet.wait_until_stale()
        fleet.start_phone("phone0").take_steps(2)
        fleet.swarm.devices["seed"].start()
        fleet.swarm.run_rounds(6)
        fleet.check_model(fleet.compute_receipt_average())
    assert fleet.get_estimate()[0] >= 8
