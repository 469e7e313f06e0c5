"""The messages of `mixing="pairs"`."""

from dataclasses import dataclass, field
from typing import Annotated

from pushsum.accounts.layout import MAX_STRIPE_COUNT
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.parts import Part
from pushsum.accounts.sums import Heights, Identifier, Lane, SumHeader, WeightUnits
from pushsum.accounts.version import Version
from pushsum.base.constraints import MaxLength, Range, check_range
from pushsum.base.contacts import Contact
from pushsum.base.weights import MAX_JOINED_WEIGHT, MAX_PEER_UNITS, to_float
from pushsum.wire.messages.collections import MAX_EPOCH_COUNT, Collection

MAX_EXCLUDED_COUNT = 256
MAX_SAMPLE_COUNT = 4


@dataclass(frozen=True, slots=True)
class Epoch:
    """A collection that runs as push-sum among all peers."""

    collection: Collection
    # The owner's at the start. A peer that has not reached it may not add terms.
    version: Version
    # The owner's divisor. An update for which that is too small, as in `EntryOffer`, stays out.
    divisor_units: WeightUnits
    # Whether authors may still add terms.
    is_open: bool
    # The parts that have overlapped others in the last epoch, and stay out of this one.
    excluded: Annotated[tuple[Part, ...], MaxLength(MAX_EXCLUDED_COUNT)]


@dataclass(frozen=True, slots=True)
class PairInvitation:
    """Names the epochs that the sender is in. The reply has the same type, and those in which both will exchange."""

    collection_ids: Annotated[tuple[Identifier, ...], MaxLength(MAX_STRIPE_COUNT * MAX_EPOCH_COUNT)]
    # The sender's last partners.
    samples: Annotated[tuple[Contact, ...], MaxLength(MAX_SAMPLE_COUNT)]
    # The rate of its fastest recent transfer, or 0.
    bytes_per_s: Annotated[int, Range(0, 2**62)]


@dataclass(frozen=True, slots=True)
class TermConditions:
    """The fields of a `SumHeader` that do not depend on which fraction of each term it has."""

    doubts: Heights = field(default_factory=dict)
    author_weight_units: WeightUnits = 0
    open_joins: dict[Identifier, WeightUnits] = field(default_factory=dict)

    @classmethod
    def from_header(cls, header: SumHeader) -> "TermConditions":
        return cls(header.doubts, header.author_weight_units, header.open_joins)

    def __or__(self, other: "TermConditions") -> "TermConditions":
        return self.from_header(self.build_header(Manifest(), 0).unite(other.build_header(Manifest(), 0)))

    def build_header(self, manifest: Manifest, weight_units: int) -> SumHeader:
        return SumHeader(manifest, weight_units, self.doubts, self.author_weight_units, self.open_joins)


@dataclass(frozen=True, slots=True)
class PairHalves:
    """The collection id and the conditions of each half in the payloads."""

    halves: Annotated[tuple[tuple[Identifier, TermConditions], ...], MaxLength(MAX_STRIPE_COUNT * MAX_EPOCH_COUNT)]


@dataclass(frozen=True, slots=True)
class ProxyRequest:
    """Asks the receiver to offer a slow peer's terms. Each payload is the mass of a term's entry."""

    # The slot that the author has saved, and the kind of the terms.
    collection: Collection
    # Each part, with the weight of its entry.
    terms: tuple[tuple[Part, Annotated[int, Range(-MAX_PEER_UNITS, MAX_PEER_UNITS)]], ...]
    conditions: TermConditions
    # As in `EntryOffer`.
    divisor_units: WeightUnits

    def check_invariants(self) -> None:
        for part, weight_units in self.terms:
            part.check_ranges()
            if self.collection.kind.lane is Lane.STEP:
                check_range("the weight of a step", to_float(weight_units), 0, MAX_JOINED_WEIGHT)
