"""Decodes shares that were modulo-coded, with the receiver's own estimate as side information.

The sender rounded the share to a lattice, and sent little more than each index modulo a small number. The receiver
picks the candidates nearest to its reference. For the frames that then fail their hash, it requested a refinement.

Replay must be bit-exact on every machine, so these functions use only integer and element-wise IEEE operations.
"""

import struct
from dataclasses import dataclass

import numpy as np
import xxhash

from pushsum.base.arrays import Array, Bounds, Buffer, Float32Array, Float64Array
from pushsum.codec.integers import count_blocks, split_frames
from pushsum.codec.packing import Reader
from pushsum.errors import ProtocolError
from pushsum.storage.migrations.lattice import grid, passes
from pushsum.storage.migrations.lattice.grid import Grid
from pushsum.storage.migrations.lattice.passes import RAW, CodedPass, Moduli

_DITHER = struct.Struct("<H")
_BYTE = struct.Struct("<B")
_DIGEST_SIZE = 16
MAX_REFINEMENT_COUNT = 4
MAX_KNOWN_MODULUS = 1 << 23
# Bytes a block of a request's sketch, which only its sender read.
_SPARSE_BUCKET_COUNT, _DENSE_BUCKET_COUNT = 1, 4


@dataclass
class Decoding:
    """The receiver's progress. `points` is always finite, and is the sender's once `request` is empty."""

    points: Float32Array
    request: bytes
    # The start of the payload: dither, steps and frame digests.
    header: bytes
    # For each requested frame, one bit a value: whether the reference is above the point.
    directions: list[bytes]


@dataclass(frozen=True)
class _Header:
    data: bytes
    offset: float
    steps: Float32Array
    digests: list[bytes]
    digest_seed: int


@dataclass(frozen=True)
class _FrameRequest:
    frame_index: int
    start: int
    end: int
    known: Moduli


def quantize(values: Array, bounds: Bounds, steps: Float64Array, seed: int) -> Float32Array:
    """Round `values` to a lattice with one step a segment, shifted by a dither that depends on `seed`.

    A step of 0 keeps the segment's float32 values. Others are raised to 2 ** -21 of its largest magnitude.
    """
    points, effective_steps = grid.cast_values(values, bounds, steps)
    for frame, frame_grid in grid.iterate_grids(bounds, effective_steps, _get_offset(_derive_dither(seed))):
        frame_grid.round_values(points[frame])
    return points


def decode_points(payload: Buffer, reference: Array, bounds: Bounds) -> Decoding:
    """Decode `payload` against `reference`, or raise ProtocolError."""
    reader = Reader(payload)
    header = _read_header(reader, bounds)
    frames = split_frames(bounds[-1])
    coded_passes = [passes.read_pass(reader, end - start) for start, end in frames]
    reader.check_exhausted()
    decoder = _Decoder(np.empty(bounds[-1], np.float32), header, 0)
    for frame_index, (frame, frame_grid) in enumerate(grid.iterate_grids(bounds, header.steps, header.offset)):
        guesses, fractions = frame_grid.locate_values(reference[frame])
        decoder.decode_frame(frame_index, frame_grid, coded_passes[frame_index], guesses, fractions, 1)
    return Decoding(decoder.points, decoder.build_request(), header.data, decoder.directions)


def apply_refinement(decoding: Decoding, refinement: Buffer, bounds: Bounds) -> None:
    """Apply the answer to `decoding.request` and set the next request, or raise ProtocolError and change nothing."""
    header = _read_header(Reader(decoding.header), bounds)
    number, frame_requests = _read_request(decoding.request, bounds)
    reader = Reader(refinement)
    if reader.read_struct(_BYTE) != (number,):
        raise ProtocolError(f"the refinement does not answer request {number}")
    coded_passes = [passes.read_pass(reader, item.end - item.start) for item in frame_requests]
    reader.check_exhausted()
    for item, coded in zip(frame_requests, coded_passes, strict=True):
        _check_refinement(header, number, item, coded)
    decoder = _Decoder(decoding.points, header, number)
    for item, coded, directions in zip(frame_requests, coded_passes, decoding.directions, strict=True):
        frame_grid = Grid(bounds, header.steps, header.offset, item.start, item.end)
        guesses = frame_grid.compute_indexes(decoding.points[item.start : item.end])
        fractions = np.unpackbits(np.frombuffer(directions, np.uint8), count=len(guesses)).astype(np.float32)
        fractions *= np.float32(0.5)
        fractions -= np.float32(0.25)
        decoder.decode_frame(item.frame_index, frame_grid, coded, guesses, fractions, item.known)
    decoding.request, decoding.directions = decoder.build_request(), decoder.directions


class _Decoder:
    """Decodes the frames of one message into `points`, and collects the request for those that fail their hash."""

    def __init__(self, points: Float32Array, header: _Header, refinement_count: int) -> None:
        self.points = points
        self.directions: list[bytes] = []
        self._header = header
        self._request_number = refinement_count + 1
        self._frame_requests = [_BYTE.pack(0)] * len(header.digests)

    def decode_frame(
        self, frame_index: int, frame_grid: Grid, coded: CodedPass, guesses: Array, fractions: Array, known: Moduli
    ) -> None:
        start, end = split_frames(len(self.points))[frame_index]
        result = passes.decode_pass(coded, guesses, fractions, known)
        frame_grid.write_points(result.indexes, self.points[start:end])
        if xxhash.xxh3_128_digest(result.indexes.data, self._header.digest_seed) == self._header.digests[frame_index]:
            return
        known = passes.combine_moduli(known, coded.plan.moduli)
        sketch = bytes(count_blocks(end - start) * _SPARSE_BUCKET_COUNT)
        self._frame_requests[frame_index] = _BYTE.pack(_SPARSE_BUCKET_COUNT) + passes.write_moduli(known) + sketch
        self.directions.append(np.packbits(result.residuals > 0).tobytes())

    def build_request(self) -> bytes:
        return b"".join([_BYTE.pack(self._request_number), *self._frame_requests]) if self.directions else b""


def _derive_dither(seed: int) -> int:
    return xxhash.xxh3_64_intdigest(b"%d" % seed) & 0xFFFF


def _get_offset(dither: int) -> float:
    return (dither + 0.5) / 65536 - 0.5


def _read_header(reader: Reader, bounds: Bounds) -> _Header:
    (dither,) = reader.read_struct(_DITHER)
    steps = grid.read_steps(reader, bounds)
    prefix = _DITHER.pack(dither) + steps.tobytes()
    digests = [bytes(reader.read_bytes(_DIGEST_SIZE)) for _ in split_frames(bounds[-1])]
    return _Header(b"".join([prefix, *digests]), _get_offset(dither), steps, digests, xxhash.xxh3_64_intdigest(prefix))


def _read_request(request: Buffer, bounds: Bounds) -> tuple[int, list[_FrameRequest]]:
    reader = Reader(request)
    (number,) = reader.read_struct(_BYTE)
    if not 1 <= number <= MAX_REFINEMENT_COUNT:
        raise ProtocolError(f"expected a request number between 1 and {MAX_REFINEMENT_COUNT}, got {number}")
    frame_requests = []
    for frame_index, (start, end) in enumerate(split_frames(bounds[-1])):
        (bucket_count,) = reader.read_struct(_BYTE)
        if bucket_count not in (0, _SPARSE_BUCKET_COUNT, _DENSE_BUCKET_COUNT):
            raise ProtocolError(f"invalid bucket count {bucket_count} in a refinement request")
        if bucket_count:
            known = passes.read_moduli(reader, end - start, 1, MAX_KNOWN_MODULUS)
            reader.read_bytes(count_blocks(end - start) * bucket_count)
            frame_requests.append(_FrameRequest(frame_index, start, end, known))
    reader.check_exhausted()
    return number, frame_requests


def _check_refinement(header: _Header, number: int, item: _FrameRequest, coded: CodedPass) -> None:
    """Raise ProtocolError unless `coded` leaves a state from which the next request, if any, is valid."""
    if np.max(np.multiply(item.known, coded.plan.moduli, dtype=np.int64)) > MAX_KNOWN_MODULUS:
        raise ProtocolError(f"the moduli of frame {item.frame_index} multiply to more than {MAX_KNOWN_MODULUS}")
    if number == MAX_REFINEMENT_COUNT and (
        np.any(coded.plan.moduli != RAW)
        or coded.parity_width
        or coded.plan.table_width
        or xxhash.xxh3_128_digest(coded.residues, header.digest_seed) != header.digests[item.frame_index]
    ):
        raise ProtocolError(f"the last refinement of frame {item.frame_index} is not raw or fails its hash")
