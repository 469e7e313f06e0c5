"""The bytes of models that are not float32 matrices."""

import ml_dtypes
import numpy as np
import pytest

from pushsum.tensors.schema import TensorSchema
from tests.engine.swarm import Swarm

SIZE = 2**18


def create_swarm(monkeypatch, model, node_count):
    swarm = Swarm(min_cohort_count=1)
    swarm.schema = TensorSchema.from_tensors({"w": model})
    monkeypatch.setattr("tests.engine.swarm.Node.create_marker", lambda _: model.astype(np.float32))
    nodes = [swarm.add_node() for _ in range(node_count)]
    swarm.run_rounds(8)
    return swarm, nodes


def test_the_step_of_a_model_that_is_one_vector_is_compressed(monkeypatch):
    rng = np.random.default_rng(0)
    swarm, nodes = create_swarm(monkeypatch, rng.standard_normal(SIZE, np.float32), 4)
    origin, previous_bytes = nodes[0].engine.get_estimate(), swarm.sum_counters()["payload_bytes_sent"]
    deltas = 0.01 * rng.standard_normal((len(nodes), SIZE), np.float32)
    for node, delta in zip(nodes, deltas, strict=True):
        node.clock.set_time(swarm.now)
        node.engine.steps.save_step(delta, 1, 1.0, compress=True)
        node.run_batch()
    swarm.run_rounds(4)
    bits_per_value = 8 * (swarm.sum_counters()["payload_bytes_sent"] - previous_bytes) / len(nodes) / SIZE
    assert bits_per_value < 10
    error = nodes[0].engine.get_estimate() - origin - deltas.mean(axis=0)
    assert np.linalg.norm(error) < 0.4 * np.linalg.norm(deltas.mean(axis=0))


@pytest.mark.parametrize(("dtype", "max_bytes_per_value"), [(ml_dtypes.bfloat16, 1.4), (np.float16, 2.1)])
def test_a_16_bit_model_is_downloaded_in_its_own_width_and_only_by_a_peer_that_lacks_it(
    monkeypatch, dtype, max_bytes_per_value
):
    model = np.random.default_rng(0).standard_normal(SIZE, np.float32).astype(dtype)
    swarm, _ = create_swarm(monkeypatch, model, 3)
    assert swarm.sum_counters()["payload_bytes_sent"] < 0.1 * SIZE
    monkeypatch.setattr("tests.engine.swarm.Node.create_marker", lambda _: np.zeros(SIZE, np.float32))
    newcomer = swarm.add_node()
    swarm.run_rounds(4)
    assert swarm.sum_counters()["payload_bytes_sent"] < max_bytes_per_value * SIZE
    np.testing.assert_array_equal(newcomer.engine.get_estimate(), 0.75 * model.astype(np.float32))
