"""The metrics of a real peer that has spent its budget count (L152)."""

import pytest

from pushsum import Budget, MetricValue
from tests.peer.support import TIMEOUT_S, wait_until
from tests.peer.test_budget import MIN_NETWORK_BYTES, NIGHT_S, create_tensors, submit_updates_until


@pytest.fixture
def swarm(swarm_factory):
    # A window waits 6 rounds for late values, which must exceed any pause of these peers.
    return swarm_factory(round_period_s=0.3, metrics_window_s=1)


@pytest.mark.parametrize("is_reopened", [False, True])
@pytest.mark.parametrize("method", ["suspend", "leave"])
def test_the_values_that_a_dormant_peer_records_count(open_peer, monkeypatch, method, is_reopened):
    def list_values():
        return [window.metrics["loss"] for window in host.get_fleet_metrics().windows if window.metrics]

    monkeypatch.setattr("pushsum.peer.run_budget._OVERHEAD_PARAMETER_COUNT", 100_000)
    host, budget = (
        open_peer("host", model=create_tensors(0)),
        Budget(duration_s=NIGHT_S, network_bytes=6 * MIN_NETWORK_BYTES),
    )
    open_peer("second-host", model=create_tensors(0), seeds=[host.address])
    phone = open_peer("phone", model=create_tensors(0), seeds=[host.address], listen=None, budget=budget)
    submit_updates_until(phone, lambda: phone.get_status().phase == "dormant")
    if is_reopened:
        phone.close()
        phone = open_peer("phone", model=None, seeds=[host.address], listen=None, budget=budget)
        wait_until(lambda: phone.get_status().phase == "dormant")
    phone.record_metric("loss", 2.5, 100)
    getattr(phone, method)(TIMEOUT_S)
    wait_until(list_values)
    assert list_values() == [MetricValue(2.5, 100)]
