"""The core's view of its connections: who is at the other end, and which requests are open.

Each request has its own deadline. When that passes, a ping follows the request. Both directions keep their order, so
a request that is unanswered when the ping returns was lost, and only its own bytes can delay that. A connection that
stays silent for the timeout while anything is awaited has failed.
"""

import math
from collections import Counter
from collections.abc import Callable, Container, Hashable, Iterator
from dataclasses import dataclass, field

from pushsum.base import tuning
from pushsum.ledger.lineage import Lineage
from pushsum.ledger.shares import Contact
from pushsum.overlay.clock import Clock
from pushsum.overlay.effects import Dial, Effects, Punch, Relay, Tunnel
from pushsum.overlay.incompatible_peers import IncompatiblePeers
from pushsum.overlay.timeouts import Timeouts
from pushsum.wire.messages import Addresses, Hello, Introduction, Message, Ping, Progress
from pushsum.wire.versions import REQUIRED_FEATURES, Feature

_ROUND_TRIP_DECAY = 0.9
_BACKOFF_FACTOR = 4 / 3
_MAX_OUTCOME_COUNT = 1024
_MAX_NAMED_COUNT = 256


@dataclass(eq=False, slots=True)
class Connection:
    connection_id: int
    dialed_address: str | None
    opened_at: float
    used_at: float
    heard_at: float
    # Silence counts from here. It leaves out the time that nothing was awaited, or that this peer itself stood still.
    silent_since: float
    # Whether this end sends the first Hello.
    is_outbound: bool = False
    is_probe: bool = False
    is_relayed: bool = False
    is_from_punch_port: bool = False
    # Set for a dial whose TCP connection is established, and for the accepting end.
    has_reached_host: bool = False
    remote_host: str | None = None
    # This end's socket, if it is the punch port.
    local_address: str | None = None
    # Where the other end's punch port has been observed, by this peer or by the one that introduced it.
    punch_addresses: tuple[str, ...] = ()
    # For a punch or a tunnel, the public address at which the introducer knows the other end.
    introduced_address: str | None = None
    addresses: Addresses = field(default_factory=Addresses)
    load: int = 0
    # The shares that were still waiting behind its last delivery.
    backlog_count: int = 0
    relay_count: int = 0
    dial_back_at: float = -math.inf
    # The peers that the other end has named last, to which it is probably connected. A dict for its order.
    named_ids: dict[int, None] = field(default_factory=dict)
    # Set by the other end's Hello.
    remote: Contact | None = None
    lineage: Lineage | None = None
    generation_number: int = 0
    # What both ends have. An incompatible connection is closed instead.
    features: Feature = REQUIRED_FEATURES
    is_incompatible: bool = False
    # False if the other end has another generation or round period; see `handshake.restrict_message`.
    can_mix: bool = True
    # Request key -> when it was sent.
    requests: dict[Hashable, float] = field(default_factory=dict)
    ping_number: int = 0
    ping_sent_at: float | None = None
    # When a large message last made progress, in either direction.
    progressed_at: float = -math.inf
    progress_sent_at: float = -math.inf

    @property
    def contact(self) -> Contact:
        if self.remote is None:
            raise RuntimeError(f"connection {self.connection_id} has not received a Hello")
        return self.remote

    def resolve(self, contact: Contact) -> Contact:
        """Return `contact` as named by the other end, which does not know its own address if that is a wildcard."""
        if (contact.peer_id, contact.incarnation) == (self.contact.peer_id, self.contact.incarnation):
            return self.contact
        self.named_ids[contact.peer_id] = self.named_ids.pop(contact.peer_id, None)
        if len(self.named_ids) > _MAX_NAMED_COUNT:
            del self.named_ids[next(iter(self.named_ids))]
        return contact


@dataclass(frozen=True, slots=True)
class DialOutcome:
    ended_at: float
    # Who answered, or why nobody did.
    peer_id: int | None
    failure: str | None = None


class Connections:
    def __init__(
        self,
        clock: Clock,
        effects: Effects,
        counters: Counter[str],
        build_hello: Callable[[Connection], Hello],
        start_traversal: Callable[[Contact], None],
        on_closed: Callable[[Connection, str | None], None],
    ) -> None:
        """`on_closed` gets each closed connection, and the address that has failed, if one has."""
        self._clock = clock
        self._effects = effects
        self._counters = counters
        self._build_hello = build_hello
        self._start_traversal = start_traversal
        self._on_closed = on_closed
        self.incompatible = IncompatiblePeers(clock)
        self.dials_from_punch_port = True
        # Above 1 in a group whose few owners each serve many members that cannot punch.
        self.min_timeout_factor = 1
        # The group's slow members, or all its members if this peer is one. Nobody's progress depends on a slow member.
        self.slow_peer_ids: Container[int] = ()
        # For each tunnel or relay, the connections that carry it. The core does not see that traffic on them.
        self._carrier_ids: dict[int, tuple[int, ...]] = {}
        self._relay_ids: set[int] = set()
        self._by_id: dict[int, Connection] = {}
        self._by_peer_id: dict[int, Connection] = {}
        self._dials: dict[str | None, Connection] = {}
        # Of dials by address, and of attempts through neighbors by peer id.
        self._outcomes: dict[str | int | None, DialOutcome] = {}
        # The connections that may be awaiting something, in a dict for its order.
        self._waiting: dict[Connection, None] = {}
        self._next_id = 1
        self._keepalive_at = self._resumed_at = clock.now
        self._slowest_round_trip_s = 0.0
        # The timeout grows while nobody answers, until the next measured round trip.
        self._backoff_timeout_s = 0.0

    def __iter__(self) -> Iterator[Connection]:
        """Iterate over one established connection for each peer."""
        return iter(list(self._by_peer_id.values()))

    def __len__(self) -> int:
        return len(self._by_peer_id)

    @property
    def timeouts(self) -> Timeouts:
        measured_s = max(tuning.TIMEOUT_ROUND_TRIP_FACTOR * self._slowest_round_trip_s, self._backoff_timeout_s)
        return Timeouts(self._clock.period_s, measured_s)

    @property
    def min_timeout_s(self) -> float:
        return self.timeouts.base_s

    @property
    def timeout_s(self) -> float:
        return self.timeouts.failure_s

    @property
    def uptime_s(self) -> float:
        """The time since this peer's last pause or sleep. A longer duration does not measure the network."""
        return self._clock.now - self._resumed_at

    @property
    def is_dialing(self) -> bool:
        return bool(self._dials)

    @property
    def is_congested(self) -> bool:
        """Whether a dial that can wait should, because its handshake would delay those that are under way."""
        return self.is_dialing and self._slowest_round_trip_s > self.timeouts.congested_round_trip_s

    @property
    def relay_count(self) -> int:
        return len(self._relay_ids)

    def get_dial(self, address: str | None) -> Connection | None:
        """Return the dial to `address` that is under way."""
        return self._dials.get(address)

    def is_opening(self, connection: Connection) -> bool:
        return connection.remote is None and connection.connection_id in self._by_id

    def get(self, connection_id: int) -> Connection | None:
        return self._by_id.get(connection_id)

    def get_by_peer_id(self, peer_id: int) -> Connection | None:
        return self._by_peer_id.get(peer_id)

    def find_carrier(self, tunnel: Connection) -> Connection | None:
        """Return the connection to the relay of `tunnel`."""
        return self._by_id.get(ids[0]) if (ids := self._carrier_ids.get(tunnel.connection_id)) else None

    def get_outcome(self, address: str | None) -> DialOutcome | None:
        return self._outcomes.get(address)

    def has_dial_failed(self, address: str | None) -> bool:
        """Return whether nobody answered the last dial to `address`."""
        return address in self._outcomes and self._outcomes[address].peer_id is None

    def has_failed(self, contact: Contact, since: float) -> bool:
        """Return whether `contact` is not connected, and has failed to answer on every route after `since`."""
        if contact.peer_id in self._by_peer_id:
            return False
        outcomes = map(self._outcomes.get, (contact.peer_id, contact.address or contact.peer_id))
        return all(each is not None and each.ended_at >= since and each.peer_id != contact.peer_id for each in outcomes)

    def connect(self, contact: Contact) -> Connection | None:
        """Return the connection to that peer. If there is none yet, start to connect and return None."""
        if (connection := self._by_peer_id.get(contact.peer_id)) is not None:
            return connection
        self.incompatible.observe_contact(contact)
        if contact.address is not None:
            self.dial(contact.address, contact.peer_id)
        if self._may_retry(contact.peer_id, contact.peer_id):
            self._start_traversal(contact)
        return None

    def dial(self, address: str, expected_peer_id: int | None = None) -> None:
        """Dial `address`, unless that is under way or has just been tried. A blocked address fails at once."""
        if address in self._dials or not self._may_retry(address, expected_peer_id):
            return
        if occupant := next((each for each in self if each.contact.address == address and not each.is_relayed), None):
            self._record_outcome(address, DialOutcome(self._clock.now, occupant.contact.peer_id))
            self.confirm_alive(occupant)
        elif self.incompatible.is_blocked(address):
            self.record_failure(address, self.incompatible.request_recheck(address))
        else:
            self._open_dial(address)

    def probe(self, address: str, *, from_punch_port: bool) -> None:
        connection = self._add(self._take_id(), None)
        connection.is_probe = True
        self._start_dial(connection, address, from_punch_port)

    def open_introduced(self, via: Connection, introduction: Introduction) -> Connection:
        """Punch, or open a tunnel through `via`."""
        connection, token, is_client = self._add(self._take_id(), None), introduction.token, introduction.is_initiator
        connection.is_outbound, connection.is_relayed = is_client, introduction.is_relayed
        connection.punch_addresses = introduction.punch_addresses
        connection.introduced_address = introduction.contact.address
        if introduction.is_relayed:
            self._carrier_ids[connection.connection_id] = (via.connection_id,)
            self._effects.openings.append(Tunnel(connection.connection_id, token, via.connection_id, is_client))
        else:
            addresses = (*introduction.punch_addresses, *filter(None, [introduction.lan_address]))
            self._effects.openings.append(Punch(connection.connection_id, token, addresses, is_client))
        if is_client:
            self.send(connection, self._build_hello(connection))
        return connection

    def start_relay(self, token: int, first: Connection, second: Connection) -> None:
        relay = Relay(self._take_id(), token, first.connection_id, second.connection_id)
        self._relay_ids.add(relay.connection_id)
        self._carrier_ids[relay.connection_id] = first.connection_id, second.connection_id
        self._effects.openings.append(relay)

    def end_relay(self, relay_id: int) -> None:
        if relay_id in self._relay_ids:
            self._relay_ids.remove(relay_id)
            del self._carrier_ids[relay_id]

    def accept(self, connection_id: int) -> Connection:
        return self._add(connection_id, None)

    def register(self, connection: Connection, contact: Contact, own_peer_id: int) -> bool:
        """Record who is at the other end. Return False if the connection is a duplicate, and has been closed."""
        connection.remote = contact
        self._outcomes.pop(contact.peer_id, None)
        if connection.dialed_address is not None:
            del self._dials[connection.dialed_address]
            self._record_outcome(connection.dialed_address, DialOutcome(self._clock.now, contact.peer_id))
            self._observe_round_trip(min(self._clock.now - connection.opened_at, self.uptime_s))
        other = self._by_peer_id.get(contact.peer_id)
        # Of two simultaneous dials, both ends keep that of the lower id. Otherwise the older connection is dead.
        is_crossed = (
            other is not None
            and other.contact.incarnation == contact.incarnation
            and other.is_outbound != connection.is_outbound
            and other.opened_at > connection.opened_at - self.timeout_s
        )
        if is_crossed and connection.is_outbound != (own_peer_id < contact.peer_id):
            self.close(connection)
            return False
        self._by_peer_id[contact.peer_id] = connection
        if other is not None:
            self.close(other)
        return True

    def send(self, connection: Connection, message: Message, *, resets_idle_time: bool = True) -> None:
        if resets_idle_time:
            connection.used_at = self._clock.now
        self._effects.sends.append((connection.connection_id, message))

    def broadcast(self, message: Message, *, includes_dials: bool = False) -> None:
        dials = [each for each in self._waiting if each.remote is None and each.is_outbound and not each.is_probe]
        for connection in (*self, *(dials if includes_dials else ())):
            self.send(connection, message)

    def send_request(
        self, connection: Connection, message: Message, key: Hashable, via: Connection | None = None
    ) -> None:
        """Send `message`. `key` stays in `connection.requests` until `complete_request`, or until it is found lost."""
        self._start_waiting(connection)
        connection.requests[key] = self._clock.now
        self.send(via or connection, message)

    def complete_request(self, connection: Connection, key: Hashable) -> float | None:
        """End a request and return its duration, or None if the reply is a duplicate or comes too late."""
        if (sent_at := connection.requests.pop(key, None)) is None:
            return None
        # The duration may include a payload, so it can only lower the estimate.
        self._observe_round_trip(min(self._clock.now - sent_at, self._slowest_round_trip_s))
        return self._clock.now - sent_at

    def confirm_alive(self, connection: Connection) -> bool:
        """Return whether the other end has just been heard. If not, ping it, so that it soon will have been."""
        if self._clock.now - connection.heard_at <= self.timeouts.recently_heard_s:
            return True
        self.ping(connection)
        return False

    def ping(self, connection: Connection, silent_since: float = math.inf) -> None:
        """Find out whether the other end is alive, within the timeout from now or from `silent_since`."""
        now = self._clock.now
        if connection.ping_sent_at is None or self._clock.is_due(connection.ping_sent_at + 2 * self.timeout_s):
            self._start_waiting(connection)
            connection.silent_since = min(connection.silent_since, max(silent_since, now - self.timeouts.request_s))
            connection.ping_sent_at = now
            connection.ping_number += 1
            self.send(connection, Ping(connection.ping_number, is_reply=False), resets_idle_time=False)

    def handle_ping(self, connection: Connection, ping: Ping) -> None:
        if not ping.is_reply:
            self.send(connection, Ping(ping.number, is_reply=True), resets_idle_time=False)
        elif ping.number == connection.ping_number and (ping_sent_at := connection.ping_sent_at) is not None:
            connection.ping_sent_at = None
            connection.requests = {key: time for key, time in connection.requests.items() if time >= ping_sent_at}
            if connection.progressed_at < ping_sent_at:
                self._observe_round_trip(min(self._clock.now - ping_sent_at, self.uptime_s))

    def record_message(self, connection: Connection, *, resets_idle_time: bool = True) -> None:
        connection.heard_at = connection.silent_since = self._clock.now
        if resets_idle_time:
            connection.used_at = self._clock.now

    def record_progress(self, connection: Connection, *, is_inbound: bool) -> None:
        """Note that a large message is moving. Socket buffers hide that from its sender, which is therefore told."""
        self.record_message(connection)
        connection.progressed_at = now = self._clock.now
        if is_inbound and now - connection.progress_sent_at >= tuning.MIN_TIMEOUT_S / 4:
            connection.progress_sent_at = now
            self.send(connection, Progress())

    def close(self, connection: Connection, failure: str | None = None) -> None:
        if connection.connection_id in self._by_id:
            self._effects.closes.append(connection.connection_id)
            self.remove(connection, failure)

    def close_all(self) -> None:
        """Make every partner read a new Hello."""
        for connection in list(self._by_id.values()):
            self.close(connection)
        self._outcomes.clear()

    def remove(self, connection: Connection, failure: str | None) -> None:
        """Forget a connection that the driver has already closed."""
        del self._by_id[connection.connection_id]
        self._waiting.pop(connection, None)
        for carrier_id in self._carrier_ids.pop(connection.connection_id, ()):
            if failure is not None and (carrier := self._by_id.get(carrier_id)) is not None:
                self.ping(carrier)
        address = connection.dialed_address if connection.remote is None else connection.remote.address
        if connection.remote is None:
            self._dials.pop(address, None)
            self._counters["dials_failed"] += address is not None and failure is not None
        elif self._by_peer_id.get(connection.remote.peer_id) is connection:
            del self._by_peer_id[connection.remote.peer_id]
        if failure is not None and address is not None:
            self.record_failure(address, failure)
        if failure is not None and connection.remote is not None:
            # A peer that falls silent counts as failed on every route, so that failover waits for no relay.
            self.record_failure(connection.remote.peer_id, failure)
        self._on_closed(connection, None if failure is None else address)
        connection.requests.clear()

    def record_failure(self, address_or_peer_id: str | int, reason: str) -> None:
        self._record_outcome(address_or_peer_id, DialOutcome(self._clock.now, None, reason))

    def extend_deadlines(self, duration_s: float) -> None:
        """Hold nobody's silence against it for a time in which this peer did not run."""
        self._observe_round_trip(min(duration_s, self.timeouts.request_s))
        self._resumed_at = self._clock.now
        for connection in self._waiting:
            connection.silent_since = min(self._clock.now, connection.silent_since + duration_s)

    def advance(self) -> None:
        clock, timeout_s = self._clock, self.timeout_s
        if self.dials_from_punch_port and self._by_peer_id and clock.is_due(self._keepalive_at):
            self._renew_mappings()
        if (address := self.incompatible.take_due_address(is_isolated=not self)) and address not in self._dials:
            self._open_dial(address)
        for connection in list(self._waiting):
            if not self._is_waiting(connection):
                self._waiting.pop(connection, None)
            elif clock.is_due(connection.silent_since + self._extend_timeout(connection, timeout_s)):
                self._counters["timeouts"] += 1
                # If nobody else has answered either, it may be this peer's own link that is slow.
                if all(each.heard_at <= connection.silent_since for each in self):
                    self._backoff_timeout_s = _BACKOFF_FACTOR * timeout_s
                self._handle_timeout(connection, timeout_s)
            elif connection.requests and clock.is_due(min(connection.requests.values()) + timeout_s / 2):
                self.ping(connection)

    def start_round(self) -> None:
        clock = self._clock
        cutoff = clock.now - max(tuning.MIN_IDLE_TIMEOUT_S, tuning.IDLE_TIMEOUT_ROUNDS * clock.period_s)
        carrier_ids = {carrier_id for ids in self._carrier_ids.values() for carrier_id in ids}
        for connection in self:
            if connection.used_at >= cutoff or self._is_waiting(connection):
                continue
            if connection.connection_id in carrier_ids:
                self.ping(connection)
            else:
                self.close(connection)

    def _handle_timeout(self, connection: Connection, timeout_s: float) -> None:
        """A handshake counts as failed but continues, since repeating it would only add to the other end's load."""
        clock, failure = self._clock, f"no answer within {timeout_s:.3g} s"
        may_continue = clock.now < connection.opened_at + tuning.HANDSHAKE_ROUNDS * clock.period_s
        if connection.remote is None and connection.has_reached_host and may_continue:
            if connection.dialed_address:
                self.record_failure(connection.dialed_address, failure)
            connection.silent_since = clock.now
            clock.schedule(clock.now + timeout_s)
        else:
            self.close(connection, failure)

    def _extend_timeout(self, connection: Connection, timeout_s: float) -> float:
        """Publishes fill a relay's or a slow member's link at one moment, before any round trip has measured that."""
        if connection.dialed_address and connection.remote is None and not connection.has_reached_host:
            # A device that has been offline must soon dial again.
            return min(timeout_s, self.timeouts.max_dial_s)
        carrier = self.find_carrier(connection) or connection
        factor = 1 + max(self.relay_count, carrier.relay_count) // tuning.RELAYS_PER_TIMEOUT
        is_slow = connection.remote is not None and connection.remote.peer_id in self.slow_peer_ids
        factor = max(factor, self.min_timeout_factor)
        return factor * timeout_s + is_slow * tuning.SLOW_MEMBER_ROUNDS * self._clock.period_s

    def _renew_mappings(self) -> None:
        """Ping the silent connections, which a NAT would otherwise forget without telling either end."""
        self._keepalive_at = self._clock.now + tuning.KEEPALIVE_S / 5
        self._clock.schedule(self._keepalive_at)
        for connection in self:
            if not connection.is_relayed and connection.heard_at + tuning.KEEPALIVE_S < self._keepalive_at:
                self.ping(connection)

    def _may_retry(self, key: str | int, expected_peer_id: int | None) -> bool:
        if (outcome := self._outcomes.get(key)) is None:
            return True
        was_answered = outcome.peer_id is not None and expected_peer_id in (None, outcome.peer_id)
        return self._clock.is_due(outcome.ended_at + self._clock.retry_s * (1 if was_answered else 4))

    def _take_id(self) -> int:
        self._next_id += 1
        return self._next_id - 1

    def _open_dial(self, address: str) -> None:
        self._dials[address] = self._add(self._take_id(), address)
        self._start_dial(self._dials[address], address, self.dials_from_punch_port)

    def _start_dial(self, connection: Connection, address: str, from_punch_port: bool) -> None:
        connection.is_outbound, connection.is_from_punch_port = True, from_punch_port
        self._effects.openings.append(Dial(connection.connection_id, address, from_punch_port))
        self._counters["dials"] += 1
        self.send(connection, self._build_hello(connection))

    def _is_waiting(self, connection: Connection) -> bool:
        return bool(connection.requests) or connection.ping_sent_at is not None or connection.remote is None

    def _start_waiting(self, connection: Connection) -> None:
        if not self._is_waiting(connection):
            connection.silent_since = self._clock.now
        if connection.connection_id in self._by_id:
            self._waiting[connection] = None
        self._clock.schedule(self._clock.now + self.timeouts.request_s)

    def _observe_round_trip(self, duration_s: float) -> None:
        self._slowest_round_trip_s = max(self._slowest_round_trip_s * _ROUND_TRIP_DECAY, duration_s)
        self._backoff_timeout_s = 0.0

    def _record_outcome(self, address: str | int, outcome: DialOutcome) -> None:
        self._outcomes.pop(address, None)
        self._outcomes[address] = outcome
        if len(self._outcomes) > _MAX_OUTCOME_COUNT:
            del self._outcomes[next(iter(self._outcomes))]

    def _add(self, connection_id: int, address: str | None) -> Connection:
        now = self._clock.now
        connection = self._by_id[connection_id] = Connection(connection_id, address, now, now, now, now)
        self._start_waiting(connection)
        return connection
