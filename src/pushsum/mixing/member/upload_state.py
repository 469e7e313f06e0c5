"""The state of one stripe's upload, which follows the difference that a rebase has left until a publish has it.

               rebase              whole upload             publish
        IDLE ----------> REBASED ----------------> SENT ------------> IDLE
                          |   ^                     ^
      whole masked upload |   | batch refused       | batch summed, or another owner
                          v   |                     |
                         IN_BATCH ------------------+

A member has merged into its group once no stripe is REBASED or IN_BATCH. An update needs no state here: several can be
on their way at once, so `publication.py` follows them by their indexes.
"""

import enum
from dataclasses import dataclass

from pushsum.base.arrays import Array, Float64Array


class UploadState(enum.Enum):
    IDLE = enum.auto()
    # At least a part of the difference is pending mass.
    REBASED = enum.auto()
    # Its last part is a masked upload whose outcome is unknown.
    IN_BATCH = enum.auto()
    # All of it is committed to an owner.
    SENT = enum.auto()


class UploadEvent(enum.Enum):
    REBASED = enum.auto()
    # All of the pending mass but its rounding remainder has gone up, without masks or with them.
    UPLOADED = enum.auto()
    UPLOADED_MASKED = enum.auto()
    BATCH_SUMMED = enum.auto()
    BATCH_REFUSED = enum.auto()
    OWNER_CHANGED = enum.auto()
    # The owner has reported a publish that includes the share `StripeUpload.sent_number`.
    PUBLISHED = enum.auto()
    # The swarm's only peer has added its pending mass to its estimate.
    MERGED_ALONE = enum.auto()


# An event that a state does not list leaves it unchanged.
TRANSITIONS: dict[UploadState, dict[UploadEvent, UploadState]] = {
    UploadState.IDLE: {UploadEvent.REBASED: UploadState.REBASED},
    UploadState.REBASED: {
        UploadEvent.UPLOADED: UploadState.SENT,
        UploadEvent.UPLOADED_MASKED: UploadState.IN_BATCH,
        UploadEvent.MERGED_ALONE: UploadState.IDLE,
    },
    UploadState.IN_BATCH: {
        UploadEvent.BATCH_SUMMED: UploadState.SENT,
        UploadEvent.BATCH_REFUSED: UploadState.REBASED,
        # The former owner may never answer, and a refund from it is pending mass like any other.
        UploadEvent.OWNER_CHANGED: UploadState.SENT,
        UploadEvent.REBASED: UploadState.REBASED,
        UploadEvent.MERGED_ALONE: UploadState.IDLE,
    },
    UploadState.SENT: {
        UploadEvent.PUBLISHED: UploadState.IDLE,
        # It resets `sent_number`, which means nothing to the new owner.
        UploadEvent.OWNER_CHANGED: UploadState.SENT,
        UploadEvent.REBASED: UploadState.REBASED,
        UploadEvent.MERGED_ALONE: UploadState.IDLE,
    },
}


@dataclass(slots=True)
class StripeUpload:
    state: UploadState = UploadState.IDLE
    # While SENT, the number of the share that a publish must include, or 0 if any publish will do.
    sent_number: float = 0
    # Whether a refused masked upload is pending, so that the next upload counts as an update in any state.
    has_refund: bool = False
    # While stale mass goes up in installments, the time of the last one.
    installment_at: float | None = None
    # The steps to which the stripe's pending mass was last rounded.
    steps: Float64Array | None = None
    # The coarsest grid onto which a publish has moved the estimate since.
    grid_steps: Float64Array | None = None
    # The largest tolerances since the last upload, and the segments that were far below them at the last publish.
    max_tolerances: Float64Array | float = 0.0
    has_shrunk: Array | None = None
    # Whether the remainder of such a segment needs an upload without a turn.
    has_coarse_remainder: bool = False
    # As the stripe's owner last reported it.
    swarm_size: float = 1.0

    @property
    def is_rebased(self) -> bool:
        return self.state is UploadState.REBASED

    @property
    def is_rebase_due(self) -> bool:
        """Whether the difference from a rebase is pending, and may go up whole."""
        return self.is_rebased and self.installment_at is None

    def apply_event(self, event: UploadEvent, sent_number: float = 0) -> None:
        """Take the transition for `event`, if the state has one. `sent_number` is the share number of an upload."""
        if (state := TRANSITIONS[self.state].get(event)) is not None:
            self.state, self.sent_number = state, sent_number
