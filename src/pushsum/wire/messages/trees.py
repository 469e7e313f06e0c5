"""The calls that add sums above the batches: the tree, and push-sum among the holders."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Annotated, Self

import numpy as np

from pushsum.accounts.sums import Identifier, SumHeader
from pushsum.base.constraints import MaxLength, check_range
from pushsum.base.contacts import Contact
from pushsum.errors import ProtocolError
from pushsum.wire.messages.collections import Collection, Count

MAX_HOLDER_COUNT = 8


@dataclass(frozen=True, slots=True)
class BatchPlan:
    aggregator: Contact
    members: tuple[Contact, ...]


@dataclass(frozen=True, slots=True)
class PackedBatches:
    """The contacts of several `BatchPlan`s as columns. An owner sends one for each author in every round."""

    # For each batch, its number of members and the index of its aggregator. One that is no member follows them.
    member_counts: list[int]
    aggregator_indexes: list[int]
    # Little-endian u64: the peer id of each contact, and then the incarnation of each.
    ids: bytes
    addresses: list[str | None]
    rendezvous: list[str | None]

    @classmethod
    def pack(cls, batches: Sequence[BatchPlan]) -> Self:
        contacts: list[Contact] = []
        indexes = []
        for batch in batches:
            members, aggregator = batch.members, batch.aggregator
            matches = (i for i, each in enumerate(members) if each.peer_id == aggregator.peer_id and each == aggregator)
            indexes.append(index := next(matches, len(members)))
            contacts += members if index < len(members) else (*members, aggregator)
        ids = np.array([[each.peer_id for each in contacts], [each.incarnation for each in contacts]], "<u8").tobytes()
        addresses, rendezvous = [each.address for each in contacts], [each.rendezvous for each in contacts]
        return cls([len(each.members) for each in batches], indexes, ids, addresses, rendezvous)

    def unpack(self) -> tuple[BatchPlan, ...]:
        """Raise ValueError if the columns do not match."""
        columns = zip(
            *np.frombuffer(self.ids, "<u8").reshape(2, -1).tolist(), self.addresses, self.rendezvous, strict=True
        )
        contacts, batches, start = tuple([Contact(*each) for each in columns]), [], 0
        for count, index in zip(self.member_counts, self.aggregator_indexes, strict=True):
            if not 0 <= index <= count or (stop := start + max(count, index + 1)) > len(contacts):
                raise ValueError(f"a batch of {count} members with the aggregator {index} exceeds its contacts")
            batches.append(BatchPlan(contacts[start + index], contacts[start : start + count]))
            start = stop
        if start != len(contacts):
            raise ValueError(f"the batches have {start} contacts, and their columns {len(contacts)}")
        return tuple(batches)


@dataclass(frozen=True, slots=True)
class SumRequest:
    """Asks for the sum of `batches`. The receiver of a single batch is its aggregator."""

    collection: Collection
    batches: tuple[BatchPlan, ...] = field(metadata={"packed_type": PackedBatches})

    def check_invariants(self) -> None:
        check_range("the length of SumRequest.batches", len(self.batches), 1, 2**20)


@dataclass(frozen=True, slots=True)
class HolderRequest:
    """Asks the receiver to sum `batches`, and then to run push-sum with the other `holders`."""

    collection: Collection
    batches: tuple[BatchPlan, ...] = field(metadata={"packed_type": PackedBatches})
    holders: Annotated[tuple[Contact, ...], MaxLength(MAX_HOLDER_COUNT)]
    holder_index: int

    def check_invariants(self) -> None:
        check_range("HolderRequest.holder_index", self.holder_index, 0, len(self.holders) - 1)
        if len(self.holders).bit_count() != 1:
            raise ProtocolError(f"the length of HolderRequest.holders must be a power of 2, got {len(self.holders)}")


@dataclass(frozen=True, slots=True)
class HalfRequest:
    """Asks a holder for the half that it hands over in step `step_index`."""

    collection_id: Identifier
    holder_index: Count
    step_index: Count


@dataclass(frozen=True, slots=True)
class SumReply:
    """Its payload is the mass."""

    header: SumHeader
