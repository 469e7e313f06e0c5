"""The checker's own bookkeeping: what receipts say exists, against what disks hold.

It imports none of the peer's code, so that a mistake in the peer's ledger cannot cancel itself here.
"""

from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass
from fractions import Fraction

import numpy as np

from pushsum.base.arrays import Bounds, Float64Array
from pushsum.results import Receipt
from pushsum.testing.oracle import history
from pushsum.testing.oracle.history import Amount, Channels, Disk, Model
from pushsum.testing.oracle.projection import compute_norms

UNITS_PER_WEIGHT = history.UNITS_PER_WEIGHT
MASS_TOLERANCE = 1e-12


class DiskTotals(Channels):
    """The sum of some disks, and their open shares."""

    holdings: Amount

    def __add__(self, other: "DiskTotals") -> "DiskTotals":
        return DiskTotals(holdings=self.holdings + other.holdings, **dict(_merge_channels([self, other])))

    def compute_total(self) -> Amount:
        """Return the holdings, with the shares that are in flight from one of these disks to the same or another."""
        channels: Channels = self
        opened_ids: set[str] = set()
        # Handover records in flight hold outboxes and inboxes, which decide what else is in flight.
        while records_share_ids := _select_in_flight(channels, channels.handovers.keys() - opened_ids):
            opened_ids.update(records_share_ids)
            channels = _merge_channels([channels, *(channels.handovers[share_id] for share_id in records_share_ids)])
        share_ids = _select_in_flight(channels, channels.committed)
        return sum((channels.committed[share_id] for share_id in share_ids), self.holdings)


def _merge_channels(parts: Iterable[Channels]) -> Channels:
    merged = Channels()
    for part in parts:
        merged.committed.update(part.committed)
        merged.handovers.update(part.handovers)
        merged.refund_ids.update(part.refund_ids)
        for channel_id, number in part.cursors.items():
            merged.cursors[channel_id] = max(number, merged.cursors.get(channel_id, 0))
    return merged


def _select_in_flight(channels: Channels, share_ids: Iterable[str]) -> list[str]:
    """Return the shares that an inbox of `channels` has yet to credit."""
    receivers = {channel_id.partition(":")[2] for channel_id in channels.cursors}

    def is_due(share_id: str) -> bool:
        return share_id.split(":")[1] in receivers and not _is_credited(channels, share_id)

    return sorted(each for each in share_ids if is_due(each) and is_due(channels.refund_ids.get(each, each)))


def _is_credited(channels: Channels, share_id: str) -> bool:
    channel_id, _, number = share_id.rpartition(":")
    return int(number) <= channels.cursors.get(channel_id, 0)


def _has_delivered_since(original: Disk, backup: Disk) -> bool:
    """Return whether another peer has acknowledged a share that `original` committed after `backup` was taken."""
    return any(
        f"{channel_id}:{number}" not in original.committed
        for channel_id, count in original.commit_counts.items()
        if (number := backup.commit_counts.get(channel_id, 0) + 1) <= count
    )


class Balance(Model):
    """Both sides of the conservation equation. Balances of several machines add up."""

    contributed: Amount
    live: DiskTotals
    lost: DiskTotals

    def __add__(self, other: "Balance") -> "Balance":
        return Balance(
            contributed=self.contributed + other.contributed, live=self.live + other.live, lost=self.lost + other.lost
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
    """Compare the disks with the receipts."""
    live, total = balance.live.compute_total(), (balance.live + balance.lost).compute_total()
    excess = total - balance.contributed
    drifts = divide_norms(compute_norms(excess.mass, bounds), balance.contributed.mass, bounds)
    return Reconciliation(live, total - live, excess.weight_units, float(drifts.max()))


def create_zero_amount(bounds: Bounds) -> Amount:
    return Amount(mass=np.zeros(bounds[-1]), weight_units=0)


def sum_disks(disks: Collection[Disk], bounds: Bounds) -> DiskTotals:
    holdings = sum((disk.holdings for disk in disks), create_zero_amount(bounds))
    return DiskTotals(holdings=holdings, **dict(_merge_channels(disks)))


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
    # Nobody has to object once either disk is lost, or if the overwritten disk had delivered nothing since the backup.
    must_be_detected: bool
    # The original or the clone, whichever was lost first.
    lost_disk: Disk | None = None


class ReceiptBook:
    """Follows one machine's joins, updates and lost disks, in the order of its history."""

    def __init__(self, bounds: Bounds) -> None:
        self.contributed = create_zero_amount(bounds)
        self.lost = sum_disks([], bounds)
        self.update_count = 0
        self.published_model: Float64Array | None = None
        # Breaches of the Saved promise.
        self.violations: list[str] = []
        self._bounds = bounds
        self._weights: dict[int, float] = {}
        # A client has at most one unacknowledged update per peer.
        self._unacknowledged: dict[int, history.UpdateSent] = {}
        self._last_receipts: dict[int, Receipt] = {}
        self._last_lost_disks: dict[int, Disk] = {}
        self._undetected_copies: list[_Copy] = []

    def add_record(self, record: history.Record) -> None:
        match record:
            case history.RunStarted():
                self.published_model = record.published_model
            case history.Published():
                self._contribute(np.zeros(self._bounds[-1]), 0, record.generation)
            case history.Joined():
                self._weights[record.peer] = record.weight
                units = round(Fraction(record.weight) * UNITS_PER_WEIGHT)
                self._contribute(record.weight * record.model, units, record.generation)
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

    def _contribute(self, mass: Float64Array, weight_units: int, generation: int) -> None:
        model = self.published_model if generation else None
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
        self._contribute(self._weights[peer] * receipt.scale * update.delta, 0, receipt.generation)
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
                copy.must_be_detected, copy.lost_disk = False, copy.lost_disk or disk

    def _add_copy(self, record: history.DiskCopied) -> None:
        self._weights[record.disk.peer] = self._weights[record.source_peer]
        if record.disk.last_receipt:
            self._last_receipts[record.disk.peer] = record.disk.last_receipt
        copy = _Copy(record.disk, {record.source_peer, record.disk.peer}, must_be_detected=True)
        self._undetected_copies.append(copy)
        if record.disk.peer == record.source_peer:
            copy.lost_disk = self._last_lost_disks[record.source_peer]
            copy.must_be_detected = _has_delivered_since(copy.lost_disk, record.disk)

    def build_balance(self, disks: Sequence[Disk]) -> Balance:
        """Check `disks` against their receipts, and return the balance for them as the only live disks."""
        for disk in disks:
            self._check_disk(disk)
        live = sum_disks(disks, self._bounds)
        lost = self.lost.model_copy()
        for copy in self._undetected_copies:
            if copy.lost_disk is not None and not copy.must_be_detected:
                # The other disk also holds the copied mass, and each share that both have credited since.
                lost.holdings -= copy.disk.holdings
                for share_id, share in (live.committed | lost.committed).items():
                    is_repeated = _is_credited(copy.lost_disk, share_id) and _is_credited(live, share_id)
                    if is_repeated and not _is_credited(copy.disk, share_id):
                        lost.holdings -= share
        return Balance(contributed=self.contributed, live=live, lost=lost)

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
