"""Keeps a run's first download of a stripe, which is usually all of it, away from neighbors that have a budget."""

from pushsum.base import tuning
from pushsum.roster.context import Context
from pushsum.roster.neighbors import Neighbor, Neighbors
from pushsum.wire.messages.collections import Capability

# An empty replica waits this long for connections that are still opening. Their peers may have no budget.
_CONNECT_WAIT_ROUNDS = 1


class FirstDownload:
    def __init__(self, context: Context, neighbors: Neighbors, stripe_index: int) -> None:
        self._context = context
        self._neighbors = neighbors
        self._stripe_index = stripe_index
        self._started_at: float | None = None
        self._is_finished = False

    def finish(self) -> None:
        self._is_finished = True

    def select_sources(self, sources: list[Neighbor]) -> list[Neighbor]:
        """Return those of `sources` that may be asked now. The wait for one without a budget is bounded."""
        if self._is_finished or not any(each.connection.has_budget for each in sources):
            return sources
        clock = self._context.clock
        self._started_at = clock.now if self._started_at is None else self._started_at
        if unbudgeted := list(filter(_is_preferred, sources)):
            wait_rounds = tuning.UNBUDGETED_SOURCE_WAIT_ROUNDS
        elif not self._context.state.accounts[self._stripe_index].by_id and self._is_connecting():
            wait_rounds = _CONNECT_WAIT_ROUNDS
        else:
            return sources
        return sources if clock.is_due(self._started_at + wait_rounds * clock.period_s) else unbudgeted

    def _is_connecting(self) -> bool:
        connections = self._context.connections
        reporting = {each.connection for each in self._neighbors.list_reporting()}
        return connections.is_dialing or any(
            each.can_mix and not (each.has_budget or each.is_relayed or each in reporting) for each in connections
        )


def _is_preferred(source: Neighbor) -> bool:
    """A relay may have a budget itself."""
    connection = source.connection
    return not (connection.has_budget or connection.is_relayed or source.capability is Capability.SLOW)
