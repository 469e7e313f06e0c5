"""A non-blocking TCP socket with backpressure, link emulation and byte counters. It moves ciphertext."""

import asyncio
import contextlib
import errno
import math
import socket
from collections import deque
from typing import Protocol

from pushsum.base.arrays import Buffer
from pushsum.network.addresses import enable_reset_on_close
from pushsum.network.link import Link

# Bytes that may be in flight on a link with an emulated delay, like a TCP window.
_DELAY_WINDOW_BYTES = 4 * 1024 * 1024
# The kernel is short of memory, and the socket stays writable, so retrying at once would spin.
_TRANSIENT_ERRNOS = (errno.ENOBUFS, errno.ENOMEM)
_TRANSIENT_RETRY_DELAY_S = 0.01


class PipeOwner(Protocol):
    def has_output(self) -> bool: ...

    def take_output(self, max_size_bytes: int) -> bytes: ...

    def handle_input(self, data: Buffer) -> None:
        """`data` is valid only during the call."""

    def handle_drained(self) -> None:
        """Everything so far has been handed to the kernel."""

    def handle_end(self) -> None:
        """The remote end closed the socket, or it failed."""


class Pipe:
    """Pulls output from its owner only as fast as the socket and the emulated link accept it."""

    def __init__(self, tcp_socket: socket.socket, link: Link, owner: PipeOwner) -> None:
        self._socket = tcp_socket
        self._descriptor = tcp_socket.fileno()
        self._link = link
        self._owner = owner
        # (time at which it is due at the remote end, ciphertext)
        self._in_flight: deque[tuple[float, Buffer]] = deque()
        self._in_flight_bytes = 0
        self._next_take_time = 0.0
        self._send_timer: asyncio.TimerHandle | None = None
        self._receive_timer: asyncio.TimerHandle | None = None
        self._is_reading = self._is_writing = self._is_paused = self._is_closed = self._has_send_failed = False
        self._update_reader()

    def set_paused(self, is_paused: bool) -> None:
        """Stop or resume reading. TCP then slows the sender down."""
        self._is_paused = is_paused
        self._update_reader()

    def flush(self) -> None:
        """Send at most one piece now, and arrange to send the rest."""
        if self._is_closed:
            return
        now = self._link.loop.time()
        if self._get_take_time() <= now:
            self._take_piece(now)
        if self._in_flight and self._in_flight[0][0] <= now:
            self._send_piece()
        next_time = min(self._get_take_time(), self._in_flight[0][0] if self._in_flight else math.inf)
        self._schedule_flush(next_time, now)
        if next_time == math.inf:
            self._owner.handle_drained()

    def limit_unsent_bytes(self, limit_bytes: int) -> None:
        """Keep the kernel's send queue short, where the platform supports that."""
        with contextlib.suppress(OSError, AttributeError):
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, limit_bytes)

    def enable_reset_on_close(self) -> None:
        enable_reset_on_close(self._socket)

    def shut_down_output(self) -> None:
        try:
            self._socket.shutdown(socket.SHUT_WR)
        except OSError:
            self._owner.handle_end()

    def close(self) -> None:
        self._is_closed = True
        self._update_reader()
        self._schedule_flush(math.inf, 0.0)
        if self._receive_timer:
            self._receive_timer.cancel()
        self._socket.close()
        self._in_flight.clear()

    def _get_take_time(self) -> float:
        window_bytes = _DELAY_WINDOW_BYTES if self._link.delay_s else 1
        return self._next_take_time if self._in_flight_bytes < window_bytes and self._owner.has_output() else math.inf

    def _take_piece(self, now: float) -> None:
        piece = self._owner.take_output(self._link.piece_size_bytes)
        if limiter := self._link.send_limiter:
            now = self._next_take_time = limiter.reserve_bytes(len(piece), now)
        self._in_flight.append((now + self._link.delay_s, piece))
        self._in_flight_bytes += len(piece)

    def _send_piece(self) -> None:
        due_time, piece = self._in_flight.popleft()
        try:
            if self._link.counters["bytes_sent"] + len(piece) > self._link.max_bytes_sent:
                raise OSError(errno.EDQUOT, "the send would exceed max_bytes_sent")
            if self._has_send_failed:
                raise BrokenPipeError
            sent_bytes = self._socket.send(piece)
            self._link.counters["bytes_sent"] += sent_bytes
        except BlockingIOError:
            sent_bytes = 0
        except OSError as error:
            if error.errno in _TRANSIENT_ERRNOS:
                sent_bytes, due_time = 0, self._link.loop.time() + _TRANSIENT_RETRY_DELAY_S
            else:
                sent_bytes = len(piece)
                self._end_output(error)
        self._in_flight_bytes -= sent_bytes
        if sent_bytes < len(piece):
            self._in_flight.appendleft((due_time, memoryview(piece)[sent_bytes:]))

    def _end_output(self, error: OSError) -> None:
        """Discard all further output, since the stream has a gap.

        The reader reports the end, after any data that arrived before it, such as a TLS alert.
        """
        self._has_send_failed = True
        if not isinstance(error, ConnectionResetError):
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)

    def _schedule_flush(self, next_time: float, now: float) -> None:
        loop = self._link.loop
        if self._send_timer:
            self._send_timer.cancel()
        self._send_timer = loop.call_at(next_time, self.flush) if now < next_time < math.inf else None
        if self._is_writing != (next_time <= now):
            self._is_writing = not self._is_writing
            if self._is_writing:
                loop.add_writer(self._descriptor, self.flush)
            else:
                loop.remove_writer(self._descriptor)

    def _update_reader(self) -> None:
        if self._is_reading != (not self._is_paused and not self._is_closed and self._receive_timer is None):
            self._is_reading = not self._is_reading
            if self._is_reading:
                self._link.loop.add_reader(self._descriptor, self._receive_piece)
            else:
                self._link.loop.remove_reader(self._descriptor)

    def _receive_piece(self) -> None:
        link = self._link
        max_count = int(min(len(link.receive_buffer), link.max_bytes_received - link.counters["bytes_received"]))
        try:
            byte_count = self._socket.recv_into(link.receive_buffer[:max_count]) if max_count > 0 else 0
        except BlockingIOError:
            return
        except OSError as error:
            if error.errno in _TRANSIENT_ERRNOS:
                self._delay_input(self._link.loop.time() + _TRANSIENT_RETRY_DELAY_S, b"")
                return
            byte_count = 0
        if not byte_count:
            self._owner.handle_end()
            return
        self._link.counters["bytes_received"] += byte_count
        data = self._link.receive_buffer[:byte_count]
        limiter, now = link.receive_limiter, link.loop.time()
        if limiter and (due_time := limiter.reserve_bytes(byte_count, now)) > now:
            self._delay_input(due_time, bytes(data))
        else:
            self._owner.handle_input(data)

    def _delay_input(self, due_time: float, data: bytes) -> None:
        """Stop reading until `due_time`, and then deliver `data`."""
        self._receive_timer = self._link.loop.call_at(due_time, self._deliver_delayed_input, data)
        self._update_reader()

    def _deliver_delayed_input(self, data: bytes) -> None:
        self._receive_timer = None
        self._update_reader()
        self._owner.handle_input(data)
