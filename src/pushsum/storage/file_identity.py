"""Tells a small file that is never changed from any copy of it, even one that has overwritten it.

A copy can have the same inode number, content and modification time. It cannot set the change time, but `chown`,
`chmod` and extended attributes change that too. So the original gets blocks beyond its end, which no copy has and no
change of metadata frees. Apple's systems instead count the changes of a file's data. The change time serves only on
systems that allocate no such blocks.
"""

import contextlib
import ctypes
import os
import struct
from pathlib import Path

from pushsum.base.arrays import load_libc

_FALLOC_FL_KEEP_SIZE = 1
# The range has no power of two, which could be the smallest allocation of a file system, and has room for attributes.
_MARK_SIZE_BYTES, _MAX_MARKED_SIZE_BYTES = 40 * 2**10, 60 * 2**10
_STAT_BLOCK_SIZE_BYTES = 512
# From Apple's <sys/attr.h>. The request is a `struct attrlist`, and the reply is its own size and the attribute.
_ATTR_BIT_MAP_COUNT, _ATTR_CMN_GEN_COUNT, _FSOPT_ATTR_CMN_EXTENDED = 5, 0x80000, 0x20
_WRITE_COUNT_REQUEST = struct.pack("=HH5I", _ATTR_BIT_MAP_COUNT, 0, _ATTR_CMN_GEN_COUNT, 0, 0, 0, 0)
_WRITE_COUNT_REPLY = struct.Struct("=II")


def mark_original(descriptor: int) -> None:
    """Allocate the blocks on Linux and Android. `get_file_identity` notices if that has failed."""
    with contextlib.suppress(AttributeError, OSError):
        load_libc().fallocate64(descriptor, _FALLOC_FL_KEEP_SIZE, ctypes.c_int64(0), ctypes.c_int64(_MARK_SIZE_BYTES))


def get_file_identity(path: Path) -> str:
    # The device number is omitted, because a reboot can change it.
    status = os.stat(path)
    if _MARK_SIZE_BYTES <= status.st_blocks * _STAT_BLOCK_SIZE_BYTES <= _MAX_MARKED_SIZE_BYTES:
        return f"{status.st_ino:x}-original"
    # With both, a file system whose count also changes for another reason is no worse than one without it.
    identity, write_count = f"{status.st_ino:x}-{status.st_ctime_ns:x}", _read_write_count(path)
    return f"{identity} {status.st_ino:x}-writes-{write_count:x}" if write_count else identity


def _read_write_count(path: Path) -> int:
    """Return the generation count of the data of `path` on Apple's systems, or 0 if there is none."""
    if (get_attributes := getattr(load_libc(), "getattrlist", None)) is None:
        return 0
    reply = ctypes.create_string_buffer(_WRITE_COUNT_REPLY.size)
    size, options = ctypes.c_size_t(len(reply)), ctypes.c_ulong(_FSOPT_ATTR_CMN_EXTENDED)
    if get_attributes(os.fsencode(path), _WRITE_COUNT_REQUEST, reply, size, options) != 0:
        return 0
    reply_size, write_count = _WRITE_COUNT_REPLY.unpack(reply.raw)
    return int(write_count) if reply_size == len(reply) else 0
