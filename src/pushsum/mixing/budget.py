"""A token bucket for the bytes of uploads and gossip. A payload may overdraw it, and the next one then waits."""

import math

from pushsum.base import tuning
from pushsum.base.limits import TokenBucket
from pushsum.overlay.clock import Clock
from pushsum.settings import SwarmSettings

_FLOAT32_FACTOR = 8
# Headers and exact tensors dominate the payloads of a small model.
_MIN_BYTES_PER_ROUND = 65_536


class ByteBudget:
    """Limits payloads to `settings.budget_bytes_per_parameter` a round. It is independent of `pushsum.Budget`."""

    def __init__(self, clock: Clock, settings: SwarmSettings, parameter_count: int) -> None:
        self._clock = clock
        factor = _FLOAT32_FACTOR if settings.share_encoding == "float32" else 1
        budget = factor * settings.get_byte_limit("budget_bytes_per_parameter") * parameter_count
        self._bytes_per_s = max(budget, _MIN_BYTES_PER_ROUND) / clock.period_s
        self._bucket = TokenBucket()
        # The time at which the bucket is no longer overdrawn.
        self._available_at = -math.inf

    @property
    def has_room(self) -> bool:
        return self._clock.is_due(self._available_at)

    def spend(self, byte_count: float) -> None:
        capacity_s = tuning.BURST_ROUNDS * self._clock.period_s
        self._available_at = self._bucket.reserve(self._clock.now, byte_count / self._bytes_per_s, capacity_s)
