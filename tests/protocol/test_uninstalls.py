"""What an uninstall costs: updates that have left their peer, and records that stay."""

import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover
from pushsum.testing.simulator.traffic import list_payloads
from tests.protocol.support import add_peer, create_swarm, find_non_owner, list_owners, submit_update, wait_until


def compute_min_estimate(swarm):
    swarm.run_rounds(60)
    return min(device.get_estimate().tensors["w"].min() for device in swarm.devices.values())


@pytest.mark.parametrize("is_publish_lost", [False, True])
def test_the_uninstall_of_an_owner_loses_no_update_of_a_member(is_publish_lost):
    swarm = create_swarm("abcd", stripe_count=1)
    (owner,) = list_owners(swarm)
    if is_publish_lost:
        swarm.network.intercept = lambda sender, _, message: (
            None if sender == owner and list_payloads(message) else message
        )
    submit_update(swarm, find_non_owner(swarm), 100.0)
    swarm.run_rounds(3)
    swarm.destroy_disk(owner)
    swarm.network.heal()
    assert compute_min_estimate(swarm) > 25.9


@pytest.mark.parametrize(("mixing", "max_rounds"), [("groups", 10), ("pairs", 20)])
def test_an_uninstall_loses_no_update_that_was_reported_as_published(mixing, max_rounds):
    swarm = create_swarm("abc", mixing=mixing)
    phone = add_peer(swarm, "phone", is_dial_only=True)
    swarm.run_rounds(10)
    submit_update(swarm, "phone", 100.0)
    previous_index = phone.get_status().mixed_update_index
    wait_until(swarm, lambda: phone.get_status().mixed_update_index != previous_index, max_rounds)
    swarm.destroy_disk("phone")
    assert compute_min_estimate(swarm) > 25.9


@pytest.mark.xfail(reason="H8", strict=True)
def test_join_records_do_not_grow_with_the_number_of_peers_that_have_left():
    swarm, record_counts = create_swarm("abc"), []
    for index in range(8):
        add_peer(swarm, f"phone{index}", is_dial_only=True)
        swarm.run_rounds(3)
        complete_handover(swarm, f"phone{index}", is_permanent=True)
        if index % 4 == 3:
            swarm.run_rounds(30)
            record_counts.append(max(len(device.state.ledger.joins) for device in swarm.devices.values()))
    assert record_counts[1] <= record_counts[0]
