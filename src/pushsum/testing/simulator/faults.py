"""The fault schedule: every fault that can be injected into a swarm, at random targets, and their healing."""

from collections import Counter
from collections.abc import Callable, Mapping
from typing import Any

from pushsum.base.phases import Throttle
from pushsum.testing.simulator.crashes import CRASH_KINDS
from pushsum.testing.simulator.device import Device
from pushsum.testing.simulator.network import MessageFaults
from pushsum.testing.simulator.swarm import Backup, Swarm
from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages import Message
from pushsum.wire.messages.batches import MassRequest, MemberReply
from pushsum.wire.messages.catch_up import CatchUpReply, CatchUpRequest
from pushsum.wire.messages.handover import OwnershipRequest, SuccessorRequest
from pushsum.wire.messages.offers import OfferList
from pushsum.wire.messages.trees import HalfRequest, HolderRequest, SumReply

_DAY_S = 86400.0
# Faults leave the other markers for the joins and updates of the final checks.
_MAX_MARKER_COUNT = 112
# Each one doubles the time in which the oracle reads an estimate.
_MAX_ADOPTION_COUNT = 4
_MAX_HANDOVER_ROUNDS = 20
# The phases of a round, each with the type of the message or call body that marks it.
ROUND_PHASES: dict[str, type] = {
    "offer": OfferList,
    "plan": HolderRequest,
    "seal": MemberReply,
    "upload": MassRequest,
    "sum": SumReply,
    "push_sum": HalfRequest,
    "settle": CatchUpRequest,
    "spread": CatchUpReply,
    "transfer": OwnershipRequest,
    "succession": SuccessorRequest,
}
# These occur only with two batches, each of which has this many members above `min_aggregation_count`.
_SPARE_MEMBER_COUNT = 2
_HOLDER_PHASES = ("plan", "sum", "push_sum")


class FaultSchedule:
    """Each `inject_` method is one fault, and gets a random device. A stopped peer restarts after a random time.

    A fraction `step_fraction` of the updates are training steps.
    """

    def __init__(self, swarm: Swarm, step_fraction: float = 0.0, max_marker_count: int = _MAX_MARKER_COUNT) -> None:
        self.counts: Counter[str] = Counter()
        # The devices that their applications have stopped, and will start again.
        self.sleeping: set[Device] = set()
        self._max_marker_count = max_marker_count
        self._swarm, self._rng, self._network = swarm, swarm.rng, swarm.network
        self.step_fraction = step_fraction
        self._is_healed = False
        # No peer restarts before this time.
        self._return_time = 0.0

    def run_faults(self, rates: Mapping[str, float], round_count: float) -> None:
        """Run the swarm, and inject each fault at its mean rate per round."""
        self._swarm.on_stop = lambda device: self._call_later(self._draw_rounds(), self.restart_device, device)
        while (gap_rounds := self._rng.expovariate(sum(rates.values()))) < round_count:
            self._swarm.run_rounds(gap_rounds)
            round_count -= gap_rounds
            self.apply_fault(self._rng.choices(list(rates), list(rates.values()))[0])
        self._swarm.run_rounds(round_count)

    def apply_fault(self, name: str) -> None:
        """Inject the fault `name` at a random device, if there is one."""
        if devices := list(self._swarm.devices.values()):
            device = self._rng.choice(devices)
            self._swarm.scheduler.log_event(device.name, "inject", name)
            self.counts[name] += 1
            FAULTS[name](self, device)

    def end_faults(self) -> None:
        """End all faults and handovers. Stopped peers stay stopped."""
        self._swarm.scheduler.log_event("swarm", "heal")
        self._is_healed, self._return_time = True, 0.0
        self._network.heal()
        self._swarm.on_stop = lambda device: None
        for device in list(self._swarm.devices.values()):
            device.arm_crash("kill", 0)
            device.resume()
            device.set_throttle(Throttle.NONE)
            device.cancel_handover()

    def heal_swarm(self) -> None:
        """End all faults, and start every stopped peer."""
        self.end_faults()
        for device in list(self._swarm.devices.values()):
            self.restart_device(device)

    def restart_device(self, device: Device) -> None:
        """Start `device` if it is stopped. A third of the starts have a wall clock that is wrong by up to a day."""
        if (remaining_s := self._return_time - self._swarm.scheduler.now) > 0:
            self._call_later(remaining_s / self._swarm.period_s + self._rng.random(), self.restart_device, device)
        elif device.node is None and device.history.is_live and device not in self.sleeping:
            self.counts["restarts"] += 1
            device.start(wall_error_s=self._rng.choice((0, 0, _DAY_S)) * self._rng.uniform(-1, 1))

    def submit_update(self, device: Device, has_base: bool = False) -> None:
        """Submit an update or a step if `device` runs, or an update of zeros once the markers are used up."""
        swarm = self._swarm
        if not device.history.is_live:
            return
        if swarm.markers.used_count >= self._max_marker_count:
            swarm.submit_zero_update(device.name)
        else:
            swarm.submit_update(device.name, as_step=self._rng.random() < self.step_fraction, has_base=has_base)

    def join_host(self, name: str) -> None:
        """Add a peer on the vacant host `name`. It may adopt an estimate, and may crash while it creates its disk."""
        swarm, rng = self._swarm, self._rng
        if swarm.markers.used_count >= self._max_marker_count:
            return
        may_crash = swarm.config.snapshot_policy is not None and not self._is_healed and rng.random() < 0.1
        # In pairs, the oracle cannot tell an adopted estimate from the fractions in it.
        may_adopt = self.counts["adoptions"] < _MAX_ADOPTION_COUNT and swarm.config.settings.mixing != "pairs"
        adopt = may_adopt and rng.random() < 0.5
        self.counts["adoptions"] += adopt
        swarm.add_peer(name, adopt=adopt, crash=(rng.choice(CRASH_KINDS), rng.randint(1, 12) * may_crash))

    def draw_phase(self) -> str:
        """Return a key of `ROUND_PHASES`. A swarm with several batches has more phases, and mostly gets those."""
        batch_size = self._swarm.config.settings.min_aggregation_count + _SPARE_MEMBER_COUNT
        if len(self._swarm.devices) >= 2 * batch_size and self._rng.random() < 0.6:
            return self._rng.choice(_HOLDER_PHASES)
        return self._rng.choice([each for each in ROUND_PHASES if each not in _HOLDER_PHASES])

    def aim_fault(self, phase: str, action: Callable[[Device], object]) -> None:
        """Apply `action` in the next `phase` of a round: to an owner if one takes part, or else to either end."""

        def watch_message(sender: str, receiver: str, message: Message) -> Message:
            if isinstance(find_body(message) or message, ROUND_PHASES[phase]):
                self._network.intercept = None
                delay_s = self._rng.choice((0, 1, 3)) * self._rng.random() * self._swarm.config.links.round_trip_s
                self._call_later(delay_s / self._swarm.period_s, fail_end, (sender, receiver))
            return message

        def fail_end(names: tuple[str, str]) -> None:
            running = self._swarm.list_running()
            owners = [each for each in running if each.node and each.node.core.node.engine.owned_stripe_count]
            ends = [each for each in running if each.name in names]
            # An owner also depends on a phase in which it sends nothing.
            if candidates := self._rng.choice(([each for each in ends if each in owners] or owners, ends)):
                device = self._rng.choice(candidates)
                self.counts[f"{'owner' if device in owners else 'member'}_failed_in_{phase}"] += 1
                self._swarm.scheduler.log_event(device.name, "fails in phase", phase, "by", action.__name__)
                action(device)

        self._network.intercept = watch_message

    def inject_update(self, device: Device) -> None:
        """Submit a new update, or retry the last one."""
        if device.history.last_update is not None and self._rng.random() < 0.2:
            device.submit_update(device.history.last_update)
        else:
            self.submit_update(device, has_base=self._rng.random() < 0.3)

    def inject_training(self, _: Device) -> None:
        """Every peer saves an update in each of the next rounds."""
        round_count = self._rng.randint(1, 4)
        for device in self._swarm.devices.values():
            self._schedule_updates(device, round_count)

    def inject_crash(self, device: Device) -> None:
        """Crash a peer within its next operations, or during its next recovery if it is stopped."""
        device.arm_crash(self._rng.choice(CRASH_KINDS), self._rng.randint(1, self._rng.choice((5, 30))))
        if self._rng.random() < 0.3:
            self.submit_update(device)

    def inject_kill(self, device: Device) -> None:
        device.stop()

    def inject_close(self, device: Device) -> None:
        device.close()

    def inject_power_loss(self, device: Device) -> None:
        if self._rng.random() < 0.3:
            self.submit_update(device)
        device.stop(is_power_lost=True)

    def inject_swarm_restart(self, _: Device) -> None:
        is_power_lost = self._rng.random() < 0.5
        for device in list(self._swarm.devices.values()):
            device.stop(is_power_lost=is_power_lost)

    def inject_pause(self, device: Device, round_count: float | None = None) -> None:
        device.pause()
        self._call_later(round_count or self._draw_rounds(), device.resume)

    def inject_sleep(self, device: Device) -> None:
        """Stop the process and its radio. On waking, the application submits an update on its old base."""
        device.get_estimate()
        self.inject_pause(device, round_count := self.isolate_device(device))
        self._call_later(round_count, self.submit_update, device, True)

    def inject_offline_restart(self, device: Device) -> None:
        device.get_estimate()
        self._call_later(self._rng.random() * self.isolate_device(device), self.submit_update, device, True)
        device.stop(is_power_lost=self._rng.random() < 0.5)

    def inject_offline_training(self, device: Device) -> None:
        self._schedule_updates(device, min(8, int(self.isolate_device(device))))

    def inject_suspend(self, device: Device) -> None:
        device.hand_over(self._rng.choice((0.3, 2, _MAX_HANDOVER_ROUNDS)) * self._swarm.period_s, is_permanent=False)

    def inject_mass_suspend(self, _: Device) -> None:
        """90% of the peers save an update and suspend within two rounds, and return together."""
        devices, period_s = list(self._swarm.devices.values()), self._swarm.period_s
        self._return_time = self._swarm.scheduler.now + self._rng.uniform(5, 12) * period_s

        def run_session(device: Device) -> None:
            self.submit_update(device)
            device.hand_over(_MAX_HANDOVER_ROUNDS * period_s, is_permanent=False)

        for device in self._rng.sample(devices, len(devices) * 9 // 10):
            self._call_later(2 * self._rng.random(), run_session, device)

    def inject_dormancy(self, device: Device) -> None:
        """The peer's budget runs out after an update, and sometimes its reserve does before it has handed over."""
        round_count = self._draw_absence_rounds()
        self.submit_update(device)
        device.set_throttle(Throttle.HAND_OVER)
        if self._rng.random() < 0.3:
            self._call_later(min(2, round_count) * self._rng.random(), device.set_throttle, Throttle.DISCONNECT)
        self._call_later(round_count, device.set_throttle, Throttle.NONE)

    def inject_leave(self, device: Device) -> None:
        if self._rng.random() < 0.5:
            self.submit_update(device)
        device.hand_over(_MAX_HANDOVER_ROUNDS * self._swarm.period_s, is_permanent=True)

    def inject_leave_timeout(self, device: Device) -> None:
        device.hand_over(2 * self._rng.random() ** 2 * self._swarm.period_s, is_permanent=True)

    def inject_join(self, _: Device) -> None:
        if name := self._choose_vacant_host():
            self.join_host(name)

    def inject_uninstall(self, device: Device) -> None:
        self._swarm.destroy_disk(device.name)

    def inject_lost_disk(self, device: Device) -> None:
        """Destroy a disk, whose host comes back with an empty one."""
        self._swarm.destroy_disk(device.name)
        self.join_host(device.name)

    def inject_old_disk(self, device: Device) -> None:
        """Copy a disk now, and later overwrite the original with the copy."""
        self._schedule_restore(device, device.name, keeps_identity=False)

    def inject_clone(self, device: Device) -> None:
        """Copy a disk now, and later start the copy beside the original."""
        if name := self._choose_vacant_host():
            self._schedule_restore(device, name, keeps_identity=False)

    def inject_snapshot_restore(self, device: Device) -> None:
        """Roll a whole file system back, which its peer cannot tell from a crash."""
        self._schedule_restore(device, device.name, keeps_identity=True)

    def inject_partition(self, _: Device) -> None:
        """Split the hosts into two to four sides, one way or both, replacing any earlier partition."""
        side_count = self._rng.choice((2, 2, 3, 4))
        side_indexes = {name: self._rng.randrange(side_count) for name in self._swarm.hosts}
        sides = [[name for name, each in side_indexes.items() if each == index] for index in range(1, side_count)]
        self._network.set_partition(*sides, is_one_way=self._rng.random() < 0.4)
        self._call_later(3 * self._draw_rounds(), self._network.set_partition, ())

    def inject_cut(self, device: Device) -> None:
        for socket in device.node.sockets.values() if device.node else ():
            self._network.cut(socket)

    def inject_mapping_expiry(self, device: Device) -> None:
        if device.node is not None:
            device.node.expire_mappings()

    def inject_address_change(self, device: Device) -> None:
        """A public host keeps its address, which other hosts may have as their only seed."""
        if device.node is not None and not device.config.is_public:
            device.node.change_address()

    def inject_relay_failure(self, device: Device) -> None:
        """Fail the relay that next forwards model data, before the transfer ends."""
        action = self._rng.choice((self.inject_kill, self.inject_power_loss, self.inject_pause))

        def fail_relay(name: str) -> None:
            self._network.on_relayed_transfer = None
            if name in self._swarm.devices:
                self._call_later(0.0, action, self._swarm.devices[name])

        self._network.on_relayed_transfer = fail_relay
        self.submit_update(device)

    def inject_message_faults(self, _: Device | None = None) -> None:
        """Draw new rates of message faults."""
        rates = [self._rng.choice((0.0, 0.0, 0.01, 0.08)) for _ in range(5)]
        self._network.faults = MessageFaults(4 * self._swarm.period_s, *rates)
        self._swarm.scheduler.log_event("swarm", self._network.faults)

    def inject_role_failure(self, device: Device) -> None:
        """Fail an owner, or another peer that takes part, in a random phase of a round."""
        actions: tuple[Callable[[Device], object], ...] = (
            self.inject_kill,
            self.inject_power_loss,
            self.inject_pause,
            self.isolate_device,
            self.inject_uninstall,
        )
        phase = self.draw_phase()
        self.aim_fault(phase, self._rng.choice(actions))
        for each in list(self._swarm.devices.values()) if phase in _HOLDER_PHASES else [device]:
            self.submit_update(each)
        if phase in ("transfer", "succession"):
            device.hand_over(_MAX_HANDOVER_ROUNDS * self._swarm.period_s, is_permanent=phase == "succession")

    def inject_generation(self, device: Device) -> None:
        self._swarm.publish_generation(device.name)

    def isolate_device(self, device: Device) -> float:
        """Take the host offline, and return for how many rounds."""
        round_count = self._draw_absence_rounds()
        self._network.set_offline(device.name, True)
        self._call_later(round_count, self._network.set_offline, device.name, False)
        return round_count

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

    def _schedule_updates(self, device: Device, round_count: int) -> None:
        phase = self._rng.random()
        for index in range(round_count):
            self._call_later(index + phase, self.submit_update, device)

    def _schedule_restore(self, device: Device, name: str, *, keeps_identity: bool) -> None:
        def restore(backup: Backup) -> None:
            self.restart_device(self._swarm.restore_backup(backup, name, keeps_identity=keeps_identity))

        # Copies of a disk without a join are separate peers, which one application does not stand for.
        if device.history.has_joined:
            self._call_later(self._draw_rounds(), restore, self._swarm.take_backup(device.name))


FAULTS: dict[str, Callable[[FaultSchedule, Device], None]] = {
    name.removeprefix("inject_"): method for name, method in vars(FaultSchedule).items() if name.startswith("inject_")
}
