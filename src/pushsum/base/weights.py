"""Weight is an integer in units of 2**-64, so that splitting and adding it is exact."""

import numbers
from typing import Annotated

from pushsum.base.constraints import Range
from pushsum.errors import InvalidInputError

UNITS_PER_WEIGHT = 2**64
MIN_JOINED_WEIGHT = 1e-9
MAX_JOINED_WEIGHT = 1e18
# Far above any swarm's total, and far below what overflows a float.
MAX_UNITS = 2**192
# Sums over a million peers must stay below MAX_UNITS.
MAX_PEER_UNITS = MAX_UNITS >> 20
# What one directory of disk format 1 or 2 can hold, which may be a debt.
SignedPeerUnits = Annotated[int, Range(-MAX_PEER_UNITS, MAX_PEER_UNITS)]


def to_units(weight: float) -> int:
    """Convert a joined weight to units, refusing one outside the supported range."""
    if isinstance(weight, bool) or not isinstance(weight, numbers.Real):
        raise InvalidInputError(f"weight must be a positive number, got {weight!r}")
    if not MIN_JOINED_WEIGHT <= float(weight) <= MAX_JOINED_WEIGHT:
        raise InvalidInputError(
            f"weight must be positive, between {MIN_JOINED_WEIGHT:g} and {MAX_JOINED_WEIGHT:g}, got {weight!r}"
        )
    return round(float(weight) * UNITS_PER_WEIGHT)


def to_float(units: int) -> float:
    return units / UNITS_PER_WEIGHT
