"""The difference between two readings of the peers' counters."""

import math
import statistics
from collections.abc import Mapping

from pushsum.testing.benchmark.probes import Usage

# A figure is NaN if there was nothing to measure.
Figures = dict[str, float]


def divide(numerator: float, denominator: float) -> float:
    return numerator / denominator if denominator else math.nan


class UsageInterval:
    """What the peers in `after` did since `before`. None of them may have restarted in between."""

    def __init__(self, before: Mapping[int, Usage], after: Mapping[int, Usage], round_count: float) -> None:
        self.round_count = round_count
        self._before = before
        self._after = after

    def list_increases(self, name: str) -> list[int]:
        """Return each peer's increase of the counter `name`."""
        return [
            usage.counters.get(name, 0) - (self._before[index].counters.get(name, 0) if index in self._before else 0)
            for index, usage in self._after.items()
        ]

    def compute_total(self, name: str) -> int:
        return sum(self.list_increases(name))

    def compute_mean(self, name: str) -> float:
        return statistics.fmean(self.list_increases(name))

    def compute_mean_per_round(self, name: str) -> float:
        return self.compute_mean(name) / self.round_count

    def compute_cpu_s(self) -> float:
        """Return the CPU time of the peers' processes, each counted once."""
        return sum(
            {usage.pid: usage.cpu_s - self._before[index].cpu_s for index, usage in self._after.items()}.values()
        )

    def summarize_costs(self, parameter_count: int, round_period_s: float) -> Figures:
        """Return disk and CPU costs. A push is shares with as many values as one model, however they were split."""
        cpu_s, exchange_count = self.compute_cpu_s(), self.compute_total("shares_sent")
        return {
            "disk_bytes_per_round": self.compute_mean_per_round("disk_bytes_written"),
            "snapshots_per_peer": self.compute_mean("snapshots"),
            "syncs_per_exchange": divide(self.compute_total("syncs"), exchange_count),
            "handshakes_per_round": self.compute_mean_per_round("handshakes"),
            "cpu_ms_per_exchange": divide(1e3 * cpu_s, exchange_count),
            "cpu_ms_per_push": divide(1e3 * cpu_s, self.compute_total("values_sent") / parameter_count),
            "cpu_ms_per_peer_round": 1e3 * cpu_s / len(self._after) / self.round_count,
            "busy_cores": cpu_s / (self.round_count * round_period_s),
        }

    def summarize_exchange_latency(self) -> Figures:
        """Return the median over peers of each one's recent percentiles, and the worst peer's p99."""
        usages = [usage for usage in self._after.values() if "exchange_p50_us" in usage.counters]
        medians, tails = ([usage.counters[f"exchange_p{rank}_us"] / 1e3 for usage in usages] for rank in (50, 99))
        return {
            "exchange_p50_ms": statistics.median(medians) if medians else math.nan,
            "exchange_p99_ms": statistics.median(tails) if tails else math.nan,
            "worst_peer_exchange_p99_ms": max(tails, default=math.nan),
        }
