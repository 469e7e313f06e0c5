"""Phones that return after over K rounds erase no training and repeat none, in the simulator."""

import random
from dataclasses import replace

import pytest

from pushsum.testing.simulator.network import format_address
from tests.protocol.support import add_peer, find_non_owner, wait_until
from tests.training.fleet import DENSE_DELTAS, PHONE_WEIGHT, SPARSE_DELTAS, STALENESS_LIMIT_ROUNDS

for_each_density = pytest.mark.parametrize("deltas", [SPARSE_DELTAS, DENSE_DELTAS], ids=["sparse", "dense"])


@pytest.mark.parametrize("has_outage", [False, True])
@pytest.mark.parametrize("order", [1, -1])
def test_all_peers_end_at_the_newest_model_in_any_order_of_return(create_fleet, order, has_outage):
    fleet = create_fleet()
    newest = fleet.train_without("phone0")
    fleet.stop_phones()
    if has_outage:
        fleet.swarm.devices["seed"].stop()
    fleet.wait_until_stale()
    if has_outage:
        fleet.swarm.devices["seed"].start()
    fleet.start_phones(fleet.names[::order])
    fleet.check_model(newest)


def test_phones_that_stopped_at_different_models_pull_nothing_back(create_fleet):
    fleet = create_fleet()
    fleet.train_without("phone0")
    newest = fleet.train_without("phone1", step_size=0.2)
    fleet.stop_phones()
    fleet.wait_until_stale()
    fleet.start_phones(fleet.names)
    fleet.check_model(newest)


def test_light_outdated_seeds_pull_nothing_back(create_fleet):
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
    fleet.start_phones(fleet.names[2:])
    fleet.start_phones(fleet.names[:2])
    assert newest[0] > 1
    fleet.check_model(newest)


def test_steps_that_were_unpublished_during_the_absence_count_once(create_fleet):
    fleet = create_fleet(phone_count=3)
    for name, delta in zip(fleet.names, (1.0, 0.5, -1.0), strict=True):
        fleet.save_and_stop(name, delta)
    fleet.wait_until_stale()
    fleet.start_phones(fleet.names)
    fleet.check_model(fleet.compute_receipt_average())


@pytest.mark.parametrize("pause_rounds", [4, 25])
def test_a_phone_copies_steps_whose_runs_ended_before_their_publish(create_fleet, pause_rounds):
    fleet = create_fleet(phone_count=3)
    fleet.stop_phones()
    for name in ("phone1", "phone2", "phone1"):
        fleet.swarm.run_rounds(pause_rounds)
        fleet.start_phone(name)
        fleet.swarm.run_rounds(4)
        fleet.save_and_stop(name, 1.0)
    fleet.start_phones(fleet.names[1:])
    newest = fleet.get_estimate()
    fleet.start_phones(["phone0"])
    assert newest[0] > 1
    fleet.check_model(newest)


@for_each_density
@pytest.mark.parametrize("seed_weight", [1, PHONE_WEIGHT])
def test_an_unpublished_step_is_added_once_to_later_training(create_fleet, deltas, seed_weight):
    fleet = create_fleet(seed_weight=seed_weight)
    fleet.save_and_stop("phone0", deltas[0])
    newest = fleet.train_without("phone1", step_size=deltas[1])
    fleet.start_phones(["phone0"])
    fleet.start_phones(["phone1"])
    fleet.check_receipts()
    assert 0 < fleet.get_estimate() @ deltas[0] <= 1
    # A failover has made the stripes' divisors differ.
    for stripe in fleet.swarm.devices["seed"].state.replica.stripes:
        added, step = stripe.select(fleet.get_estimate() - newest), stripe.select(deltas[0])
        assert added * (step @ step) == pytest.approx(step * (step @ added), abs=1e-6)
        assert step.any() or not added.any()


def test_a_step_that_over_k_blocks_have_passed_is_dropped_and_counted(create_fleet):
    fleet = create_fleet()
    phone = fleet.phones[find_non_owner(fleet.swarm)]
    fleet.swarm.network.set_partition({phone.name})
    phone.model["w"] += DENSE_DELTAS[0]
    phone.trainer.interrupt()
    assert phone.trainer.synchronize()
    fleet.swarm.devices[phone.name].pause()
    fleet.phones["phone3"].take_steps(STALENESS_LIMIT_ROUNDS + 2, DENSE_DELTAS[1])
    newest = fleet.get_estimate()
    fleet.swarm.network.heal()
    fleet.swarm.devices[phone.name].resume()
    fleet.swarm.run_rounds(30)
    fleet.check_model(newest)
    assert phone.trainer.peer.get_receipt(phone.updates[0][1].update_id).scale == 0
    phone.trainer.synchronize()
    # That step, and the empty interval since it.
    assert phone.trainer.counters["stale_updates"] == 2
    assert phone.model["w"] == pytest.approx(newest)


def test_many_returning_phones_never_move_an_estimate(create_fleet):
    fleet, values = create_fleet(phone_count=8, seed_weight=PHONE_WEIGHT), []
    newest = fleet.train_without(*fleet.names[:7])
    for name in fleet.names[:7]:
        fleet.start_phone(name)
        for _ in range(20):
            fleet.swarm.run_rounds(0.1)
            values.append(fleet.get_estimate()[0])
    assert set(values) == {newest[0]}
    fleet.check_model(newest)


def test_max_update_norm_does_not_limit_a_return(create_fleet):
    fleet = create_fleet(max_update_norm=10)
    newest = fleet.train_without("phone0")
    fleet.start_phones(["phone0"])
    fleet.check_model(newest)


def test_a_phone_that_suspends_as_it_returns_pulls_nothing_back(create_fleet):
    fleet = create_fleet()
    newest = fleet.train_without("phone0")
    fleet.swarm.devices["phone0"].start()
    fleet.suspend_peers("phone0")
    fleet.swarm.run_rounds(30)
    fleet.check_model(newest)


@pytest.mark.parametrize("operation_count", range(1, 60, 6))
def test_a_crash_during_the_return_changes_nothing(create_fleet, operation_count):
    fleet = create_fleet(phone_count=2)
    newest, device = fleet.train_without("phone0"), fleet.swarm.devices["phone0"]
    device.start()
    device.arm_crash("power_loss", operation_count)
    wait_until(fleet.swarm, lambda: device.node is None, 60)
    device.start()
    fleet.swarm.run_rounds(40)
    fleet.check_model(newest)
    phone = fleet.start_phone("phone0")
    assert phone.model["w"] == pytest.approx(newest)
    assert not phone.updates and not device.get_status().update_count


@for_each_density
def test_a_block_that_did_not_reach_the_absent_phone_counts_once(create_fleet, deltas):
    fleet = create_fleet(seed=1)
    fleet.phones["phone3"].take_steps(3, deltas[0])
    fleet.swarm.run_rounds(0.6)
    fleet.swarm.network.set_partition({"phone0"})
    fleet.phones["phone3"].take_steps(1, deltas[0], duration_rounds=0)
    newest = fleet.train_without("phone0", step_size=deltas[1])
    fleet.swarm.network.heal()
    fleet.start_phones(["phone0"])
    fleet.check_model(newest)


def test_a_running_phone_copies_the_model_after_a_long_partition(create_fleet):
    fleet = create_fleet()
    fleet.swarm.network.set_partition({"phone0"})
    newest = fleet.train_without("phone1")
    fleet.swarm.network.heal()
    fleet.swarm.run_rounds(40)
    fleet.check_model(newest)
    assert fleet.phones["phone0"].trainer.peer.get_checkpoint() is None


@pytest.mark.parametrize("is_detected_late", [False, True])
def test_a_restored_backup_changes_nothing(create_fleet, is_detected_late):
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
    swarm.restore_backup(backup, "phone0")
    fleet.start_phones(["phone0"])
    swarm.network.heal()
    swarm.run_rounds(60)
    fleet.check_model(newest)


@pytest.mark.parametrize("is_published", [False, True])
def test_a_backup_with_a_step_does_not_repeat_it(create_fleet, is_published):
    fleet = create_fleet(phone_count=2)
    fleet.save_and_stop("phone0", SPARSE_DELTAS[0])
    backup = fleet.swarm.take_backup("phone0")
    fleet.start_phones(["phone0"] * is_published)
    fleet.swarm.restore_backup(backup, "phone0")
    fleet.start_phones(["phone0"])
    fleet.check_model()
    assert 0 < fleet.get_estimate()[0] <= 1


@pytest.mark.parametrize("is_cut_off_first", [False, True])
def test_interrupted_returns_keep_an_own_step_and_all_later_ones(create_fleet, is_cut_off_first):
    fleet = create_fleet(staleness_limit_rounds=40)
    device = fleet.swarm.devices["phone0"]
    if is_cut_off_first:
        fleet.swarm.network.set_partition({"phone0"})
    fleet.phones["phone0"].take_steps(1, SPARSE_DELTAS[0])
    fleet.stop_phones("phone0")
    for _ in range(2):
        fleet.swarm.network.heal()
        fleet.start_phone("phone3").take_steps(10, SPARSE_DELTAS[1])
        fleet.swarm.run_rounds(45)
        heads = device.state.replica.progress[0].heads
        device.start()
        wait_until(fleet.swarm, lambda heads=heads: device.state.replica.progress[0].heads != heads)
        fleet.swarm.network.set_partition({"phone0"})
        fleet.swarm.run_rounds(1)
        device.stop()
    fleet.swarm.network.heal()
    fleet.start_phones(["phone0"])
    fleet.check_model()
    assert fleet.get_estimate()[0] > 0


def test_short_and_long_absences_that_overlap_erase_no_step(create_fleet):
    fleet = create_fleet(phone_count=3)
    fleet.stop_phones("phone1")
    fleet.swarm.run_rounds(3)
    fleet.phones["phone2"].take_steps(3, SPARSE_DELTAS[0])
    fleet.swarm.run_rounds(10)
    fleet.stop_phones("phone0")
    fleet.start_phones(["phone1"])
    fleet.phones["phone2"].take_steps(10, SPARSE_DELTAS[1])
    fleet.start_phones(["phone0"])
    fleet.check_receipts()


def test_a_phone_follows_training_back_toward_the_first_model(create_fleet):
    fleet = create_fleet(phone_count=3)
    fleet.phones["phone2"].take_steps(10, 3.0)
    fleet.wait_until_stale()
    newest = fleet.train_without("phone0", step_size=-1.0)
    fleet.start_phones(["phone0"])
    fleet.check_model(newest)


@pytest.mark.parametrize("seed", range(4))
def test_absences_during_continuous_training_erase_no_step(create_fleet, seed):
    fleet, rng = create_fleet(phone_count=5, seed=2 * seed), random.Random(seed)
    swarm, return_times = fleet.swarm, {}
    for delta in SPARSE_DELTAS:
        fleet.phones[rng.choice(list(fleet.phones))].take_steps(1, delta)
        if len(fleet.phones) > 1 and rng.random() < 0.2:
            fleet.stop_phones(name := rng.choice(list(fleet.phones)))
            return_times[name] = swarm.scheduler.now + rng.uniform(0.5, 1.5) * STALENESS_LIMIT_ROUNDS * swarm.period_s
        for name in [name for name, each in return_times.items() if each < swarm.scheduler.now]:
            del return_times[name]
            fleet.start_phone(name)
    fleet.start_phones(return_times)
    fleet.check_model()
    # A step that over K blocks have passed has a scale of 0.
    deltas = [delta for _, delta, scale in fleet.list_steps() if scale]
    expected, stripes = sum(deltas), fleet.checker.stripes.values()
    # A phone that stops between the blocks of two stripes later drops its step in only one.
    dropped_steps = set.intersection(*(stripe.dropped_steps for stripe in stripes))
    progress = swarm.devices[fleet.names[0]].state.replica.progress
    branches = [stripe.merge_heads(progress[stripe.layout.index].heads) for stripe in stripes]
    # Each delta is another unit vector.
    coefficients = sum(value * step.delta for each in branches for step, value in each.coefficients.items())
    scales = sum(scale * delta for _, delta, scale in fleet.list_steps())
    assert scales == pytest.approx(len(fleet.names) * coefficients / len(branches), rel=0.01)
    for stripe in stripes:
        for step in stripe.dropped_steps - dropped_steps:
            stripe.layout.select(expected)[:] -= stripe.layout.select(step.delta)
    assert len(deltas) >= 60 and (fleet.get_estimate() >= 0.99 * expected / len(fleet.names)).all()
