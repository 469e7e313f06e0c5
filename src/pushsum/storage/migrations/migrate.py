"""The migration of each older disk format: replay its log, and convert the result to the current format."""

from collections.abc import Iterator

from pushsum.base.arrays import Buffer
from pushsum.core.state import ADOPTED_BLOB_NAME, ShareState
from pushsum.storage.migrations import format1_conversion, format1_records, format1_state, format2_conversion
from pushsum.storage.migrations.format2 import records as format2_records
from pushsum.storage.migrations.format2 import state as format2_state
from pushsum.storage.state_format import BlobEncoders, BlobLoader, Payload


def replay_format1(snapshot: Payload, batches: Iterator[Payload]) -> format1_state.State:
    state = snapshot.decode(format1_state.SNAPSHOT_SERIALIZER)
    for batch in batches:
        for record in batch.decode(format1_records.BATCH_SERIALIZER):
            record.apply_to(state)
    return state


def replay_format2(snapshot: Payload, batches: Iterator[Payload]) -> format2_state.State:
    state = snapshot.decode(format2_state.SNAPSHOT_SERIALIZER)
    for batch in batches:
        for record in batch.decode(format2_records.BATCH_SERIALIZER):
            format2_records.apply_record(state, record)
    return state


def migrate_format1(
    snapshot: Payload, batches: Iterator[Payload], load_blob: BlobLoader
) -> tuple[ShareState, BlobEncoders]:
    old, old_blobs = format1_conversion.convert_state(replay_format1(snapshot, batches), load_blob)

    def load_converted_blob(name: str) -> Buffer:
        return bytearray().join(old_blobs[name]())

    state, blobs = format2_conversion.convert_state(old, load_converted_blob)
    if state.has_adopted:
        blobs[ADOPTED_BLOB_NAME] = old_blobs[format2_state.ADOPTED_BLOB_NAME]
    return state, blobs


def migrate_format2(
    snapshot: Payload, batches: Iterator[Payload], load_blob: BlobLoader
) -> tuple[ShareState, BlobEncoders]:
    """The blobs of a generation and of an adopted estimate keep their names and their files."""
    return format2_conversion.convert_state(replay_format2(snapshot, batches), load_blob)
