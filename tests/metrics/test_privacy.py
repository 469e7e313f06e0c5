"""What other peers and readers learn of one peer's metrics."""

from dataclasses import fields

import pytest

from pushsum import MetricValue
from pushsum.metrics import author
from pushsum.metrics.totals import convert_to_value
from pushsum.wire.messages.batches import MassRequest, MemberReply
from pushsum.wire.messages.metrics import Census, MetricSumsRequest
from tests.metrics.support import (
    create_fleet,
    read_windows,
    record_losses,
    record_messages,
    record_metric,
    run_until_round,
    stop_peers,
)
from tests.protocol.faults import expect_failure
from tests.protocol.support import get_node, restart_peer

LARGE_FLEET = "abcdefghij"


@pytest.mark.parametrize(
    ("peer_count", "contributor_count", "is_reported"), [(7, 1, True), (8, 1, False), (8, 2, False), (8, 3, True)]
)
def test_a_name_needs_three_contributors_from_eight_peers_on(peer_count, contributor_count, is_reported):
    swarm = create_fleet(LARGE_FLEET[:peer_count])
    expected_mean = record_losses(swarm, LARGE_FLEET[:contributor_count])
    for name in swarm.devices:
        record_metric(swarm, name, "common", 5, 1)
    run_until_round(swarm, 18.1)
    for name in swarm.devices:
        window = read_windows(swarm, name)[6]
        means = {key: value.mean for key, value in window.metrics.items()}
        assert means == pytest.approx({"common": 5} | ({"loss": expected_mean} if is_reported else {}), rel=1e-3)
        assert window.has_omitted_names != is_reported


def test_a_peer_that_hands_over_and_restarts_within_a_window_is_one_contributor():
    swarm = create_fleet(LARGE_FLEET)
    for swarm_round in range(6, 12):
        run_until_round(swarm, swarm_round + 0.5)
        record_metric(swarm, "j", "loss", 7, 1)
        stop_peers(swarm, "j", "close")
        swarm.devices["j"].start()
    run_until_round(swarm, 24.1)
    window = read_windows(swarm, "a")[12]
    assert (window.metrics, window.has_omitted_names) == ({}, True)


def test_a_small_side_of_a_partition_is_no_trial_swarm_even_for_a_reader_without_history():
    swarm = create_fleet(LARGE_FLEET)
    run_until_round(swarm, 19)
    swarm.network.set_partition("ab")
    restart_peer(swarm, "a")
    run_until_round(swarm, 31)
    record_metric(swarm, "b", "loss", 7, 1)
    run_until_round(swarm, 48.1)
    window = read_windows(swarm, "a")[36]
    assert (window.peer_count, window.metrics, window.has_omitted_names) == (2, {}, True)


@pytest.mark.parametrize("method", [None, "close", "suspend", "leave", "throttle"])
@pytest.mark.parametrize("stop_round", [9, 12.5])
def test_no_message_has_the_metric_value_of_one_peer(method, stop_round):
    """P3."""
    swarm = create_fleet(LARGE_FLEET)
    run_until_round(swarm, 7)
    values = {name: 10.0**index for index, name in enumerate(LARGE_FLEET)}
    for name, value in values.items():
        record_metric(swarm, name, "loss", value, 1)
    messages, counters = record_messages(swarm), [get_node(swarm, name).counters for name in LARGE_FLEET]
    run_until_round(swarm, stop_round)
    stop_peers(swarm, "j" if method else "", method)
    run_until_round(swarm, 24.1)
    assert read_windows(swarm, "a")[12].metrics["loss"].mean == pytest.approx(sum(values.values()) / 10, rel=1e-12)
    bodies = [each for _, each in messages]
    requests = [each for each in bodies if isinstance(each, MassRequest) and each.collection.metric_layout]
    assert len(requests) >= 8
    assert all(each.masks is not None and each.update_count >= 3 for each in requests)
    assert len({each.extent for each in bodies if isinstance(each, MemberReply)}) == 1
    sums = [content for each in bodies if isinstance(each, MetricSumsRequest) for content in each.sums]
    assert sums or not method
    assert all(len(total.contributor_ids) >= 3 for each in sums for total in each.totals.values())
    assert not any(convert_to_value(total).mean in values.values() for each in sums for total in each.totals.values())
    assert not any(each["unmasked_metric_shares"] for each in counters)


def test_a_name_with_too_few_contributors_is_in_no_upload(monkeypatch):
    def record_vector(*arguments):
        vectors.append(encode_vector(*arguments))
        return vectors[-1]

    vectors, encode_vector = [], author.encode_vector
    monkeypatch.setattr(author, "encode_vector", record_vector)
    swarm = create_fleet(LARGE_FLEET)
    record_losses(swarm, "ab")
    run_until_round(swarm, 13)
    assert [len(each) for each in vectors] == [len(fields(Census))] * 10


def test_a_neighbor_gives_no_cover_in_a_batch_of_two_and_the_exposure_is_counted():
    swarm = create_fleet("abcd")
    expected_mean, counters = record_losses(swarm, "ab"), get_node(swarm, "a").counters
    messages = record_messages(swarm)
    stop_peers(swarm, "a", "close")
    sums = [content for _, each in messages if isinstance(each, MetricSumsRequest) for content in each.sums]
    assert {len(each.totals["loss"].contributor_ids) for each in sums} == {1}
    assert counters["unmasked_metric_shares"] == counters["exposed_uploads"] == 1
    run_until_round(swarm, 18.1)
    assert read_windows(swarm, "b")[6].metrics["loss"].mean == expected_mean


def stop_with_a_rare_name():
    """Return, by name, the least contributor count of the sums that a stopping peer has handed over."""
    swarm = create_fleet(LARGE_FLEET)
    run_until_round(swarm, 7)
    record_losses(swarm, LARGE_FLEET)
    record_metric(swarm, "j", "rare", 7, 2)
    messages = record_messages(swarm)
    stop_peers(swarm, "j", "close")
    sums = [content for _, each in messages if isinstance(each, MetricSumsRequest) for content in each.sums]
    return {name: min(len(each.totals[name].contributor_ids) for each in sums) for name in ("loss", "rare")}


@pytest.mark.parametrize("name", ["loss", pytest.param("rare", marks=expect_failure("P3: no neighbor has the name"))])
def test_a_stopping_peer_hides_each_name(name):
    assert stop_with_a_rare_name()[name] >= 3


@pytest.mark.parametrize(("recording_names", "expected_count"), [("j", 1), (LARGE_FLEET, 2)])
def test_only_a_hidden_value_is_handed_to_a_second_peer(recording_names, expected_count):
    """P1160."""
    swarm = create_fleet(LARGE_FLEET)
    run_until_round(swarm, 7)
    record_losses(swarm, recording_names)
    messages = record_messages(swarm)
    stop_peers(swarm, "j", "close")
    assert sum(isinstance(each, MetricSumsRequest) for _, each in messages) == expected_count


def test_phones_that_take_turns_count_in_their_own_window():
    """W950."""
    swarm = create_fleet(LARGE_FLEET)
    run_until_round(swarm, 7)
    for name in "ghij":
        record_metric(swarm, name, "loss", 7, 2)
        stop_peers(swarm, name, "close")
    run_until_round(swarm, 18.1)
    assert read_windows(swarm, "a")[12].metrics == {"loss": MetricValue(7, 8)}
