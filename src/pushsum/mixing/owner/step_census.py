"""The weight of the other groups, and of their training steps. `member/step_scale.py` scales a step by them.

Owners gossip a table with a row for each group. For each column it keeps the nonzero rows with the lowest ids, so a
total is exact if few groups contribute to it, and otherwise extrapolated from a uniform sample.
"""

import math

import numpy as np

from pushsum.base import tuning
from pushsum.base.arrays import Float64Array
from pushsum.errors import ProtocolError
from pushsum.ledger.weights import MAX_UNITS, to_float
from pushsum.overlay.clock import Clock
from pushsum.wire.configuration import GROUP_ID_BIT_COUNT, GroupConfiguration
from pushsum.wire.messages.group import StepTotals

_SAMPLE_COUNT = 40
# The group id, the swarm time, and the three weights of `StepTotals`.
_COLUMN_COUNT = 5
_WEIGHT_COLUMNS = range(2, _COLUMN_COUNT)
# Without gossip for this long, a step that is scaled to the other groups' weight might not reach them.
_ISOLATION_TIMEOUT_ROUNDS = 1.5


class StepCensus:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        # Sorted by group id.
        self._rows = np.zeros((0, _COLUMN_COUNT))
        self._merged_at = -math.inf

    def build_table(self, own: GroupConfiguration) -> Float64Array:
        """Return the table to gossip. It is empty while no known group has saved a step."""
        saved_weight = sum(each.step_weight for each in own.members if each.has_saved_step)
        self._set_row(own.group_id, (max(0, own.weight), saved_weight, own.training_weight))
        return self._rows.flatten() if self._rows[:, -2].any() else np.zeros(0)

    def merge_table(self, table: Float64Array) -> None:
        max_size = _COLUMN_COUNT * (_COLUMN_COUNT - 1) * _SAMPLE_COUNT
        if len(table) % _COLUMN_COUNT or len(table) > max_size or not np.all((table >= 0) & (table < 1e32)):
            raise ProtocolError(f"invalid step_census of {len(table)} values")
        if len(table):
            self._merged_at = self._clock.now
            self._merge_rows(table.reshape(-1, _COLUMN_COUNT))

    def retire_group(self, group_id: int) -> None:
        """Stop counting a group whose members are now counted under another id."""
        if float(group_id) in self._rows[:, 0]:
            self._set_row(group_id, (0, 0, 0))

    def sum_other_groups(self, own_group_id: int) -> StepTotals | None:
        """Return the totals of the connected groups other than `own_group_id`, or None if there is none."""
        clock, rows = self._clock, self._rows
        if clock.now - self._merged_at > _ISOLATION_TIMEOUT_ROUNDS * clock.period_s:
            return None
        # A row of a connected group spreads in a logarithmic number of rounds.
        max_age_s = (3 + 2 * math.log2(max(1, len(rows)))) * clock.period_s
        is_counted = (rows[:, 0] != float(own_group_id)) & (rows[:, 1] > clock.swarm_time - max_age_s)
        if not is_counted.any():
            return None
        totals = []
        for column in _WEIGHT_COLUMNS:
            indexes = np.flatnonzero(rows[:, column])[:_SAMPLE_COUNT]
            factor = 2**GROUP_ID_BIT_COUNT / max(1, rows[indexes[-1], 0]) if len(indexes) == _SAMPLE_COUNT else 1
            totals.append(min(float(factor * (rows[:, column] * is_counted)[indexes].sum()), to_float(MAX_UNITS)))
        return StepTotals(float(rows[is_counted, 1].min()), *totals)

    def _set_row(self, group_id: int, weights: tuple[int, int, int]) -> None:
        row = [float(group_id), max(0.0, self._clock.swarm_time), *map(to_float, weights)]
        self._merge_rows(np.array([row]))

    def _merge_rows(self, new_rows: Float64Array) -> None:
        rows = np.concatenate([new_rows, self._rows])
        rows = rows[rows[:, 1] > self._clock.swarm_time - tuning.SWARM_SIZE_EXPIRY_ROUNDS * self._clock.period_s]
        rows = rows[np.argsort(-rows[:, 1], kind="stable")]
        rows = rows[np.unique(rows[:, 0], return_index=True)[1]]
        is_nonzero = rows[:, 1:] > 0
        self._rows = rows[(is_nonzero & (is_nonzero.cumsum(axis=0) <= _SAMPLE_COUNT)).any(axis=1)]
