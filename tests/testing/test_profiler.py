"""The profile of a scenario, and the table that `benchmarks/time_profile.py` makes of it."""

import csv
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from pushsum.cluster import Cluster
from pushsum.testing.scenarios.profiler import _COLUMNS, profile_peers

SCRIPT_PATH = Path(__file__).parents[2] / "benchmarks" / "time_profile.py"


@pytest.mark.skipif(not Path("/proc/self/schedstat").exists(), reason="the kernel has no scheduler statistics")
def test_a_row_has_the_status_and_the_cpu_time_of_a_real_peer(tmp_path):
    path, stop_event = tmp_path / "profile.csv", threading.Event()
    with Cluster(tmp_path / "cluster") as cluster, ThreadPoolExecutor(1) as executor:
        cluster.start_peer(0, model={"w": np.ones(4)})
        client = cluster.get_client(0)
        client.submit_update({"w": np.ones(4)}, update_id="first")
        session = SimpleNamespace(index=0, state="running", client=client, options={})
        context = SimpleNamespace(cluster=cluster, stop_event=stop_event)
        future = executor.submit(profile_peers, context, [session], path, 0.05)
        try:
            while not (future.done() or (path.exists() and len(path.read_bytes().splitlines()) > 1)):
                time.sleep(0.05)
        finally:
            stop_event.set()
        future.result()
    row = next(csv.DictReader(path.read_text(encoding="utf-8").splitlines()))
    assert (row["peer"], row["update_count"], row["member_count"]) == ("0", "1", "1")
    assert float(row["cpu_s"]) > 0


def test_the_table_has_each_phase_and_the_usage_until_90_percent_have_finished(tmp_path):
    """Each peer computes for half of the time. Nine apply their block after 5 s, and the tenth after 9 s."""
    with (path := tmp_path / "profile.csv").open("w", newline="", encoding="utf-8") as file:
        writer = csv.DictWriter(file, _COLUMNS, restval=0)
        writer.writeheader()
        for time_s in range(12):
            for peer in range(10):
                has_block = int(time_s >= (9 if peer == 9 else 5))
                times = {"unix_time": time_s, "status_unix_time": time_s, "cpu_s": time_s / 2}
                counts = {"update_count": int(time_s >= 1), "uploads": int(time_s >= 2), "blocks_received": has_block}
                writer.writerow({"peer": peer, "slowdown": 1, "mixed_update_index": has_block, **times, **counts})
    lines = subprocess.check_output([sys.executable, SCRIPT_PATH, "0", path], text=True).splitlines()
    assert "| Last stripe uploaded | 2.0 | 2.0 | 2.0 |" in lines
    assert "| Last block applied | 5.0 | 5.0 | 9.0 |" in lines
    assert "| All | 5.0 | 2.5 | 0.0 | 0.0 | 0.0 | 0.0 |" in lines
    assert "| 1 | 10 | 0 | 4.0 | 8.0 | 8.0 |" in lines
