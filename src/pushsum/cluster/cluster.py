"""`Cluster` launches peers, injects faults and observes. No mass passes through it, and no peer depends on it."""

import contextlib
import dataclasses
import functools
import os
import random
import shutil
import signal
import threading
import weakref
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, Self, TypeVar

from pushsum.base.arrays import Tensors
from pushsum.base.hosts import join_address
from pushsum.base.threads import map_in_threads
from pushsum.cluster.host import PeerHost
from pushsum.cluster.launcher import HostProcess, Launcher
from pushsum.cluster.managed_peer import ManagedPeer
from pushsum.cluster.namespaces import PeerNetwork
from pushsum.cluster.partition import BlockedPeers, format_peer_name
from pushsum.cluster.ports import PortAllocator
from pushsum.cluster.swarm_directory import issue_credentials, open_swarm
from pushsum.core.audit import JoinReport, compute_running_audit
from pushsum.errors import InvalidInputError, PeerStateError, PeerUnavailableError, PushsumError
from pushsum.network.addresses import parse_address
from pushsum.network.audit_reports import KnownJoins
from pushsum.network.shaping import DEFAULT_PIECE_DURATION_S, Shaping
from pushsum.peer.client import Client
from pushsum.peer.config import DEFAULT_LISTEN_ADDRESS, PeerConfig
from pushsum.peer.holdings import count_replay_threads
from pushsum.peer.interface import DEFAULT_SUSPEND_TIMEOUT_S, DEFAULT_TIMEOUT_S
from pushsum.peer.run_budget import Budget
from pushsum.results import AuditReport
from pushsum.tensors.schema import convert_to_arrays

T = TypeVar("T")
_SEED_COUNT = 4
# Seeds are the best of a sample, so that starting a peer does not cost more in a larger cluster.
_SEED_CANDIDATE_COUNT = 64
_PROBE_BATCH_SIZE = 1024
# An audit is provisional if a disk becomes unreadable during it. Each further attempt reads every peer once more.
_MAX_AUDIT_ATTEMPT_COUNT = 4


class Cluster:
    """A swarm of peer processes under `directory`. Every method is thread-safe.

    `swarm_settings` are the fields of `SwarmSettings`. A `directory` that a cluster used before keeps its swarm,
    and its peers count as stopped. The processes end with `close`, or with the calling process, however it dies.

    With `peers_per_process` above 1, peers whose `index // peers_per_process` is equal share a process. They cannot
    be paused, and killing one closes it abruptly inside that process.

    To span machines, give each machine's cluster a copy of one `swarm_directory`, its own peer indexes, a
    `listen_host` (and an `advertise_host` if that is a wildcard) and `seeds` on other machines. With `base_port`,
    a peer listens on `base_port + index // port_stride` instead of a free port.

    With `network`, such as a `NatLab`, each peer runs in its own network namespace, listens on the wildcard address
    and advertises nothing. Only public peers are seeds.

    `preload_modules` are imported once for all processes; list the modules that define probes (see `run_probe`).
    """

    def __init__(
        self,
        directory: str | os.PathLike[str],
        *,
        peers_per_process: int = 1,
        swarm_directory: str | os.PathLike[str] | None = None,
        listen_host: str = "127.0.0.1",
        advertise_host: str | None = None,
        base_port: int | None = None,
        port_stride: int = 1,
        seeds: Sequence[str] = (),
        preload_modules: Sequence[str] = (),
        network: PeerNetwork | None = None,
        **swarm_settings: Any,
    ) -> None:
        if network and peers_per_process != 1:
            raise InvalidInputError(f"network needs peers_per_process=1, got {peers_per_process!r}")
        self._network = network
        _check_integer("peers_per_process", peers_per_process, 1)
        _check_integer("port_stride", port_stride, 1)
        self._advertise_host = advertise_host or listen_host
        for address in (join_address(listen_host, 1), join_address(self._advertise_host, 1), *seeds):
            parse_address(address)
        self._ports = PortAllocator(listen_host, base_port, port_stride)
        self.directory = Path(directory).absolute()
        self.swarm_directory = Path(swarm_directory or self.directory / "swarm").absolute()
        self.settings = open_swarm(self.swarm_directory, swarm_settings, may_create=swarm_directory is None)
        for name in ("data", "credentials", "logs"):
            (self.directory / name).mkdir(mode=0o700, parents=True, exist_ok=True)
        self._peers_per_process = peers_per_process
        self._listen_host = "0.0.0.0" if network else listen_host
        self._external_seeds = tuple(seeds)
        self._rng = random.Random()
        self._peers: dict[int, ManagedPeer] = {}
        self._listening_peers: list[ManagedPeer] = []
        self._enrolled_indexes: set[int] = set()
        self._shared_processes: dict[int, HostProcess] = {}
        self._isolated_indexes: frozenset[int] = frozenset()
        # Lock order: a peer's lock, then one of the first two, then _lock, which guards the collections above.
        self._audit_lock = threading.Lock()
        self._partition_lock = threading.Lock()
        self._lock = threading.Lock()
        self._launcher = Launcher(["pushsum.cluster.managed_peer", *preload_modules])
        self._close_launcher = weakref.finalize(self, self._launcher.close)
        for path in (self.directory / "data").iterdir():
            if path.name.isdecimal():
                self._configure_peer(self._get_or_add_peer(int(path.name)), None, is_dial_only=False)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Kill every peer. The data directories stay, and hold everything that was acknowledged."""
        self._close_launcher()
        with self._lock:
            self._ports.close()

    def start_peer(
        self,
        index: int,
        *,
        model: Tensors,
        weight: float = 1.0,
        slowdown: float = 1.0,
        adopt: bool = False,
        dial_only: bool = False,
        bandwidth_bits_per_s: float | None = None,
        delay_s: float = 0.0,
        piece_duration_s: float = DEFAULT_PIECE_DURATION_S,
        punch_failure_fraction: float = 0.0,
        budget: Budget | None = None,
    ) -> None:
        """Start a peer and return once its join is saved. An existing data directory is resumed.

        A `dial_only` peer needs an earlier peer that listens. `Shaping` describes the link and `slowdown`.
        `budget` also applies after each restart.
        """
        _check_integer("index", index, 0)
        shaping = Shaping(slowdown, bandwidth_bits_per_s, delay_s, piece_duration_s, punch_failure_fraction)
        model = convert_to_arrays(model)
        peer = self._get_or_add_peer(index)
        with peer.lock:
            if peer.is_running():
                raise PeerStateError(f"peer {index} is already running")
            self._configure_peer(peer, None if shaping == Shaping() else shaping, is_dial_only=dial_only)
            peer.budget = budget
            try:
                self._launch_peer(peer, model=model, weight=weight, adopt=adopt)
            except PushsumError:
                if not peer.has_disk():
                    self._withdraw_address(peer)
                raise

    def restart_peer(self, index: int) -> None:
        """Resume a stopped or suspended peer from its disk, on the same port. A running peer is killed first."""
        peer = self._get_peer(index)
        with peer.lock:
            if not peer.has_disk():
                raise PeerStateError(f"peer {index} has no data directory to restart from; use start_peer")
            self._launch_peer(peer)

    def kill_peer(self, index: int) -> None:
        """Send SIGKILL, and return once the process is gone. A stopped peer is left as it is."""
        self._stop_process(self._get_peer(index), signal.SIGKILL)

    def stop_peer(self, index: int) -> None:
        """Send SIGTERM, and return once the process is gone. The mass stays on its disk."""
        self._stop_process(self._get_peer(index), signal.SIGTERM)

    def pause_peer(self, index: int) -> None:
        """Send SIGSTOP. The peer's connections stay open and go silent."""
        if self._peers_per_process > 1:
            raise PeerStateError(f"pause_peer needs peers_per_process=1, got {self._peers_per_process}")
        peer = self._get_peer(index)
        with peer.lock:
            peer.get_process().pause()

    def resume_peer(self, index: int) -> None:
        """Send SIGCONT."""
        peer = self._get_peer(index)
        with peer.lock:
            process = peer.get_process()
            process.resume()
            with self._partition_lock:
                self._send_partition(process)

    def suspend_peer(self, index: int, timeout_s: float = DEFAULT_SUSPEND_TIMEOUT_S) -> None:
        """Stop the peer once its updates count on another disk. `restart_peer` resumes it."""
        self.get_client(index).suspend(timeout_s)
        self.stop_peer(index)

    def leave_peer(self, index: int, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        """Make the peer leave the swarm permanently. Its contribution stays in the average."""
        self.get_client(index).leave(timeout_s)
        self.stop_peer(index)

    def destroy_peer(self, index: int) -> None:
        """Kill the peer and delete its data directory. `start_peer(index)` then starts a new peer."""
        peer = self._get_peer(index)
        with peer.lock:
            self._stop_process(peer, signal.SIGKILL)
            with self._audit_lock, contextlib.suppress(FileNotFoundError):
                shutil.rmtree(peer.data_directory)

    def partition(self, indexes: Iterable[int]) -> None:
        """Cut all traffic between `indexes` and every other peer, in place of any earlier partition.

        It also holds for peers that start, restart or resume before `heal`.
        """
        isolated_indexes = frozenset(indexes)
        for index in isolated_indexes:
            _check_integer("index", index, 0)
        with self._partition_lock:
            self._isolated_indexes = isolated_indexes
            map_in_threads(self._send_partition, {peer.process for peer in self._list_peers() if peer.process})

    def heal(self) -> None:
        """End the partition."""
        self.partition(())

    def audit(self) -> AuditReport:
        """Audit every data directory, running or not; peers that have left or were destroyed are departed."""
        with self._audit_lock:
            reports, unreadable = self._read_ledgers()
            for _ in range(_MAX_AUDIT_ATTEMPT_COUNT):
                later_reports, later_unreadable = self._read_ledgers()
                unreadable += later_unreadable
                if not (audit := compute_running_audit(reports, later_reports)).is_provisional:
                    break
                reports = later_reports
        return dataclasses.replace(audit, unreachable=tuple(sorted(set(unreadable))))

    def read_ledger_reports(self) -> dict[int, JoinReport]:
        """Return one audit pass, by index, for an audit that spans several clusters."""
        with self._audit_lock:
            return self._read_ledgers()[0]

    def run_probe(self, probe: Callable[..., Awaitable[T]], indexes: Iterable[int], *arguments: Any) -> dict[int, T]:
        """Await `probe(driver, index, *arguments)` in each peer's own process, and return the results by index.

        `probe` must be importable. It can reduce a large estimate to a few numbers without copying it out.
        """
        indexes = list(indexes)
        results: dict[int, T] = {}
        # One thread sends a batch and then collects it: threads would spend longer on the GIL than on the requests.
        for start in range(0, len(indexes), _PROBE_BATCH_SIZE):
            with contextlib.ExitStack() as requests:
                receivers = {}
                for index in indexes[start : start + _PROBE_BATCH_SIZE]:
                    if (process := self._get_peer(index).process) is None:
                        raise PeerUnavailableError(f"peer {index} is not running")
                    request = process.open_request(PeerHost.run_probe, index, probe, *arguments)
                    receivers[index] = requests.enter_context(request)
                results |= {index: receive_result() for index, receive_result in receivers.items()}
        return results

    def get_client(self, index: int) -> Client:
        """Return a client that stays valid across the peer's restarts."""
        return Client(self._get_peer(index).socket_path)

    def get_pid(self, index: int) -> int:
        """Return the id of the process that the peer was last started in."""
        if (process := self._get_peer(index).process) is None:
            raise PeerStateError(f"peer {index} has not been started by this cluster")
        return process.pid

    def get_address(self, index: int) -> str | None:
        """Return the peer's "host:port", or None if it is dial-only."""
        return self._get_peer(index).address

    def get_data_directory(self, index: int) -> Path:
        return self.directory / "data" / str(index)

    def get_log_path(self, index: int) -> Path:
        """Return the file with the output of the peer's process, over all its restarts."""
        return self.directory / "logs" / f"{index - index % self._peers_per_process}.log"

    def is_running(self, index: int) -> bool:
        """Return whether the peer is running or paused."""
        return (peer := self._peers.get(index)) is not None and peer.is_running()

    def get_running_indexes(self) -> list[int]:
        """Return the sorted indexes of the peers that are running or paused."""
        return sorted(peer.index for peer in self._list_peers() if peer.is_running())

    def _list_peers(self) -> list[ManagedPeer]:
        with self._lock:
            return list(self._peers.values())

    def _get_peer(self, index: int) -> ManagedPeer:
        if (peer := self._peers.get(index)) is None:
            raise InvalidInputError(f"the cluster has no peer with index {index!r}")
        return peer

    def _get_or_add_peer(self, index: int) -> ManagedPeer:
        with self._lock:
            if not self._close_launcher.alive:
                raise PeerStateError("the cluster is closed")
            if index not in self._peers:
                socket_path = self._launcher.socket_directory / f"peer-{index}"
                self._peers[index] = ManagedPeer(index, self.get_data_directory(index), socket_path)
            return self._peers[index]

    def _configure_peer(self, peer: ManagedPeer, shaping: Shaping | None, *, is_dial_only: bool) -> None:
        host = self._network.get_public_host(peer.index) if self._network else self._advertise_host
        if is_dial_only or host is None:
            if not self._external_seeds and self._listening_peers in ([], [peer]):
                kind, seed_kind = ("dial-only", "listening") if is_dial_only else ("NAT", "public")
                raise InvalidInputError(f"{kind} peer {peer.index} has no seed to dial; start a {seed_kind} peer first")
            self._withdraw_address(peer)
        elif peer.address is None:
            with self._lock:
                peer.address = join_address(host, self._ports.allocate_port(peer.index))
                self._listening_peers.append(peer)
        peer.shaping, peer.is_dial_only = shaping, is_dial_only

    def _withdraw_address(self, peer: ManagedPeer) -> None:
        if peer.address is not None:
            with self._lock:
                self._listening_peers.remove(peer)
                peer.address = None

    def _launch_peer(self, peer: ManagedPeer, **join_arguments: Any) -> None:
        self._stop_process(peer, signal.SIGKILL)
        # A join in the middle of an audit would be taken for a departed peer.
        with self._audit_lock:
            peer.is_starting = True
        try:
            # Set before the partition is read, so that a concurrent change of it also reaches this process.
            peer.process = process = self._get_host_process(peer.index)
            isolated_indexes = self._isolated_indexes
            config = self._create_config(peer, isolated_indexes)
            process.send_request(
                PeerHost.open_peer, peer.index, dataclasses.replace(config, **join_arguments), peer.socket_path
            )
            with self._partition_lock:
                if self._isolated_indexes is not isolated_indexes:
                    self._send_partition(process)
        except BaseException:
            self._stop_process(peer, signal.SIGKILL)
            raise
        finally:
            peer.is_starting = False

    def _get_host_process(self, index: int) -> HostProcess:
        if self._peers_per_process == 1:
            paths = self._network.prepare_peer(index) if self._network else []
            return self._launcher.start_process(self.get_log_path(index), is_shared=False, namespace_paths=paths)
        slot = index // self._peers_per_process
        with self._lock:
            if slot not in self._shared_processes or not self._shared_processes[slot].is_alive():
                self._shared_processes[slot] = self._launcher.start_process(self.get_log_path(index), is_shared=True)
            return self._shared_processes[slot]

    def _create_config(self, peer: ManagedPeer, isolated_indexes: frozenset[int]) -> PeerConfig:
        name = format_peer_name(peer.index)
        credentials_path = self.directory / "credentials" / f"{name}.credentials"
        if peer.index not in self._enrolled_indexes:
            issue_credentials(self.swarm_directory, name, credentials_path)
            self._enrolled_indexes.add(peer.index)
        listen = None if peer.is_dial_only else DEFAULT_LISTEN_ADDRESS
        if peer.address:
            listen = join_address(self._listen_host, parse_address(peer.address)[1])
        return PeerConfig(
            peer.data_directory,
            credentials_path,
            listen=listen,
            advertise=None if self._network else peer.address,
            seeds=(*self._choose_seeds(peer, isolated_indexes), *self._external_seeds),
            shaping=peer.shaping,
            budget=peer.budget,
            blocked_peers=BlockedPeers(name, _format_peer_names(isolated_indexes)),
        )

    def _choose_seeds(self, peer: ManagedPeer, isolated_indexes: frozenset[int]) -> list[str]:
        """Return a few random peers from each side of the partition, running ones if possible."""
        with self._lock:
            others = self._listening_peers
            # Only a partition needs every peer, because one side may be too small to appear in a sample.
            candidates = self._rng.sample(
                others, min(len(others), len(others) if isolated_indexes else _SEED_CANDIDATE_COUNT)
            )
        sides = defaultdict(list)
        for candidate in candidates:
            if candidate is not peer:
                sides[candidate.index in isolated_indexes].append(candidate)
        seeds = []
        for side in sides.values():
            # A stopped peer has no socket, and this test is much cheaper than asking for the process's status.
            side.sort(key=lambda other: (not other.socket_path.exists(), not other.is_starting))
            seeds += [address for other in side[:_SEED_COUNT] if (address := other.address)]
        return seeds

    def _stop_process(self, peer: ManagedPeer, signal_number: int) -> None:
        with peer.lock:
            if peer.process is None:
                return
            if self._peers_per_process == 1:
                peer.process.stop(signal_number)
            else:
                with contextlib.suppress(PeerUnavailableError):
                    peer.process.send_request(PeerHost.close_peer, peer.index)
            peer.socket_path.unlink(missing_ok=True)

    def _send_partition(self, process: HostProcess) -> None:
        # A paused process is told when it resumes. Until then the other side refuses it.
        if not process.is_paused():
            with contextlib.suppress(PeerUnavailableError):
                process.send_request(PeerHost.set_partition, _format_peer_names(self._isolated_indexes))

    def _read_ledgers(self) -> tuple[dict[int, JoinReport], list[str]]:
        """Return the reports by index, and the data directories that are damaged."""
        peers, known_joins = self._list_peers(), KnownJoins()
        answers = zip(peers, map_in_threads(lambda peer: peer.request_ledger_report(known_joins), peers), strict=True)
        reports = {peer.index: report for peer, report in answers if report}
        unreadable = []

        def read_ledger(peer: ManagedPeer) -> None:
            try:
                if report := peer.read_ledger_report():
                    reports[peer.index] = report
            except PushsumError:
                unreadable.append(str(peer.data_directory))

        # Requests only wait, but replays compute, so they get fewer threads.
        stopped_peers = [peer for peer in peers if peer.index not in reports]
        map_in_threads(read_ledger, stopped_peers, count_replay_threads(peer.data_directory for peer in stopped_peers))
        return reports, unreadable


@functools.lru_cache(maxsize=1)
def _format_peer_names(indexes: frozenset[int]) -> frozenset[str]:
    return frozenset(map(format_peer_name, indexes))


def _check_integer(name: str, value: int, minimum: int) -> None:
    if isinstance(value, bool) or not hasattr(value, "__index__") or value < minimum:
        raise InvalidInputError(f"{name} must be an integer of at least {minimum}, got {value!r}")
