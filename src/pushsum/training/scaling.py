"""How far one peer's step moves the estimate, given its share of the data and its recent steps."""

import math
import statistics
from collections import deque
from collections.abc import Sequence

_NORM_HISTORY_LENGTH = 9
_MIN_NORM_COUNT = 3
_MAX_NORM_RATIO = 2.0


class StepLimiter:
    """Clips a step that is much longer than the peer's recent ones, so that errors are not amplified by feedback."""

    def __init__(self) -> None:
        self._norms: deque[float] = deque(maxlen=_NORM_HISTORY_LENGTH)

    def compute_scale(self, norm: float) -> float:
        """Return the factor for a step of length `norm`. It is recorded unclipped, so a lasting rise soon passes."""
        if not 0 < norm < math.inf:
            return 1.0
        limit = _MAX_NORM_RATIO * statistics.median(self._norms) if len(self._norms) >= _MIN_NORM_COUNT else norm
        self._norms.append(norm)
        return min(1.0, limit / norm)


def compute_step_scale(joined_weight: float, partner_weights: Sequence[float], max_scale: float) -> float:
    """Return `min(joined_weight / unit, max_scale)`, with `unit` chosen so that the sample's scales average 1.

    The swarm's average moves by the mean of all steps. Capping alone would shrink that mean, and with it the
    learning rate, so what the cap removes from the heaviest peers is spread over the others.
    """
    weights = sorted([joined_weight, *partner_weights])
    remaining_scale = float(len(weights))
    remaining_weight = sum(weights)
    while len(weights) > 1 and weights[-1] * remaining_scale > max_scale * remaining_weight:
        weights.pop()
        remaining_scale -= max_scale
        remaining_weight = sum(weights)
    return min(joined_weight * remaining_scale / remaining_weight, max_scale)
