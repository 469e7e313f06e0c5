"""Transports and swarms behind real NAT."""

import contextlib
import itertools
import time

import numpy as np
import pytest

from pushsum.base.hosts import join_address
from pushsum.cluster import Cluster
from pushsum.network.addresses import parse_address
from pushsum.testing.benchmark.config import BenchmarkConfig
from pushsum.testing.benchmark.runner import run_benchmark
from pushsum.testing.nat_lab.lab import NatLab
from pushsum.testing.nat_lab.presets import KINDS, PRESETS, list_kinds
from tests.testing.measure_seeds_behind_nat import start_seed
from tests.testing.nat_endpoint import RemoteEndpoint

RELAY_CONNECTION_ID = 1
# A punch that is expected to fail gets this long. Any other wait ends with its event.
FAILURE_TIMEOUT_S = 0.3
# Enough stripes for every reachable peer of a small swarm to own one.
PARAMETER_COUNT = 200_000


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
        endpoint.addresses.append(join_address(parse_address(alternate_address)[0], parse_address(local_address)[1]))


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


@pytest.mark.parametrize("late_end_count", [0, 1])
@pytest.mark.parametrize("is_retry_reversed", [False, True])
def test_a_punch_succeeds_after_one_whose_ends_did_not_overlap(open_lab, late_end_count, is_retry_reversed):
    _, _, (first, second) = open_lab(["double", "home"])
    ends = [(first, second), (second, first)]
    for endpoint, other in ends[: 1 + late_end_count]:
        endpoint.call("punch", 2, 2, other.addresses, endpoint is first)
        assert not endpoint.call("take_event", "Connected", 2, FAILURE_TIMEOUT_S)
        endpoint.call("close_connection", 2)
    start_punch(*ends[is_retry_reversed], 3)
    assert_delivers(first, second, 3)


def test_a_punch_succeeds_after_one_whose_second_end_was_paused(open_lab):
    """K21: the first end closed its socket after 10 s, and its router then dropped the pair's SYNs for 120 s."""
    _, _, (first, second) = open_lab(["double", "home"])
    for endpoint, other, pause_s in (first, second, 11), (second, first, 0):
        endpoint.call("punch", 2, 2, other.addresses, endpoint is first)
        assert not endpoint.call("take_event", "Connected", 2, FAILURE_TIMEOUT_S)
        endpoint.call("close_connection", 2)
        time.sleep(pause_s)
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


@pytest.fixture
def open_cluster(require_lab, tmp_path):
    def open_one(kinds):
        lab = stack.enter_context(NatLab(kinds))
        cluster = stack.enter_context(Cluster(tmp_path, network=lab, round_period_s=0.5))
        for index in range(len(kinds)):
            cluster.start_peer(index, model={"w": np.ones(PARAMETER_COUNT)})
        return lab, cluster

    with contextlib.ExitStack() as stack:
        yield open_one


def wait_until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def submit_and_wait(cluster, peer_count, expected_value):
    """Raise the average of all peers, destroyed ones included, by 1, with an update on the last running peer."""
    clients = [cluster.get_client(index) for index in cluster.get_running_indexes()]
    clients[-1].submit_update({"w": np.full(PARAMETER_COUNT, float(peer_count))}, update_id=str(expected_value))
    wait_until(lambda: all(np.allclose(each.get_estimate().tensors["w"], expected_value, 0.005) for each in clients))


def test_punchable_phones_keep_averaging_after_the_last_public_peer_dies(open_cluster):
    _, cluster = open_cluster(["public", "home", "home_ipv6", "shared", "shared", "double"])
    wait_until(lambda: all(cluster.get_client(index).get_status().reachability == "punchable" for index in range(1, 6)))
    submit_and_wait(cluster, 6, 2)
    cluster.destroy_peer(0)
    submit_and_wait(cluster, 6, 3)


def test_a_swarm_recovers_from_router_faults_and_the_loss_of_a_relay(open_cluster):
    # The symmetric peer's third partner is relayed, and it chooses only peers that have punched. Two on one LAN can
    # always retry a punch, whereas a router can block it for 120 s after one whose ends were far apart in time.
    lab, cluster = open_cluster(["public", "public", "shared", "shared", "home", "double", "symmetric"])
    submit_and_wait(cluster, 7, 2)
    wait_until(lambda: cluster.get_client(6).get_status().relayed_connection_count)
    lab.expire_mappings(4)
    lab.change_address(5)
    lab.change_address(6)
    submit_and_wait(cluster, 7, 3)
    wait_until(lambda: cluster.get_client(6).get_status().relayed_connection_count)
    cluster.destroy_peer(max((0, 1), key=lambda index: cluster.get_client(index).get_status().relay_count))
    submit_and_wait(cluster, 7, 4)


def test_a_swarm_recovers_from_the_loss_of_its_only_relay(require_lab, swarm_factory, tmp_path):
    """No member is public, so the symmetric peer's updates can pass only through the seed that is running."""
    swarm = swarm_factory(round_period_s=0.5)
    swarm.enroll_device("seed")
    with contextlib.ExitStack() as stack:
        lab = stack.enter_context(NatLab(["public", "public", "home", "double", "symmetric"]))
        seeds = [f"{lab.get_public_host(index)}:7400" for index in range(2)]
        first_seed = start_seed(stack, lab, swarm.directory, 0)
        cluster = stack.enter_context(Cluster(tmp_path, swarm_directory=swarm.directory, network=lab, seeds=seeds))
        for index in range(2, 5):
            cluster.start_peer(index, model={"w": np.ones(PARAMETER_COUNT)})
        submit_and_wait(cluster, 3, 2)
        wait_until(lambda: cluster.get_client(4).get_status().relayed_connection_count)
        lab.expire_mappings(2)
        lab.change_address(3)
        lab.change_address(4)
        submit_and_wait(cluster, 3, 3)
        first_seed.kill()
        start_seed(stack, lab, swarm.directory, 1)
        submit_and_wait(cluster, 3, 4)
