"""The rounding error of compressed steps."""

import numpy as np
import pytest

from pushsum.accounts import value_grid
from pushsum.compression import projection
from pushsum.progress import step_author, step_compression
from tests.engine.test_step_compression import MATRIX, SCHEMA, TABLE, Training, measure_error
from tests.engine.test_step_compression import use_small_limits as use_small_limits


def publish_steps(training, delta, round_count):
    """Return the mean change of the estimate in rounds in which every node submits `delta`."""
    previous = training.nodes[0].engine.get_estimate().astype(np.float64)
    for _ in range(round_count):
        for node in training.nodes:
            training.save_step(node, delta)
        training.wait_until_published()
    return (training.nodes[0].engine.get_estimate() - previous) / round_count


def test_the_errors_of_equal_compressed_blocks_are_uncorrelated():
    training = Training(16, step_rows="all")
    delta = training.rng.standard_normal(SCHEMA.size, np.float32)
    publish_steps(training, delta, 1)
    # Consecutive blocks cancel a part of each other's error.
    first, _, second = (publish_steps(training, delta, 2)[TABLE] - delta[TABLE] for _ in range(3))
    assert 0.01 < first.std() < 0.15
    assert abs(np.corrcoef(first, second)[0, 1]) < 0.01


def round_only_blocks(monkeypatch):
    """Only blocks and the branch's values are then rounded."""
    monkeypatch.setattr(step_author, "_COMPRESSED_STEP_RATIO", 2.0**-14)
    monkeypatch.setattr(step_compression, "_UPLOAD_STEP_RATIO", 2.0**-14)
    monkeypatch.setattr(projection, "_PARTIAL_SUM_STEP_RATIO", 2.0**-14)
    monkeypatch.setattr(value_grid, "MIN_ROUNDED_MODEL_SIZE", 1)
    monkeypatch.setattr(value_grid, "_MAX_STEP_TO_TOLERANCE_RATIO", 1000)


def test_the_errors_of_an_owners_blocks_do_not_add_up(monkeypatch):
    round_only_blocks(monkeypatch)
    training, errors = Training(3, step_rows="all"), []
    for round_count in (5, 8):
        training.train(round_count)
        errors.append(np.linalg.norm(training.compute_errors()[1][MATRIX]))
    assert errors[1] < 1.1 * errors[0]


def test_the_error_of_an_earlier_block_changes_no_tensor_that_a_later_one_lacks():
    training = Training(3, step_rows="all")
    delta = training.rng.standard_normal(SCHEMA.size, np.float32)
    publish_steps(training, delta, 1)
    delta[MATRIX] = 0
    assert not publish_steps(training, delta, 1)[MATRIX].any()


def test_small_steps_after_large_ones_remove_a_part_of_the_owners_error(monkeypatch):
    round_only_blocks(monkeypatch)
    training = Training(3, step_rows="all")
    training.train(2)
    previous_error = np.linalg.norm(training.compute_errors()[1][MATRIX])
    training.train(3, scale=0.02)
    assert np.linalg.norm(training.compute_errors()[1][MATRIX]) < 0.95 * previous_error


@pytest.mark.parametrize("scale", [1e-25, 1e-18, 1e18, 1e25])
def test_the_relative_error_of_a_step_does_not_depend_on_its_scale(scale):
    training = Training(3, step_rows="all")
    training.train(1, scale=scale)
    assert measure_error(training, MATRIX) < 0.4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W422: rounding errors are not carried forward")
@pytest.mark.parametrize("compress", [True, False])
def test_the_estimate_is_the_sum_of_all_steps_once_training_stops(compress):
    """The steps of two trainers cancel, which matters only for the finer rounding of uncompressed ones."""
    training = Training(3, step_rows="all")
    common = training.rng.standard_normal(SCHEMA.size, np.float32)
    for node, factor in zip(training.nodes, (10, -10, 0), strict=True):
        delta = training.rng.standard_normal(SCHEMA.size, np.float32) + factor * common
        training.save_step(node, delta, compress=compress)
    training.swarm.run_rounds(60)
    assert measure_error(training, TABLE) < 1e-3


def create_training(monkeypatch, matrix):
    """The model has `matrix`, and ones elsewhere."""
    model = np.ones(SCHEMA.size, np.float32)
    model[MATRIX] = matrix
    monkeypatch.setattr("tests.engine.swarm.Node.create_marker", lambda _: model)
    return Training(3, step_rows="all"), model


def test_a_compressed_step_leaves_pruned_weights_unchanged(monkeypatch):
    training, _ = create_training(monkeypatch, np.resize([0, 1, 0, -1], MATRIX.stop - MATRIX.start))
    delta = training.rng.standard_normal(SCHEMA.size, np.float32)
    delta[::2] = 0
    assert not publish_steps(training, delta, 2)[MATRIX][::2].any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W423: the rotation spreads the noise over all values")
def test_a_compressed_step_leaves_any_value_unchanged_that_no_trainer_has_changed():
    training = Training(3, step_rows="all")
    delta = training.rng.standard_normal(SCHEMA.size, np.float32)
    delta[::2] = 0
    assert not publish_steps(training, delta, 1)[MATRIX][::2].any()


@pytest.mark.parametrize("compress", [False, True])
def test_steps_keep_the_tiny_values_of_a_positive_matrix_positive(monkeypatch, compress):
    training, variances = create_training(monkeypatch, np.geomspace(1, 1e-9, MATRIX.stop - MATRIX.start))
    for round_index in (1, 2):
        for node in training.nodes:
            training.save_step(node, -(0.5**round_index) * variances, compress=compress)
        training.wait_until_published()
        assert (training.nodes[0].engine.get_estimate()[MATRIX] > 0).all()


@pytest.mark.parametrize("value", [0.0, 1.0])
def test_steps_on_a_constant_matrix_are_compressed(monkeypatch, value):
    training, _ = create_training(monkeypatch, value)
    training.submit_step(training.nodes[0], scale=0.01)
    assert all(log.entries[0].rms for log in training.nodes[0].state.step_logs)


def test_a_matrix_that_training_has_made_positive_is_no_variance(monkeypatch):
    training, _ = create_training(monkeypatch, np.linspace(-1, 1, MATRIX.stop - MATRIX.start))
    for node in training.nodes:
        training.save_step(node, np.full(SCHEMA.size, 1.01, np.float32), compress=False)
    training.wait_until_published()
    assert 0 < training.nodes[0].engine.get_estimate()[MATRIX].min() < 0.02
    training.submit_step(training.nodes[0], scale=0.01)
    assert all(log.entries[0].rms for log in training.nodes[0].state.step_logs)


def test_steps_that_keep_pruned_weights_share_a_full_batch_with_others(monkeypatch):
    model = np.resize(np.float32([0, 1, 0, -1]), SCHEMA.size)
    monkeypatch.setattr("tests.engine.swarm.Node.create_marker", lambda _: model)
    training = Training(8, step_rows="all", small_batch_policy="hold")
    for index, node in enumerate(training.nodes):
        delta = training.rng.standard_normal(SCHEMA.size, np.float32)
        training.save_step(node, delta * (model != 0) if index % 2 else delta)
    assert [bool(each.state.step_logs[0].entries[0].rms) for each in training.nodes] == [True, False] * 4
    training.wait_until_published()
    assert measure_error(training, MATRIX) < 0.1 and not training.swarm.sum_counters()["exposed_uploads"]
