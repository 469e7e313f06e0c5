import io
from dataclasses import replace

import pytest
from click.testing import CliRunner
from rich.console import Console

from pushsum import Client, Peer, describe_health
from pushsum.cli.status import build_live_view, command, summarize_health
from pushsum.cluster import Cluster
from tests.peer.support import create_model, wait_until


@pytest.fixture
def status(swarm, tmp_path):
    def open_peer(name, seeds):
        credentials = swarm.enroll_device(name)
        return Peer(tmp_path / name, credentials=credentials, model=create_model(1), listen="127.0.0.1:0", seeds=seeds)

    with open_peer("a", []) as first, open_peer("b", [first.address]) as second:
        second.wait_for_estimate(mixed_after=second.submit_update(create_model(1), update_id="one"))
        return second.get_status()


@pytest.mark.parametrize("extra_counter_count", [0, 30])
def test_live_status_fits_a_standard_terminal(status, extra_counter_count):
    counters = {f"other_bytes_sent_{index}": 10**9 for index in range(extra_counter_count)} | status.counters
    refusal = "127.0.0.1:7400: the remote peer's certificate (b) is revoked"
    console = Console(width=80, file=io.StringIO())
    status = replace(status, is_waiting_for_batch=True, trainer_count=20_000)
    console.print(build_live_view(replace(status, last_refusal=refusal, counters=counters)))
    text = console.file.getvalue()
    assert len(text.splitlines()) <= 24
    assert all(expected in text for expected in (refusal, status.address, "connection_count", "disk_bytes_written"))


def test_text_opens_with_the_health_and_then_lists_every_field(status, monkeypatch):
    monkeypatch.setattr(Client, "get_status", lambda _: status)
    health, fields = CliRunner().invoke(command, ["api.sock"]).output.split("\n\n")
    assert [line.partition(":")[0] for line in health.splitlines()] == ["Estimate", "Network", "Swarm", "Last publish"]
    assert all(expected in health for expected in ("  current", "2 members", " s ago"))
    assert [line.split()[0] for line in fields.splitlines() if line[0] != " "] == list(status.__slots__)


def test_health_says_why_the_estimate_is_not_current(status):
    for fields, expected in [
        ({"phase": "joining"}, "to adopt"),
        ({}, "catching up"),
        ({"connection_count": 0, "is_stale": True}, "no other peer is reachable"),
        ({"is_stale": True}, f"no publish within {status.staleness_limit_rounds} rounds"),
        ({"round_index": 7, "rounds_since_mix": 7.5}, "Last publish:  none yet"),
        ({"reachability": "punchable"}, "Network:       punchable"),
        ({"update_count": 3}, "2 updates not known to be published"),
        ({"is_waiting_for_batch": True}, "enough updates to mask"),
    ]:
        health = summarize_health(replace(status, is_current=False, **fields))
        assert "not current: " in health
        assert expected in health


def test_health_follows_a_running_peer_through_a_partition(tmp_path):
    def read_health():
        return CliRunner().invoke(command, [str(cluster.get_client(1).socket_path)]).output.partition("\n\n")[0]

    with Cluster(tmp_path, round_period_s=0.05) as cluster:
        for index in range(2):
            cluster.start_peer(index, model=create_model(1))
        wait_until(lambda: all(map(read_health().__contains__, ("  current\n", "public, 127.0.0.1", "2 members"))))
        cluster.partition([1])
        wait_until(lambda: "not current: no other peer is reachable" in read_health())
        cluster.heal()
        wait_until(lambda: describe_health(cluster.get_client(1).get_status()).estimate == "current")


def test_health_names_the_refusal_that_isolates_a_peer_and_a_swarm_of_one(status):
    isolated = replace(status, connection_count=0, last_refusal="the certificate (b) is revoked")
    assert describe_health(replace(isolated, is_current=False)).estimate.endswith("the certificate (b) is revoked")
    assert "only peer" in describe_health(replace(isolated, is_current=True)).estimate
