"""Short jobs in shared slots. The fleet runs the real `run_training_job` in the simulator."""

import dataclasses
import math
import random
import types

import numpy as np
import pytest

from pushsum import InvalidInputError, TrainerSettings, WakeSchedule, run_training_job
from pushsum.training.job import _JobTrainer
from tests.training.fleet import MODEL_SIZE, Fleet
from tests.training.simulated_peer import SimulatedPeer, SimulatedThread, join_threads, sleep_rounds

SCHEDULE = WakeSchedule(period_s=900, offset_s=100)
DEADLINE_S, NIGHTLY_UPDATE_COUNT = 540, 8


class BudgetedPeer(SimulatedPeer):
    """The simulator counts no budget, so `max_round_count` stands for its end."""

    def get_status(self):
        return dataclasses.replace(super().get_status(), budget_remaining_s=1e5)


class JobFleet:
    """Phones that are off between their jobs."""

    def __init__(self, monkeypatch, phone_count, **settings):
        self.fleet = Fleet(monkeypatch, "auto", phone_count, has_budgets=True, staleness_limit_rounds=40, **settings)
        self.swarm = swarm = self.fleet.swarm
        self.fleet.stop_phones()
        monkeypatch.setattr("pushsum.training.job.read_clock", lambda: swarm.scheduler.now)
        monkeypatch.setattr("pushsum.training.job.time", types.SimpleNamespace(time=lambda: swarm.scheduler.now))
        monkeypatch.setattr(_JobTrainer, "join", self._join_swarm)

    def run_job(self, name, train_round=None, **options):
        def approach_optimum(model, context):
            sleep_rounds(self.swarm, 0.1)
            model["w"] += 0.1 * (1 - model["w"])
            return 100

        options = {"credentials": "", "schedule": SCHEDULE, "deadline_s": DEADLINE_S} | options
        start_time = self.swarm.scheduler.now
        result = run_training_job(name, {"w": np.zeros(MODEL_SIZE)}, train_round or approach_optimum, **options)
        assert self.swarm.scheduler.now - start_time <= options["deadline_s"]
        if self.swarm.devices[name].node:
            self.swarm.devices[name].close()
        return result

    def run_slot(self, latenesses_s, **options):
        """Start one job for each lateness in the next slot, and return their results."""
        swarm, slot_time = self.swarm, SCHEDULE.compute_wake_time(self.swarm.scheduler.now)

        def run_phone(name, lateness_s):
            sleep_rounds(swarm, (slot_time + lateness_s - swarm.scheduler.now) / swarm.period_s)
            return self.run_job(name, **{"max_round_count": NIGHTLY_UPDATE_COUNT} | options)

        jobs = zip(self.fleet.names, latenesses_s, strict=False)
        threads = [SimulatedThread(swarm.scheduler, lambda each=each: run_phone(*each)) for each in jobs]
        join_threads(swarm, threads, 300)
        return [each.future.result() for each in threads]

    def _join_swarm(self, name, model, *, settings, interrupt_event, on_update=None, **_):
        self.swarm.devices[name].start()
        peer = BudgetedPeer(self.swarm, name, self.fleet.checker.acknowledge_step)
        return _JobTrainer(peer, model, settings, interrupt_event=interrupt_event, on_update=on_update)


@pytest.mark.parametrize(
    ("wall_time", "expected_delay_s", "expected_wake_time"),
    [(1000, 180, 1900), (1100, 80, 1900), (1360, 0, 1900), (1361, None, 1900), (1899, None, 1900), (99, None, 100)],
)
def test_a_job_waits_for_the_start_of_training_or_the_next_slot(wall_time, expected_delay_s, expected_wake_time):
    assert SCHEDULE.compute_training_delay_s(wall_time) == expected_delay_s
    assert SCHEDULE.compute_wake_time(wall_time) == expected_wake_time


@pytest.mark.parametrize("name", ["period_s", "offset_s", "start_delay_s"])
@pytest.mark.parametrize("value", [math.nan, math.inf, 10**400, True, "900"])
def test_a_schedule_needs_finite_numbers(name, value):
    with pytest.raises(InvalidInputError, match=name):
        WakeSchedule(**{name: value})


def test_16_phones_that_start_minutes_late_fill_every_batch(monkeypatch):
    jobs, rng = JobFleet(monkeypatch, 16), random.Random(0)
    latenesses_s = [*(rng.uniform(0, 170) for _ in range(14)), 220, 400]
    *on_time, late, missed = jobs.run_slot(latenesses_s)
    assert [each.counters["updates"] for each in on_time] == [NIGHTLY_UPDATE_COUNT] * 14
    assert late.counters["updates"] >= 3 and missed.end_reason == "missed_slot"
    assert min(jobs.fleet.checker.batch_sizes) >= 8
    assert {each.next_wake_time for each in (*on_time, late, missed)} == {1000}


def test_a_step_without_a_batch_ends_the_job_and_is_published_in_the_next_slot(monkeypatch):
    jobs = JobFleet(monkeypatch, 8, small_batch_policy="hold")
    results = jobs.run_slot([0, 60, 120], deadline_s=math.inf, settings=TrainerSettings(budget_timeout_rounds=3))
    outcomes = {(each.end_reason, each.is_published, each.round_count, each.counters["updates"]) for each in results}
    assert outcomes == {("blocked", False, 2, 2)}
    results = jobs.run_slot([0] * 8, max_round_count=1)
    assert [each.is_published for each in results] == [False] * 3 + [True] * 5
    assert jobs.fleet.checker.batch_sizes == [8, 8]


def test_first_steps_without_a_weight_count_as_their_mean(monkeypatch):
    """The phones have joined with far less than their example counts, and finish in different rounds."""

    def run_phone(index, name):
        def train_round(model, context):
            sleep_rounds(jobs.swarm, (1, 5, 6)[index])
            return {"w": np.ones(MODEL_SIZE)}, 1e6

        return jobs.run_job(name, train_round, schedule=None, max_round_count=1)

    jobs = JobFleet(monkeypatch, 3)
    jobs.swarm.run_rounds(10)
    phones = enumerate(jobs.fleet.names)
    threads = [SimulatedThread(jobs.swarm.scheduler, lambda each=each: run_phone(*each)) for each in phones]
    join_threads(jobs.swarm, threads)
    assert [each.future.result().round_count for each in threads] == [1] * 3
    assert jobs.fleet.get_estimate() == pytest.approx(1, rel=1e-2)


def test_a_job_without_a_deadline_saves_two_rounds_offline_and_is_then_blocked(monkeypatch):
    fleet = JobFleet(monkeypatch, 1)
    monkeypatch.setattr(BudgetedPeer, "get_status", SimulatedPeer.get_status)
    fleet.swarm.network.set_partition({"phone0"})
    result = fleet.run_job("phone0", schedule=None, deadline_s=math.inf, max_round_count=100)
    assert (result.end_reason, result.round_count, result.counters["updates"]) == ("blocked", 2, 2)


@pytest.mark.parametrize("counter_name", ["exposed_steps", "exposed_uploads"])
def test_a_job_warns_of_exposure_only_for_steps(monkeypatch, caplog, counter_name):
    def get_status(peer):
        return dataclasses.replace(SimulatedPeer.get_status(peer), counters={counter_name: 1})

    monkeypatch.setattr(BudgetedPeer, "get_status", get_status)
    JobFleet(monkeypatch, 1).run_slot([0], max_round_count=0)
    assert ("were exposed" in caplog.text) == (counter_name == "exposed_steps")


def test_a_job_saves_the_deferred_progress_of_a_trainer_as_a_step_of_its_own(monkeypatch):
    jobs, deltas = JobFleet(monkeypatch, 1), []
    monkeypatch.setattr(BudgetedPeer, "get_status", SimulatedPeer.get_status)
    phone = jobs.fleet.start_phone("phone0")
    jobs.swarm.network.set_partition({"phone0"})
    jobs.swarm.run_rounds(8)
    phone.take_steps(1, 0.25)
    assert (phone.trainer.counters["deferred_updates"], phone.trainer.counters["updates"]) == (1, 0)
    jobs.swarm.devices["phone0"].close()
    jobs.swarm.network.heal()
    result = jobs.run_job("phone0", schedule=None, max_round_count=1, on_update=lambda delta, _: deltas.append(delta))
    assert result.is_published
    assert len(deltas) == 2 and deltas[0]["w"] == pytest.approx(0.25)
