"""Old and cloned disks. With `keeps_identity`, a restore looks like a crash until the peer meets the swarm."""

import pytest

from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover
from tests.protocol.faults import assert_stays_within, for_each_mixing, get_value, pause_running_peers
from tests.protocol.scenarios import (
    assert_settles_at,
    create_swarm_with_block,
    for_each_restore_of_an_owner,
)
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    restart_peer,
    submit_update,
    wait_until,
)

for_each_restore = pytest.mark.parametrize("keeps_identity", [False, True])


def create_swarm_with_old_disk(*, keeps_identity=False):
    """Return a swarm of three at w = 3, in which the stopped peer "a" has a backup from when w was 1."""
    swarm = create_swarm("abc")
    backup = swarm.take_backup("a")
    submit_update(swarm, "a", 6.0)
    assert_converges_to(swarm, 3.0)
    swarm.restore_backup(backup, "a", keeps_identity=keeps_identity)
    return swarm


def list_rollback_counts(swarm, names):
    return [swarm.devices[name].state.rollback_count for name in names]


@for_each_restore
@pytest.mark.parametrize("is_offline", [False, True])
def test_an_old_disk_repeats_nothing_and_keeps_its_new_update(is_offline, keeps_identity):
    swarm = create_swarm_with_old_disk(keeps_identity=keeps_identity)
    swarm.network.set_offline("a", is_offline)
    swarm.devices["a"].start()
    assert submit_update(swarm, "a", 6.0)
    swarm.run_rounds(10)
    swarm.network.heal()
    assert_settles_at(swarm, 5.0, 3)
    assert list_rollback_counts(swarm, "abc") == [1, 0, 0]


@for_each_restore
@pytest.mark.parametrize("is_destroyed", [False, True])
def test_an_old_disk_that_has_averaged_with_a_new_peer_adds_no_weight(is_destroyed, keeps_identity):
    swarm = create_swarm_with_old_disk(keeps_identity=keeps_identity)
    swarm.network.set_partition("bc")
    swarm.devices["a"].start()
    add_peer(swarm, "d", 7.0)
    swarm.run_rounds(8)
    complete_handover(swarm, "a", is_permanent=False)
    if is_destroyed:
        swarm.destroy_disk("d")
    swarm.network.heal()
    swarm.devices["a"].start()
    assert_settles_at(swarm, 4.0, 4)


@for_each_restore
def test_the_pending_update_of_a_restored_copy_counts_once_after_that_copy_has_left(keeps_identity):
    swarm = create_swarm("abc")
    swarm.devices["a"].stop()
    swarm.devices["b"].stop()
    submit_update(swarm, "c", 27.0)
    backup = swarm.take_backup("c")
    swarm.devices["b"].start()
    swarm.run_rounds(10)
    complete_handover(swarm, "c", is_permanent=False)
    # "b" is the only peer that has seen the original go on.
    swarm.devices["b"].stop()
    swarm.devices["a"].start()
    swarm.restore_backup(backup, "c", keeps_identity=keeps_identity).start()
    swarm.run_rounds(3)
    complete_handover(swarm, "c", is_permanent=True)
    swarm.devices["b"].start()
    assert_settles_at(swarm, 10.0, 3)


@pytest.mark.parametrize("clone_wall_error_s", [60.0, -60.0])
@for_each_restore_of_an_owner
def test_the_updates_of_two_copies_count_once_each(clone_wall_error_s, keeps_identity):
    swarm = create_swarm("abc")
    swarm.devices["a"].stop()
    swarm.add_host("z", "bc")
    swarm.network.set_partition("ab")
    swarm.restore_backup(swarm.take_backup("a"), "z", keeps_identity=keeps_identity).start(
        wall_error_s=clone_wall_error_s
    )
    swarm.devices["a"].start()
    submit_update(swarm, "a", 3.0)
    submit_update(swarm, "z", 6.0)
    assert_converges_to(swarm, 2.0, "ab")
    assert_converges_to(swarm, 3.0, "cz")
    swarm.network.heal()
    assert_settles_at(swarm, 4.0, 3)
    assert list_rollback_counts(swarm, "az") == [0, 1]


@pytest.mark.parametrize("is_dial_only", [False, True])
def test_a_clone_takes_a_new_id_although_its_original_has_no_update(is_dial_only):
    swarm = create_swarm("ab")
    add_peer(swarm, "c", is_dial_only=is_dial_only)
    swarm.run_rounds(1)
    swarm.add_host("z", "ab", is_dial_only=is_dial_only)
    swarm.restore_backup(swarm.take_backup("c"), "z").start()
    wait_until(swarm, lambda: list_rollback_counts(swarm, "cz") == [0, 1], 20)
    submit_update(swarm, "b", 3.0)
    assert_settles_at(swarm, 2.0, 3)


def test_an_update_saved_after_a_clone_was_taken_survives_the_fork():
    swarm = create_swarm("abc")
    backup = swarm.take_backup("a")
    submit_update(swarm, "a", 3.0)
    swarm.devices["a"].stop(is_power_lost=True)
    swarm.add_host("z", "bc")
    swarm.restore_backup(backup, "z").start()
    swarm.run_rounds(10)
    swarm.devices["a"].start()
    assert_converges_to(swarm, 2.0)
    assert list_rollback_counts(swarm, "az") == [0, 1]


def test_a_second_copy_of_an_old_disk_is_detected_behind_a_partition():
    swarm = create_swarm_with_old_disk()
    backup = swarm.take_backup("a")
    swarm.devices["a"].start()
    swarm.run_rounds(3)
    swarm.network.set_partition("bc")
    swarm.add_host("z", "a")
    swarm.restore_backup(backup, "z").start()
    wait_until(swarm, lambda: list_rollback_counts(swarm, "az") == [1, 1])
    swarm.network.heal()
    assert_settles_at(swarm, 3.0, 3)


def test_two_old_disks_both_roll_back_and_keep_what_the_newer_one_has():
    swarm = create_swarm("ab")
    backup = swarm.take_backup("a")
    submit_update(swarm, "a", 4.0)
    assert_converges_to(swarm, 3.0)
    other_backup = swarm.take_backup("b")
    submit_update(swarm, "b", 4.0)
    swarm.restore_backup(other_backup, "b").start()
    swarm.restore_backup(backup, "a").start()
    assert_settles_at(swarm, 3.0, 2)
    assert list_rollback_counts(swarm, "ab") == [1, 1]


def test_a_whole_swarm_restarts_without_a_rollback():
    swarm = create_swarm("abcd")
    for author in "abcd" * 3:
        submit_update(swarm, author, 1.0)
        swarm.run_rounds(0.7)
        for name in "abcd":
            restart_peer(swarm, name)
    assert_converges_to(swarm, 4.0)
    assert list_rollback_counts(swarm, "abcd") == [0, 0, 0, 0]


@pytest.mark.parametrize("disk", ["copy", "snapshot", "intact"])
def test_an_old_disk_is_detected_after_many_offline_restarts(disk):
    is_old_disk = disk != "intact"
    swarm = create_swarm_with_old_disk(keeps_identity=disk == "snapshot") if is_old_disk else create_swarm("abc")
    swarm.network.set_offline("a", True)
    for _ in range(9):
        restart_peer(swarm, "a")
        swarm.run_rounds(4)
    submit_update(swarm, "b", 6.0)
    swarm.network.heal()
    assert_converges_to(swarm, 5.0 if is_old_disk else 3.0)
    assert list_rollback_counts(swarm, "a") == [is_old_disk]


def restore_behind_partition(count, keeps_identity):
    """Return a swarm at w = 2, and cut-off, stopped copies of `count` peers, the first an owner with a new block."""
    swarm, owner, others = create_swarm_with_block("abcd")
    backups = {name: swarm.take_backup(name) for name in [owner, *others][:count]}
    assert_converges_to(swarm, 2.0)
    for name in backups:
        complete_handover(swarm, name, is_permanent=False)
    swarm.run_rounds(3)
    swarm.network.set_partition(backups)
    return swarm, [
        swarm.restore_backup(backup, name, keeps_identity=keeps_identity) for name, backup in backups.items()
    ]


@pytest.mark.parametrize(("copy_count", "day_count"), [(2, 0), (2, 2), (3, 2), (3, 31)])
@pytest.mark.parametrize("is_restarted", [False, True])
@for_each_restore
def test_a_block_that_copies_have_spread_among_themselves_counts_once(
    keeps_identity, is_restarted, copy_count, day_count
):
    swarm, copies = restore_behind_partition(copy_count, keeps_identity)
    for copy in copies:
        copy.start()
    swarm.run_rounds(10)
    if is_restarted:
        restart_peer(swarm, copies[0].name)
    pause_running_peers(swarm, day_count)
    swarm.network.heal()
    assert_settles_at(swarm, 2.0, 4)
    assert keeps_identity or all(copy.get_status().rollback_count == 1 for copy in copies)


@pytest.mark.parametrize("is_uninstalled", [False, True])
@for_each_restore
def test_the_block_of_a_restored_owner_counts_once_while_another_peer_is_absent(keeps_identity, is_uninstalled):
    swarm, (owner, other) = restore_behind_partition(2, keeps_identity)
    if is_uninstalled:
        swarm.destroy_disk(other.name)
    owner.start()
    swarm.run_rounds(10)
    swarm.network.heal()
    assert_converges_to(swarm, 2.0)
    if not is_uninstalled:
        other.start()
    assert_settles_at(swarm, 2.0, 4)


@pytest.mark.parametrize("seed", range(3))
@for_each_restore
def test_suspended_peers_bring_back_an_update_that_all_restored_peers_have_lost(seed, keeps_identity):
    swarm = create_swarm("abcwxyz", stripe_count=1, seed=seed)
    backups = {name: swarm.take_backup(name) for name in "abc"}
    submit_update(swarm, "w", 7.0)
    assert_converges_to(swarm, 2.0)
    for name in "wxyz":
        complete_handover(swarm, name, is_permanent=False)
    for device in [
        swarm.restore_backup(backup, name, keeps_identity=keeps_identity) for name, backup in backups.items()
    ]:
        device.start()
    swarm.run_rounds(10)
    for name in "wxyz":
        swarm.devices[name].start()
        swarm.run_rounds(3)
    assert_settles_at(swarm, 2.0, 7)


@for_each_mixing
@pytest.mark.parametrize(
    ("disk", "phone_delay_rounds"),
    [
        ("empty", 0),
        ("empty", 10),
        ("copy", 0),
        ("copy", 10),
        ("snapshot", 0),
        ("snapshot", 10),
    ],
)
def test_light_seeds_with_old_or_empty_disks_do_not_replace_the_model(mixing, phone_delay_rounds, disk):
    is_restored, keeps_identity = disk != "empty", disk == "snapshot"
    swarm = create_swarm("ab", mixing=mixing)
    for name in "xy":
        add_peer(swarm, name, weight=99.0, is_dial_only=True)
    assert_converges_to(swarm, 1.0)
    backups = {name: swarm.take_backup(name) for name in "ab"}
    submit_update(swarm, "x", 20.0)
    assert_converges_to(swarm, 10.9)
    for name in "xy":
        complete_handover(swarm, name, is_permanent=False)
    for name in "ab":
        swarm.destroy_disk(name)
    for name in "ab":
        swarm.restore_backup(backups[name], name, keeps_identity=keeps_identity).start() if is_restored else add_peer(
            swarm, name
        )
    swarm.run_rounds(phone_delay_rounds)
    for name in "xy":
        swarm.devices[name].start()
    expected_value = 1 + 99 * 20 / (200 if is_restored else 202)
    assert_stays_within(swarm, expected_value, 10.9, 20, "xy")
    assert [get_value(swarm, name) for name in "abxy"] == pytest.approx([expected_value] * 4, rel=1e-3)
    check_audit(swarm)
