"""What a straggler timeout, or the early start of a round, costs the steps that it omits."""

from dataclasses import replace

import pytest

from pushsum.engine.pace import Pace
from tests.protocol.faults import expect_failure
from tests.protocol.support import add_peer, are_published, sum_counter, wait_until
from tests.protocol.test_block_drafts import create_fleet, submit_noise, submit_ones


@pytest.mark.parametrize(
    "model_scale", [1.0, pytest.param(25.0, marks=expect_failure("P711: the dropped step is uploaded alone"))]
)
def test_a_step_on_a_slow_link_is_not_exposed_in_a_small_swarm(monkeypatch, model_scale):
    monkeypatch.setattr(Pace, "is_slow", False)
    size = 20_000
    swarm, names = create_fleet(7, size)
    add_peer(swarm, "slow", None, link_slowdown=100, is_dial_only=True)
    wait_until(swarm, lambda: swarm.devices["slow"].get_status().is_current, max_rounds=20)
    swarm.run_rounds(4)
    swarm.network.links = replace(swarm.network.links, model_scale=model_scale)
    submit_noise(swarm, ["slow"], size, as_step=True)
    swarm.run_rounds(0.1)
    submit_noise(swarm, names, size, as_step=True)
    swarm.run_rounds(120, lambda: are_published(swarm, [*names, "slow"]))
    assert sum_counter(swarm, "exposed_uploads") == 0


@pytest.mark.parametrize("first_count", [8, 6])
def test_new_trainers_share_the_batch_of_a_burst_of_steps(first_count):
    swarm, names = create_fleet(9)
    for name in names[:first_count]:
        submit_ones(swarm, name, as_step=True)
    swarm.run_rounds(3)
    for name in names:
        submit_ones(swarm, name, as_step=True)
        swarm.run_rounds(0.025)
    swarm.run_rounds(4)
    assert sum_counter(swarm, "exposed_uploads") == 0
