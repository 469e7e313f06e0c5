"""A peer's data directory: one state file, a marker and archive blobs.

The state file's first frame is a snapshot, and each later frame is one batch of records, which is therefore atomic.
A new snapshot replaces the whole file by a rename, so no combination of files can present an older state.
The same rename commits the migration of an older format.
"""

import contextlib
import math
import struct
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Generic

from pushsum.base.arrays import Buffer
from pushsum.errors import CorruptDataError, ProtocolError, StorageError
from pushsum.overlay.effects import Effects
from pushsum.serialization import DecodeError
from pushsum.storage.files import FileSystem, OpenMode
from pushsum.storage.frames import FILE_HEADER_SIZE, MAX_FRAME_OVERHEAD, Frame, FrameFile
from pushsum.storage.state_format import BlobEncoders, BlobLoader, Migration, Payload, RecordT, StateFormat, StateT

STATE_NAME = "peer.state"
# An empty file that proves that the directory has held a state file.
MARKER_NAME = "peer.marker"
_TEMPORARY_NAME = "peer.partial"
BLOB_PREFIX = "peer.blob."
# What a record raises if it decodes, but does not fit the state.
_REPLAY_ERRORS = (ProtocolError, LookupError, ValueError, ArithmeticError, AssertionError, struct.error)


@dataclass(frozen=True, slots=True)
class SnapshotPolicy:
    """When to replace the log by a snapshot. Higher limits save disk writes and cost disk space and recovery time."""

    # Snapshots add 1 / max_log_ratio to the bytes written, and the file grows to 1 + max_log_ratio snapshots.
    max_log_ratio: float = 8.0
    # A phone cannot spare that much for a large model. This limit applies as long as the ratio stays above the next.
    max_log_bytes: int = 50_000_000
    # While a snapshot is written, the directory holds 2 + min_log_ratio snapshots (journal/resource-use.md).
    min_log_ratio: float = 1.0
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
class _Replay(Generic[StateT]):
    state: StateT
    snapshot_bytes: int = 0
    # Of the records after the snapshot.
    cost: float = 0.0
    # For a state that was converted from an older format, the blobs that it names. They are not on disk.
    converted_blobs: BlobEncoders = field(default_factory=dict)


class Store(Generic[StateT, RecordT]):
    """Saves and recovers one peer's state, and implements `Archive`. Not thread-safe.

    The outcome of a failed write or sync is unknown, so after one `StorageError` every call but `close` raises.
    A write that would take `disk_bytes_written` above `max_bytes_written` fails as on a full disk.
    """

    def __init__(
        self, files: FileSystem, state_format: StateFormat[StateT, RecordT], policy: SnapshotPolicy | None = None
    ) -> None:
        self.counters = {"disk_bytes_written": 0, "syncs": 0, "snapshots": 0}
        # A snapshot that would take `disk_bytes_written` above this is left to the next run.
        self.snapshot_limit_bytes = math.inf
        self.max_bytes_written = math.inf
        self._files = files
        self._format = state_format
        self._policy = policy or SnapshotPolicy()
        self._log: FrameFile | None = None
        self._snapshot_bytes = 0
        # The largest size that a snapshot has had or would have had, since the last one.
        self._state_bytes = 0
        self._replay_cost = 0.0
        self._blob_names: set[str] = set()
        self._obsolete_blob_names: set[str] = set()
        self._failure: str | None = None
        with _translate_errors(files):
            files.lock()

    def recover(self) -> StateT | None:
        """Return the saved state, now durable and in the current format, or None if there has never been one."""
        with self._guard_failure():
            names = self._files.list_names()
            if not _has_state(self._files, names):
                return None
            self._log = _open_frames(self._files, STATE_NAME, "write")
            replay = _replay_log(self._files, self._format, self._log)
            self._snapshot_bytes = self._state_bytes = replay.snapshot_bytes
            self._replay_cost = replay.cost
            self._blob_names = _list_blob_names(self._files)
            for name in sorted(self._blob_names):
                with _open_first_frame(self._files, BLOB_PREFIX + name):
                    pass
            if _TEMPORARY_NAME in names:
                self._files.delete_file(_TEMPORARY_NAME)
            if self._log.version == self._format.version:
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

    def create(self, state: StateT) -> None:
        """Save the first snapshot durably."""
        with self._guard_failure():
            if _has_state(self._files, self._files.list_names()):
                raise StorageError(f"data directory {self._files.location} already holds a peer")
            self._write_snapshot(state)
            self._create_marker()

    def save(self, effects: Effects[RecordT], state: StateT) -> None:
        """Save `effects.records` atomically, and durably if `effects.must_sync`. `state` must include them."""
        if not (effects.records or effects.must_sync or self._obsolete_blob_names or self._failure) and self._log:
            return
        with self._guard_failure():
            log = self._log
            if log is None:
                raise StorageError("save was called before recover or create")
            if effects.records:
                parts = self._format.batch_serializer.encode(effects.records)
                self._replay_cost += sum(self._format.estimate_replay_cost(state, record) for record in effects.records)
                log_bytes = log.size - self._snapshot_bytes + sum(map(len, parts))
                if snapshot_parts := self._encode_due_snapshot(state, log_bytes):
                    log = self._write_snapshot(state, snapshot_parts)
                else:
                    self._append_frame(log, parts)
            if effects.must_sync and log.synced_size < log.size:
                log.sync()
                self.counters["syncs"] += 2
                self.counters["disk_bytes_written"] += FILE_HEADER_SIZE
            while self._obsolete_blob_names and log.synced_size == log.size:
                name = min(self._obsolete_blob_names)
                self._files.delete_file(BLOB_PREFIX + name)
                self._obsolete_blob_names.remove(name)
                self._blob_names.remove(name)

    def save_blob(self, name: str, parts: list[Buffer]) -> None:
        with self._guard_failure():
            self._replace_file(BLOB_PREFIX + name, parts).file.close()
            self._blob_names.add(name)
            self._obsolete_blob_names.discard(name)

    def can_save_blob(self, size_bytes: int) -> bool:
        return self.counters["disk_bytes_written"] + size_bytes + 3 * MAX_FRAME_OVERHEAD <= self.max_bytes_written

    def load_blob(self, name: str) -> Buffer:
        with self._guard_failure():
            return _load_blob(self._files, name)

    def get_blob_identity(self, name: str) -> str | None:
        with self._guard_failure():
            return self._files.get_file_identity(BLOB_PREFIX + name) if name in self._blob_names else None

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

    def _encode_due_snapshot(self, state: StateT, log_bytes: int) -> list[Buffer] | None:
        """Return a snapshot if one of its size is due, and within `snapshot_limit_bytes`.

        After one exceeds that limit, none is measured again.
        """
        room_bytes = self.snapshot_limit_bytes - self.counters["disk_bytes_written"]
        if room_bytes <= 0 or not self._policy.is_due(self._state_bytes, log_bytes, self._replay_cost):
            return None
        parts = self._format.snapshot_serializer.encode(state)
        size_bytes = sum(map(len, parts))
        self._state_bytes = max(self._state_bytes, size_bytes)
        if not self._policy.is_due(self._state_bytes, log_bytes, self._replay_cost):
            return None
        if size_bytes > room_bytes:
            self.snapshot_limit_bytes = 0
            return None
        return parts

    def _write_snapshot(self, state: StateT, parts: list[Buffer] | None = None) -> FrameFile:
        """`parts` is the encoding of `state`, if the caller has it."""
        # A snapshot deletes the only other copy of the state, so it must not be damaged.
        self._format.verify_state(state)
        parts = parts or self._format.snapshot_serializer.encode(state)
        old_log, self._log = self._log, self._replace_file(STATE_NAME, parts)
        if old_log is not None:
            old_log.file.close()
        self._snapshot_bytes = self._state_bytes = self._log.size
        self._replay_cost = 0.0
        self.counters["snapshots"] += 1
        return self._log

    def _replace_file(self, name: str, parts: Sequence[Buffer]) -> FrameFile:
        """Atomically and durably replace `name` by a file of one frame, and return that file open."""
        frames = FrameFile(self._files.open_file(_TEMPORARY_NAME, "create"), f"{self._files.location}/{name}")
        frames.version = self._format.version
        try:
            self._append_frame(frames, parts)
            frames.write_file_header()
            self.counters["disk_bytes_written"] += FILE_HEADER_SIZE
            if not parts:
                # An empty blob has only its identity.
                frames.file.mark_original()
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


def read_state(files: FileSystem, state_format: StateFormat[StateT, RecordT]) -> StateT:
    """Return the saved state, in the current format, without locking or writing anything."""
    with _translate_errors(files):
        return _read_log(files, state_format).state


def read_directory(files: FileSystem, state_format: StateFormat[StateT, RecordT]) -> tuple[StateT, BlobLoader]:
    """Return the result of `read_state`, and a loader of the blobs that it names."""
    with _translate_errors(files):
        replay = _read_log(files, state_format)

    def load_blob(name: str) -> Buffer:
        with _translate_errors(files):
            encode_blob = replay.converted_blobs.get(name)
            return bytearray().join(encode_blob()) if encode_blob else _load_blob(files, name)

    return replay.state, load_blob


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
    return {name.removeprefix(BLOB_PREFIX) for name in files.list_names() if name.startswith(BLOB_PREFIX)}


def _load_blob(files: FileSystem, name: str) -> Buffer:
    with _open_first_frame(files, BLOB_PREFIX + name) as (frames, frame):
        return frames.read_range(frame.offset, frame.size)


def _open_log(files: FileSystem) -> FrameFile:
    if not _has_state(files, files.list_names()):
        raise StorageError(f"{files.location} is not a peer's data directory: it has no {STATE_NAME}")
    return _open_frames(files, STATE_NAME, "read")


def _read_log(files: FileSystem, state_format: StateFormat[StateT, RecordT]) -> _Replay[StateT]:
    log = _open_log(files)
    with contextlib.closing(log.file):
        return _replay_log(files, state_format, log)


def _replay_log(files: FileSystem, state_format: StateFormat[StateT, RecordT], log: FrameFile) -> _Replay[StateT]:
    """Replay a state file of `state_format`, or of one that it migrates, and verify the result."""
    frames = log.scan_frames()
    snapshot, batches = Payload(log, _get_first_frame(files, frames)), (Payload(log, frame) for frame in frames)
    try:
        if log.version == state_format.version:
            state, snapshot_bytes = snapshot.decode(state_format.snapshot_serializer), log.size
            replay = _Replay(state, snapshot_bytes, sum(_replay_batch(state_format, state, each) for each in batches))
        else:
            state, blobs = _migrate_log(state_format.migrations[log.version], files, snapshot, batches)
            replay = _Replay(state, converted_blobs=blobs)
    except DecodeError as error:
        raise CorruptDataError(f"{files.location}/{STATE_NAME} is corrupt before offset {log.size}: {error}") from error
    state_format.verify_state(replay.state)
    return replay


def _migrate_log(
    migrate: Migration[StateT], files: FileSystem, snapshot: Payload, batches: Iterator[Payload]
) -> tuple[StateT, BlobEncoders]:
    def convert_blob(name: str, encode_blob: Callable[[], list[Buffer]]) -> list[Buffer]:
        try:
            return encode_blob()
        except _REPLAY_ERRORS as error:
            raise CorruptDataError(
                f"{files.location}/{STATE_NAME} cannot be migrated to the blob {name}: {error!r:.200}"
            ) from error

    try:
        state, blobs = migrate(snapshot, batches, partial(_load_blob, files))
        return state, {name: partial(convert_blob, name, each) for name, each in blobs.items()}
    except _REPLAY_ERRORS as error:
        raise DecodeError(f"it cannot be migrated: {error!r:.200}") from error


def _replay_batch(state_format: StateFormat[StateT, RecordT], state: StateT, batch: Payload) -> float:
    records = batch.decode(state_format.batch_serializer)
    for record in records:
        try:
            state_format.apply_record(state, record)
        except _REPLAY_ERRORS as error:
            raise DecodeError(f"a record does not apply to the state: {error!r:.200}") from error
    return sum(state_format.estimate_replay_cost(state, record) for record in records)
