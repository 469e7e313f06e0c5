"""How this peer stands relative to its partners: its weight, its speed and how fresh its estimate is."""

from collections import deque

from pushsum.protocol.clock import SwarmClock
from pushsum.protocol.context import Context
from pushsum.protocol.messages import Profile
from pushsum.protocol.pace import Pace
from pushsum.protocol.records import ProfileSaved
from pushsum.protocol.weights import to_float

_PARTNER_WEIGHT_GAIN = 0.125
_MIN_MIXING_WEIGHT_RATIO = 0.05
# In staleness limits. Merging into a small weight magnifies pending mass, so most partitions should heal before it.
_FAST_PARTNER_TIMEOUT_FACTOR = 4
_SENT_UPDATE_HISTORY_LENGTH = 4


class Standing:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.clock = SwarmClock(context)
        self._mean_partner_weight = context.state.profile.mean_partner_weight
        self._fast_partner_seen_at = context.now
        self.has_caught_up = False
        self.mixed_update_index = 0
        # For recent shares that took more updates along: the swarm clock, and the number of updates.
        self._sent_updates: deque[tuple[float, int]] = deque([(0.0, 0)], maxlen=_SENT_UPDATE_HISTORY_LENGTH)
        self.pace = Pace(context)

    @property
    def is_leaf(self) -> bool:
        # Held mass is released in proportion to the peer's weight, which would take a leaf almost forever.
        return self.pace.is_slow and not self._context.state.held

    @property
    def defers_mass(self) -> bool:
        """Whether mass without weight must stay pending, because the peer's small weight would magnify it."""
        return self.is_leaf or self.weight < self.min_mixing_weight

    @property
    def needs_weight_to_merge(self) -> bool:
        """Whether pending mass can only mix after this peer gains weight. A leaf pushes its pending mass instead."""
        return self._context.state.holding.pending is not None and self.defers_mass and not self.is_leaf

    @property
    def min_mixing_weight(self) -> float:
        return _MIN_MIXING_WEIGHT_RATIO * min(self.mean_partner_weight, to_float(self._context.state.joined_weight))

    @property
    def weight(self) -> float:
        return to_float(self._context.state.compute_free_weight())

    @property
    def mean_partner_weight(self) -> float:
        return self._mean_partner_weight or to_float(self._context.state.joined_weight)

    @property
    def is_current(self) -> bool:
        is_recent = self.clock.age_rounds <= self._context.settings.staleness_limit_rounds
        return self.has_caught_up and is_recent and not self._context.is_frozen

    def build_profile(self) -> Profile:
        is_comparable = self._context.address is not None and (self.pace.is_measured or self.is_leaf)
        pace = self.pace.rounds if is_comparable else None
        return Profile(self.weight, self.clock.time, self.clock.mixed_at, pace, self.is_leaf)

    def observe(self, profile: Profile) -> None:
        is_first_partner = self.clock.origin is None
        self.clock.observe(profile.clock, profile.mixed_at)
        if profile.pace is not None:
            self.pace.observe_partner(profile.pace)
        if is_first_partner:
            self.save()
        if profile.weight > 0 and not profile.is_leaf:
            gain = _PARTNER_WEIGHT_GAIN if self._mean_partner_weight else 1.0
            self._mean_partner_weight += gain * (profile.weight - self._mean_partner_weight)
            self._fast_partner_seen_at = self._context.now
        elif self.needs_weight_to_merge and self._has_lost_fast_partners():
            # Only leaves and empty peers are left, so the weight that the pending mass waits for will not come.
            self._mean_partner_weight = self.weight

    def record_mix(
        self, partner_mixed_at: float, *, replaces_estimate: bool = False, update_count: int | None = None
    ) -> None:
        """Note a mix that included the first `update_count` updates, by default all of them."""
        self.clock.record_mix(partner_mixed_at, replaces_estimate=replaces_estimate)
        self.has_caught_up = True
        if self.needs_weight_to_merge:
            return
        mixed_count = self._context.state.receipts.count if update_count is None else update_count
        if self.is_leaf:
            # A leaf's estimate is its donor's, which can reflect an update only if it mixed after that had left.
            mixed_count = max(
                (count for sent_at, count in self._sent_updates if sent_at <= partner_mixed_at), default=0
            )
        self.mixed_update_index = max(self.mixed_update_index, mixed_count)

    def record_sent_updates(self, update_count: int) -> None:
        """Note that a share has taken along the first `update_count` updates, or that they are too small to send."""
        if update_count > self._sent_updates[-1][1]:
            self._sent_updates.append((self.clock.time, update_count))

    def _has_lost_fast_partners(self) -> bool:
        silence_rounds = (self._context.now - self._fast_partner_seen_at) / self._context.period_s
        return silence_rounds > _FAST_PARTNER_TIMEOUT_FACTOR * self._context.settings.staleness_limit_rounds

    def start_round(self) -> None:
        self.pace.start_round()
        self.save()

    def save(self) -> None:
        clock = self.clock
        self._context.write(
            ProfileSaved(clock.time, clock.origin, clock.get_saved_mixed_at(), self._mean_partner_weight)
        )
