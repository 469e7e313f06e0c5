"""Compares the fleet metrics that every peer reports with what was recorded, in the simulator or on real processes.

Peers differ as phones do: example counts are log-normal (sigma 1), losses differ by 30%, and a peer with more examples
has a lower loss. A third each of the departures are `leave`, `suspend` and uninstalls, and as many peers join.
Bytes are all that a peer sends, so the cost of metrics is the difference from a run with `--names 0`.
"""

import argparse
import contextlib
import gc
import json
import math
import random
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import astuple

import numpy as np

from pushsum.cluster import Cluster
from pushsum.metrics.schedule import MIN_WINDOW_ROUNDS
from pushsum.testing.nat_lab.lab import NatLab
from pushsum.testing.nat_lab.presets import list_kinds
from pushsum.testing.simulator.convergence import ConvergenceConfig, create_swarm

SLOWDOWN = 10
# A window finishes one window after its end, or two after a fault.
FINISH_WINDOW_COUNT = 2


class SimulatedFleet:
    def __init__(self, options, stack):
        gc.set_threshold(200_000, 20, 100)
        nat = {"home_nat_fraction": 0.8, "symmetric_nat_fraction": 0.14, "punch_failure_fraction": 0.3}
        config = ConvergenceConfig(
            options.peers,
            parameter_count=1024,
            full_parameter_count=options.parameters,
            seed=options.seed,
            slow_fraction=1 / SLOWDOWN,
            warmup_rounds=2 * MIN_WINDOW_ROUNDS - 1,
            churn_per_hour=options.churn_per_hour,
            churn_rounds=count_rounds(options),
            **nat if options.nat else {},
        )
        self.swarm, self.period_s = create_swarm(config), config.settings.round_period_s

    def map_peers(self, function, indexes):
        return [function(index) for index in indexes]

    def wait_for_round(self, swarm_round):
        self.swarm.run_rounds(swarm_round - self.get_round())

    def get_round(self):
        return self.swarm.scheduler.now / self.period_s

    def add_peer(self, index):
        self.swarm.add_peer(f"host{index}")

    def remove_peer(self, index, kind):
        if kind == "destroy":
            self.swarm.destroy_disk(f"host{index}")
        else:
            self.swarm.devices[f"host{index}"].hand_over(60 * self.period_s, is_permanent=kind == "leave")

    def record_metric(self, index, *arguments):
        self._call_core(index, lambda core, now: core.record_metric(*arguments))

    def get_status(self, index):
        return self._call_core(index, lambda core, now: core.get_status(now))

    def read_metrics(self, indexes):
        def poll_peers():
            return [self._call_core(index, lambda core, now: core.poll_fleet_metrics(100, now)) for index in indexes]

        poll_peers()
        self.swarm.scheduler.run_for(2.1)
        return poll_peers()

    def _call_core(self, index, function):
        return self.swarm.devices[f"host{index}"].call(function)


class ProcessFleet:
    def __init__(self, options, stack):
        self.period_s, self.model = options.round_period_s, {"w": np.ones(options.parameters, np.float32)}
        network = stack.enter_context(contextlib.closing(NatLab(list_kinds("mix")))) if options.nat else None
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        self.churn_pool, self.pool = (stack.enter_context(ThreadPoolExecutor(count)) for count in (64, 8))
        self.cluster = stack.enter_context(
            Cluster(directory, round_period_s=self.period_s, metrics_window_s=self.period_s, network=network)
        )
        self._start_peer(0)
        self.start_time = time.monotonic() - self.cluster.get_client(0).get_fleet_metrics().swarm_round * self.period_s
        self.map_peers(self._start_peer, range(1, options.peers))

    def map_peers(self, function, indexes):
        return list(self.pool.map(function, indexes))

    def wait_for_round(self, swarm_round):
        time.sleep(max(0, swarm_round - self.get_round()) * self.period_s)

    def get_round(self):
        return (time.monotonic() - self.start_time) / self.period_s

    def add_peer(self, index):
        self._start_peer(index)

    def remove_peer(self, index, kind):
        options = {} if kind == "destroy" else {"timeout_s": 60 * self.period_s}
        self.churn_pool.submit(getattr(self.cluster, f"{kind}_peer"), index, **options)

    def record_metric(self, index, name, value, example_count):
        self.cluster.get_client(index).record_metric(name, value, example_count=example_count)

    def get_status(self, index):
        return self.cluster.get_client(index).get_status()

    def read_metrics(self, indexes):
        return self.map_peers(lambda index: self.cluster.get_client(index).get_fleet_metrics(), indexes)

    def _start_peer(self, index):
        self.cluster.start_peer(index, model=self.model, slowdown=SLOWDOWN if is_slow(index) else 1)


def is_slow(index):
    return index % SLOWDOWN == SLOWDOWN - 1


def count_rounds(options):
    return (options.windows + FINISH_WINDOW_COUNT) * MIN_WINDOW_ROUNDS


def record_round(fleet, options, index, swarm_round):
    """Record one peer's values of one round. Return its loss times its example count, and that count."""
    if is_slow(index) and (swarm_round + index // SLOWDOWN) % SLOWDOWN:
        return 0.0, 0.0
    rng = random.Random(f"{options.seed} {index}")
    size = rng.gauss(0, 1)
    loss = 5 * 0.99**swarm_round * math.exp(0.26 * rng.gauss(0, 1) - 0.15 * size)
    for name_index in range(options.names):
        fleet.record_metric(index, f"loss{name_index}", loss, 100 * math.exp(size))
    return loss * 100 * math.exp(size), 100 * math.exp(size)


def measure_fleet(fleet, options):
    rng, live = random.Random(options.seed), list(range(options.peers))
    first_round = math.ceil(fleet.get_round() / MIN_WINDOW_ROUNDS - 1e-9) * MIN_WINDOW_ROUNDS
    churn_rate, churn_count = options.churn_per_hour * options.peers * fleet.period_s / 3600, 0
    totals, expected, statuses = np.zeros(2), {}, []
    for swarm_round in range(first_round, first_round + count_rounds(options)):
        fleet.wait_for_round(swarm_round + 0.1)
        totals += np.sum(
            fleet.map_peers(lambda index, at=swarm_round: record_round(fleet, options, index, at), live), 0
        )
        fleet.wait_for_round(swarm_round + 0.5)
        while churn_count < churn_rate * (swarm_round + 1 - first_round):
            fleet.remove_peer(live.pop(rng.randrange(len(live))), ("destroy", "leave", "suspend")[churn_count % 3])
            live.append(options.peers + churn_count)
            fleet.add_peer(live[-1])
            churn_count += 1
        if (swarm_round + 1) % MIN_WINDOW_ROUNDS == 0:
            fleet.wait_for_round(swarm_round + 0.95)
            statuses.append(dict(zip(live, fleet.map_peers(fleet.get_status, live), strict=True)))
            fraction = statistics.fmean(each.is_current for each in statuses[-1].values())
            expected[swarm_round + 1], totals = (totals[0] / totals[1], totals[1], len(live), fraction), np.zeros(2)
    fleet.wait_for_round(first_round + count_rounds(options) + 0.2)
    expected = dict(list(expected.items())[: options.windows])
    errors = [
        np.abs(np.array([*astuple(each.metrics["loss0"]), each.peer_count, each.current_fraction]) / values - 1)
        for result in fleet.read_metrics(live)
        for each in result.windows
        if (values := expected.get(each.end_round_index)) and "loss0" in each.metrics
    ]
    byte_counts = [
        (status.counters["bytes_sent"] - statuses[0][index].counters["bytes_sent"])
        / (len(statuses) - 1)
        / MIN_WINDOW_ROUNDS
        for index, status in statuses[-1].items()
        if index in statuses[0]
    ]
    columns = dict(
        zip(
            ("mean_error", "example_count_error", "peer_count_error", "current_error"),
            np.transpose(errors),
            strict=False,
        )
    )
    return {
        "departure_count": churn_count,
        "reported_fraction": round(len(errors) / len(live) / options.windows, 4),
        **{name: summarize_values(values) for name, values in (columns | {"bytes_per_round": byte_counts}).items()},
    }


def summarize_values(values):
    functions = {"median": np.median, "mean": np.mean, "max": np.max}
    return {name: float(f"{function(values):.4g}") for name, function in functions.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--processes", action="store_true", help="run real peers instead of the simulator")
    parser.add_argument("--nat", action="store_true", help="put 94%% of the peers behind NAT")
    parser.add_argument("--peers", type=int, default=1000)
    parser.add_argument("--parameters", type=int, default=1024)
    parser.add_argument("--names", type=int, default=2)
    parser.add_argument("--windows", type=int, default=4)
    parser.add_argument("--churn-per-hour", type=float, default=0.1)
    parser.add_argument("--round-period-s", type=float, default=10.0, help="for --processes")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        fleet = (ProcessFleet if options.processes else SimulatedFleet)(options, stack)
        print(json.dumps(measure_fleet(fleet, options)), flush=True)


if __name__ == "__main__":
    main()
