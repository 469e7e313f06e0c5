"""TCP hole punching from one port, which listens only while a punch is open.

On each TCP connection, an end that connected sends a greeting with its role and the token, and an end that accepted
answers with its own. The client then sends one byte on the connection that it selects. TLS authenticates afterwards.

An unanswered attempt outlives its punch. If the other end's late SYN passed a Linux router and found no socket, that
router would drop every SYN between the two ports for 120 s (journal/nat-transport.md).
"""

import asyncio
import contextlib
import socket
import struct
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from pushsum.base.descriptors import Headroom, is_within_limit
from pushsum.base.hosts import Scope, get_scope, parse_host
from pushsum.network.addresses import (
    Candidate,
    configure_socket,
    enable_reset_on_close,
    normalize_host,
    parse_address,
)
from pushsum.network.dialing import NO_ROUTE_ERRNOS, connect_candidate, find_nat64_candidates
from pushsum.network.sockets import Listener, StreamSocket, share_port

GREETING = struct.Struct("<7s?Q")
GREETING_MAGIC = b"pushpun"
_SELECTION = b"\x01"
_MAX_ADDRESS_COUNT = 8
# The delay before each attempt. Only a refused attempt is repeated: the kernel retransmits an unanswered one.
_ATTEMPT_DELAYS_S = (0.0, 0.05, 0.1, 0.2, 0.4, 0.8, 1.6)
_MAX_ACCEPTED_COUNT = 64
_GREETING_TIMEOUT_S = 10.0
_ACCEPT_RETRY_PERIOD_S = 0.02
# How long, and how many, unanswered attempts stay open after their punches have failed.
_LINGER_S = 120.0
_MAX_LINGERING_COUNT = 32
# A punch continues only an attempt that has lingered for less. An older one seldom retransmits its SYN.
_MAX_CONTINUED_LINGER_S = 10.0

# Its result is the connected socket and its remote host.
_Attempt = asyncio.Task[tuple[socket.socket, str]]


@dataclass(eq=False)
class _Punch:
    token: int
    is_client: bool
    # Each expected remote host, and the host to report for it, which differs for an address that NAT64 translates.
    hosts: dict[str, str]
    on_selected: Callable[[socket.socket, str], None]
    tasks: set[asyncio.Task[None]] = field(default_factory=set)
    attempts: dict[_Attempt, Candidate] = field(default_factory=dict)

    def create_greeting(self, *, is_remote: bool = False) -> bytes:
        return GREETING.pack(GREETING_MAGIC, self.is_client != is_remote, self.token)


class PunchPort:
    """One transport's punch port for both address families, and its open punches by connection id."""

    def __init__(self, loop: asyncio.AbstractEventLoop, delay_s: float) -> None:
        self._loop = loop
        self._delay_s = delay_s
        self._reservation: socket.socket | None = None
        self._port = 0
        self._listener: socket.socket | None = None
        self._punches: dict[int, _Punch] = {}
        self._accepted: dict[asyncio.Task[None], socket.socket] = {}
        # Oldest first, each with the timer that ends it.
        self._lingering: dict[Candidate, tuple[_Attempt, asyncio.TimerHandle]] = {}

    def reserve_port(self) -> int:
        """Return the port, which is bound on first use."""
        if self._reservation is None:
            # A shared socket could get a port that another shared socket has, so an exclusive one chooses the port.
            with _bind_wildcard(0) as probe:
                self._port = probe.getsockname()[1]
            self._reservation = _bind_wildcard(self._port)
        return self._port

    def start_punch(
        self,
        connection_id: int,
        token: int,
        addresses: Sequence[str],
        is_client: bool,
        on_selected: Callable[[socket.socket, str], None],
    ) -> None:
        """`on_selected` receives the selected socket and its remote host."""
        candidates = _parse_candidates(addresses)
        punch = _Punch(token, is_client, {address[0]: address[0] for _, address in candidates}, on_selected)
        self._punches[connection_id] = punch
        # A punch can succeed without the listener, through its own attempts.
        with contextlib.suppress(OSError):
            if self._listener is None:
                self._listener = Listener(*_get_wildcard(self.reserve_port()), _MAX_ACCEPTED_COUNT, is_shared=True)
                self._resume_accepting()
        punch.tasks.update(self._loop.create_task(self._connect(punch, candidate)) for candidate in candidates)

    def has_punch(self, connection_id: int) -> bool:
        return connection_id in self._punches

    def end_punch(self, connection_id: int) -> None:
        if (punch := self._punches.pop(connection_id, None)) is None:
            return
        for task in punch.tasks.union(() if self._punches else self._accepted):
            task.cancel()
        for attempt, candidate in punch.attempts.items():
            self._discard_lingering(candidate)
            self._lingering[candidate] = attempt, self._loop.call_later(_LINGER_S, self._discard_lingering, candidate)
        for candidate in list(self._lingering)[:-_MAX_LINGERING_COUNT]:
            self._discard_lingering(candidate)
        if self._listener and not self._punches:
            self._loop.remove_reader(self._listener)
            # A forked child would otherwise keep the port listening.
            with contextlib.suppress(OSError):
                self._listener.shutdown(socket.SHUT_RDWR)
            self._listener.close()
            self._listener = None

    def close(self) -> None:
        """Release the port. Every punch must have ended."""
        for candidate in list(self._lingering):
            self._discard_lingering(candidate)
        if self._reservation:
            self._reservation.close()

    def _discard_lingering(self, candidate: Candidate) -> None:
        if candidate in self._lingering:
            attempt, timer = self._lingering.pop(candidate)
            timer.cancel()
            _discard_attempt(attempt)

    async def _run_attempt(self, punch: _Punch, candidate: Candidate) -> tuple[socket.socket, str]:
        """Continue the lingering attempt to `candidate`, or start one. If cancelled, leave it in `punch.attempts`."""
        if (lingering := self._lingering.get(candidate)) is not None:
            attempt, timer = lingering
            if self._loop.time() > timer.when() - _LINGER_S + _MAX_CONTINUED_LINGER_S:
                self._discard_lingering(candidate)
                # Its socket holds the pair of ports until the cancellation has run.
                await asyncio.wait([attempt])
        if candidate in self._lingering:
            attempt, timer = self._lingering.pop(candidate)
            timer.cancel()
        else:
            attempt = self._loop.create_task(connect_candidate(candidate, self.reserve_port()))
        punch.attempts[attempt] = candidate
        await asyncio.wait([attempt])
        del punch.attempts[attempt]
        return attempt.result()

    async def _connect(self, punch: _Punch, candidate: Candidate) -> None:
        # A private IPv4 address is not reachable through a carrier's NAT64.
        may_translate = candidate[0] == socket.AF_INET and get_scope(candidate[1][0]) is Scope.GLOBAL
        for delay_s in _ATTEMPT_DELAYS_S:
            # The kernel's handshake and the greetings bypass the emulated link, so their round trips are added here.
            await asyncio.sleep(delay_s + 4 * self._delay_s)
            try:
                tcp_socket, host = await self._run_attempt(punch, candidate)
            except OSError as error:
                if may_translate and error.errno in NO_ROUTE_ERRNOS:
                    may_translate = False
                    punch.tasks.add(self._loop.create_task(self._connect_through_nat64(punch, *candidate[1])))
                continue
            try:
                with contextlib.suppress(OSError):
                    async with asyncio.timeout(_GREETING_TIMEOUT_S):
                        tcp_socket.send(punch.create_greeting())
                        greeting = await self._receive_exactly(tcp_socket, GREETING.size)
                    if greeting == punch.create_greeting(is_remote=True):
                        await self._select_socket(punch, tcp_socket, host)
            finally:
                _reset_socket(tcp_socket)

    async def _connect_through_nat64(self, punch: _Punch, ipv4_host: str, port: int) -> None:
        if candidates := await find_nat64_candidates(ipv4_host, port):
            punch.hosts[candidates[0][1][0]] = ipv4_host
            await self._connect(punch, candidates[0])

    def _resume_accepting(self) -> None:
        if self._listener:
            self._loop.add_reader(self._listener, self._accept_socket, self._listener)

    def _accept_socket(self, listener: socket.socket) -> None:
        try:
            tcp_socket, socket_address = listener.accept()
        except OSError:
            # The listener may stay readable, so retrying at once would spin.
            self._loop.remove_reader(listener)
            self._loop.call_later(_ACCEPT_RETRY_PERIOD_S, self._resume_accepting)
            return
        host = normalize_host(socket_address[0])
        if (
            len(self._accepted) < _MAX_ACCEPTED_COUNT
            and is_within_limit(tcp_socket.fileno(), Headroom.DIAL)
            and any(host in punch.hosts for punch in self._punches.values())
        ):
            task = self._loop.create_task(self._answer_greeting(tcp_socket, host))
            self._accepted[task] = tcp_socket
            task.add_done_callback(lambda _: _reset_socket(self._accepted.pop(task)))
        else:
            _reset_socket(tcp_socket)

    async def _answer_greeting(self, tcp_socket: socket.socket, host: str) -> None:
        with contextlib.suppress(OSError):
            configure_socket(tcp_socket)
            async with asyncio.timeout(_GREETING_TIMEOUT_S):
                greeting = await self._receive_exactly(tcp_socket, GREETING.size)
                for punch in self._punches.values():
                    if host in punch.hosts and greeting == punch.create_greeting(is_remote=True):
                        tcp_socket.send(punch.create_greeting())
                        await self._select_socket(punch, tcp_socket, host)
                        return

    async def _select_socket(self, punch: _Punch, tcp_socket: socket.socket, host: str) -> None:
        """If the client selects `tcp_socket`, end the punch and move the descriptor to its connection."""
        if not punch.is_client and await self._receive_exactly(tcp_socket, len(_SELECTION)) != _SELECTION:
            return
        for connection_id, open_punch in self._punches.items():
            if open_punch is punch:
                if punch.is_client:
                    tcp_socket.send(_SELECTION)
                while punch.attempts:
                    _discard_attempt(punch.attempts.popitem()[0])
                self.end_punch(connection_id)
                selected_socket = StreamSocket(fileno=tcp_socket.detach())
                selected_socket.setblocking(False)
                punch.on_selected(selected_socket, punch.hosts[host])
                return

    async def _receive_exactly(self, tcp_socket: socket.socket, size_bytes: int) -> bytes:
        data = b""
        while len(data) < size_bytes:
            if not (part := await self._loop.sock_recv(tcp_socket, size_bytes - len(data))):
                raise ConnectionResetError(f"connection closed after {len(data)} of {size_bytes} bytes")
            data += part
        return data


def _parse_candidates(addresses: Sequence[str]) -> list[Candidate]:
    """Return the distinct numeric unicast addresses."""
    candidates: dict[Candidate, None] = {}
    for address in addresses:
        with contextlib.suppress(ValueError):
            host, port = parse_address(address)
            ip_address = parse_host(host)
            if ip_address is not None and not ip_address.is_unspecified and not ip_address.is_multicast:
                family = socket.AF_INET if ip_address.version == 4 else socket.AF_INET6
                candidates[family, (str(ip_address), port)] = None
    return list(candidates)[:_MAX_ADDRESS_COUNT]


def _get_wildcard(port: int) -> Candidate:
    return (socket.AF_INET6, ("::", port)) if socket.has_dualstack_ipv6() else (socket.AF_INET, ("0.0.0.0", port))


def _bind_wildcard(port: int) -> socket.socket:
    """Return a socket that shares `port`, or that has a free port to itself if `port` is 0."""
    family, address = _get_wildcard(port)
    tcp_socket = socket.socket(family)
    try:
        tcp_socket.setblocking(False)
        if family == socket.AF_INET6:
            tcp_socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
        if port:
            share_port(tcp_socket)
        tcp_socket.bind(address)
    except OSError:
        tcp_socket.close()
        raise
    return tcp_socket


def _discard_attempt(attempt: _Attempt) -> None:
    if not attempt.cancel() and not attempt.cancelled() and attempt.exception() is None:
        _reset_socket(attempt.result()[0])


def _reset_socket(tcp_socket: socket.socket) -> None:
    """Close without TIME_WAIT, since the next attempt uses the same two ports. A detached socket is unaffected."""
    enable_reset_on_close(tcp_socket)
    tcp_socket.close()
