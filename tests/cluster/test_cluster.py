"""Real peer processes. Timeouts only bound a failing test; nothing here asserts a duration."""

import os
import random
import shutil
import time

import numpy as np
import psutil
import pytest

from pushsum import sign_generation
from pushsum.base.threads import map_in_threads
from pushsum.cluster import Cluster, managed_peer
from pushsum.errors import InvalidInputError, PeerStateError, PeerUnavailableError
from pushsum.peer.holdings import read_ledger_report
from pushsum.storage.store import STATE_NAME

TIMEOUT_S = 120


def create_tensors(seed):
    return {"values": np.random.default_rng(seed).normal(1.0, 1.0, 50)}


def start_peers(cluster, indexes, **options):
    """Start each peer with the model `create_tensors(index)` and the weight `index + 1`."""
    map_in_threads(
        lambda index: cluster.start_peer(index, model=create_tensors(index), weight=index + 1.0, **options), indexes
    )


def compute_average(indexes):
    models = [create_tensors(index)["values"] for index in indexes]
    return np.average(models, axis=0, weights=[index + 1 for index in indexes])


def compute_error(cluster, indexes, target):
    estimates = [cluster.get_client(index).get_estimate().tensors["values"] for index in indexes]
    return max(np.linalg.norm(estimate - target) for estimate in estimates) / np.linalg.norm(target)


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"the condition was still false after {TIMEOUT_S} s"
        time.sleep(0.1)


def wait_for_average(cluster, indexes, contributor_indexes=None):
    target = compute_average(contributor_indexes or indexes)
    wait_until(lambda: compute_error(cluster, indexes, target) < 1e-3)


def assert_all_live(cluster, joined_weight, left_weight=0):
    report = cluster.audit()
    assert report.is_balanced and not report.unreachable, report
    assert (report.joined_weight, report.departed_weight) == (joined_weight, left_weight)
    assert report.live_weight == joined_weight - left_weight


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", round_period_s=0.1) as cluster:
        yield cluster


def test_32_processes_reach_the_average_of_receipts_through_kills_and_restarts(tmp_path):
    indexes, rng = range(32), random.Random(1)
    with Cluster(tmp_path, round_period_s=0.25) as cluster:
        start_peers(cluster, indexes)
        assert len({cluster.get_pid(index) for index in indexes}) == 32
        clients = [cluster.get_client(index) for index in indexes]
        addresses = [cluster.get_address(index) for index in indexes]
        weights = [client.get_join_receipt().weight for client in clients]
        mass = sum(weights[index] * create_tensors(index)["values"] for index in indexes)
        for step in range(4):
            for index in indexes:
                delta = create_tensors([step, index, 1])
                receipt = clients[index].submit_update(delta, update_id=f"step-{step}")
                mass += weights[index] * receipt.scale * delta["values"]
            killed_indexes = [0, *rng.sample(indexes[1:], 4)]
            map_in_threads(cluster.kill_peer, killed_indexes)
            with pytest.raises(PeerUnavailableError):
                clients[0].get_status()
            assert_all_live(cluster, sum(weights))
            map_in_threads(cluster.restart_peer, killed_indexes)
        wait_until(lambda: compute_error(cluster, indexes, mass / sum(weights)) < 1e-3)
        assert_all_live(cluster, sum(weights))
        wait_until(lambda: len({id(each.joins) for each in cluster.read_ledger_reports().values()}) == 1)
        assert all(len(each.joins) == 32 for each in cluster.read_ledger_reports().values())
        assert [client.get_status().address for client in clients] == addresses


@pytest.mark.parametrize("peer_count", [1, 2])
def test_swarms_of_one_and_two(cluster, peer_count):
    indexes = range(peer_count)
    start_peers(cluster, indexes)
    wait_for_average(cluster, indexes)
    cluster.restart_peer(0)
    wait_for_average(cluster, indexes)
    assert_all_live(cluster, sum(index + 1 for index in indexes))


def test_audit_counts_intact_disks_as_live_and_destroyed_ones_as_departed(cluster):
    start_peers(cluster, range(7))
    wait_for_average(cluster, range(7))
    cluster.suspend_peer(1, TIMEOUT_S)
    cluster.leave_peer(2, TIMEOUT_S)
    cluster.kill_peer(3)
    cluster.pause_peer(4)
    cluster.stop_peer(5)
    assert cluster.get_running_indexes() == [0, 4, 6]
    assert psutil.Process(cluster.get_pid(4)).status() == psutil.STATUS_STOPPED
    assert_all_live(cluster, 28, left_weight=3)
    cluster.destroy_peer(3)
    report = cluster.audit()
    assert report.is_balanced and report.joined_weight == 28 and report.departed_weight == 3 + 4
    assert not cluster.get_data_directory(3).exists()
    with pytest.raises(PeerStateError, match="no data directory"):
        cluster.restart_peer(3)
    cluster.resume_peer(4)
    cluster.restart_peer(1)
    start_peers(cluster, [3])
    assert cluster.get_running_indexes() == [0, 1, 3, 4, 6]
    assert cluster.audit().joined_weight == 32


def test_audit_replays_a_stopped_disk_only_when_its_content_changes(cluster, monkeypatch):
    replayed_directories = []

    def record_replay(directory):
        replayed_directories.append(directory)
        return read_ledger_report(directory)

    monkeypatch.setattr(managed_peer, "read_ledger_report", record_replay)
    start_peers(cluster, range(3))
    directory = cluster.get_data_directory(0)
    for kill_count in (1, 2):
        cluster.restart_peer(0)
        wait_for_average(cluster, range(3))
        cluster.kill_peer(0)
        assert_all_live(cluster, 6)
        assert_all_live(cluster, 6)
        assert replayed_directories == [directory] * kill_count
    path = directory / STATE_NAME
    data, metadata = bytearray(path.read_bytes()), path.stat()
    data[100] ^= 1
    path.write_bytes(data)
    os.utime(path, ns=(metadata.st_atime_ns, metadata.st_mtime_ns))
    assert cluster.audit().unreachable == (str(directory),)


def test_audit_is_exact_during_joins_and_restarts(tmp_path):
    with Cluster(tmp_path, round_period_s=0.02) as cluster:
        start_peers(cluster, range(3))

        def change_peers():
            for index in range(3, 8):
                start_peers(cluster, [index])
                cluster.restart_peer(index - 2)

        def audit_repeatedly():
            while not cluster.is_running(7):
                report = cluster.audit()
                assert report.is_balanced and report.departed_weight == 0 and not report.unreachable, report
                time.sleep(0.01)

        map_in_threads(lambda function: function(), [change_peers, audit_repeatedly])
        assert_all_live(cluster, 36)


def test_audit_is_exact_through_leaves_a_restore_and_a_generation(tmp_path):
    def wait_for_weights(live_weight, departed_weight):
        def is_published():
            report = cluster.audit()
            assert report.is_balanced and not report.unreachable, report
            assert (report.live_weight, report.departed_weight) == (live_weight, departed_weight)
            assert report.joined_weight == live_weight + departed_weight
            return report.averaged_weight == report.joined_weight

        wait_until(is_published)

    with Cluster(tmp_path / "cluster", round_period_s=0.1) as cluster:
        start_peers(cluster, range(5))
        wait_for_average(cluster, range(5))
        cluster.stop_peer(1)
        backup = shutil.copytree(cluster.get_data_directory(1), tmp_path / "backup")
        cluster.restart_peer(1)
        cluster.leave_peer(2, TIMEOUT_S)
        cluster.destroy_peer(3)
        wait_for_weights(1 + 2 + 5, 3 + 4)
        cluster.destroy_peer(1)
        wait_for_weights(1 + 5, 2 + 3 + 4)
        shutil.copytree(backup, cluster.get_data_directory(1))
        cluster.restart_peer(1)
        assert cluster.get_client(1).get_status().rollback_count == 1
        wait_for_weights(1 + 2 + 5, 3 + 4)
        cluster.get_client(0).install_generation(sign_generation(cluster.swarm_directory, create_tensors(9)))
        wait_until(lambda: all(cluster.get_client(index).get_status().generation == 1 for index in (0, 1, 4)))
        start_peers(cluster, [5])
        wait_for_weights(1 + 2 + 5 + 6, 3 + 4)


def test_partition_holds_for_peers_that_start_restart_or_resume_during_it(cluster):
    cluster.partition([0, 1, 2])
    start_peers(cluster, range(6))
    cluster.restart_peer(0)
    cluster.restart_peer(5)
    wait_for_average(cluster, [0, 1, 2])
    wait_for_average(cluster, [3, 4, 5])
    # Healing must reach a peer that is paused at the time.
    cluster.pause_peer(1)
    cluster.heal()
    cluster.resume_peer(1)
    wait_for_average(cluster, range(6))
    cluster.partition([1])
    start_peers(cluster, [6])
    wait_for_average(cluster, [0, *range(2, 7)], range(7))
    assert compute_error(cluster, [1], compute_average(range(6))) < 1e-3
    assert_all_live(cluster, 28)


def test_peers_join_after_the_first_has_left(cluster):
    start_peers(cluster, range(2))
    wait_for_average(cluster, range(2))
    cluster.leave_peer(0, TIMEOUT_S)
    start_peers(cluster, [2], dial_only=True)
    start_peers(cluster, [3], slowdown=2.0, bandwidth_bits_per_s=1e7, delay_s=0.001)
    assert cluster.get_address(2) is None
    wait_for_average(cluster, [1, 2, 3], range(4))


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"model": {"values": np.array([np.nan])}}, "finite"),
        ({"model": [1.0]}, "dict"),
        ({"weight": 0.0}, "weight"),
        ({"slowdown": 0.5}, "slowdown"),
        ({"dial_only": True}, "no seed to dial"),
    ],
)
def test_bad_input_raises_and_changes_nothing(cluster, options, message):
    with pytest.raises(InvalidInputError, match=message):
        cluster.start_peer(0, **{"model": create_tensors(0)} | options)
    assert cluster.get_running_indexes() == [] and cluster.audit().peer_count == 0
    start_peers(cluster, [0])
    assert_all_live(cluster, 1)


def test_misuse_is_refused(cluster, tmp_path):
    start_peers(cluster, [0])
    with pytest.raises(PeerStateError, match="already running"):
        start_peers(cluster, [0])
    with pytest.raises(InvalidInputError, match="no peer with index 9"):
        cluster.kill_peer(9)
    with pytest.raises(InvalidInputError, match="did you mean 'round_period_s'"):
        Cluster(tmp_path / "other", round_period=1)
    with pytest.raises(InvalidInputError, match="round_period_s is 3"):
        Cluster(cluster.directory, round_period_s=3)
    cluster.close()
    with pytest.raises(PeerStateError, match="closed"):
        start_peers(cluster, [1])


def test_peers_share_processes(tmp_path):
    with Cluster(tmp_path, peers_per_process=3, round_period_s=0.1) as cluster:
        start_peers(cluster, range(6))
        assert len({cluster.get_pid(index) for index in range(6)}) == 2
        cluster.kill_peer(4)
        assert cluster.get_running_indexes() == [0, 1, 2, 3, 5]
        assert_all_live(cluster, 21)
        cluster.restart_peer(4)
        wait_for_average(cluster, range(6))
        with pytest.raises(PeerStateError, match="peers_per_process"):
            cluster.pause_peer(0)


def test_new_cluster_resumes_a_directory_whose_credentials_were_lost(cluster):
    start_peers(cluster, range(3))
    cluster.close()
    shutil.rmtree(cluster.directory / "credentials")
    with Cluster(cluster.directory) as reopened:
        assert reopened.settings.round_period_s == 0.1
        assert_all_live(reopened, 6)
        reopened.restart_peer(0)
        start_peers(reopened, [1, 2])
        wait_for_average(reopened, range(3))
        assert_all_live(reopened, 6)


def test_two_clusters_form_one_swarm(cluster, tmp_path):
    start_peers(cluster, [0])
    seeds = [cluster.get_address(0)]
    with Cluster(tmp_path / "other", swarm_directory=cluster.swarm_directory, seeds=seeds) as other:
        start_peers(other, [100])
        wait_for_average(other, [100], [0, 100])
        wait_for_average(cluster, [0], [0, 100])
