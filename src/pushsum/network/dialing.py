"""Opens a TCP connection to an address: over all IP addresses of a host name at once, and through NAT64."""

import asyncio
import contextlib
import errno
import os
import socket
from collections.abc import Container, Iterable
from concurrent.futures import Future

from pushsum.base.descriptors import Headroom, is_within_limit
from pushsum.network.addresses import (
    Candidate,
    configure_socket,
    parse_address,
    query_resolver,
    resolve_address,
    start_query,
)
from pushsum.network.sockets import StreamSocket, limit_segment_size, share_port

# How connecting to an IPv4 address fails on an IPv6-only network.
NO_ROUTE_ERRNOS = (errno.ENETUNREACH, errno.EHOSTUNREACH, errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT)
_UNKNOWN_HOST_ERRNOS = (socket.EAI_NONAME, socket.EAI_NODATA)
# RFC 7050: this name has only IPv4 addresses, so its IPv6 addresses reveal the network's NAT64 prefix.
_NAT64_DISCOVERY_HOST = "ipv4only.arpa"
_NAT64_DISCOVERY_ADDRESS = socket.inet_aton("192.0.0.170")
# How long a dial waits for the resolver before it uses the last known prefix.
_NAT64_REFRESH_TIMEOUT_S = 0.25
# How long a dial from the punch port tries only IPv4, whose NAT mapping the remote end is meant to observe.
_IPV6_DELAY_S = 0.5
# The waits for an earlier connection between the same two ports to finish closing.
_PORT_RETRY_DELAYS_S = (0.01, 0.05, 0.2, 0.0)


class DialError(Exception):
    """No connection was opened. The message lists each distinct cause."""

    def __init__(self, errors: Iterable[Exception]) -> None:
        self.errors = list(errors)
        super().__init__(", ".join(sorted(set(map(_describe_error, self.errors)))))


class _Nat64Discovery:
    """Queries `_NAT64_DISCOVERY_HOST`, and keeps the last answer for the duration of a DNS outage."""

    def __init__(self) -> None:
        self._hosts: list[str] = []

    async def query_hosts(self) -> list[str]:
        query = start_query(_NAT64_DISCOVERY_HOST, 0)
        # An answer after the timeout still serves the next dial.
        query.add_done_callback(self._record_answer)
        with contextlib.suppress(OSError):
            await asyncio.wait_for(asyncio.wrap_future(query), _NAT64_REFRESH_TIMEOUT_S if self._hosts else None)
            self._record_answer(query)
        return self._hosts

    def _record_answer(self, query: Future[list[Candidate]]) -> None:
        try:
            self._hosts = _list_ipv6_hosts(query.result())
        except OSError as error:
            if error.errno in _UNKNOWN_HOST_ERRNOS:
                self._hosts = []


# All peers of a process are on one network.
_nat64_discovery = _Nat64Discovery()


async def connect_socket(
    address: str, source_port: int = 0, own_hosts: Container[str] = ()
) -> tuple[socket.socket, str]:
    """Return a non-blocking socket connected to the IP address of `address` that answers first, and that IP address.

    A nonzero `source_port` is used unless an open connection already joins it to the same destination.
    The IP addresses in `own_hosts` are tried only if there is no other.
    """
    try:
        host, port = parse_address(address)
        candidates = await resolve_address(host, port)
    except (OSError, ValueError) as error:
        raise DialError([error]) from error
    candidates = [each for each in candidates if each[1][0] not in own_hosts] or candidates
    try:
        return await _connect_first(candidates, source_port)
    except DialError as failure:
        is_ipv4_only = all(family == socket.AF_INET for family, _ in candidates)
        has_no_route = all(getattr(error, "errno", None) in NO_ROUTE_ERRNOS for error in failure.errors)
        ipv4_host = candidates[0][1][0]
        if not (is_ipv4_only and has_no_route and (translated := await find_nat64_candidates(ipv4_host, port))):
            raise
    # The translated address is valid only on this network, so other peers must not be told about it.
    return (await _connect_first(translated, source_port))[0], ipv4_host


async def _connect_first(candidates: list[Candidate], source_port: int) -> tuple[socket.socket, str]:
    async def connect(candidate: Candidate) -> tuple[socket.socket, str]:
        if source_port:
            if candidate[0] != candidates[0][0]:
                await asyncio.sleep(_IPV6_DELAY_S)
            for delay_s in _PORT_RETRY_DELAYS_S:
                try:
                    return await connect_candidate(candidate, source_port)
                except OSError as error:
                    if error.errno not in (errno.EADDRINUSE, errno.EADDRNOTAVAIL):
                        raise
                await asyncio.sleep(delay_s)
        return await connect_candidate(candidate, 0)

    tasks = [asyncio.create_task(connect(candidate)) for candidate in candidates]
    pending = set(tasks)
    errors = []
    try:
        while pending:
            finished, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            for task in sorted(finished, key=tasks.index):
                tasks.remove(task)
                try:
                    return task.result()
                except OSError as error:
                    errors.append(error)
        raise DialError(errors)
    finally:
        for task in tasks:
            # A task that is still running closes its own socket when it is cancelled.
            if not task.cancel() and not task.cancelled() and not task.exception():
                task.result()[0].close()


async def connect_candidate(candidate: Candidate, source_port: int) -> tuple[socket.socket, str]:
    """Return a socket connected from `source_port`, or from any port if that is 0, and the remote IP address."""
    family, socket_address = candidate
    tcp_socket = StreamSocket(family)
    try:
        if not is_within_limit(tcp_socket.fileno(), Headroom.DIAL):
            raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))
        configure_socket(tcp_socket)
        limit_segment_size(tcp_socket, socket_address)
        # Without this, the source port of a dial could keep a restarted peer on this machine from listening on it.
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        if source_port:
            share_port(tcp_socket)
            tcp_socket.bind(("", source_port))
        await asyncio.get_running_loop().sock_connect(tcp_socket, socket_address)
    except BaseException:
        tcp_socket.close()
        raise
    return tcp_socket, socket_address[0]


async def find_nat64_candidates(ipv4_host: str, port: int) -> list[Candidate]:
    """Return the IPv6 addresses that this network translates to `ipv4_host`, if any."""
    # Apple's resolver translates an IPv4 literal itself.
    hosts = await _query_ipv6_hosts(ipv4_host, port)
    if not hosts:
        for discovered_host in await _nat64_discovery.query_hosts():
            packed = socket.inet_pton(socket.AF_INET6, discovered_host)
            # RFC 6052: the IPv4 address follows the prefix, whatever its length, and skips byte 8.
            prefix, match, suffix = (packed[:8] + packed[9:]).rpartition(_NAT64_DISCOVERY_ADDRESS)
            if match:
                embedded = prefix + socket.inet_aton(ipv4_host) + suffix
                hosts.append(socket.inet_ntop(socket.AF_INET6, embedded[:8] + packed[8:9] + embedded[8:]))
    return [(socket.AF_INET6, (host, port)) for host in hosts]


async def _query_ipv6_hosts(host: str, port: int) -> list[str]:
    with contextlib.suppress(OSError):
        return _list_ipv6_hosts(await query_resolver(host, port))
    return []


def _list_ipv6_hosts(candidates: list[Candidate]) -> list[str]:
    return [address[0] for family, address in candidates if family == socket.AF_INET6]


def _describe_error(error: Exception) -> str:
    if isinstance(error, socket.gaierror):
        is_unknown = error.errno in _UNKNOWN_HOST_ERRNOS
        return "no such host" if is_unknown else f"cannot resolve the host name: {error.strerror}"
    if isinstance(error, TimeoutError):
        return "timeout while connecting"
    # asyncio replaces the text of the error with "Connect call failed".
    return os.strerror(error.errno).lower() if isinstance(error, OSError) and error.errno else str(error)
