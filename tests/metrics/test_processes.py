"""Fleet metrics on real peers."""

import math

import httpx
import numpy as np
import pytest

from pushsum import Client, InvalidInputError, Peer, PeerUnavailableError, Trainer, fetch_fleet_metrics
from pushsum.cluster import Cluster
from tests.peer.support import wait_until

MODEL = {"w": np.ones(3)}


def test_metrics_follow_a_fleet_through_a_kill_a_pause_and_a_restart(swarm_factory, tmp_path):
    def has_mean(indexes, expected_mean):
        for index in indexes:
            recorders[index].record_metric("loss + é&", index + 1, example_count=index + 1)
        window = fetch_fleet_metrics(credentials=credentials, seeds=[cluster.get_address(1)]).latest_window
        if window is None or window.peer_count != len(indexes) or not window.metrics:
            return False
        return math.isclose(window.metrics["loss + é&"].mean, expected_mean, rel_tol=1e-12)

    swarm = swarm_factory(metrics_window_s=3)
    credentials = swarm.enroll_device()
    with Cluster(tmp_path, swarm_directory=swarm.directory) as cluster:
        for index in range(4):
            cluster.start_peer(index, model=MODEL, dial_only=index == 3)
        recorders = [Trainer(cluster.get_client(0), {"w": np.ones(3)}), *map(cluster.get_client, (1, 2, 3))]
        wait_until(lambda: has_mean(range(4), 3))
        first_window = cluster.get_client(1).get_fleet_metrics(1).latest_window
        assert first_window.bytes_sent_per_round > 0
        cluster.kill_peer(2)
        cluster.pause_peer(3)
        wait_until(lambda: has_mean(range(2), 5 / 3))
        cluster.restart_peer(2)
        client = cluster.get_client(2)
        wait_until(
            lambda: any(
                each.end_round_index <= first_window.end_round_index for each in client.get_fleet_metrics().windows
            )
        )
        with httpx.Client(transport=httpx.HTTPTransport(uds=str(client.socket_path)), timeout=60) as http:
            assert "\npushsum_fleet_peers " in http.get("http://localhost/metrics").text
            for query in ("name=a", "value=1", "name=a&value=NaN", "name=a&value=1&example_count=-1"):
                assert http.post(f"http://localhost/v1/metrics?{query}").status_code == 400
            assert http.get("http://localhost/v1/fleet-metrics?window_count=0").status_code == 400


def test_a_trainer_averages_its_steps_between_calls_and_outlives_its_peer(swarm_factory, tmp_path, monkeypatch):
    credentials, calls = swarm_factory(round_period_s=3600).enroll_device(), []
    with Peer(tmp_path / "data", credentials=credentials, model=MODEL, listen=None) as peer:
        trainer, second_trainer = (Trainer(peer, {"w": np.ones(3)}) for _ in range(2))
        with monkeypatch.context() as patch:
            patch.setattr(peer, "record_metric", lambda *arguments: calls.append(arguments))
            for value in (9, 1, 2, 3):
                trainer.record_metric("loss", value, example_count=8)
            with pytest.raises(InvalidInputError, match="finite"):
                trainer.record_metric("loss", math.nan)
            trainer.synchronize()
    assert calls == [("loss", 9, 8), ("loss", 2, 24)]
    second_trainer.record_metric("loss", 1)
    for unavailable in (peer, Client(tmp_path / "absent.sock")):
        with pytest.raises(PeerUnavailableError):
            unavailable.record_metric("loss", 1)
