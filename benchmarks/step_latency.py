"""Simulates training while peers fail, and prints one line of JSON with the latency and costs of steps."""

import argparse
import gc
import json
import time
from collections.abc import Callable

from pushsum.testing.simulator.convergence import ConvergenceConfig, create_swarm
from pushsum.testing.simulator.step_latency import SCENARIOS, measure_step_latency

# An uncompressed step of this model has 8 stripes, and about the bytes of a compressed one of 5M parameters.
STEP_PARAMETER_COUNT = 300_000
# Of 50 phones, 3 are public and 7 behind symmetric NAT.
NAT_MIX = {"home_nat_fraction": 0.8, "symmetric_nat_fraction": 0.14}


def create_cpu_clock(slowdown: float) -> Callable[[], float]:
    """Return `slowdown` times this thread's CPU time, without garbage collections, which scan all peers' objects."""
    collection_s = 0.0

    def record_collection(phase: str, _: dict[str, int]) -> None:
        nonlocal collection_s
        collection_s += -time.thread_time() if phase == "start" else time.thread_time()

    gc.callbacks.append(record_collection)
    return lambda: slowdown * (time.thread_time() - collection_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--peers", type=int, default=100)
    parser.add_argument("--rounds", type=int, default=12, help="the length of the measurement, and of dawn and dusk")
    parser.add_argument("--warmup-rounds", type=int, default=6, help="before the first step, and again after it")
    parser.add_argument("--parameters", type=int, default=16_384, help="their bytes are scaled to --full-parameters")
    parser.add_argument("--full-parameters", type=int, default=STEP_PARAMETER_COUNT, help="it sets the stripes too")
    parser.add_argument("--slow-fraction", type=float, default=0.0)
    parser.add_argument("--slowdown", type=float, default=10.0, help="of the slow peers")
    parser.add_argument("--slow-links-only", action="store_true", help="the slow peers' timers are normal")
    parser.add_argument("--link-mbit-s", type=float, default=20.0)
    parser.add_argument("--nat-mix", action="store_true")
    parser.add_argument(
        "--cpu-slowdown",
        type=float,
        default=0.0,
        help="charge each peer this multiple of the CPU time that its protocol takes here; runs then do not repeat",
    )
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    config = ConvergenceConfig(
        arguments.peers,
        arguments.parameters,
        full_parameter_count=arguments.full_parameters,
        seed=arguments.seed,
        slow_fraction=arguments.slow_fraction,
        slowdown=arguments.slowdown,
        slows_links_only=arguments.slow_links_only,
        warmup_rounds=arguments.warmup_rounds,
        link_bits_per_s=arguments.link_mbit_s * 1e6,
        **(NAT_MIX if arguments.nat_mix else {}),
    )
    gc.set_threshold(200_000, 20, 100)
    swarm = create_swarm(config)
    if arguments.cpu_slowdown:
        read_cpu_time_s = create_cpu_clock(arguments.cpu_slowdown)
        for host in swarm.network.hosts.values():
            host.read_cpu_time_s = read_cpu_time_s
    figures = measure_step_latency(swarm, arguments.scenario, arguments.rounds, arguments.warmup_rounds)
    print(json.dumps({"scenario": arguments.scenario} | {name: round(value, 2) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
