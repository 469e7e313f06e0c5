import asyncio
import itertools

import pytest

from pushsum.network import punching
from pushsum.network.addresses import parse_address
from pushsum.network.events import Connected, Disconnected, FrameReceived
from pushsum.network.punching import GREETING, GREETING_MAGIC
from pushsum.network.shaping import Shaping
from tests.network.support import run_async


async def open_punchers(open_endpoint, count, **options):
    observer, endpoints = await open_endpoint(), [await open_endpoint(**options) for _ in range(count)]
    for endpoint in endpoints:
        endpoint.transport.dial(1, observer.address, from_punch_port=True)
        endpoint.punch_address = (await endpoint.take_event(Connected)).local_address
    return endpoints


@run_async
async def test_concurrent_punches_to_one_host_are_identified_by_token(open_endpoint):
    hub, *others = await open_punchers(open_endpoint, 5)
    for token, other in enumerate(others, 2):
        for local, remote, is_client in ((hub, other, token % 2 == 0), (other, hub, token % 2 == 1)):
            port = parse_address(remote.punch_address)[1]
            local.transport.punch(token, token, [f"[::1]:{port}", remote.punch_address, "localhost:1", ""], is_client)
        other.transport.send_frames([(token, [bytes([token])])])
    for _ in others:
        event = await hub.take_event(FrameReceived)
        assert event.frame[0] == event.connection_id


@run_async
async def test_punch_port_accepts_only_the_expected_host_and_token(open_endpoint):
    endpoint, other = await open_punchers(open_endpoint, 2)
    destination = parse_address(endpoint.punch_address)

    async def send_greeting(source_host, token):
        try:
            reader, writer = await asyncio.open_connection(*destination, local_addr=(source_host, 0))
            writer.write(GREETING.pack(GREETING_MAGIC, True, token))
            reply = await reader.read(GREETING.size)
            writer.close()
        except ConnectionResetError:
            return b""
        return reply

    endpoint.transport.punch(2, 7, [other.punch_address], False)
    assert not await send_greeting("127.0.0.2", 7)
    assert not await send_greeting("127.0.0.1", 8)
    assert await send_greeting("127.0.0.1", 7)
    endpoint.transport.close_connection(2)
    with pytest.raises(ConnectionRefusedError):
        await send_greeting("127.0.0.1", 7)


@run_async
async def test_dial_from_the_punch_port_can_repeat_a_destination(open_endpoint):
    client, server = await open_endpoint(), await open_endpoint()
    addresses = []
    for connection_id in (1, 2, 3):
        client.transport.dial(connection_id, server.address, from_punch_port=True)
        addresses.append((await client.take_event(Connected)).local_address)
        client.transport.close_connection(1)
    assert addresses[0] == addresses[1] != addresses[2]


@run_async
async def test_punch_failure_fraction_fails_both_ends(open_endpoint):
    first, second = await open_punchers(open_endpoint, 2, shaping=Shaping(punch_failure_fraction=1))
    first.transport.punch(2, 7, [second.punch_address], True)
    second.transport.punch(2, 7, [first.punch_address], False)
    for endpoint in (first, second):
        assert (await endpoint.take_event(Disconnected)).failure
        assert endpoint.events == []


@pytest.mark.parametrize("ending", ["timeout", "count", "close"])
@run_async
async def test_an_unanswered_attempt_outlives_its_punch_within_limits(open_endpoint, monkeypatch, ending):
    async def connect_forever(candidate, source_port):
        await started_ports.put(candidate[1][1])
        try:
            await asyncio.Future()
        finally:
            ended_ports.put_nowait(candidate[1][1])

    started_ports, ended_ports, (endpoint,) = asyncio.Queue(), asyncio.Queue(), await open_punchers(open_endpoint, 1)
    monkeypatch.setattr(punching, "connect_candidate", connect_forever)
    monkeypatch.setattr(punching, "_LINGER_S", 0.01 if ending == "timeout" else 3600)
    monkeypatch.setattr(punching, "_MAX_LINGERING_COUNT", 1 if ending == "count" else 2)
    for port in (2000, 2001):
        endpoint.transport.punch(port, 7, [f"127.0.0.1:{port}"], True)
        assert await started_ports.get() == port
        endpoint.transport.close_connection(port)
    if ending == "close":
        assert ended_ports.empty()
        await endpoint.transport.close()
    assert await ended_ports.get() == 2000


def test_failing_pairs_are_symmetric_and_match_the_fraction():
    shaping, pairs = Shaping(punch_failure_fraction=0.3), list(itertools.combinations(map(str, range(100)), 2))
    results = [shaping.is_punch_blocked(*pair) for pair in pairs]
    assert results == [shaping.is_punch_blocked(*reversed(pair)) for pair in pairs]
    assert sum(results) / len(pairs) == pytest.approx(0.3, abs=0.03)
