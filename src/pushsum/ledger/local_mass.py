"""The mass and weight on one disk.

Invariant: mass = weight * estimate + pending + sums + provisional_mass. A publish adds its mass to the estimate. A
rebase replaces the estimate and moves the difference to `pending`, so it never changes the mass. `pending` is this
peer's own unmixed mass. `sums` is unmixed mass that it keeps for its whole group, as the owner of a stripe. A debt is
negative weight. `mixing/provisional_weight.py` explains the last term.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import pairwise

import numpy as np
import xxhash

from pushsum.base.arrays import Array, Float64Array
from pushsum.ledger.provisional_account import ProvisionalAccount
from pushsum.ledger.weights import to_float
from pushsum.tensors.arithmetic import add_scaled, iterate_chunks, round_to_float32
from pushsum.tensors.stripes import Stripe


@dataclass
class LocalMass:
    # float32 if that holds every dtype of the model, and otherwise float64. It never contains -0.0.
    estimate: Array
    weight: int
    # By stripe index. A stripe with no entry is zero.
    pending: dict[int, Float64Array] = field(default_factory=dict)
    sums: dict[int, Float64Array] = field(default_factory=dict)
    # A bit for each stripe whose pending mass has more than a fine remainder of one peer's updates.
    private_stripe_bits: int = 0
    provisional_weight: int = 0
    provisional_mass: dict[int, Float64Array] = field(default_factory=dict)
    provisional_account: ProvisionalAccount = field(default_factory=ProvisionalAccount)

    @property
    def mixing_weight(self) -> int:
        """The weight with which the estimate counts in a mean."""
        return self.weight + self.provisional_weight

    @cached_property
    def changed_stripes(self) -> set[int]:
        """The stripes whose pending mass has changed since the reader last removed them. Not saved."""
        return set(self.pending)

    @cached_property
    def _digests(self) -> dict[int, int]:
        return {}

    def get_digest(self, stripe: Stripe) -> int:
        """Return a hash of the stripe's estimate."""
        digest = self._digests.get(stripe.index)
        if digest is None:
            digest = self._digests[stripe.index] = compute_digest(stripe.select(self.estimate))
        return digest

    def add_pending(self, stripe: Stripe, values: Array, scale: float) -> None:
        if scale:
            _add_to_stripe(self.pending, stripe, values, scale)
            self.changed_stripes.add(stripe.index)

    def set_private_bit(self, index: int) -> None:
        self.private_stripe_bits |= 1 << index

    def clear_private_bit(self, index: int) -> None:
        self.private_stripe_bits &= ~(1 << index)

    def add_to_sum(self, stripe: Stripe, values: Array, scale: float) -> None:
        _add_to_stripe(self.sums, stripe, values, scale)

    def cast_values(self, values: Array) -> Array:
        """Return `values` as the estimate would hold them."""
        result = round_to_float32(values) if self.estimate.dtype == np.float32 else values.astype(np.float64)
        # Adding zero turns -0.0 into 0.0, so that equal values have equal digests.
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
        estimate, moved = stripe.select(self.estimate), np.empty_like(change)
        for (start, end), step in zip(pairwise(stripe.bounds), grid_steps.tolist(), strict=True):
            # The sum has no bits below `step`, a power of two, so the addition rounds to it. 0 rounds nothing.
            bias = 1.5 * 2**52 * step
            for chunk, rounded in iterate_chunks(end - start):
                part = slice(start + chunk.start, start + chunk.start + len(rounded))
                np.add(change[part], estimate[part], out=moved[part])
                np.add(moved[part], bias, out=rounded)
                rounded -= bias
                estimate[part] = self.cast_values(rounded)
        self._keep_excess(stripe, moved)

    def release_sum(self, stripe: Stripe) -> None:
        if (values := self.sums.pop(stripe.index, None)) is not None:
            self.add_pending(stripe, values, 1.0)

    def inherit_provisional_mass(
        self, stripe: Stripe, values: Array, scale: float, account: ProvisionalAccount
    ) -> None:
        _add_to_stripe(self.provisional_mass, stripe, values, scale)
        self.provisional_account = self.provisional_account.merge(account)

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
        self._digests.pop(stripe.index, None)
        previous -= stripe.select(self.estimate)
        if previous[0] or previous.any():
            self.add_pending(stripe, previous, to_float(self.mixing_weight))
            self._add_provisional_mass(stripe, previous, -1)

    def _add_provisional_mass(self, stripe: Stripe, change: Float64Array, sign: int) -> None:
        if self.provisional_weight:
            _add_to_stripe(self.provisional_mass, stripe, change, sign * to_float(self.provisional_weight))


def compute_digest(values: Array) -> int:
    return xxhash.xxh3_64_intdigest(values.data)


def _add_to_stripe(vectors: dict[int, Float64Array], stripe: Stripe, values: Array, scale: float) -> None:
    if (target := vectors.get(stripe.index)) is None:
        vectors[stripe.index] = np.multiply(values, scale, dtype=np.float64)
    else:
        add_scaled(target, values, scale)
