"""The table of connections: opening, finding, using and closing them. The layers above reach peers only through it.

Iteration and `len` omit dedicated seeds, which only the overlay and signed documents use.
`Dials` has the outcomes of past attempts, and `Requests` the replies that are awaited.
"""

import math
from collections import Counter
from collections.abc import Hashable, Iterator
from dataclasses import dataclass, replace
from itertools import islice
from typing import Any

from pushsum.base import tuning
from pushsum.base.contacts import Contact
from pushsum.base.hosts import is_loopback, is_wildcard, join_address, split_address
from pushsum.base.limits import BoundedDict
from pushsum.errors import ProtocolError
from pushsum.overlay.clock import Clock
from pushsum.overlay.connection import Connection
from pushsum.overlay.dials import Dials
from pushsum.overlay.effects import Dial, Effects, Punch, Relay, Tunnel
from pushsum.overlay.handshake import Handshake
from pushsum.overlay.incarnations import Incarnations, Verdict
from pushsum.overlay.incompatible_peers import IncompatiblePeers
from pushsum.overlay.requests import Requests
from pushsum.overlay.timeouts import Timeouts
from pushsum.wire.messages import (
    Addresses,
    BudgetNotice,
    Introduction,
    Keepalive,
    KeepaliveReply,
    Message,
    PeerIdConflict,
    Progress,
)
from pushsum.wire.versions import IncompatibleProtocolError

__all__ = ["AddressFailed", "Connection", "Connections", "Contact", "RouteRequested"]

_KEEPALIVE = "keepalive"
_MAX_HEARD_PEER_COUNT = 4096


@dataclass(frozen=True, slots=True)
class RouteRequested:
    """A component needs a connection to `contact`, which only a route through neighbors may provide."""

    contact: Contact


@dataclass(frozen=True, slots=True)
class AddressFailed:
    address: str
    is_incompatible: bool


ConnectionEvent = RouteRequested | AddressFailed


class Connections:
    def __init__(
        self, clock: Clock, effects: Effects[Any], counters: Counter[str], handshake: Handshake, is_seed: bool = False
    ) -> None:
        self._clock = clock
        self._effects = effects
        self._counters = counters
        self._handshake = handshake
        # Whether this peer is a dedicated seed.
        self.is_seed = is_seed
        self._events: list[ConnectionEvent] = []
        self.incompatible = IncompatiblePeers(clock)
        self._incarnations = Incarnations()
        self.dials = Dials(clock)
        self.requests = Requests(clock, effects)
        # What this peer has announced about itself.
        self.addresses = Addresses()
        # The routes through neighbors that are under way. Written by `Traversal`.
        self.route_count = 0
        self._avoids_relaying = False
        # For each tunnel or relay, the connections that carry it. The core does not see that traffic on them.
        self._carrier_ids: dict[int, tuple[int, ...]] = {}
        self._relay_ids: set[int] = set()
        self._by_id: dict[int, Connection] = {}
        self._by_peer_id: dict[int, Connection] = {}
        # Those of `_by_peer_id` that lead to dedicated seeds.
        self._seeds: dict[int, Connection] = {}
        self.removed_count = 0
        # By peer id, the last message on a connection that has been closed.
        self._heard_at = BoundedDict[int, float](_MAX_HEARD_PEER_COUNT)
        self._started_at = clock.now
        self._next_id = 1
        self._keepalive_at = clock.now

    def __iter__(self) -> Iterator[Connection]:
        """Iterate over one established connection for each peer that is not a dedicated seed."""
        return iter([each for each in self._by_peer_id.values() if not each.is_seed])

    def __len__(self) -> int:
        return len(self._by_peer_id) - len(self._seeds)

    @property
    def timeouts(self) -> Timeouts:
        return self.requests.timeouts

    @property
    def uptime_s(self) -> float:
        return self.requests.uptime_s

    @property
    def dials_from_punch_port(self) -> bool:
        return self.addresses.public is None

    @property
    def load(self) -> int:
        """What other peers compare when they choose a relay or a rendezvous."""
        return len(self._by_peer_id) + tuning.FULL_LOAD * self._avoids_relaying

    @property
    def is_dialing(self) -> bool:
        return bool(self.dials)

    @property
    def is_congested(self) -> bool:
        """Whether a dial that can wait should, because its handshake would delay those that are under way."""
        return (self.is_dialing and self.requests.has_slow_round_trips) or not self.has_handshake_budget

    @property
    def has_handshake_budget(self) -> bool:
        """Whether this peer is not overloaded, or has few enough open handshakes for one that is optional."""
        if (factor := self.requests.overload_factor) == 1:
            return True
        # An older dial that has not reached its host costs nothing, and must not delay the dial to a running peer.
        cutoff = self._clock.now - self.timeouts.base_s
        opening = (each for each in self.requests.list_watched() if each.remote is None)
        handshake_count = sum(each.has_reached_host or each.opened_at > cutoff for each in opening)
        route_count = self.route_count + sum(isinstance(each, RouteRequested) for each in self._events)
        return max(handshake_count, route_count) * factor**2 < tuning.MAX_HANDSHAKE_COUNT

    @property
    def relay_count(self) -> int:
        return len(self._relay_ids)

    @property
    def relay_load(self) -> int:
        """`relay_count` on the scale of a member, for which MAX_RELAY_COUNT is full."""
        max_count = tuning.MAX_SEED_RELAY_COUNT if self.is_seed else tuning.MAX_RELAY_COUNT
        return self.relay_count * tuning.MAX_RELAY_COUNT // max_count

    def list_all(self) -> list[Connection]:
        """Return the established connections, those to dedicated seeds included."""
        return list(self._by_peer_id.values())

    def has_heard_since(self, time: float) -> bool:
        """Return whether a message has come since `time` on a connection that is open, other than to a seed."""
        return any(each.heard_at >= time and not each.is_seed for each in self._by_peer_id.values())

    def list_newest(self) -> list[Connection]:
        """Return the connections to members, or only the newest ones if this peer is crowded."""
        newest = islice(reversed(self._by_peer_id.values()), tuning.CROWDED_CONNECTION_COUNT)
        return [each for each in newest if not each.is_seed]

    def list_seeds(self) -> list[Connection]:
        return list(self._seeds.values())

    def find_seed(self, address: str) -> Connection | None:
        """Return the connection to the dedicated seed that has last answered at `address`, under any name."""
        if (outcome := self.dials.get_outcome(address)) is not None and outcome.peer_id in self._seeds:
            return self._seeds[outcome.peer_id]
        return next((each for each in self._seeds.values() if each.contact.address == address), None)

    def resolve_contact(self, contact: Contact, sender: Connection) -> Contact:
        """Return `contact`, which `sender` has named, with the address that is valid from this peer."""
        if (contact.peer_id, contact.incarnation) == (sender.contact.peer_id, sender.contact.incarnation):
            return sender.contact
        if contact.address is None:
            sender.named_at.put(contact.peer_id, self._clock.now)
        try:
            return self.translate_loopback(contact, sender)
        except ProtocolError:
            # Replies are read outside any message's handler. The dial to a malformed address fails instead.
            return contact

    def take_events(self) -> list[ConnectionEvent]:
        """Return the events since the last call, oldest first."""
        events, self._events = self._events, []
        return events

    def is_opening(self, connection: Connection) -> bool:
        return connection.remote is None and connection.connection_id in self._by_id

    def get(self, connection_id: int) -> Connection | None:
        return self._by_id.get(connection_id)

    def get_by_peer_id(self, peer_id: int) -> Connection | None:
        return self._by_peer_id.get(peer_id)

    def get_by_contact(self, contact: Contact) -> Connection | None:
        """Return the connection to `contact`, or None if there is none to that incarnation of the peer."""
        connection = self._by_peer_id.get(contact.peer_id)
        return connection if connection is not None and connection.contact.incarnation == contact.incarnation else None

    def find_carrier(self, tunnel: Connection) -> Connection | None:
        """Return the connection to the relay of `tunnel`."""
        return self._by_id.get(ids[0]) if (ids := self._carrier_ids.get(tunnel.connection_id)) else None

    @property
    def run_time_s(self) -> float:
        return self._clock.now - self._started_at

    def get_silence_s(self, peer_id: int) -> float:
        """Return the time since the last message of `peer_id`. That is not saved, so it is at most this run's time."""
        connection = self._by_peer_id.get(peer_id)
        return self._clock.now - (connection.heard_at if connection else self._heard_at.get(peer_id, self._started_at))

    def has_failed(self, contact: Contact, since: float) -> bool:
        """Return whether `contact` is not connected, and has failed to answer on every route after `since`."""
        return contact.peer_id not in self._by_peer_id and self.dials.has_every_route_failed(contact, since)

    def translate_loopback(self, contact: Contact, sender: Connection) -> Contact:
        """Return `contact`, with the host of `sender` in place of a loopback host that is not this machine's."""
        address, own_address, remote_host = contact.address, self.addresses.public, sender.remote_host
        if address is None or sender.contact.address is None or remote_host is None or is_loopback(remote_host):
            return contact
        host, port = split_address(address)
        if not is_loopback(host):
            return contact
        outcome = self.dials.get_outcome(address)
        has_answered = outcome is not None and outcome.peer_id == contact.peer_id
        is_local_peer = own_address and not is_wildcard(own_address) and is_loopback(split_address(own_address)[0])
        if has_answered or is_local_peer:
            return contact
        return replace(contact, address=join_address(split_address(sender.contact.address)[0], port))

    def connect(self, contact: Contact) -> Connection | None:
        """Return the connection to `contact`. If there is none yet, start to connect and return None."""
        if (connection := self._by_peer_id.get(contact.peer_id)) is not None:
            return connection
        self.incompatible.observe_contact(contact)
        if contact.address is not None:
            self.dial(contact.address, contact.peer_id)
        if self._may_retry(contact.peer_id, contact.peer_id):
            self._events.append(RouteRequested(contact))
        return None

    def dial(self, address: str, expected_peer_id: int | None = None) -> None:
        """Dial `address`, unless that is under way or has just been tried. A blocked address fails at once."""
        if self.dials.get(address) or not self._may_retry(address, expected_peer_id):
            return
        occupants = (each for each in self._by_peer_id.values() if each.contact.address == address)
        if occupant := next((each for each in occupants if not each.is_relayed), None):
            self.dials.record_answer(address, occupant.contact.peer_id)
            self.confirm_alive(occupant)
        elif self.incompatible.is_blocked(address):
            self.dials.record_failure(address, self.incompatible.request_recheck(address))
        else:
            self._open_dial(address)

    def redial_other_hosts(self, connection: Connection) -> bool:
        """Replace `connection`, which has reached this peer itself, if its host name may have other IP addresses."""
        address, host = connection.dialed_address, connection.remote_host
        if address is None or host is None or not self.dials.record_own_host(address, host):
            return False
        self.close(connection)
        self._open_dial(address)
        return True

    def probe(self, address: str, *, from_punch_port: bool) -> None:
        connection = self._add(self._take_id(), None)
        connection.is_probe = True
        self._start_dial(connection, address, from_punch_port)

    def open_introduced(self, via: Connection, introduction: Introduction) -> Connection:
        """Punch, or open a tunnel through `via`."""
        connection, token, is_client = self._add(self._take_id(), None), introduction.token, introduction.is_initiator
        connection.is_outbound, connection.is_relayed = is_client, introduction.is_relayed
        connection.punch_addresses = introduction.punch_addresses
        connection.introduced_address = self.translate_loopback(introduction.contact, via).address
        if introduction.is_relayed:
            self._carrier_ids[connection.connection_id] = (via.connection_id,)
            self._effects.openings.append(Tunnel(connection.connection_id, token, via.connection_id, is_client))
        else:
            addresses = (*introduction.punch_addresses, *filter(None, [introduction.lan_address]))
            self._effects.openings.append(Punch(connection.connection_id, token, addresses, is_client))
        if is_client:
            self.send_hello(connection)
        return connection

    def start_relay(self, token: int, first: Connection, second: Connection) -> None:
        relay = Relay(self._take_id(), token, first.connection_id, second.connection_id)
        self._relay_ids.add(relay.connection_id)
        self._carrier_ids[relay.connection_id] = first.connection_id, second.connection_id
        self._effects.openings.append(relay)
        # A client sends no Hello, and its download through the relay is no silence.
        if first.remote is None:
            self.requests.unwatch(first)

    def end_relay(self, relay_id: int) -> None:
        if relay_id in self._relay_ids:
            self._relay_ids.remove(relay_id)
            if (first := self._by_id.get(self._carrier_ids.pop(relay_id)[0])) is not None and first.remote is None:
                self.close(first)

    def accept(self, connection_id: int) -> Connection:
        return self._add(connection_id, None)

    def register(self, connection: Connection, contact: Contact, own_peer_id: int) -> bool:
        """Record `contact` as the other end. Return False if `connection` is a duplicate, and has been closed."""
        connection.remote = contact
        self.dials.record_success(connection)
        if connection.is_outbound:
            self.requests.record_handshake(connection)
        other = self._by_peer_id.get(contact.peer_id)
        # Of two simultaneous dials, both ends keep that of the lower id. Otherwise the older connection is dead.
        is_crossed = (
            other is not None
            and other.contact.incarnation == contact.incarnation
            and other.is_outbound != connection.is_outbound
            and other.opened_at > connection.opened_at - self.timeouts.failure_s
        )
        is_duplicate = is_crossed and connection.is_outbound != (own_peer_id < contact.peer_id)
        if is_duplicate or (other is not None and not self._admit_incarnation(connection, other)):
            self.close(connection)
            return False
        self._by_peer_id[contact.peer_id] = connection
        self._seeds.pop(contact.peer_id, None)
        if connection.is_seed:
            self._seeds[contact.peer_id] = connection
        if other is not None:
            self.close(other)
        return True

    def send(self, connection: Connection, message: Message, *, resets_idle_time: bool = True) -> None:
        if resets_idle_time:
            connection.used_at = self._clock.now
        self._effects.sends.append((connection.connection_id, message))

    def send_hello(self, connection: Connection) -> None:
        self.send(connection, self._handshake.build_hello(connection, self.addresses, self.load))
        if self._handshake.has_budget and not connection.is_probe:
            self.send(connection, BudgetNotice())

    def broadcast(self, message: Message) -> None:
        for connection in self.list_all():
            self.send(connection, message)

    def announce_addresses(self, addresses: Addresses) -> None:
        """Make `addresses` this peer's own. If they are new, send them to every peer that has had its Hello."""
        if addresses != self.addresses:
            self.addresses = addresses
            self.requests.overload.rendezvous = addresses.rendezvous
            self.broadcast(addresses)
            for connection in self._by_id.values():
                if connection.remote is None and connection.is_outbound and not connection.is_probe:
                    self.send(connection, addresses)

    def send_request(
        self, connection: Connection, message: Message, key: Hashable, via: Connection | None = None
    ) -> None:
        """Send `message`. `key` stays in `connection.requests` until `complete_request`, or until it is found lost."""
        self.requests.start(connection, key)
        self.send(via or connection, message)

    def complete_request(self, connection: Connection, key: Hashable) -> float | None:
        """End a request and return its duration, or None if the reply is a duplicate or comes too late."""
        return self.requests.complete(connection, key)

    def send_keepalive(self, connection: Connection) -> None:
        """Keep both ends from closing `connection` as idle, which a ping does not, and learn the other end's load."""
        if _KEEPALIVE not in connection.requests:
            self.send_request(connection, Keepalive(), _KEEPALIVE)

    def handle_keepalive(self, connection: Connection, message: Keepalive | KeepaliveReply) -> None:
        if isinstance(message, Keepalive):
            self.send(connection, KeepaliveReply(self.load, self.relay_load))
        else:
            self.complete_request(connection, _KEEPALIVE)
            connection.load, connection.relay_count = message.load, message.relay_count

    def confirm_alive(self, connection: Connection) -> bool:
        """Return whether the other end has just been heard. If not, ping it, so that it soon will have been."""
        if self._clock.now - connection.heard_at <= self.timeouts.recently_heard_s:
            return True
        self.ping(connection)
        return False

    def ping(self, connection: Connection, silent_since: float = math.inf) -> None:
        """Find out whether the other end is alive, within the timeout from now or from `silent_since`."""
        self.requests.ping(connection, silent_since)

    def record_message(self, connection: Connection, *, resets_idle_time: bool = True) -> None:
        connection.heard_at = connection.silent_since = self._clock.now
        if resets_idle_time:
            connection.used_at = self._clock.now

    def record_progress(self, connection: Connection, *, is_inbound: bool) -> None:
        """Record that a large message is moving. If it `is_inbound`, tell its sender, from whom buffers hide that."""
        self.record_message(connection)
        connection.progressed_at = now = self._clock.now
        if is_inbound and connection.progress_bucket.try_take(now, tuning.PROGRESS_INTERVAL_S):
            self.send(connection, Progress())

    def close(self, connection: Connection, failure: str | None = None) -> None:
        if connection.connection_id in self._by_id:
            self._effects.closes.append(connection.connection_id)
            self.remove(connection, failure)

    def refuse(self, connection: Connection, error: ProtocolError) -> None:
        """Close `connection` because of `error`. An incompatible protocol also blocks the address that was dialed."""
        if isinstance(error, IncompatibleProtocolError):
            self.incompatible.record_refusal(connection.dialed_address, error)
            connection.is_incompatible = True
        self._handshake.record_refusal(connection, error)
        self.close(connection, str(error))

    def close_all(self) -> None:
        """Close every connection and forget past failures, so that every partner reads a new Hello."""
        for connection in list(self._by_id.values()):
            self.close(connection)
        self.dials.clear_outcomes()
        self._events = [each for each in self._events if not isinstance(each, RouteRequested)]

    def remove(self, connection: Connection, failure: str | None) -> None:
        """Forget `connection`, which the driver has closed. A `failure` marks its address and peer as failed."""
        del self._by_id[connection.connection_id]
        self.removed_count += 1
        self.requests.unwatch(connection)
        for carrier_id in self._carrier_ids.pop(connection.connection_id, ()):
            if failure is not None and (carrier := self._by_id.get(carrier_id)) is not None:
                self.ping(carrier)
        address = connection.dialed_address if connection.remote is None else connection.remote.address
        if connection.remote is None:
            self.dials.remove(connection)
            self._counters["dials_failed"] += address is not None and failure is not None
        elif self._by_peer_id.get(connection.remote.peer_id) is connection:
            del self._by_peer_id[connection.remote.peer_id]
            self._seeds.pop(connection.remote.peer_id, None)
            self._heard_at.put(connection.remote.peer_id, connection.heard_at)
        if failure is not None and address is not None:
            self.dials.record_failure(address, failure)
            self._events.append(AddressFailed(address, connection.is_incompatible))
        if failure is not None and connection.remote is not None:
            # A peer that falls silent counts as failed on every route, so that failover waits for no relay.
            self.dials.record_failure(connection.remote.peer_id, failure)
        connection.requests.clear()

    def advance(self, *, avoids_relaying: bool) -> None:
        """Send the pings that are due, and close what has timed out. `avoids_relaying` makes `load` full."""
        self._avoids_relaying = avoids_relaying
        clock, timeouts = self._clock, self.timeouts
        if self.dials_from_punch_port and self._by_peer_id and clock.is_due(self._keepalive_at):
            self._renew_mappings()
        if (address := self.incompatible.take_due_address(is_isolated=not self._by_peer_id)) and not self.dials.get(
            address
        ):
            self._open_dial(address)
        for connection in self.requests.list_watched():
            if not connection.is_waiting or connection.connection_id not in self._by_id:
                self.requests.unwatch(connection)
            elif clock.is_due(connection.silent_since + self._compute_timeout_s(connection, timeouts)):
                self._counters["timeouts"] += 1
                # If nobody else has answered either, it may be this peer's own link that is slow.
                if all(each.heard_at <= connection.silent_since for each in self._by_peer_id.values()):
                    self.requests.back_off(timeouts.failure_s)
                self._handle_timeout(connection, timeouts.failure_s)
            elif connection.requests and clock.is_due(min(connection.requests.values()) + timeouts.request_s):
                self.ping(connection)

    def start_round(self) -> None:
        clock = self._clock
        self.requests.start_round()
        idle_timeout_s = max(tuning.MIN_IDLE_TIMEOUT_S, tuning.IDLE_TIMEOUT_ROUNDS * clock.period_s)
        cutoff = clock.now - idle_timeout_s * self.requests.overload_factor
        carrier_ids = {carrier_id for ids in self._carrier_ids.values() for carrier_id in ids}
        is_crowded = len(self) > tuning.CROWDED_CONNECTION_COUNT and not self.is_seed
        crowded_cutoff = clock.now - max(tuning.MIN_IDLE_TIMEOUT_S / 2, clock.period_s) if is_crowded else cutoff
        for connection in self.list_all():
            is_replaceable = connection.contact.address and not (
                connection.is_linked or connection.is_relayed or connection.is_seed
            )
            if connection.used_at >= (crowded_cutoff if is_replaceable else cutoff) or connection.is_waiting:
                continue
            if connection.connection_id in carrier_ids:
                self.ping(connection)
            else:
                self.close(connection)

    def _admit_incarnation(self, connection: Connection, present: Connection) -> bool:
        """Return whether `connection` may replace `present`, which has the same peer id."""
        if connection.contact.incarnation == present.contact.incarnation:
            return True
        if (verdict := self._incarnations.decide_replacement(present, connection.contact)) is Verdict.CONFLICT:
            self.send(connection, PeerIdConflict(present.contact.incarnation))
        self.ping(present if verdict is Verdict.WAIT else connection)
        return verdict is not Verdict.WAIT

    def _may_retry(self, address_or_peer_id: str | int, expected_peer_id: int | None) -> bool:
        """Return `Dials.may_retry`. After a failure, overload lengthens the interval and limits the handshakes."""
        if not self.dials.may_retry(address_or_peer_id, expected_peer_id):
            return False
        if (outcome := self.dials.get_outcome(address_or_peer_id)) is None or outcome.peer_id is not None:
            return True
        interval_s = self._clock.failure_retry_s * self.requests.overload_factor
        return self._clock.is_due(outcome.ended_at + interval_s) and self.has_handshake_budget

    def _handle_timeout(self, connection: Connection, timeout_s: float) -> None:
        """Record that `connection` has failed after `timeout_s`, and close it unless it is in its handshake.

        Repeating a handshake would only add to the other end's load.
        """
        clock, failure = self._clock, f"no answer within {timeout_s:.3g} s"
        is_overloaded = self.requests.compute_overload_s(connection) > 0
        round_count = tuning.OVERLOAD_HANDSHAKE_ROUNDS if is_overloaded else tuning.HANDSHAKE_ROUNDS
        may_continue = clock.now < connection.opened_at + round_count * clock.period_s
        if connection.remote is None and (connection.has_reached_host or connection.remote_host) and may_continue:
            if connection.dialed_address:
                self.dials.record_failure(connection.dialed_address, failure)
            connection.silent_since = clock.now
            clock.schedule(clock.now + timeout_s)
        else:
            self.close(connection, failure)

    def _compute_timeout_s(self, connection: Connection, timeouts: Timeouts) -> float:
        """Return `timeouts.failure_s` plus the queue of a busy relay on the path of `connection`.

        A block fills a relay's link at one moment, before any round trip has measured that. A dial has no path yet.
        Overload can make the result longer.
        """
        if connection.dialed_address and connection.remote is None and not connection.has_reached_host:
            return min(timeouts.failure_s, timeouts.max_dial_s)
        carrier = self.find_carrier(connection) or connection
        relay_count = max(self.relay_load, carrier.relay_count)
        relay_queue_s = relay_count // tuning.RELAYS_PER_TIMEOUT * timeouts.failure_s
        overload_s = self.requests.compute_overload_s(connection, carrier)
        max_extension_s = tuning.MAX_SILENCE_EXTENSION_ROUNDS * self._clock.period_s
        silence_s = timeouts.base_s + overload_s + min(tuning.SILENCE_EXTENSION_FACTOR * overload_s, max_extension_s)
        timeout_s = max(silence_s, timeouts.failure_s + relay_queue_s)
        is_due = self._clock.now >= connection.silent_since + timeout_s
        # No other peer could take over, and a new handshake would wait for the same process.
        return timeout_s + timeouts.last_connection_s if is_due and self._is_last_connection(carrier) else timeout_s

    def _is_last_connection(self, connection: Connection) -> bool:
        """Return whether this peer is behind NAT, and `connection` leads to its rendezvous and carries all others."""
        if connection.remote is None or connection.dialed_address is None or self.addresses.rendezvous is None:
            return False
        return all(each is connection or each.is_relayed for each in self._by_peer_id.values())

    def _renew_mappings(self) -> None:
        """Ping the silent connections, which a NAT would otherwise forget without telling either end."""
        self._keepalive_at = self._clock.now + tuning.KEEPALIVE_S / 5
        self._clock.schedule(self._keepalive_at)
        for connection in self.list_all():
            if not connection.is_relayed and connection.heard_at + tuning.KEEPALIVE_S < self._keepalive_at:
                self.ping(connection)

    def _take_id(self) -> int:
        self._next_id += 1
        return self._next_id - 1

    def _open_dial(self, address: str) -> None:
        connection = self._add(self._take_id(), address)
        self.dials.add(connection)
        self._start_dial(connection, address, self.dials_from_punch_port)

    def _start_dial(self, connection: Connection, address: str, from_punch_port: bool) -> None:
        connection.is_outbound, connection.is_from_punch_port = True, from_punch_port
        self._effects.openings.append(
            Dial(connection.connection_id, address, from_punch_port, self.dials.get_own_hosts(address))
        )
        self._counters["dials"] += 1
        self.send_hello(connection)

    def _add(self, connection_id: int, address: str | None) -> Connection:
        now = self._clock.now
        connection = self._by_id[connection_id] = Connection(connection_id, address, now, now, now, now)
        self.requests.watch(connection)
        return connection
