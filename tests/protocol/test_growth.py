"""What a peer saves stays bounded."""

import numpy as np
import pytest

from pushsum.base import receipts
from pushsum.errors import UpdateConflictError
from pushsum.storage.share_format import SHARE_FORMAT
from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from tests.protocol.faults import for_each_mixing, pause_running_peers
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    assert_converges_to,
    create_swarm,
    restart_peer,
)


def test_an_update_whose_receipt_has_expired_does_not_apply_again(monkeypatch):
    monkeypatch.setattr(receipts, "MAX_RECEIPT_COUNT", 4)
    monkeypatch.setattr(receipts, "_EXPIRY_BATCH_SIZE", 2)
    swarm = create_swarm("ab", workload=FixedWorkload({"w": np.ones(8)}))
    device, updates = swarm.devices["a"], []
    for _ in range(10):
        last = swarm.submit_update("a", {"w": np.ones(8)})
        updates.append(device.history.last_update)
    restart_peer(swarm, "a")
    assert len(device.state.receipts.recent) < 6
    with pytest.raises(UpdateConflictError, match="expired"):
        device.submit_update(updates[0])
    assert device.submit_update(updates[-1]) == last
    assert_converges_to(swarm, 6.0)


def measure_state_bytes(device):
    return sum(map(len, SHARE_FORMAT.snapshot_serializer.encode(device.state)))


@for_each_mixing
def test_saved_state_does_not_grow_with_suspends_and_restarts(mixing):
    swarm, sizes = create_swarm("abcd", mixing=mixing, round_period_s=1.0, departure_timeout_s=40.0), []
    complete_handover(swarm, "d", is_permanent=True)
    for _ in range(8):
        for name in "abc":
            swarm.run_rounds(5)
            complete_handover(swarm, name, is_permanent=False)
            swarm.devices[name].start()
            restart_peer(swarm, name)
        assert_converges_to(swarm, 1.0)
        sizes.append(sum(map(measure_state_bytes, swarm.devices.values())))
    assert sizes[-1] <= 1.1 * sizes[0]


@for_each_mixing
def test_saved_state_grows_by_under_400_bytes_with_each_leave(mixing):
    swarm, sizes = create_swarm("ab", workload=FixedWorkload({"w": np.ones(8)}), mixing=mixing), []
    restart_peer(swarm, "a")
    for leaver, joiner in zip("abcd", "cdef", strict=True):
        swarm.run_rounds(5)
        complete_handover(swarm, leaver, is_permanent=True)
        device = add_peer(swarm, joiner, seeds=list(swarm.devices))
        pause_running_peers(swarm, 10)
        assert_converges_to(swarm, 1.0)
        sizes.append(measure_state_bytes(device))
    assert sizes[-1] - sizes[0] <= 3 * 400


def test_peers_keep_no_backlog_for_one_whose_link_is_slower_than_their_updates():
    swarm = create_swarm("abc", size=20_000, staleness_limit_rounds=12)
    add_peer(swarm, "slow", slowdown=10.0)
    wait_for_convergence(swarm)
    swarm.network.hosts["slow"].bytes_per_s = 200
    sizes = []
    for _ in range(150):
        swarm.submit_update("a")
        swarm.run_rounds(1)
        sizes.append(max(measure_state_bytes(swarm.devices[name]) for name in "abc"))
    # The sum, the unsealed mass, a few entries and the remainder, at up to 8 bytes a value each.
    assert max(sizes) < 8 * 8 * swarm.schema.size
    swarm.network.hosts["slow"].bytes_per_s = swarm.config.links.bytes_per_s / 10
    assert wait_for_convergence(swarm)
