"""Forwards a tunnel's ciphertext between two carriers. It holds at most one window in each direction."""

import asyncio
from collections.abc import Callable

from pushsum.network.link import Link
from pushsum.network.multiplexer import TunnelChannel
from pushsum.network.shaping import RateLimiter


class Relay:
    """`on_end` is called when either end is gone and its data is forwarded. It must call `close`."""

    def __init__(
        self,
        first: TunnelChannel,
        second: TunnelChannel,
        link: Link,
        quota: RateLimiter | None,
        on_end: Callable[[], None],
    ) -> None:
        self._sides = [_RelaySide(channel, link, quota, on_end) for channel in (first, second)]
        for side, other in zip(self._sides, reversed(self._sides), strict=True):
            side.other = other
            side.channel.attach_consumer(side)

    def close(self) -> None:
        for side in self._sides:
            side.channel.close()
            if side.quota_timer:
                side.quota_timer.cancel()


class _RelaySide:
    """Sends the input of `other` on `channel`."""

    other: "_RelaySide"

    def __init__(
        self, channel: TunnelChannel, link: Link, quota: RateLimiter | None, on_end: Callable[[], None]
    ) -> None:
        self.channel = channel
        self.quota_timer: asyncio.TimerHandle | None = None
        self._link = link
        self._quota = quota
        self._on_end = on_end
        # The part of the other side's input that the quota has admitted.
        self._admitted_bytes = 0

    def take_output(self, max_size_bytes: int) -> bytes:
        source = self.other.channel
        data = source.take_input(min(max_size_bytes, self._admitted_bytes))
        self._admitted_bytes -= len(data)
        self._link.counters["relay_bytes_sent"] += len(data)
        if source.has_input_ended and not source.input:
            self._link.loop.call_soon(self._on_end)
        return data

    def handle_change(self) -> None:
        if self.channel.has_input_ended and (not self.channel.input or self.other.channel.has_input_ended):
            self._on_end()
        elif self.other.quota_timer is None:
            self.other.admit_bytes(0)

    def admit_bytes(self, byte_count: int) -> None:
        """Release `byte_count` bytes for sending, and reserve quota for the next piece."""
        self.quota_timer = None
        self._admitted_bytes += byte_count
        waiting_bytes = len(self.other.channel.input) - self._admitted_bytes
        if self._quota is None:
            self._admitted_bytes += waiting_bytes
        elif waiting_bytes > 0:
            loop, size_bytes = self._link.loop, min(waiting_bytes, self._quota.piece_size_bytes)
            due_time = self._quota.reserve_bytes(size_bytes, loop.time())
            self.quota_timer = loop.call_at(due_time, self.admit_bytes, size_bytes)
        if self._admitted_bytes:
            self.channel.request_output()
