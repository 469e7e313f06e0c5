"""The snapshot of disk format 1. Field order is the format; a field of type `Any` is read and not used.

Coded shares in the log are decoded against the estimate, so its arithmetic must stay bit-exact with pushsum 0.1.
"""

from dataclasses import dataclass, field
from typing import Any

import numpy as np

from pushsum.base.arrays import Array, Float32Array, Float64Array
from pushsum.base.contacts import Contact
from pushsum.base.receipts import Receipts
from pushsum.base.weights import to_float
from pushsum.serialization import Serializer
from pushsum.storage.migrations.format2.state import PeerObservation
from pushsum.storage.migrations.lattice.decoder import Decoding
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
    resumed: Any
    sequence: Any
    is_used: bool
    late_credits: Any


@dataclass
class Ledger:
    joined_weight: int
    chain: list[Incarnation]
    accounts: Any
    retired_count: Any
    retired_outflow: Any
    observations: dict[int, PeerObservation]
    joins: Any
    join_holders: Any
    rollback_count: int
    # The peer id before the first rollback, if that is in the log.
    former_peer_id: int | None = field(default=None, metadata={"is_serialized": False})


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
