"""The deadline of a handover while the only owner's link is full."""

from dataclasses import replace

import pytest

from pushsum.testing.simulator.history import PromiseViolationError
from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.support import create_swarm, find_non_owner


@pytest.mark.xfail(reason="H3", raises=PromiseViolationError, strict=True)
def test_a_suspend_meets_its_deadline_when_the_model_takes_half_a_round_on_a_link():
    swarm = create_swarm("abcdefghijklmnop", size=300, stripe_count=1)
    links = swarm.network.links
    model_scale = 0.5 * swarm.period_s * links.bytes_per_s / (8 * swarm.schema.size)
    swarm.network.links = replace(links, model_scale=model_scale)
    for round_index in range(12):
        for name in swarm.devices:
            swarm.scheduler.call_later(round_index * swarm.period_s, swarm.submit_update, name)
    swarm.run_rounds(3.3)
    complete_handover(swarm, find_non_owner(swarm), is_permanent=False)
