"""Schedules in which many peers stop between an upload and its publish, and return in any order."""

import random

from pushsum.testing.simulator.swarm_checks import wait_for_convergence, wait_for_publication
from tests.protocol.support import add_peer, create_swarm


def run_mass_restart(seed, **settings):
    """Run one schedule. The oracle checks each published update against every estimate that is served."""
    rng = random.Random(seed)
    settings = {"group_size": rng.choice((4, 6, 48)), "upload_mode": rng.choice(("masked", "plain"))} | settings
    swarm = create_swarm("", seed=seed, min_aggregation_count=3, **settings)
    for index in range(8):
        add_peer(swarm, f"p{index}", weight=rng.choice((1.0, 1.0, 3.0)))
    swarm.run_rounds(rng.uniform(2, 5))
    for cycle in range(2):
        for name in swarm.devices:
            swarm.submit_update(name)
        if rng.random() < 0.3:
            add_peer(swarm, f"joiner{cycle}")
        swarm.run_rounds(rng.uniform(0.2, 1.5))
        stopped = rng.sample(list(swarm.devices.values()), rng.randint(2, 7))
        for device in stopped:
            device.stop()
        swarm.run_rounds(rng.uniform(0, 4))
        interval_rounds = rng.choice((0.1, 1.5))
        for device in stopped:
            device.start()
            swarm.run_rounds(rng.uniform(0, interval_rounds))
        swarm.run_rounds(rng.uniform(1, 4))
    wait_for_convergence(swarm)
    wait_for_publication(swarm)
