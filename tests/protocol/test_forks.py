"""Restored snapshots with most of the weight confirm each other behind a partition, and fork an account."""

import pytest

from tests.protocol.faults import set_owner
from tests.protocol.scenarios import assert_settles_at
from tests.protocol.support import assert_converges_to, create_swarm, restart_peer, submit_update, sum_counter


def fork_account(seed, *, is_transferred):
    """Return a swarm in which only "d" and "e" have the update that makes the average 2, and "abc" are restored."""
    swarm = create_swarm("abcde", stripe_count=1, seed=seed)
    set_owner(swarm, "a")
    backups = {name: swarm.take_backup(name) for name in "abc"}
    submit_update(swarm, "d", 5.0)
    assert_converges_to(swarm, 2.0)
    if is_transferred:
        set_owner(swarm, "e")
    swarm.network.set_partition("abc")
    for device in [swarm.restore_backup(backup, name, keeps_identity=True) for name, backup in backups.items()]:
        device.start()
    swarm.run_rounds(8)
    return swarm


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("is_transferred", [False, True])
@pytest.mark.parametrize("restarted_names", ["", "abc", "de"])
def test_a_side_without_new_entries_never_replaces_the_other(restarted_names, is_transferred, seed):
    swarm = fork_account(seed, is_transferred=is_transferred)
    for name in restarted_names:
        restart_peer(swarm, name)
    swarm.run_rounds(8)
    swarm.network.heal()
    assert_settles_at(swarm, 2.0, 5)
    assert sum_counter(swarm, "account_forks")
    receipt = submit_update(swarm, "b", 5.0)
    assert_settles_at(swarm, 3.0, 5)
    assert swarm.devices["b"].get_receipt(receipt.update_id).is_final
