"""How many rounds this peer takes for one exchange, from its own measurements, and whether that makes it slow.

Slow is relative to its partners, so a swarm or a partition of only slow peers has no slow peer, and still mixes.
"""

from collections import deque

from pushsum.protocol.context import Context

_SLOW_FACTOR = 3.0
# A fast partner is remembered for this many of the peer's own exchanges.
_PARTNER_MEMORY_EXCHANGE_COUNT = 2.5
_TYPICAL_BYTES_PER_PARAMETER = 0.45


class Pace:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._round_started_at = context.now
        # The first round starts at a random phase, so this is only a lower bound.
        self._first_interval: float | None = None
        # Each estimate is the least of several samples: one pause, or one slow partner, does not make a peer slow.
        self._round_intervals: deque[float] = deque(maxlen=2)
        self._transfer_durations: deque[float] = deque(maxlen=3)
        self._fastest_partner_rounds = float("inf")
        self._fastest_partner_seen_at = context.now

    @property
    def rounds(self) -> float:
        provisional_interval = max(self._first_interval or 0.0, self._get_rounds_since(self._round_started_at))
        interval = min(self._round_intervals, default=provisional_interval)
        return max(1.0, interval, self.transfer_rounds)

    @property
    def is_measured(self) -> bool:
        return bool(self._round_intervals)

    @property
    def transfer_rounds(self) -> float:
        """The rounds that it takes to send a typical share, or 0 before that is known."""
        return min(self._transfer_durations) if len(self._transfer_durations) > 1 else 0.0

    @property
    def is_slow(self) -> bool:
        return self._remembers_partner() and self.rounds >= _SLOW_FACTOR * self._fastest_partner_rounds

    def start_round(self) -> None:
        interval = self._get_rounds_since(self._round_started_at)
        if self._first_interval is None:
            self._first_interval = interval
        else:
            self._round_intervals.append(interval)
        self._round_started_at = self._context.now

    def observe_transfer(self, byte_count: int, started_at: float) -> None:
        typical_byte_count = _TYPICAL_BYTES_PER_PARAMETER * self._context.state.schema.size
        # The duration of a much smaller payload is mostly latency.
        if byte_count >= typical_byte_count / 2:
            self._transfer_durations.append(self._get_rounds_since(started_at) * typical_byte_count / byte_count)

    def observe_partner(self, rounds: float) -> None:
        if rounds <= 1.5 * self._fastest_partner_rounds or not self._remembers_partner():
            self._fastest_partner_rounds, self._fastest_partner_seen_at = rounds, self._context.now

    def _remembers_partner(self) -> bool:
        return self._get_rounds_since(self._fastest_partner_seen_at) <= _PARTNER_MEMORY_EXCHANGE_COUNT * self.rounds

    def _get_rounds_since(self, time: float) -> float:
        return (self._context.now - time) / self._context.period_s
