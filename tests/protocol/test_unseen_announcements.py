"""Steps from one base count at most their mean although a peer has lost, or never had, one of their announcements."""

import pytest

from tests.protocol.faults import expect_failure, get_value
from tests.protocol.support import get_node, restart_peer, wait_until
from tests.protocol.test_announcements import announce_steps, finish_jobs, save_steps, start_swarm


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


@pytest.mark.parametrize("delay_rounds", [0, 5])
def test_a_trainer_that_begins_during_a_failover_does_not_replace_a_silent_one(delay_rounds):
    swarm = start_swarm()
    announce_steps(swarm, "b")
    swarm.run_rounds(2)
    swarm.devices["b"].pause()
    swarm.devices["owner"].stop()
    swarm.run_rounds(delay_rounds)
    announce_steps(swarm, "a")
    assert finish_paused_jobs(swarm) == pytest.approx(1)


def test_a_restarted_trainer_that_had_withdrawn_does_not_replace_a_silent_one():
    """Its disk is the same as if the last heartbeat had counted it. See journal/bugs/H1122."""
    swarm = start_swarm()
    finish_jobs(swarm, "a")
    announce_steps(swarm, "b")
    swarm.run_rounds(2)
    swarm.devices["b"].pause()
    swarm.devices["owner"].stop()
    restart_peer(swarm, "a")
    announce_steps(swarm, "a")
    assert finish_paused_jobs(swarm) == pytest.approx(1)


@expect_failure("H1122: the owner adds a restarted trainer to a weight that already has it")
def test_a_trainer_that_restarts_with_the_owner_counts_once_in_the_divisor():
    swarm = start_swarm()
    announce_steps(swarm, "ab")
    swarm.run_rounds(2)
    save_steps(swarm, "ab", value=0.0)
    wait_until(swarm, lambda: swarm.devices["a"].get_status().mixed_update_index == 2)
    for name in ("owner", "a"):
        restart_peer(swarm, name)
    announce_steps(swarm, "ab")
    swarm.run_rounds(4)
    save_steps(swarm, "ab")
    swarm.run_rounds(4)
    assert get_value(swarm, "owner") == pytest.approx(1)


def test_a_silent_trainer_outlasts_a_restart_of_the_owner():
    swarm = start_swarm()
    pause_announced_trainer(swarm)
    restart_peer(swarm, "owner")
    assert finish_paused_jobs(swarm) == pytest.approx(1)


@pytest.mark.parametrize("delay_rounds", [0, 3])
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


def test_a_weight_that_rises_before_the_first_block_counts_whole():
    swarm = start_swarm()
    announce_steps(swarm, "ab")
    swarm.run_rounds(1)
    announce_steps(swarm, "b", 3.0)
    finish_jobs(swarm, "a")
    assert get_value(swarm, "owner") == pytest.approx(0.25)
    finish_jobs(swarm, "b", 3.0)
    assert get_value(swarm, "owner") == pytest.approx(1)


def stop_peer(swarm, name, *, is_permanent=False):
    device = swarm.devices[name]
    device.hand_over(is_permanent=is_permanent)
    wait_until(swarm, lambda: device.node is None)


@pytest.mark.parametrize("is_suspended", [False, True])
@pytest.mark.parametrize("is_first_block_earlier", [False, True])
def test_a_step_keeps_its_base_if_its_peer_restarts_before_it_is_saved(is_suspended, is_first_block_earlier):
    swarm = start_swarm()
    announce_steps(swarm, "ab")
    swarm.run_rounds(0.5)
    finish_jobs(swarm, "a" * is_first_block_earlier)
    if is_suspended:
        stop_peer(swarm, "b")
    else:
        swarm.devices["b"].stop(is_power_lost=True)
    finish_jobs(swarm, "a" * (not is_first_block_earlier))
    swarm.devices["b"].start()
    swarm.run_rounds(3)
    finish_jobs(swarm, "b")
    assert get_value(swarm, "owner") == pytest.approx(1)


def test_a_step_keeps_its_base_if_the_wall_clock_is_set_during_a_restart():
    swarm = start_swarm()
    announce_steps(swarm, "ab")
    finish_jobs(swarm, "a")
    restart_peer(swarm, "b", wall_error_s=20_000)
    swarm.run_rounds(3)
    finish_jobs(swarm, "b")
    assert get_value(swarm, "owner") == pytest.approx(1)


def test_a_restarted_peer_announces_its_next_step_beside_a_pending_one():
    swarm = start_swarm()
    swarm.network.set_offline("b", True)
    save_steps(swarm, "b", value=0.0)
    announce_steps(swarm, "b")
    swarm.network.set_offline("b", False)
    restart_peer(swarm, "b")
    swarm.run_rounds(8)
    announce_steps(swarm, "a")
    finish_jobs(swarm, "ab")
    assert get_value(swarm, "owner") == pytest.approx(1)


@pytest.mark.parametrize("is_permanent", [False, True])
def test_a_stopped_peer_divides_only_steps_from_a_base_that_its_announced_step_may_share(is_permanent):
    swarm = start_swarm()
    announce_steps(swarm, "ab")
    swarm.run_rounds(0.5)
    stop_peer(swarm, "b", is_permanent=is_permanent)
    for index in range(2):
        announce_steps(swarm, "a")
        finish_jobs(swarm, "a")
        assert get_value(swarm, "owner") == pytest.approx(index + (1 if is_permanent else 0.5))


def test_an_announcement_expires_while_its_peer_is_stopped():
    swarm = start_swarm()
    announce_steps(swarm, "b")
    stop_peer(swarm, "b")
    swarm.run_rounds(swarm.config.settings.staleness_limit_rounds + 1)
    swarm.devices["b"].start()
    swarm.run_rounds(3)
    finish_jobs(swarm, "a")
    assert get_value(swarm, "owner") == pytest.approx(1)


def test_a_silent_trainer_outlasts_a_restart_of_the_owner_after_its_heartbeat_has_expired(monkeypatch):
    swarm = start_swarm()
    pause_announced_trainer(swarm)
    swarm.devices["owner"].stop()
    with monkeypatch.context() as patches:
        for name in "acd":
            patches.setattr(get_node(swarm, name).engine._stripes[0].ownership, "_take_role", lambda situation: None)
        swarm.run_rounds(6)
        swarm.devices["owner"].start()
        swarm.run_rounds(6)
    assert finish_paused_jobs(swarm) == pytest.approx(1)
