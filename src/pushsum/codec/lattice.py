"""Modulo coding of a share, with the receiver's own estimate as side information.

The sender rounds the share to a lattice and sends little more than each index modulo a small number. The receiver
picks the candidates nearest to its reference. Each frame must match a 128-bit hash, so a wrong guess costs a round
trip and never a wrong value. For the frames that do not, the receiver requests a refinement, and the last
refinement is raw. The formats are in docs/share-codec.md.

`quantize`, `decode_points` and `apply_refinement` are replayed from logs of disk format 1, so their points must be
bit-exact on every machine: they use only integer and element-wise IEEE operations.
"""

import math
import struct
from dataclasses import dataclass
from functools import cache

import numpy as np
import xxhash

from pushsum.base.arrays import Array, Bounds, Buffer, Float32Array, Float64Array
from pushsum.codec import grid, lattice_pass
from pushsum.codec.grid import BLOCK_SIZE, Grid
from pushsum.codec.lattice_pass import RAW, CodedPass, Moduli, PassPlan
from pushsum.codec.lattice_plan import MAX_KNOWN_MODULUS, MAX_REFINEMENT_COUNT, plan_first_pass, plan_refinement
from pushsum.codec.packing import Reader
from pushsum.codec.random_bits import generate_random_words
from pushsum.codec.sketch import count_buckets
from pushsum.errors import ProtocolError
from pushsum.tensors.stripes import clip_segments

_DITHER = struct.Struct("<H")
_BYTE = struct.Struct("<B")
_DIGEST_SIZE = 16
# Buckets a block in a request: enough to find a few errors, or to estimate the variance of many.
_SPARSE_BUCKET_COUNT, _DENSE_BUCKET_COUNT = 1, 4
# Standard errors by which the first pass assumes that a distance may be underestimated.
_DISTANCE_MARGIN = 1.0


@dataclass(frozen=True)
class Lattice:
    """A rounded share. `points` is exactly what the receiver decodes; `steps` are the effective steps."""

    points: Float32Array
    steps: Float32Array
    seed: int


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
    sketch: Array


def quantize(values: Array, bounds: Bounds, steps: Float64Array, seed: int) -> Lattice:
    """Round `values` to a lattice with one step a segment, shifted by a dither that depends on `seed`.

    A step of 0 keeps the segment's float32 values. Others are raised to 2 ** -21 of its largest magnitude.
    """
    points, effective_steps = grid.cast_values(values, bounds, steps)
    for frame, frame_grid in grid.iterate_grids(bounds, effective_steps, _get_offset(_derive_dither(seed))):
        frame_grid.round_values(points[frame])
    return Lattice(points, effective_steps, seed)


def encode_points(lattice: Lattice, bounds: Bounds, distances: Float64Array) -> bytes:
    """Return the payload for a receiver whose reference differs from each segment by about `distances` RMS."""
    spreads = [
        _compute_spread(distance, step, bucket_count)
        for distance, step, bucket_count in zip(
            distances.tolist(), lattice.steps.tolist(), count_buckets(bounds), strict=True
        )
    ]
    dither = _derive_dither(lattice.seed)
    prefix = _DITHER.pack(dither) + lattice.steps.tobytes()
    digest_seed, digests, passes = xxhash.xxh3_64_intdigest(prefix), [], []
    for frame, frame_grid in grid.iterate_grids(bounds, lattice.steps, _get_offset(dither)):
        indexes = frame_grid.compute_indexes(lattice.points[frame])
        digests.append(xxhash.xxh3_128_digest(indexes.data, digest_seed))
        segments, frame_bounds = clip_segments(bounds, frame.start, frame.stop)
        passes += lattice_pass.encode_pass(indexes, 1, plan_first_pass(frame_bounds, spreads[segments]))
    return b"".join([prefix, *digests, *passes])


def decode_points(payload: Buffer, reference: Array, bounds: Bounds) -> Decoding:
    """Decode `payload` against `reference`, or raise ProtocolError. Send the result's `request` unless it is empty."""
    reader = Reader(payload)
    header = _read_header(reader, bounds)
    frames = grid.split_frames(bounds[-1])
    passes = [lattice_pass.read_pass(reader, end - start) for start, end in frames]
    reader.check_exhausted()
    decoder = _Decoder(np.empty(bounds[-1], np.float32), header, 0)
    for frame_index, (frame, frame_grid) in enumerate(grid.iterate_grids(bounds, header.steps, header.offset)):
        guesses, fractions = frame_grid.locate_values(reference[frame])
        decoder.decode_frame(frame_index, frame_grid, passes[frame_index], guesses, fractions, 1)
    return Decoding(decoder.points, decoder.build_request(), header.data, decoder.directions)


def encode_refinement(lattice: Lattice, bounds: Bounds, request: Buffer) -> bytes:
    """Return the answer to a receiver's `request`, or raise ProtocolError."""
    number, frame_requests = _read_request(request, bounds)
    offset, parts = _get_offset(_derive_dither(lattice.seed)), [_BYTE.pack(number)]
    for item in frame_requests:
        frame_grid = Grid(bounds, lattice.steps, offset, item.start, item.end)
        indexes = frame_grid.compute_indexes(lattice.points[item.start : item.end])
        plan = PassPlan(RAW)
        if number < MAX_REFINEMENT_COUNT:
            differences = _sketch_blocks(indexes, item.known, item.sketch.shape[1], number) - item.sketch
            exact_blocks = frame_grid.find_exact_blocks()
            plan = plan_refinement(differences.view(np.int8), item.known, len(indexes), exact_blocks, number)
        parts += lattice_pass.encode_pass(indexes, item.known, plan)
    return b"".join(parts)


def apply_refinement(decoding: Decoding, refinement: Buffer, bounds: Bounds) -> None:
    """Apply the answer to `decoding.request` and set the next request, or raise ProtocolError and change nothing."""
    header = _read_header(Reader(decoding.header), bounds)
    number, frame_requests = _read_request(decoding.request, bounds)
    reader = Reader(refinement)
    if reader.read_struct(_BYTE) != (number,):
        raise ProtocolError(f"the refinement does not answer request {number}")
    passes = [lattice_pass.read_pass(reader, item.end - item.start) for item in frame_requests]
    reader.check_exhausted()
    for item, coded in zip(frame_requests, passes, strict=True):
        _check_refinement(header, number, item, coded)
    decoder = _Decoder(decoding.points, header, number)
    for item, coded, directions in zip(frame_requests, passes, decoding.directions, strict=True):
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
        start, end = grid.split_frames(len(self.points))[frame_index]
        result = lattice_pass.decode_pass(coded, guesses, fractions, known)
        frame_grid.write_points(result.indexes, self.points[start:end])
        if xxhash.xxh3_128_digest(result.indexes.data, self._header.digest_seed) == self._header.digests[frame_index]:
            return
        known = lattice_pass.combine_moduli(known, coded.plan.moduli)
        bucket_count = _SPARSE_BUCKET_COUNT if result.is_close and self._request_number < 3 else _DENSE_BUCKET_COUNT
        # The next pass starts from the points, which differ from the decoded indexes where those were out of range.
        indexes = frame_grid.compute_indexes(self.points[start:end])
        sketch = _sketch_blocks(indexes, known, bucket_count, self._request_number)
        self._frame_requests[frame_index] = (
            _BYTE.pack(bucket_count) + lattice_pass.write_moduli(known) + sketch.tobytes()
        )
        self.directions.append(np.packbits(result.residuals > 0).tobytes())

    def build_request(self) -> bytes:
        return b"".join([_BYTE.pack(self._request_number), *self._frame_requests]) if self.directions else b""


def _compute_spread(distance: float, step: float, bucket_count: int) -> float:
    """Return an upper estimate of a segment's distance in steps."""
    if distance == 0:
        return 0.0
    spread = abs(distance) / step * (1 + _DISTANCE_MARGIN / math.sqrt(2 * bucket_count)) if step else math.inf
    return spread if spread < grid.MAX_INDEX else float(grid.MAX_INDEX)


def _derive_dither(seed: int) -> int:
    return xxhash.xxh3_64_intdigest(b"%d" % seed) & 0xFFFF


def _get_offset(dither: int) -> float:
    return (dither + 0.5) / 65536 - 0.5


def _read_header(reader: Reader, bounds: Bounds) -> _Header:
    (dither,) = reader.read_struct(_DITHER)
    steps = grid.read_steps(reader, bounds)
    prefix = _DITHER.pack(dither) + steps.tobytes()
    digests = [bytes(reader.read_bytes(_DIGEST_SIZE)) for _ in grid.split_frames(bounds[-1])]
    return _Header(b"".join([prefix, *digests]), _get_offset(dither), steps, digests, xxhash.xxh3_64_intdigest(prefix))


def _read_request(request: Buffer, bounds: Bounds) -> tuple[int, list[_FrameRequest]]:
    reader = Reader(request)
    (number,) = reader.read_struct(_BYTE)
    if not 1 <= number <= MAX_REFINEMENT_COUNT:
        raise ProtocolError(f"expected a request number between 1 and {MAX_REFINEMENT_COUNT}, got {number}")
    frame_requests = []
    for frame_index, (start, end) in enumerate(grid.split_frames(bounds[-1])):
        (bucket_count,) = reader.read_struct(_BYTE)
        if bucket_count not in (0, _SPARSE_BUCKET_COUNT, _DENSE_BUCKET_COUNT):
            raise ProtocolError(f"invalid bucket count {bucket_count} in a refinement request")
        if bucket_count:
            known = lattice_pass.read_moduli(reader, end - start, 1, MAX_KNOWN_MODULUS)
            sketch = reader.read_array("u1", grid.count_blocks(end - start) * bucket_count).reshape(-1, bucket_count)
            frame_requests.append(_FrameRequest(frame_index, start, end, known, sketch))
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


def _sketch_blocks(indexes: Array, known: Moduli, bucket_count: int, request_number: int) -> Array:
    """Return each block's signed sums, modulo 256, of the quotients by `known`. Each request has other signs."""
    quotients = np.zeros((grid.count_blocks(len(indexes)), BLOCK_SIZE), np.uint8)
    blocks = lattice_pass.split_blocks(indexes)
    quotients[:, : blocks.shape[1]] = lattice_pass.divide_blocks(blocks, known)
    quotients *= _generate_signs(request_number)
    while quotients.shape[1] > bucket_count:
        half = quotients.shape[1] // 2
        quotients = quotients[:, :half] + quotients[:, half:]
    return quotients


@cache
def _generate_signs(request_number: int) -> Array:
    signs: Array = (generate_random_words(f"request {request_number}", BLOCK_SIZE) & 2).astype(np.uint8) - np.uint8(1)
    return signs
