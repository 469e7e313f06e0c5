"""The client of one peer: a loop that submits updates and samples estimates, and records both."""

import math
import threading
from collections import Counter, deque
from typing import Any

from pushsum.base.arrays import Float64Array, Tensors
from pushsum.errors import PeerUnavailableError, PushsumError, StaleUpdateError
from pushsum.peer.client import Client
from pushsum.results import Estimate, Receipt, Status
from pushsum.testing.oracle import history
from pushsum.testing.scenarios.context import RunContext
from pushsum.testing.scenarios.in_process_load import submit_updates
from pushsum.testing.scenarios.schedule import PeerState

_RETRY_PERIOD_S = 0.05
# The runner's time for one sample of a small model, when all its threads take one at once.
_SAMPLE_COST_S = 0.005
# Generous, because a baseline sample that ends after the load starts adds the cost of starting the peer.
_SAMPLE_COST_PER_PARAMETER_S = 2e-8


class PeerSession:
    """The runner sets the state before it injects a fault, so an error in an unchanged state is the peer's."""

    def __init__(self, index: int, context: RunContext, options: dict[str, Any]) -> None:
        self.index = index
        # Arguments of `Cluster.start_peer`.
        self.options = options
        self.last_sample: history.Sampled | None = None
        # The held-out loss of the last estimate, if the client trains.
        self.loss: float | None = None
        # Held from sending an update to recording its receipt. The runner holds it to replace the disk.
        self.update_lock = threading.Lock()
        self._context = context
        self._scenario = scenario = context.scenario
        self._state_version = 0
        self._counters: Counter[str] = Counter()
        self._sent_count = self._published_index = 0
        # The acknowledged updates on the current disk that are not known to be final.
        self._non_final_ids: deque[str] = deque()
        # The last update that went to the current disk, and whether it must be sent again.
        self._last_update_id: str | None = None
        self._must_retry = False
        self._next_update_s = scenario.load.start_s
        # Costs count from the last sample before the load, so even lazy sampling takes that one.
        sample_cost_s = _SAMPLE_COST_S + scenario.load.parameter_count * _SAMPLE_COST_PER_PARAMETER_S
        lead_time_s = max(scenario.settings.round_period_s / 4, scenario.peer_count * sample_cost_s)
        baseline_s = scenario.load.start_s - lead_time_s
        self._next_sample_s = baseline_s if scenario.checks.lazy_sampling else 0.0

    @property
    def client(self) -> Client:
        return self._context.cluster.get_client(self.index)

    @property
    def state(self) -> PeerState:
        return self._context.connectivity.states[self.index]

    def set_state(self, state: PeerState) -> None:
        self._context.connectivity.states[self.index] = state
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
        self._non_final_ids.clear()

    def is_quiet(self) -> bool:
        """Return whether the peer is down, or has acknowledged every update that it will get."""
        return self.state != "running" or not (self._must_retry or self._has_updates_left())

    def fetch_estimate(self) -> Float64Array:
        return self._project_estimate(self.client.get_estimate())

    def record_final_receipts(self) -> None:
        """Record the receipts that have become final, in order."""
        with self.update_lock:
            while self._non_final_ids and self.state == "running":
                receipt = self.client.get_receipt(self._non_final_ids[0])
                if receipt is None or not receipt.is_final:
                    return
                self._context.append_records(history.UpdateFinalized(peer=self.index, receipt=receipt))
                self._non_final_ids.popleft()

    def read_counter(self, name: str) -> int:
        return self.client.get_status().counters.get(name, 0)

    def probe_staleness(self) -> None:
        """Submit an update whose base is just over the staleness limit, if the peer has run for that long."""
        round_index = self.client.get_status().round_index - self._scenario.settings.staleness_limit_rounds - 1
        if round_index < 0:
            return
        try:
            base = Estimate({}, round_index, is_current=True)
            self.client.submit_update(self._context.workload.get_model(self.index), update_id="stale-probe", base=base)
            was_refused = False
        except StaleUpdateError:
            was_refused = True
        self._context.append_records(history.StaleUpdateProbed(peer=self.index, was_refused=was_refused))

    def record_failure(self, description: str) -> None:
        record = history.PeerFailed(time_s=self._context.get_time_s(), peer=self.index, description=description)
        self._context.append_records(record)

    def run_client(self) -> None:
        """Submit and sample until the run stops or the peer is gone for good."""
        context, timeout_s, is_lazy = self._context, 0.0, self._scenario.checks.lazy_sampling
        period_s = self._scenario.settings.round_period_s if is_lazy else self._scenario.sample_period_s
        while not context.stop_event.wait(timeout_s) and self.state not in ("left", "destroyed"):
            version, time_s = self._state_version, context.get_time_s()
            try:
                if self.state == "running":
                    self._send_update(version)
                if self.state == "running" and time_s >= self._next_sample_s:
                    self._next_sample_s = (context.get_time_s() // period_s + 1) * period_s
                    if not (is_lazy and self.last_sample):
                        self.take_sample()
                    self.record_final_receipts()
            except PeerUnavailableError:
                # A fault from outside may cause this. The runner notices a process that has exited.
                pass
            except PushsumError as error:
                # A peer refuses updates while it downloads a generation. They are sent again.
                is_expected = isinstance(error, StaleUpdateError) and self._scenario.has_publish
                if version == self._state_version and not is_expected:
                    self.record_failure(f"refused a call: {type(error).__name__}: {error}")
                    self.mark_disk_lost()
            due_s = min(self._next_sample_s, self._next_update_s if self._has_updates_left() else math.inf)
            timeout_s = due_s - context.get_time_s()
            if self.state != "running" or self._must_retry:
                timeout_s = _RETRY_PERIOD_S

    def _project_estimate(self, estimate: Estimate) -> Float64Array:
        return self._context.projection.project_tensors(estimate.tensors)

    def take_sample(self) -> history.Sampled | None:
        """Read and record the peer, unless an action changes its state meanwhile."""
        context, version = self._context, self._state_version
        isolated_s, start_s = context.connectivity.measure_isolation_s(self.index), context.get_time_s()
        estimate = self.client.get_estimate()
        latency_s = context.get_time_s() - start_s
        status = self.client.get_status()
        if version != self._state_version:
            return None
        sample = self._create_sample(context.get_time_s(), estimate, status)
        sample.isolated_s = min(isolated_s, context.connectivity.measure_isolation_s(self.index))
        sample.latencies_s["get_estimate"] = latency_s
        context.append_records(sample)
        return sample

    def _create_sample(self, time_s: float, estimate: Estimate, status: Status) -> history.Sampled:
        totals = Counter(status.counters)
        increases, self._counters = totals - self._counters, totals
        increases["updates_published"] = max(0, status.mixed_update_index - self._published_index)
        self._published_index = status.mixed_update_index
        self.last_sample = history.Sampled(
            time_s=time_s,
            peer=self.index,
            counters={**increases, "cpu_ms": self._context.read_cpu_increase_ms(self.index)},
            estimate=self._project_estimate(estimate),
            is_current=estimate.is_current and status.is_current,
            generation=estimate.generation,
            connection_count=status.connection_count,
            rounds_since_mix=status.rounds_since_mix,
            has_partner=self._context.connectivity.has_partner(self.index),
        )
        return self.last_sample

    def _has_updates_left(self) -> bool:
        if self._scenario.load.update_period_s is None and not self._scenario.load.tracking:
            return self._sent_count == 0
        return max(self._next_update_s, self._context.get_time_s()) <= self._scenario.load_end_s

    def _is_update_due(self) -> bool:
        return self._has_updates_left() and self._context.get_time_s() >= self._next_update_s

    def _schedule_update(self) -> None:
        time_s = self._context.get_time_s()
        self._next_update_s = time_s + (self._scenario.load.update_period_s or 0.0)
        if self._scenario.load.tracking:
            period_s, stride = self._scenario.sample_period_s, round(self.options.get("slowdown", 1))
            # The index spreads the slow peers' updates over the rounds.
            self._next_update_s = (((time_s // period_s + self.index) // stride + 1) * stride - self.index) * period_s

    def _send_update(self, version: int) -> None:
        with self.update_lock:
            is_retry = self._must_retry
            if version != self._state_version or not (is_retry or self._is_update_due()):
                return
            if not is_retry:
                self._schedule_update()
            number = self._sent_count - is_retry
            delta = self._context.workload.create_update(self.index, number)
            # A generated update depends on no estimate, so it is valid in any generation.
            generation = self.client.get_status().generation if self._scenario.has_publish else None
            self._submit_update(delta, f"{self.index}-{number}", generation=generation)

    def _submit_update(self, delta: Tensors, update_id: str, **options: Any) -> Receipt:
        if update_id != self._last_update_id:
            self._context.append_records(self._create_update_record(update_id, delta))
        start_s = self._context.get_time_s()
        receipt = self.client.submit_update(delta, update_id=update_id, **options)
        self._record_receipt(receipt, self._context.get_time_s() - start_s)
        return receipt

    def _create_update_record(self, update_id: str, delta: Tensors) -> history.UpdateSent:
        self.mark_update_sent(update_id)
        projected = self._context.projection.project_tensors(delta)
        return history.UpdateSent(
            peer=self.index, update_id=update_id, delta=projected, is_step=self._scenario.is_training
        )

    def _record_receipt(self, receipt: Receipt, latency_s: float = 0.0) -> None:
        time_s = self._context.get_time_s()
        record = history.UpdateAcknowledged(time_s=time_s, peer=self.index, receipt=receipt, latency_s=latency_s)
        self._context.append_records(record)
        self._must_retry = False
        if self._scenario.needs_final_receipts and receipt.update_id not in self._non_final_ids:
            self._non_final_ids.append(receipt.update_id)


class InProcessSession(PeerSession):
    """Records the updates after the peer's process has saved them all, which is safe only without faults."""

    def _send_update(self, version: int) -> None:
        # The probe starts early and waits, because starting a thousand takes seconds.
        if not self._has_updates_left():
            return
        context, scenario, index = self._context, self._scenario, self.index
        self._next_update_s, self._must_retry = math.inf, True
        times_s = context.start_unix_time, scenario.load.start_s, scenario.load_end_s, scenario.load.update_period_s
        acknowledgements, readings = context.cluster.run_probe(submit_updates, [index], context.workload, *times_s)[
            index
        ]
        records: list[history.Record] = []
        for number, (time_s, receipt) in enumerate(acknowledgements):
            records.append(self._create_update_record(receipt.update_id, context.workload.create_update(index, number)))
            records.append(history.UpdateAcknowledged(time_s=time_s, peer=index, receipt=receipt))
        first, last = (self._create_sample(*reading[:3]) for reading in readings)
        last.counters["cpu_ms"] = round(1e3 * (readings[1][3] - readings[0][3]) / scenario.peers_per_process)
        first.counters["cpu_ms"] -= last.counters["cpu_ms"]
        context.append_records(*records, first, last)
        self._must_retry = False
