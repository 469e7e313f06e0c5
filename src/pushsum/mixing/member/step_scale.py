"""The factor by which a training step is multiplied, so that the members' steps move the estimate by their mean."""

import math
from itertools import islice

from pushsum.ledger.state import PeerState
from pushsum.overlay.clock import Clock
from pushsum.wire.configuration import GroupConfiguration, Member, get_min_size

_SAMPLE_COUNT = 64


class StepScaler:
    """Lives as long as the peer's process, so it also serves a peer that has no group yet."""

    def __init__(self, state: PeerState, clock: Clock, *, has_budget: bool) -> None:
        self._state = state
        self._clock = clock
        self._has_budget = has_budget
        self._stepped_at = -math.inf
        # The weight of this peer's steps, as its group is told.
        self.step_weight = state.joined_weight

    @property
    def is_training(self) -> bool:
        return self._clock.now - self._stepped_at <= self._clock.staleness_limit_s

    def record_step(self, step_weight: int) -> None:
        self._stepped_at = self._clock.now
        # Each change costs a broadcast of the configuration.
        if abs(step_weight - self.step_weight) > self.step_weight / 8:
            self.step_weight = step_weight

    def compute_fraction(self, step_weight: int, group: GroupConfiguration, max_group_size: int) -> float:
        """Return the part that a step of `step_weight` has in the mean of the steps of `group`.

        Budgets can leave a few peers awake for many rounds, and the mean of their steps alone would fit the model to
        their data. So on a budget, absent peers fill the group with steps of zero (journal/budget.md).
        """
        own = group.by_peer_id[self._state.ledger.peer_id]
        # If this peer was idle, the other idle members may be starting at this moment too.
        others = [each for each in group.members if each is not own and each.is_training >= own.is_training]
        weights = [step_weight, *(each.step_weight for each in others if each.step_weight)]
        if self._has_budget and (absent_count := get_min_size(max_group_size) - len(weights)) > 0:
            weights.append(self._estimate_absent_weight(group.members, absent_count))
        return step_weight / sum(weights)

    def estimate_scale(self, step_weight: int, max_group_size: int) -> float:
        """Return the scale of a step of `step_weight` on a peer that has no fellow members.

        The peers that it has seen last stand in for them, each at its joined weight.
        """
        state, absent_weight = self._state, self._estimate_absent_weight((), get_min_size(max_group_size))
        relative_weight = step_weight * (state.joined_weight + absent_weight) / (step_weight + absent_weight)
        scale = relative_weight / state.joined_weight * max(1.0, state.holding.weight / state.joined_weight)
        # The weight that this peer holds may be that of the absent peers, which must not count twice.
        return min(scale, max(state.holding.weight, state.joined_weight + absent_weight) / state.joined_weight)

    def _estimate_absent_weight(self, members: tuple[Member, ...], max_count: int) -> int:
        """Return the joined weight of up to `max_count` typical peers of the swarm, other than staying `members`."""
        present_ids = {member.contact.peer_id for member in members if member.step_weight}
        weights = [
            each.joined_weight
            for each in islice(reversed(self._state.ledger.observations.values()), _SAMPLE_COUNT)
            if each.joined_weight and not each.has_left and each.lineage.peer_id not in present_ids
        ]
        return sum(weights) * min(max_count, len(weights)) // len(weights) if weights else 0
