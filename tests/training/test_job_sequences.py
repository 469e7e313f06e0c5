"""Random sequences of real jobs on a simulated phone, compared with a plain record of their rounds.

Round i adds 1 to `w[i]`, which is averaged, and to `head[i]`, which is excluded. So each shows which rounds count.
"""

import dataclasses
import logging
import random
import threading
import types

import numpy as np
import pytest

from pushsum import BudgetError, run_training_job
from pushsum.training.job import _JobTrainer
from tests.protocol.support import FixedWorkload, add_peer, create_swarm
from tests.training.simulated_peer import Phone, SimulatedPeer, sleep_rounds

SIZE, JOB_COUNT, STALENESS_LIMIT_ROUNDS, WEIGHT = 64, 8, 10, 100
CLEAN_ENDINGS = ("max_round_count", "deadline", "interrupted", "no_examples", "budget_spent", "rejection")


class ApplicationError(Exception):
    pass


class NumpyModel:
    def create(self):
        return {"w": np.zeros(SIZE, np.float32), "head": np.zeros(SIZE, np.float32)}

    def add(self, model, values):
        for each in model.values():
            each += values
        return model

    def read(self, model, name):
        return np.array(model[name])


class TorchModel:
    def __init__(self):
        self._torch = pytest.importorskip("torch")

    def create(self):
        return self._torch.nn.ParameterDict({name: self._torch.zeros(SIZE) for name in ("w", "head")})

    def add(self, model, values):
        for each in model.values():
            each.data += self._torch.from_numpy(values)
        return model

    def read(self, model, name):
        return model[name].detach().numpy().copy()


class JaxModel(NumpyModel):
    def __init__(self):
        jax = self._jax = pytest.importorskip("jax")
        self.add = jax.jit(lambda tree, values: jax.tree.map(lambda each: each + values, tree), donate_argnums=0)

    def create(self):
        return {name: self._jax.numpy.zeros(SIZE) for name in ("w", "head")}


class JobPeer(SimulatedPeer):
    """Adds what the driver of a real peer does for a job: its budget, and its receipts at a suspend."""

    is_budget_spent = False
    receipts_at_stop = types.MappingProxyType({})

    def get_status(self):
        status = super().get_status()
        return dataclasses.replace(status, is_throttled=self.is_budget_spent, is_budget_spent=self.is_budget_spent)

    def submit_update(self, delta, **options):
        if self.is_budget_spent:
            raise BudgetError("the budget is spent")
        return super().submit_update(delta, **options)

    def suspend(self, timeout_s):
        core = self.device.node.core
        super().suspend(timeout_s)
        self.receipts_at_stop = {key: core.get_receipt(key) for key in core.state.receipts.recent}

    def add_stop_callback(self, callback):
        pass


class JobSequence:
    def __init__(self, monkeypatch, framework, seed):
        self.rng, self.framework = random.Random(seed), framework
        workload = FixedWorkload({"w": np.zeros(SIZE, np.float32)})
        self.swarm = swarm = create_swarm(
            "", workload=workload, seed=seed, staleness_limit_rounds=STALENESS_LIMIT_ROUNDS
        )
        for name in ("host", "other", "phone"):
            add_peer(swarm, name, None, weight=WEIGHT)
        swarm.run_rounds(6)
        self.host = Phone(monkeypatch, swarm, "host")
        swarm.devices["phone"].close()
        monkeypatch.setattr("pushsum.training.job.read_clock", lambda: swarm.scheduler.now)
        monkeypatch.setattr("pushsum.training.peer_monitor.Peer", JobPeer)
        monkeypatch.setattr(_JobTrainer, "join", self._join_swarm)
        # The record: all rounds, those that `evaluate` accepts, and by round the id of each saved step.
        self.round_count, self.accepted_indexes, self.update_ids = 0, [], {}
        self.expected_state, self.stale_count = {}, 0

    def run_job(self, ending):
        swarm, rng, framework = self.swarm, self.rng, self.framework
        last_index, event, first_index = rng.randrange(4), threading.Event(), self.round_count
        offline_index = rng.choice([-1, 0, 1, None, None, None])
        is_slow = rng.random() < 0.15

        def train_round(model, context):
            assert context.user_state == self.expected_state
            index, is_last = self.round_count, context.round_index == last_index
            self.round_count += 1
            assert set(np.flatnonzero(framework.read(model, "head"))) <= set(self.accepted_indexes)
            if context.round_index == offline_index:
                swarm.network.set_partition({"phone"})
            sleep_rounds(swarm, STALENESS_LIMIT_ROUNDS + 2 if is_slow and is_last else rng.choice([0.1, 1.5]))
            is_harmful = (is_last and ending == "rejection") or rng.random() < 0.1
            model = framework.add(model, np.eye(SIZE, dtype=np.float32)[index] * (np.nan if is_harmful else 1))
            context.user_state["last_index"] = index
            if is_last and not self._end_job(ending, event, context):
                return model, 0
            if not context.is_interrupted and (is_harmful or not self.peer.is_budget_spent):
                self.expected_state = {"last_index": index}
                self.accepted_indexes += [] if is_harmful else [index]
            return model, WEIGHT

        if offline_index == -1:
            swarm.network.set_partition({"phone"})
        try:
            result = run_training_job(
                "phone",
                framework.create(),
                train_round,
                credentials="",
                deadline_s=(30 if ending == "deadline" else 100) * swarm.period_s,
                suspend_timeout_s=5 * swarm.period_s,
                max_round_count=last_index + 1 if ending in ("max_round_count", "rejection") else None,
                evaluate=lambda model: 0 * framework.read(model, "head").sum(),
                interrupt_event=event,
                exclude=["head"],
                on_update=self._record_update,
            )
        except ApplicationError:
            assert ending in ("exception", "kill")
            result = None
        if swarm.devices["phone"].node:
            swarm.devices["phone"].stop(is_power_lost=True)
        swarm.network.heal()
        if result:
            self._check_result(result, ending, first_index, is_undisturbed=offline_index is None and not is_slow)

    def wait_between_jobs(self):
        gap_rounds = self.rng.choice([0, 3, 2 * STALENESS_LIMIT_ROUNDS])
        if self.rng.random() < 0.5:
            self.host.take_steps(gap_rounds, 1e-3 * np.eye(SIZE)[-1])
        else:
            self.swarm.run_rounds(gap_rounds)

    def check_swarm(self, *, has_all_results):
        """Publish what is pending. Each accepted round then counts as its receipt says, or was reported as dropped."""
        options = {"credentials": "", "max_round_count": 0, "exclude": ["head"], "on_update": self._record_update}
        result = run_training_job("phone", self.framework.create(), lambda *_: 0, suspend_timeout_s=300, **options)
        assert result.user_state == self.expected_state
        self.swarm.devices["phone"].start()
        self.swarm.run_rounds(15)
        scales = {key: self.swarm.devices["phone"].get_receipt(each).scale for key, each in self.update_ids.items()}
        assert self._list_published() == {index for index, scale in scales.items() if scale}
        if has_all_results:
            stale_count = self.stale_count + result.counters["stale_updates"]
            assert len(self.accepted_indexes) == len(self._list_published()) + stale_count

    def _end_job(self, ending, event, context):
        """Cause `ending` in the present round, and return whether that has examples."""
        if ending == "kill":
            self.swarm.devices["phone"].stop(is_power_lost=True)
        if ending in ("exception", "kill"):
            raise ApplicationError
        if ending == "interrupted":
            event.set()
        while ending == "deadline" and not context.is_interrupted:
            sleep_rounds(self.swarm, 0.5)
        self.peer.is_budget_spent = ending == "budget_spent"
        return ending != "no_examples"

    def _record_update(self, delta, receipt):
        (index,) = np.flatnonzero(np.abs(delta["w"]) > 1e-5)
        assert delta["w"][index] == pytest.approx(1) and index in self.accepted_indexes and index not in self.update_ids
        self.update_ids[index] = receipt.update_id

    def _check_result(self, result, ending, first_index, *, is_undisturbed):
        accepted = {each for each in self.accepted_indexes if each >= first_index}
        self.stale_count += result.counters["stale_updates"]
        assert (result.round_count, result.accepted_round_count) == (self.round_count - first_index, len(accepted))
        assert result.user_state == self.expected_state
        assert not (result.counters["scaled_updates"] or result.counters["diverged_updates"])
        head = self.framework.read(result.model, "head")
        assert accepted & self.update_ids.keys() <= set(np.flatnonzero(head)) <= accepted and head.max() <= 1
        np.testing.assert_allclose(self.framework.read(result.model, "w"), result.estimate.tensors["w"], atol=1e-6)
        if result.is_published:
            self.swarm.run_rounds(3)
            assert accepted <= self._list_published()
        if is_undisturbed:
            assert result.end_reason == ("max_round_count" if ending == "rejection" else ending)
            if ending in ("max_round_count", "rejection", "no_examples", "deadline", "budget_spent"):
                assert result.is_published == (not result.counters["stale_updates"])
                assert accepted <= self.update_ids.keys()

    def _list_published(self):
        values = self.swarm.devices["other"].get_estimate().tensors["w"][:-1]
        assert values.max() <= 1.001
        return set(np.flatnonzero(values > 0.005))

    def _join_swarm(self, name, model, *, settings, interrupt_event, exclude, on_update, **_):
        self.swarm.devices[name].start()
        # Opening waits this long for a first contact.
        self.swarm.run_rounds(0.2)
        self.peer = JobPeer(self.swarm, name)
        options = {"interrupt_event": interrupt_event, "exclude": exclude, "on_update": on_update}
        return _JobTrainer(self.peer, model, settings, **options)


@pytest.mark.parametrize(
    ("framework", "seed"), [*((NumpyModel, seed) for seed in range(8)), (TorchModel, 8), (JaxModel, 9), (JaxModel, 10)]
)
def test_each_round_has_one_fate_which_the_results_and_the_swarm_show(monkeypatch, caplog, framework, seed):
    caplog.set_level(logging.ERROR)
    sequence, has_all_results = JobSequence(monkeypatch, framework(), seed), bool(seed % 2)
    for _ in range(JOB_COUNT):
        sequence.run_job(sequence.rng.choice(CLEAN_ENDINGS + (() if has_all_results else ("exception", "kill"))))
        sequence.wait_between_jobs()
    sequence.check_swarm(has_all_results=has_all_results)
