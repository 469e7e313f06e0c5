"""Evidence that an owner published its sums after a backup of its disk was taken.

A rollback writes off the updates in the restored sums, since the original may have stopped before it published them.
Its members know whether it did. They keep that in memory only: without it, a wait for those updates raises.
"""

from collections.abc import Iterable

from pushsum.base import tuning
from pushsum.base.limits import BoundedDict
from pushsum.ledger.lineage import Lineage
from pushsum.ledger.state import PeerState, StripePublication
from pushsum.wire.messages import OwnerReport
from pushsum.wire.messages.transfer import ObservedPublish


class PublishObserver:
    def __init__(self) -> None:
        # By the owner's incarnation: the sequence number of its last report, and the last publish of each stripe.
        self._report_sequences = BoundedDict[int, int](tuning.VIEW_SIZE)
        self._publishes = BoundedDict[int, dict[int, ObservedPublish]](tuning.VIEW_SIZE)

    def record_report(self, incarnation: int, report: OwnerReport) -> None:
        if report.included_number is None:
            return
        # An update can enter a sum between a publish and its report, so only the previous report precedes the publish.
        if (sequence := self._report_sequences.get(incarnation)) is not None and sequence <= report.sequence:
            publishes = self._publishes.get(incarnation, {})
            for index in (each.stripe_index for each in report.stripes if not each.is_withheld):
                publishes[index] = ObservedPublish(incarnation, index, sequence)
            self._publishes.put(incarnation, publishes)
        self._report_sequences.put(incarnation, report.sequence)

    def list_publishes(self, lineage: Lineage) -> tuple[ObservedPublish, ...]:
        """Return the publishes of the incarnation that the head of `lineage` has resumed."""
        return tuple(
            each for entry in lineage.entries[-2:-1] for each in self._publishes.get(entry.incarnation, {}).values()
        )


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
