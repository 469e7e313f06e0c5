"""An owner reports its own update as published once a neighbor has its block."""

import pytest

from tests.protocol.faults import get_value, is_published, set_owner
from tests.protocol.scenarios import drop_blocks
from tests.protocol.support import add_peer, create_swarm, restart_peer, submit_update, wait_until


@pytest.mark.parametrize("has_restart", [False, True])
@pytest.mark.parametrize("new_names", ["", "xy"])
def test_an_owner_waits_for_a_neighbor_that_has_a_model(new_names, has_restart):
    swarm = create_swarm("ab", stripe_count=1)
    set_owner(swarm, "a")
    drop_blocks(swarm, "b" + new_names)
    for name in new_names:
        add_peer(swarm, name, 6.0)
    owner, receipt = swarm.devices["a"], submit_update(swarm, "a", 2.0)
    wait_until(swarm, lambda: get_value(swarm, "a") > 1.99)
    if has_restart:
        restart_peer(swarm, "a")
    assert not swarm.run_rounds(3, lambda: owner.node.core.node.engine.is_update_published(receipt.update_index))
    swarm.network.intercept = None
    wait_until(swarm, lambda: is_published(owner, receipt))


def test_an_owner_waits_for_the_first_download_of_its_only_neighbor():
    swarm = create_swarm("a", stripe_count=1)
    drop_blocks(swarm, "b")
    add_peer(swarm, "b", 6.0)
    swarm.run_rounds(1)
    receipt = submit_update(swarm, "a", 2.0)
    assert not swarm.run_rounds(3, lambda: is_published(swarm.devices["a"], receipt))
    assert get_value(swarm, "a") > 2.99
    swarm.network.intercept = None
    wait_until(swarm, lambda: is_published(swarm.devices["a"], receipt))


@pytest.mark.parametrize("has_restart", [False, True])
def test_an_owner_waits_for_a_neighbor_that_has_its_step(has_restart):
    swarm = create_swarm("ab", stripe_count=1)
    set_owner(swarm, "a")
    drop_blocks(swarm, "b")
    owner, receipt = swarm.devices["a"], submit_update(swarm, "a", 2.0, as_step=True)
    wait_until(swarm, lambda: get_value(swarm, "a") > 1.1)
    if has_restart:
        restart_peer(swarm, "a")
    assert not swarm.run_rounds(3, lambda: owner.node.core.node.engine.is_update_published(receipt.update_index))
    assert (owner.get_status().mixed_update_index, owner.get_status().lent_update_index) == (0, 0)
    swarm.network.intercept = None
    wait_until(swarm, lambda: is_published(owner, receipt))


@pytest.mark.parametrize("as_step", [False, True])
def test_an_update_is_published_although_no_neighbor_has_the_owners_next_block(as_step):
    swarm = create_swarm("ab", stripe_count=1)
    set_owner(swarm, "a")
    transmit = swarm.network._transmit

    def delay_message(socket, remote, message, duration_s):
        transmit(socket, remote, message, duration_s + 0.4 * swarm.period_s)

    swarm.network._transmit = delay_message
    owner, receipts = swarm.devices["a"], []
    for _ in range(10):
        receipts.append(submit_update(swarm, "a", 2.0, as_step=as_step))
        swarm.run_rounds(1)
    logs = owner.state.replica.step_logs if as_step else owner.state.replica.logs
    assert logs[0].unreplicated_indexes[0] == 1
    assert is_published(owner, receipts[4])
