"""What a restart must neither lose nor delay."""

import pytest

from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover
from tests.protocol.support import assert_converges_to, create_swarm, restart_peer, submit_update, wait_until
from tests.protocol.test_retention import pause_running_peers
from tests.protocol.test_successors import assert_weight_settles, commit_weight_and_stop

pytestmark = pytest.mark.parametrize("mixing", ["groups", "pairs"])


def test_a_share_for_a_frozen_incarnation_survives_later_restarts(mixing):
    swarm = create_swarm("abc", mixing=mixing)
    restart_peer(swarm, "a")
    commit_weight_and_stop(swarm, "b", "a")
    for _ in range(3):
        restart_peer(swarm, "a")
    swarm.devices["b"].start()
    assert_weight_settles(swarm, 3)


def test_weight_settles_after_the_accounts_of_its_receiver_have_expired(mixing):
    swarm = create_swarm("abc", mixing=mixing)
    commit_weight_and_stop(swarm, "b", "a")
    for _ in range(3):
        restart_peer(swarm, "a")
        swarm.run_rounds(5)
        pause_running_peers(swarm)
    assert swarm.devices["a"].state.ledger.retired_count
    assert check_audit(swarm).live_weight == 3
    swarm.devices["b"].start()
    assert_weight_settles(swarm, 3)


def test_a_peer_suspends_within_two_rounds_of_resuming_and_then_leaves_no_blobs(mixing):
    swarm = create_swarm("abc", mixing=mixing)
    device = swarm.devices["c"]
    for _ in range(3):
        restart_peer(swarm, "c")
        submit_update(swarm, "c", 1.0)
        device.hand_over(1e6, is_permanent=False)
        wait_until(swarm, lambda: device.node is None, max_rounds=2)
    device.start()
    complete_handover(swarm, "c", is_permanent=True)
    names = [name for each in swarm.devices.values() for name in each.state.list_blob_names()]
    assert not [name for name in names if name.startswith("mass-")]
    assert_converges_to(swarm, 2.0)
