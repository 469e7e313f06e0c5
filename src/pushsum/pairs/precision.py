"""How exactly an epoch mixes. An entry's error is permanent, so it is kept far below the tolerance."""

import random
from dataclasses import dataclass, replace

from pushsum.accounts.grid import compute_step_ratios
from pushsum.accounts.state import ReplicaState
from pushsum.accounts.sums import Lane
from pushsum.base.arrays import Float64Array
from pushsum.codec.exact import round_to_grid
from pushsum.tensors.arithmetic import compute_rms


@dataclass(frozen=True, slots=True)
class Precision:
    # An entry that lacks at most this fraction counts as whole.
    whole_shortfall: float
    # The rounding step of a half and of a block, over the RMS that its terms would have as whole entries.
    step_ratio: float
    # Authors may enter for the time of this many transfers, and for at least a round. A slow peer's upload takes 6.
    open_transfer_count: float


_ENTRY_PRECISION = Precision(2.0**-24, 2.0**-20, open_transfer_count=16)
_STEP_PRECISION = Precision(2.0**-10, 2.0**-10, open_transfer_count=2)
# A shared model adds only its label and weight, so any fraction stands for the whole.
_SHARED_MODEL_PRECISION = replace(_ENTRY_PRECISION, whole_shortfall=1.0)
_MAX_STEP_RATIO = 2.0**-4


def get_precision(lane: Lane) -> Precision:
    return {Lane.STEP: _STEP_PRECISION, Lane.SHARED_MODEL: _SHARED_MODEL_PRECISION}.get(lane, _ENTRY_PRECISION)


class Grid:
    """Rounds the masses of one epoch."""

    def __init__(self, state: ReplicaState, stripe_index: int, lane: Lane, rng: random.Random) -> None:
        self.bounds = state.stripes[stripe_index].bounds
        self._ratio = get_precision(lane).step_ratio
        self._segment_ratios = compute_step_ratios(state, stripe_index, self._ratio)
        self._rng = rng

    def round_mass(self, mass: Float64Array, max_width: float) -> Float64Array:
        """Round `mass`, none of whose terms is more than the fraction `max_width` of its entry."""
        if not len(mass):
            return mass
        steps = compute_rms(mass, self.bounds) * self._segment_ratios / max(max_width, self._ratio / _MAX_STEP_RATIO)
        return round_to_grid(mass, self.bounds, steps, self._rng)
