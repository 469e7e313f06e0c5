"""Announced steps from one base move the model by at most their mean, also if all peers restart."""

import pytest

from tests.protocol.faults import get_value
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
