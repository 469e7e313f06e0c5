"""Performs a schedule's actions on a `Cluster`, and records what each one did to the disks."""

import contextlib
import multiprocessing
import shutil
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from functools import partial
from pathlib import Path
from typing import Any, Literal, TypeVar

from pushsum.base.arrays import Float64Array
from pushsum.base.threads import count_usable_cores, map_in_threads
from pushsum.errors import PeerTimeoutError, PeerUnavailableError, PushsumError
from pushsum.identity.authority import sign_generation
from pushsum.testing.oracle import history
from pushsum.testing.oracle.contents import Contents
from pushsum.testing.oracle.disks import read_disk
from pushsum.testing.scenarios.context import RunContext
from pushsum.testing.scenarios.schedule import Event, PeerState
from pushsum.testing.scenarios.session import PeerSession

T = TypeVar("T")
# These pause peers or change the network, so no other action may run beside them.
EXCLUSIVE_ACTIONS = frozenset({"inspect", "expect_convergence", "restore"})
_HANDOVER_TIMEOUT_ROUNDS = 40
# Replaying a log holds the GIL. Fewer disks do not repay the start of a process.
_DISKS_PER_PROCESS = 64
# Each thread may hold a few copies of the model.
THREAD_COUNT = max(4, count_usable_cores())
_TRANSFER_TIMEOUT_ROUNDS = 2
_PUBLISH_TIMEOUT_ROUNDS = 40
# Half of a phone link's round trip, so a poll sees every byte that the other end acknowledges.
_POLL_PERIOD_ROUNDS = 1 / 400
_MIN_POLL_PERIOD_S = 0.002


class ActionPerformer:
    """Actions on different peers may run concurrently, except for `EXCLUSIVE_ACTIONS`."""

    def __init__(self, context: RunContext, sessions: dict[int, PeerSession]) -> None:
        self._cluster = context.cluster
        self._connectivity = context.connectivity
        self._context = context
        self._sessions = sessions
        self._publish_lock = threading.Lock()
        self._round_period_s = context.scenario.settings.round_period_s
        self._poll_period_s = max(_MIN_POLL_PERIOD_S, _POLL_PERIOD_ROUNDS * self._round_period_s)

    def perform_event(self, event_index: int | None, event: Event) -> None:
        sessions = [self._sessions[index] for index in event.peers]
        if event.during_transfer and sessions[0].state == "running":
            self._wait_for_transfer(sessions[0])
        timed_out, bytes_sent, start_s = False, 0, self._context.get_time_s()
        if event.action in ("partition", "heal"):
            # Any two peers may be connected until all have applied the change.
            self._connectivity.isolated_indexes = frozenset()
            with self._connectivity.track_action(()):
                self._cluster.partition(event.peers)
            self._connectivity.isolated_indexes = frozenset(event.peers)
        elif event.action == "inspect" or event.action == "expect_convergence":
            self._inspect_disks(event.action)
        else:
            self.check_process(sessions[0])
            with self._connectivity.track_action(event.peers):
                try:
                    bytes_sent = self._perform_peer_action(event, sessions[0])
                except PeerTimeoutError:
                    timed_out = True
                except PushsumError as error:
                    sessions[0].record_failure(f"failed to {event.action}: {type(error).__name__}: {error}")
        record = history.ActionPerformed(
            time_s=self._context.get_time_s(),
            event_index=event_index,
            action=event.action,
            states={session.index: session.state for session in sessions},
            timed_out=timed_out,
            duration_s=self._context.get_time_s() - start_s,
            bytes_sent=bytes_sent,
        )
        self._context.append_records(record)

    def join_peer(self, session: PeerSession) -> None:
        context, index = self._context, session.index
        self._start_peer(index, adopt=context.scenario.adopt and context.get_time_s() > 0)
        receipt = self._cluster.get_client(index).get_join_receipt()
        model = receipt.adopted_tensors or context.workload.get_model(index)
        record = history.Joined(
            peer=index,
            weight=context.workload.get_weight(index),
            model=context.projection.project_tensors(model),
            has_adopted=bool(receipt.adopted_tensors),
            generation=receipt.generation if receipt.adopted_tensors else 0,
        )
        context.append_records(record)
        session.mark_started()

    def check_process(self, session: PeerSession) -> None:
        """Record a process that exited although no action stopped it."""
        if session.state in ("running", "paused") and not self._cluster.is_running(session.index):
            session.set_state("stopped")
            lines = self._cluster.get_log_path(session.index).read_text(errors="replace").splitlines()
            session.record_failure(f"had exited by itself; its log ends with {lines[-3:]}")

    def finish_run(self) -> None:
        """Read every estimate, kill every peer, and record the final inspection."""
        for session in self._sessions.values():
            self.check_process(session)
        self._call_running_peers(PeerSession.record_final_receipts)
        self._call_running_peers(PeerSession.probe_staleness)
        estimates = self._call_running_peers(PeerSession.fetch_estimate)
        time_s = self._context.get_time_s()
        self._cluster.close()
        self._record_inspection("final", time_s, estimates)

    def abandon_run(self) -> None:
        """Record every disk as lost, for a machine that will not return."""
        for session in self._list_sessions("running", "paused", "stopped", "left"):
            self._record_lost_disk(session.index)
            session.set_state("destroyed")
        time_s = min(self._context.get_time_s(), self._context.scenario.duration_s)
        self._context.append_records(
            history.ActionPerformed(
                time_s=time_s, event_index=None, action="destroy", states=dict.fromkeys(self._sessions, "destroyed")
            )
        )
        self._record_inspection("final", time_s, {})

    def _perform_peer_action(self, event: Event, session: PeerSession) -> int:
        """Return the bytes that a handover sent, or else 0."""
        index = session.index
        match event.action:
            case "join" if session.state == "absent":
                self.join_peer(session)
            case "expire_mappings" if self._context.nat_lab:
                self._context.nat_lab.expire_mappings(index)
            case "change_address" if self._context.nat_lab:
                self._context.nat_lab.change_address(index)
            case "publish":
                self._publish_generation(session, event.generation)
            case "kill":
                self._kill_peer(session)
            case "restart" if session.state == "stopped":
                self._restart_peer(session)
            case "pause" if session.state == "running":
                session.set_state("paused")
                self._cluster.pause_peer(index)
            case "resume" if session.state == "paused":
                self._cluster.resume_peer(index)
                session.set_state("running")
            case "suspend" if session.state == "running":
                return self._hand_over(session, self._cluster.suspend_peer, "stopped")
            case "leave" if session.state == "running":
                return self._hand_over(session, self._cluster.leave_peer, "left")
            case "destroy" if session.state not in ("absent", "destroyed"):
                self._destroy_disk(session)
                session.set_state("destroyed")
            case "empty_disk":
                self._destroy_disk(session)
                self.join_peer(session)
            case "backup":
                self._copy_disk(session, self._get_backup_directory(index))
            case "restore":
                self._destroy_disk(session)
                self._get_backup_directory(index).rename(self._cluster.get_data_directory(index))
                self._start_copy(index, session)
            case "clone":
                self._copy_disk(session, self._cluster.get_data_directory(event.peers[1]))
                self._start_copy(index, self._sessions[event.peers[1]])
        return 0

    def _publish_generation(self, session: PeerSession, number: int) -> None:
        """Roll back to the model of peer 0. Later actions on the peer wait until another one has that model."""
        context = self._context
        with self._publish_lock:
            # A publish that has waited for its peer may have been overtaken by the next one.
            if session.state != "running" or number < context.book.contributed.generation:
                return
            data = sign_generation(self._cluster.swarm_directory, context.workload.get_model(0), number=number)
            context.append_records(history.Published(time_s=context.get_time_s(), generation=number))
        session.client.install_generation(data)
        deadline = time.monotonic() + _PUBLISH_TIMEOUT_ROUNDS * self._round_period_s
        while time.monotonic() < deadline and self._connectivity.has_partner(session.index):
            for other in self._list_sessions("running"):
                with contextlib.suppress(PeerUnavailableError):
                    if other is not session and other.client.get_status().generation >= number:
                        return
            time.sleep(self._round_period_s / 4)

    def _start_peer(self, index: int, *, adopt: bool = False) -> None:
        workload = self._context.workload
        model, weight = workload.get_model(index), workload.get_weight(index)
        self._cluster.start_peer(index, model=model, weight=weight, adopt=adopt, **self._sessions[index].options)

    def _restart_peer(self, session: PeerSession) -> None:
        try:
            self._start_peer(session.index)
            session.mark_started()
        except PushsumError:
            # The run may have been interrupted between a leave and its record.
            if not self._read_disk(session.index).has_left:
                raise
            session.set_state("left")

    def _wait_for_transfer(self, session: PeerSession) -> None:
        deadline = time.monotonic() + _TRANSFER_TIMEOUT_ROUNDS * self._round_period_s
        with contextlib.suppress(PeerUnavailableError):
            initial_count = session.read_counter("payload_bytes_sent")
            while session.read_counter("payload_bytes_sent") == initial_count and time.monotonic() < deadline:
                time.sleep(self._poll_period_s)

    def _kill_peer(self, session: PeerSession) -> None:
        if session.state in ("running", "paused"):
            session.set_state("stopped")
            self._cluster.kill_peer(session.index)

    def _hand_over(self, session: PeerSession, hand_over: Callable[[int, float], None], state: PeerState) -> int:
        """Return the bytes sent until the peer's last status reply, because its counters end with its process."""
        timeout_s = _HANDOVER_TIMEOUT_ROUNDS * self._round_period_s * session.options.get("slowdown", 1.0)
        initial_count = byte_count = session.read_counter("bytes_sent")
        session.set_state("stopped")
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(hand_over, session.index, timeout_s)
            while wait([future], self._poll_period_s).not_done:
                with contextlib.suppress(PushsumError):
                    byte_count = session.read_counter("bytes_sent")
        session.set_state("running" if future.exception() else state)
        future.result()
        return byte_count - initial_count

    def _destroy_disk(self, session: PeerSession) -> None:
        self._kill_peer(session)
        with session.update_lock:
            self._record_lost_disk(session.index)
            session.mark_disk_lost()
            session.set_state("absent")
            self._cluster.destroy_peer(session.index)

    def _record_lost_disk(self, index: int) -> None:
        ((disk, contents),) = self._read_disks([index])
        self._context.append_records(history.DiskLost(disk=disk, contents=contents))

    def _copy_disk(self, session: PeerSession, destination: Path) -> None:
        shutil.rmtree(destination, ignore_errors=True)
        with self._pause_peers([session]):
            shutil.copytree(self._cluster.get_data_directory(session.index), destination)

    def _start_copy(self, source_index: int, session: PeerSession) -> None:
        disk = self._read_disk(session.index)
        record = history.DiskCopied(time_s=self._context.get_time_s(), source_peer=source_index, disk=disk)
        self._context.append_records(record)
        session.set_state("stopped")
        self._restart_peer(session)

    def _inspect_disks(self, purpose: Literal["inspect", "expect_convergence"]) -> None:
        estimates = self._call_running_peers(PeerSession.fetch_estimate) if purpose == "expect_convergence" else {}
        with self._context.disk_lock, self._pause_peers(self._sessions.values()):
            self._record_inspection(purpose, self._context.get_time_s(), estimates)

    def _record_inspection(self, purpose: Any, time_s: float, estimates: dict[int, Float64Array]) -> None:
        indexes = self._connectivity.list_indexes("running", "paused", "stopped", "left")
        results = self._read_disks(indexes)
        disks = [disk if purpose == "final" else disk.model_copy(update={"audit_report": b""}) for disk, _ in results]
        running, isolated = set(self._connectivity.list_indexes("running")), self._connectivity.isolated_indexes
        groups = [side for side in (running - isolated, running & isolated) if side]

        def merge_contents(peers: set[int]) -> Contents:
            return sum((contents for disk, contents in results if disk.peer in peers), Contents())

        record = history.Inspected(
            time_s=time_s,
            purpose=purpose,
            disks=disks,
            groups=[sorted(group) for group in groups],
            group_contents=[merge_contents(group) for group in groups],
            stopped_contents=merge_contents(set(indexes) - running),
            estimates=estimates,
        )
        self._context.append_records(record)

    @contextlib.contextmanager
    def _pause_peers(self, sessions: Iterable[PeerSession]) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for session in sessions:
                self.check_process(session)
                if session.state == "running":
                    self._cluster.pause_peer(session.index)
                    stack.callback(self._cluster.resume_peer, session.index)
            yield

    def _call_running_peers(self, function: Callable[[PeerSession], T]) -> dict[int, T]:
        results = {}

        def call_peer(session: PeerSession) -> None:
            try:
                results[session.index] = function(session)
            except PeerUnavailableError as error:
                session.record_failure(f"did not answer: {error}")

        map_in_threads(call_peer, self._list_sessions("running"), THREAD_COUNT)
        return results

    def _list_sessions(self, *states: PeerState) -> list[PeerSession]:
        return [self._sessions[index] for index in self._connectivity.list_indexes(*states)]

    def _read_disk(self, index: int) -> history.Disk:
        return self._read_disks([index])[0][0]

    def _read_disks(self, indexes: list[int]) -> list[tuple[history.Disk, Contents]]:
        context, directories = self._context, map(self._cluster.get_data_directory, indexes)
        read = partial(read_disk, context.projection)
        process_count = min(count_usable_cores(), len(indexes) // _DISKS_PER_PROCESS)
        with context.disk_lock:
            if process_count < 2:
                return list(map(read, indexes, directories))
            with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
                return list(executor.map(read, indexes, directories, chunksize=_DISKS_PER_PROCESS))

    def _get_backup_directory(self, index: int) -> Path:
        return self._cluster.directory / "backups" / str(index)
