"""After a fault, an update counts as published only while the estimate has it."""

from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from tests.protocol.support import create_swarm, find_non_owner, restart_peer, submit_update, wait_until
from tests.protocol.test_publication import is_published


def test_an_update_that_was_pending_on_a_restored_disk_is_never_published():
    swarm = create_swarm("abcde")
    name = find_non_owner(swarm)
    earlier = submit_update(swarm, name, 5.0)
    wait_for_convergence(swarm)
    pending = submit_update(swarm, name, 5.0)
    backup = swarm.take_backup(name)
    restart_peer(swarm, name)
    wait_until(swarm, lambda: swarm.devices[name].get_status().group_size == 5)
    device = swarm.restore_backup(backup, name)
    device.start()
    later = submit_update(swarm, name, 4.0)
    wait_for_convergence(swarm)
    restart_peer(swarm, name)
    wait_for_convergence(swarm)
    assert device.get_status().rollback_count == 1
    assert device.get_estimate().tensors["z_markers"][0] == 0
    assert [is_published(device, each) for each in (earlier, pending, later)] == [True, False, True]
