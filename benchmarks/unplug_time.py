"""Measure how long an interrupted job and `Trainer.suspend` take to return, with 5M parameters and default settings.

Each network condition prints one line of JSON. After each run, the directory must open and have every saved update.
"""

import contextlib
import itertools
import json
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

import pushsum
from pushsum.cluster import Cluster
from pushsum.cluster.swarm_directory import issue_credentials

PARAMETER_COUNT = 5_000_000
# Seconds from the start of a run until the interrupt. The first ends the opening.
INTERRUPT_DELAYS_S = (0.5, 4, 9, 14)
SHAPINGS = {"slow": pushsum.Shaping(bandwidth_bits_per_s=2e6, delay_s=0.15)}
rng = np.random.default_rng(0)


def train_model(model, record_metric):
    model["w"][:100_000] += 0.01 * rng.standard_normal(100_000, np.float32)
    record_metric("loss", 1.0)
    return 100


def run_job(path, model, **options):
    def train_round(model, context):
        return train_model(model, context.record_metric)

    return pushsum.run_training_job(path, model, train_round, **options).is_published


def run_trainer(path, model, **options):
    with contextlib.suppress(pushsum.PeerTimeoutError), pushsum.Trainer.join(path, model, **options) as trainer:
        while not trainer.is_interrupted:
            train_model(model, trainer.record_metric)
            trainer.step()
        return trainer.suspend()
    return False


def measure_run(cluster, function, condition, delay_s, model):
    event, interrupted_at, receipts = threading.Event(), [], []
    path, credentials = cluster.directory / "phone", cluster.directory / "phone.credentials"

    def interrupt_run():
        for index in range(2 * (condition == "silent")):
            cluster.pause_peer(index)
        interrupted_at.append(time.monotonic())
        event.set()

    options = {"credentials": credentials, "listen": None, "weight": 100, "shaping": SHAPINGS.get(condition)}
    options |= {"seeds": [cluster.get_address(0)], "on_update": lambda _, receipt: receipts.append(receipt)}
    threading.Timer(delay_s, interrupt_run).start()
    is_published = function(path, model, interrupt_event=event, settings=pushsum.TrainerSettings(1), **options)
    duration_s = time.monotonic() - interrupted_at[0]
    for index in range(2 * (condition == "silent")):
        cluster.resume_peer(index)
    with pushsum.Peer(path, credentials=credentials, listen=None) as peer:
        assert all(peer.get_receipt(each.update_id) for each in receipts)
    return round(duration_s, 2), is_published


def main():
    model = {"w": rng.standard_normal(PARAMETER_COUNT, np.float32)}
    with tempfile.TemporaryDirectory() as directory, Cluster(directory) as cluster:
        for index in range(2):
            cluster.start_peer(index, model=model)
        issue_credentials(cluster.swarm_directory, "phone", credentials := Path(directory, "phone.credentials"))
        options = {"credentials": credentials, "listen": None, "seeds": [cluster.get_address(0)], "adopt": True}
        pushsum.Peer(Path(directory, "phone"), model=model, **options).suspend(60)
        for condition, function in itertools.product(("healthy", "silent", "slow"), (run_job, run_trainer)):
            runs = [measure_run(cluster, function, condition, delay_s, model) for delay_s in INTERRUPT_DELAYS_S]
            result = {"network": condition, "call": function.__name__, "durations_s": [each[0] for each in runs]}
            print(json.dumps(result | {"published_count": sum(each[1] for each in runs)}), flush=True)


if __name__ == "__main__":
    main()
