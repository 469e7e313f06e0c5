"""Old and cloned disks."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from pushsum.ledger.ledger import LINEAGE_LENGTH, PeerObservation, build_lineage
from pushsum.ledger.lineage import SHARE_INCREMENT, Lineage, LineageEntry, find_fork
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover
from pushsum.wire.messages import ForkCheckReply, Hello
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, restart_peer, submit_update, wait_until


def create_swarm_with_old_disk():
    """Return a swarm of three at w = 3, in which the stopped peer "a" has a backup from when w was 1."""
    swarm = create_swarm("abc")
    backup = swarm.take_backup("a")
    submit_update(swarm, "a", 6.0)
    assert_converges_to(swarm, 3.0)
    swarm.restore_backup(backup, "a")
    return swarm


def list_rollback_counts(swarm, names):
    return [swarm.devices[name].state.ledger.rollback_count for name in names]


@pytest.mark.parametrize("is_offline", [False, True])
def test_an_old_disk_spends_nothing_twice_and_keeps_its_new_update(is_offline):
    swarm = create_swarm_with_old_disk()
    swarm.network.set_offline("a", is_offline)
    swarm.devices["a"].start()
    assert submit_update(swarm, "a", 4.0)
    swarm.run_rounds(10)
    assert list_rollback_counts(swarm, "a") == [not is_offline]
    swarm.network.heal()
    assert_converges_to(swarm, 5.0)
    assert check_audit(swarm).departed_weight == 1


def test_a_late_conflict_becomes_a_debt_that_is_paid():
    swarm = create_swarm_with_old_disk()
    swarm.network.set_partition("bc")
    swarm.devices["a"].start()
    add_peer(swarm, "d", 6.0)
    swarm.run_rounds(8)
    complete_handover(swarm, "a", is_permanent=False)
    swarm.network.heal()
    swarm.devices["a"].start()
    wait_until(swarm, lambda: swarm.devices["a"].state.holding.weight < 0)
    assert_converges_to(swarm, 4.0)
    audit = check_audit(swarm)
    assert (audit.live_weight, audit.owed_weight) == (3, 0)


def test_a_debt_is_paid_in_few_shares_if_no_member_has_a_surplus():
    swarm = create_swarm_with_old_disk()
    swarm.network.set_partition("bc")
    swarm.devices["a"].start()
    add_peer(swarm, "d")
    swarm.run_rounds(8)
    complete_handover(swarm, "a", is_permanent=False)
    swarm.destroy_disk("d")
    swarm.network.heal()
    swarm.devices["a"].start()
    wait_until(swarm, lambda: swarm.devices["a"].state.holding.weight < 0)
    initial_count = swarm.oracle.record_counts["ShareCommitted"]
    wait_until(swarm, lambda: swarm.devices["a"].state.holding.weight == 0)
    assert swarm.oracle.record_counts["ShareCommitted"] - initial_count < 30


def test_the_successor_of_a_restored_copy_pays_its_debt():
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
    swarm.restore_backup(backup, "c").start()
    swarm.run_rounds(3)
    complete_handover(swarm, "c", is_permanent=True)
    assert swarm.devices["a"].get_status().weight == 2
    swarm.devices["b"].start()
    assert_converges_to(swarm, 10.0)
    assert check_audit(swarm).live_weight == 3


@pytest.mark.parametrize(("clone_wall_error_s", "expected_counts"), [(60.0, [0, 1]), (-60.0, [1, 0])])
def test_of_two_copies_that_have_both_spent_the_later_start_rolls_back(clone_wall_error_s, expected_counts):
    swarm = create_swarm("abc")
    swarm.devices["a"].stop()
    swarm.add_host("z", "bc")
    swarm.network.set_partition("ab")
    swarm.restore_backup(swarm.take_backup("a"), "z").start(wall_error_s=clone_wall_error_s)
    swarm.devices["a"].start()
    submit_update(swarm, "a", 2.0)
    submit_update(swarm, "z", 4.0)
    assert_converges_to(swarm, 2.0, "ab")
    assert_converges_to(swarm, 3.0, "cz")
    # The chains agree up to the fork, so only the start times can decide it.
    original, clone = (build_lineage(swarm.devices[name].state.ledger.chain) for name in "az")
    assert original.entries[0] == clone.entries[0]
    assert original.has_spent_since(1) and clone.has_spent_since(1)
    swarm.network.heal()
    assert_converges_to(swarm, 3.0)
    assert list_rollback_counts(swarm, "az") == expected_counts


def test_a_clone_rolls_back_although_its_original_moves_no_mass():
    swarm = create_swarm("abc")
    swarm.add_host("z", "bc")
    swarm.restore_backup(swarm.take_backup("a"), "z").start()
    wait_until(swarm, lambda: sum(list_rollback_counts(swarm, "az")) == 1, 40)
    submit_update(swarm, "b", 3.0)
    assert_converges_to(swarm, 2.0)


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


def test_a_loser_keeps_the_evidence_against_its_other_copies():
    swarm = create_swarm_with_old_disk()
    backup = swarm.take_backup("a")
    swarm.devices["a"].start()
    wait_until(swarm, lambda: list_rollback_counts(swarm, "a") == [1])
    swarm.network.set_partition("bc")
    swarm.add_host("z", "a")
    swarm.restore_backup(backup, "z").start()
    wait_until(swarm, lambda: list_rollback_counts(swarm, "z") == [1])
    swarm.network.heal()
    assert_converges_to(swarm, 3.0)


def test_two_old_disks_that_refuse_each_other_both_roll_back():
    swarm = create_swarm("ab")
    backup = swarm.take_backup("a")
    submit_update(swarm, "a", 4.0)
    assert_converges_to(swarm, 3.0)
    other_backup = swarm.take_backup("b")
    submit_update(swarm, "b", 4.0)
    evidence = PeerObservation(build_lineage(swarm.devices["b"].state.ledger.chain), 0, None, 0.0)
    swarm.restore_backup(other_backup, "b").start()
    swarm.restore_backup(backup, "a").start()
    swarm.devices["a"].call(lambda core, now: core._protocol.forks.add_observation(evidence))
    wait_until(swarm, lambda: list_rollback_counts(swarm, "ab") == [1, 1])


def test_a_whole_swarm_restarts_without_a_rollback():
    swarm = create_swarm("abcd")
    for author in "abcd" * 3:
        submit_update(swarm, author, 1.0)
        swarm.run_rounds(0.7)
        for name in "abcd":
            restart_peer(swarm, name)
    assert_converges_to(swarm, 4.0)
    assert list_rollback_counts(swarm, "abcd") == [0, 0, 0, 0]


@pytest.mark.parametrize("is_old_disk", [True, False])
def test_a_fork_is_checked_after_more_restarts_than_a_lineage_holds(is_old_disk):
    swarm = create_swarm_with_old_disk() if is_old_disk else create_swarm("abc")
    swarm.network.set_offline("a", True)
    for _ in range(LINEAGE_LENGTH + 1):
        restart_peer(swarm, "a")
        swarm.run_rounds(4)
    submit_update(swarm, "b", 6.0)
    swarm.network.heal()
    assert_converges_to(swarm, 6.0 if is_old_disk else 3.0)
    assert list_rollback_counts(swarm, "a") == [is_old_disk]


sequences = st.sampled_from([0, 1, SHARE_INCREMENT, 2 * SHARE_INCREMENT])
entries = st.builds(LineageEntry, st.integers(0, 2), sequences, st.integers(0, 1))
lineages = st.builds(Lineage, st.just(0), st.integers(0, 3), st.lists(entries, min_size=1, max_size=3).map(tuple))


@settings(derandomize=True, max_examples=500, deadline=None)
@given(lineages, lineages)
def test_at_most_one_side_of_a_fork_loses(first, second):
    assert find_fork(first, second) is None or find_fork(second, first) is None


def test_a_clone_is_found_if_it_and_its_original_displace_each_others_connections():
    swarm = create_swarm("a")
    swarm.network.set_offline("a", True)
    add_peer(swarm, "b", is_dial_only=True)
    swarm.run_rounds(1)
    swarm.add_host("clone", ["a"], is_dial_only=True)
    swarm.restore_backup(swarm.take_backup("b"), "clone").start()
    last_dialer = None

    def drop_replies_to_displaced_peer(sender, receiver, message):
        nonlocal last_dialer
        if isinstance(message, Hello) and sender == "a":
            last_dialer = receiver
        is_kept = isinstance(message, Hello) or (isinstance(message, ForkCheckReply) and receiver == last_dialer)
        return message if is_kept else None

    swarm.network.heal()
    swarm.network.intercept = drop_replies_to_displaced_peer
    wait_until(swarm, lambda: list_rollback_counts(swarm, ["b", "clone"]) == [0, 1], max_rounds=20)
