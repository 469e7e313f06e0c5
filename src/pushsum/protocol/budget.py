"""A token bucket for payload bytes. A payload may overdraw it, and the next one then waits."""

from pushsum.protocol.context import Context

_BURST_ROUNDS = 4
_FLOAT32_FACTOR = 8
# Headers and digests dominate the payloads of a tiny model.
_MIN_BYTES_PER_ROUND = 4096


class ByteBudget:
    def __init__(self, context: Context) -> None:
        self._context = context
        settings = context.settings
        factor = _FLOAT32_FACTOR if settings.share_encoding == "float32" else 1
        budget = factor * settings.budget_bytes_per_parameter * context.state.schema.size
        self._bytes_per_s = max(budget, _MIN_BYTES_PER_ROUND) / context.period_s
        # The time at which the bucket is no longer overdrawn.
        self._available_at = -float("inf")

    @property
    def has_room(self) -> bool:
        return self._context.now >= self._available_at

    def spend(self, byte_count: int) -> None:
        context = self._context
        full_since = context.now - _BURST_ROUNDS * context.period_s
        self._available_at = max(self._available_at, full_since) + byte_count / self._bytes_per_s
        context.counters["payload_bytes_sent"] += byte_count
