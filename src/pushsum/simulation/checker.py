"""Holds a simulated swarm to its promises, with accounts of its own.

For each disk the checker derives the expected weight and mass from what clients submitted and from what receivers
staged, and compares them with the peer's after every step. A share is debited at most once, by exactly what was
staged, and credited at most once, only while its debit exists. Together these imply that the total is conserved.
"""

import copy
import dataclasses
from collections import Counter
from dataclasses import dataclass, field
from fractions import Fraction

import numpy as np
import xxhash

from pushsum.arrays import Array, Float64Array
from pushsum.ledger.shares import ShareId
from pushsum.ledger.state import STATE_SERIALIZER, PeerState
from pushsum.protocol import records
from pushsum.results import Receipt

MASS_TOLERANCE = 1e-12
# A documented limit: for a fork more starts ago than this, a peer owes the exact weight but an estimated mass.
_EXACT_DEBT_START_COUNT = 4
# The records that make one copy of a disk later than another.
_CHANGE_RECORDS = (
    records.UpdateSaved,
    records.ShareReceived,
    records.ShareRefined,
    records.ShareCommitted,
    records.ShareCredited,
    records.SequenceAdvanced,
)


class PromiseViolationError(Exception):
    """The swarm broke a promise. `promise` names it."""

    def __init__(self, promise: str, details: str) -> None:
        super().__init__(f"{promise}: {details}")
        self.promise = promise


def require(condition: bool, promise: str, details: str) -> None:
    if not condition:
        raise PromiseViolationError(promise, details)


@dataclass(frozen=True, slots=True)
class Amount:
    """Weight in units of 2**-64, and mass."""

    weight: int
    mass: Float64Array

    def __add__(self, other: "Amount") -> "Amount":
        return Amount(self.weight + other.weight, self.mass + other.mass)

    def __sub__(self, other: "Amount") -> "Amount":
        return Amount(self.weight - other.weight, self.mass - other.mass)


@dataclass(frozen=True, slots=True)
class Start:
    """One start of a peer, with everything that it would owe if its disk were an old copy."""

    incarnation: int
    wall_time: int
    change_count: int
    owed: Amount
    staged_ids: frozenset[ShareId]


@dataclass(slots=True)
class Version:
    """What a disk must hold after one batch of records. The containers are replaced, never modified."""

    held: Amount
    has_joined: bool
    # The hash of the serialized state. 0 stands for a directory with no state, and None for one that is unknown.
    digest: int | None = None
    receipts: dict[str, Receipt] = field(default_factory=dict)
    staged_ids: frozenset[ShareId] = frozenset()
    committed_ids: frozenset[ShareId] = frozenset()
    credited_ids: frozenset[ShareId] = frozenset()
    change_count: int = 0
    starts: tuple[Start, ...] = ()
    # The peer drops a start at which it did nothing.
    is_start_used: bool = False
    # The incarnations that were found to have resumed an old disk.
    rollbacks: frozenset[int] = frozenset()

    @property
    def peer_id(self) -> int | None:
        return self.starts[0].incarnation if self.starts else None


@dataclass(eq=False, slots=True)
class Member:
    """What one client joined with and submitted. Copies of its disk share this."""

    model: Array
    weight: float
    updates: dict[str, Array] = field(default_factory=dict)
    started_copy_count: int = 0

    @property
    def units(self) -> int:
        return round(Fraction(self.weight) * 2**64)

    def compute_contribution(self, values: Array) -> Amount:
        return Amount(self.units, self.weight * values.astype(np.float64))


@dataclass(eq=False, slots=True)
class History:
    """The versions that one disk may hold after a crash, from the last synced to the newest."""

    name: str
    member: Member
    versions: list[Version]
    acknowledged_receipts: dict[str, Receipt] = field(default_factory=dict)

    @property
    def current(self) -> Version:
        return self.versions[-1]


class Checker:
    def __init__(self) -> None:
        # Every disk that has run, lost ones included.
        self.histories: list[History] = []
        self.shares: dict[ShareId, Amount] = {}
        # The largest mass that any disk has held, which bounds the rounding error of all.
        self.magnitude = 0.0
        self.record_counts: Counter[str] = Counter()

    def add_member(self, name: str, member: Member, state: PeerState, *, adopt: bool) -> History:
        """Track a new disk whose first snapshot, `state`, is about to be written."""
        nothing = Amount(0, np.zeros(len(member.model)))
        joined = Version(nothing if adopt else member.compute_contribution(member.model), has_joined=not adopt)
        history = History(name, member, [Version(nothing, has_joined=False, digest=0), joined])
        self.histories.append(history)
        self._check_holdings(history, state)
        self.remember_state(history, state)
        return history

    def add_copy(self, name: str, source: History, version: Version) -> History:
        """Track a restored backup or a clone that is about to start."""
        source.member.started_copy_count += 1
        self.histories.append(History(name, source.member, [version]))
        return self.histories[-1]

    def check_step(self, history: History, batch: list[records.Record], state: PeerState) -> None:
        """Check `state` after a step that produced `batch`, before that is saved."""
        if batch:
            history.versions.append(copy.copy(history.current))
            history.current.digest = None
            for record in batch:
                self.record_counts[type(record).__name__] += 1
                self._apply_record(history, record, state)
        self._check_holdings(history, state)

    def remember_state(self, history: History, state: PeerState) -> None:
        """Allow recovery to return exactly `state`. This is costly, and needed only if the peer may stop here."""
        history.current.digest = history.current.digest or _compute_digest(state)

    def mark_synced(self, history: History) -> None:
        del history.versions[:-1]

    def check_receipt(self, history: History, receipt: Receipt) -> None:
        """Check a receipt that has reached the client."""
        is_saved = history.current.receipts.get(receipt.update_id) == receipt
        require(is_saved, "saved", f"{history.name} returned {receipt}, which it never logged")
        history.acknowledged_receipts[receipt.update_id] = receipt

    def check_recovery(self, history: History, state: PeerState | None) -> None:
        """Check the `state` that a stopped peer's disk holds, and forget the versions that it lost."""
        digest = 0 if state is None else _compute_digest(state)
        lost_commits = history.current.committed_ids
        while history.versions and history.current.digest != digest:
            history.versions.pop()
        require(bool(history.versions), "recovery", f"{history.name} matches no state since its last sync bit for bit")
        lost_updates = history.acknowledged_receipts.keys() - history.current.receipts.keys()
        require(not lost_updates, "saved", f"{history.name} lost the acknowledged updates {sorted(lost_updates)}")
        for share_id in lost_commits - history.current.committed_ids:
            is_credited = any(share_id in other.current.credited_ids for other in self.histories)
            require(
                not is_credited or self._is_committed(share_id),
                "saved",
                f"{history.name} lost its debit of share {share_id}, which has been credited",
            )

    def check_handover(self, history: History) -> None:
        """Check that a peer whose `leave` or `suspend` has returned holds nothing."""
        held = history.current.held
        is_empty = held.weight == 0 and np.abs(held.mass).max() <= MASS_TOLERANCE * self.magnitude
        require(bool(is_empty), "handover", f"{history.name} kept {held.weight} units or some mass")

    def _check_holdings(self, history: History, state: PeerState) -> None:
        expected, weight, mass = history.current.held, state.compute_weight(), state.compute_mass()
        if weight != expected.weight:
            raise PromiseViolationError("weight", f"{history.name} holds {weight} units, expected {expected.weight}")
        self.magnitude = max(self.magnitude, float(np.abs(expected.mass).max()))
        if not (error := np.abs(mass - expected.mass).max()) <= MASS_TOLERANCE * self.magnitude:
            raise PromiseViolationError("mass", f"{history.name} is off by {error:.3g} of {self.magnitude:.3g}")

    def get_committed_ids(self) -> set[ShareId]:
        return {share_id for history in self.histories for share_id in history.current.committed_ids}

    def _is_committed(self, share_id: ShareId) -> bool:
        return any(share_id in history.current.committed_ids for history in self.histories)

    def _apply_record(self, history: History, record: records.Record, state: PeerState) -> None:
        version, member = history.current, history.member
        version.change_count += isinstance(record, _CHANGE_RECORDS)
        match record:
            case records.Started():
                start = Start(
                    record.incarnation, record.started_at, version.change_count, version.held, version.staged_ids
                )
                kept = version.starts if version.is_start_used or len(version.starts) == 1 else version.starts[:-1]
                version.starts, version.is_start_used = (*kept, start) if version.has_joined else (start,), False
            case records.Thawed():
                version.is_start_used = True
            case records.Adopted():
                require(not version.has_joined, "weight", f"{history.name} joined twice")
                version.held += member.compute_contribution(member.model if record.values is None else record.values)
                version.has_joined = True
            case records.UpdateSaved():
                update_id = record.receipt.update_id
                require(update_id not in version.receipts, "saved", f"{history.name} applied {update_id} twice")
                version.is_start_used = True
                version.receipts = version.receipts | {update_id: record.receipt}
                version.held += Amount(
                    0, member.compute_contribution(member.updates[update_id]).mass * record.receipt.scale
                )
            case records.ShareReceived():
                self._stage_share(version, (record.sender.incarnation, record.number), state)
            case records.ShareRefined():
                self._stage_share(version, record.share_id, state)
            case records.ShareCommitted():
                self._debit_share(history, record.share_id)
            case records.ShareCredited():
                self._credit_share(history, record.share_id)
            case records.RolledBack():
                self._roll_back(history, record)

    def _stage_share(self, version: Version, share_id: ShareId, state: PeerState) -> None:
        version.staged_ids |= {share_id}
        # The share is gone if the same batch aborted it.
        if (share := state.incoming.get(share_id)) is not None and share.mass is not None:
            mass = np.zeros(len(version.held.mass))
            mass[share.mass.start : share.mass.start + len(share.mass.values)] = share.mass.values
            self.shares[share_id] = Amount(share.weight, mass * share.mass.scale)

    def _debit_share(self, history: History, share_id: ShareId) -> None:
        version = history.current
        require(share_id in self.shares, "exactly-once", f"{history.name} committed {share_id}, which nobody staged")
        require(share_id not in version.committed_ids, "exactly-once", f"{history.name} debited {share_id} twice")
        self.record_counts["weightless_commits"] += self.shares[share_id].weight == 0
        version.committed_ids |= {share_id}
        version.held -= self.shares[share_id]

    def _credit_share(self, history: History, share_id: ShareId) -> None:
        version = history.current
        require(self._is_committed(share_id), "exactly-once", f"{history.name} credited {share_id} without a debit")
        require(share_id not in version.credited_ids, "exactly-once", f"{history.name} credited {share_id} twice")
        share = self.shares[share_id]
        version.credited_ids |= {share_id}
        version.held += share
        version.starts = tuple(
            dataclasses.replace(start, owed=start.owed + share) if share_id in start.staged_ids else start
            for start in version.starts
        )

    def _roll_back(self, history: History, record: records.RolledBack) -> None:
        version, member = history.current, history.member
        branch = version.starts[record.fork_depth :]
        version.rollbacks |= {branch[0].incarnation}
        version.is_start_used |= len(branch) > 1
        rollbacks = {fork for other in self.histories if other.member is member for fork in other.current.rollbacks}
        require(
            len(rollbacks) <= member.started_copy_count,
            "honest restart",
            f"{history.name} makes {len(rollbacks)} rollbacks for {member.started_copy_count} copies of its disk",
        )
        owed = branch[0].owed
        if len(branch) > _EXACT_DEBT_START_COUNT:
            owed = Amount(owed.weight, record.owed_mass.copy())
        version.held -= owed
        # What is written off now cannot be owed again for a later fork.
        version.starts = tuple(dataclasses.replace(start, owed=start.owed - owed) for start in branch)


def _compute_digest(state: PeerState) -> int:
    return xxhash.xxh3_64_intdigest(b"".join(STATE_SERIALIZER.encode(state)))
