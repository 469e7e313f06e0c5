"""The neighbors that watch an owner while the swarm trains, so that a failover need not wait for its heartbeats to end.

An owner names its deputies in each heartbeat. A deputy pings it, and opens an account if it is silent. The heartbeats
of that account void the silent owner's (`owners.py`). If the deputy was wrong, the owner's next heartbeat counts again.
"""

import math

from pushsum.base import tuning
from pushsum.overlay.connections import Connection
from pushsum.roster.context import Context
from pushsum.roster.neighbors import REPORT_ROUNDS, Neighbors
from pushsum.roster.owners import OwnerRoute
from pushsum.wire.messages.collections import Capability
from pushsum.wire.messages.reports import MAX_DEPUTY_COUNT

_TAG_MASK = 0xFFFF
# As fractions of the timeout: the silence after which the first deputy pings, and the delay of each further deputy.
_PING_TIMEOUTS, _RANK_TIMEOUTS = 0.25, 0.5


def choose_deputy_tags(context: Context, neighbors: Neighbors, stripe_index: int) -> tuple[int, ...]:
    """Return `Heartbeat.deputy_tags`: the linked neighbors that would be the best owners, best first."""
    ranks: dict[int, tuple[int, ...]] = {}
    # A neighbor that has stopped stays linked for several rounds.
    cutoff = context.clock.now - REPORT_ROUNDS * context.clock.period_s
    for neighbor in neighbors.linked:
        if neighbor.report and neighbor.capability > Capability.SLOW and neighbor.connection.heard_at > cutoff:
            profile, peer_id = neighbor.report.profile, neighbor.contact.peer_id
            # Each stripe has another order of equal neighbors, so that no deputy gets all stripes.
            tie_breaker = peer_id >> 6 * stripe_index & _TAG_MASK
            ranks[peer_id] = -profile.capability, profile.has_stalled, profile.owned_stripe_count, tie_breaker
    return tuple(each & _TAG_MASK for each in sorted(ranks, key=ranks.__getitem__)[:MAX_DEPUTY_COUNT])


class Deputy:
    """This peer's watch over the owner of one stripe."""

    def __init__(self, context: Context, neighbors: Neighbors) -> None:
        self._context = context
        self._neighbors = neighbors
        # The last connection to the watched owner, which may have been closed.
        self._connection: Connection | None = None
        # The time of the first ping that the owner has not answered, and of the pings to other neighbors after that.
        self._pinged_at = self._suspected_at = math.inf
        # For the answer to that ping. It is fixed then, since the connection's own timeout would extend it.
        self._deadline = math.inf
        # The incarnation of the last owner that this peer has replaced, and when. The fault may be in their link.
        self._silent: tuple[int, float] = 0, -math.inf

    def detect_silence(self, route: OwnerRoute) -> bool:
        """Ping the owner of `route` if this peer is its deputy. Return whether this peer should now replace it."""
        clock, connections, heartbeat = self._context.clock, self._context.connections, route.heartbeat
        tag, owner, previous = self._context.state.peer_id & _TAG_MASK, heartbeat.owner, self._connection
        if tag not in heartbeat.deputy_tags:
            self._connection, self._pinged_at, self._suspected_at = None, math.inf, math.inf
            return False
        previous = previous if previous and previous.contact.incarnation == owner.incarnation else None
        # A tag can also match a peer that is no neighbor of the owner.
        if (connection := connections.get_by_contact(owner) or previous) is None:
            return False
        self._connection, rank = connection, heartbeat.deputy_tags.index(tag)
        timeout_s = self._compute_timeout_s(connection)
        heard_at = clock.now - connections.get_silence_s(owner.peer_id)
        if owner.incarnation == self._silent[0] and heard_at <= self._silent[1]:
            return False
        heard_at = max(heard_at, route.sent_at)
        if heard_at >= self._pinged_at or previous is None:
            self._pinged_at = self._suspected_at = math.inf
        if self._pinged_at == math.inf:
            if not clock.is_due(heard_at + (rank + 1) * _PING_TIMEOUTS * timeout_s):
                return False
            self._pinged_at, self._deadline = clock.now, clock.now + (1 + rank * _RANK_TIMEOUTS) * timeout_s
            if (current := connections.connect(owner)) is not None:
                connections.ping(current)
        return clock.is_due(self._deadline) and self._confirm_connectivity()

    def record_takeover(self, route: OwnerRoute) -> None:
        """Do not watch the owner of `route` again until it has been heard directly."""
        self._silent = route.heartbeat.owner.incarnation, self._context.clock.now

    def _compute_timeout_s(self, connection: Connection) -> float:
        """Return how long the owner may take to answer a ping. Under overload, delays outgrow their measurement."""
        requests = self._context.connections.requests
        timeout_s = max(tuning.MIN_TIMEOUT_S, requests.compute_timeouts(connection).request_s)
        return timeout_s + tuning.SILENCE_EXTENSION_FACTOR * requests.compute_overload_s(connection)

    def _confirm_connectivity(self) -> bool:
        """Return whether a neighbor has been heard since the timeout. If not, this peer may itself be cut off."""
        if self._suspected_at == math.inf:
            self._suspected_at = self._context.clock.now
            for neighbor in self._neighbors.linked:
                self._context.connections.ping(neighbor.connection)
        return any(each.connection.heard_at > self._suspected_at for each in self._neighbors.linked)
