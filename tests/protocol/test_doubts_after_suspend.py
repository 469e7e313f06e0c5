"""A peer that has suspended keeps no update of a running peer in doubt."""

import random

import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.support import add_peer, create_swarm, submit_update


@pytest.mark.parametrize(("phone_count", "seed"), [(2, 5), (10, 0), (10, 1), (10, 2), (10, 7)])
def test_suspends_leave_no_update_of_a_running_peer_in_doubt(phone_count, seed):
    swarm, rng = create_swarm("abc", stripe_count=6, seed=seed), random.Random(seed)
    for index in range(10):
        phone = f"p{index % phone_count}"
        swarm.devices[phone].start() if phone in swarm.devices else add_peer(swarm, phone)
        for _ in range(rng.randint(1, 8)):
            for name in "abc":
                submit_update(swarm, name, 0.01)
            swarm.run_rounds(rng.uniform(0, 0.5))
        complete_handover(swarm, phone, is_permanent=False)
    swarm.run_rounds(20)
    assert [swarm.devices[name].get_status().in_doubt_update_count for name in "abc"] == [0, 0, 0]
