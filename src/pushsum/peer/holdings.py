"""Read-only views of a stopped or paused peer's data directory. They take no lock and write nothing."""

import contextlib
import os
from collections.abc import Iterable, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path

from pushsum.base.contacts import format_peer_id
from pushsum.base.threads import count_usable_cores, map_in_threads
from pushsum.base.weights import to_float
from pushsum.core.audit import JoinReport, build_join_report
from pushsum.core.state import ShareState
from pushsum.errors import CorruptDataError, InvalidInputError, ProtocolError
from pushsum.peer.core_factory import read_saved_state
from pushsum.results import Holdings
from pushsum.storage.files import LocalDirectory
from pushsum.storage.share_format import SHARE_FORMAT
from pushsum.storage.store import STATE_NAME, read_directory
from pushsum.upgrade.holdings import StoppedDisk, compute_total_holdings

DirectoryPath = str | os.PathLike[str]
# A smaller file holds a small model, whose replay is many short NumPy calls. Threads would contend for the GIL and run
# several times slower than one (journal/design-review.md).
_MIN_THREADED_FILE_SIZE_BYTES = 8 * 2**20
# A replay's memory use grows with its file, so this bounds the total of all threads.
_MAX_CONCURRENT_FILE_BYTES = 2**32
_MAX_THREAD_COUNT = 16


def read_holdings(data_directory: DirectoryPath, *other_directories: DirectoryPath) -> Holdings:
    """Return all the mass (in float64) and weight that the directories hold.

    Each directory has a replica of all that is settled, and each contribution counts once. One of release 0.4
    or earlier holds only its own mass, and a share in flight counts if both of its directories are given.
    """
    directories = (data_directory, *other_directories)
    check_distinct_directories(directories)
    read = partial(read_directory, state_format=SHARE_FORMAT)
    files = [LocalDirectory(each) for each in directories]
    # A lone replay stays on the caller's thread, where Ctrl-C interrupts it.
    results = (
        map_in_threads(read, files, thread_count)
        if (thread_count := count_replay_threads(directories)) > 1
        else list(map(read, files))
    )
    states = [state for state, _ in results]
    latest = max(states, key=lambda each: each.generation_number)
    for state in states:
        is_other_model = state.generation_number == latest.generation_number and (
            state.schema.fingerprint != latest.schema.fingerprint
        )
        if state.swarm_id != latest.swarm_id or is_other_model:
            raise InvalidInputError("the data directories belong to different swarms or models")
    disks = [StoppedDisk(state.replica, state.upgrade, load) for state, load in results]
    try:
        mass, units = compute_total_holdings(disks)
    except (ProtocolError, ArithmeticError) as error:
        raise CorruptDataError(f"a data directory has a share that is invalid: {error}") from error
    return Holdings(latest.schema.split(mass), to_float(units), units)


def read_ledger_report(data_directory: DirectoryPath) -> JoinReport:
    """Return the directory's part of an audit."""
    return _build_report(read_saved_state(LocalDirectory(data_directory)))


def read_swarm_reports(directories: Sequence[DirectoryPath], swarm_id: str | None) -> list[JoinReport]:
    """Return the reports of `directories`, or raise unless all belong to `swarm_id`, by default that of the first."""

    def read_report(directory: DirectoryPath) -> tuple[str, JoinReport]:
        state = read_saved_state(LocalDirectory(directory))
        return state.swarm_id, _build_report(state)

    check_distinct_directories(directories)
    results = map_in_threads(read_report, directories, count_replay_threads(directories))
    for directory, (own_swarm_id, _) in zip(directories, results, strict=True):
        if own_swarm_id != (swarm_id := swarm_id or own_swarm_id):
            raise InvalidInputError(f"data directory {directory} belongs to swarm {own_swarm_id}, not {swarm_id}")
    return [report for _, report in results]


def check_distinct_directories(directories: Iterable[DirectoryPath]) -> None:
    """Raise InvalidInputError if two of `directories` are the same, since a total would count it twice."""
    real_paths = set()
    for directory in directories:
        if (real_path := os.path.realpath(directory)) in real_paths:
            raise InvalidInputError(f"data directory {directory} is repeated")
        real_paths.add(real_path)


def count_replay_threads(directories: Iterable[DirectoryPath]) -> int:
    """Return how many of `directories` to read concurrently."""
    max_size_bytes = 0
    for directory in directories:
        # Reading the directory reports the error.
        with contextlib.suppress(OSError):
            max_size_bytes = max(max_size_bytes, Path(directory, STATE_NAME).stat().st_size)
    if max_size_bytes < _MIN_THREADED_FILE_SIZE_BYTES:
        return 1
    return max(1, min(count_usable_cores(), _MAX_THREAD_COUNT, _MAX_CONCURRENT_FILE_BYTES // max_size_bytes))


def _build_report(state: ShareState) -> JoinReport:
    """Add the leavers that a migrated directory has yet to enter in its map of joins."""
    report, leavers = build_join_report(state), state.upgrade.directory.leavers if state.upgrade.directory else {}
    return replace(report, joins={format_peer_id(key): units for key, units in leavers.items()} | report.joins)
