from dataclasses import replace
from random import Random

import pytest

from pushsum.errors import ProtocolError
from pushsum.rpc.cache import ExpiringCache
from pushsum.rpc.calls import CallState
from pushsum.rpc.payloads import WINDOW_SIZE_BYTES, compute_reference
from pushsum.wire.messages.calls import (
    MAX_BODY_SIZE_BYTES,
    MAX_INLINE_SIZE_BYTES,
    MAX_PAYLOAD_COUNT,
    CallContent,
    CallReply,
    CallRequest,
    ChunkReply,
    ChunkRequest,
    InlinePayload,
    PayloadReference,
)
from tests.rpc.simulated_network import FAILURE_S, MALFORMED_PREFIX, MAX_PAYLOAD_SIZE_BYTES, PERIOD_S, Network

PAYLOAD = Random(0).randbytes(3 * 2**20 + 17)
REFERENCE = compute_reference(PAYLOAD)
EMPTY_PART = InlinePayload(b"")


def start_call(network, body=b"request", payloads=(), peer_id=1):
    return network.peers[0].calls.start_call(network.peers[peer_id].contact, body, payloads)


def wait_for_request(network, peer_id=1):
    network.run_until(lambda: network.peers[peer_id].requests)
    return network.peers[peer_id].requests.pop()


def start_download(network, peer_id=1):
    call = start_call(network, peer_id=peer_id)
    request = wait_for_request(network, peer_id)
    request.send_reply(b"reply", [PAYLOAD])
    return call, request


def inject_message(network, message):
    callee = network.peers[1]
    callee.calls.handle_message(callee.connections.get_by_peer_id(0), message)


def count_payload_bytes(network):
    return sum(peer.counters["payload_bytes_sent"] for peer in network.peers)


def test_prompt_inline_reply_costs_two_messages():
    network = Network()
    call = start_call(network, payloads=[b"a", b""])
    request = wait_for_request(network)
    assert (request.sender, request.body, request.payloads) == (network.peers[0].contact, b"request", [b"a", b""])
    request.send_reply(b"reply", [b"b"])
    assert request.is_delivered
    network.run_for(2 * PERIOD_S)
    assert (call.reply, call.payloads, len(network.sent_messages)) == (b"reply", [b"b"], 2)


def test_local_call_is_not_encoded():
    network, body = Network(), object()
    calls = network.peers[0].calls
    call = start_call(network, body, peer_id=0)
    assert calls.take_has_local_progress() and not calls.take_has_local_progress()
    (request,) = calls.take_requests()
    request.send_reply(request.body, [PAYLOAD])
    assert calls.take_has_local_progress() and request.is_delivered
    assert call.reply is body and call.payloads == [PAYLOAD]


def test_live_callee_has_no_deadline():
    network = Network()
    call = start_call(network)
    request = wait_for_request(network)
    network.run_for(100 * PERIOD_S)
    request.send_reply(b"reply")
    network.run_until(lambda: call.reply, 1)


@pytest.mark.parametrize("seed", range(20))
def test_loss_and_replaced_connections_deliver_each_request_once(seed):
    network = Network(seed, loss_rate=0.05)
    payloads = {b"%d" % index: [network.rng.randbytes(size)] for index, size in enumerate([0, 99, 40_000, 900_000] * 2)}
    calls = {body: start_call(network, body, each) for body, each in payloads.items()}
    received_bodies = []
    for _ in range(600):
        network.run_for(0.1)
        while network.peers[1].requests:
            request = network.peers[1].requests.pop()
            received_bodies.append(request.body)
            request.send_reply(request.body, [request.payloads[0][::-1]])
        if network.now < 3 and network.rng.random() < 0.2:
            network.connect_peer(1)
    assert sorted(received_bodies) == sorted(payloads)
    assert all(call.reply == body and call.payloads == [payloads[body][0][::-1]] for body, call in calls.items())


@pytest.mark.parametrize("bits_per_s", [0.4e6, 2e6, 20e6])
def test_download_saturates_the_link_without_duplicate_chunks(bits_per_s):
    network = Network(bits_per_s=bits_per_s)
    call, request = start_download(network)
    network.run_until(lambda: call.reply, 1.01 * 8 * len(PAYLOAD) / bits_per_s + 0.11)
    assert call.payloads == [PAYLOAD] and count_payload_bytes(network) == len(PAYLOAD)
    assert network.peers[0].calls.progressed_at == network.now and not request.is_delivered
    # This loses the first release.
    network.connect_peer(1)
    network.run_until(lambda: request.is_delivered, 1)


def test_small_reply_waits_for_at_most_one_window():
    network = Network(bits_per_s=2e6)
    start_download(network)
    network.run_for(1)
    call = start_call(network)
    wait_for_request(network).send_reply(b"reply")
    network.run_until(lambda: call.reply, 8 * WINDOW_SIZE_BYTES / 2e6 + 0.1)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_download_resumes_from_a_second_peer(is_cancelled):
    network = Network()
    first_call, _ = start_download(network)
    network.run_for(0.8)
    if is_cancelled:
        first_call.cancel()
    else:
        network.silent_peer_ids.add(1)
    network.run_for(3 * PERIOD_S)
    assert first_call.is_finished and first_call.reply is None
    second_call, _ = start_download(network, peer_id=2)
    network.run_until(lambda: second_call.reply)
    assert second_call.payloads == [PAYLOAD]
    assert 0 < network.peers[2].counters["payload_bytes_sent"] < len(PAYLOAD) / 2


@pytest.mark.parametrize(("age_rounds", "expected_bytes"), [(2, 0), (10, len(PAYLOAD))])
def test_cached_payload_is_not_downloaded_until_it_expires(age_rounds, expected_bytes):
    network = Network()
    network.peers[0].calls.cache_payload(PAYLOAD)
    network.run_for(age_rounds * PERIOD_S)
    call, request = start_download(network)
    network.run_until(lambda: request.is_delivered)
    assert call.payloads == [PAYLOAD] and count_payload_bytes(network) == expected_bytes


def test_large_body_and_maximum_payload_count_are_delivered():
    network = Network()
    payloads = [network.rng.randbytes(80) for _ in range(MAX_PAYLOAD_COUNT)]
    start_call(network, PAYLOAD, payloads)
    request = wait_for_request(network)
    assert request.body == PAYLOAD and request.payloads == payloads


def test_silence_fails_the_call_and_abandons_the_request():
    network = Network()
    network.silent_peer_ids.add(1)
    call, request = start_download(network)
    network.run_until(lambda: call.state is CallState.FAILED, FAILURE_S)
    assert network.peers[0].counters["calls_failed"] == 1 and not request.is_abandoned
    network.run_until(lambda: request.is_abandoned, 3 * PERIOD_S + FAILURE_S)


def test_cancellation_abandons_the_request_and_unpins_the_reply():
    network = Network()
    call, request = start_download(network)
    call.cancel()
    network.run_until(lambda: request.is_abandoned, 1)
    inject_message(network, ChunkRequest(REFERENCE, 0))
    network.run_for(1)
    assert ChunkReply(ChunkRequest(REFERENCE, 0), None) in network.sent_messages


@pytest.mark.parametrize(("changes", "expected_s"), [({"peer_id": 9}, 2 * FAILURE_S), ({"incarnation": 2}, 0)])
def test_call_to_an_absent_contact_fails(changes, expected_s):
    network = Network()
    call = network.peers[0].calls.start_call(replace(network.peers[1].contact, **changes), b"")
    network.run_until(lambda: call.state is CallState.FAILED)
    assert network.now == expected_s


def test_refused_request_is_not_delivered_again():
    network = Network()
    call = start_call(network)
    wait_for_request(network).refuse()
    network.run_for(20 * PERIOD_S)
    inject_message(network, network.sent_messages[0])
    assert call.state is CallState.REFUSED and not network.peers[1].calls.take_requests()


@pytest.mark.parametrize(
    "limit", ["caller.MAX_OPEN_CALL_COUNT", "callee.MAX_OPEN_REQUEST_COUNT", "payloads.MAX_DOWNLOAD_COUNT"]
)
def test_full_table_fails_only_the_excess_call(monkeypatch, limit):
    monkeypatch.setattr(f"pushsum.rpc.{limit}", 2)
    network = Network()
    calls = [start_call(network, payloads=[network.rng.randbytes(50_000)]) for _ in range(3)]
    network.run_for(1)
    assert [call.is_finished for call in calls] == [False, False, True]
    assert len(network.peers[1].requests) == 2


def test_cache_evicts_by_count_and_size():
    cache = ExpiringCache(max_count=2, max_size_bytes=10)
    for key in "abc":
        cache.put(key, key, 1, 1.0)
    assert [cache.get(key) for key in "abc"] == [None, "b", "c"]
    cache.put("a", "a", 10, 1.0)
    assert [cache.get(key) for key in "abc"] == ["a", None, None]


def test_an_oversized_reply_refuses_the_call_and_does_not_stop_the_callee():
    network = Network()
    call = start_call(network)
    wait_for_request(network).send_reply(bytes(MAX_BODY_SIZE_BYTES + 1))
    network.run_for(PERIOD_S)
    assert call.state is CallState.REFUSED


def test_oversized_arguments_raise():
    for body_size_bytes, payloads in [
        (MAX_BODY_SIZE_BYTES + 1, []),
        (0, [bytes(MAX_PAYLOAD_SIZE_BYTES + 1)]),
        (0, [b""] * (MAX_PAYLOAD_COUNT + 1)),
    ]:
        with pytest.raises(ValueError, match="at most"):
            start_call(Network(), bytes(body_size_bytes), payloads)


@pytest.mark.parametrize(
    "message",
    [
        CallRequest(-1, 0, CallContent(EMPTY_PART)),
        CallRequest(1, 0, CallContent(InlinePayload(MALFORMED_PREFIX))),
        CallRequest(1, 0, CallContent(InlinePayload(bytes(MAX_INLINE_SIZE_BYTES + 1)))),
        CallRequest(1, 0, CallContent(PayloadReference(b"short", 1))),
        CallRequest(1, 0, CallContent(replace(REFERENCE, size_bytes=MAX_BODY_SIZE_BYTES + 1))),
        CallRequest(1, 0, CallContent(EMPTY_PART, (replace(REFERENCE, size_bytes=MAX_PAYLOAD_SIZE_BYTES + 1),))),
        CallRequest(1, 0, CallContent(EMPTY_PART, (EMPTY_PART,) * (MAX_PAYLOAD_COUNT + 1))),
        CallRequest(1, 0, CallContent(EMPTY_PART, (InlinePayload(bytes(MAX_INLINE_SIZE_BYTES)),) * 9)),
        ChunkRequest(REFERENCE, REFERENCE.chunk_count),
        ChunkReply(ChunkRequest(REFERENCE, 0), b"short"),
    ],
)
def test_malformed_message_raises(message):
    with pytest.raises(ProtocolError):
        inject_message(Network(), message)


@pytest.mark.parametrize("padding_bytes", [0, 100_000])
def test_malformed_reply_body_fails_the_call(padding_bytes):
    network = Network()
    call = start_call(network)
    wait_for_request(network).send_reply(MALFORMED_PREFIX + bytes(padding_bytes))
    with pytest.raises(ProtocolError, match="malformed"):
        network.run_for(1)
    assert call.state is CallState.FAILED


def test_digest_mismatch_raises_and_discards_the_chunks():
    network, payload = Network(), PAYLOAD[:50_000]
    call = start_call(network, payloads=[payload])
    network.run_until(lambda: isinstance(network.sent_messages[-1], ChunkRequest))
    with pytest.raises(ProtocolError, match="digest"):
        inject_message(network, ChunkReply(network.sent_messages[-1], bytes(len(payload))))
    network.run_until(lambda: call.state is CallState.REFUSED, 1)
    start_call(network, payloads=[payload])
    assert wait_for_request(network).payloads == [payload]


def test_polls_add_no_copies_of_inline_replies_that_wait_on_a_slow_link():
    network = Network(bits_per_s=2e5)
    caller, callee, _ = network.peers
    calls = [caller.calls.start_call(callee.contact, b"request") for _ in range(20)]
    network.run_until(lambda: len(callee.requests) == len(calls))
    for request in callee.requests:
        request.send_reply(b"reply", [bytes(30_000)])
    network.run_until(lambda: all(call.is_finished for call in calls))
    assert all(call.state is CallState.ANSWERED for call in calls)
    assert network.now > 4 * PERIOD_S
    assert sum(isinstance(message, CallReply) for message in network.sent_messages) == len(calls)
