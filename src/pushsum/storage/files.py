"""The file operations that the store needs, and their implementation on a POSIX directory.

Every operation reports failure as `OSError`. The simulator supplies another implementation.
"""

import contextlib
import fcntl
import os
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Literal, Protocol

from pushsum.base.arrays import Buffer
from pushsum.base.descriptors import SpareDescriptors
from pushsum.base.forking import release_on_fork
from pushsum.base.private_files import create_private_directory, sync_descriptor, sync_path
from pushsum.errors import DirectoryInUseError
from pushsum.storage import file_identity

# "create" makes an empty file, replacing any file of that name.
OpenMode = Literal["read", "write", "create"]
_OPEN_FLAGS = {"read": os.O_RDONLY, "write": os.O_RDWR, "create": os.O_RDWR | os.O_CREAT | os.O_TRUNC}
_MAX_WRITE_PART_COUNT = os.sysconf("SC_IOV_MAX")


class File(Protocol):
    """An open file. Its content and size are durable only after `sync`."""

    def get_size(self) -> int: ...

    def read(self, offset: int, size: int) -> bytearray:
        """Return `size` bytes at `offset`, or fewer at the end of the file."""

    def write(self, offset: int, parts: Sequence[Buffer]) -> None:
        """Write the concatenation of `parts` at `offset`."""

    def truncate(self, size: int) -> None: ...

    def mark_original(self) -> None:
        """Prepare this small file for `FileSystem.get_file_identity`."""

    def sync(self) -> None: ...

    def close(self) -> None: ...


class FileSystem(Protocol):
    """One flat directory. Creations, renames and deletions are durable only after `sync_directory`."""

    @property
    def location(self) -> str:
        """The directory's name in error messages."""

    def lock(self) -> None:
        """Create the directory if it is missing and lock it, or raise `DirectoryInUseError`."""

    def unlock(self) -> None: ...

    def list_names(self) -> list[str]: ...

    def open_file(self, name: str, mode: OpenMode) -> File: ...

    def rename_file(self, source_name: str, destination_name: str) -> None:
        """Rename atomically, replacing `destination_name`."""

    def get_file_identity(self, name: str) -> str:
        """Return words, separated by spaces, that all differ for any copy of the file, also one that overwrites it.

        For a synced file that is never changed, they survive a restart, power loss and a rename of the directory. After
        `File.mark_original`, one of them also survives a change of the file's metadata.
        """

    def delete_file(self, name: str) -> None: ...

    def sync_directory(self) -> None: ...


class LocalFile:
    """A `File` on a file descriptor. It seeks, because Android before API 24 has no preadv or pwritev."""

    def __init__(self, descriptor: int, close_descriptor: Callable[[int], None]) -> None:
        self._descriptor = descriptor
        self._close_descriptor = close_descriptor

    def get_size(self) -> int:
        return os.fstat(self._descriptor).st_size

    def read(self, offset: int, size: int) -> bytearray:
        data = bytearray(size)
        filled = 0
        os.lseek(self._descriptor, offset, os.SEEK_SET)
        while filled < size and (count := os.readv(self._descriptor, [memoryview(data)[filled:]])):
            filled += count
        del data[filled:]
        return data

    def write(self, offset: int, parts: Sequence[Buffer]) -> None:
        remaining = list(parts)
        os.lseek(self._descriptor, offset, os.SEEK_SET)
        while remaining:
            count = os.writev(self._descriptor, remaining[:_MAX_WRITE_PART_COUNT])
            while remaining and count >= len(remaining[0]):
                count -= len(remaining.pop(0))
            if count:
                remaining[0] = memoryview(remaining[0])[count:]

    def truncate(self, size: int) -> None:
        os.ftruncate(self._descriptor, size)

    def mark_original(self) -> None:
        file_identity.mark_original(self._descriptor)

    def sync(self) -> None:
        sync_descriptor(self._descriptor, is_data_only=True)

    def close(self) -> None:
        self._close_descriptor(self._descriptor)


class LocalDirectory:
    """A `FileSystem` on a local directory that only its owner can access."""

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self._path = Path(path).absolute()
        self._lock_descriptor: int | None = None
        self._spares = SpareDescriptors()
        self._cleanup = contextlib.ExitStack()

    @property
    def location(self) -> str:
        return str(self._path)

    def fileno(self) -> int:
        """Return the descriptor that holds the lock, or -1."""
        return -1 if self._lock_descriptor is None else self._lock_descriptor

    def lock(self) -> None:
        create_private_directory(self._path)
        with contextlib.ExitStack() as cleanup:
            # The lock is on the directory itself, so there is no lock file to delete or to restore from a backup.
            descriptor = self._open_directory(cleanup)
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise DirectoryInUseError(f"data directory {self._path} is in use by another peer") from None
            # Closing alone would keep the lock while a child that native code forked has a copy of the descriptor.
            cleanup.callback(fcntl.flock, descriptor, fcntl.LOCK_UN)
            cleanup.callback(self._spares.release)
            # Duplicates of `descriptor` would hold the lock in a forked child.
            self._spares.reserve(self._open_directory(cleanup))
            self._lock_descriptor, self._cleanup = descriptor, cleanup.pop_all()
        release_on_fork(self)
        # For a directory that the application created. Some file systems refuse; each file is owner-only regardless.
        with contextlib.suppress(OSError):
            os.fchmod(descriptor, 0o700)

    def unlock(self) -> None:
        self._lock_descriptor = None
        self._cleanup.close()

    def list_names(self) -> list[str]:
        return os.listdir(self._path)

    def open_file(self, name: str, mode: OpenMode) -> File:
        return LocalFile(self._spares.open_file(self._path / name, _OPEN_FLAGS[mode], 0o600), self._spares.close_file)

    def rename_file(self, source_name: str, destination_name: str) -> None:
        os.replace(self._path / source_name, self._path / destination_name)

    def get_file_identity(self, name: str) -> str:
        return file_identity.get_file_identity(self._path / name)

    def delete_file(self, name: str) -> None:
        os.unlink(self._path / name)

    def sync_directory(self) -> None:
        if self._lock_descriptor is None:
            sync_path(self._path)
        else:
            sync_descriptor(self._lock_descriptor)

    def _open_directory(self, cleanup: contextlib.ExitStack) -> int:
        descriptor = os.open(self._path, os.O_RDONLY | os.O_DIRECTORY)
        cleanup.callback(os.close, descriptor)
        return descriptor
