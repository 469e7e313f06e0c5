"""Whether this peer is training and from which base, and the offers that announce it to each stripe's owner."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field, replace

from pushsum.accounts.cohorts import NO_COHORT, AnnouncedStep, Cohort, StepBase, StepStart, find_first_cohort
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.state import ReplicaState
from pushsum.accounts.step_log import MAX_PENDING_STEP_COUNT, StepEntry
from pushsum.accounts.sums import Lane, SumHeader
from pushsum.aggregation.offer_repeats import OfferRepeats, has_other_owner
from pushsum.base.limits import BoundedDict
from pushsum.base.weights import to_float
from pushsum.overlay.clock import Clock
from pushsum.progress.trainer_table import TrainerTable
from pushsum.roster.context import Context
from pushsum.wire.messages.collections import UploadKind
from pushsum.wire.messages.offers import Announcement, EntryOffer, Offerer
from pushsum.wire.messages.reports import Heartbeat

# Without a new announcement, a peer counts as training for this long after a step, plus twice the time of that step.
_MIN_ACTIVE_ROUNDS = 2
_MAX_START_COUNT = 64
# The next announcement is due after this many times the duration of the last step, so a steady trainer sends none.
_RENEWAL_DURATION_RATIO = 1.5
# The longest time between two announcements, as a fraction of K.
_MAX_RENEWAL_FRACTION = 1 / 4


@dataclass(slots=True)
class Activity:
    """This peer's training, and that of others which it counts as an owner. It outlasts a change of settings."""

    has_budget: bool
    # That of the next step, which is expected up to the time `until`.
    step_weight: float = 0.0
    until: float = -math.inf
    step_started_at: float | None = None
    step_duration_s: float | None = None
    # Whether the application has announced that step or the last one, and so probably announces each.
    is_explicit: bool = False
    # The update index of the last step of which any stripe was exposed.
    exposed_index: int = 0
    generation_number: int = 0
    # The certificate's limit on the weight of an upload.
    max_weight_units: int | None = None
    starts: list[StepStart] = field(default_factory=list)
    # `AnnouncedStep.expired_round_index`.
    expired_round_index: int | None = None
    # By update index, when this run has saved or resumed each step that has no outcome yet.
    saved_times: BoundedDict[int, float] = field(default_factory=lambda: BoundedDict(MAX_PENDING_STEP_COUNT))
    # By stripe index.
    first_offer_times: dict[int, float] = field(default_factory=dict)
    tables: dict[int, TrainerTable] = field(default_factory=dict)

    def follow_state(self, state: ReplicaState, clock: Clock) -> None:
        """Resume an earlier run's announcement. Make it one from the model of `state`, if that has a new generation."""
        if (saved := state.announced_step) is not None and not self.starts:
            self.generation_number, self.starts = saved.generation_number, list(saved.starts)
            self.step_weight, self.is_explicit, self.step_started_at = saved.starts[-1].weight, True, clock.now
            self.until = clock.now + min(saved.expires_at - clock.local_time, clock.staleness_limit_s)
            self.expired_round_index = saved.expired_round_index
        if self.starts and clock.now < self.until:
            # A longer round period or staleness limit accepts a step from the announced base for longer.
            age_s = max(0, clock.round_index - self.starts[-1].round_index) * clock.period_s
            self.until = max(self.until, clock.now + clock.staleness_limit_s - age_s)
        if self.generation_number != state.generation_number:
            self.generation_number, self.tables = state.generation_number, {}
            self.starts = [replace(each, step_counts=(0,) * len(state.stripes)) for each in self.starts[-1:]]

    def resume_pending_steps(self, state: ReplicaState, now: float) -> None:
        """Add an earlier run's steps to `saved_times`, except those of a disk that this one is a copy of."""
        for entry in (each for log in state.step_logs for each in log.entries if each.author_id == state.peer_id):
            if (update_index := entry.update_indexes[0]) not in self.saved_times:
                self.saved_times.put(update_index, now)

    def has_base_expired(self, now: float, base_round_index: int) -> bool:
        """Return whether the announcement for that base has ended, so that no divisor need have counted its step."""
        round_index = self._find_expired_round_index(now)
        return round_index is not None and base_round_index <= round_index

    def build_announced_step(self, clock: Clock) -> AnnouncedStep | None:
        expires_at = clock.local_time + self.until - clock.now
        announced = AnnouncedStep(self.generation_number, tuple(self.starts), expires_at, self.expired_round_index)
        return announced if self.starts else None

    def get_next_weight(self, now: float, *, is_stopping: bool = False) -> float:
        """A stop ends only the expectation of a step. One that has begun may be saved in the peer's next run."""
        return self.step_weight if now < self.until and (self.starts or not is_stopping) else 0.0

    def record_announcement(self, context: Context, step_weight: float) -> None:
        """A `step_weight` of 0 withdraws the announcement."""
        clock, step_counts = context.clock, tuple(each.step_count for each in context.state.progress)
        if clock.now >= self.until:
            self.expired_round_index = self._find_expired_round_index(clock.now)
            self.step_started_at, self.step_duration_s, self.starts = clock.now, None, []
        histories = [each.cohorts for each in context.state.progress]
        self.starts = [each.change_weight(histories, step_weight) for each in self.starts]
        self.step_weight, self.is_explicit = step_weight, True
        self.until = clock.now + clock.staleness_limit_s if step_weight else -math.inf
        start = StepStart(clock.to_round_index(clock.mixed_at or 0.0), step_counts, step_weight, step_weight)
        if self.starts[-1:] != [start]:
            self.starts = [*self.starts[: _MAX_START_COUNT - 1], start]
        if not step_weight:
            self.starts = []

    def find_bases(self, context: Context, step_weight: float, base_round_index: int | None) -> list[StepBase]:
        """Return for each stripe the base of a step that is saved now, from the estimate of `base_round_index`."""
        if (start := self._find_start(context.clock, base_round_index)) is None:
            return [StepBase(each.step_count, step_weight) for each in context.state.progress]
        return [StepBase(each, start.min_weight, is_untrained(context.state)) for each in start.step_counts]

    def limit_weight(
        self, context: Context, step_weight: float, base_round_index: int | None, *, is_connected: bool = True
    ) -> float:
        """Return `step_weight`, or less if a block may have given the rest of the mean to other steps."""
        if (start := self._find_start(context.clock, base_round_index)) is None:
            return step_weight
        is_first = is_untrained(context.state)
        if not is_connected:
            # It may have missed the first block after its base.
            return min(step_weight, start.weight if is_first else start.min_weight)
        for progress, step_count in zip(context.state.progress, start.step_counts, strict=True):
            if cohort := find_first_cohort(progress.cohorts, step_count):
                step_weight = min(step_weight, cohort.compute_reserved_weight(start.weight, is_first=is_first))
        return step_weight

    def get_last_base(self, context: Context, stripe_index: int) -> int:
        """Return the newest `StepBase.step_count` that a step which is saved now can have."""
        if not self.starts or context.clock.now >= self.until:
            return context.state.progress[stripe_index].step_count
        return self.starts[-1].step_counts[stripe_index]

    def record_step(self, context: Context, step_weight: float) -> None:
        clock = context.clock
        duration_s = 0.0 if self.step_started_at is None else clock.now - self.step_started_at
        self.is_explicit = bool(self.starts) and clock.now < self.until
        if self.is_explicit and not is_untrained(context.state):
            # An application that announces less than it saves probably does so again.
            step_weight = min(step_weight, self.step_weight)
        self.step_duration_s, self.starts = duration_s, []
        self.step_weight, self.step_started_at = step_weight, clock.now
        self.until = clock.now + min(clock.staleness_limit_s, _MIN_ACTIVE_ROUNDS * clock.period_s + 2 * duration_s)

    def _find_expired_round_index(self, now: float) -> int | None:
        return self.starts[-1].round_index if self.starts and now >= self.until else self.expired_round_index

    def _find_start(self, clock: Clock, base_round_index: int | None) -> StepStart | None:
        """Without `base_round_index`, an expired one applies too. A wall clock that was set can have ended it."""
        if not self.starts or (clock.now >= self.until and base_round_index is not None):
            return None
        earlier = [
            each for each in self.starts if base_round_index is not None and each.round_index <= base_round_index
        ]
        return max(earlier, key=lambda each: each.round_index, default=self.starts[0])


def is_untrained(state: ReplicaState) -> bool:
    return (join := state.joins.get(state.join_id)) is None or not join.step_weight


class Announcer:
    """Decides when this peer tells the owner of one stripe about its steps.

    An announcement goes to each new owner, and after a change. It is repeated at growing intervals, since it may have
    been lost, and so that an owner notices a vanished trainer. `OfferRepeats` adds the repeats of saved steps.
    """

    def __init__(self, context: Context, activity: Activity, stripe_index: int) -> None:
        self._context = context
        self._activity = activity
        self._stripe_index = stripe_index
        # The last offer, unless it was a withdrawal, and its heartbeat.
        self._offered: tuple[EntryOffer, Heartbeat] | None = None
        self._renew_at = -math.inf
        # The swarm time of the first offer since a withdrawal, and whether no heartbeat of its owner has followed.
        self._first_offered_at, self._is_new = 0.0, True
        # The heartbeat of the last withdrawal, until that has been repeated.
        self._withdrawn: Heartbeat | None = None
        self._repeats = OfferRepeats(context)

    @property
    def _block_count(self) -> int:
        return self._context.state.progress[self._stripe_index].step_block_count

    def record_invitation(self) -> None:
        self._repeats.record_invitation(self._block_count)

    def take_offer(
        self,
        offerer: Offerer,
        heartbeat: Heartbeat,
        entries: Sequence[StepEntry],
        header: SumHeader,
        kind: UploadKind,
        min_weight: float = 0.0,
        previous: Cohort = NO_COHORT,
    ) -> EntryOffer | None:
        """Return the offer to send now, if any. `entries` and `header` are those of the next upload.

        A next step is announced with at least `min_weight`. `previous` has the trainers that an earlier run knew.
        """
        context, activity, index = self._context, self._activity, self._stripe_index
        next_weight = activity.get_next_weight(context.clock.now, is_stopping=offerer.is_stopping)
        if not (entries or next_weight):
            return self._take_withdrawal(offerer, heartbeat)
        if self._offered is None:
            self._first_offered_at, self._is_new = context.clock.swarm_time, True
        elif not has_other_owner(self._offered[1], heartbeat):
            self._is_new &= heartbeat.swarm_time <= self._first_offered_at
        next_weight = next_weight and max(next_weight, min_weight)
        is_explicit = bool(next_weight) and activity.is_explicit
        is_repeat = self._is_repeat(offerer, header.manifest, kind, next_weight, is_explicit=is_explicit)
        if is_repeat and not self._is_repeat_due(offerer, heartbeat, header.manifest):
            return None
        self._repeats.record_offer(heartbeat, self._block_count, is_repeat=is_repeat)
        step_weight, renewal_rounds = to_float(header.weight_units), self._compute_renewal_rounds(bool(entries))
        base = self._combine_bases(entries, step_weight) if entries else None
        step_count = context.state.progress[index].step_count
        last_count = max((each.last_base_step_count if each.base else step_count for each in entries), default=0)
        is_first = is_untrained(context.state)
        announcement = Announcement(next_weight, is_explicit, is_first, renewal_rounds, base, last_count, self._is_new)
        if previous.weight:
            last_count = max(last_count, previous.step_count)
            announcement = replace(
                announcement, last_base_step_count=last_count, is_new=False, previous_weight=previous.weight
            )
        offer = offerer.create_offer(index, header.manifest, kind, has_update=True, step_weight=step_weight)
        offer = replace(offer, announcement=announcement)
        self._offered, self._renew_at = (offer, heartbeat), context.clock.now + renewal_rounds * context.clock.period_s
        context.clock.schedule(self._renew_at)
        return offer

    def _take_withdrawal(self, offerer: Offerer, heartbeat: Heartbeat) -> EntryOffer | None:
        """It is repeated once for the next owner, since one that arrives during a transfer is lost."""
        if self._offered is not None:
            self._offered, self._withdrawn = None, heartbeat
        elif self._withdrawn is not None and has_other_owner(self._withdrawn, heartbeat):
            self._withdrawn = None
        else:
            return None
        offer = offerer.create_offer(self._stripe_index, Manifest(), UploadKind(Lane.STEP), has_update=False)
        return replace(offer, announcement=Announcement())

    def _is_repeat(
        self, offerer: Offerer, manifest: Manifest, kind: UploadKind, next_weight: float, *, is_explicit: bool
    ) -> bool:
        """Return whether the last offer has told the owner all that one with these values would."""
        if self._offered is None:
            return False
        offer = self._offered[0]
        sent = offer.announcement or Announcement()
        if (sent.next_weight, sent.is_explicit, offer.is_stopping) != (next_weight, is_explicit, offerer.is_stopping):
            return False
        if not manifest:
            # The owner awaits a stopping trainer until an offer has no step.
            return offer.step_weight <= (0.0 if offerer.is_stopping else next_weight)
        return (offer.manifest, offer.kind, offer.is_slow) == (manifest, kind, offerer.is_slow)

    def _is_repeat_due(self, offerer: Offerer, heartbeat: Heartbeat, manifest: Manifest) -> bool:
        if (
            self._offered is None
            or has_other_owner(self._offered[1], heartbeat)
            or self._context.clock.is_due(self._renew_at)
        ):
            return True
        return bool(manifest) and self._repeats.is_repeat_due(offerer, heartbeat, self._block_count)

    def _compute_renewal_rounds(self, has_step: bool) -> int:
        activity, clock = self._activity, self._context.clock
        age_s = 0.0 if activity.step_started_at is None else clock.now - activity.step_started_at
        interval_s = max(age_s, _RENEWAL_DURATION_RATIO * (activity.step_duration_s or 0.0))
        max_rounds = _MAX_RENEWAL_FRACTION * self._context.settings.staleness_limit_rounds
        return max(_MIN_ACTIVE_ROUNDS if has_step else 1, math.ceil(min(interval_s / clock.period_s, max_rounds)))

    def _combine_bases(self, entries: Sequence[StepEntry], step_weight: float) -> StepBase:
        bases = [each.base for each in entries if each.base]
        if not bases:
            return StepBase(self._context.state.progress[self._stripe_index].step_count, step_weight)
        oldest = min(bases, key=lambda each: each.step_count)
        return replace(oldest, announced_weight=max(each.announced_weight for each in bases))
