"""The oracle's data: what each disk must hold, derived from what clients submitted and from the shares that moved."""

from dataclasses import dataclass, field, replace
from fractions import Fraction
from typing import NamedTuple

from pushsum.base.arrays import Array, Float64Array
from pushsum.ledger.channels import Channel
from pushsum.results import Receipt

UNITS_PER_WEIGHT = 2**64
MASS_TOLERANCE = 1e-12
# A share's channel, and its number on it.
ShareId = tuple[Channel, int]


class PromiseViolationError(Exception):
    """The swarm broke a promise. `promise` names the check."""

    def __init__(self, promise: str, details: str) -> None:
        super().__init__(f"{promise}: {details}")
        self.promise = promise


def require(condition: object, promise: str, details: str) -> None:
    if not condition:
        raise PromiseViolationError(promise, details)


class Generation(NamedTuple):
    number: int
    model: Float64Array


@dataclass(slots=True)
class Amount:
    """Weight in units of 2**-64, and the mass `scale * mass` on the values from `offset` on."""

    weight: int
    mass: Float64Array
    offset: int = 0
    scale: float = 1.0
    generation: Generation | None = None

    @property
    def generation_number(self) -> int:
        return self.generation.number if self.generation else 0

    def add(self, other: "Amount", sign: int = 1) -> "Amount":
        """Add in place to this amount, which spans the whole model, and return it.

        The sum is in the later generation, in which the other amount counts as its weight times the model.
        """
        if other.generation and self.generation_number < other.generation.number:
            self.mass, self.generation = self.weight / UNITS_PER_WEIGHT * other.generation.model, other.generation
        elif self.generation and other.generation_number < self.generation.number:
            other = Amount(other.weight, self.generation.model, scale=other.weight / UNITS_PER_WEIGHT)
        self.weight += sign * other.weight
        self.mass[other.offset : other.offset + len(other.mass)] += (sign * other.scale) * other.mass
        return self

    def copy(self) -> "Amount":
        return Amount(self.weight, self.mass.copy(), generation=self.generation)


@dataclass(eq=False, slots=True)
class Client:
    """What one application joined with. Copies of its disk share this."""

    index: int
    model: Array
    weight: float
    updates: dict[str, Array] = field(default_factory=dict)
    update_count: int = 0
    started_copy_count: int = 0

    @property
    def units(self) -> int:
        return round(Fraction(self.weight) * UNITS_PER_WEIGHT)


class Start(NamedTuple):
    """One start of a peer, with what it would owe if its disk were an old copy."""

    client: Client
    incarnation: int
    wall_time: int
    change_count: int
    owed: Amount
    is_confirmed: bool = False
    has_exact_mass: bool = True


Chain = tuple[Start, ...]
# For this disk (None) and each leaver before it (its last incarnation): the incarnation that first had an obligation.
Holders = dict[int | None, int]


@dataclass(slots=True)
class Obligations:
    """What a disk answers for, and passes to a successor when it leaves."""

    # Committed shares that the incarnation addressed has not acknowledged.
    outbox: set[ShareId] = field(default_factory=set)
    # By receiver incarnation.
    inboxes: dict[int, Holders] = field(default_factory=dict)
    cursors: dict[Channel, int] = field(default_factory=dict)
    # By the leaver's last incarnation.
    liabilities: dict[int, tuple[Holders, Chain]] = field(default_factory=dict)
    # The peers whose joins the disk must keep in the audit.
    join_ids: frozenset[int] = frozenset()

    def copy(self) -> "Obligations":
        return Obligations({*self.outbox}, {**self.inboxes}, {**self.cursors}, {**self.liabilities}, self.join_ids)


class CommittedShare(NamedTuple):
    amount: Amount
    committed_at: float
    handover: Obligations | None


def list_crediting_channels(channel: Channel) -> tuple[Channel, ...]:
    """Return the channels whose cursors end the flight of a share on `channel`. A refund has its own."""
    return (channel, channel.refund_channel) if channel.is_upload else (channel,)


@dataclass(slots=True)
class Version:
    """What a disk must hold after one batch of records."""

    held: Amount
    has_joined: bool
    # 0 stands for a directory with no state.
    digest: int = 0
    obligations: Obligations = field(default_factory=Obligations)
    receipts: dict[str, Receipt] = field(default_factory=dict)
    committed_counts: dict[Channel, int] = field(default_factory=dict)
    # The incarnation and weight of each other member that a publish pays.
    counted: tuple[tuple[int, int], ...] = ()
    # The number of records that make one copy of a disk later than another.
    change_count: int = 0
    chain: Chain = ()
    # The incarnations that were found to have resumed an old disk.
    rollbacks: frozenset[tuple[Client, int]] = frozenset()
    known_ids: frozenset[int] = frozenset()

    @property
    def peer_id(self) -> int | None:
        return self.chain[0].incarnation if self.chain else None

    def copy(self) -> "Version":
        held, obligations = self.held.copy(), self.obligations.copy()
        return replace(self, held=held, obligations=obligations, committed_counts={**self.committed_counts})


@dataclass(eq=False, slots=True)
class History:
    """The versions that one disk may hold after a crash, from the last synced to the newest."""

    name: str
    client: Client
    versions: list[Version]
    acknowledged_update_ids: set[str] = field(default_factory=set)
    # The incarnations that have run on this very disk, and not on the one that it was copied from.
    started_incarnations: set[int] = field(default_factory=set)
    # False once the disk is destroyed or its peer has left.
    is_live: bool = True

    @property
    def current(self) -> Version:
        return self.versions[-1]
