"""The calls that add sums above the batches: the tree, and push-sum among the holders."""

from dataclasses import dataclass
from typing import Annotated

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
class SumRequest:
    """Asks for the sum of `batches`. The receiver of a single batch is its aggregator."""

    collection: Collection
    batches: tuple[BatchPlan, ...]

    def check_invariants(self) -> None:
        check_range("the length of SumRequest.batches", len(self.batches), 1, 2**20)


@dataclass(frozen=True, slots=True)
class HolderRequest:
    """Asks the receiver to sum `batches`, and then to run push-sum with the other `holders`."""

    collection: Collection
    batches: tuple[BatchPlan, ...]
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
