"""Whether other peers can dial this one and, if not, the public peer through which they find it.

A listener is public once a connection has reached it. It asks a peer that it has dialed to dial back, again whenever
it is seen at a new host. Every other peer keeps one connection to a public peer, its rendezvous, and makes all its
dials from its punch port, so that each neighbor knows the address at which it can be punched.
"""

import logging
import math
from dataclasses import replace

from pushsum.base import tuning
from pushsum.base.hosts import is_ipv6, is_wildcard, join_address, split_address
from pushsum.base.limits import compute_backoff_s
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import OverlayComponent, OverlayContext
from pushsum.overlay.membership import Membership
from pushsum.wire.messages import Addresses, DialBackRequest, PeerHello

_DIAL_BACK = "dial back"
_logger = logging.getLogger(__name__)


class Reachability(OverlayComponent):
    def __init__(
        self, context: OverlayContext, membership: Membership, listen_address: str | None, alternate_address: str | None
    ) -> None:
        super().__init__(context)
        self._membership = membership
        self._listen_address = listen_address
        self._alternate_address = alternate_address
        # Whether two peers have seen the punch port at different ports of one host.
        self.is_symmetric = False
        # By whether it is an IPv6 address.
        self._observed_hosts: dict[bool, str] = {}
        self._observed_port: int | None = None
        self._punch_port: int | None = None
        # The connection on which a peer has been asked to dial back, and until when it may.
        self._dial_back: tuple[Connection, float] | None = None
        self._dial_back_at = self._clock.now
        self._failed_dial_back_count = 0
        self._rendezvous: Connection | None = None
        self._keepalive_at = self._rendezvous_dial_at = self._clock.now
        if self._connections.is_seed:
            self._set_public(True)

    @property
    def is_public(self) -> bool:
        return self._connections.addresses.public is not None

    def handle_hello(self, connection: Connection, hello: PeerHello) -> None:
        if connection.connection_id < 0:
            # A peer behind the same router can dial a wildcard listener that nobody else can.
            # Without a dialed connection no dial-back could ever correct an earlier failure.
            has_failed = self._failed_dial_back_count and (self._list_dialed() or self._clock.now < self._dial_back_at)
            if self._listen_address and not (has_failed and is_wildcard(self._listen_address)):
                self._set_public(True)
        elif connection.dialed_address is not None and hello.observed_address is not None:
            self._observe_own_address(connection, hello.observed_address)
            current = self._rendezvous
            if current is not None and hello.addresses.public and _is_better_rendezvous(connection, current):
                self._set_rendezvous(connection)

    def handle_probe(self, connection: Connection, hello: PeerHello) -> None:
        """Record the inbound probe `connection` as a dial-back, or else as a neighbor's IPv6 address."""
        if self._dial_back is not None and self._dial_back[0].contact.peer_id == hello.peer_id:
            self._connections.complete_request(self._dial_back[0], _DIAL_BACK)
            self._dial_back, self._failed_dial_back_count = None, 0
            self._dial_back_at = self._clock.now + tuning.DIAL_BACK_ROUNDS * self._clock.period_s
            self._set_public(True)
        elif (neighbor := self._connections.get_by_peer_id(hello.peer_id)) is not None:
            kept = [address for address in neighbor.punch_addresses if not is_ipv6(address)]
            neighbor.punch_addresses = (*kept, *filter(is_ipv6, connection.punch_addresses))

    def handle_dial_back_request(self, connection: Connection, request: DialBackRequest) -> None:
        """Dial only the host that the request came from, and at most once a timeout."""
        host = connection.remote_host if connection.connection_id < 0 else None
        if host and connection.dial_back_bucket.try_take(self._clock.now, tuning.MIN_TIMEOUT_S):
            self._connections.probe(join_address(host, request.port), from_punch_port=False)

    def advance(self) -> None:
        if self._listen_address is not None:
            self._advance_dial_back(split_address(self._listen_address)[1])
        if not self.is_public:
            self._keep_rendezvous()

    @property
    def _keepalive_interval_s(self) -> float:
        return min(max(tuning.KEEPALIVE_ROUNDS * self._clock.period_s, tuning.MIN_KEEPALIVE_S), tuning.KEEPALIVE_S)

    def _advance_dial_back(self, port: int) -> None:
        clock = self._clock
        asked = self._dial_back and self._connections.get(self._dial_back[0].connection_id)
        # The request has no reply, so it stays open until a ping shows that it has been read.
        if asked is not None and _DIAL_BACK in asked.requests:
            self._dial_back = asked, clock.now + self._connections.timeouts.failure_s
        if self._dial_back is not None and clock.is_due(self._dial_back[1]):
            self._dial_back = None
            # The request may have been lost with its connection, which says nothing about this peer's listener.
            if asked is not None:
                self._failed_dial_back_count += 1
                max_s = tuning.DIAL_BACK_ROUNDS * clock.period_s
                delay_s = compute_backoff_s(clock.period_s, self._failed_dial_back_count, max_s, factor=4)
                self._dial_back_at = clock.now + delay_s
                self._set_public(False)
        if self._dial_back is None and clock.is_due(self._dial_back_at) and (dialed := self._list_dialed()):
            connection = dialed[-1]
            self._dial_back = connection, clock.now + self._connections.timeouts.failure_s
            clock.schedule(self._dial_back[1])
            self._connections.send_request(connection, DialBackRequest(port), _DIAL_BACK)

    def _keep_rendezvous(self) -> None:
        clock, connections, connection = self._clock, self._connections, self._rendezvous
        if connection is not None and connections.get_by_peer_id(connection.contact.peer_id) is connection:
            if clock.is_due(self._keepalive_at):
                self._keepalive_at = clock.now + self._keepalive_interval_s
                clock.schedule(self._keepalive_at)
                connections.send_keepalive(connection)
        elif dialed := self._list_dialed():
            saved_address = self._membership.rendezvous
            self._set_rendezvous(
                min(dialed, key=lambda each: (each.dialed_address != saved_address, each.is_crowded, each.load))
            )
        elif clock.is_due(self._rendezvous_dial_at):
            self._rendezvous, self._rendezvous_dial_at = None, clock.now + connections.timeouts.failure_s
            clock.schedule(self._rendezvous_dial_at)
            # Peers that have shares for this one look for it at its previous rendezvous.
            if self._membership.rendezvous is not None:
                connections.dial(self._membership.rendezvous)
            self._membership.sample(1)

    def _list_dialed(self) -> list[Connection]:
        return [each for each in self._connections.list_all() if each.dialed_address is not None]

    def _observe_own_address(self, connection: Connection, address: str) -> None:
        host, port = split_address(address)
        if self._observed_hosts.get(is_ipv6(address), host) != host:
            self._dial_back_at, self.is_symmetric, self._observed_port = -math.inf, False, None
            # Connections from the previous address are dead, and nothing tells either end.
            for each in self._connections.list_all():
                self._connections.confirm_alive(each)
        elif self._observed_hosts and is_ipv6(address) not in self._observed_hosts:
            self._dial_back_at = -math.inf
        self._observed_hosts[is_ipv6(address)] = host
        if connection.local_address is None or is_ipv6(address):
            return
        # While an old socket to the same destination holds the punch port, a dial uses another one.
        local_port = split_address(connection.local_address)[1]
        self._punch_port = self._punch_port or local_port
        if local_port == self._punch_port:
            self.is_symmetric, self._observed_port = self._observed_port not in (None, port), port
            if not self.is_public:
                self._connections.announce_addresses(
                    replace(self._connections.addresses, local=connection.local_address, is_symmetric=self.is_symmetric)
                )

    def _set_public(self, is_public: bool) -> None:
        if is_public == self.is_public:
            return
        _logger.debug("the peer is %s", "public" if is_public else "not reachable from outside")
        self._rendezvous = None
        self._connections.announce_addresses(
            Addresses(self._listen_address, self._alternate_address) if is_public else Addresses()
        )
        # Neighbors have not seen the punch port on these.
        for connection in () if is_public else self._list_dialed():
            if connection.local_address is None:
                self._connections.close(connection)

    def _set_rendezvous(self, connection: Connection) -> None:
        self._rendezvous = connection
        self._membership.save_rendezvous(connection.dialed_address)
        self._connections.announce_addresses(replace(self._connections.addresses, rendezvous=connection.dialed_address))
        if connection.addresses.alternate is not None:
            self._connections.probe(connection.addresses.alternate, from_punch_port=True)


def _is_better_rendezvous(candidate: Connection, current: Connection) -> bool:
    """A dedicated seed bears far more connections than a member, so a member relieves one only while it has few."""
    if candidate.is_seed and current.is_crowded:
        return True
    if current.is_seed and not candidate.is_seed and 2 * candidate.load > tuning.CROWDED_CONNECTION_COUNT:
        return False
    return tuning.RENDEZVOUS_LOAD_RATIO * candidate.load + tuning.VIEW_SIZE < current.load
