"""One TLS connection that carries frames.

TLS runs over memory BIOs, one record at a time. A BIO never shrinks, so this is what keeps an idle connection small.
Plaintext is decrypted straight into the frame's buffer, and encrypted straight from the caller's buffers.
"""

import asyncio
import logging
import math
import socket
import ssl
import time
from collections.abc import Callable

from pushsum.arrays import Buffer
from pushsum.errors import ProtocolError
from pushsum.identity.credentials import Identity, get_remote_identity
from pushsum.identity.revocation_gossip import MAX_REVOCATION_FRAME_SIZE_BYTES, is_revocation_frame
from pushsum.network.dialing import DialError, connect_socket
from pushsum.network.events import Connected, Disconnected, FrameProgressed, FrameReceived
from pushsum.network.framing import PREAMBLE, FrameReader, FrameWriter
from pushsum.network.link import Link
from pushsum.network.pipe import Pipe

_RECORD_SIZE_BYTES = 16 * 1024
# How long a closed connection may keep sending what was queued, and then wait for the remote end to close.
_LINGER_TIMEOUT_S = 2.0
# The loop's clock stops while a device sleeps, so an idle connection reads the wall clock at least this often.
_EXPIRY_CHECK_PERIOD_S = 600.0
# TLS alerts with which the remote end refuses this end's certificate, by a part of OpenSSL's name for them.
_CERTIFICATE_ALERTS = {
    "ALERT_UNKNOWN_CA": "it was issued by another swarm",
    "ALERT_CERTIFICATE_REVOKED": "it is revoked",
    "ALERT_CERTIFICATE_EXPIRED": "it has expired",
    "ALERT_BAD_CERTIFICATE": "it is malformed or not yet valid",
}
# OpenSSL's X509_V_ERR_* codes for a chain that does not end at this swarm's authority.
_OTHER_AUTHORITY_VERIFY_CODES = (2, 7, 18, 19, 20, 21)

_logger = logging.getLogger(__name__)


class Connection:
    """Handshake, then frames, then a lingering close. Any failure ends only this connection."""

    def __init__(
        self,
        connection_id: int,
        link: Link,
        context: ssl.SSLContext,
        handshake_timeout_s: float,
        on_finished: Callable[["Connection"], None],
    ) -> None:
        self.connection_id = connection_id
        self.start_time = link.loop.time()
        # The common name in the remote certificate. None until the handshake has finished.
        self.remote_name: str | None = None
        # True once nothing is left to send on a closed connection.
        self.is_drained = False
        self._remote_identity: Identity | None = None
        self._link = link
        self._on_finished = on_finished
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=connection_id < 0)
        # A revocation list may precede the first message.
        self._reader = FrameReader(max(link.max_first_frame_size_bytes, MAX_REVOCATION_FRAME_SIZE_BYTES))
        self._has_first_message = False
        # The Unix time at which the first of the two certificates expires.
        self._expiry_time = math.inf
        self._writer = FrameWriter()
        self._pipe: Pipe | None = None
        self._dial_task: asyncio.Task[None] | None = None
        self._timer = link.loop.call_later(handshake_timeout_s, self._handle_handshake_timeout)
        self._remote_host = ""
        self._reserved_size_bytes = 0
        self._next_progress_time = 0.0
        self._is_closing = self._is_finished = self._has_failed = self._is_reported = False

    def dial(self, address: str) -> None:
        self._dial_task = self._link.loop.create_task(self._connect(address))

    def attach_socket(self, tcp_socket: socket.socket, remote_host: str) -> None:
        """Take ownership of a connected, non-blocking socket."""
        self._remote_host = remote_host.removeprefix("::ffff:")
        self._pipe = Pipe(tcp_socket, self._link, self)

    def send_frame(self, parts: list[Buffer]) -> None:
        """Queue a frame. `flush` starts sending it."""
        self._check_expiry()
        if self._is_closing:
            return
        if self._writer.queued_bytes > self._link.buffer_limit_bytes:
            self.abort()
        else:
            self._writer.add_frame(parts)

    def flush(self) -> None:
        if self._pipe:
            self._pipe.flush()

    def close(self) -> None:
        """Send what is queued and then close, with no further events.

        Input is read and discarded until the remote end closes too. Closing a socket that has unread input would
        reset the connection, and could destroy the last message or TLS alert.
        """
        if self._is_closing:
            return
        self._is_closing = True
        if self.remote_name is None and not self._has_failed and self._writer.queued_bytes <= len(PREAMBLE):
            self.abort()
            return
        self._release_frame()
        self._timer.cancel()
        self._timer = self._link.loop.call_later(_LINGER_TIMEOUT_S + self._link.delay_s, self.abort)
        if self._pipe:
            self._pipe.set_paused(False)
            self._pipe.flush()

    def abort(self, refusal: str | None = None, *, failure: str | None = None) -> None:
        """Release the socket now, and report `Disconnected` unless the connection was already closing."""
        if self._is_finished:
            return
        if not self._is_closing:
            is_dialing = self.connection_id > 0 and self.remote_name is None
            self._link.emit_event(Disconnected(self.connection_id, refusal, failure=failure if is_dialing else None))
        self._is_closing = self._is_finished = self.is_drained = True
        self._timer.cancel()
        if self._dial_task:
            self._dial_task.cancel()
        if self._pipe:
            self._pipe.close()
            self._pipe = None
        self._release_frame()
        self._writer.clear()
        self._on_finished(self)

    def apply_revocation_list(self) -> None:
        """Cut the connection if the peer's new list revokes either end, and otherwise announce the list."""
        if self._remote_identity is None:
            return
        if reason := self._link.revocations.describe_revocation(self._remote_identity):
            self.abort(reason)
        else:
            self._send_revocation_frame(self._link.revocations.create_announcement())

    def has_output(self) -> bool:
        return bool(self._outgoing.pending or (self.remote_name is not None and self._writer.queued_bytes))

    def take_output(self, max_size_bytes: int) -> bytes:
        records = [self._outgoing.read()] if self._outgoing.pending else []
        while self.remote_name is not None and self._writer.queued_bytes and max_size_bytes:
            piece = self._writer.take_piece(min(_RECORD_SIZE_BYTES, max_size_bytes))
            max_size_bytes -= len(piece)
            self._tls.write(piece)
            records.append(self._outgoing.read())
        return b"".join(records)

    def handle_input(self, data: Buffer) -> None:
        self._check_expiry()
        view = memoryview(data)
        for offset in range(0, len(view), _RECORD_SIZE_BYTES):
            if self._has_failed or self._is_finished or (self._is_closing and self.remote_name is not None):
                return
            self._incoming.write(view[offset : offset + _RECORD_SIZE_BYTES])
            self._process_input()
        if self._reader.is_mid_frame and not self._is_closing:
            now = self._link.loop.time()
            if now >= self._next_progress_time:
                self._next_progress_time = now + self._link.progress_period_s
                self._link.emit_event(FrameProgressed(self.connection_id))
        # The preamble of an inbound connection waits for the first reply, unless the connection is refused.
        if self._outgoing.pending:
            self.flush()

    def handle_drained(self) -> None:
        if self._is_closing and not self.is_drained and not self._writer.queued_bytes and self._pipe:
            self.is_drained = True
            self._pipe.shut_down_output()

    def handle_end(self) -> None:
        self.abort(failure="connection closed during the TLS handshake")

    def _handle_handshake_timeout(self) -> None:
        self.abort(failure="timeout during the TLS handshake" if self._pipe else "timeout while connecting")

    def _check_expiry(self) -> None:
        """Cut the connection if either certificate has expired. TLS checks that only in the handshake."""
        if time.time() > self._expiry_time and self._remote_identity:
            expired = min(self._link.identity, self._remote_identity, key=lambda identity: identity.expires_at)
            owner = "this peer's" if expired is self._link.identity else "the remote peer's"
            self.abort(f"{owner} certificate ({expired.name}) expired at {expired.expires_at}")

    def _watch_expiry(self) -> None:
        self._timer.cancel()
        delay_s = min(self._expiry_time - time.time(), _EXPIRY_CHECK_PERIOD_S)
        self._timer = self._link.loop.call_later(delay_s, self._watch_expiry)
        self._check_expiry()

    async def _connect(self, address: str) -> None:
        if self._link.delay_s:
            # The kernel's handshake bypasses the emulated link, so its round trip is added here.
            await asyncio.sleep(2 * self._link.delay_s)
        try:
            tcp_socket, remote_host = await connect_socket(address)
        except DialError as error:
            _logger.debug("cannot connect to %s: %s", address, error)
            self._dial_task = None
            self.abort(failure=str(error))
            return
        self._dial_task = None
        self.attach_socket(tcp_socket, remote_host)
        self._process_input()
        self.flush()

    def _process_input(self) -> None:
        try:
            if self.remote_name is None:
                self._tls.do_handshake()
                self._finish_handshake()
            self._read_frames()
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLZeroReturnError:
            self.abort()
        except ssl.SSLError as error:
            # TLS has queued its alert, and encrypts nothing more.
            self._writer.clear()
            self._refuse(_describe_tls_error(error))
        except ProtocolError as error:
            self._refuse(str(error))

    def _finish_handshake(self) -> None:
        self._link.counters["handshakes"] += 1
        self._remote_identity = get_remote_identity(self._tls)
        self.remote_name = self._remote_identity.name
        revocations = self._link.revocations
        if self.remote_name in self._link.blocked_names:
            self.abort()
        elif reason := revocations.describe_revocation(self._remote_identity):
            # A revoked device gets none of the queued frames, only the list that tells it why.
            self._writer = FrameWriter()
            self._writer.add_frame(revocations.create_list_frame())
            self._refuse(reason)
        elif not self._is_closing:
            self._send_revocation_frame(revocations.create_announcement())
            self._is_reported = True
            self._link.emit_event(Connected(self.connection_id, self._remote_host))
            self._expiry_time = min(self._link.identity.expires_at, self._remote_identity.expires_at).timestamp()
            self._watch_expiry()

    def _read_frames(self) -> None:
        reader = self._reader
        while not self._is_closing and not reader.pending_size_bytes:
            if not self._incoming.pending and not self._tls.pending():
                return
            buffer = reader.get_buffer()
            byte_count: int = self._tls.read(len(buffer), buffer)  # type: ignore[assignment]
            if not byte_count:
                self.abort()
            elif (frame := reader.advance(byte_count)) is not None:
                self._handle_frame(frame)
            elif reader.pending_size_bytes:
                self._reserve_frame()

    def _handle_frame(self, frame: memoryview) -> None:
        link = self._link
        self._reserved_size_bytes = 0
        if is_revocation_frame(frame):
            link.release_frame(len(frame))
            self._send_revocation_frame(link.revocations.handle_frame(frame))
        elif self._has_first_message or len(frame) <= link.max_first_frame_size_bytes:
            self._has_first_message = True
            self._reader.max_frame_size_bytes = link.max_frame_size_bytes
            link.emit_event(FrameReceived(self.connection_id, frame))
        else:
            link.release_frame(len(frame))
            raise ProtocolError(
                f"the first frame length must be at most {link.max_first_frame_size_bytes} bytes, got {len(frame)}"
            )

    def _send_revocation_frame(self, parts: list[Buffer] | None) -> None:
        if parts:
            self.send_frame(parts)
            self._link.loop.call_soon(self.flush)

    def _reserve_frame(self) -> None:
        size_bytes = self._reader.pending_size_bytes
        is_reserved = self._link.reserve_frame(size_bytes, self._resume_reading)
        if is_reserved:
            self._reserved_size_bytes = size_bytes
            self._reader.allocate_frame()
        if self._pipe:
            self._pipe.set_paused(not is_reserved)

    def _resume_reading(self) -> None:
        if not self._is_closing:
            self._reserve_frame()
            self._process_input()

    def _release_frame(self) -> None:
        if self._reserved_size_bytes:
            self._link.release_frame(self._reserved_size_bytes)
            self._reserved_size_bytes = 0
            self._reader = FrameReader(self._link.max_frame_size_bytes)

    def _refuse(self, reason: str) -> None:
        self._has_failed = True
        if self._is_closing:
            self.abort()
        else:
            refused_host = self._remote_host if self.connection_id < 0 and not self._is_reported else None
            self._link.emit_event(Disconnected(self.connection_id, reason, refused_host))
            self.close()


def _describe_tls_error(error: ssl.SSLError) -> str:
    if isinstance(error, ssl.SSLCertVerificationError):
        if error.verify_code in _OTHER_AUTHORITY_VERIFY_CODES:
            return "the remote peer's certificate was issued by another swarm"
        return f"the remote peer's certificate was refused: {error.verify_message}"
    for alert, cause in _CERTIFICATE_ALERTS.items():
        if alert in str(error.reason):
            return f"the remote peer refused this peer's certificate: {cause}"
    return f"TLS failed: {error.reason}"
