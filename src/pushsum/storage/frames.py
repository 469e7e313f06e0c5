"""An append-only file of checksummed frames that distinguishes a torn tail from corruption.

Fault model. Power loss keeps or reverts each unsynced 512-byte sector independently, and may keep any file size
since the last sync; reverted bytes past the synced size may have any content. Independently, any bit may flip.

A sync makes the frames durable, and then the file header, which holds `synced_size`. Damage below that offset is
therefore corruption, and a damaged frame above it is a torn tail on which no acknowledgment depends.

Earlier releases did not sync the header, so their last synced frames may lie above `synced_size`. In a file without
`_SYNCED_HEADER_FLAG`, a frame is torn only if one flipped bit cannot explain its damage: its header has both a wrong
magic number and a wrong checksum, the file ends inside it, or at least two of its nonzero bytes read as zero.
"""

import struct
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

import numpy as np
import xxhash

from pushsum.base.arrays import Buffer, allocate_array
from pushsum.errors import CorruptDataError, StorageError
from pushsum.storage.files import File

# The newest one.
FORMAT_VERSION = 4
_FILE_MAGIC = b"pushsum\n"
_FRAME_MAGIC = b"\xf7psf"
# Magic, format version, synced size, flags.
_FILE_FIELDS = struct.Struct("<8sQQI")
_SYNCED_HEADER_FLAG = 1
# Payload size, then the count of nonzero bytes and the XXH3-64 of the padded payload.
_FRAME_FIELDS = struct.Struct("<QQQ")
# Also the alignment of frames, so that no header spans two sectors.
_HEADER_SIZE = 32
# Padding is nonzero, so that the loss of a frame's last sector always zeroes at least two bytes.
_MIN_PADDING_SIZE = 2
_CHUNK_SIZE = 1 << 18
# Up to this size, copying a frame's parts costs less than a call for each.
_MAX_JOINED_FRAME_SIZE = 1 << 14
# Small frames overwrite zeros that were written ahead, so most syncs need no file system journal commit. That gives
# 60% more syncs a second, and writes those frames' bytes twice (journal/storage.md).
_MAX_PREALLOCATED_FRAME_SIZE = 1 << 13
_MAX_PREALLOCATION_SIZE = 1 << 16
# A reopened file first grows by this much without them, since a dormant peer writes less in a whole run.
_PREALLOCATION_DELAY_SIZE = 1 << 12
FILE_HEADER_SIZE = _HEADER_SIZE
# The most that a frame adds to its payload, with the file headers of its sync and of closing.
MAX_FRAME_OVERHEAD = _MAX_PREALLOCATION_SIZE + 6 * _HEADER_SIZE


@dataclass(frozen=True, slots=True)
class Frame:
    """The position of a verified payload in its file."""

    offset: int
    size: int


class FrameFile:
    """Reads and appends frames. On an existing file, exhaust `scan_frames` before any other call."""

    def __init__(self, file: File, path: str) -> None:
        self.file = file
        self._path = path
        # Versions differ only in their payloads. An existing file keeps its own.
        self.version = FORMAT_VERSION
        self.size = self.synced_size = _HEADER_SIZE
        self._has_synced_header = True
        self._allocated_size = 0
        self._preallocation_offset = _HEADER_SIZE

    def scan_frames(self) -> Iterator[Frame]:
        """Verify and yield each frame, up to the end of the file or a torn tail."""
        self.read_file_header()
        file_size = self.file.get_size()
        while frame := self._verify_frame(file_size):
            self.size = frame.offset + _get_padded_size(frame.size)
            yield frame
        if self.size < self.synced_size:
            raise self._create_error(f"synced data is missing or overwritten, up to offset {self.synced_size}")

    def read_range(self, offset: int, size: int) -> Buffer:
        """Return writable bytes of a verified frame, in memory that the allocator does not retain once it is freed."""
        data = allocate_array(size, np.uint8).data
        for start in range(0, size, _CHUNK_SIZE):
            target = data[start : start + _CHUNK_SIZE]
            chunk = self.file.read(offset + start, len(target))
            if len(chunk) != len(target):
                raise self._create_error(f"the file was truncated before offset {offset + size} while it was read")
            target[:] = chunk
        return data

    def repair_tail(self) -> None:
        """Drop a torn tail, and make every frame before it durable."""
        self.trim_file()
        self._preallocation_offset = self.size + _PREALLOCATION_DELAY_SIZE
        # After a failed sync Linux keeps the pages in its cache but marks them clean, so syncing is not enough.
        for offset in range(self.synced_size, self.size, _CHUNK_SIZE):
            self.file.write(offset, [self.file.read(offset, min(_CHUNK_SIZE, self.size - offset))])
        self.sync()

    def trim_file(self) -> None:
        """Drop everything after the last frame."""
        self.file.truncate(self.size)
        self._allocated_size = self.size

    def append_frame(self, parts: Sequence[Buffer]) -> int:
        """Append the concatenation of `parts` as one frame, without syncing. Return the count of bytes written."""
        size = sum(map(len, parts))
        padded_size = _get_padded_size(size)
        parts = [*parts, b"\xff" * (padded_size - size)]
        if size <= _MAX_JOINED_FRAME_SIZE:
            parts = [b"".join(parts)]
        fields = _FRAME_FIELDS.pack(size, *_summarize_parts(parts))
        header = _FRAME_MAGIC + fields + _compute_header_checksum(fields, self.size)
        parts.insert(0, header)
        end = self.size + _HEADER_SIZE + padded_size
        if (
            end > self._allocated_size
            and size <= _MAX_PREALLOCATED_FRAME_SIZE
            and self.size > self._preallocation_offset
        ):
            parts.append(bytes(min(_MAX_PREALLOCATION_SIZE, end // 2)))
            self._allocated_size = end + len(parts[-1])
        self.file.write(self.size, parts)
        self.size = end
        return sum(map(len, parts))

    def sync(self) -> None:
        """Make every frame durable, and then the header that declares it synced. That takes two syncs of the file."""
        self.file.sync()
        self.write_file_header()
        self.file.sync()

    def write_file_header(self) -> None:
        """Declare every frame synced. The header itself becomes durable with the next sync."""
        fields = _FILE_FIELDS.pack(_FILE_MAGIC, self.version, self.size, _SYNCED_HEADER_FLAG)
        self.file.write(0, [fields + _compute_header_checksum(fields, 0)])
        self.synced_size = self.size

    def read_file_header(self) -> None:
        header = self.file.read(0, _HEADER_SIZE)
        fields, checksum = header[: _FILE_FIELDS.size], header[_FILE_FIELDS.size :]
        if not header.startswith(_FILE_MAGIC):
            raise CorruptDataError(
                f"{self._path} is corrupt or not a pushsum file: it starts with {bytes(header[:8])!r}"
            )
        if checksum != _compute_header_checksum(fields, 0):
            raise self._create_error("the file header fails its checksum")
        _, self.version, self.synced_size, flags = _FILE_FIELDS.unpack(fields)
        self._has_synced_header = bool(flags & _SYNCED_HEADER_FLAG)
        if not 1 <= self.version <= FORMAT_VERSION:
            raise StorageError(
                f"{self._path} has disk format version {self.version}; this pushsum reads 1 to {FORMAT_VERSION}"
            )

    def _verify_frame(self, file_size: int) -> Frame | None:
        """Return the frame at `self.size`, or None if it is absent or torn."""
        header = self.file.read(self.size, _HEADER_SIZE)
        fields, checksum = header[len(_FRAME_MAGIC) : -4], header[-4:]
        checks = (header.startswith(_FRAME_MAGIC), checksum == _compute_header_checksum(fields, self.size))
        is_unsynced = self._has_synced_header and self.size >= self.synced_size
        if len(header) < _HEADER_SIZE or not any(checks) or (is_unsynced and not all(checks)):
            return None
        if not all(checks):
            raise self._create_error("a frame header fails its checksum")
        size, expected_nonzero_count, expected_hash = _FRAME_FIELDS.unpack(fields)
        start = self.size + _HEADER_SIZE
        end = start + _get_padded_size(size)
        if end > file_size:
            return None
        chunks = (self.file.read(offset, min(_CHUNK_SIZE, end - offset)) for offset in range(start, end, _CHUNK_SIZE))
        nonzero_count, payload_hash = _summarize_parts(chunks)
        if payload_hash == expected_hash:
            return Frame(start, size)
        if is_unsynced or nonzero_count <= expected_nonzero_count - _MIN_PADDING_SIZE:
            return None
        raise self._create_error(f"a frame of {size} bytes fails its checksum")

    def _create_error(self, reason: str) -> CorruptDataError:
        return CorruptDataError(f"{self._path} is corrupt at offset {self.size}: {reason}")


def _get_padded_size(size: int) -> int:
    return -(-(size + _MIN_PADDING_SIZE) // _HEADER_SIZE) * _HEADER_SIZE


def _compute_header_checksum(fields: Buffer, offset: int) -> bytes:
    # Seeding with the offset rejects a valid frame that was written to the wrong position.
    return xxhash.xxh32_digest(fields, seed=offset & 0xFFFFFFFF)


def _summarize_parts(parts: Iterable[Buffer]) -> tuple[int, int]:
    """Return the count of nonzero bytes and the XXH3-64 of the concatenation of `parts`."""
    nonzero_count, hasher = 0, xxhash.xxh3_64()
    for part in parts:
        hasher.update(part)
        nonzero_count += int(np.count_nonzero(np.frombuffer(part, np.uint8)))
    return nonzero_count, hasher.intdigest()
