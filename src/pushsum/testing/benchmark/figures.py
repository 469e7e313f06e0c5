"""The figures of the benchmark's phases, from a run's history. Rounds count from `load.start_s`."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence

import numpy as np

from pushsum.testing.nat_lab.presets import list_kinds
from pushsum.testing.oracle import history
from pushsum.testing.oracle.checker import BYTE_COUNTERS, CheckResult
from pushsum.testing.scenarios.definition import Action, Scenario
from pushsum.testing.scenarios.schedule import assign_device_options

# A figure is NaN if there was nothing to measure.
Figures = dict[str, float]


def _divide(numerator: float, denominator: float) -> float:
    return numerator / denominator if denominator else math.nan


def _compute_percentile(values: Sequence[float], rank: int) -> float:
    return float(np.percentile(values, rank)) if values else math.nan


class RunRecords:
    """A finished run on one machine, without its estimates and updates."""

    def __init__(self, scenario: Scenario, result: CheckResult, records: Iterable[history.Record]) -> None:
        self.result = result
        self.start_unix_time = self.end_round = 0.0
        self._scenario = scenario
        self._period_s = scenario.settings.round_period_s
        self._samples: dict[int, list[history.Sampled]] = defaultdict(list)
        self._actions: dict[Action, list[history.ActionPerformed]] = defaultdict(list)
        self._acknowledgements: list[history.UpdateAcknowledged] = []
        for record in records:
            match record:
                case history.ClockStarted():
                    self.start_unix_time = record.unix_time
                case history.Sampled():
                    self._samples[record.peer].append(record.model_copy(update={"estimate": None}))
                    self.end_round = self._convert_to_round(record.time_s)
                case history.ActionPerformed():
                    self._actions[record.action].append(record)
                case history.UpdateAcknowledged():
                    self._acknowledgements.append(record)

    def summarize_costs(self, start_round: float, end_round: float) -> Figures:
        """Return what a peer spends in a round."""
        return self._summarize_rates(self._compute_rates(self._select_samples(start_round, end_round)))

    def summarize_throughput(self) -> Figures:
        """Return the swarm's rates between the two samples that each peer's process took during the load."""
        # Only a sample that a client took has this latency.
        samples_by_peer = [
            [each for each in samples if "get_estimate" not in each.latencies_s] for samples in self._samples.values()
        ]
        rates = self._compute_rates(samples_by_peer)
        counters = {
            "peer_rounds": "rounds_completed",
            "published_updates": "updates_published",
            "exchanges": "shares_sent",
            "failed_calls": "calls_failed",
            "syncs": "syncs",
            "disk_bytes": "disk_bytes_written",
        }
        return {
            "offered_peer_rounds_per_s": self._scenario.peer_count / self._period_s,
            "updates_per_s": self.result.update_count / (self._scenario.load_end_s - self._scenario.load.start_s),
            **{f"{name}_per_s": sum(rates[counter]) / self._period_s for name, counter in counters.items()},
            **self._summarize_rates(rates),
        }

    def summarize_load(self, kill_round: int) -> Figures:
        """Return the costs before the kills, and the latencies before and during them."""
        killed = self._summarize_latencies(kill_round, 2 * kill_round)
        return {
            **self.summarize_costs(0, kill_round),
            **self._summarize_latencies(0, kill_round),
            **{f"killed_{name}": value for name, value in killed.items()},
            "recovery_s": max(record.duration_s for record in self._actions["restart"]),
        }

    def summarize_churn(self, start_round: float) -> Figures:
        rates = self._compute_rates(self._select_samples(start_round, 0))
        failed_count = sum(rates["dials_failed"])
        return self.result.convergence | {
            "replaced_peer_count": len(self._actions["leave"]) + len(self._actions["destroy"]),
            "dials_per_round": sum(rates["dials"]) / self._scenario.peer_count,
            "dead_dial_fraction": _divide(failed_count, sum(rates["dials"])),
        }

    def summarize_recovery(self) -> Figures:
        stops, returns = self._list_outage_actions()
        # From the last stop to the first return, so that the outage is never overstated.
        outage_s = min(record.time_s - record.duration_s for record in returns) - stops[-1].time_s
        return self.result.convergence | {
            "outage_rounds": outage_s / self._period_s,
            "recovery_s": max(record.duration_s for record in returns),
            "failed_calls": self.result.counters.get("calls_failed", 0),
        }

    def summarize_publish_gaps(self) -> Figures:
        """Return each healthy fast peer's longest time without a publish of an own update during the outage."""
        stops, returns = self._list_outage_actions()
        start_s, end_s = stops[0].time_s, min(record.time_s - record.duration_s for record in returns)
        gaps = []
        for index, options in enumerate(assign_device_options(self._scenario, self._scenario.peer_count)):
            if "slowdown" not in options and all(index not in record.states for record in stops):
                times_s = [sample.time_s for sample in self._samples[index] if sample.counters.get("updates_published")]
                times_s = [start_s, *(time_s for time_s in times_s if start_s < time_s < end_s), end_s]
                gaps.append(max(np.diff(times_s)) / self._period_s)
        return {
            "median_publish_gap_rounds": _compute_percentile(gaps, 50),
            "worst_publish_gap_rounds": _compute_percentile(gaps, 100),
            "outage_rounds": (end_s - start_s) / self._period_s,
        }

    def summarize_nat(self) -> Figures:
        """Return the public peers' load and the relayed bytes from `load.start_s` on, for a run in the NAT lab."""
        if self._scenario.nat is None:
            return {}
        kinds = list_kinds(self._scenario.nat)
        samples_by_peer = dict(zip(self._samples, self._select_samples(0, math.inf), strict=True))
        public = [samples for index, samples in samples_by_peer.items() if kinds[index % len(kinds)] == "public"]

        def sum_counter(name: str, peers: Iterable[list[history.Sampled]]) -> list[int]:
            return [sum(sample.counters.get(name, 0) for sample in samples) for samples in peers]

        byte_counts = sum_counter("bytes_sent", public)
        return {
            "public_mean_bytes_sent": _divide(sum(byte_counts), len(byte_counts)),
            "public_max_bytes_sent": max(byte_counts, default=math.nan),
            "public_max_connections": max(
                (each.connection_count for each in itertools.chain(*public)), default=math.nan
            ),
            "public_relay_bytes_sent": sum(sum_counter("relay_bytes_sent", public)),
            "total_relay_bytes_sent": sum(sum_counter("relay_bytes_sent", samples_by_peer.values())),
        }

    def summarize_suspends(self) -> Figures:
        return {
            f"{label}_{name}": _compute_percentile([getattr(record, name) for record in self._actions["suspend"]], rank)
            for name in ("bytes_sent", "duration_s")
            for label, rank in (("median", 50), ("max", 100))
        }

    def _list_outage_actions(self) -> tuple[list[history.ActionPerformed], list[history.ActionPerformed]]:
        return self._actions["kill"] + self._actions["pause"], self._actions["restart"] + self._actions["resume"]

    def _convert_to_round(self, time_s: float) -> float:
        return (time_s - self._scenario.load.start_s) / self._period_s

    def _select_samples(self, start_round: float, end_round: float) -> list[list[history.Sampled]]:
        return [
            [sample for sample in samples if start_round <= self._convert_to_round(sample.time_s) <= end_round]
            for samples in self._samples.values()
        ]

    def _compute_rates(self, samples_by_peer: list[list[history.Sampled]]) -> dict[str, list[float]]:
        """Return each counter's growth in a round, for every peer with two samples, from its first to its last."""
        samples_by_peer = [samples for samples in samples_by_peer if len(samples) > 1]
        rates: dict[str, list[float]] = defaultdict(lambda: [0.0] * len(samples_by_peer))
        for index, (first, *others) in enumerate(samples_by_peer):
            for name, count in itertools.chain.from_iterable(sample.counters.items() for sample in others):
                rates[name][index] += count * self._period_s / (others[-1].time_s - first.time_s)
        return rates

    def _summarize_rates(self, rates: dict[str, list[float]]) -> Figures:
        names = (*BYTE_COUNTERS, "syncs", "snapshots", "handshakes", "cpu_ms", "rounds_completed")
        return {f"{name}_per_round": _divide(sum(rates[name]), len(rates[name])) for name in names} | {
            "max_bytes_sent_per_round": max(rates["bytes_sent"], default=math.nan),
            "busy_cores": sum(rates["cpu_ms"]) / 1e3 / self._period_s,
        }

    def _summarize_latencies(self, start_round: float, end_round: float) -> Figures:
        """Return percentiles of the clients' calls."""
        latencies_s = defaultdict(list)
        for sample in itertools.chain.from_iterable(self._select_samples(start_round, end_round)):
            for name, latency_s in sample.latencies_s.items():
                latencies_s[name].append(latency_s)
        for record in self._acknowledgements:
            if start_round <= self._convert_to_round(record.time_s) <= end_round:
                latencies_s["submit_update"].append(record.latency_s)
        figures = {}
        for rank in (50, 99):
            for method in ("submit_update", "get_estimate"):
                figures[f"client_{method}_p{rank}_ms"] = 1e3 * _compute_percentile(latencies_s[method], rank)
        return figures
