"""Which owner of a stripe is alive, and which neighbor is nearer to it.

Heartbeats flood the neighbor graph. The neighbor from which the newest one came first is the next hop to that owner.
Of several owners, all peers prefer the one with the lowest account id. Any number of owners is safe.
An owner is alive until its last heartbeat expires, or a deputy's heartbeat voids that (`deputies.py`).
"""

import math
from dataclasses import dataclass

from pushsum.base.limits import BoundedDict
from pushsum.roster.context import Context
from pushsum.wire.messages.reports import MAX_SILENT_OWNER_COUNT, Heartbeat, SilentOwner

# An owner counts as alive for this many rounds after a heartbeat, plus the timeout of a connection.
_HEARTBEAT_ROUNDS = 1.5
_MAX_TRACKED_ACCOUNT_COUNT = 32


@dataclass(frozen=True, slots=True)
class OwnerRoute:
    heartbeat: Heartbeat
    # When the owner sent it, not counting the time in transit.
    sent_at: float
    # This peer's own id if it is the owner.
    next_hop_id: int


class OwnerTracker:
    def __init__(self, context: Context, stripe_index: int) -> None:
        self._context = context
        self._stripe_index = stripe_index
        self._routes = BoundedDict[int, OwnerRoute](_MAX_TRACKED_ACCOUNT_COUNT)
        # By account id, the `Heartbeat.version` up to which its heartbeats are void.
        self._void_versions = BoundedDict[int, tuple[int, float]](_MAX_TRACKED_ACCOUNT_COUNT)
        self._timeout_s = 0.0
        # The time and the `training_weight` of the newest expired heartbeat that a neighbor has reported.
        self._reported_weight = -math.inf, 0.0
        # The preferred owner that is alive, as of the last `advance` or heartbeat.
        self.route: OwnerRoute | None = None

    def record_heartbeat(self, heartbeat: Heartbeat, age_s: float, sender_id: int) -> bool:
        """Return whether `heartbeat` is new."""
        known = self._routes.get(heartbeat.account_id)
        if is_new := known is None or heartbeat.version > known.heartbeat.version:
            self._routes.put(heartbeat.account_id, OwnerRoute(heartbeat, self._context.clock.now - age_s, sender_id))
            for each in heartbeat.silent_owners:
                version = each.height, each.swarm_time
                self._void_versions.put(
                    each.account_id, max(version, self._void_versions.get(each.account_id, version))
                )
            self.advance(self._context.connections.timeouts.failure_s)
        return is_new

    def record_silence(self, heartbeat: Heartbeat) -> None:
        """Void `heartbeat`, whose owner this peer has found silent."""
        self._void_versions.put(heartbeat.account_id, heartbeat.version)
        self.advance(self._context.connections.timeouts.failure_s)

    def is_void(self, heartbeat: Heartbeat) -> bool:
        version = self._void_versions.get(heartbeat.account_id)
        return version is not None and heartbeat.version <= version

    def is_alive(self, account_id: int) -> bool:
        """A void heartbeat of this peer still counts here, so that it keeps its collections and sends another."""
        route = self._routes.get(account_id)
        if route is None or self._context.clock.is_due(route.sent_at + self._timeout_s):
            return False
        return route.next_hop_id == self._context.state.peer_id or not self.is_void(route.heartbeat)

    def record_training_weight(self, weight: float, age_s: float) -> None:
        """Take that of an expired heartbeat, which a peer that has just started cannot have heard."""
        if weight:
            self._reported_weight = max(self._reported_weight, (self._context.clock.now - age_s, weight))

    def find_training_weight(self, *, skips_own: bool = False) -> tuple[float, float]:
        """Return the time and the `training_weight` of the newest heartbeat, whether or not its owner is alive.

        With `skips_own`, the weight is 0 if this run has sent that heartbeat.
        """
        if (last := max(self._routes.values(), key=lambda each: each.sent_at, default=None)) is None:
            return self._reported_weight
        is_skipped = skips_own and last.next_hop_id == self._context.state.peer_id
        return last.sent_at, 0.0 if is_skipped else last.heartbeat.training_weight

    def list_silent_owners(self) -> tuple[SilentOwner, ...]:
        """Return `Heartbeat.silent_owners`: the void heartbeats that have not expired."""
        cutoff = self._context.clock.now - self._timeout_s
        heartbeats = (each.heartbeat for each in self._routes.values() if each.sent_at > cutoff)
        silent = [SilentOwner(each.account_id, *each.version) for each in heartbeats if self.is_void(each)]
        return tuple(silent[-MAX_SILENT_OWNER_COUNT:])

    def advance(self, failure_s: float) -> None:
        self._timeout_s = _HEARTBEAT_ROUNDS * self._context.clock.period_s + failure_s
        absorbed_ids = self._context.state.accounts[self._stripe_index].absorbed_ids
        alive_ids = [key for key in self._routes if key not in absorbed_ids and self.is_alive(key)]
        self.route = self._routes[min(alive_ids)] if alive_ids else None
