"""The counts of published, refused and exposed steps, and their latency, in the windows of fleet metrics."""

import numpy as np
import pytest

from pushsum import InvalidInputError
from tests.metrics.support import create_fleet, read_windows, record_losses, run_until_round, stop_peers
from tests.protocol.support import submit_update, wait_until


@pytest.mark.parametrize(
    ("mixing", "names", "exposed_count"), [("auto", "abc", 3), ("auto", "abcdefgh", 0), ("pairs", "abc", 3)]
)
def test_a_window_has_the_steps_of_all_peers(mixing, names, exposed_count):
    swarm, latencies_s = create_fleet(names, mixing=mixing, max_update_norm=1e4), {}
    read_windows(swarm, "a")
    run_until_round(swarm, 6.5)
    values = np.full(swarm.schema.size, 1e9)
    with pytest.raises(InvalidInputError):
        swarm.devices["a"].call(lambda core, now: core.submit_update(values, "large", now, as_step=True))
    assert all(submit_update(swarm, name, 1.0, as_step=True) for name in names)
    saved_at = swarm.scheduler.now
    while len(latencies_s) < len(names) and swarm.scheduler.now < 12 * swarm.period_s:
        swarm.run_rounds(0.01)
        for name in (each for each in names if swarm.devices[each].get_status().mixed_update_index):
            latencies_s.setdefault(name, swarm.scheduler.now - saved_at)
    run_until_round(swarm, 26)
    windows = read_windows(swarm, "b")
    counts = {
        key: (each.published_step_count, each.refused_step_count, each.exposed_step_count)
        for key, each in windows.items()
    }
    assert counts == {6: (0, 0, 0), 12: (len(names), 1, exposed_count), 18: (0, 0, 0)}
    assert windows[12].publish_latency_s == pytest.approx(
        sum(latencies_s.values()) / len(names), abs=0.02 * swarm.period_s
    )
    assert windows[18].publish_latency_s is None


@pytest.mark.parametrize("method", ["close", "suspend", "throttle"])
@pytest.mark.parametrize("recording_names", ["abcde", "abcd"])
def test_the_steps_of_a_peer_that_stops_count_once(method, recording_names):
    swarm = create_fleet("abcde")
    read_windows(swarm, "a")
    run_until_round(swarm, 6.5)
    record_losses(swarm, recording_names)
    submit_update(swarm, "e", 1.0, as_step=True)
    wait_until(swarm, lambda: swarm.devices["e"].get_status().mixed_update_index)
    stop_peers(swarm, "e", method)
    run_until_round(swarm, 26)
    windows = read_windows(swarm, "a")
    assert windows[12].peer_count == 4
    assert sum(each.published_step_count for each in windows.values()) == 1


@pytest.mark.parametrize("is_power_lost", [False, True])
@pytest.mark.parametrize("published_rounds", [0, 0.5, 3])
def test_a_step_from_before_a_restart_counts_once(is_power_lost, published_rounds):
    """W933. With `published_rounds`, the first run has counted the step."""
    swarm = create_fleet("abc")
    swarm.run_rounds(5)
    device = swarm.devices["c"]
    submit_update(swarm, "c", 1.0, as_step=True)
    if published_rounds:
        wait_until(swarm, lambda: device.get_status().mixed_update_index)
        swarm.run_rounds(published_rounds)
    previous_count = device.get_status().counters.get("steps_published", 0)
    device.stop(is_power_lost=is_power_lost)
    swarm.run_rounds(20)
    device.start()
    swarm.run_rounds(10)
    counters = device.get_status().counters
    assert (previous_count, counters.get("steps_published", 0)) == ((1, 0) if published_rounds else (0, 1))
    assert counters.get("step_publish_milliseconds", 0) < 1000 * 10 * swarm.period_s
