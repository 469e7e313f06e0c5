"""Read-only views of a stopped or paused peer's data directory. They take no lock and write nothing."""

import contextlib
import functools
import itertools
import os
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from pushsum.base.threads import count_usable_cores, map_in_threads
from pushsum.errors import InvalidInputError
from pushsum.ledger.audit import LedgerReport, build_ledger_report
from pushsum.ledger.state import PeerState
from pushsum.ledger.totals import DiskTotals
from pushsum.ledger.weights import to_float
from pushsum.results import Holdings
from pushsum.storage.files import LocalDirectory
from pushsum.storage.store import STATE_NAME, read_blob, read_state

DirectoryPath = str | os.PathLike[str]
# A smaller file holds a small model, whose replay is many short NumPy calls. Threads would contend for the GIL and run
# several times slower than one (journal/design-review.md).
_MIN_THREADED_FILE_SIZE_BYTES = 8 * 2**20
# A replay's memory use grows with its file, so this bounds the total of all threads.
_MAX_CONCURRENT_FILE_BYTES = 2**32
_MAX_THREAD_COUNT = 16


def read_holdings(data_directory: DirectoryPath, *other_directories: DirectoryPath) -> Holdings:
    """Return all the mass (in float64) and weight that the directories hold.

    A share that its sender has committed and its receiver has not yet credited is on neither disk alone. It is
    included if both directories are given.
    """
    directories = (data_directory, *other_directories)
    check_distinct_directories(directories)
    states = _iterate_states(directories)
    first = next(states)
    totals = DiskTotals(first)
    for directory, state in zip(directories, itertools.chain([first], states), strict=True):
        if (state.swarm_id, state.schema.fingerprint) != (first.swarm_id, first.schema.fingerprint):
            raise InvalidInputError("the data directories belong to different swarms or models")
        if state.generation != first.generation:
            raise InvalidInputError(
                f"{directory} is in generation {state.generation_number}, "
                f"but {data_directory} is in generation {first.generation_number}"
            )
        totals.add_disk(state, functools.partial(read_blob, LocalDirectory(directory)))
    total_mass, weight_units = totals.compute_totals()
    return Holdings(first.schema.split(total_mass), to_float(weight_units), weight_units)


def read_ledger_report(data_directory: DirectoryPath) -> LedgerReport:
    """Return the directory's part of an audit."""
    return build_ledger_report(read_state(LocalDirectory(data_directory)))


def read_swarm_reports(directories: Sequence[DirectoryPath], swarm_id: str | None) -> list[LedgerReport]:
    """Return the reports of `directories`, or raise unless all belong to `swarm_id`, by default that of the first."""

    def read_report(directory: DirectoryPath) -> tuple[str, LedgerReport]:
        state = read_state(LocalDirectory(directory))
        return state.swarm_id, build_ledger_report(state)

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


def _iterate_states(directories: Sequence[DirectoryPath]) -> Iterator[PeerState]:
    """Yield the states in order, so that the rounding of a sum does not depend on the thread count."""
    thread_count = count_replay_threads(directories)
    for start in range(0, len(directories), thread_count):
        batch = [LocalDirectory(directory) for directory in directories[start : start + thread_count]]
        # A lone replay stays on the caller's thread, where Ctrl-C interrupts it.
        yield from map_in_threads(read_state, batch) if len(batch) > 1 else map(read_state, batch)
