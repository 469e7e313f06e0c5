"""Trainers that save updates at different rates, in the simulator."""

import numpy as np
import pytest

from tests.protocol.support import add_peer, create_swarm
from tests.training.simulated_peer import Phone

NAMES, WEIGHTS, OPTIMA = "abc", (1, 2, 3), (-30, 0, 30)


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
@pytest.mark.parametrize("periods", [(1, 1, 1), (2, 1, 1), (1, 1, 2)])
def test_a_trainer_counts_by_its_weight_times_its_update_rate(monkeypatch, mixing, periods):
    swarm = create_swarm("a", mixing=mixing)
    for name, weight in zip(NAMES[1:], WEIGHTS[1:], strict=True):
        add_peer(swarm, name, 1.0, seeds=["a"], weight=weight)
    swarm.run_rounds(10)
    phones, values = [Phone(monkeypatch, swarm, name) for name in NAMES], []
    for index in range(60):
        for phone, optimum, period in zip(phones, OPTIMA, periods, strict=True):
            if index % period == 0:
                phone.take_steps(1, 0.05 * (optimum - phone.model["w"]))
                values.append(phone.trainer.mixed_estimate.tensors["w"][0])
    expected = np.average(OPTIMA, weights=np.divide(WEIGHTS, periods))
    assert np.mean(values[-30:]) == pytest.approx(expected, abs=4)
