"""Converts a directory of disk format 3 to the current format, whose classes have only appended to its fields."""

from collections.abc import Iterator

import numpy as np

from pushsum.accounts.joins import JoinMap, encode_joins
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
from pushsum.storage.migrations.format3_gaps import unseal_foreign_entries
from pushsum.storage.migrations.format3_merges import prepare_format3_merge
from pushsum.storage.migrations.format3_steps import apply_step_record, convert_steps, drop_stale_remainder
from pushsum.storage.share_format import SHARE_FORMAT
from pushsum.storage.state_format import BlobEncoders, BlobLoader, Payload

# The index of the word with `Join.peer_id`, which the rows of format 3 lack.
_PEER_ID_INDEX = 5


def migrate_format3(snapshot: Payload, batches: Iterator[Payload], _: BlobLoader) -> tuple[ShareState, BlobEncoders]:
    """All blobs keep their names and their files."""
    state = snapshot.decode(SHARE_FORMAT.snapshot_serializer)
    state.replica.joins = _convert_joins(state.replica.joins)
    for batch in batches:
        for record in batch.decode(SHARE_FORMAT.batch_serializer):
            apply_format3_record(state, record)
    return convert_state(state), {}


def apply_format3_record(state: ShareState, record: ShareRecord) -> None:
    """Apply `record` as its writer did, since other peers hold the same bits and later records depend on them."""
    match record:
        case ReplicaChanged(StepBlockApplied() as applied) if len(applied.block.parents) > 1:
            prepare_format3_merge(state.replica, applied)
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


def convert_state(state: ShareState) -> ShareState:
    """Return the replayed `state` with the invariants of the current format."""
    convert_steps(state)
    return state


def _convert_joins(joins: JoinMap) -> JoinMap:
    return JoinMap(np.insert(joins.rows, _PEER_ID_INDEX, 0, axis=1).tobytes(), joins.word_count + 1)
