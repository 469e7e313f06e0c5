"""Fast trainers that are too few for a full batch of their own share that of the slow ones."""

from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from tests.protocol.support import add_peer, create_swarm


def test_a_fast_trainer_publishes_although_slow_ones_fill_every_batch():
    swarm = create_swarm(["fast"], stripe_count=1, min_aggregation_count=3, small_batch_policy="hold")
    slow = [add_peer(swarm, name, slowdown=10.0) for name in "abc"]
    wait_for_convergence(swarm)
    swarm.run_rounds(30)
    for name in swarm.devices:
        swarm.submit_update(name, as_step=True)
    swarm.run_rounds(10)
    assert [each.get_status().mixed_update_index for each in (swarm.devices["fast"], *slow)] == [1] * 4
