"""Pairs on real peer processes."""

import numpy as np

from pushsum.cluster import Cluster
from tests.cluster.test_cluster import (
    TIMEOUT_S,
    assert_all_live,
    compute_average,
    compute_error,
    start_peers,
    wait_until,
)


def test_processes_reach_the_average_through_a_kill_a_suspend_and_a_leave(tmp_path):
    indexes = range(6)
    with Cluster(tmp_path, round_period_s=0.25, mixing="pairs") as cluster:
        start_peers(cluster, indexes)
        wait_until(lambda: compute_error(cluster, indexes, compute_average(indexes)) < 1e-3)
        for index in indexes:
            cluster.get_client(index).submit_update({"values": np.full(50, 1.0)}, update_id="first")
        wait_until(lambda: compute_error(cluster, indexes, compute_average(indexes) + 1) < 1e-3)
        counters = [cluster.get_client(index).get_status().counters for index in indexes]
        assert not any(each.get("batches_summed") or each.get("epochs_bypassed") for each in counters)
        for index in indexes:
            cluster.get_client(index).submit_update({"values": np.full(50, 2.0)}, update_id="second")
        cluster.kill_peer(1)
        cluster.suspend_peer(2, TIMEOUT_S)
        cluster.leave_peer(5, TIMEOUT_S)
        cluster.restart_peer(1)
        cluster.restart_peer(2)
        wait_until(lambda: compute_error(cluster, range(5), compute_average(indexes) + 3) < 1e-3)
        assert_all_live(cluster, joined_weight=21, left_weight=6)
        counters = [cluster.get_client(index).get_status().counters for index in range(5)]
        assert sum(each.get("pair_exchanges", 0) for each in counters) > 0
        # Two stopping authors form one batch, which the owner that has started their tree adds.
        assert all(each.get("epochs_bypassed") for each in counters if each.get("batches_summed"))
