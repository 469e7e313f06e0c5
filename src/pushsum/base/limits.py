"""The limits on retries, rates and memory: one backoff, one token bucket and one bounded dictionary."""

import math
from dataclasses import dataclass
from typing import TypeVar

K = TypeVar("K")
V = TypeVar("V")

# Every delay has reached its maximum by then, and a much higher power would overflow.
_MAX_BACKOFF_EXPONENT = 64
# Keeps the rounding of a sum of times from refusing the last token of a burst.
_ROUNDING_TOLERANCE_S = 1e-6


def compute_backoff_s(first_s: float, retry_count: int, max_s: float = math.inf, factor: float = 2.0) -> float:
    """Return `first_s` multiplied `retry_count` times by `factor`, and at most `max_s`."""
    return min(first_s * factor ** min(retry_count, _MAX_BACKOFF_EXPONENT), max_s)


@dataclass(slots=True)
class TokenBucket:
    """A token bucket that starts full. Each call states the rate, because signed settings can change it at any time."""

    _full_at: float = -math.inf

    def try_take(self, now: float, refill_s: float, capacity: int = 1) -> bool:
        """Take one token and return True, unless the bucket is empty. It gains one every `refill_s`, to `capacity`."""
        if self._full_at - now > (capacity - 1) * refill_s + _ROUNDING_TOLERANCE_S:
            return False
        self.reserve(now, refill_s, capacity * refill_s)
        return True

    def compute_ready_time(self, refill_s: float, capacity: int = 1) -> float:
        """Return the time from which `try_take` succeeds."""
        return self._full_at - (capacity - 1) * refill_s

    def reserve(self, now: float, cost_s: float, capacity_s: float) -> float:
        """Take `cost_s` of refill time from a bucket that holds `capacity_s`. Return when it is no longer overdrawn."""
        self._full_at = max(self._full_at, now) + cost_s
        return self._full_at - capacity_s


class BoundedDict(dict[K, V]):
    """A dictionary in which `put` keeps only the `max_count` most recent keys, oldest first."""

    def __init__(self, max_count: int) -> None:
        self._max_count = max_count

    def put(self, key: K, value: V) -> None:
        put_bounded(self, key, value, self._max_count)


def put_bounded(entries: dict[K, V], key: K, value: V, max_count: int) -> None:
    """Make `key` the newest of `entries`, and evict the oldest beyond `max_count`. Saved state needs a plain dict."""
    entries.pop(key, None)
    entries[key] = value
    if len(entries) > max_count:
        del entries[next(iter(entries))]
