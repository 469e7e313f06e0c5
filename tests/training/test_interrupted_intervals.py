"""Steps that a loop takes after `interrupt` or a cut-off, in the simulator."""

import numpy as np
import pytest

from pushsum.fleet.signed_settings import SignedSettings
from pushsum.training.interruption import CallInterruptedError, Waiter
from tests.protocol.scenarios import install_settings
from tests.protocol.support import add_peer, restart_peer
from tests.training.simulated_peer import Phone, SimulatedPeer, create_swarm


@pytest.fixture
def swarm(mixing):
    return create_swarm("abc", mixing=mixing)


def read_trained_distance(swarm):
    """Return how far the steps of the swarm's only trainer have moved another peer's estimate."""
    swarm.run_rounds(10)
    return swarm.devices["b"].get_estimate().tensors["w"] - 1


@pytest.mark.parametrize("save_count", [1, 6])
def test_a_connected_trainer_submits_all_steps_after_an_interrupt(monkeypatch, swarm, save_count):
    phone = Phone(monkeypatch, swarm, "a", steps_per_update=2)
    phone.trainer.interrupt()
    for _ in range(save_count):
        phone.take_steps(5, 0.01, duration_rounds=0)
        assert phone.trainer.synchronize()
    swarm.run_rounds(5)
    assert Phone(monkeypatch, swarm, "a").trainer.step_count == 5 * save_count
    assert read_trained_distance(swarm) == pytest.approx(0.05 * save_count)


def test_a_small_unpublished_update_does_not_replace_the_deferred_progress(monkeypatch, swarm):
    phone = Phone(monkeypatch, swarm, "a")
    swarm.network.set_partition({"a"})
    phone.take_steps(1, 0.01)
    phone.take_steps(2, 1.0)
    swarm.network.heal()
    swarm.run_rounds(10)
    Phone(monkeypatch, swarm, "a")
    assert read_trained_distance(swarm) == pytest.approx(1)


def test_deferred_progress_that_is_scaled_to_zero_saves_no_step(monkeypatch, swarm):
    phone = Phone(monkeypatch, swarm, "a")
    swarm.network.set_partition({"a"})
    phone.take_steps(1, 1.0)
    phone.take_steps(2, 0.5)
    swarm.network.heal()
    swarm.run_rounds(10)
    resumed = Phone(monkeypatch, swarm, "a")
    assert resumed.trainer.counters["scaled_updates"] == 1 and resumed.model["w"] == pytest.approx(2)
    assert swarm.devices["a"].get_status().update_count == 1
    last = Phone(monkeypatch, swarm, "a")
    assert last.trainer.step_count == resumed.trainer.step_count and not last.trainer.counters["scaled_updates"]
    last.take_steps(1, 0.25)
    assert read_trained_distance(swarm) == pytest.approx(1.25)


def test_a_sole_member_saves_the_progress_behind_a_held_step(monkeypatch):
    swarm = create_swarm("a", small_batch_policy="hold", min_aggregation_count=3)
    phone = Phone(monkeypatch, swarm, "a")
    phone.take_steps(1, 0.5)
    phone.take_steps(2, 1.0)
    assert phone.trainer.synchronize() and len(phone.updates) == 1
    restart_peer(swarm, "a")
    resumed = Phone(monkeypatch, swarm, "a")
    assert resumed.trainer.step_count == 3 and resumed.model["w"] == pytest.approx(3)

    for name in "bc":
        add_peer(swarm, name)
    swarm.run_rounds(5)
    for name in "bc":
        Phone(monkeypatch, swarm, name).take_steps(1, 0.5)
    swarm.run_rounds(10)
    assert resumed.trainer.synchronize()
    assert [delta["w"] for delta, _ in resumed.updates] == [pytest.approx(1)]


def test_a_reconnection_for_new_settings_keeps_the_progress_behind_a_held_step(monkeypatch):
    swarm = create_swarm("abc", small_batch_policy="hold", min_aggregation_count=3)
    phone = Phone(monkeypatch, swarm, "a")
    phone.take_steps(3, 1.0)
    phone.model["w"] += 1
    install_settings(swarm, "a", small_batch_policy="upload")
    phone.trainer.peer.get_settings = lambda: SignedSettings(1, swarm.config.settings)
    assert not swarm.devices["a"].get_status().is_current
    assert phone.trainer.synchronize() and len(phone.updates) == 1
    swarm.run_rounds(10)
    assert phone.trainer.synchronize()
    assert read_trained_distance(swarm) == pytest.approx(2)


def test_offline_steps_after_an_interrupt_count_as_their_mean(monkeypatch, swarm):
    swarm.network.set_partition({"a"})
    restart_peer(swarm, "a")
    phone = Phone(monkeypatch, swarm, "a")
    phone.trainer.interrupt()
    phone.take_steps(4)
    assert phone.trainer.synchronize()
    swarm.network.heal()
    swarm.run_rounds(10)
    assert Phone(monkeypatch, swarm, "a").trainer.counters["scaled_updates"] == 1
    assert read_trained_distance(swarm) == pytest.approx(1)


@pytest.mark.parametrize("resumed_names", [["a"], ["copy"], ["a", "copy"]], ids="+".join)
def test_deferred_progress_counts_once_after_its_disk_is_copied(monkeypatch, swarm, resumed_names):
    swarm.network.set_partition({"a"})
    restart_peer(swarm, "a")
    Phone(monkeypatch, swarm, "a").take_steps(1)
    swarm.add_host("copy", "bc")
    swarm.restore_backup(swarm.take_backup("a"), "copy").start()
    swarm.network.heal()
    for name in resumed_names:
        swarm.run_rounds(10)
        assert Phone(monkeypatch, swarm, name).trainer.counters["stale_updates"] == (name == "copy")
    assert read_trained_distance(swarm) == pytest.approx(int("a" in resumed_names))


def test_an_earlier_runs_stale_progress_takes_no_new_training_with_it(monkeypatch):
    swarm = create_swarm("abc", small_batch_policy="hold", min_aggregation_count=3)
    Phone(monkeypatch, swarm, "a", mix_timeout_rounds=0).take_steps(2, 4.0)
    swarm.devices["a"].stop()
    swarm.run_rounds(50)
    swarm.devices["a"].start()
    swarm.run_rounds(5)
    # The first step still waits for a batch, so this one is deferred too.
    phone = Phone(monkeypatch, swarm, "a", mix_timeout_rounds=0)
    phone.take_steps(1, 0.5)
    for name in "bc":
        Phone(monkeypatch, swarm, name).take_steps(1)
    swarm.run_rounds(5)
    assert phone.trainer.synchronize()
    assert phone.updates[0][0]["w"] == pytest.approx(0.5)


def test_a_held_plain_update_does_not_block_the_trainer_of_its_peer(monkeypatch):
    """H1165."""
    swarm = create_swarm("abc", small_batch_policy="hold", min_aggregation_count=3)
    SimulatedPeer(swarm, "a").submit_update({"w": np.ones(8)}, update_id="plain", base=None)
    phones = [Phone(monkeypatch, swarm, name, mix_timeout_rounds=0) for name in "abc"]
    for _ in range(3):
        for phone in phones:
            phone.take_steps(1)
        swarm.run_rounds(5)
    assert swarm.devices["a"].get_status().mixed_update_index == 0
    assert [len(phone.updates) for phone in phones] == [3, 3, 3]
    assert read_trained_distance(swarm) == pytest.approx(3, rel=1e-2)


def test_a_load_under_deferred_progress_is_no_further_interval(monkeypatch):
    swarm = create_swarm("abc", small_batch_policy="hold", min_aggregation_count=3)
    phone, step = Phone(monkeypatch, swarm, "a", mix_timeout_rounds=0), np.random.default_rng(0).normal(size=8) / 100
    phone.take_steps(2, step)
    # A join changes the estimate while the first step waits for a batch. Loading that rounds the deferred progress.
    add_peer(swarm, "d", 1000.0)
    swarm.run_rounds(5)
    phone.trainer._load_latest_estimate()
    assert phone.trainer.counters["deferred_updates"] == 1 and phone.model["w"][0] > 100
    for name in "bc":
        Phone(monkeypatch, swarm, name).take_steps(1)
    swarm.run_rounds(5)
    phone.trainer._load_latest_estimate()
    assert phone.updates[1][0]["w"] == pytest.approx(step)


def test_a_new_trainer_counts_an_earlier_ones_step_that_was_dropped(monkeypatch):
    swarm = create_swarm("abc", staleness_limit_rounds=5)
    other, phone = (Phone(monkeypatch, swarm, name) for name in "ba")
    phone.trainer.interrupt()
    phone.take_steps(1)
    assert phone.trainer.synchronize()
    swarm.devices["a"].stop()
    other.take_steps(30, 0.01)
    swarm.devices["a"].start()
    swarm.run_rounds(10)
    assert swarm.devices["a"].get_receipt(phone.updates[0][1].update_id).scale == 0
    assert Phone(monkeypatch, swarm, "a").trainer.counters["stale_updates"] == 1


def test_a_suspend_whose_last_progress_is_stale_returns_false(monkeypatch, swarm):
    phone = Phone(monkeypatch, swarm, "a")
    phone.model["w"] += 1
    swarm.run_rounds(50)
    assert not phone.trainer.suspend(100)
    assert read_trained_distance(swarm) == pytest.approx(0)


@pytest.mark.parametrize("method_name", ["synchronize", "suspend"])
def test_an_interrupt_during_the_last_save_does_not_abandon_it(monkeypatch, swarm, method_name):
    def run_call(waiter, function):
        waiter.interrupt_event.set()
        if not waiter._finishes_calls:
            raise CallInterruptedError("the trainer was interrupted before the peer answered")
        return function()

    phone = Phone(monkeypatch, swarm, "a", steps_per_update=10)
    phone.take_steps(3)
    monkeypatch.setattr(Waiter, "run_call", run_call)
    getattr(phone.trainer, method_name)()
    assert read_trained_distance(swarm) == pytest.approx(3)


@pytest.mark.parametrize("policy", ["hold", "upload"])
def test_a_trainer_logs_that_its_step_lacks_a_batch(monkeypatch, caplog, policy):
    swarm = create_swarm("abc", small_batch_policy=policy, min_aggregation_count=3)
    Phone(monkeypatch, swarm, "a").take_steps(3)
    assert caplog.text.count("min_aggregation_count authors at the same time (member_count=3") == (policy == "hold")


@pytest.mark.parametrize("restarts", [False, True])
def test_progress_that_an_interrupt_has_deferred_is_not_averaged_with_the_next_run(monkeypatch, swarm, restarts):
    """W1121."""
    phone = Phone(monkeypatch, swarm, "a")
    phone.trainer.interrupt()
    for _ in range(2):
        phone.take_steps(1, duration_rounds=0)
        assert phone.trainer.synchronize()
    if restarts:
        restart_peer(swarm, "a")
    Phone(monkeypatch, swarm, "a").take_steps(1)
    assert read_trained_distance(swarm) == pytest.approx(3)


def test_a_join_waits_at_most_mix_timeout_rounds_for_an_earlier_step_that_lacks_a_batch(monkeypatch):
    swarm = create_swarm("abc", small_batch_policy="hold")
    phone = Phone(monkeypatch, swarm, "a")
    phone.trainer.interrupt()
    for _ in range(2):
        phone.take_steps(1, duration_rounds=0)
        phone.trainer.synchronize()
    start_time = swarm.scheduler.now
    trainer = Phone(monkeypatch, swarm, "a", mix_timeout_rounds=3).trainer
    assert (swarm.scheduler.now - start_time) / swarm.period_s == pytest.approx(3, abs=0.2)
    assert not trainer.counters["mix_timeouts"] and swarm.devices["a"].get_status().update_count == 1
