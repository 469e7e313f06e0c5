"""Builds the topology: one namespace for the internet, one for each router and one for each peer.

Links are point-to-point with permanent neighbor entries, because all namespaces of a machine share a limit of 1,024
dynamic ones. They have no delay and no loss. Routers drop unsolicited packets, and do not hairpin.
"""

import itertools
import json
import os
import shutil
import subprocess
import sys
import threading
from collections.abc import Sequence
from dataclasses import dataclass
from ipaddress import IPv4Address, IPv6Address
from typing import Any, Self

from pushsum.errors import InvalidInputError, PushsumError
from pushsum.testing.nat_lab.presets import KINDS

_PEERS_PER_SHARED_ROUTER = 2
_MAC_ADDRESS = "02:00:00:00:00:01"
# On every link, the other end has these addresses as a next hop.
_IPV4_NEXT_HOP, _IPV6_NEXT_HOP = "192.0.2.1", "fe80::1"
_CARRIER_SIDE_HOST = "100.64.0.2"
# Endpoint-independent, but not port-preserving.
_CARRIER_NAT_RULE = "meta l4proto tcp masquerade to :tcp sport ^ 0x1000"
# A new port for each connection. A random one could repeat the port that a relay has observed, and let a punch through.
_SYMMETRIC_NAT_RULE = "meta l4proto tcp masquerade to :numgen inc mod 64000 offset 1024"
_RULESET = """table inet router {{
    chain input {{ type filter hook input priority 0; policy drop; }}
    chain forward {{
        type filter hook forward priority 0; policy drop;
        ct state established,related accept; iifname != uplink ct state new tcp flags syn accept;
    }}
    chain postrouting {{ type nat hook postrouting priority 100; meta nfproto ipv4 oifname uplink {nat_rule}; }}
}}
"""


class LabUnavailableError(PushsumError):
    """This machine lacks a program, a kernel feature or a permission that the lab needs."""


@dataclass
class _Site:
    """The routers behind one public IPv4 address, outermost first."""

    public_host: str
    routers: list[int]


class NatLab:
    """Peer `index` is on a network of the kind `kinds[index % len(kinds)]`, built on first use. Thread-safe."""

    def __init__(self, kinds: Sequence[str]) -> None:
        if not kinds or not set(kinds) <= set(KINDS):
            raise InvalidInputError(f"kinds must be a non-empty sequence of {', '.join(KINDS)}, got {kinds!r:.200}")
        self._kinds = tuple(kinds)
        self._lock = threading.RLock()
        self._namespaces: dict[int, int] = {}
        self._sites: dict[int, _Site] = {}
        self._shared_sites: dict[int, _Site] = {}
        self._public_hosts: dict[int, str] = {}
        self._free_hosts = (str(IPv4Address("198.18.0.1") + offset) for offset in itertools.count())
        self._programs = {name: _find_program(name) for name in ("unshare", "ip", "nft")}
        self._holder: Any = subprocess.Popen(
            [self._programs["unshare"], "-rn", sys.executable, "-P", "-m", "pushsum.testing.nat_lab.holder"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            bufsize=0,
            env=os.environ | {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))},
            start_new_session=True,
        )
        try:
            self._internet: int = self._call_holder("create_namespace")
            self._run_ip(self._internet, "link set lo up")
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        with self._holder:
            self._holder.kill()

    def get_kind(self, index: int) -> str:
        return self._kinds[index % len(self._kinds)]

    def get_public_host(self, index: int) -> str | None:
        """Return the IPv4 address of a public peer, and None for any other."""
        self.prepare_peer(index)
        return self._public_hosts.get(index)

    def prepare_peer(self, index: int) -> list[str]:
        """Return the files of the peer's user namespace and network namespace."""
        with self._lock:
            if index not in self._namespaces:
                self._namespaces[index] = self._create_peer(index)
        return [f"/proc/{self._holder.pid}/ns/user", f"/proc/{self._holder.pid}/fd/{self._namespaces[index]}"]

    def expire_mappings(self, index: int) -> None:
        """Make the peer's routers, if it has any, silently drop every open connection."""
        with self._lock:
            for router in self._sites[index].routers if index in self._sites else ():
                self._call_holder("flush_mappings", router)

    def change_address(self, index: int) -> None:
        """Give the peer's outermost router, if it has one, a new public IPv4 address, and expire its mappings."""
        with self._lock:
            if site := self._sites.get(index):
                old_host, host, router = site.public_host, next(self._free_hosts), site.routers[0]
                # Deleting an interface's last address would delete its routes.
                self._run_ip(router, f"address add {host}/32 dev uplink", f"address delete {old_host}/32 dev uplink")
                self._run_ip(self._internet, f"route delete {old_host}", _format_route(host, f"port{router}"))
                site.public_host = host
                self.expire_mappings(index)

    def _create_peer(self, index: int) -> int:
        kind = self.get_kind(index)
        has_ipv6 = kind == "public" or kind.endswith("_ipv6")
        ipv6_hosts = [str(IPv6Address("2001:db8:1::1") + index)] if has_ipv6 else []
        if kind == "public":
            self._public_hosts[index] = next(self._free_hosts)
            return self._create_child(self._internet, [self._public_hosts[index], *ipv6_hosts])
        host_index = 0
        if kind == "shared":
            period_index, offset = divmod(index, len(self._kinds))
            rank = period_index * self._kinds.count(kind) + self._kinds[:offset].count(kind)
            site_index, host_index = divmod(rank, _PEERS_PER_SHARED_ROUTER)
            site = self._shared_sites[site_index] = self._shared_sites.get(site_index) or self._create_site(kind, [])
        else:
            site = self._create_site(kind, ipv6_hosts)
        self._sites[index] = site
        # Every home uses the same private addresses.
        return self._create_child(site.routers[-1], [f"192.168.1.{host_index + 2}", *ipv6_hosts])

    def _create_site(self, kind: str, ipv6_hosts: list[str]) -> _Site:
        site = _Site(next(self._free_hosts), [])
        home_rule = _SYMMETRIC_NAT_RULE if kind.startswith("symmetric") else "masquerade"
        parent, host = self._internet, site.public_host
        for nat_rule in [_CARRIER_NAT_RULE, home_rule] if kind == "double" else [home_rule]:
            router = self._create_child(parent, [host, *ipv6_hosts], is_router=True)
            ruleset = _RULESET.format(nat_rule=nat_rule)
            self._call_holder("run_command", router, [self._programs["nft"], ruleset], "")
            site.routers.append(router)
            parent, host = router, _CARRIER_SIDE_HOST
        return site

    def _create_child(self, parent: int, hosts: list[str], *, is_router: bool = False) -> int:
        """Return a new namespace whose default route is `parent`, and to which `parent` routes `hosts`."""
        child: int = self._call_holder("create_namespace")
        port, options = f"port{child}", f"address {_MAC_ADDRESS} numtxqueues 1 numrxqueues 1 arp off multicast off"
        self._run_ip(
            parent,
            f"link add {port} {options} type veth peer name uplink {options} netns /proc/{self._holder.pid}/fd/{child}",
            *_list_link_commands(port, hosts),
        )
        own_hosts = hosts[:1] if is_router else hosts
        self._run_ip(
            child,
            "link set lo up",
            *(f"address add {host} dev uplink" for host in own_hosts),
            *_list_link_commands("uplink", ["::/0" if ":" in host else "0.0.0.0/0" for host in hosts]),
        )
        return child

    def _run_ip(self, namespace: int, *commands: str) -> None:
        self._call_holder("run_command", namespace, [self._programs["ip"], "-batch", "-"], "\n".join(commands) + "\n")

    def _call_holder(self, *request: object) -> Any:
        try:
            self._holder.stdin.write(json.dumps(request).encode() + b"\n")
            result, error = json.loads(self._holder.stdout.readline())
        except (BrokenPipeError, json.JSONDecodeError):
            error = self._holder.stderr.read().decode(errors="replace").strip() or "the holder process has exited"
        if error:
            raise LabUnavailableError(f"the NAT lab's request {request[0]} failed: {error}")
        return result


def _find_program(name: str) -> str:
    if path := shutil.which(name) or shutil.which(name, path="/usr/sbin:/sbin"):
        return path
    raise LabUnavailableError(f"the NAT lab needs Linux with util-linux, iproute2 and nftables; {name} was not found")


def _list_link_commands(interface: str, destinations: list[str]) -> list[str]:
    next_hops = (_IPV4_NEXT_HOP, _IPV6_NEXT_HOP)
    return [
        f"link set {interface} up",
        *(f"neighbor replace {host} lladdr {_MAC_ADDRESS} dev {interface} nud permanent" for host in next_hops),
        *(_format_route(destination, interface) for destination in destinations),
    ]


def _format_route(destination: str, interface: str) -> str:
    next_hop = _IPV6_NEXT_HOP if ":" in destination else _IPV4_NEXT_HOP
    return f"route add {destination} via {next_hop} dev {interface} onlink"
