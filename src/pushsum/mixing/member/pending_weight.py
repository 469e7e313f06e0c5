"""The weight that a peer's pending mass is meant for. A group with less weight would magnify that mass.

It is the joined weight, unless the peer's group has less. The pending mass then waits, until one of these happens:

- The weight arrives.
- The peer saves a step, which is scaled to the weight that is there. The older mass is withheld.
- The wait times out. Steps and rounding remainders are withheld if they were meant for over twice the group's weight.
  For other updates, and in a group with no weight at all, provisional weight stands in (`provisional_weight.py`).

A step can be meant for more than the joined weight. It is withheld once the group has under half of that.

Withheld mass is a share that the peer commits to itself. `share_router.py` credits it once the weight is connected.
"""

import math
from itertools import takewhile

import numpy as np

from pushsum.base import tuning
from pushsum.base.arrays import Array, Float64Array
from pushsum.ledger.rebase_state import REBASE_ID_PREFIX
from pushsum.ledger.shares import MassShare, RawBlock, ShareKind
from pushsum.ledger.weights import to_float
from pushsum.mixing import provisional_weight
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.mixing.group_view import GroupChange
from pushsum.mixing.heavy_shares import MAX_MAGNIFICATION, HeavyShares
from pushsum.mixing.member.publication import PublicationTracker
from pushsum.mixing.member.weight_return import WeightReturn
from pushsum.mixing.precision import UNIT_REMAINDER_STEP
from pushsum.tensors.arithmetic import compute_rms
from pushsum.tensors.stripes import Stripe


class PendingWeight(MixingComponent):
    def __init__(self, context: MixingContext, publication: PublicationTracker, heavy_shares: HeavyShares) -> None:
        super().__init__(context)
        self._publication = publication
        self.units = self._state.joined_weight
        # Since when the group has had insufficient weight for this peer's joined weight.
        self._insufficient_since = math.inf
        self._weight_return = WeightReturn(context, heavy_shares)
        # The stripes whose provisional mass has become pending since the mixer last removed them.
        self.released_stripes: set[int] = set()
        self._released_at = -math.inf
        self._is_step_check_due = True
        # The update count when `withhold_heavy_steps` last withheld the pending mass.
        self._withheld_count = 0
        published_count = self._count_published()
        unpublished = (each for each in self._state.receipts.recent.values() if each.update_index > published_count)
        # The age at this start of the oldest unpublished update.
        self._waited_rounds = next((max(0, self._clock.round_index - each.round_index) for each in unpublished), 0)

    def find_wait_deadline(self) -> float | None:
        """Return until when at most the pending mass may not be uploaded, or None if it may.

        A group that holds under half of its members' weight magnifies no single update, but it would count all of them
        in full. That wait leaves time to converge, and does not apply to steps, whose scales add up to the weight.
        """
        since, max_wait_s = self._insufficient_since, self._compute_timeout_s()
        if self._group.configuration.weight < self.units:
            return since + max_wait_s
        is_early = 0 <= self._clock.now - since <= max_wait_s
        return since + max_wait_s if is_early and not self._state.is_last_update_step else None

    def reconfigure(self, change: GroupChange) -> None:
        old, new, state = change.old, change.new, self._state
        has_lost_weight = new.weight < tuning.MIN_REMAINING_WEIGHT_FRACTION * old.weight > 0
        self._weight_return.record_withdrawals(change)
        self._is_step_check_due |= new.weight < old.weight
        if new.weight >= state.joined_weight:
            self.units = state.joined_weight
        if new.can_take_updates(self._group.own_member.weight, state.joined_weight):
            self._insufficient_since = math.inf
        elif self._insufficient_since == math.inf or len(old.members) == 1 < len(new.members) or has_lost_weight:
            self._insufficient_since = self._clock.now

    def record_mass(self, units: int) -> None:
        """Note that mass for a weight of `units` has become pending."""
        self.units = max(self.units, min(units, self._state.joined_weight))

    def admit_step(self, fraction: float) -> float:
        """Return the scale of a step that has `fraction` of its group's mean. Call it before the step is saved."""
        group_weight, joined_weight = self._group.configuration.weight, self._state.joined_weight
        if not 0 < group_weight < joined_weight:
            self.record_mass(joined_weight)
            return fraction * max(group_weight, joined_weight) / joined_weight
        # With this margin, the departure of a light member does not cause the step to be withheld.
        units = math.ceil(fraction * tuning.MIN_REMAINING_WEIGHT_FRACTION * group_weight)
        if self.units > group_weight:
            self._reduce_weight(units)
        self.record_mass(units)
        return units / joined_weight

    def advance(self, *, may_assume_weight: bool, is_outdated: bool = False) -> None:
        """End a wait that has timed out. `may_assume_weight` says that the peer is synced, and keeps its weight.

        `is_outdated` says that its estimate had less training than the group's when it joined.
        """
        group, holding = self._group.configuration, self._state.holding
        if self._is_step_check_due and group.weight > 0:
            self._is_step_check_due = False
            self.withhold_heavy_steps(max(self._withheld_count, self._count_published()))
        own = self._group.own_member
        if own.is_stale or (is_outdated and not own.is_merged):
            self.withhold_rebase()
        self._advance_return()
        if holding.provisional_weight:
            return
        is_overdue = self._clock.now - self._insufficient_since > self._compute_timeout_s()
        if self._needs_provisional_weight(is_overdue=is_overdue):
            if may_assume_weight:
                provisional_weight.assume_provisional_weight(self._writer)
                self._clock.schedule(self._clock.now)
        elif is_overdue and 0 < group.weight < self.units:
            if self.units > MAX_MAGNIFICATION * group.weight:
                self._reduce_weight(group.weight, only_remainders=not self._state.is_last_update_step)
            self.units = group.weight

    def _advance_return(self) -> None:
        """Release provisional mass. Until it is published, the returned weight dilutes the updates in the estimate."""
        holding = self._state.holding
        previous_mass = holding.provisional_mass
        self._weight_return.advance()
        if previous_mass and holding.provisional_mass is not previous_mass:
            self.released_stripes.update(previous_mass)
            self._released_at = self._clock.now
        is_recent = self._clock.now < self._released_at + tuning.MAX_STALE_ROUNDS * self._clock.period_s
        is_diluted = self._weight_return.is_weight_returning or (is_recent and self._weight_return.has_excess_weight)
        for index in range(self._state.stripe_count) if is_diluted else self.released_stripes:
            self._publication.record_rebase(index)

    def withhold_waiting_mass(self) -> None:
        """Make the mass that waits for weight a share, so that it goes on waiting at this peer's successor."""
        if self._group.configuration.weight < self.units:
            self._reduce_weight(max(1, self._group.configuration.weight))

    def withhold_heavy_steps(self, count: int) -> None:
        """Withhold the pending mass if a step after the update `count` was scaled for over twice the group's weight."""
        state, group_weight, units = self._state, max(1, self._group.configuration.weight), self.units
        receipts = takewhile(lambda each: each.update_index > count, reversed(state.receipts.recent.values()))
        scale = max((each.scale for each in receipts if not each.update_id.startswith(REBASE_ID_PREFIX)), default=0.0)
        if (
            scale > 1
            and scale * state.joined_weight > MAX_MAGNIFICATION * group_weight / tuning.MIN_REMAINING_WEIGHT_FRACTION
        ):
            # With this margin, the step enters although a light member has not returned.
            self.units = int(tuning.MIN_REMAINING_WEIGHT_FRACTION * scale * state.joined_weight)
            self._reduce_weight(group_weight)
            self.units, self._withheld_count = units, state.receipts.count

    def withhold_rebase(self) -> None:
        """Withhold the difference of an outdated estimate that would replace that of members whose weight is absent."""
        state, group, units = self._state, self._group.configuration, self.units
        if self._count_published() < state.receipts.count:
            return
        absent_weight = sum(each.joined_weight for each in group.members if each.weight <= 0)
        if provisional_weight.is_negligible_weight(group.weight, absent_weight):
            self.units = absent_weight // 2
            self._reduce_weight(group.weight)
            self.units = units

    def _count_published(self) -> int:
        return min((each.published_count for each in self._state.publications.values()), default=0)

    def _compute_timeout_s(self) -> float:
        if self._group.configuration.weight <= 0:
            return provisional_weight.compute_search_timeout_s(self._settings)
        # The wait of an update counts from its receipt, or sessions that are shorter would never publish it.
        remaining_rounds = tuning.MAX_WITHHOLDING_ROUNDS - self._waited_rounds
        round_count = max(remaining_rounds, tuning.CURRENT_PEER_SEARCH_ROUNDS)
        if self._group.configuration.weight >= self.units:
            round_count = max(round_count, tuning.WEIGHT_SEARCH_ROUNDS)
        return min(self._settings.departure_timeout_s, round_count * self._clock.period_s)

    def _needs_provisional_weight(self, *, is_overdue: bool) -> bool:
        group, state = self._group.configuration, self._state
        if self._weight_return.is_over:
            return False
        holding = state.holding
        if holding.provisional_mass and not holding.provisional_account.is_expired:
            return True
        # A member that holds its own weight takes one unit, since its estimate is provisional too.
        if group.provisional_weight and (holding.weight < state.joined_weight or self._weight_return.lacks_weight):
            return True
        if not is_overdue or group.weight >= self.units:
            return False
        is_withheld_step = state.is_last_update_step and self.units > MAX_MAGNIFICATION * group.weight
        has_update = self._count_published() < state.receipts.count and not all(
            self._find_remainders(state.stripes[index], mass, self.units).all()
            for index, mass in state.holding.pending.items()
        )
        return group.weight <= 0 or (has_update and not is_withheld_step)

    def _reduce_weight(self, units: int, *, only_remainders: bool = False) -> None:
        """Withhold the pending mass, unless it is a remainder for `units` too.

        With `only_remainders`, a tensor whose pending mass is more than a remainder, as after a rebase, stays pending.
        """
        state, weight = self._state, to_float(self.units)
        for index, mass in sorted(state.holding.pending.items()):
            stripe = state.stripes[index]
            is_withheld = self._find_remainders(stripe, mass, self.units) | (not only_remainders)
            withheld = mass * np.repeat(is_withheld, np.diff(stripe.bounds))
            if not self._find_remainders(stripe, withheld, units).all():
                block = RawBlock(index, weight, withheld / weight)
                self._transfers.commit(state.own_contact, MassShare(ShareKind.WITHHELD, block))
                self._publication.record_withholding(index)
        self.units = units

    def _find_remainders(self, stripe: Stripe, mass: Float64Array, units: int) -> Array:
        """Return, for each segment of `stripe`, whether `mass` is no more than fine rounding leaves for `units`."""
        steps = self._precision.compute_tolerances(stripe) * (UNIT_REMAINDER_STEP * to_float(units))
        return compute_rms(mass, stripe.bounds) <= steps
