"""Everything that a peer keeps on disk. Only `transitions.apply_record` changes it."""

import math
from dataclasses import dataclass, field

import numpy as np

from pushsum.arrays import Array, Float64Array
from pushsum.errors import CorruptDataError
from pushsum.protocol.holding import Holding
from pushsum.protocol.ledger import Ledger
from pushsum.protocol.receipts import Receipts
from pushsum.protocol.records import ContactsSaved, ProfileSaved
from pushsum.protocol.shares import HeldMass, IncomingShare, OutgoingShare, PartialShare, ShareId
from pushsum.protocol.weights import to_units
from pushsum.serialization import Serializer
from pushsum.tensors import mass
from pushsum.tensors.schema import TensorSchema


@dataclass(slots=True)
class PeerState:
    swarm_id: str
    schema: TensorSchema
    # The `weight` argument of the join, which multiplies every update.
    joined_weight: int
    holding: Holding
    ledger: Ledger
    profile: ProfileSaved
    is_joining: bool
    has_adopted: bool = False
    has_left: bool = False
    held: list[HeldMass] = field(default_factory=list)
    outgoing: dict[ShareId, OutgoingShare] = field(default_factory=dict)
    incoming: dict[ShareId, IncomingShare] = field(default_factory=dict)
    partial: dict[ShareId, PartialShare] = field(default_factory=dict)
    receipts: Receipts = field(default_factory=Receipts)
    checkpoint: bytes | None = None
    contacts: ContactsSaved = field(default_factory=ContactsSaved)
    # Counts the changes to `holding`.
    mass_version: int = 0

    def compute_mass(self) -> Float64Array:
        """Return the mass that this disk owns. A share counts for its sender until committed, then for nobody
        until credited.
        """
        total = self.holding.compute_mass()
        for held in self.held:
            total += held.mass
        return total

    def compute_weight(self) -> int:
        return self.holding.weight + sum(held.weight for held in self.held)

    def compute_owed_weight(self) -> int:
        return -sum(min(held.weight, 0) for held in self.held)

    def compute_free_weight(self) -> int:
        """Return the weight that is not reserved for an open share."""
        return self.holding.weight - sum(share.weight for share in self.outgoing.values() if share.mass is not None)

    def has_reserved_share(self) -> bool:
        return any(share.mass is not None and share.weight for share in self.outgoing.values())

    def verify(self) -> None:
        """Raise CorruptDataError unless the ledger explains the weight and the estimate is finite."""
        balance, weight = self.ledger.compute_balance(), self.compute_weight()
        if balance != weight or self.compute_free_weight() < 0:
            raise CorruptDataError(f"the ledger's balance is {balance} units of weight, but the peer holds {weight}")
        if not math.isfinite(mass.compute_max_magnitude(self.holding.estimate)):
            raise CorruptDataError("the saved estimate is not finite")


STATE_SERIALIZER: Serializer[PeerState] = Serializer(PeerState)


def create_state(swarm_id: str, schema: TensorSchema, model: Array, weight: float, adopt: bool) -> PeerState:
    """Return the state of a new peer. One that adopts has no weight until it has fetched an estimate."""
    units = to_units(weight)
    initial_weight = 0 if adopt else units
    return PeerState(
        swarm_id=swarm_id,
        schema=schema,
        joined_weight=units,
        holding=Holding(model.astype(np.float64), initial_weight),
        ledger=Ledger(initial_weight),
        profile=ProfileSaved(0.0, None, None, 0.0),
        is_joining=adopt,
    )
