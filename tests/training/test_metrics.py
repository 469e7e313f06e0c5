"""A recorded metric reaches the fleet without a later call to the trainer."""

import contextlib

import numpy as np
import pytest

from pushsum import Trainer
from pushsum.fleet.metrics_window import WindowMass, hash_name
from tests.peer.support import wait_until


def exit_with_error(trainer):
    with contextlib.suppress(RuntimeError), trainer:
        raise RuntimeError


STOP_FUNCTIONS = {
    "exit": lambda trainer: trainer.__exit__(None),
    "error": exit_with_error,
    "close": Trainer.close,
    "suspend": Trainer.suspend,
    "close_peer": lambda trainer: trainer.peer.close(),
    "suspend_peer": lambda trainer: trainer.peer.suspend(),
    "leave": lambda trainer: trainer.peer.leave(),
}


@pytest.mark.parametrize("kind", STOP_FUNCTIONS)
def test_a_stopping_peer_hands_the_last_value_to_its_neighbor(join_trainer, monkeypatch, kind):
    received_values, add_share = [], WindowMass.add_share

    def record_share(held, share, *arguments):
        if value := share.values.get(hash_name("accuracy")):
            received_values.append((value.mean, value.example_count))
        add_share(held, share, *arguments)

    monkeypatch.setattr(WindowMass, "add_share", record_share)
    monkeypatch.setattr("pushsum.training.metric_buffer._FLUSH_DELAY_ROUNDS", 1e6)
    # No window ends during the test.
    monkeypatch.setattr("pushsum.fleet.metrics.MIN_WINDOW_ROUNDS", 10**8)
    seed = join_trainer({"w": np.zeros(1)}, trainer_class=Trainer)
    trainer = join_trainer({"w": np.zeros(1)}, trainer_class=Trainer, seed=seed)
    wait_until(lambda: trainer.peer.get_status().group_size == 2)
    trainer.record_metric("accuracy", 0.5, example_count=100)
    STOP_FUNCTIONS[kind](trainer)
    wait_until(lambda: received_values)
    assert received_values == [(0.5, 100)]


def test_an_idle_trainer_sends_its_values(join_trainer, monkeypatch):
    trainer, example_counts = join_trainer({"w": np.zeros(1)}, trainer_class=Trainer), []
    monkeypatch.setattr(trainer.peer, "record_metric", lambda name, value, count: example_counts.append(count))
    for _ in range(1000):
        trainer.record_metric("loss", 1.0)
    wait_until(lambda: sum(example_counts) == 1000)
    trainer.close()
    assert sum(example_counts) == 1000
