"""Each window has the values of its `round_count` rounds, also when new settings change the length of a window."""

import dataclasses
import itertools

import pytest

from tests.metrics.support import create_fleet, install_settings, read_windows, record_metric, run_until_round
from tests.protocol.support import get_node


@pytest.mark.parametrize(
    ("window_s", "changes"),
    [
        (60.0, {"metrics_window_s": 200.0}),
        (200.0, {"metrics_window_s": 60.0}),
        (60.0, {"round_period_s": 3.0}),
        (200.0, {"round_period_s": 40.0}),
        (60.0, {"round_period_s": 2.0, "metrics_window_s": 12.0}),
    ],
)
def test_windows_cover_every_round_once_across_new_settings(window_s, changes):
    swarm = create_fleet("abcd", metrics_window_s=window_s)
    settings = swarm.config.settings
    run_until_round(swarm, 3.5)
    for swarm_round in range(3, 105):
        if swarm_round == 33:
            settings = dataclasses.replace(settings, **changes)
            install_settings(swarm, "abcd", settings)
        for name in swarm.devices:
            record_metric(swarm, name, "round", swarm_round, 1)
        swarm.scheduler.run_for(settings.round_period_s)
    windows = list(read_windows(swarm, "b").values())
    assert windows[0].end_round_index <= 20 < 60 <= windows[-1].end_round_index
    for previous, window in itertools.pairwise(windows):
        start, end, value = previous.end_round_index, window.end_round_index, window.metrics["round"]
        assert window.round_count == end - start
        assert (value.mean, value.example_count) == pytest.approx(((start + end - 1) / 2, 4 * (end - start)), rel=1e-12)


@pytest.mark.parametrize(("window_s", "end_round_index"), [(60.0, 36), (300.0, 60)])
@pytest.mark.parametrize("is_handover_first", [True, False])
def test_a_resized_window_keeps_the_values_that_were_handed_over(window_s, end_round_index, is_handover_first):
    swarm = create_fleet("abcd", metrics_window_s=200.0)
    run_until_round(swarm, 21.5)
    for name in swarm.devices:
        record_metric(swarm, name, "loss", 9 if name == "d" else 1, 1)
    if is_handover_first:
        swarm.devices["d"].hand_over(60, is_permanent=False)
    run_until_round(swarm, 30.5)
    settings = dataclasses.replace(swarm.config.settings, metrics_window_s=window_s)
    install_settings(swarm, "abc", settings)
    if not is_handover_first:
        swarm.devices["d"].hand_over(60, is_permanent=False)
    run_until_round(swarm, end_round_index + window_s / 5 + 2)
    assert read_windows(swarm, "a")[end_round_index].metrics["loss"].mean == pytest.approx(3, rel=1e-12)


@pytest.mark.parametrize(
    ("paused_name", "stopped_names"),
    [*((name, "") for name in "abc"), ("b", "a")],
)
def test_late_settings_do_not_repeat_the_values_of_a_stopped_peer(paused_name, stopped_names):
    """W1010."""
    swarm = create_fleet("abcd", metrics_window_s=400.0)
    run_until_round(swarm, 41.5)
    record_metric(swarm, "d", "loss", 5, 1000)
    swarm.devices["d"].hand_over(60, is_permanent=False)
    run_until_round(swarm, 44.5)
    swarm.devices[paused_name].pause()
    settings = dataclasses.replace(swarm.config.settings, metrics_window_s=80.0)
    install_settings(swarm, "abc".replace(paused_name, ""), settings)
    run_until_round(swarm, 58.5)
    for name in stopped_names:
        read_windows(swarm, "c")
        swarm.devices[name].stop()
    swarm.devices[paused_name].resume()
    install_settings(swarm, paused_name, settings)
    run_until_round(swarm, 96)
    windows = read_windows(swarm, "c").values()
    assert [each.metrics["loss"].example_count for each in windows if "loss" in each.metrics] == [1000]


def test_the_values_of_a_stopped_peer_count_late_if_no_earlier_window_can_have_them():
    """Both holders are paused while the other peers finish the first short window."""
    swarm = create_fleet("abcde", metrics_window_s=400.0)
    run_until_round(swarm, 41.5)
    record_metric(swarm, "e", "loss", 5, 1000)
    swarm.devices["e"].hand_over(60, is_permanent=False)
    run_until_round(swarm, 44.5)
    holder_names = [name for name in "abcd" if get_node(swarm, name).metrics.sums]
    other_names = sorted({*"abcd"} - {*holder_names})
    for name in holder_names:
        swarm.devices[name].pause()
    settings = dataclasses.replace(swarm.config.settings, metrics_window_s=80.0)
    install_settings(swarm, other_names, settings)
    record_metric(swarm, other_names[0], "loss", 5, 1)
    run_until_round(swarm, 62.5)
    for name in holder_names:
        swarm.devices[name].resume()
    install_settings(swarm, holder_names, settings)
    run_until_round(swarm, 96)
    windows = read_windows(swarm, other_names[0]).values()
    assert [each.metrics["loss"].example_count for each in windows if "loss" in each.metrics] == [1, 1000]
