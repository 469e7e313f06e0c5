"""What the threads of one run share: its clock, its history, and the target that the receipts so far define."""

import contextlib
import math
import threading
import time
from collections.abc import Sequence
from concurrent.futures import CancelledError

import numpy as np
import psutil

from pushsum.base.arrays import Float64Array
from pushsum.cluster import Cluster
from pushsum.testing.nat_lab.lab import NatLab
from pushsum.testing.oracle import accounting, history
from pushsum.testing.oracle.projection import Projection
from pushsum.testing.scenarios.connectivity import Connectivity
from pushsum.testing.scenarios.definition import Scenario
from pushsum.testing.workloads import Workload


class RunContext:
    def __init__(
        self,
        scenario: Scenario,
        workload: Workload,
        projection: Projection,
        cluster: Cluster,
        writer: history.HistoryWriter,
        connectivity: Connectivity,
        nat_lab: NatLab | None = None,
    ) -> None:
        self.nat_lab = nat_lab
        self.scenario = scenario
        self.workload = workload
        self.projection = projection
        self.cluster = cluster
        self.connectivity = connectivity
        self.book = accounting.ReceiptBook(projection.bounds)
        # Wall-clock time, because machines share it and it survives a reboot. Infinite until the run starts.
        self.start_unix_time = math.inf
        # Held while replaying disks. A replay makes thousands of small reads, and each would wait for the GIL behind a
        # concurrent one, which made inspections a hundred times slower.
        self.disk_lock = threading.RLock()
        self.stop_event = threading.Event()
        # The scenario time at which the clock stands still, while a resumed run restarts its peers.
        self.frozen_time_s: float | None = None
        # Set before the runner kills its own peers. What its other threads then observe is no part of the history.
        self.is_closed = False
        self._writer = writer
        self._lock = threading.Lock()
        self._cpu_ms_by_pid: dict[int, int] = {}

    def get_time_s(self) -> float:
        return time.time() - self.start_unix_time if self.frozen_time_s is None else self.frozen_time_s

    def append_records(self, *records: history.Record) -> None:
        if self.is_closed:
            raise CancelledError("the run has ended or was interrupted")
        with self._lock:
            for record in records:
                self.book.add_record(record)
        self._writer.append_records(*records)

    def compute_error(self, estimates: Sequence[Float64Array]) -> float:
        """Return the worst tensor's error against the receipts so far, or else against the mean of `estimates`.

        It steers the run, and is not a check.
        """
        target = self.book.contributed.compute_average()
        if estimates and not self.scenario.has_exact_target:
            target = np.mean(estimates, axis=0)
        return accounting.compute_worst_error(estimates, target, self.projection.bounds)

    def read_cpu_increase_ms(self, index: int) -> int:
        """Return the CPU time of the peer's process since the last call for any peer of that process."""
        pid = self.cluster.get_pid(index)
        with contextlib.suppress(psutil.Error):
            total_ms = round(1e3 * sum(psutil.Process(pid).cpu_times()[:2]))
            with self._lock:
                previous_ms = self._cpu_ms_by_pid.get(pid, 0)
                self._cpu_ms_by_pid[pid] = max(previous_ms, total_ms)
            return max(0, total_ms - previous_ms)
        return 0
