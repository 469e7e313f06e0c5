"""Atomic writes of owner-only files, such as keys and exported models."""

import os
from collections.abc import Iterable
from pathlib import Path

from pushsum.arrays import Buffer
from pushsum.errors import InvalidInputError


def write_private_file(path: Path, buffers: Iterable[Buffer], *, overwrite: bool = False) -> None:
    """Write `path` with mode 0600. After a crash it has either its old content or all of the new."""
    temporary_path = path.parent / f".{os.urandom(8).hex()}.tmp"
    try:
        with open(temporary_path, "xb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
            try:
                file.writelines(buffers)
                file.flush()
                os.fsync(file.fileno())
                # Unlike a rename, a hard link fails if the target exists.
                (os.replace if overwrite else os.link)(temporary_path, path)
            finally:
                temporary_path.unlink(missing_ok=True)
        sync_path(path.parent)
    except OSError as error:
        raise InvalidInputError(f"cannot write {path}: {error.strerror}") from error


def sync_path(path: Path) -> None:
    """Make the file at `path`, or the entries of the directory at `path`, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
