"""Writes format3_*.txz: swarms that were killed under load. Run it with pushsum at commit ab2b2f82.

Each log has plain updates, step blocks from both sides of a partition and their merge. One peer has restarted several
times without most of the weight, and has saved more steps offline than its log has entries.
"""

import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from archives import describe_format3_state, write_archive

from pushsum.cluster import Cluster
from pushsum.peer.core_factory import read_saved_state
from pushsum.storage.files import LocalDirectory

PEER_COUNT, MARKER_COUNT = 4, 32


def run_swarm(cluster, row_count):
    """Return each update's peer index, id, kind and stage, in the order of their markers."""
    model = {"matrix": np.zeros((row_count, 64), np.float32), "markers": np.zeros(MARKER_COUNT, np.float32)}
    updates = []

    def submit_update(index, stage, *, as_step):
        delta = {name: np.zeros_like(values) for name, values in model.items()}
        delta["markers"][len(updates)] = delta["matrix"][len(updates) :: 64, index] = 1
        update_id = f"update-{len(updates)}"
        updates.append({"peer_index": index, "update_id": update_id, "is_step": as_step, "stage": stage})
        options = {"as_step": True, "compress": True} if as_step else {}
        client = cluster.get_client(index)
        receipt = client.submit_update(delta, update_id=update_id, checkpoint=update_id.encode(), **options)
        if stage != "pending":
            client.wait_for_estimate(mixed_after=receipt, timeout_s=60)

    for index in range(PEER_COUNT):
        cluster.start_peer(index, model=model, weight=1.0 + index)
    for index in range(PEER_COUNT):
        cluster.get_client(index).wait_for_estimate(timeout_s=60)
    for index in range(PEER_COUNT):
        submit_update(index, "whole", as_step=False)
        submit_update(index, "whole", as_step=True)
    cluster.partition([0, 1])
    for index in (0, 1, 2, 0):
        submit_update(index, "split", as_step=True)
    cluster.heal()
    time.sleep(15)
    submit_update(3, "healed", as_step=True)
    time.sleep(2)
    for index in (2, 3):
        cluster.kill_peer(index)
    for _ in range(3):
        for index in (0, 1):
            cluster.kill_peer(index)
        for index in (0, 1):
            cluster.restart_peer(index)
        submit_update(1, "short_run", as_step=False)
    time.sleep(2)
    cluster.kill_peer(1)
    cluster.kill_peer(0)
    cluster.restart_peer(3)
    submit_update(3, "pending", as_step=False)
    cluster.kill_peer(3)
    cluster.restart_peer(2)
    for _ in range(6):
        submit_update(2, "pending", as_step=True)
    cluster.kill_peer(2)
    return updates


def create_fixture(name, row_count, **settings):
    with tempfile.TemporaryDirectory() as root, Cluster(root, round_period_s=0.3, **settings) as cluster:
        updates = run_swarm(cluster, row_count)
        paths = {f"peer-{index}": Path(cluster.get_data_directory(index)) for index in range(PEER_COUNT)}
        states = {key: describe_format3_state(read_saved_state(LocalDirectory(path))) for key, path in paths.items()}
        paths["swarm"] = Path(root, "swarm")
        directories = {
            key: {each.name: each.read_bytes() for each in path.iterdir() if each.is_file()}
            for key, path in paths.items()
        }
        write_archive(Path(__file__).with_name(f"format3_{name}"), directories, {"states": states, "updates": updates})


if __name__ == "__main__":
    create_fixture(*{"small": ("small", 64), "compressed": ("compressed", 4096)}[sys.argv[1]])
