"""What the messages of one pass from authors to a block have in common."""

import enum
from dataclasses import dataclass
from typing import Annotated

from pushsum.accounts.sums import Height, Identifier, Lane
from pushsum.base.constraints import Range, StripeIndex
from pushsum.compression.projection import Projection
from pushsum.errors import ProtocolError
from pushsum.wire.messages.metrics import MetricLayout

# For each stripe.
MAX_EPOCH_COUNT = 16
Count = Annotated[int, Range(0, 2**32)]


class Capability(enum.IntEnum):
    """How well a peer can add sums or own an account for others."""

    # It is stopping, or has not joined.
    UNAVAILABLE = 0
    SLOW = 1
    # Most peers reach it only through a relay.
    RELAYED = 2
    # It is reachable, but has a budget.
    BUDGETED = 3
    REACHABLE = 4


@dataclass(frozen=True, slots=True)
class UploadKind:
    """Uploads are added only to others of their kind."""

    lane: Lane
    # The other accounts that may have the entries. If there are any, the sum is tentative.
    doubted_ids: tuple[Identifier, ...] = ()
    # A counted tentative sum has a part of an entry, so the new sum must take precedence over it.
    is_replacement: bool = False
    # The entries are private, and must not enter a sum of fewer than `min_aggregation_count`.
    needs_full_batch: bool = False
    # In the lane SHARED_MODEL, the upload has no mass, and stands for the values with this digest.
    # In the lane STEP, it is the `Progress.origin_digest` of the model on which the steps were trained.
    model_digest: Identifier = 0
    # In the lane STEP, fast trainers fill a batch of slow ones, and publish their later steps without waiting for it.
    has_lenders: bool = False
    # In a collection of steps, the form of its uploads if they are compressed. An offer has none.
    projection: Projection | None = None


@dataclass(frozen=True, slots=True)
class Collection:
    """One pass from authors to their owner. A block has the sums of one or more."""

    collection_id: Identifier
    stripe_index: StripeIndex
    # The slot of its uploads.
    account_id: Identifier
    last_height: Height
    kind: UploadKind
    metric_layout: MetricLayout | None = None
    # The least wait for the last callees of a task, once half have answered. With None, it waits while they are alive.
    straggler_timeout_s: Annotated[float, Range(0, 2**32)] | None = None
    # Whether a batch with a late member ends without a sum, so that the others hide that member in the next attempt.
    keeps_members: bool = False
    # A batch that has shrunk to fewer updates goes on without them, since other authors can hide them.
    min_update_count: Count = 0
    # The same for all collections of one lane and term of an owner, which number them in the order of their starts.
    collector_id: Identifier = 0
    sequence_number: Height = 0
    # Like `keeps_members`, but only for a full batch, and for a member whose call has not failed.
    keeps_live_members: bool = False

    def check_invariants(self) -> None:
        if (self.kind.lane is Lane.METRIC) != (self.metric_layout is not None):
            raise ProtocolError("Collection.metric_layout must be set for the lane METRIC, and only for that")
        if self.kind.projection is not None and self.kind.lane is not Lane.STEP:
            raise ProtocolError("only a collection of the lane STEP may have a projection")
