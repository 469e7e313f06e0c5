"""Old disks, and the bounds on what a peer remembers."""

from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from pushsum.errors import UpdateConflictError
from pushsum.ledger.ledger import LINEAGE_LENGTH
from pushsum.ledger.lineage import Lineage, Link, find_fork
from pushsum.protocol import node, receipts
from pushsum.protocol.messages import Staged
from tests.protocol.harness import Swarm, create_swarm, stop_at


def restore_old_disk(swarm, name):
    """Back up a disk, let it trade on, then overwrite it. Return the state that is lost."""
    swarm.run_rounds(2)
    backup = swarm.disks[name].copy()
    swarm.run_rounds(3)
    swarm.cut_power(name)
    lost, swarm.disks[name] = swarm.disks[name].read_state(), backup
    return lost


def compute_remaining_target(swarm, lost):
    mass = sum(weight * model for weight, model in swarm.contributions.values()) - lost.compute_mass()
    return mass / (6.0 - lost.compute_weight() / 2**64)


@pytest.mark.parametrize("are_witnesses_reachable", [True, False])
def test_an_old_disk_spends_nothing_twice_and_keeps_its_new_update(are_witnesses_reachable):
    swarm = create_swarm("abc")
    lost = restore_old_disk(swarm, "a")
    swarm.isolated = set() if are_witnesses_reachable else {"a"}
    swarm.start("a")
    assert not swarm.get_status("a").is_current
    swarm.submit_update("a", "after the restore")
    swarm.run_rounds(10)
    assert swarm.get_status("a").rollback_count == are_witnesses_reachable
    swarm.isolated = set()
    swarm.run_rounds(40)
    assert swarm.get_status("a").rollback_count == 1
    assert swarm.audit().is_balanced
    assert swarm.audit().departed_weight == lost.compute_weight() / 2**64
    assert swarm.compute_error(compute_remaining_target(swarm, lost)) < 1e-4


def create_swarm_with_debtor():
    """Return a swarm in which peer "a" has just rolled back after spending, and the state that it lost."""
    swarm = create_swarm("abc")
    lost = restore_old_disk(swarm, "a")
    swarm.cut_power("b")
    swarm.cut_power("c")
    swarm.start("a")
    swarm.add_peer("d", weight=0.001)
    swarm.run_rounds(12)
    assert swarm.get_status("a").rollback_count == 0
    swarm.start("b")
    swarm.start("c")
    swarm.run_rounds(3, until=lambda: swarm.get_status("a").rollback_count)
    assert swarm.audit().owed_weight > 0
    return swarm, lost


def test_a_debtor_that_is_cut_off_keeps_its_estimate_bounded():
    swarm, _ = create_swarm_with_debtor()
    swarm.isolated = {"a"}
    swarm.run_rounds(80)
    assert swarm.get_status("a").owed_weight > 0
    assert np.abs(swarm.cores["a"].state.holding.estimate).max() < 1e5


def test_a_late_objection_becomes_a_debt_that_is_paid():
    swarm, lost = create_swarm_with_debtor()
    swarm.run_rounds(60)
    assert swarm.audit().owed_weight == 0
    assert swarm.audit().is_balanced
    swarm.contributions["lost"] = (-1.0, lost.compute_mass())
    assert swarm.compute_drift() < 1e-12


def test_an_update_saved_after_a_clone_was_taken_survives_the_fork():
    swarm = create_swarm("abc")
    swarm.run_rounds(2)
    swarm.disks["z"] = swarm.disks["a"].copy()
    swarm.submit_update("a", "after the copy")
    swarm.cut_power("a")
    swarm.start("z")
    swarm.run_rounds(10)
    swarm.start("a")
    swarm.run_rounds(80)
    assert [swarm.get_status(name).rollback_count for name in "az"] == [0, 1]
    assert swarm.compute_drift() < 1e-12
    assert swarm.compute_error() < 1e-4


def test_a_dial_only_witness_reports_a_dial_only_old_disk():
    swarm = Swarm()
    swarm.dial_only = {"b", "z"}
    swarm.add_peer("a")
    swarm.add_peer("b")
    swarm.run_rounds(0.001)
    backup = swarm.disks["a"].copy()
    swarm.run_rounds(5)
    swarm.cut_power("a")
    swarm.disks["z"] = backup
    swarm.start("z", seeds=["a:1"])
    swarm.run_rounds(10)
    assert swarm.get_status("z").phase == "active"
    swarm.isolated = {"b"}
    swarm.add_peer("a")
    swarm.run_rounds(20)
    swarm.isolated = set()
    swarm.run_rounds(40)
    assert swarm.get_status("z").rollback_count == 1


def test_a_clone_rolls_back_although_its_original_moves_no_mass():
    swarm = create_swarm("abc")
    swarm.run_rounds(80)
    swarm.disks["z"] = swarm.disks["a"].copy()
    swarm.start("z")
    swarm.run_rounds(40)
    assert [swarm.get_status(name).rollback_count for name in "az"] == [0, 1]
    assert swarm.audit().is_balanced
    assert swarm.audit().live_weight == 6.0


def test_a_whole_swarm_restarts_without_a_rollback():
    swarm = create_swarm("abcd")
    for _ in range(12):
        swarm.run_rounds(0.7)
        for name in "abcd":
            swarm.cut_power(name)
        for name in "abcd":
            swarm.start(name)
    swarm.run_rounds(40)
    assert [swarm.get_status(name).rollback_count for name in "abcd"] == [0, 0, 0, 0]
    assert swarm.compute_error() < 1e-4


links = st.builds(Link, st.integers(0, 2), st.integers(0, 2), st.integers(0, 1))
lineages = st.builds(Lineage, st.just(0), st.integers(0, 3), st.lists(links, min_size=1, max_size=3).map(tuple))


@settings(derandomize=True, max_examples=500, deadline=None)
@given(lineages, lineages)
def test_at_most_one_side_of_a_fork_loses(first, second):
    assert find_fork(first, second) is None or find_fork(second, first) is None


def test_a_peer_that_never_restarts_compacts_its_accounts(monkeypatch):
    monkeypatch.setattr(node, "MAX_ACCOUNT_COUNT", 2)
    swarm = create_swarm("abcde")
    # A share that stays in doubt is credited to an incarnation that has been retired meanwhile.
    sender, _ = stop_at(swarm, "Commit")
    swarm.isolated = {sender}
    for index in range(60):
        swarm.submit_update("abcde"[index % 5], str(index))
        swarm.run_rounds(1)
        assert swarm.audit().is_balanced
    swarm.isolated = set()
    swarm.run_rounds(60)
    ledgers = [core.state.ledger for core in swarm.cores.values()]
    assert all(ledger.retired_count and len(ledger.accounts) <= 12 and not ledger.rollback_count for ledger in ledgers)
    assert (swarm.audit().live_weight, swarm.audit().departed_weight) == (15.0, 0.0)
    assert swarm.compute_error() < 1e-4


def test_an_update_whose_receipt_has_expired_does_not_apply_again(monkeypatch):
    monkeypatch.setattr(receipts, "MAX_RECEIPT_COUNT", 4)
    monkeypatch.setattr(receipts, "_EXPIRY_BATCH_SIZE", 2)
    swarm = create_swarm("a")
    for index in range(10):
        swarm.submit_update("a", str(index))
    swarm.cut_power("a")
    swarm.start("a")
    with pytest.raises(UpdateConflictError, match="expired"):
        swarm.cores["a"].submit_update(np.ones(64), "0", swarm.now)
    assert swarm.cores["a"].submit_update(np.ones(64), "9", swarm.now).update_index == 10
    assert swarm.compute_drift() < 1e-12


def destroy_disk(swarm, name):
    swarm.cut_power(name)
    del swarm.disks[name]


def test_a_losing_branch_remains_evidence_against_its_own_copy():
    swarm = create_swarm("abc")
    restore_old_disk(swarm, "a")
    swarm.cut_power("b")
    swarm.cut_power("c")
    swarm.start("a")
    swarm.add_peer("d")
    swarm.run_rounds(5)
    backup = swarm.disks["a"].copy()
    swarm.submit_update("d", "keeps the shares moving")
    swarm.run_rounds(3)
    destroy_disk(swarm, "a")
    # The only witness of the second fork learns of the first one, and files its winner under the same peer id.
    swarm.start("b", seeds=["d:1"])
    swarm.start("c")
    swarm.run_rounds(20)
    swarm.disks["a"] = backup
    swarm.start("a")
    swarm.run_rounds(40)
    assert swarm.get_status("a").rollback_count == 2
    assert swarm.audit().is_balanced


def test_a_copy_that_rolls_back_shares_no_accounts_with_a_copy_that_does_not():
    swarm = create_swarm("ab")
    restore_old_disk(swarm, "a")
    swarm.isolated = {"a"}
    swarm.start("a")
    swarm.submit_update("a", "keeps the incarnation in the chain")
    backup = swarm.disks["a"].copy()
    swarm.isolated = set()
    swarm.add_peer("c")
    swarm.run_rounds(10)
    assert swarm.get_status("a").rollback_count == 1
    # Peer "c" has traded with the copy that rolled back, but the audit reads the one that has not.
    destroy_disk(swarm, "a")
    destroy_disk(swarm, "b")
    swarm.disks["a"] = backup
    assert swarm.audit().is_balanced


def test_a_loser_keeps_the_evidence_against_its_other_copies():
    swarm = create_swarm("ab")
    restore_old_disk(swarm, "a")
    swarm.disks["z"] = swarm.disks["a"].copy()
    swarm.start("a")
    swarm.run_rounds(5, until=lambda: swarm.get_status("a").rollback_count)
    destroy_disk(swarm, "b")
    swarm.start("z", seeds=["a:1"])
    swarm.add_peer("c")
    swarm.run_rounds(40)
    assert [swarm.get_status(name).rollback_count for name in "az"] == [1, 1]


def test_a_share_is_credited_after_clones_of_both_ends_have_settled_it():
    swarm = create_swarm("ab")
    backups = {}

    def copy_disks_and_drop_commit(sender, receiver, message):
        if isinstance(message, Staged) and not backups:
            backups.update(y=(sender, swarm.disks[sender].copy()), z=(receiver, swarm.disks[receiver].copy()))
        return bool(backups) and not isinstance(message, Staged)

    swarm.intercept = copy_disks_and_drop_commit
    swarm.run_rounds(10, until=lambda: backups)
    (receiver, swarm.disks["y"]), (sender, swarm.disks["z"]) = backups["y"], backups["z"]
    swarm.submit_update(receiver, "makes the original the later disk")
    # The receiver's clone credits the share, and the sender's clone aborts it.
    swarm.intercept = lambda *ends: set(ends[:2]) not in ({sender, "y"}, {receiver, "z"})
    swarm.start("y")
    swarm.start("z")
    swarm.run_rounds(6)
    destroy_disk(swarm, "y")
    destroy_disk(swarm, "z")
    assert swarm.audit().is_balanced
    assert swarm.audit().in_flight_share_count == 1
    swarm.intercept = lambda *_: False
    swarm.run_rounds(40)
    assert swarm.audit().is_balanced
    assert swarm.audit().in_flight_share_count == 0


@pytest.mark.parametrize("is_old_disk", [True, False])
def test_a_fork_is_checked_after_more_restarts_than_a_lineage_holds(is_old_disk):
    swarm = create_swarm("abc")
    if is_old_disk:
        restore_old_disk(swarm, "a")
        swarm.start("a")
    swarm.isolated = {"a"} if is_old_disk else set()
    swarm.run_rounds(4)
    swarm.isolated = {"a"}
    for _ in range(LINEAGE_LENGTH):
        swarm.cut_power("a")
        swarm.start("a")
        swarm.run_rounds(4)
    swarm.isolated = set()
    swarm.run_rounds(40)
    assert swarm.get_status("a").rollback_count == is_old_disk
    assert swarm.audit().is_balanced


def test_a_witness_that_has_dropped_the_winner_of_a_fork_learns_of_it_again():
    swarm = Swarm()
    swarm.dial_only = {"b"}
    swarm.add_peer("a")
    swarm.add_peer("b")
    swarm.run_rounds(5)
    swarm.cut_power("b")
    swarm.start("b")
    swarm.submit_update("b", "makes the incarnation spend")
    swarm.run_rounds(80)
    # The swarm agrees and its one connection stays open, so no Hello or share follows.
    sightings = swarm.cores["a"].state.ledger.sightings
    [(peer_id, sighting)] = sightings.items()
    winner = sighting.lineage
    sightings[peer_id] = replace(sighting, lineage=replace(winner, links=(winner.links[0], Link(1, 0, 0))))
    swarm.run_rounds(3)
    assert sightings[peer_id].lineage == winner
