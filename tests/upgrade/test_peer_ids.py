"""A migration gives a peer a new id, and other peers still relate that to its join."""

import numpy as np

from pushsum.core.status import list_devices
from tests.upgrade.support import UpgradedSwarm, load_fixture


def start_upgraded_swarm():
    disks, expected = load_fixture("1d0bd08-groups-suspended")
    swarm = UpgradedSwarm(stripe_count=2)
    swarm.start_peers(disks)
    swarm.assert_converges_to(np.array(expected["target"]), expected["joined_units"])
    return swarm, len(expected["target"])


def test_an_update_of_an_upgraded_device_raises_its_label_stop():
    swarm, size = start_upgraded_swarm()
    swarm.submit_update("b", np.ones(size))
    swarm.run_rounds(5)
    active = [each.join_id for each in list_devices(swarm.devices["a"].node.core.node) if each.label_stop > 1]
    assert active == [f"{swarm.devices['b'].state.replica.join_id:016x}"]


def test_the_leave_of_an_upgraded_peer_is_known_under_both_of_its_ids():
    swarm, _ = start_upgraded_swarm()
    leaver = swarm.devices["b"]
    ids = leaver.state.replica.peer_id, leaver.state.replica.join_id
    assert leaver.hand_over(is_permanent=True)
    assert swarm.run_rounds(30, lambda: leaver.node is None)
    swarm.run_rounds(5)
    assert all(device.node.core.node.peers.has_peer_left(each) for device in swarm.list_running() for each in ids)


def test_restarts_of_upgraded_peers_leave_one_owner_and_every_update_becomes_final():
    swarm, size = start_upgraded_swarm()
    receipts = []
    for _ in range(3):
        receipts += [(name, swarm.submit_update(name, np.ones(size))) for name in swarm.devices]
        swarm.run_rounds(0.7)
        for name in swarm.devices:
            swarm.restart_peer(name)
        swarm.run_rounds(15)
    assert all(swarm.devices[name].get_receipt(each.update_id).is_final for name, each in receipts)
    for accounts in swarm.devices["a"].state.replica.accounts:
        assert len({each.head.owner_id for each in accounts.by_id.values()}) == 1
