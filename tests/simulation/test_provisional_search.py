import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.support import add_peer, assert_converges_to
from tests.simulation.provisional_search import (
    MAX_VALUE,
    PHONE_NAMES,
    PROVISIONAL_VALUE,
    create_provisional_swarm,
    read_value,
    run_seed,
)


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 11, 37])
def test_updates_count_once_through_handovers_while_their_weight_is_absent(seed):
    run_seed(seed)


def test_inherited_mass_enters_although_a_part_of_its_weight_is_destroyed():
    swarm = create_provisional_swarm(0, group_size=6)
    add_peer(swarm, "new", seeds=["d", "a", "b"], adopt=True, weight=0.01)
    swarm.run_rounds(15)
    for name in PHONE_NAMES:
        complete_handover(swarm, name, is_permanent=True)
    swarm.destroy_disk("c")
    for name in "ab":
        swarm.devices[name].start()
    swarm.run_rounds(40)
    assert read_value(swarm.devices["new"]) == pytest.approx(PROVISIONAL_VALUE, rel=0.01)


def test_a_group_that_may_have_partners_does_not_release_inherited_mass_onto_part_of_its_weight():
    swarm = create_provisional_swarm(0, group_size=4)
    device = add_peer(swarm, "new", seeds=["d", "a"], adopt=True, weight=0.01)
    swarm.run_rounds(15)
    for name in PHONE_NAMES:
        complete_handover(swarm, name, is_permanent=False)
    swarm.devices["a"].start()
    swarm.run_rounds(30)
    assert read_value(device) < MAX_VALUE
    for name in "bc":
        swarm.devices[name].start()
    assert_converges_to(swarm, (5.03 + 45 + 0.1) / 5.04, ["a", "b", "c", "new"])
