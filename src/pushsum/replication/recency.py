"""The time up to which one stripe's replica has all that the swarm had settled.

| Evidence | Dates the replica to |
|---|---|
| It has reached a version that a neighbor reported with another owner's heartbeat. | That heartbeat |
| It has reached any version that a neighbor reported. | Its own heartbeats, up to `REPORT_ROUNDS` after that report |
| It is the sole member. | Its own heartbeats |

An owner's heartbeats alone show nothing, since they go on while it is cut off. No neighbor replaces it before the next
report is due. A new neighbor that follows another owner may have blocks of any age, so the replica *is behind* until it
has those.
"""

import math
from collections.abc import Callable

from pushsum.accounts.version import Version
from pushsum.overlay.clock import Clock
from pushsum.roster.neighbors import REPORT_ROUNDS, Neighbor, Neighbors


class Recency:
    def __init__(
        self, clock: Clock, neighbors: Neighbors, stripe_index: int, find_unreached: Callable[[Version], Version]
    ) -> None:
        self._clock = clock
        self._neighbors = neighbors
        self._stripe_index = stripe_index
        self._find_unreached = find_unreached
        # The versions to reach, each with its time. A download keeps its goal, which later blocks would outrun.
        self._heartbeat_goal: tuple[Version, float] | None = None
        self._report_goal: tuple[Version, float] | None = None
        # The time of the last goal that was reached, and of this peer's last heartbeat.
        self._reached_at = self._own_heartbeat_at = -math.inf
        # The first version of each neighbor that has come from another side of a partition.
        self._missed: dict[Neighbor, Version] = {}
        # None until the replica has caught up with any owner in this run, and -inf while that is only this peer.
        self.synced_at: float | None = None

    @property
    def is_behind(self) -> bool:
        return bool(self._missed)

    def record_heartbeat(self, version: Version, sent_at: float, *, is_catching_up: bool) -> None:
        """Note that a replica with `version` had all that the swarm had settled at the time `sent_at`."""
        if self._heartbeat_goal is None or not is_catching_up:
            self._heartbeat_goal = version, sent_at
            self.check_goals()

    def record_report(self, version: Version, *, is_catching_up: bool) -> None:
        """Note that a neighbor has just reported `version`."""
        if self._report_goal is None or not is_catching_up:
            self._report_goal = version, self._clock.now
            self.check_goals()

    def record_own_heartbeat(self, *, is_alone: bool) -> None:
        self._own_heartbeat_at = self._clock.now
        self._reached_at = self._clock.now if is_alone else self._reached_at
        self._raise_sync_time(-math.inf)
        self.check_goals()

    def record_first_report(
        self, neighbor: Neighbor, followed_id: int | None, neighbor_followed_id: int | None
    ) -> None:
        """Note a new `neighbor`. The ids are of the accounts whose heartbeats this peer and that one follow."""
        missed = self._find_unreached(neighbor.versions[self._stripe_index])
        if missed and (missed.heights.keys() - {followed_id} or neighbor_followed_id not in (None, followed_id)):
            self._missed[neighbor] = missed

    def check_goals(self) -> None:
        """Call it after the replica has changed."""
        if self._heartbeat_goal is not None and not self._find_unreached(self._heartbeat_goal[0]):
            sent_at, self._heartbeat_goal = self._heartbeat_goal[1], None
            self._reached_at = max(self._reached_at, sent_at)
            self._raise_sync_time(sent_at)
        if self._report_goal is not None and not self._find_unreached(self._report_goal[0]):
            self._reached_at, self._report_goal = max(self._reached_at, self._report_goal[1]), None
        if self.synced_at is not None:
            self._raise_sync_time(min(self._own_heartbeat_at, self._reached_at + REPORT_ROUNDS * self._clock.period_s))

    def advance(self) -> None:
        """Forget the missed versions that the replica has reached, or that no connected neighbor has any more."""
        for neighbor, version in list(self._missed.items()):
            latest = neighbor.versions.get(self._stripe_index, version)
            is_missed = self._find_unreached(version) and self._find_unreached(latest)
            if not (is_missed and neighbor in self._neighbors.list_reporting()):
                del self._missed[neighbor]

    def _raise_sync_time(self, time: float) -> None:
        self.synced_at = time if self.synced_at is None else max(self.synced_at, time)
