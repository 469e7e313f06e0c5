"""The reference workload at 1/64 of its size, on links of 1/64 of 20 Mbit/s."""

from pushsum.settings import SwarmSettings
from pushsum.testing.simulator.network import LinkModel
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.swarm import Swarm, SwarmConfig
from pushsum.testing.simulator.swarm_checks import measure_worst_errors
from pushsum.testing.workloads import Workload
from tests.protocol.support import list_owners, sum_counter

SCALE = 64


def test_peers_that_start_and_update_together_need_one_block_for_each_stripe():
    links = LinkModel(2.5e6 / SCALE, 0.05, 1.0)
    config = SwarmConfig(SwarmSettings(), links, 8, None, 0.01, 128 * 1024 // SCALE)
    swarm = Swarm(config, Workload(20, 5_000_000 // SCALE, 0), Scheduler())
    for index in range(20):
        swarm.add_host(f"p{index}", ["p0"] if index else [])
        swarm.add_peer(f"p{index}")
    swarm.run_rounds(4)
    assert all(device.get_status().is_current for device in swarm.list_running())
    assert sum_counter(swarm, "accounts_opened") == 8
    # Nobody has downloaded the model that all have joined with.
    assert sum_counter(swarm, "payload_bytes_sent") < 20 * swarm.schema.size / 4
    swarm.run_rounds(3)
    block_count, owner_count = sum_counter(swarm, "blocks_settled"), len(list_owners(swarm))
    for name in swarm.devices:
        swarm.submit_update(name)
    swarm.run_rounds(4)
    assert max(measure_worst_errors(swarm)) < 1e-3
    # The owner of two stripes passes one on, in a block, whenever it gets a neighbor that has none.
    assert sum_counter(swarm, "blocks_settled") - block_count == 8 + len(list_owners(swarm)) - owner_count
    assert sum_counter(swarm, "exposed_uploads") == 0
