"""Measures one direction of this peer's link from its transfers. See journal/slow-links.md.

The rate of a transfer is that of the slower end, which also shares its link among its partners. So each transfer gives:

| Bound | How it is computed | When it holds |
|---|---|---|
| Lower | The bytes of all transfers that lie within some interval, over its length | Always |
| Upper | Its rate, times the mean number of partners | If the other end had capacity to spare |

Each end tells the other its lower bound and its number of partners. A link has a `limit` once two partners have had
capacity to spare, and were several times faster than both bounds. Equal links therefore have none, however slow.
"""

import math
import statistics
from collections import deque
from dataclasses import dataclass
from typing import NamedTuple

from pushsum.overlay.clock import Clock
from pushsum.wire.messages.calls import LinkLoad

# A partner has capacity to spare if its part of its own link is this many times a transfer's rate.
_SPARE_RATIO = 2
# A limited link is this many times slower than its partners' links.
SLOW_RATIO = 3
# No lower bound exceeds this. The simulator lowers it, since it scales only the bytes of model data.
MAX_BYTES_PER_S = 1e12
_DELIVERY_COUNT, _UPPER_BOUND_COUNT, _PAYLOAD_COUNT = 32, 3, 9
# A lower bound raises later upper bounds for this long, so that a short outage is not taken for a slow link.
_RECENT_ROUNDS = 3
# Later transfers replace the highest lower bound, or an upper bound, once it is this old.
_RETENTION_ROUNDS = 16
# A transfer that has the link for less time shows mostly the latency of its two ends.
_MIN_DURATION_S = 0.2
# An inline reply has no round trip of its own that could be subtracted, so even short rounds keep its bounds this long.
_MIN_INLINE_RECENT_S = 30.0
# A partner that has measured nothing yet counts as fast only beside a transfer that has the link for this long.
_MIN_UNCOMPARED_ROUNDS = 1
# A limit ends after this many transfers in a row that have not confirmed it.
_MAX_UNCONFIRMED_COUNT = 24


@dataclass(slots=True)
class _Flow:
    """The open transfers with one partner, which share one connection."""

    transfer_count: int = 0
    byte_count: int = 0


@dataclass(frozen=True, slots=True)
class Transfer:
    peer_id: int
    started_at: float
    flow: _Flow
    # `flow.byte_count` and `LinkMeter._exclusive_s` at the start.
    first_byte_count: int
    first_exclusive_s: float

    @property
    def flow_byte_count(self) -> int:
        """What `record_bytes` has counted for its partner since its start."""
        return self.flow.byte_count - self.first_byte_count


class _Delivery(NamedTuple):
    started_at: float
    ended_at: float
    size_bytes: int
    # The lower bound at its end.
    bytes_per_s: float


class LinkMeter:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._flows: dict[int, _Flow] = {}
        # The integral of 1 / len(_flows) over time, up to `_updated_at`.
        self._exclusive_s, self._updated_at = 0.0, clock.now
        self._deliveries: deque[_Delivery] = deque(maxlen=_DELIVERY_COUNT)
        self._fastest = _Delivery(clock.now, clock.now, 0, 0.0)
        # By peer id, the latest upper bounds, oldest first.
        self._upper_bounds: dict[int, float] = {}
        self._unconfirmed_count = 0
        self._last_partner_count = 1.0
        self._payload_sizes: deque[int] = deque(maxlen=_PAYLOAD_COUNT)
        # In bytes a second, or None if the link is not known to be slower than its partners' links.
        self.limit: float | None = None
        self.confirmed_at = clock.now

    @property
    def payload_size_bytes(self) -> int:
        """The typical size of a recent payload, which is one stripe of an upload, a sum or a block."""
        return statistics.median_low(self._payload_sizes or [0])

    @property
    def load(self) -> LinkLoad:
        """What this peer tells a partner."""
        partner_count = round(max(len(self._flows), self._last_partner_count))
        return LinkLoad(math.ceil(self.limit or self._fastest.bytes_per_s), partner_count)

    @property
    def may_be_slow(self) -> bool:
        return self.limit is not None or bool(self._upper_bounds)

    def restore_limit(self, bytes_per_s: float, payload_size_bytes: int, confirmed_at: float) -> None:
        self.limit, self.confirmed_at = bytes_per_s, confirmed_at
        self._payload_sizes.append(payload_size_bytes)

    def remove_limit(self) -> None:
        self.limit = None
        self._upper_bounds.clear()

    @property
    def flow_count(self) -> int:
        return len(self._flows)

    def has_transfer(self, peer_id: int) -> bool:
        return peer_id in self._flows

    def start_transfer(self, peer_id: int) -> Transfer:
        self._update_time()
        flow = self._flows.setdefault(peer_id, _Flow())
        flow.transfer_count += 1
        return Transfer(peer_id, self._clock.now, flow, flow.byte_count, self._exclusive_s)

    def record_bytes(self, peer_id: int, byte_count: int) -> None:
        if (flow := self._flows.get(peer_id)) is not None:
            flow.byte_count += byte_count

    def finish_transfer(self, transfer: Transfer, delivered_bytes: int) -> None:
        self._last_partner_count = self.count_partners(transfer)
        transfer.flow.transfer_count -= 1
        if not transfer.flow.transfer_count:
            del self._flows[transfer.peer_id]
        if delivered_bytes:
            self.record_delivery(transfer.started_at, delivered_bytes)

    def record_delivery(self, started_at: float, size_bytes: int) -> None:
        """Note that `size_bytes` have crossed the link between `started_at` and now."""
        now, total_bytes, bytes_per_s = self._clock.now, 0, 0.0
        for each in sorted([_Delivery(started_at, now, size_bytes, 0.0), *self._deliveries], reverse=True):
            total_bytes += each.size_bytes
            if each.started_at <= started_at:
                bytes_per_s = max(bytes_per_s, total_bytes / max(now - each.started_at, 1e-3))
        bytes_per_s = min(bytes_per_s, MAX_BYTES_PER_S)
        self._deliveries.append(delivery := _Delivery(started_at, now, size_bytes, bytes_per_s))
        is_outdated = now > self._fastest.ended_at + _RETENTION_ROUNDS * self._clock.period_s
        if is_outdated or bytes_per_s > self._fastest.bytes_per_s:
            self._fastest = delivery
        if bytes_per_s > _SPARE_RATIO * (self.limit or max(self._upper_bounds.values(), default=math.inf)):
            self.remove_limit()

    def count_partners(self, transfer: Transfer) -> float:
        """Return the harmonic mean of the number of partners since the start of `transfer`."""
        self._update_time()
        exclusive_s = self._exclusive_s - transfer.first_exclusive_s
        return max(1.0, (self._clock.now - transfer.started_at) / exclusive_s) if exclusive_s > 0 else 1.0

    def record_rate(self, transfer: Transfer, bytes_per_s: float, payload_size_bytes: int, partner: LinkLoad) -> None:
        """Note that the connection of `transfer` has carried at most `bytes_per_s` since its start."""
        rate = bytes_per_s, self.count_partners(transfer)
        self._record_upper_bound(transfer.peer_id, rate, payload_size_bytes, partner, 0.0)

    def record_inline_rate(
        self, peer_id: int, duration_s: float, size_bytes: int, call_count: float, partner: LinkLoad
    ) -> None:
        """Note that an inline reply has taken `duration_s`, while up to `call_count` calls shared the link."""
        rate = size_bytes / max(duration_s, 1e-3), call_count
        self._record_upper_bound(peer_id, rate, size_bytes, partner, _MIN_INLINE_RECENT_S)

    def _record_upper_bound(
        self, peer_id: int, rate: tuple[float, float], size_bytes: int, partner: LinkLoad, min_recent_s: float
    ) -> None:
        """`rate` is that of one connection in bytes a second, and the number of those that shared the link."""
        clock, (bytes_per_s, partner_count) = self._clock, rate
        if size_bytes < _MIN_DURATION_S * min(bytes_per_s, self.limit or math.inf):
            return
        cutoff = clock.now - max(_RECENT_ROUNDS * clock.period_s, min_recent_s)
        recent_rates = [each.bytes_per_s for each in self._deliveries if each.ended_at > cutoff]
        upper_bound = max([1.0, bytes_per_s * partner_count, *recent_rates])
        duration_s = size_bytes / upper_bound
        if partner.bytes_per_s:
            has_spare = partner.bytes_per_s >= _SPARE_RATIO * bytes_per_s * partner.partner_count
            is_limited = has_spare and partner.bytes_per_s >= SLOW_RATIO * upper_bound
        else:
            is_limited = duration_s >= _MIN_UNCOMPARED_ROUNDS * clock.period_s
        if not is_limited:
            self._unconfirmed_count += 1
            if self._unconfirmed_count >= _MAX_UNCONFIRMED_COUNT:
                self.remove_limit()
            return
        if duration_s < _MIN_DURATION_S:
            return
        is_outdated = clock.now > self.confirmed_at + _RETENTION_ROUNDS * clock.period_s
        others = [each for each in self._upper_bounds.items() if each[0] != peer_id and not is_outdated]
        self._upper_bounds = dict([*others, (peer_id, upper_bound)][-_UPPER_BOUND_COUNT:])
        self._payload_sizes.append(size_bytes)
        self._unconfirmed_count, self.confirmed_at = 0, clock.now
        if others or self.limit is not None:
            self.limit = statistics.median_high(self._upper_bounds.values())

    def _update_time(self) -> None:
        self._exclusive_s += (self._clock.now - self._updated_at) / max(1, len(self._flows))
        self._updated_at = self._clock.now
