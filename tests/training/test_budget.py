"""Trainers whose peers have a budget."""

import dataclasses
import logging
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np
import pytest

from pushsum import Budget, Client, Trainer, TrainerSettings
from pushsum.cluster import Cluster
from pushsum.training.checkpoint import decode_checkpoint
from tests.peer.support import TIMEOUT_S, wait_until

PARAMETER_COUNT = 50_000
SETTINGS = TrainerSettings(steps_per_update=1, budget_timeout_rounds=np.inf)


def create_model():
    return {"w": np.random.default_rng(0).standard_normal(PARAMETER_COUNT, np.float32)}


def train_until_interrupted(trainer, model, seed):
    rng = np.random.default_rng(seed)
    while not trainer.is_interrupted:
        model["w"] += 0.02 * rng.standard_normal(PARAMETER_COUNT, np.float32)
        trainer.step()


def assert_peer_suspends(trainer):
    """The trainer's own result must be False if, and only if, a throttle has deferred its last interval."""
    suspend_peer, checkpoints = trainer.peer.suspend, []

    def suspend_after_reading_checkpoint(timeout_s):
        checkpoint = trainer.peer.get_checkpoint()
        suspend_peer(timeout_s)
        checkpoints.append(decode_checkpoint(checkpoint))

    trainer.peer.suspend = suspend_after_reading_checkpoint
    is_handed_over = trainer.suspend(TIMEOUT_S)
    (checkpoint,) = checkpoints
    assert is_handed_over == (not checkpoint.deferred_progress)


def test_a_step_waits_while_the_peer_is_dormant_and_an_interrupt_ends_that(join_trainer, caplog):
    host, model = join_trainer(create_model(), trainer_class=Trainer), create_model()
    budget = Budget(duration_s=1e6, network_bytes=1e7)
    # Otherwise a stall of the process for 250 ms while the first step waits causes a true warning.
    settings = dataclasses.replace(SETTINGS, mix_timeout_rounds=1e6)
    trainer = join_trainer(model, trainer_class=Trainer, seed=host, settings=settings, budget=budget)
    thread = threading.Thread(target=train_until_interrupted, args=(trainer, model, 1), daemon=True)
    thread.start()
    wait_until(lambda: trainer.peer.get_status().phase == "dormant" and not trainer.mixed_estimate.is_current)
    step_count, round_index = trainer.step_count, host.peer.get_status().round_index
    wait_until(lambda: host.peer.get_status().round_index > round_index + 10)
    assert trainer.step_count <= step_count + 1
    trainer.interrupt()
    thread.join()
    assert_peer_suspends(trainer)
    assert [record for record in caplog.records if record.levelno >= logging.WARNING] == []


def test_a_block_that_ends_while_its_peer_is_throttled_saves_its_progress(join_trainer):
    model, budget = create_model(), Budget(duration_s=1e6, disk_bytes=8e7, is_paced=False)
    with join_trainer(model, trainer_class=Trainer, settings=SETTINGS, budget=budget) as trainer:
        trainer.peer.save_checkpoint = mock.Mock(wraps=trainer.peer.save_checkpoint)
        status = dataclasses.replace(trainer.peer.get_status(), is_throttled=True, is_current=False)
        trainer.peer.get_status = lambda: status
        model["w"] += 1
    assert decode_checkpoint(trainer.peer.save_checkpoint.call_args.args[0]).deferred_progress["w"] == pytest.approx(1)


def test_peers_with_different_budgets_spend_them_and_every_update_counts(tmp_path):
    budgets = {
        2: Budget(duration_s=15, network_bytes=6e6),
        3: Budget(duration_s=15, disk_bytes=2.5e7),
        4: Budget(duration_s=5, network_bytes=4.5e6, disk_bytes=4e7),
    }
    scaled_deltas = []

    def run_phone(index):
        model, budget = create_model(), budgets[index]
        with Client(cluster.get_client(index).socket_path) as client:
            updates = []
            trainer = Trainer(client, model, SETTINGS, on_update=lambda *update: updates.append(update))
            train_until_interrupted(trainer, model, index)
            wait_until(lambda: client.get_status().phase == "dormant")
            counters = client.get_status().counters
            assert counters["bytes_sent"] <= (budget.network_bytes or np.inf)
            assert counters["disk_bytes_written"] <= (budget.disk_bytes or np.inf)
            scaled_deltas.extend(client.get_receipt(each.update_id).scale * delta["w"] for delta, each in updates)
            assert_peer_suspends(trainer)

    with Cluster(tmp_path, round_period_s=0.1) as cluster, ThreadPoolExecutor() as executor:
        for index in range(5):
            cluster.start_peer(index, model=create_model(), budget=budgets.get(index))
        list(executor.map(run_phone, budgets))
        assert len(scaled_deltas) >= len(budgets)
        expected, host = create_model()["w"] + sum(scaled_deltas) / 5, cluster.get_client(0)
        wait_until(
            lambda: np.linalg.norm(host.get_estimate().tensors["w"] - expected) <= 1e-3 * np.linalg.norm(expected)
        )
        report = cluster.audit()
        assert report.is_balanced and report.live_weight == 5
