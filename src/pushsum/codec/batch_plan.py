"""The step and the modulus that all uploads of a masked batch share.

Each member gets a limit for the magnitude of its integers, and the modulus exceeds twice the sum of the limits, so no
sum can wrap. What a member clips stays pending, like any remainder.
"""

import enum
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from pushsum.base.arrays import Bounds, Float64Array
from pushsum.errors import ProtocolError

MIN_STEP, MAX_STEP, MAX_PEAK = 1e-290, 1e78, 1e80
# The integers of a rotated segment must fit `codec/integers.py`, and the others int64.
_MAX_ROTATED_BIT_COUNT, _MAX_BIT_COUNT = 30, 63
# A peak of up to this many steps may be a remainder, and one of over that many is certainly an update.
_MAX_REMAINDER_STEP_COUNT, _MIN_UPDATE_STEP_COUNT = 4, 8


class Rounding(enum.Enum):
    # Rotated, and rounded to the nearest multiple of any step. Only peers of release 0.3 declare or plan it.
    COARSE = 0
    # Rotated, and rounded at random to at most the declared step.
    FINE = 1
    # Fixed-point, so that a zero stays zero and a small value gets no error from a large one's rounding.
    UNROTATED = 2


@dataclass(frozen=True, slots=True)
class SegmentDeclaration:
    """All that a member reveals about one segment of its upload."""

    rounding: Rounding
    # An upper bound for the magnitude of the values to send, from `round_up_peaks`.
    peak: float
    step: float


@dataclass(frozen=True, slots=True)
class SegmentFormat:
    rounding: Rounding
    step: float
    # The modulus is 2 ** bit_count. Zero omits the segment.
    bit_count: int

    @property
    def is_rotated(self) -> bool:
        return self.rounding is not Rounding.UNROTATED


def round_up_peaks(peaks: Float64Array) -> Float64Array:
    """Return the next powers of the square root of 2, or 0 for 0."""
    rounded: Float64Array = np.exp2(np.ceil(2 * np.log2(peaks.clip(MIN_STEP, MAX_PEAK / 2))) / 2) * (peaks > 0)
    return rounded


def plan_batch(
    declarations: Sequence[Sequence[SegmentDeclaration]],
) -> tuple[tuple[SegmentFormat, ...], list[tuple[int, ...]]]:
    """Return the format of each segment, and each member's limits, given each member's `declarations`."""
    formats, limits = zip(*map(_plan_segment, zip(*declarations, strict=True)), strict=True)
    return formats, list(zip(*limits, strict=True))


def find_rare_contributors(declarations: Sequence[Sequence[SegmentDeclaration]], min_count: int) -> list[bool]:
    """Return, for each member's `declarations`, whether it updates a segment that fewer than `min_count` update.

    The step of an unrotated segment follows its peak, so a remainder looks like an update. Those are not judged.
    """
    if not declarations:
        return []
    step_counts = np.array([[each.peak / each.step for each in member] for member in declarations])
    is_rotated = np.array([[each.rounding is Rounding.FINE for each in member] for member in declarations])
    is_rare = is_rotated.all(axis=0) & ((step_counts > _MAX_REMAINDER_STEP_COUNT).sum(axis=0) < min_count)
    return [bool(each.any()) for each in (step_counts > _MIN_UPDATE_STEP_COUNT) & is_rare]


def check_declarations(declarations: Sequence[SegmentDeclaration], bounds: Bounds) -> None:
    is_valid = all(
        (each.peak == 0 or MIN_STEP <= each.peak <= MAX_PEAK) and MIN_STEP <= each.step <= MAX_STEP
        for each in declarations
    )
    if len(declarations) != len(bounds) - 1 or not is_valid:
        raise ProtocolError(f"expected {len(bounds) - 1} segment declarations whose peak and step are in range")


def check_plan(formats: Sequence[SegmentFormat], limits: Sequence[int], bounds: Bounds) -> None:
    if not len(formats) == len(limits) == len(bounds) - 1:
        raise ProtocolError(f"expected {len(bounds) - 1} formats and limits, got {len(formats)} and {len(limits)}")
    for each, limit in zip(formats, limits, strict=True):
        is_valid = 0 <= each.bit_count <= _get_max_bit_count(each.is_rotated) and MIN_STEP <= each.step <= MAX_STEP
        if not (is_valid and 0 <= 2 * limit < 1 << each.bit_count):
            raise ProtocolError(f"a segment's step, bit_count or limit is out of range: {each!r:.100}")


def _get_max_bit_count(is_rotated: bool) -> int:
    return _MAX_ROTATED_BIT_COUNT if is_rotated else _MAX_BIT_COUNT


def _plan_segment(declarations: Sequence[SegmentDeclaration]) -> tuple[SegmentFormat, list[int]]:
    peaks = np.array([each.peak for each in declarations])
    roundings = {each.rounding for each in declarations if each.peak}
    is_rotated = Rounding.UNROTATED not in roundings
    rounding = Rounding.FINE if is_rotated else Rounding.UNROTATED
    step = min((each.step for each in declarations if each.peak), default=MIN_STEP)
    # Half of the largest modulus is left for rounding the limits up.
    step = max(step, float(peaks.sum()) / 2 ** (_get_max_bit_count(is_rotated) - 2))
    limits = np.ceil(peaks / step).astype(np.int64)
    bit_count = (2 * int(limits.sum())).bit_length()
    return SegmentFormat(rounding, step, bit_count), limits.tolist()
