"""Print what a phone downloads, writes and holds in a swarm that trains a 5M-parameter model, on real processes.

The steps are random: some rows of an embedding with Zipf frequencies, and a dense output layer. The last phone sleeps
through the second half of each night. At the end a new phone joins, and all estimates must be equal bit for bit.
"""

import argparse
import re
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

from pushsum import Trainer
from pushsum.base.arrays import Tensors
from pushsum.cluster import Cluster

_SHAPES = {"embedding": (73_729, 64), "output": (4096, 64), "bias": (4096,)}
_TIMEOUT_S = 300


def create_model() -> Tensors:
    rng = np.random.default_rng(0)
    return {name: 0.05 * rng.standard_normal(shape, np.float32) for name, shape in _SHAPES.items()}


def train_phone(cluster: Cluster, index: int, update_count: int) -> None:
    model, rng = create_model(), np.random.default_rng()
    with Trainer(cluster.get_client(index), model) as trainer:
        for _ in range(update_count):
            rows = np.unique(rng.zipf(1.1, 12_000) * 7919 % len(model["embedding"]))
            model["embedding"][rows] += 0.01 * rng.standard_normal((len(rows), 64), np.float32)
            for name in ("output", "bias"):
                model[name] += 0.002 * rng.standard_normal(_SHAPES[name], np.float32)
            trainer.synchronize()


def train_phones(cluster: Cluster, indexes: range, update_count: int) -> float:
    """Return the largest size of a directory during the training, in bytes."""
    size_bytes = 0
    with ThreadPoolExecutor(len(indexes)) as executor:
        futures = [executor.submit(train_phone, cluster, index, update_count) for index in indexes]
        while not all(future.done() for future in futures):
            size_bytes = max(size_bytes, *(measure_directory(cluster.get_data_directory(each)) for each in indexes))
            time.sleep(0.02)
    for future in futures:
        future.result()
    return size_bytes


def measure_directory(directory: Path) -> int:
    try:
        return sum(path.stat().st_size for path in directory.iterdir())
    except FileNotFoundError:
        return measure_directory(directory)


def read_counters(cluster: Cluster, index: int) -> Counter[str]:
    return Counter(cluster.get_client(index).get_status().counters)


def read_peak_rss_mb(cluster: Cluster, index: int) -> int:
    (size_kb,) = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{cluster.get_pid(index)}/status").read_text())
    return round(int(size_kb) * 1024 / 1e6)


def print_catch_up(label: str, cluster: Cluster, index: int, others: dict[int, Counter[str]]) -> None:
    """`others` has the counters of the other phones before that one started."""
    cluster.get_client(index).wait_for_estimate(timeout_s=_TIMEOUT_S)
    counters = read_counters(cluster, index)
    sent_mb = [
        round((read_counters(cluster, key) - each)["payload_bytes_sent"] / 1e6, 1) for key, each in others.items()
    ]
    print(
        f"{label}: received {counters['bytes_received'] / 1e6:.2f} MB from {sent_mb}, "
        f"wrote {counters['disk_bytes_written'] / 1e6:.1f} MB, peak RSS {read_peak_rss_mb(cluster, index)} MB"
    )


def run_night(cluster: Cluster, phone_count: int, update_count: int) -> None:
    sleeper, start, process = phone_count - 1, read_counters(cluster, 1), psutil.Process(cluster.get_pid(1))
    start_cpu_s = sum(process.cpu_times()[:2])
    size_bytes = train_phones(cluster, range(phone_count), update_count // 2)
    cluster.kill_peer(sleeper)
    size_bytes = max(size_bytes, train_phones(cluster, range(sleeper), update_count - update_count // 2))
    growth = read_counters(cluster, 1) - start
    print(
        f"an update: {(sum(process.cpu_times()[:2]) - start_cpu_s) / update_count:.2f} s of CPU, "
        f"sent {growth['bytes_sent'] / update_count / 1e6:.2f} MB, "
        f"wrote {growth['disk_bytes_written'] / update_count / 1e6:.2f} MB; {growth['snapshots']} snapshots, "
        f"largest directory {size_bytes / 1e6:.0f} MB, "
        f"peak RSS {[read_peak_rss_mb(cluster, each) for each in range(sleeper)]} MB"
    )
    others, started_at = {each: read_counters(cluster, each) for each in range(sleeper)}, time.monotonic()
    cluster.restart_peer(sleeper)
    print_catch_up(f"returning phone, open after {time.monotonic() - started_at:.1f} s", cluster, sleeper, others)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--phones", type=int, default=4)
    parser.add_argument("--nights", type=int, default=1)
    parser.add_argument("--updates", type=int, default=40, help="Of each phone in a night.")
    parser.add_argument("--round-period", type=float, default=2.0)
    arguments = parser.parse_args()
    count, period_s = arguments.phones, arguments.round_period
    with tempfile.TemporaryDirectory() as directory, Cluster(directory, round_period_s=period_s) as cluster:
        for index in range(count):
            cluster.start_peer(index, model=create_model())
        for _ in range(arguments.nights):
            run_night(cluster, count, arguments.updates)
        others = {each: read_counters(cluster, each) for each in range(count)}
        cluster.start_peer(count, model=create_model(), adopt=True)
        print_catch_up("new phone", cluster, count, others)
        time.sleep(5 * period_s)
        start = read_counters(cluster, 1)
        time.sleep(10 * period_s)
        print(f"idle: wrote {(read_counters(cluster, 1) - start)['disk_bytes_written'] / 10:.0f} bytes a round")
        first, *rest = (cluster.get_client(each).get_estimate().tensors for each in range(count + 1))
        assert all(np.array_equal(first[name], each[name]) for each in rest for name in first), "the estimates differ"


if __name__ == "__main__":
    main()
