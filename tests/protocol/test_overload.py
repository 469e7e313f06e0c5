"""An overloaded peer costs time, and causes no further load."""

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
