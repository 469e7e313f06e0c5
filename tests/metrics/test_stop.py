"""The values of a peer that stops cleanly count, exactly once."""

import dataclasses

import pytest

from pushsum.base.phases import Throttle
from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages.batches import MassRequest, MemberReply
from tests.metrics.support import (
    create_fleet,
    find_collector,
    read_windows,
    record_losses,
    record_messages,
    record_metric,
    run_until_round,
    stop_peers,
)
from tests.protocol.faults import expect_failure
from tests.protocol.support import get_node, sum_counter, wait_until

METHODS = ["close", "suspend", "leave", "throttle"]


def read_loss(swarm, name, end_round):
    return pytest.approx(dataclasses.astuple(read_windows(swarm, name)[end_round].metrics["loss"]), rel=1e-12)


def make_dormant(swarm, name):
    swarm.devices[name].set_throttle(Throttle.HAND_OVER)
    wait_until(swarm, lambda: swarm.devices[name].get_status().phase == "dormant")


@pytest.mark.parametrize("method", METHODS)
def test_a_peer_that_stops_hands_over_its_open_window(method):
    swarm = create_fleet("abcd")
    expected_mean = record_losses(swarm, "abcd")
    record_metric(swarm, "d", "only on d", 7, 1)
    stop_peers(swarm, "d", method)
    run_until_round(swarm, 18.1)
    window = read_windows(swarm, "a")[6]
    assert window.peer_count == 3
    assert {name: value.mean for name, value in window.metrics.items()} == {"loss": expected_mean, "only on d": 7}


def wait_for_invitation(swarm, messages, name):
    """Run until `name` has accepted the owner's invitation to the batch of window 6."""
    run_until_round(swarm, 6.5)
    messages.clear()
    while not any(sender == name and isinstance(body, MemberReply) for sender, body in messages):
        assert swarm.scheduler.now < 12 * swarm.period_s
        swarm.scheduler.run_for(0.001)


def test_a_member_that_stops_after_its_invitation_does_not_void_the_batch():
    swarm = create_fleet("abcdef")
    expected_mean, messages, collector = record_losses(swarm, "abcdef"), record_messages(swarm), find_collector(swarm)
    stopping_name, other_name, *_ = sorted(swarm.devices.keys() - {collector})
    wait_for_invitation(swarm, messages, stopping_name)
    stop_peers(swarm, stopping_name, "close")
    run_until_round(swarm, 18.1)
    assert sum(sender == other_name and isinstance(body, MemberReply) for sender, body in messages) == 1
    assert read_loss(swarm, collector, 6) == (expected_mean, 21)


@pytest.mark.parametrize("method", METHODS)
def test_a_peer_that_stops_after_its_upload_keeps_its_values_if_the_batch_fails(method):
    swarm = create_fleet("abcdef")
    expected_mean, messages, collector = record_losses(swarm, "abcdef"), record_messages(swarm), find_collector(swarm)
    paused_name, stopping_name, *_ = sorted(swarm.devices.keys() - {collector})
    wait_for_invitation(swarm, messages, paused_name)
    swarm.devices[paused_name].pause()
    swarm.scheduler.run_for(1)
    stop_peers(swarm, stopping_name, method)
    swarm.run_rounds(2.5)
    swarm.devices[paused_name].resume()
    run_until_round(swarm, 24.1)
    assert read_loss(swarm, collector, 6) == (expected_mean, 21)


@pytest.mark.parametrize(
    "is_summed", [True, pytest.param(False, marks=expect_failure("L412: only the aggregator has the upload"))]
)
def test_a_peer_that_stops_after_its_upload_keeps_its_values_if_the_aggregator_crashes(is_summed):
    swarm = create_fleet("abcdef")
    collector = find_collector(swarm)
    names = sorted(swarm.devices.keys() - {collector})
    expected_mean = record_losses(swarm, names)
    if is_summed:
        run_until_round(swarm, 8)
    else:
        wait_for_invitation(swarm, record_messages(swarm), names[1])
        swarm.devices[names[1]].pause()
        swarm.scheduler.run_for(1)
    swarm.devices[collector].stop()
    stop_peers(swarm, names[0], "close")
    if not is_summed:
        swarm.devices[names[1]].resume()
    run_until_round(swarm, 24.1)
    assert read_loss(swarm, names[1], 6) == (expected_mean, 15)


@pytest.mark.parametrize("paused_name", "bcd")
def test_a_short_close_hands_over_in_time_although_a_neighbor_is_silent(paused_name):
    swarm = create_fleet("abcde")
    expected_mean = record_losses(swarm, "abcde")
    swarm.run_rounds(1)
    swarm.devices[paused_name].pause()
    for _ in range(50):
        swarm.devices["e"].call(lambda core, now: core.hand_over_metrics(now, 0.5))
        swarm.scheduler.run_for(0.01)
    swarm.devices["e"].close()
    swarm.devices[paused_name].resume()
    run_until_round(swarm, 18.1)
    assert read_loss(swarm, "a", 6) == (expected_mean, 15)


@pytest.mark.parametrize("is_collector", [False, True])
@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize("stop_round", [6.001, 6.5, 7.005, 7.012, 7.5, 11.9])
def test_a_peer_that_stops_after_a_window_counts_in_it(method, stop_round, is_collector):
    swarm = create_fleet("abcdef")
    expected_mean = record_losses(swarm, "abcdef")
    run_until_round(swarm, stop_round)
    names = sorted(swarm.devices, key=lambda name: (name == find_collector(swarm)) == is_collector)
    stop_peers(swarm, names[5:], method)
    run_until_round(swarm, 24.1)
    assert read_loss(swarm, names[0], 6) == (expected_mean, 21)
    assert read_windows(swarm, names[0])[6].peer_count == 6


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize("has_collector", [False, True])
def test_peers_that_stop_together_keep_all_recorded_values(mixing, method, has_collector):
    swarm = create_fleet("abcdefghi", mixing=mixing)
    names = sorted(swarm.devices, key=lambda name: (name == find_collector(swarm)) == has_collector)
    for name in names:
        record_metric(swarm, name, "loss", 11 if name in names[3:] else 1, 100)
    stop_peers(swarm, names[3:], method)
    run_until_round(swarm, 18.1)
    assert read_loss(swarm, names[0], 6) == (69 / 9, 900)


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
def test_a_retried_metric_counts_once(mixing):
    swarm = create_fleet("ab", mixing=mixing)
    for _ in range(2):
        swarm.devices["a"].call(lambda core, now: core.record_metric("loss", 1, 100, "step-1"))
    run_until_round(swarm, 18.1)
    assert read_loss(swarm, "a", 6) == (1, 100)


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
@pytest.mark.parametrize("is_reopened", [False, True])
@pytest.mark.parametrize("method", ["suspend", "leave", "resume"])
def test_a_dormant_peer_hands_over_the_values_that_it_has_recorded_since(mixing, method, is_reopened):
    """L152."""
    swarm = create_fleet("abc", mixing=mixing)
    make_dormant(swarm, "c")
    if is_reopened:
        swarm.devices["c"].close()
        run_until_round(swarm, 20)
        swarm.devices["c"].start()
        swarm.devices["c"].set_throttle(Throttle.DISCONNECT)
    run_until_round(swarm, 31)
    assert swarm.devices["c"].get_status().phase == "dormant"
    record_metric(swarm, "c", "loss", 1, 100)
    if method == "resume":
        swarm.devices["c"].set_throttle(Throttle.NONE)
    else:
        stop_peers(swarm, "c", method)
    run_until_round(swarm, 48.1)
    assert read_loss(swarm, "a", 36) == (1, 100)


def test_metrics_do_not_make_a_short_suspend_of_a_dormant_peer_wait():
    def suspend_peer(core, now):
        core.begin_handover(now, is_permanent=False, timeout_s=1)
        return core.phase

    swarm = create_fleet("abc")
    make_dormant(swarm, "c")
    record_metric(swarm, "c", "loss", 1, 100)
    assert swarm.devices["c"].call(suspend_peer) == "suspended"


@pytest.mark.parametrize(("timeout_s", "max_wait_s"), [(0.5, 0.3), (60, 2.1)])
def test_metrics_that_nobody_takes_do_not_make_a_suspend_fail(timeout_s, max_wait_s):
    swarm = create_fleet("abcde", stripe_count=1)
    run_until_round(swarm, 9)
    device = swarm.devices[min(swarm.devices.keys() - {find_collector(swarm)})]
    record_metric(swarm, device.name, "loss", 1, 100)
    swarm.network.intercept = lambda *_: None
    device.hand_over(timeout_s, is_permanent=False)
    swarm.scheduler.run_for(max_wait_s)
    assert device.node is None


def test_a_silent_neighbor_does_not_keep_a_closing_peer_from_its_cover():
    swarm = create_fleet("abcdef")
    run_until_round(swarm, 7)
    expected_mean = record_losses(swarm, "abcdef")
    swarm.devices["b"].pause()
    counters = get_node(swarm, "a").counters
    stop_peers(swarm, "a", "close")
    swarm.devices["b"].resume()
    run_until_round(swarm, 24.1)
    assert read_loss(swarm, "c", 12) == (expected_mean, 21)
    assert counters["unmasked_metric_shares"] == 0


@pytest.mark.parametrize("seed", range(2))
def test_the_last_running_peer_finishes_the_window_of_peers_that_become_dormant_together(seed):
    names = [f"p{index}" for index in range(13)]
    swarm = create_fleet(names, seed=seed, stripe_count=1)
    run_until_round(swarm, 7)
    expected_mean = record_losses(swarm, names[1:])
    stop_peers(swarm, names[1:], "throttle")
    run_until_round(swarm, 19)
    assert read_loss(swarm, "p0", 12) == (expected_mean, 78)
    # The last two to take their turn have too few peers left for a batch.
    assert 2 <= sum_counter(swarm, "unmasked_metric_shares") <= 6


@pytest.mark.parametrize("crashed_name", "abcde")
def test_the_values_of_a_stopped_peer_survive_the_crash_of_any_one_peer(crashed_name):
    """K24."""
    swarm = create_fleet("abcdef")
    record_metric(swarm, "f", "loss", 7, 100)
    stop_peers(swarm, "f", "close")
    swarm.devices[crashed_name].stop()
    run_until_round(swarm, 24.1)
    assert read_loss(swarm, swarm.list_running()[0].name, 6) == (7, 100)


@pytest.mark.parametrize("stop_round", [4.0, 6.6])
def test_cover_counts_although_its_batch_has_failed(stop_round):
    """L880. In the first case no attempt succeeds. In the second, the owner has the members' entries by then."""

    def drop_request(_, receiver, message):
        body = find_body(message)
        if not (isinstance(body, MassRequest) and body.collection.metric_layout.is_cover):
            return message
        return None if receivers.setdefault(body.masks.batch_id, receiver) == receiver else message

    swarm, receivers = create_fleet("abcdefghi", round_period_s=1.0, metrics_window_s=6.0), {}
    collector = find_collector(swarm)
    stopping_name = min(swarm.devices.keys() - {collector})
    record_losses(swarm, swarm.devices)
    run_until_round(swarm, stop_round)
    swarm.network.intercept = drop_request
    stop_peers(swarm, stopping_name, "close")
    assert receivers
    run_until_round(swarm, 20)
    assert read_loss(swarm, collector, 6) == (19 / 3, 45)


@pytest.mark.parametrize("timeout_s", [1.0, 6.0])
def test_a_suspend_that_succeeds_just_before_its_timeout_has_handed_over_its_values(timeout_s, monkeypatch):
    """L881."""
    swarm = create_fleet("abcde")
    expected_mean = record_losses(swarm, "abcde")
    with monkeypatch.context() as patch:
        patch.setattr(get_node(swarm, "e").engine, "find_handover_blocker", lambda: "an update is not final")
        swarm.devices["e"].hand_over(timeout_s, is_permanent=False)
        swarm.scheduler.run_for(0.9 * timeout_s)
    swarm.devices["e"].get_status()
    wait_until(swarm, lambda: swarm.devices["e"].node is None, 0.01 * timeout_s)
    run_until_round(swarm, 18.1)
    assert read_loss(swarm, "a", 6) == (expected_mean, 15)
