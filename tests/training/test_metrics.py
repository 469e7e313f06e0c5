"""A recorded metric reaches the fleet without a later call to the trainer."""

import contextlib

import numpy as np
import pytest

from pushsum import Trainer
from pushsum.metrics.results import MetricValue
from pushsum.metrics.totals import build_window
from tests.peer.support import wait_until


def exit_with_error(trainer):
    with contextlib.suppress(RuntimeError), trainer:
        raise RuntimeError


STOP_FUNCTIONS = {
    "exit": lambda trainer: trainer.__exit__(None),
    "error": exit_with_error,
    "close": Trainer.close,
    "suspend": lambda trainer: trainer.suspend(20),
    "close_peer": lambda trainer: trainer.peer.close(),
    "suspend_peer": lambda trainer: trainer.peer.suspend(),
    "leave": lambda trainer: trainer.peer.leave(),
}


@pytest.mark.parametrize("kind", STOP_FUNCTIONS)
def test_a_stopping_peer_hands_the_last_value_to_its_neighbor(join_trainer, monkeypatch, kind):
    def list_held_sums():
        windows = list(seed.peer._driver._core.node.metrics.sums.values())
        return [each.content for sums in windows for each in list(sums.values())]

    monkeypatch.setattr("pushsum.training.metric_buffer._FLUSH_DELAY_ROUNDS", 1e6)
    # No window ends during the test.
    monkeypatch.setattr("pushsum.metrics.schedule.MIN_WINDOW_ROUNDS", 10**8)
    seed = join_trainer({"w": np.zeros(1)}, trainer_class=Trainer)
    trainer = join_trainer({"w": np.zeros(1)}, trainer_class=Trainer, seed=seed)
    wait_until(lambda: trainer.peer.get_status().connection_count)
    trainer.record_metric("accuracy", 0.5, example_count=100)
    STOP_FUNCTIONS[kind](trainer)
    wait_until(list_held_sums)
    assert build_window(list_held_sums(), 1).metrics == {"accuracy": MetricValue(0.5, 100)}


def test_an_idle_trainer_sends_its_values(join_trainer, monkeypatch):
    trainer, example_counts = join_trainer({"w": np.zeros(1)}, trainer_class=Trainer), []
    monkeypatch.setattr(trainer.peer, "record_metric", lambda name, value, count: example_counts.append(count))
    for _ in range(1000):
        trainer.record_metric("loss", 1.0)
    wait_until(lambda: sum(example_counts) == 1000)
    trainer.close()
    assert sum(example_counts) == 1000
