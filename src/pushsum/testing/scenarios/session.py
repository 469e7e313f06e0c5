"""The client of one peer: a loop that submits updates and samples estimates, and records both."""

import math
import threading
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from pushsum.arrays import Float64Array, Tensors
from pushsum.errors import PeerUnavailableError, PushsumError, StaleUpdateError
from pushsum.peer.interface import PeerInterface
from pushsum.results import Estimate, Receipt
from pushsum.testing.oracle import history
from pushsum.testing.oracle.projection import Projection
from pushsum.testing.scenarios.definition import Scenario
from pushsum.testing.scenarios.schedule import PeerState
from pushsum.testing.workloads import Workload

_RETRY_PERIOD_S = 0.05


@dataclass(slots=True)
class RunContext:
    """What the threads of one run share."""

    scenario: Scenario
    workload: Workload
    projection: Projection
    writer: history.HistoryWriter
    has_partner: Callable[[int], bool]
    # Wall-clock time, because machines share it and it survives a reboot. Infinite until the run starts.
    start_unix_time: float = math.inf
    # The latest held-out loss by peer index, if the clients train.
    losses: dict[int, float] = field(default_factory=dict)
    # Held while replaying disks. A replay makes thousands of small reads, and each would wait for the GIL behind a
    # concurrent one, which made inspections a hundred times slower.
    disk_lock: threading.RLock = field(default_factory=threading.RLock)
    stop_event: threading.Event = field(default_factory=threading.Event)

    def get_time_s(self) -> float:
        return time.time() - self.start_unix_time


class PeerSession:
    """The runner sets the state before it injects a fault, so an error in an unchanged state is the peer's."""

    def __init__(self, index: int, context: RunContext, get_client: Callable[[int], PeerInterface]) -> None:
        self.index = index
        self.state: PeerState = "absent"
        self.last_sample: history.Sampled | None = None
        # Held from sending an update to recording its receipt. The runner holds it to replace the disk.
        self.update_lock = threading.Lock()
        self._context = context
        self._get_client = get_client
        self._state_version = 0
        self._counters: Counter[str] = Counter()
        self._sent_count = 0
        # The last update that went to the current disk, and whether it must be sent again.
        self._last_update_id: str | None = None
        self._must_retry = False
        self._next_sample_s = 0.0
        self._next_update_s = context.scenario.load.start_s

    @property
    def client(self) -> PeerInterface:
        return self._get_client(self.index)

    def set_state(self, state: PeerState) -> None:
        self.state = state
        self._state_version += 1

    def mark_started(self) -> None:
        """Note a new process. The last update is sent again, to check that a retry applies once."""
        self._counters = Counter()
        self._must_retry = self._last_update_id is not None
        self.set_state("running")

    def mark_update_sent(self, update_id: str) -> None:
        self._sent_count += 1
        self._last_update_id, self._must_retry = update_id, True

    def mark_disk_lost(self) -> None:
        self._last_update_id, self._must_retry = None, False

    def is_quiet(self) -> bool:
        """Return whether the peer is down, or has acknowledged every update that it will get."""
        return self.state != "running" or not (self._must_retry or self._has_updates_left())

    def fetch_estimate(self) -> Float64Array:
        return self._context.projection.project_tensors(self.client.get_estimate().tensors)

    def probe_staleness(self) -> None:
        """Submit an update whose base is just over the staleness limit, if the peer has run for that long."""
        client, context = self.client, self._context
        round_index = client.get_status().round_index - context.scenario.settings.staleness_limit_rounds - 1
        if round_index < 0:
            return
        try:
            base = Estimate({}, round_index, is_current=True)
            client.submit_update(context.workload.get_model(self.index), update_id="stale-probe", base=base)
            was_refused = False
        except StaleUpdateError:
            was_refused = True
        context.writer.append_record(history.StaleUpdateProbed(peer=self.index, was_refused=was_refused))

    def record_failure(self, description: str) -> None:
        record = history.PeerFailed(time_s=self._context.get_time_s(), peer=self.index, description=description)
        self._context.writer.append_record(record)

    def run_client(self) -> None:
        """Sample and submit until the run stops or the peer is gone for good."""
        context, timeout_s = self._context, 0.0
        while not context.stop_event.wait(timeout_s) and self.state not in ("left", "destroyed"):
            version = self._state_version
            try:
                if self.state == "running":
                    self._take_sample(version)
                    self._send_update(version)
            except PeerUnavailableError:
                # A fault from outside may cause this. The runner notices a process that has exited.
                pass
            except PushsumError as error:
                if version == self._state_version:
                    self.record_failure(f"refused a call: {type(error).__name__}: {error}")
                    self.mark_disk_lost()
            due_s = min(self._next_sample_s, self._next_update_s if self._has_updates_left() else math.inf)
            timeout_s = due_s - context.get_time_s()
            if self.state != "running" or self._must_retry:
                timeout_s = _RETRY_PERIOD_S

    def _take_sample(self, version: int) -> None:
        context = self._context
        if context.get_time_s() < self._next_sample_s:
            return
        period_s = context.scenario.sample_period_s
        self._next_sample_s = (context.get_time_s() // period_s + 1) * period_s
        previous_counters = self._counters
        estimate = self.fetch_estimate()
        status = self.client.get_status()
        if version != self._state_version:
            return
        # The latency percentiles are not totals.
        self._counters = Counter({name: count for name, count in status.counters.items() if not name.endswith("_us")})
        self.last_sample = history.Sampled(
            sample_index=int(context.get_time_s() // period_s),
            peer=self.index,
            estimate=estimate,
            is_current=status.is_current,
            rounds_since_mix=status.rounds_since_mix,
            has_partner=context.has_partner(self.index),
            counters=self._counters - previous_counters,
        )
        context.writer.append_record(self.last_sample)

    def _has_updates_left(self) -> bool:
        scenario = self._context.scenario
        if scenario.load.update_period_s is None:
            return self._sent_count == 0
        return max(self._next_update_s, self._context.get_time_s()) <= scenario.load_end_s

    def _is_update_due(self) -> bool:
        return self._has_updates_left() and self._context.get_time_s() >= self._next_update_s

    def _schedule_update(self) -> None:
        self._next_update_s = self._context.get_time_s() + (self._context.scenario.load.update_period_s or 0.0)

    def _send_update(self, version: int) -> None:
        with self.update_lock:
            is_retry = self._must_retry
            if version != self._state_version or not (is_retry or self._is_update_due()):
                return
            number = self._sent_count - is_retry
            update_id, delta = f"{self.index}-{number}", self._context.workload.create_update(self.index, number)
            if not is_retry:
                self._schedule_update()
                self._record_update(update_id, delta)
            self._record_receipt(self.client.submit_update(delta, update_id=update_id))

    def _record_update(self, update_id: str, delta: Tensors) -> None:
        projected = self._context.projection.project_tensors(delta)
        self._context.writer.append_record(history.UpdateSent(peer=self.index, update_id=update_id, delta=projected))
        self.mark_update_sent(update_id)

    def _record_receipt(self, receipt: Receipt) -> None:
        time_s = self._context.get_time_s()
        self._context.writer.append_record(history.UpdateAcknowledged(time_s=time_s, peer=self.index, receipt=receipt))
        self._must_retry = False
