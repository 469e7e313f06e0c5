"""What a cluster knows about one peer, whether or not it is running."""

import contextlib
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path

import xxhash

from pushsum.cluster.host import PeerHost
from pushsum.cluster.launcher import HostProcess
from pushsum.core.audit import JoinReport, omit_known_joins
from pushsum.errors import PeerStateError, PushsumError
from pushsum.network.audit_reports import KnownJoins
from pushsum.network.shaping import Shaping
from pushsum.peer.driver import PeerDriver
from pushsum.peer.holdings import read_ledger_report
from pushsum.peer.run_budget import Budget
from pushsum.storage.store import MARKER_NAME, STATE_NAME

_START_POLL_PERIOD_S = 0.01
_READ_SIZE_BYTES = 1 << 20


@dataclass(eq=False)
class ManagedPeer:
    index: int
    data_directory: Path
    socket_path: Path
    # The advertised address; None for a peer that is dial-only or behind NAT.
    address: str | None = None
    is_dial_only: bool = False
    shaping: Shaping | None = None
    budget: Budget | None = None
    # The process that the peer was last started in. It may have exited since.
    process: HostProcess | None = None
    is_starting: bool = False
    # Serializes starts, signals and destruction.
    lock: threading.RLock = field(default_factory=threading.RLock)
    # The last report that was read from the disk, and the hash of the state file that it came from.
    _cached_report: tuple[bytes, JoinReport] | None = field(default=None, init=False)

    def has_disk(self) -> bool:
        return any((self.data_directory / name).exists() for name in (STATE_NAME, MARKER_NAME))

    def is_running(self) -> bool:
        """A paused peer counts as running."""
        process = self.process
        # A shared process outlives its peers, each of which removes its socket when it stops.
        return process is not None and process.is_alive() and self.socket_path.exists()

    def get_process(self) -> HostProcess:
        process = self.process
        if process is None or not self.is_running():
            raise PeerStateError(f"peer {self.index} is not running")
        return process

    def request_ledger_report(self, known_joins: KnownJoins) -> JoinReport | None:
        """Return the report of the running peer, or None if it is stopped, stopping or paused."""
        process = self.process
        if process is not None and not process.is_paused():
            with contextlib.suppress(PushsumError):
                digests = known_joins.list_digests()
                report = process.send_request(PeerHost.run_probe, self.index, _get_ledger_report, digests)
                return known_joins.complete_report(report)
        return None

    def read_ledger_report(self) -> JoinReport | None:
        """Ask the peer if it can answer, or else read its disk. Return None if it has never saved a join."""
        while True:
            # Read first: a start that ends after a failed read below must lead to another attempt.
            was_starting, process = self.is_starting, self.process
            try:
                return self.request_ledger_report(KnownJoins()) or self._read_disk_report()
            except PushsumError:
                if not was_starting and not self.is_starting and self.process is process:
                    if self.has_disk():
                        raise
                    return None
            time.sleep(_START_POLL_PERIOD_S)

    def _read_disk_report(self) -> JoinReport:
        """Replay the log unless it is unchanged. Sizes and timestamps would miss a write into preallocated space."""
        digest = self._hash_state_file()
        if self._cached_report is not None and self._cached_report[0] == digest:
            return self._cached_report[1]
        report = read_ledger_report(self.data_directory)
        # A peer that started or resumed during the replay may have changed the file.
        if digest is not None and digest == self._hash_state_file():
            self._cached_report = digest, report
        return report

    def _hash_state_file(self) -> bytes | None:
        """Return None if the file is unreadable, which the replay then reports."""
        hasher = xxhash.xxh3_128()
        with contextlib.suppress(OSError), open(self.data_directory / STATE_NAME, "rb") as file:
            while chunk := file.read(_READ_SIZE_BYTES):
                hasher.update(chunk)
            return hasher.digest()
        return None


async def _get_ledger_report(driver: PeerDriver, index: int, known_digests: tuple[int, ...]) -> JoinReport:
    return omit_known_joins(await driver.get_ledger_report(), known_digests)
