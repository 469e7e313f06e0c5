"""Simulates peers that start at once with equal models and then each save an update. Prints a line of JSON a round."""

import argparse
import gc
import json
import logging
import resource
import statistics
import time
from collections import Counter

from pushsum.accounts.layout import choose_stripe_count
from pushsum.settings import SwarmSettings
from pushsum.testing.simulator.network import LinkModel
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.swarm import Swarm, SwarmConfig
from pushsum.testing.simulator.swarm_checks import TARGET_ERROR, measure_worst_errors
from pushsum.testing.simulator.traffic import count_bytes_sent
from pushsum.testing.workloads import create_workload
from pushsum.wire.messages.calls import CHUNK_SIZE_BYTES

LOCAL_SEED_COUNT = 4
COUNTER_NAMES = ("accounts_opened", "accounts_received", "blocks_settled", "repeated_uploads", "batches_failed")


def create_swarm(arguments: argparse.Namespace) -> Swarm:
    """Return a swarm whose peers are about to start, on machines that each know a peer of an earlier machine."""
    settings = SwarmSettings()
    links = LinkModel(2.5e6, 0.05, 1.0, arguments.full_parameters / arguments.parameters)
    stripe_count, chunk_size_bytes = (
        choose_stripe_count(arguments.full_parameters),
        CHUNK_SIZE_BYTES / links.model_scale,
    )
    config = SwarmConfig(
        settings, links, stripe_count, None, arguments.batch_delay_s, max(256, round(chunk_size_bytes))
    )
    workload = create_workload("reference", arguments.peers, arguments.parameters, arguments.seed)
    swarm = Swarm(config, workload, Scheduler())
    machine_size, rng = arguments.machine_size, swarm.rng
    for first_index in range(0, arguments.peers, machine_size):
        parent_index = 0 if arguments.one_seed else rng.randrange(max(1, first_index // machine_size)) * machine_size
        started_at = rng.random() * arguments.skew_s
        for index in range(first_index, min(first_index + machine_size, arguments.peers)):
            seed_indexes = rng.sample(range(first_index, index), min(LOCAL_SEED_COUNT, index - first_index))
            seed_indexes += (
                [parent_index]
                if first_index and (index > first_index or index >= arguments.founders * machine_size)
                else []
            )
            swarm.add_host(f"host{index}", [f"host{each}" for each in seed_indexes])
            delay_s = arguments.start_s * (index - first_index) / machine_size
            swarm.scheduler.call_at(started_at + delay_s, swarm.add_peer, f"host{index}")
    return swarm


class Meter:
    """Measures what each peer sends and computes from one call of `run_round` to the next."""

    def __init__(self, swarm: Swarm) -> None:
        self.swarm = swarm
        self.cpu_s = Counter[str]()
        self.bytes_by_type = Counter[str]()
        self._sent_bytes = Counter[str]()
        self._timed_names: set[str] = set()
        swarm.network.on_send = lambda _, message, size: self.bytes_by_type.update({type(message).__name__: size})

    def run_round(self, phase: str) -> dict[str, object]:
        swarm, started_at = self.swarm, time.process_time()
        self.cpu_s.clear()
        self.bytes_by_type.clear()
        for _ in range(10):
            swarm.run_rounds(0.1)
            for name in swarm.devices.keys() - self._timed_names:
                self._time_batches(name)
        total_cpu_s, devices = time.process_time() - started_at, list(swarm.devices.values())
        totals = Counter({name: count_bytes_sent(host.counters) for name, host in swarm.network.hosts.items()})
        sent, self._sent_bytes = [totals[name] - self._sent_bytes[name] for name in swarm.devices], totals
        cores, states = [each.node.core for each in devices], [each.state.replica for each in devices]
        counters = sum((Counter(each.get_status().counters) for each in devices), Counter[str]())
        return {
            "phase": phase,
            "round": round(swarm.scheduler.now / swarm.period_s),
            "peers": len(devices),
            "current": sum(each.node.engine.is_current for each in cores),
            "min_joins": min(len(each.joins) for each in states),
            "max_accounts": max(len(accounts.by_id) for each in states for accounts in each.accounts),
            "rounded_models": sum(len(log.join_remainder) > 0 for each in states for log in each.logs),
            "error": float(f"{measure_worst_errors(swarm)[0]:.2g}"),
            "median_kb": round(statistics.median(sent) / 1e3),
            "max_kb": round(max(sent) / 1e3),
            "mean_cpu_ms": round(1e3 * total_cpu_s / len(devices)),
            "max_cpu_ms": round(1e3 * max(self.cpu_s.values(), default=0)),
            "max_connections": max(len(each.node.overlay.connections.list_all()) for each in cores),
            "max_owned_stripes": max(each.node.engine.owned_stripe_count for each in cores),
            "kb_by_type": {key: round(size / 1e3 / len(devices)) for key, size in self.bytes_by_type.most_common(4)},
            **{name: counters[name] for name in COUNTER_NAMES},
            "memory_mb": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024,
        }

    def _time_batches(self, name: str) -> None:
        device = self.swarm.devices[name]
        run_guarded = device.run_guarded

        def run_timed(action):
            started_at = time.process_time()
            result = run_guarded(action)
            self.cpu_s[name] += time.process_time() - started_at
            return result

        device.run_guarded = run_timed
        self._timed_names.add(name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=1000)
    parser.add_argument("--parameters", type=int, default=256, help="their bytes are scaled to --full-parameters")
    parser.add_argument("--full-parameters", type=int, default=256, help="it sets the stripes too")
    parser.add_argument("--machine-size", type=int, default=32, help="the peers that get each other as seeds")
    parser.add_argument("--start-s", type=float, default=10.0, help="the time in which a machine starts its peers")
    parser.add_argument("--skew-s", type=float, default=1.0, help="the time in which all machines begin")
    parser.add_argument("--one-seed", action="store_true", help="all machines know only the first peer")
    parser.add_argument("--founders", type=int, default=1, help="the machines whose first peer has no seed")
    parser.add_argument("--batch-delay-s", type=float, default=0.02)
    parser.add_argument("--max-rounds", type=int, default=30, help="for the start, and again for the updates")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    gc.set_threshold(200_000, 20, 100)
    meter = Meter(swarm := create_swarm(arguments))
    for phase in ("start", "update"):
        for name in list(swarm.devices):
            swarm.submit_update(name)
        for _ in range(arguments.max_rounds):
            print(json.dumps(row := meter.run_round(phase)), flush=True)
            if row["current"] == row["min_joins"] == arguments.peers and row["error"] <= TARGET_ERROR:
                break


if __name__ == "__main__":
    main()
