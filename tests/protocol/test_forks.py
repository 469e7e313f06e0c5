"""Restored snapshots with most of the weight confirm each other behind a partition, and fork an account."""

import numpy as np
import pytest

from tests.protocol.faults import expect_failure, get_value, set_owner
from tests.protocol.scenarios import assert_settles_at
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    assert_converges_to,
    create_swarm,
    restart_peer,
    submit_update,
    sum_counter,
)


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


def fork_with_entries_on_both_sides():
    """Return a healed swarm whose restored side has dropped the join of "heavy", and has the average 2 itself."""
    swarm = create_swarm("abcde", stripe_count=1, workload=FixedWorkload({"w": np.ones(8)}))
    set_owner(swarm, "a")
    backups = {name: swarm.take_backup(name) for name in "abc"}
    add_peer(swarm, "heavy", None, weight=5.0)
    assert_converges_to(swarm, 1.0)
    swarm.network.set_partition("abc")
    for device in [swarm.restore_backup(backup, name, keeps_identity=True) for name, backup in backups.items()]:
        device.start()
    swarm.run_rounds(8)
    swarm.submit_update("b", {"w": np.full(8, 5.0)})
    for name in ("d", "e", "heavy"):
        swarm.devices[name].stop()
    swarm.run_rounds(8)
    swarm.network.heal()
    for name in ("d", "e", "heavy"):
        swarm.devices[name].start()
    swarm.run_rounds(12)
    return swarm


def test_the_updates_of_an_author_whose_join_a_fork_has_dropped_are_not_magnified():
    swarm = fork_with_entries_on_both_sides()
    swarm.submit_update("heavy", {"w": np.full(8, 2.0)})
    swarm.run_rounds(8)
    assert get_value(swarm, "d") == pytest.approx(1 + (5.0 + 5 * 2.0) / 10, abs=0.01)


@expect_failure("L3: if both sides of a fork have added entries, one side's are lost")
def test_a_fork_keeps_the_entries_of_both_sides():
    assert get_value(fork_with_entries_on_both_sides(), "d") == pytest.approx(1 + 5.0 / 10, abs=0.01)
