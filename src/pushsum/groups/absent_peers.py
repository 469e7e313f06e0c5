"""The weight with which absent peers count in the mean of the steps, as if they had saved steps of zero.

Budgets can leave a few peers awake for many rounds. The mean of their steps alone would fit the model to their data,
and undo what the others have trained (journal/budget.md).
"""

from collections.abc import Iterable
from itertools import islice

from pushsum.groups.configuration import GroupConfiguration
from pushsum.ledger.ledger import PeerObservation

_SAMPLE_COUNT = 64


def estimate_absent_weight(observations: Iterable[PeerObservation], group: GroupConfiguration, max_count: int) -> int:
    """Return the joined weight of up to `max_count` typical peers that are in the swarm, but not staying in `group`."""
    present_ids = {member.contact.peer_id for member in group.members if member.step_weight}
    weights = [
        each.joined_weight
        for each in islice(observations, _SAMPLE_COUNT)
        if each.joined_weight and not each.has_left and each.lineage.peer_id not in present_ids
    ]
    return sum(weights) * min(max_count, len(weights)) // len(weights) if weights else 0
