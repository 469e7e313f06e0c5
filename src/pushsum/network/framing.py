"""The plaintext stream inside TLS: a preamble that names the protocol version, then length-prefixed frames.

Nothing here does I/O. A declared length is checked before any memory is allocated for it.
"""

import struct
from collections import deque

import numpy as np

from pushsum.base.arrays import Buffer
from pushsum.errors import ProtocolError
from pushsum.wire.versions import PROTOCOL_VERSION, check_version

MAGIC = b"pushsum"
PREAMBLE = MAGIC + bytes([PROTOCOL_VERSION])
FRAME_HEADER = struct.Struct("<Q")


class FrameReader:
    """Parses one inbound stream. The caller writes into `get_buffer()` and then calls `advance`.

    After a frame header, `pending_size_bytes` is set and reading continues only once `allocate_frame` is called.
    """

    __slots__ = (
        "_buffer",
        "_filled_bytes",
        "_header",
        "_version",
        "has_preamble",
        "max_frame_size_bytes",
        "pending_size_bytes",
    )

    def __init__(self, max_frame_size_bytes: int, version: int | None = None) -> None:
        self._version = version or PROTOCOL_VERSION
        self.max_frame_size_bytes = max_frame_size_bytes
        # The preamble has the size of a frame header.
        self._header = self._buffer = memoryview(bytearray(FRAME_HEADER.size))
        self._filled_bytes = 0
        self.has_preamble = False
        self.pending_size_bytes = 0

    @property
    def is_mid_frame(self) -> bool:
        return self._buffer is not self._header

    def allocate_frame(self) -> None:
        # Unlike bytearray, np.empty does not touch its pages, so a stalled frame costs only what has arrived.
        self._buffer = np.empty(self.pending_size_bytes, np.uint8).data
        self.pending_size_bytes = 0

    def get_buffer(self) -> memoryview:
        return self._buffer[self._filled_bytes :]

    def advance(self, byte_count: int) -> memoryview | None:
        """Record that `byte_count` bytes were written, and return the frame if they completed one."""
        self._filled_bytes += byte_count
        if self._filled_bytes < len(self._buffer):
            return None
        self._filled_bytes = 0
        if self.is_mid_frame:
            frame, self._buffer = self._buffer, self._header
            return frame
        if self.has_preamble:
            self._parse_header()
        else:
            self._check_preamble()
        return None

    def _check_preamble(self) -> None:
        if self._header[: len(MAGIC)] != MAGIC:
            raise ProtocolError(f"expected the pushsum preamble, got {bytes(self._header)!r}")
        check_version(self._header[-1], self._version)
        self.has_preamble = True

    def _parse_header(self) -> None:
        (size_bytes,) = FRAME_HEADER.unpack(self._header)
        if not 0 < size_bytes <= self.max_frame_size_bytes:
            raise ProtocolError(f"frame length must be from 1 to {self.max_frame_size_bytes} bytes, got {size_bytes}")
        self.pending_size_bytes = size_bytes


class FrameWriter:
    """Queues one outbound stream by reference, and hands it out in pieces."""

    __slots__ = ("_frame_sizes", "_parts", "is_mid_frame", "queued_bytes")

    def __init__(self, version: int | None = None) -> None:
        self._parts: deque[Buffer] = deque([MAGIC + bytes([version]) if version else PREAMBLE])
        self.queued_bytes = len(PREAMBLE)
        # The unsent bytes of each frame. The preamble counts as a started frame, so that nothing precedes it.
        self._frame_sizes = deque([len(PREAMBLE)])
        self.is_mid_frame = True

    def get_boundary_offset(self) -> int:
        """Return the number of bytes up to the end of the first queued frame."""
        return self._frame_sizes[0]

    def add_frame(self, parts: list[Buffer]) -> None:
        """Queue the concatenation of `parts`, which must not change until they are sent."""
        size_bytes = sum(map(len, parts))
        self._parts.append(FRAME_HEADER.pack(size_bytes))
        self._parts.extend(parts)
        self._frame_sizes.append(FRAME_HEADER.size + size_bytes)
        self.queued_bytes += FRAME_HEADER.size + size_bytes

    def take_piece(self, max_size_bytes: int) -> Buffer:
        """Remove and return up to `max_size_bytes`. Only a piece that spans several parts is a copy."""
        remaining_bytes = min(max_size_bytes, self.queued_bytes)
        self.queued_bytes -= remaining_bytes
        self._advance_frames(remaining_bytes)
        taken = []
        while remaining_bytes:
            part = self._parts.popleft()
            if len(part) > remaining_bytes:
                view = memoryview(part)
                self._parts.appendleft(view[remaining_bytes:])
                part = view[:remaining_bytes]
            taken.append(part)
            remaining_bytes -= len(part)
        return taken[0] if len(taken) == 1 else b"".join(taken)

    def clear(self) -> None:
        self._parts.clear()
        self._frame_sizes.clear()
        self.queued_bytes = 0

    def _advance_frames(self, byte_count: int) -> None:
        while byte_count:
            self.is_mid_frame = byte_count < self._frame_sizes[0]
            if self.is_mid_frame:
                self._frame_sizes[0] -= byte_count
                return
            byte_count -= self._frame_sizes.popleft()
