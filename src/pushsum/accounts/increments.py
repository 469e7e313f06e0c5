"""The manifest of a block, relative to that of its parent.

Nearly every range in a block continues one of the parent's. It then needs only one bit, and its length, which for a
training step is normally 1. The encoding is one zlib stream: a bitmap of the parent's rows that are continued, and
their u64 lengths, with the first byte of each before all second bytes, and so on.
"""

import zlib

import numpy as np

from pushsum.accounts.manifest import Manifest, view_rows
from pushsum.accounts.parts import LABEL_LIMIT
from pushsum.errors import ProtocolError

_LENGTH_SIZE_BYTES = 8


def encode_increments(manifest: Manifest, parent: Manifest) -> tuple[Manifest, bytes]:
    """Return the rest of `manifest`, and the encoding of its rows that continue an author's last in `parent`."""
    rows, parent_rows = view_rows(manifest.data), view_rows(parent.data)
    if not len(rows) or not len(parent_rows):
        return manifest, b""
    indexes = parent_rows[:, 0].searchsorted(rows[:, 0], "right") - 1
    is_continuation = (parent_rows[indexes, ::2] == rows[:, :2]).all(axis=1)
    is_continued = np.zeros(len(parent_rows), np.bool_)
    is_continued[indexes[is_continuation]] = True
    lengths = (rows[is_continuation, 2] - rows[is_continuation, 1]).astype("<u8")
    planes = lengths.view(np.uint8).reshape(-1, _LENGTH_SIZE_BYTES).T
    data = zlib.compress(np.packbits(is_continued).tobytes() + planes.tobytes())
    rest = rows[~is_continuation].tobytes()
    return (Manifest(rest, manifest.parts), data) if len(rest) + len(data) < len(manifest.data) else (manifest, b"")


def decode_increments(rest: Manifest, data: bytes, parent: Manifest) -> Manifest:
    """Invert `encode_increments`. Raise ProtocolError if `data` is malformed or does not fit `parent`."""
    if not data:
        return rest
    parent_rows, decompressor = view_rows(parent.data), zlib.decompressobj()
    bitmap_size = -(-len(parent_rows) // 8)
    try:
        content = np.frombuffer(decompressor.decompress(data, 1 + bitmap_size + len(parent.data)), np.uint8)
    except zlib.error as error:
        raise ProtocolError(f"the increments of a manifest are no zlib stream: {error}") from error
    rows = parent_rows[np.flatnonzero(np.unpackbits(content[:bitmap_size])[: len(parent_rows)])]
    if not decompressor.eof or len(content) != bitmap_size + _LENGTH_SIZE_BYTES * len(rows):
        raise ProtocolError(f"increments of {len(content)} bytes do not fit a manifest of {len(parent_rows)} rows")
    lengths = content[bitmap_size:].reshape(_LENGTH_SIZE_BYTES, -1).T.copy().view("<u8").ravel()
    if ((lengths == 0) | (lengths > LABEL_LIMIT - rows[:, 2])).any():
        raise ProtocolError("an increment must be positive, and end at a label of at most 2**62")
    rows[:, 1] = rows[:, 2]
    rows[:, 2] += lengths
    # The union is canonical even if an increment reaches another.
    return Manifest.from_parts((), rows.tobytes()) | rest
