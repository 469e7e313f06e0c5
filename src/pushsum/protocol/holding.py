"""The mass and weight that a peer mixes with.

Invariant: mass = weight * estimate + pending. The estimate is stored instead of the mass, so that it survives a
weight of zero, equal estimates stay exactly equal, and no reader divides. `pending` is mass without weight, which
waits there while a small weight would magnify it.
"""

from dataclasses import dataclass

import numpy as np

from pushsum.arrays import Array, Float64Array
from pushsum.protocol.weights import to_float
from pushsum.tensors import mass
from pushsum.tensors.sparse import SparseVector

_DOMINANT_WEIGHT_RATIO = 8


@dataclass(slots=True)
class ShareMass:
    """The mass `scale * values`, at offset `start` of the model. A share with weight spans the whole model."""

    values: Array
    scale: float
    start: int = 0

    def expand(self, size: int) -> Float64Array:
        """Return the mass as a vector of the whole model."""
        total = np.zeros(size)
        mass.add_scaled(total[self.start : self.start + len(self.values)], self.values, self.scale)
        return total


@dataclass(slots=True)
class Holding:
    estimate: Float64Array
    weight: int
    pending: Float64Array | None = None

    def compute_mass(self) -> Float64Array:
        total = self.estimate * to_float(self.weight)
        if self.pending is not None:
            total += self.pending
        return total

    def compute_share_values(self, share_weight: int) -> Float64Array:
        """Return the mass per unit of weight of a share that takes all pending mass along. Do not modify it."""
        if self.pending is None:
            return self.estimate
        values = self.estimate.copy()
        mass.add_scaled(values, self.pending, 1 / to_float(share_weight))
        return values

    def add(self, share: ShareMass, weight: int, *, keeps_estimate: bool = False) -> None:
        """Add a share; negate its scale and `weight` to remove it. What the estimate does not take stays pending."""
        self.weight += weight
        target, divisor = self._choose_target(keeps_estimate)
        if weight == 0:
            mass.add_scaled(target[share.start : share.start + len(share.values)], share.values, share.scale / divisor)
        elif target is self.estimate and weight > _DOMINANT_WEIGHT_RATIO * (self.weight - weight):
            # A tiny weight can have a huge estimate, whose rounding error the new weight must not multiply.
            mass.interpolate_from(
                target, share.values, share.scale / to_float(weight), (self.weight - weight) / self.weight
            )
        else:
            scale = to_float(weight)
            mass.add_difference(target, share.values, share.scale / scale, self.estimate, scale / divisor)

    def remove(self, share: ShareMass, weight: int, *, keeps_estimate: bool = False) -> None:
        self.add(ShareMass(share.values, -share.scale, share.start), -weight, keeps_estimate=keeps_estimate)

    def add_as_estimate(self, share: ShareMass, weight: int) -> None:
        """Add a share with weight and take its ratio as the estimate. The old estimate's excess becomes pending."""
        value_scale = share.scale / to_float(weight)
        if self.weight:
            mass.add_difference(self._get_pending(), share.values, value_scale, self.estimate, -to_float(self.weight))
        self.estimate[:] = share.values
        self.estimate *= value_scale
        self.weight += weight

    def add_update(self, delta: SparseVector, scale: float, *, keeps_estimate: bool) -> None:
        target, divisor = self._choose_target(keeps_estimate)
        delta.add_to(target, scale / divisor)

    def merge_pending(self) -> None:
        pending, self.pending = self.pending, None
        if pending is not None:
            self.add(ShareMass(pending, 1.0), 0)

    def _choose_target(self, keeps_estimate: bool) -> tuple[Float64Array, float]:
        """Return the vector that takes new mass, and the weight to divide that mass by."""
        if keeps_estimate or self.weight == 0:
            return self._get_pending(), 1.0
        return self.estimate, to_float(self.weight)

    def _get_pending(self) -> Float64Array:
        if self.pending is None:
            self.pending = np.zeros(len(self.estimate))
        return self.pending
