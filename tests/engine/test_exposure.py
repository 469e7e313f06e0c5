"""An update is hidden only if enough members of its batch update the same tensors."""

import numpy as np
import pytest

from pushsum.accounts import layout
from pushsum.aggregation import batch
from pushsum.tensors.schema import TensorSchema
from tests.engine.swarm import Swarm


@pytest.mark.parametrize(("policy", "is_published"), [("upload", True), ("hold", False)])
def test_a_tensor_with_one_contributor_is_counted_or_held(policy, is_published):
    swarm = Swarm(small_batch_policy=policy)
    swarm.schema = TensorSchema.from_tensors({name: np.zeros((256, 2), np.float32) for name in "ab"})
    for _ in range(10):
        swarm.add_node()
    swarm.run_rounds(10)
    for node in swarm.nodes:
        delta = np.ones(1024, np.float32)
        delta[512:] = node is swarm.nodes[3]
        node.engine.save_update(delta, 1)
        node.run_batch()
    swarm.run_rounds(10)
    assert [node.engine.is_update_published(1) for node in swarm.nodes] == [True] * 3 + [is_published] + [True] * 6
    assert swarm.nodes[3].counters["exposed_uploads"] == swarm.sum_counters()["exposed_uploads"] == is_published


def test_a_step_shows_no_aggregator_who_has_changed_a_stripe_of_a_tensor(monkeypatch):
    monkeypatch.setattr(layout, "MIN_STRIPE_SIZE", 512)
    swarm, replies, list_segments = Swarm(), [], batch._list_updated_segments
    monkeypatch.setattr(batch, "_list_updated_segments", lambda reply: replies.append(reply) or list_segments(reply))
    for _ in range(10):
        swarm.add_node()
    swarm.run_rounds(10)
    replies.clear()
    for node in swarm.nodes:
        delta = np.zeros(1024, np.float32)
        delta[[100, 1000 if node is swarm.nodes[3] else 101]] = 0.7
        node.engine.steps.save_step(delta, 1, 1.0)
        node.run_batch()
    swarm.run_rounds(10)
    assert len({(reply.extent, reply.updated_segments) for reply in replies}) == 1
    assert swarm.nodes[0].engine.get_estimate()[[100, 101, 1000]] == pytest.approx([0.7, 0.63, 0.07], rel=1e-3)
    assert swarm.sum_counters()["exposed_uploads"] == 0
