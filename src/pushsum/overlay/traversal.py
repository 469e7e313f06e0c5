"""Connecting to a peer that cannot be dialed: by punching, or else through a relay.

    initiator -- RouteRequest ---------> some neighbors: who is connected to that peer, and how loaded?
    initiator -- IntroductionRequest --> one of them -- Introduction --> both ends, which punch or open a tunnel

Reachability is not transitive, so a public peer whose dial fails or stalls gets a relay too. If no neighbor is
connected to it, the request asks for a chain of relays; see `introducer.py`.
"""

import enum
import math
import random
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field

from pushsum.base import tuning
from pushsum.ledger.shares import Contact
from pushsum.ledger.state import PeerState
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connection, Connections
from pushsum.overlay.introducer import Introducer, find_known_address
from pushsum.overlay.relay_selection import FULL_LOAD, RelaySelection
from pushsum.overlay.target_filter import TargetFilter
from pushsum.wire.messages import (
    MAX_CHAIN_VISIT_COUNT,
    Introduction,
    IntroductionRequest,
    RelayChain,
    RouteReply,
    RouteRequest,
)

_NO_ROUTE = "no neighbor is connected to it"
_MAX_UNPUNCHABLE_COUNT = 1024


class _Stage(enum.Enum):
    FINDING_INTRODUCER = enum.auto()
    PUNCHING = enum.auto()
    FINDING_RELAY = enum.auto()
    TUNNELING = enum.auto()


@dataclass(slots=True)
class _Attempt:
    contact: Contact
    stage: _Stage
    deadline: float
    is_initiator: bool
    may_relay: bool = True
    token: int = 0
    connection: Connection | None = None
    # By neighbor id; None until it answers.
    replies: dict[int, RouteReply | None] = field(default_factory=dict)
    rendezvous_dialed_at: float | None = None
    # A working tunnel for which a better route is sought.
    replaced: Connection | None = None


@dataclass(frozen=True, slots=True)
class _Dial:
    contact: Contact
    # When to start the search for a relay, unless the dial has reached its host by then.
    fallback_at: float


class Traversal:
    def __init__(
        self, state: PeerState, clock: Clock, connections: Connections, counters: Counter[str], rng: random.Random
    ) -> None:
        self._state = state
        self._clock = clock
        self._connections = connections
        self._counters = counters
        self._rng = rng
        self._selection = RelaySelection(state, clock, connections, rng)
        self.targets = TargetFilter(clock, connections)
        self._introducer = Introducer(state, clock, connections, self.targets, rng)
        self._attempts: dict[int, _Attempt] = {}
        self._dials: dict[int, _Dial] = {}
        # The peers with which a punch has failed, in a dict for its order.
        self._unpunchable_ids: dict[int, None] = {}
        self.has_punched = False
        self._test_count = 0
        self._test_at = self._review_at = clock.now
        # Set for a peer that is slow or about to stop, so that it relays only if nobody else can.
        self.avoids_relaying = False

    @property
    def load(self) -> int:
        return len(self._connections) + FULL_LOAD * self.avoids_relaying

    def connect(self, contact: Contact, *, may_relay: bool = True) -> None:
        """Connect to `contact` through neighbors. If it has an address, wait for the caller's dial to fail first."""
        if (attempt := self._attempts.get(contact.peer_id)) is not None:
            attempt.may_relay |= may_relay
        elif contact.address is not None:
            delay_s = (
                0.0 if self._connections.has_dial_failed(contact.address) else self._connections.timeouts.route_step_s
            )
            if contact.peer_id not in self._dials:
                self._dials[contact.peer_id] = _Dial(contact, self._clock.now + delay_s)
                self._clock.schedule(self._clock.now + delay_s)
        elif len(self._attempts) < tuning.MAX_TRAVERSAL_COUNT:
            attempt = self._attempts[contact.peer_id] = _Attempt(contact, _Stage.PUNCHING, 0.0, True, may_relay)
            has_failed = may_relay and contact.peer_id in self._unpunchable_ids
            self._start_search(attempt, _Stage.FINDING_RELAY if has_failed else _Stage.FINDING_INTRODUCER)

    def test_punching(self, contacts: Sequence[Contact]) -> None:
        """Try one of `contacts` now and then. A peer owns no stripe until one punch has succeeded."""
        clock = self._clock
        if self._attempts or not clock.is_due(self._test_at):
            return
        if candidates := [
            each for each in contacts if not (each.address or self._connections.get_by_peer_id(each.peer_id))
        ]:
            untried = [each for each in candidates if each.peer_id not in self._unpunchable_ids]
            self._test_count += 1
            # A host gets few attempts until one has succeeded, so a repeat waits longer.
            interval_s = clock.retry_s if len(untried) > 1 else self._connections.timeouts.base_s
            self._test_at = clock.now + min(
                interval_s * 1.5 ** min(self._test_count, 24), tuning.DIAL_BACK_ROUNDS * clock.period_s
            )
            self.connect(self._rng.choice(untried or candidates), may_relay=False)

    def advance(self) -> None:
        if self._clock.now >= self._review_at:
            self._review_tunnels()
        self._advance_dials()
        self._introducer.advance()
        for peer_id, attempt in list(self._attempts.items()):
            connection = self._connections.get_by_peer_id(peer_id)
            if connection is not attempt.replaced:
                attempt.replaced = None
            is_opening = attempt.connection is not None and self._connections.is_opening(attempt.connection)
            if connection is not None and connection is not attempt.replaced and not is_opening:
                del self._attempts[peer_id]
                if connection is attempt.connection:
                    self.has_punched |= not connection.is_relayed
                    self._counters["connections_relayed" if connection.is_relayed else "connections_punched"] += 1
            elif attempt.stage in (_Stage.FINDING_INTRODUCER, _Stage.FINDING_RELAY):
                self._advance_search(attempt)
            elif (attempt.connection is not None and not is_opening) or self._has_timed_out(attempt):
                self._end_stage(attempt)

    def handle_route_request(self, connection: Connection, request: RouteRequest) -> None:
        target = self._connections.get_by_peer_id(request.peer_id)
        can_relay = target is not None and self._introducer.can_relay(connection, target)
        reply = RouteReply(request.peer_id, target is not None, can_relay, self.load, self._connections.relay_count)
        self._connections.send(connection, reply)

    def handle_route_reply(self, connection: Connection, reply: RouteReply) -> None:
        self._connections.complete_request(connection, ("route", reply.peer_id))
        connection.load, connection.relay_count = reply.load, reply.relay_count
        if (attempt := self._attempts.get(reply.peer_id)) is not None:
            attempt.replies[connection.contact.peer_id] = reply

    def handle_introduction_request(self, connection: Connection, request: IntroductionRequest) -> None:
        self._introducer.handle_request(connection, request)

    def handle_introduction(
        self, via: Connection, introduction: Introduction, own_peer_id: int, is_public: bool
    ) -> None:
        if introduction.return_path:
            self._introducer.forward_introduction(via, introduction)
            return
        contact, connections = introduction.contact, self._connections
        attempt = self._attempts.get(contact.peer_id)
        if introduction.is_initiator and (attempt is None or attempt.token != introduction.token or attempt.connection):
            return
        if not introduction.is_relayed and (is_public or contact.address is not None):
            if (
                contact.address is not None
                and self.targets.admit_request()
                and self.targets.admit_attempt(contact.address)
            ):
                connections.dial(contact.address)
            return
        if attempt is None or not introduction.is_initiator:
            if not (introduction.is_relayed or self.targets.admit_request()) or not self._yield_to(
                contact, attempt, own_peer_id
            ):
                return
            attempt = self._attempts[contact.peer_id] = _Attempt(contact, _Stage.PUNCHING, 0.0, is_initiator=False)
            # The other end has lost this connection, and a punch needs the same two ports.
            previous = connections.get_by_peer_id(contact.peer_id)
            if previous is not None and not (introduction.is_relayed or previous.is_relayed):
                connections.close(previous)
        self._set_stage(attempt, _Stage.TUNNELING if introduction.is_relayed else _Stage.PUNCHING)
        admitted = introduction if introduction.is_relayed else self.targets.filter_punch(introduction)
        attempt.connection = connections.open_introduced(via, admitted)

    def _advance_dials(self) -> None:
        """Start the search for a relay to each public peer whose dial has failed or stalled. The dial continues."""
        connections = self._connections
        for peer_id, dial in list(self._dials.items()):
            if connections.get_by_peer_id(peer_id) is not None or peer_id in self._attempts:
                del self._dials[peer_id]
            elif dial.contact.address and connections.incompatible.is_blocked(dial.contact.address):
                del self._dials[peer_id]
                connections.record_failure(peer_id, "its protocol is incompatible")
                self._clock.schedule(self._clock.now)
            elif self._needs_relay(dial) and len(self._attempts) < tuning.MAX_TRAVERSAL_COUNT:
                del self._dials[peer_id]
                if (address := find_known_address(self._state, dial.contact)) and address != dial.contact.address:
                    connections.dial(address, peer_id)
                attempt = self._attempts[peer_id] = _Attempt(dial.contact, _Stage.FINDING_RELAY, 0.0, is_initiator=True)
                self._start_search(attempt, _Stage.FINDING_RELAY)

    def _needs_relay(self, dial: _Dial) -> bool:
        if (connection := self._connections.get_dial(dial.contact.address)) is None:
            return True
        is_answering = connection.has_reached_host and not self._connections.has_dial_failed(dial.contact.address)
        return not is_answering and self._clock.is_due(dial.fallback_at)

    def _review_tunnels(self) -> None:
        """A tunnel may have been opened before one end was public, after a transient failure, or on a poor relay."""
        clock, connections = self._clock, self._connections
        self._review_at = clock.now + connections.timeouts.route_step_s
        tunnels = [each for each in connections if each.is_relayed]
        for tunnel in tunnels:
            # An address that has failed is dialed again only when the tunnel is due.
            if tunnel.contact.address is not None and not connections.has_dial_failed(tunnel.contact.address):
                connections.dial(tunnel.contact.address)
        for tunnel in self._selection.take_due_tunnels(tuning.MAX_TRAVERSAL_COUNT // 4 - len(self._attempts)):
            attempt = _Attempt(tunnel.contact, _Stage.FINDING_RELAY, 0.0, is_initiator=True, replaced=tunnel)
            if self._attempts.setdefault(tunnel.contact.peer_id, attempt) is attempt:
                is_new = clock.now < tunnel.opened_at + connections.timeouts.new_tunnel_s
                self._start_search(attempt, _Stage.FINDING_RELAY if is_new else _Stage.FINDING_INTRODUCER)
        if tunnels:
            self._selection.poll_loads(self._rng.choice(tunnels))

    def _find_replaced_carrier(self, attempt: _Attempt) -> Connection | None:
        return None if attempt.replaced is None else self._connections.find_carrier(attempt.replaced)

    def _yield_to(self, contact: Contact, attempt: _Attempt | None, own_peer_id: int) -> bool:
        """Make room for an attempt that the other end has started. Of two simultaneous ones, the lower id's goes on."""
        if attempt is None:
            return len(self._attempts) < 2 * tuning.MAX_TRAVERSAL_COUNT
        if attempt.is_initiator and attempt.token and own_peer_id < contact.peer_id:
            return False
        if attempt.connection is not None:
            self._connections.close(attempt.connection)
        return True

    def _has_timed_out(self, attempt: _Attempt) -> bool:
        # Once its TLS handshake is done, a connection has its own timeout.
        has_connected = attempt.connection is not None and attempt.connection.remote_host is not None
        return not has_connected and self._clock.is_due(attempt.deadline)

    def _set_stage(self, attempt: _Attempt, stage: _Stage) -> None:
        attempt.stage = stage
        attempt.deadline = self._clock.now + self._connections.timeouts.failure_s / (
            1 if stage is _Stage.TUNNELING else 3
        )
        self._clock.schedule(attempt.deadline)

    def _start_search(self, attempt: _Attempt, stage: _Stage) -> None:
        self._set_stage(attempt, stage)
        attempt.token, attempt.connection = 0, None
        count = tuning.SAMPLE_COUNT * (2 if stage is _Stage.FINDING_RELAY else 1)
        candidates = [each for each in self._connections if attempt.contact.peer_id in each.named_ids][-count:]
        if (carrier := self._find_replaced_carrier(attempt)) is not None:
            candidates = [carrier]
        if not candidates or stage is _Stage.FINDING_RELAY:
            candidates += self._selection.sample_neighbors(attempt.contact, count, carrier)
        for connection in candidates:
            self._ask_for_route(attempt, connection)
        self._clock.schedule(self._clock.now)

    def _ask_for_route(self, attempt: _Attempt, connection: Connection) -> None:
        if connection.contact.peer_id not in attempt.replies:
            attempt.replies[connection.contact.peer_id] = None
            self._connections.send_request(
                connection, RouteRequest(attempt.contact.peer_id), ("route", attempt.contact.peer_id)
            )

    def _advance_search(self, attempt: _Attempt) -> None:
        is_relayed, carrier = attempt.stage is _Stage.FINDING_RELAY, self._find_replaced_carrier(attempt)
        usable = [
            connection
            for peer_id, reply in attempt.replies.items()
            if reply
            and (reply.can_relay if is_relayed else reply.can_introduce)
            and (connection := self._connections.get_by_peer_id(peer_id))
            and (carrier is None or not is_relayed or self._selection.is_better(connection, carrier, attempt.contact))
        ]
        # Public peers are few, so a relay that is one of them is compared with the other end's rendezvous.
        needs_more = not usable or (is_relayed and all(each.contact.address for each in usable))
        needs_more &= carrier is None or carrier.load >= FULL_LOAD
        is_late = self._clock.is_due(attempt.deadline)
        is_waiting = None in attempt.replies.values() and not is_late
        if needs_more and not is_waiting and self._ask_rendezvous(attempt):
            return
        if is_waiting and (is_relayed or not usable):
            return
        if usable:
            via = min(usable, key=lambda each: self._selection.compute_cost(each, attempt.contact))
            via.relay_count += is_relayed
            request = IntroductionRequest(attempt.contact.peer_id, self._start_opening(attempt, is_relayed), is_relayed)
            self._connections.send(via, request)
        elif not self._request_chain(attempt):
            self._fail(attempt, _NO_ROUTE)

    def _request_chain(self, attempt: _Attempt) -> bool:
        """Ask for a chain of relays, unless the peer's rendezvous has shown that it is gone. Return whether it did."""
        contact, connections = attempt.contact, self._connections
        may_be_running = (
            contact.address is not None
            or connections.has_dial_failed(contact.rendezvous)
            or any(reply and reply.can_introduce for reply in attempt.replies.values())
        )
        if not (may_be_running and connections and attempt.may_relay) or attempt.replaced is not None:
            return False
        # Most such peers are gone. So nothing waits for the outcome, and only a repeated attempt searches far.
        visit_count = MAX_CHAIN_VISIT_COUNT if connections.has_failed(contact, -math.inf) else 1
        connections.record_failure(contact.peer_id, _NO_ROUTE)
        self._introducer.extend_chain(self._start_opening(attempt, is_relayed=True), RelayChain(contact, visit_count))
        return True

    def _start_opening(self, attempt: _Attempt, is_relayed: bool) -> int:
        """Make `attempt` wait for an introduction, and return its token."""
        attempt.token = self._rng.getrandbits(62) + 1
        self._set_stage(attempt, _Stage.TUNNELING if is_relayed else _Stage.PUNCHING)
        return attempt.token

    def _ask_rendezvous(self, attempt: _Attempt) -> bool:
        """Return whether an answer from the other end's rendezvous is still to come."""
        address = attempt.contact.rendezvous
        connection = next((each for each in self._connections if address and each.contact.address == address), None)
        if address is None or (connection is not None and connection.contact.peer_id in attempt.replies):
            return False
        if connection is not None:
            self._ask_for_route(attempt, connection)
            self._set_stage(attempt, attempt.stage)
            return True
        if attempt.rendezvous_dialed_at is None:
            attempt.rendezvous_dialed_at = self._clock.now
            self._connections.dial(address)
        return self._connections.get_dial(address) is not None

    def _end_stage(self, attempt: _Attempt) -> None:
        if attempt.connection is not None:
            self._connections.close(attempt.connection)
        if attempt.stage is _Stage.PUNCHING and attempt.connection is not None:
            self._counters["punches_failed"] += 1
            self._unpunchable_ids[attempt.contact.peer_id] = None
            if len(self._unpunchable_ids) > _MAX_UNPUNCHABLE_COUNT:
                del self._unpunchable_ids[next(iter(self._unpunchable_ids))]
        if not (attempt.is_initiator and attempt.may_relay):
            del self._attempts[attempt.contact.peer_id]
        elif attempt.stage is _Stage.PUNCHING:
            self._start_search(attempt, _Stage.FINDING_RELAY)
        else:
            self._fail(attempt, "it answers neither a punch nor through a relay")

    def _fail(self, attempt: _Attempt, reason: str) -> None:
        del self._attempts[attempt.contact.peer_id]
        self._clock.schedule(self._clock.now)
        if attempt.replaced is None:
            # The punch may have failed only because the peer is gone.
            self._unpunchable_ids.pop(attempt.contact.peer_id, None)
            self._connections.record_failure(attempt.contact.peer_id, reason)
