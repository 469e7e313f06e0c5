"""The rows that sparse blocks have omitted count once, whatever happens to their author."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.accounts import author_divisors, step_remainder
from pushsum.aggregation import batch
from pushsum.base.device_limits import DeviceLimits
from pushsum.compression import rows
from pushsum.compression.projection import Projection
from pushsum.engine.engine import Engine
from pushsum.progress import step_compression
from pushsum.progress.step_writer import StepWriter
from pushsum.replication import replica
from pushsum.storage.migrations.format3_steps import add_possible_uploads
from tests.engine.test_step_compression import Training, measure_error, read_remainder, submit_correction
from tests.engine.test_step_compression import fine_rounding as fine_rounding
from tests.engine.test_step_compression import use_small_limits as use_small_limits
from tests.protocol.faults import expect_failure, ignore_step_offers


def change_settings(training, **settings):
    training.swarm.settings = replace(training.swarm.settings, **settings)
    for node in training.nodes:
        node.synced_count = len(node.log)
        node.stop()
        node.start()
    training.swarm.run_rounds(12)


@pytest.mark.parametrize("settings", [{"step_rows": "all"}, {"mixing": "pairs"}], ids=["all", "pairs"])
def test_the_first_step_after_a_change_of_settings_has_the_remainder(fine_rounding, settings):
    training = Training(3)
    training.train(3)
    assert all(read_remainder(node).any() for node in training.nodes)
    change_settings(training, **settings)
    training.train(1)
    training.swarm.run_rounds(3)
    assert not any(read_remainder(node).any() for node in training.nodes)
    assert measure_error(training, slice(None)) < 1e-3


def test_the_remainder_is_published_although_another_trainer_keeps_all_blocks_uncompressed(fine_rounding):
    training = Training(3)
    training.train(3)
    assert all(read_remainder(node).any() for node in training.nodes)
    for _ in range(9):
        for node in training.nodes:
            training.submit_step(node, compress=node is not training.nodes[0])
        training.wait_until_published()
    assert not any(read_remainder(node).any() for node in training.nodes)
    assert measure_error(training, slice(None)) < 1e-3


def test_a_step_that_takes_the_remainder_along_has_the_divisor_of_its_rows(monkeypatch):
    """The remainder has the same correction from 10 steps, each of which was 1/201 of its block."""
    monkeypatch.setattr(rows, "SPARSE_ROW_FRACTION", 0.0)
    monkeypatch.setattr(rows, "_MIN_OPTIONAL_ROW_FRACTION", 0.001)
    training, own = Training(2, min_aggregation_count=3, min_cohort_count=1), slice(64 * 64, 256 * 64)
    light, heavy = training.nodes
    for _ in range(11):
        submit_correction(training, heavy, slice(0), 200.0)
        submit_correction(training, light, own)
        training.wait_until_published()
    training.swarm.run_rounds(10)
    expected = (light.engine.get_estimate() + read_remainder(light) / 201)[own]
    training.submit_step(light, compress=False, scale=0.0)
    training.wait_until_published()
    assert not read_remainder(light).any()
    assert light.engine.get_estimate()[own] == pytest.approx(expected, abs=1e-3)


def test_a_step_of_zeros_is_published_although_its_remainder_is_younger(fine_rounding, monkeypatch):
    monkeypatch.setattr("pushsum.progress.step_writer.compute_divisor", lambda *_: 3.0)
    training = Training(3)
    training.train(1)
    for node in training.nodes:
        training.submit_step(node)
    while not any(entry.upload_stop for log in training.nodes[0].state.step_logs for entry in log.entries):
        training.swarm.run_rounds(0.002)
    assert not any(read_remainder(node).any() for node in training.nodes)
    training.train(1, scale=0.0)
    assert measure_error(training, slice(None)) < 1e-3


def test_an_upload_that_a_lower_weight_limit_scales_down_has_all_rows(fine_rounding, monkeypatch):
    training = Training(3)
    training.train(3)
    author, stripe = training.nodes[0], training.nodes[0].state.stripes[1]
    estimate, remainder = (
        stripe.select(each).copy() for each in (author.engine.get_estimate(), read_remainder(author))
    )
    (ignored := ignore_step_offers(monkeypatch)).add(1)
    delta = training.rng.normal(size=author.state.schema.size).astype(np.float32)
    training.save_step(author, delta, step_weight=100.0)
    training.swarm.run_rounds(4)
    assert [len(log.entries) for log in author.state.step_logs] == [0, 1]
    author.engine.steps.apply_limits(DeviceLimits(max_weight=10))
    ignored.clear()
    training.wait_until_published()
    factor = 100 / 16 / author.state.progress[1].merged.header.divisor
    change = stripe.select(author.engine.get_estimate()) - estimate
    assert 0 < factor <= 1 and np.allclose(change, factor * stripe.select(delta), atol=1e-3)
    assert remainder.any() and np.array_equal(stripe.select(read_remainder(author)), remainder)


def stop_author_before_its_block(monkeypatch, *, is_retried=False):
    """Return the training and one of its authors, whose last step the other nodes have published."""
    monkeypatch.setattr("pushsum.progress.step_writer.compute_divisor", lambda *_: 6.0)
    training = Training(6, min_aggregation_count=3)
    training.train(3)
    author = next(node for node in training.nodes if not node.engine.owned_stripe_count)
    with monkeypatch.context() as patch:
        save_step_block = replica.Replica._save_step_block

        def skip_block(self, *arguments, **options):
            if self._context.state is not author.state:
                save_step_block(self, *arguments, **options)

        patch.setattr(replica.Replica, "advance", skip_for(author, replica.Replica.advance))
        patch.setattr(replica.Replica, "_save_step_block", skip_block)
        for node in training.nodes:
            training.submit_step(node)
        if is_retried:
            fail_collections_with_other_rows(training, monkeypatch)
        training.swarm.run_rounds(2)
        assert author.has_pending_step() and len(author.state.step_logs[0].sparse_uploads) == 1 + is_retried
        author.stop()
    return training, author


@pytest.mark.parametrize("is_retried", [False, True])
def test_an_author_that_learns_of_its_step_from_a_whole_branch_keeps_its_unsent_rows(
    fine_rounding, monkeypatch, is_retried
):
    training, author = stop_author_before_its_block(monkeypatch, is_retried=is_retried)
    training.nodes.remove(author)
    training.train(20)
    training.nodes.append(author)
    author.start()
    training.swarm.run_rounds(12)
    assert author.counters["branches_received"] >= 2 and not author.has_pending_step()
    assert read_remainder(author).any() and measure_error(training, slice(None)) < 1e-3


@pytest.mark.parametrize("later_step_count", [0, pytest.param(3, marks=expect_failure("L522: changed rows are lost"))])
def test_an_author_without_the_projection_of_its_upload_keeps_the_rows_that_a_branch_has_not_changed(
    fine_rounding, monkeypatch, later_step_count
):
    """Disk format 3 saved no projection, and an upgrade restarts all peers, which then serve only whole branches."""
    add_upload = step_remainder.add_sparse_upload
    monkeypatch.setattr(
        step_remainder,
        "add_sparse_upload",
        lambda log, upload: add_upload(log, replace(upload, projection=Projection(b"", ()))),
    )
    training, author = stop_author_before_its_block(monkeypatch)
    training.nodes.remove(author)
    training.train(later_step_count)
    training.nodes.append(author)
    for node in training.nodes:
        if node is not author:
            node.stop()
    for node in training.nodes:
        node.start()
    training.swarm.run_rounds(12)
    assert author.counters["branches_received"] >= 2 and not author.has_pending_step()
    assert read_remainder(author).any() and measure_error(training, slice(None)) < 1e-3


def test_a_migrated_author_recomputes_the_rows_of_its_upload(fine_rounding, monkeypatch):
    """L522."""
    training, author = stop_author_before_its_block(monkeypatch)
    training.nodes.remove(author)
    training.train(3)
    training.nodes.append(author)
    for node in training.nodes:
        if node is not author:
            node.stop()
    for node in training.nodes:
        node.start()
    state = author.state
    for index, log in enumerate(state.step_logs):
        state.step_logs[index] = replace(log, sparse_uploads=())
        add_possible_uploads(state, index, [step_compression.list_statistics(state)])
    training.swarm.run_rounds(12)
    assert author.counters["branches_received"] >= 2 and not author.has_pending_step()
    assert read_remainder(author).any() and measure_error(training, slice(None)) < 1e-3


def test_a_lent_step_keeps_its_rows_if_its_block_precedes_that_of_a_later_upload(fine_rounding, monkeypatch):
    training = Training(9, small_batch_policy="hold", min_cohort_count=1)
    training.train(3)
    slow, *fast = training.nodes
    monkeypatch.setattr(Engine, "is_slow", property(lambda engine: engine is slow.engine))
    monkeypatch.setattr(type(slow.engine._pace), "is_slow", property(lambda pace: pace is slow.engine._pace))
    training.swarm.run_rounds(4)
    monkeypatch.setattr("pushsum.progress.step_writer.compute_divisor", lambda *_: 9.0)
    sums, settle_sum = [], StepWriter.settle_sum
    with monkeypatch.context() as patch:
        patch.setattr(StepWriter, "settle_sum", lambda *arguments: sums.append(arguments))
        for nodes in (training.nodes, fast):
            for node in nodes:
                training.submit_step(node)
            training.swarm.run_rounds(1.5)
            select_all_rows(patch)
    assert {collection.kind.has_lenders for _, collection, _ in sums} == {False, True}
    for arguments in sorted(sums, key=lambda each: not each[1].kind.has_lenders):
        settle_sum(*arguments)
    training.wait_until_published()
    training.swarm.run_rounds(1)
    assert measure_error(training, slice(None)) < 1e-3


def test_lent_steps_that_replace_each_other_keep_their_rows(fine_rounding, monkeypatch):
    training = Training(9, small_batch_policy="hold", min_cohort_count=1)
    training.train(3)
    slow, *fast = training.nodes
    monkeypatch.setattr(Engine, "is_slow", property(lambda engine: engine is slow.engine))
    monkeypatch.setattr(type(slow.engine._pace), "is_slow", property(lambda pace: pace is slow.engine._pace))
    training.swarm.run_rounds(4)
    monkeypatch.setattr("pushsum.progress.step_writer.compute_divisor", lambda *_: 9.0)
    advance_batch = batch.BatchTask.advance
    with monkeypatch.context() as patch:
        patch.setattr(batch.BatchTask, "advance", lambda task: None if task._lenders else advance_batch(task))
        training.submit_step(slow)
        for _ in range(8):
            for node in fast:
                training.submit_step(node)
            training.swarm.run_rounds(1.5)
        assert all(log.entries[0].update_indexes[0] > 5 for node in fast for log in node.state.step_logs)
    training.wait_until_published()
    training.swarm.run_rounds(1)
    assert measure_error(training, slice(None)) < 1e-3


@pytest.mark.parametrize(
    ("is_lent_first", "has_other_rows", "has_digests", "later_step_count"),
    [
        (False, False, True, 20),
        (False, True, True, 20),
        (True, True, True, 20),
        (True, False, False, 0),
        pytest.param(True, False, False, 3, marks=expect_failure("L421: changed rows are lost")),
    ],
)
def test_an_absent_author_keeps_the_unsent_rows_of_a_lent_step_and_a_later_one(
    fine_rounding, monkeypatch, is_lent_first, has_other_rows, has_digests, later_step_count
):
    """A merge of branches removes the digest of each author's previous block."""
    if not has_digests:
        encode = author_divisors._encode
        monkeypatch.setattr(author_divisors, "_encode", lambda values, numbers, _=None: encode(values, numbers))
    training = Training(9, small_batch_policy="hold", min_cohort_count=1)
    training.train(3)
    slow, *fast = training.nodes
    monkeypatch.setattr(Engine, "is_slow", property(lambda engine: engine is slow.engine))
    monkeypatch.setattr(type(slow.engine._pace), "is_slow", property(lambda pace: pace is slow.engine._pace))
    training.swarm.run_rounds(4)
    monkeypatch.setattr("pushsum.progress.step_writer.compute_divisor", lambda *_: 9.0)
    sums, settle_sum = [], StepWriter.settle_sum
    with monkeypatch.context() as patch:
        patch.setattr(StepWriter, "settle_sum", lambda *arguments: sums.append(arguments))
        for nodes in (training.nodes, fast):
            for node in nodes:
                training.submit_step(node)
            training.swarm.run_rounds(1.5)
            if has_other_rows:
                patch.setattr(rows, "SPARSE_ROW_FRACTION", 0.2)
    author = next(node for node in fast if not node.engine.owned_stripe_count)
    assert all([each.is_lent for each in log.entries] == [True, False] for log in author.state.step_logs)
    author.stop()
    training.nodes.remove(author)
    for arguments in sorted(sums, key=lambda each: each[1].kind.has_lenders != is_lent_first):
        settle_sum(*arguments)
    training.wait_until_published()
    training.train(later_step_count)
    for node in () if has_digests else training.nodes:
        node.synced_count = len(node.log)
        node.stop()
        node.start()
    training.nodes.append(author)
    author.start()
    training.swarm.run_rounds(12)
    assert author.counters["branches_received"] >= 2 and not author.has_pending_step()
    assert measure_error(training, slice(None)) < 1e-3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="L421: the original might send it too")
def test_a_moved_directory_keeps_its_remainder():
    training = Training(3)
    training.train(2)
    node = training.nodes[1]
    node.stop()
    node.start(is_copy=True)
    training.swarm.run_rounds(20)
    assert read_remainder(node).any()


def skip_for(node, method):
    return lambda self: None if node.engine and self._context.state is node.state else method(self)


def select_all_rows(monkeypatch):
    monkeypatch.setattr(step_compression, "select_rows", lambda *arguments: np.ones_like(rows.select_rows(*arguments)))


def fail_collections_with_other_rows(training, monkeypatch):
    add_uploads = batch.BatchTask._finish
    with monkeypatch.context() as patch:
        select_all_rows(patch)
        patch.setattr(batch.BatchTask, "_finish", lambda task, _: add_uploads(task, batch.Sum()))
        training.swarm.run_rounds(1.5)
