"""An overloaded peer costs time, and causes no further load."""

import pytest

from pushsum.testing.simulator.processor import Processor
from pushsum.wire.messages import Acknowledgment
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    find_non_owner,
    get_protocol,
    submit_update,
    wait_until,
)


def test_updates_add_up_while_the_owner_has_not_acknowledged_an_upload():
    swarm = create_swarm("abc", stripe_count=1, upload_mode="plain")
    member = find_non_owner(swarm)
    swarm.network.intercept = lambda _, receiver, message: (
        None if receiver == member and isinstance(message, Acknowledgment) else message
    )
    for _ in range(9):
        submit_update(swarm, member, 1.0)
        swarm.run_rounds(1)
    assert swarm.devices[member].get_status().unacknowledged_share_count == 1
    swarm.network.intercept = None
    assert_converges_to(swarm, 4.0)


def test_slow_member_stays_connected_through_a_silence_that_drops_a_fast_one():
    swarm = create_swarm("abc", stripe_count=1)
    fast_member = find_non_owner(swarm)
    add_peer(swarm, "slow", slowdown=10.0)
    wait_until(swarm, lambda: get_protocol(swarm, "slow").mixer.configuration.slow_ids, max_rounds=30)
    for name in (fast_member, "slow"):
        swarm.network.set_offline(name, True)
    swarm.run_rounds(2.5)
    group = get_protocol(swarm, min({"a", "b", "c"} - {fast_member})).mixer.configuration
    assert len(group.members) == 3 and group.slow_ids


def test_handshake_that_outlasts_a_timeout_counts_as_failed_and_is_not_repeated():
    swarm = create_swarm("a")
    swarm.devices["a"].node.is_paused = True
    device = add_peer(swarm, "b")
    swarm.run_rounds(2)
    assert "no answer within" in device.node.core.list_seed_failures()["a:7400"]
    assert device.get_status().counters["dials"] == 1
    swarm.devices["a"].node.resume()
    assert_converges_to(swarm, 1.0)


def count_handshakes(swarm):
    return sum(host.counters["handshakes"] for host in swarm.network.hosts.values())


@pytest.mark.parametrize("seed", range(2))
def test_handshakes_end_soon_after_processor_contention(seed):
    swarm = create_swarm("ab", seed=seed, round_period_s=2.0)
    for index in range(22):
        add_peer(swarm, f"phone{index}", nat_kind="home")
    assert_converges_to(swarm, 1.0)
    processor = Processor(message_s=8e-3)
    for host in swarm.network.hosts.values():
        host.processor = processor
    swarm.run_rounds(20)
    processor.message_s = 1e-3
    swarm.run_rounds(15)
    handshake_count = count_handshakes(swarm)
    swarm.run_rounds(5)
    assert count_handshakes(swarm) - handshake_count < len(swarm.devices)
    submit_update(swarm, "a", 24.0)
    assert assert_converges_to(swarm, 2.0) <= 6
