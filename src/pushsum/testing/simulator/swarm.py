"""A simulated swarm under the oracle. The fault search, convergence runs and scripted tests all drive this class."""

import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from pushsum.base.arrays import Buffer, Tensors
from pushsum.base.documents import DocumentKind, SignedDocument
from pushsum.ledger.generations import decode_generation, encode_model
from pushsum.ledger.state import create_state
from pushsum.results import Receipt
from pushsum.settings import SwarmSettings
from pushsum.storage.store import SnapshotPolicy
from pushsum.tensors.schema import TensorSchema
from pushsum.testing.simulator.device import Device
from pushsum.testing.simulator.disk import SimulatedDisk
from pushsum.testing.simulator.documents import sign_document
from pushsum.testing.simulator.history import Client, Generation, History, Version
from pushsum.testing.simulator.marked_workload import find_marker_indexes
from pushsum.testing.simulator.nat import NatTraversal
from pushsum.testing.simulator.network import Host, LinkModel, Network, format_address
from pushsum.testing.simulator.node import NodeConfig, World
from pushsum.testing.simulator.oracle import Oracle
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.workloads import Workload


@dataclass(frozen=True, slots=True)
class SwarmConfig:
    settings: SwarmSettings
    links: LinkModel
    stripe_count: int
    # None runs without disks, which is faster, but allows no restart.
    snapshot_policy: SnapshotPolicy | None
    max_batch_delay_s: float = 0.0


@dataclass(frozen=True, slots=True)
class Backup:
    source: History
    contents: dict[str, bytes]
    version: Version
    documents: dict[DocumentKind, SignedDocument]


class Swarm:
    """Named hosts with at most one device each. The seed of `workload` determines the whole run."""

    def __init__(self, config: SwarmConfig, workload: Workload, scheduler: Scheduler) -> None:
        self.config, self.workload, self.scheduler = config, workload, scheduler
        self.period_s = config.settings.round_period_s
        self.rng = random.Random(f"swarm {workload.seed}")
        self.schema = TensorSchema.from_tensors(workload.get_model(0))
        self.network = Network(scheduler, self.rng, config.links)
        has_disks = config.snapshot_policy is not None
        # Mixing in pairs does not promise that an estimate never magnifies an update.
        marker_indexes = find_marker_indexes(self.schema)[: 0 if config.settings.mixing == "pairs" else None]
        self.oracle = Oracle(scheduler, self.schema.size, marker_indexes, has_disks=has_disks)
        self.hosts: dict[str, NodeConfig] = {}
        self.devices: dict[str, Device] = {}
        self.oracle.list_running = lambda: [each.history for each in self.devices.values() if each.node]
        # Called for a device that has stopped and can be started again.
        self.on_stop: Callable[[Device], None] = lambda device: None
        # The content and the pieces of the last generation.
        self._published: tuple[bytes, tuple[Buffer, ...]] = b"", ()
        self.traversal = NatTraversal(self.network)
        self._world = World(
            scheduler, self.network, self.traversal, self.rng, config.settings, config.max_batch_delay_s
        )
        scheduler.log_event("swarm", config, self.schema)

    def add_host(
        self,
        name: str,
        seed_names: Sequence[str],
        *,
        is_dial_only: bool = False,
        slowdown: float = 1.0,
        nat_kind: str = "none",
    ) -> None:
        self.scheduler.log_event(
            name, f"seeds={seed_names} is_dial_only={is_dial_only} slowdown={slowdown} nat={nat_kind}"
        )
        host = self.network.hosts[name] = Host(name, self.config.links.bytes_per_s / slowdown)
        host.nat_kind = nat_kind
        self.hosts[name] = NodeConfig(host, tuple(map(format_address, seed_names)), is_dial_only, slowdown)

    def add_peer(
        self,
        name: str,
        *,
        model: Tensors | None = None,
        weight: float | None = None,
        adopt: bool = False,
        crash: tuple[str, int] = ("kill", 0),
    ) -> Device:
        """Join on the vacant host `name`, by default with the workload's model and weight."""
        index = len(self.oracle.histories)
        values = self.schema.flatten(model or self.workload.get_model(index))
        client = Client(index, values, weight or self.workload.get_weight(index))
        state = create_state("simulation", self.schema, values.copy(), client.weight, adopt, self.config.stripe_count)
        device = self._add_device(name, self.oracle.add_client(f"{name}/disk{index}", client, state), {})
        self.scheduler.log_event(device.history.name, "join", f"weight={client.weight} adopt={adopt}")
        device.arm_crash(*crash)
        device.start(state)
        return device

    def submit_update(self, name: str, delta: Tensors | None = None, **options: bool) -> Receipt | None:
        """Submit a new update, by default the workload's. `options` are those of `Device.submit_update`."""
        device = self.devices[name]
        client = device.history.client
        values = self.schema.flatten(delta or self.workload.create_update(client.index, client.update_count))
        client.update_count += 1
        update_id = f"{'step' if options.get('as_step') else 'update'}{client.update_count}"
        return device.submit_update(values, update_id, **options)

    def publish_generation(self, name: str, model: Tensors | None = None) -> None:
        """Give the next generation to the peer `name`. Its model has the swarm's schema."""
        model, number = model or self.workload.get_model(0), len(self.oracle.generations) + 1
        self.oracle.generations[number] = Generation(number, self.schema.flatten(model).astype(np.float64))
        self._published = encode_model(model, self.config.stripe_count)
        self.install_generation(name)

    def install_generation(self, name: str) -> None:
        """Give the last generation to the peer `name`, if it answers."""
        content, pieces = self._published
        generation = decode_generation(len(self.oracle.generations), content)
        self.scheduler.log_event(name, "install generation", generation.number)
        device = self.devices[name]
        device.install_document(sign_document(DocumentKind.GENERATION, generation.number, content))
        device.call(lambda core, now: core.announce_generation(generation, now, pieces))

    def destroy_disk(self, name: str) -> None:
        device = self.devices[name]
        self.scheduler.log_event(device.history.name, "destroy")
        device.stop(is_power_lost=self.rng.random() < 0.5)
        self._remove_device(device)

    def take_backup(self, name: str) -> Backup:
        device = self.devices[name]
        self.scheduler.log_event(device.history.name, "backup")
        return Backup(
            device.history, device.disk.get_contents(), device.history.current.copy(), dict(device.documents.newest)
        )

    def restore_backup(self, backup: Backup, name: str) -> Device:
        """Return a stopped device with `backup` on the host `name`, whose own disk is destroyed."""
        if name in self.devices:
            self.destroy_disk(name)
        history = self.oracle.add_copy(f"{name}/disk{len(self.oracle.histories)}", backup.source.client, backup.version)
        self.scheduler.log_event(history.name, "restore", backup.source.name)
        device = self._add_device(name, history, backup.contents)
        device.documents.newest.update(backup.documents)
        return device

    def run_rounds(self, round_count: float, until: Callable[[], object] | None = None) -> bool:
        """Return True, at once, if `until()` becomes true after an event."""
        return self.scheduler.run_for(round_count * self.period_s, until)

    def _add_device(self, name: str, history: History, contents: dict[str, bytes]) -> Device:
        disk, policy = SimulatedDisk(self.rng, history.name, contents), self.config.snapshot_policy
        device = Device(self._world, self.oracle, self.hosts[name], policy, disk, history, self._handle_stop)
        self.devices[name] = device
        return device

    def _handle_stop(self, device: Device) -> None:
        if device.state is None or device.state.has_left:
            self._remove_device(device)
        else:
            self.on_stop(device)

    def _remove_device(self, device: Device) -> None:
        if device.history.is_live:
            device.history.is_live = False
            del self.devices[device.name]
