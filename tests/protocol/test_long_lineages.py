"""Forks, and honest chains, that span more restarts than a peer announces."""

import pytest

from pushsum.ledger import ledger
from pushsum.ledger.ledger import LINEAGE_LENGTH, Ledger
from pushsum.ledger.lineage import Lineage, LineageEntry
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, restart_peer, submit_update, wait_until
from tests.protocol.test_retention import pause_running_peers

both_modes = pytest.mark.parametrize("mixing", ["groups", "pairs"])


def restart_repeatedly(swarm, name, count):
    for _ in range(count):
        restart_peer(swarm, name)
        swarm.run_rounds(4)


def list_rollback_counts(swarm, names):
    return [swarm.devices[name].state.ledger.rollback_count for name in names]


@both_modes
@pytest.mark.parametrize("is_killed", [False, True])
def test_restarts_after_an_interrupted_leave_write_off_nothing(mixing, is_killed):
    swarm = create_swarm("abcd", mixing=mixing)
    device = swarm.devices["a"]
    restart_repeatedly(swarm, "a", 1)
    device.hand_over(1e6, is_permanent=True)
    wait_until(swarm, lambda: not device.state.ledger.inboxes)
    if is_killed:
        restart_peer(swarm, "a")
    else:
        device.call(lambda core, now: core.cancel_handover(now))
    swarm.run_rounds(5)
    restart_repeatedly(swarm, "a", 2 * LINEAGE_LENGTH)
    submit_update(swarm, "a", 8.0)
    assert_converges_to(swarm, 3.0)
    complete_handover(swarm, "a", is_permanent=True)
    assert_converges_to(swarm, 3.0)
    assert (check_audit(swarm).live_weight, swarm.oracle.record_counts["RolledBack"]) == (4, 0)


@both_modes
@pytest.mark.parametrize("offline_start_count", [1, 3, 14])
@pytest.mark.parametrize("locator", ["history", "start times"])
def test_an_old_backup_keeps_the_updates_saved_after_its_restore(monkeypatch, mixing, offline_start_count, locator):
    # Each case removes the other way to locate the fork.
    wall_error_s = -1e6 if locator == "history" else 0.0
    if locator == "start times":
        monkeypatch.setattr(ledger, "MAX_TOTAL_HISTORY_LENGTH", 0)
    swarm = create_swarm("abcd", mixing=mixing)
    restart_repeatedly(swarm, "a", 2)
    complete_handover(swarm, "a", is_permanent=False)
    backup = swarm.take_backup("a")
    restart_repeatedly(swarm, "a", LINEAGE_LENGTH + 2)
    complete_handover(swarm, "a", is_permanent=False)
    swarm.network.set_offline("a", True)
    swarm.restore_backup(backup, "a")
    for _ in range(offline_start_count):
        restart_peer(swarm, "a", wall_error_s=wall_error_s)
        assert submit_update(swarm, "a", 4.0)
    swarm.devices["a"].stop()
    swarm.network.heal()
    swarm.devices["a"].start(wall_error_s=wall_error_s)
    assert_converges_to(swarm, 1.0 + offline_start_count)
    assert (check_audit(swarm).live_weight, list_rollback_counts(swarm, "a")) == (4, [1])


@both_modes
@pytest.mark.parametrize("is_offline", [True, False])
def test_a_clone_with_many_starts_does_not_make_its_original_pay(mixing, is_offline):
    swarm = create_swarm("abc", mixing=mixing)
    backup = swarm.take_backup("a")
    restart_repeatedly(swarm, "a", 1)
    swarm.add_host("y", "bc")
    swarm.add_host("z", "bcy")
    swarm.network.set_partition("z" if is_offline else "yz")
    add_peer(swarm, "y")
    swarm.restore_backup(backup, "z")
    restart_repeatedly(swarm, "z", 2 * LINEAGE_LENGTH)
    swarm.network.heal()
    restart_repeatedly(swarm, "z", 1)
    swarm.run_rounds(20)
    restart_repeatedly(swarm, "a", 2)
    assert_converges_to(swarm, 1.0)
    assert (check_audit(swarm).live_weight, list_rollback_counts(swarm, "az")) == (4, [0, 1])


@both_modes
def test_the_debt_of_a_backup_with_weight_is_exact_after_many_offline_starts(mixing):
    swarm = create_swarm("abcd", mixing=mixing)
    submit_update(swarm, "a", 4.0)
    backup = swarm.take_backup("a")
    assert_converges_to(swarm, 2.0)
    complete_handover(swarm, "a", is_permanent=False)
    swarm.network.set_offline("a", True)
    swarm.restore_backup(backup, "a")
    for _ in range(10):
        restart_peer(swarm, "a")
        submit_update(swarm, "a", 4.0)
        swarm.run_rounds(4)
    swarm.network.heal()
    restart_peer(swarm, "a")
    assert_converges_to(swarm, 12.0)


@both_modes
def test_an_old_backup_that_is_detected_one_run_late_owes_its_weight(mixing):
    swarm = create_swarm("abcd", mixing=mixing)
    backup = swarm.take_backup("a")
    submit_update(swarm, "b", 4.0)
    restart_repeatedly(swarm, "a", LINEAGE_LENGTH + 2)
    complete_handover(swarm, "a", is_permanent=False)
    swarm.network.set_partition("bcd")
    swarm.restore_backup(backup, "a").start()
    add_peer(swarm, "e", 2.0, seeds="ab")
    swarm.run_rounds(8)
    complete_handover(swarm, "a", is_permanent=False)
    swarm.network.heal()
    swarm.devices["a"].start()
    assert_converges_to(swarm, 2.0)
    assert check_audit(swarm).live_weight == 5


@both_modes
@pytest.mark.parametrize("later_order", ["az", "za"])
def test_of_two_copies_with_many_restarts_the_later_first_start_pays(mixing, later_order):
    swarm = create_swarm("abcd", mixing=mixing)
    swarm.devices["a"].stop()
    swarm.add_host("z", "bcd")
    swarm.restore_backup(swarm.take_backup("a"), "z")
    swarm.network.set_partition("bz")
    for name in "az" + later_order * (LINEAGE_LENGTH + 2):
        swarm.devices[name].start()
        swarm.run_rounds(4)
        complete_handover(swarm, name, is_permanent=False)
    swarm.network.heal()
    for name in later_order:
        swarm.devices[name].start()
    submit_update(swarm, "b", 4.0)
    assert_converges_to(swarm, 2.0)
    assert (check_audit(swarm).live_weight, list_rollback_counts(swarm, "az")) == (4, [0, 1])


@both_modes
def test_a_fork_whose_accounts_have_expired_owes_what_it_resumed(mixing):
    swarm = create_swarm("abcd", mixing=mixing)
    swarm.add_host("z", "bcd")
    swarm.network.set_partition("bz")
    swarm.restore_backup(swarm.take_backup("a"), "z").start()
    submit_update(swarm, "a", 4.0)
    for _ in range(2):
        swarm.run_rounds(5)
        complete_handover(swarm, "z", is_permanent=False)
        swarm.devices["z"].start()
    swarm.run_rounds(5)
    pause_running_peers(swarm)
    assert swarm.devices["z"].state.ledger.retired_count > 1
    swarm.network.heal()
    assert_converges_to(swarm, 2.0)
    assert check_audit(swarm).live_weight == 4


@both_modes
def test_an_original_that_restarts_just_after_its_deeper_clone_does_not_pay(mixing):
    swarm = create_swarm("abcd", mixing=mixing)
    swarm.add_host("z", "bcd")
    swarm.restore_backup(swarm.take_backup("a"), "z")
    swarm.network.set_partition("bz")
    restart_repeatedly(swarm, "a", 1)
    restart_repeatedly(swarm, "z", LINEAGE_LENGTH + 4)
    swarm.network.heal()
    for name in "za":
        restart_peer(swarm, name)
    swarm.run_rounds(20)
    assert_converges_to(swarm, 1.0)
    assert list_rollback_counts(swarm, "az") == [0, 1]


def create_lineage(peer_id, depths):
    return Lineage(peer_id, depths.start, tuple(LineageEntry(100 + depth, 1, 0) for depth in depths))


def test_histories_join_overlapping_lineages_and_forget_the_oldest_entries(monkeypatch):
    monkeypatch.setattr(ledger, "MAX_HISTORY_LENGTH", 10)
    monkeypatch.setattr(ledger, "MAX_TOTAL_HISTORY_LENGTH", 12)
    observer = Ledger(0)
    for depths in (range(4), range(2, 6), range(8, 12)):
        observer.archive_lineage(create_lineage(1, depths))
    assert observer.lineage_histories == {1: [create_lineage(1, range(2, 6)), create_lineage(1, range(8, 12))]}
    observer.archive_lineage(create_lineage(2, range(5)))
    assert list(observer.lineage_histories) == [2]
