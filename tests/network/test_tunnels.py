import asyncio
import random
from unittest import mock

import pytest

from pushsum.errors import ProtocolError
from pushsum.identity.authority import open_authority
from pushsum.identity.credentials import load_credentials
from pushsum.identity.document_store import DocumentStore
from pushsum.network import multiplexer
from pushsum.network.events import Connected, Disconnected, FrameProgressed, FrameReceived
from pushsum.network.multiplexer import CLOSE, CREDIT, DATA, TUNNEL_HEADER, WINDOW_BYTES, Multiplexer
from pushsum.network.shaping import Shaping
from tests.fuzzing import fuzz_parser, limit_memory
from tests.network.support import MAX_FRAME_SIZE_BYTES, run_async

TUNNEL_ID = 10


async def open_relayed_pair(open_endpoint, **options):
    first, relay, second = [await open_endpoint(**options) for _ in range(3)]
    for endpoint in (first, second):
        endpoint.send_to(relay.address)
        await endpoint.take_event(Connected)
        await relay.take_event(Connected)
    await add_tunnel(first, relay, second, TUNNEL_ID)
    return first, relay, second


async def add_tunnel(first, relay, second, token):
    relay.transport.relay(token, token, -1, -2)
    first.transport.open_tunnel(token, token, 1, True)
    # The first bytes reach the second end before it opens the tunnel.
    await asyncio.sleep(0.02)
    second.transport.open_tunnel(token, token, 1, False)
    for endpoint, remote in ((first, second), (second, first)):
        assert await endpoint.take_event(Connected) == Connected(
            token, "", 0, mock.ANY, remote.credentials.identity.name
        )


@pytest.mark.parametrize("options", [{}, {"shaping": Shaping(2, 8e8, 0.002)}, {"relay_bytes_per_s": 3e7}])
@run_async
async def test_tunnel_and_carrier_frames_arrive_intact(open_endpoint, options):
    first, relay, second = await open_relayed_pair(open_endpoint, **options)
    rng = random.Random(0)
    frames = [rng.randbytes(size) for size in (1, 16_360, 16_385, MAX_FRAME_SIZE_BYTES, 300_000)]
    for sender, receiver in ((first, second), (second, first)):
        sender.transport.send_frames((connection_id, [frame]) for frame in frames for connection_id in (1, TUNNEL_ID))
        for frame in frames:
            assert bytes((await receiver.take_event(FrameReceived)).frame) == frame
            assert bytes((await relay.take_event(FrameReceived)).frame) == frame
        assert set(receiver.events) == {FrameProgressed(TUNNEL_ID)}
    counters, payload_bytes = relay.transport.counters, 2 * sum(map(len, frames))
    assert payload_bytes < counters["relay_bytes_sent"] < counters["bytes_sent"] < 1.02 * payload_bytes


@pytest.mark.parametrize("closes_transport", [False, True])
@run_async
async def test_close_delivers_queued_frames(open_endpoint, closes_transport):
    first, relay, second = await open_relayed_pair(open_endpoint, relay_bytes_per_s=1e6)
    first.transport.send_frames([(TUNNEL_ID, [bytes(100_000)])])
    first.transport.close_connection(TUNNEL_ID)
    if closes_transport:
        await first.transport.close()
    assert len((await second.take_event(FrameReceived)).frame) == 100_000
    assert await second.take_event(Disconnected) == Disconnected(TUNNEL_ID, None)
    while (await relay.take_event(Disconnected)).connection_id != TUNNEL_ID:
        pass


@pytest.mark.parametrize("closed_id", [TUNNEL_ID, -1, -2])
@run_async
async def test_end_of_a_relay_or_carrier_reaches_both_ends(open_endpoint, closed_id):
    first, relay, second = await open_relayed_pair(open_endpoint)
    first.transport.send_frames([(TUNNEL_ID, [bytes(MAX_FRAME_SIZE_BYTES)])])
    await second.take_event(FrameProgressed)
    relay.transport.close_connection(closed_id)
    for endpoint in (first, second):
        while (await endpoint.take_event(Disconnected)).connection_id != TUNNEL_ID:
            pass


@run_async
async def test_throttled_tunnel_is_bounded_and_blocks_nothing_else(open_endpoint):
    first, relay, second = await open_relayed_pair(open_endpoint, relay_bytes_per_s=50_000)
    first.transport.send_frames([(TUNNEL_ID, [bytes(MAX_FRAME_SIZE_BYTES)])])
    await add_tunnel(first, relay, second, 11)
    first.transport.send_frames([(11, [b"other"]), (1, [b"control"])])
    assert (await second.take_event(FrameReceived)).frame == b"other"
    assert (await relay.take_event(FrameReceived)).frame == b"control"
    counters = relay.transport.counters
    assert counters["bytes_received"] - counters["relay_bytes_sent"] < 1.1 * WINDOW_BYTES


@run_async
async def test_incomplete_tunnel_frames_do_not_block_a_large_carrier_frame(open_endpoint):
    first, relay, second = await open_relayed_pair(open_endpoint)
    for token in (11, 12):
        await add_tunnel(first, relay, second, token)
    first.transport.send_frames((token, [bytes(MAX_FRAME_SIZE_BYTES)]) for token in (TUNNEL_ID, 11, 12))
    await second.take_event(FrameProgressed)
    relay.transport.send_frames([(-2, [bytes(MAX_FRAME_SIZE_BYTES)])])
    assert {(await second.take_event(FrameReceived)).connection_id for _ in range(4)} == {1, TUNNEL_ID, 11, 12}


@run_async
async def test_frame_limit_and_blocked_peers_apply_to_tunnels(open_endpoint):
    first, relay, second = await open_relayed_pair(open_endpoint)
    await add_tunnel(first, relay, second, 11)
    first.transport.send_frames([(11, [bytes(MAX_FRAME_SIZE_BYTES + 1)])])
    assert "frame length" in (await second.take_event(Disconnected)).refusal
    assert await first.take_event(Disconnected) == Disconnected(11, None)
    second.transport.set_blocked_peers({first.credentials.name})
    assert await first.take_event(Disconnected) == Disconnected(TUNNEL_ID, None)


@run_async
async def test_unknown_tokens_use_bounded_memory(open_endpoint):
    receiver = Multiplexer(asyncio.get_running_loop(), lambda: None)
    with limit_memory(2**20):
        for token in range(5000):
            receiver.handle_frame(memoryview(TUNNEL_HEADER.pack(DATA, token) + bytes(multiplexer.INITIAL_WINDOW_BYTES)))


@run_async
async def test_fuzzed_tunnel_frames_are_handled_or_refused(open_endpoint):
    def parse_frame(data):
        receiver = Multiplexer(asyncio.get_running_loop(), lambda: None)
        for _ in range(2):
            receiver.handle_frame(memoryview(data))
            receiver.take_frame(100)
        receiver.close()

    bodies = {DATA: bytes(3000), CREDIT: bytes(4), CLOSE: b""}
    fuzz_parser(parse_frame, [TUNNEL_HEADER.pack(kind, 1) + body for kind, body in bodies.items()], ProtocolError)


@run_async
async def test_revocation_cuts_an_open_tunnel(open_endpoint, swarm):
    first, relay, _ = await open_relayed_pair(open_endpoint)
    credentials_path = swarm.enroll_device()
    documents = DocumentStore(load_credentials(credentials_path))
    second = await open_endpoint(credentials_path, documents=documents)
    second.send_to(relay.address)
    relay.transport.relay(11, 11, -1, (await relay.take_event(Connected)).connection_id)
    for endpoint in (first, second):
        endpoint.transport.open_tunnel(11, 11, 1, endpoint is second)
    await first.take_event(Connected)
    with open_authority(swarm.directory) as authority:
        documents.install_document(authority.revoke_devices([first.credentials.name]))
    second.transport.cut_revoked_connections()
    event = await second.take_event(Disconnected)
    assert event.connection_id == 11 and "is revoked" in event.refusal
