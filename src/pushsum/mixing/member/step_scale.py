"""The factor by which a training step is multiplied, so that the swarm's steps move the estimate by their mean.

A receipt fixes the factor before the peer can know who else steps in that round. So a step counts every peer that may
be stepping too: those that are training; after a pause, also those that have paused; and for its first step, all.
"""

import math
from collections import deque
from itertools import islice
from typing import NamedTuple

from pushsum.ledger.state import PeerState
from pushsum.ledger.step_weights import StepWeights
from pushsum.ledger.weights import to_float
from pushsum.mixing.group_view import GroupChange
from pushsum.overlay.clock import Clock
from pushsum.wire.configuration import GroupConfiguration, Member, get_min_size
from pushsum.wire.messages.group import StepTotals

_SAMPLE_COUNT = 64
_TOTALS_EXPIRY_ROUNDS = 2


class _ReportedTotals(NamedTuple):
    totals: StepTotals
    # The group that `totals` omits.
    group_id: int
    received_at: float


class StepScaler:
    """Lives as long as the peer's process, so it also serves a peer that has no group yet."""

    def __init__(self, state: PeerState, clock: Clock, *, has_budget: bool) -> None:
        self._state = state
        self._clock = clock
        self._has_budget = has_budget
        self._stepped_at = self._previously_stepped_at = -math.inf
        # The first step of this run, and the first since `is_training` was last false.
        self._first_stepped_at = self._training_since = math.inf
        self._reported: _ReportedTotals | None = None
        # The weight of this peer's steps, as its group is told.
        self.step_weight = state.step_weights.own_weight or state.joined_weight
        self._partner_ratio = state.step_weights.partner_ratio
        self._group_weight = 0.0
        # Values of `Clock.now` and the connected weight at each, from the last one before `StepTotals.measured_at` on.
        self._connected_weights: deque[tuple[float, float]] = deque()
        # The members that have finished a handover within a round of their last step, each with the time of that.
        self._departures: list[tuple[float, Member]] = []
        # The time for which the last step was trained: the age of its base, if it had one.
        self.step_duration_s = math.inf

    @property
    def is_training(self) -> bool:
        return self._clock.now - self._stepped_at <= self._clock.staleness_limit_s

    @property
    def has_saved_step(self) -> bool:
        return self._stepped_at > -math.inf or self._state.is_last_update_step

    def get_announced_weight(self, *, is_leaving: bool) -> int:
        """Return `Member.step_weight`. A peer that `is_leaving` counts only in the round after its last step."""
        return 0 if is_leaving and self._clock.now - self._stepped_at > self._clock.period_s else self.step_weight

    def find_unsaved_weights(self) -> StepWeights | None:
        """Return the `StepWeights` to save with a step, or None if the saved ones are equal."""
        weights = StepWeights(self.step_weight, self._partner_ratio)
        return None if weights == self._state.step_weights else weights

    def set_step_weight(self, step_weight: int) -> None:
        """Tell the group of `step_weight`, unless the change is small. Each costs a broadcast of the configuration."""
        if abs(step_weight - self.step_weight) > self.step_weight / 8:
            self.step_weight = step_weight
            self._clock.schedule(self._clock.now)

    def reconfigure(self, change: GroupChange) -> None:
        now, own_id, group = self._clock.now, self._state.ledger.peer_id, change.new
        self._group_weight = to_float(group.weight)
        self._departures += [(now, each) for each in change.old.members if each.step_weight and not each.joined_weight]
        self._departures = [
            (time, each)
            for time, each in self._departures
            if time > now - self._clock.period_s and each.contact.peer_id not in group.by_peer_id
        ]
        others = [each for each in group.members if each.has_saved_step and each.contact.peer_id != own_id]
        if staying := [each for each in others if each.step_weight and each.joined_weight]:
            joined_weight = sum(each.joined_weight for each in staying)
            self._partner_ratio = sum(each.step_weight for each in staying) / joined_weight

    def record_totals(self, totals: StepTotals | None, group_id: int) -> None:
        """Keep the `totals` that an owner of the group `group_id` reports, unless another's in this round are newer."""
        previous = self._get_totals(group_id, max_age_rounds=0.5)
        if totals is not None and (previous is None or totals.measured_at >= previous.measured_at):
            self._reported = _ReportedTotals(totals, group_id, self._clock.now)
            self._connected_weights.append((self._clock.now, self._group_weight + totals.weight))
            measured_at = self._find_measurement_time(totals)
            while len(self._connected_weights) > 1 and self._connected_weights[1][0] <= measured_at:
                self._connected_weights.popleft()

    def record_step(self, step_weight: int, base_round_index: int | None) -> None:
        age_rounds = math.inf if base_round_index is None else self._clock.round_index - base_round_index
        self.step_duration_s = age_rounds * self._clock.period_s
        if not self.is_training:
            self._training_since = self._clock.now
        self._first_stepped_at = min(self._first_stepped_at, self._clock.now)
        self._previously_stepped_at, self._stepped_at = self._stepped_at, self._clock.now
        self.set_step_weight(step_weight)

    def compute_fraction(self, step_weight: int, group: GroupConfiguration, max_group_size: int) -> float:
        """Return the weight with which a step of `step_weight` counts, over the weight of `group`.

        That is its part in the mean of all steps times the connected weight, so it exceeds 1 if other groups are idle.

        Budgets can leave a few peers awake for many rounds, and the mean of their steps alone would fit the model to
        their data. So on a budget, absent peers fill the group with steps of zero (journal/budget.md).
        """
        own = group.by_peer_id[self._state.ledger.peer_id]
        others = [each for each in group.members if each is not own and _rank_activity(each) >= _rank_activity(own)]
        weights = [step_weight, *(each.step_weight for each in others if each.step_weight)]
        if self._has_budget and (absent_count := get_min_size(max_group_size) - len(weights)) > 0:
            weights.append(self._estimate_absent_weight(group.members, absent_count))
        weights.append(self._sum_departed_weight())
        group_fraction = step_weight / sum(weights)
        totals = self._get_totals(group.group_id, _TOTALS_EXPIRY_ROUNDS)
        if totals is None or group.weight < self._state.joined_weight:
            return group_fraction
        # The peers that started after this time may be missing from `totals`.
        complete_until = self._find_measurement_time(totals) - self._clock.period_s
        other_weight = totals.training_weight if self._training_since < complete_until else totals.saved_step_weight
        part = to_float(step_weight) / (to_float(sum(weights)) + other_weight)
        fraction = part * (1 + totals.weight / to_float(group.weight))
        if self._first_stepped_at >= complete_until:
            return min(fraction, group_fraction)
        # Weight that has changed groups since `measured_at` may count twice, so a rise counts only from that time on.
        min_weight = min(weight for _, weight in self._connected_weights)
        return min(fraction, max(group_fraction, part * min_weight / to_float(group.weight)))

    def estimate_scale(self, step_weight: int, max_group_size: int) -> float:
        """Return the scale of a step of `step_weight` on a peer that has no fellow members.

        The peers that it has seen last stand in for them, each at its joined weight times `partner_ratio`.
        """
        state, absent_weight = self._state, self._estimate_absent_weight((), get_min_size(max_group_size))
        total_step_weight = step_weight + absent_weight + int((self._partner_ratio - 1) * absent_weight)
        relative_weight = step_weight * (state.joined_weight + absent_weight) / max(step_weight, total_step_weight)
        scale = relative_weight / state.joined_weight * max(1.0, state.holding.weight / state.joined_weight)
        # The weight that this peer holds may be that of the absent peers, which must not count twice.
        return min(scale, max(state.holding.weight, state.joined_weight + absent_weight) / state.joined_weight)

    def _sum_departed_weight(self) -> int:
        """Return the weight of the departed members' last steps that no earlier step of this peer has counted."""
        start_time = max(self._clock.now - self._clock.period_s, self._previously_stepped_at + self._clock.period_s)
        return sum(each.step_weight for time, each in self._departures if time > start_time)

    def _find_measurement_time(self, totals: StepTotals) -> float:
        """Return `totals.measured_at` as a value of `Clock.now`."""
        return self._clock.now - (self._clock.swarm_time - totals.measured_at)

    def _get_totals(self, group_id: int, max_age_rounds: float) -> StepTotals | None:
        reported, cutoff = self._reported, self._clock.now - max_age_rounds * self._clock.period_s
        return reported.totals if reported and reported.group_id == group_id and reported.received_at > cutoff else None

    def _estimate_absent_weight(self, members: tuple[Member, ...], max_count: int) -> int:
        """Return the joined weight of up to `max_count` typical peers of the swarm, other than staying `members`."""
        present_ids = {member.contact.peer_id for member in members if member.step_weight}
        weights = [
            each.joined_weight
            for each in islice(reversed(self._state.ledger.observations.values()), _SAMPLE_COUNT)
            if each.joined_weight and not each.has_left and each.lineage.peer_id not in present_ids
        ]
        return sum(weights) * min(max_count, len(weights)) // len(weights) if weights else 0


def _rank_activity(member: Member) -> int:
    return 2 if member.is_training else int(member.has_saved_step)
