"""Decides which announcements the writer of a block must have known, from the times of faults alone.

The oracle reads no offer and no table of an owner, so it notices an announcement that a peer never sends, or forgets.
"""

import math
from dataclasses import dataclass

from pushsum.testing.simulator.history import Client
from pushsum.testing.simulator.network import Network

# An announcement reaches the owners within this many rounds of the slowest peer.
_DELIVERY_ROUNDS = 0.5
# After a fault, routes and owners are restored within the longer of these, again in rounds of the slowest peer.
_RECOVERY_ROUNDS, _MIN_RECOVERY_S = 4, 12.0
# After a handover, the next heartbeat replaces the routes through that peer.
_REROUTING_ROUNDS = 1.5


@dataclass(eq=False, slots=True)
class Announcement:
    """An application has loaded a current estimate, and begun a step from it."""

    client: Client
    weight: float
    generation_number: int
    # For each stripe, the set of the steps in that estimate.
    bases: tuple[int, ...]
    # In simulated time. It ends once it is withdrawn or stale.
    started_at: float
    ends_at: float


class FaultTimes:
    def __init__(self, network: Network, period_s: float) -> None:
        self.slowdown = 1.0
        self._network, self._period_s = network, period_s
        self._owner_failed_at = -math.inf
        # From when to when a peer that has stopped or paused may have been on the route of an announcement.
        self._outages: list[tuple[float, float]] = []

    @property
    def recovery_s(self) -> float:
        return max(_RECOVERY_ROUNDS * self._period_s * self.slowdown, _MIN_RECOVERY_S)

    def record_failure(self, now: float, *, is_owner: bool) -> None:
        self._outages.append((now, now + self.recovery_s))
        if is_owner:
            self._owner_failed_at = now

    def record_handover(self, now: float) -> None:
        self._outages.append((now, now + _REROUTING_ROUNDS * self._period_s * self.slowdown))

    def is_delivered(self, announcement: Announcement, now: float) -> bool:
        """Return whether a block that is written `now` must count `announcement`."""
        start = announcement.started_at
        delivered_at = start + _DELIVERY_ROUNDS * self._period_s * self.slowdown
        if max(self._owner_failed_at, self._network.last_fault_time) >= start - self.recovery_s:
            return False
        has_outage = any(first <= delivered_at and start <= last for first, last in self._outages)
        return delivered_at <= now < announcement.ends_at and not has_outage
