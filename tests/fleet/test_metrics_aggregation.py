"""Fleet metrics in the simulator. Window 6 covers swarm rounds 0 to 6, and finishes in round 18."""

import pytest

from pushsum.fleet.metrics_recorder import MAX_NAME_COUNT, MAX_NAME_LENGTH
from pushsum.settings import SwarmSettings
from pushsum.wire.messages.metrics import MetricShare
from tests.protocol.support import add_peer, create_swarm, get_protocol, restart_peer


def run_until_round(swarm, swarm_round):
    swarm.run_rounds(swarm_round - swarm.scheduler.now / swarm.period_s)


def record_metric(swarm, peer_name, name, value, example_count):
    swarm.devices[peer_name].call(lambda core, now: core.record_metric(name, value, example_count))


def record_losses(swarm, names):
    """Peer number i records the loss i for i examples. Return the weighted mean."""
    for number, name in enumerate(names, 1):
        record_metric(swarm, name, "loss", number, number)
    return (2 * len(names) + 1) / 3


def read_windows(swarm, name):
    while (metrics := swarm.devices[name].call(lambda core, now: core.poll_fleet_metrics(100, now))) is None:
        swarm.run_rounds(0.01)
    return {window.end_round_index: window for window in metrics.windows}


def create_fleet(names, **options):
    swarm = create_swarm("", **options)
    for name in names:
        add_peer(swarm, name)
    run_until_round(swarm, 3)
    return swarm


def test_every_peer_gets_the_weighted_mean_and_the_totals_with_nat_and_slow_peers():
    swarm = create_fleet("abc", group_size=8)
    for index in range(21):
        add_peer(swarm, f"p{index}", nat_kind="home" if index % 4 else "symmetric", slowdown=1 if index % 5 else 10)
    run_until_round(swarm, 7)
    expected_mean = record_losses(swarm, swarm.devices)
    run_until_round(swarm, 24.1)
    for name in swarm.devices:
        window = read_windows(swarm, name)[12]
        assert window.metrics["loss"].mean == pytest.approx(expected_mean, rel=0.005)
        assert window.metrics["loss"].example_count == pytest.approx(300, rel=0.02)
        assert (window.peer_count, window.current_fraction) == (24, 1)
        assert window.bytes_sent_per_round > 0


@pytest.mark.parametrize("fault", ["pause", "uninstall", "restart"])
@pytest.mark.parametrize("fault_round", [6.1, 6.5, 7.2, 9, 14])
def test_a_fault_while_mixing_may_omit_that_window_but_does_not_falsify_it(fault, fault_round):
    swarm = create_fleet("abcdef")
    expected_mean = record_losses(swarm, "abcdef")
    run_until_round(swarm, fault_round)
    if fault == "pause":
        swarm.devices["f"].node.is_paused = True
    elif fault == "uninstall":
        swarm.destroy_disk("f")
    else:
        restart_peer(swarm, "f")
    run_until_round(swarm, 15)
    survivors_mean = record_losses(swarm, "abcde")
    run_until_round(swarm, 30.1)
    if fault == "pause":
        swarm.devices["f"].node.resume()
        swarm.run_rounds(2)
    for name in swarm.devices:
        windows = read_windows(swarm, name)
        if window := windows.get(6):
            expected = {5: survivors_mean, 6: expected_mean}[window.peer_count]
            assert window.metrics["loss"].mean == pytest.approx(expected, rel=0.02)
        assert windows[18].metrics["loss"].mean == pytest.approx(survivors_mean, rel=1e-3)
        assert windows[18].peer_count == (6 if fault == "restart" else 5)


@pytest.mark.parametrize("is_permanent", [False, True])
def test_a_peer_that_suspends_or_leaves_hands_over_its_open_window(is_permanent):
    swarm = create_fleet("abcd")
    expected_mean = record_losses(swarm, "abcd")
    record_metric(swarm, "d", "only on d", 7, 1)
    swarm.devices["d"].hand_over(60, is_permanent=is_permanent)
    run_until_round(swarm, 18.1)
    window = read_windows(swarm, "a")[6]
    assert window.peer_count == 3
    means = {name: value.mean for name, value in window.metrics.items()}
    assert means == pytest.approx({"loss": expected_mean, "only on d": 7}, rel=1e-3)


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
    expected_mean = record_losses(swarm, "abcd")
    run_until_round(swarm, 19)
    swarm.publish_generation("a")
    run_until_round(swarm, 27)
    for device in swarm.devices.values():
        device.call(
            lambda core, now: core.apply_settings(
                SwarmSettings(round_period_s=period_s, metrics_window_s=6 * period_s), 1, now
            )
        )
    record_losses(swarm, "abcd")
    swarm.scheduler.run_for(15.1 * period_s)
    windows = read_windows(swarm, "b")
    assert {end_round: window.peer_count for end_round, window in windows.items()} == dict.fromkeys(range(6, 31, 6), 4)
    assert [windows[each].metrics["loss"].mean for each in (6, 30)] == pytest.approx([expected_mean] * 2, rel=1e-3)


def test_each_side_of_a_partition_reports_itself_and_an_isolated_peer_reports_nothing():
    swarm = create_fleet("abcdefg")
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
    swarm = create_fleet("abcd")
    for swarm_round in range(4, 40):
        for peer_name in "abcd":
            for index in range(MAX_NAME_COUNT):
                record_metric(swarm, peer_name, f"{index + (peer_name == 'a'):é>{MAX_NAME_LENGTH}}", 1e30, 1e18)
        run_until_round(swarm, swarm_round)
        if swarm_round == 19:
            get_protocol(swarm, "a").counters.clear()
    assert 0 < get_protocol(swarm, "a").counters["metrics_bytes_sent"] / 20 < 2000
    window = read_windows(swarm, "b")[24]
    assert window.has_omitted_names
    assert [value.mean for value in window.metrics.values()] == pytest.approx([1e30] * MAX_NAME_COUNT)


@pytest.mark.parametrize("window", [b"", b"\xff" * 26, bytes(27), bytes(26) + b"\xff" * 12])
def test_a_malformed_share_closes_its_connection(window):
    swarm = create_fleet("ab")
    swarm.network.intercept = lambda _, __, each: MetricShare((window,), b"") if isinstance(each, MetricShare) else each
    run_until_round(swarm, 8)
    assert any("metric share" in (device.get_status().last_refusal or "") for device in swarm.devices.values())


@pytest.mark.parametrize("resume_round", [14, 17, 17.5, 17.75])
def test_mass_that_returns_late_does_not_falsify_a_window(resume_round):
    swarm = create_fleet([f"p{index}" for index in range(60)], stripe_count=1)
    for name in swarm.devices:
        record_metric(swarm, name, "loss", 4 if name == "p23" else 1, 1)
    # No marker reveals that this peer's contribution has not mixed.
    get_protocol(swarm, "p23").metrics._draw_marker_id = lambda: 2**32 - 1
    run_until_round(swarm, 6.01)
    swarm.devices["p23"].node.is_paused = True
    run_until_round(swarm, resume_round)
    swarm.devices["p23"].node.resume()
    run_until_round(swarm, 18.1)
    # A read may replace a peer's own result with a neighbor's.
    own_windows = [get_protocol(swarm, name).metrics._history.get_metrics(1).latest_window for name in swarm.devices]
    windows = [read_windows(swarm, name).get(6) for name in swarm.devices]
    assert any(windows)
    for window in filter(None, own_windows + windows):
        assert 54 <= window.peer_count <= 61
        assert 0.999 < window.metrics["loss"].mean < 1.02 * 63 / 60


def test_every_peer_gets_the_exact_split_fraction():
    swarm = create_fleet("abcde")
    get_protocol(swarm, "e").connections.incompatible.get_recent_version = lambda: 99
    run_until_round(swarm, 18.1)
    assert [read_windows(swarm, name)[6].split_fraction for name in "abcde"] == pytest.approx([0.2] * 5, rel=1e-3)
