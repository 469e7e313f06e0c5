"""Announced steps from one base move the model by their weighted mean, whenever each finishes."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.accounts import recent_authors
from pushsum.wire.messages.offers import OfferList
from pushsum.wire.packed_offers import decode_offers
from tests.protocol.faults import begin_transfer, expect_failure, get_value, record_messages, set_owner
from tests.protocol.scenarios import install_settings
from tests.protocol.support import (
    FixedWorkload,
    create_swarm,
    get_node,
    list_owners,
    restart_peer,
    sum_counter,
    wait_until,
)
from tests.training.simulated_peer import Phone

NAMES = "abcd"


def start_swarm(min_cohort_count=1):
    """Return a swarm whose peer "owner" only owns the stripe. The others have trained, and are idle."""
    workload = FixedWorkload({"w": np.zeros(8)})
    swarm = create_swarm(["owner", *NAMES], workload=workload, stripe_count=1, min_cohort_count=min_cohort_count)
    save_steps(swarm, NAMES, value=0.0)
    swarm.run_rounds(5)
    if list_owners(swarm) != ["owner"]:
        set_owner(swarm, "owner")
    return swarm


def announce_steps(swarm, names=NAMES, weight=1.0):
    for name in names:
        swarm.devices[name].call(lambda core, now: core.announce_step_weight(weight, now))


def save_steps(swarm, names, *, value=1.0, weight=1.0):
    for name in names:
        swarm.submit_update(name, {"w": np.full(8, value)}, as_step=True, step_weight=weight)


def finish_jobs(swarm, names=NAMES, weight=1.0):
    """Publish a step of 1 of each of `names` in a block of its own, and withdraw that trainer."""
    for name in names:
        save_steps(swarm, [name], weight=weight)
        announce_steps(swarm, [name], 0.0)
        swarm.run_rounds(3)


def test_trainers_that_stop_after_their_steps_stay_in_the_divisor_of_their_base():
    swarm = start_swarm()
    announce_steps(swarm)
    finish_jobs(swarm)
    assert get_value(swarm, "owner") == pytest.approx(1)
    announce_steps(swarm, "a")
    finish_jobs(swarm, "a")
    assert get_value(swarm, "owner") == pytest.approx(2)


@pytest.mark.parametrize("follows_step", [False, True])
def test_an_announcement_lasts_until_it_is_stale(follows_step):
    swarm = start_swarm()
    save_steps(swarm, NAMES * follows_step, value=0.0)
    swarm.run_rounds(1.9)
    announce_steps(swarm)
    swarm.run_rounds(25)
    finish_jobs(swarm)
    assert get_value(swarm, "owner") == pytest.approx(1)


@pytest.mark.parametrize("event", ["none", "transfer", "settings", "generation", "failover"])
def test_announcements_outlast_a_change_of_owner_or_settings(event):
    swarm = start_swarm()
    announce_steps(swarm)
    swarm.run_rounds(1)
    paused = [swarm.devices[name] for name in "cd" if event in ("none", "transfer", "settings")]
    for device in paused:
        device.pause()
    if event == "transfer":
        set_owner(swarm, "a")
    elif event == "settings":
        settings = replace(swarm.config.settings, metrics_window_s=120)
        for name in ("owner", "a", "b"):
            swarm.devices[name].call(lambda core, now: core.node.apply_settings(settings, 1))
    elif event == "generation":
        swarm.publish_generation("owner")
    elif event == "failover":
        swarm.devices["owner"].stop()
    swarm.run_rounds(15)
    finish_jobs(swarm, "ab")
    for device in paused:
        device.resume()
    swarm.run_rounds(3)
    finish_jobs(swarm, "cd")
    assert get_value(swarm, "a") == pytest.approx(1)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("setting_name", ["round_period_s", "staleness_limit_rounds"])
def test_an_announcement_lasts_while_new_settings_accept_its_base(setting_name, restarts):
    """W930."""
    swarm = start_swarm()
    for name in NAMES:
        swarm.devices[name].get_estimate()
    announce_steps(swarm)
    swarm.run_rounds(1)
    install_settings(swarm, swarm.devices, **{setting_name: 4 * getattr(swarm.config.settings, setting_name)})
    swarm.run_rounds(10)
    for name in NAMES * restarts:
        swarm.devices[name].stop()
        swarm.devices[name].start()
    swarm.run_rounds(swarm.config.settings.staleness_limit_rounds)
    for name in NAMES:
        assert swarm.submit_update(name, {"w": np.ones(8)}, as_step=True, step_weight=1.0, has_base=True)
        announce_steps(swarm, [name], 0.0)
        swarm.run_rounds(12)
    assert get_value(swarm, "owner") == pytest.approx(1)


def test_a_vanished_trainer_divides_only_steps_from_a_base_that_it_may_share():
    swarm = start_swarm()
    announce_steps(swarm, "ab")
    swarm.run_rounds(0.5)
    swarm.devices["b"].stop()
    swarm.run_rounds(6)
    for expected in (0.5, 1.5, 2.5):
        announce_steps(swarm, "a")
        finish_jobs(swarm, "a")
        assert get_value(swarm, "owner") == pytest.approx(expected)


@pytest.mark.parametrize("weight", [1.5, 8.0, 1000.0])
def test_steps_that_are_heavier_than_announced_count_at_most_their_mean(weight):
    """W216."""
    swarm = start_swarm()
    announce_steps(swarm)
    finish_jobs(swarm, NAMES, weight)
    assert get_value(swarm, "owner") == pytest.approx(1)
    receipts = [each.get_receipt(each.history.last_update.update_id) for each in map(swarm.devices.get, NAMES)]
    assert sum(each.scale for each in receipts) / len(swarm.devices) == pytest.approx(1)


@pytest.mark.parametrize("weight", [1.5, 8.0, 1000.0])
def test_first_steps_that_are_all_heavier_than_announced_count_equally(weight):
    """W216."""
    swarm = create_swarm(NAMES, workload=FixedWorkload({"w": np.zeros(8)}), stripe_count=1)
    announce_steps(swarm)
    for index, name in enumerate(NAMES, start=1):
        finish_jobs(swarm, name, weight)
        assert get_value(swarm, "a") == pytest.approx(index / 4)


@pytest.mark.parametrize("offline_rounds", [8, 0])
def test_a_heavier_step_that_is_saved_offline_does_not_take_the_share_of_a_later_one(offline_rounds):
    swarm = start_swarm()
    announce_steps(swarm, "ab")
    swarm.run_rounds(0.5)
    swarm.network.set_offline("b", True)
    swarm.run_rounds(offline_rounds)
    save_steps(swarm, "b", weight=1000.0)
    finish_jobs(swarm, "a")
    swarm.network.set_offline("b", False)
    sent = record_messages(swarm)
    wait_until(swarm, lambda: any((sender, phase) == ("b", "offer") for sender, _, phase, _ in sent), 20)
    save_steps(swarm, "c", value=0.0, weight=10.0)
    swarm.run_rounds(5)
    assert 0.5 < get_value(swarm, "owner") <= 1


@pytest.mark.parametrize(
    "delay_rounds",
    [1.05, 0.15, pytest.param(0.05, marks=expect_failure("W321: no heartbeat has followed the announcement"))],
)
def test_an_announcement_outlasts_a_failover_while_its_trainer_is_paused(delay_rounds):
    swarm = start_swarm()
    tracker = get_node(swarm, "owner").engine._stripes[0].tracker
    route = tracker.route
    wait_until(swarm, lambda: tracker.route is not route)
    announce_steps(swarm, "ab")
    swarm.run_rounds(delay_rounds)
    swarm.devices["b"].pause()
    swarm.devices["owner"].stop()
    swarm.run_rounds(15)
    finish_jobs(swarm, "a")
    swarm.devices["b"].resume()
    swarm.run_rounds(3)
    finish_jobs(swarm, "b")
    assert get_value(swarm, "a") == pytest.approx(1)


@pytest.mark.parametrize(
    "is_list_lost", [False, pytest.param(True, marks=expect_failure("W1300: the successor reserves no weight"))]
)
def test_an_announcement_outlasts_a_restart_of_the_owner_during_a_transfer(is_list_lost):
    swarm = start_swarm()
    announce_steps(swarm, "ab")
    swarm.run_rounds(2)
    swarm.devices["b"].pause()
    transfer_count = sum_counter(swarm, "accounts_transferred")
    record_messages(
        swarm,
        lambda sender, receiver, phase: is_list_lost and sum_counter(swarm, "accounts_transferred") > transfer_count,
    )
    begin_transfer(swarm, "c")
    wait_until(swarm, lambda: sum_counter(swarm, "accounts_transferred") > transfer_count)
    swarm.network.intercept = None
    restart_peer(swarm, "owner")
    swarm.run_rounds(15)
    finish_jobs(swarm, "a")
    swarm.devices["b"].resume()
    swarm.run_rounds(3)
    finish_jobs(swarm, "b")
    assert get_value(swarm, "a") == pytest.approx(1)


def test_a_new_trainer_without_a_weight_is_announced_with_the_mean():
    swarm = start_swarm()
    save_steps(swarm, NAMES, value=0.0, weight=100.0)
    swarm.run_rounds(20)
    announce_steps(swarm, "a", 100.0)
    announce_steps(swarm, ["owner"])
    finish_jobs(swarm, "a", 100.0)
    assert get_value(swarm, "a") == pytest.approx(0.5)
    finish_jobs(swarm, ["owner"], 100.0)
    assert get_value(swarm, "a") == pytest.approx(1)


def test_a_trainer_that_makes_a_step_a_round_sends_only_the_offers_of_its_steps():
    swarm = start_swarm()
    for index in range(14):
        if index == 4:
            sent = record_messages(swarm)
        save_steps(swarm, NAMES)
        announce_steps(swarm)
        swarm.run_rounds(1)
    offers = [
        each
        for *_, message in sent
        if isinstance(message, OfferList)
        for each, hops in decode_offers(message)
        if not hops
    ]
    assert len(offers) >= 10 * len(NAMES)
    assert [each for each in offers if each.announcement and not each.manifest] == []


def test_a_closed_trainer_leaves_the_divisor_although_its_peer_runs(monkeypatch):
    swarm = start_swarm()
    Phone(monkeypatch, swarm, "b").trainer.close()
    swarm.run_rounds(1)
    finish_jobs(swarm, "a")
    assert get_value(swarm, "owner") == pytest.approx(1)


def test_an_announcement_passes_a_forwarder_that_has_suspended():
    names = [f"p{index}" for index in range(16)]
    swarm = create_swarm(names, workload=FixedWorkload({"w": np.zeros(8)}), stripe_count=1, min_cohort_count=1)
    swarm.run_rounds(10)
    [owner] = list_owners(swarm)
    names_by_id = {each.state.replica.peer_id: name for name, each in swarm.devices.items()}
    routes = {name: get_node(swarm, name).engine._stripes[0].tracker.route for name in names}
    next_hops = {name: names_by_id[each.next_hop_id] for name, each in routes.items()}
    trainer, forwarder = next(each for each in next_hops.items() if each[1] != owner)
    swarm.devices[forwarder].hand_over(3 * swarm.period_s, is_permanent=False)
    wait_until(swarm, lambda: swarm.devices[forwarder].node is None)
    swarm.run_rounds(0.02)
    assert get_node(swarm, trainer).engine._stripes[0].tracker.route is routes[trainer]
    announce_steps(swarm, [trainer])
    finish_jobs(swarm, [owner])
    finish_jobs(swarm, [trainer])
    assert get_value(swarm, owner) == pytest.approx(1)


def test_a_copy_of_a_trainer_is_in_the_divisor_of_its_inherited_step_once():
    swarm = start_swarm()
    swarm.network.set_offline("a", True)
    save_steps(swarm, "a")
    backup = swarm.take_backup("a")
    swarm.destroy_disk("a")
    swarm.add_host("copy", ["owner"])
    swarm.restore_backup(backup, "copy")
    swarm.devices["copy"].start()
    swarm.run_rounds(10)
    assert get_value(swarm, "owner") == pytest.approx(1)


def test_an_uninstalled_trainer_pads_the_cohort_only_for_a_while(monkeypatch):
    monkeypatch.setattr(recent_authors, "MAX_IDLE_BLOCK_COUNT", 5)
    swarm, changes = start_swarm(min_cohort_count=16), []
    for name in "cd":
        swarm.destroy_disk(name)
    for _ in range(7):
        value = get_value(swarm, "a")
        save_steps(swarm, "ab")
        swarm.run_rounds(2)
        changes.append(get_value(swarm, "a") - value)
    assert changes == pytest.approx([0.5] * 5 + [1] * 2)


def save_step_from_old_base(swarm):
    """Return the move of the model by a step of "a", and then one of "b" from the same base, unless that is refused."""
    swarm.submit_update("b", {"w": np.ones(8)}, as_step=True, step_weight=1.0, has_base=True)
    swarm.run_rounds(6)
    return get_value(swarm, "owner")


@pytest.mark.parametrize("phase_rounds", [0.25, 0.5, 0.75])
def test_a_step_is_stale_once_the_announcement_of_its_base_has_expired(phase_rounds):
    """W1120. The age of a base is counted in whole rounds."""
    swarm = start_swarm()
    swarm.run_rounds(phase_rounds)
    swarm.devices["b"].get_estimate()
    announce_steps(swarm, "ab")
    swarm.run_rounds(1)
    finish_jobs(swarm, "a")
    swarm.run_rounds(swarm.config.settings.staleness_limit_rounds - 3.9)
    assert save_step_from_old_base(swarm) == pytest.approx(0.5)
    swarm.devices["b"].get_estimate()
    assert save_step_from_old_base(swarm) == pytest.approx(1.5)


@pytest.mark.parametrize("restart", ["none", "before", "after"])
def test_a_higher_staleness_limit_does_not_accept_the_base_of_an_expired_announcement(restart):
    """W1120."""
    swarm = start_swarm()
    limit_rounds = swarm.config.settings.staleness_limit_rounds
    swarm.devices["b"].get_estimate()
    announce_steps(swarm, "b")
    swarm.run_rounds(limit_rounds + 5)
    announce_steps(swarm, "a")
    finish_jobs(swarm, "a")
    if restart == "before":
        restart_peer(swarm, "b")
    install_settings(swarm, swarm.devices, staleness_limit_rounds=4 * limit_rounds)
    swarm.run_rounds(3)
    if restart == "after":
        restart_peer(swarm, "b")
    assert save_step_from_old_base(swarm) == pytest.approx(1)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_new_announcement_does_not_renew_the_base_of_an_expired_one(restarts):
    """W1241. Assigning to `Trainer.weight` announces again."""
    swarm = start_swarm()
    limit_rounds = swarm.config.settings.staleness_limit_rounds
    swarm.devices["b"].get_estimate()
    announce_steps(swarm, "b")
    swarm.run_rounds(limit_rounds + 5)
    announce_steps(swarm, "a")
    finish_jobs(swarm, "a")
    install_settings(swarm, swarm.devices, staleness_limit_rounds=4 * limit_rounds)
    swarm.run_rounds(3)
    announce_steps(swarm, "b")
    if restarts:
        restart_peer(swarm, "b")
    assert save_step_from_old_base(swarm) == pytest.approx(1)
    swarm.devices["b"].get_estimate()
    assert save_step_from_old_base(swarm) == pytest.approx(2)


def test_an_extended_announcement_outlasts_a_restart_after_its_first_expiry_time():
    swarm = start_swarm()
    limit_rounds = swarm.config.settings.staleness_limit_rounds
    swarm.devices["b"].get_estimate()
    announce_steps(swarm, "b")
    install_settings(swarm, swarm.devices, staleness_limit_rounds=4 * limit_rounds)
    swarm.run_rounds(limit_rounds + 5)
    restart_peer(swarm, "b")
    swarm.run_rounds(3)
    finish_jobs(swarm, "a")
    assert save_step_from_old_base(swarm) == pytest.approx(1)
