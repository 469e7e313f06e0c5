"""The one way in which a running peer changes its saved state."""

from dataclasses import dataclass, field

from pushsum.accounts.records import ContributionAdded, ReplicaRecord
from pushsum.core.state import CheckpointSaved, ReplicaChanged, ShareRecord, ShareState, UpgradeChanged, apply_record
from pushsum.overlay.effects import Archive, Effects
from pushsum.upgrade.state import UpgradeRecord
from pushsum.upgrade.upgrade import Disk

_MAX_ENTRY_BYTES_PER_VALUE = 8


@dataclass(frozen=True, slots=True)
class RecordWriter:
    state: ShareState
    archive: Archive
    effects: Effects[ShareRecord] = field(default_factory=Effects)
    # For a run that sends nothing, because too little remains of its disk budget. It logs only checkpoints.
    is_exhausted: bool = False

    def write_record(self, record: ShareRecord, *, sync: bool = False) -> None:
        """Apply `record` and log it. With `sync`, it is durable before any message of this batch is sent."""
        apply_record(self.state, record)
        if not self.is_exhausted or isinstance(record, CheckpointSaved):
            self.effects.records.append(record)
            self.effects.must_sync |= sync

    def write_replica_record(self, record: ReplicaRecord, sync: bool) -> None:
        self.write_record(ReplicaChanged(record), sync=sync)

    def write_upgrade_record(self, record: UpgradeRecord, sync: bool) -> None:
        self.write_record(UpgradeChanged(record), sync=sync)

    def count_unsaved_updates(self) -> int:
        """Return the number of plain updates in the present batch."""
        records = (each.record for each in self.effects.records if isinstance(each, ReplicaChanged))
        return sum(isinstance(each, ContributionAdded) and each.update_indexes[0] > 0 for each in records)

    def create_upgrade_disk(self) -> Disk:
        state, writes = self.state, (self.write_upgrade_record, self.write_replica_record)
        return Disk(state.upgrade, state.replica, state.receipts, self.archive, *writes, self.delete_unused_blobs)

    def delete_unused_blobs(self) -> None:
        """Delete the blobs that the state does not name, once the log is next synced.

        If `is_exhausted`, the state is ahead of the log, which may still name them.
        """
        if not self.is_exhausted:
            self.archive.retain_blobs(self.state.list_blob_names())


def create_writer(state: ShareState, archive: Archive) -> RecordWriter:
    """Return the writer of a new run. It `is_exhausted` if `archive` cannot pay for sealing what is unsealed."""
    has_unsealed_mass = any(log.unsealed_indexes is not None for log in state.replica.logs)
    size_bytes = _MAX_ENTRY_BYTES_PER_VALUE * state.schema.size * has_unsealed_mass
    return RecordWriter(state, archive, is_exhausted=not archive.can_save_blob(size_bytes))
