"""The swarm's running statistics converge to those of the data."""

import numpy as np
import pytest

import pushsum


@pytest.mark.parametrize(("name", "local_value"), [("running_mean", 0), ("running_mean", 2), ("batch_stats.center", 0)])
def test_joining_keeps_the_negative_entries_of_a_statistic(join_trainer, name, local_value):
    expected = np.array([1000.0, *[5.0, -5.0] * 16])
    peer = join_trainer({name: expected.copy()}, trainer_class=pushsum.Trainer).peer
    assert pushsum.Trainer(peer, model := {name: np.full_like(expected, local_value)}).synchronize()
    assert model[name] == pytest.approx(expected) and peer.get_estimate().tensors[name] == pytest.approx(expected)
