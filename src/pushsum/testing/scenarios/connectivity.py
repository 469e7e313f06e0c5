"""Which peers the injected faults allow to mix, for the Progress and Current promises."""

import contextlib
import threading
import time
from collections import Counter
from collections.abc import Collection, Iterator

from pushsum.testing.scenarios.schedule import STATES_WITH_DISK, PeerState


class Connectivity:
    """The states of this machine's peers, and the partition between them."""

    def __init__(self, indexes: Collection[int], dial_only_indexes: Collection[int]) -> None:
        self.states: dict[int, PeerState] = dict.fromkeys(indexes, "absent")
        self.isolated_indexes: frozenset[int] = frozenset()
        self._dial_only_indexes = dial_only_indexes
        self._action_counts: Counter[int] = Counter()
        self._last_contact_times: dict[int, float] = {}
        self._lock = threading.Lock()

    def list_indexes(self, *states: PeerState) -> list[int]:
        return [index for index, state in self.states.items() if state in states]

    def has_partner(self, index: int) -> bool:
        return any(self.states[other] == "running" for other in self._iterate_neighbors(index))

    def measure_isolation_s(self, index: int) -> float:
        """Return a lower bound on the time since the peer could last mix, or 0 if it is alone in its swarm."""
        self._update_contact_time(index)
        if not any(state in STATES_WITH_DISK and other != index for other, state in self.states.items()):
            return 0.0
        now = time.monotonic()
        return now - self._last_contact_times.get(index, now)

    @contextlib.contextmanager
    def track_action(self, indexes: Collection[int]) -> Iterator[None]:
        """Count `indexes` as running during an action, because a starting or suspending peer may mix."""
        with self._lock:
            self._action_counts.update(indexes)
        for index in self.states:
            self._update_contact_time(index)
        yield
        for index in self.states:
            self._update_contact_time(index)
        with self._lock:
            self._action_counts.subtract(indexes)

    def _update_contact_time(self, index: int) -> None:
        if self._may_be_running(index) and any(map(self._may_be_running, self._iterate_neighbors(index))):
            self._last_contact_times[index] = time.monotonic()

    def _may_be_running(self, index: int) -> bool:
        return self.states[index] == "running" or self._action_counts[index] > 0

    def _iterate_neighbors(self, index: int) -> Iterator[int]:
        for other in self.states:
            is_same_side = (other in self.isolated_indexes) == (index in self.isolated_indexes)
            can_connect = index not in self._dial_only_indexes or other not in self._dial_only_indexes
            if other != index and is_same_side and can_connect:
                yield other
