"""The parameters of one benchmark run."""

import math
from dataclasses import dataclass, field
from typing import Any

from pushsum.base.toml_files import parse_settings
from pushsum.errors import InvalidInputError
from pushsum.network.shaping import DEFAULT_PIECE_DURATION_S
from pushsum.testing.nat_lab.presets import list_kinds
from pushsum.testing.scenarios.definition import MAX_PEER_COUNT, PeerGroup
from pushsum.testing.workloads import create_workload

# The error that counts as converged.
ERROR_THRESHOLD = 1e-3
OPTIONAL_PHASES = ("tracking", "throughput", "load", "faults", "outage", "suspend", "idle")
LINKS = ("phone", "unlimited")
SLOWDOWN = 10.0
# Churn rates refer to the phone's 10 s rounds, whatever the benchmark's period.
ROUNDS_PER_HOUR = 360
_PHONE_PARAMETER_COUNT = 5_000_000
_PHONE_ROUND_PERIOD_S = 10.0
_PHONE_BANDWIDTH_BITS_PER_S = 20e6
_PHONE_ROUND_TRIP_S = 0.05
# With 10 ms pieces, emulating 1,000 links takes more than 32 cores. Longer pieces only add latency.
_PIECE_DURATION_ROUNDS = 0.02


@dataclass(frozen=True, slots=True)
class BenchmarkConfig:
    """`pushsum bench --help` describes each field."""

    peer_count: int = 32
    parameter_count: int = 100_000
    workload: str = "reference"
    seed: int = 0
    round_period_s: float = 0.5
    link: str = "phone"
    slow_fraction: float = 0.0
    dial_only_fraction: float = 0.0
    nat: str | None = None
    punch_failure_fraction: float = 0.0
    churn_per_hour: float = 0.0
    peers_per_process: int = 1
    warmup_rounds: int = 10
    phase_rounds: int = 20
    max_rounds: int = 300
    phases: tuple[str, ...] = ()
    has_convergence_phase: bool = True
    # Fields of `SwarmSettings` other than `round_period_s`.
    settings: dict[str, Any] = field(default_factory=dict)

    def __post_init__(self) -> None:
        ranges = {
            "peer_count": (1, MAX_PEER_COUNT),
            "peers_per_process": (1, math.inf),
            "slow_fraction": (0, 1),
            "dial_only_fraction": (0, 1),
            "punch_failure_fraction": (0, 1),
            "churn_per_hour": (0, ROUNDS_PER_HOUR),
            "warmup_rounds": (0, math.inf),
            "phase_rounds": (1, math.inf),
            "max_rounds": (1, math.inf),
        }
        for name, (minimum, maximum) in ranges.items():
            if not minimum <= getattr(self, name) <= maximum:
                raise InvalidInputError(f"{name} must be from {minimum} to {maximum}, got {getattr(self, name)!r}")
        if self.nat is not None:
            list_kinds(self.nat)
        if self.link not in LINKS:
            raise InvalidInputError(f"link must be one of {', '.join(LINKS)}, got {self.link!r}")
        if not set(self.phases) <= set(OPTIONAL_PHASES):
            raise InvalidInputError(f"phases must be among {', '.join(OPTIONAL_PHASES)}, got {self.phases!r}")
        if not self.has_convergence_phase and (self.churn_per_hour or "faults" in self.phases or not self.phases):
            raise InvalidInputError("--no-convergence needs a --phase, and excludes churn and the faults phase")
        create_workload(self.workload, self.peer_count, self.parameter_count, self.seed)
        if "round_period_s" in self.settings:
            raise InvalidInputError("set round_period_s with --round-period, not with --set")
        parse_settings(self.settings | {"round_period_s": self.round_period_s}, "swarm settings")
        if self.peer_count < 3 and (self.churn_per_hour or {"load", "faults", "outage", "suspend"} & set(self.phases)):
            raise InvalidInputError(f"phases that stop peers need at least 3 peers, got peer_count={self.peer_count}")
        if self.peers_per_process > 1 and {"faults", "outage"} & set(self.phases):
            raise InvalidInputError("the faults and outage phases pause peers, so peers_per_process must be 1")

    def create_peer_groups(self) -> list[PeerGroup]:
        """Return the devices. A transfer and a round trip take the same part of a round as on a phone."""
        time_scale = self.round_period_s / _PHONE_ROUND_PERIOD_S
        size_scale = self.parameter_count / _PHONE_PARAMETER_COUNT
        phone_link = PeerGroup(
            bandwidth_bits_per_s=_PHONE_BANDWIDTH_BITS_PER_S * size_scale / time_scale,
            delay_s=_PHONE_ROUND_TRIP_S / 2 * time_scale,
            piece_duration_s=max(DEFAULT_PIECE_DURATION_S, _PIECE_DURATION_ROUNDS * self.round_period_s),
        )
        return [
            phone_link if self.link == "phone" else PeerGroup(),
            PeerGroup(fraction=self.slow_fraction, slowdown=SLOWDOWN),
            PeerGroup(punch_failure_fraction=self.punch_failure_fraction or None),
            # The first peer must listen.
            PeerGroup(fraction=min(self.dial_only_fraction, 1 - 1 / self.peer_count), dial_only=True),
        ]
