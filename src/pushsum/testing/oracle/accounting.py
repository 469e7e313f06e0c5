"""The checker's own bookkeeping: what receipts say exists, against what disks hold.

The target is the receipts' mass over all joined weight, whether the peers are running, stopped or gone. Only entries
that exist solely on other disks than the running ones are left out of it. This module imports none of the peer's code.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from fractions import Fraction

import numpy as np

from pushsum.base.arrays import Bounds, Float64Array
from pushsum.results import Receipt
from pushsum.testing.oracle import history
from pushsum.testing.oracle.contents import Contents, LabelSet
from pushsum.testing.oracle.history import Disk
from pushsum.testing.oracle.models import Model, Vector
from pushsum.testing.oracle.projection import compute_norms
from pushsum.testing.scenarios.definition import Scenario

UNITS_PER_WEIGHT = 2**64
_MASS_TOLERANCE = 1e-12
# Pairs exchange fractions of entries at the precision of float32, and keep no remainder of that rounding.
_PAIRS_MASS_TOLERANCE = 1e-6


class Amount(Model):
    """Projected mass, relative to the model of `generation`, and weight in units of 2**-64."""

    mass: Vector
    weight_units: int
    generation: int = 0
    # None in generation 0, whose model is zero.
    model: Vector | None = None

    def __add__(self, other: "Amount") -> "Amount":
        """Add both weights, and the masses of the later generation."""
        earlier, later = sorted((self, other), key=lambda each: each.generation)
        mass = earlier.mass + later.mass if earlier.generation == later.generation else later.mass
        return later.model_copy(update={"mass": mass, "weight_units": self.weight_units + other.weight_units})

    def compute_average(self, weights: Float64Array | None = None) -> Float64Array:
        """Return the model plus mass over weight, or over `weights`, which has a weight for each value."""
        divisors = self.weight_units / UNITS_PER_WEIGHT if weights is None else weights
        average = self.mass / np.where(divisors, divisors, np.inf)
        return np.asarray(average if self.model is None else average + self.model)


class Balance(Model):
    """Both sides of the conservation equation. Balances of several machines add up."""

    contributed: Amount
    surviving: Contents
    lost: Contents
    # Weight units by join id: of the surviving disks that have not left, and of all other disks.
    live_joins: dict[int, int]
    absent_joins: dict[int, int]
    # Whether a backup or a clone has started.
    has_copies: bool

    def __add__(self, other: "Balance") -> "Balance":
        return Balance(
            contributed=self.contributed + other.contributed,
            surviving=self.surviving + other.surviving,
            lost=self.lost + other.lost,
            live_joins=self.live_joins | other.live_joins,
            absent_joins=self.absent_joins | other.absent_joins,
            has_copies=self.has_copies or other.has_copies,
        )

    def compute_target(self, group: Contents, stripe_bounds: Bounds) -> Float64Array:
        """Return the receipts' average, without the entries that none of the disks of `group` has."""
        mass, everything = self.contributed.mass.copy(), self.surviving + self.lost
        weights = np.full(len(mass), self.contributed.weight_units / UNITS_PER_WEIGHT)
        if group.generation == everything.generation == self.contributed.generation:
            for index, (held, total) in enumerate(
                zip(group.compute_totals(), everything.compute_totals(), strict=True)
            ):
                if held.labels.list_missing(total.labels):
                    values = slice(*stripe_bounds[index : index + 2])
                    mass[values] -= total.mass - held.mass
                    weights[values] -= (total.weight_units - held.weight_units) / UNITS_PER_WEIGHT
        return self.contributed.model_copy(update={"mass": mass}).compute_average(weights)

    def list_lost_final_entries(self) -> list[str]:
        """Describe the entries that only lost disks had, although no lost author kept them as not final."""
        if self.lost.generation != self.surviving.generation:
            return []
        descriptions = []
        for index, (lost, total) in enumerate(zip(self.lost.stripes, self.surviving.compute_totals(), strict=True)):
            total.labels.add_ranges(each for entry in lost.entries for each in entry.list_ranges())
            final_labels = LabelSet(each for account in lost.accounts.values() for each in account.final.list_ranges())
            author_ids = {each.author_id for each in total.labels.list_missing(final_labels)}
            descriptions += [
                f"stripe {index} lost final entries of author {author_id:016x} with a destroyed disk"
                for author_id in sorted(author_ids - lost.unreplicated_author_ids)
            ]
        return descriptions


@dataclass(frozen=True, slots=True)
class Reconciliation:
    live_weight_units: int
    departed_weight_units: int
    # The largest difference from the joined weight: of live plus departed weight, or of the entries of any stripe.
    weight_error_units: int
    # Relative to the contributed mass, for the worst tensor. Training steps have no mass, so it is 0 if there are any.
    mass_drift: float
    # Each is a promise and a description.
    violations: list[tuple[str, str]]


def reconcile_balance(balance: Balance, scenario: Scenario, bounds: Bounds) -> Reconciliation:
    """Compare the disks, lost ones included, with the receipts."""
    contributed, everything = balance.contributed, balance.surviving + balance.lost
    totals, live_units = everything.compute_totals(), sum(balance.live_joins.values())
    departed_units = sum(units for join_id, units in balance.absent_joins.items() if join_id not in balance.live_joins)
    totals_units = [live_units + departed_units, *(total.weight_units for total in totals)]
    excess_units = max((units - contributed.weight_units for units in totals_units), key=abs)
    violations = [("exactly_once", text) for text in balance.list_lost_final_entries()]
    if excess_units:
        excess = excess_units / UNITS_PER_WEIGHT
        violations.append(("conservation", f"the disks' weight differs from the joined weight by {excess:+g}"))
    drift = 0.0
    if everything.generation == contributed.generation and not scenario.is_training:
        excess_mass = np.concatenate([total.mass for total in totals]) - contributed.mass
        reference = contributed.compute_average() * (contributed.weight_units / UNITS_PER_WEIGHT)
        drift = float(divide_norms(compute_norms(excess_mass, bounds), reference, bounds).max())
    tolerance = _PAIRS_MASS_TOLERANCE if scenario.settings.mixing == "pairs" else _MASS_TOLERANCE
    # Both copies of a disk keep its rounding remainder.
    if not drift <= (scenario.checks.target_error if balance.has_copies else tolerance):
        text = f"the disks' mass differs from the receipts by {drift:.3g} of its magnitude"
        violations.append(("conservation", text))
    return Reconciliation(live_units, departed_units, abs(excess_units), drift, violations)


def create_zero_amount(bounds: Bounds) -> Amount:
    return Amount(mass=np.zeros(bounds[-1]), weight_units=0)


def compute_worst_distances(estimates: Iterable[Float64Array], reference: Float64Array, bounds: Bounds) -> Float64Array:
    """Return the largest distance from `reference`, for the whole model and then for each tensor."""
    distances = [compute_norms(estimate - reference, bounds) for estimate in estimates]
    return np.asarray(np.max([np.zeros(len(bounds)), *distances], axis=0))


def divide_norms(norms: Float64Array, reference: Float64Array, bounds: Bounds) -> Float64Array:
    """Make the result of `compute_norms` relative to `reference`. An all-zero tensor keeps its absolute value."""
    magnitudes = compute_norms(reference, bounds)
    return norms / np.where(magnitudes > 0, magnitudes, 1.0)


def compute_worst_error(estimates: Iterable[Float64Array], target: Float64Array, bounds: Bounds) -> float:
    """Return the relative distance from `target` of the worst tensor of any of `estimates`."""
    return float(divide_norms(compute_worst_distances(estimates, target, bounds), target, bounds).max())


class ReceiptBook:
    """Follows one machine's joins, updates and lost disks, in the order of its history."""

    def __init__(self, bounds: Bounds) -> None:
        self.contributed = create_zero_amount(bounds)
        self.update_count = 0
        self.weights: dict[int, float] = {}
        # Breaches of the Saved promise.
        self.violations: list[str] = []
        self._published_model: Float64Array | None = None
        # A client has at most one unacknowledged update per peer.
        self._unacknowledged: dict[int, history.UpdateSent] = {}
        self._last_receipts: dict[int, Receipt] = {}
        # By update id, the steps whose scale is only an expected one: that scale, and the delta.
        self._unscaled_steps: dict[tuple[int, str], tuple[float, Float64Array]] = {}
        # By peer, the indexes of the updates whose receipts were final.
        self._final_indexes: dict[int, set[int]] = defaultdict(set)
        self._lost_disks: list[history.DiskLost] = []
        self._has_copies = False

    def add_record(self, record: history.Record) -> None:
        match record:
            case history.RunStarted():
                self._published_model = record.published_model
            case history.Published():
                self._contribute(0 * self.contributed.mass, 0, record.generation)
            case history.Joined():
                self.weights[record.peer] = record.weight
                base = self._published_model if record.generation and self._published_model is not None else 0.0
                units = round(Fraction(record.weight) * UNITS_PER_WEIGHT)
                self._contribute(record.weight * (record.model - base), units, record.generation)
            case history.UpdateSent():
                self._unacknowledged[record.peer] = record
            case history.UpdateAcknowledged():
                self._add_receipt(record.peer, record.receipt)
            case history.UpdateFinalized():
                self._add_final_receipt(record.peer, record.receipt)
            case history.DiskLost():
                self._check_disk(record.disk)
                self._lost_disks.append(record)
                for table in (self._unacknowledged, self._last_receipts, self._final_indexes):
                    table.pop(record.disk.peer, None)
            case history.DiskCopied():
                self._has_copies = True
                self.weights[record.disk.peer] = self.weights[record.source_peer]
                if record.disk.last_receipt:
                    self._last_receipts[record.disk.peer] = record.disk.last_receipt

    def build_balance(self, inspection: history.Inspected) -> Balance:
        """Check the inspected disks against their receipts, and return the balance for them as the only survivors."""
        for disk in inspection.disks:
            self._check_disk(disk)
        absent_disks = [
            *(each.disk for each in self._lost_disks),
            *(each for each in inspection.disks if each.has_left),
        ]
        return Balance(
            contributed=self.contributed,
            surviving=sum(inspection.group_contents, inspection.stopped_contents),
            lost=sum((each.contents for each in self._lost_disks), Contents()),
            live_joins=_list_joins([each for each in inspection.disks if not each.has_left]),
            absent_joins=_list_joins(absent_disks),
            has_copies=self._has_copies,
        )

    def _contribute(self, mass: Float64Array, weight_units: int, generation: int) -> None:
        model = self._published_model if generation else None
        self.contributed += Amount(mass=mass, weight_units=weight_units, generation=generation, model=model)

    def _add_receipt(self, peer: int, receipt: Receipt) -> None:
        """Count the update of a first receipt. A repeated receipt must equal the first."""
        update, last = self._unacknowledged.get(peer), self._last_receipts.get(peer)
        if update is None or update.update_id != receipt.update_id:
            if receipt != last:
                self.violations.append(f"peer {peer} answered a retry with {receipt}, expected {last}")
            return
        del self._unacknowledged[peer]
        self._last_receipts[peer] = receipt
        self.update_count += 1
        self._contribute(self.weights[peer] * receipt.scale * update.delta, 0, receipt.generation)
        if update.is_step:
            self._unscaled_steps[peer, receipt.update_id] = receipt.scale, update.delta
        elif receipt.scale != 1:
            self.violations.append(f"peer {peer} saved {receipt.update_id!r} with scale {receipt.scale!r}, expected 1")
        if receipt.update_index != (expected_index := last.update_index + 1 if last else 1):
            self.violations.append(
                f"peer {peer} saved {receipt.update_id!r} as update {receipt.update_index}, expected {expected_index}"
            )

    def _add_final_receipt(self, peer: int, receipt: Receipt) -> None:
        self._final_indexes[peer].add(receipt.update_index)
        if step := self._unscaled_steps.pop((peer, receipt.update_id), None):
            expected_scale, delta = step
            self._contribute(self.weights[peer] * (receipt.scale - expected_scale) * delta, 0, receipt.generation)

    def _check_disk(self, disk: Disk) -> None:
        update, receipt = self._unacknowledged.get(disk.peer), disk.last_receipt
        # An update whose acknowledgement was cut off counts if the disk has it.
        if update and receipt and receipt.update_id == update.update_id:
            self._add_receipt(disk.peer, receipt)
        if receipt != (expected := self._last_receipts.get(disk.peer)):
            self.violations.append(
                f"the last receipt on the disk of peer {disk.peer} is {receipt}, expected {expected}"
            )
        for first, last in disk.non_final_index_ranges:
            if indexes := self._final_indexes[disk.peer].intersection(range(first, last + 1)):
                self.violations.append(
                    f"update {min(indexes)} of peer {disk.peer} had a final receipt, but is not final on its disk"
                )


def _list_joins(disks: Sequence[Disk]) -> dict[int, int]:
    return {disk.join_id: disk.weight_units for disk in disks}
