"""Mass that was meant for over twice the weight of the group that it has reached.

That group would magnify the updates in it. So it is divided among groups that have recently been seen, in proportion
to their weight. Until those have half of the weight that it was meant for, it waits.
"""

from dataclasses import dataclass

from pushsum.base import tuning
from pushsum.base.limits import BoundedDict
from pushsum.ledger.shares import Contact
from pushsum.ledger.weights import to_float
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.wire.configuration import GroupSummary

MAX_MAGNIFICATION = 2
_EXPIRY_SHUFFLE_COUNT = 4


def would_magnify(weight: float, available_units: int) -> bool:
    """Return whether a weight of `available_units` is too little for mass that was meant for `weight`."""
    return weight > MAX_MAGNIFICATION * to_float(available_units)


@dataclass(frozen=True, slots=True)
class _ObservedGroup:
    summary: GroupSummary
    observed_at: float
    # Whether one of its own members sent the summary. Only those are passed on, so that an old one expires.
    is_direct: bool


class HeavyShares(MixingComponent):
    def __init__(self, context: MixingContext) -> None:
        super().__init__(context)
        # By the coordinator's peer id, oldest first.
        self._groups = BoundedDict[int, _ObservedGroup](tuning.VIEW_SIZE)

    def observe_group(self, summary: GroupSummary, *, is_direct: bool) -> None:
        self._groups.put(summary.coordinator.peer_id, _ObservedGroup(summary, self._clock.now, is_direct))

    def sample_group(self) -> GroupSummary | None:
        """Return a random group, by weight. Peers behind NAT learn of a group with no public member only this way."""
        summaries = [each.summary for each in self._list_recent() if each.is_direct]
        return self._rng.choices(summaries, [to_float(each.weight) for each in summaries])[0] if summaries else None

    def list_other_groups(self) -> list[GroupSummary]:
        """Return the recently seen groups that hold weight, except this peer's own."""
        member_ids = self._group.configuration.by_peer_id
        return [each.summary for each in self._list_recent() if each.summary.coordinator.peer_id not in member_ids]

    def divide_share(self, weight: float, max_magnification: float = MAX_MAGNIFICATION) -> dict[Contact, float]:
        """Return the fractions of a share for `weight` that go to other coordinators.

        Return {} if `weight` is over `max_magnification` times the weight of their groups and this peer's.
        """
        total, weights = to_float(max(0, self._group.configuration.weight)), {}
        for summary in sorted(self.list_other_groups(), key=lambda each: -each.weight):
            if total < weight and self._connections.connect(summary.coordinator) is not None:
                weights[summary.coordinator] = to_float(summary.weight)
                total += to_float(summary.weight)
        is_enough = weight <= max_magnification * total
        return {contact: each / total for contact, each in weights.items()} if is_enough else {}

    def _list_recent(self) -> list[_ObservedGroup]:
        cutoff = self._clock.now - _EXPIRY_SHUFFLE_COUNT * max(self._clock.period_s, tuning.MIN_SHUFFLE_PERIOD_S)
        return [each for each in self._groups.values() if each.observed_at >= cutoff and each.summary.weight > 0]
