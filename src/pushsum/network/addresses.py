"""Addresses of the form "host:port", and the sockets that they name."""

import asyncio
import socket
from typing import Any

from pushsum.errors import InvalidInputError

_MAX_PORT = 65535
_MAX_HOST_LENGTH = 253
_HOST_PUNCTUATION = str.maketrans("", "", ".-_:%")
# Dials wait in the kernel's backlog while the listener is at its handshake limit.
_LISTEN_BACKLOG = 1024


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


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


async def open_listener(host: str, port: int) -> socket.socket:
    """Return a non-blocking listening socket. The host "::" accepts IPv4 too."""
    family, socket_address = (await _resolve_address(host, port))[0]
    listener = socket.create_server(socket_address, family=family, backlog=_LISTEN_BACKLOG, dualstack_ipv6=host == "::")
    listener.setblocking(False)
    return listener


def configure_socket(tcp_socket: socket.socket) -> None:
    tcp_socket.setblocking(False)
    # Every write is a complete batch, so Nagle's algorithm could only delay it.
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)


async def connect_socket(address: str) -> tuple[socket.socket, str]:
    """Return a non-blocking socket connected to the first reachable IP address of `address`, and that IP address."""
    *others, last = await _resolve_address(*parse_address(address))
    for candidate in others:
        try:
            return await _connect_candidate(*candidate)
        except OSError:
            continue
    return await _connect_candidate(*last)


async def _connect_candidate(family: int, socket_address: Any) -> tuple[socket.socket, str]:
    tcp_socket = socket.socket(family, socket.SOCK_STREAM)
    try:
        configure_socket(tcp_socket)
        # Without this, the source port of a dial could keep a restarted peer on this machine from listening on it.
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        await asyncio.get_running_loop().sock_connect(tcp_socket, socket_address)
    except BaseException:
        tcp_socket.close()
        raise
    return tcp_socket, socket_address[0]


async def _resolve_address(host: str, port: int) -> list[tuple[socket.AddressFamily, Any]]:
    """Return the candidates, IPv4 first. Only a host name needs the resolver thread."""
    # A str host would load the IDNA codec and its Unicode tables.
    encoded_host = host.encode("ascii")
    try:
        results = socket.getaddrinfo(encoded_host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        results = await asyncio.get_running_loop().getaddrinfo(encoded_host, port, type=socket.SOCK_STREAM)
    return sorted(((result[0], result[4]) for result in results), key=lambda candidate: candidate[0])
