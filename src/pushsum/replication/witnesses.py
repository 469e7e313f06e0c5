"""Confirms after a restart that this disk is not behind its own past.

The restore of a whole file system looks like a crash. Extending an account that has grown since would fork it, so a
peer leaves the accounts of its earlier run alone until it has caught up with witnesses: peers that it knew then. They
may have been restored too, so one suffices only if it is confirmed itself. Otherwise they must have most of the weight.
"""

from collections.abc import Sequence

from pushsum.accounts.joins import JoinId, list_weight_units, select_members
from pushsum.replication.replica import Replica
from pushsum.roster.context import Context
from pushsum.roster.neighbors import Neighbors

# Most of a large fleet is never online at once, and each account that waits costs every peer a stripe.
_MAX_WAIT_ROUNDS = 360
# A peer that has joined since the backup, and has kept running, dials its lost partners once a round.
_MIN_WAIT_ROUNDS = 1.5


class Witnesses:
    def __init__(self, context: Context, neighbors: Neighbors, replicas: Sequence[Replica]) -> None:
        self._context = context
        self._neighbors = neighbors
        self._replicas = replicas
        state = context.state
        # It is emptied once the peer is confirmed, since a large fleet's takes megabytes.
        self._known_units = dict(list_weight_units(select_members(state.joins)))
        self._required_units = sum(self._known_units.values()) // 2 - self._known_units.pop(state.join_id, 0)
        self._seen_ids: set[JoinId] = set()
        self._confirm_at: float | None = None

    @property
    def is_confirmed(self) -> bool:
        return not any(each.unconfirmed_heights for each in self._replicas)

    def advance(self, *, is_alone: bool) -> None:
        if self.is_confirmed:
            self._known_units.clear()
            return
        clock, reporting = self._context.clock, self._neighbors.list_reporting()
        join_ids = {each: self._context.state.joins.find_join_id(each.contact.peer_id) for each in reporting}
        witnesses = {each: key for each, key in join_ids.items() if key is not None and key in self._known_units}
        self._seen_ids.update(witnesses.values())
        if witnesses and self._confirm_at is None:
            self._confirm_at = clock.now + _MAX_WAIT_ROUNDS * clock.period_s
        has_most_weight = (
            bool(witnesses)
            and sum(map(self._known_units.__getitem__, self._seen_ids)) > self._required_units
            and clock.is_due(self._context.started_at + _MIN_WAIT_ROUNDS * clock.period_s)
        )
        is_overdue = self._confirm_at is not None and clock.now >= self._confirm_at
        if (
            is_alone
            or has_most_weight
            or is_overdue
            or any(each.report and each.report.profile.is_confirmed for each in witnesses)
        ):
            for replica in self._replicas:
                if not replica.is_catching_up:
                    replica.unconfirmed_heights = {}
