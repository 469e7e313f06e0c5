"""Peer processes, through `Cluster` and its HTTP clients."""

import asyncio
import json
import shutil
import subprocess
import sys

import numpy as np

from pushsum import read_holdings
from pushsum.cluster import Cluster
from pushsum.identity.authority import enroll_device
from pushsum.identity.credentials import load_credentials
from pushsum.network.audit_client import audit_swarm
from pushsum.network.shaping import Shaping
from pushsum.peer.config import PeerConfig
from pushsum.peer.driver import PeerDriver
from pushsum.testing.nat_lab.lab import NatLab
from tests.peer.support import TIMEOUT_S, create_model, is_near, wait_for_average, wait_until


def start_peers(cluster, **options_by_index):
    """Start four peers whose average is 2.5."""
    for index in range(4):
        cluster.start_peer(index, model=create_model(index + 1.0), **options_by_index.get(f"peer{index}", {}))
    wait_for_peers(cluster, range(4), 2.5)


def wait_for_peers(cluster, indexes, value):
    wait_for_average([cluster.get_client(index) for index in indexes], value)


def submit_update(cluster, index, update_id="update"):
    """Raise the average of four peers by 1."""
    return cluster.get_client(index).submit_update(create_model(4.0), update_id=update_id)


def get_directory(cluster, index):
    return cluster.directory / "data" / str(index)


def get_weights(audit):
    assert audit.is_balanced
    return audit.joined_weight, audit.live_weight, audit.departed_weight


def test_acknowledged_updates_count_once_after_every_peer_is_killed(cluster):
    start_peers(cluster)
    for index in range(4):
        submit_update(cluster, index)
        cluster.kill_peer(index)
    holdings = read_holdings(*(get_directory(cluster, index) for index in range(4)))
    assert holdings.weight == 4 and is_near(holdings.mass, 26.0)
    for index in range(4):
        cluster.restart_peer(index)
        assert submit_update(cluster, index).update_index == 1
        assert cluster.get_client(index).get_status().rollback_count == 0
    wait_for_peers(cluster, range(4), 6.5)


def test_final_update_outlives_its_disk(cluster):
    start_peers(cluster)
    submit_update(cluster, 0)
    wait_until(lambda: cluster.get_client(0).get_receipt("update").is_final)
    cluster.destroy_peer(0)
    submit_update(cluster, 1)
    wait_for_peers(cluster, (1, 2, 3), 4.5)
    assert get_weights(cluster.audit()) == (4, 3, 1)


def test_contributions_stay_after_suspend_and_leave(cluster):
    start_peers(cluster)
    submit_update(cluster, 0)
    cluster.suspend_peer(0, TIMEOUT_S)
    submit_update(cluster, 1)
    cluster.leave_peer(1, TIMEOUT_S)
    wait_for_peers(cluster, (2, 3), 4.5)
    assert get_weights(cluster.audit()) == (4, 3, 1)
    cluster.restart_peer(0)
    wait_for_peers(cluster, (0, 2, 3), 4.5)
    cluster.close()
    directories = [get_directory(cluster, index) for index in range(4)]
    audit = json.loads(subprocess.check_output([sys.executable, "-m", "pushsum", "audit", "--json", *directories]))
    assert (audit["live_weight"], audit["departed_weight"]) == (3, 1)


def test_both_sides_of_a_partition_publish_and_then_reconcile(cluster):
    start_peers(cluster)
    cluster.partition([0, 1])
    submit_update(cluster, 0)
    submit_update(cluster, 3)
    wait_for_peers(cluster, range(4), 3.5)
    cluster.heal()
    wait_for_peers(cluster, range(4), 4.5)


def test_clone_adds_no_weight_and_its_pending_update_counts_once(cluster):
    start_peers(cluster)
    submit_update(cluster, 3)
    cluster.kill_peer(3)
    shutil.copytree(get_directory(cluster, 3), get_directory(cluster, 4))
    cluster.restart_peer(3)
    cluster.start_peer(4, model=create_model(4.0))
    assert [cluster.get_client(index).get_status().rollback_count for index in (3, 4)] == [0, 1]
    for index in (3, 4):
        submit_update(cluster, index, "later")
    wait_for_peers(cluster, range(5), 5.5)
    assert get_weights(cluster.audit()) == (4, 4, 0)


def test_restored_directory_loses_no_published_update(cluster, tmp_path):
    start_peers(cluster)
    cluster.kill_peer(0)
    shutil.copytree(get_directory(cluster, 0), tmp_path / "backup")
    cluster.restart_peer(0)
    submit_update(cluster, 0)
    wait_for_peers(cluster, range(4), 3.5)
    cluster.destroy_peer(0)
    shutil.copytree(tmp_path / "backup", get_directory(cluster, 0))
    cluster.restart_peer(0)
    submit_update(cluster, 0, "later")
    wait_for_peers(cluster, range(4), 4.5)
    assert get_weights(cluster.audit()) == (4, 4, 0)


def test_slow_and_dial_only_peers_publish_and_answer_an_audit(cluster, tmp_path):
    start_peers(cluster, peer1={"slowdown": 10}, peer2={"dial_only": True}, peer3={"dial_only": True})
    for index in range(4):
        submit_update(cluster, index)
    wait_for_peers(cluster, range(4), 6.5)
    enroll_device(cluster.swarm_directory, "auditor", tmp_path / "auditor")
    audit = audit_swarm(load_credentials(tmp_path / "auditor"), [cluster.get_client(0).get_status().address])
    assert (audit.peer_count, get_weights(audit)) == (4, (4, 4, 0))


def test_join_timeout_does_not_expire_during_a_download(cluster):
    """The download of the random values takes longer than `join_timeout_s` on the link."""
    model = {"kernel": np.random.default_rng(0).standard_normal(800_000, np.float32)}
    cluster.start_peer(0, model=model)
    expected = cluster.get_client(0).wait_for_estimate(timeout_s=TIMEOUT_S).tensors
    enroll_device(cluster.swarm_directory, "adopter", credentials := cluster.directory / "adopter.credentials")
    config = PeerConfig(
        cluster.directory / "adopter",
        credentials,
        model=model,
        adopt=True,
        listen=None,
        seeds=[cluster.get_client(0).get_status().address],
        shaping=Shaping(bandwidth_bits_per_s=2e6),
        join_timeout_s=4,
    )

    async def fetch_join_receipt():
        driver = await PeerDriver.open(config)
        try:
            return await driver.get_join_receipt()
        finally:
            await driver.close()

    assert np.array_equal(asyncio.run(fetch_join_receipt()).adopted_tensors["kernel"], expected["kernel"])


def test_peers_behind_nat_publish_and_adopt(require_lab, tmp_path):
    with (
        NatLab(["public", "home", "home", "symmetric", "double"]) as lab,
        Cluster(tmp_path, network=lab, round_period_s=0.2) as cluster,
    ):
        start_peers(cluster)
        for index in range(4):
            submit_update(cluster, index)
        wait_for_peers(cluster, range(4), 6.5)
        cluster.start_peer(4, model=create_model(0.0), adopt=True)
        wait_for_peers(cluster, range(5), 6.5)
        assert get_weights(cluster.audit()) == (5, 5, 0)
