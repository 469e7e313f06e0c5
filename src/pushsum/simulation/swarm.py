"""A small swarm with settings drawn from a seed, and every fault that the search can inject into it."""

import random
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from pushsum.arrays import Array
from pushsum.ledger.state import create_state
from pushsum.settings import SwarmSettings
from pushsum.simulation.checker import Checker, History, Member, Version
from pushsum.simulation.device import CRASH_KINDS, CheckedNode, Device, DeviceOptions
from pushsum.simulation.disk import SimulatedDisk
from pushsum.simulation.network import Host, LinkModel, MessageFaults, Network
from pushsum.simulation.node import NodeConfig, World, get_address
from pushsum.simulation.scheduler import Scheduler
from pushsum.storage.store import SnapshotPolicy
from pushsum.tensors.schema import TensorSchema

MAX_HOST_COUNT = 8
FIRST_SEED_NAME = "host0"
SLOWDOWN = 10.0
_LINK_BYTES_PER_ROUND = 25e6


@dataclass(frozen=True, slots=True)
class _Backup:
    source: History
    contents: dict[str, bytes]
    version: Version


class Swarm:
    """Hosts with at most one device each. Host 0 always listens, and is a seed of all others."""

    def __init__(self, seed: int, scheduler: Scheduler) -> None:
        self.rng = rng = random.Random(seed)
        self.scheduler = scheduler
        self.checker = Checker()
        self._slow_fraction = rng.choice((0, 0, 0, 0.3))
        self.settings = _draw_settings(rng, has_slow_peers=self._slow_fraction > 0)
        self.devices: dict[str, Device] = {}
        self.departed_devices: list[Device] = []
        self.is_healed = False
        self._values_rng = np.random.default_rng(seed)
        shapes = {f"tensor{index}": rng.choice((1, 3, 16, 70, 300, 300, 1100)) for index in range(rng.randint(1, 3))}
        if rng.random() < 0.03:
            # Large enough for the codec's parity coding.
            shapes["large"] = 9000
        self.schema = TensorSchema.from_tensors({name: np.zeros(size) for name, size in shapes.items()})
        period_s = self.settings.round_period_s
        # An uncompressed share takes this many rounds on a fast link.
        share_rounds = rng.choice((0.001, 0.05, 0.5))
        model_scale = share_rounds * _LINK_BYTES_PER_ROUND / (4 * max(self.schema.size, 64))
        links = LinkModel(period_s * rng.choice((0.005, 0.005, 0.03)), 0.1 * period_s, model_scale)
        self.network = Network(scheduler, rng, links)
        self._world = World(scheduler, self.network, rng, self.settings)
        self._options = DeviceOptions(
            SnapshotPolicy(rng.choice((0.5, 2.0, 8.0)), min_log_bytes=0), rng.choice((0.0, 0.3))
        )
        self._weight_spread = rng.choice((0.0, 1.0, 3.0))
        self._configs = self._draw_configs()
        scheduler.log_event("swarm", self.settings, links, self._options, shapes)
        for config in list(self._configs.values())[: rng.choice((2, 2, 3, 3, 4, 4, 5, 6, MAX_HOST_COUNT))]:
            self._add_member(config, adopt=False)

    def heal(self) -> None:
        """End all faults, and start every stopped peer."""
        self.is_healed = True
        self.network.faults = None
        self.network.set_blocked_routes(set())
        for device in list(self.devices.values()):
            device.may_crash = False
            self._restart(device)
            if device.node is not None:
                device.node.resume()
        self.replace_first_seed()

    def replace_first_seed(self) -> None:
        """Start a new peer on host 0 if it is vacant, so that all peers can find each other."""
        if FIRST_SEED_NAME not in self.devices:
            self._add_member(self._configs[FIRST_SEED_NAME], adopt=False)

    def inject_update(self) -> None:
        """Submit a new update, or retry an earlier one."""
        if (device := self._choose_running()) is None or device.node is None:
            return
        updates = device.history.member.updates
        index = max(0, len(updates) - self.rng.choice((0, 0, 1, 2)))
        delta = updates.setdefault(f"update{index}", self._draw_values())
        device.node.run_step(device.node.submit_update, delta, f"update{index}", index % 3 == 2)

    def inject_crash(self) -> None:
        """Crash a peer within its next operations, or during its next recovery if it is stopped."""
        if device := self._choose_device():
            device.arm_crash(self.rng.choice(CRASH_KINDS), self.rng.randint(1, 30))

    def inject_power_loss(self) -> None:
        if device := self._choose_device():
            device.stop(is_power_lost=True)

    def inject_swarm_restart(self) -> None:
        is_power_lost = self.rng.random() < 0.5
        for device in list(self.devices.values()):
            device.stop(is_power_lost=is_power_lost)

    def inject_pause(self) -> None:
        if node := self._choose_node():
            node.pause()
            self.scheduler.call_later(self._draw_duration(), node.resume)

    def inject_suspend(self) -> None:
        self._hand_over(is_permanent=False)

    def inject_leave(self) -> None:
        self._hand_over(is_permanent=True)

    def inject_join(self) -> None:
        if config := self._choose_vacancy():
            self._add_member(config, adopt=self.rng.random() < 0.5)

    def inject_lost_disk(self) -> None:
        """Destroy a disk. The host may come back with an empty one."""
        if device := self._choose_device():
            self._destroy(device)
            if self.rng.random() < 0.5:
                self._add_member(device.config, adopt=self.rng.random() < 0.5)

    def inject_old_disk(self) -> None:
        """Copy a disk now, and later overwrite the original with the copy."""
        if device := self._choose_device():
            self.scheduler.call_later(self._draw_duration(), self._restore, self._take_backup(device), device.config)

    def inject_clone(self) -> None:
        """Copy a disk now, and later start the copy beside the original."""
        device, config = self._choose_device(), self._choose_vacancy()
        if device and config:
            self.scheduler.call_later(self._draw_duration(), self._restore, self._take_backup(device), config)

    def inject_partition(self) -> None:
        """Split the hosts in two, one way or both, replacing any earlier partition."""
        side = [name for name in self._configs if self.rng.random() < 0.5]
        routes = {(source, destination) for source in side for destination in self._configs if destination not in side}
        is_two_way = self.rng.random() < 0.6
        self.scheduler.log_event("swarm", "partition", side, f"is_two_way={is_two_way}")
        self.network.set_blocked_routes(routes | {route[::-1] for route in routes if is_two_way})
        self.scheduler.call_later(2 * self._draw_duration(), self.network.set_blocked_routes, set())

    def inject_cut(self) -> None:
        if node := self._choose_node():
            for socket in node.sockets.values():
                self.network.cut(socket)

    def inject_message_faults(self) -> None:
        """Draw new rates of message faults."""
        rates = [self.rng.choice((0.0, 0.0, 0.01, 0.08)) for _ in range(5)]
        self.network.faults = MessageFaults(4 * self.settings.round_period_s, *rates)
        self.scheduler.log_event("swarm", self.network.faults)

    def _draw_configs(self) -> dict[str, NodeConfig]:
        rng = self.rng
        bytes_per_s = _LINK_BYTES_PER_ROUND / self.settings.round_period_s
        dial_only_fraction = rng.choice((0, 0, 0.5))
        slowdowns = [SLOWDOWN if rng.random() < self._slow_fraction else 1.0 for _ in range(MAX_HOST_COUNT)]
        hosts = [Host(f"host{index}", bytes_per_s / slowdown) for index, slowdown in enumerate(slowdowns)]
        self.network.hosts = {host.name: host for host in hosts}
        configs = {}
        for index, host in enumerate(hosts):
            seeds = tuple(dict.fromkeys(get_address(seed) for seed in (hosts[0], rng.choice(hosts))))
            is_dial_only = index > 0 and rng.random() < dial_only_fraction
            configs[host.name] = NodeConfig(host, seeds, is_dial_only, slowdowns[index])
            self.scheduler.log_event(host.name, seeds, f"is_dial_only={is_dial_only} slowdown={slowdowns[index]}")
        return configs

    def _draw_values(self) -> Array:
        """Return a dense or sparse vector of float32 or float64."""
        values = self._values_rng.standard_normal(self.schema.size) * self.rng.choice((1.0, 1.0, 1e-3, 30.0))
        if self.rng.random() < 0.2:
            values[self.rng.randrange(len(values)) :] = 0
        return values.astype(self.rng.choice((np.float32, np.float64)))

    def _draw_duration(self) -> float:
        return self.rng.random() * self.rng.choice((0.1, 1, 3, 3, 15)) * self.settings.round_period_s

    def _choose_device(self) -> Device | None:
        return self.rng.choice([*self.devices.values()] or [None])

    def _choose_running(self) -> Device | None:
        return self.rng.choice([device for device in self.devices.values() if device.node] or [None])

    def _choose_node(self) -> CheckedNode | None:
        device = self._choose_running()
        return device.node if device else None

    def _choose_vacancy(self) -> NodeConfig | None:
        return self.rng.choice([config for name, config in self._configs.items() if name not in self.devices] or [None])

    def _create_name(self, config: NodeConfig) -> str:
        return f"{config.host.name}/disk{len(self.checker.histories)}"

    def _add_member(self, config: NodeConfig, *, adopt: bool) -> None:
        member = Member(self._draw_values(), self.rng.lognormvariate(0.0, self._weight_spread))
        state = create_state("simulation", self.schema, member.model.copy(), member.weight, adopt)
        history = self.checker.add_member(self._create_name(config), member, state, adopt=adopt)
        self.scheduler.log_event(history.name, "join", f"weight={member.weight} adopt={adopt}")
        device = self._add_device(config, history, {})
        if self.rng.random() < 0.05:
            device.arm_crash(self.rng.choice(CRASH_KINDS), self.rng.randint(1, 12))
        device.start(state)

    def _add_device(self, config: NodeConfig, history: History, contents: dict[str, bytes]) -> Device:
        disk = SimulatedDisk(self.rng, history.name, contents)
        device = Device(self._world, self.checker, config, self._options, disk, history, self._handle_stop)
        device.may_crash = not self.is_healed
        self.devices[config.host.name] = device
        return device

    def _handle_stop(self, device: Device) -> None:
        if device.stopped_state is None or device.stopped_state.has_left:
            self._remove(device)
        else:
            self.scheduler.call_later(0.0 if self.is_healed else self._draw_duration(), self._restart, device)

    def _restart(self, device: Device) -> None:
        if device.node is None and self.devices.get(device.config.host.name) is device:
            device.start()

    def _hand_over(self, *, is_permanent: bool) -> None:
        if (device := self._choose_running()) and device.node:
            timeout_s = self.rng.choice((0.3, 2, 6)) * self.settings.round_period_s
            device.node.hand_over(timeout_s, device.finish_handover, is_permanent=is_permanent)

    def _destroy(self, device: Device) -> None:
        self.scheduler.log_event(device.history.name, "destroy")
        device.stop(is_power_lost=self.rng.random() < 0.5)
        self._remove(device)

    def _remove(self, device: Device) -> None:
        if self.devices.get(device.config.host.name) is device:
            self.departed_devices.append(self.devices.pop(device.config.host.name))

    def _take_backup(self, device: Device) -> _Backup:
        history = device.history
        self.scheduler.log_event(history.name, "backup")
        return _Backup(history, device.disk.get_contents(), history.current)

    def _restore(self, backup: _Backup, config: NodeConfig) -> None:
        if self.is_healed:
            return
        if device := self.devices.get(config.host.name):
            self._destroy(device)
        history = self.checker.add_copy(self._create_name(config), backup.source, backup.version)
        self.scheduler.log_event(history.name, "restore", backup.source.name)
        self._add_device(config, history, backup.contents).start()


FAULTS: dict[str, Callable[[Swarm], None]] = {
    name.removeprefix("inject_"): method for name, method in vars(Swarm).items() if name.startswith("inject_")
}


def _draw_settings(rng: random.Random, *, has_slow_peers: bool) -> SwarmSettings:
    # The staleness limit must span several periods of the slowest peer.
    staleness_limit_rounds = 40 if has_slow_peers else rng.choice((6, 12, 40))
    return SwarmSettings(
        round_period_s=rng.choice((0.5, 10.0)),
        staleness_limit_rounds=staleness_limit_rounds,
        agreement_tolerance=rng.choice((1e-5, 1e-5, 1e-9)),
        budget_bytes_per_parameter=rng.choice((1.0, 100.0)),
        share_encoding=rng.choice(("lattice", "lattice", "lattice", "float32")),
        mixing=rng.choice(("pairs", "groups")),
        group_size=rng.randint(3, MAX_HOST_COUNT),
    )
