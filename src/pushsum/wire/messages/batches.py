"""The calls of an aggregator to the members of its batch."""

from dataclasses import dataclass
from typing import Annotated

from pushsum.accounts.sums import Identifier, SumHeader
from pushsum.base.constraints import Range
from pushsum.codec.key_agreement import check_public_key
from pushsum.codec.masked_sums import REFINEMENT_PRIMES
from pushsum.wire.messages.collections import Collection, Count


@dataclass(frozen=True, slots=True)
class MemberRequest:
    collection: Collection


@dataclass(frozen=True, slots=True)
class MemberReply:
    header: SumHeader
    has_update: bool
    public_key: bytes
    # From `masked_sums.measure_extent`.
    extent: bytes
    # From `grid.find_updated_segments`, or empty.
    updated_segments: bytes = b""
    # False once so many batches have failed for these entries that `Collection.min_update_count` no longer applies.
    may_wait: bool = True

    def check_invariants(self) -> None:
        check_public_key(self.public_key)


@dataclass(frozen=True, slots=True)
class MaskPlan:
    batch_id: Identifier
    batch_format: bytes
    # The first member has no `previous_key`, and the last one no `next_key`.
    previous_key: bytes
    next_key: bytes


@dataclass(frozen=True, slots=True)
class Refinement:
    """The arguments of `MaskedUpload.encode_refinement`."""

    refinement_index: Annotated[int, Range(0, len(REFINEMENT_PRIMES) - 1)]
    frame_bitmap: bytes


@dataclass(frozen=True, slots=True)
class MassRequest:
    """Asks a member for the mass of its `MemberReply`, as the payload of a `Confirmation`.

    A lender replies with the `MemberReply` of the step that it uploads, which may be a later one.
    """

    collection: Collection
    # The members of the batch that have updates.
    update_count: Count
    masks: MaskPlan | None
    # The fewest members that update any one segment that the receiver updates.
    segment_update_count: Count
    # If it is set, the payload is this refinement of the upload that the receiver has sent for `masks`.
    refinement: Refinement | None = None
    # If it is set, all uploads for `masks` have arrived, and the payload is the seed of the last member's own mask.
    is_unmasking: bool = False
