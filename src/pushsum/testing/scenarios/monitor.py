"""Periodic measurements: resource use of the peers, held-out loss, and the running audit."""

import contextlib
import math
import re
import statistics
from collections import defaultdict
from collections.abc import Callable, Collection
from pathlib import Path

import psutil

from pushsum.cluster import Cluster
from pushsum.errors import PushsumError
from pushsum.testing.oracle.history import Measured
from pushsum.testing.scenarios.context import RunContext
from pushsum.testing.scenarios.session import PeerSession

_MEASUREMENT_COUNT = 100
# Measuring a peer takes about 1 ms of the interpreter that also runs the clients.
_MAX_PEERS_PER_S = 100
# An audit reads every peer twice, which would disturb a larger swarm.
_MAX_AUDITED_PEER_COUNT = 200
_MAX_AUDIT_TIME_FRACTION = 0.1
# Receives a measurement, the number of running peers, and their worst error against the receipts.
ProgressCallback = Callable[[Measured, int, float], None]


def monitor_cluster(
    context: RunContext, sessions: Collection[PeerSession], has_all_peers: bool, on_progress: ProgressCallback | None
) -> None:
    """Record measurements until the run stops, and once more then."""
    scenario, cluster = context.scenario, context.cluster
    period_s = max(scenario.settings.round_period_s, 2 * scenario.sample_period_s)
    period_s = max(period_s, scenario.duration_s / _MEASUREMENT_COUNT)
    if has_all_peers:
        period_s = max(period_s, scenario.peer_count / _MAX_PEERS_PER_S)
    may_audit = has_all_peers and scenario.peer_count <= _MAX_AUDITED_PEER_COUNT and scenario.checks.running_audit
    next_audit_s = 0.0 if may_audit else math.inf
    while not context.stop_event.wait(period_s - context.get_time_s() % period_s):
        time_s = round(context.get_time_s() / period_s) * period_s
        series = _measure_resources(cluster)
        running = [session for session in sessions if session.state == "running"]
        if losses := [session.loss for session in running if session.loss is not None]:
            # A NaN has no order, so the median and the maximum could hide it.
            losses = [math.inf if math.isnan(loss) else loss for loss in losses]
            series |= {"loss": statistics.median(losses), "worst_loss": max(losses)}
        audit_mismatches: tuple[str, ...] = ()
        if time_s >= next_audit_s:
            with context.disk_lock:
                start_s = context.get_time_s()
                audit = cluster.audit()
            next_audit_s = start_s + (context.get_time_s() - start_s) / _MAX_AUDIT_TIME_FRACTION
            series |= {name: getattr(audit, name) for name in ("joined_weight", "live_weight", "departed_weight")}
            series["is_unbalanced"] = not audit.is_balanced or audit.departed_weight < 0
            audit_mismatches = audit.mismatches
        context.append_records(measured := Measured(time_s=time_s, series=series, audit_mismatches=audit_mismatches))
        if on_progress:
            estimates = [session.last_sample.estimate for session in running if session.last_sample]
            on_progress(measured, len(running), context.compute_error(estimates))
    series = _measure_resources(cluster)
    # Only Linux reports a proportional set size.
    with contextlib.suppress(psutil.Error, AttributeError):
        if indexes := cluster.get_running_indexes():
            series["pss_bytes_per_peer"] = measure_pss_bytes({*map(cluster.get_pid, indexes)}) / len(indexes)
    context.append_records(Measured(time_s=context.get_time_s(), series=series))


def measure_pss_bytes(pids: set[int]) -> int:
    """Return the processes' total proportional set size, which counts a shared page once."""
    return sum(psutil.Process(pid).memory_full_info().pss for pid in pids)


def _measure_resources(cluster: Cluster) -> dict[str, float]:
    values = defaultdict(list)
    for index in cluster.get_running_indexes():
        # A fault may end the process, and a snapshot may replace a file, at any moment. Only Linux has /proc.
        with contextlib.suppress(psutil.Error, OSError, PushsumError):
            process = psutil.Process(cluster.get_pid(index))
            values["memory_bytes"].append(process.memory_info().rss)
            values["descriptor_count"].append(process.num_fds())
            paths = cluster.get_data_directory(index).iterdir()
            values["disk_bytes"].append(sum(path.stat().st_size for path in paths))
            if match := re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text()):
                values["peak_rss_bytes"].append(1024 * int(match[1]))
    return {name: max(samples) for name, samples in values.items() if samples}
