import asyncio
import contextlib
import random
import socket
import time

import psutil
import pytest

from pushsum.base.hosts import join_address
from pushsum.identity.authority import open_authority
from pushsum.network import framing, transport
from pushsum.network.addresses import open_listener, parse_address
from pushsum.network.dialing import connect_socket
from pushsum.network.events import Connected, Disconnected, FrameProgressed, FrameReceived
from pushsum.network.framing import FRAME_HEADER, MAGIC, PREAMBLE
from pushsum.network.shaping import Shaping
from tests.network.support import MAX_FRAME_SIZE_BYTES, TIMEOUT_S, run_async


@contextlib.asynccontextmanager
async def connect_stream(endpoint, *, use_tls=True):
    """Connect with asyncio's own streams, to send what the transport never would."""
    context = endpoint.credentials.client_context if use_tls else None
    reader, writer = await asyncio.open_connection(*parse_address(endpoint.address), ssl=context)
    try:
        yield reader, writer
    finally:
        writer.transport.abort()


async def assert_delivers(client, server, connection_id=100):
    client.send_to(server.address, b"still works", connection_id=connection_id)
    assert (await server.take_event(FrameReceived)).frame == b"still works"


def has_ipv6():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        return False
    return True


@pytest.mark.parametrize("shaping", [None, Shaping(2, 8e8, 0.005)])
@run_async
async def test_frames_arrive_intact_and_in_order_in_both_directions(open_endpoint, shaping):
    client, server = await open_endpoint(shaping=shaping), await open_endpoint(shaping=shaping)
    rng = random.Random(0)
    frames = [rng.randbytes(size) for size in (1, 16_376, 16_384, 16_385, 7, MAX_FRAME_SIZE_BYTES, 300_000)]
    client.send_to(server.address, *frames)
    _, client_port = parse_address((await client.take_event(Connected)).local_address)
    assert await server.take_event(Connected) == Connected(
        -1, "127.0.0.1", client_port, server.address, client.credentials.identity.name
    )
    for frame in frames:
        received = (await server.take_event(FrameReceived)).frame
        server.transport.send_frames([(-1, [received[:5], b"", received[5:]])])
        assert (await client.take_event(FrameReceived)).frame == frame
    assert await server.take_event(FrameProgressed) == FrameProgressed(-1)


@run_async
async def test_a_tls_record_that_is_still_arriving_counts_as_progress(open_endpoint):
    client, server = await open_endpoint(), await open_endpoint()
    server.transport.set_limits(MAX_FRAME_SIZE_BYTES, 0.0, 1e9)
    is_holding = False

    async def copy_stream(reader, writer):
        with contextlib.closing(writer):
            while data := await reader.read(65536):
                writer.write(data[:-1] if is_holding else data)

    async def relay(client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection(*parse_address(server.address))
        await asyncio.gather(copy_stream(client_reader, server_writer), copy_stream(server_reader, client_writer))

    async with await asyncio.start_server(relay, "127.0.0.1", 0) as relay_server:
        client.send_to(join_address(*relay_server.sockets[0].getsockname()), b"first")
        await server.take_event(FrameReceived)
        is_holding = True
        client.transport.send_frames([(1, [bytes(1000)])])
        assert await server.take_event(FrameProgressed) == FrameProgressed(-1)
        server.transport.close_connection(-1)
        await client.take_event(Disconnected)


@run_async
async def test_counters_equal_the_bytes_that_a_relay_sees(open_endpoint):
    client, server = await open_endpoint(), await open_endpoint()
    totals = {"up": 0, "down": 0}

    async def copy_stream(reader, writer, direction):
        with contextlib.closing(writer):
            while data := await reader.read(65536):
                totals[direction] += len(data)
                writer.write(data)

    async def relay(client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection(*parse_address(server.address))
        await asyncio.gather(
            copy_stream(client_reader, server_writer, "up"), copy_stream(server_reader, client_writer, "down")
        )

    async with await asyncio.start_server(relay, "127.0.0.1", 0) as relay_server:
        client.send_to(join_address(*relay_server.sockets[0].getsockname()), bytes(100_000))
        await server.take_event(FrameReceived)
        server.transport.send_frames([(-1, [b"reply"])])
        server.transport.close_connection(-1)
        await client.take_event(Disconnected)
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
    assert totals["up"] > 100_500 and totals["down"] > 500
    assert client.transport.counters == {
        "bytes_sent": totals["up"],
        "bytes_received": totals["down"],
        "handshakes": 1,
        "relay_bytes_sent": 0,
    }
    assert server.transport.counters == {
        "bytes_sent": totals["down"],
        "bytes_received": totals["up"],
        "handshakes": 1,
        "relay_bytes_sent": 0,
    }


@run_async
async def test_close_delivers_frames_queued_during_the_dial(open_endpoint):
    client, server = await open_endpoint(), await open_endpoint()
    client.send_to(server.address, b"first", b"last")
    client.transport.close_connection(1)
    assert await server.take_event(Disconnected) == Disconnected(-1, None)
    assert [bytes(event.frame) for event in server.events[1:]] == [b"first", b"last"]
    assert client.event_count == 0


@run_async
async def test_failed_dials_are_reported_without_a_refusal(open_endpoint):
    client = await open_endpoint()
    with socket.socket() as unlistening_socket:
        unlistening_socket.bind(("127.0.0.1", 0))
        failures = {join_address(*unlistening_socket.getsockname()): "connection refused", "no port": "host:port"}
        for connection_id, (address, expected_failure) in enumerate(failures.items(), 1):
            client.send_to(address, b"lost", connection_id=connection_id)
            event = await client.take_event(Disconnected)
            assert event == Disconnected(connection_id, None, failure=event.failure)
            assert expected_failure in event.failure


def count_sockets(local_port):
    return sum(bool(each.laddr) and each.laddr.port == local_port for each in psutil.net_connections("tcp"))


@run_async
async def test_source_port_of_a_dial_can_be_listened_on(open_endpoint):
    """The kernel can give a dial's port to another program's connection too, which then blocks that one port."""
    address, listened_count = (await open_endpoint()).address, 0
    while listened_count < 4:
        tcp_socket, _ = await connect_socket(address)
        with tcp_socket:
            host, port = tcp_socket.getsockname()
            if count_sockets(port) > 1:
                continue
            try:
                listener = await open_listener(host, port)
            except OSError:
                assert count_sockets(port) > 1
                continue
            with listener:
                assert listener.getsockname() == (host, port)
            listened_count += 1


@run_async
async def test_host_names_are_resolved(open_endpoint):
    client, server = await open_endpoint(), await open_endpoint()
    client.send_to(server.address.replace("127.0.0.1", "localhost"))
    event = await client.take_event(Connected)
    assert event == Connected(1, *parse_address(server.address), event.local_address, server.credentials.identity.name)


@pytest.mark.skipif(not has_ipv6(), reason="this machine has no IPv6 loopback")
@run_async
async def test_ipv6_listener_accepts_both_families(open_endpoint):
    client, server = await open_endpoint(), await open_endpoint(host="::")
    for connection_id, host in enumerate(["::1", "127.0.0.1"], 1):
        client.send_to(join_address(host, parse_address(server.address)[1]), connection_id=connection_id)
        assert (await server.take_event(Connected)).remote_host == host


@run_async
async def test_another_swarm_is_refused_by_name_at_both_ends(open_endpoint, swarm_factory):
    client, server = await open_endpoint(swarm_factory().enroll_device()), await open_endpoint()
    client.send_to(server.address, b"secret")
    assert "another swarm" in (await client.take_event(Disconnected)).refusal
    assert "another swarm" in (await server.take_event(Disconnected)).refusal
    assert client.events == server.events == []


@run_async
async def test_another_version_is_refused_by_name_and_told_ours(open_endpoint):
    server = await open_endpoint()
    async with connect_stream(server) as (reader, writer):
        writer.write(MAGIC + bytes([framing.PROTOCOL_VERSION + 1]) + FRAME_HEADER.pack(1) + b"x")
        refusal = (await server.take_event(Disconnected)).refusal
        assert f"version {framing.PROTOCOL_VERSION + 1}, this peer uses {framing.PROTOCOL_VERSION}" in refusal
        assert await reader.read() == PREAMBLE
    assert not any(isinstance(event, FrameReceived) for event in server.events)


@pytest.mark.parametrize(
    ("data", "use_tls", "expected_refusal"),
    [
        (PREAMBLE + FRAME_HEADER.pack(MAX_FRAME_SIZE_BYTES + 1), True, "frame length"),
        (PREAMBLE + FRAME_HEADER.pack(2**64 - 1), True, "frame length"),
        (PREAMBLE + FRAME_HEADER.pack(0), True, "frame length"),
        (b"GET / HTTP/1.1\r\n\r\n", True, "preamble"),
        (b"GET / HTTP/1.1\r\n\r\n", False, "TLS failed"),
        (PREAMBLE + FRAME_HEADER.pack(1) + b"x", False, "TLS failed"),
    ],
)
@run_async
async def test_bad_stream_closes_only_its_own_connection(open_endpoint, data, use_tls, expected_refusal):
    client, server = await open_endpoint(), await open_endpoint()
    await assert_delivers(client, server, connection_id=1)
    async with connect_stream(server, use_tls=use_tls) as (reader, writer):
        writer.write(data)
        assert expected_refusal in (await server.take_event(Disconnected)).refusal
        await reader.read()
    client.transport.send_frames([(1, [b"again"])])
    assert (await server.take_event(FrameReceived)).frame == b"again"


@run_async
async def test_silent_handshakes_time_out_at_both_ends(open_endpoint):
    endpoint = await open_endpoint(handshake_timeout_s=0.05)
    async with connect_stream(endpoint, use_tls=False) as (reader, _):
        assert await reader.read() == b""
    assert await endpoint.take_event(Disconnected) == Disconnected(-1, None)
    with socket.create_server(("127.0.0.1", 0)) as silent_listener:
        endpoint.send_to(join_address(*silent_listener.getsockname()))
        event = await endpoint.take_event(Disconnected)
        assert event == Disconnected(1, None, failure=event.failure)
        assert event.failure.startswith("timeout")


@run_async
async def test_silent_sockets_at_the_handshake_limit_do_not_lock_peers_out(open_endpoint, monkeypatch):
    monkeypatch.setattr(transport, "MAX_INBOUND_HANDSHAKE_COUNT", 1)
    client, server = await open_endpoint(), await open_endpoint(handshake_timeout_s=10 * TIMEOUT_S)
    async with connect_stream(server, use_tls=False) as (reader, _):
        await assert_delivers(client, server)
        assert server.events[0] == Disconnected(-1, None)
        assert await reader.read() == b""


@run_async
async def test_dials_wait_at_the_connection_limit(open_endpoint, monkeypatch):
    monkeypatch.setattr(transport, "MAX_CONNECTION_COUNT", 1)
    client, server = await open_endpoint(), await open_endpoint()
    await assert_delivers(client, server, connection_id=1)
    client.send_to(server.address, b"second", connection_id=2)
    await asyncio.sleep(0.1)
    assert server.transport.counters["handshakes"] == 1
    client.transport.close_connection(1)
    assert (await server.take_event(FrameReceived)).frame == b"second"


@run_async
async def test_the_oldest_connection_makes_room_at_the_connection_limit(open_endpoint, monkeypatch):
    monkeypatch.setattr(transport, "MAX_CONNECTION_COUNT", 8)
    monkeypatch.setattr(transport, "_MIN_EVICTION_AGE_S", 0.0)
    client, server = await open_endpoint(), await open_endpoint()
    for connection_id in range(1, 10):
        await assert_delivers(client, server, connection_id=connection_id)
    assert (await client.take_event(Disconnected)).connection_id == 1


@run_async
async def test_unread_frames_are_bounded_and_do_not_block_small_ones(open_endpoint):
    client, server = await open_endpoint(), await open_endpoint()
    frame = bytes(3 * 2**20)
    for connection_id in range(1, 7):
        client.send_to(server.address, frame, connection_id=connection_id)
    while server.transport.counters["bytes_received"] < 2 * len(frame):
        await asyncio.sleep(0.01)
    await asyncio.sleep(0.2)
    previous_event_count = server.event_count
    client.send_to(server.address, b"small", connection_id=7)
    while server.event_count < previous_event_count + 2:
        await asyncio.sleep(0.01)
    assert server.transport.counters["bytes_received"] < 3 * len(frame)
    sizes = [len((await server.take_event(FrameReceived)).frame) for _ in range(7)]
    assert sorted(sizes) == [5] + [len(frame)] * 6


@run_async
async def test_broken_frames_return_their_share_of_the_inbound_limit(open_endpoint):
    client, server = await open_endpoint(), await open_endpoint()
    for _ in range(4):
        async with connect_stream(server) as (_, writer):
            writer.write(PREAMBLE + FRAME_HEADER.pack(MAX_FRAME_SIZE_BYTES) + b"partial")
            await server.take_event(FrameProgressed)
        assert (await server.take_event(Disconnected)).refusal is None
    client.send_to(server.address, bytes(MAX_FRAME_SIZE_BYTES))
    assert len((await server.take_event(FrameReceived)).frame) == MAX_FRAME_SIZE_BYTES


@run_async
async def test_a_remote_that_never_reads_is_disconnected(open_endpoint):
    server = await open_endpoint()
    async with connect_stream(server):
        await server.take_event(Connected)
        server.transport.send_frames([(-1, [bytes(MAX_FRAME_SIZE_BYTES)])] * 8)
        assert await server.take_event(Disconnected) == Disconnected(-1, None)


@run_async
async def test_blocked_peers_are_cut_and_refused_in_both_directions(open_endpoint):
    client, server, other = await open_endpoint(), await open_endpoint(), await open_endpoint()
    await assert_delivers(client, server, connection_id=1)
    server.transport.set_blocked_peers({client.credentials.name})
    assert await client.take_event(Disconnected) == Disconnected(1, None)
    client.send_to(server.address, b"blocked", connection_id=2)
    assert await client.take_event(Disconnected) == Disconnected(2, None)
    server.send_to(client.address, b"blocked", connection_id=3)
    assert await client.take_event(Disconnected) == Disconnected(-1, None)
    assert not any(isinstance(event, FrameReceived) for event in client.events)
    await assert_delivers(other, server)
    server.transport.set_blocked_peers(set())
    await assert_delivers(client, server)


@run_async
async def test_only_the_first_frame_must_be_small(open_endpoint):
    client, server = await open_endpoint(), await open_endpoint(max_first_frame_size_bytes=100)
    for data in (FRAME_HEADER.pack(101) + bytes(101), FRAME_HEADER.pack(MAX_FRAME_SIZE_BYTES)):
        async with connect_stream(server) as (_, writer):
            writer.write(PREAMBLE + data)
            assert "frame length" in (await server.take_event(Disconnected)).refusal
    client.send_to(server.address, bytes(100), bytes(MAX_FRAME_SIZE_BYTES))
    assert [len((await server.take_event(FrameReceived)).frame) for _ in range(2)] == [100, MAX_FRAME_SIZE_BYTES]


@pytest.mark.parametrize("is_idle", [True, False])
@run_async
async def test_open_connection_is_cut_when_a_certificate_expires(open_endpoint, swarm, tmp_path, monkeypatch, is_idle):
    with open_authority(swarm.directory) as authority:
        (enrollment,) = authority.enroll_devices({"expiring": tmp_path / "credentials"}, validity_days=1)
    expiring, other = await open_endpoint(enrollment.path), await open_endpoint()
    expiry_time = enrollment.expires_at.timestamp()
    for server, client, owner in ((expiring, other, "this peer's"), (other, expiring, "the remote peer's")):
        # A busy connection must not wait for its timer, which is late after the device has slept.
        monkeypatch.setattr(time, "time", lambda: expiry_time - (0.01 if is_idle else 3600))
        _, writer = await asyncio.open_connection(*parse_address(server.address), ssl=client.credentials.client_context)
        writer.write(PREAMBLE + FRAME_HEADER.pack(5) + b"valid")
        assert (await server.take_event(FrameReceived)).frame == b"valid"
        monkeypatch.setattr(time, "time", lambda: expiry_time + 1)
        if not is_idle:
            writer.write(FRAME_HEADER.pack(4) + b"late")
        assert f"{owner} certificate (expiring) expired" in (await server.take_event(Disconnected)).refusal
        assert not any(isinstance(event, FrameReceived) for event in server.events)
        writer.transport.abort()
