"""The messages of a masked upload, in the order in which they are sent."""

from dataclasses import dataclass, field
from typing import Annotated

from pushsum.base.arrays import Buffer
from pushsum.base.constraints import Range, StripeIndex, check_range
from pushsum.codec.batch_plan import SegmentDeclaration, SegmentFormat
from pushsum.codec.key_agreement import KEY_SIZE_BYTES, check_public_key
from pushsum.ledger.shares import Correction, ShareKind
from pushsum.wire.messages.base import Sequenced

MAX_TENSOR_RATIO = 1024.0


@dataclass(frozen=True, slots=True)
class UploadOffer:
    """Asks a stripe's owner to include the sender in a batch of masked uploads. It replaces any earlier one."""

    stripe_index: StripeIndex
    kind: ShareKind
    declarations: tuple[SegmentDeclaration, ...]
    public_key: bytes
    # Keeps an owner of release 0.3 from rounding the batch coarsely or deferring it. Later owners do neither.
    needs_fine_rounding: bool
    is_slow: bool
    # Ignored. A member of release 0.3 sends them to allow a deferral.
    tensor_ratios: tuple[Annotated[float, Range(0, MAX_TENSOR_RATIO)], ...] = ()
    # During a handover, the swarm round whose first batch must include the upload. After that it is overdue.
    due_round: int | None = None

    def check_invariants(self) -> None:
        check_public_key(self.public_key)


@dataclass(frozen=True, slots=True)
class UploadInvitation:
    stripe_index: StripeIndex
    # Whether the sum will have fewer than `min_aggregation_count` updates.
    is_exposed: bool
    # None if there is nobody to share masks with, so that an ordinary upload will do.
    batch_id: Annotated[int, Range(0, 2**127)] | None = None
    formats: tuple[SegmentFormat, ...] = ()
    limits: tuple[int, ...] = ()
    # The public keys of the receiver's neighbors in the batch's ring.
    previous_key: bytes = b""
    next_key: bytes = b""
    sealing_key: bytes = b""
    # Only between peers of release 0.3.
    is_deferral: bool = False

    def check_invariants(self) -> None:
        if self.batch_id is not None:
            check_public_key(self.previous_key)
            check_public_key(self.next_key)
            check_range("the size of sealing_key", len(self.sealing_key), KEY_SIZE_BYTES, KEY_SIZE_BYTES)


@dataclass(frozen=True, slots=True)
class MaskedUpload(Sequenced):
    stripe_index: StripeIndex
    batch_id: int
    # Its number on the upload channel. Zero declines the invitation.
    number: Annotated[int, Range(0, 2**63)] = 0
    data: Buffer = b""
    correction: Correction = field(default_factory=Correction)
    sequence: int = 0


@dataclass(frozen=True, slots=True)
class UploadOutcome(Sequenced):
    stripe_index: StripeIndex
    number: int
    # Less than `number` if the upload was refused.
    summed_number: int
    # From the invitation to the upload's arrival, or 0 if unknown.
    duration_s: float
    sequence: int
