"""The snapshot of disk format 1. Field order is the format; current classes are reused where their fields match.

Coded shares in the log are decoded against the estimate, so its arithmetic must stay bit-exact with pushsum 0.1.
"""

from dataclasses import dataclass
from typing import Any

import numpy as np

from pushsum.base.arrays import Array, Float32Array, Float64Array
from pushsum.codec.lattice import Decoding
from pushsum.ledger.ledger import Account, PeerObservation, ResumedMass
from pushsum.ledger.receipts import Receipts
from pushsum.ledger.shares import Contact
from pushsum.ledger.weights import to_float
from pushsum.serialization import Serializer
from pushsum.tensors.arithmetic import add_scaled
from pushsum.tensors.schema import TensorSchema

# (sender incarnation, number)
ShareId = tuple[int, int]


@dataclass
class Mass:
    """The mass `scale * values`, at offset `start` of the model. With weight, it spans the whole model."""

    values: Array
    scale: float
    start: int = 0

    def add_to(self, target: Float64Array, divisor: float = 1.0) -> None:
        add_scaled(target[self.start : self.start + len(self.values)], self.values, self.scale / divisor)


@dataclass
class Holding:
    estimate: Float64Array
    weight: int
    pending: Float64Array | None

    def add_mass(self, mass: Mass, weight: int, keeps_estimate: bool = False) -> None:
        self.weight += weight
        is_pending = keeps_estimate or self.weight == 0
        target, divisor = (self._get_pending(), 1.0) if is_pending else (self.estimate, to_float(self.weight))
        if weight == 0:
            mass.add_to(target, divisor)
            return
        ratio = np.multiply(mass.values, mass.scale / to_float(weight), dtype=np.float64)
        if not is_pending and weight > 8 * (self.weight - weight):
            target -= ratio
            target *= (self.weight - weight) / self.weight
            target += ratio
        else:
            ratio -= self.estimate
            add_scaled(target, ratio, to_float(weight) / divisor)

    def replace_estimate(self, mass: Mass, weight: int) -> None:
        ratio = np.multiply(mass.values, mass.scale / to_float(weight), dtype=np.float64)
        if self.weight:
            add_scaled(self._get_pending(), ratio - self.estimate, -to_float(self.weight))
        self.estimate = ratio
        self.weight += weight

    def _get_pending(self) -> Float64Array:
        if self.pending is None:
            self.pending = np.zeros(len(self.estimate))
        return self.pending


@dataclass
class HeldMass:
    """Stale mass, or a debt if `weight` is negative."""

    values: Float64Array
    weight: int


@dataclass
class OutgoingShare:
    """Reserved while `mass` is set, and then committed or aborted. Only the commit debits it."""

    receiver: Contact
    weight: int
    mass: Mass | None
    # For a handover, the state's `mass_version` when it was reserved.
    handover_version: int | None
    steps: Float32Array | None = None
    is_committed: bool = False
    staged_sequence: int = 0
    dormant_since: float | None = None


@dataclass
class IncomingShare:
    """Staged while `mass` is set, and then credited."""

    sender: Contact
    receiver_incarnation: int
    weight: int
    mass: Mass | None = None
    sender_sequence: int = 0
    mixed_at: float = 0.0
    dormant_since: float | None = None


@dataclass
class Incarnation:
    incarnation: int
    started_at: int
    # Here, a blob is one float64 vector, and no blob means no mass.
    resumed: ResumedMass | None
    sequence: int
    is_used: bool
    late_credits: list[ResumedMass]


@dataclass
class Ledger:
    joined_weight: int
    chain: list[Incarnation]
    # Here, the third field of an account is a share number, which the conversion discards.
    accounts: dict[tuple[int, int], Account]
    retired_count: int
    retired_outflow: int
    observations: dict[int, PeerObservation]
    joins: dict[int, int]
    join_holders: list[int]
    rollback_count: int

    def add_to_account(self, own_incarnation: int, other_incarnation: int, debit: int, credit: int) -> None:
        if any(entry.incarnation == own_incarnation for entry in self.chain[: self.retired_count]):
            self.retired_outflow += debit - credit
        else:
            account = self.accounts.setdefault((own_incarnation, other_incarnation), Account())
            account.debited += debit
            account.credited += credit

    def retire_accounts(self, incarnation_count: int) -> None:
        accounts, self.accounts, self.retired_count = self.accounts, {}, incarnation_count
        for key, account in accounts.items():
            self.add_to_account(*key, account.debited, account.credited)


@dataclass
class Profile:
    """All times of this format are on the swarm clock."""

    swarm_time: float
    # The time of the peer's round 0.
    origin: float | None
    mixed_at: float | None
    mean_partner_weight: float


@dataclass
class Addresses:
    view: tuple[str, ...]
    # The peers that check every restart.
    anchors: tuple[str, ...]
    lost: tuple[str, ...]


@dataclass
class State:
    swarm_id: str
    schema: TensorSchema
    joined_weight: int
    holding: Holding
    ledger: Ledger
    profile: Profile
    # pushsum 0.1 saved the `adopt` argument unchecked, and used its truth value.
    is_joining: Any
    has_adopted: bool
    has_left: bool
    held: list[HeldMass]
    outgoing: dict[ShareId, OutgoingShare]
    incoming: dict[ShareId, IncomingShare]
    # Lattice shares that are not yet decoded, and so not staged.
    partial: dict[ShareId, tuple[IncomingShare, Decoding]]
    receipts: Receipts
    checkpoint: bytes | None
    addresses: Addresses
    mass_version: int


SNAPSHOT_SERIALIZER: Serializer[State] = Serializer(State)
