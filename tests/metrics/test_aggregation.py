"""Fleet metrics in the simulator. Window 6 covers swarm rounds 0 to 6, and finishes in round 12."""

import dataclasses

import pytest

from pushsum import MetricValue
from pushsum.settings import SwarmSettings
from pushsum.wire.messages.metrics import MAX_NAME_COUNT, MAX_NAME_LENGTH
from tests.metrics.support import (
    create_fleet,
    install_settings,
    read_windows,
    record_losses,
    record_messages,
    record_metric,
    run_until_round,
)
from tests.protocol.support import add_peer, get_node, restart_peer, sum_counter


def test_every_peer_gets_the_weighted_mean_and_the_totals_with_nat_and_slow_peers():
    swarm = create_fleet("abc")
    for index in range(21):
        add_peer(swarm, f"p{index}", nat_kind="home" if index % 4 else "symmetric", slowdown=1 if index % 5 else 10)
    run_until_round(swarm, 7)
    expected_mean = record_losses(swarm, swarm.devices)
    run_until_round(swarm, 24.1)
    for name in swarm.devices:
        window = read_windows(swarm, name)[12]
        assert window.metrics["loss"].mean == expected_mean
        assert window.metrics["loss"].example_count == 300
        assert (window.peer_count, window.current_fraction) == (24, 1)
        assert window.bytes_sent_per_round > 0


def test_every_peer_holds_the_result_of_many_batches_without_a_read():
    names = [f"p{index}" for index in range(90)]
    swarm = create_fleet(names, stripe_count=1)
    run_until_round(swarm, 7)
    expected_mean = record_losses(swarm, names)
    run_until_round(swarm, 19)
    for name in names:
        window = get_node(swarm, name).metrics.history.get_metrics(1).latest_window
        assert (window.end_round_index, window.peer_count) == (12, 90)
        assert window.metrics == {"loss": MetricValue(expected_mean, 4095)}
    assert sum_counter(swarm, "unmasked_metric_shares") == 0


def test_values_of_very_different_scales_share_a_batch_and_stay_exact():
    swarm = create_fleet("abcd")
    for name, value in zip("abcd", (1e30, -1e30, 3e-20, 1e-20), strict=True):
        record_metric(swarm, name, "cancels", value, 1e18 if abs(value) > 1 else 1)
        record_metric(swarm, name, "tiny", -1e-30, 1e-9)
    run_until_round(swarm, 13)
    metrics = read_windows(swarm, "a")[6].metrics
    assert dataclasses.astuple(metrics["cancels"]) == pytest.approx((2e-38, 2e18), rel=1e-12, abs=0)
    assert dataclasses.astuple(metrics["tiny"]) == pytest.approx((-1e-30, 4e-9), rel=1e-8, abs=0)
    assert sum_counter(swarm, "unmasked_metric_shares") == 0


def test_a_swarm_without_values_or_readers_sends_nothing_for_metrics():
    def count_metric_messages(round_count):
        messages = record_messages(swarm)
        swarm.run_rounds(round_count)
        return sum("Metric" in repr(each) for _, each in messages)

    swarm = create_fleet("abcde")
    assert count_metric_messages(30) == 0
    record_losses(swarm, "a")
    assert count_metric_messages(40) > 0
    add_peer(swarm, "f")
    swarm.devices["b"].hand_over(60, is_permanent=False)
    assert count_metric_messages(30) == 0


def test_a_read_makes_a_fleet_without_values_count_its_peers_for_16_windows():
    swarm = create_fleet("abcde")
    assert read_windows(swarm, "c") == {}
    run_until_round(swarm, 130)
    windows = read_windows(swarm, "a")
    assert {key: window.peer_count for key, window in windows.items()} == dict.fromkeys(range(6, 97, 6), 5)


def test_new_and_restarted_peers_serve_the_whole_history():
    swarm = create_fleet("abcd")
    expected_mean = record_losses(swarm, "abcd")
    run_until_round(swarm, 25)
    restart_peer(swarm, "a")
    add_peer(swarm, "e")
    # Its swarm time is still 0.
    record_metric(swarm, "e", "loss", 9, 1)
    run_until_round(swarm, 42.1)
    for name in "ae":
        windows = read_windows(swarm, name)
        assert windows[6].metrics["loss"].mean == pytest.approx(expected_mean, rel=1e-3)
        assert (windows[30].metrics["loss"].mean, windows[30].peer_count) == (9, 5)


@pytest.mark.parametrize("period_s", [2.0, 25.0])
def test_metrics_continue_through_a_new_generation_and_a_new_round_period(period_s):
    swarm = create_fleet("abcd")
    read_windows(swarm, "b")
    expected_mean = record_losses(swarm, "abcd")
    run_until_round(swarm, 19)
    swarm.publish_generation("a")
    run_until_round(swarm, 27)
    install_settings(swarm, "abcd", SwarmSettings(round_period_s=period_s, metrics_window_s=6 * period_s))
    record_losses(swarm, "abcd")
    swarm.scheduler.run_for(17 * period_s)
    windows = read_windows(swarm, "b")
    assert {end_round: window.peer_count for end_round, window in windows.items()} == dict.fromkeys(range(6, 37, 6), 4)
    assert [windows[each].metrics["loss"].mean for each in (6, 30)] == pytest.approx([expected_mean] * 2, rel=1e-3)


def test_each_side_of_a_partition_reports_itself_and_an_isolated_peer_reports_nothing():
    swarm = create_fleet("abcdefg")
    record_losses(swarm, "g")
    swarm.network.set_partition("ab")
    swarm.network.set_offline("g", True)
    run_until_round(swarm, 13)
    expected_means = {side: record_losses(swarm, side) for side in ("ab", "cdef")}
    run_until_round(swarm, 30.1)
    for side, expected_mean in expected_means.items():
        window = read_windows(swarm, side[0])[18]
        assert (window.peer_count, window.metrics["loss"].mean) == (len(side), pytest.approx(expected_mean, rel=1e-3))
    assert read_windows(swarm, "g") == {}
    swarm.network.heal()
    run_until_round(swarm, 54.1)
    assert read_windows(swarm, "g")[42].peer_count == 7


def test_the_most_and_longest_names_cost_under_2_kb_a_round_and_further_ones_are_reported_as_omitted():
    def measure_bytes_per_round(name_count):
        for swarm_round in range(4, 44):
            for peer_name in "abcd":
                for index in range(name_count):
                    record_metric(swarm, peer_name, f"{index + (peer_name == 'a'):é>{MAX_NAME_LENGTH}}", 1e30, 1e18)
            run_until_round(swarm, swarm_round)
            if swarm_round == 19:
                first_count = sum_counter(swarm, "bytes_sent")
        return (sum_counter(swarm, "bytes_sent") - first_count) / 4 / 24

    swarm = create_fleet("abcd")
    idle_byte_count = measure_bytes_per_round(0)
    swarm = create_fleet("abcd")
    assert 0 < measure_bytes_per_round(MAX_NAME_COUNT) - idle_byte_count < 2000
    window = read_windows(swarm, "b")[24]
    assert window.has_omitted_names
    assert [value.mean for value in window.metrics.values()] == pytest.approx([1e30] * MAX_NAME_COUNT)


def test_every_peer_gets_the_exact_split_fraction():
    swarm = create_fleet("abcde")
    get_node(swarm, "e").overlay.connections.incompatible.get_recent_version = lambda: 99
    read_windows(swarm, "a")
    run_until_round(swarm, 18.1)
    assert [read_windows(swarm, name)[6].split_fraction for name in "abcde"] == [0.2] * 5
