"""Converts a directory of disk format 3 to the current format, whose classes have only appended to its fields."""

from collections import deque
from collections.abc import Iterable, Iterator

import numpy as np

from pushsum.accounts.joins import JoinMap, encode_joins
from pushsum.accounts.layout import MAX_STRIPE_COUNT
from pushsum.accounts.records import (
    AccountInstalled,
    BlockApplied,
    BranchInstalled,
    EntryAdded,
    JoinsMerged,
    StepBlockApplied,
    StepDropped,
    StepSaved,
)
from pushsum.core.state import ReplicaChanged, ShareRecord, ShareState, apply_record
from pushsum.progress.step_compression import list_statistics
from pushsum.storage.migrations.format3_gaps import unseal_foreign_entries
from pushsum.storage.migrations.format3_merges import prepare_format3_merge
from pushsum.storage.migrations.format3_steps import (
    apply_step_record,
    convert_steps,
    drop_remainder_before_branch,
    drop_remainder_before_dense_block,
    drop_stale_remainder,
    install_first_branch,
)
from pushsum.storage.share_format import SHARE_FORMAT
from pushsum.storage.state_format import BlobEncoders, BlobLoader, Payload

# The rows of joins in format 3 lack `Join.peer_id` and the high half of the generation number: 12 bytes at this offset.
_NEW_FIELDS_OFFSET, _NEW_FIELDS_SIZE = 40, 12


def migrate_format3(snapshot: Payload, batches: Iterator[Payload], _: BlobLoader) -> tuple[ShareState, BlobEncoders]:
    """All blobs keep their names and their files."""
    state = snapshot.decode(SHARE_FORMAT.snapshot_serializer)
    state.replica.joins = _convert_joins(state.replica.joins)
    # The row statistics before each of the last step blocks. An owner may have planned a pending step with any of them.
    statistics: deque[list[bytes]] = deque(maxlen=MAX_STRIPE_COUNT)
    for batch in batches:
        for record in batch.decode(SHARE_FORMAT.batch_serializer):
            if isinstance(record, ReplicaChanged) and isinstance(record.record, StepBlockApplied):
                statistics.append(list_statistics(state.replica))
            apply_format3_record(state, record)
    return convert_state(state, statistics), {}


def apply_format3_record(state: ShareState, record: ShareRecord) -> None:
    """Apply `record` as its writer did, since other peers hold the same bits and later records depend on them."""
    match record:
        case ReplicaChanged(StepBlockApplied() as applied):
            if len(applied.block.parents) > 1:
                prepare_format3_merge(state.replica, applied)
            drop_remainder_before_dense_block(state.replica, applied)
        case ReplicaChanged(BranchInstalled(index) as installed) if not state.replica.progress[index].branches:
            install_first_branch(state.replica, installed)
            return
        case ReplicaChanged(BranchInstalled() as installed):
            drop_remainder_before_branch(state.replica, installed)
        case ReplicaChanged(StepSaved() | StepDropped() as step_record):
            apply_step_record(state.replica, step_record)
            return
        case ReplicaChanged(AccountInstalled() | BlockApplied() | EntryAdded() as account_record):
            unseal_foreign_entries(state.replica, account_record)
        case ReplicaChanged(JoinsMerged(data)) if data:
            record = ReplicaChanged(JoinsMerged(encode_joins(_convert_joins(JoinMap(bytes(data[:-1]), data[-1])))))
    apply_record(state, record)
    if isinstance(record, ReplicaChanged) and isinstance(record.record, StepBlockApplied | BranchInstalled):
        drop_stale_remainder(state.replica, record.record.stripe_index)


def convert_state(state: ShareState, earlier_statistics: Iterable[list[bytes]] = ()) -> ShareState:
    """Return the replayed `state` with the invariants of the current format."""
    convert_steps(state, earlier_statistics)
    return state


def _convert_joins(joins: JoinMap) -> JoinMap:
    rows = np.insert(joins.rows.view(np.uint8), [_NEW_FIELDS_OFFSET] * _NEW_FIELDS_SIZE, 0, axis=1)
    # A row is a whole number of words, and no longer than its longest name needs.
    size = rows.shape[1] + 4 if rows[:, -4:].any() else rows.shape[1] - 4
    return JoinMap(np.pad(rows, ((0, 0), (0, 4)))[:, :size].tobytes(), size // 8)
