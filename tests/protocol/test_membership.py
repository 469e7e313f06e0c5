"""After a mass start through one seed, no peer stays in far more views than the others."""

from collections import Counter

from pushsum.base.tuning import VIEW_SIZE
from pushsum.testing.simulator.convergence import ConvergenceConfig, create_swarm
from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol import support


def test_views_fill_and_the_seed_leaves_most_of_them():
    config = ConvergenceConfig(peer_count=100, parameter_count=16, full_parameter_count=16, seeds_per_peer=0)
    views = [device.state.contacts.view for device in create_swarm(config).devices.values()]
    in_degrees = Counter(contact.address for view in views for contact in view)
    assert len(in_degrees) == 100
    assert in_degrees.total() >= 0.75 * 100 * VIEW_SIZE
    assert in_degrees["host0:7400"] <= 1.5 * VIEW_SIZE


def test_former_occupants_of_an_address_leave_the_views():
    swarm = support.create_swarm("abcdef")
    for _ in range(6):
        swarm.destroy_disk("f")
        support.add_peer(swarm, "f")
        swarm.run_rounds(1)
    swarm.run_rounds(30)
    assert {device.get_status().contact_count for device in swarm.devices.values()} == {5}


def test_a_last_peer_is_still_alone_after_a_restart():
    swarm = support.create_swarm("ab")
    complete_handover(swarm, "a", is_permanent=True)
    swarm.run_rounds(2)
    swarm.devices["b"].stop()
    swarm.devices["b"].start()
    support.submit_update(swarm, "b", 2.0)
    support.assert_converges_to(swarm, 2.0)
