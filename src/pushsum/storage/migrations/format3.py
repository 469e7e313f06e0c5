"""Converts a directory of disk format 3 to the current format, whose classes have only appended to its fields."""

from collections.abc import Iterator

from pushsum.core.state import ShareRecord, ShareState, apply_record
from pushsum.storage.share_format import SHARE_FORMAT
from pushsum.storage.state_format import BlobEncoders, BlobLoader, Payload


def migrate_format3(snapshot: Payload, batches: Iterator[Payload], _: BlobLoader) -> tuple[ShareState, BlobEncoders]:
    """All blobs keep their names and their files."""
    state = snapshot.decode(SHARE_FORMAT.snapshot_serializer)
    for batch in batches:
        for record in batch.decode(SHARE_FORMAT.batch_serializer):
            apply_format3_record(state, record)
    return convert_state(state), {}


def apply_format3_record(state: ShareState, record: ShareRecord) -> None:
    """Apply `record` as its writer did, since other peers hold the same bits and later records depend on them."""
    apply_record(state, record)


def convert_state(state: ShareState) -> ShareState:
    """Return the replayed `state` with the invariants of the current format."""
    return state
