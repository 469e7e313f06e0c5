"""Settings that all peers of one swarm share."""

import sys
from dataclasses import dataclass, field, fields
from typing import Literal, TypeVar

from pushsum.errors import InvalidInputError

T = TypeVar("T")
# Above the rounding error of a float32 estimate and of a sketch.
MIN_AGREEMENT_TOLERANCE = 2.0**-21
_MIN_SIGNED_VALUES = {"round_period_s": 1e-3, "agreement_tolerance": MIN_AGREEMENT_TOLERANCE}
_MAX_VALUE = sys.float_info.max
# Products of settings up to this value, with each other or with a parameter count, cannot overflow.
_MAX_FACTOR = 1e9
# With this `coarse_step_ratio`, peers of release 0.3 round plain uploads and publishes as finely as later ones.
_FINE_STEP_RATIO = 0.0001
# The defaults up to release 0.3, which were sized for coarse rounding.
_COARSE_BYTE_LIMITS = {"budget_bytes_per_parameter": 1.0, "relay_bytes_per_parameter": 16.0}


def _declare(default: T, description: str, choices: tuple[str, ...] = ()) -> T:
    return field(default=default, metadata={"description": description, "choices": choices})


@dataclass(frozen=True, slots=True)
class SwarmSettings:
    """Swarm-wide parameters. Every number must be positive and finite."""

    round_period_s: float = _declare(
        10.0, "Seconds between a group's publishes. Traffic is inversely proportional to it."
    )
    staleness_limit_rounds: int = _declare(
        40, "K: older shares are limited and older update bases refused. Keep it above several slow-peer periods."
    )
    departure_timeout_s: float = _declare(
        3600.0, "Seconds of silence after which an audit's departed weight is not provisional. It moves no weight."
    )
    # A limit keeps one faulty trainer from ruining the model for all peers. It is off because a safe value depends on
    # the model and the optimizer, and one that is too low refuses good updates. Set it once the norm of a normal update
    # is known, and above all if the application calls `submit_update` without a trainer; see journal/diverged-steps.md.
    max_update_norm: float | None = _declare(None, "Largest L2 norm of one update. Unset, any finite one is accepted.")
    agreement_tolerance: float = _declare(
        3e-4,
        "Relative error, in every tensor, below which nothing more is sent. Estimates end within about twice this.",
    )
    budget_bytes_per_parameter: float = _declare(
        4.0,
        "Mean bytes per parameter that a peer may upload and gossip each round. float32 shares get 8 times this.",
    )
    # "float32" saves the codec's CPU and sends 9 times the bytes. Choose it only where bandwidth is free; see
    # journal/share-codec.md.
    share_encoding: str = _declare("lattice", "How shares are encoded.", ("lattice", "float32"))
    # "pairs" is literal push-sum: it has no coordinator or stripe owner, and a round needs only one other peer. It is
    # off because it sends about 4 times the bytes, masks nothing, and can magnify an update until that has spread.
    # Choose it as a baseline, or for a small swarm of devices that trust each other; see journal/literal-push-sum.md.
    mixing: str = _declare(
        "auto", "Mix in groups, as auto does too, or by push-sum with random peers.", ("auto", "pairs", "groups")
    )
    group_size: int = _declare(48, "Size above which a group splits. Larger ones send fewer bytes.")
    relay_bytes_per_parameter: float = _declare(
        64.0, "Mean bytes per parameter that a peer may relay each round, for peers that cannot connect directly."
    )
    # "plain" saves about 4 MB in each upload of 5M parameters, and the wait for other members' updates, but shows each
    # update to the owners of its stripes. Choose it only if all devices trust each other; see journal/masking.md.
    upload_mode: str = _declare(
        "masked",
        "Whether a stripe's owner sees only the sum of its members' updates, or each one.",
        ("masked", "plain"),
    )
    min_aggregation_count: int = _declare(8, "Updates that a sum of masked uploads waits for. At least 3.")
    # With "hold", no owner ever sees a sum of fewer than `min_aggregation_count` updates. It is off because, while too
    # few members update, their updates do not mix and `suspend` and `leave` time out. Choose it if privacy matters more
    # than progress, and that many members of each group train at the same time; see journal/masking.md.
    small_batch_policy: str = _declare(
        "upload", "If fewer members update: upload after a bounded wait, or hold the updates.", ("upload", "hold")
    )
    coarse_step_ratio: float = _declare(
        _FINE_STEP_RATIO, "The rounding step of peers of release 0.3, over the RMS of what they send. At most 2.5."
    )
    metrics_window_s: float = _declare(
        60.0, "Seconds that one window of fleet metrics covers. It is at least 6 rounds."
    )

    def get_byte_limit(self, name: Literal["budget_bytes_per_parameter", "relay_bytes_per_parameter"]) -> float:
        """Return the limit `name` that is in force, in bytes per parameter and round.

        Settings from releases up to 0.3 have a coarse `coarse_step_ratio`. Their default limits would not fit one
        update a round, and stand for the present defaults.
        """
        is_former_default = (
            self.coarse_step_ratio > _FINE_STEP_RATIO and getattr(self, name) == _COARSE_BYTE_LIMITS[name]
        )
        return float(min(getattr(SwarmSettings() if is_former_default else self, name), _MAX_FACTOR))

    def check_signable(self) -> None:
        """Raise InvalidInputError for a value that peers cannot honor. Settings that are already signed skip this."""
        for name, minimum in _MIN_SIGNED_VALUES.items():
            if (value := getattr(self, name)) < minimum:
                raise InvalidInputError(f"{name} must be at least {minimum:.2g}, got {value!r}")
        for name in ("round_period_s", "staleness_limit_rounds"):
            if (value := getattr(self, name)) > _MAX_FACTOR:
                raise InvalidInputError(f"{name} must be at most {_MAX_FACTOR:g}, got {value!r:.40}")

    def __post_init__(self) -> None:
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
        if self.coarse_step_ratio > 2.5:
            raise InvalidInputError(f"coarse_step_ratio must be at most 2.5, got {self.coarse_step_ratio}")
        if self.min_aggregation_count < 3:
            raise InvalidInputError(f"min_aggregation_count must be at least 3, got {self.min_aggregation_count}")
        can_aggregate = self.upload_mode == "masked" and self.mixing != "pairs"
        if self.small_batch_policy == "hold" and not (can_aggregate and self.group_size >= self.min_aggregation_count):
            raise InvalidInputError(
                "small_batch_policy=hold needs upload_mode=masked, mixing in groups, "
                f"and a group_size of at least min_aggregation_count ({self.min_aggregation_count})"
            )
