"""Compressed steps of a model with a sparse table, a dense matrix and a vector, in two stripes."""

import numpy as np
import pytest

from pushsum.accounts import layout, step_remainder
from pushsum.accounts.records import apply_record
from pushsum.accounts.state import create_state
from pushsum.aggregation import batch
from pushsum.base.weights import to_units
from pushsum.compression import rows
from pushsum.compression.projection import Projector
from pushsum.engine.engine import Engine
from pushsum.progress import step_author, step_compression
from pushsum.tensors.schema import TensorSchema
from tests.engine.swarm import RECORD_SERIALIZER, Swarm

ROW_COUNT = 2048
SHAPES = {"a_table": (ROW_COUNT, 64), "b_matrix": (64, 64), "c_vector": (100,)}
SCHEMA = TensorSchema.from_tensors({name: np.zeros(shape, np.float32) for name, shape in SHAPES.items()})
TABLE, MATRIX, VECTOR = (slice(*SCHEMA.bounds[index : index + 2]) for index in range(3))


@pytest.fixture(autouse=True)
def use_small_limits(monkeypatch):
    monkeypatch.setattr(layout, "MIN_STRIPE_SIZE", SCHEMA.size // 2)
    monkeypatch.setattr(rows, "_MIN_SPARSE_ROW_COUNT", ROW_COUNT)


@pytest.fixture
def fine_rounding(monkeypatch):
    """Leave only the choice of rows, so that a test can check that each row counts exactly once."""
    monkeypatch.setattr(step_author, "_COMPRESSED_STEP_RATIO", 2.0**-14)
    monkeypatch.setattr(step_compression, "_UPLOAD_STEP_RATIO", 2.0**-14)
    monkeypatch.setattr(step_compression, "_BLOCK_STEP_RATIO", 2.0**-14)


class Training:
    """Nodes of weight 1. `expected` is the sum of their published steps, each times its factor."""

    def __init__(self, node_count=8, **settings):
        self.swarm, self.rng, self._steps = Swarm(**{"step_rows": "sparse"} | settings), np.random.default_rng(0), []
        self.swarm.schema = SCHEMA
        self.nodes = [self.swarm.add_node() for _ in range(node_count)]
        self.swarm.run_rounds(8)
        self.origin = self.nodes[0].engine.get_estimate().astype(np.float64)

    def submit_step(self, node, *, compress=True, scale=1.0, step_weight=1.0):
        delta = np.zeros(SCHEMA.size, np.float32)
        row_indexes = np.minimum(self.rng.zipf(1.3, 200), ROW_COUNT) * 997 % ROW_COUNT
        np.add.at(delta[TABLE].reshape(-1, 64), row_indexes, self.rng.normal(size=(200, 64)) * scale)
        delta[TABLE.stop :] = self.rng.normal(size=SCHEMA.size - TABLE.stop) * scale
        self.save_step(node, delta, compress=compress, step_weight=step_weight)

    def save_step(self, node, delta, *, compress=True, step_weight=1.0):
        node.clock.set_time(self.swarm.now)
        node.step_count += 1
        node.engine.steps.save_step(delta, node.step_count, step_weight, compress=compress)
        node.run_batch()
        self._steps.append(delta)

    def train(self, round_count, **options):
        for _ in range(round_count):
            for node in self.nodes:
                self.submit_step(node, **options)
            self.wait_until_published()

    def wait_until_published(self):
        for _ in range(40):
            self.swarm.run_rounds(1)
            if not any(node.has_pending_step() for node in self.nodes):
                return
        raise AssertionError("a step is not published after 40 rounds")

    def compute_errors(self):
        """Return the sum of all steps over the node count, and what the progress and the remainders lack of it."""
        estimates = [node.engine.get_estimate() for node in self.nodes]
        assert all(np.array_equal(each, estimates[0]) for each in estimates)
        expected = np.sum(self._steps, axis=0, dtype=np.float64) / len(self.nodes)
        return expected, expected - (estimates[0] - self.origin) - sum(map(read_remainder, self.nodes)) / len(
            self.nodes
        )


def read_remainder(node):
    pairs = zip(node.state.step_logs, node.state.stripes, strict=True)
    return np.concatenate([log.remainder if len(log.remainder) else np.zeros(each.size) for log, each in pairs])


def measure_error(training, part):
    expected, errors = training.compute_errors()
    return np.linalg.norm(errors[part]) / np.linalg.norm(expected[part])


def test_blocks_have_a_few_rows_of_a_sparse_tensor_all_of_a_dense_one_and_exact_vectors():
    training = Training()
    training.train(3)
    node = training.nodes[0]
    previous, log_size = node.engine.get_estimate(), sum(map(len, node.log))
    training.train(1)
    is_changed = node.engine.get_estimate() != previous
    assert is_changed[TABLE].mean() == pytest.approx(rows.SPARSE_ROW_FRACTION, abs=0.01)
    assert is_changed[MATRIX].mean() > 0.99 and not read_remainder(node)[TABLE.stop :].any()
    assert sum(map(len, node.log)) - log_size < SCHEMA.size / 5
    assert measure_error(training, TABLE) < 0.4 and measure_error(training, MATRIX) < 0.4
    assert measure_error(training, VECTOR) < 1e-3
    assert training.swarm.sum_counters()["exposed_uploads"] == 0


def test_each_row_is_published_or_in_a_remainder_also_after_power_losses(fine_rounding):
    training = Training()
    training.train(3)
    for node in training.nodes[-2:]:
        remainder, estimate = read_remainder(node), node.engine.get_estimate()
        node.stop()
        node.start()
        assert remainder.any() and np.array_equal(read_remainder(node), remainder)
        assert np.array_equal(node.engine.get_estimate(), estimate)
    training.swarm.run_rounds(10)
    training.train(2)
    assert measure_error(training, slice(None)) < 1e-3


def test_a_step_that_is_uploaded_again_with_other_rows_counts_once(fine_rounding, monkeypatch):
    training = Training(min_cohort_count=1)
    training.train(2)
    select_rows, add_uploads = step_compression.select_rows, batch.BatchTask._finish
    with monkeypatch.context() as patch:
        patch.setattr(step_compression, "select_rows", lambda *arguments: np.ones_like(select_rows(*arguments)))
        patch.setattr(batch.BatchTask, "_finish", lambda task, _: add_uploads(task, batch.Sum()))
        upload_count = training.swarm.sum_counters()["uploads"]
        for node in training.nodes:
            training.submit_step(node)
        training.swarm.run_rounds(1.5)
        assert training.swarm.sum_counters()["uploads"] > upload_count
    training.wait_until_published()
    assert measure_error(training, slice(None)) < 1e-3


def test_lent_steps_and_the_steps_that_pass_them_send_each_row_once(fine_rounding, monkeypatch):
    training, advance_batch = Training(9, small_batch_policy="hold", min_cohort_count=1), batch.BatchTask.advance
    training.train(3)
    slow, *fast = training.nodes
    monkeypatch.setattr(Engine, "is_slow", property(lambda engine: engine is slow.engine))
    monkeypatch.setattr(type(slow.engine._pace), "is_slow", property(lambda pace: pace is slow.engine._pace))
    training.swarm.run_rounds(4)
    # Each block then adds the plain sum of its steps over the node count.
    monkeypatch.setattr("pushsum.progress.step_writer.compute_divisor", lambda *_: 9.0)
    with monkeypatch.context() as patch:

        def delay_loans(task):
            if not (task._collection.kind.has_lenders and task._state is batch._State.UPLOADING):
                advance_batch(task)

        patch.setattr(batch.BatchTask, "advance", delay_loans)
        for nodes in (training.nodes, fast, fast):
            for node in nodes:
                training.submit_step(node)
            training.swarm.run_rounds(1.5)
        assert all(node.engine.steps.find_released_index(6) == 6 and node.has_pending_step() for node in fast)
    training.wait_until_published()
    training.swarm.run_rounds(1)
    assert measure_error(training, slice(None)) < 1e-3


def test_a_step_without_compress_counts_whole_beside_compressed_ones():
    training = Training()
    training.train(2)
    previous, remainder = training.nodes[0].engine.get_estimate(), read_remainder(training.nodes[3])
    for node in training.nodes:
        training.submit_step(node, compress=node is not training.nodes[3], scale=float(node is training.nodes[3]))
    training.wait_until_published()
    change = training.nodes[0].engine.get_estimate() - previous
    assert change == pytest.approx((training._steps[-5] + remainder) / 8, abs=1e-3)
    assert not read_remainder(training.nodes[3]).any()


def test_the_remainder_drains_once_the_steps_are_zero(fine_rounding):
    training = Training(3)
    training.train(2)
    initial_norm = np.linalg.norm(read_remainder(training.nodes[0]))
    training.train(25, scale=0.0)
    assert np.linalg.norm(read_remainder(training.nodes[0])) < initial_norm / 2
    assert measure_error(training, slice(None)) < 1e-3


def test_the_remainder_of_a_trainer_that_has_stopped_is_dropped(monkeypatch):
    monkeypatch.setattr(step_remainder, "MAX_REMAINDER_AGE_BLOCKS", 4)
    training = Training(4)
    training.train(2)
    idle = training.nodes.pop()
    training.train(2)
    assert read_remainder(idle).any()
    training.train(3)
    assert not read_remainder(idle).any() and all(read_remainder(node).any() for node in training.nodes)
    idle.stop()
    idle.start()
    assert not read_remainder(idle).any()


def test_row_counts_are_0_or_1_with_one_extent_for_all_step_weights(monkeypatch):
    training, segments, draw_row_counts = Training(), {}, step_author.draw_row_counts

    def record_row_counts(projector, mass, step_weight, rng):
        counts, extent = draw_row_counts(projector, np.ones_like(mass), step_weight, rng)
        segments[step_weight] = counts[:500], extent
        return draw_row_counts(projector, mass, step_weight, rng)

    monkeypatch.setattr(step_author, "draw_row_counts", record_row_counts)
    for index, node in enumerate(training.nodes):
        training.submit_step(node, step_weight=index + 1.0, scale=index % 2)
    training.wait_until_published()
    assert len(segments) == 8 and len({extent for _, extent in segments.values()}) == 1
    for step_weight, (counts, _) in segments.items():
        assert set(counts) <= {0, 1} and counts.mean() == pytest.approx(step_weight / 8, abs=0.1)


def test_blocks_with_all_rows_have_no_row_counts(monkeypatch):
    monkeypatch.delattr(step_author, "draw_row_counts")
    training = Training(3, step_rows="all")
    training.train(2)
    assert not any(read_remainder(node).any() for node in training.nodes)


def test_a_copy_of_a_disk_does_not_send_the_remainder_again():
    training = Training(3)
    training.train(2)
    node = training.nodes[1]
    assert read_remainder(node).any()
    node.stop()
    node.start(is_copy=True)
    assert not read_remainder(node).any()


def test_replay_gives_the_same_row_statistics():
    training = Training(3)
    training.train(3)
    node = training.nodes[1]
    state = create_state(SCHEMA, node.first_id, to_units(1.0))
    for data in node.log:
        apply_record(state, RECORD_SERIALIZER.decode(data))
    for each in (state, training.nodes[0].state):
        assert [p.merged.header for p in each.progress] == [p.merged.header for p in node.state.progress]


def test_no_reply_shows_who_has_changed_the_rows_of_a_stripe(monkeypatch):
    training, replies, list_segments = Training(), [], batch._list_updated_segments
    monkeypatch.setattr(batch, "_list_updated_segments", lambda reply: replies.append(reply) or list_segments(reply))
    for node in training.nodes:
        delta = np.zeros(SCHEMA.size, np.float32)
        delta[: 64 * 20] = 1
        delta[TABLE.stop - 64 if node is training.nodes[3] else 64 * 20 :][:64] = 1
        node.step_count += 1
        node.engine.steps.save_step(delta, 1, 1.0, compress=True)
        node.run_batch()
    training.wait_until_published()
    assert len({(each.extent, each.updated_segments) for each in replies if len(each.updated_segments) == 3}) == 1


def test_pairs_publish_whole_steps():
    training = Training(3, mixing="pairs")
    training.train(2)
    training.swarm.run_rounds(3)
    assert not any(read_remainder(node).any() for node in training.nodes)
    assert measure_error(training, slice(None)) < 0.01


def run_faults(seed, step_rows, monkeypatch):
    """Return the training after rounds with power losses, and with partitions if `seed` is odd."""
    monkeypatch.setattr("pushsum.progress.step_writer.compute_divisor", lambda *_: 4.0)
    training = Training(4, seed=seed, step_rows=step_rows)
    swarm, rng = training.swarm, np.random.default_rng(seed)
    for _ in range(24):
        for node in training.nodes:
            if node.engine is None:
                if rng.random() < 0.5:
                    node.start()
            elif rng.random() < 0.04:
                node.stop()
            elif not node.has_pending_step() and rng.random() < 0.7:
                training.submit_step(node)
        if seed % 2 and rng.random() < 0.15:
            for node in training.nodes:
                node.side = rng.integers(2)
        swarm.run_rounds(rng.uniform(0.1, 1.2))
    for node in training.nodes:
        node.side = 0
        if node.engine is None:
            node.start()
    training.wait_until_published()
    swarm.run_rounds(20)
    return training


@pytest.mark.parametrize("seed", [0, 2])
@pytest.mark.parametrize("step_rows", ["all", "sparse"])
def test_power_losses_at_random_times_neither_lose_nor_repeat_a_row(fine_rounding, monkeypatch, step_rows, seed):
    assert measure_error(run_faults(seed, step_rows, monkeypatch), slice(None)) < 1e-3


@pytest.mark.parametrize("step_rows", ["all", "sparse"])
def test_replicas_agree_bit_for_bit_after_partitions(monkeypatch, step_rows):
    """A merge averages its branches, so the progress has only a part of the steps."""
    assert measure_error(run_faults(3, step_rows, monkeypatch), slice(None)) < 1


@pytest.mark.parametrize("step_rows", ["all", "sparse"])
def test_rare_rows_that_all_trainers_start_to_push_do_not_overshoot(step_rows):
    """The first 64 rows have noise in every step. From round 4, each step takes 512 others halfway to 1."""
    training = Training(4, step_rows=step_rows, min_aggregation_count=3)
    late, peak = slice(64 * 64, 576 * 64), 0.0
    for round_index in range(30):
        for node in training.nodes:
            if not node.has_pending_step():
                delta = np.zeros(SCHEMA.size, np.float32)
                delta[: late.start] = training.rng.normal(size=late.start) * 10
                delta[late] = 0.5 * (1 - node.engine.get_estimate()[late]) * (round_index >= 4)
                node.clock.set_time(training.swarm.now)
                node.step_count += 1
                node.engine.steps.save_step(delta, node.step_count, 1.0, compress=True)
                node.run_batch()
        training.swarm.run_rounds(1)
        peak = max(peak, training.nodes[0].engine.get_estimate()[late].reshape(-1, 512).mean(axis=1).max())
    assert 0.9 < peak < 1.5


def submit_correction(training, node, part, step_weight=1.0):
    """Submit a step that takes `part` of the table halfway to 1, and has noise in the first 64 rows."""
    delta = np.zeros(SCHEMA.size, np.float32)
    delta[: 64 * 64] = training.rng.normal(size=64 * 64)
    delta[part] = 0.5 * (1 - node.engine.get_estimate()[part])
    node.clock.set_time(training.swarm.now)
    node.step_count += 1
    node.engine.steps.save_step(delta, node.step_count, step_weight, compress=True)
    node.run_batch()


def test_a_table_that_each_step_changes_stays_dense_while_trainers_publish_in_turn():
    """Each block has a quarter of the divisor. A row that it sent would stay in the remainders of the other three."""
    training = Training(4, min_aggregation_count=3)
    for node in training.nodes:
        node.engine.steps.announce_training(1.0)
    for node in training.nodes * 4:
        submit_correction(training, node, slice(64 * 64, TABLE.stop))
        training.swarm.run_rounds(1)
    assert training.nodes[0].engine.get_estimate()[TABLE].mean() > 0.5
    assert not any(read_remainder(node).any() for node in training.nodes)


@pytest.mark.parametrize("step_weights", [(1.0, 0.0), (200.0, 200.0)], ids=["others stop", "own weight grows"])
def test_a_row_of_one_trainer_does_not_overshoot_when_its_part_of_the_divisor_grows(monkeypatch, step_weights):
    """Its remainder has the same correction from 10 steps, each of which was 1/201 of its block."""
    monkeypatch.setattr(rows, "SPARSE_ROW_FRACTION", 0.0)
    monkeypatch.setattr(rows, "_MIN_OPTIONAL_ROW_FRACTION", 0.001)
    training, own = Training(2, min_aggregation_count=3, min_cohort_count=1), slice(64 * 64, 256 * 64)
    peak = 0.0
    for own_weight, other_weight in [(1.0, 200.0)] * 11 + [step_weights] * 12:
        if other_weight:
            submit_correction(training, training.nodes[1], slice(0), other_weight)
        submit_correction(training, training.nodes[0], own, own_weight)
        training.wait_until_published()
        peak = max(peak, training.nodes[0].engine.get_estimate()[own].mean())
    assert 0.9 < peak < 1.3


@pytest.mark.parametrize(
    "step_rows",
    ["all", pytest.param("sparse", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="W284"))],
)
def test_rows_do_not_overshoot_while_trainers_take_turns_in_short_jobs(step_rows):
    """Each job has two steps, which take random rows to 1. The other trainers are in no divisor meanwhile."""
    training, peak = Training(6, step_rows=step_rows, min_aggregation_count=3, min_cohort_count=1), 0.0
    for node in training.nodes * 6:
        for _ in range(2):
            delta = np.zeros(SCHEMA.size, np.float32)
            is_changed = training.rng.random((ROW_COUNT, 1)) < np.where(np.arange(ROW_COUNT) < 512, 0.3, 0.05)[:, None]
            delta[TABLE] = (is_changed * (1 - node.engine.get_estimate()[TABLE].reshape(-1, 64))).ravel()
            node.clock.set_time(training.swarm.now)
            node.step_count += 1
            node.engine.steps.save_step(delta, node.step_count, 1.0, compress=True)
            node.run_batch()
            training.wait_until_published()
            peak = max(peak, node.engine.get_estimate()[TABLE].reshape(-1, 64).mean(axis=1).max())
        node.engine.steps._activity.until = 0
    assert 0.9 < peak < 1.5


@pytest.mark.parametrize(("correlation", "max_excess_bits"), [(0.0, 0.01), (0.6, 0.9)])
def test_correlated_steps_need_a_refinement_only_before_their_first_block(monkeypatch, correlation, max_excess_bits):
    training, moduli, plan_format = Training(step_rows="all"), [], batch.plan_format

    def record_moduli(extents, bounds, common_rms):
        formats = plan_format(extents, bounds, common_rms), plan_format(extents, bounds)
        moduli.append([each[2] << (each[3] & 127) for each in formats])
        return formats[0]

    def train_round():
        common = training.rng.normal(size=SCHEMA.size) * correlation**0.5
        for node in training.nodes:
            delta = common + training.rng.normal(size=SCHEMA.size) * (1 - correlation) ** 0.5
            training.save_step(node, delta.astype(np.float32))
        training.wait_until_published()
        return sum(node.counters["batches_refined"] for node in training.nodes)

    monkeypatch.setattr(batch, "plan_format", record_moduli)
    refined_counts = [train_round() for _ in range(3)]
    assert refined_counts == [2 * bool(correlation)] * 3
    assert max(np.log2(chosen / plain) for chosen, plain in moduli) < max_excess_bits


def test_a_stripe_with_narrow_integers_is_not_decoded_for_its_first_upload(monkeypatch):
    """The last stripe has the vector, whose grid is fine."""
    training, decoded, decode_mass = Training(step_rows="all"), [], step_author.decode_mass

    def record_decoding(data, bounds):
        decoded.append(bounds)
        return decode_mass(data, bounds)

    monkeypatch.setattr(step_author, "decode_mass", record_decoding)
    training.train(1)
    assert decoded == [training.nodes[0].state.stripes[-1].bounds] * len(training.nodes)


def test_equal_steps_count_once_through_rounded_partial_sums(monkeypatch):
    def record_rounding(projector, values, rng):
        results.append((values, round_partial_sum(projector, values, rng)))
        return results[-1][1]

    results, round_partial_sum = [], Projector.round_partial_sum
    monkeypatch.setattr(Projector, "round_partial_sum", record_rounding)
    training = Training(20, step_rows="all")
    delta = training.rng.normal(size=SCHEMA.size).astype(np.float32)
    for node in training.nodes:
        training.save_step(node, delta)
    training.wait_until_published()
    assert any((values != rounded).any() for values, rounded in results)
    move = training.nodes[0].engine.get_estimate() - training.origin
    assert move @ delta / (delta @ delta) == pytest.approx(1, abs=0.005) and measure_error(training, VECTOR) < 1e-3
