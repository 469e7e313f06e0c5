"""Measures five seeds for phones of which none is public: python tests/simulation/measure_seeds.py PHONES STRIPES.

Each stripe occupies the links as one of the eight of a model of 5M parameters does.
"""

import gc
import json
import sys
from collections import Counter

from pushsum.settings import SwarmSettings
from pushsum.testing.simulator.network import LinkModel
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.swarm import Swarm, SwarmConfig
from pushsum.testing.simulator.swarm_checks import measure_worst_errors
from pushsum.testing.workloads import create_workload

SEEDS = [f"seed{index}" for index in range(5)]
STRIPE_SIZE, FULL_STRIPE_SIZE = 512, 625_000
# Of the NAT mix, these have neither a public address, nor a punchable NAT, nor IPv6.
SYMMETRIC_FRACTION = 0.08
MAX_ROUNDS = 60


def create_swarm(phone_count, stripe_count):
    links = LinkModel(2.5e6, 0.05, 1.0, FULL_STRIPE_SIZE / STRIPE_SIZE)
    config = SwarmConfig(SwarmSettings(), links, stripe_count, None, 0.02, chunk_size_bytes=256)
    swarm = Swarm(config, create_workload("reference", phone_count, STRIPE_SIZE * stripe_count, 0), Scheduler())
    for index, name in enumerate(SEEDS):
        swarm.add_seed(name, SEEDS[:index])
    for index in range(phone_count):
        is_symmetric = int((index + 1) * SYMMETRIC_FRACTION) > int(index * SYMMETRIC_FRACTION)
        swarm.add_host(f"phone{index}", SEEDS, nat_kind="symmetric" if is_symmetric else "home")
        # Two phones found the swarm, and all others join in its fourth round.
        start_rounds = 0 if index < 2 else 3 + index / phone_count
        swarm.scheduler.call_at(start_rounds * swarm.period_s, swarm.add_peer, f"phone{index}")
    swarm.run_rounds(4)
    return swarm


def read_counters(swarm):
    counters = sum((seed.config.host.counters for seed in swarm.seeds.values()), Counter())
    counters["dials"] = sum(each.config.host.counters["dials"] for each in swarm.devices.values())
    counters["phone_bytes"] = sum(each.config.host.sent_byte_count for each in swarm.devices.values())
    return counters


def measure_phase(swarm, name, min_rounds=1, *, submits_updates=False):
    """Run until every phone is within 1e-3, and print what all seeds have sent for each phone and round."""
    initial_counters, round_count, error = read_counters(swarm), 0, 1.0
    for device in swarm.list_running() if submits_updates else ():
        swarm.submit_update(device.name)
    while round_count < min_rounds or (error > 1e-3 and round_count < MAX_ROUNDS):
        swarm.run_rounds(1)
        round_count, error = round_count + 1, measure_worst_errors(swarm)[0]
    counters = read_counters(swarm) - initial_counters
    tables = [seed.node.core.overlay.connections for seed in swarm.seeds.values() if seed.node]
    result = {"phase": name, "rounds": round_count, "error": float(f"{error:.1e}")}
    result |= {"connections": list(map(len, tables)), "relays": [each.relay_count for each in tables]}
    result |= {key: round(count / len(swarm.devices) / round_count, 2) for key, count in counters.items()}
    print(json.dumps(result), flush=True)


def main():
    gc.set_threshold(200_000, 20, 100)
    swarm = create_swarm(int(sys.argv[1]), int(sys.argv[2]))
    measure_phase(swarm, "start", 6)
    measure_phase(swarm, "idle", 2)
    measure_phase(swarm, "updates", submits_updates=True)
    for seed in swarm.seeds.values():
        seed.stop(is_power_lost=True)
    for device in swarm.devices.values():
        if device.config.host.nat_kind == "symmetric":
            device.pause()
    measure_phase(swarm, "updates without seeds", submits_updates=True)


if __name__ == "__main__":
    main()
