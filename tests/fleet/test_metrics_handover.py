"""Peers that stop at the same time do not lose their metrics to each other."""

import pytest

from pushsum.node.handover import Throttle
from tests.fleet.test_metrics_aggregation import create_fleet, read_windows, record_metric, run_until_round
from tests.protocol.support import list_owners
from tests.protocol.test_dormancy import make_dormant, set_throttle


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
@pytest.mark.parametrize("method", ["close", "suspend"])
def test_peers_that_stop_together_keep_all_recorded_values(mixing, method):
    swarm = create_fleet("abcdefghi", mixing=mixing)
    names = sorted(swarm.devices, key=lambda name: name in list_owners(swarm))
    stopping = names[3:]
    for name in names:
        record_metric(swarm, name, "loss", 11 if name in stopping else 1, 100)
    while stopping:
        for name in list(stopping):
            if method == "suspend":
                swarm.devices[name].hand_over(60, is_permanent=False)
                stopping.remove(name)
            elif swarm.devices[name].call(lambda core, now: core.hand_over_metrics(now)):
                swarm.devices[name].stop(is_power_lost=False)
                stopping.remove(name)
        swarm.scheduler.run_for(0.01)
    run_until_round(swarm, 18.1)
    loss = read_windows(swarm, names[0])[6].metrics["loss"]
    assert (loss.mean, loss.example_count) == pytest.approx((69 / 9, 900), rel=0.01)


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
def test_a_retried_metric_counts_once(mixing):
    swarm = create_fleet("ab", mixing=mixing)
    for _ in range(2):
        swarm.devices["a"].call(lambda core, now: core.record_metric("loss", 1, 100, "step-1"))
    run_until_round(swarm, 18.1)
    assert read_windows(swarm, "a")[6].metrics["loss"].example_count == pytest.approx(100, rel=0.01)


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
@pytest.mark.parametrize("is_permanent", [False, pytest.param(True, marks=pytest.mark.xfail(reason="L152"))])
def test_a_dormant_peer_hands_over_the_values_that_it_has_recorded_since(mixing, is_permanent):
    swarm = create_fleet("abc", mixing=mixing)
    set_throttle(swarm, ["c"], Throttle.HAND_OVER)
    run_until_round(swarm, 31)
    assert swarm.devices["c"].call(lambda core, _: core.phase) == "dormant"
    record_metric(swarm, "c", "loss", 1, 100)
    swarm.devices["c"].hand_over(60, is_permanent=is_permanent)
    run_until_round(swarm, 48.1)
    counts = [each.example_count for each in read_windows(swarm, "a")[36].metrics.values()]
    assert sum(counts) == pytest.approx(100, rel=0.01)


def test_metrics_do_not_make_a_short_suspend_of_a_dormant_peer_wait():
    swarm = create_fleet("abc")
    make_dormant(swarm, ["c"])
    record_metric(swarm, "c", "loss", 1, 100)

    def suspend_peer(core, now):
        core.begin_handover(now, is_permanent=False, timeout_s=1)
        return core.phase

    assert swarm.devices["c"].call(suspend_peer) == "suspended"
