"""An owner's own update is in no neighbor's flows. It outlasts the owner's disk only once members have its publish."""

from collections import deque
from typing import NamedTuple

from pushsum.ledger.channels import Channel
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.wire.configuration import Capability


class _Publish(NamedTuple):
    # The owner's last update that had been published before.
    previous_count: int
    # By each member's incarnation, the number of its last share of the publish.
    numbers: dict[int, int]


class OwnPublishes(MixingComponent):
    def __init__(self, context: MixingContext) -> None:
        super().__init__(context)
        self._undelivered: deque[_Publish] = deque()

    def record_publish(self, indexes: list[int]) -> None:
        """Note a publish of the stripes `indexes`. Call it before their updates are recorded as published."""
        state, publications = self._state, map(self._state.publications.get, indexes)
        previous_count = min((each.published_count if each else 0 for each in publications), default=None)
        if previous_count is not None and previous_count < state.receipts.count:
            self._discard_delivered()
            incarnations = (each.contact.incarnation for each in state.counted)
            numbers = {each: state.ledger.committed_counts.get(each, 0) for each in incarnations}
            self._undelivered.append(_Publish(previous_count, numbers))

    def find_max_published_index(self) -> int:
        """Return the index of the last update that is in no publish which most fast members have yet to acknowledge."""
        self._discard_delivered()
        return min((each.previous_count for each in self._undelivered), default=self._state.receipts.count)

    def _discard_delivered(self) -> None:
        while self._undelivered and self._is_delivered(self._undelivered[0]):
            self._undelivered.popleft()

    def _is_delivered(self, publish: _Publish) -> bool:
        own_incarnation, are_acknowledged = self._state.ledger.head.incarnation, []
        for member in self._group.configuration.members:
            incarnation = member.contact.incarnation
            is_receiver = incarnation in publish.numbers and incarnation != own_incarnation
            if is_receiver and member.capability is not Capability.SLOW:
                outbox = self._state.outboxes.get(Channel(own_incarnation, incarnation))
                are_acknowledged.append(outbox is None or outbox.first_number > publish.numbers[incarnation])
        return all(are_acknowledged) or 2 * sum(are_acknowledged) > len(are_acknowledged)
