"""Runs two seeds and the 47 phones of the NAT mix that are not public, as real processes in the NAT lab."""

import contextlib
import functools
import json
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np

from pushsum.cluster import Cluster
from pushsum.cluster.namespaces import enter_namespaces
from pushsum.testing.nat_lab.lab import NatLab
from pushsum.testing.nat_lab.presets import list_kinds

SEED_COUNT, PARAMETER_COUNT, ROUND_PERIOD_S, MAX_ROUNDS = 2, 100_000, 2.0, 40
PROGRAM = [sys.executable, "-m", "pushsum"]
KINDS = ["public"] * SEED_COUNT + [kind for kind in list_kinds("mix") if kind != "public"]
PHONE_INDEXES = range(SEED_COUNT, len(KINDS))


def start_seed(stack, lab, directory, index):
    """Start a seed with an empty data directory."""
    command = [*PROGRAM, "seed", tempfile.mkdtemp(dir=directory), "--credentials", directory / "seed.credentials"]
    enter_network = functools.partial(enter_namespaces, lab.prepare_peer(index))
    process = subprocess.Popen([*command, "--log-level", "error"], stdout=subprocess.PIPE, preexec_fn=enter_network)
    stack.enter_context(process)
    stack.callback(process.kill)
    process.stdout.readline()
    return process


def measure_updates(cluster, name, indexes, expected, rng):
    """Submit an update on each of `indexes`, add it to `expected`, and print the rounds until all are within 1e-3."""
    clients, started_at, error = [cluster.get_client(index) for index in indexes], time.monotonic(), 1.0
    for client in clients:
        delta = rng.standard_normal(PARAMETER_COUNT, np.float32)
        client.submit_update({"w": delta}, update_id=name)
        expected += delta / len(PHONE_INDEXES)
    while error > 1e-3 and time.monotonic() < started_at + MAX_ROUNDS * ROUND_PERIOD_S:
        time.sleep(ROUND_PERIOD_S / 4)
        error = max(np.linalg.norm(each.get_estimate().tensors["w"] - expected) for each in clients)
        error /= np.linalg.norm(expected)
    result = {
        "phase": name,
        "rounds": round((time.monotonic() - started_at) / ROUND_PERIOD_S, 1),
        "error": f"{error:.1e}",
    }
    print(json.dumps(result | Counter(each.get_status().reachability for each in clients)), flush=True)


def main():
    rng = np.random.default_rng(0)
    model = rng.standard_normal(PARAMETER_COUNT, np.float32)
    with contextlib.ExitStack() as stack:
        directory, lab = Path(stack.enter_context(tempfile.TemporaryDirectory())), stack.enter_context(NatLab(KINDS))
        for arguments in (f"init swarm --round-period-s {ROUND_PERIOD_S}", "enroll swarm seed"):
            subprocess.run([*PROGRAM, *arguments.split()], check=True, cwd=directory, stdout=subprocess.DEVNULL)
        processes = [start_seed(stack, lab, directory, index) for index in range(SEED_COUNT)]
        seeds = [f"{lab.get_public_host(index)}:7400" for index in range(SEED_COUNT)]
        cluster = stack.enter_context(Cluster(directory, swarm_directory=directory / "swarm", network=lab, seeds=seeds))
        for index in PHONE_INDEXES:
            cluster.start_peer(index, model={"w": model}, adopt=True)
        time.sleep(5 * ROUND_PERIOD_S)
        expected = model.astype(np.float64)
        measure_updates(cluster, "with seeds", PHONE_INDEXES, expected, rng)
        for process in processes:
            process.kill()
        punchable_indexes = [index for index in PHONE_INDEXES if "symmetric" not in KINDS[index]]
        measure_updates(cluster, "without seeds", punchable_indexes, expected, rng)
        for index in range(SEED_COUNT):
            start_seed(stack, lab, directory, index)
        measure_updates(cluster, "with empty seeds", PHONE_INDEXES, expected, rng)


if __name__ == "__main__":
    main()
