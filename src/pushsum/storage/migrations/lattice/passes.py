"""One pass of modulo coding over one frame.

Before a pass, the receiver knows each index modulo its block's *known modulus* (1 at first) and has a guess of the
quotient. The pass sends that quotient modulo the block's *modulus*, and the receiver picks the candidate nearest to
its guess. What remains unknown is the *wrap count*, the quotient by both moduli. Optional parity checks and a repair
table over the wrap counts correct the candidates that were wrong.
"""

import struct
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np

from pushsum.base.arrays import Array, Float32Array
from pushsum.codec.integers import BLOCK_SIZE, count_blocks
from pushsum.codec.packing import MAX_RADIX, Reader, compress_bytes, compute_packed_size, unpack_digits
from pushsum.errors import ProtocolError
from pushsum.storage.migrations.lattice import parity_code, repair_table

RAW = 0
MAX_MODULUS = MAX_RADIX
_PER_BLOCK = -1
_MODULUS = struct.Struct("<i")
# Of the parity checks and of the repair table.
_WIDTHS = struct.Struct("<HH")

# One number for a whole frame, which is faster, or an int32 column with one for each block.
Moduli = Any


@dataclass(frozen=True)
class PassPlan:
    """The sender's choices. A block of modulus RAW is sent as int32 indexes. A width of 0 omits the table."""

    moduli: Moduli
    table_width: int = 0


@dataclass(frozen=True)
class CodedPass:
    """A validated pass, whose fields alias the payload."""

    plan: PassPlan
    residues: memoryview
    parity_width: int
    parities: Array
    cells: Array


@dataclass(frozen=True)
class PassResult:
    indexes: Array
    # Positive where the guess is above the chosen candidate, which breaks ties in the next pass.
    residuals: Float32Array


def collapse_moduli(moduli: Array) -> Moduli:
    """Return flat per-block `moduli` as Moduli."""
    return int(moduli[0]) if (moduli == moduli[0]).all() else moduli.astype(np.int32)[:, None]


def write_moduli(moduli: Moduli) -> bytes:
    if isinstance(moduli, int):
        return _MODULUS.pack(moduli)
    return _MODULUS.pack(_PER_BLOCK) + compress_bytes(moduli.view(np.uint8).T)


def read_moduli(reader: Reader, size: int, lowest: int, highest: int) -> Moduli:
    (moduli,) = reader.read_struct(_MODULUS)
    extremes = moduli, moduli
    if moduli == _PER_BLOCK:
        moduli = reader.read_compressed(4 * count_blocks(size)).reshape(4, -1).T.copy().view("<i4")
        extremes = moduli.min(), moduli.max()
    if extremes[0] < lowest or extremes[1] > highest:
        raise ProtocolError(f"expected moduli between {lowest} and {highest}, got {extremes[0]} to {extremes[1]}")
    return moduli


def split_blocks(values: Array) -> Array:
    """Return flat `values` with one block a row. The last row is padded with zeros, in a copy."""
    if len(values) > BLOCK_SIZE and (padding := -len(values) % BLOCK_SIZE):
        values = np.concatenate([values, np.zeros(padding, values.dtype)])
    return values.reshape(count_blocks(len(values)), -1)


def divide_blocks(blocks: Array, divisors: Moduli) -> Array:
    """Return `blocks // divisors`. NumPy's integer division uses SIMD only for a scalar divisor."""
    if isinstance(divisors, int):
        return blocks // divisors
    quotients = np.empty_like(blocks)
    for divisor, rows, _ in _group_blocks(divisors, blocks.size):
        quotients[rows] = blocks[rows] // divisor
    return quotients


def combine_moduli(known: Moduli, moduli: Moduli) -> Moduli:
    """Return the known moduli after a pass. Raw blocks restart at 1, since their indexes are certain."""
    return collapse_moduli(np.maximum(np.multiply(known, moduli, dtype=np.int64), 1).ravel())


def read_pass(reader: Reader, size: int) -> CodedPass:
    """Validate and return the pass over a frame of `size` values. Decoding it cannot fail."""
    moduli = read_moduli(reader, size, RAW, MAX_MODULUS)
    parity_width, table_width = reader.read_struct(_WIDTHS)
    plan = PassPlan(moduli, table_width)
    if 0 < min(parity_width or size, plan.table_width or size) < repair_table.compute_min_width(size):
        raise ProtocolError(f"widths {parity_width} and {plan.table_width} are too small for {size} values")
    residue_size = sum(
        4 * count if modulus == RAW else compute_packed_size(count, modulus)
        for modulus, _, count in _group_blocks(plan.moduli, size)
    )
    return CodedPass(
        plan,
        reader.read_bytes(residue_size),
        parity_width,
        reader.read_array("u1", parity_width and -(-parity_code.count_checks(parity_width) // 8)),
        reader.read_array("<u2", plan.table_width and repair_table.count_cells(plan.table_width)),
    )


def decode_pass(coded: CodedPass, guesses: Array, fractions: Float32Array, known: Moduli) -> PassResult:
    """Decode a frame against int32 `guesses` plus `fractions`, in units of `known`. Both arrays are overwritten."""
    size, plan = len(guesses), coded.plan
    known, divisors = _replace_raw(known, plan.moduli), _replace_raw(plan.moduli, plan.moduli)
    quotients, residuals = split_blocks(guesses), split_blocks(fractions)
    residues = _unpack_residues(coded, quotients, size)
    remainders = None
    if not _is_one(known):
        remainders, quotients = quotients, divide_blocks(quotients, known)
        remainders -= quotients * known
    quotients -= residues
    wrap_counts = _round_quotients(quotients, residuals, divisors)
    _correct_wrap_counts(coded, wrap_counts.ravel()[:size], residuals.ravel()[:size])
    indexes = np.multiply(wrap_counts, divisors, out=wrap_counts)
    indexes += residues
    if remainders is not None:
        indexes *= known
        indexes += remainders
    return PassResult(indexes.ravel()[:size], residuals.ravel()[:size])


def _round_quotients(integers: Array, fractions: Float32Array, divisors: Moduli) -> Array:
    """Overwrite `integers` with the nearest integers to (integers + fractions) / divisors, and return them.

    `fractions` is overwritten with the rounding errors, which are at most 0.5.
    """
    # The integer part comes first, because the bit patterns of an exact segment do not fit float32.
    quotients = divide_blocks(integers, divisors)
    scratch = quotients * divisors
    integers -= scratch
    nearest = scratch.view(np.float32)
    nearest[:] = integers
    fractions += nearest
    fractions /= np.asarray(divisors, np.float32)
    fractions -= np.rint(fractions, out=nearest)
    integers[:] = nearest
    integers += quotients
    return integers


def _correct_wrap_counts(coded: CodedPass, wrap_counts: Array, residuals: Array) -> None:
    """Correct `wrap_counts` and scale `residuals`."""
    plan, size = coded.plan, len(wrap_counts)
    if coded.parity_width:
        parity_code.correct_wrap_counts(wrap_counts, residuals, coded.parities, coded.parity_width, plan.table_width)
    if not plan.table_width:
        return
    cells = coded.cells - repair_table.build_table(wrap_counts, plan.table_width)
    positions, errors = repair_table.peel_errors(cells, plan.table_width, size)
    # The matches in an overloaded table are mostly false.
    if 2 * np.count_nonzero(cells) > len(cells):
        return
    # Peeling that did not finish leaves false errors, and large ones would be expensive to remove.
    np.add.at(wrap_counts, positions, errors * (np.abs(errors) <= 2) if cells.any() else errors)


def _unpack_residues(coded: CodedPass, guesses: Array, size: int) -> Array:
    """Return the residues in the shape of `guesses`, whose raw blocks are replaced by their indexes."""
    reader = Reader(coded.residues)
    if isinstance(coded.plan.moduli, int) and coded.plan.moduli != RAW:
        return split_blocks(unpack_digits(reader, size, coded.plan.moduli))
    residues = np.zeros_like(guesses)
    for modulus, rows, count in _group_blocks(coded.plan.moduli, size):
        digits = reader.read_array("<i4", count) if modulus == RAW else unpack_digits(reader, count, modulus)
        padded = np.concatenate([digits, np.zeros(-count % guesses.shape[1], np.int32)])
        (guesses if modulus == RAW else residues)[rows] = padded.reshape(-1, guesses.shape[1])
    return residues


def _group_blocks(moduli: Moduli, size: int) -> Iterator[tuple[int, Any, int]]:
    """Yield each distinct modulus in ascending order, with the rows and the value count of its blocks."""
    if isinstance(moduli, int):
        yield moduli, slice(None), size
        return
    for modulus in sorted(set(moduli.ravel().tolist())):
        rows = (moduli.ravel() == modulus).nonzero()[0]
        yield modulus, rows, len(rows) * BLOCK_SIZE - (-size % BLOCK_SIZE if rows[-1] == len(moduli) - 1 else 0)


def _replace_raw(values: Moduli, moduli: Moduli) -> Moduli:
    """Return `values` with 1 for each raw block."""
    if isinstance(moduli, int):
        return 1 if moduli == RAW else values
    return collapse_moduli(np.where(moduli == RAW, 1, values).ravel())


def _is_one(moduli: Moduli) -> bool:
    return isinstance(moduli, int) and moduli == 1
