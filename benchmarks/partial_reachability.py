"""Simulated rounds to converge when some peers have no route to each other. Prints one line for each case."""

import argparse
import itertools
import logging
import multiprocessing
import random

from pushsum.settings import SwarmSettings
from pushsum.testing.simulator.marked_workload import MarkedWorkload
from pushsum.testing.simulator.network import LinkModel
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.swarm import Swarm, SwarmConfig
from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from pushsum.testing.simulator.topology import assign_address_families, block_random_pairs
from pushsum.testing.simulator.violations import PromiseViolationError

_NAT_KINDS = {"public": ["none"], "mixed": ["none", "home", "home", "symmetric"]}


def measure_rounds(peer_count: int, topology: str, nat_mix: str, seed: int) -> str:
    """Return the rounds after one update a peer, or the failed check. Odd seeds lose routes with shares in transit."""
    logging.disable()
    config = SwarmConfig(SwarmSettings(), LinkModel(2.5e6, 0.05, 1.0), 6, None)
    workload = MarkedWorkload(
        {"w": 8}, "float64", 1, seed, marker_count=2 * peer_count, stripe_count=config.stripe_count
    )
    swarm, rng = Swarm(config, workload, Scheduler()), random.Random(seed)
    kinds = dict(zip((f"host{index}" for index in range(peer_count)), itertools.cycle(_NAT_KINDS[nat_mix])))
    public_names = [name for name, kind in kinds.items() if kind == "none"]
    for name, kind in kinds.items():
        swarm.add_host(name, public_names, nat_kind=kind)
    delay_s = seed % 2 * (3 + rng.random()) * swarm.period_s
    if topology == "families":
        swarm.scheduler.call_later(delay_s, assign_address_families, swarm.network, rng, ["host0"])
    elif topology == "blocked":
        swarm.scheduler.call_later(delay_s, block_random_pairs, swarm.network, rng, 0.5, public_names)
    for name in kinds:
        swarm.add_peer(name)
    swarm.run_rounds(3)
    for name in kinds:
        swarm.submit_update(name)
    try:
        return str(wait_for_convergence(swarm))
    except PromiseViolationError as violation:
        return f"FAILED({violation!s:.70})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=24)
    parser.add_argument("--seeds", type=int, default=4)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    with multiprocessing.Pool(options.jobs) as pool:
        for case in itertools.product(("complete", "families", "blocked"), _NAT_KINDS):
            results = pool.starmap(measure_rounds, [(options.peers, *case, seed) for seed in range(options.seeds)])
            print("topology={} nat={}:".format(*case), *results, flush=True)


if __name__ == "__main__":
    main()
