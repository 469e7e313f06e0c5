"""A peer that was off, asleep or cut off is not current, and its old state does not replace newer state."""

import numpy as np
import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, submit_update, wait_until


@pytest.mark.parametrize("wall_error_s", [0.0, -86400.0])
@pytest.mark.parametrize("mode", ["suspend", "stop", "old_disk"])
def test_a_peer_that_restarts_offline_is_not_current(mode, wall_error_s):
    swarm = create_swarm("abc", staleness_limit_rounds=6)
    phone = add_peer(swarm, "phone", is_dial_only=True)
    wait_for_convergence(swarm)
    backup = swarm.take_backup("phone")
    if mode == "suspend":
        complete_handover(swarm, "phone", is_permanent=False)
    phone.stop()
    submit_update(swarm, "a", 36.0)
    swarm.run_rounds(15)
    if mode == "old_disk":
        phone = swarm.restore_backup(backup, "phone")
    swarm.network.set_offline("phone", True)
    phone.start(wall_error_s=wall_error_s)
    assert not swarm.run_rounds(10, lambda: phone.get_estimate().is_current)
    swarm.network.heal()
    assert_converges_to(swarm, 10.0)


@pytest.mark.parametrize("keeps_network", [False, True], ids=["sleep", "pause"])
@pytest.mark.parametrize("name", "abc")
def test_a_device_that_wakes_serves_no_old_estimate_and_refuses_an_old_base(name, keeps_network):
    swarm = create_swarm("abc", staleness_limit_rounds=10)
    phone = swarm.devices[name]
    assert phone.get_estimate().is_current
    phone.node.is_paused = True
    swarm.network.set_offline(name, not keeps_network)
    swarm.run_rounds(2)
    submit_update(swarm, "a" if name != "a" else "b", 297.0)
    swarm.run_rounds(38)
    swarm.network.heal()
    phone.node.resume()
    assert submit_update(swarm, name, 1.0, has_base=True) is None
    for _ in range(100):
        estimate = phone.get_estimate()
        assert not estimate.is_current or estimate.tensors["w"][0] > 75
        swarm.run_rounds(0.05)
    assert_converges_to(swarm, 100.0)


@pytest.mark.parametrize("is_power_lost", [False, True])
def test_a_peer_that_stops_right_after_its_first_mix_is_limited_when_it_returns(is_power_lost):
    swarm = create_swarm("abc", staleness_limit_rounds=6)
    stale = add_peer(swarm, "stale", weight=3.0, slowdown=2.0)
    wait_until(swarm, lambda: stale.node.core.phase == "active" and stale.get_estimate().is_current)
    swarm.run_rounds(0.05)
    stale.stop(is_power_lost=is_power_lost)
    swarm.run_rounds(2)
    submit_update(swarm, "a", 30.0)
    swarm.run_rounds(12)
    stale.start()
    values = []
    for _ in range(12):
        values.append(swarm.devices["a"].get_estimate().tensors["w"][0])
        swarm.run_rounds(1)
    assert np.diff(values).min() > -2
    assert_converges_to(swarm, 6.0)


def test_a_stale_peer_is_limited_visibly_and_its_mass_still_counts():
    swarm = create_swarm("abc", staleness_limit_rounds=6)
    stale = add_peer(swarm, "stale", weight=3.0)
    wait_for_convergence(swarm)
    stale.stop()
    swarm.run_rounds(2)
    submit_update(swarm, "a", 30.0)
    swarm.run_rounds(12)
    stale.start()
    assert stale.get_status().is_stale
    values = [swarm.devices["a"].get_estimate().tensors["w"][0]]
    for _ in range(12):
        swarm.run_rounds(1)
        values.append(swarm.devices["a"].get_estimate().tensors["w"][0])
        # Without a limit, the estimate would fall from 11 to 6 in one round.
        assert values[-2] - values[-1] < 2
    assert values[0] == pytest.approx(11)
    assert stale.get_status().counters["stale_shares_limited"] > 0
    assert_converges_to(swarm, 6.0)


def test_updates_saved_offline_count_once_each():
    swarm = create_swarm("abcd", staleness_limit_rounds=6)
    complete_handover(swarm, "d", is_permanent=False)
    swarm.network.set_offline("d", True)
    swarm.devices["d"].start()
    for _ in range(12):
        assert submit_update(swarm, "d", 1.0)
        swarm.run_rounds(1)
    swarm.network.heal()
    assert_converges_to(swarm, 4.0)


@pytest.mark.xfail(reason="W181", strict=True, raises=AssertionError)
def test_a_stale_peer_that_suspends_enters_at_the_limited_rate():
    swarm = create_swarm("abc", staleness_limit_rounds=6)
    stale = add_peer(swarm, "stale", weight=3.0, is_dial_only=True)
    wait_for_convergence(swarm)
    stale.stop()
    swarm.run_rounds(4)
    submit_update(swarm, "a", 3.0)
    swarm.run_rounds(10)
    stale.start()
    swarm.run_rounds(1)
    stale.hand_over(20 * swarm.period_s, is_permanent=False)
    swarm.run_rounds(2)
    assert swarm.devices["a"].get_estimate().tensors["w"].min() > 1.7
