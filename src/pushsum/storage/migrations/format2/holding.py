"""The mass and weight on one disk: mass = weight * estimate + pending + sums + provisional_mass.

Coded shares in the log are decoded against the estimate, so this arithmetic must stay bit-exact with the releases.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Any

import numpy as np

from pushsum.base.arrays import Array, Float64Array
from pushsum.base.weights import to_float
from pushsum.tensors.arithmetic import add_scaled, round_to_float32
from pushsum.tensors.stripes import Stripe

# By stripe index. A stripe with no entry is zero.
StripeMasses = dict[int, Float64Array]


@dataclass
class Holding:
    estimate: Array
    # Zero after a suspend, and negative for a debt.
    weight: int
    # The peer's own unmixed mass, and what it kept for its group as the owner of a stripe.
    pending: StripeMasses = field(default_factory=dict)
    sums: StripeMasses = field(default_factory=dict)
    # A bit for each stripe whose pending mass has more than a fine remainder of one peer's updates.
    private_stripe_bits: int = 0
    # The peer mixed as if it held this much more weight, which has absorbed `provisional_mass`.
    provisional_weight: int = 0
    provisional_mass: StripeMasses = field(default_factory=dict)
    provisional_account: Any = None

    @property
    def mixing_weight(self) -> int:
        return self.weight + self.provisional_weight

    def add_pending(self, stripe: Stripe, values: Array, scale: float) -> None:
        if scale:
            add_to_stripe(self.pending, stripe, values, scale)

    def add_to_sum(self, stripe: Stripe, values: Array, scale: float) -> None:
        add_to_stripe(self.sums, stripe, values, scale)

    def set_private_bit(self, index: int) -> None:
        self.private_stripe_bits |= 1 << index

    def clear_private_bit(self, index: int) -> None:
        self.private_stripe_bits &= ~(1 << index)

    def cast_values(self, values: Array) -> Array:
        result = round_to_float32(values) if self.estimate.dtype == np.float32 else values.astype(np.float64)
        # Adding zero turns -0.0 into 0.0.
        result += 0
        return result

    def rebase(self, stripe: Stripe, values: Array, previous: Float64Array | None = None) -> None:
        """Take `values` as the stripe's estimate. `previous` stands in for the old one, and is overwritten."""
        estimate = stripe.select(self.estimate)
        excess = estimate.astype(np.float64) if previous is None else previous
        estimate[:] = self.cast_values(values)
        self._keep_excess(stripe, excess)

    def install(self, stripe: Stripe, change: Float64Array, grid_steps: Float64Array, counted_weight: int) -> None:
        """Credit `counted_weight * change`, and move the estimate by `change` and onto the grid."""
        self.add_pending(stripe, change, to_float(counted_weight - self.mixing_weight))
        self._add_provisional_mass(stripe, change, 1)
        estimate = stripe.select(self.estimate)
        moved = change + estimate
        for (start, end), step in zip(pairwise(stripe.bounds), grid_steps.tolist(), strict=True):
            # The sum has no bits below `step`, a power of two, so the addition rounds to it. 0 rounds nothing.
            bias = 1.5 * 2**52 * step
            estimate[start:end] = self.cast_values(moved[start:end] + bias - bias)
        self._keep_excess(stripe, moved)

    def release_sum(self, stripe: Stripe) -> None:
        if (values := self.sums.pop(stripe.index, None)) is not None:
            self.add_pending(stripe, values, 1.0)

    def release_provisional_mass(self, stripes: Sequence[Stripe], fraction: float) -> None:
        for index, mass in self.provisional_mass.items():
            self.add_pending(stripes[index], mass, fraction)
        kept = 1 - fraction
        self.provisional_mass = {index: kept * mass for index, mass in self.provisional_mass.items() if kept}

    def merge_pending(self, stripe: Stripe) -> None:
        self.release_sum(stripe)
        self.clear_private_bit(stripe.index)
        if (pending := self.pending.get(stripe.index)) is not None:
            self.rebase(stripe, stripe.select(self.estimate) + pending / to_float(self.mixing_weight))

    def _keep_excess(self, stripe: Stripe, previous: Float64Array) -> None:
        """Keep the mass constant after the stripe's estimate has replaced `previous`, which is overwritten."""
        previous -= stripe.select(self.estimate)
        if previous.any():
            self.add_pending(stripe, previous, to_float(self.mixing_weight))
            self._add_provisional_mass(stripe, previous, -1)

    def _add_provisional_mass(self, stripe: Stripe, change: Float64Array, sign: int) -> None:
        if self.provisional_weight:
            add_to_stripe(self.provisional_mass, stripe, change, sign * to_float(self.provisional_weight))


def add_to_stripe(masses: StripeMasses, stripe: Stripe, values: Array, scale: float) -> None:
    if (target := masses.get(stripe.index)) is None:
        masses[stripe.index] = np.multiply(values, scale, dtype=np.float64)
    else:
        add_scaled(target, values, scale)
