"""Settings that all peers of one swarm share."""

import math
from dataclasses import dataclass, fields

from pushsum.errors import InvalidInputError


@dataclass(frozen=True, slots=True)
class SwarmSettings:
    """Swarm-wide parameters. Every number must be positive and finite."""

    # Wall time between the exchanges that a peer starts. Traffic is inversely proportional to it.
    round_period_s: float = 10.0
    # K: shares and update bases older than this are limited or refused. Keep it above several slow-peer periods.
    staleness_limit_rounds: int = 40
    # Silence after which an audit treats an unreachable peer as departed. It never moves weight.
    departure_timeout_s: float = 3600.0
    # Largest L2 norm of one update; None accepts any finite update.
    max_update_norm: float | None = None

    def __post_init__(self) -> None:
        for field in fields(self):
            value = getattr(self, field.name)
            if value is None and field.default is None:
                continue
            expected_types = int if field.type is int else (int, float)
            if isinstance(value, bool) or not isinstance(value, expected_types) or not 0 < value < math.inf:
                kind = "integer" if field.type is int else "finite number"
                raise InvalidInputError(f"{field.name} must be a positive {kind}, got {value!r}")
