"""Records what each peer is doing, as CSV rows that `benchmarks/time_profile.py` turns into a table. It needs Linux."""

import contextlib
import csv
import time
from collections.abc import Collection
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from pushsum.errors import PushsumError
from pushsum.testing.scenarios.context import RunContext
from pushsum.testing.scenarios.session import PeerSession

PROFILE_FILE_NAME = "profile.csv"
_STATUS_FIELDS = ("is_current", "member_count", "owned_stripe_count", "update_count", "mixed_update_index")
_COUNTER_NAMES = (
    "bytes_sent",
    "bytes_received",
    "disk_bytes_written",
    "uploads",
    "shares_received",
    "blocks_received",
    "blocks_settled",
    "accounts_received",
    "accounts_opened",
    "handshakes",
    "calls_failed",
)
# The columns from `status_unix_time` on repeat the previous row's while the peer has not answered.
_COLUMNS = (
    *("peer", "slowdown", "unix_time", "cpu_s", "run_queue_s", "is_in_disk_wait", "status_unix_time"),
    *_STATUS_FIELDS,
    *_COUNTER_NAMES,
)


def profile_peers(context: RunContext, sessions: Collection[PeerSession], path: Path, period_s: float) -> None:
    """Append a row for each running peer to `path`, every `period_s` until the run stops.

    A busy peer answers late, so statuses are fetched in other threads. Otherwise the rows would miss its disk waits.
    """
    futures: dict[int, Future[None]] = {}
    statuses: dict[int, list[float]] = {}

    def fetch_status(session: PeerSession) -> None:
        with contextlib.suppress(PushsumError):
            status = session.client.get_status()
            fields = [int(getattr(status, name)) for name in _STATUS_FIELDS]
            counts = [status.counters.get(name, 0) for name in _COUNTER_NAMES]
            statuses[session.index] = [round(time.time(), 2), *fields, *counts]

    with path.open("a", newline="", encoding="utf-8") as file, ThreadPoolExecutor(len(sessions) + 1) as executor:
        writer = csv.writer(file)
        if not file.tell():
            writer.writerow(_COLUMNS)
        while not context.stop_event.wait(period_s - time.time() % period_s):
            running = [session for session in sessions if session.state == "running"]
            for session in running:
                # A fault may end the process at any moment.
                with contextlib.suppress(OSError, PushsumError):
                    if status := statuses.get(session.index):
                        usage = _read_thread_usage(context.cluster.get_pid(session.index))
                        slowdown = session.options.get("slowdown", 1)
                        writer.writerow([session.index, slowdown, round(time.time(), 2), *usage, *status])
            file.flush()
            for session in running:
                if session.index not in futures or futures[session.index].done():
                    futures[session.index] = executor.submit(fetch_status, session)


def _read_thread_usage(pid: int) -> tuple[float, float, int]:
    """Return the seconds that the threads of `pid` have run and have waited for a core, and 1 if one waits for I/O."""
    cpu_ns = run_queue_ns = is_in_disk_wait = 0
    for directory in Path(f"/proc/{pid}/task").iterdir():
        ran_ns, queued_ns, _ = map(int, (directory / "schedstat").read_bytes().split())
        cpu_ns, run_queue_ns = cpu_ns + ran_ns, run_queue_ns + queued_ns
        is_in_disk_wait |= (directory / "stat").read_bytes().rpartition(b")")[2].split()[0] == b"D"
    return round(cpu_ns / 1e9, 3), round(run_queue_ns / 1e9, 3), int(is_in_disk_wait)
