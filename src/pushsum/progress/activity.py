"""Whether this peer is training, and the offers that announce it to each stripe's owner at each heartbeat."""

import math
from dataclasses import dataclass

from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import Lane, SumHeader
from pushsum.base.weights import to_float
from pushsum.roster.context import Context
from pushsum.wire.messages.collections import UploadKind
from pushsum.wire.messages.offers import EntryOffer, Offerer
from pushsum.wire.messages.reports import Heartbeat

# A peer counts as training for this long after a step, plus twice the time that the step took.
_MIN_ACTIVE_ROUNDS = 2


@dataclass(slots=True)
class Activity:
    """Whether this peer is training now. All stripes share it."""

    has_budget: bool
    step_weight: float = 0.0
    step_started_at: float | None = None
    until: float = -math.inf
    # The update index of the last step of which any stripe was exposed.
    exposed_index: int = 0

    def record_announcement(self, context: Context, step_weight: float) -> None:
        clock = context.clock
        if clock.now >= self.until:
            self.step_started_at, self.until = clock.now, clock.now + clock.staleness_limit_s / 2
        self.step_weight = step_weight

    def record_step(self, context: Context, step_weight: float) -> None:
        clock = context.clock
        duration_s = 0.0 if self.step_started_at is None else clock.now - self.step_started_at
        self.step_weight, self.step_started_at = step_weight, clock.now
        self.until = clock.now + min(clock.staleness_limit_s, _MIN_ACTIVE_ROUNDS * clock.period_s + 2 * duration_s)


class Announcer:
    """Decides when this peer tells the owner of one stripe that it is training, and with which weight."""

    def __init__(self, context: Context, activity: Activity, stripe_index: int) -> None:
        self._context = context
        self._activity = activity
        self._stripe_index = stripe_index
        # The heartbeat of the last offer, and its manifest and origin digest.
        self._offered: tuple[Heartbeat, tuple[Manifest, int]] | None = None

    def take_offer(
        self, offerer: Offerer, heartbeat: Heartbeat, header: SumHeader | None, kind: UploadKind
    ) -> EntryOffer | None:
        """Return the offer to send now, if any. `header` is that of the next upload, or None if there is none."""
        if header is None and (self._context.clock.now >= self._activity.until or offerer.is_stopping):
            if self._offered is None:
                return None
            self._offered = None
            return offerer.create_offer(self._stripe_index, Manifest(), UploadKind(Lane.STEP), has_update=False)
        manifest = Manifest() if header is None else header.manifest
        content = manifest, kind.model_digest
        if self._offered and self._offered[0] is heartbeat and (header is None or self._offered[1] == content):
            return None
        self._offered = heartbeat, content
        step_weight = self._activity.step_weight if header is None else to_float(header.weight_units)
        return offerer.create_offer(self._stripe_index, manifest, kind, has_update=True, step_weight=step_weight)
