"""A simulated swarm. The fault search, convergence runs and scripted tests all drive this class."""

import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from pushsum.accounts.layout import split_model
from pushsum.base.arrays import Buffer, Tensors
from pushsum.base.documents import DocumentKind, SignedDocument
from pushsum.codec.generations import decode_generation, encode_model
from pushsum.peer import core_factory
from pushsum.results import Receipt
from pushsum.settings import SwarmSettings
from pushsum.storage.store import SnapshotPolicy
from pushsum.tensors.schema import TensorSchema
from pushsum.testing.simulator.announcements import FaultTimes
from pushsum.testing.simulator.coefficients import ReadingRules
from pushsum.testing.simulator.device import Device, Environment
from pushsum.testing.simulator.disk import SimulatedDisk
from pushsum.testing.simulator.documents import sign_document
from pushsum.testing.simulator.history import Client, History, Target, Update
from pushsum.testing.simulator.marked_workload import Markers
from pushsum.testing.simulator.nat import NatTraversal
from pushsum.testing.simulator.network import Host, LinkModel, Network, format_address
from pushsum.testing.simulator.node import NodeConfig, World
from pushsum.testing.simulator.oracle import Oracle
from pushsum.testing.simulator.scaling import override_sizes
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.seed_device import SeedDevice
from pushsum.testing.simulator.step_oracle import StepOracle
from pushsum.testing.simulator.traffic import TrafficClassifier
from pushsum.testing.workloads import Workload
from pushsum.wire.messages.calls import CHUNK_SIZE_BYTES


@dataclass(frozen=True, slots=True)
class SwarmConfig:
    settings: SwarmSettings
    links: LinkModel
    stripe_count: int
    # None runs without disks, which is faster, but allows no restart.
    snapshot_policy: SnapshotPolicy | None
    max_batch_delay_s: float = 0.0
    # A lower value makes the payloads of a small model travel in chunks, as those of a large one do.
    chunk_size_bytes: int = CHUNK_SIZE_BYTES
    # Whether a `StepOracle` runs. It needs markers and uncompressed steps, and does not follow the fractions of pairs.
    checks_steps: bool = False


@dataclass(frozen=True, slots=True)
class Backup:
    history: History
    contents: dict[str, bytes]
    inode_numbers: dict[str, int]
    documents: dict[DocumentKind, SignedDocument]


class Swarm:
    """Named hosts with at most one device each. The seed of `workload` determines the whole run.

    If the workload's model has markers in every stripe, each join and update gets one, and `oracle` checks the peers.
    """

    def __init__(self, config: SwarmConfig, workload: Workload, scheduler: Scheduler) -> None:
        self.config, self.workload, self.scheduler = config, workload, scheduler
        self.rng = random.Random(f"swarm {workload.seed}")
        self.schema = TensorSchema.from_tensors(workload.get_model(0))
        self.traffic = TrafficClassifier()
        self.network = Network(scheduler, self.rng, config.links, self.traffic.list_payloads)
        self.traversal = NatTraversal(self.network)
        with override_sizes(config.stripe_count):
            stripes = split_model(self.schema)
        self.markers = Markers(self.schema, stripes)
        self.target = Target(self.schema.size)
        settings = config.settings
        rules = ReadingRules(settings.agreement_tolerance, settings.mixing == "pairs")
        self.oracle = Oracle(stripes, self.markers, rules, self.target.models[0]) if self.markers.count else None
        fault_times = FaultTimes(self.network, settings.round_period_s)
        self.step_oracle = StepOracle(stripes, self.markers, fault_times, scheduler) if config.checks_steps else None
        self.hosts: dict[str, NodeConfig] = {}
        self.devices: dict[str, Device] = {}
        self.seeds: dict[str, SeedDevice] = {}
        # Of every disk that the swarm has had.
        self.histories: list[History] = []
        # Called for a device that has stopped and can be started again.
        self.on_stop: Callable[[Device], None] = lambda device: None
        # The content and the pieces of the last generation.
        self._published: tuple[bytes, tuple[Buffer, ...]] = b"", ()
        world = World(scheduler, self.network, self.traversal, self.rng, settings, config.max_batch_delay_s)
        self._environment = Environment(
            world,
            self.target,
            self.oracle,
            self.step_oracle,
            config.snapshot_policy,
            config.stripe_count,
            config.chunk_size_bytes,
            self._handle_stop,
        )
        scheduler.log_event("swarm", config, f"parameter_count={self.schema.size}")

    @property
    def period_s(self) -> float:
        return self.config.settings.round_period_s

    @property
    def generation_number(self) -> int:
        return len(self.target.models) - 1

    def add_host(
        self,
        name: str,
        seed_names: Sequence[str],
        *,
        is_dial_only: bool = False,
        slowdown: float = 1.0,
        link_slowdown: float = 1.0,
        nat_kind: str = "none",
    ) -> None:
        """`slowdown` slows the host's timers and its link, and `link_slowdown` only its link."""
        speed = f"slowdown={slowdown} link_slowdown={link_slowdown}"
        self.scheduler.log_event(name, f"seeds={seed_names} is_dial_only={is_dial_only} {speed} nat={nat_kind}")
        total_slowdown = slowdown * link_slowdown
        host = self.network.hosts[name] = Host(name, self.config.links.bytes_per_s / total_slowdown)
        host.nat_kind = nat_kind
        if self.step_oracle is not None:
            self.step_oracle.faults.slowdown = max(self.step_oracle.faults.slowdown, total_slowdown)
        self.hosts[name] = NodeConfig(
            host, tuple(map(format_address, seed_names)), is_dial_only, slowdown, link_slowdown
        )

    def add_seed(self, name: str, seed_names: Sequence[str] = (), bytes_per_s: float = 125e6) -> SeedDevice:
        """Start a dedicated seed on the new host `name`, whose link has `bytes_per_s`."""
        self.add_host(name, seed_names)
        self.hosts[name].host.bytes_per_s = bytes_per_s
        seed = self.seeds[name] = SeedDevice(self._environment.world, self.hosts[name])
        seed.start()
        return seed

    def add_peer(
        self,
        name: str,
        *,
        model: Tensors | None = None,
        weight: float | None = None,
        adopt: bool = False,
        has_budget: bool = False,
        crash: tuple[str, int] = ("kill", 0),
    ) -> Device:
        """Join on the vacant host `name`, by default with the workload's model and weight."""
        index = len(self.histories)
        values = self.markers.stamp(self.schema.flatten(model or self.workload.get_model(index)))
        client = Client(index, values, weight or self.workload.get_weight(index))
        if self.oracle is not None:
            self.oracle.add_client(client)
        with override_sizes(self.config.stripe_count):
            state = core_factory.create_state(
                "simulation", self.schema, values.copy(), client.weight, adopt=adopt, rng=self.rng
            )
        device = self._add_device(name, History(f"{name}/disk{index}", client), {})
        self.scheduler.log_event(device.history.name, "join", f"weight={client.weight} adopt={adopt}")
        device.has_budget = has_budget
        device.arm_crash(*crash)
        device.start(state)
        return device

    def submit_update(
        self,
        name: str,
        delta: Tensors | None = None,
        *,
        as_step: bool = False,
        step_weight: float | None = None,
        has_base: bool = False,
    ) -> Receipt | None:
        """Submit a new update, by default the workload's. Return None if the peer refuses it or does not answer.

        With `has_base`, its base is the estimate that `Device.get_estimate` last returned.
        """
        device = self.devices[name]
        if device.node is None or device.node.is_paused:
            return None
        client = device.history.client
        values = self.schema.flatten(delta or self.workload.create_update(client.index, client.update_count))
        client.update_count += 1
        step_weight = step_weight or (client.weight if as_step else None)
        update_id = f"{'step' if step_weight else 'update'}{client.update_count}"
        return device.submit_update(Update(update_id, self.markers.stamp(values), step_weight), has_base=has_base)

    def submit_zero_update(self, name: str) -> Receipt | None:
        """Submit an update of zeros, which uses no marker."""
        client = self.devices[name].history.client
        client.update_count += 1
        return self.devices[name].submit_update(Update(f"update{client.update_count}", np.zeros(self.schema.size)))

    def publish_generation(self, name: str, model: Tensors | None = None) -> None:
        """Give the next generation to the peer `name`. Its model has the swarm's schema."""
        values = self.markers.clear(self.schema.flatten(model or self.workload.get_model(0)))
        self.target.add_generation(values)
        if self.oracle is not None:
            self.oracle.add_generation(self.target.models[-1])
        self._published = encode_model(self.schema.unflatten(values), self.config.stripe_count)
        self.install_generation(name)

    def install_generation(self, name: str) -> None:
        """Give the last generation to the peer `name`, if it answers."""
        content, pieces = self._published
        generation = decode_generation(self.generation_number, content)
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
        history = device.history.copy(f"backup of {device.history.name}")
        if self.oracle is not None:
            self.oracle.record_backup(history, device.history)
        if self.step_oracle is not None:
            self.step_oracle.record_copy(device.history)
        return Backup(
            history, device.disk.get_contents(), device.disk.get_inode_numbers(), dict(device.documents.newest)
        )

    def restore_backup(self, backup: Backup, name: str, *, keeps_identity: bool = False) -> Device:
        """Return a stopped device with `backup` on the host `name`, whose own disk is destroyed.

        With `keeps_identity`, its files are not copies, and so the peer cannot tell the restore from a crash.
        """
        if name in self.devices:
            self.destroy_disk(name)
        history = backup.history.copy(f"{name}/disk{len(self.histories)}")
        if self.oracle is not None:
            self.oracle.record_restore(history, backup.history)
        self.scheduler.log_event(history.name, "restore", backup.history.name)
        device = self._add_device(name, history, backup.contents)
        device.disk.set_inode_numbers(backup.inode_numbers if keeps_identity else {})
        device.documents.newest.update(backup.documents)
        return device

    def list_running(self) -> list[Device]:
        """Return the devices whose peers answer."""
        return [each for each in self.devices.values() if each.node is not None and not each.node.is_paused]

    def run_rounds(self, round_count: float, until: Callable[[], object] | None = None) -> bool:
        """Return True, at once, if `until()` becomes true after an event."""
        return self.scheduler.run_for(round_count * self.period_s, until)

    def _add_device(self, name: str, history: History, contents: dict[str, bytes]) -> Device:
        assert name not in self.devices, f"the host {name} already has a device"
        device = Device(self._environment, self.hosts[name], SimulatedDisk(self.rng, history.name, contents), history)
        self.devices[name] = device
        self.histories.append(history)
        return device

    def _handle_stop(self, device: Device) -> None:
        if device.state is None or device.state.has_left:
            device.history.has_left = device.state is not None
            self._remove_device(device)
        else:
            self.on_stop(device)

    def _remove_device(self, device: Device) -> None:
        if device.history.is_live:
            device.history.is_live = False
            del self.devices[device.name]
