"""An in-memory `FileSystem` with a page cache, power loss and injected failures.

It implements the fault model of `pushsum.storage.frames`. In addition, any subset of the unsynced directory changes
may survive power loss, and a failed sync leaves its sectors readable but never writes them, as on Linux.
"""

import errno
import itertools
import os
import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from pushsum.base.arrays import Buffer
from pushsum.errors import DirectoryInUseError
from pushsum.storage.files import File, OpenMode

SECTOR_SIZE = 512
# Shared by all disks, so that no copy of a file has the number of its original.
_inode_numbers = itertools.count()


@dataclass(slots=True)
class _Inode:
    cached: bytearray = field(default_factory=bytearray)
    durable: bytearray = field(default_factory=bytearray)
    dirty_sectors: set[int] = field(default_factory=set)
    number: int = field(default_factory=lambda: next(_inode_numbers))

    def write(self, offset: int, data: Buffer) -> None:
        _resize(self.cached, max(len(self.cached), offset))
        self.cached[offset : offset + len(data)] = data
        self.dirty_sectors.update(range(offset // SECTOR_SIZE, -(-(offset + len(data)) // SECTOR_SIZE)))

    def write_back(self, size: int, sectors: Sequence[int]) -> None:
        _resize(self.durable, size)
        for sector in sectors:
            start, end = sector * SECTOR_SIZE, min((sector + 1) * SECTOR_SIZE, size, len(self.cached))
            self.durable[start:end] = self.cached[start:end]
        self.dirty_sectors.clear()


class SimulatedDisk:
    """One data directory. `before_operation(name)` runs before each change, and may raise to crash or fail it."""

    def __init__(self, rng: random.Random, location: str = "disk", contents: dict[str, bytes] | None = None) -> None:
        self.location = location
        self.before_operation: Callable[[str], None] = lambda operation: None
        self._rng = rng
        self._inodes = {name: _Inode(bytearray(data), bytearray(data)) for name, data in (contents or {}).items()}
        self._durable_inodes = dict(self._inodes)
        # Each entry is one atomic change: names mapped to their new inode, or to None if removed.
        self._directory_changes: list[dict[str, _Inode | None]] = []
        self._is_locked = False

    def get_contents(self) -> dict[str, bytes]:
        """Return what a backup would copy now."""
        return {name: bytes(inode.cached) for name, inode in self._inodes.items()}

    def get_inode_numbers(self) -> dict[str, int]:
        return {name: inode.number for name, inode in self._inodes.items()}

    def set_inode_numbers(self, numbers: dict[str, int]) -> None:
        """Give files the identities that they had on another disk, as a snapshot of a whole file system does."""
        for name, number in numbers.items():
            self._inodes[name].number = number

    def lose_power(self) -> None:
        """Keep a random part of the unsynced changes, and release the lock."""
        survival_probability = self._rng.choice((0.0, 0.5, 0.9, 1.0))
        for change in self._directory_changes:
            if self._rng.random() < survival_probability:
                _apply_change(self._durable_inodes, change)
        self._directory_changes.clear()
        for inode in self._durable_inodes.values():
            sizes = sorted((len(inode.durable), len(inode.cached)))
            size = self._rng.choice((*sizes, len(inode.cached), self._rng.randint(*sizes)))
            inode.write_back(
                size, [s for s in sorted(inode.dirty_sectors) if self._rng.random() < survival_probability]
            )
            inode.cached = bytearray(inode.durable)
        self._inodes = dict(self._durable_inodes)
        self.unlock()

    def lock(self) -> None:
        if self._is_locked:
            raise DirectoryInUseError(f"{self.location} is locked")
        self._is_locked = True

    def unlock(self) -> None:
        self._is_locked = False

    def list_names(self) -> list[str]:
        return list(self._inodes)

    def open_file(self, name: str, mode: OpenMode) -> File:
        if mode == "create":
            self._change_directory("create", {name: _Inode()})
        if name not in self._inodes:
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), name)
        return _SimulatedFile(self, self._inodes[name], self._rng)

    def rename_file(self, source_name: str, destination_name: str) -> None:
        self._change_directory("rename", {destination_name: self._inodes[source_name], source_name: None})

    def get_file_identity(self, name: str) -> str:
        # The fixed width keeps file sizes, and so a seed's faults, independent of earlier simulations.
        return f"{self._inodes[name].number:016x}"

    def delete_file(self, name: str) -> None:
        self._change_directory("delete", {name: None})

    def sync_directory(self) -> None:
        self.before_operation("sync_directory")
        self._durable_inodes = dict(self._inodes)
        self._directory_changes.clear()

    def _change_directory(self, operation: str, change: dict[str, _Inode | None]) -> None:
        self.before_operation(operation)
        _apply_change(self._inodes, change)
        self._directory_changes.append(change)


class MemoryArchive(dict[str, Buffer]):
    """The blobs of a device without a disk."""

    def save_blob(self, name: str, parts: list[Buffer]) -> None:
        self[name] = bytearray().join(parts)

    def load_blob(self, name: str) -> Buffer:
        return self[name]

    def can_save_blob(self, size_bytes: int) -> bool:
        return True

    def get_blob_identity(self, name: str) -> str | None:
        """These blobs are no files, and so have no identity."""
        return None

    def retain_blobs(self, names: set[str]) -> None:
        for name in self.keys() - names:
            del self[name]


class _SimulatedFile:
    def __init__(self, disk: SimulatedDisk, inode: _Inode, rng: random.Random) -> None:
        self._disk = disk
        self._inode = inode
        self._rng = rng

    def get_size(self) -> int:
        return len(self._inode.cached)

    def read(self, offset: int, size: int) -> bytearray:
        return self._inode.cached[offset : offset + size]

    def write(self, offset: int, parts: Sequence[Buffer]) -> None:
        data = b"".join(parts)
        try:
            self._disk.before_operation("write")
        except BaseException:
            # An interrupted write stops at a sector boundary.
            end = self._rng.randint(offset, offset + len(data)) // SECTOR_SIZE * SECTOR_SIZE
            if end > offset:
                self._inode.write(offset, data[: end - offset])
            raise
        self._inode.write(offset, data)

    def truncate(self, size: int) -> None:
        self._disk.before_operation("truncate")
        _resize(self._inode.cached, size)
        self._inode.dirty_sectors.add(size // SECTOR_SIZE)

    def mark_original(self) -> None:
        """The inode number suffices, since none is used twice."""

    def sync(self) -> None:
        inode = self._inode
        try:
            self._disk.before_operation("sync")
        except OSError:
            inode.write_back(len(inode.cached), [s for s in sorted(inode.dirty_sectors) if self._rng.random() < 0.5])
            raise
        inode.write_back(len(inode.cached), list(inode.dirty_sectors))

    def close(self) -> None:
        """Closing does not make anything durable."""


def _resize(data: bytearray, size: int) -> None:
    data[size:] = bytes(max(0, size - len(data)))


def _apply_change(inodes: dict[str, _Inode], change: dict[str, _Inode | None]) -> None:
    for name, inode in change.items():
        if inode is None:
            inodes.pop(name, None)
        else:
            inodes[name] = inode
