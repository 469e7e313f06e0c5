import pytest

from pushsum.testing.simulator.convergence import ConvergenceConfig, create_swarm
from pushsum.testing.simulator.step_latency import SCENARIOS, measure_step_latency


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_every_step_reaches_every_peer(scenario):
    swarm = create_swarm(ConvergenceConfig(6, 256, warmup_rounds=5, full_parameter_count=256))
    figures = measure_step_latency(swarm, scenario, 4)
    assert figures["steps_per_peer_round"] > 0 and figures["unfinished_step_count"] == 0


def test_a_slow_link_leaves_the_timers_alone():
    config = ConvergenceConfig(2, 256, warmup_rounds=0, slow_fraction=0.5, slows_links_only=True)
    fast, slow = create_swarm(config).hosts.values()
    assert slow.host.bytes_per_s == fast.host.bytes_per_s / 10 and slow.slowdown == 1
