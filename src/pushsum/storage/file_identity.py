"""Tells a small file that is never changed from any copy of it, even one that has overwritten it.

A copy can have the same inode number, content and modification time. It cannot set the change time, but `chown`,
`chmod` and extended attributes change that too. So the original gets blocks beyond its end, which no copy has and no
change of metadata frees. The change time serves only on systems that cannot allocate such blocks.
"""

import contextlib
import ctypes
import os
from pathlib import Path

from pushsum.base.arrays import load_libc

_FALLOC_FL_KEEP_SIZE = 1
# The range has no power of two, which could be the smallest allocation of a file system, and has room for attributes.
_MARK_SIZE_BYTES, _MAX_MARKED_SIZE_BYTES = 40 * 2**10, 60 * 2**10
_STAT_BLOCK_SIZE_BYTES = 512


def mark_original(descriptor: int) -> None:
    """Allocate the blocks on Linux and Android. `get_file_identity` notices if that has failed."""
    with contextlib.suppress(AttributeError, OSError):
        load_libc().fallocate64(descriptor, _FALLOC_FL_KEEP_SIZE, ctypes.c_int64(0), ctypes.c_int64(_MARK_SIZE_BYTES))


def get_file_identity(path: Path) -> str:
    # The device number is omitted, because a reboot can change it.
    status = os.stat(path)
    if _MARK_SIZE_BYTES <= status.st_blocks * _STAT_BLOCK_SIZE_BYTES <= _MAX_MARKED_SIZE_BYTES:
        return f"{status.st_ino:x}-original"
    return f"{status.st_ino:x}-{status.st_ctime_ns:x}"
