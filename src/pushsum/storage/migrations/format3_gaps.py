"""The gaps in one author's labels, which keep the updates of an unnoticed copy of its disk apart from the original's.

A resumed run starts its labels at a random one, and leaves those before it unused. Two disks with one id thus issue
disjoint ranges, whatever their clocks. Each gap costs a row of the manifest, so the author fills its oldest ones with
entries of no mass, and a copy's range may then lie in one of those. The copy notices that, since its gap is closed.
The last bits of a range's start show its `RunKind`.
"""

import enum
import random
from collections.abc import Sequence

from pushsum.accounts.manifest import Manifest

# More labels than a run issues.
MIN_JUMP = 2**20
_KIND_MODULUS = 64


class RunKind(enum.IntEnum):
    """The state of the estimate at a run's first update. A run that is current has seen its original's labels."""

    CURRENT = 0
    OFFLINE = _KIND_MODULUS // 2


# The gaps of each kind that stay open beside that of the latest run of the kind.
_KEPT_COUNTS = {RunKind.CURRENT: 0, RunKind.OFFLINE: 3}


def draw_range_start(min_label: int, kind: RunKind, rng: random.Random) -> int:
    return ((min_label + rng.randrange(MIN_JUMP)) // _KIND_MODULUS + 1) * _KIND_MODULUS + kind


def list_gaps_to_fill(
    manifest: Manifest, author_id: int, start: int, held: Sequence[Manifest]
) -> list[tuple[int, int]]:
    """Return the gaps that are too old once a range begins at `start`. None has labels of the entries `held`."""
    kind = RunKind(start % _KIND_MODULUS)
    gaps = [
        gap
        for gap in _list_gaps(manifest, author_id, kind)
        if gap[1] < start and not any(each.count_labels(author_id, *gap) for each in held)
    ]
    return gaps[: max(0, len(gaps) - _KEPT_COUNTS[kind])]


def is_range_foreign(manifest: Manifest, author_id: int, start: int) -> bool:
    """Return whether another disk has issued the labels of `manifest` at `start`, before which this one left a gap.

    If the gap is older than all that are kept, the original may have had the same one, and filled it.
    """
    if start % _KIND_MODULUS != RunKind.OFFLINE or not manifest.count_labels(author_id, start - 1, start):
        return False
    gaps = _list_gaps(manifest, author_id, RunKind.OFFLINE)
    return len(gaps) < _KEPT_COUNTS[RunKind.OFFLINE] or gaps[0][1] < start


def _list_gaps(manifest: Manifest, author_id: int, kind: RunKind) -> list[tuple[int, int]]:
    ranges = manifest.touched.list_ranges(author_id)
    gaps = zip([0, *(stop for _, stop in ranges)], (start for start, _ in ranges), strict=False)
    return [(start, stop) for start, stop in gaps if start < stop and stop % _KIND_MODULUS == kind]
