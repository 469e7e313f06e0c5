"""Shorthands for scripting the simulator. With a marked workload, its oracle checks every batch of every test."""

from dataclasses import replace

import numpy as np

from pushsum.settings import SwarmSettings
from pushsum.storage.store import SnapshotPolicy
from pushsum.testing.simulator.marked_workload import MarkedWorkload
from pushsum.testing.simulator.network import LinkModel
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.swarm import Swarm, SwarmConfig
from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from pushsum.testing.workloads import Workload


class FixedWorkload(Workload):
    """Peer number i joins with `models[i]`, or with the last one, and a weight of 1. It has no markers."""

    def __init__(self, *models):
        super().__init__(len(models), 1, seed=0)
        self.models = models

    def get_model(self, peer_index):
        return self.models[min(peer_index, len(self.models) - 1)]

    def get_weight(self, peer_index):
        return 1.0


def create_swarm(
    names, *, size=8, stripe_count=2, marker_count=256, workload=None, seed=0, checks_steps=False, **settings
):
    """Return a converged swarm whose peers joined with a weight of 1 and, unless `workload` is given, with w = 1."""
    config = SwarmConfig(SwarmSettings(**settings), LinkModel(2.5e6, 0.05, 1.0), stripe_count, SnapshotPolicy(), 0.01)
    marked = MarkedWorkload({"w": size}, "float64", 1, seed, stripe_count=stripe_count, marker_count=marker_count)
    swarm = Swarm(replace(config, checks_steps=checks_steps), workload or marked, Scheduler())
    for name in names:
        add_peer(swarm, name, value=None if workload else 1.0)
    if names:
        wait_for_convergence(swarm)
    return swarm


def add_peer(swarm, name, value=1.0, *, seeds=None, **options):
    host_keys = options.keys() & {"is_dial_only", "slowdown", "link_slowdown", "nat_kind"}
    host_options = {key: options.pop(key) for key in host_keys}
    if name not in swarm.hosts:
        listeners = [each for each, host in swarm.hosts.items() if host.is_public]
        swarm.add_host(name, seeds or listeners[:3], **host_options)
    model = None if value is None else fill_tensor(swarm.workload.get_model(0), value)
    return swarm.add_peer(name, model=model, **options)


def fill_tensor(tensors, value):
    return tensors | {"w": np.full(tensors["w"].shape, value, np.float64)}


def submit_update(swarm, name, value, **options):
    """Add `value` to every element of w. `options` are those of `Swarm.submit_update`."""
    return swarm.submit_update(name, fill_tensor(swarm.workload.create_update(0), value), **options)


def assert_converges_to(swarm, expected_value, names=None):
    round_count = wait_for_convergence(swarm, names)
    for device in [swarm.devices[name] for name in names] if names else swarm.list_running():
        estimate = device.get_estimate()
        assert estimate.is_current
        assert np.sqrt(np.mean((estimate.tensors["w"] - expected_value) ** 2)) <= 1e-3 * abs(expected_value)
    return round_count


def wait_until(swarm, condition, max_rounds=10):
    assert swarm.run_rounds(max_rounds, condition)


def wait_for_delivery(swarm, kind, *, is_lost):
    """Run until model data of `kind`, one of `TRAFFIC_KINDS`, is sent. Return the names of its sender and receiver."""
    ends = []

    def watch_message(sender, receiver, message):
        if not ends and dict(swarm.traffic.list_payloads(message)).get(kind):
            ends.extend([sender, receiver])
            return None if is_lost else message
        return message

    swarm.network.intercept = watch_message
    wait_until(swarm, lambda: ends)
    swarm.network.intercept = None
    return ends


def are_published(swarm, names):
    return all(swarm.devices[each].node.core.node.engine.is_update_published(1) for each in names)


def list_owners(swarm):
    return [device.name for device in swarm.list_running() if device.get_status().owned_stripe_count]


def find_non_owner(swarm):
    return min(swarm.devices.keys() - list_owners(swarm))


def get_node(swarm, name):
    """Return the `ShareNode` of the running peer `name`, which has its engine and its overlay."""
    return swarm.devices[name].node.core.node


def get_peer_id(swarm, name):
    return swarm.devices[name].state.replica.peer_id


def find_name(swarm, peer_id):
    return next(name for name in swarm.devices if get_peer_id(swarm, name) == peer_id)


def get_connection(swarm, observer, name):
    return get_node(swarm, observer).overlay.connections.get_by_peer_id(get_peer_id(swarm, name))


def get_contact(swarm, observer, name):
    """Return the peer `name` as `observer`, which must be connected to it, knows it."""
    return get_connection(swarm, observer, name).contact


def send_message(swarm, sender, receiver, message):
    connection = get_connection(swarm, sender, receiver)
    swarm.devices[sender].call(lambda core, now: core.node.overlay.connections.send(connection, message))


def restart_peer(swarm, name, **options):
    swarm.devices[name].stop(is_power_lost=True)
    swarm.devices[name].start(**options)


def sum_counter(swarm, counter_name):
    return sum(device.get_status().counters.get(counter_name, 0) for device in swarm.list_running())
