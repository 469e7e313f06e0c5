"""H481: jobs whose example counts vary from round to round still move the model by about their mean."""

import random
import types

import numpy as np
import pytest

from pushsum import run_training_job
from pushsum.training.job import _JobTrainer
from tests.protocol.support import FixedWorkload, add_peer, create_swarm
from tests.training.simulated_peer import Phone, SimulatedPeer, SimulatedThread, join_threads, sleep_rounds

PHONE_COUNT, ROUND_COUNT, SIGMA = 10, 16, 0.7


class JobPeer(SimulatedPeer):
    receipts_at_stop = types.MappingProxyType({})

    def add_stop_callback(self, callback):
        pass


@pytest.mark.parametrize("has_equal_durations", [True, False])
def test_a_round_of_all_jobs_moves_the_model_by_about_their_mean(monkeypatch, has_equal_durations):
    swarm, rng = create_swarm("", workload=FixedWorkload({"w": np.zeros(8)}), min_cohort_count=1), random.Random(0)
    names = [f"p{index}" for index in range(PHONE_COUNT)]
    for name in ("host", *names):
        add_peer(swarm, name, None, weight=500)
    swarm.run_rounds(8)
    Phone(monkeypatch, swarm, "host").trainer.close()

    def join_swarm(name, model, *, settings, interrupt_event, **_):
        return _JobTrainer(JobPeer(swarm, name), model, settings, interrupt_event=interrupt_event)

    def train_round(model, context):
        factor = rng.lognormvariate(-(SIGMA**2) / 2, SIGMA)
        sleep_rounds(swarm, 0.8 if has_equal_durations else 0.7 * factor)
        model["w"] += 1
        return 500 * factor

    def run_job(name):
        run_training_job(name, {"w": np.zeros(8)}, train_round, credentials="", max_round_count=ROUND_COUNT)

    monkeypatch.setattr("pushsum.training.job.read_clock", lambda: swarm.scheduler.now)
    monkeypatch.setattr(_JobTrainer, "join", join_swarm)
    join_threads(swarm, [SimulatedThread(swarm.scheduler, lambda name=name: run_job(name)) for name in names])
    assert 0.9 < swarm.devices["host"].get_estimate().tensors["w"][0] / ROUND_COUNT < 1.1
