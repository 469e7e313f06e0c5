"""`record_metric` with a `metric_id` is idempotent."""

import numpy as np
import pytest

from pushsum import InvalidInputError
from pushsum.fleet.metrics_recorder import MetricRecorder
from pushsum.fleet.metrics_results import MetricValue
from tests.fleet.test_metrics_aggregation import create_fleet


def test_a_retry_in_a_later_window_is_ignored():
    recorder = MetricRecorder()
    recorder.record_value("loss", 1, 10, "first")
    recorder.take_values()
    for name, metric_id in [("loss", "first"), ("loss", "second"), ("loss", None), ("loss", None), ("error", "first")]:
        recorder.record_value(name, 1, 10, metric_id)
    assert recorder.take_values() == {"loss": MetricValue(1, 30), "error": MetricValue(1, 10)}


def test_an_invalid_or_reused_metric_id_is_refused(open_peer):
    peer = open_peer("phone", model={"w": np.zeros(1)})
    for _ in range(2):
        peer.record_metric("loss", 1, metric_id="first")
    for metric_id in ("first", "", "x" * 65, 1):
        with pytest.raises(InvalidInputError, match="metric_id"):
            peer.record_metric("loss", 2, metric_id=metric_id)


@pytest.mark.parametrize(
    "is_killed", [False, pytest.param(True, marks=pytest.mark.xfail(reason="W12", strict=True, raises=AssertionError))]
)
def test_a_retry_after_a_restart_is_ignored(open_peer, monkeypatch, is_killed):
    added_means = []

    def record_addition(total, added):
        added_means.append(added.mean)
        return total

    monkeypatch.setattr("pushsum.fleet.metrics_recorder.combine_values", record_addition)
    if is_killed:
        monkeypatch.setattr(MetricRecorder, "encode_ids", lambda _: b"")
    for value in (11, 11, 12, 11):
        with open_peer("phone") as peer:
            peer.record_metric("loss", value, metric_id="first")
            recorder = peer._driver._core.metric_recorder
            recorder.take_values()
            recorder.mark_taken_values_sent()
    assert added_means == [11, 12]


def test_a_retry_of_a_value_that_was_never_sent_counts_after_a_restart():
    first, second = MetricRecorder(), MetricRecorder()
    first.record_value("loss", 1, 10, "first")
    first.take_values()
    second.restore_ids(first.encode_ids())
    second.record_value("loss", 1, 10, "first")
    assert second.take_values() == {"loss": MetricValue(1, 10)}


def test_an_id_is_saved_once_its_value_is_handed_over():
    device = create_fleet("ab").devices["a"]
    device.call(lambda core, _: core.record_metric("loss", 1, 100, "first"))
    assert not device.call(lambda core, _: core.metric_recorder.encode_ids())
    device.call(lambda core, now: core.hand_over_metrics(now))
    assert device.call(lambda core, _: core.metric_recorder.encode_ids())
