"""Sequences of faults that a random mixture would seldom produce. Each starts from a swarm that has just been created.

A schedule may leave peers stopped and the network split. The search then heals the swarm and checks it.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from pushsum.testing.simulator.device import Device
from pushsum.testing.simulator.faults import FaultSchedule
from pushsum.testing.simulator.swarm import Swarm
from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence

# It is public, and a seed of all other hosts.
FIRST_SEED_NAME = "host0"
_LIFE_CYCLE_STEP_COUNT = 100
_MASS_KILL_FRACTION = 0.95


def run_life_cycle(swarm: Swarm, faults: FaultSchedule) -> None:
    """Take each peer through dozens of starts, by suspends, interrupted handovers, kills and pauses."""
    rng, names = swarm.rng, list(swarm.devices)

    def run_briefly() -> None:
        swarm.run_rounds(rng.choice((0.02, 0.02, 0.3, 2)) * rng.random())

    def resume_peer(name: str) -> None:
        if (device := swarm.devices.get(name)) is None:
            faults.join_host(name)
        else:
            faults.restart_device(device)
            device.resume()

    for _ in range(_LIFE_CYCLE_STEP_COUNT):
        resume_peer(name := rng.choice(names[1:] * 4 + names[:1]))
        run_briefly()
        if (device := swarm.devices.get(name)) is None:
            continue
        faults.submit_update(rng.choice((device, *swarm.devices.values())))
        run_briefly()
        (action,) = rng.choices(("suspend", "kill", "close", "interrupt", "pause"), (2, 3, 1, 3, 1))
        if action in ("suspend", "interrupt"):
            device.hand_over(3 * swarm.period_s, is_permanent=action == "interrupt" and rng.random() < 0.4)
            swarm.run_rounds(3 if action == "suspend" else 0.03 * rng.random(), lambda: device.node is None)
        if action == "pause":
            device.pause()
        elif action == "close":
            device.close()
        elif action == "interrupt" and rng.random() < 0.3:
            device.cancel_handover()
        elif device.node is not None:
            device.stop(is_power_lost=rng.random() < 0.5)
        if name == FIRST_SEED_NAME or rng.random() < 0.6:
            resume_peer(name)


def run_owner_loss(swarm: Swarm, faults: FaultSchedule) -> None:
    """While every peer updates, remove owners in random phases of a round, by each kind of fault."""
    rng = swarm.rng
    wait_for_convergence(swarm)
    backups = {name: swarm.take_backup(name) for name in swarm.devices}

    def restore_disk(device: Device) -> None:
        swarm.restore_backup(backups[device.name], device.name).start()

    def cut_off(device: Device) -> None:
        swarm.network.set_partition([device.name, *rng.sample(list(swarm.devices), rng.randrange(2))])

    for _ in range(rng.randint(1, 3)):
        action = rng.choice((faults.inject_uninstall, restore_disk, faults.inject_power_loss, cut_off))
        faults.aim_fault(faults.draw_phase(), action)
        for _ in range(2):
            _run_load(swarm, faults, list(swarm.devices.values()), rng.choice((0.02, 0.2, 1)))
            swarm.run_rounds(0.8)
        swarm.run_rounds(rng.choice((0, 2, 8)) * rng.random())
    # An author departs while its retries are in doubt.
    if (running := swarm.list_running()) and rng.random() < 0.6:
        rng.choice((faults.inject_uninstall, faults.inject_suspend, faults.inject_leave))(rng.choice(running))
        swarm.run_rounds(4 * rng.random())


def run_restore(swarm: Swarm, faults: FaultSchedule) -> None:
    """Restore several peers from backups taken under load. The copies run before any other peer is reachable."""
    rng, devices = swarm.rng, list(swarm.devices.values())
    wait_for_convergence(swarm)
    restored, backups = rng.sample(devices, rng.randint(1, len(devices) - 2)), {}
    _run_load(swarm, faults, devices, rng.uniform(0, 2))
    for device in restored:
        _run_load(swarm, faults, rng.sample(devices, 2), rng.choice((0, 1)) * rng.random())
        backups[device.name] = swarm.take_backup(device.name)
    _run_load(swarm, faults, devices, rng.choice((0.5, 4)))
    for device in restored if rng.random() < 0.5 else ():
        device.hand_over(3 * swarm.period_s, is_permanent=False)
        swarm.run_rounds(3, lambda: device.node is None)  # noqa: B023
    swarm.network.set_partition([each.name for each in devices if each not in restored])
    copies = [swarm.restore_backup(backup, name) for name, backup in backups.items()]
    for copy in copies:
        if rng.random() < 0.85:
            faults.restart_device(copy)
            swarm.run_rounds(rng.choice((0, 0, 1, 6)))
    swarm.run_rounds(rng.uniform(2, 10))
    for copy in copies:
        rng.choice((faults.inject_update, faults.inject_power_loss, faults.inject_suspend, faults.inject_leave))(copy)
        swarm.run_rounds(rng.uniform(0, 3))


def run_mass_restart(swarm: Swarm, faults: FaultSchedule) -> None:
    """Stop many peers between an upload and its block, and start them in any order."""
    rng = swarm.rng
    swarm.run_rounds(rng.uniform(2, 5))
    for _ in range(3):
        devices = list(swarm.devices.values())
        _run_load(swarm, faults, devices, rng.uniform(0.2, 1.5))
        stopped = rng.sample(devices, rng.randint(2, len(devices) - 1))
        for device in stopped:
            device.stop(is_power_lost=rng.random() < 0.5)
        swarm.run_rounds(rng.uniform(0, 4))
        interval_rounds = rng.choice((0.1, 1.5))
        for device in stopped:
            faults.restart_device(device)
            swarm.run_rounds(rng.uniform(0, interval_rounds))


def run_mass_kill(swarm: Swarm, faults: FaultSchedule) -> None:
    """Kill 95% of the peers during a round, or all but two. The survivors must converge, with new updates."""
    rng, devices = swarm.rng, list(swarm.devices.values())
    wait_for_convergence(swarm)
    _run_load(swarm, faults, devices, rng.uniform(0, 2))
    for device in rng.sample(devices[1:], min(len(devices) - 2, round(_MASS_KILL_FRACTION * len(devices)))):
        device.stop(is_power_lost=rng.random() < 0.5)
    _run_load(swarm, faults, swarm.list_running(), 1)
    wait_for_convergence(swarm)


def run_nights(swarm: Swarm, faults: FaultSchedule) -> None:
    """Most of the weight vanishes for over K rounds, by suspends, kills and uninstalls, and returns in parts."""
    rng = swarm.rng
    wait_for_convergence(swarm)
    for _ in range(2):
        phones = [each for each in swarm.devices.values() if each.name != FIRST_SEED_NAME]
        phones = sorted(phones, key=lambda each: each.history.client.weight)[1:]
        _run_load(swarm, faults, phones, rng.uniform(0.1, 2))
        if phones and rng.random() < 0.5:
            wait_for_convergence(swarm)
            faults.submit_update(phones[-1])
            complete_handover(swarm, phones[-1].name, is_permanent=False)
        for device in phones:
            (faults.inject_uninstall if rng.random() < 0.1 else faults.inject_power_loss)(device)
        _run_load(swarm, faults, swarm.list_running(), min(swarm.config.settings.staleness_limit_rounds + 3, 16))
        for device in rng.sample(phones, len(phones)):
            faults.restart_device(device)
            _run_load(swarm, faults, [device], rng.choice((0, 1.5)) * rng.random())


def _run_load(swarm: Swarm, faults: FaultSchedule, devices: Sequence[Device], round_count: float) -> None:
    """Run for `round_count` rounds. Each of `devices` submits one update within the first of them."""
    for device in devices:
        delay_s = swarm.rng.random() * min(1, round_count) * swarm.period_s
        swarm.scheduler.call_later(delay_s, faults.submit_update, device)
    swarm.run_rounds(round_count)


@dataclass(frozen=True, slots=True)
class Schedule:
    run: Callable[[Swarm, FaultSchedule], None]
    # The fraction of the seeds that run it.
    probability: float
    # A seed draws one of these.
    peer_counts: tuple[int, ...]


SCHEDULES = {
    "life_cycle": Schedule(run_life_cycle, 0.06, (3, 4)),
    "owner_loss": Schedule(run_owner_loss, 0.15, (3, 5, 7, 12, 12, 14)),
    "restore": Schedule(run_restore, 0.06, (4, 5, 7)),
    "mass_restart": Schedule(run_mass_restart, 0.05, (5, 8)),
    "mass_kill": Schedule(run_mass_kill, 0.03, (8, 8, 20, 40)),
    "nights": Schedule(run_nights, 0.04, (4, 7)),
}
