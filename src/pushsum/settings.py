"""Settings that all peers of one swarm share."""

import sys
from collections.abc import Mapping
from dataclasses import dataclass, field, fields
from typing import Any, Literal, TypeVar

from pushsum.errors import InvalidInputError

T = TypeVar("T")
# Above the rounding error of a float32 estimate and of a sketch.
MIN_AGREEMENT_TOLERANCE = 2.0**-21
_MIN_SIGNED_VALUES = {"round_period_s": 1e-3, "agreement_tolerance": MIN_AGREEMENT_TOLERANCE}
_MAX_VALUE = sys.float_info.max
# Products of settings up to this value, with each other or with a parameter count, cannot overflow.
_MAX_FACTOR = 1e9
# Settings of earlier releases that stored data may still have. They have no effect.
REMOVED_SETTING_NAMES = frozenset({"budget_bytes_per_parameter", "coarse_step_ratio", "group_size", "share_encoding"})
# The name that earlier releases gave to the default `mixing`.
FORMER_DEFAULT_MIXING = "groups"
# Releases up to 0.3 stored a `coarse_step_ratio` above this one, and sized their default relay limit for it.
_FINE_STEP_RATIO = 0.0001
_COARSE_RELAY_BYTES_PER_PARAMETER = 16.0


def _declare(default: T, description: str, choices: tuple[str, ...] = ()) -> T:
    return field(default=default, metadata={"description": description, "choices": choices})


@dataclass(frozen=True, slots=True)
class SwarmSettings:
    """Swarm-wide parameters. Every number must be positive and finite."""

    round_period_s: float = _declare(10.0, "Seconds between publishes. Traffic is inversely proportional to it.")
    staleness_limit_rounds: int = _declare(
        40, "K: an update whose base is older than this is refused. Keep it above several slow-peer periods."
    )
    departure_timeout_s: float = _declare(
        3600.0, "Seconds of silence after which audits and adoptions stop waiting for a peer. It moves no weight."
    )
    # A limit keeps one faulty trainer from ruining the model for all peers. It is off because a safe value depends on
    # the model and the optimizer, and one that is too low refuses good updates. Set it once the norm of a normal update
    # is known, and above all if the application calls `submit_update` without a trainer; see journal/diverged-steps.md.
    max_update_norm: float | None = _declare(None, "Largest L2 norm of one update. Unset, any finite one is accepted.")
    agreement_tolerance: float = _declare(
        3e-4,
        "Relative error, in every tensor, below which nothing more is sent. Estimates end within about 3 times this.",
    )
    # "pairs" is textbook push-sum among all peers, in which an exchange needs only one other peer. It is off because it
    # sends several times the bytes and masks nothing. Choose it as a baseline, or for a small swarm of devices that
    # trust each other; see journal/pairs-on-labelled-shares.md.
    mixing: str = _declare(
        "auto", "Sum in batches before push-sum (auto), or run push-sum among all peers (pairs).", ("auto", "pairs")
    )
    relay_bytes_per_parameter: float = _declare(
        64.0, "Mean bytes per parameter that a peer may relay each round, for peers that cannot connect directly."
    )
    # "plain" saves about 4 MB in each upload of 5M parameters, and the wait for other peers' updates, but shows each
    # update to the peers that add it. Choose it only if all devices trust each other; see journal/masking.md.
    upload_mode: str = _declare(
        "masked",
        "Whether the peer that adds a batch sees only the sum of its updates, or each one.",
        ("masked", "plain"),
    )
    min_aggregation_count: int = _declare(8, "Updates that a sum of masked uploads waits for. At least 3.")
    # With "hold", no peer ever sees a sum of fewer than `min_aggregation_count` updates. It is off because, while too
    # few peers update, their updates do not mix and `suspend` and `leave` time out. Choose it if privacy matters more
    # than progress, and that many peers train at the same time; see journal/masking.md.
    small_batch_policy: str = _declare(
        "upload", "If fewer peers update: upload after a bounded wait, or hold the updates.", ("upload", "hold")
    )
    min_cohort_count: int = _declare(
        16, "Fewer trainers than this, and than the swarm has, move the model only by their part of that many steps."
    )
    # "sparse" cuts a Gemline update to a quarter. It is off because rows overshoot if phones take turns in short jobs,
    # and it reveals more of who typed a word. Choose it for a large embedding table if jobs have 10 steps or more; see
    # journal/sparse-rows-checked.md.
    step_rows: str = _declare(
        "all", "Whether a block of compressed steps has all rows of an embedding table, or 12%.", ("all", "sparse")
    )
    metrics_window_s: float = _declare(
        60.0, "Seconds that one window of fleet metrics covers. It is at least 6 rounds."
    )

    def get_byte_limit(self, name: Literal["relay_bytes_per_parameter"]) -> float:
        """Return the limit `name`, capped so that its product with a parameter count cannot overflow."""
        return float(min(getattr(self, name), _MAX_FACTOR))

    def check_signable(self) -> None:
        """Raise InvalidInputError for a value that peers cannot honor. Settings that are already signed skip this."""
        for name, minimum in _MIN_SIGNED_VALUES.items():
            if (value := getattr(self, name)) < minimum:
                raise InvalidInputError(f"{name} must be at least {minimum:.2g}, got {value!r}")
        for name in ("round_period_s", "staleness_limit_rounds"):
            if (value := getattr(self, name)) > _MAX_FACTOR:
                raise InvalidInputError(f"{name} must be at most {_MAX_FACTOR:g}, got {value!r:.40}")

    def __post_init__(self) -> None:
        if self.mixing == FORMER_DEFAULT_MIXING:
            object.__setattr__(self, "mixing", "auto")
        for setting in fields(self):
            value = getattr(self, setting.name)
            if choices := setting.metadata["choices"]:
                if value not in choices:
                    raise InvalidInputError(f"{setting.name} must be one of {', '.join(choices)}, got {value!r}")
                continue
            if value is None and setting.default is None:
                continue
            expected_types = int if setting.type is int else (int, float)
            if isinstance(value, bool) or not isinstance(value, expected_types) or not 0 < value <= _MAX_VALUE:
                kind = "integer" if setting.type is int else "finite number"
                raise InvalidInputError(f"{setting.name} must be a positive {kind}, got {value!r:.400}")
        if self.min_aggregation_count < 3:
            raise InvalidInputError(f"min_aggregation_count must be at least 3, got {self.min_aggregation_count}")
        if self.small_batch_policy == "hold" and (self.upload_mode != "masked" or self.mixing == "pairs"):
            raise InvalidInputError("small_batch_policy=hold needs upload_mode=masked and mixing=auto")


def upgrade_setting_values(values: Mapping[str, Any]) -> dict[str, Any]:
    """Return `values`, which any release may have stored, without the settings that have been removed.

    The default relay limit of releases up to 0.3 would not fit one update a round, and stands for the present default.
    """
    upgraded = {name: value for name, value in values.items() if name not in REMOVED_SETTING_NAMES}
    step_ratio = values.get("coarse_step_ratio")
    is_coarse = isinstance(step_ratio, int | float) and step_ratio > _FINE_STEP_RATIO
    if is_coarse and upgraded.get("relay_bytes_per_parameter") == _COARSE_RELAY_BYTES_PER_PARAMETER:
        del upgraded["relay_bytes_per_parameter"]
    return upgraded


def decode_setting_values(values: Mapping[str, Any]) -> SwarmSettings:
    """Return the settings that a program of any release has encoded. Those that only a later one knows are ignored."""
    names = {each.name for each in fields(SwarmSettings)}
    return SwarmSettings(**{name: value for name, value in upgrade_setting_values(values).items() if name in names})
