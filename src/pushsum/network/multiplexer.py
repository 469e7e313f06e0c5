"""Byte streams with credit-based flow control, carried as frames of one direct connection, the carrier.

A channel spans one hop and is named by a token. It never holds more input than the credit that it granted, so a slow
consumer does not pause the carrier. Output is pulled from the channels in turn, one small frame at a time.
"""

import asyncio
import struct
from collections.abc import Callable
from typing import Protocol

from pushsum.errors import ProtocolError

# No protocol message starts with these bytes: they would declare a header of 4 GiB.
_PREFIX = b"\xff\xff\xff\xffTUN"
DATA, CREDIT, CLOSE = (_PREFIX + kind for kind in (b"D", b"C", b"X"))
TUNNEL_HEADER = struct.Struct("<8sQ")
_CREDIT_AMOUNT = struct.Struct("<I")
# A frame with its headers fits one TLS record, so it never causes a progress event on the carrier.
MAX_DATA_SIZE_BYTES = 16_360
# The credit that needs no grant. It bounds the buffer of a token that is not open yet.
INITIAL_WINDOW_BYTES = 4096
# Sustains 20 Mbit/s up to a round trip of about 75 ms on each hop.
WINDOW_BYTES = 256 * 1024
_MIN_GRANT_BYTES = WINDOW_BYTES // 4
# Limits on channels that have no consumer: not opened yet, or waiting for the remote end's CLOSE.
MAX_UNATTACHED_COUNT = 128
_UNATTACHED_TIMEOUT_S = 10.0


def is_tunnel_frame(frame: memoryview) -> bool:
    return frame[: len(_PREFIX)] == _PREFIX


class ChannelConsumer(Protocol):
    def take_output(self, max_size_bytes: int) -> bytes:
        """Return at most `max_size_bytes`. After an empty result, the next call needs a `request_output`."""

    def handle_change(self) -> None:
        """The channel has new input, or its input has ended."""


class TunnelChannel:
    """One token on one carrier. Each end sends CLOSE once, after which the token is free."""

    def __init__(self, multiplexer: "Multiplexer", token: int) -> None:
        self.token = token
        self.consumer: ChannelConsumer | None = None
        self.input = bytearray()
        self.has_input_ended = self.is_closed = False
        # True if the carrier ended before the remote end's CLOSE.
        self.is_broken = False
        self._multiplexer = multiplexer
        self._send_credit_bytes = self._receive_credit_bytes = INITIAL_WINDOW_BYTES
        self._has_sent_close = False

    def attach_consumer(self, consumer: ChannelConsumer) -> None:
        self.consumer = consumer
        self._multiplexer.cancel_expiry(self)
        self._multiplexer.loop.call_soon(self._notify_consumer)
        self.request_output()

    def take_input(self, max_size_bytes: int) -> bytes:
        data = bytes(memoryview(self.input)[:max_size_bytes])
        del self.input[:max_size_bytes]
        if self._get_grant_bytes():
            self.request_output()
        return data

    def request_output(self) -> None:
        self._multiplexer.schedule_channel(self)

    def close(self) -> None:
        """Detach the consumer, discard all input, and send CLOSE after the data that was already taken."""
        if not self.is_closed:
            self.is_closed, self.consumer = True, None
            self.input.clear()
            self._multiplexer.schedule_expiry(self)
            self.request_output()

    def create_frame(self, max_size_bytes: int) -> bytes | None:
        if self.is_closed and not self._has_sent_close:
            self._has_sent_close = True
            self._release_if_finished()
            return TUNNEL_HEADER.pack(CLOSE, self.token)
        if self.consumer is None or self.has_input_ended:
            return None
        if grant_bytes := self._get_grant_bytes():
            self._receive_credit_bytes += grant_bytes
            return TUNNEL_HEADER.pack(CREDIT, self.token) + _CREDIT_AMOUNT.pack(grant_bytes)
        size_bytes = min(max_size_bytes, MAX_DATA_SIZE_BYTES, self._send_credit_bytes)
        if size_bytes and (data := self.consumer.take_output(size_bytes)):
            self._send_credit_bytes -= len(data)
            return TUNNEL_HEADER.pack(DATA, self.token) + data
        return None

    def handle_frame(self, kind: bytes, body: memoryview) -> None:
        if self.has_input_ended:
            return
        if kind == DATA:
            if len(body) > self._receive_credit_bytes:
                raise ProtocolError(f"tunnel data of {len(body)} bytes exceeds the credit {self._receive_credit_bytes}")
            self._receive_credit_bytes -= len(body)
            if not self.is_closed:
                self.input += body
        elif kind == CREDIT:
            self._send_credit_bytes = min(self._send_credit_bytes + _CREDIT_AMOUNT.unpack(body)[0], WINDOW_BYTES)
            self.request_output()
        else:
            self.has_input_ended = True
            self._release_if_finished()
        self._notify_consumer()

    def handle_carrier_end(self) -> None:
        # Input that a CLOSE completed is still delivered.
        if not self.has_input_ended:
            self.has_input_ended = self.is_broken = True
            self.input.clear()
            self._notify_consumer()

    def _get_grant_bytes(self) -> int:
        free_bytes = WINDOW_BYTES - self._receive_credit_bytes - len(self.input)
        return free_bytes if free_bytes >= _MIN_GRANT_BYTES else 0

    def _notify_consumer(self) -> None:
        if self.consumer:
            self.consumer.handle_change()

    def _release_if_finished(self) -> None:
        if self._has_sent_close and self.has_input_ended:
            self._multiplexer.remove_channel(self)


class Multiplexer:
    """The channels of one carrier. `on_output` is called when `take_frame` may have something new to return."""

    def __init__(self, loop: asyncio.AbstractEventLoop, on_output: Callable[[], None]) -> None:
        self.loop = loop
        self._on_output = on_output
        self._channels: dict[int, TunnelChannel] = {}
        # An ordered set: the round-robin queue.
        self._scheduled: dict[TunnelChannel, None] = {}
        self._expiry_timers: dict[TunnelChannel, asyncio.TimerHandle] = {}

    def open_channel(self, token: int) -> TunnelChannel | None:
        """Return the channel of `token` with any input that arrived early, or None if the token is in use."""
        if (channel := self._channels.get(token)) is None:
            channel = self._channels[token] = TunnelChannel(self, token)
            self.schedule_expiry(channel)
        return None if channel.consumer or channel.is_closed else channel

    def handle_frame(self, frame: memoryview) -> None:
        if len(frame) < TUNNEL_HEADER.size:
            raise ProtocolError(f"a tunnel frame must have at least {TUNNEL_HEADER.size} bytes, got {len(frame)}")
        (kind, token), body = TUNNEL_HEADER.unpack_from(frame), frame[TUNNEL_HEADER.size :]
        if not (
            (kind == DATA and 0 < len(body) <= MAX_DATA_SIZE_BYTES)
            or (kind, len(body)) in ((CREDIT, _CREDIT_AMOUNT.size), (CLOSE, 0))
        ):
            raise ProtocolError(f"invalid tunnel frame: kind {kind!r} with a body of {len(body)} bytes")
        if token not in self._channels and len(self._expiry_timers) < MAX_UNATTACHED_COUNT:
            self.open_channel(token)
        if (channel := self._channels.get(token)) is None:
            return
        if kind == DATA and not channel.consumer and len(channel.input) + len(body) > INITIAL_WINDOW_BYTES:
            # Not a violation: the data may have been in flight when an earlier channel of this token expired.
            channel.close()
        if kind == CLOSE or not channel.is_closed:
            channel.handle_frame(kind, body)

    def has_output(self) -> bool:
        return bool(self._scheduled)

    def take_frame(self, max_data_size_bytes: int) -> bytes | None:
        while self._scheduled:
            channel = next(iter(self._scheduled))
            del self._scheduled[channel]
            if frame := channel.create_frame(max_data_size_bytes):
                self._scheduled[channel] = None
                return frame
        return None

    def close(self) -> None:
        """End every channel, because the carrier has ended."""
        channels = list(self._channels.values())
        for channel in channels:
            self.remove_channel(channel)
        for channel in channels:
            channel.handle_carrier_end()

    def schedule_channel(self, channel: TunnelChannel) -> None:
        if self._channels.get(channel.token) is channel:
            if not self._scheduled:
                self.loop.call_soon(self._on_output)
            self._scheduled[channel] = None

    def schedule_expiry(self, channel: TunnelChannel) -> None:
        self.cancel_expiry(channel)
        if self._channels.get(channel.token) is channel:
            self._expiry_timers[channel] = self.loop.call_later(_UNATTACHED_TIMEOUT_S, self._expire_channel, channel)

    def cancel_expiry(self, channel: TunnelChannel) -> None:
        if timer := self._expiry_timers.pop(channel, None):
            timer.cancel()

    def remove_channel(self, channel: TunnelChannel) -> None:
        self.cancel_expiry(channel)
        self._scheduled.pop(channel, None)
        del self._channels[channel.token]

    def _expire_channel(self, channel: TunnelChannel) -> None:
        if channel.is_closed or channel.has_input_ended:
            self.remove_channel(channel)
        else:
            channel.close()
