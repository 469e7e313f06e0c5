"""Simulated peers on existing disks, whose earlier history the simulator's oracle does not know."""

import random

from pushsum.node.core import FINAL_PHASES, PeerCore
from pushsum.settings import SwarmSettings
from pushsum.storage.store import Store
from pushsum.testing.simulator.documents import SimulatedDocuments
from pushsum.testing.simulator.nat import NatTraversal
from pushsum.testing.simulator.network import Host, LinkModel, Network
from pushsum.testing.simulator.node import Node, NodeConfig, World
from pushsum.testing.simulator.scheduler import Scheduler
from tests.storage.support import flatten_tensors

# Later than any start in the fixtures.
WALL_TIME_S = 1.81e9


class SimulatedSwarm:
    def __init__(self, host_names=tuple(f"host{index}" for index in range(9))):
        rng, self.scheduler = random.Random(0), Scheduler()
        self.network = Network(self.scheduler, rng, LinkModel(1e6, 0.05, 1.0))
        self.network.hosts = {name: Host(name, 1e6) for name in host_names}
        self.world = World(self.scheduler, self.network, NatTraversal(self.network), rng, SwarmSettings(), 0.0)

    def start_peer(self, disk, address, seeds=()):
        """A peer without an `address` is dial-only."""
        host = self.network.hosts[address.partition(":")[0]] if address else Host(disk.location, 1e6)
        return SimulatedPeer(self.world, NodeConfig(host, tuple(seeds), address is None), disk)

    def run_rounds(self, round_count):
        self.scheduler.run_for(round_count * self.world.settings.round_period_s)


class SimulatedPeer:
    def __init__(self, world, config, disk):
        self._store = Store(disk)
        self.state = self._store.recover()
        self.documents = SimulatedDocuments()
        self.node = Node(world, config, self, self.state, self._store, WALL_TIME_S + world.scheduler.now)
        self.node.run_batch()

    def stop(self):
        self.node.stop(is_power_lost=False)
        self._store.close()

    def get_estimate(self):
        return flatten_tensors(self.node.run_batch(PeerCore.get_estimate).tensors)

    def run_guarded(self, action):
        result = action()
        if self.node.core.phase in FINAL_PHASES:
            self.stop()
        return result

    def save(self, effects, state):
        self._store.save(effects, state)

    def observe_arrival(self, message):
        pass

    def observe_send(self, message):
        pass
