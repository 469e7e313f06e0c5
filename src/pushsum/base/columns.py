"""Shortens a table of fixed-size rows for the wire, by sending each byte that is equal in all rows only once.

The encoding is a bitmap of the byte columns that vary, the first row, and then the varying bytes of every row. A row
starts with a random id of 8 bytes, which always counts as varying, so decoding expands data by a bounded factor.
"""

import numpy as np

from pushsum.base.arrays import Buffer

# Fewer rows would save too few bytes for the time.
MIN_PACKED_ROW_COUNT = 8
_WORD_SIZE_BYTES = 8


def pack_columns(data: bytes, row_size_bytes: int) -> bytes:
    """Return the encoding of the rows in `data`, of which there must be at least one, of whole u64 words."""
    words = np.frombuffer(data, "<u8").reshape(-1, row_size_bytes // _WORD_SIZE_BYTES)
    differences = np.array([np.bitwise_or.reduce(column ^ column[0]) for column in words.T], "<u8")
    is_varying = differences.view(np.uint8) > 0
    is_varying[:_WORD_SIZE_BYTES] = True
    columns = words.view(np.uint8).take(np.flatnonzero(is_varying), axis=1)
    return np.packbits(is_varying).tobytes() + data[:row_size_bytes] + columns.tobytes()


def unpack_columns(data: Buffer, row_size_bytes: int) -> bytes:
    """Invert `pack_columns`, or raise ValueError."""
    content, bitmap_size = np.frombuffer(data, np.uint8), row_size_bytes // _WORD_SIZE_BYTES
    bitmap, first_row, columns = np.split(content, [bitmap_size, bitmap_size + row_size_bytes])
    indexes = np.flatnonzero(np.unpackbits(bitmap))
    if not len(columns) or bitmap[:1].tolist() != [0xFF] or len(columns) % len(indexes):
        raise ValueError(f"{len(content)} bytes are no packed table with rows of {row_size_bytes} bytes")
    rows = np.tile(first_row, (len(columns) // len(indexes), 1))
    rows[:, indexes] = columns.reshape(-1, len(indexes))
    return rows.tobytes()
