"""The convergence simulation measures against the receipts, on links that behave as configured."""

import dataclasses
import random

import numpy as np
import pytest

from pushsum.overlay.effects import Dial
from pushsum.testing.simulator.convergence import (
    ConvergenceConfig,
    create_swarm,
    measure_convergence,
    simulate_convergence,
)
from pushsum.testing.simulator.network import Host, LinkModel, Network
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.traffic import TrafficClassifier
from pushsum.testing.workloads import create_workload
from pushsum.wire.messages.calls import ChunkReply, ChunkRequest, PayloadReference


class RecordingProcess:
    def __init__(self, scheduler):
        self.scheduler = scheduler
        self.arrival_times = []
        self.progress_count = 0

    def handle_connected(self, socket):
        socket.connection_id = 1

    def handle_message(self, socket, message):
        self.arrival_times.append(self.scheduler.now)

    def handle_progress(self, socket):
        self.progress_count += 1


def test_concurrent_transfers_share_the_uplink_and_stall_in_a_partition():
    scheduler = Scheduler()
    links = LinkModel(2.5e6, 0.05, 1.0, model_scale=5000)
    network = Network(scheduler, random.Random(0), links, TrafficClassifier().list_payloads)
    receiver = RecordingProcess(scheduler)
    network.hosts = {name: Host(name, 2.5e6, listener=receiver) for name in "abc"}
    sockets = [
        network.dial(RecordingProcess(scheduler), network.hosts["a"], Dial(1, f"{name}:1", False)) for name in "bc"
    ]
    scheduler.run_for(1)
    network.set_partition("a", is_one_way=True)
    for socket in sockets:
        network.send(socket, ChunkReply(ChunkRequest(PayloadReference(bytes(16), 4000), 0), bytes(4000)))
    scheduler.run_for(99)
    network.heal()
    scheduler.run_for(100)
    # Two messages of 20 MB each at 2.5 MB/s.
    assert receiver.arrival_times == pytest.approx([116, 116], abs=0.1)
    assert receiver.progress_count >= 30


def test_reported_error_is_the_distance_from_the_weighted_average():
    config = ConvergenceConfig(12, 256, warmup_rounds=3, tracking_rounds=0, full_parameter_count=100_000)
    swarm = create_swarm(config)
    result = measure_convergence(swarm, config, lambda round_index, error: None)
    workload = create_workload("reference", 12, 256, 0)
    flatten = swarm.schema.flatten
    contributions = [flatten(workload.get_model(i)) + flatten(workload.create_update(i)) for i in range(12)]
    target = np.average(contributions, axis=0, weights=[workload.get_weight(i) for i in range(12)])
    estimates = [flatten(device.get_estimate().tensors) for device in swarm.devices.values()]
    error = max(np.linalg.norm(estimate - target) for estimate in estimates) / np.linalg.norm(target)
    assert error <= 1e-3
    assert result.errors[-1] == pytest.approx(error, rel=1e-2)
    assert [error <= 1e-3 for error in result.errors].index(True) == result.rounds - 1


def test_bytes_by_kind_match_the_peers_own_counters():
    result = simulate_convergence(ConvergenceConfig(8, 1000, warmup_rounds=3, full_parameter_count=100_000))
    model_bytes = [result.mean_bytes_by_kind[kind] for kind in ("upload", "block")]
    assert min(model_bytes) > 0
    assert sum(model_bytes) == pytest.approx(100 * result.counters["payload_bytes_sent"], rel=0.02)
    assert sum(result.mean_bytes_by_kind.values()) == pytest.approx(result.mean_bytes_sent)
    assert 0 < result.tracking["median_error"] <= result.tracking["worst_error"]
    assert result.tracking["current_fraction"] == 1


def test_swarm_with_churn_and_dial_only_peers_converges_reproducibly():
    config = ConvergenceConfig(
        peer_count=12,
        parameter_count=256,
        full_parameter_count=100_000,
        dial_only_fraction=0.3,
        churn_per_hour=5.0,
        churn_rounds=10,
        warmup_rounds=3,
    )
    first, second = (dataclasses.replace(simulate_convergence(config), cpu_ms_per_peer_round=0) for _ in range(2))
    assert first.rounds <= 60
    assert first == second
