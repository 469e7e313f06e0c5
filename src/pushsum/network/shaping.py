"""Emulation of a slow device or link, for benchmarks and fault tests."""

import hashlib
import math
import numbers
from dataclasses import dataclass, fields

from pushsum.base.limits import TokenBucket
from pushsum.errors import InvalidInputError

DEFAULT_PIECE_DURATION_S = 0.01


@dataclass(frozen=True, slots=True)
class Shaping:
    """Limits that a peer imposes on itself. The protocol is never told about them."""

    # Divides the bandwidth, and multiplies compute time and the period of the peer's own rounds.
    slowdown: float = 1.0
    # The limit in each direction, shared by all connections. None is unlimited.
    bandwidth_bits_per_s: float | None = None
    # One-way delay of everything that the peer sends.
    delay_s: float = 0.0
    # The longest that one piece of a transfer occupies the link, and so the longest that it delays another connection.
    # Each piece wakes both peers, so a machine with many peers needs longer ones.
    piece_duration_s: float = DEFAULT_PIECE_DURATION_S
    # The fraction of pairs of peers that never get a punched connection.
    punch_failure_fraction: float = 0.0

    def __post_init__(self) -> None:
        for field in fields(self):
            value = getattr(self, field.name)
            if value is not field.default and not isinstance(value, numbers.Real):
                raise InvalidInputError(f"{field.name} must be a number, got {value!r:.100}")
        if not 1 <= self.slowdown < math.inf:
            raise InvalidInputError(f"slowdown must be a finite number of at least 1, got {self.slowdown!r}")
        if self.bandwidth_bits_per_s is not None and not 0 < self.bandwidth_bits_per_s < math.inf:
            raise InvalidInputError(
                f"bandwidth_bits_per_s must be a positive finite number, got {self.bandwidth_bits_per_s!r}"
            )
        if not 0 <= self.delay_s < math.inf:
            raise InvalidInputError(f"delay_s must be a non-negative finite number, got {self.delay_s!r}")
        if not 0 < self.piece_duration_s < math.inf:
            raise InvalidInputError(f"piece_duration_s must be a positive finite number, got {self.piece_duration_s!r}")
        if not 0 <= self.punch_failure_fraction <= 1:
            raise InvalidInputError(f"punch_failure_fraction must be from 0 to 1, got {self.punch_failure_fraction!r}")

    def is_punch_blocked(self, first_name: str, second_name: str) -> bool:
        """Return whether punches fail between two certificate names, in either order and in every process."""
        digest = hashlib.sha256("\0".join(sorted((first_name, second_name))).encode()).digest()
        return int.from_bytes(digest[:4], "little") < self.punch_failure_fraction * 2**32


class RateLimiter:
    """One direction of an emulated link. Connections take turns on it in pieces of `piece_size_bytes`."""

    _MAX_CATCH_UP_S = 0.01
    _MIN_PIECE_SIZE_BYTES = 1024

    def __init__(self, bytes_per_s: float, piece_duration_s: float = DEFAULT_PIECE_DURATION_S) -> None:
        self._piece_duration_s = piece_duration_s
        self._bucket = TokenBucket()
        self.set_rate(bytes_per_s)

    def set_rate(self, bytes_per_s: float) -> None:
        self._bytes_per_s = bytes_per_s
        self.piece_size_bytes = max(self._MIN_PIECE_SIZE_BYTES, int(bytes_per_s * self._piece_duration_s))

    def reserve_bytes(self, byte_count: int, now: float) -> float:
        """Return the time at which `byte_count` more bytes will have crossed the link."""
        # A late timer may catch up a little; otherwise timer latency would lower the bandwidth.
        return self._bucket.reserve(now, byte_count / self._bytes_per_s, self._MAX_CATCH_UP_S)


def create_rate_limiter(shaping: Shaping) -> RateLimiter | None:
    if shaping.bandwidth_bits_per_s is None:
        return None
    return RateLimiter(shaping.bandwidth_bits_per_s / 8 / shaping.slowdown, shaping.piece_duration_s)
