"""An owner's own update is published only once the weight that it was committed to has it."""

import pytest

from pushsum.testing.simulator.history import PromiseViolationError
from pushsum.wire.messages import Delivery, OwnerReport
from tests.protocol.support import add_peer, create_swarm, set_owner, submit_update


@pytest.mark.xfail(reason="W231", strict=True, raises=PromiseViolationError)
def test_an_update_is_not_published_while_its_publish_to_a_dropped_member_is_undelivered():
    swarm = create_swarm("bcd", stripe_count=1, upload_mode="plain")
    add_peer(swarm, "a", weight=0.001)
    swarm.run_rounds(5)
    swarm.network.set_partition("ab")
    swarm.run_rounds(10)
    set_owner(swarm, "a")
    swarm.network.intercept = lambda sender, receiver, message: (
        None if (sender, receiver) == ("a", "b") and isinstance(message, Delivery | OwnerReport) else message
    )
    submit_update(swarm, "a", 3000.0)
    swarm.run_rounds(2)
    swarm.network.set_offline("b", True)
    swarm.run_rounds(5)
    swarm.network.set_offline("b", False)
    swarm.network.set_partition(())
    # The oracle checks each estimate that a wait would return.
    swarm.run_rounds(20)
