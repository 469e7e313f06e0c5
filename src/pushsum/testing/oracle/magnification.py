"""The Same model promise: how many times each update counts in an estimate.

An estimate is the initial model plus a multiple of every update. If the updates are independent and normal, least
squares recovers those multiples. Rounding error and the updates outside the fit are noise, which the residual measures.
"""

import numpy as np

from pushsum.base.arrays import Bounds, Float64Array
from pushsum.testing.oracle import history
from pushsum.testing.oracle.projection import compute_norms

_MAX_UPDATE_COUNT = 256
# A shorter projection gives too few residuals to estimate the noise.
_MIN_PROJECTION_LENGTH = 200
_MARGIN_STANDARD_ERRORS = 7
# Of the largest allowed multiple.
_RELATIVE_MARGIN = 0.01


class MagnificationCheck:
    def __init__(self, model: Float64Array, updates: list[tuple[history.UpdateSent, float]], bounds: Bounds) -> None:
        """Each of `updates` comes with the largest multiple of it that an estimate may have."""
        self._model = model
        self._update_ids = [update.update_id for update, _ in updates]
        self._limits = np.array([limit for _, limit in updates])
        lengths = np.diff(bounds)
        # Gives every tensor the same variance.
        self._scales = np.repeat(np.sqrt(lengths) / compute_norms(updates[0][0].delta, bounds)[1:], lengths)
        self._deltas = np.array([update.delta * self._scales for update, _ in updates])
        self._inverse = np.linalg.solve(self._deltas @ self._deltas.T, self._deltas)
        self._error_factors = np.linalg.norm(self._inverse, axis=1) / np.sqrt(bounds[-1] - len(updates))

    def describe_violation(self, estimate: Float64Array) -> str:
        """Name an update that counts negatively or above its limit, or return an empty string."""
        change = (estimate - self._model) * self._scales
        multiples = self._inverse @ change
        standard_errors = self._error_factors * np.linalg.norm(change - multiples @ self._deltas)
        margins = _RELATIVE_MARGIN * self._limits + _MARGIN_STANDARD_ERRORS * standard_errors
        excesses = np.maximum(-multiples, multiples - self._limits) - margins
        if excesses[index := int(excesses.argmax())] <= 0:
            return ""
        return (
            f"counted update {self._update_ids[index]!r} {multiples[index]:.3g} times in a current estimate, "
            f"expected 0 to {self._limits[index]:.3g}"
        )


class UpdateCollector:
    """Collects the first updates of a history, each with its author's share of the weight that is known to count.

    A join is known to count once its peer has been current, unless a fault may have kept it from other peers.
    """

    def __init__(self) -> None:
        self._joins: dict[int, history.Joined] = {}
        self._counted_weights: dict[int, float] = {}
        self._has_faults = False
        self._updates: list[tuple[history.UpdateSent, float]] = []

    def add_record(self, record: history.Record) -> None:
        match record:
            case history.Joined():
                self._joins[record.peer] = record
            case history.ActionPerformed():
                self._has_faults = True
            case history.Sampled(is_current=True) if not self._has_faults and not self._joins[record.peer].has_adopted:
                self._counted_weights[record.peer] = self._joins[record.peer].weight
            case history.UpdateSent() if len(self._updates) < _MAX_UPDATE_COUNT and record.peer in self._joins:
                weight = self._joins[record.peer].weight
                self._updates.append((record, weight / max(weight, sum(self._counted_weights.values()))))

    def create_check(self, bounds: Bounds) -> MagnificationCheck | None:
        if not self._updates or bounds[-1] < _MIN_PROJECTION_LENGTH:
            return None
        model = next(each.model for each in self._joins.values() if not each.has_adopted)
        return MagnificationCheck(model, self._updates[: bounds[-1] // 4], bounds)
