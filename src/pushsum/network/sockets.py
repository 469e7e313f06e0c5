"""Stream sockets that work inside a phone app: no SIGPIPE, listeners that recover, and packets that fit any path."""

import contextlib
import logging
import os
import socket
import sys
from typing import Any

from pushsum.base.hosts import Scope, get_scope

_IS_APPLE = sys.platform in ("darwin", "ios")
_IS_LINUX = sys.platform in ("linux", "android")
_MSG_NOSIGNAL = 0 if _IS_APPLE else int(socket.MSG_NOSIGNAL)
# Options that the `socket` module does not name: one of Apple's, and the others of Linux.
_SO_NOSIGPIPE = 0x1022
_IP_MTU_DISCOVER, _IP_PMTUDISC_DONT = 10, 0
_ROUTE_MTU_OPTIONS = {socket.AF_INET: (socket.IPPROTO_IP, 14), socket.AF_INET6: (socket.IPPROTO_IPV6, 24)}
# The minimum MTU of IPv6, less the IPv6 and TCP headers.
MAX_SEGMENT_SIZE_BYTES = 1280 - 60
_ETHERNET_MTU_BYTES = 1500

_logger = logging.getLogger(__name__)


class StreamSocket(socket.socket):
    """A socket whose sends never raise SIGPIPE, which kills an app that embeds Python without its signal handlers."""

    def __init__(self, family: int = -1, *, fileno: int | None = None) -> None:
        super().__init__(family, socket.SOCK_STREAM, 0, fileno)
        if _IS_APPLE:
            try:
                self.setsockopt(socket.SOL_SOCKET, _SO_NOSIGPIPE, 1)
            except OSError:
                # The connection has already been reset, so a send would raise the signal.
                self.close()
                raise

    def send(self, data: Any, flags: int = 0, /) -> int:
        return super().send(data, flags | _MSG_NOSIGNAL)

    def sendall(self, data: Any, flags: int = 0, /) -> None:
        super().sendall(data, flags | _MSG_NOSIGNAL)

    def accept(self) -> tuple["StreamSocket", Any]:
        accepted, address = super().accept()
        return StreamSocket(self.family, fileno=accepted.detach()), address


class Listener(StreamSocket):
    """A non-blocking TCP listener on `address`. The host "::" accepts IPv4 too. `is_shared` applies `share_port`."""

    def __init__(self, family: int, address: Any, backlog: int, *, is_shared: bool = False) -> None:
        super().__init__(family)
        self._address, self._backlog, self._is_shared = address, backlog, is_shared
        try:
            self._start_listening()
        except BaseException:
            self.close()
            raise
        self._address = self.getsockname()

    def accept(self) -> tuple[StreamSocket, Any]:
        """After any error but BlockingIOError, the caller must register the descriptor with its event loop again."""
        try:
            return super().accept()
        except BlockingIOError:
            raise
        except OSError:
            self.rebind_if_invalid()
            raise

    def rebind_if_invalid(self) -> bool:
        """Return whether the system had invalidated the socket, as iOS does in a suspended app.

        A new socket then gets the same descriptor and address. If the address is unavailable, the next call retries.
        """
        with contextlib.suppress(OSError):
            if self.getsockname() == self._address:
                # It fails on a defunct socket. On Linux it may instead choose a new port.
                self.listen(self._backlog)
                if self.getsockname() == self._address:
                    return False
        try:
            with StreamSocket(self.family) as replacement:
                os.dup2(replacement.fileno(), self.fileno(), inheritable=False)
            self._start_listening()
        except OSError as error:
            _logger.debug("cannot listen on %s again: %s", self._address, error)
        return True

    def _start_listening(self) -> None:
        self.setblocking(False)
        self.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        if self._is_shared:
            share_port(self)
        if self.family == socket.AF_INET6:
            self.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, self._address[0] != "::")
        self.bind(self._address)
        self.listen(self._backlog)


def share_port(tcp_socket: socket.socket) -> None:
    """Let the punch port's reservation, listener and connections bind the same port. Call it before `bind`."""
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)


def limit_segment_size(tcp_socket: socket.socket, destination: Any) -> None:
    """Make the packets of both directions fit an MTU of 1,280. Call it before connecting to `destination`.

    Linux by default never detects a path that drops larger packets without an ICMP error, as Apple's kernel does.
    Loopback, and a private network with jumbo frames, keep their segment size. See journal/phone-sockets.md.
    """
    if _IS_LINUX and not _has_local_jumbo_route(tcp_socket.family, destination):
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, MAX_SEGMENT_SIZE_BYTES)


def allow_fragmentation(tcp_socket: socket.socket) -> None:
    """Let routers fragment the IPv4 packets of `tcp_socket`, since an IPv4 path may have an MTU below 1,280."""
    if _IS_LINUX:
        with contextlib.suppress(OSError):
            tcp_socket.setsockopt(socket.IPPROTO_IP, _IP_MTU_DISCOVER, _IP_PMTUDISC_DONT)


def _has_local_jumbo_route(family: socket.AddressFamily, destination: Any) -> bool:
    if (scope := get_scope(destination[0])) in (Scope.DEVICE, Scope.GLOBAL):
        return scope is Scope.DEVICE
    with contextlib.suppress(OSError), socket.socket(family, socket.SOCK_DGRAM) as udp_socket:
        # Connecting a UDP socket looks up the route and sends nothing.
        udp_socket.connect(destination)
        return udp_socket.getsockopt(*_ROUTE_MTU_OPTIONS[family]) > _ETHERNET_MTU_BYTES
    return False
