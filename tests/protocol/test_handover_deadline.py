"""The deadline of a handover on a full link, and while weight is missing."""

from dataclasses import replace

import pytest

from pushsum.testing.simulator.history import PromiseViolationError
from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, find_non_owner, submit_update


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


@pytest.mark.parametrize("is_permanent", [False, True])
def test_a_rebase_that_waits_for_missing_weight_does_not_block_a_handover(is_permanent):
    swarm = create_swarm("ab")
    phone, holder = (add_peer(swarm, name, weight=99.0, is_dial_only=True) for name in "xy")
    swarm.run_rounds(3)
    complete_handover(swarm, "x", is_permanent=False)
    swarm.run_rounds(3)
    holder.stop()
    phone.start()
    swarm.run_rounds(5)
    phone.stop()
    swarm.run_rounds(3)
    submit_update(swarm, "a", 200.0)
    swarm.run_rounds(3)
    phone.start()
    swarm.run_rounds(5)
    status = phone.get_status()
    assert status.is_waiting_for_weight and status.weight > 0
    complete_handover(swarm, "x", is_permanent=is_permanent)
    for device in [holder] if is_permanent else [holder, phone]:
        device.start()
    assert_converges_to(swarm, 2.0)
