"""Measures the time from a training step's receipt until every fast peer has all its stripes, while peers fail."""

import math
import statistics
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from pushsum.accounts.manifest import Manifest
from pushsum.core.share_core import ShareCore
from pushsum.storage.share_format import SHARE_FORMAT
from pushsum.testing.simulator.device import Device
from pushsum.testing.simulator.swarm import Swarm
from pushsum.testing.simulator.traffic import count_bytes_sent

_POLLS_PER_ROUND = 20
# Rounds of training before the measurement, and after it for the last steps to arrive.
_RAMP_UP_ROUNDS, _MAX_DRAIN_ROUNDS = 5, 12
_CHURN_PER_ROUND = 0.1 / 360
_KILLED_FRACTION, _SLEEPING_FRACTION, _CRASHING_FRACTION = 0.1, 0.95, 0.05
_PARTITION_ROUNDS = 12
_PER_PEER_ROUND_COUNTERS = "messages", "control_bytes", "handshakes", "syncs"
_TOTAL_COUNTERS = (
    "accounts_opened",
    "accounts_received",
    "branches_received",
    "batches_failed",
    "stragglers_dropped",
    "stale_steps_dropped",
)


@dataclass(frozen=True, slots=True)
class _Step:
    author: Device
    author_id: int
    stop_label: int
    saved_at: float
    # The stripes that some observer lacks.
    missing_indexes: set[int]


class TrainingRun:
    """Each running peer saves a step once in each of its rounds, or as soon after as its last is published or lent."""

    def __init__(self, swarm: Swarm) -> None:
        self.swarm = swarm
        self.latencies_rounds: list[float] = []
        self.is_measuring = False
        # The steps of fast peers that are being timed. One whose author stops is dropped.
        self.open_steps: list[_Step] = []
        self._step_due_at: dict[Device, float] = {}
        # The fast peers that have been current in their present run.
        self._observers: dict[Device, None] = {}
        self._stopped_counters: dict[str, Counter[str]] = {name: Counter() for name in swarm.hosts}

    def run_rounds(self, round_count: float, until: Callable[[], object] = lambda: False) -> None:
        for _ in range(round(round_count * _POLLS_PER_ROUND)):
            if until():
                return
            for device in self.swarm.list_running():
                self._poll_device(device)
            self.swarm.run_rounds(1 / _POLLS_PER_ROUND)
            self._finish_steps()

    def kill_peer(self, device: Device, *, is_silent: bool = True) -> None:
        if device.node is not None:
            self._stopped_counters[device.name] += device.node.core.node.counters
            self._observers.pop(device, None)
            device.stop(is_power_lost=is_silent)

    def restart_peer(self, device: Device) -> None:
        if device.node is None:
            device.start(device.state)

    def read_counters(self) -> dict[str, Counter[str]]:
        """Return the counters of each host, over all runs of its peer."""
        return {
            name: self._stopped_counters[name]
            + device.config.host.counters
            + (device.node.core.node.counters if device.node else Counter())
            for name, device in self.swarm.devices.items()
        }

    def _poll_device(self, device: Device) -> None:
        swarm, core = self.swarm, _get_core(device)
        now, period_s = swarm.scheduler.now, swarm.period_s * device.config.slowdown
        if device.config.total_slowdown == 1 and device not in self._observers and core.node.is_current:
            self._observers[device] = None
        if device not in self._step_due_at:
            self._step_due_at[device] = now + swarm.rng.random() * period_s
        if now < self._step_due_at[device] or _must_wait(device) or not core.node.is_current:
            return
        self._step_due_at[device] = now + period_s - 1e-6
        if swarm.submit_update(device.name, as_step=True) and self.is_measuring and device in self._observers:
            replica = core.state.replica
            stop_label, indexes = replica.step_logs[0].issued_label, set(range(len(replica.stripes)))
            self.open_steps.append(_Step(device, replica.peer_id, stop_label, now, indexes))

    def _finish_steps(self) -> None:
        steps = [each for each in self.open_steps if each.author in self._observers]
        replicas = [_get_core(each).state.replica for each in self._observers] if steps else []
        for index in range(len(replicas[0].stripes) if replicas else 0):
            distinct = {tuple(each.progress[index].heads.items()): each.progress[index] for each in replicas}
            arrived = [each for each in steps if index in each.missing_indexes]
            for progress in sorted(distinct.values(), key=lambda each: each.block_count):
                arrived = _select_published(arrived, progress.manifest)
            for step in arrived:
                step.missing_indexes.remove(index)
        now, period_s = self.swarm.scheduler.now, self.swarm.period_s
        self.latencies_rounds += [(now - each.saved_at) / period_s for each in steps if not each.missing_indexes]
        self.open_steps = [each for each in steps if each.missing_indexes]


def _get_core(device: Device) -> ShareCore:
    assert device.node is not None, f"{device.name} is not running"
    return device.node.core


def _must_wait(device: Device) -> bool:
    """A status is costly, so it is read only during a loan."""
    state = _get_core(device).state
    if not any(log.entries and log.entries[0].is_lent for log in state.replica.step_logs):
        return bool(state.pending_steps)
    status = device.get_status()
    return status is None or status.lent_update_index < status.update_count


def _select_published(steps: list[_Step], manifest: Manifest) -> list[_Step]:
    stops = dict(np.frombuffer(manifest.data, "<u8").reshape(-1, 3)[:, ::2].tolist()) if steps else {}
    return [each for each in steps if stops.get(each.author_id, 0) >= each.stop_label]


def _draw_devices(swarm: Swarm, fraction: float) -> list[Device]:
    """The first peer is never drawn, so that one public peer remains."""
    devices = swarm.list_running()[1:]
    return swarm.rng.sample(devices, min(len(devices), math.ceil(fraction * len(devices))))


def _schedule_each(swarm: Swarm, action: Callable[[Device], None], devices: list[Device], round_count: float) -> None:
    for device in devices:
        swarm.scheduler.call_later(swarm.rng.random() * round_count * swarm.period_s, action, device)


def _start_churn(run: TrainingRun, round_count: int) -> None:
    """10% of the peers an hour, and at least one, go silent. As many return, who have missed the ramp-up."""
    fraction = _CHURN_PER_ROUND * round_count
    _start_return(run, round_count, fraction)
    _schedule_each(run.swarm, run.kill_peer, _draw_devices(run.swarm, fraction), round_count)


def _start_fleet_churn(run: TrainingRun, round_count: int) -> None:
    """A peer goes silent in each round. In a fleet of 20,000, churn takes several from every collection."""
    devices = _draw_devices(run.swarm, round_count / len(run.swarm.devices))
    _schedule_each(run.swarm, run.kill_peer, devices, round_count)


def _kill_owners(run: TrainingRun, round_count: int) -> None:
    """10% of the peers and all owners go silent at once, after one round."""

    def kill_peers() -> None:
        owners = [each for each in run.swarm.list_running() if _get_core(each).node.engine.owned_stripe_count]
        for device in owners + _draw_devices(run.swarm, _KILLED_FRACTION):
            run.kill_peer(device)

    run.swarm.scheduler.call_later(run.swarm.period_s, kill_peers)


def _start_dawn(run: TrainingRun, round_count: int) -> None:
    _schedule_each(run.swarm, run.kill_peer, _draw_devices(run.swarm, _SLEEPING_FRACTION), round_count)


def _start_return(run: TrainingRun, round_count: int, fraction: float = _SLEEPING_FRACTION) -> None:
    for device in (devices := _draw_devices(run.swarm, fraction)):
        run.kill_peer(device)
    run.run_rounds(_RAMP_UP_ROUNDS if fraction < _KILLED_FRACTION else 6 * _RAMP_UP_ROUNDS)
    _schedule_each(run.swarm, run.restart_peer, devices, round_count)


def _start_crash_loops(run: TrainingRun, round_count: int) -> None:
    """5% of the peers crash after up to 3 rounds, and restart at once."""

    def crash_peer(device: Device) -> None:
        run.kill_peer(device, is_silent=False)
        run.restart_peer(device)
        _schedule_each(run.swarm, crash_peer, [device], 3)

    _schedule_each(run.swarm, crash_peer, _draw_devices(run.swarm, _CRASHING_FRACTION), 3)


def _heal_partition(run: TrainingRun, round_count: int) -> None:
    """Two halves train apart. The measurement starts at the heal."""
    run.swarm.network.set_partition([each.name for each in _draw_devices(run.swarm, 0.5)])
    run.run_rounds(_PARTITION_ROUNDS)
    run.swarm.network.heal()


# Each prepares its faults for a measurement of that many rounds.
SCENARIOS: dict[str, Callable[[TrainingRun, int], None]] = {
    "steady": lambda run, round_count: None,
    "churn": _start_churn,
    "fleet_churn": _start_fleet_churn,
    "owners": _kill_owners,
    "dawn": _start_dawn,
    "dusk": _start_return,
    "crash_loops": _start_crash_loops,
    "heal": _heal_partition,
}


def measure_step_latency(
    swarm: Swarm, scenario: str, round_count: int, ramp_up_rounds: int = _RAMP_UP_ROUNDS
) -> dict[str, float]:
    """Return the latencies, in rounds, of the steps that fast peers save in `round_count` rounds, and the costs.

    A step that has not arrived when the run ends is in `unfinished_step_count`, and counts with its age.
    """
    run = TrainingRun(swarm)
    run.run_rounds(ramp_up_rounds)
    SCENARIOS[scenario](run, round_count)
    earlier, start_cpu_s, run.is_measuring, peer_rounds = run.read_counters(), time.process_time(), True, 0
    fast_peer_rounds = 0
    for _ in range(round_count):
        run.run_rounds(1)
        fast_peer_rounds += sum(each.config.total_slowdown == 1 for each in swarm.list_running())
        peer_rounds += len(swarm.list_running())
    growth = [counters - earlier[name] for name, counters in run.read_counters().items()]
    cpu_s, run.is_measuring = time.process_time() - start_cpu_s, False
    connection_counts = [len(each.node.sockets) for each in swarm.list_running() if each.node]
    run.run_rounds(_MAX_DRAIN_ROUNDS, until=lambda: not run.open_steps)
    ages = [(swarm.scheduler.now - each.saved_at) / swarm.period_s for each in run.open_steps]
    latencies, totals = run.latencies_rounds + ages, sum(growth, Counter[str]())
    bytes_sent = [count_bytes_sent(each) for each in growth]
    p50, p99, p100 = np.percentile(latencies or [math.nan], (50, 99, 100)).tolist()
    return {
        "peer_count": len(growth),
        "p50_rounds": p50,
        "p99_rounds": p99,
        "max_rounds": p100,
        "steps_per_peer_round": len(latencies) / peer_rounds,
        "steps_per_fast_peer_round": len(latencies) / max(1, fast_peer_rounds),
        "unfinished_step_count": len(ages),
        "bytes_per_peer_round": sum(bytes_sent) / peer_rounds,
        "busiest_over_median_bytes": max(bytes_sent) / max(1, statistics.median(bytes_sent)),
        **{f"{name}_per_peer_round": totals[name] / peer_rounds for name in _PER_PEER_ROUND_COUNTERS},
        "max_handshakes": max(each["handshakes"] for each in growth),
        "max_control_bytes_per_round": max(each["control_bytes"] for each in growth) / round_count,
        "state_bytes": sum(map(len, SHARE_FORMAT.snapshot_serializer.encode(_get_core(swarm.list_running()[0]).state))),
        "mean_connection_count": statistics.fmean(connection_counts),
        "max_connection_count": max(connection_counts),
        "cpu_ms_per_peer_round": 1e3 * cpu_s / peer_rounds,
        **{name: totals[name] for name in _TOTAL_COUNTERS},
    }
