"""How many peers, and how much weight, are connected now. Late mass and the phases of a round depend on them.

Owners gossip a table of the groups with the lowest ids. It is exact for a small swarm, and a uniform sample of a large
one. A low estimate only costs time, and a high one is corrected when its entries expire.
"""

import statistics

import numpy as np

from pushsum.base import tuning
from pushsum.base.arrays import Float64Array
from pushsum.errors import ProtocolError
from pushsum.ledger.weights import MAX_UNITS, to_float
from pushsum.overlay.clock import Clock
from pushsum.wire.configuration import GROUP_ID_BIT_COUNT, GroupConfiguration

_ENTRY_COUNT = 40
# Covers 1.5 standard errors of a sample's count.
_SAMPLE_DISCOUNT = 0.75


class SwarmSizeEstimator:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        # Group id -> (swarm time, size, weight)
        self._entries: dict[float, tuple[float, float, float]] = {}

    def build_table(self, own: GroupConfiguration) -> Float64Array:
        return np.array([(group_id, *entry) for group_id, entry in self._refresh(own).items()]).ravel()

    def merge_table(self, table: Float64Array) -> None:
        if len(table) % 4 or len(table) > 4 * _ENTRY_COUNT or not np.all((table >= 0) & (table < 1e32)):
            raise ProtocolError(f"invalid census of {len(table)} values")
        for group_id, time, size, weight in table.reshape(-1, 4).tolist():
            self._entries[group_id] = max((time, size, weight), self._entries.get(group_id, (0.0, 0.0, 0.0)))

    def retire_group(self, group_id: int) -> None:
        """Stop counting a group whose members are now counted under another id."""
        if group_id in self._entries:
            self._entries[group_id] = (max(0.0, self._clock.swarm_time), 0.0, 0.0)

    def estimate_swarm(self, own: GroupConfiguration) -> tuple[float, float]:
        """Return the weight and the number of the connected peers."""
        entries = self._refresh(own)
        _, sizes, weights = zip(*entries.values(), strict=True)
        weight, size = sum(weights), sum(sizes)
        if len(entries) == _ENTRY_COUNT:
            unseen_count = max(0, _SAMPLE_DISCOUNT * _ENTRY_COUNT * 2**GROUP_ID_BIT_COUNT / max(entries) - _ENTRY_COUNT)
            # One heavy group in the sample says nothing about the rest.
            weight += unseen_count * statistics.median(weights)
            size += unseen_count * statistics.median(sizes)
        return min(max(weight, to_float(own.weight)), to_float(MAX_UNITS)), max(size, len(own.members))

    def _refresh(self, own: GroupConfiguration) -> dict[float, tuple[float, float, float]]:
        now = max(0.0, self._clock.swarm_time)
        self._entries[own.group_id] = (now, len(own.members), to_float(max(0, own.weight)))
        cutoff = now - tuning.SWARM_SIZE_EXPIRY_ROUNDS * self._clock.period_s
        self._entries = dict(sorted(item for item in self._entries.items() if item[1][0] > cutoff)[:_ENTRY_COUNT])
        return self._entries
