"""The Same model promise: how many times each update counts in an estimate.

An estimate is the initial model plus a multiple of every update. If the updates are independent and normal, least
squares recovers those multiples. Coding error and the updates outside the fit are noise, which the residual measures.
"""

from collections.abc import Sequence

import numpy as np

from pushsum.base.arrays import Bounds, Float64Array
from pushsum.testing.oracle.history import Joined, UpdateSent
from pushsum.testing.oracle.projection import compute_norms

MAX_UPDATE_COUNT = 256
# A shorter projection gives too few residuals to estimate the noise.
MIN_PROJECTION_LENGTH = 200
_MARGIN_STANDARD_ERRORS = 7
# Rounding can correlate with the rounded value, so the residual does not show all of it.
_RELATIVE_MARGIN = 0.05


class MagnificationCheck:
    def __init__(self, joins: dict[int, Joined], updates: Sequence[UpdateSent], bounds: Bounds) -> None:
        self._model = joins[min(joins)].model
        self._updates = [update for update in updates if update.peer in joins][: bounds[-1] // 4]
        self._weights = np.array([joins[update.peer].weight for update in self._updates])
        lengths = np.diff(bounds)
        # Gives every tensor the same variance.
        self._scales = np.repeat(np.sqrt(lengths) / compute_norms(updates[0].delta, bounds)[1:], lengths)
        self._deltas = np.array([update.delta * self._scales for update in self._updates])
        self._inverse = np.linalg.solve(self._deltas @ self._deltas.T, self._deltas)
        self._error_factors = np.linalg.norm(self._inverse, axis=1) / np.sqrt(bounds[-1] - len(self._updates))

    def describe_violation(self, estimate: Float64Array, total_weight: float) -> str:
        """Name an update that counts more than once, and more than in an average over `total_weight`."""
        change = (estimate - self._model) * self._scales
        multiples = self._inverse @ change
        standard_errors = self._error_factors * np.linalg.norm(change - multiples @ self._deltas)
        limits = np.maximum(1.0, self._weights / total_weight) * (1 + _RELATIVE_MARGIN)
        excesses = np.abs(multiples) - limits - _MARGIN_STANDARD_ERRORS * standard_errors
        index = int(excesses.argmax())
        if excesses[index] <= 0:
            return ""
        return f"counted update {self._updates[index].update_id!r} {multiples[index]:.3g} times in a current estimate"
