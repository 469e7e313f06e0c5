"""A lone peer with a large model publishes consecutive updates together."""

import numpy as np
import pytest

from pushsum.peer import batch
from tests.peer.support import create_model, is_near


@pytest.fixture
def swarm(swarm_factory):
    # A timer that expires during the first update's batch ends the burst, so no round may start.
    return swarm_factory(round_period_s=3600)


def test_a_burst_of_updates_is_one_block_for_each_stripe_and_a_read_ends_it(open_peer, monkeypatch):
    monkeypatch.setattr(batch, "_BURST_PAUSE_S_PER_PARAMETER", 1.0)
    monkeypatch.setattr(batch, "_MAX_BURST_ROUNDS", 1e6)
    size = 2 * batch.MAX_INLINE_PARAMETER_COUNT
    peer = open_peer(model=create_model(1.0, size), listen=None)
    peer.wait_for_estimate()
    block_count = peer.get_status().counters["blocks_settled"]
    for index in range(5):
        peer.submit_update(create_model(np.float32(2.0), size), update_id=str(index))
    assert is_near(peer.get_estimate().tensors, 11.0)
    assert peer.get_status().counters["blocks_settled"] - block_count == (size + 1) // 32_768
