"""Whether this peer is in touch with its swarm.

If a stale peer meets only a new one, that would adopt the outdated estimate. So both search for another member, until
the others have been silent for `departure_timeout_s`. That is needless if no adoption can move the model, as in a swarm
that has only trained, or if most weight has stopped in this peer's sight.
"""

from pushsum.accounts.joins import JoinId
from pushsum.base.limits import BoundedDict
from pushsum.roster.context import Context
from pushsum.roster.neighbors import Neighbors
from pushsum.wire.messages.collections import Capability

_MIN_SEARCH_ROUNDS = 24
_MAX_STOPPED_COUNT = 256


class Isolation:
    def __init__(self, context: Context, neighbors: Neighbors) -> None:
        self._context = context
        self._neighbors = neighbors
        # The joins of the neighbors whose last report said that they were stopping.
        self._stopped_ids = BoundedDict[JoinId, None](_MAX_STOPPED_COUNT)
        # By peer id. Each batch needs those of all neighbors, and a search of the map of joins is slow.
        self._join_ids = BoundedDict[int, JoinId](_MAX_STOPPED_COUNT)
        self._search_started_at: float | None = None
        self.is_searching = False

    def is_connected(self, *, is_alone: bool) -> bool:
        clock = self._context.clock
        # Dead connections time out one after another, which can take longer than this.
        has_heard = self._context.connections.has_heard_since(clock.now - clock.staleness_limit_s)
        return is_alone or (has_heard and not self.is_searching)

    def advance(self, *, is_alone: bool) -> None:
        clock, state, reporting = self._context.clock, self._context.state, self._neighbors.list_reporting()
        has_only_steps = any(each.branches for each in state.progress) and not any(
            len(account.final.mass) for each in state.accounts for account in each.by_id.values()
        )
        for neighbor in () if has_only_steps else reporting:
            is_stopping = neighbor.capability is Capability.UNAVAILABLE
            join_id = self._find_join_id(neighbor.contact.peer_id) if is_stopping or self._stopped_ids else None
            if join_id is not None and is_stopping:
                self._stopped_ids.put(join_id, None)
            elif join_id is not None:
                self._stopped_ids.pop(join_id, None)
        if (
            not clock.is_stale
            or is_alone
            or has_only_steps
            or self._neighbors.count_members()
            or self._knows_most_weight()
        ):
            self._search_started_at, self.is_searching = None, False
            return
        if self._search_started_at is None and reporting:
            self._search_started_at = clock.now
        started_at, silence_s = self._search_started_at, clock.local_time - (clock.mixed_at or 0.0)
        departed_at = clock.now - silence_s + self._context.settings.departure_timeout_s
        self.is_searching = started_at is None or not clock.is_due(
            max(started_at + _MIN_SEARCH_ROUNDS * clock.period_s, departed_at)
        )

    def _find_join_id(self, peer_id: int) -> JoinId | None:
        if (join_id := self._join_ids.get(peer_id)) is None:
            join_id = self._context.state.joins.find_join_id(peer_id)
            if join_id is not None:
                self._join_ids.put(peer_id, join_id)
        return join_id

    def _knows_most_weight(self) -> bool:
        state = self._context.state
        units = state.weight_units + sum(state.joins[each].weight_units for each in self._stopped_ids)
        return bool(self._stopped_ids) and 2 * units > state.join_totals.weight_units_by_generation.total()
