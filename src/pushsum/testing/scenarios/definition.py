"""The scenario file format. Unknown keys and values of the wrong type are errors."""

import dataclasses
import functools
from pathlib import Path
from typing import Annotated, Any, Literal, Self

import pydantic
from pydantic import Field, NonNegativeFloat, NonNegativeInt, PositiveFloat, PositiveInt, model_validator

from pushsum.base.toml_files import check_keys, read_toml
from pushsum.errors import InvalidInputError
from pushsum.settings import SwarmSettings
from pushsum.tensors.schema import MAX_PARAMETER_COUNT
from pushsum.testing.nat_lab.presets import PRESETS
from pushsum.testing.workloads import WORKLOAD_NAMES

MAX_PEER_COUNT = 100_000
TRAINING_WORKLOAD_NAME = "training"

Action = Literal[
    "kill",
    "restart",
    "pause",
    "resume",
    "suspend",
    "leave",
    "destroy",
    "join",
    "backup",
    "restore",
    "clone",
    "empty_disk",
    "partition",
    "heal",
    "expire_mappings",
    "change_address",
    "publish",
    "inspect",
    "expect_convergence",
]
UNDO_ACTIONS: dict[Action, Action] = {
    "kill": "restart",
    "suspend": "restart",
    "pause": "resume",
    "backup": "restore",
    "partition": "heal",
}
ACTIONS_WITHOUT_PEERS = frozenset({"heal", "inspect", "expect_convergence"})
# The measurements of `monitor` that a scenario can limit.
Series = Literal["memory_bytes", "descriptor_count", "disk_bytes", "loss", "worst_loss"]
_Fraction = Annotated[float, Field(ge=0, le=1)]


class _Table(pydantic.BaseModel, strict=True, allow_inf_nan=False):
    @model_validator(mode="before")
    @classmethod
    def _check_table_keys(cls, table: Any) -> Any:
        if isinstance(table, dict):
            check_keys(table, cls.model_fields)
        return table


class PeerGroup(_Table):
    """Device properties of some peers. Groups may overlap; a later group overrides the keys that it sets."""

    peers: list[NonNegativeInt] | None = None
    fraction: _Fraction | None = None
    slowdown: Annotated[float, Field(ge=1)] | None = None
    bandwidth_bits_per_s: PositiveFloat | None = None
    delay_s: NonNegativeFloat | None = None
    piece_duration_s: PositiveFloat | None = None
    dial_only: bool | None = None
    punch_failure_fraction: _Fraction | None = None

    @model_validator(mode="after")
    def _check_selection(self) -> Self:
        if self.peers is not None and self.fraction is not None:
            raise ValueError("set either peers or fraction, not both")
        return self


class Fault(_Table):
    """An action at `at_s`, or repeatedly: every `interval_s`, or at random times `mean_interval_s` apart."""

    action: Action
    at_s: NonNegativeFloat | None = None
    interval_s: PositiveFloat | None = None
    mean_interval_s: PositiveFloat | None = None
    peers: Annotated[list[NonNegativeInt], Field(min_length=1)] | None = None
    count: Annotated[int, Field(gt=0, le=MAX_PEER_COUNT)] | None = None
    # The delay until the action in `UNDO_ACTIONS`.
    duration_s: PositiveFloat | None = None
    # Whether the action waits, for a limited time, until its peer sends a payload.
    during_transfer: bool = False

    @model_validator(mode="after")
    def _check_combination(self) -> Self:
        if [self.at_s, self.interval_s, self.mean_interval_s].count(None) != 2:
            raise ValueError("set exactly one of at_s, interval_s and mean_interval_s")
        if self.peers is not None and self.count is not None:
            raise ValueError("set either peers or count, not both")
        if self.action in ACTIONS_WITHOUT_PEERS and (self.peers or self.count):
            raise ValueError(f"action {self.action!r} takes neither peers nor count")
        if self.action == "join" and self.peers:
            raise ValueError("action 'join' takes count, not peers: new peers get the next free indexes")
        if self.peers and len(set(self.peers)) < len(self.peers):
            raise ValueError(f"peers lists an index twice: {self.peers}")
        if self.during_transfer and self.action not in ("kill", "pause", "destroy"):
            raise ValueError(f"during_transfer applies to kill, pause and destroy, got action {self.action!r}")
        if self.duration_s is not None and self.action not in UNDO_ACTIONS:
            raise ValueError(f"action {self.action!r} cannot be undone, so it takes no duration_s")
        return self


class Load(_Table):
    """The updates that clients submit."""

    workload: str = "reference"
    parameter_count: Annotated[int, Field(gt=0, le=MAX_PARAMETER_COUNT)] = 1000
    # None submits one update per peer.
    update_period_s: PositiveFloat | None = None
    start_s: NonNegativeFloat = 0.0
    # None is the scenario's `duration_s`.
    end_s: NonNegativeFloat | None = None
    # Whether each peer saves an update in each of its rounds, and is read just after it; see `oracle.tracking`.
    tracking: bool = False
    # See `in_process_load`. It is off because a fault would lose receipts; turn it on above about 500 updates a
    # second (journal/one-runner.md).
    in_process: bool = False

    @model_validator(mode="after")
    def _check_workload(self) -> Self:
        if self.workload not in (names := (*WORKLOAD_NAMES, TRAINING_WORKLOAD_NAME)):
            raise ValueError(f"workload must be one of {', '.join(names)}, got {self.workload!r}")
        if self.tracking and self.update_period_s:
            raise ValueError("set either tracking or update_period_s, not both")
        if self.in_process and (not self.update_period_s or self.workload == TRAINING_WORKLOAD_NAME):
            raise ValueError("in_process needs update_period_s and a synthetic workload")
        return self


class Churn(_Table):
    # Peers depart at this rate, and new ones join at the same rate.
    fraction_per_hour: NonNegativeFloat = 0.0
    # The departures that lose their disk instead of leaving.
    destroyed_fraction: _Fraction = 0.0


class Checks(_Table):
    target_error: PositiveFloat = 1e-3
    convergence_rounds: PositiveInt = 60
    # How long the error must stay within `target_error` before the run ends.
    stable_rounds: PositiveInt = 5
    # The swarm must be settled at this time, from which Stability is checked. None checks it from the first fault, if
    # the swarm is settled then.
    settled_at_s: PositiveFloat | None = None
    sample_period_rounds: PositiveFloat = 1.0
    # See `lazy_sampling`, which keeps reads out of the peers' CPU time. It is off because the other checks then see
    # few samples; turn it on to measure costs (journal/one-runner.md).
    lazy_sampling: bool = False
    # Larger tensors are recorded as this many random signed sums; see `projection`.
    projection_size: PositiveInt = 256
    # Whether to check the audit too. Its input adds a report for each peer to a summary.
    audit: bool = True
    # Whether to audit a small swarm during the run too, at a cost in its CPU time.
    running_audit: bool = True
    # The time between the rows of `profiler`. It is off because each row costs its peer a status call; turn it on to
    # see where the time goes (journal/where-the-time-goes.md).
    profile_period_s: PositiveFloat | None = None
    # Limits by series name; see `limits`.
    max_values: dict[Series, NonNegativeFloat] = {}
    max_growth: dict[Series, NonNegativeFloat] = {}


class Scenario(_Table):
    name: str = "scenario"
    seed: NonNegativeInt = 0
    peer_count: Annotated[int, Field(gt=0, le=MAX_PEER_COUNT)]
    peers_per_process: PositiveInt = 1
    # The length of the phase with faults and updates. The convergence phase follows it.
    duration_s: NonNegativeFloat = 0.0
    # Whether peers that join after the start adopt the swarm's estimate.
    adopt: bool = False
    # A preset of the NAT lab. None runs the peers on this machine's own network.
    nat: str | None = None
    swarm: dict[str, Any] = {}
    load: Load = Load()
    churn: Churn = Churn()
    checks: Checks = Checks()
    peer_groups: list[PeerGroup] = []
    faults: list[Fault] = []

    @functools.cached_property
    def settings(self) -> SwarmSettings:
        return SwarmSettings(**self.swarm)

    @property
    def sample_period_s(self) -> float:
        return self.checks.sample_period_rounds * self.settings.round_period_s

    @property
    def load_end_s(self) -> float:
        return self.duration_s if self.load.end_s is None else self.load.end_s

    @property
    def has_publish(self) -> bool:
        return any(fault.action == "publish" for fault in self.faults)

    @property
    def is_training(self) -> bool:
        return self.load.workload == TRAINING_WORKLOAD_NAME

    @property
    def has_exact_target(self) -> bool:
        """Whether receipts define the target. They do not show a merge of training branches after a fault."""
        return not (self.is_training and (self.faults or self.churn.fraction_per_hour))

    @functools.cached_property
    def needs_final_receipts(self) -> bool:
        """Whether clients ask when each update is final: for a step's real scale, or because a disk may be lost."""
        loses_disks = any(fault.action in ("destroy", "empty_disk", "backup", "restore") for fault in self.faults)
        return self.is_training or loses_disks or self.churn.fraction_per_hour * self.churn.destroyed_fraction > 0

    def describe_late_start(self, ready_time_s: float) -> str:
        """Return a warning if a machine whose peers had joined at `ready_time_s` missed some of the load."""
        if (delay_s := ready_time_s - self.load.start_s) <= 0:
            return ""
        return (
            f"was ready {delay_s:.1f} s after load.start_s, so its updates are late or fewer; use a later --start-time"
        )

    @pydantic.field_validator("swarm")
    @classmethod
    def _check_swarm(cls, table: dict[str, Any]) -> dict[str, Any]:
        check_keys(table, [field.name for field in dataclasses.fields(SwarmSettings)])
        SwarmSettings(**table)
        return table

    @model_validator(mode="after")
    def _check_ranges(self) -> Self:
        if not self.load.start_s <= self.load_end_s <= self.duration_s:
            raise ValueError(
                f"expected load.start_s <= load.end_s <= duration_s, "
                f"got {self.load.start_s:g}, {self.load_end_s:g} and {self.duration_s:g}"
            )
        if (settled_at_s := self.checks.settled_at_s or 0.0) > self.duration_s:
            raise ValueError(f"checks.settled_at_s is {settled_at_s:g}, after duration_s = {self.duration_s:g}")
        if self.load.tracking and (self.checks.sample_period_rounds != 1 or self.checks.lazy_sampling):
            raise ValueError("load.tracking needs checks.sample_period_rounds = 1 and no lazy_sampling")
        if self.load.in_process and (self.faults or self.churn.fraction_per_hour):
            raise ValueError("load.in_process allows neither faults nor churn")
        if self.nat is not None and self.nat not in PRESETS:
            raise ValueError(f"nat must be one of {', '.join(PRESETS)}, got {self.nat!r}")
        for index, fault in enumerate(self.faults):
            if fault.action in ("expire_mappings", "change_address") and self.nat is None:
                raise ValueError(f"faults[{index}] has action {fault.action!r}, which needs nat")
            if (end_s := (fault.at_s or 0.0) + (fault.duration_s or 0.0)) > self.duration_s:
                raise ValueError(f"faults[{index}] ends at {end_s:g} s, after duration_s = {self.duration_s:g}")
        for index, group in enumerate(self.peer_groups):
            if (peer_index := max(group.peers or [0])) >= self.peer_count:
                raise ValueError(f"peer_groups[{index}] names peer {peer_index}, but peer_count is {self.peer_count}")
        return self


def load_scenario(path: Path) -> Scenario:
    """Parse and validate a scenario file. Its name defaults to the file's."""
    try:
        return Scenario.model_validate({"name": path.stem} | read_toml(path))
    except pydantic.ValidationError as error:
        raise InvalidInputError(f"{path}: {describe_validation_error(error)}") from error


def describe_validation_error(error: pydantic.ValidationError) -> str:
    """Return one line that names the first few invalid keys and their values."""
    problems = []
    for detail in error.errors()[:5]:
        location = "".join(f"[{part}]" if isinstance(part, int) else f".{part}" for part in detail["loc"])
        message = detail["msg"].removeprefix("Value error, ")
        if detail["type"] in ("model_type", "dict_type"):
            message = "expected a table"
        if detail["type"] not in ("value_error", "missing"):
            message += f", got {detail['input']!r:.60}"
        problems.append(f"{location.lstrip('.')}: {message}" if location else message)
    return "; ".join(problems)
