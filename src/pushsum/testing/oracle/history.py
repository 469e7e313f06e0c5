"""The record of what one machine's clients sent and got back, as JSON lines.

An update is recorded durably before it is sent, so the history covers whatever a disk may hold after power loss.
Models appear as projections; see `projection`.
"""

import base64
import os
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Any, Literal

import numpy as np
import pydantic

from pushsum.base.arrays import Bounds, Float64Array
from pushsum.errors import InvalidInputError
from pushsum.results import Receipt
from pushsum.testing.scenarios.definition import Action, Scenario, describe_validation_error
from pushsum.testing.scenarios.schedule import PeerState

UNITS_PER_WEIGHT = 2**64


def _decode_vector(value: Any) -> Any:
    return value if isinstance(value, np.ndarray) else np.frombuffer(base64.b64decode(str(value)), "<f8")


Vector = Annotated[
    Float64Array,
    pydantic.PlainValidator(_decode_vector),
    pydantic.PlainSerializer(lambda vector: base64.b64encode(vector.astype("<f8").tobytes()).decode()),
]


class Model(pydantic.BaseModel, ser_json_bytes="base64", val_json_bytes="base64", ser_json_inf_nan="constants"):
    """Base class of everything that is written to a history or a summary."""


class Amount(Model):
    """Projected mass, and weight in units of 2**-64. In a later generation, it counts as its weight times the model."""

    mass: Vector
    weight_units: int
    generation: int = 0
    # The generation's model. A share omits it, since it is only ever added to the holdings of its disk.
    model: Vector | None = None

    def __add__(self, other: "Amount") -> "Amount":
        first, second = self.convert_to(other), other.convert_to(self)
        return first.model_copy(
            update={"mass": first.mass + second.mass, "weight_units": first.weight_units + second.weight_units}
        )

    def __sub__(self, other: "Amount") -> "Amount":
        return self + other.model_copy(update={"mass": -other.mass, "weight_units": -other.weight_units})

    def convert_to(self, other: "Amount") -> "Amount":
        """Return this amount in the generation of `other`, if that is a later one."""
        if other.model is None or other.generation <= self.generation:
            return self
        mass = self.weight_units / UNITS_PER_WEIGHT * other.model
        return other.model_copy(update={"mass": mass, "weight_units": self.weight_units})


class Channels(Model):
    """Outboxes and inboxes. A channel's id is "sender:receiver", and a share's is "sender:receiver:number"."""

    # The shares in outboxes, by share id.
    committed: dict[str, Amount] = {}
    # By channel id, the number of the last share credited. Each inbox has at least one entry.
    cursors: dict[str, int] = {}
    # The outboxes and inboxes that a leaver has committed to a successor, by the id of the share that carries them.
    handovers: dict[str, "Channels"] = {}
    # A masked upload's share id -> the id under which its sender credits it again, if the receiver refuses it.
    refund_ids: dict[str, str] = {}


class Disk(Channels):
    """The contents of one data directory."""

    peer: int
    holdings: Amount
    # By channel id, how many shares the last incarnation has committed to other peers.
    commit_counts: dict[str, int] = {}
    last_receipt: Receipt | None
    rollback_count: int
    has_left: bool = False
    # Serialized input to the audit under test. The checker's own totals do not use it.
    ledger_report: bytes = b""


class RunStarted(Model):
    kind: Literal["run_started"] = "run_started"
    scenario: Scenario
    machine_index: int
    machine_count: int
    bounds: Bounds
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


class UpdateAcknowledged(Model):
    """The reply to an update, or to its retry."""

    kind: Literal["update_acknowledged"] = "update_acknowledged"
    time_s: float
    peer: int
    receipt: Receipt
    latency_s: float = 0.0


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
    # Counter growth since the peer's previous sample, with its process's CPU time as `cpu_ms`.
    counters: dict[str, int]
    latencies_s: dict[str, float]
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
    estimates: dict[int, Vector] = {}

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
        if not all(isinstance(record, Sampled | Measured) for record in records):
            os.fsync(self._file.fileno())

    def close(self) -> None:
        with self._lock:
            self._file.close()


def read_history(path: Path) -> Iterator[Record]:
    with path.open("rb") as file:
        for line_number, line in enumerate(file, 1):
            try:
                if line.endswith(b"\n"):
                    yield _RECORD_ADAPTER.validate_json(line)
            except pydantic.ValidationError as error:
                raise InvalidInputError(f"{path}, line {line_number}: {describe_validation_error(error)}") from error
