"""Addresses of the form "host:port", and the sockets that they name."""

import asyncio
import contextlib
import ipaddress
import socket
import struct
import threading
from collections.abc import Iterable
from concurrent.futures import Future
from typing import Any

from pushsum.base.forking import release_on_fork
from pushsum.errors import InvalidInputError
from pushsum.network.sockets import Listener, allow_fragmentation

_MAX_PORT = 65535
_MAX_HOST_LENGTH = 253
_HOST_PUNCTUATION = str.maketrans("", "", ".-_:%")
# Dials wait in the kernel's backlog while the listener is at its handshake limit.
_LISTEN_BACKLOG = 1024

# An address family, and a socket address of that family.
Candidate = tuple[socket.AddressFamily, Any]


def parse_address(address: str, *, allow_any_port: bool = False) -> tuple[str, int]:
    """Split "host:port" or "[IPv6]:port". Port 0 is accepted only with `allow_any_port`."""
    host, _, port = address.rpartition(":") if isinstance(address, str) else ("", "", "")
    if host.startswith("[") and host.endswith("]"):
        host = host[1:-1]
    elif ":" in host:
        host = ""
    min_port = 0 if allow_any_port else 1
    is_valid = (
        0 < len(host) <= _MAX_HOST_LENGTH
        and (host + port).isascii()
        and (host + "0").translate(_HOST_PUNCTUATION).isalnum()
        and port.isdigit()
        and len(port) <= len(str(_MAX_PORT))
        and min_port <= int(port) <= _MAX_PORT
    )
    if not is_valid:
        raise InvalidInputError(
            f'expected an address "host:port" or "[IPv6]:port" with a port from {min_port} to {_MAX_PORT}, '
            f"got {address!r:.300}"
        )
    return host, int(port)


def normalize_host(host: str) -> str:
    """Return the IPv4 form of an IPv4-mapped IPv6 address, and any other `host` unchanged."""
    return host.removeprefix("::ffff:")


def enable_reset_on_close(tcp_socket: socket.socket) -> None:
    """Make `close` discard unsent data and free the pair of ports at once."""
    with contextlib.suppress(OSError):
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def may_resolve_to(address: str, host: str, port: int) -> bool:
    """Return whether `address` has `port`, and either the IP address `host` or a host name."""
    address_host, _, address_port = address.rpartition(":")
    try:
        return address_port == str(port) and str(ipaddress.ip_address(address_host.strip("[]"))) == host
    except ValueError:
        return True


async def open_listener(host: str, port: int) -> Listener:
    """Return a non-blocking listening socket. The host "::" accepts IPv4 too."""
    return Listener(*(await resolve_address(host, port))[0], _LISTEN_BACKLOG)


def configure_socket(tcp_socket: socket.socket) -> None:
    release_on_fork(tcp_socket)
    tcp_socket.setblocking(False)
    # Every write is a complete batch, so Nagle's algorithm could only delay it.
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    allow_fragmentation(tcp_socket)


async def resolve_address(host: str, port: int) -> list[Candidate]:
    """Return the candidates, IPv4 first. Only a host name needs the resolver thread."""
    try:
        # A str host would load the IDNA codec and its Unicode tables.
        results = socket.getaddrinfo(host.encode("ascii"), port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        return await query_resolver(host, port)
    return _list_candidates(results)


async def query_resolver(host: str, port: int) -> list[Candidate]:
    """Return the candidates that the system's resolver gives, IPv4 first."""
    return await asyncio.wrap_future(start_query(host, port))


def start_query(host: str, port: int) -> Future[list[Candidate]]:
    """Return a future for the result of `query_resolver`. It cannot be cancelled."""
    future: Future[list[Candidate]] = Future()
    future.set_running_or_notify_cancel()

    def run_query() -> None:
        try:
            future.set_result(_list_candidates(socket.getaddrinfo(host.encode("ascii"), port, type=socket.SOCK_STREAM)))
        except Exception as error:
            future.set_exception(error)

    # The loop's executor refuses work once the main thread has returned, and a hung query would block its shutdown.
    threading.Thread(target=run_query, name="pushsum-resolver", daemon=True).start()
    return future


def _list_candidates(results: Iterable[tuple[Any, ...]]) -> list[Candidate]:
    return sorted(dict.fromkeys((result[0], result[4]) for result in results), key=lambda candidate: candidate[0])
