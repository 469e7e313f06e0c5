"""Restored snapshots with most of the weight confirm each other behind a partition, and fork an account."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover
from pushsum.wire.messages import PeerHello
from pushsum.wire.messages.catch_up import CatchUpRequest
from tests.protocol.faults import expect_failure, find_body, for_each_mixing, get_value, set_owner
from tests.protocol.scenarios import assert_settles_at
from tests.protocol.support import (
    FixedWorkload,
    assert_converges_to,
    create_swarm,
    get_connection,
    get_peer_id,
    restart_peer,
    submit_update,
    sum_counter,
    wait_until,
)
from tests.protocol.test_short_runs import start_peers, stop_peers


def fork_account(seed, *, is_transferred):
    """Return a swarm in which only "d" and "e" have the update that makes the average 2, and "abc" are restored."""
    swarm = create_swarm("abcde", stripe_count=1, seed=seed)
    set_owner(swarm, "a")
    backups = {name: swarm.take_backup(name) for name in "abc"}
    submit_update(swarm, "d", 5.0)
    assert_converges_to(swarm, 2.0)
    if is_transferred:
        set_owner(swarm, "e")
    restore_snapshots(swarm, backups)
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


def restore_snapshots(swarm, backups):
    swarm.network.set_partition(backups)
    for device in [swarm.restore_backup(backup, name, keeps_identity=True) for name, backup in backups.items()]:
        device.start()
    swarm.run_rounds(8)


def fork_with_entries_on_both_sides(**settings):
    """Return a split swarm. The restored side has an update of "b", and the other a join and an update of "d".

    It has no oracle, since one side's entries are missing from the heal until their rescue.
    """
    swarm = create_swarm("abcde", stripe_count=1, workload=FixedWorkload({"w": np.ones(8)}), **settings)
    set_owner(swarm, "a")
    swarm.submit_update("c", {"w": np.full(8, 5.0)})
    assert_converges_to(swarm, 2.0)
    swarm.run_rounds(10)
    backups = {name: swarm.take_backup(name) for name in "abc"}
    swarm.add_host("heavy", "de")
    swarm.add_peer("heavy", model={"w": np.full(8, 3.0)}, weight=5.0)
    swarm.submit_update("d", {"w": np.full(8, 20.0)})
    assert_converges_to(swarm, 4.5)
    restore_snapshots(swarm, backups)
    swarm.submit_update("b", {"w": np.full(8, 10.0)})
    swarm.run_rounds(12)
    return swarm


@for_each_mixing
@pytest.mark.parametrize("stopped_names", [(), ("a",), ("d", "e", "heavy")])
def test_a_fork_keeps_the_entries_of_both_sides(stopped_names, mixing):
    swarm = fork_with_entries_on_both_sides(mixing=mixing)
    for name in stopped_names:
        complete_handover(swarm, name, is_permanent=False)
    swarm.network.heal()
    swarm.run_rounds(15)
    for name in stopped_names:
        swarm.devices[name].start()
    assert_converges_to(swarm, 5.5)
    assert all(not device.state.replica.rivals for device in swarm.devices.values())
    swarm.submit_update("heavy", {"w": np.full(8, 2.0)})
    assert_converges_to(swarm, 6.5)


def heal_without_restored_owner(*, is_heavy_copied=False):
    swarm = fork_with_entries_on_both_sides()
    if is_heavy_copied:
        swarm.restore_backup(swarm.take_backup("heavy"), "heavy").start()
        swarm.run_rounds(3)
    complete_handover(swarm, "a", is_permanent=False)
    swarm.destroy_disk("a")
    for name in ("d", "e", "heavy"):
        swarm.devices[name].stop()
    swarm.network.heal()
    for name in ("d", "e", "heavy"):
        swarm.devices[name].start()
    swarm.run_rounds(15)
    return swarm


@expect_failure("L3: only the destroyed disk had the sum at the fork point")
def test_a_fork_keeps_the_entries_of_both_sides_after_the_restored_owner_is_uninstalled():
    assert get_value(heal_without_restored_owner(), "d") == pytest.approx(5.5, abs=0.01)


@pytest.mark.parametrize("is_copied", [False, True])
def test_the_updates_of_an_author_whose_join_a_fork_has_dropped_are_not_magnified(is_copied):
    swarm = heal_without_restored_owner(is_heavy_copied=is_copied)
    assert get_value(swarm, "d") == pytest.approx(1 + 15 / 5, abs=0.01)
    swarm.submit_update("heavy", {"w": np.full(8, 2.0)})
    swarm.run_rounds(8)
    assert get_value(swarm, "d") == pytest.approx(1 + (15 + 5 * 2.0) / 10, abs=0.01)


def heal_two_copies_of_equal_height():
    """Return a swarm in which "a" and "z" run with one peer id, and have each published another update."""
    swarm = create_swarm("abc", stripe_count=1, workload=FixedWorkload({"w": np.ones(8)}))
    set_owner(swarm, "a")
    swarm.devices["a"].stop()
    swarm.add_host("z", "bc")
    swarm.network.set_partition("ab")
    swarm.restore_backup(swarm.take_backup("a"), "z", keeps_identity=True).start()
    swarm.devices["a"].start()
    swarm.run_rounds(8)
    swarm.submit_update("b", {"w": np.full(8, 3.0)})
    swarm.submit_update("c", {"w": np.full(8, 6.0)})
    swarm.run_rounds(8)
    assert swarm.devices["b"].state.replica.accounts[0].heights == swarm.devices["c"].state.replica.accounts[0].heights
    swarm.network.heal()
    swarm.run_rounds(15)
    return swarm


@pytest.mark.parametrize("stopped_name", "az")
def test_two_copies_that_reach_the_same_height_both_keep_their_updates(stopped_name):
    swarm = heal_two_copies_of_equal_height()
    assert [get_value(swarm, name) for name in "abcz"] == pytest.approx([4.0] * 4, rel=1e-3)
    swarm.devices[stopped_name].stop()
    assert_converges_to(swarm, 4.0)


def test_two_copies_that_run_side_by_side_keep_their_connections():
    swarm = heal_two_copies_of_equal_height()
    dial_count = sum_counter(swarm, "dials")
    swarm.run_rounds(10)
    assert sum_counter(swarm, "dials") - dial_count < 10 * len(swarm.devices)
    assert_converges_to(swarm, 4.0)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("copy_names", ["y", "yz"])
@pytest.mark.parametrize("is_owner", [False, True])
def test_all_but_one_of_the_idle_snapshots_that_run_together_take_a_new_id(is_owner, copy_names, seed):
    swarm = create_swarm("abcd", stripe_count=1, seed=seed, workload=FixedWorkload({"w": np.ones(8)}))
    set_owner(swarm, "a" if is_owner else "b")
    backup, names = swarm.take_backup("a"), "a" + copy_names
    for name in copy_names:
        swarm.add_host(name, "bc", is_dial_only=bool(seed % 2), slowdown=1 + 9 * (seed > 1))
        swarm.restore_backup(backup, name, keeps_identity=True).start()
    swarm.run_rounds(10)
    assert len({get_peer_id(swarm, name) for name in names}) == len(names)
    assert sorted(swarm.devices[name].get_status().rollback_count for name in names) == [0] + [1] * len(copy_names)
    for name in names:
        swarm.submit_update(name, {"w": np.full(8, 4.0)})
    assert_converges_to(swarm, 1.0 + len(names))


@pytest.mark.parametrize("seed", range(8))
def test_a_running_owner_keeps_its_id_beside_an_outdated_snapshot(seed):
    def drop_catch_up(sender, receiver, message):
        return None if sender == "z" and isinstance(find_body(message), CatchUpRequest) else message

    swarm = create_swarm("abcd", stripe_count=1, seed=seed, workload=FixedWorkload({"w": np.ones(8)}))
    set_owner(swarm, "a")
    backup, peer_id = swarm.take_backup("a"), get_peer_id(swarm, "a")
    swarm.submit_update("a", {"w": np.full(8, 4.0)})
    assert_converges_to(swarm, 2.0)
    swarm.add_host("z", "bc")
    # The download that shows the snapshot to be outdated takes a round.
    swarm.network.intercept = drop_catch_up
    swarm.restore_backup(backup, "z", keeps_identity=True).start()
    swarm.run_rounds(1)
    swarm.network.intercept = None
    swarm.run_rounds(10)
    assert get_peer_id(swarm, "a") == peer_id != get_peer_id(swarm, "z")
    assert len(swarm.devices["b"].state.replica.accounts[0].by_id) == 1


@pytest.mark.parametrize("seed", range(4))
def test_a_running_peer_keeps_its_id_beside_successive_outdated_snapshots(seed):
    def drop_catch_up(sender, receiver, message):
        return None if sender == copy_name and isinstance(find_body(message), CatchUpRequest) else message

    swarm = create_swarm("abcd", stripe_count=1, seed=seed, workload=FixedWorkload({"w": np.ones(8)}))
    backup, peer_id = swarm.take_backup("a"), get_peer_id(swarm, "a")
    swarm.submit_update("a", {"w": np.full(8, 4.0)})
    assert_converges_to(swarm, 2.0)
    for copy_name in "wxyz":
        swarm.add_host(copy_name, "bc")
        swarm.network.intercept = drop_catch_up
        swarm.restore_backup(backup, copy_name, keeps_identity=True).start()
        swarm.run_rounds(1)
        swarm.network.intercept = None
        swarm.run_rounds(9)
    assert get_peer_id(swarm, "a") == peer_id


@pytest.mark.parametrize("incarnations", [(1, 2), (1, 1), (1, 2, 1)])
def test_a_peer_takes_a_new_id_only_if_the_conflict_with_one_process_lasts(incarnations):
    swarm = create_swarm("ab", stripe_count=1)
    peer_id = get_peer_id(swarm, "a")
    for incarnation in incarnations:
        swarm.devices["a"].call(lambda core, now, each=incarnation: core.node.engine.record_id_conflict(each))
        swarm.run_rounds(10)
    assert (get_peer_id(swarm, "a") == peer_id) == (len(set(incarnations)) == len(incarnations))


def test_the_delayed_hello_of_a_stopped_run_does_not_make_its_restart_take_a_new_id():
    swarm, hellos = create_swarm("ab", stripe_count=1), []
    peer_id = get_peer_id(swarm, "a")

    def record_hello(sender, receiver, message):
        hellos.extend([message] if sender == "a" and isinstance(message, PeerHello) and not message.is_probe else [])
        return message

    def receive_hello(core, now):
        # No process is behind this connection. The least incarnation would make the running one give way.
        connection = core.node.overlay.connections.accept(-(2**40) - len(hellos))
        core.handle_message(connection.connection_id, replace(hellos[0], incarnation=0), now)
        assert core.node.overlay.connections.get_by_peer_id(peer_id) is connection

    swarm.network.intercept = record_hello
    restart_peer(swarm, "a")
    for _ in range(3):
        wait_until(swarm, lambda: (connection := get_connection(swarm, "b", "a")) and connection.has_answered)
        swarm.devices["b"].call(receive_hello)
        swarm.run_rounds(4)
    assert get_peer_id(swarm, "a") == peer_id
    assert_converges_to(swarm, 1.0)


def test_a_void_entry_of_a_copy_does_not_take_rescued_entries_along():
    swarm = create_swarm("abcde", stripe_count=1, workload=FixedWorkload({"w": np.ones(8)}))
    set_owner(swarm, "a")
    backups = {name: swarm.take_backup(name) for name in "abc"}
    swarm.submit_update("d", {"w": np.full(8, 5.0)})
    assert_converges_to(swarm, 2.0)
    restore_snapshots(swarm, backups)
    swarm.submit_update("b", {"w": np.full(8, 10.0)})
    swarm.run_rounds(12)
    swarm.network.heal()
    assert_converges_to(swarm, 4.0)
    set_owner(swarm, "a")
    swarm.add_host("z", "ab")
    swarm.network.set_partition("de")
    swarm.submit_update("e", {"w": np.full(8, 5.0)})
    swarm.restore_backup(swarm.take_backup("e"), "z").start()
    swarm.run_rounds(15)
    assert get_value(swarm, "a") == get_value(swarm, "d") == pytest.approx(5.0, abs=0.01)
    swarm.network.heal()
    assert_converges_to(swarm, 5.0)


def run_peers(swarm, names, round_count):
    start_peers(swarm, names)
    swarm.run_rounds(round_count)
    stop_peers(swarm, names)


def leave_with_restored_snapshot(*, is_overdue, round_count):
    """The restored owner "a" meets only "c", and leaves after `round_count`, while "d" sleeps. Each update adds 1."""
    swarm = create_swarm("abcde", stripe_count=1, workload=FixedWorkload({"w": np.ones(8)}))
    set_owner(swarm, "a")
    stop_peers(swarm, "bce")
    if is_overdue:
        swarm.network.set_partition("bc")
        run_peers(swarm, "bc", 5)
        swarm.network.heal()
        swarm.run_rounds(365)
    backup = swarm.take_backup("a")
    swarm.submit_update("d", {"w": np.full(8, 5.0)})
    swarm.run_rounds(5)
    swarm.devices["d"].stop()
    swarm.restore_backup(backup, "a", keeps_identity=True).start()
    swarm.devices["c"].start()
    swarm.run_rounds(round_count)
    complete_handover(swarm, "a", is_permanent=True)
    start_peers(swarm, "be")
    for _ in range(2):
        swarm.submit_update("b", {"w": np.full(8, 5.0)})
        swarm.run_rounds(10)
        for name in "bce":
            restart_peer(swarm, name)
        swarm.run_rounds(10)
    swarm.devices["d"].start()
    swarm.run_rounds(20)
    return swarm


@pytest.mark.parametrize("round_count", [0, 6])
@pytest.mark.parametrize("is_overdue", [False, True])
def test_a_restored_owner_that_leaves_while_others_sleep_loses_none_of_their_updates(is_overdue, round_count):
    swarm = leave_with_restored_snapshot(is_overdue=is_overdue, round_count=round_count)
    assert get_value(swarm, "d") == pytest.approx(4.0, abs=0.01)


def test_a_successor_inherits_no_fork_point_with_an_update_of_the_leaver():
    swarm = create_swarm("abcd", stripe_count=1, workload=FixedWorkload({"w": np.ones(8)}))
    set_owner(swarm, "a")
    stop_peers(swarm, "abcd")
    start_peers(swarm, "a")
    swarm.submit_update("a", {"w": np.full(8, 4.0)})
    stop_peers(swarm, "a")
    start_peers(swarm, "abc")
    swarm.run_rounds(8)
    points = swarm.devices["a"].state.replica.fork_points[0]
    assert {each.is_private for each in points} == {False, True}
    complete_handover(swarm, "a", is_permanent=True)
    inherited = [each for name in "bc" for each in swarm.devices[name].state.replica.inherited_points.get(0, ())]
    assert inherited == [each for each in points if not each.is_private]


@pytest.mark.parametrize("sleep_rounds", [0, pytest.param(365, marks=expect_failure("L500: the doubt has ended"))])
def test_the_pending_update_of_a_restored_phone_counts_once_in_a_sleeping_swarm(sleep_rounds):
    swarm = create_swarm("abcdefg", stripe_count=1, workload=FixedWorkload({"w": np.ones(8)}))
    set_owner(swarm, "a")
    stop_peers(swarm, "abcdefg")
    run_peers(swarm, "bcd", 8)
    swarm.run_rounds(365)
    start_peers(swarm, "d")
    swarm.submit_update("d", {"w": np.full(8, 7.0)})
    stop_peers(swarm, "d")
    backup = swarm.take_backup("d")
    start_peers(swarm, "b")
    swarm.submit_update("b", {"w": np.full(8, 14.0)})
    stop_peers(swarm, "b")
    run_peers(swarm, "bcd", 15 + sleep_rounds)
    swarm.restore_backup(backup, "d", keeps_identity=True)
    run_peers(swarm, "ad", 15 + sleep_rounds)
    start_peers(swarm, "abcdefg")
    swarm.run_rounds(30)
    assert get_value(swarm, "a") == pytest.approx(4.0, abs=0.01)
