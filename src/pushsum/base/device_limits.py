"""What a certificate allows its device to contribute. docs/security.md says what other peers can enforce."""

from collections.abc import Iterable
from dataclasses import dataclass

from pushsum.base.weights import UNITS_PER_WEIGHT, to_float, to_units
from pushsum.errors import InvalidInputError

# Alternative names of a certificate, which earlier releases ignore.
_MAX_WEIGHT_URI_PREFIX = "pushsum:max-weight:"
_STEPS_ONLY_URI = "pushsum:steps-only"


@dataclass(frozen=True, slots=True)
class DeviceLimits:
    # The greatest joined weight and step weight, or None for any.
    max_weight: float | None = None
    # Whether plain updates are forbidden.
    is_steps_only: bool = False

    def __post_init__(self) -> None:
        try:
            to_units(1 if self.max_weight is None else self.max_weight)
        except InvalidInputError as error:
            raise InvalidInputError(f"max_weight is invalid: {error}") from None

    @classmethod
    def from_uris(cls, uris: Iterable[str]) -> "DeviceLimits":
        """Invert `list_uris`, and ignore other `uris`. Raise ValueError if a weight is malformed."""
        uris = list(uris)
        weights = (
            each.removeprefix(_MAX_WEIGHT_URI_PREFIX) for each in uris if each.startswith(_MAX_WEIGHT_URI_PREFIX)
        )
        return cls(min(map(float, weights), default=None), _STEPS_ONLY_URI in uris)

    def list_uris(self) -> list[str]:
        uris = [] if self.max_weight is None else [f"{_MAX_WEIGHT_URI_PREFIX}{float(self.max_weight)!r}"]
        return uris + [_STEPS_ONLY_URI] * self.is_steps_only

    def find_violation(self, weight_units: int = 0, *, has_plain_update: bool = False) -> str | None:
        """Return what is forbidden about a contribution, as a phrase that follows the name of the certificate."""
        if self.max_weight is not None and weight_units > to_units(self.max_weight):
            return f"allows a weight of at most {self.max_weight:.15g}, got {to_float(weight_units):.15g}"
        return "allows only training steps, got a plain update" if has_plain_update and self.is_steps_only else None

    def check_contribution(self, subject: str, weight: float = 0.0, *, has_plain_update: bool = False) -> None:
        """Raise InvalidInputError if these limits, which are this device's own, forbid `subject`."""
        if violation := self.find_violation(round(weight * UNITS_PER_WEIGHT), has_plain_update=has_plain_update):
            raise InvalidInputError(
                f"{subject} is refused: this device's certificate {violation}; `pushsum renew` changes its limits"
            )


NO_LIMITS = DeviceLimits()
