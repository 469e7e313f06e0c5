"""Evidence that an owner published its sums after a backup of its disk was taken.

A rollback writes off the updates in the restored sums, since the original may have stopped before it published them.
Its members know whether it did. They keep that in memory only: without it, a wait for those updates raises.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field

from pushsum.base import tuning
from pushsum.base.limits import BoundedDict
from pushsum.ledger.lineage import Lineage
from pushsum.ledger.state import PeerState, StripePublication
from pushsum.wire.messages import OwnerReport
from pushsum.wire.messages.transfer import ObservedPublish


@dataclass(slots=True)
class _OwnerHistory:
    # Those of the last report.
    sequence: int
    undelivered: dict[int, ObservedPublish] = field(default_factory=dict)
    # By stripe index, the last publish that all members have acknowledged.
    delivered: dict[int, ObservedPublish] = field(default_factory=dict)


class PublishObserver:
    def __init__(self) -> None:
        # By incarnation.
        self._owners = BoundedDict[int, _OwnerHistory](tuning.VIEW_SIZE)

    def record_report(self, incarnation: int, report: OwnerReport) -> None:
        if report.included_number is None:
            return
        history = self._owners.get(incarnation)
        if history is not None and history.sequence <= report.sequence:
            if report.are_earlier_shares_acknowledged:
                history.delivered |= history.undelivered
            # An update can enter a sum between a publish and its report, so only the previous report precedes both.
            indexes = (each.stripe_index for each in report.stripes if not each.is_withheld)
            history.undelivered = {index: ObservedPublish(incarnation, index, history.sequence) for index in indexes}
            history.sequence = report.sequence
        self._owners.put(incarnation, history or _OwnerHistory(report.sequence))

    def list_publishes(self, lineage: Lineage) -> tuple[ObservedPublish, ...]:
        """Return the delivered publishes of the incarnation that the head of `lineage` has resumed."""
        history = self._owners.get(lineage.entries[-2].incarnation) if len(lineage.entries) > 1 else None
        return tuple(history.delivered.values()) if history else ()


def count_sent_updates(state: PeerState, publishes: Iterable[ObservedPublish]) -> int:
    """Return the number of updates of which each stripe has left the original of the restored, fenced `state`."""
    resumed = state.ledger.chain[-2]
    published_indexes = {
        each.stripe_index
        for each in publishes
        if each.incarnation == resumed.incarnation and each.previous_sequence > resumed.sequence
    }
    saved = (state.publications.get(index, StripePublication()) for index in range(state.stripe_count))
    return min(
        each.published_count
        if each.owner_id == state.ledger.peer_id and index not in published_indexes
        else each.sent_count
        for index, each in enumerate(saved)
    )
