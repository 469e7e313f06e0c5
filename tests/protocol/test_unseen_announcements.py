"""Steps from one base count at most their mean although a peer has lost, or never had, one of their announcements."""

import pytest

from tests.protocol.faults import expect_failure, get_value
from tests.protocol.support import restart_peer
from tests.protocol.test_announcements import announce_steps, finish_jobs, start_swarm


def finish_paused_jobs(swarm):
    """Return the model's move by a step of "a", and then one of the paused "b"."""
    swarm.run_rounds(8)
    base_value = get_value(swarm, "a")
    finish_jobs(swarm, "a")
    swarm.devices["b"].resume()
    swarm.run_rounds(3)
    finish_jobs(swarm, "b")
    return get_value(swarm, "a") - base_value


def pause_announced_trainer(swarm):
    announce_steps(swarm, "ab")
    swarm.run_rounds(2)
    swarm.devices["b"].pause()
    swarm.run_rounds(6)


def test_a_silent_trainer_outlasts_a_failover_after_a_block_of_older_bases():
    swarm = start_swarm()
    announce_steps(swarm, "c")
    finish_jobs(swarm, "d")
    pause_announced_trainer(swarm)
    finish_jobs(swarm, "c")
    swarm.devices["owner"].stop()
    assert finish_paused_jobs(swarm) == pytest.approx(1)


def test_a_silent_trainer_outlasts_a_restart_of_the_owner():
    swarm = start_swarm()
    pause_announced_trainer(swarm)
    restart_peer(swarm, "owner")
    assert finish_paused_jobs(swarm) == pytest.approx(1)


@pytest.mark.parametrize(
    "delay_rounds", [0, pytest.param(3, marks=expect_failure("W701: the block arrives between the rise and the step"))]
)
def test_a_weight_that_rises_before_its_peer_knows_of_the_first_block_keeps_the_mean(delay_rounds):
    swarm = start_swarm()
    announce_steps(swarm, "a", 4.0)
    announce_steps(swarm, "b")
    swarm.run_rounds(1)
    swarm.devices["b"].pause()
    finish_jobs(swarm, "a", 4.0)
    swarm.devices["b"].resume()
    announce_steps(swarm, "b", 16.0)
    if delay_rounds:
        swarm.run_rounds(delay_rounds)
    finish_jobs(swarm, "b", 16.0)
    swarm.run_rounds(3)
    assert get_value(swarm, "owner") == pytest.approx(1)


@expect_failure("W701: a peer keeps the base of an announced step only in memory")
def test_a_step_keeps_its_base_if_its_peer_restarts_before_it_is_saved():
    swarm = start_swarm()
    announce_steps(swarm, "ab")
    finish_jobs(swarm, "a")
    restart_peer(swarm, "b")
    swarm.run_rounds(3)
    finish_jobs(swarm, "b")
    assert get_value(swarm, "owner") == pytest.approx(1)
