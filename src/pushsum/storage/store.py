"""A peer's data directory: one state file, a marker and archive blobs.

The state file's first frame is a snapshot, and each later frame is one batch of records, which is therefore atomic.
A new snapshot replaces the whole file by a rename, so no combination of files can present an older state.
The same rename commits the migration of an older format.
"""

import contextlib
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

from pushsum.base.arrays import Buffer
from pushsum.errors import CorruptDataError, StorageError
from pushsum.ledger.records import Record
from pushsum.ledger.state import STATE_SERIALIZER, PeerState
from pushsum.ledger.transitions import apply_record, estimate_replay_cost
from pushsum.overlay.effects import Effects
from pushsum.serialization import DecodeError, Serializer
from pushsum.storage.files import FileSystem, OpenMode
from pushsum.storage.frames import FILE_HEADER_SIZE, FORMAT_VERSION, MAX_FRAME_OVERHEAD, Frame, FrameFile
from pushsum.storage.migrations import format1_records, format1_state
from pushsum.storage.migrations.format1_conversion import BlobEncoders, convert_state

T = TypeVar("T")
STATE_NAME = "peer.state"
# An empty file that proves that the directory has held a state file.
MARKER_NAME = "peer.marker"
_TEMPORARY_NAME = "peer.partial"
_BLOB_PREFIX = "peer.blob."
_BATCH_SERIALIZER: Serializer[list[Record]] = Serializer(list[Record])


@dataclass(frozen=True, slots=True)
class SnapshotPolicy:
    """When to replace the log by a snapshot. Higher limits save disk writes and cost disk space and recovery time."""

    # Snapshots add 1 / max_log_ratio to the bytes written, and the file grows to 1 + max_log_ratio snapshots.
    max_log_ratio: float = 8.0
    # A phone cannot spare that much for a large model. This limit applies as long as the ratio stays above the next.
    max_log_bytes: int = 180_000_000
    min_log_ratio: float = 2.0
    # In passes over the model, of about 13 ms each at 5M parameters. It bounds the recovery time of small records.
    max_replay_cost: float = 220.0
    # A shorter log is never replaced, since a snapshot costs two syncs however small the model is.
    min_log_bytes: int = 1 << 20

    def is_due(self, snapshot_bytes: int, log_bytes: int, replay_cost: float) -> bool:
        max_bytes = min(
            self.max_log_ratio * snapshot_bytes, max(self.max_log_bytes, self.min_log_ratio * snapshot_bytes)
        )
        is_over_limit = log_bytes >= max_bytes or replay_cost >= self.max_replay_cost
        return is_over_limit and log_bytes >= self.min_log_bytes


@dataclass(frozen=True, slots=True)
class _Replay:
    state: PeerState
    snapshot_bytes: int = 0
    # Of the records after the snapshot.
    cost: float = 0.0
    # For a state that was converted from an older format, the blobs that it names. They are not on disk.
    converted_blobs: BlobEncoders = field(default_factory=dict)


class Store:
    """Saves and recovers one peer's state, and implements `Archive`. Not thread-safe.

    The outcome of a failed write or sync is unknown, so after one `StorageError` every call but `close` raises.
    A write that would take `disk_bytes_written` above `max_bytes_written` fails as on a full disk.
    """

    def __init__(self, files: FileSystem, policy: SnapshotPolicy | None = None) -> None:
        self.counters = {"disk_bytes_written": 0, "syncs": 0, "snapshots": 0}
        # A snapshot that would take `disk_bytes_written` above this is left to the next run.
        self.snapshot_limit_bytes = math.inf
        self.max_bytes_written = math.inf
        self._files = files
        self._policy = policy or SnapshotPolicy()
        self._log: FrameFile | None = None
        self._snapshot_bytes = 0
        self._replay_cost = 0.0
        self._blob_names: set[str] = set()
        self._obsolete_blob_names: set[str] = set()
        self._failure: str | None = None
        with _translate_errors(files):
            files.lock()

    def recover(self) -> PeerState | None:
        """Return the saved state, now durable and in the current format, or None if there has never been one."""
        with self._guard_failure():
            names = self._files.list_names()
            if not _has_state(self._files, names):
                return None
            self._log = _open_frames(self._files, STATE_NAME, "write")
            replay = _replay_log(self._files, self._log)
            self._snapshot_bytes, self._replay_cost = replay.snapshot_bytes, replay.cost
            self._blob_names = _list_blob_names(self._files)
            for name in sorted(self._blob_names):
                with _open_first_frame(self._files, _BLOB_PREFIX + name):
                    pass
            if _TEMPORARY_NAME in names:
                self._files.delete_file(_TEMPORARY_NAME)
            if self._log.version == FORMAT_VERSION:
                self.counters["disk_bytes_written"] += self._log.size - self._log.synced_size + FILE_HEADER_SIZE
                self._log.repair_tail()
            else:
                # The old blobs stay until `retain_blobs`, like any others that the state no longer names.
                for name, encode_blob in replay.converted_blobs.items():
                    self.save_blob(name, encode_blob())
                self._write_snapshot(replay.state)
            # The previous process may have stopped between renaming a file and syncing the directory.
            self._sync_directory()
            if MARKER_NAME not in names:
                self._create_marker()
            return replay.state

    def create(self, state: PeerState) -> None:
        """Save the first snapshot durably."""
        with self._guard_failure():
            if _has_state(self._files, self._files.list_names()):
                raise StorageError(f"data directory {self._files.location} already holds a peer")
            self._write_snapshot(state)
            self._create_marker()

    def save(self, effects: Effects, state: PeerState) -> None:
        """Save `effects.records` atomically, and durably if `effects.must_sync`. `state` must include them."""
        if not (effects.records or effects.must_sync or self._obsolete_blob_names or self._failure) and self._log:
            return
        with self._guard_failure():
            log = self._log
            if log is None:
                raise StorageError("save was called before recover or create")
            if effects.records:
                parts = _BATCH_SERIALIZER.encode(effects.records)
                self._replay_cost += sum(estimate_replay_cost(state, record) for record in effects.records)
                log_bytes = log.size - self._snapshot_bytes + sum(map(len, parts))
                if self._policy.is_due(self._snapshot_bytes, log_bytes, self._replay_cost) and self._can_afford(state):
                    log = self._write_snapshot(state)
                else:
                    self._append_frame(log, parts)
            if effects.must_sync and log.synced_size < log.size:
                log.sync()
                self.counters["syncs"] += 2
                self.counters["disk_bytes_written"] += FILE_HEADER_SIZE
            while self._obsolete_blob_names and log.synced_size == log.size:
                name = min(self._obsolete_blob_names)
                self._files.delete_file(_BLOB_PREFIX + name)
                self._obsolete_blob_names.remove(name)
                self._blob_names.remove(name)

    def save_blob(self, name: str, parts: list[Buffer]) -> None:
        with self._guard_failure():
            self._replace_file(_BLOB_PREFIX + name, parts).file.close()
            self._blob_names.add(name)
            self._obsolete_blob_names.discard(name)

    def can_save_blob(self, size_bytes: int) -> bool:
        return self.counters["disk_bytes_written"] + size_bytes + 3 * MAX_FRAME_OVERHEAD <= self.max_bytes_written

    def load_blob(self, name: str) -> Buffer:
        with self._guard_failure():
            return _load_blob(self._files, name)

    def retain_blobs(self, names: set[str]) -> None:
        """Delete the other blobs once the log is next synced: until then the saved state may refer to them."""
        self._obsolete_blob_names = self._blob_names - names

    def close(self) -> None:
        """Sync the log unless the store has failed, and release the lock. Closing again does nothing."""
        log, self._log = self._log, None
        has_failed, self._failure = self._failure is not None, "it is closed"
        with _translate_errors(self._files), contextlib.ExitStack() as cleanup:
            cleanup.callback(self._files.unlock)
            if log is not None:
                cleanup.callback(log.file.close)
                if not has_failed:
                    log.trim_file()
                    log.sync()

    def _can_afford(self, state: PeerState) -> bool:
        """Return whether a snapshot is within `snapshot_limit_bytes`. After one refusal, none is measured again."""
        room_bytes = self.snapshot_limit_bytes - self.counters["disk_bytes_written"]
        if 0 < room_bytes < math.inf and sum(map(len, STATE_SERIALIZER.encode(state))) > room_bytes:
            self.snapshot_limit_bytes = room_bytes = 0
        return room_bytes > 0

    def _write_snapshot(self, state: PeerState) -> FrameFile:
        # A snapshot deletes the only other copy of the state, so it must not be damaged.
        state.verify()
        old_log, self._log = self._log, self._replace_file(STATE_NAME, STATE_SERIALIZER.encode(state))
        if old_log is not None:
            old_log.file.close()
        self._snapshot_bytes, self._replay_cost = self._log.size, 0.0
        self.counters["snapshots"] += 1
        return self._log

    def _replace_file(self, name: str, parts: Sequence[Buffer]) -> FrameFile:
        """Atomically and durably replace `name` by a file of one frame, and return that file open."""
        frames = FrameFile(self._files.open_file(_TEMPORARY_NAME, "create"), f"{self._files.location}/{name}")
        try:
            self._append_frame(frames, parts)
            frames.write_file_header()
            self.counters["disk_bytes_written"] += FILE_HEADER_SIZE
            frames.file.sync()
            self.counters["syncs"] += 1
            self._files.rename_file(_TEMPORARY_NAME, name)
            self._sync_directory()
        except BaseException:
            frames.file.close()
            raise
        return frames

    def _append_frame(self, frames: FrameFile, parts: Sequence[Buffer]) -> None:
        size_bytes, written_bytes = sum(map(len, parts)), self.counters["disk_bytes_written"]
        if written_bytes + size_bytes + MAX_FRAME_OVERHEAD > self.max_bytes_written:
            raise StorageError(
                f"writing {size_bytes} bytes after {written_bytes} to {self._files.location} would exceed "
                f"budget disk_bytes={self.max_bytes_written:.0f}, which is what earlier runs have left"
            )
        self.counters["disk_bytes_written"] += frames.append_frame(parts)

    def _create_marker(self) -> None:
        self._files.open_file(MARKER_NAME, "create").close()
        self._sync_directory()

    def _sync_directory(self) -> None:
        self._files.sync_directory()
        self.counters["syncs"] += 1

    @contextlib.contextmanager
    def _guard_failure(self) -> Iterator[None]:
        if self._failure is not None:
            raise StorageError(f"the store of {self._files.location} is unusable: {self._failure}")
        try:
            with _translate_errors(self._files):
                yield
        except BaseException as error:
            self._failure = str(error) or repr(error)
            raise


def read_state(files: FileSystem) -> PeerState:
    """Return the saved state, in the current format, without locking or writing anything."""
    with _translate_errors(files):
        return _read_log(files).state


def read_blob(files: FileSystem, name: str) -> Buffer:
    """Return a blob that the result of `read_state` names, without locking or writing anything."""
    with _translate_errors(files):
        if name not in _list_blob_names(files) and (encode_blob := _read_log(files).converted_blobs.get(name)):
            return bytearray().join(encode_blob())
        return _load_blob(files, name)


@contextlib.contextmanager
def _translate_errors(files: FileSystem) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise StorageError(f"cannot use data directory {files.location}: {error.strerror or error}") from error


def _has_state(files: FileSystem, names: list[str]) -> bool:
    if STATE_NAME not in names and MARKER_NAME in names:
        raise CorruptDataError(
            f"{files.location}/{STATE_NAME} is missing; restore it, or delete the directory to join as a new peer"
        )
    return STATE_NAME in names


def _open_frames(files: FileSystem, name: str, mode: OpenMode) -> FrameFile:
    return FrameFile(files.open_file(name, mode), f"{files.location}/{name}")


def _get_first_frame(files: FileSystem, frames: Iterator[Frame]) -> Frame:
    if (frame := next(frames, None)) is None:
        raise CorruptDataError(f"a file in {files.location} has no frame")
    return frame


@contextlib.contextmanager
def _open_first_frame(files: FileSystem, name: str) -> Iterator[tuple[FrameFile, Frame]]:
    try:
        frames = _open_frames(files, name, "read")
    except FileNotFoundError as error:
        raise CorruptDataError(f"{files.location}/{name} is missing") from error
    with contextlib.closing(frames.file):
        yield frames, _get_first_frame(files, frames.scan_frames())


def _list_blob_names(files: FileSystem) -> set[str]:
    return {name.removeprefix(_BLOB_PREFIX) for name in files.list_names() if name.startswith(_BLOB_PREFIX)}


def _load_blob(files: FileSystem, name: str) -> Buffer:
    with _open_first_frame(files, _BLOB_PREFIX + name) as (frames, frame):
        return frames.read_range(frame.offset, frame.size)


def _read_log(files: FileSystem) -> _Replay:
    if not _has_state(files, files.list_names()):
        raise StorageError(f"{files.location} is not a peer's data directory: it has no {STATE_NAME}")
    log = _open_frames(files, STATE_NAME, "read")
    with contextlib.closing(log.file):
        return _replay_log(files, log)


def _replay_log(files: FileSystem, log: FrameFile) -> _Replay:
    """Replay a state file of any format, and verify the result."""
    frames = log.scan_frames()
    snapshot = _get_first_frame(files, frames)
    try:
        if log.version == FORMAT_VERSION:
            state, snapshot_bytes = _decode_frame(STATE_SERIALIZER, log, snapshot), log.size
            cost = sum(_replay_batch(state, _decode_frame(_BATCH_SERIALIZER, log, frame)) for frame in frames)
            replay = _Replay(state, snapshot_bytes, cost)
        else:
            replay = _replay_format1(files, log, snapshot, frames)
    except DecodeError as error:
        raise CorruptDataError(f"{files.location}/{STATE_NAME} is corrupt before offset {log.size}: {error}") from error
    replay.state.verify()
    return replay


def _replay_format1(files: FileSystem, log: FrameFile, snapshot: Frame, batches: Iterator[Frame]) -> _Replay:
    old_state = _decode_frame(format1_state.SNAPSHOT_SERIALIZER, log, snapshot)
    for frame in batches:
        for record in _decode_frame(format1_records.BATCH_SERIALIZER, log, frame):
            record.apply_to(old_state)
    old_blobs = {name: partial(_load_blob, files, name) for name in _list_blob_names(files)}
    state, blobs = convert_state(old_state, old_blobs)
    return _Replay(state, converted_blobs=blobs)


def _replay_batch(state: PeerState, records: list[Record]) -> float:
    for record in records:
        apply_record(state, record)
    return sum(estimate_replay_cost(state, record) for record in records)


def _decode_frame(serializer: Serializer[T], log: FrameFile, frame: Frame) -> T:
    # Each array gets its own allocation, so that a long-lived one does not keep the whole frame in memory.
    return serializer.decode_ranges(lambda offset, size: log.read_range(frame.offset + offset, size), frame.size)
