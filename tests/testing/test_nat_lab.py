"""Transports and swarms behind real NAT."""

import contextlib
import itertools

import pytest

from pushsum.network.addresses import format_address, parse_address
from pushsum.testing.benchmark.config import BenchmarkConfig
from pushsum.testing.benchmark.runner import run_benchmark
from pushsum.testing.nat_lab.lab import LabUnavailableError, NatLab
from pushsum.testing.nat_lab.presets import KINDS, PRESETS, list_kinds
from tests.testing.nat_endpoint import RemoteEndpoint

RELAY_CONNECTION_ID = 1
# A punch that is expected to fail gets this long. Any other wait ends with its event.
FAILURE_TIMEOUT_S = 0.3


@pytest.fixture(scope="module")
def require_lab():
    try:
        with NatLab(["home"]) as lab:
            lab.prepare_peer(0)
    except LabUnavailableError as error:
        pytest.skip(str(error))


@pytest.fixture
def open_lab(require_lab, swarm):
    def open_one(kinds):
        lab = stack.enter_context(NatLab(["public", *kinds]))
        relay, *endpoints = [
            stack.enter_context(RemoteEndpoint(lab, index, swarm.enroll_device())) for index in range(len(kinds) + 1)
        ]
        relay.address = f"{lab.get_public_host(0)}:{relay.call('get_port')}"
        for endpoint in endpoints:
            register_endpoint(relay, endpoint, RELAY_CONNECTION_ID)
        return lab, relay, endpoints

    with contextlib.ExitStack() as stack:
        yield open_one


def register_endpoint(relay, endpoint, connection_id):
    """Dial the relay, and record the endpoint's observed, LAN and IPv6 punch addresses."""
    endpoint.call("dial", connection_id, relay.address, True)
    local_address = endpoint.call("take_event", "Connected", connection_id)["local_address"]
    observed = relay.call("take_event", "Connected", None)
    endpoint.inbound_id, endpoint.observed_host = observed["connection_id"], observed["remote_host"]
    endpoint.addresses = [f"{observed['remote_host']}:{observed['remote_port']}", local_address]
    if alternate_address := endpoint.call("get_alternate_address"):
        endpoint.addresses.append(format_address(parse_address(alternate_address)[0], parse_address(local_address)[1]))


def start_punch(first, second, token):
    first.call("punch", token, token, second.addresses, True)
    second.call("punch", token, token, first.addresses, False)


def assert_delivers(sender, receiver, connection_id):
    sender.call("send_zeros", connection_id, 60_000)
    assert receiver.call("take_event", "FrameReceived", connection_id)["frame"] == 60_000


def is_punchable(*kinds):
    return all("ipv6" in kind for kind in kinds) or "public" in kinds or not any("symmetric" in kind for kind in kinds)


def test_every_pair_of_kinds_connects_by_punch_or_relay(open_lab):
    _, relay, endpoints = open_lab([kind for kind in KINDS for _ in range(2)])
    pairs = itertools.combinations_with_replacement(range(len(KINDS)), 2)
    for token, (first_index, second_index) in enumerate(pairs, 2):
        first, second = endpoints[2 * first_index], endpoints[2 * second_index + 1]
        kinds = KINDS[first_index], KINDS[second_index]
        start_punch(first, second, token)
        if is_punchable(*kinds):
            assert first.call("take_event", "Connected", token), kinds
            assert_delivers(second, first, token)
        else:
            assert not first.call("take_event", "Connected", token, FAILURE_TIMEOUT_S), kinds
        relay.call("relay", token, token, first.inbound_id, second.inbound_id)
        for endpoint in (first, second):
            endpoint.call("close_connection", token)
            endpoint.call("open_tunnel", 100 + token, token, RELAY_CONNECTION_ID, endpoint is first)
        assert_delivers(first, second, 100 + token)


@pytest.mark.parametrize("action", ["expire_mappings", "change_address"])
def test_router_action_drops_connections_and_a_new_punch_succeeds(open_lab, action):
    lab, relay, (first, second) = open_lab(["double", "home"])
    previous_host = first.observed_host
    start_punch(first, second, 4)
    assert_delivers(first, second, 4)
    getattr(lab, action)(1)
    relay.call("send_zeros", first.inbound_id, 1)
    assert not first.call("take_event", "FrameReceived", RELAY_CONNECTION_ID, FAILURE_TIMEOUT_S)
    first.call("close_connection", RELAY_CONNECTION_ID)
    register_endpoint(relay, first, 2)
    assert (first.observed_host != previous_host) == (action == "change_address")
    for endpoint in (first, second):
        endpoint.call("close_connection", 4)
    start_punch(first, second, 3)
    assert_delivers(first, second, 3)


@pytest.mark.parametrize("preset", PRESETS)
def test_preset_starts_with_a_public_peer(preset):
    assert list_kinds(preset)[0] == "public"


def test_fifty_peers_of_the_nat_mix_converge(require_lab, tmp_path):
    config = BenchmarkConfig(peer_count=50, parameter_count=10_000, link="unlimited", nat="mix", max_rounds=60)
    result = run_benchmark(config, tmp_path)
    print(result.figures)
    assert not result.failures
    assert result.figures["convergence"]["total_relay_bytes_sent"] > 0
