"""In a large swarm, a trickle of updates shares blocks, since each block costs every peer a download."""

from pushsum.settings import SwarmSettings
from pushsum.testing.simulator.convergence import ConvergenceConfig, create_swarm
from pushsum.testing.simulator.swarm_checks import measure_worst_errors
from tests.protocol.support import sum_counter, wait_until


def test_the_first_update_of_a_trickle_is_prompt_and_later_ones_share_a_block_every_4_rounds():
    settings = SwarmSettings(upload_mode="plain")
    swarm = create_swarm(ConvergenceConfig(64, 256, warmup_rounds=4, full_parameter_count=256, settings=settings))
    names, initial_count = list(swarm.devices), sum_counter(swarm, "blocks_settled")
    swarm.submit_update(names[0])
    wait_until(swarm, lambda: swarm.devices[names[0]].get_status().mixed_update_index == 1, max_rounds=1.5)
    for name in names[1:12]:
        swarm.submit_update(name)
        swarm.run_rounds(1)
    swarm.run_rounds(4.5)
    assert max(measure_worst_errors(swarm)) < 1e-3
    assert sum_counter(swarm, "blocks_settled") - initial_count == 4
