"""A change of the round period keeps both round counters continuous, and equal on all peers."""

import numpy as np
import pytest

from pushsum.base.saved_clock import SavedClock
from pushsum.overlay.clock import Clock
from pushsum.settings import SwarmSettings
from tests.protocol.faults import for_each_mixing, wait_for_phase
from tests.protocol.scenarios import (
    assert_counts_once,
    install_settings,
    start_updates,
)
from tests.protocol.support import (
    FixedWorkload,
    assert_converges_to,
    create_swarm,
    submit_update,
)


@pytest.mark.parametrize("period_s", [1.0, 50.0])
def test_counters_continue_on_a_running_clock_and_across_a_restart(period_s):
    clock, settings = Clock(SavedClock(9005.0, 3005.0), SwarmSettings(), 0.0, 0.0), SwarmSettings(period_s)
    before = clock.build_record()
    clock.apply_settings(settings)
    for each in (clock, Clock(before, settings, 0.0, 0.0), Clock(clock.build_record(), settings, 0.0, 0.0)):
        each.now += 2 * period_s
        assert (each.swarm_round, each.round_index) == (902, 302)


@pytest.mark.parametrize("period_s", [2.0, 30.0])
def test_peers_that_change_one_by_one_end_in_the_same_round(period_s):
    swarm = create_swarm("abcd")
    swarm.run_rounds(100)
    initial_index, start_time = swarm.devices["a"].get_status().swarm_round_index, swarm.scheduler.now
    for name in swarm.devices:
        submit_update(swarm, name, 1.0)
        install_settings(swarm, name, round_period_s=period_s)
        swarm.run_rounds(0.7)
    assert_converges_to(swarm, 2.0)
    indexes = [device.get_status().swarm_round_index for device in swarm.devices.values()]
    max_round_count = (swarm.scheduler.now - start_time) / min(period_s, swarm.period_s) + 1
    assert initial_index < min(indexes) <= max(indexes) <= min(min(indexes) + 1, initial_index + max_round_count)


@for_each_mixing
def test_a_peer_that_slept_through_a_longer_period_does_not_move_the_swarm_round(mixing):
    swarm = create_swarm("abc", mixing=mixing)
    swarm.run_rounds(20)
    swarm.devices["c"].pause()
    install_settings(swarm, "ab", round_period_s=10 * swarm.period_s)
    swarm.run_rounds(150)
    initial_index = swarm.devices["a"].get_status().swarm_round_index
    swarm.devices["c"].resume()
    swarm.run_rounds(5)
    install_settings(swarm, "c", round_period_s=10 * swarm.period_s)
    submit_update(swarm, "c", 3.0)
    swarm.run_rounds(100)
    for device in swarm.devices.values():
        assert device.get_status().swarm_round_index - initial_index in (10, 11)
    assert_converges_to(swarm, 2.0)


def test_a_new_peer_that_brings_a_longer_period_does_not_set_the_swarm_round_back():
    clock = Clock(SavedClock(9005.0, 3005.0), SwarmSettings(), 0.0, 0.0)
    clock.now = 1000.0
    clock.observe_other_period(0.0, 50.0)
    clock.apply_settings(SwarmSettings(50.0))
    assert clock.swarm_round == 1000


@pytest.mark.parametrize("scale", [0.25, 4.0])
def test_an_update_in_doubt_becomes_final_after_a_change_of_the_period(scale):
    swarm, owner, authors = start_updates()
    wait_for_phase(swarm, "block", is_lost=True)
    swarm.devices[owner].stop()
    swarm.run_rounds(10)
    install_settings(swarm, authors, round_period_s=scale * swarm.period_s)
    swarm.run_rounds(10 * scale)
    swarm.devices[owner].start()
    swarm.run_rounds(10 * scale)
    assert_counts_once(swarm, authors)
    assert all(swarm.devices[name].get_receipt("update1").is_final for name in authors)


def test_a_pending_step_waits_for_no_rounds_of_a_former_longer_period():
    """H931."""
    swarm = create_swarm("abc", workload=FixedWorkload({"w": np.zeros(8)}))
    swarm.run_rounds(5)
    swarm.network.set_offline("c", True)
    swarm.submit_update("c", {"w": np.ones(8)}, as_step=True)
    swarm.devices["c"].stop()
    install_settings(swarm, "ab", round_period_s=swarm.period_s / 50)
    swarm.network.set_offline("c", False)
    swarm.devices["c"].start()
    swarm.run_rounds(30 / 50)
    assert swarm.devices["c"].get_status().mixed_update_index == 1


def test_a_step_that_is_pending_during_a_change_of_settings_counts_as_published():
    swarm = create_swarm("abc", workload=FixedWorkload({"w": np.zeros(8)}))
    swarm.run_rounds(5)
    swarm.submit_update("c", {"w": np.ones(8)}, as_step=True)
    install_settings(swarm, "abc", round_period_s=2 * swarm.period_s)
    swarm.run_rounds(20)
    status = swarm.devices["c"].get_status()
    assert (status.mixed_update_index, status.counters.get("steps_published")) == (1, 1)


def test_rounds_that_were_missed_while_mixing_in_a_longer_period_count():
    clock = Clock(SavedClock(1005.0, 505.0), SwarmSettings(), 0.0, 0.0)
    clock.now = 150.0
    clock.record_mix(clock.local_time)
    clock.observe_other_period(250.5, 1.0)
    clock.apply_settings(SwarmSettings(1.0))
    assert clock.round_index == 50 + 150
