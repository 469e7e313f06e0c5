"""The load phase: a dense update on every peer in every round, with API latency before and during kills."""

import contextlib
import itertools
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from pushsum.cluster.swarm_directory import issue_credentials
from pushsum.peer.interface import PeerInterface
from pushsum.peer.peer import Peer
from pushsum.testing.benchmark import probes
from pushsum.testing.benchmark.convergence import measure_recovery
from pushsum.testing.benchmark.faults import restart_peers
from pushsum.testing.benchmark.steady_state import observe_rounds
from pushsum.testing.benchmark.swarm import BenchmarkSwarm
from pushsum.testing.benchmark.usage import Figures, UsageInterval
from pushsum.threads import map_in_threads

_CALLS_PER_ROUND = 5


class _Caller:
    """An application that submits one delta repeatedly and times its calls."""

    def __init__(self, swarm: BenchmarkSwarm, name: str, peer: PeerInterface, index: int, update_index: int) -> None:
        self.multiple = 0.0
        self._swarm = swarm
        self._name = name
        self._peer = peer
        self._weight = peer.get_join_receipt().weight
        self._delta = swarm.workload.create_update(index, update_index)
        self._update_ids = (probes.format_update_id(update_index, number) for number in itertools.count())

    def measure_latency(self) -> Figures:
        durations_s = defaultdict(list)
        start_time = time.monotonic()
        while self._swarm.count_rounds_since(start_time) < self._swarm.config.phase_rounds:
            call_time = time.perf_counter()
            self.multiple += (
                self._weight * self._peer.submit_update(self._delta, update_id=next(self._update_ids)).scale
            )
            durations_s["submit_update"].append((submitted_time := time.perf_counter()) - call_time)
            self._peer.get_estimate()
            durations_s["get_estimate"].append(time.perf_counter() - submitted_time)
            self._swarm.sleep_rounds(1 / _CALLS_PER_ROUND)
        return {
            f"{self._name}_{method}_p{rank}_ms": 1e3 * float(np.percentile(values, rank))
            for method, values in durations_s.items()
            for rank in (50, 99)
        }


def measure_load(swarm: BenchmarkSwarm) -> Figures:
    """Run `phase_rounds` undisturbed, kill 10% of the peers, run as long again, and restart them."""
    config, cluster = swarm.config, swarm.cluster
    update_index, embedded_index = swarm.allocate_update_index(), swarm.allocate_index()
    client_index, *other_indexes = sorted(swarm.indexes, key=swarm.slow_indexes.__contains__)
    faulty_indexes = swarm.choose_faulty_indexes(other_indexes)
    healthy_indexes = sorted(set(other_indexes) - set(faulty_indexes))
    with contextlib.closing(_open_embedded_peer(swarm, embedded_index)) as peer:
        callers = [
            _Caller(swarm, "peer", peer, embedded_index, update_index),
            _Caller(swarm, "client", cluster.get_client(client_index), client_index, update_index),
        ]
        cluster.run_probe(probes.start_updates, other_indexes, swarm.workload, update_index, 1)
        interval, figures = _observe_load(swarm, callers, other_indexes)
        figures |= interval.summarize_costs(config.parameter_count, config.round_period_s)
        figures["peak_rss_bytes"] = max(usage.peak_rss_bytes for usage in swarm.read_usage(other_indexes).values())
        map_in_threads(cluster.kill_peer, faulty_indexes)
        figures |= {
            f"killed_{name}": value for name, value in _observe_load(swarm, callers, healthy_indexes)[1].items()
        }
        cluster.run_probe(probes.stop_updates, healthy_indexes)
        figures |= restart_peers(swarm, faulty_indexes)
        # Its contribution stays in the swarm, on the disks that the final checks read.
        peer.leave(config.max_rounds * config.round_period_s)
    stop_time = time.monotonic()
    swarm.target.weight += swarm.workload.get_weight(embedded_index)
    swarm.target.add_updates(update_index, {embedded_index: callers[0].multiple})
    swarm.add_receipts(update_index)
    return figures | measure_recovery(swarm, stop_time)


def _observe_load(swarm: BenchmarkSwarm, callers: list[_Caller], indexes: list[int]) -> tuple[UsageInterval, Figures]:
    with ThreadPoolExecutor(len(callers)) as executor:
        futures = [executor.submit(caller.measure_latency) for caller in callers]
        interval = observe_rounds(swarm, swarm.config.phase_rounds, indexes)
    figures = interval.summarize_exchange_latency()
    for future in futures:
        figures |= future.result()
    return interval, figures


def _open_embedded_peer(swarm: BenchmarkSwarm, index: int) -> Peer:
    """Return a member of the swarm that runs in this process, as in an application that uses `Peer`."""
    cluster = swarm.cluster
    credentials_path = cluster.directory / "embedded.credentials"
    issue_credentials(cluster.swarm_directory, "embedded", credentials_path)
    addresses = filter(None, map(cluster.get_address, swarm.indexes))
    return Peer(
        cluster.directory / "embedded",
        credentials=credentials_path,
        model=swarm.workload.get_model(index),
        weight=swarm.workload.get_weight(index),
        listen="127.0.0.1:0",
        seeds=list(itertools.islice(addresses, 4)),
        shaping=swarm.config.create_shaping(is_slow=False),
    )
