"""`record_metric` with a `metric_id` is idempotent."""

import numpy as np
import pytest

from pushsum import InvalidInputError
from pushsum.metrics.recorder import MetricRecorder
from pushsum.metrics.results import MetricValue
from tests.metrics.support import (
    close_peers,
    create_fleet,
    read_windows,
    record_metric,
    run_until_round,
)
from tests.protocol.support import get_node, restart_peer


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


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_retry_after_a_restart_counts_only_if_the_value_was_lost(is_killed):
    def record_losses(*values):
        recorder = get_node(swarm, "a").metrics.recorder
        for value in values:
            recorder.record_value("loss", value, 1, f"call{value}")
        return recorder.get_values()

    swarm = create_fleet("abcd")
    for name in "bcd":
        record_metric(swarm, name, "loss", 1, 1)
    record_losses(10)
    run_until_round(swarm, 13)
    record_losses(20)
    if is_killed:
        swarm.devices["a"].stop(is_power_lost=True)
    else:
        close_peers(swarm, "a")
    swarm.devices["a"].start()
    assert record_losses(10, 20, 40) == {"loss": MetricValue(30, 2) if is_killed else MetricValue(40, 1)}


def test_a_real_peer_ignores_a_retry_of_a_value_that_it_has_sent(open_peer, monkeypatch):
    added_means = []

    def record_addition(total, added):
        added_means.append(added.mean)
        return total

    monkeypatch.setattr("pushsum.metrics.recorder.combine_values", record_addition)
    for value in (11, 11, 12, 11):
        with open_peer("phone") as peer:
            peer.record_metric("loss", value, metric_id="first")
            recorder = peer._driver._core.node.metrics.recorder
            recorder.take_values()
            recorder.mark_taken_values_sent()
            peer.get_status()
    assert added_means == [11, 12]


def test_a_retry_of_a_value_that_was_never_sent_counts_after_a_restart():
    first, second = MetricRecorder(), MetricRecorder()
    first.record_value("loss", 1, 10, "first")
    first.take_values()
    second.restore_ids(first.take_sent_ids())
    second.record_value("loss", 1, 10, "first")
    assert second.take_values() == {"loss": MetricValue(1, 10)}


@pytest.mark.parametrize("stopped_names", ["e", "ef"])
def test_a_retry_after_a_crash_adds_only_what_has_not_left_as_cover(stopped_names):
    def record_loss(name):
        swarm.devices[name].call(lambda core, now: core.record_metric("loss", 2, 100, "call"))

    swarm = create_fleet("abcdef")
    for name in "abcdef":
        record_loss(name)
    for name in stopped_names:
        close_peers(swarm, name)
    # A crash also loses the sums that a peer holds for others.
    crashed_name = next(name for name in "abcd" if not get_node(swarm, name).metrics.sums)
    restart_peer(swarm, crashed_name)
    swarm.run_rounds(0.5)
    record_loss(crashed_name)
    run_until_round(swarm, 24.1)
    assert read_windows(swarm, "a")[6].metrics["loss"].example_count == pytest.approx(600)
