"""The "host:port" addresses that peers tell each other."""

import ipaddress

from pushsum.errors import ProtocolError

_LAN_NETWORKS = tuple(map(ipaddress.ip_network, ("10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10")))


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


def is_on_lan(address: str) -> bool:
    try:
        host = ipaddress.ip_address(split_address(address)[0])
    except ValueError:
        return False
    return any(host in network for network in _LAN_NETWORKS)
