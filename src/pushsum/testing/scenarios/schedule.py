"""Expands a scenario into timed actions on specific peers.

The result depends only on the scenario, so the machines of one run agree on it without communicating, and an
impossible action is refused before any process starts.
"""

import heapq
import itertools
import random
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, Literal

from pushsum.errors import InvalidInputError
from pushsum.testing.scenarios.definition import ACTIONS_WITHOUT_PEERS, UNDO_ACTIONS, Action, Fault, Scenario

MAX_EVENT_COUNT = 200_000

PeerState = Literal["absent", "running", "paused", "stopped", "left", "destroyed"]
STATES_WITH_DISK: tuple[PeerState, ...] = ("running", "paused", "stopped")
# The states that an action applies to, and the state that it leaves (None: unchanged).
_TRANSITIONS: dict[Action, tuple[tuple[PeerState, ...], PeerState | None]] = {
    "kill": (("running", "paused"), "stopped"),
    "restart": (("stopped",), "running"),
    "pause": (("running",), "paused"),
    "resume": (("paused",), "running"),
    "suspend": (("running",), "stopped"),
    "leave": (("running",), "left"),
    "destroy": (STATES_WITH_DISK, "destroyed"),
    "backup": (STATES_WITH_DISK, None),
    "restore": (STATES_WITH_DISK, "running"),
    "clone": (STATES_WITH_DISK, None),
    "empty_disk": (STATES_WITH_DISK, "running"),
    "expire_mappings": (STATES_WITH_DISK, None),
    "change_address": (STATES_WITH_DISK, None),
    "partition": (STATES_WITH_DISK, None),
    "publish": (("running",), None),
}
_ONE_MACHINE_ACTIONS = frozenset({"partition", "heal", "inspect", "expect_convergence", "clone", "backup", "restore"})
_PAUSING_ACTIONS = frozenset({"pause", "backup", "restore", "clone", "inspect", "expect_convergence"})
# Random faults leave this many peers running, because the last peer can neither leave nor mix.
_MIN_RUNNING_COUNT = 2


@dataclass(frozen=True, slots=True)
class Event:
    """One action. `peers` is one index, except for a partition (one side) and a clone (original, copy)."""

    time_s: float
    action: Action
    peers: tuple[int, ...]
    during_transfer: bool = False
    # The number of publishes up to this event, which is the generation that a publish signs.
    generation: int = 0


def build_schedule(scenario: Scenario, machine_count: int = 1) -> list[Event]:
    """Return the scenario's events in order. Nothing is paused or partitioned after the last one."""
    if machine_count > 1 and scenario.checks.lazy_sampling:
        raise InvalidInputError(f"checks.lazy_sampling needs every peer on one machine, got {machine_count} machines")
    if scenario.nat and (machine_count, scenario.peers_per_process) != (1, 1):
        raise InvalidInputError(
            f"nat needs one machine and peers_per_process = 1, got {machine_count} and {scenario.peers_per_process}"
        )
    events = _Planner(scenario).plan_events()
    for action in sorted({event.action for event in events}):
        if machine_count > 1 and action in _ONE_MACHINE_ACTIONS:
            raise InvalidInputError(f"action {action!r} needs every peer on one machine, got {machine_count} machines")
        if scenario.peers_per_process > 1 and action in _PAUSING_ACTIONS:
            raise InvalidInputError(
                f"action {action!r} pauses a whole process and needs peers_per_process = 1, "
                f"got {scenario.peers_per_process}"
            )
    return events


def assign_device_options(scenario: Scenario, total_peer_count: int) -> list[dict[str, Any]]:
    """Return the `Cluster.start_peer` options of each peer, including those that join later."""
    options: list[dict[str, Any]] = [{} for _ in range(total_peer_count)]
    for group_index, group in enumerate(scenario.peer_groups):
        members = list(range(total_peer_count)) if group.peers is None else group.peers
        if group.fraction is not None:
            rng = random.Random(f"{scenario.seed} group {group_index}")
            # Peer 0 is the seed of the others, so it is drawn last.
            candidates = [*rng.sample(range(1, scenario.peer_count), scenario.peer_count - 1), 0]
            members = candidates[: round(group.fraction * scenario.peer_count)]
            members += [i for i in range(scenario.peer_count, total_peer_count) if rng.random() < group.fraction]
        for index in members:
            options[index] |= group.model_dump(exclude={"peers", "fraction"}, exclude_none=True)
    if options[0].get("dial_only"):
        raise InvalidInputError("peer 0 is the first seed, so peer_groups must not make it dial_only")
    return options


class _Planner:
    """Tracks each peer's state through the scenario, to draw eligible peers and to validate explicit ones."""

    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        self._rng = random.Random(scenario.seed)
        self._states: list[PeerState] = ["running"] * scenario.peer_count
        self._backed_up: set[int] = set()
        # Peers that await an undo. Random faults avoid them.
        self._reserved: set[int] = set()
        self._is_partitioned = False
        self._generation = 0
        self._events: list[Event] = []
        self._sequence = itertools.count()
        # (time, tie breaker, name for error messages, fault)
        self._queue: list[tuple[float, int, str, Fault]] = []

    def plan_events(self) -> list[Event]:
        for name, fault in self._list_faults():
            for time_s in self._draw_times(fault):
                self._enqueue_fault(time_s, name, fault)
        while self._queue:
            time_s, _, name, fault = heapq.heappop(self._queue)
            self._plan_fault(time_s, name, fault)
        end_s = self._scenario.duration_s
        self._events += [Event(end_s, "resume", (i,)) for i, state in enumerate(self._states) if state == "paused"]
        if self._is_partitioned:
            self._events.append(Event(end_s, "heal", ()))
        return self._events

    def _list_faults(self) -> Iterator[tuple[str, Fault]]:
        scenario, churn = self._scenario, self._scenario.churn
        yield from ((f"faults[{index}]", fault) for index, fault in enumerate(scenario.faults))
        fractions: dict[Action, float] = {
            "join": 1.0,
            "leave": 1 - churn.destroyed_fraction,
            "destroy": churn.destroyed_fraction,
        }
        for action, fraction in fractions.items():
            if count_per_hour := fraction * churn.fraction_per_hour * scenario.peer_count:
                yield "churn", Fault(action=action, mean_interval_s=3600 / count_per_hour)

    def _draw_times(self, fault: Fault) -> Iterator[float]:
        if fault.at_s is not None:
            yield fault.at_s
            return
        time_s = 0.0
        while True:
            time_s += fault.interval_s or self._rng.expovariate(1) * (fault.mean_interval_s or 0.0)
            if time_s + (fault.duration_s or 0.0) > self._scenario.duration_s:
                return
            yield time_s

    def _enqueue_fault(self, time_s: float, name: str, fault: Fault) -> None:
        sequence = next(self._sequence)
        if max(sequence, len(self._events)) >= MAX_EVENT_COUNT:
            raise InvalidInputError(f"{name} takes the scenario past the limit of {MAX_EVENT_COUNT} events")
        heapq.heappush(self._queue, (time_s, sequence, name, fault))

    def _plan_fault(self, time_s: float, name: str, fault: Fault) -> None:
        action = fault.action
        if action == "join":
            self._events += [Event(time_s, action, (self._add_peer(name),)) for _ in range(fault.count or 1)]
            return
        if action in ACTIONS_WITHOUT_PEERS:
            self._is_partitioned &= action != "heal"
            self._events.append(Event(time_s, action, ()))
            return
        peers = self._select_peers(time_s, name, fault)
        if not peers:
            return
        if action == "partition":
            self._is_partitioned = True
            self._events.append(Event(time_s, action, tuple(peers)))
        else:
            for index in peers:
                self._plan_peer_action(time_s, name, fault, index)
        if fault.duration_s is not None:
            undo = Fault(action=UNDO_ACTIONS[action], at_s=0.0, peers=None if action == "partition" else peers)
            self._enqueue_fault(time_s + fault.duration_s, f"the end of {name}", undo)

    def _plan_peer_action(self, time_s: float, name: str, fault: Fault, index: int) -> None:
        action = fault.action
        self._states[index] = _TRANSITIONS[action][1] or self._states[index]
        (self._reserved.add if fault.duration_s else self._reserved.discard)(index)
        if action == "backup":
            self._backed_up.add(index)
        elif action in ("restore", "empty_disk"):
            self._backed_up.discard(index)
        peers = (index, self._add_peer(name)) if action == "clone" else (index,)
        self._generation += action == "publish"
        self._events.append(Event(time_s, action, peers, fault.during_transfer, self._generation))

    def _add_peer(self, name: str) -> int:
        if len(self._states) >= self._scenario.peer_count + MAX_EVENT_COUNT:
            raise InvalidInputError(f"{name} adds more than the limit of {MAX_EVENT_COUNT} peers")
        self._states.append("running")
        return len(self._states) - 1

    def _select_peers(self, time_s: float, name: str, fault: Fault) -> list[int]:
        """Return the fault's peers. A repeated fault that is impossible now is skipped; a timed one is an error."""
        is_repeated = fault.at_s is None
        if is_repeated and fault.action == "partition" and self._is_partitioned:
            return []
        if fault.peers is not None:
            obstacles = [text for index in fault.peers if (text := self._describe_obstacle(fault.action, index))]
            if obstacles and not is_repeated:
                raise InvalidInputError(f"{name} cannot {fault.action} at {time_s:g} s: {obstacles[0]}")
            return [] if obstacles else fault.peers
        count = fault.count or 1
        eligible = [
            index
            for index in range(len(self._states))
            if index not in self._reserved and not self._describe_obstacle(fault.action, index)
        ]
        stops_peers = _TRANSITIONS[fault.action][1] not in (None, "running")
        if is_repeated and stops_peers and self._states.count("running") - count < _MIN_RUNNING_COUNT:
            return []
        if len(eligible) < count and not is_repeated:
            raise InvalidInputError(
                f"{name} cannot {fault.action} {count} peers at {time_s:g} s: only {len(eligible)} are eligible"
            )
        return sorted(self._rng.sample(eligible, count)) if len(eligible) >= count else []

    def _describe_obstacle(self, action: Action, index: int) -> str:
        if index >= len(self._states):
            return f"peer {index} does not exist; the indexes are 0 to {len(self._states) - 1}"
        if self._states[index] not in _TRANSITIONS[action][0]:
            return f"the state of peer {index} is {self._states[index]!r}"
        if action == "restore" and index not in self._backed_up:
            return f"peer {index} has no backup"
        return ""
