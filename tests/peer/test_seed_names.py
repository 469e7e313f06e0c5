"""Seeds that are host names, with a fake resolver."""

import socket
import threading
import time

import pytest

from pushsum import InvalidInputError, fetch_estimate, sign_generation
from tests.peer.support import TIMEOUT_S, create_model


@pytest.fixture
def swarm(swarm_factory):
    return swarm_factory(round_period_s=1.0)


@pytest.fixture
def set_resolver(monkeypatch):
    """Return a function that makes seed.test resolve to the result of `list_hosts()`."""
    getaddrinfo = socket.getaddrinfo

    def set_hosts(list_hosts):
        def resolve_host(host, port, *arguments, flags=0, **options):
            hosts = list_hosts() if host == b"seed.test" and not flags else [host]
            options |= {"flags": flags} if flags else {}
            return [result for each in hosts for result in getaddrinfo(each, port, *arguments, **options)]

        monkeypatch.setattr(socket, "getaddrinfo", resolve_host)

    return set_hosts


def get_port(peer):
    return peer.address.rpartition(":")[2]


def test_opening_waits_for_a_slow_first_dial(swarm_factory, open_peer, set_resolver, monkeypatch):
    swarm = swarm_factory(round_period_s=30.0)
    monkeypatch.setattr("pushsum.peer.driver._FIRST_CONTACT_TIMEOUT_S", 0.01)
    set_resolver(lambda: time.sleep(0.3) or ["127.0.0.1"])
    seed = open_peer(credentials=swarm.enroll_device())
    old, new = ({"credentials": swarm.enroll_device(), "seeds": [f"seed.test:{get_port(seed)}"]} for _ in range(2))
    with pytest.raises(InvalidInputError, match="does not match the swarm's"):
        open_peer("old", model=create_model(0, 8), **old)
    open_peer("old", **old).close()
    seed.install_generation(sign_generation(swarm.directory, create_model(5, 8)), allow_schema_change=True)
    for name, arguments in (("old", old), ("new", new)):
        assert open_peer(name, model=create_model(0, 8), **arguments).get_estimate().generation == 1


def test_a_hung_lookup_does_not_block_a_result(open_peer, set_resolver, credentials_path):
    release_event, finished_event = threading.Event(), threading.Event()

    def list_hosts():
        release_event.wait(2 * TIMEOUT_S)
        finished_event.set()
        return ["127.0.0.1"]

    set_resolver(list_hosts)
    estimate = fetch_estimate(credentials=credentials_path, seeds=["seed.test:1", open_peer(value=3).address])
    assert estimate.tensors["bias"] == 3 and not finished_event.is_set()
    release_event.set()


def test_a_seed_name_that_includes_the_peer_itself_reaches_the_others(open_peer, set_resolver):
    port = get_port(open_peer(value=5, listen="127.0.0.3:0"))
    set_resolver(lambda: ["127.0.0.2", "127.0.0.3"])
    peer = open_peer(listen=f"127.0.0.2:{port}", seeds=[f"seed.test:{port}"], adopt=True)
    assert peer.get_estimate().tensors["bias"] == 5


def test_a_seed_name_of_only_the_peer_itself_founds_a_swarm(open_peer, set_resolver, unreachable_address):
    port = unreachable_address.rpartition(":")[2]
    set_resolver(lambda: ["127.0.0.2"])
    peer = open_peer(value=1, listen=f"127.0.0.2:{port}", seeds=[f"seed.test:{port}"], adopt=True)
    assert peer.wait_for_estimate().tensors["bias"] == 1
