"""Owner-only files and directories, such as keys and exported models, and the syncs that make them durable.

Nothing here needs hard links, chmod or a system temporary directory, which phones may lack.
"""

import contextlib
import errno
import fcntl
import os
import threading
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

from pushsum.base.arrays import Buffer
from pushsum.errors import InvalidInputError

_UNSUPPORTED_ERRNOS = (errno.ENOTSUP, errno.EOPNOTSUPP, errno.ENOTTY, errno.EINVAL)


def write_private_file(path: Path, buffers: Iterable[Buffer], *, overwrite: bool = False) -> None:
    """Write `path` with mode 0600. After a crash it has all of the new content, or else its old content, if any."""
    try:
        _write_atomically(path, buffers, 0o600, overwrite=overwrite)
    except OSError as error:
        raise InvalidInputError(f"cannot write {path}: {error.strerror}") from error


def write_public_file(path: Path, data: bytes) -> None:
    """Do what `path.write_bytes(data)` does, but leave a regular file as it was if that raises OSError."""
    if path.exists() and not path.is_file():
        path.write_bytes(data)
        return
    path = Path(os.path.realpath(path))
    remove_abandoned_writes(path)
    _write_atomically(path, [data], path.stat().st_mode & 0o777 if path.exists() else 0o666, overwrite=True)


def remove_abandoned_writes(path: Path) -> None:
    """Delete the temporary files that killed calls of `write_private_file(path)` have left."""
    for temporary_path in path.parent.glob(f"{_get_temporary_prefix(path)}{'[0-9a-f]' * 16}.tmp"):
        with contextlib.suppress(OSError), open(temporary_path, "r+b") as file:
            # A running writer locks its file before the first byte.
            if file.read(1):
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                temporary_path.unlink()


def read_small_file(path: str | os.PathLike[str], max_size_bytes: int) -> bytes:
    """Return the content of `path`. A file above `max_size_bytes` is refused without being read to its end."""
    try:
        with open(os.fspath(path), "rb") as file:
            data = file.read(max_size_bytes + 1)
    except OSError as error:
        raise InvalidInputError(f"cannot read {path}: {error.strerror}") from error
    if len(data) > max_size_bytes:
        raise InvalidInputError(f"{path} exceeds the limit of {max_size_bytes} bytes")
    return data


@contextlib.contextmanager
def create_temporary_copy(data: bytes, directory: Path) -> Iterator[Path]:
    """Yield the path of a file in `directory` that holds `data`, for a library that reads only from a path."""
    with _open_temporary_file(directory) as file:
        file.write(data)
        file.flush()
        yield Path(file.name)


@contextlib.contextmanager
def create_piped_copy(data: bytes) -> Iterator[Path]:
    """Yield a path from which `data` can be read once, in order. Unlike a temporary file, it needs no disk space."""

    def write_data() -> None:
        with contextlib.suppress(BrokenPipeError), open(write_descriptor, "wb") as pipe:
            pipe.write(data)

    read_descriptor, write_descriptor = os.pipe()
    # `data` may exceed the pipe's buffer.
    (writer := threading.Thread(target=write_data, daemon=True)).start()
    try:
        yield Path(f"/dev/fd/{read_descriptor}")
    finally:
        os.close(read_descriptor)
        writer.join()


def create_private_directory(path: Path) -> None:
    """Create `path` durably with mode 0700, unless it exists."""
    missing_paths = [ancestor for ancestor in (path, *path.parents) if not ancestor.exists()]
    path.mkdir(mode=0o700, parents=True, exist_ok=True)
    for missing_path in missing_paths:
        sync_path(missing_path.parent)


def sync_path(path: Path) -> None:
    """Make the file at `path`, or the entries of the directory at `path`, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        sync_descriptor(descriptor)
    finally:
        os.close(descriptor)


def sync_descriptor(descriptor: int, *, is_data_only: bool = False) -> None:
    """Make an open file or directory durable. `is_data_only` may skip metadata other than the size."""
    if hasattr(fcntl, "F_FULLFSYNC"):
        # On Apple systems fsync does not flush the drive's write cache.
        try:
            fcntl.fcntl(descriptor, fcntl.F_FULLFSYNC)
        except OSError as error:
            # Some file systems lack it. After any other error, a successful fsync would hide lost data.
            if error.errno not in _UNSUPPORTED_ERRNOS:
                raise
            os.fsync(descriptor)
    elif is_data_only:
        os.fdatasync(descriptor)
    else:
        os.fsync(descriptor)


def _write_atomically(path: Path, buffers: Iterable[Buffer], mode: int, *, overwrite: bool) -> None:
    with _open_temporary_file(path.parent, _get_temporary_prefix(path), mode) as file:
        file.writelines(buffers)
        file.flush()
        sync_descriptor(file.fileno())
        if not overwrite:
            # Of several concurrent writers, only one can create the name.
            path.touch(mode=mode, exist_ok=False)
        os.replace(file.name, path)
    sync_path(path.parent)


def _get_temporary_prefix(path: Path) -> str:
    return f".{zlib.crc32(os.fsencode(path.name)):08x}-"


@contextlib.contextmanager
def _open_temporary_file(directory: Path, prefix: str = ".", mode: int = 0o600) -> Iterator[BinaryIO]:
    path = directory / f"{prefix}{os.urandom(8).hex()}.tmp"
    with open(path, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
        try:
            # On a file system without locks, `remove_abandoned_writes` deletes nothing.
            with contextlib.suppress(OSError):
                fcntl.flock(file, fcntl.LOCK_EX)
            yield file
        finally:
            path.unlink(missing_ok=True)
