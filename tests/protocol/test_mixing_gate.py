"""Each wait of the mixing gate shows in the status, with its reason and its timeout."""

import numpy as np
import pytest

from pushsum.base import tuning
from pushsum.health import WAIT_DESCRIPTIONS, describe_health
from pushsum.ledger.shares import Correction, ShareKind
from pushsum.ledger.state import HeaviestPeer
from pushsum.mixing.gate import WaitReason
from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from tests.protocol.support import add_peer, create_swarm, get_protocol, list_owners, submit_update, wait_until


def wait_for_reason(swarm, name, reason, max_rounds=10):
    wait_until(swarm, lambda: swarm.devices[name].get_status().wait_reason == reason, max_rounds)
    return swarm.devices[name].get_status()


def test_every_reason_has_a_description():
    assert WAIT_DESCRIPTIONS.keys() == {reason.value for reason in WaitReason}


@pytest.mark.parametrize("names", ["a", "abc"])
def test_nothing_waits_in_a_stable_swarm(names):
    swarm = create_swarm(names)
    swarm.run_rounds(10)
    for device in swarm.devices.values():
        status = device.get_status()
        assert (status.wait_reason, status.wait_remaining_s) == (None, None)
        assert "wait" not in describe_health(status).group


def test_peer_whose_group_has_stopped_waits_without_a_timeout():
    swarm = create_swarm("ab")
    swarm.devices["b"].stop()
    submit_update(swarm, "a", 1.0)
    status = wait_for_reason(swarm, "a", "no_group", max_rounds=30)
    assert status.wait_remaining_s is None
    assert describe_health(status).group.endswith("mixing waits for a group")


def test_publish_waits_for_late_mass_no_longer_than_its_reported_timeout():
    swarm = create_swarm("ab", stripe_count=1)
    (owner,) = list_owners(swarm)
    protocol, state = get_protocol(swarm, owner), swarm.devices[owner].state
    late_mass = protocol.mixer._late_mass

    def refresh_heaviest():
        late_mass.observe_heaviest(HeaviestPeer(1000.0, protocol.clock.swarm_time))

    submit_update(swarm, owner, 2.0)
    wait_until(swarm, lambda: np.abs(state.holding.sums.get(0, 0.0)).max() > 1)
    refresh_heaviest()
    swarm.devices[owner].call(lambda core, now: late_mass.add_to_sum(0, Correction(late_weight=2.0), None))
    status = wait_for_reason(swarm, owner, "late_mass")
    assert status.is_withholding_mass
    assert status.wait_remaining_s / swarm.period_s == pytest.approx(tuning.MAX_WITHHOLDING_ROUNDS, abs=1)
    assert "a publish waits for late mass to spread (up to " in describe_health(status).group
    swarm.run_rounds(tuning.MAX_WITHHOLDING_ROUNDS - 2, refresh_heaviest)
    assert swarm.devices[owner].get_status().wait_reason == "late_mass"
    swarm.run_rounds(3, refresh_heaviest)
    assert not swarm.devices[owner].get_status().is_withholding_mass


@pytest.mark.parametrize(("weight", "expected_reason"), [(4.0, None), (4.1, "heavy_share")])
def test_share_for_over_twice_the_connected_weight_waits(weight, expected_reason):
    swarm = create_swarm("ab")
    swarm.run_rounds(10)
    must_wait = get_protocol(swarm, "a").mixer.must_wait_for_weight(ShareKind.RETURN, weight, is_overdue=False)
    assert must_wait == (expected_reason is not None)
    assert swarm.devices["a"].get_status().wait_reason == expected_reason
    wait_for_reason(swarm, "a", None, max_rounds=4)


def test_uploads_wait_for_missing_weight_for_30_rounds():
    swarm = create_swarm("a", departure_timeout_s=5000.0)
    heavy = add_peer(swarm, "heavy", weight=97.0)
    wait_for_convergence(swarm)
    complete_handover(swarm, "heavy", is_permanent=False)
    swarm.devices["a"].stop()
    add_peer(swarm, "b")
    heavy.start()
    status = wait_for_reason(swarm, "heavy", "missing_weight", max_rounds=20)
    assert status.wait_remaining_s == pytest.approx(30 * swarm.period_s, abs=swarm.period_s)
