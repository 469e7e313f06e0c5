"""Runs one machine's part of a scenario: starts its peers, drives the schedule and writes the history.

Machines exchange no control messages. Each owns the peers whose index is its own modulo the machine count, and
follows the schedule by the wall clock. A run that was interrupted resumes from its history.
"""

import contextlib
import dataclasses
import logging
import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

from pushsum.base.threads import map_in_threads
from pushsum.cluster import Cluster
from pushsum.errors import InvalidInputError
from pushsum.testing.nat_lab.lab import NatLab
from pushsum.testing.nat_lab.presets import list_kinds
from pushsum.testing.oracle import history
from pushsum.testing.oracle.projection import Projection
from pushsum.testing.oracle.summary import MachineSummary, summarize_history
from pushsum.testing.scenarios import in_process_load
from pushsum.testing.scenarios.actions import EXCLUSIVE_ACTIONS, THREAD_COUNT, ActionPerformer
from pushsum.testing.scenarios.connectivity import Connectivity
from pushsum.testing.scenarios.context import RunContext
from pushsum.testing.scenarios.definition import Scenario
from pushsum.testing.scenarios.lazy_sampling import sample_lazily
from pushsum.testing.scenarios.monitor import ProgressCallback, monitor_cluster
from pushsum.testing.scenarios.profiler import PROFILE_FILE_NAME, profile_peers
from pushsum.testing.scenarios.schedule import Event, assign_device_options, build_schedule
from pushsum.testing.scenarios.session import InProcessSession, PeerSession
from pushsum.testing.scenarios.training_load import TrainingSession, TrainingWorkload
from pushsum.testing.workloads import Workload, create_workload

_logger = logging.getLogger(__name__)
_ACTION_THREAD_COUNT = 256
# The key under which partitions and heals queue, as other actions do under their peer's index.
_NETWORK_QUEUE = -1
_DEPARTURES = ("leave", "destroy")


@dataclass(frozen=True, slots=True)
class Machine:
    """This machine's role in a run. The default runs every peer on loopback."""

    index: int = 0
    count: int = 1
    swarm_directory: Path | None = None
    advertise_host: str | None = None
    base_port: int | None = None
    seeds: Sequence[str] = ()
    # None starts the clock as soon as the initial peers have joined.
    start_unix_time: float | None = None


ONE_MACHINE = Machine()
HISTORY_FILE_NAME = "history.jsonl"


def run_scenario(
    scenario: Scenario,
    output_directory: Path,
    machine: Machine = ONE_MACHINE,
    *,
    data_directory: Path | None = None,
    workload: Workload | None = None,
    on_progress: ProgressCallback | None = None,
    abandon: bool = False,
) -> MachineSummary:
    """Start or resume the run, and return the summary of its history. `abandon` gives up its disks instead.

    `workload` replaces the one that the scenario names, for data that a seed cannot generate.
    """
    history_path, data_directory = output_directory / HISTORY_FILE_NAME, data_directory or output_directory / "peers"
    events = build_schedule(scenario, machine.count)
    total_peer_count = max([scenario.peer_count, *(index + 1 for event in events for index in event.peers)])
    options = assign_device_options(scenario, total_peer_count)
    load = scenario.load
    sizes = scenario.peer_count, load.parameter_count, scenario.seed
    is_training = scenario.is_training
    workload = workload or (TrainingWorkload(*sizes) if is_training else create_workload(load.workload, *sizes))
    session_class = TrainingSession if is_training else InProcessSession if load.in_process else PeerSession
    projection = Projection(workload.get_model(0), scenario.checks.projection_size)
    started = history.RunStarted(
        scenario=scenario,
        machine_index=machine.index,
        machine_count=machine.count,
        bounds=projection.bounds,
        stripe_bounds=projection.stripe_bounds,
        published_model=projection.project_tensors(workload.get_model(0)) if scenario.has_publish else None,
    )
    is_resumed = _check_previous_run(started, history_path, data_directory)
    if abandon and not is_resumed:
        raise InvalidInputError(f"{history_path} holds no run to abandon")
    with (
        NatLab(list_kinds(scenario.nat)) if scenario.nat else contextlib.nullcontext() as nat_lab,
        _create_cluster(scenario, data_directory, machine, nat_lab) as cluster,
        contextlib.closing(history.HistoryWriter(history_path)) as writer,
    ):
        if not is_resumed:
            writer.append_records(started)
        indexes = range(machine.index, total_peer_count, machine.count)
        connectivity = Connectivity(indexes, {index for index in indexes if options[index].get("dial_only")})
        context = RunContext(scenario, workload, projection, cluster, writer, connectivity, nat_lab)
        run = _Run(context, {index: session_class(index, context, options[index]) for index in indexes}, machine)
        if not run.replay_history(history_path, events):
            if abandon:
                run.performer.abandon_run()
            else:
                run.run_to_completion(events, on_progress, output_directory / PROFILE_FILE_NAME)
    return summarize_history(history_path)


def _check_previous_run(started: history.RunStarted, history_path: Path, data_directory: Path) -> bool:
    """Return whether the history holds the start of this run. Raise if the directories hold anything else."""
    previous = next(history.read_history(history_path), None) if history_path.exists() else None
    if previous is None and any((data_directory / "data").glob("*")):
        raise InvalidInputError(f"{data_directory} holds peers that {history_path} has no record of")
    if previous is not None and previous.model_dump() != started.model_dump():
        raise InvalidInputError(f"{history_path} belongs to another scenario or machine; use an empty directory")
    return previous is not None


def _create_cluster(scenario: Scenario, data_directory: Path, machine: Machine, nat_lab: NatLab | None) -> Cluster:
    return Cluster(
        data_directory,
        # Of this many consecutive indexes, `scenario.peers_per_process` are local.
        peers_per_process=1 if scenario.peers_per_process == 1 else scenario.peers_per_process * machine.count,
        swarm_directory=machine.swarm_directory,
        listen_host="127.0.0.1" if machine.advertise_host is None else "0.0.0.0",
        advertise_host=machine.advertise_host,
        base_port=machine.base_port,
        port_stride=machine.count,
        seeds=machine.seeds,
        network=nat_lab,
        preload_modules=[in_process_load.__name__, "numpy.random"] if scenario.load.in_process else [],
        **dataclasses.asdict(scenario.settings),
    )


class _Run:
    def __init__(self, context: RunContext, sessions: dict[int, PeerSession], machine: Machine) -> None:
        self.performer = ActionPerformer(context, sessions)
        self._context = context
        self._sessions = sessions
        self._machine = machine
        self._performed_indexes: set[int | None] = set()
        # From the history of an interrupted run.
        self._ready_time_s = self._last_time_s = 0.0

    def run_to_completion(
        self, events: Sequence[Event], on_progress: ProgressCallback | None, profile_path: Path
    ) -> None:
        context, sessions = self._context, self._sessions.values()
        with ThreadPoolExecutor(len(sessions) + 3) as executor:
            try:
                futures = []
                if period_s := context.scenario.checks.profile_period_s:
                    futures.append(executor.submit(profile_peers, context, sessions, profile_path, period_s))
                self._start_peers(events)
                futures += [executor.submit(session.run_client) for session in sessions]
                futures.append(
                    executor.submit(monitor_cluster, context, sessions, self._machine.count == 1, on_progress)
                )
                self._perform_events(events)
                if context.scenario.checks.lazy_sampling:
                    futures.append(executor.submit(sample_lazily, context, sessions))
                self._wait_for_convergence()
                context.stop_event.set()
                for future in futures:
                    future.result()
                self.performer.finish_run()
            finally:
                context.is_closed = True
                # Killing the peers first unblocks any thread that waits for one.
                context.stop_event.set()
                context.cluster.close()

    def replay_history(self, path: Path, events: Sequence[Event]) -> bool:
        """Restore the state of an interrupted run, and return whether it had finished."""
        copied_indexes: set[int] = set()
        for record in history.read_history(path):
            self._context.book.add_record(record)
            self._last_time_s = max(self._last_time_s, getattr(record, "time_s", 0.0))
            match record:
                case history.DiskCopied():
                    copied_indexes.add(record.disk.peer)
                case history.ClockStarted():
                    self._context.start_unix_time, self._ready_time_s = record.unix_time, record.ready_time_s
                case history.Joined():
                    self._sessions[record.peer].set_state("running")
                case history.UpdateSent():
                    self._sessions[record.peer].mark_update_sent(record.update_id)
                case history.DiskLost():
                    self._sessions[record.disk.peer].mark_disk_lost()
                    self._sessions[record.disk.peer].set_state("absent")
                case history.ActionPerformed():
                    self._performed_indexes.add(record.event_index)
                    if record.action in ("partition", "heal") and record.event_index is not None:
                        self._context.connectivity.isolated_indexes = frozenset(events[record.event_index].peers)
                    copied_indexes -= record.states.keys()
                    for index, state in record.states.items():
                        self._sessions[index].set_state(state)
                case history.Inspected(purpose="final"):
                    return True
        if copied_indexes:
            # Repeating the action would destroy the copy, or record it twice.
            raise InvalidInputError(
                f"{path} was interrupted while a copied disk started as peer {min(copied_indexes)}, "
                "and cannot be resumed; use a new output directory"
            )
        return False

    def _start_peers(self, events: Sequence[Event]) -> None:
        """Join the initial peers, or restart those that an interruption killed, and wait for second 0."""
        context, sessions = self._context, list(self._sessions.values())
        is_clock_running = context.get_time_s() > -float("inf")
        # Several machines share the wall clock, so only a single one can leave the interruption out of scenario time.
        if is_clock_running and self._machine.count == 1:
            context.frozen_time_s = min(self._last_time_s, context.get_time_s())
        context.cluster.partition(context.connectivity.isolated_indexes)
        interrupted = [session for session in sessions if session.state in ("running", "paused")]
        for session in interrupted:
            session.set_state("stopped")
        restarts = [Event(0.0, "restart", (session.index,)) for session in interrupted]
        map_in_threads(lambda event: self.performer.perform_event(None, event), restarts, THREAD_COUNT)
        if is_clock_running:
            self._resume_clock(events)
        else:
            joining = [s for s in sessions if s.state == "absent" and s.index < context.scenario.peer_count]
            _logger.info("starting %d peers", len(joining))
            for batch in (joining[:1], joining[1:]):
                map_in_threads(self.performer.join_peer, batch, THREAD_COUNT)
            if context.scenario.is_training and context.scenario.has_exact_target:
                self._wait_for_averaged_joins(joining)
            now = time.time()
            context.start_unix_time = self._machine.start_unix_time or now
            ready_time_s = now - context.start_unix_time
            context.append_records(history.ClockStarted(unix_time=context.start_unix_time, ready_time_s=ready_time_s))
            if warning := context.scenario.describe_late_start(ready_time_s):
                _logger.warning("warning: this machine %s", warning)
        _logger.info("peers are running at %.1f s", context.get_time_s())
        self._sleep_until(0.0)

    def _wait_for_averaged_joins(self, sessions: Sequence[PeerSession]) -> None:
        """Wait up to `convergence_rounds` until each of `sessions` averages over the weight of all of them.

        A step's scale is relative to the weight that its author averages over, and the target uses the whole weight.
        """
        scenario = self._context.scenario
        period_s = scenario.settings.round_period_s
        deadline = time.monotonic() + scenario.checks.convergence_rounds * period_s
        for session in sessions:
            while time.monotonic() < deadline:
                report = session.client.get_ledger_report()
                if len(report.joins) >= len(sessions) and min(report.stripe_weights) >= sum(report.joins.values()):
                    break
                time.sleep(period_s / 4)

    def _resume_clock(self, events: Sequence[Event]) -> None:
        """Give the restarted peers `convergence_rounds` before the next `expect_convergence`, then run the clock."""
        context, scenario = self._context, self._context.scenario
        pending = (event for index, event in enumerate(events) if index not in self._performed_indexes)
        if check := next((event for event in pending if event.action == "expect_convergence"), None):
            convergence_s = scenario.checks.convergence_rounds * scenario.settings.round_period_s
            time.sleep(max(0.0, convergence_s - max(0.0, check.time_s - context.get_time_s())))
        if context.frozen_time_s is not None:
            context.start_unix_time, context.frozen_time_s = time.time() - context.frozen_time_s, None
            record = history.ClockStarted(unix_time=context.start_unix_time, ready_time_s=self._ready_time_s)
            context.append_records(record)

    def _perform_events(self, events: Sequence[Event]) -> None:
        """Start each local event at its time, or once the previous event on its peers has ended."""
        last_futures: dict[int, Future[None]] = {}
        join_futures: list[Future[None]] = []

        def perform_after(predecessors: list[Future[None]], event_index: int) -> None:
            for predecessor in predecessors:
                predecessor.result()
            if events[event_index].action in _DEPARTURES:
                # A later join may have started meanwhile, and must not lose all of its seeds.
                wait([each for each in join_futures if each.running()])
            self.performer.perform_event(event_index, events[event_index])

        executor = ThreadPoolExecutor(_ACTION_THREAD_COUNT)
        try:
            for event_index, event in enumerate(events):
                if event_index in self._performed_indexes or not self._sessions.keys() >= set(event.peers):
                    continue
                self._sleep_until(event.time_s)
                _logger.debug("%.1f s: %s %s", event.time_s, event.action, list(event.peers))
                if event.action in EXCLUSIVE_ACTIONS:
                    perform_after(list(last_futures.values()), event_index)
                    continue
                queues = (_NETWORK_QUEUE,) if event.action in ("partition", "heal") else event.peers
                predecessors = [last_futures[queue] for queue in queues if queue in last_futures]
                # Departures that overtook slow joins could remove every peer, although the schedule never does.
                if event.action in _DEPARTURES:
                    predecessors += join_futures
                future = executor.submit(perform_after, predecessors, event_index)
                last_futures |= dict.fromkeys(queues, future)
                if event.action == "join":
                    join_futures = [*(each for each in join_futures if not each.done()), future]
            self._sleep_until(self._context.scenario.duration_s)
            for future in last_futures.values():
                future.result()
        finally:
            executor.shutdown(wait=False, cancel_futures=True)

    def _wait_for_convergence(self) -> None:
        """Wait for the allowed rounds. A machine that has every peer stops early once they stay at the target."""
        context, scenario = self._context, self._context.scenario
        checks, round_period_s = scenario.checks, scenario.settings.round_period_s
        _logger.info("faults have ended at %.1f s; waiting for convergence", context.get_time_s())
        has_all_peers = self._machine.count == 1
        # Several machines must stop together, so their deadline does not depend on local delays.
        deadline_s = context.get_time_s() if has_all_peers else scenario.duration_s
        deadline_s += (checks.convergence_rounds + checks.stable_rounds + 0.5) * round_period_s
        failure_time_s = context.get_time_s()
        while (time_s := context.get_time_s()) < deadline_s:
            if not (has_all_peers and self._is_at_target()):
                failure_time_s = time_s
            elif time_s - failure_time_s > checks.stable_rounds * round_period_s + scenario.sample_period_s:
                return
            self._sleep_until(min(time_s + round_period_s, deadline_s))

    def _is_at_target(self) -> bool:
        """Decide only when to stop. Agreement would not do: peers also agree while an update is still pending."""
        running = [session for session in self._sessions.values() if session.state == "running"]
        samples = [session.last_sample for session in running if session.is_quiet() and session.last_sample]
        if len(samples) < len(running) or not all(sample.is_current for sample in samples):
            return False
        error = self._context.compute_error([sample.estimate for sample in samples])
        return error <= self._context.scenario.checks.target_error

    def _sleep_until(self, time_s: float) -> None:
        time.sleep(max(0.0, time_s - self._context.get_time_s()))
