"""The fault schedule: every fault that can be injected into a swarm, at random targets, and their healing."""

from collections import Counter
from collections.abc import Callable, Mapping
from typing import Any

from pushsum.node.handover import Throttle
from pushsum.testing.simulator.device import CRASH_KINDS, Device
from pushsum.testing.simulator.handover_monitor import HandoverMonitor
from pushsum.testing.simulator.network import MessageFaults
from pushsum.testing.simulator.swarm import Backup, Swarm
from pushsum.testing.simulator.traffic import TRAFFIC_KINDS, list_payloads
from pushsum.wire.messages import CoordinatorReport, Message

_DAY_S = 86400.0


class FaultSchedule:
    """Each `inject_` method is one fault, and gets a random device. A stopped peer restarts after a random time."""

    def __init__(self, swarm: Swarm) -> None:
        self.counts: Counter[str] = Counter()
        self._swarm, self._rng, self._network = swarm, swarm.rng, swarm.network
        self._is_healed = False
        # No peer restarts before this time.
        self._return_time = 0.0
        # When a connection was last cut or lost its NAT mapping.
        self._broken_at = 0.0
        swarm.on_stop = lambda device: self._call_later(self._draw_rounds(), self._restart, device)

    def run_faults(self, rates: Mapping[str, float], round_count: float) -> None:
        """Run the swarm, and inject each fault at its mean rate per round."""
        while (gap_rounds := self._rng.expovariate(sum(rates.values()))) < round_count:
            self._swarm.run_rounds(gap_rounds)
            round_count -= gap_rounds
            if devices := list(self._swarm.devices.values()):
                name, device = self._rng.choices(list(rates), list(rates.values()))[0], self._rng.choice(devices)
                self._swarm.scheduler.log_event(device.name, "inject", name)
                self.counts[name] += 1
                FAULTS[name](self, device)
        self._swarm.run_rounds(round_count)

    def heal_swarm(self) -> None:
        """End all faults, and start every stopped peer."""
        self._swarm.scheduler.log_event("swarm", "heal")
        self._is_healed, self._return_time = True, 0.0
        self._network.heal()
        self._swarm.on_stop = lambda device: self._swarm.scheduler.call_later(0.0, self._restart, device)
        for device in list(self._swarm.devices.values()):
            device.arm_crash("kill", 0)
            self._restart(device)
            if device.node is not None:
                device.node.throttle = Throttle.NONE
                device.node.resume()

    def inject_update(self, device: Device) -> None:
        """Submit a new update, or retry an earlier one."""
        rng, updates = self._rng, device.history.client.updates
        if updates and rng.random() < 0.3:
            update_id = rng.choice(list(updates)[-2:])
            device.submit_update(updates[update_id], update_id, as_step=update_id.startswith("step"))
        else:
            self._swarm.submit_update(device.name, as_step=rng.random() < 0.3, has_base=rng.random() < 0.3)

    def inject_training(self, _: Device) -> None:
        """Every peer saves an update in each of the next rounds."""
        round_count = self._rng.randint(2, 6)
        for device in self._swarm.devices.values():
            self._schedule_updates(device, round_count)

    def inject_crash(self, device: Device) -> None:
        """Crash a peer within its next operations, or during its next recovery if it is stopped."""
        device.arm_crash(self._rng.choice(CRASH_KINDS), self._rng.randint(1, 30))

    def inject_power_loss(self, device: Device) -> None:
        device.stop(is_power_lost=True)

    def inject_swarm_restart(self, _: Device) -> None:
        is_power_lost = self._rng.random() < 0.5
        for device in list(self._swarm.devices.values()):
            device.stop(is_power_lost=is_power_lost)

    def inject_pause(self, device: Device, round_count: float | None = None) -> None:
        if device.node is not None:
            device.node.is_paused = True
            self._call_later(round_count or self._draw_rounds(), device.node.resume)

    def inject_sleep(self, device: Device) -> None:
        """Stop the process and its radio. On waking, the application submits an update on its old base."""
        device.get_estimate()
        self.inject_pause(device, round_count := self._isolate(device))
        self._call_later(round_count, self._submit_if_live, device, True)

    def inject_offline_restart(self, device: Device) -> None:
        device.get_estimate()
        self._call_later(self._rng.random() * self._isolate(device), self._submit_if_live, device, True)
        device.stop(is_power_lost=self._rng.random() < 0.5)

    def inject_offline_training(self, device: Device) -> None:
        self._schedule_updates(device, int(self._isolate(device)))

    def inject_suspend(self, device: Device) -> None:
        if timeout_rounds := self._rng.choice((0.3, 2, None)):
            device.hand_over(timeout_rounds * self._swarm.period_s, is_permanent=False)
        else:
            self._monitor_handover(device, is_permanent=False)

    def inject_mass_suspend(self, _: Device) -> None:
        """90% of the peers save an update and suspend within two rounds, and return together."""
        devices, period_s = list(self._swarm.devices.values()), self._swarm.period_s
        self._return_time = self._swarm.scheduler.now + self._rng.uniform(5, 12) * period_s

        def run_session(device: Device) -> None:
            self._submit_if_live(device, False)
            self._monitor_handover(device, is_permanent=False)

        for device in self._rng.sample(devices, len(devices) * 9 // 10):
            self._call_later(2 * self._rng.random(), run_session, device)

    def inject_dormancy(self, device: Device) -> None:
        """The peer's budget runs out after an update, and sometimes its reserve does before it has handed over."""
        node, round_count = device.node, self._draw_absence_rounds()

        def set_throttle(throttle: Throttle) -> None:
            if node is not None:
                node.throttle = throttle
                node.run_batch()

        self._submit_if_live(device, False)
        set_throttle(Throttle.HAND_OVER)
        if self._rng.random() < 0.3:
            self._call_later(min(2, round_count) * self._rng.random(), set_throttle, Throttle.DISCONNECT)
        self._call_later(round_count, set_throttle, Throttle.NONE)

    def inject_leave(self, device: Device) -> None:
        self._monitor_handover(device, is_permanent=True)

    def inject_leave_timeout(self, device: Device) -> None:
        device.hand_over(2 * self._rng.random() ** 2 * self._swarm.period_s, is_permanent=True)

    def inject_join(self, _: Device) -> None:
        if name := self._choose_vacant_host():
            self._join(name)

    def inject_uninstall(self, device: Device) -> None:
        self._swarm.destroy_disk(device.name)

    def inject_lost_disk(self, device: Device) -> None:
        """Destroy a disk, whose host comes back with an empty one."""
        self._swarm.destroy_disk(device.name)
        self._join(device.name)

    def inject_old_disk(self, device: Device) -> None:
        """Copy a disk now, and later overwrite the original with the copy."""
        self._call_later(self._draw_rounds(), self._restore, self._swarm.take_backup(device.name), device.name)

    def inject_clone(self, device: Device) -> None:
        """Copy a disk now, and later start the copy beside the original."""
        if name := self._choose_vacant_host():
            self._call_later(self._draw_rounds(), self._restore, self._swarm.take_backup(device.name), name)

    def inject_partition(self, _: Device) -> None:
        """Split the hosts in two, one way or both, replacing any earlier partition."""
        side = [name for name in self._swarm.hosts if self._rng.random() < 0.5]
        self._network.set_partition(side, is_one_way=self._rng.random() < 0.4)
        self._call_later(2 * self._draw_rounds(), self._network.set_partition, ())

    def inject_cut(self, device: Device) -> None:
        for socket in device.node.sockets.values() if device.node else ():
            self._network.cut(socket)
            self._broken_at = self._swarm.scheduler.now

    def inject_mapping_expiry(self, device: Device) -> None:
        if device.node is not None:
            device.node.expire_mappings()
            self._broken_at = self._swarm.scheduler.now

    def inject_address_change(self, device: Device) -> None:
        """A public host keeps its address, which other hosts may have as their only seed."""
        if device.node is not None and not device.config.is_public:
            device.node.change_address()
            self._broken_at = self._swarm.scheduler.now

    def inject_relay_failure(self, device: Device) -> None:
        """Fail the relay that next forwards model data, before the transfer ends."""
        actions: list[Callable[[Device], object]] = [Device.stop, self.inject_power_loss, self.inject_pause]
        action = self._rng.choice(actions)

        def fail_relay(name: str) -> None:
            self._network.on_relayed_transfer = None
            self._call_later(0.0, self._fail_host, name, "relay", action)

        self._network.on_relayed_transfer = fail_relay
        self._swarm.submit_update(device.name)

    def inject_message_faults(self, _: Device | None = None) -> None:
        """Draw new rates of message faults."""
        rates = [self._rng.choice((0.0, 0.0, 0.01, 0.08)) for _ in range(5)]
        self._network.faults = MessageFaults(4 * self._swarm.period_s, *rates)
        self._swarm.scheduler.log_event("swarm", self._network.faults)

    def inject_role_failure(self, device: Device) -> None:
        """Fail the owner or coordinator that next takes part in a random phase of a round."""
        phase = self._rng.choice(TRAFFIC_KINDS)
        actions: list[Callable[[Device], object]] = [Device.stop, self._isolate, self.inject_pause]
        action = self._rng.choice([*actions, self.inject_power_loss, self.inject_uninstall])

        def watch_message(sender: str, receiver: str, message: Message) -> Message:
            is_configuration = isinstance(message, CoordinatorReport) and message.configuration is not None
            if phase in (["control"] if is_configuration else dict(list_payloads(message))):
                self._network.intercept = None
                names = {"upload": [receiver], "gossip": [sender, receiver], "handover": [sender, receiver]}
                delay_s = self._rng.choice((0, 1.5)) * self._rng.random() * self._swarm.config.links.round_trip_s
                self._call_later(
                    delay_s / self._swarm.period_s,
                    self._fail_host,
                    self._rng.choice(names.get(phase, [sender])),
                    phase,
                    action,
                )
            return message

        self._network.intercept = watch_message
        self._swarm.submit_update(device.name)

    def inject_generation(self, device: Device) -> None:
        self._swarm.publish_generation(device.name)

    def _monitor_handover(self, device: Device, *, is_permanent: bool) -> None:
        HandoverMonitor(self._swarm, device, lambda: self._broken_at).start_handover(is_permanent=is_permanent)

    def _fail_host(self, name: str, phase: str, action: Callable[[Device], object]) -> None:
        if name in self._swarm.devices:
            self._swarm.scheduler.log_event(name, "fails in phase", phase, "by", action.__name__)
            action(self._swarm.devices[name])

    def _call_later(self, round_count: float, callback: Callable[..., object], *arguments: Any) -> None:
        """Schedule a step of a fault. Healing cancels it."""

        def run_step() -> None:
            if not self._is_healed:
                callback(*arguments)

        self._swarm.scheduler.call_later(round_count * self._swarm.period_s, run_step)

    def _draw_rounds(self) -> float:
        return self._rng.random() * self._rng.choice((0.1, 1, 3, 3, 15))

    def _draw_absence_rounds(self) -> float:
        """A third of the absences outlast the staleness limit."""
        is_long = self._rng.random() < 1 / 3
        return self._draw_rounds() + is_long * (self._swarm.config.settings.staleness_limit_rounds + 4)

    def _choose_vacant_host(self) -> str | None:
        return self._rng.choice([name for name in self._swarm.hosts if name not in self._swarm.devices] or [None])

    def _isolate(self, device: Device) -> float:
        """Take the host offline, and return for how many rounds."""
        round_count = self._draw_absence_rounds()
        self._network.set_offline(device.name, True)
        self._call_later(round_count, self._network.set_offline, device.name, False)
        return round_count

    def _schedule_updates(self, device: Device, round_count: int) -> None:
        phase = self._rng.random()
        for index in range(round_count):
            self._call_later(index + phase, self._submit_if_live, device, False)

    def _submit_if_live(self, device: Device, has_base: bool) -> None:
        if device.node is not None:
            self._swarm.submit_update(device.name, has_base=has_base)

    def _join(self, name: str) -> None:
        may_crash = self._swarm.config.snapshot_policy is not None and self._rng.random() < 0.1
        crash = self._rng.choice(CRASH_KINDS), self._rng.randint(1, 12) * may_crash
        self._swarm.add_peer(name, adopt=self._rng.random() < 0.5, crash=crash)

    def _restart(self, device: Device) -> None:
        if (remaining_s := self._return_time - self._swarm.scheduler.now) > 0:
            self._call_later(remaining_s / self._swarm.period_s + self._rng.random(), self._restart, device)
        elif device.node is None and device.history.is_live:
            device.start(wall_error_s=self._rng.choice((0, 0, _DAY_S)) * self._rng.uniform(-1, 1))

    def _restore(self, backup: Backup, name: str) -> None:
        self._restart(self._swarm.restore_backup(backup, name))


FAULTS: dict[str, Callable[[FaultSchedule, Device], None]] = {
    name.removeprefix("inject_"): method for name, method in vars(FaultSchedule).items() if name.startswith("inject_")
}
