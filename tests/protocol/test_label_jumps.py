"""Two copies of a disk keep their updates apart, whatever their wall clocks, at one manifest row for each run."""

import numpy as np
import pytest

from pushsum.testing.simulator.violations import PromiseViolationError
from tests.protocol.faults import expect_failure, for_each_mixing, get_counters, get_value, set_owner
from tests.protocol.support import (
    FixedWorkload,
    assert_converges_to,
    create_swarm,
    find_non_owner,
    get_peer_id,
    restart_peer,
    submit_update,
    wait_until,
)

HOUR_S = 3600.0


def create_swarm_with_update():
    """Return a swarm at 2, and the author of its update."""
    swarm = create_swarm("abcd", stripe_count=1)
    name = find_non_owner(swarm)
    submit_update(swarm, name, 4.0)
    assert_converges_to(swarm, 2.0)
    return swarm, name


def run_with_updates(swarm, name, run_kinds, value):
    """Restart an hour later for each "c" (current) or "o" (offline), and add 1 to `value`. Return the new average."""
    for index, kind in enumerate(run_kinds):
        restart_peer(swarm, name, wall_error_s=(index + 1) * HOUR_S)
        if kind == "c":
            assert_converges_to(swarm, value + index)
        submit_update(swarm, name, 4.0)
        assert_converges_to(swarm, value + index + 1)
    return value + len(run_kinds)


@pytest.mark.parametrize("offline_run_count", [1, 2])
@pytest.mark.parametrize("wall_error_s", [-1e6, 0.5 * HOUR_S, 1.5 * HOUR_S, 1e6])
@pytest.mark.parametrize("run_kinds", ["", "c", "o", "ccccc", "ocococ"])
def test_an_update_after_an_unnoticed_restore_counts(run_kinds, wall_error_s, offline_run_count):
    check_update_after_restore(run_kinds, wall_error_s, offline_run_count)


def test_an_update_after_an_unnoticed_restore_counts_after_many_offline_runs_of_the_original():
    check_update_after_restore("ooooo", -1e6, 1)


def check_update_after_restore(run_kinds, wall_error_s, offline_run_count):
    swarm, name = create_swarm_with_update()
    backup = swarm.take_backup(name)
    value = run_with_updates(swarm, name, run_kinds, 2.0)
    submit_update(swarm, name, 4.0)
    assert_converges_to(swarm, value := value + 1)
    swarm.network.set_offline(name, True)
    swarm.restore_backup(backup, name, keeps_identity=True).start(wall_error_s=wall_error_s)
    for _ in range(offline_run_count):
        submit_update(swarm, name, 8.0)
        restart_peer(swarm, name, wall_error_s=wall_error_s)
    swarm.network.set_offline(name, False)
    assert_converges_to(swarm, value + 2 * offline_run_count)
    return swarm.devices[name]


@pytest.mark.parametrize("wall_error_s", [0.0, 1e6])
def test_a_restore_is_noticed_after_offline_updates_and_those_become_final(wall_error_s):
    device = check_update_after_restore("", wall_error_s, 2)
    assert device.get_status().rollback_count == 1
    assert all(device.get_receipt(update_id).is_final for update_id in device.history.receipts)


@pytest.mark.parametrize("keeps_identity", [False, True])
@pytest.mark.parametrize("run_kinds", ["", "ccc", "ooo", "oooo", "oooooo"])
def test_an_offline_update_in_a_backup_counts_once_however_old_that_is(run_kinds, keeps_identity):
    swarm, name = create_swarm_with_update()
    restart_peer(swarm, name)
    submit_update(swarm, name, 4.0)
    backup = swarm.take_backup(name)
    assert_converges_to(swarm, 3.0)
    value = run_with_updates(swarm, name, run_kinds, 3.0)
    swarm.restore_backup(backup, name, keeps_identity=keeps_identity).start()
    assert_converges_to(swarm, value)


def test_a_restored_snapshot_does_not_cover_the_update_of_a_later_copy():
    swarm, name = create_swarm_with_update()
    snapshot = swarm.take_backup(name)
    swarm.network.set_offline(name, True)
    submit_update(swarm, name, 4.0)
    later_backup = swarm.take_backup(name)
    swarm.restore_backup(snapshot, name, keeps_identity=True).start()
    swarm.network.set_offline(name, False)
    assert_converges_to(swarm, 2.0)
    submit_update(swarm, name, 8.0)
    assert_converges_to(swarm, 4.0)
    swarm.add_host("copy", ["a", "b"])
    swarm.restore_backup(later_backup, "copy").start()
    assert_converges_to(swarm, 5.0)


@pytest.mark.parametrize(("run_kinds", "row_count"), [("", 1), ("c" * 6, 7), ("o" * 8, 9), ("co" * 6, 13)])
def test_each_run_with_an_update_adds_one_row_and_costs_no_further_upload(run_kinds, row_count):
    swarm, name = create_swarm_with_update()
    run_with_updates(swarm, name, run_kinds, 2.0)
    manifest = swarm.devices[name].state.replica.accounts[0].total.manifest
    assert len(manifest.list_ranges(get_peer_id(swarm, name))) == row_count
    assert get_counters(swarm, name)["uploads"] <= 2


@pytest.mark.parametrize("is_copy_first", [False, True])
def test_a_copy_with_an_update_that_its_original_has_lost_repeats_no_earlier_update(is_copy_first):
    swarm, name = create_swarm_with_update()
    swarm.add_host("copy", ["a", "b"])
    swarm.network.set_offline(name, True)
    submit_update(swarm, name, 4.0)
    device = swarm.devices[name]
    synced = swarm.take_backup(name)
    device.arm_crash("kill", 2)
    assert submit_update(swarm, name, 0.0) is None
    copy = swarm.restore_backup(swarm.take_backup(name), "copy")
    # A power loss that keeps no unsynced sector.
    device = swarm.restore_backup(synced, name, keeps_identity=True)
    swarm.network.set_offline(name, False)
    for each in (copy, device) if is_copy_first else (device, copy):
        each.start()
        assert_converges_to(swarm, 3.0)
    assert (copy.state.receipts.count, device.state.receipts.count) == (3, 2)
    submit_update(swarm, name, 4.0)
    assert_converges_to(swarm, 4.0)


@expect_failure("L3: the longer entry has only the sum of its updates", PromiseViolationError)
def test_a_snapshot_that_publishes_the_first_updates_of_an_entry_does_not_make_them_count_twice():
    swarm, name = create_swarm_with_update()
    swarm.network.set_offline(name, True)
    backups = []
    for _ in range(3):
        submit_update(swarm, name, 4.0)
        backups.append(swarm.take_backup(name))
    swarm.restore_backup(backups[0], name, keeps_identity=True).start()
    swarm.network.set_offline(name, False)
    assert_converges_to(swarm, 3.0)
    swarm.restore_backup(backups[-1], name, keeps_identity=True).start()
    assert_converges_to(swarm, 5.0)


def restore_with_offline_steps(wall_error_s, step_count=1, *, is_original_current=True, **settings):
    """Return a swarm in which "c" is an offline snapshot with steps of 1. Its original has published one."""
    workload, step = FixedWorkload({"w": np.ones(8)}), {"w": np.ones(8)}
    swarm = create_swarm("abc", workload=workload, min_cohort_count=1, **settings)
    set_owner(swarm, "a")
    backup = swarm.take_backup("c")
    restart_peer(swarm, "c", wall_error_s=HOUR_S)
    swarm.run_rounds(3 * is_original_current)
    swarm.submit_update("c", step, as_step=True)
    swarm.run_rounds(10)
    swarm.network.set_offline("c", True)
    swarm.restore_backup(backup, "c", keeps_identity=True).start(wall_error_s=wall_error_s)
    for _ in range(step_count):
        swarm.submit_update("c", step, as_step=True)
    return swarm


@for_each_mixing
@pytest.mark.parametrize("restarts_offline", [False, True])
@pytest.mark.parametrize("is_original_current", [False, True])
@pytest.mark.parametrize("step_count", [1, 2])
@pytest.mark.parametrize("wall_error_s", [2 * HOUR_S, 0.0])
def test_an_offline_step_counts_after_an_unnoticed_restore(
    wall_error_s, step_count, is_original_current, restarts_offline, mixing
):
    swarm = restore_with_offline_steps(wall_error_s, step_count, is_original_current=is_original_current, mixing=mixing)
    if restarts_offline:
        restart_peer(swarm, "c")
    swarm.network.set_offline("c", False)
    swarm.run_rounds(15)
    assert swarm.devices["c"].get_estimate().tensors["w"] == pytest.approx(2.0 + step_count, abs=0.01)


@pytest.mark.parametrize("wall_error_s", [2 * HOUR_S, 0.0])
def test_an_offline_step_counts_once_although_a_later_snapshot_has_published_it_and_another(wall_error_s):
    swarm = restore_with_offline_steps(wall_error_s)
    swarm.add_host("z", "ab")
    swarm.restore_backup(swarm.take_backup("c"), "z", keeps_identity=True).start(wall_error_s=3 * HOUR_S)
    swarm.run_rounds(5)
    swarm.submit_update("z", {"w": np.ones(8)}, as_step=True)
    swarm.run_rounds(5)
    swarm.devices["z"].stop()
    swarm.network.set_offline("c", False)
    swarm.run_rounds(15)
    assert swarm.devices["c"].get_estimate().tensors["w"] == pytest.approx(4.0, abs=0.01)


@pytest.mark.parametrize(("is_current", "row_count"), [(True, 1), (False, 3)])
def test_only_a_run_that_saves_a_step_before_it_has_caught_up_adds_a_row_to_the_manifest(is_current, row_count):
    swarm = create_swarm("abc", stripe_count=1, workload=FixedWorkload({"w": np.ones(8)}), min_cohort_count=1)
    name = find_non_owner(swarm)
    for _ in range(3):
        restart_peer(swarm, name)
        wait_until(swarm, lambda: not is_current or swarm.devices[name].get_status().is_current)
        for _ in range(2):
            swarm.submit_update(name, {"w": np.ones(8)}, as_step=True)
        swarm.run_rounds(5)
    manifest = swarm.devices["a"].state.replica.progress[0].manifest
    assert len(manifest.list_ranges(swarm.devices[name].state.replica.peer_id)) == row_count
    assert get_value(swarm, name) == pytest.approx(7.0, abs=0.01)


@pytest.mark.parametrize("is_copy_first", [False, True])
def test_a_copy_with_several_updates_that_its_original_has_lost_repeats_no_earlier_update(is_copy_first):
    swarm = create_swarm("abcd", stripe_count=1, workload=FixedWorkload({"w": np.ones(8)}))
    swarm.add_host("copy", ["a", "b"])
    swarm.network.set_offline(name := find_non_owner(swarm), True)
    swarm.submit_update(name, {"w": np.full(8, 4.0)})
    synced = swarm.take_backup(name)

    def submit_batch(core, now):
        for update_id in "xyz":
            core.submit_update(np.zeros(8), update_id, now)

    swarm.devices[name].call(submit_batch)
    copy = swarm.restore_backup(swarm.take_backup(name), "copy")
    # A power loss that keeps nothing of the batch.
    device = swarm.restore_backup(synced, name, keeps_identity=True)
    swarm.network.set_offline(name, False)
    for each in (copy, device) if is_copy_first else (device, copy):
        each.start()
        assert_converges_to(swarm, 2.0)
    assert (copy.state.receipts.count, device.state.receipts.count) == (4, 1)
