"""A fault never falsifies a window or counts anything twice, and metrics delay nothing else."""

import dataclasses
import random

import pytest

from pushsum import MetricValue
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import Lane
from pushsum.engine.bodies import decode_body, encode_body
from pushsum.errors import ProtocolError
from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages.batches import MassRequest, MemberRequest
from pushsum.wire.messages.collections import Collection, UploadKind
from pushsum.wire.messages.metrics import MetricLayout, MetricSum, MetricSumsRequest, MetricTotal
from pushsum.wire.messages.offers import OfferList
from pushsum.wire.packed_offers import decode_offers, encode_offers
from tests.metrics.support import (
    create_fleet,
    find_collector,
    read_windows,
    record_losses,
    record_metric,
    run_until_round,
    stop_peers,
)
from tests.protocol.support import assert_converges_to, restart_peer, submit_update, wait_until


@pytest.mark.parametrize("is_collector", [False, True])
@pytest.mark.parametrize("fault", ["pause", "uninstall", "restart"])
@pytest.mark.parametrize("fault_round", [6.1, 6.5, 7.005, 7.01, 7.2, 9, 11.9, 14])
def test_a_fault_after_a_window_costs_at_most_the_values_of_that_peer(fault, fault_round, is_collector):
    swarm = create_fleet("abcdef")
    run_until_round(swarm, 5.9)
    names = sorted(swarm.devices, key=lambda name: (name == find_collector(swarm)) == is_collector)
    expected_mean = record_losses(swarm, names)
    run_until_round(swarm, fault_round)
    if fault == "pause":
        swarm.devices[names[5]].pause()
    elif fault == "uninstall":
        swarm.destroy_disk(names[5])
    else:
        restart_peer(swarm, names[5])
    run_until_round(swarm, 15)
    survivors_mean = record_losses(swarm, names[:5])
    run_until_round(swarm, 30.1)
    if fault == "pause":
        swarm.devices[names[5]].resume()
        swarm.run_rounds(2)
    for device in swarm.list_running():
        windows = read_windows(swarm, device.name)
        expected = {5: MetricValue(survivors_mean, 15), 6: MetricValue(expected_mean, 21)}[windows[6].peer_count]
        assert windows[6].metrics == {"loss": expected}
        assert windows[18].metrics == {"loss": MetricValue(survivors_mean, 15)}
        assert windows[18].peer_count == (6 if fault == "restart" else 5)


@pytest.mark.parametrize("resume_round", [8, 11.5, 14, 17.5, 40])
def test_values_that_return_late_count_once_or_not_at_all(resume_round):
    swarm = create_fleet([f"p{index}" for index in range(30)], stripe_count=1)
    run_until_round(swarm, 5.9)
    paused = min(swarm.devices.keys() - {find_collector(swarm, "p0")})
    for name in swarm.devices:
        record_metric(swarm, name, "loss", 4 if name == paused else 1, 1)
    run_until_round(swarm, 6.01)
    swarm.devices[paused].pause()
    run_until_round(swarm, resume_round)
    swarm.devices[paused].resume()
    run_until_round(swarm, resume_round + 12)
    results = {(each.peer_count, each.metrics["loss"]) for each in (read_windows(swarm, n)[6] for n in swarm.devices)}
    assert results in ({(29, MetricValue(1, 29))}, {(30, MetricValue(33 / 30, 30))})


@pytest.mark.parametrize("heal_round", [14, 19, 21, 23, 25, 30])
def test_the_sides_of_a_partition_agree_on_one_whole_result_after_it_heals(heal_round):
    swarm = create_fleet("abcdefg")
    swarm.network.set_partition("abc")
    run_until_round(swarm, 13)
    record_losses(swarm, "abcdefg")
    run_until_round(swarm, heal_round)
    swarm.network.heal()
    run_until_round(swarm, 60)
    results = {(each.peer_count, each.metrics["loss"]) for each in (read_windows(swarm, n)[18] for n in swarm.devices)}
    assert results in ({(7, MetricValue(5, 28))}, {(4, MetricValue(126 / 22, 22))})


@pytest.mark.parametrize("seed", range(8))
def test_the_counts_are_exact_while_peers_stop_cleanly_and_return(seed):
    rng, names = random.Random(seed), [f"p{index}" for index in range(24)]
    swarm = create_fleet(names, seed=seed)
    run_until_round(swarm, 6)
    expected_counts = dict.fromkeys(range(12, 61, 6), 0)
    for swarm_round in range(6, 60):
        run_until_round(swarm, swarm_round + 0.4)
        active = [each.name for each in swarm.list_running() if each.get_status().phase == "active"]
        for name in active:
            record_metric(swarm, name, "round", swarm_round // 6, 1)
        expected_counts[swarm_round // 6 * 6 + 6] += len(active)
        stop_peers(swarm, [rng.choice(active[3:])], rng.choice(["close", "suspend"]))
        if len(stopped := [each for each in swarm.devices.values() if each.node is None]) > 4:
            rng.choice(stopped).start()
    run_until_round(swarm, 80)
    windows = read_windows(swarm, "p0")
    actual = {key: dataclasses.astuple(windows[key].metrics["round"]) for key in expected_counts}
    assert actual == {key: pytest.approx((key / 6 - 1, count), rel=1e-12) for key, count in expected_counts.items()}


def test_a_collection_of_metrics_that_hangs_delays_no_update_and_no_transfer():
    def drop_metric_uploads(_, __, message):
        body = find_body(message)
        is_dropped = isinstance(body, MassRequest) and body.collection.kind.lane is Lane.METRIC
        dropped.extend([body] * is_dropped)
        return None if is_dropped else message

    swarm, dropped = create_fleet("abcd"), []
    record_losses(swarm, "abcd")
    swarm.network.intercept = drop_metric_uploads
    wait_until(swarm, lambda: dropped)
    collector = swarm.devices[find_collector(swarm)]
    submit_update(swarm, collector.name, 4.0)
    collector.hand_over(60, is_permanent=False)
    wait_until(swarm, lambda: collector.node is None, 1)
    swarm.network.intercept = None
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("encoded_names", [b"\xff", b"a\n\nb", b"x" * 65, b"a\n" * 16 + b"a"])
def test_an_offer_with_invalid_names_closes_its_connection(encoded_names):
    def replace_names(_, __, message):
        if not (isinstance(message, OfferList) and (offer := decode_offers(message)[0][0]).metrics):
            return message
        window = dataclasses.replace(offer.metrics, encoded_names=encoded_names)
        return next(encode_offers([(dataclasses.replace(offer, metrics=window), 0)]))

    swarm = create_fleet("ab")
    record_losses(swarm, "ab")
    swarm.network.intercept = replace_names
    run_until_round(swarm, 6.1)
    assert any("metric names" in (device.get_status().last_refusal or "") for device in swarm.devices.values())


@pytest.mark.parametrize(
    "body",
    [
        MemberRequest(Collection(1, 0, 0, 0, UploadKind(Lane.METRIC))),
        MemberRequest(Collection(1, 0, 0, 0, UploadKind(Lane.UPDATE), MetricLayout(6, ()))),
        MemberRequest(Collection(1, 0, 0, 0, UploadKind(Lane.METRIC), MetricLayout(6, tuple(range(17))))),
        *(
            MetricSumsRequest((MetricSum(6, 6, Manifest.from_range(1, 0, 1), totals={name: total}),))
            for name, total in [("\x1b", MetricTotal()), ("a", MetricTotal(2**400, 1)), ("a", MetricTotal(1, -1))]
        ),
    ],
)
def test_a_malformed_call_is_refused(body):
    with pytest.raises(ProtocolError, match=r"(?i)metric"):
        decode_body(encode_body(body), 1)


def test_a_member_that_stops_while_its_batch_waits_does_not_cost_the_upload_of_another():
    swarm = create_fleet("abcdef", stripe_count=1)
    expected_mean = record_losses(swarm, "abcdef")
    run_until_round(swarm, 6.9)
    collector = find_collector(swarm)
    late, first, second = sorted(swarm.devices.keys() - {collector})[:3]
    swarm.devices[late].pause()
    run_until_round(swarm, 7.1)
    stop_peers(swarm, first, "suspend")
    wait_until(swarm, lambda: swarm.devices[first].node is None)
    swarm.run_rounds(0.01)
    swarm.network.set_offline(first, True)
    swarm.devices[late].resume()
    swarm.run_rounds(0.1)
    stop_peers(swarm, second, "close")
    run_until_round(swarm, 19)
    window = read_windows(swarm, collector)[6]
    assert (window.peer_count, window.metrics["loss"].example_count) == (6, pytest.approx(21, rel=1e-12))
    assert window.metrics["loss"].mean == pytest.approx(expected_mean, rel=1e-12)


def test_a_peer_that_was_read_on_the_smaller_side_gets_the_larger_sides_results():
    swarm = create_fleet("abcdefg")
    swarm.network.set_partition("abc")
    for end_round in range(18, 67, 6):
        run_until_round(swarm, end_round - 5)
        record_losses(swarm, "abcdefg")
        read_windows(swarm, "a")
    assert read_windows(swarm, "a")[18].peer_count == 3
    swarm.network.heal()
    for end_round in range(72, 97, 6):
        run_until_round(swarm, end_round)
        read_windows(swarm, "a")
    assert [read_windows(swarm, "a")[each].peer_count for each in range(18, 49, 6)] == [4] * 6
