import random
from dataclasses import replace

import numpy as np
import pytest

from pushsum.errors import ProtocolError
from pushsum.ledger import records
from pushsum.ledger.audit import build_ledger_report, compute_audit
from pushsum.ledger.channels import Channel
from pushsum.ledger.handover_records import HandoverRecords, encode_handover_records
from pushsum.ledger.ledger import Account, Incarnation, Liability
from pushsum.ledger.lineage import SHARE_INCREMENT
from pushsum.ledger.records import Location
from pushsum.ledger.share_transitions import detach_shares
from pushsum.ledger.shares import ArchivedShares, Inbox, Outbox, PublishShare, WeightShare
from pushsum.ledger.staged_shares import StagedMass, StagedShare
from pushsum.ledger.state import STATE_SERIALIZER, CountedMember, SavedClock
from pushsum.ledger.totals import DiskTotals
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
    encode_state,
    get_mass,
    get_stripe_values,
    list_share_values,
)


@pytest.mark.parametrize("seed", range(3))
def test_random_transitions_conserve_mass_and_weight(seed):
    rng, states = random.Random(seed), {key: create_peer(key, float(key), key) for key in (1, 2, 3)}
    members = tuple(CountedMember(create_contact(key), key * UNIT, False) for key in states)
    expected_mass = 14.0
    for index in range(80):
        channel, value = tuple(rng.choices(list(states), k=2)), rng.gauss()
        sender, receiver = (states[key] for key in channel)
        outbox, cursor = sender.outboxes.get(channel), receiver.ledger.inboxes[channel[1]].cursors.get(channel[0], 0)
        match rng.choice(["update", "mass", "weight", "publish", "pending", "credit", "credit", "acknowledge"]):
            case "update":
                apply_records(sender, create_update(value, index), records.PendingMerged())
                expected_mass += channel[0] * value
            case "mass":
                commit_share(sender, channel[1], create_mass_share(value), Location(rng.randrange(2)))
            case "weight":
                commit_share(sender, channel[1], create_weight_share(sender, rng.random() / 16))
            case "publish":
                publish = records.StripePublished(create_publish(value, 0.25))
                apply_records(sender, records.MembersCounted(members), publish)
            case "pending":
                rebase = records.StripeRebased(1, create_publish(value).data)
                apply_records(sender, rebase, records.PendingCommitted(create_contact(channel[1])))
            case "credit" if outbox:
                for share in detach_shares(sender, outbox, None)[cursor + 1 - outbox.first_number :]:
                    credit_share(receiver, channel, share, Location(rng.randrange(3)))
            case "acknowledge" if outbox and cursor >= outbox.first_number:
                apply_records(sender, records.SharesAcknowledged(channel, cursor, channel[1]))
        states[channel[0]] = STATE_SERIALIZER.decode(encode_state(sender))
        totals = DiskTotals(sender)
        for state in states.values():
            totals.add_disk(state, None)
        mass, weight = totals.compute_totals()
        assert weight == 6 * UNIT
        assert np.abs(mass - expected_mass).max() < 1e-12
        audit = compute_audit([build_ledger_report(state) for state in states.values()])
        assert (audit.is_balanced, audit.live_weight, audit.departed_weight) == (True, 6, 0)


@pytest.mark.parametrize(("location", "field"), [(Location.PENDING, "pending"), (Location.SUM, "sums")])
def test_mass_leaves_and_enters_the_named_location(location, field):
    sender, receiver = create_peer(1), create_peer(2)
    for time_s in (5.0, 7.0):
        commit_share(apply_records(sender, SavedClock(local_time=time_s)), 2, create_mass_share(2), location)
        credit_share(receiver, Channel(1, 2), create_mass_share(2), location)
    assert [getattr(state.holding, field)[0][0] for state in (sender, receiver)] == [-4, 4]
    assert sender.ledger.head.sequence == receiver.ledger.head.sequence == 2 * SHARE_INCREMENT
    assert (sender.outboxes[1, 2].committed_at, receiver.ledger.inboxes[2].cursors) == (7, {1: 2})


@pytest.mark.parametrize(
    ("record", "expected_estimate"),
    [
        (records.PendingMerged(), [3, 3]),
        (records.StripeRebased(1, create_publish(5.0).data), [2, 5]),
        (records.StripePublished(create_publish(5.0)), [2, 7]),
        (records.ShareCredited(Channel(3, 1), PublishShare(create_publish(5.0), UNIT), Location.ESTIMATE), [2, 7]),
        (records.ShareCredited(Channel(3, 1), PublishShare(create_publish(5.0), UNIT), Location.PENDING), [2, 2]),
    ],
)
def test_committed_weight_keeps_its_mass_when_the_estimate_changes(record, expected_estimate):
    state = apply_records(create_peer(), records.MembersCounted((CountedMember(create_contact(1), UNIT, True),)))
    commit_share(state, 2, create_weight_share(state, 1.5))
    apply_records(state, create_update(0.5), record)
    assert get_stripe_values(state.holding.estimate) == expected_estimate
    assert get_stripe_values(state.sum_blocks(state.list_share_blocks(state.outboxes[1, 2].shares[0]))) == [3, 3]


def test_only_the_addressed_incarnation_releases_a_share():
    state = create_peer(weight=7)
    for weight in (1, 2, 4):
        commit_share(state, 2, create_weight_share(state, weight))
    outbox, account = state.outboxes[1, 2], state.ledger.accounts[1, 2]
    apply_records(state, records.SharesAcknowledged(Channel(1, 2), 3, 9))
    assert (len(outbox.shares), outbox.count_open_shares(), account.unacknowledged) == (3, 0, 7 * UNIT)
    apply_records(state, records.SharesAcknowledged(Channel(1, 2), 2, 2))
    assert (outbox.first_number, outbox.count_open_shares(), account.unacknowledged) == (3, 1, 4 * UNIT)
    apply_records(state, records.SharesAcknowledged(Channel(1, 2), 3, 2))
    assert (state.outboxes, account) == ({}, Account(7 * UNIT, 0, 0))
    commit_share(state, 2, create_mass_share(1))
    assert state.outboxes[1, 2].first_number == 4


def test_committing_pending_mass_includes_sums_and_skips_zero_stripes():
    state = create_peer()
    credit_share(state, Channel(2, 1), create_mass_share(4, 0), Location.SUM)
    credit_share(state, Channel(2, 1), create_mass_share(0, 1))
    apply_records(state, records.PendingCommitted(create_contact(2)))
    assert (get_mass(state), list_share_values(state.outboxes[1, 2].shares)) == ([6, 6], [4])


@pytest.mark.parametrize(
    "share",
    [
        create_mass_share(np.nan),
        create_mass_share(1, stripe_index=-1),
        *(PublishShare(create_publish(1.0, step), UNIT) for step in (-1.0, np.nan, 1e200, np.float32(1))),
        PublishShare(replace(create_publish(1.0), grid_steps=np.ones(2)), UNIT),
        WeightShare(UNIT, (0, 0), {1: create_publish(1.0).data, 0: b"\xff"}),
        encode_handover_records(HandoverRecords(joins={5: -1})),
    ],
)
def test_invalid_share_changes_nothing(share):
    state = create_peer()
    with pytest.raises(ProtocolError):
        credit_share(state, Channel(2, 1), share, Location.ESTIMATE)
    assert encode_state(state) == encode_state(create_peer())


def test_migrated_share_is_credited_once():
    state = create_peer()
    state.staged[2, 40] = StagedMass("blob", UNIT, 1)
    blocks = create_peer(2, 5.0, 1).list_blocks()
    apply_records(state, *[records.ShareCredited(Channel(2, 1), StagedShare(40, UNIT), Location.PENDING, blocks)] * 2)
    assert (state.holding.weight, get_mass(state), state.staged) == (4 * UNIT, [11, 11], {})


def test_handover_moves_every_record_to_the_successor():
    leaver = apply_records(create_peer(1), records.Started(11, 0, None))
    successor = apply_records(create_peer(2), SavedClock(local_time=50.0))
    commit_share(leaver, 3, create_mass_share(4))
    credit_share(leaver, Channel(3, 11), create_mass_share(1))
    leaver.staged[3, 40], leaver.ledger.liabilities[7] = StagedMass("blob", 0, 1), Liability([Incarnation(7, 0)])
    inherited = HandoverRecords(
        {1: UNIT}, (), leaver.outboxes, leaver.ledger.inboxes, leaver.staged, leaver.ledger.liabilities, {"blob": b""}
    )
    for handover in (inherited, HandoverRecords(liabilities={11: Liability(leaver.ledger.chain)})):
        assert leaver.ledger.head.resumed
        commit_share(leaver, 2, share := encode_handover_records(handover))
        credit_share(successor, Channel(11, 2), share)
    assert list(leaver.outboxes) == [(11, 2)]
    assert not any([leaver.ledger.inboxes, leaver.staged, leaver.ledger.liabilities, leaver.ledger.head.resumed])
    ledger, outbox = successor.ledger, successor.outboxes[11, 3]
    assert (list_share_values(outbox.shares), outbox.committed_at) == ([4], 50)
    assert (ledger.joins, ledger.inboxes[11], list(successor.staged)) == (
        {1: UNIT},
        Inbox(2, 50, {3: 1}, former_holders={11: 11}),
        [(3, 40)],
    )
    assert [(each.holder_incarnation, each.received_at) for each in ledger.liabilities.values()] == [(2, 50)] * 2
    credit_share(successor, Channel(3, 11), create_weight_share(successor, 1))
    assert ledger.accounts == {(2, 0): Account(credited=UNIT)}


def create_records_share(numbers):
    outbox = Outbox(create_contact(3), 0.0, numbers[0], [create_mass_share(number) for number in numbers])
    return encode_handover_records(
        HandoverRecords(outboxes={Channel(5, 3): outbox}, inboxes={5: Inbox(5, None, {3: numbers[-1]})})
    )


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(
    ("parts", "expected"),
    [(([1, 2], [3]), [1, 2, 3]), (([1, 2], [2, 3]), [1, 2, 3]), (([1, 2, 3], [2]), [1, 2, 3]), (([1], [3]), [3])],
)
def test_handovers_of_two_copies_merge_without_renumbering_a_share(parts, expected, order):
    state = create_peer()
    for numbers in parts[::order]:
        credit_share(state, Channel(2, 1), create_records_share(numbers))
    outbox = state.outboxes[5, 3]
    assert (outbox.first_number, list_share_values(outbox.shares)) == (expected[0], expected)
    assert state.ledger.inboxes[5].cursors == {3: 3}


@pytest.mark.parametrize(("numbers", "expected"), [([3], [3]), ([1], [])])
def test_merging_an_handover_keeps_archived_shares(numbers, expected):
    state, archived = create_peer(), ArchivedShares("blob", 1, 1)
    credit_share(state, Channel(2, 1), create_records_share([2]))
    credit_share(
        apply_records(state, records.OutboxArchived(Channel(5, 3), archived)),
        Channel(2, 1),
        create_records_share(numbers),
    )
    outbox = state.outboxes[5, 3]
    assert (outbox.first_number, outbox.archived, list_share_values(outbox.shares)) == (2, archived, expected)
