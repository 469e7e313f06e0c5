"""A restored or cloned disk adds no weight, and each update counts once, however often either copy restarts."""

import numpy as np
import pytest

from pushsum.testing.simulator.swarm_checks import NotConvergedError, check_audit, complete_handover
from pushsum.testing.simulator.violations import PromiseViolationError
from tests.protocol.faults import (
    begin_unconfirmed_leave,
    expect_failure,
    for_each_mixing,
    get_value,
    is_published,
    pause_running_peers,
    record_messages,
    wait_for_phase,
)
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    assert_converges_to,
    create_swarm,
    find_non_owner,
    list_owners,
    restart_peer,
    submit_update,
    wait_until,
)
from tests.protocol.test_generations import MODEL_VALUE, publish_model, wait_for_generation
from tests.protocol.test_masked_uploads import create_masked_swarm, update_until

RESTART_COUNT = 8
with_forking_snapshot = pytest.mark.parametrize("restore_backup", ["files", "snapshot"], indirect=True)


@pytest.fixture(params=["files", "snapshot"])
def restore_backup(request):
    """`Swarm.restore_backup`, as a copy of the files, or as a snapshot of the file system that looks like a crash."""

    def restore_disk(swarm, backup, name):
        return swarm.restore_backup(backup, name, keeps_identity=request.param == "snapshot")

    return restore_disk


def restart_repeatedly(swarm, name, count):
    for _ in range(count):
        restart_peer(swarm, name)
        swarm.run_rounds(4)


def list_rollback_counts(swarm, names):
    return [swarm.devices[name].get_status().rollback_count for name in names]


def assert_heals_to(swarm, expected_value, joined_weight, live_weight=None):
    swarm.network.heal()
    swarm.run_rounds(30)
    assert_converges_to(swarm, expected_value)
    audit = check_audit(swarm)
    assert audit.joined_weight == audit.averaged_weight == joined_weight
    assert audit.live_weight == (live_weight or joined_weight)


def create_isolated_restore(restore_backup):
    """Return a swarm of weight 3 with the target 2, in which the restored "a" has met only "d"."""
    swarm = create_swarm("ab")
    submit_update(swarm, "a", 3.0)
    backup = swarm.take_backup("a")
    complete_handover(swarm, "a", is_permanent=False)
    swarm.network.set_partition("b")
    restore_backup(swarm, backup, "a").start()
    add_peer(swarm, "d")
    swarm.run_rounds(8)
    return swarm


@with_forking_snapshot
def test_a_copy_that_is_destroyed_before_it_meets_a_witness_leaves_no_surplus(restore_backup):
    swarm = create_isolated_restore(restore_backup)
    complete_handover(swarm, "a", is_permanent=False)
    swarm.destroy_disk("a")
    assert_heals_to(swarm, 2.0, 3, live_weight=2)


@with_forking_snapshot
def test_an_update_counts_once_after_six_restarts_among_peers_that_know_of_no_copy(restore_backup):
    swarm = create_isolated_restore(restore_backup)
    restart_repeatedly(swarm, "a", 6)
    assert_heals_to(swarm, 2.0, 3)


@expect_failure("known limit: the receipt is lost with the overwritten disk")
def test_an_update_that_is_submitted_again_after_a_restore_applies_once():
    swarm = create_swarm("abc", workload=FixedWorkload({"w": np.ones(8)}))
    backup = swarm.take_backup("a")
    swarm.submit_update("a", {"w": np.full(8, 3.0)})
    update = swarm.devices["a"].history.last_update
    swarm.run_rounds(5)
    device = swarm.restore_backup(backup, "a")
    device.start()
    device.submit_update(update)
    swarm.run_rounds(30)
    assert swarm.devices["b"].get_estimate().tensors["w"] == pytest.approx(2, rel=1e-3)


@pytest.mark.parametrize(
    ("restore_backup", "is_settled"),
    [
        ("files", True),
        ("files", False),
        ("snapshot", True),
        pytest.param(
            "snapshot",
            False,
            marks=expect_failure(
                "an unnoticed restore makes an entry final on both sides of a partition", PromiseViolationError
            ),
        ),
    ],
    indirect=["restore_backup"],
)
def test_a_copy_that_leaves_before_it_meets_a_witness_counts_its_update_once(restore_backup, is_settled):
    swarm = create_swarm("abcd")
    submit_update(swarm, "a", 4.0)
    swarm.run_rounds(5 * is_settled)
    backup = swarm.take_backup("a")
    swarm.network.set_partition("ab")
    swarm.run_rounds(10)
    complete_handover(swarm, "a", is_permanent=False)
    swarm.network.heal()
    swarm.network.set_partition("b")
    restore_backup(swarm, backup, "a").start()
    submit_update(swarm, "c", 12.0)
    swarm.run_rounds(10)
    complete_handover(swarm, "a", is_permanent=True)
    assert_heals_to(swarm, 5.0, 4, live_weight=3)


def create_restored_owner(restore_backup):
    """Return a swarm with the target 2, and an owner's copy with an unsent block. The only witness is cut off."""
    swarm = create_swarm("abcd", stripe_count=1, upload_mode="plain")
    (owner,) = list_owners(swarm)
    witness, *others = sorted(swarm.devices.keys() - {owner})
    submit_update(swarm, owner, 4.0)
    wait_until(swarm, lambda: swarm.devices[owner].get_status().mixed_update_index)
    backup = swarm.take_backup(owner)
    for name in others:
        swarm.devices[name].stop()
    swarm.run_rounds(5)
    complete_handover(swarm, owner, is_permanent=False)
    swarm.network.set_partition([witness])
    restore_backup(swarm, backup, owner)
    for name in (*others, owner):
        swarm.devices[name].start()
    swarm.run_rounds(10)
    return swarm, owner


def test_the_copy_of_an_owner_that_leaves_counts_its_block_once(restore_backup):
    swarm, name = create_restored_owner(restore_backup)
    complete_handover(swarm, name, is_permanent=True)
    assert_heals_to(swarm, 2.0, 4, live_weight=3)


@pytest.mark.parametrize("restart_count", [3, 6])
def test_the_copy_of_an_owner_counts_its_block_once_after_restarts(restore_backup, restart_count):
    swarm, name = create_restored_owner(restore_backup)
    restart_repeatedly(swarm, name, restart_count)
    assert_heals_to(swarm, 2.0, 4)


@pytest.mark.parametrize(
    "is_settled",
    [
        True,
        pytest.param(
            False, marks=expect_failure("known limit: only the stripes that a backup has can count", NotConvergedError)
        ),
    ],
)
def test_an_update_between_the_backups_of_all_peers_counts_whole_after_their_restore(restore_backup, is_settled):
    swarm = create_swarm("abcd", stripe_count=4, workload=FixedWorkload({"w": np.ones(32)}))
    backups = {name: swarm.take_backup(name) for name in "abc"}
    swarm.submit_update("a", {"w": np.full(32, 4.0)})
    core = swarm.devices["d"].node.core
    wait_until(swarm, lambda: core.node.engine.get_estimate().max() > 1.5)
    if is_settled:
        assert_converges_to(swarm, 2.0)
    backups["d"] = swarm.take_backup("d")
    for copy in [restore_backup(swarm, backup, name) for name, backup in backups.items()]:
        copy.start()
    assert_heals_to(swarm, 2.0, 4)


@pytest.mark.parametrize("seed", range(4))
def test_an_update_is_not_magnified_after_the_restore_of_the_only_peer_that_was_running(restore_backup, seed):
    swarm = create_swarm("abc", seed=seed)
    backup = swarm.take_backup("a")
    for name in "bc":
        complete_handover(swarm, name, is_permanent=False)
    add_peer(swarm, "light", weight=0.02)
    swarm.run_rounds(5)
    restore_backup(swarm, backup, "a")
    for name in "abc":
        swarm.devices[name].start()
    swarm.run_rounds(10)
    submit_update(swarm, "b", 3.02)
    assert_converges_to(swarm, 2.0)


@for_each_mixing
@pytest.mark.parametrize("is_killed", [False, True])
def test_restarts_after_an_interrupted_leave_are_not_taken_for_a_copy(mixing, is_killed):
    swarm = create_swarm("abcd", mixing=mixing)
    restart_repeatedly(swarm, "a", 1)
    begin_unconfirmed_leave(swarm, "a")
    restart_peer(swarm, "a") if is_killed else swarm.devices["a"].cancel_handover()
    swarm.run_rounds(5)
    restart_repeatedly(swarm, "a", 2 * RESTART_COUNT)
    submit_update(swarm, "a", 8.0)
    assert_converges_to(swarm, 3.0)
    assert list_rollback_counts(swarm, "abcd") == [0] * 4
    assert {device.get_status().member_count for device in swarm.devices.values()} == {4}
    complete_handover(swarm, "a", is_permanent=True)
    assert_converges_to(swarm, 3.0)
    assert check_audit(swarm).averaged_weight == 4


@for_each_mixing
@pytest.mark.parametrize(("offline_start_count", "wall_error_s"), [(1, 0.0), (3, -1e6), (14, 0.0)])
def test_an_old_backup_keeps_the_updates_saved_after_its_restore(
    restore_backup, mixing, offline_start_count, wall_error_s
):
    swarm = create_swarm("abcd", mixing=mixing)
    restart_repeatedly(swarm, "a", 2)
    complete_handover(swarm, "a", is_permanent=False)
    backup = swarm.take_backup("a")
    restart_repeatedly(swarm, "a", RESTART_COUNT + 2)
    complete_handover(swarm, "a", is_permanent=False)
    swarm.network.set_offline("a", True)
    restore_backup(swarm, backup, "a")
    for _ in range(offline_start_count):
        restart_peer(swarm, "a", wall_error_s=wall_error_s)
        assert submit_update(swarm, "a", 4.0)
    swarm.devices["a"].stop()
    swarm.network.heal()
    swarm.devices["a"].start(wall_error_s=wall_error_s)
    assert_converges_to(swarm, 1.0 + offline_start_count)
    audit = check_audit(swarm)
    assert audit.live_weight == audit.averaged_weight == 4


@for_each_mixing
@pytest.mark.parametrize("is_offline", [True, False])
def test_a_clone_with_many_starts_is_the_only_one_that_counts_a_rollback(mixing, is_offline):
    swarm = create_swarm("abc", mixing=mixing)
    backup = swarm.take_backup("a")
    restart_repeatedly(swarm, "a", 1)
    swarm.add_host("y", "bc")
    swarm.add_host("z", "bcy")
    swarm.network.set_partition("z" if is_offline else "yz")
    add_peer(swarm, "y")
    swarm.restore_backup(backup, "z")
    restart_repeatedly(swarm, "z", 2 * RESTART_COUNT)
    swarm.network.heal()
    restart_repeatedly(swarm, "z", 1)
    swarm.run_rounds(20)
    restart_repeatedly(swarm, "a", 2)
    assert_converges_to(swarm, 1.0)
    assert (check_audit(swarm).averaged_weight, list_rollback_counts(swarm, "az")) == (4, [0, 1])


@for_each_mixing
def test_the_pending_update_of_a_backup_counts_once_after_many_offline_starts(restore_backup, mixing):
    swarm = create_swarm("abcd", mixing=mixing)
    submit_update(swarm, "a", 4.0)
    backup = swarm.take_backup("a")
    assert_converges_to(swarm, 2.0)
    complete_handover(swarm, "a", is_permanent=False)
    swarm.network.set_offline("a", True)
    restore_backup(swarm, backup, "a")
    for _ in range(10):
        restart_peer(swarm, "a")
        submit_update(swarm, "a", 4.0)
        swarm.run_rounds(4)
    swarm.network.heal()
    restart_peer(swarm, "a")
    assert_converges_to(swarm, 12.0)


@for_each_mixing
@with_forking_snapshot
def test_an_old_backup_that_first_meets_only_a_new_peer_adds_no_weight(restore_backup, mixing):
    swarm = create_swarm("abcd", mixing=mixing)
    backup = swarm.take_backup("a")
    submit_update(swarm, "b", 4.0)
    restart_repeatedly(swarm, "a", RESTART_COUNT + 2)
    complete_handover(swarm, "a", is_permanent=False)
    swarm.network.set_partition("bcd")
    restore_backup(swarm, backup, "a").start()
    add_peer(swarm, "e", 2.0, seeds="ab")
    swarm.run_rounds(8)
    complete_handover(swarm, "a", is_permanent=False)
    swarm.network.heal()
    swarm.devices["a"].start()
    assert_converges_to(swarm, 2.0)
    assert check_audit(swarm).averaged_weight == 5


@for_each_mixing
@pytest.mark.parametrize("later_order", ["az", "za"])
def test_two_copies_with_many_restarts_on_two_sides_of_a_partition_count_as_one(mixing, later_order):
    swarm = create_swarm("abcd", mixing=mixing)
    swarm.devices["a"].stop()
    swarm.add_host("z", "bcd")
    swarm.restore_backup(swarm.take_backup("a"), "z")
    swarm.network.set_partition("bz")
    for name in "az" + later_order * (RESTART_COUNT + 2):
        swarm.devices[name].start()
        swarm.run_rounds(4)
        complete_handover(swarm, name, is_permanent=False)
    swarm.network.heal()
    for name in later_order:
        swarm.devices[name].start()
    submit_update(swarm, "b", 4.0)
    assert_converges_to(swarm, 2.0)
    assert (check_audit(swarm).averaged_weight, list_rollback_counts(swarm, "az")) == (4, [0, 1])


@for_each_mixing
def test_a_clone_that_meets_its_original_after_31_days_adds_no_weight(mixing):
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
    assert_heals_to(swarm, 2.0, 4)


@for_each_mixing
def test_an_original_that_restarts_just_after_its_clone_counts_no_rollback(mixing):
    swarm = create_swarm("abcd", mixing=mixing)
    swarm.add_host("z", "bcd")
    swarm.restore_backup(swarm.take_backup("a"), "z")
    swarm.network.set_partition("bz")
    restart_repeatedly(swarm, "a", 1)
    restart_repeatedly(swarm, "z", RESTART_COUNT + 4)
    swarm.network.heal()
    for name in "za":
        restart_peer(swarm, name)
    swarm.run_rounds(20)
    assert_converges_to(swarm, 1.0)
    assert list_rollback_counts(swarm, "az") == [0, 1]


@for_each_mixing
def test_an_update_that_a_clone_has_received_reaches_its_original_after_two_days(mixing):
    swarm = create_swarm("abcd", size=2000, mixing=mixing)
    swarm.network.set_partition("ac")
    submit_update(swarm, "d", 4.0)
    swarm.devices["d"].stop()
    swarm.add_host("z", "b")
    swarm.restore_backup(swarm.take_backup("a"), "z").start()
    submit_update(swarm, "a", 8.0)
    swarm.devices["d"].start()
    swarm.run_rounds(20)
    pause_running_peers(swarm, 2)
    assert_heals_to(swarm, 4.0, 4)


@pytest.mark.parametrize("day_count", [0, 2, 29, 31])
def test_updates_that_were_retried_beside_a_clone_of_their_owner_count_once_on_its_return(day_count):
    swarm, owner, members = create_masked_swarm()
    backup = swarm.take_backup(owner)
    update_until(swarm, "block", is_lost=True)
    swarm.devices[owner].stop()
    swarm.add_host("clone", members)
    swarm.restore_backup(backup, "clone").start()
    assert_converges_to(swarm, 3.0)
    pause_running_peers(swarm, day_count)
    swarm.devices[owner].start()
    assert_heals_to(swarm, 4.0, 5)


@for_each_mixing
def test_a_destroyed_clone_blocks_neither_its_original_nor_its_partner(mixing):
    swarm = create_swarm("ab", mixing=mixing)
    swarm.network.set_offline("a", True)
    swarm.add_host("z", "b")
    swarm.restore_backup(swarm.take_backup("a"), "z").start()
    submit_update(swarm, "a", 2.0)
    swarm.run_rounds(10)
    swarm.destroy_disk("z")
    pause_running_peers(swarm, 2)
    swarm.network.set_offline("a", False)
    submit_update(swarm, "b", 4.0)
    assert_converges_to(swarm, 4.0)


def test_the_wait_of_a_restored_owner_ends(restore_backup):
    swarm = create_swarm("abc", stripe_count=1)
    (name,) = list_owners(swarm)
    receipt = submit_update(swarm, name, 3.0)
    wait_for_phase(swarm, "block")
    backup = swarm.take_backup(name)
    assert_converges_to(swarm, 2.0)
    swarm.run_rounds(2)
    device = restore_backup(swarm, backup, name)
    device.start()
    wait_until(swarm, lambda: is_published(device, receipt), 20)
    assert_converges_to(swarm, 2.0)
    assert device.get_receipt(receipt.update_id).is_final
    later = submit_update(swarm, name, 3.0)
    wait_until(swarm, lambda: is_published(device, later))


def test_the_wait_of_a_restored_owner_that_reaches_one_peer_returns_the_whole_update(restore_backup):
    swarm = create_swarm("abcdef", stripe_count=1)
    (name,), witness = list_owners(swarm), find_non_owner(swarm)
    receipt = submit_update(swarm, name, 6.0)
    record_messages(swarm, lambda sender, receiver, phase: phase == "block")
    wait_until(swarm, lambda: get_value(swarm, name) > 1.99)
    backup = swarm.take_backup(name)
    swarm.network.heal()
    swarm.network.set_partition([name, witness])
    swarm.run_rounds(6)
    device = restore_backup(swarm, backup, name)
    device.start()
    wait_until(swarm, lambda: is_published(device, receipt), 20)
    assert device.get_estimate().tensors["w"] == pytest.approx(2, abs=1e-2)
    assert_heals_to(swarm, 2.0, 6)


def test_a_clone_with_an_upload_of_an_earlier_generation_does_not_bring_it_back():
    swarm, owner, (member, *_) = create_masked_swarm()
    update_until(swarm, "upload", is_lost=True)
    swarm.devices[owner].stop()
    backup = swarm.take_backup(member)
    publish_model(swarm, member)
    wait_for_generation(swarm, [member])
    restart_peer(swarm, owner)
    assert_converges_to(swarm, MODEL_VALUE)
    swarm.add_host("copy", [owner])
    swarm.restore_backup(backup, "copy").start()
    assert_heals_to(swarm, MODEL_VALUE, 5)


def test_copies_that_offer_the_same_held_update_do_not_count_towards_its_batch():
    swarm = create_swarm("abcdef", stripe_count=1, small_batch_policy="hold", min_aggregation_count=3)
    receipt = submit_update(swarm, "a", 4.0)
    for name in "xy":
        swarm.add_host(name, ["b"])
        swarm.restore_backup(swarm.take_backup("a"), name).start()
    swarm.destroy_disk("a")
    swarm.run_rounds(3)
    for name in "bcdef":
        submit_update(swarm, name, 1.0)
    swarm.run_rounds(10)
    assert swarm.devices["x"].get_status().mixed_update_index == receipt.update_index
