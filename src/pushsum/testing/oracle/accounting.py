"""The checker's own bookkeeping: what receipts say exists, against what disks hold.

It imports none of the peer's code, so that a mistake in the peer's ledger cannot cancel itself here.
"""

import itertools
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass
from fractions import Fraction

import numpy as np

from pushsum.arrays import Bounds, Float64Array
from pushsum.results import Receipt
from pushsum.testing.oracle import history
from pushsum.testing.oracle.history import Amount, Disk, Model
from pushsum.testing.oracle.projection import compute_norms

UNITS_PER_WEIGHT = 2**64
MASS_TOLERANCE = 1e-12
# How many shares may have had the opposite outcome of the one that the remaining disks suggest.
_MAX_REVERSED_SHARE_COUNT = 3


class DiskTotals(Model):
    """The sum of some disks, and their open shares."""

    holdings: Amount
    committed: dict[str, Amount]
    cursors: dict[str, int]

    def __add__(self, other: "DiskTotals") -> "DiskTotals":
        return DiskTotals(
            holdings=self.holdings + other.holdings,
            committed=self.committed | other.committed,
            cursors=_merge_cursors([self.cursors, other.cursors]),
        )

    def list_in_flight_ids(self) -> set[str]:
        """Return the shares that one of these disks debited and none has credited."""
        parts = {share_id: share_id.rpartition(":") for share_id in self.committed}
        return {key for key, (channel, _, number) in parts.items() if int(number) > self.cursors.get(channel, 0)}

    def compute_total(self) -> Amount:
        """Return the holdings, with the shares that are in flight to one of these disks."""
        receivers = {channel.partition(":")[2] for channel in self.cursors}
        share_ids = [share_id for share_id in sorted(self.list_in_flight_ids()) if share_id.split(":")[1] in receivers]
        return sum((self.committed[share_id] for share_id in share_ids), self.holdings)


def _merge_cursors(parts: list[dict[str, int]]) -> dict[str, int]:
    return dict(sorted((item for cursors in parts for item in cursors.items()), key=lambda item: item[1]))


class Balance(Model):
    """Both sides of the conservation equation. Balances of several machines add up."""

    contributed: Amount
    live: DiskTotals
    lost: DiskTotals
    # Shares that were open with an overwritten disk. Its copy may have settled them, which erases the outcome.
    ambiguous: dict[str, Amount]

    def __add__(self, other: "Balance") -> "Balance":
        return Balance(
            contributed=self.contributed + other.contributed,
            live=self.live + other.live,
            lost=self.lost + other.lost,
            ambiguous=self.ambiguous | other.ambiguous,
        )


@dataclass(frozen=True, slots=True)
class Reconciliation:
    live: Amount
    # What was on the lost disks, plus the shares in flight to or from them.
    departed: Amount
    excess_weight_units: int
    # Relative to the contributed mass, for the worst tensor.
    mass_drift: float

    def list_violations(self) -> list[str]:
        violations = []
        if self.excess_weight_units:
            excess = self.excess_weight_units / UNITS_PER_WEIGHT
            violations.append(f"the disks' weight differs from the joined weight by {excess:+g}")
        if self.departed.weight_units < 0:
            violations.append(f"the departed weight is negative: {self.departed.weight_units / UNITS_PER_WEIGHT:g}")
        if not self.mass_drift <= MASS_TOLERANCE:
            violations.append(f"the disks' mass differs from the receipts by {self.mass_drift:.3g} of its magnitude")
        return violations


def reconcile_balance(balance: Balance, bounds: Bounds) -> Reconciliation:
    """Compare the disks with the receipts. An ambiguous share counts whole or not at all, whichever fits."""
    live = balance.live.compute_total()
    everything = balance.live + balance.lost
    departed = everything.compute_total() - live
    counted_ids = everything.list_in_flight_ids()
    excess = live + departed - balance.contributed
    correction = zero = create_zero_amount(bounds)
    reversals = [zero - share if key in counted_ids else share for key, share in balance.ambiguous.items()]

    def compute_drift(correction: Amount) -> float:
        norms = compute_norms(excess.mass + correction.mass, bounds)
        return float(divide_norms(norms, balance.contributed.mass, bounds).max())

    for count in range(_MAX_REVERSED_SHARE_COUNT + 1):
        candidates = (
            sum(shares, zero)
            for shares in itertools.combinations(reversals, count)
            if sum(share.weight_units for share in shares) == -excess.weight_units
        )
        if match := next((candidate for candidate in candidates if compute_drift(candidate) <= MASS_TOLERANCE), None):
            correction = match
            break
    return Reconciliation(
        live, departed + correction, excess.weight_units + correction.weight_units, compute_drift(correction)
    )


def create_zero_amount(bounds: Bounds) -> Amount:
    return Amount(mass=np.zeros(bounds[-1]), weight_units=0)


def sum_disks(disks: Collection[Disk], bounds: Bounds) -> DiskTotals:
    return DiskTotals(
        holdings=sum((disk.holdings for disk in disks), create_zero_amount(bounds)),
        committed={share_id: share for disk in disks for share_id, share in disk.committed.items()},
        cursors=_merge_cursors([disk.cursors for disk in disks]),
    )


def compute_average(amount: Amount) -> Float64Array:
    """Return mass over weight, or zeros if there is no weight."""
    return amount.mass * (UNITS_PER_WEIGHT / amount.weight_units if amount.weight_units else 0.0)


def compute_worst_distances(estimates: Iterable[Float64Array], reference: Float64Array, bounds: Bounds) -> Float64Array:
    """Return the largest distance from `reference`, for the whole model and then for each tensor."""
    distances = [compute_norms(estimate - reference, bounds) for estimate in estimates]
    return np.asarray(np.max([np.zeros(len(bounds)), *distances], axis=0))


def divide_norms(norms: Float64Array, reference: Float64Array, bounds: Bounds) -> Float64Array:
    """Make the result of `compute_norms` relative to `reference`. An all-zero tensor keeps its absolute value."""
    magnitudes = compute_norms(reference, bounds)
    return norms / np.where(magnitudes > 0, magnitudes, 1.0)


@dataclass(slots=True)
class _Copy:
    """A backup or clone whose mass exists twice until one of `peers` rolls back."""

    disk: Disk
    peers: set[int]
    # Nobody has to object once either disk is lost, or if the overwritten disk's weight had not moved.
    must_be_detected: bool


class ReceiptBook:
    """Follows one machine's joins, updates and lost disks, in the order of its history."""

    def __init__(self, bounds: Bounds) -> None:
        self.contributed = create_zero_amount(bounds)
        self.lost = sum_disks([], bounds)
        self.update_count = 0
        # Breaches of the Saved promise.
        self.violations: list[str] = []
        self._bounds = bounds
        self._weights: dict[int, float] = {}
        # A client has at most one unacknowledged update per peer.
        self._unacknowledged: dict[int, history.UpdateSent] = {}
        self._last_receipts: dict[int, Receipt] = {}
        self._last_lost_disks: dict[int, Disk] = {}
        self._undetected_copies: list[_Copy] = []
        self._ambiguous: dict[str, Amount] = {}

    def add_record(self, record: history.Record) -> None:
        match record:
            case history.Joined():
                self._weights[record.peer] = record.weight
                units = round(Fraction(record.weight) * UNITS_PER_WEIGHT)
                self.contributed += Amount(mass=record.weight * record.model, weight_units=units)
            case history.UpdateSent():
                self._unacknowledged[record.peer] = record
            case history.UpdateAcknowledged():
                self._add_receipt(record.peer, record.receipt)
            case history.DiskLost():
                self._add_lost_disk(record.disk)
            case history.DiskCopied():
                self._add_copy(record)

    def compute_remainder(self) -> Amount:
        """Return what the receipts leave for the live disks, ignoring shares in flight with a lost one."""
        return self.contributed - self.lost.holdings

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
        self.contributed += Amount(mass=self._weights[peer] * receipt.scale * update.delta, weight_units=0)
        if receipt.update_index != (expected_index := last.update_index + 1 if last else 1):
            self.violations.append(
                f"peer {peer} saved {receipt.update_id!r} as update {receipt.update_index}, expected {expected_index}"
            )

    def _add_lost_disk(self, disk: Disk) -> None:
        self._check_disk(disk)
        self._unacknowledged.pop(disk.peer, None)
        self._last_receipts.pop(disk.peer, None)
        self._last_lost_disks[disk.peer] = disk
        self.lost += sum_disks([disk], self._bounds)
        for copy in self._undetected_copies:
            if disk.peer in copy.peers:
                copy.peers.remove(disk.peer)
                copy.must_be_detected = False

    def _add_copy(self, record: history.DiskCopied) -> None:
        self._weights[record.disk.peer] = self._weights[record.source_peer]
        if record.disk.last_receipt:
            self._last_receipts[record.disk.peer] = record.disk.last_receipt
        copy = _Copy(record.disk, {record.source_peer, record.disk.peer}, must_be_detected=True)
        self._undetected_copies.append(copy)
        if record.disk.peer == record.source_peer:
            overwritten = self._last_lost_disks[record.source_peer]
            copy.must_be_detected = overwritten.holdings.weight_units != record.disk.holdings.weight_units
            self._ambiguous |= overwritten.committed

    def build_balance(self, disks: Sequence[Disk]) -> Balance:
        """Check `disks` against their receipts, and return the balance for them as the only live disks."""
        for disk in disks:
            self._check_disk(disk)
        live = sum_disks(disks, self._bounds)
        if self._undetected_copies:
            self._ambiguous |= {key: share for key, share in live.committed.items() if key in self.lost.committed}
        lost = self.lost.model_copy()
        for copy in self._undetected_copies:
            if not copy.must_be_detected:
                # The lost disk's mass lives on in the copy.
                lost.holdings -= copy.disk.holdings
        return Balance(contributed=self.contributed, live=live, lost=lost, ambiguous=self._ambiguous)

    def has_undetected_copy(self) -> bool:
        """Return whether, at the last `build_balance`, an old copy still held mass that exists twice."""
        return any(copy.must_be_detected for copy in self._undetected_copies)

    def _check_disk(self, disk: Disk) -> None:
        update, receipt = self._unacknowledged.get(disk.peer), disk.last_receipt
        # An update whose acknowledgement was cut off counts if the disk has it.
        if update and receipt and receipt.update_id == update.update_id:
            self._add_receipt(disk.peer, receipt)
        if receipt != (expected := self._last_receipts.get(disk.peer)):
            self.violations.append(
                f"the last receipt on the disk of peer {disk.peer} is {receipt}, expected {expected}"
            )
        self._undetected_copies = [
            copy
            for copy in self._undetected_copies
            if disk.peer not in copy.peers or disk.rollback_count <= copy.disk.rollback_count
        ]
