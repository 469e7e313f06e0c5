"""A publish after gossip with a heavy, stale group may lack the light group's earlier updates."""

from dataclasses import replace

import pytest

from tests.protocol.support import create_swarm, find_non_owner, get_protocol, list_owners, submit_update, wait_until


@pytest.mark.parametrize(
    ("weight_ratio", "stale_fraction", "is_diluted"), [(20, 0.1, True), (20, 0, False), (1, 0.1, False)]
)
def test_gossip_with_heavy_stale_mass_unconfirms_earlier_updates(weight_ratio, stale_fraction, is_diluted):
    swarm = create_swarm("abc", stripe_count=1)
    member, (owner,) = swarm.devices[find_non_owner(swarm)], list_owners(swarm)
    submit_update(swarm, member.name, 3.0)
    swarm.run_rounds(6)
    late_mass = get_protocol(swarm, owner).mixer.publisher._late_mass
    own = late_mass.summarize_mean(0)
    weight = weight_ratio * own.weight
    late_mass.record_average(
        0, own, replace(own, weight=weight, unspread_weight=stale_fraction * weight), was_equal=False
    )
    assert swarm.run_rounds(2, lambda: member.get_status().mixed_update_index == 0) == is_diluted
    wait_until(swarm, lambda: member.get_status().mixed_update_index == 1)
