"""The convergence simulation measures against the receipts, on links that behave as configured."""

import dataclasses
import random

import numpy as np
import pytest
from pushsum.simulation.network import Host, LinkModel, Network
from pushsum.simulation.scheduler import Scheduler

from pushsum.protocol.messages import EstimateReply
from pushsum.simulation.convergence import ConvergenceConfig, ConvergenceSimulation, simulate_convergence
from pushsum.testing.workloads import create_workload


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
    network = Network(scheduler, random.Random(0), LinkModel(0.05, 1.0, model_scale=5000))
    receiver = RecordingProcess(scheduler)
    network.hosts = {name: Host(name, 2.5e6, listener=receiver) for name in "abc"}
    sockets = [network.dial(RecordingProcess(scheduler), network.hosts["a"], 1, f"{name}:1") for name in "bc"]
    scheduler.run_for(1)
    network.set_blocked_routes({("a", "b"), ("a", "c")})
    for socket in sockets:
        network.send(socket, EstimateReply(np.ones(1000, np.float32)))
    scheduler.run_for(99)
    network.set_blocked_routes(set())
    scheduler.run_for(100)
    # Two messages of 20 MB each at 2.5 MB/s.
    assert receiver.arrival_times == pytest.approx([116, 116], abs=0.1)
    assert receiver.progress_count >= 30


def test_reported_error_is_the_distance_from_the_weighted_average():
    simulation = ConvergenceSimulation(ConvergenceConfig(peer_count=12, parameter_count=256, warmup_rounds=3))
    result = simulation.run(lambda round_index, error: None)
    workload = create_workload("reference", 12, 256, 0)
    flatten = simulation.nodes[0].core.state.schema.flatten
    contributions = [flatten(workload.get_model(i)) + flatten(workload.create_update(i)) for i in range(12)]
    target = np.average(contributions, axis=0, weights=[workload.get_weight(i) for i in range(12)])
    estimates = [flatten(node.core.get_estimate(node.now).tensors) for node in simulation.nodes.values()]
    error = max(np.linalg.norm(estimate - target) for estimate in estimates) / np.linalg.norm(target)
    assert error <= 1e-3
    assert result.errors[-1] == pytest.approx(error, rel=1e-2)
    assert result.errors[result.rounds - 2] > 1e-3 >= result.errors[result.rounds - 1]


def test_swarm_with_churn_and_dial_only_peers_converges_reproducibly():
    config = ConvergenceConfig(
        peer_count=20, parameter_count=256, dial_only_fraction=0.3, churn_per_hour=5.0, churn_rounds=10, warmup_rounds=3
    )
    first, second = (dataclasses.replace(simulate_convergence(config), cpu_ms_per_peer_round=0) for _ in range(2))
    assert first.rounds <= 60
    assert first == second
