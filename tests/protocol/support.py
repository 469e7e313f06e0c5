"""Shorthands for scripting the simulator. Its oracle checks every batch of every story, whatever the test asserts."""

import numpy as np

from pushsum.mixing.coordinator.role import Role
from pushsum.settings import SwarmSettings
from pushsum.storage.store import SnapshotPolicy
from pushsum.testing.simulator.marked_workload import MarkedWorkload
from pushsum.testing.simulator.network import LinkModel
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.swarm import Swarm, SwarmConfig
from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from pushsum.testing.simulator.traffic import list_payloads
from pushsum.testing.workloads import Workload
from pushsum.wire.messages import Delivery, MaskedUpload


class FixedWorkload(Workload):
    """Peer number i joins with `models[i]`, or with the last one, and a weight of 1."""

    def __init__(self, *models):
        super().__init__(len(models), 1, seed=0)
        self.models = models

    def get_model(self, peer_index):
        return self.models[min(peer_index, len(self.models) - 1)]

    def get_weight(self, peer_index):
        return 1.0


def create_swarm(names, *, size=8, stripe_count=2, workload=None, seed=0, **settings):
    """Return a converged swarm whose peers joined with a weight of 1 and, unless `workload` is given, with w = 1."""
    config = SwarmConfig(SwarmSettings(**settings), LinkModel(2.5e6, 0.05, 1.0), stripe_count, SnapshotPolicy(), 0.01)
    swarm = Swarm(config, workload or MarkedWorkload({"w": size}, "float64", 1, seed), Scheduler())
    for name in names:
        add_peer(swarm, name, value=None if workload else 1.0)
    if names:
        wait_for_convergence(swarm)
    return swarm


def add_peer(swarm, name, value=1.0, *, seeds=None, is_dial_only=False, slowdown=1.0, nat_kind="none", **options):
    if name not in swarm.hosts:
        listeners = [each for each, host in swarm.hosts.items() if host.is_public]
        swarm.add_host(name, seeds or listeners[:3], is_dial_only=is_dial_only, slowdown=slowdown, nat_kind=nat_kind)
    model = None if value is None else fill_tensor(swarm.workload.get_model(0), value)
    return swarm.add_peer(name, model=model, **options)


def fill_tensor(tensors, value):
    return tensors | {"w": np.full(tensors["w"].shape, value, np.float64)}


def submit_update(swarm, name, value, **options):
    """Add `value` to every element of w, and 1 to a marker."""
    return swarm.submit_update(name, fill_tensor(swarm.workload.create_update(0), value), **options)


def assert_converges_to(swarm, expected_value, names=None):
    round_count = wait_for_convergence(swarm, names)
    for name in names or swarm.devices:
        estimate = swarm.devices[name].get_estimate()
        assert estimate.is_current
        assert np.sqrt(np.mean((estimate.tensors["w"] - expected_value) ** 2)) <= 1e-3 * abs(expected_value)
    return round_count


def wait_until(swarm, condition, max_rounds=10):
    assert swarm.run_rounds(max_rounds, condition)


def wait_for_delivery(swarm, kind, *, is_lost):
    """Run until a share of `kind` is committed and sent. Return the names of its sender and its receiver."""
    ends = []

    def watch_message(sender, receiver, message):
        if not ends and isinstance(message, Delivery | MaskedUpload) and kind in dict(list_payloads(message)):
            ends.extend([sender, receiver])
            return None if is_lost else message
        return message

    swarm.network.intercept = watch_message
    wait_until(swarm, lambda: ends)
    swarm.network.intercept = None
    return ends


def list_owners(swarm):
    return [name for name, device in swarm.devices.items() if device.node and device.get_status().owned_stripe_count]


def get_protocol(swarm, name):
    return swarm.devices[name].node.core._protocol


def find_name(swarm, peer_id):
    return next(name for name, device in swarm.devices.items() if device.state.ledger.peer_id == peer_id)


def find_coordinator(swarm, name):
    return find_name(swarm, get_protocol(swarm, name).mixer.configuration.coordinator.peer_id)


def get_contact(swarm, observer, name):
    """Return the peer `name` as `observer`, which must be connected to it, knows it."""
    return get_protocol(swarm, observer).connections.get_by_peer_id(swarm.devices[name].state.ledger.peer_id).contact


def send_message(swarm, sender, receiver, message):
    connections = get_protocol(swarm, sender).connections
    connection = connections.get_by_peer_id(swarm.devices[receiver].state.ledger.peer_id)
    swarm.devices[sender].call(lambda core, now: connections.send(connection, message))


def find_non_owner(swarm):
    return min(swarm.devices.keys() - list_owners(swarm))


def restart_peer(swarm, name, **options):
    swarm.devices[name].stop(is_power_lost=True)
    swarm.devices[name].start(**options)


def sum_counter(swarm, counter_name):
    return sum(device.get_status().counters.get(counter_name, 0) for device in swarm.devices.values())


def start_group(mixer, others=(), owner_ids=()):
    """Make the peer of `mixer` the coordinator of `others`, whatever its role."""
    mixer.formation.role = Role.COORDINATOR
    mixer.formation._start_group(mixer._describe_self(), others, owner_ids)


def set_owner(swarm, name):
    """Make the coordinator of `name` assign all stripes to it."""
    coordinator, state = find_coordinator(swarm, name), swarm.devices[name].state
    role_state = get_protocol(swarm, coordinator).mixer.formation._role_state
    role_state._owner_ids, role_state._is_changed = [state.ledger.peer_id] * state.stripe_count, True
    wait_until(swarm, lambda: swarm.devices[name].get_status().owned_stripe_count)
    swarm.run_rounds(2)
