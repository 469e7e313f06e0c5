"""What a peer downloads to catch up with a swarm that trains a large model."""

import numpy as np
import pytest

from pushsum.accounts.value_grid import MIN_ROUNDED_MODEL_SIZE, round_values
from pushsum.tensors.schema import TensorSchema
from tests.engine.swarm import Swarm

SHAPE = MIN_ROUNDED_MODEL_SIZE // 64 + 1, 64


def train(swarm, node, round_count, rng, *, compress=True):
    """Return the sum of the steps that `node` has made."""
    total = np.zeros(swarm.schema.size)
    for _ in range(round_count):
        delta = rng.standard_normal(swarm.schema.size, np.float32) * 0.01
        node.clock.set_time(swarm.now)
        node.step_count += 1
        node.engine.steps.save_step(delta, node.step_count, 1.0, compress=compress)
        node.run_batch()
        swarm.run_rounds(2)
        total += delta
    return total


@pytest.fixture
def swarm(monkeypatch):
    swarm = Swarm(min_cohort_count=1)
    swarm.schema = TensorSchema.from_tensors({"w": np.zeros(SHAPE, np.float32)})
    swarm.model = np.random.default_rng(0).standard_normal(swarm.schema.size, np.float32)
    monkeypatch.setattr("tests.engine.swarm.Node.create_marker", lambda _: swarm.model)
    for _ in range(4):
        swarm.add_node()
    swarm.run_rounds(6)
    return swarm


def test_a_returning_peer_downloads_about_12_bits_a_value_and_gets_equal_bits(swarm, monkeypatch):
    def record_rounding_error(values, *arguments):
        exact = values.copy()
        round_values(values, *arguments)
        rounding_errors.append(np.linalg.norm(values - exact) / np.linalg.norm(exact))

    monkeypatch.setattr("pushsum.accounts.branches.round_values", record_rounding_error)
    rng, (trainer, *_, sleeper), rounding_errors = np.random.default_rng(1), swarm.nodes, []
    steps = [train(swarm, trainer, 1, rng)]
    assert swarm.sum_counters()["branches_received"] == 0
    sleeper.stop()
    steps += [train(swarm, trainer, 1, rng) for _ in range(8)]
    start_bytes = swarm.sum_counters()["payload_bytes_sent"]
    sleeper.start()
    swarm.run_rounds(6)
    assert sleeper.counters["branches_received"] == len(sleeper.state.stripes)
    assert swarm.sum_counters()["payload_bytes_sent"] - start_bytes < 12.2 / 8 * swarm.schema.size
    estimate = sleeper.engine.get_estimate()
    assert estimate.tobytes() == trainer.engine.get_estimate().tobytes()
    # Each step has independent noise, of about 0.6 times its own RMS.
    error = estimate - swarm.model - sum(steps)
    assert np.linalg.norm(error) < 0.7 * np.linalg.norm(sum(steps))
    # That bound would hide a lost step. The error of a step's coefficient has a standard deviation of 0.002.
    assert max(abs(error @ step) / (step @ step) for step in steps) < 0.02
    assert 0 < max(rounding_errors) < 1e-3


def test_uncompressed_steps_leave_the_values_off_the_grid(swarm):
    total = train(swarm, swarm.nodes[0], 3, np.random.default_rng(1), compress=False)
    assert np.linalg.norm(swarm.nodes[1].engine.get_estimate() - swarm.model - total) < 5e-4 * np.linalg.norm(total)


def test_a_new_peer_downloads_the_branch_from_several_peers_and_no_joined_model(swarm):
    train(swarm, swarm.nodes[0], 1, np.random.default_rng(1))
    swarm.model = swarm.model[::-1]
    start_bytes = np.array([node.counters["payload_bytes_sent"] for node in swarm.nodes])
    new_node = swarm.add_node()
    swarm.run_rounds(6)
    sent_bytes = np.array([node.counters["payload_bytes_sent"] for node in swarm.nodes[:-1]]) - start_bytes
    assert sent_bytes.sum() < 12.2 / 8 * swarm.schema.size
    assert sent_bytes.max() < sent_bytes.sum()
    assert new_node.engine.get_estimate().tobytes() == swarm.nodes[0].engine.get_estimate().tobytes()
