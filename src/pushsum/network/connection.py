"""One TLS connection that carries frames.

TLS runs over memory BIOs, one record at a time. A BIO never shrinks, so this is what keeps an idle connection small.
Plaintext is decrypted straight into the frame's buffer, and encrypted straight from the caller's buffers.
"""

import asyncio
import contextlib
import logging
import math
import socket
import ssl
import time
from collections.abc import Callable, Container, Sequence

from pushsum.base.arrays import Buffer
from pushsum.base.hosts import join_address
from pushsum.errors import ProtocolError
from pushsum.identity.credentials import Identity, get_remote_identity
from pushsum.network.addresses import may_resolve_to, normalize_host
from pushsum.network.dialing import DialError, connect_socket
from pushsum.network.events import Connected, Disconnected, FrameProgressed, VersionRefused
from pushsum.network.framing import FRAME_HEADER, PREAMBLE, FrameReader, FrameWriter
from pushsum.network.link import Link
from pushsum.network.multiplexer import Multiplexer, TunnelChannel, is_tunnel_frame
from pushsum.network.pipe import Pipe
from pushsum.network.tunnel import TunnelPipe
from pushsum.wire.messages import MESSAGE_SERIALIZER, DocumentDelivery, DocumentInventory
from pushsum.wire.versions import IncompatibleProtocolError

_RECORD_SIZE_BYTES = 16 * 1024
# The tunnel payload that can be ahead of a carrier's own frame, both in its pipe and unsent in the kernel.
_TUNNEL_BURST_BYTES = 32_000
# How long a closed connection may keep sending what was queued, and then wait for the remote end to close.
_LINGER_TIMEOUT_S = 2.0
# The same, once a new connection needs its pair of ports. It must be shorter than the retries of a dial.
_PORT_RELEASE_TIMEOUT_S = 0.2
# A refused connection lingers until its revocation list can have been sent at this rate.
_MIN_LIST_BYTES_PER_S = 8_000
# A dial whose TLS handshake takes longer reports progress. It must be below the protocol's shortest timeout.
_SLOW_HANDSHAKE_S = 1.0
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


class TlsConnection:
    """Handshake, then frames, then a lingering close. Any failure ends only this connection."""

    def __init__(
        self,
        connection_id: int,
        link: Link,
        context: ssl.SSLContext,
        handshake_timeout_s: float,
        on_finished: Callable[["TlsConnection"], None],
        *,
        is_client: bool,
        protocol_version: int | None = None,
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
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=not is_client)
        self._reader = FrameReader(link.max_first_frame_size_bytes, protocol_version)
        self._has_first_message = False
        # The Unix time at which the first of the two certificates expires.
        self._expiry_time = math.inf
        self._writer = FrameWriter(protocol_version)
        self._dialed_address: str | None = None
        self._pipe: Pipe | TunnelPipe | None = None
        self._budget = link.direct_budget
        self._multiplexer = Multiplexer(link.loop, self.flush)
        # Bytes of this connection's own frames that were sent while a tunnel frame waited.
        self._own_frame_bytes = 0
        self._linger_timeout_s = _LINGER_TIMEOUT_S + link.delay_s
        self._is_punched = self._uses_punch_port = False
        self._dial_task: asyncio.Task[None] | None = None
        self._timer = link.loop.call_later(handshake_timeout_s, self._handle_handshake_timeout)
        self._remote_host = self._local_address = ""
        self._remote_port = 0
        self._reserved_size_bytes = 0
        self._next_progress_time = 0.0
        # The first input since the last plaintext. On a very slow link, one TLS record can take a whole timeout.
        self._undecrypted_since = math.inf
        self._is_closing = self._is_finished = self._has_failed = self._is_reported = False

    def dial(self, address: str, source_port: int, own_hosts: Container[str]) -> None:
        self._dialed_address, self._uses_punch_port = address, source_port != 0
        self._dial_task = self._link.loop.create_task(self._connect(address, source_port, own_hosts))

    def attach_socket(self, tcp_socket: socket.socket, remote_host: str) -> None:
        """Take ownership of a connected, non-blocking socket."""
        self._remote_host = normalize_host(remote_host)
        # These calls fail on a socket that was already reset, which the pipe then reports.
        with contextlib.suppress(OSError):
            local_host, local_port = tcp_socket.getsockname()[:2]
            self._local_address = join_address(normalize_host(local_host), local_port)
            self._remote_port = tcp_socket.getpeername()[1]
        self._start_handshake(Pipe(tcp_socket, self._link, self))

    def attach_punched_socket(self, tcp_socket: socket.socket, remote_host: str) -> None:
        self._is_punched = self._uses_punch_port = True
        self.attach_socket(tcp_socket, remote_host)

    def attach_carrier(self, carrier: "TlsConnection | None", token: int) -> None:
        """Become a tunnel over `carrier`, or report why that is impossible."""
        if carrier is None or (channel := carrier.open_channel(token)) is None:
            self.abort(failure=f"the connection to the relay is not open and direct, or already carries token {token}")
            return
        self._local_address = carrier._local_address
        self._budget = self._link.tunnel_budget
        self._start_handshake(TunnelPipe(channel, self._link.loop, self))

    def open_channel(self, token: int) -> TunnelChannel | None:
        """Return None unless this is an open direct connection on which `token` is unused."""
        if self._is_closing or not self._is_reported or not isinstance(self._pipe, Pipe):
            return None
        self._pipe.limit_unsent_bytes(_TUNNEL_BURST_BYTES)
        return self._multiplexer.open_channel(token)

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
        self._timer = self._link.loop.call_later(self._linger_timeout_s, self._end_lingering)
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
        self._multiplexer.close()
        self._on_finished(self)

    def release_punch_port(self, addresses: Sequence[str]) -> None:
        """Shorten the lingering of a closed connection from the punch port to one of `addresses`."""
        if (
            self._is_closing
            and self._uses_punch_port
            and any(may_resolve_to(address, self._remote_host, self._remote_port) for address in addresses)
        ):
            end_time = min(self._timer.when(), self._link.loop.time() + _PORT_RELEASE_TIMEOUT_S)
            self._timer.cancel()
            self._timer = self._link.loop.call_at(end_time, self._end_lingering)

    def cut_if_revoked(self) -> None:
        """Cut the connection if either end is revoked."""
        if self._remote_identity and (reason := self._link.documents.describe_revocation(self._remote_identity)):
            self.abort(reason)

    def has_output(self) -> bool:
        return bool(self._outgoing.pending) or self._has_plaintext()

    def take_output(self, max_size_bytes: int) -> bytes:
        """Encrypt about `max_size_bytes`. After a record's worth of own frames, one tunnel frame has priority."""
        records = [self._outgoing.read()] if self._outgoing.pending else []
        writer = self._writer
        while self._has_plaintext() and max_size_bytes > 0:
            size_bytes = min(_RECORD_SIZE_BYTES, max_size_bytes)
            if not self._multiplexer.has_output():
                piece = writer.take_piece(size_bytes)
            elif writer.queued_bytes and (writer.is_mid_frame or self._own_frame_bytes < _RECORD_SIZE_BYTES):
                piece = writer.take_piece(min(size_bytes, writer.get_boundary_offset()))
                self._own_frame_bytes += len(piece)
            elif frame := self._multiplexer.take_frame(self._link.piece_size_bytes):
                piece = FRAME_HEADER.pack(len(frame)) + frame
                max_size_bytes = min(max_size_bytes, _TUNNEL_BURST_BYTES)
                self._own_frame_bytes = 0
            else:
                continue
            max_size_bytes -= len(piece)
            self._tls.write(piece)
            records.append(self._outgoing.read())
        return b"".join(records)

    def handle_input(self, data: Buffer) -> None:
        self._check_expiry()
        view = memoryview(data)
        # The server of a punch or tunnel may have queued frames, and no TLS output with which to send them.
        was_opening = self.connection_id > 0 and self.remote_name is None
        now = self._link.loop.time()
        if self.remote_name is not None:
            self._undecrypted_since = min(self._undecrypted_since, now)
        for offset in range(0, len(view), _RECORD_SIZE_BYTES):
            if self._has_failed or self._is_finished or (self._is_closing and self.remote_name is not None):
                return
            self._incoming.write(view[offset : offset + _RECORD_SIZE_BYTES])
            self._process_input()
        is_arriving = self._reader.is_mid_frame or now >= self._undecrypted_since + self._link.progress_period_s
        if is_arriving and not self._is_closing and now >= self._next_progress_time:
            self._next_progress_time = now + self._link.progress_period_s
            self._link.emit_event(FrameProgressed(self.connection_id))
        # The preamble of an inbound connection waits for the first reply, unless the connection is refused.
        if self._outgoing.pending or was_opening:
            self.flush()

    def handle_drained(self) -> None:
        if self._is_closing and not self.is_drained and not self._writer.queued_bytes and self._pipe:
            self.is_drained = True
            self._pipe.shut_down_output()
            self._multiplexer.close()

    def handle_end(self) -> None:
        self.abort(failure="connection closed during the TLS handshake")

    def _end_lingering(self) -> None:
        # On a dead path the kernel would keep retransmitting, and so keep the pair of ports from the next connection.
        if self._uses_punch_port and isinstance(self._pipe, Pipe):
            self._pipe.enable_reset_on_close()
        self.abort()

    def _has_plaintext(self) -> bool:
        return self.remote_name is not None and (self._writer.queued_bytes > 0 or self._multiplexer.has_output())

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

    async def _connect(self, address: str, source_port: int, own_hosts: Container[str]) -> None:
        if self._link.delay_s:
            # The kernel's handshake bypasses the emulated link, so its round trip is added here.
            await asyncio.sleep(2 * self._link.delay_s)
        try:
            tcp_socket, remote_host = await connect_socket(address, source_port, own_hosts)
        except DialError as error:
            _logger.debug("cannot connect to %s: %s", address, error)
            self._dial_task = None
            self.abort(failure=str(error))
            return
        self.attach_socket(tcp_socket, remote_host)
        # The end of the handshake cancels this task.
        await asyncio.sleep(_SLOW_HANDSHAKE_S)
        if not self._is_closing:
            self._link.emit_event(FrameProgressed(self.connection_id))

    def _start_handshake(self, pipe: Pipe | TunnelPipe) -> None:
        self._pipe = pipe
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
            self._refuse(error)

    def _finish_handshake(self) -> None:
        self._link.counters["handshakes"] += 1
        if self._dial_task:
            self._dial_task.cancel()
            self._dial_task = None
        self._remote_identity = get_remote_identity(self._tls)
        if self._is_punched and self._link.shaping.is_punch_blocked(
            self._link.identity.name, self._remote_identity.name
        ):
            self.abort(failure="punch failed by punch_failure_fraction")
            return
        self.remote_name = self._remote_identity.name
        documents = self._link.documents
        if self.remote_name in self._link.blocked_names:
            self.abort()
        elif document := documents.find_revocation_list(self._link.identity, self._remote_identity):
            # A revoked device gets none of the queued frames, only the list that tells it why.
            self._writer = FrameWriter()
            # The list may exceed the limit of a first frame.
            for message in (DocumentInventory((document.number,)), DocumentDelivery(document.kind, document.data)):
                self._writer.add_frame(MESSAGE_SERIALIZER.encode(message))
            self._linger_timeout_s += len(document.data) / _MIN_LIST_BYTES_PER_S
            if not documents.find_revocation_list(self._remote_identity):
                documents.remaining_delivery_count -= 1
            self._refuse(str(documents.describe_revocation(self._remote_identity)))
        elif not self._is_closing:
            self._is_reported = True
            addresses = self._remote_host, self._remote_port, self._local_address
            self._link.emit_event(
                Connected(self.connection_id, *addresses, self.remote_name, self._remote_identity.limits)
            )
            self._expiry_time = min(self._link.identity.expires_at, self._remote_identity.expires_at).timestamp()
            self._watch_expiry()

    def _read_frames(self) -> None:
        reader = self._reader
        while not self._is_closing and not reader.pending_size_bytes:
            if not self._incoming.pending and not self._tls.pending():
                return
            if self._has_first_message:
                reader.max_frame_size_bytes = self._link.max_frame_size_bytes
            buffer = reader.get_buffer()
            byte_count: int = self._tls.read(len(buffer), buffer)  # type: ignore[assignment]
            self._undecrypted_since = math.inf
            if not byte_count:
                self.abort()
            elif (frame := reader.advance(byte_count)) is not None:
                self._handle_frame(frame)
            elif reader.pending_size_bytes:
                self._reserve_frame()

    def _handle_frame(self, frame: memoryview) -> None:
        self._reserved_size_bytes = 0
        if is_tunnel_frame(frame):
            self._budget.release_frame(len(frame))
            if isinstance(self._pipe, TunnelPipe):
                raise ProtocolError("a tunnel frame is not allowed inside a tunnel")
            self._multiplexer.handle_frame(frame)
        else:
            self._has_first_message = True
            self._link.emit_frame(self.connection_id, frame, self._budget)

    def _reserve_frame(self) -> None:
        size_bytes = self._reader.pending_size_bytes
        is_reserved = self._budget.reserve_frame(size_bytes, self._resume_reading)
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
            self._budget.release_frame(self._reserved_size_bytes)
            self._reserved_size_bytes = 0
            self._reader = FrameReader(self._link.max_frame_size_bytes)

    def _refuse(self, reason: str | ProtocolError) -> None:
        self._has_failed = True
        if self._is_closing:
            self.abort()
        else:
            refused_host = self._remote_host if self.connection_id < 0 and not self._is_reported else None
            if isinstance(reason, IncompatibleProtocolError):
                event = VersionRefused(
                    self.connection_id, str(reason), error=reason, dialed_address=self._dialed_address
                )
                self._link.emit_event(event)
            else:
                self._link.emit_event(Disconnected(self.connection_id, str(reason), refused_host))
            self._multiplexer.close()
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
