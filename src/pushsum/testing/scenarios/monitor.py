"""Periodic measurements for the report: resource use of the peers, and the running audit."""

import contextlib
import math
import statistics
from collections import defaultdict

import psutil

from pushsum.cluster import Cluster
from pushsum.errors import PushsumError
from pushsum.testing.oracle.history import Measured
from pushsum.testing.scenarios.session import RunContext

_MEASUREMENT_COUNT = 100
# An audit reads every peer twice, which would disturb a larger swarm.
_MAX_AUDITED_PEER_COUNT = 200
_MAX_AUDIT_TIME_FRACTION = 0.1


def monitor_cluster(cluster: Cluster, context: RunContext, *, has_all_peers: bool) -> None:
    """Record measurements until the run stops."""
    scenario = context.scenario
    period_s = max(2 * scenario.sample_period_s, scenario.duration_s / _MEASUREMENT_COUNT)
    next_audit_s = 0.0
    while not context.stop_event.wait(period_s - context.get_time_s() % period_s):
        time_s = round(context.get_time_s() / period_s) * period_s
        series = _measure_resources(cluster)
        if losses := [context.losses[index] for index in cluster.get_running_indexes() if index in context.losses]:
            # A NaN has no order, so the median and the maximum could hide it.
            losses = [math.inf if math.isnan(loss) else loss for loss in losses]
            series |= {"loss": statistics.median(losses), "worst_loss": max(losses)}
        if has_all_peers and scenario.peer_count <= _MAX_AUDITED_PEER_COUNT and time_s >= next_audit_s:
            with context.disk_lock:
                start_s = context.get_time_s()
                audit = cluster.audit()
            next_audit_s = start_s + (context.get_time_s() - start_s) / _MAX_AUDIT_TIME_FRACTION
            series |= {name: getattr(audit, name) for name in ("joined_weight", "live_weight", "departed_weight")}
            series["audit_mismatch_count"] = len(audit.mismatches) + (audit.weight_error != 0)
        context.writer.append_record(Measured(time_s=time_s, series=series))


def _measure_resources(cluster: Cluster) -> dict[str, float]:
    values = defaultdict(list)
    for index in cluster.get_running_indexes():
        # A fault may end the process, and a snapshot may replace a file, at any moment.
        with contextlib.suppress(psutil.Error, OSError, PushsumError):
            process = psutil.Process(cluster.get_pid(index))
            values["memory_bytes"].append(process.memory_info().rss)
            values["descriptor_count"].append(process.num_fds())
            values["disk_bytes"].append(
                sum(path.stat().st_size for path in cluster.get_data_directory(index).iterdir())
            )
    return {name: max(samples) for name, samples in values.items() if samples}
