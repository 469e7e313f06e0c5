"""Measures how fast a swarm switches to a new generation, and how evenly its peers share the upload of the model."""

import math
import statistics

from pushsum.testing.simulator.swarm import Swarm
from pushsum.testing.simulator.traffic import TRAFFIC_KINDS

_SAMPLE_ROUNDS = 0.25


def measure_switch(swarm: Swarm, max_rounds: int) -> dict[str, float]:
    """Give a generation to the last fast peer. Bytes count until every peer is current in it; NaN is a timeout."""
    initial_counts = _read_bytes_sent(swarm)
    swarm.publish_generation(min(reversed(swarm.devices), key=lambda name: swarm.hosts[name].total_slowdown))
    switch_rounds: dict[str, float] = {}
    current_rounds: dict[str, float] = {}
    round_count = 0.0
    while len(current_rounds) < len(swarm.devices) and round_count < max_rounds:
        swarm.run_rounds(_SAMPLE_ROUNDS)
        round_count += _SAMPLE_ROUNDS
        for name, device in list(swarm.devices.items()):
            if name not in current_rounds and device.state and device.state.generation_number:
                switch_rounds.setdefault(name, round_count)
                if (status := device.get_status()) and status.is_current:
                    current_rounds[name] = round_count
    byte_counts = [count - initial_counts[name] for name, count in _read_bytes_sent(swarm).items()]
    return {
        "median_switch_rounds": statistics.median(switch_rounds.values()),
        "switch_rounds": max(switch_rounds.values()) if switch_rounds.keys() >= swarm.devices.keys() else math.nan,
        "current_rounds": round_count if current_rounds.keys() >= swarm.devices.keys() else math.nan,
        "median_bytes_sent": statistics.median(byte_counts),
        "mean_bytes_sent": statistics.fmean(byte_counts),
        "busiest_bytes_sent": max(byte_counts),
    }


def _read_bytes_sent(swarm: Swarm) -> dict[str, int]:
    return {
        name: sum(device.config.host.counters[f"{kind}_bytes"] for kind in TRAFFIC_KINDS)
        for name, device in swarm.devices.items()
    }
