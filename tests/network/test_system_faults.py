"""Socket behavior of phone systems, emulated on loopback."""

import asyncio
import errno
import os
import signal
import socket

import pytest

from pushsum.base.hosts import Scope
from pushsum.network import punching, sockets, transport
from pushsum.network.addresses import open_listener, parse_address
from pushsum.network.events import Connected, Disconnected, FrameReceived
from pushsum.peer.unix_socket import connect_unix_socket, open_unix_listener
from tests.network.support import run_async
from tests.network.test_punching import open_punchers

FRAME = bytes(range(256)) * 4096


async def connect_endpoints(open_endpoint):
    client, server = await open_endpoint(), await open_endpoint()
    client.send_to(server.address, b"first")
    await server.take_event(FrameReceived)
    return client, server


def get_socket(endpoint, connection_id):
    return endpoint.transport._connections[connection_id]._pipe._socket


def inject_errors(monkeypatch, tcp_socket, method_name, error_numbers):
    """Fail the next calls of the method, each with one element that is removed from `error_numbers`."""
    method = getattr(tcp_socket, method_name)

    def call_or_fail(*arguments):
        if error_numbers:
            raise OSError(error_numbers.pop(), "injected")
        return method(*arguments)

    monkeypatch.setattr(tcp_socket, method_name, call_or_fail)


@pytest.fixture
def received_signals():
    received = []
    previous_handler = signal.signal(signal.SIGPIPE, lambda number, _: received.append(number))
    yield received
    signal.signal(signal.SIGPIPE, previous_handler)


@run_async
async def test_transient_errors_lose_no_bytes(open_endpoint, monkeypatch):
    client, server = await connect_endpoints(open_endpoint)
    inject_errors(monkeypatch, get_socket(client, 1), "send", [errno.ENOBUFS, errno.ENOMEM])
    inject_errors(monkeypatch, get_socket(server, -1), "recv_into", [errno.ENOBUFS, errno.ENOMEM])
    client.transport.send_frames([(1, [FRAME])])
    assert (await server.take_event(FrameReceived)).frame == FRAME


@pytest.mark.parametrize("error_number", [errno.ENETDOWN, errno.EHOSTUNREACH, errno.EPERM, errno.EPIPE])
@run_async
async def test_any_other_send_error_ends_the_stream_without_a_gap(open_endpoint, monkeypatch, error_number):
    client, server = await connect_endpoints(open_endpoint)
    inject_errors(monkeypatch, get_socket(client, 1), "send", [error_number])
    client.transport.send_frames([(1, [FRAME])])
    for endpoint in (client, server):
        assert (await endpoint.take_event(Disconnected)).refusal is None


@run_async
async def test_tcp_connections_raise_no_sigpipe(open_endpoint, received_signals):
    client, server = await connect_endpoints(open_endpoint)
    first, second = await open_punchers(open_endpoint, 2)
    first.transport.punch(2, 7, [second.punch_address], True)
    second.transport.punch(2, 7, [first.punch_address], False)
    await first.take_event(Connected)
    for endpoint, connection_id in ((client, 1), (server, -1), (first, 2)):
        get_socket(endpoint, connection_id).shutdown(socket.SHUT_WR)
        endpoint.transport.send_frames([(connection_id, [b"second"])])
    assert not received_signals


def test_local_api_sockets_raise_no_sigpipe(tmp_path, received_signals):
    path = tmp_path / "peer.sock"
    with open_unix_listener(path) as listener, connect_unix_socket(path, 30) as client, listener.accept()[0] as server:
        client.shutdown(socket.SHUT_RDWR)
        for send in (client.sendall, server.send):
            with pytest.raises(BrokenPipeError):
                send(b"data")
    assert not received_signals


@pytest.mark.parametrize("is_port_taken", [False, True])
@run_async
async def test_an_invalidated_listener_is_replaced_on_the_same_port(open_endpoint, is_port_taken):
    client, server = await open_endpoint(), await open_endpoint()
    listener = server.transport._listener
    inode = os.fstat(listener.fileno()).st_ino
    listener.shutdown(socket.SHUT_RDWR)
    with socket.create_server(parse_address(server.address) if is_port_taken else ("127.0.0.1", 0)):
        while os.fstat(listener.fileno()).st_ino == inode:
            await asyncio.sleep(0.01)
    while not listener.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
        await asyncio.sleep(0.01)
    client.send_to(server.address, b"first")
    assert (await server.take_event(FrameReceived)).frame == b"first"


@run_async
async def test_an_invalidated_listener_that_never_becomes_readable_is_replaced(open_endpoint, monkeypatch):
    monkeypatch.setattr(transport, "_LISTENER_CHECK_PERIOD_S", 0.01)
    client, server = await open_endpoint(), await open_endpoint()
    listener = server.transport._listener
    inode = os.fstat(listener.fileno()).st_ino
    inject_errors(monkeypatch, listener, "listen", [errno.EINVAL])
    while os.fstat(listener.fileno()).st_ino == inode:
        await asyncio.sleep(0.01)
    client.send_to(server.address, b"first")
    assert (await server.take_event(FrameReceived)).frame == b"first"


def test_a_valid_listener_keeps_its_backlog():
    with asyncio.run(open_listener("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()):
        assert not listener.rebind_if_invalid()
        listener.accept()[0].close()


@pytest.mark.parametrize("scope", list(Scope))
@run_async
async def test_segments_fit_the_minimum_mtu_except_on_local_jumbo_routes(open_endpoint, monkeypatch, scope):
    monkeypatch.setattr(sockets, "get_scope", lambda _: scope)
    client, server = await connect_endpoints(open_endpoint)
    for tcp_socket in (get_socket(client, 1), get_socket(server, -1)):
        assert (tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) <= 1220) == (scope is Scope.GLOBAL)


@run_async
async def test_a_punch_works_where_port_sharing_must_precede_bind(open_endpoint, monkeypatch):
    set_option = socket.socket.setsockopt

    def ignore_late_sharing(tcp_socket, level, name, value):
        is_sharing = level == socket.SOL_SOCKET and name in (socket.SO_REUSEADDR, socket.SO_REUSEPORT)
        if not (is_sharing and tcp_socket.getsockname()[1]):
            set_option(tcp_socket, level, name, value)

    monkeypatch.setattr(socket.socket, "setsockopt", ignore_late_sharing)
    first, second = await open_punchers(open_endpoint, 2)
    first.transport.punch(2, 7, [second.punch_address], True)
    second.transport.punch(2, 7, [first.punch_address], False)
    assert (await first.take_event(Connected)).local_address == first.punch_address


@pytest.mark.parametrize("is_outbound_dropped", [False, True])
@run_async
async def test_an_ipv6_only_host_punches_through_nat64(open_endpoint, monkeypatch, is_outbound_dropped):
    connect_candidate = punching.connect_candidate
    phone, other = await open_punchers(open_endpoint, 2)
    phone_port, other_port = (parse_address(each.punch_address)[1] for each in (phone, other))

    async def connect_over_ipv6(candidate, source_port):
        if candidate[0] == socket.AF_INET:
            raise OSError(errno.ENETUNREACH, "injected")
        if is_outbound_dropped == (source_port == phone_port):
            await asyncio.Future()
        return await connect_candidate(candidate, source_port)

    async def translate_to_loopback(host, port):
        return [(socket.AF_INET6, ("::1", port))]

    monkeypatch.setattr(punching, "connect_candidate", connect_over_ipv6)
    monkeypatch.setattr(punching, "find_nat64_candidates", translate_to_loopback)
    phone.transport.punch(2, 7, [f"192.0.2.33:{other_port}"], True)
    other.transport.punch(2, 7, [f"[::1]:{phone_port}"], False)
    assert (await phone.take_event(Connected)).remote_host == "192.0.2.33"
