"""Restarts, updates, expiry and rollbacks."""

from dataclasses import replace

import pytest

from pushsum.ledger import receipts, records
from pushsum.ledger.channels import Channel
from pushsum.ledger.ledger import (
    LINEAGE_LENGTH,
    Incarnation,
    Liability,
    PeerObservation,
    ResumedMass,
    build_lineage,
    list_debts,
)
from pushsum.ledger.lineage import SHARE_INCREMENT
from pushsum.ledger.shares import Inbox
from pushsum.ledger.staged_shares import StagedMass
from pushsum.ledger.state import CountedMember, SavedClock
from pushsum.ledger.transitions import ARCHIVED_INCARNATION_COUNT, estimate_replay_cost
from tests.ledger.support import (
    UNIT,
    apply_records,
    commit_share,
    create_contact,
    create_mass_share,
    create_peer,
    create_publish,
    create_update,
    create_weight_share,
    credit_share,
    get_mass,
    get_stripe_values,
)


def restart_peer(state, incarnation, blobs):
    blobs[str(incarnation)] = [replace(block, values=block.values.copy()) for block in state.list_blocks()]
    return apply_records(state, records.Started(incarnation, 0, str(incarnation)), records.Activated())


def roll_back(state, fork_depth, blobs, liability_key=None):
    chain = (state.ledger.liabilities[liability_key] if liability_key else state.ledger).chain
    debts = list_debts(chain, fork_depth)
    blocks = [replace(each, scale=mass.sign * each.scale) for mass in debts for each in blobs.get(mass.blob_name, [])]
    apply_records(state, records.RolledBack(liability_key, fork_depth, tuple(blocks)))


def test_update_is_pending_at_the_joined_weight_whatever_the_peer_holds():
    state = create_peer()
    commit_share(state, 2, create_weight_share(state, 3))
    apply_records(state, create_update(1.0, 1, checkpoint=b"one"), create_update(4.0, 2, scale=0.5))
    assert (get_stripe_values(state.holding.estimate), get_mass(state)) == ([2, 2], [9, 9])
    assert (state.receipts.count, state.checkpoint, state.ledger.head.sequence) == (2, b"one", SHARE_INCREMENT + 2)
    apply_records(state, records.PendingSummed(0, 0.25))
    assert (state.holding.sums[0][0], get_mass(state)) == (2.25, [9, 9])
    apply_records(state, records.SumReleased(0))
    assert (state.holding.sums, get_mass(state)) == ({}, [9, 9])


def test_expired_receipt_is_still_recognized(monkeypatch):
    monkeypatch.setattr(receipts, "MAX_RECEIPT_COUNT", 5)
    saved = receipts.Receipts()
    for index in range(2010):
        saved.add(receipts.Receipt(str(index), index, 0, 1.0, ""))
    assert (saved.count, len(saved.recent)) == (2010, 10)
    assert [saved.has_expired(str(index)) for index in range(2020)] == [True] * 2000 + [False] * 20


@pytest.mark.parametrize("has_estimate", [False, True])
def test_adopting_peer_has_no_weight_or_lasting_id_until_it_joins(has_estimate):
    state = apply_records(create_peer(adopt=True), records.Started(2, 0, None))
    assert (state.ledger.peer_id, list(state.ledger.inboxes), get_mass(state)) == (2, [2], [0, 0])
    apply_records(state, records.Adopted(has_estimate))
    assert (state.is_joining, state.has_adopted, get_mass(state)) == (False, has_estimate, [6, 6])


def test_restart_replaces_only_an_incarnation_that_did_nothing():
    state = apply_records(create_peer(), records.Started(2, 0, None), records.Started(3, 0, "blob"))
    ledger = state.ledger
    assert [entry.incarnation for entry in ledger.chain] == list(ledger.inboxes) == [1, 3]
    assert (ledger.head.resumed, ledger.head.is_confirmed) == ([ResumedMass("blob", 3 * UNIT, 0)], False)
    commit_share(apply_records(state, records.RestartConfirmed()), 9, create_mass_share(1))
    commit_share(apply_records(state, records.Started(4, 0, None)), 9, create_mass_share(1))
    assert [entry.is_confirmed for entry in ledger.chain] == [False, True, False]
    assert {channel: outbox.first_number for channel, outbox in state.outboxes.items()} == {(3, 9): 1, (4, 9): 1}


def test_old_incarnations_keep_their_weight_but_not_their_blobs():
    state = create_peer()
    for incarnation in range(2, 15):
        restart_peer(state, incarnation, {})
    resumed = [mass for entry in state.ledger.chain for mass in entry.resumed]
    assert [mass.weight for mass in resumed] == [3 * UNIT] * 13
    assert [int(mass.blob_name) for mass in resumed if mass.blob_name] == [*range(14 - ARCHIVED_INCARNATION_COUNT, 15)]
    lineage = build_lineage(state.ledger.chain)
    assert (lineage.peer_id, lineage.depth, lineage.head.incarnation, len(lineage.entries)) == (
        1,
        13,
        14,
        LINEAGE_LENGTH,
    )


@pytest.mark.parametrize("has_blob", [False, True])
def test_rollback_gives_up_what_was_resumed_and_keeps_later_updates(has_blob):
    state, blobs = apply_records(create_peer(), create_update(1.0)), {}
    commit_share(state, 9, create_weight_share(state, 1))
    restart_peer(state, 2, blobs)
    if not has_blob:
        state.ledger.head.resumed = [ResumedMass(None, 2 * UNIT, 0)]
    counted = records.MembersCounted((CountedMember(create_contact(9), UNIT, False),))
    apply_records(state, create_update(10.0, 2), records.PendingSummed(0, 1.0), counted)
    commit_share(state, 9, create_weight_share(state, 0.5))
    roll_back(state, 1, blobs)
    ledger = state.ledger
    assert (state.holding.weight, get_mass(state)) == (-UNIT // 2, [29 if has_blob else 32] * 2)
    assert (ledger.peer_id, ledger.joined_weight, ledger.joins, ledger.rollback_count) == (2, 0, {1: 3 * UNIT}, 1)
    assert (list(ledger.inboxes), list(ledger.accounts), list(state.outboxes)) == ([2], [(2, 9)], [(1, 9), (2, 9)])
    assert (state.counted, state.holding.sums, ledger.retired_count, ledger.retired_outflow) == ((), {}, 0, 0)


@pytest.mark.parametrize("fork_depths", [[3], [1, 2], [2, 1], [1, 1, 1]])
def test_successive_rollbacks_owe_each_mass_once(fork_depths):
    state, blobs = create_peer(), {}
    for incarnation in (2, 3, 4):
        apply_records(restart_peer(state, incarnation, blobs), create_update(10.0**incarnation, incarnation))
    for fork_depth in fork_depths:
        roll_back(state, fork_depth, blobs)
    assert (state.ledger.peer_id, state.holding.weight, get_mass(state)) == (4, 0, [3e4, 3e4])
    assert not state.ledger.chain[0].resumed


@pytest.mark.parametrize("has_restarted", [False, True])
def test_successor_pays_a_leavers_debt_once(has_restarted):
    state, blobs = create_peer(), {}
    state.ledger.liabilities[6] = Liability(restart_peer(create_peer(5, 4.0, 1), 6, blobs).ledger.chain, 1)
    if has_restarted:
        restart_peer(state, 2, blobs)
    roll_back(state, 1, blobs, liability_key=6)
    assert [(entry.incarnation, entry.resumed) for entry in state.ledger.liabilities[6].chain] == [(6, [])]
    assert state.ledger.head.sequence == has_restarted * SHARE_INCREMENT + 1
    assert (state.holding.weight, get_mass(state), state.ledger.rollback_count) == (2 * UNIT, [2, 2], 0)
    assert len(state.ledger.head.resumed) == 2 * has_restarted
    if has_restarted:
        # The winning copy has the same liability, so this one takes its payment back.
        roll_back(state, 1, blobs)
        assert (state.holding.weight, get_mass(state), state.ledger.liabilities) == (0, [0, 0], {})


def test_losing_branch_stays_charged_for_a_leaver_that_only_it_succeeded():
    state = restart_peer(create_peer(), 2, blobs := {})
    state.ledger.liabilities[6] = Liability(restart_peer(create_peer(5, 4.0, 1), 6, blobs).ledger.chain, 2)
    roll_back(state, 1, blobs, liability_key=6)
    roll_back(state, 1, blobs)
    assert (state.holding.weight, get_mass(state), state.ledger.retired_outflow) == (-UNIT, [-4, -4], UNIT)


@pytest.mark.parametrize(("cutoff", "is_kept"), [(10.0, True), (10.5, False)])
def test_expiry_compacts_only_records_that_ended_before_the_cutoff(cutoff, is_kept):
    state = create_peer()
    commit_share(state, 9, create_weight_share(state, 2))
    credit_share(state, Channel(9, 1), create_weight_share(state, 1))
    assert (state.ledger.compute_outflow(9), state.ledger.compute_outflow(8)) == (UNIT, 0)
    for incarnation, time_s in ((2, 10.0), (3, 20.0)):
        restart_peer(apply_records(state, SavedClock(local_time=time_s)), incarnation, {})
    ledger, state.staged[9, 1] = state.ledger, StagedMass("blob", 0, 1)
    ledger.liabilities[6], ledger.inboxes[6] = Liability([Incarnation(6, 0)], 3, 10.0), Inbox(3, 10.0)
    apply_records(state, records.RecordsExpired(cutoff))
    assert list(map(bool, [ledger.accounts, ledger.liabilities, state.staged, 6 in ledger.inboxes])) == [is_kept] * 4
    assert ledger.list_audited_incarnations() == ((1, 2, 3) if is_kept else (2, 3))


def test_incarnations_that_a_loser_shares_with_a_copy_are_not_audited():
    ledger = create_peer().ledger
    ledger.chain = [Incarnation(index, 0, sequence) for index, sequence in enumerate([1, SHARE_INCREMENT, 1, 0])]
    assert ledger.list_audited_incarnations() == (0, 1, 2, 3)
    ledger.rollback_count = 1
    assert ledger.list_audited_incarnations() == (1, 2, 3)


def test_least_recently_seen_observation_is_forgotten(monkeypatch):
    monkeypatch.setattr("pushsum.ledger.ledger.MAX_OBSERVATION_COUNT", 2)
    lineages = [build_lineage([Incarnation(peer_id, 0)]) for peer_id in (5, 6, 7)]
    first, second, third = (records.PeerObserved(PeerObservation(each, UNIT, None, 0.0)) for each in lineages)
    log = [first, second, SavedClock(local_time=4.0), records.SequenceObserved(5, 9), third]
    observations = apply_records(create_peer(), *log).ledger.observations
    assert (list(observations), observations[5].lineage.head.sequence, observations[5].seen_at) == ([5, 7], 9, 4)


def test_recent_partners_are_the_whole_group_and_then_the_newest_others():
    state = create_peer()
    for peer_ids, expected in [
        (range(1, 41), [*range(2, 41)]),
        ([1, 50, 3], [50, 3, 2, *range(4, 33)]),
        (range(60, 99), [*range(60, 99)]),
    ]:
        members = tuple(CountedMember(create_contact(peer_id), UNIT, False) for peer_id in peer_ids)
        apply_records(state, records.MembersCounted(members))
        assert [contact.peer_id for contact in state.recent_partners] == expected


def test_replay_cost_counts_passes_over_the_model():
    log = [create_update(1.0), records.StripePublished(create_publish(1.0)), records.Activated()]
    assert [estimate_replay_cost(create_peer(), record) for record in log] == [1, 0.5, 0]


def test_activation_counts_as_spending():
    assert build_lineage(apply_records(create_peer(), records.Activated()).ledger.chain).has_spent_since(0)


def test_leaver_that_loses_a_fork_forfeits_what_it_had_inherited_before_it():
    state, blobs = create_peer(), {}
    ledger = state.ledger
    # Leaver 5 succeeded leaver 7, and then restarted as 6.
    ledger.liabilities[6] = Liability(restart_peer(create_peer(5, 4.0, 1), 6, blobs).ledger.chain, 1)
    ledger.liabilities[8] = Liability(restart_peer(create_peer(7, 1.0, 2), 8, blobs).ledger.chain, 1, 0.0, {6: 5})
    ledger.inboxes |= {key: Inbox(1, former_holders={6: key}) for key in (5, 6)}
    roll_back(state, 1, blobs, liability_key=8)
    assert (state.holding.weight, get_mass(state)) == (UNIT, [4, 4])
    roll_back(state, 1, blobs, liability_key=6)
    assert (state.holding.weight, get_mass(state)) == (2 * UNIT, [2, 2])
    assert (list(ledger.liabilities), list(ledger.inboxes)) == ([6], [1, 6])


def test_rollback_owes_nothing_that_was_resumed_within_the_losing_branch():
    state, blobs = create_peer(), {}
    apply_records(restart_peer(state, 2, blobs), create_update(1.0), records.Started(3, 0, None))
    roll_back(restart_peer(state, 4, blobs), 1, blobs)
    assert [entry.incarnation for entry in state.ledger.chain] == [2, 4]
    assert (state.holding.weight, get_mass(state)) == (0, [3, 3])
