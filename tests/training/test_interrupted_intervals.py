"""Steps that a loop takes after `interrupt` or a cut-off, in the simulator."""

import pytest

from tests.protocol.faults import expect_failure
from tests.protocol.support import restart_peer
from tests.training.simulated_peer import Phone, create_swarm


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


@pytest.mark.parametrize(
    "resumed_names",
    [
        ["a"],
        ["copy"],
        pytest.param(["a", "copy"], marks=expect_failure("W298: each copy submits it under its own update_id")),
    ],
    ids="+".join,
)
def test_deferred_progress_counts_once_after_its_disk_is_copied(monkeypatch, swarm, resumed_names):
    swarm.network.set_partition({"a"})
    restart_peer(swarm, "a")
    Phone(monkeypatch, swarm, "a").take_steps(1)
    swarm.add_host("copy", "bc")
    swarm.restore_backup(swarm.take_backup("a"), "copy").start()
    swarm.network.heal()
    for name in resumed_names:
        swarm.run_rounds(10)
        Phone(monkeypatch, swarm, name)
    # The copy's step alone counts half, since it shares the divisor with the step weight that "a" has announced.
    assert read_trained_distance(swarm) == pytest.approx(0.75, abs=0.26)
