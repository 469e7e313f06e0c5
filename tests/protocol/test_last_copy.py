"""A leaver waits until its successor has its replica, whose other copies may have been destroyed."""

import pytest

from tests.protocol.faults import get_value, set_owner
from tests.protocol.scenarios import drop_blocks
from tests.protocol.support import assert_converges_to, create_swarm, submit_update, wait_until


@pytest.mark.parametrize("owner", ["a", "b"])
@pytest.mark.parametrize("author", ["a", "b"])
def test_a_peer_does_not_leave_with_the_last_copy_of_a_final_update(author, owner):
    swarm = create_swarm("abcd", stripe_count=1)
    set_owner(swarm, owner)
    drop_blocks(swarm, "cd")
    receipt = submit_update(swarm, author, 4.0)
    core = swarm.devices[author].node.core
    wait_until(swarm, lambda: core.get_receipt(receipt.update_id).is_final and get_value(swarm, "a") > 1.99)
    swarm.destroy_disk("b")
    swarm.devices["a"].hand_over(is_permanent=True)
    assert not swarm.run_rounds(20, lambda: "a" not in swarm.devices)
    swarm.network.intercept = None
    wait_until(swarm, lambda: "a" not in swarm.devices)
    assert_converges_to(swarm, 2.0)
