"""A fault of one owner's link does not stall its group."""

import pytest

from tests.protocol.support import create_swarm, find_coordinator, get_protocol, wait_until


def test_idle_owners_stay_current_when_the_route_between_them_drops_all_packets():
    swarm = create_swarm("abc", stripe_count=3, staleness_limit_rounds=6)
    # A shuffle between the two would detect the fault.
    for name in swarm.devices:
        get_protocol(swarm, name).membership.advance = lambda: None
    swarm.network.set_pair_blocked(*sorted(swarm.devices.keys() - {find_coordinator(swarm, "a")}))
    swarm.run_rounds(15)
    assert all(device.get_estimate().is_current for device in swarm.devices.values())


@pytest.mark.parametrize("upload_mode", ["plain", "masked"])
def test_an_idle_peer_on_a_slow_link_gives_up_its_stripes(upload_mode):
    size, fast_names = 100_000, "abcd"
    swarm = create_swarm([*fast_names, "slow"], size=size, stripe_count=5, upload_mode=upload_mode)
    swarm.network.hosts["slow"].bytes_per_s = 0.1 * size / swarm.period_s

    def publish_updates(max_rounds):
        indexes = {name: swarm.submit_update(name).update_index for name in fast_names}
        wait_until(
            swarm,
            lambda: all(swarm.devices[name].node.core.is_serving_update(index) for name, index in indexes.items()),
            max_rounds,
        )

    for name in fast_names:
        swarm.submit_update(name)
    swarm.run_rounds(45)
    for _ in range(5):
        publish_updates(3)
    assert [device.get_status().is_leaf for device in swarm.devices.values()] == [False] * 4 + [True]
    fast_ids = {swarm.devices[name].state.ledger.peer_id for name in fast_names}
    assert all(set(get_protocol(swarm, name).mixer.configuration.owner_ids) <= fast_ids for name in fast_names)
    # A peer that has left its group to catch up owns the stripes of its group of one.
    group = get_protocol(swarm, find_coordinator(swarm, "slow")).mixer.configuration
    assert swarm.devices["slow"].state.ledger.peer_id not in group.owner_ids or len(group.members) == 1

    def has_dropped_stripes():
        status = swarm.devices["slow"].get_status()
        return status.owned_stripe_count == 0 or status.group_size == 1

    # On the slow link, that configuration is queued behind the payloads of the earlier ones.
    wait_until(swarm, has_dropped_stripes, 60)
