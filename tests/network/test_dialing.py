"""Dials with a fake resolver and fake routes. Only loopback addresses are ever connected to."""

import asyncio
import errno
import socket
import threading

import pytest

from pushsum.network import dialing
from pushsum.network.dialing import DialError, connect_socket


class FakeNetwork:
    """`names` maps a host to IP addresses. `routes` maps one to "accept" or an errno; all others drop packets."""

    def __init__(self):
        self.names, self.routes, self.sockets = {}, {}, []
        self._getaddrinfo = socket.getaddrinfo

    def getaddrinfo(self, host, port, family=0, type=0, proto=0, flags=0):
        hosts = [host] if flags & socket.AI_NUMERICHOST else self.names.get(host.decode(), [host])
        return [self._getaddrinfo(each, port, type=type, flags=socket.AI_NUMERICHOST)[0] for each in hosts]

    async def sock_connect(self, tcp_socket, address):
        self.sockets.append(tcp_socket)
        if address[0] not in self.routes:
            await asyncio.Future()
        if (route := self.routes[address[0]]) != "accept":
            raise OSError(route, "Connect call failed")

    def dial_address(self, address, timeout_s=60):
        async def connect():
            tcp_socket, host = await asyncio.wait_for(connect_socket(address), timeout_s)
            assert tcp_socket.fileno() >= 0
            tcp_socket.close()
            return host

        return asyncio.run(connect())


@pytest.fixture
def network(monkeypatch):
    network = FakeNetwork()
    monkeypatch.setattr(socket, "getaddrinfo", network.getaddrinfo)
    monkeypatch.setattr(asyncio.SelectorEventLoop, "sock_connect", network.sock_connect)
    monkeypatch.setattr(dialing, "_nat64_discovery", dialing._Nat64Discovery())
    yield network
    assert all(tcp_socket.fileno() == -1 for tcp_socket in network.sockets)


def test_addresses_that_drop_packets_do_not_delay_the_others(network):
    network.names["seed.test"] = [f"127.0.0.{index}" for index in range(1, 6)]
    network.routes = {"127.0.0.2": errno.ECONNREFUSED, "127.0.0.4": "accept", "127.0.0.5": "accept"}
    assert network.dial_address("seed.test:1") == "127.0.0.4"


def test_cancelled_dial_closes_every_socket(network):
    network.names["seed.test"] = ["127.0.0.1", "127.0.0.2"]
    with pytest.raises(TimeoutError):
        network.dial_address("seed.test:1", timeout_s=0.05)


@pytest.mark.parametrize(
    ("host", "expected"),
    [
        ("absent.test", "no such host"),
        ("127.0.0.1", "connection refused"),
        ("127.0.0.3", "network is unreachable"),
        ("seed.test", "connection refused, timeout while connecting"),
    ],
)
def test_failure_names_each_cause(network, host, expected):
    network.names["seed.test"] = ["127.0.0.1", "127.0.0.2"]
    network.routes = {"127.0.0.1": errno.ECONNREFUSED, "127.0.0.2": errno.ETIMEDOUT, "127.0.0.3": errno.ENETUNREACH}
    with pytest.raises(DialError, match=f"^{expected}$"):
        network.dial_address(f"{host}:1")


@pytest.mark.parametrize(
    ("names", "translated_host"),
    [
        ({"192.0.2.33": ["64:ff9b::c000:221"]}, "64:ff9b::c000:221"),
        ({"ipv4only.arpa": ["192.0.0.170", "64:ff9b::c000:ab", "64:ff9b::c000:aa"]}, "64:ff9b::c000:221"),
        ({"ipv4only.arpa": ["2001:db8:122:c000:0:aa00::"]}, "2001:db8:122:c000:2:2100::"),
    ],
    ids=["resolver translates literals", "96-bit prefix", "48-bit prefix"],
)
def test_ipv4_literal_is_reached_through_nat64(network, names, translated_host):
    network.names = names
    network.routes = {"192.0.2.33": errno.ENETUNREACH, translated_host: "accept"}
    assert network.dial_address("192.0.2.33:1") == "192.0.2.33"


@pytest.mark.parametrize("is_silent", [False, True])
def test_the_last_nat64_prefix_is_used_during_a_dns_outage(network, monkeypatch, is_silent):
    network.names = {"ipv4only.arpa": ["64:ff9b::c000:aa"]}
    network.routes = {"192.0.2.33": errno.ENETUNREACH, "64:ff9b::c000:221": "accept"}
    network.dial_address("192.0.2.33:1")
    end_event = threading.Event()

    def fail_discovery(host, port, **options):
        if host != b"ipv4only.arpa":
            return network.getaddrinfo(host, port, **options)
        if is_silent:
            end_event.wait()
        raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")

    monkeypatch.setattr(socket, "getaddrinfo", fail_discovery)
    try:
        assert network.dial_address("192.0.2.33:1") == "192.0.2.33"
    finally:
        end_event.set()
