"""A restored owner returns parts of its old sum to members that may never credit them."""

import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.support import assert_converges_to, restart_peer, wait_until
from tests.protocol.test_retention import pause_running_peers
from tests.protocol.test_suspend_channels import create_swarm_with_sum


def restore_owner_and_member():
    """Return a swarm at w = 2, and the stopped copies of an owner with a sum and of a member. Both are cut off."""
    swarm, owner, (member, *witnesses) = create_swarm_with_sum("abcd")
    backups = {name: swarm.take_backup(name) for name in (owner, member)}
    assert_converges_to(swarm, 2.0)
    for name in backups:
        complete_handover(swarm, name, is_permanent=False)
    swarm.run_rounds(3)
    swarm.network.set_partition(witnesses)
    return swarm, *(swarm.restore_backup(backup, name) for name, backup in backups.items())


@pytest.mark.parametrize("day_count", [0, 2])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_part_that_a_copy_of_its_member_has_credited_is_not_lost(is_restarted, day_count):
    swarm, owner, member = restore_owner_and_member()
    owner.start()
    member.start()
    swarm.run_rounds(10)
    if is_restarted:
        restart_peer(swarm, owner.name)
    pause_running_peers(swarm, day_count)
    swarm.network.heal()
    wait_until(swarm, lambda: owner.state.ledger.rollback_count and member.state.ledger.rollback_count, 30)
    assert_converges_to(swarm, 2.0)


def test_a_part_for_an_uninstalled_member_is_not_lost():
    swarm, owner, member = restore_owner_and_member()
    swarm.destroy_disk(member.name)
    owner.start()
    swarm.run_rounds(10)
    swarm.network.heal()
    assert_converges_to(swarm, 2.0)


def test_a_reversed_part_counts_once_if_its_member_returns():
    swarm, owner, (member, *witnesses) = create_swarm_with_sum("abcd")
    backup = swarm.take_backup(owner)
    assert_converges_to(swarm, 2.0)
    for name in (owner, member):
        complete_handover(swarm, name, is_permanent=False)
    swarm.network.set_partition(witnesses)
    swarm.restore_backup(backup, owner).start()
    swarm.run_rounds(10)
    swarm.network.heal()
    assert_converges_to(swarm, 2.0, [owner, *witnesses])
    swarm.devices[member].start()
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("day_count", [2, 31])
def test_a_part_is_not_lost_after_a_majority_of_copies_has_confirmed_the_restart(day_count):
    swarm, owner, (witness, *members) = create_swarm_with_sum("abcd")
    backups = {name: swarm.take_backup(name) for name in (owner, *members)}
    assert_converges_to(swarm, 2.0)
    for name in backups:
        complete_handover(swarm, name, is_permanent=False)
    swarm.network.set_partition([witness])
    copies = [swarm.restore_backup(backup, name) for name, backup in backups.items()]
    for copy in copies:
        copy.start()
    swarm.run_rounds(10)
    assert copies[0].state.ledger.head.is_confirmed
    pause_running_peers(swarm, day_count)
    swarm.network.heal()
    wait_until(swarm, lambda: all(copy.state.ledger.rollback_count for copy in copies), 30)
    assert_converges_to(swarm, 2.0)
