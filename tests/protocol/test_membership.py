"""After a mass start through one seed, no peer stays in far more views or anchor lists than the others."""

from collections import Counter

import pytest

from pushsum.protocol.membership import VIEW_SIZE
from pushsum.simulation.convergence import ConvergenceConfig, ConvergenceSimulation


@pytest.fixture(scope="module")
def contacts_by_round():
    # The target is out of reach, so that every round runs.
    config = ConvergenceConfig(
        peer_count=100, parameter_count=16, seeds_per_peer=0, warmup_rounds=0, max_rounds=32, target_error=1e-30
    )
    simulation, contacts = ConvergenceSimulation(config), {}

    def record_contacts(round_index, _error):
        contacts[round_index] = [node.core.state.contacts for node in simulation.nodes.values()]

    simulation.run(record_contacts)
    return contacts


def collect_anchors(contacts):
    return {(index, anchor) for index, each in enumerate(contacts) for anchor in each.anchors}


def test_the_seed_leaves_most_views(contacts_by_round):
    in_degrees = Counter(address for each in contacts_by_round[4] for address in each.view)
    assert in_degrees["host0:7400"] <= 1.5 * VIEW_SIZE


def test_the_first_anchors_are_replaced_once(contacts_by_round):
    first, replaced, last = (collect_anchors(contacts_by_round[index]) for index in (1, 24, 32))
    assert len(first & replaced) < 0.2 * len(first)
    assert len(replaced & last) > 0.9 * len(replaced)
    assert all(len(each.anchors) >= 2 for each in contacts_by_round[32])
