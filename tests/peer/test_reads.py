"""Reads and waits do not make an idle peer run its protocol."""

from collections import Counter

import pytest

from pushsum import PeerTimeoutError
from pushsum.core.share_core import ShareCore
from pushsum.peer.batch import BatchProcessor
from tests.peer.support import create_model


@pytest.fixture
def swarm(swarm_factory):
    return swarm_factory(round_period_s=3600, small_batch_policy="hold")


@pytest.fixture
def call_counts(monkeypatch):
    counts = Counter()

    def count_calls(owner, name):
        method = getattr(owner, name)
        monkeypatch.setattr(owner, name, lambda *arguments: counts.update([name]) or method(*arguments))

    count_calls(BatchProcessor, "process_batch")
    count_calls(ShareCore, "advance")
    return counts


def test_a_status_or_a_receipt_needs_no_batch_and_has_the_last_update(open_peer, call_counts):
    peer = open_peer(listen=None)
    for index in range(1, 3):
        peer.submit_update(create_model(1.0), update_id=str(index))
        call_counts.clear()
        for _ in range(50):
            assert peer.get_status().update_count == peer.get_receipt(str(index)).update_index == index
        assert call_counts["process_batch"] < 10


def test_a_wait_for_an_estimate_does_not_advance_the_core(open_peer, call_counts):
    peer = open_peer(listen=None)
    receipt = peer.submit_update(create_model(1.0), update_id="held")
    call_counts.clear()
    for _ in range(30):
        with pytest.raises(PeerTimeoutError):
            peer.wait_for_estimate(mixed_after=receipt, timeout_s=0.001)
    assert call_counts["advance"] < 10


def test_the_timeout_of_a_wait_names_the_missing_batch(open_peer):
    peer = open_peer(listen=None)
    receipt = peer.submit_update(create_model(1.0), update_id="held")
    with pytest.raises(PeerTimeoutError, match="waits for a masked batch"):
        peer.wait_for_estimate(mixed_after=receipt, timeout_s=0.01)
