"""The copies of a peer's join record."""

import pytest

from pushsum.base import tuning
from tests.protocol.support import add_peer, create_swarm


@pytest.mark.parametrize("is_dial_only", [False, True])
@pytest.mark.parametrize("peer_count", [8, 12])
def test_concurrent_joins_are_copied_to_peers_that_mixing_does_not_connect(peer_count, is_dial_only):
    swarm = create_swarm("a")
    for index in range(1, peer_count):
        add_peer(swarm, f"peer{index}", seeds=["a"], is_dial_only=is_dial_only and index > 3)
    swarm.run_rounds(10)
    copy_counts = {device.get_status().join_copy_count for device in swarm.devices.values()}
    assert min(copy_counts) >= min(peer_count - 1, tuning.MAX_JOIN_COPY_COUNT)
