"""Run hivemind's all-reduce and pushsum on the same work, on loopback with no link limit.

hivemind needs its own environment:

    python -m venv hivemind-venv && hivemind-venv/bin/pip install torch==2.13.0 hivemind==1.1.12 .
    hivemind-venv/bin/python benchmarks/compare_hivemind.py --peers 16

hivemind gets its best case: float16, and one group of all peers, so that one step suffices. Its bytes are those of
the loopback interface, so the machine must be otherwise quiet. Each run prints one line of JSON.
"""

import contextlib
import json
import math
import os
import signal
import time

import click
import hivemind
import numpy as np
import psutil
import torch
import torch.multiprocessing
from hivemind.compression import Float16Compression

from pushsum.testing.benchmark.config import ERROR_THRESHOLD, BenchmarkConfig
from pushsum.testing.benchmark.machine import describe_machine
from pushsum.testing.benchmark.runner import run_benchmark
from pushsum.testing.scenarios.monitor import measure_pss_bytes
from pushsum.testing.workloads import create_workload

# Several of these default to on, and would probe the gateway or contact public relays.
LOOPBACK_ONLY = {
    "host_maddrs": ["/ip4/127.0.0.1/tcp/0"],
    "use_ipfs": False,
    "use_relay": False,
    "use_auto_relay": False,
    "nat_port_map": False,
    "auto_nat": False,
}
STEP_TIMEOUT_S = 120
START_TIMEOUT_S = 300
MAX_STEP_COUNT = 3


def run_hivemind_peer(connection, tensors, weight, peer_count, initial_peers):
    """Average `tensors`, which are in shared memory, once for each message on `connection`."""
    os.setpgid(0, 0)
    torch.set_num_threads(1)
    torch.multiprocessing.set_start_method("fork", force=True)
    dht = hivemind.DHT(initial_peers=initial_peers, start=True, startup_timeout=START_TIMEOUT_S, **LOOPBACK_ONLY)
    averager = hivemind.DecentralizedAverager(
        tensors,
        dht,
        start=True,
        prefix="comparison",
        target_group_size=peer_count,
        compression=Float16Compression(),
        # A full group starts at once; this only bounds the wait for it.
        min_matchmaking_time=15.0,
        allow_state_sharing=False,
        # Without these, a killed peer hangs the others.
        next_chunk_timeout=10.0,
        allreduce_timeout=STEP_TIMEOUT_S / 2,
    )
    connection.send([str(address) for address in dht.get_visible_maddrs()])
    while connection.recv():
        try:
            connection.send(len(averager.step(weight=weight, timeout=STEP_TIMEOUT_S, allow_retries=False)))
        except Exception:
            connection.send(0)


class HivemindSwarm:
    """hivemind peers whose tensors this process can read, even after a kill."""

    def __init__(self, workload, cleanup):
        self.workload = workload
        self.weights = [workload.get_weight(index) for index in range(workload.peer_count)]
        self.tensors = [
            [torch.tensor(array).share_memory_() for array in workload.get_model(index).values()]
            for index in range(workload.peer_count)
        ]
        self.processes, self.connections = [], []
        self._start_peer(0, [], cleanup)
        addresses = receive_reply(self.connections[0], START_TIMEOUT_S)
        for index in range(1, workload.peer_count):
            self._start_peer(index, addresses, cleanup)
        for connection in self.connections[1:]:
            receive_reply(connection, START_TIMEOUT_S)

    def _start_peer(self, index, initial_peers, cleanup):
        context = torch.multiprocessing.get_context("spawn")
        connection, child_connection = context.Pipe()
        arguments = (child_connection, self.tensors[index], self.weights[index], len(self.weights), initial_peers)
        process = context.Process(target=run_hivemind_peer, args=arguments)
        process.start()
        child_connection.close()
        self.processes.append(process)
        self.connections.append(connection)
        cleanup.callback(process.join)
        cleanup.callback(self.kill_peer, index)

    def kill_peer(self, index):
        """Kill the peer's process group: the application, the DHT, the averager and the libp2p daemon."""
        if self.processes[index].exitcode is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.processes[index].pid, signal.SIGKILL)
            self.processes[index].kill()

    def list_processes(self):
        roots = [psutil.Process(process.pid) for process in self.processes]
        return [process for root in roots for process in (root, *root.children(recursive=True))]

    def read_cpu_s(self):
        return sum(sum(process.cpu_times()[:2]) for process in self.list_processes())

    def add_updates(self, update_index):
        for index, tensors in enumerate(self.tensors):
            for tensor, delta in zip(tensors, self.workload.create_update(index, update_index).values(), strict=True):
                tensor += torch.from_numpy(delta)

    def read_values(self, index):
        return torch.cat(self.tensors[index]).double().numpy()

    def compute_average(self):
        return sum(weight * self.read_values(index) for index, weight in enumerate(self.weights)) / sum(self.weights)

    def start_step(self):
        for connection in self.connections:
            connection.send(True)

    def finish_step(self, first_index=0):
        """Return the size of each peer's group, or 0 where its step failed."""
        return [receive_reply(connection, 2 * STEP_TIMEOUT_S) for connection in self.connections[first_index:]]


def receive_reply(connection, timeout_s):
    if not connection.poll(timeout_s):
        raise TimeoutError(f"a hivemind peer did not reply within {timeout_s} s")
    return connection.recv()


def read_loopback_bytes():
    return psutil.net_io_counters(pernic=True)["lo"].bytes_sent


def compute_distance(values, target):
    return float(np.linalg.norm(values - target) / np.linalg.norm(target))


def measure_hivemind(workload):
    peer_count = workload.peer_count
    with contextlib.ExitStack() as cleanup:
        swarm = HivemindSwarm(workload, cleanup)
        swarm.add_updates(0)
        target = swarm.compute_average()
        initial_bytes, initial_cpu_s = read_loopback_bytes(), swarm.read_cpu_s()
        error, duration_s, step_count = math.inf, 0.0, 0
        while error > ERROR_THRESHOLD and step_count < MAX_STEP_COUNT:
            start_time = time.monotonic()
            swarm.start_step()
            group_sizes = swarm.finish_step()
            duration_s += time.monotonic() - start_time
            step_count += 1
            byte_count, cpu_s = read_loopback_bytes() - initial_bytes, swarm.read_cpu_s() - initial_cpu_s
            error = max(compute_distance(swarm.read_values(index), target) for index in range(peer_count))
        figures = {
            "is_correct": error <= ERROR_THRESHOLD,
            "error": error,
            "step_count": step_count,
            "smallest_group": min(group_sizes),
            "duration_s": duration_s,
            "mean_bytes_sent": byte_count / peer_count,
            "cpu_s_per_peer": cpu_s / peer_count,
            "pss_bytes_per_peer": measure_pss_bytes({process.pid for process in swarm.list_processes()}) / peer_count,
            "drift_without_fault": compute_distance(swarm.compute_average(), target),
        }
        return figures | measure_hivemind_kill(swarm)


def measure_hivemind_kill(swarm):
    """Kill 10% of the peers a quarter of the way through a step. Their tensors count as they were at the kill."""
    workload = swarm.workload
    killed_count = math.ceil(workload.peer_count / 10)
    swarm.add_updates(1)
    target = swarm.compute_average()
    # A step moves each float16 value twice.
    kill_byte_count = read_loopback_bytes() + workload.peer_count * workload.parameter_count * 2 * 2 / 4
    start_time = time.monotonic()
    swarm.start_step()
    while read_loopback_bytes() < kill_byte_count and time.monotonic() - start_time < STEP_TIMEOUT_S:
        time.sleep(0.005)
    for index in range(killed_count):
        swarm.kill_peer(index)
    swarm.finish_step(killed_count)
    return {"kill_step_s": time.monotonic() - start_time, "drift": compute_distance(swarm.compute_average(), target)}


def measure_pushsum(config):
    result = run_benchmark(config)
    if result.failures:
        return {"is_correct": False, "failures": result.failures}
    convergence = result.figures["convergence"]
    return {
        "is_correct": True,
        "error": convergence["error"],
        "rounds": convergence["rounds"],
        "duration_s": convergence["rounds"] * config.round_period_s,
        "mean_bytes_sent": convergence["mean_bytes_sent"],
        "cpu_s_per_peer": convergence["cpu_s_per_peer"],
        "pss_bytes_per_peer": convergence["pss_bytes_per_peer"],
        "drift": result.figures["faults_kill"]["drift"],
    }


@click.command(help=__doc__)
@click.option("--peers", "peer_count", default=16)
@click.option("--parameters", "parameter_count", default=5_000_000)
@click.option("--round-period", "round_period_s", default=0.5, help="pushsum's round, in seconds.")
@click.option("--seed", default=0)
@click.option("--repeats", default=1)
@click.option("--system", "systems", multiple=True, default=["hivemind", "pushsum"], help="Run only this one.")
def compare_systems(peer_count, parameter_count, round_period_s, seed, repeats, systems):
    print(json.dumps({"peer_count": peer_count, "round_period_s": round_period_s, **describe_machine()}), flush=True)
    for run_seed in range(seed, seed + repeats):
        if "hivemind" in systems:
            figures = measure_hivemind(create_workload("reference", peer_count, parameter_count, run_seed))
            print(json.dumps({"system": "hivemind", **figures}), flush=True)
        if "pushsum" in systems:
            config = BenchmarkConfig(
                peer_count,
                parameter_count,
                seed=run_seed,
                round_period_s=round_period_s,
                link="unlimited",
                phases=("faults",),
            )
            print(json.dumps({"system": "pushsum", **measure_pushsum(config)}), flush=True)


if __name__ == "__main__":
    compare_systems()
