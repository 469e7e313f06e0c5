"""Announced steps from one base move the model by at most their mean, also if all peers restart."""

import pytest

from tests.protocol.faults import expect_failure, get_value
from tests.protocol.test_announcements import announce_steps, save_steps, start_swarm


@pytest.mark.parametrize("groups", [["abcd"], ["ab", "cd"]])
def test_pending_steps_count_their_mean_after_all_peers_have_stopped(groups):
    swarm = start_swarm()
    announce_steps(swarm)
    swarm.run_rounds(3)
    save_steps(swarm, "abcd")
    for device in swarm.devices.values():
        device.stop()
    swarm.devices["owner"].start()
    for names in groups:
        for name in names:
            swarm.devices[name].start()
        swarm.run_rounds(12)
    assert get_value(swarm, "owner") == pytest.approx(1)


def test_steps_count_their_mean_if_the_first_peers_to_return_had_only_announced_theirs():
    swarm = start_swarm()
    announce_steps(swarm)
    swarm.run_rounds(3)
    save_steps(swarm, "cd")
    for device in swarm.devices.values():
        device.stop()
    for name in ("owner", "a", "b"):
        swarm.devices[name].start()
    swarm.run_rounds(3)
    save_steps(swarm, "ab")
    swarm.run_rounds(12)
    for name in "cd":
        swarm.devices[name].start()
    swarm.run_rounds(12)
    assert get_value(swarm, "owner") == pytest.approx(1)


@pytest.mark.parametrize(
    "early_names",
    ["ab", pytest.param("", marks=expect_failure("W912: no peer of the first group has saved the weight in progress"))],
)
def test_pending_steps_count_their_mean_with_steps_that_begin_after_a_stop_of_over_k_rounds(early_names):
    """`early_names` had announced steps before the stop. Those announcements have expired by the restart."""
    swarm = start_swarm()
    announce_steps(swarm, early_names + "cd")
    swarm.run_rounds(3)
    save_steps(swarm, "cd")
    for device in swarm.devices.values():
        device.stop()
    swarm.run_rounds(3 * swarm.config.settings.staleness_limit_rounds)
    for name in ("owner", "a", "b"):
        swarm.devices[name].start()
    swarm.run_rounds(3)
    announce_steps(swarm, "ab")
    swarm.run_rounds(1)
    save_steps(swarm, "ab")
    swarm.run_rounds(12)
    for name in "cd":
        swarm.devices[name].start()
    swarm.run_rounds(12)
    assert get_value(swarm, "owner") == pytest.approx(1)


@pytest.mark.parametrize("first_names", ["ab", "ba"])
def test_a_trainer_that_begins_after_the_restart_adds_to_the_saved_weight_in_any_order(first_names):
    """Only "b" has saved the weight in progress, which lacks "a"."""
    swarm = start_swarm()
    announce_steps(swarm, "bcd")
    swarm.run_rounds(3)
    save_steps(swarm, "cd")
    for device in swarm.devices.values():
        device.stop()
    swarm.run_rounds(3 * swarm.config.settings.staleness_limit_rounds)
    swarm.devices["owner"].start()
    for name in first_names:
        swarm.devices[name].start()
        swarm.run_rounds(3)
        announce_steps(swarm, name)
        swarm.run_rounds(2)
    save_steps(swarm, "ab")
    swarm.run_rounds(12)
    for name in "cd":
        swarm.devices[name].start()
    swarm.run_rounds(12)
    assert get_value(swarm, "owner") == pytest.approx(1)
