"""Phones keep a route to the swarm when the public peer through which they joined fails."""

import pytest

from pushsum.ledger.shares import Contact
from pushsum.testing.simulator.swarm_checks import complete_handover
from pushsum.wire.messages import Shuffle
from tests.protocol.support import assert_converges_to, get_protocol, submit_update
from tests.protocol.test_nat import create_nat_swarm


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
@pytest.mark.parametrize("phone_count", [2, 4, 12])
def test_punchable_phones_with_one_stripe_keep_averaging(mixing, phone_count):
    swarm = create_nat_swarm("home", phone_count, stripe_count=1, mixing=mixing)
    swarm.run_rounds(20)
    swarm.destroy_disk("public")
    swarm.run_rounds(10)
    submit_update(swarm, "phone0", phone_count)
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("stripe_count", [1, 2])
@pytest.mark.parametrize("suspended_index", range(4))
def test_phones_keep_averaging_if_the_public_peer_fails_just_after_one_has_suspended(stripe_count, suspended_index):
    swarm = create_nat_swarm("home", 4, stripe_count=stripe_count)
    swarm.run_rounds(20)
    complete_handover(swarm, f"phone{suspended_index}", is_permanent=False)
    swarm.devices["public"].stop(is_power_lost=True)
    swarm.run_rounds(10)
    assert [each.get_status().group_size for each in swarm.devices.values() if each.node] == [3, 3, 3]


@pytest.mark.parametrize(
    ("remote_host", "address", "expected"),
    [
        ("192.0.2.1", "127.0.0.1:7401", "public:7401"),
        ("192.0.2.1", "[::1]:7401", "public:7401"),
        ("192.0.2.1", "localhost:7401", "public:7401"),
        ("192.0.2.1", "192.0.2.2:7401", "192.0.2.2:7401"),
        ("127.0.0.1", "127.0.0.1:7401", "127.0.0.1:7401"),
    ],
)
def test_a_loopback_contact_is_on_the_machine_of_the_peer_that_names_it(remote_host, address, expected):
    protocol = get_protocol(create_nat_swarm("home", 1), "phone0")
    (connection,) = protocol.connections
    connection.remote_host = remote_host
    protocol.membership.handle_shuffle(connection, Shuffle(((Contact(7, 1, address), 0),), True, False))
    assert Contact(7, 1, expected) in protocol.membership.list_contacts()
