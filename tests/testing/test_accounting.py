"""The oracle's bookkeeping, on disks of one value whose contents are written out.

Peers 0 and 1 have weight 1. Each joins with 10, which is its label 0, and saves an update of 2, which is its label 1.
"""

import struct

import numpy as np
import pytest

from pushsum import Receipt
from pushsum.testing.oracle import accounting, history
from pushsum.testing.oracle.contents import (
    UNIT_COUNT,
    AccountReplica,
    Contents,
    LabelledSum,
    LabelRange,
    StripeContents,
    encode_ranges,
)
from pushsum.testing.scenarios.definition import Scenario

BOUNDS, UNIT = (0, 1), accounting.UNITS_PER_WEIGHT
JOINS, UPDATES = [(0, 0, 1), (1, 0, 1)], [(0, 1, 2), (1, 1, 2)]
RECEIPT = Receipt("update", 1, 0, 1.0, "")


def create_sum(*ranges):
    labels = [label for _, start, stop in ranges for label in range(start, stop)]
    mass = np.array([sum(2.0 if label else 10.0 for label in labels)])
    return LabelledSum(labels=encode_ranges(*ranges), weight_units=labels.count(0) * UNIT, mass=mass)


def create_account(*ranges, **fields):
    return AccountReplica(height=len(ranges), final=create_sum(*ranges), **fields)


def create_contents(accounts, entries=(), **fields):
    entries = [create_sum(each) for each in entries]
    stripe = StripeContents(accounts=accounts, entries=entries, remainder=np.zeros(1), **fields)
    return Contents(generation=0, stripes=[stripe])


def check_disks(running, other, is_other_lost=True):
    """Return the broken promises and the target, if peer 0 is running and peer 1 is destroyed or stopped."""
    book = accounting.ReceiptBook(BOUNDS)
    disks = [history.Disk(peer=peer, join_id=peer, weight_units=UNIT, last_receipt=RECEIPT) for peer in range(2)]
    for peer in range(2):
        book.add_record(history.Joined(peer=peer, weight=1.0, model=np.full(1, 10.0)))
        book.add_record(history.UpdateSent(peer=peer, update_id=RECEIPT.update_id, delta=np.full(1, 2.0)))
        book.add_record(history.UpdateAcknowledged(time_s=0, peer=peer, receipt=RECEIPT))
    if is_other_lost:
        book.add_record(history.DiskLost(disk=disks.pop(), contents=other))
    inspection = history.Inspected(
        time_s=1,
        purpose="final",
        disks=disks,
        groups=[[0]],
        group_contents=[running],
        stopped_contents=Contents() if is_other_lost else other,
    )
    balance = book.build_balance(inspection)
    result = accounting.reconcile_balance(balance, Scenario(peer_count=2), BOUNDS)
    assert (result.live_weight_units + result.departed_weight_units, book.violations) == (2 * UNIT, [])
    assert result.departed_weight_units == is_other_lost * UNIT
    return {promise for promise, _ in result.violations}, balance.compute_target(running, BOUNDS).item()


def test_target_keeps_the_weight_and_the_final_updates_of_a_destroyed_disk():
    contents = create_contents({7: create_account(*JOINS, *UPDATES)})
    assert check_disks(contents, contents) == (set(), 12)


@pytest.mark.parametrize("is_other_lost", [False, True])
def test_target_lacks_only_the_entry_that_no_running_disk_has(is_other_lost):
    accounts = {7: create_account(*JOINS)}
    running, other = create_contents(accounts, UPDATES[:1]), create_contents(accounts, UPDATES[1:])
    assert check_disks(running, other, is_other_lost) == (set(), 11)


def test_entry_of_a_destroyed_disk_counts_if_a_tentative_sum_has_it():
    running = create_contents({7: create_account(*JOINS, tentative={1: create_sum(*UPDATES)})}, UPDATES[:1])
    assert check_disks(running, create_contents({7: create_account(*JOINS)}, UPDATES[1:])) == (set(), 12)


def test_lost_join_leaves_the_divisor():
    running = create_contents({7: create_account(JOINS[0], UPDATES[0])})
    assert check_disks(running, create_contents({}, [JOINS[1], UPDATES[1]])) == (set(), 12)


@pytest.mark.parametrize(
    ("running_entries", "unreplicated_author_ids", "expected"),
    [(UPDATES[:1], {1}, set()), (UPDATES[:1], set(), {"exactly_once"}), ([], {1}, {"exactly_once"})],
)
def test_destroyed_owner_may_lose_only_its_own_entries_in_an_unreplicated_block(
    running_entries, unreplicated_author_ids, expected
):
    running = create_contents({7: create_account(*JOINS)}, running_entries)
    lost = create_contents({7: create_account(*JOINS, *UPDATES)}, unreplicated_author_ids=unreplicated_author_ids)
    assert check_disks(running, lost)[0] == expected


def test_entry_that_its_author_dropped_before_it_was_final_is_caught():
    accounts = {7: create_account(*JOINS)}
    assert check_disks(create_contents(accounts), create_contents(accounts, UPDATES[1:]))[0] == {"conservation"}


@pytest.mark.parametrize(("absorbed_ids", "expected"), [([8], set()), ([], {"conservation"})])
def test_entry_in_two_accounts_is_caught_unless_one_has_absorbed_the_other(absorbed_ids, expected):
    running = create_contents({7: create_account(*JOINS, *UPDATES, absorbed_ids=absorbed_ids)})
    assert check_disks(running, create_contents({8: create_account(UPDATES[1])}), False)[0] == expected


def test_overlapping_tentative_sums_and_prefixes_of_an_entry_count_once():
    tentative = {1: create_sum((0, 1, 3)), 2: create_sum((0, 1, 3), (1, 1, 2))}
    contents = create_contents({7: create_account(*JOINS, tentative=tentative)}, [(0, 1, 3), (0, 1, 5), (0, 1, 5)])
    (total,) = contents.compute_totals()
    assert (total.weight_units, total.mass.item()) == (2 * UNIT, 28)
    assert total.labels.list_missing([LabelRange(0, 0, 5), LabelRange(1, 0, 2)]) == [LabelRange(1, 1, 2)]


def test_entry_adds_only_the_fraction_that_the_accounts_lack():
    parts = struct.pack("<5Q", 0, 0, 1, UNIT_COUNT // 4, UNIT_COUNT // 2)
    final = LabelledSum(labels=b"", parts=parts, weight_units=UNIT // 4, mass=np.array([2.5]))
    (total,) = create_contents({7: AccountReplica(height=1, final=final)}, JOINS[:1]).compute_totals()
    assert (total.weight_units, total.mass.item()) == (UNIT, 10)
