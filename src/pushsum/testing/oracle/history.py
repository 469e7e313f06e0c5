"""The record of what one machine's clients sent and got back, as JSON lines.

An update is recorded durably before it is sent, so the history covers whatever a disk may hold after power loss.
Models appear as projections; see `projection`.
"""

import itertools
import os
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Literal

import pydantic

from pushsum.base.arrays import Bounds
from pushsum.errors import InvalidInputError
from pushsum.results import Receipt
from pushsum.testing.oracle.contents import Contents
from pushsum.testing.oracle.models import Model, Vector
from pushsum.testing.scenarios.definition import Action, Scenario, describe_validation_error
from pushsum.testing.scenarios.schedule import PeerState


class Disk(Model):
    """What one data directory says of its own peer."""

    peer: int
    # Equal for all copies of a directory.
    join_id: int
    weight_units: int
    last_receipt: Receipt | None
    # Inclusive ranges of the update indexes that the loss of this disk might remove. The join has index 0.
    non_final_index_ranges: list[tuple[int, int]] = []  # noqa: RUF012
    rollback_count: int = 0
    has_left: bool = False
    # Serialized input to the audit under test. The checker's own totals do not use it.
    audit_report: bytes = b""


class RunStarted(Model):
    kind: Literal["run_started"] = "run_started"
    scenario: Scenario
    machine_index: int
    machine_count: int
    # The offsets of the tensors, and those of the stripes, in a projected vector.
    bounds: Bounds
    stripe_bounds: Bounds
    # The model of every generation, if the scenario publishes any.
    published_model: Vector | None = None


class ClockStarted(Model):
    """Every `time_s` counts from this Unix time."""

    kind: Literal["clock_started"] = "clock_started"
    unix_time: float
    # When the machine's initial peers had joined.
    ready_time_s: float


class Joined(Model):
    kind: Literal["joined"] = "joined"
    peer: int
    weight: float
    model: Vector
    has_adopted: bool = False
    # That of an adopted model. A peer's own model belongs to generation 0.
    generation: int = 0


class Published(Model):
    kind: Literal["published"] = "published"
    time_s: float
    generation: int


class UpdateSent(Model):
    kind: Literal["update_sent"] = "update_sent"
    peer: int
    update_id: str
    delta: Vector
    is_step: bool = False


class UpdateAcknowledged(Model):
    """The reply to an update, or to its retry."""

    kind: Literal["update_acknowledged"] = "update_acknowledged"
    time_s: float
    peer: int
    receipt: Receipt
    latency_s: float = 0.0


class UpdateFinalized(Model):
    """`get_receipt` has returned `receipt` with `is_final` set, and so with the real scale of a step."""

    kind: Literal["update_finalized"] = "update_finalized"
    peer: int
    receipt: Receipt


class StaleUpdateProbed(Model):
    kind: Literal["stale_update_probed"] = "stale_update_probed"
    peer: int
    was_refused: bool


class Sampled(Model):
    kind: Literal["sampled"] = "sampled"
    time_s: float
    peer: int
    estimate: Vector
    is_current: bool
    rounds_since_mix: float
    # Whether another running peer was reachable.
    has_partner: bool
    # A lower bound on the time for which the injected faults have kept the peer from mixing.
    isolated_s: float = 0.0
    # Counter growth since the peer's previous sample, with its process's CPU time as `cpu_ms` and the growth of
    # `mixed_update_index` as `updates_published`.
    counters: dict[str, int]
    # Of the client's calls, by method name.
    latencies_s: dict[str, float] = {}  # noqa: RUF012
    connection_count: int = 0
    generation: int = 0


class Measured(Model):
    """Values for the report's plots, by series name."""

    kind: Literal["measured"] = "measured"
    time_s: float
    series: dict[str, float]
    audit_mismatches: tuple[str, ...] = ()


class ActionPerformed(Model):
    kind: Literal["action_performed"] = "action_performed"
    time_s: float
    # The index in the schedule; None for the restart of a peer when an interrupted run resumes.
    event_index: int | None
    action: Action
    # The resulting state of each peer that the action named.
    states: dict[int, PeerState]
    timed_out: bool = False
    duration_s: float = 0.0
    # What the peer sent during a suspend or a leave.
    bytes_sent: int = 0


class PeerFailed(Model):
    """A peer exited, or refused a valid call, with no fault injected into it."""

    kind: Literal["peer_failed"] = "peer_failed"
    time_s: float
    peer: int
    description: str


class DiskLost(Model):
    kind: Literal["disk_lost"] = "disk_lost"
    disk: Disk
    contents: Contents


class DiskCopied(Model):
    """A backup or clone of a disk of `source_peer` is about to start as `disk.peer`."""

    kind: Literal["disk_copied"] = "disk_copied"
    time_s: float
    source_peer: int
    disk: Disk


class Inspected(Model):
    """Every disk at one instant, read with all peers paused or stopped."""

    kind: Literal["inspected"] = "inspected"
    time_s: float
    purpose: Literal["inspect", "expect_convergence", "final"]
    disks: list[Disk]
    # The running peers on each side of the partition.
    groups: list[list[int]]
    # What the disks of each of `groups` hold, and what all other disks do.
    group_contents: list[Contents]
    stopped_contents: Contents
    estimates: dict[int, Vector] = {}  # noqa: RUF012

    @property
    def running_peers(self) -> list[int]:
        return [peer for group in self.groups for peer in group]


Record = (
    RunStarted
    | ClockStarted
    | Joined
    | Published
    | UpdateSent
    | UpdateAcknowledged
    | UpdateFinalized
    | StaleUpdateProbed
    | Sampled
    | Measured
    | ActionPerformed
    | PeerFailed
    | DiskLost
    | DiskCopied
    | Inspected
)
_RECORD_ADAPTER: pydantic.TypeAdapter[Record] = pydantic.TypeAdapter(Annotated[Record, pydantic.Discriminator("kind")])


class HistoryWriter:
    """Appends records from any thread. Opening discards a last line that a crash left incomplete."""

    def __init__(self, path: Path) -> None:
        self._lock = threading.Lock()
        try:
            path.parent.mkdir(parents=True, exist_ok=True)
            self._file = path.open("a+b")
        except OSError as error:
            raise InvalidInputError(f"cannot write the history to {path}: {error.strerror}") from error
        self._file.seek(0)
        self._file.truncate(sum(len(line) for line in self._file if line.endswith(b"\n")))

    def append_records(self, *records: Record) -> None:
        lines = [record.model_dump_json().encode() + b"\n" for record in records]
        with self._lock:
            self._file.write(b"".join(lines))
            self._file.flush()
        if not all(isinstance(record, Sampled | Measured | UpdateFinalized) for record in records):
            os.fsync(self._file.fileno())

    def close(self) -> None:
        with self._lock:
            self._file.close()


def read_history(path: Path) -> Iterator[Record]:
    """Stop at an incomplete line. If a writer is appending it, the next read would return only its rest."""
    with path.open("rb") as file:
        for line_number, line in enumerate(itertools.takewhile(lambda each: each.endswith(b"\n"), file), 1):
            try:
                yield _RECORD_ADAPTER.validate_json(line)
            except pydantic.ValidationError as error:
                raise InvalidInputError(f"{path}, line {line_number}: {describe_validation_error(error)}") from error
