"""The swarm's running statistics converge to those of the data."""

import numpy as np
import pytest

import pushsum
from pushsum.training.adapters import NumpyAdapter
from pushsum.training.roles import TensorRole
from tests.training.simulated_peer import Phone, create_swarm


@pytest.mark.parametrize(("name", "local_value"), [("running_mean", 0), ("running_mean", 2), ("batch_stats.center", 0)])
def test_joining_keeps_the_negative_entries_of_a_statistic(join_trainer, name, local_value):
    expected = np.array([1000.0, *[5.0, -5.0] * 16])
    peer = join_trainer({name: expected.copy()}, trainer_class=pushsum.Trainer).peer
    assert pushsum.Trainer(peer, model := {name: np.full_like(expected, local_value)}).synchronize()
    assert model[name] == pytest.approx(expected) and peer.get_estimate().tensors[name] == pytest.approx(expected)


@pytest.mark.parametrize("duration_rounds", [0.6, 1.0, 1.3])
def test_a_statistic_does_not_overshoot_when_steps_overlap_with_mixing(monkeypatch, duration_rounds):
    monkeypatch.setattr(NumpyAdapter, "get_roles", lambda self: dict.fromkeys(self._tensors, TensorRole.STATISTIC))
    swarm = create_swarm("abcdef")
    phone = Phone(monkeypatch, swarm, "a")
    # Otherwise the tensor would count as filled once by the first step.
    phone.take_steps(1, 0.0)
    values = []
    for _ in range(12):
        phone.take_steps(1, 5 - phone.model["w"], duration_rounds)
        values.append(phone.trainer.mixed_estimate.tensors["w"][0])
    assert max(values) < 5.05 and min(values[6:]) > 4.95
