"""Events that concern only transfers, or nothing, do not run the whole engine."""

from collections import Counter

import pytest

from pushsum.core.share_core import ShareCore
from pushsum.engine.engine import Engine
from pushsum.peer.batch import Call
from pushsum.testing.simulator.convergence import ConvergenceConfig, create_swarm
from pushsum.testing.simulator.swarm_checks import measure_worst_errors


@pytest.fixture
def call_counts(monkeypatch):
    counts = Counter()

    def count_calls(name):
        method = getattr(Engine, name)
        monkeypatch.setattr(Engine, name, lambda *arguments: counts.update([name]) or method(*arguments))

    count_calls("advance")
    count_calls("advance_transfers")
    return counts


@pytest.fixture
def swarm():
    return create_swarm(ConvergenceConfig(8, 32_768, warmup_rounds=4))


def test_a_third_of_the_batches_of_an_update_only_continue_transfers(swarm, call_counts):
    for name in swarm.devices:
        swarm.submit_update(name)
    swarm.run_rounds(4)
    assert max(measure_worst_errors(swarm)) < 1e-3
    assert call_counts["advance_transfers"] > call_counts.total() / 3


def test_a_read_only_call_advances_the_engine_only_after_a_call_that_may_write(swarm, call_counts):
    node = swarm.devices["host0"].node
    for expected_count in (0, 1):
        node.run_batch(ShareCore.get_status if expected_count else None)
        call_counts.clear()
        for _ in range(3):
            node.pending_calls.append(call := Call(ShareCore.get_status, is_read_only=True))
            node.run_batch()
            assert call.result.is_current
        assert call_counts["advance"] == expected_count


def test_the_idle_owners_of_all_stripes_send_their_heartbeats_at_the_start_of_a_round(swarm):
    swarm.run_rounds(40)
    stripes = swarm.devices["host0"].node.core.node.engine._stripes
    round_indexes = [each.tracker.route.heartbeat.swarm_time / swarm.period_s for each in stripes]
    assert round_indexes == pytest.approx([round(each) for each in round_indexes], abs=0.01)
