"""The applications of a swarm that trains: they announce, train, save steps, wait, and sleep between short jobs."""

import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace

from pushsum.base.documents import DocumentKind
from pushsum.fleet.signed_settings import SignedSettings, encode_settings
from pushsum.testing.simulator.device import Device
from pushsum.testing.simulator.documents import sign_document
from pushsum.testing.simulator.faults import FaultSchedule
from pushsum.testing.simulator.schedules import FIRST_SEED_NAME
from pushsum.testing.simulator.swarm import Swarm
from pushsum.testing.simulator.swarm_checks import MAX_CONVERGENCE_ROUNDS
from pushsum.testing.simulator.violations import require

# It yields the rounds until it continues.
_Task = Iterator[float]
_POLL_ROUNDS = 0.1
_MAX_WAIT_ROUNDS = 8
_MAX_SUSPEND_ROUNDS = 4


@dataclass(frozen=True, slots=True)
class JobProfile:
    # The range of the durations of steps, in rounds.
    min_step_rounds: float
    max_step_rounds: float
    # Per step: that it has a new weight, up to `max_weight_ratio` from the first; that the application announces it;
    # that it announces the previous weight instead; and that it begins before its predecessor is published.
    weight_change_probability: float
    max_weight_ratio: float
    announcement_probability: float
    wrong_announcement_probability: float
    overlap_probability: float
    # The most steps of a job, or 0 if applications never stop. The first seed's host never does.
    max_job_step_count: int
    # The mean time between two jobs, in rounds. With `has_slots`, all jobs start at its multiples.
    sleep_rounds: float
    has_slots: bool
    settings_changes_per_round: float


def draw_profile(rng: random.Random, *, is_mostly_asleep: bool) -> JobProfile:
    return JobProfile(
        *rng.choice(((0.0, 1.0), (0.6, 1.2), (0.6, 4.0), (2.5, 5.0))),
        weight_change_probability=rng.choice((0, 0.2, 1)),
        max_weight_ratio=rng.choice((2, 10, 100)),
        announcement_probability=rng.choice((1, 1, 1, 0.8, 0)),
        wrong_announcement_probability=rng.choice((0, 0, 0.5)),
        overlap_probability=rng.choice((0, 0, 0.3, 1)),
        max_job_step_count=rng.choice((1, 2, 4) if is_mostly_asleep else (0, 0, 1, 3)),
        sleep_rounds=rng.choice((12, 24) if is_mostly_asleep else (3, 8)),
        has_slots=not is_mostly_asleep and rng.random() < 0.5,
        settings_changes_per_round=rng.choice((0, 0, 0.15)),
    )


class TrainingJobs:
    """Runs an application on each device, until `max_marker_count` markers are in use."""

    def __init__(self, swarm: Swarm, faults: FaultSchedule, profile: JobProfile, max_marker_count: int) -> None:
        self._swarm, self._faults, self._profile, self._max_marker_count = swarm, faults, profile, max_marker_count
        self._rng = random.Random(f"jobs {swarm.workload.seed}")
        self._settings = SignedSettings(0, swarm.config.settings)
        self._started: set[Device] = set()
        self._is_stopped = False

    def start(self) -> None:
        self._swarm.scheduler.log_event("swarm", self._profile)
        self._run_task(self._supervise())

    def stop(self) -> None:
        """End all applications. Their peers keep running or sleeping."""
        self._is_stopped = True
        self._faults.sleeping.clear()

    def change_settings(self, name: str, **changes: object) -> None:
        """Sign the next version of the settings, and give it to the peer `name`."""
        settings = replace(self._settings.swarm, **changes)  # type: ignore[arg-type]
        self._settings = SignedSettings(self._settings.version + 1, settings)
        self._swarm.scheduler.log_event(name, "change settings", changes)
        self._faults.counts["settings_changes"] += 1
        document = sign_document(DocumentKind.SETTINGS, self._settings.version, encode_settings(self._settings))
        self._swarm.devices[name].install_document(document)

    def check_full_batches(self, before_round: Callable[[], None]) -> None:
        """The running peers, which fill a batch, must publish their pending steps if each saves a step when it may."""
        swarm = self._swarm
        due_indexes = {each: status.update_count for each in swarm.list_running() if (status := each.get_status())}
        for _ in range(MAX_CONVERGENCE_ROUNDS):
            statuses = {each: status for each in due_indexes if (status := each.get_status())}
            names = [key.history.name for key, each in statuses.items() if each.mixed_update_index < due_indexes[key]]
            if not names:
                return
            for device in statuses:
                if swarm.markers.free_count > len(swarm.hosts) and _is_current(device) and _may_save_step(device):
                    swarm.submit_update(device.name, as_step=True)
            before_round()
            swarm.run_rounds(1)
        require(False, "step progress", f"{names} have unpublished updates, although {len(due_indexes)} peers train")

    def _run_task(self, task: _Task) -> None:
        if not self._is_stopped and (round_count := next(task, None)) is not None:
            self._swarm.scheduler.call_later(round_count * self._swarm.period_s, self._run_task, task)

    def _supervise(self) -> _Task:
        """Start the applications of new devices, and change the settings."""
        rng = self._rng
        while True:
            for device in list(self._swarm.devices.values()):
                if device not in self._started:
                    self._started.add(device)
                    self._run_task(self._run_application(device))
            yield (round_count := rng.random())
            running = self._swarm.list_running()
            if running and rng.random() < round_count * self._profile.settings_changes_per_round:
                step_rows, min_cohort_count = rng.choice(("all", "sparse")), rng.choice((1, 4, 16))
                self.change_settings(rng.choice(running).name, step_rows=step_rows, min_cohort_count=min_cohort_count)

    def _run_application(self, device: Device) -> _Task:
        rng, profile = self._rng, self._profile
        has_jobs = profile.max_job_step_count > 0 and device.name != FIRST_SEED_NAME
        weights = [device.history.client.weight]
        if has_jobs and rng.random() > 4 / profile.sleep_rounds:
            yield from self._sleep(device)
        while device.history.is_live and self._swarm.markers.used_count < self._max_marker_count:
            for _ in range(rng.randint(1, profile.max_job_step_count) if has_jobs else 1):
                yield from self._train_step(device, weights)
            if has_jobs:
                yield from self._sleep(device)

    def _train_step(self, device: Device, weights: list[float]) -> _Task:
        """`weights` has those of the application's earlier steps, and gets this one's."""
        rng, profile, swarm = self._rng, self._profile, self._swarm
        yield _POLL_ROUNDS * rng.random()
        if rng.random() >= profile.overlap_probability:
            yield from _wait_until(lambda: _may_save_step(device), _MAX_WAIT_ROUNDS)
        yield from _wait_until(lambda: _is_current(device), _MAX_WAIT_ROUNDS)
        is_changed = rng.random() < profile.weight_change_probability
        weights.append(weights[0] * profile.max_weight_ratio ** rng.uniform(-0.5, 0.5) if is_changed else weights[-1])
        node, estimate = device.node, device.get_estimate()
        if node is not None and node.core.state.replica.announced_step is not None:
            device.announce_step(0.0)
        if estimate is not None and estimate.is_current and rng.random() < profile.announcement_probability:
            device.announce_step(weights[-2 if rng.random() < profile.wrong_announcement_probability else -1])
        yield rng.uniform(profile.min_step_rounds, profile.max_step_rounds)
        while node is not None and device.node is node and node.is_paused:
            yield _POLL_ROUNDS
        if node is not None and device.node is not node:
            # The application is another process, and outlasts its peer's.
            yield from _wait_until(lambda: device.node is not None and not device.node.is_paused, _MAX_WAIT_ROUNDS)
            node = device.node
        if node is None:
            return
        has_marker = swarm.markers.used_count < self._max_marker_count
        if has_marker and swarm.submit_update(device.name, step_weight=weights[-1], has_base=True):
            self._faults.counts["job_steps"] += 1
        else:
            device.announce_step(0.0)

    def _sleep(self, device: Device) -> _Task:
        rng, profile = self._rng, self._profile
        self._faults.sleeping.add(device)
        if not device.is_handing_over:
            device.hand_over(is_permanent=False)
        yield from _wait_until(lambda: device.node is None, rng.choice((0, 0.3, *[_MAX_SUSPEND_ROUNDS] * 8)))
        if device.node is not None and device.history.is_live:
            device.cancel_handover()
            device.close()
        round_index = self._swarm.scheduler.now / self._swarm.period_s
        slot_rounds = profile.sleep_rounds - round_index % profile.sleep_rounds + 0.3 * rng.random()
        yield slot_rounds if profile.has_slots else rng.uniform(0.2, 1.8) * profile.sleep_rounds
        self._faults.sleeping.discard(device)
        if device.node is None and device.history.is_live:
            self._faults.counts["jobs"] += 1
            device.start(wall_error_s=device.wall_error_s)


def _wait_until(condition: Callable[[], bool], timeout_rounds: float) -> _Task:
    for _ in range(round(timeout_rounds / _POLL_ROUNDS)):
        if condition():
            return
        yield _POLL_ROUNDS


def _is_current(device: Device) -> bool:
    return device.node is not None and device.node.core.phase == "active" and device.node.core.node.is_current


def _may_save_step(device: Device) -> bool:
    """Return whether its last step is published or lent, for which docs/training.md tells a caller to wait."""
    if device.node is None or device.node.is_paused:
        return False
    status = device.node.core.get_status(device.node.now)
    return max(status.mixed_update_index, status.lent_update_index) >= status.update_count
