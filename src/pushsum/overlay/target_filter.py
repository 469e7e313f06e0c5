"""Limits on the addresses that an introduction can make this peer contact, which hold against a modified introducer.

Only a TLS handshake proves that an enrolled peer is at a host: a peer behind NAT knows its address only from others.
Until then the host gets a few attempts, on no system port, and none inside this peer's own network or device.
"""

import zlib
from collections import defaultdict, deque
from dataclasses import replace

from pushsum.base import tuning
from pushsum.base.hosts import Scope, get_scope, get_site, is_on_lan, split_address
from pushsum.base.limits import BoundedDict, TokenBucket
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connection, Connections
from pushsum.wire.messages import Introduction

# The kernel assigns no lower punch port, and a NAT maps none below it.
MIN_PUNCH_PORT = 1024
# An unverified site gets this many attempts at once, and then one in `Timeouts.unverified_refill_s`.
MAX_UNVERIFIED_COUNT = 8
# Sites share a fixed number of token buckets, so that naming many others cannot evict the record of one.
_BUCKET_COUNT = 1024
_MAX_VERIFIED_COUNT = 1024
# How many punches and dials other peers can make this one start within the shortest timeout.
_MAX_REQUEST_COUNT = 2 * tuning.MAX_TRAVERSAL_COUNT


class TargetFilter:
    def __init__(self, clock: Clock, connections: Connections) -> None:
        self._clock = clock
        self._connections = connections
        self._verified_sites = BoundedDict[str, None](_MAX_VERIFIED_COUNT)
        self._site_buckets: defaultdict[int, TokenBucket] = defaultdict(TokenBucket)
        self._min_scope = Scope.GLOBAL
        self._request_times: deque[float] = deque(maxlen=_MAX_REQUEST_COUNT)

    def record_connection(self, connection: Connection) -> None:
        """Note that an enrolled peer has answered at the remote host of `connection`."""
        if not connection.remote_host or connection.is_relayed:
            return
        hosts = [connection.remote_host]
        if connection.dialed_address is not None:
            # A swarm whose public peers are on a private network is observed at private addresses too.
            self._min_scope = min(self._min_scope, get_scope(connection.remote_host))
            hosts.append(split_address(connection.dialed_address)[0])
        for site in map(get_site, hosts):
            self._verified_sites.put(site, None)

    def filter_punch(self, introduction: Introduction) -> Introduction:
        """Return `introduction` without the addresses that must not be punched."""
        addresses = tuple(
            address
            for address in introduction.punch_addresses
            if get_scope(split_address(address)[0]) >= self._min_scope and self._admit_punch(address)
        )
        lan_address = introduction.lan_address
        is_admitted = lan_address is not None and is_on_lan(lan_address) and self._admit_punch(lan_address)
        return replace(introduction, punch_addresses=addresses, lan_address=lan_address if is_admitted else None)

    def admit_request(self) -> bool:
        """Return whether another peer may make this one start a punch or a dial now, and count the request."""
        times = self._request_times
        if len(times) == times.maxlen and times[0] > self._clock.now - self._connections.timeouts.base_s:
            return False
        times.append(self._clock.now)
        return True

    def admit_attempt(self, address: str) -> bool:
        """Return whether `address` may be contacted now, and count the attempt."""
        if (site := get_site(split_address(address)[0])) in self._verified_sites:
            return True
        bucket = self._site_buckets[zlib.crc32(site.encode(errors="replace")) % _BUCKET_COUNT]
        return bucket.try_take(self._clock.now, self._connections.timeouts.unverified_refill_s, MAX_UNVERIFIED_COUNT)

    def _admit_punch(self, address: str) -> bool:
        return split_address(address)[1] >= MIN_PUNCH_PORT and self.admit_attempt(address)
