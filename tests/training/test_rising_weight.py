"""A trainer's `weight` rises after another step from its base has been published."""

import pytest

from tests.training.simulated_peer import Phone, create_swarm


@pytest.mark.parametrize("has_unpublished_step", [False, True])
def test_a_weight_that_rises_during_an_interval_keeps_the_mean_of_its_base(monkeypatch, has_unpublished_step):
    swarm = create_swarm("abc")
    first, second = Phone(monkeypatch, swarm, "a"), Phone(monkeypatch, swarm, "b")
    for phone in (first, second):
        phone.take_steps(1, 0.01)
    for phone in (first, second):
        phone.trainer.synchronize()
    swarm.run_rounds(2)
    # A block has followed the first `synchronize`, so only new trainers share a base.
    for phone in (first, second):
        phone.trainer.close()
    first, second = (Phone(monkeypatch, swarm, name, min_update_interval_rounds=0) for name in "ab")
    base_value = swarm.devices["c"].get_estimate().tensors["w"][0]
    if has_unpublished_step:
        second.take_steps(1, 0.01)
    first.take_steps(1)
    swarm.run_rounds(3)
    second.trainer.weight = 10
    second.take_steps(1)
    swarm.run_rounds(5)
    assert swarm.devices["c"].get_estimate().tensors["w"][0] - base_value == pytest.approx(1, abs=0.02)
