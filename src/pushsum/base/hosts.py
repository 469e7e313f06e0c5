"""The "host:port" addresses that peers tell each other."""

import enum
import ipaddress
from functools import lru_cache

from pushsum.errors import ProtocolError

_LAN_NETWORKS = tuple(
    map(ipaddress.ip_network, ("10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10", "fc00::/7"))
)


class Scope(enum.IntEnum):
    """How far from a host its address is valid."""

    DEVICE = 0
    LINK = 1
    LAN = 2
    GLOBAL = 3


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not (port.isascii() and port.isdigit() and len(port) <= 5):
        raise ProtocolError(f"address {address!r:.80} has no valid port")
    return host.strip("[]"), int(port)


def is_ipv6(address: str) -> bool:
    return address.startswith("[")


def is_wildcard(address: str) -> bool:
    return split_address(address)[0] in ("0.0.0.0", "::")


def is_loopback(host: str) -> bool:
    return host == "localhost" or get_scope(host) is Scope.DEVICE


def is_on_lan(address: str) -> bool:
    return get_scope(split_address(address)[0]) is Scope.LAN


@lru_cache(maxsize=4096)
def get_scope(host: str) -> Scope:
    """A host name counts as global."""
    if (ip_address := parse_host(host)) is None:
        return Scope.GLOBAL
    if ip_address.is_loopback or ip_address.is_unspecified:
        return Scope.DEVICE
    if ip_address.is_link_local:
        return Scope.LINK
    return Scope.LAN if any(ip_address in network for network in _LAN_NETWORKS) else Scope.GLOBAL


def get_site(host: str) -> str:
    """Return the same string for all hosts of one subscriber: an IPv4 address, an IPv6 /64 prefix, or a host name."""
    ip_address = parse_host(host)
    return host if ip_address is None else ip_address.packed[:8].hex()


def parse_host(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    """Return None for a host name, and the IPv4 form of an IPv4-mapped address."""
    try:
        ip_address = ipaddress.ip_address(host)
    except ValueError:
        return None
    return getattr(ip_address, "ipv4_mapped", None) or ip_address
