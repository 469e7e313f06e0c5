"""The simulator's own control of a peer."""

from pushsum.base.phases import Throttle
from tests.protocol.support import create_swarm, submit_update


def test_cancel_handover_leaves_a_throttled_peer_unchanged():
    swarm = create_swarm("ab")
    swarm.network.set_partition("a")
    submit_update(swarm, "a", 1.0)
    device = swarm.devices["a"]
    device.set_throttle(Throttle.HAND_OVER)
    device.cancel_handover()
    assert device.get_status().phase == "suspending"
