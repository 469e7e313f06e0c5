"""A peer's own heartbeats do not make it current, and neither is it current while it lacks another side's blocks."""

import pytest

from pushsum.errors import StaleUpdateError
from tests.protocol.faults import assert_stays_within, for_each_mixing, get_value, set_owner
from tests.protocol.scenarios import drop_blocks
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, submit_update, wait_until

STALENESS_LIMIT_ROUNDS = 12


def create_split_swarm(isolated_names, *, as_step=False, **settings):
    """Return a swarm whose owner "a" has been cut off from c and d for over K rounds. Those are at w = 2."""
    swarm = create_swarm("abcd", stripe_count=1, staleness_limit_rounds=STALENESS_LIMIT_ROUNDS, **settings)
    set_owner(swarm, "a")
    if as_step:
        submit_update(swarm, "c", 0.0, as_step=True)
        swarm.run_rounds(3)
    swarm.network.set_partition(isolated_names)
    submit_update(swarm, "c", 1.0 if as_step else 4.0, as_step=as_step)
    swarm.run_rounds(1.5 * STALENESS_LIMIT_ROUNDS + 6)
    assert (get_value(swarm, "a"), get_value(swarm, "c")) == pytest.approx((1, 2), abs=1e-3)
    return swarm


def is_connected(swarm, name, count):
    return swarm.devices[name].node.core.node.engine.online_peer_count > count


@pytest.mark.parametrize("as_step", [False, True])
def test_a_reconnected_owner_is_not_current_before_its_download(as_step):
    swarm = create_split_swarm("a", as_step=as_step)
    owner = swarm.devices["a"]
    round_index = owner.get_estimate().round_index
    swarm.network.heal()
    drop_blocks(swarm, "a")
    assert not swarm.run_rounds(8, lambda: owner.node.core.node.is_current)
    assert is_connected(swarm, "a", 1)
    assert owner.get_estimate().round_index == round_index
    with pytest.raises(StaleUpdateError):
        owner.node.core._check_staleness(round_index, None)
    swarm.network.intercept = None
    wait_until(swarm, lambda: owner.node.core.node.is_current)
    assert get_value(swarm, "a") == pytest.approx(2, abs=1e-3)


def test_an_idle_peer_is_not_stale_after_a_crash():
    swarm = create_swarm("abc")
    swarm.run_rounds(100)
    swarm.devices["a"].stop()
    swarm.devices["a"].start()
    status = swarm.devices["a"].get_status()
    assert not status.is_stale
    assert status.rounds_since_mix < 13


def test_peers_that_meet_another_side_are_not_current_until_they_have_its_blocks():
    swarm = create_split_swarm("ab")
    assert swarm.devices["a"].get_status().is_current
    swarm.network.heal()
    drop_blocks(swarm, "ab")
    wait_until(swarm, lambda: is_connected(swarm, "a", 2) and not swarm.devices["a"].node.core.node.is_current)
    swarm.network.intercept = None
    assert_converges_to(swarm, 2.0)


@for_each_mixing
def test_new_peers_adopt_nothing_from_a_stale_seed_before_it_has_caught_up(mixing):
    swarm = create_split_swarm("a", mixing=mixing)
    devices = [add_peer(swarm, name, 7.0, seeds=["a"], adopt=True) for name in "xy"]
    swarm.network.set_partition("axy")
    swarm.run_rounds(60)
    assert [each.node.core.phase for each in devices] == ["joining"] * 2
    swarm.network.heal()
    assert_stays_within(swarm, 2.0, 2.0, 15, "axy", is_current_only=True)
    for device in devices:
        assert device.node.core.get_join_receipt().adopted_tensors["w"] == pytest.approx(2, abs=1e-3)
