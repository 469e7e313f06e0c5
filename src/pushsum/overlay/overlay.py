"""`Overlay`: a peer's connections to the swarm. It owns the components that find, open and keep them."""

import random
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from pushsum.base import tuning
from pushsum.base.contacts import Contact
from pushsum.base.device_limits import NO_LIMITS, DeviceLimits
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import AddressFailed, Connection, Connections, RouteRequested
from pushsum.overlay.context import OverlayContext
from pushsum.overlay.effects import Effects
from pushsum.overlay.handshake import Handshake, record_addresses, record_hello
from pushsum.overlay.local_peer import LocalPeer
from pushsum.overlay.membership import Membership
from pushsum.overlay.reachability import Reachability
from pushsum.overlay.traversal import Traversal
from pushsum.wire import messages
from pushsum.wire.messages import PeerHello
from pushsum.wire.versions import IncompatibleProtocolError

MessageHandlers = dict[type, Callable[[Connection, Any], object]]


@dataclass(frozen=True, slots=True)
class OverlayConfig:
    # The advertised "host:port", or None for a dial-only peer.
    address: str | None
    seeds: Sequence[str]
    # The listener's global IPv6 address.
    alternate_address: str | None = None
    # By name, the digests of the tensors that are not averaged.
    constants: Mapping[str, str] | None = None
    # Whether this peer is a dedicated seed, which is public from its start and keeps no view.
    is_seed: bool = False
    # Those in this peer's own certificate.
    limits: DeviceLimits = NO_LIMITS
    has_budget: bool = False


class Overlay:
    def __init__(
        self,
        local: LocalPeer,
        config: OverlayConfig,
        settings_version: int,
        clock: Clock,
        effects: Effects[Any],
        counters: Counter[str],
        rng: random.Random,
    ) -> None:
        self._local = local
        self._clock = clock
        self.address = config.address
        self.handshake = Handshake(
            local, clock, counters, config.constants, settings_version, config.is_seed, config.has_budget
        )
        self.connections = connections = Connections(clock, effects, counters, self.handshake, config.is_seed)
        self.context = context = OverlayContext(local, clock, connections, counters, rng)
        self.membership = Membership(context, [seed for seed in config.seeds if seed != config.address])
        self.reachability = Reachability(context, self.membership, config.address, config.alternate_address)
        self.traversal = Traversal(context, self.membership.seeds)

    @property
    def is_reachable(self) -> bool:
        """Whether most peers can get a direct connection to this one."""
        return self.reachability.is_public or (self.traversal.has_punched and not self.reachability.is_symmetric)

    @property
    def is_awaiting_seed(self) -> bool:
        """True without a connection, while no dial to a seed has ended or an address's first dial is under way."""
        connections, seeds = self.connections, self.membership.seeds
        untried = [seed for seed in seeds if connections.dials.get_outcome(seed) is None]
        is_dialing = connections.dials.has_first_dial or 0 < len(untried) == len(seeds)
        return not connections and (is_dialing or self._is_following_referrals)

    @property
    def is_connecting(self) -> bool:
        """Whether a dial is under way, or a dedicated seed is introducing this peer."""
        return self.connections.is_dialing or self._is_following_referrals

    @property
    def _is_following_referrals(self) -> bool:
        return self.membership.referrals.is_waiting or self.traversal.has_routes

    def describe_reachability(self) -> str:
        if self.reachability.is_public:
            return "public"
        return "punchable" if self.is_reachable else "outbound"

    def list_seed_failures(self) -> dict[str, str]:
        outcomes = {seed: self.connections.dials.get_outcome(seed) for seed in self.membership.seeds}
        failures = {seed: "no answer yet" if each is None else each.failure for seed, each in outcomes.items()}
        for seed in filter(self.membership.referrals.is_dedicated_seed, () if self.connections else failures):
            failures[seed] = failures[seed] or "it is a dedicated seed, and has connected this peer to no other"
        return {seed: failure for seed, failure in failures.items() if failure}

    def build_handlers(self) -> MessageHandlers:
        """Return the handlers of the overlay's messages, for a connection whose Hello has been accepted."""
        connections, traversal = self.connections, self.traversal
        return {
            messages.Ping: connections.requests.handle_ping,
            messages.Progress: lambda connection, _: connections.record_progress(connection, is_inbound=False),
            messages.Shuffle: self.membership.handle_shuffle,
            messages.Referrals: self.membership.referrals.handle_referrals,
            messages.Addresses: self.handle_addresses,
            messages.DialBackRequest: self.reachability.handle_dial_back_request,
            messages.Keepalive: connections.handle_keepalive,
            messages.KeepaliveReply: connections.handle_keepalive,
            messages.RouteRequest: traversal.handle_route_request,
            messages.RouteReply: traversal.handle_route_reply,
            messages.IntroductionRequest: traversal.handle_introduction_request,
            messages.Introduction: self._handle_introduction,
            messages.BudgetNotice: self._handle_budget_notice,
            messages.BudgetQuery: self.handle_budget_query,
        }

    def set_time(self, now: float) -> None:
        """Move the clock to `now`. After a stall, extend deadlines or close the connections."""
        if (stall_s := self._clock.set_time(now)) <= tuning.MAX_TIMER_LATENESS_S:
            return
        self.connections.requests.extend_deadlines(stall_s)
        # What has waited in the sockets for that long must not count as recent contact.
        if stall_s > max(self._clock.staleness_limit_s / 2, self.connections.timeouts.failure_s):
            self.connections.close_all()

    def advance(self, *, avoids_relaying: bool) -> None:
        """Take the steps that are due. Call `handle_events` once the layers above have advanced as well."""
        self.connections.advance(avoids_relaying=avoids_relaying)
        self.handle_events()
        if self.connections.is_seed:
            self.traversal.introducer.advance()
            return
        self.membership.referrals.advance(is_reachable=self.is_reachable, contact_count=self.membership.contact_count)
        self.reachability.advance()
        self.traversal.advance()
        self.membership.advance()

    def handle_events(self) -> None:
        """Start the requested routes, and forget failed addresses."""
        for event in self.connections.take_events():
            match event:
                case RouteRequested():
                    self.traversal.connect(event.contact)
                case AddressFailed():
                    self.membership.remove_failed(event.address, is_incompatible=event.is_incompatible)

    def handle_connected(
        self,
        connection_id: int,
        remote_host: str,
        remote_port: int,
        local_address: str | None,
        remote_name: str = "",
        remote_limits: DeviceLimits = NO_LIMITS,
    ) -> Connection | None:
        """Record a finished TLS handshake. Return its connection, unless that has been closed."""
        connections = self.connections
        connection = connections.accept(connection_id) if connection_id < 0 else connections.get(connection_id)
        if connection is not None:
            connection.record_handshake(remote_host, remote_port, local_address, remote_name)
            connection.remote_limits = remote_limits
        return connection

    def handle_progress(self, connection_id: int) -> None:
        connections = self.connections
        if (connection := connections.get(connection_id)) is not None and connection.remote is not None:
            connections.record_progress(connection, is_inbound=True)
        elif connection is not None and connection.remote_host:
            # A revocation list can arrive in place of a Hello.
            connections.record_message(connection, resets_idle_time=False)
        elif connection is not None:
            connection.record_dial_progress()

    def handle_disconnected(self, connection_id: int, refusal: str | None, failure: str | None) -> None:
        connection = self.connections.get(connection_id)
        self.connections.end_relay(connection_id)
        if refusal is not None:
            self.handshake.record_refusal(connection, refusal)
        if connection is not None:
            # An established connection may be cut at any time; only a failed dial says that the peer is gone.
            reason = refusal or failure or "the connection failed"
            self.connections.remove(connection, reason if connection.remote is None else None)

    def handle_version_refusal(self, connection_id: int, error: IncompatibleProtocolError) -> None:
        if (connection := self.connections.get(connection_id)) is not None:
            self.connections.refuse(connection, error)

    def handle_hello(self, connection: Connection, hello: PeerHello) -> bool:
        """Return whether `hello` establishes `connection` with a member. Raise ProtocolError if that is refused."""
        contact = self.identify_peer(connection, hello)
        if contact is None or not self.register_peer(connection, contact, hello):
            return False
        self.observe_time(connection, hello)
        self.add_partner(connection, hello)
        return not connection.is_seed

    def identify_peer(self, connection: Connection, hello: PeerHello) -> Contact | None:
        """Answer `hello` and return its sender, or None for a probe, another model or a dial that is repeated."""
        if hello.is_probe:
            self.reachability.handle_probe(connection, hello)
            self.connections.close(connection)
            return None
        self._answer_hello(connection)
        contact = record_hello(connection, hello)
        if not self.handshake.has_compatible_model(hello):
            self.connections.send(connection, self.handshake.describe_model())
            return None
        if contact.incarnation == self._local.incarnation and self.connections.redial_other_hosts(connection):
            return None
        return contact

    def register_peer(self, connection: Connection, contact: Contact, hello: PeerHello) -> bool:
        """Establish `connection`. Close it and return False if it is a duplicate, or `contact` has this peer's id."""
        if contact.peer_id == self._local.peer_id:
            self.connections.close(connection, "it is this peer, or a copy of it")
            self.handle_events()
            if contact.incarnation == self._local.incarnation and connection.dialed_address is not None:
                self.membership.remove_own_address(connection.dialed_address)
            return False
        if not self.connections.register(connection, contact, self._local.peer_id):
            return False
        self.handshake.record_compatibility(connection, hello)
        return True

    def add_partner(self, connection: Connection, hello: PeerHello) -> None:
        """Let each component learn from the `hello` of the established `connection`."""
        self.traversal.targets.record_connection(connection)
        if not self.connections.is_seed:
            self.reachability.handle_hello(connection, hello)
            self.membership.add_partner(connection)

    def observe_time(self, connection: Connection, hello: PeerHello) -> None:
        if connection.can_mix:
            self._clock.observe(hello.swarm_time)
        elif hello.settings_version > self.handshake.settings_version and not hello.is_seed:
            self._clock.observe_other_period(hello.swarm_time, hello.round_period_s)

    def handle_addresses(self, connection: Connection, addresses: messages.Addresses) -> None:
        record_addresses(connection, addresses)
        if not self.connections.is_seed:
            self.membership.add_partner(connection)

    def handle_budget_query(self, connection: Connection, _: messages.BudgetQuery) -> None:
        connection.needs_unbudgeted_peer = True
        if self.handshake.has_budget:
            self.connections.send(connection, messages.BudgetNotice())
            self.connections.close(connection)

    def _handle_budget_notice(self, connection: Connection, _: messages.BudgetNotice) -> None:
        connection.has_budget = True

    def _answer_hello(self, connection: Connection) -> None:
        """Send the answering Hello before any check, so that a refused dialer learns the reason too."""
        if not connection.is_outbound:
            self.connections.send_hello(connection)

    def _handle_introduction(self, via: Connection, introduction: messages.Introduction) -> None:
        self.connections.incompatible.observe_contact(introduction.contact)
        self.traversal.handle_introduction(via, introduction, self._local.peer_id, self.reachability.is_public)
