"""A change of the round period keeps both round counters continuous, and equal on all peers."""

import dataclasses

import pytest

from pushsum.ledger.state import SavedClock
from pushsum.overlay.clock import Clock
from pushsum.settings import SwarmSettings
from tests.protocol.support import assert_converges_to, create_swarm, submit_update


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
    settings = dataclasses.replace(swarm.config.settings, round_period_s=period_s)
    initial_index, start_time = swarm.devices["a"].get_status().swarm_round_index, swarm.scheduler.now
    for name, device in swarm.devices.items():
        submit_update(swarm, name, 1.0)
        device.call(lambda core, now: core.apply_settings(settings, 2, now))
        swarm.run_rounds(0.7)
    assert_converges_to(swarm, 2.0)
    indexes = [device.get_status().swarm_round_index for device in swarm.devices.values()]
    max_round_count = (swarm.scheduler.now - start_time) / min(period_s, swarm.period_s) + 1
    assert initial_index < min(indexes) <= max(indexes) <= min(min(indexes) + 1, initial_index + max_round_count)
