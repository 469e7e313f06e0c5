"""The mass and weight that a set of stopped disks holds together, with the open shares between them."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from pushsum.accounts.author_log import EntryId
from pushsum.accounts.holdings import compute_holdings
from pushsum.accounts.state import ReplicaState
from pushsum.accounts.sums import Lane
from pushsum.base.arrays import Buffer, Float64Array
from pushsum.base.weights import to_float
from pushsum.upgrade import verdicts
from pushsum.upgrade.state import JOIN_LABEL, OpenShare, UpgradeState, create_entry_id
from pushsum.upgrade.verdicts import Verdict
from pushsum.wire.messages.upgrade import NoticeList, WeightNotice

_LATEST_TIME = 2**62


@dataclass(frozen=True, slots=True)
class StoppedDisk:
    replica: ReplicaState
    upgrade: UpgradeState
    load_blob: Callable[[str], Buffer]


def compute_total_holdings(disks: Sequence[StoppedDisk]) -> tuple[Float64Array, int]:
    """Return the flat mass and the weight in units. It changes the `upgrade` of a disk in an earlier generation."""
    latest = max((disk.replica for disk in disks), key=lambda each: each.generation_number)
    number = latest.generation_number
    # The successor of an old leaver has its weight, which its join of an earlier generation would add again.
    disks = [disk for disk in disks if disk.replica.generation_number == number or not _is_old_leaver(disk)]
    mass, weight_units = compute_holdings([disk.replica for disk in disks])
    replicas = [disk.replica for disk in disks if disk.replica.generation_number == number]
    for disk in disks:
        if disk.replica.generation_number != number:
            disk.upgrade.start_generation(number)
    notices, added_ids = _merge_notices([disk.upgrade for disk in disks]), set()
    has_trained = any(each.branches for replica in replicas for each in replica.progress)
    # What a unit of weight is worth apart from the mass of its share.
    base = mass / to_float(weight_units) if has_trained and weight_units else latest.base.astype(np.float64)
    for disk in disks:
        for share in (*disk.upgrade.shares.values(), *disk.upgrade.list_correction_shares(number)):
            is_due = verdicts.judge_share(notices, _find_deciding_share(disk.upgrade, share), number) is Verdict.DUE
            if not is_due or share.entry_id in added_ids or _has_entry(replicas, share.entry_id):
                continue
            added_ids.add(share.entry_id)
            weight_units += share.weight_units
            mass += base * to_float(share.weight_units) if len(base) else 0.0
            if share.lane is Lane.UPDATE or not has_trained:
                mass += verdicts.load_mass(notices, share, latest, disk.load_blob)
    return mass, weight_units


def _merge_notices(states: Sequence[UpgradeState]) -> UpgradeState:
    """Return the notices that `states` would have after they had all run together."""
    notices = UpgradeState()
    for state in states:
        notices.merge_notices(NoticeList(state.weights, state.cursors))
        notices.merge_notices(NoticeList(cursors=verdicts.list_questions(state)))
    previous_cursors = None
    while notices.cursors != previous_cursors:
        previous_cursors = notices.cursors.copy()
        for state in states:
            notices.merge_notices(NoticeList(cursors=verdicts.list_answers(state, notices)))
    for state in states:
        due = [
            each for each in state.shares.values() if verdicts.judge_conditions(notices, each.conditions) is Verdict.DUE
        ]
        for claim in (*state.claims, *filter(None, (each.find_claim() for each in due))):
            notice = WeightNotice(_LATEST_TIME, claim.surplus_units, claim.generation_number)
            notices.weights.setdefault(claim.source_id, notice)
    return notices


def _is_old_leaver(disk: StoppedDisk) -> bool:
    """Return whether the peer had left before its migration, so that it has never run since."""
    replica, directory = disk.replica, disk.upgrade.directory
    return directory is not None and directory.has_estimate and replica.joins[replica.join_id].has_left


def _find_deciding_share(state: UpgradeState, share: OpenShare) -> OpenShare:
    """Return `share`, or the open join whose provisional weight it takes back. No disk holds that weight yet."""
    join_id = create_entry_id(share.entry_id.author_id, JOIN_LABEL)
    joins = (each for each in state.shares.values() if share.is_repayment and each.entry_id == join_id)
    return next(joins, share)


def _has_entry(replicas: Sequence[ReplicaState], entry_id: EntryId) -> bool:
    return any(
        entry_id.is_in(accounts.total.manifest) or entry_id in log.list_entry_ids()
        for replica in replicas
        for accounts, log in zip(replica.accounts, replica.logs, strict=True)
    )
