"""Connecting to a peer that cannot be dialed: by punching, or else through a relay.

    initiator -- RouteRequest ---------> some neighbors: who is connected to that peer, and how loaded?
    initiator -- IntroductionRequest --> one of them -- Introduction --> both ends, which punch or open a tunnel

Reachability is not transitive, so a public peer whose dial fails or stalls gets a relay too. If no neighbor is
connected to it, the request asks for a chain of relays; see `introducer.py`.
"""

import math
from collections.abc import Sequence

from pushsum.base import tuning
from pushsum.base.contacts import Contact
from pushsum.base.limits import BoundedDict, compute_backoff_s
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import OverlayComponent, OverlayContext
from pushsum.overlay.introducer import Introducer, find_known_address
from pushsum.overlay.relay_selection import RelaySelection
from pushsum.overlay.routes import TRANSITIONS, Route, RouteEvent, RouteRole, RouteState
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


class Traversal(OverlayComponent):
    def __init__(self, context: OverlayContext, seeds: Sequence[str]) -> None:
        super().__init__(context)
        self._seeds = seeds
        self._selection = RelaySelection(context)
        self.targets = TargetFilter(self._clock, self._connections)
        self.introducer = Introducer(context, self.targets)
        # By peer id, the routes through neighbors, whose number is limited, and those that are still DIALING.
        self._routes: dict[int, Route] = {}
        self._dialing_routes: dict[int, Route] = {}
        # The peers with which a punch has failed.
        self._unpunchable_ids = BoundedDict[int, None](_MAX_UNPUNCHABLE_COUNT)
        self.has_punched = False
        self._test_count = 0
        self._test_at = self._review_at = self._clock.now

    @property
    def has_routes(self) -> bool:
        return bool(self._routes)

    def connect(self, contact: Contact) -> None:
        """Connect to `contact` through neighbors. If it has an address, wait for the caller's dial to fail first."""
        if self._connections.get_by_peer_id(contact.peer_id) is not None:
            return
        if (route := self._routes.get(contact.peer_id)) is not None:
            if route.role is RouteRole.TESTER:
                route.role = RouteRole.INITIATOR
        elif contact.address is not None:
            if contact.peer_id not in self._dialing_routes:
                self._apply_event(Route(contact), RouteEvent.DIAL_REQUESTED)
        elif len(self._routes) < tuning.MAX_TRAVERSAL_COUNT:
            has_failed = contact.peer_id in self._unpunchable_ids
            self._apply_event(Route(contact), RouteEvent.RELAY_REQUESTED if has_failed else RouteEvent.PUNCH_REQUESTED)

    def test_punching(self, contacts: Sequence[Contact]) -> None:
        """Try one of `contacts` now and then. A peer owns no stripe until one punch has succeeded."""
        clock = self._clock
        if self._routes or not clock.is_due(self._test_at):
            return
        if candidates := [
            each for each in contacts if not (each.address or self._connections.get_by_peer_id(each.peer_id))
        ]:
            untried = [each for each in candidates if each.peer_id not in self._unpunchable_ids]
            self._test_count += 1
            # A host gets few attempts until one has succeeded, so a repeat waits longer.
            interval_s = clock.retry_s if len(untried) > 1 else self._connections.timeouts.base_s
            max_s = tuning.DIAL_BACK_ROUNDS * clock.period_s
            self._test_at = clock.now + compute_backoff_s(interval_s, self._test_count, max_s, factor=1.5)
            route = Route(self._rng.choice(untried or candidates), RouteRole.TESTER)
            self._apply_event(route, RouteEvent.PUNCH_REQUESTED)

    def advance(self) -> None:
        if self._clock.now >= self._review_at and self._connections.has_handshake_budget:
            self._review_tunnels()
        self._advance_dials()
        self.introducer.advance()
        for peer_id, route in list(self._routes.items()):
            connection = self._connections.get_by_peer_id(peer_id)
            if connection is not route.replaced:
                route.replaced = None
            is_opening = route.connection is not None and self._connections.is_opening(route.connection)
            if connection is not None and connection is not route.replaced and not is_opening:
                self._apply_event(route, RouteEvent.HELLO_RECEIVED)
                if connection is route.connection:
                    self.has_punched |= not connection.is_relayed
                    self._counters["connections_relayed" if connection.is_relayed else "connections_punched"] += 1
            elif route.state in (RouteState.FINDING_INTRODUCER, RouteState.FINDING_RELAY):
                self._advance_search(route)
            elif (route.connection is not None and not is_opening) or self._has_timed_out(route):
                self._end_step(route)
        self._connections.route_count = len(self._routes)

    def handle_route_request(self, connection: Connection, request: RouteRequest) -> None:
        target = self._connections.get_by_peer_id(request.peer_id)
        can_relay = target is not None and self.introducer.can_relay(connection, target)
        reply = RouteReply(
            request.peer_id, target is not None, can_relay, self._connections.load, self._connections.relay_load
        )
        self._connections.send(connection, reply)

    def handle_route_reply(self, connection: Connection, reply: RouteReply) -> None:
        self._connections.complete_request(connection, ("route", reply.peer_id))
        connection.load, connection.relay_count = reply.load, reply.relay_count
        if (route := self._routes.get(reply.peer_id)) is not None:
            route.replies[connection.contact.peer_id] = reply
            if 2 * list(route.replies.values()).count(None) < len(route.replies):
                now = self._clock.now
                deadline = now + max(now - route.asked_at, self._clock.retry_s)
                route.stragglers_deadline = min(route.stragglers_deadline, deadline)

    def handle_introduction_request(self, connection: Connection, request: IntroductionRequest) -> None:
        self.introducer.handle_request(connection, request)

    def handle_introduction(
        self, via: Connection, introduction: Introduction, own_peer_id: int, is_public: bool
    ) -> None:
        if introduction.return_path:
            self.introducer.forward_introduction(via, introduction)
            return
        contact, connections = introduction.contact, self._connections
        route = self._routes.get(contact.peer_id)
        event = RouteEvent.TUNNEL_INTRODUCED if introduction.is_relayed else RouteEvent.PUNCH_INTRODUCED
        if introduction.is_initiator and not (route and route.is_awaiting(event, introduction.token)):
            return
        if not introduction.is_relayed and (is_public or contact.address is not None):
            if (
                contact.address is not None
                and self.targets.admit_request()
                and self.targets.admit_attempt(contact.address)
            ):
                connections.dial(contact.address)
            return
        if route is None or not introduction.is_initiator:
            if not (introduction.is_relayed or self.targets.admit_request()) or not self._admit_remote_route(
                contact, route, own_peer_id
            ):
                return
            route = Route(contact, RouteRole.RESPONDER)
            # The other end has lost this connection, and a punch needs the same two ports.
            previous = connections.get_by_peer_id(contact.peer_id)
            if previous is not None and not (introduction.is_relayed or previous.is_relayed):
                connections.close(previous)
        elif route.replaced is None:
            route.has_symmetric_end = introduction.is_symmetric or connections.addresses.is_symmetric
        self._apply_event(route, event)
        admitted = introduction if introduction.is_relayed else self.targets.filter_punch(introduction)
        route.connection = connections.open_introduced(via, admitted)

    def _apply_event(self, route: Route, event: RouteEvent) -> None:
        """Move `route` to the state that `TRANSITIONS` has for `event`, and start that state's step."""
        previous_state = route.state
        state = route.state = TRANSITIONS[route.state][event]
        if state in (RouteState.IDLE, RouteState.CONNECTED, RouteState.FAILED):
            self._routes.pop(route.contact.peer_id, None)
            return
        routes = self._dialing_routes if state is RouteState.DIALING else self._routes
        routes[route.contact.peer_id] = route
        self._reset_deadline(route)
        if state in (RouteState.FINDING_INTRODUCER, RouteState.FINDING_RELAY):
            self._start_search(route)
        elif state is RouteState.CHAINING:
            self._request_chain(route, may_punch=previous_state is RouteState.FINDING_INTRODUCER)

    def _advance_dials(self) -> None:
        """Start the search for a relay to each public peer whose dial has failed or stalled. The dial continues."""
        connections = self._connections
        for peer_id, dial in list(self._dialing_routes.items()):
            if peer_id in self._routes:
                del self._dialing_routes[peer_id]
            elif connections.get_by_peer_id(peer_id) is not None:
                self._apply_event(dial, RouteEvent.HELLO_RECEIVED)
                del self._dialing_routes[peer_id]
            elif dial.contact.address and connections.incompatible.is_blocked(dial.contact.address):
                del self._dialing_routes[peer_id]
                self._fail(dial, RouteEvent.RULED_OUT, "its protocol is incompatible")
            elif self._needs_relay(dial) and len(self._routes) < tuning.MAX_TRAVERSAL_COUNT:
                del self._dialing_routes[peer_id]
                if (address := find_known_address(self._local, dial.contact)) and address != dial.contact.address:
                    connections.dial(address, peer_id)
                self._apply_event(dial, RouteEvent.STEP_FAILED)

    def _needs_relay(self, dial: Route) -> bool:
        if (connection := self._connections.dials.get(dial.contact.address)) is None:
            return True
        is_answering = connection.has_reached_host and not self._connections.dials.has_failed(dial.contact.address)
        return not is_answering and self._clock.is_due(dial.deadline)

    def _review_tunnels(self) -> None:
        """Start a search for a better route for each tunnel that is due.

        It may have been opened before one end was public, after a transient failure, or on a poor relay.
        """
        clock, connections = self._clock, self._connections
        self._review_at = clock.now + connections.timeouts.route_step_s * connections.requests.overload_factor
        tunnels = [each for each in connections if each.is_relayed]
        for tunnel in tunnels:
            # An address that has failed is dialed again only when the tunnel is due.
            if tunnel.contact.address is not None and not connections.dials.has_failed(tunnel.contact.address):
                connections.dial(tunnel.contact.address)
        for tunnel in self._selection.take_due_tunnels(tuning.MAX_TRAVERSAL_COUNT // 4 - len(self._routes)):
            if tunnel.contact.peer_id not in self._routes:
                is_new = clock.now < tunnel.opened_at + connections.timeouts.new_tunnel_s
                event = RouteEvent.RELAY_REQUESTED if is_new else RouteEvent.PUNCH_REQUESTED
                self._apply_event(Route(tunnel.contact, replaced=tunnel), event)
        if tunnels:
            self._selection.poll_loads(self._rng.choice(tunnels))

    def _find_replaced_carrier(self, route: Route) -> Connection | None:
        return None if route.replaced is None else self._connections.find_carrier(route.replaced)

    def _admit_remote_route(self, contact: Contact, route: Route | None, own_peer_id: int) -> bool:
        """Return whether a route that `contact` has started replaces `route`. Of two, the lower id's continues."""
        if route is None:
            return len(self._routes) < 2 * tuning.MAX_TRAVERSAL_COUNT
        if route.token and own_peer_id < contact.peer_id:
            return False
        if route.connection is not None:
            self._connections.close(route.connection)
        return True

    def _has_timed_out(self, route: Route) -> bool:
        # Once its TLS handshake is done, a connection has its own timeout.
        has_connected = route.connection is not None and route.connection.remote_host is not None
        return not has_connected and self._clock.is_due(route.deadline)

    def _reset_deadline(self, route: Route) -> None:
        timeouts = self._connections.timeouts
        if route.state in (RouteState.TUNNELING, RouteState.CHAINING):
            duration_s = timeouts.failure_s
        elif route.state is RouteState.DIALING and self._connections.dials.has_failed(route.contact.address):
            duration_s = 0.0
        elif route.state is RouteState.PUNCHING and route.has_symmetric_end:
            # Such a punch succeeds only if the other end accepts any source, and then without a retransmitted SYN.
            duration_s = max(timeouts.route_step_s, tuning.MIN_TIMEOUT_S) / 3
        else:
            duration_s = timeouts.route_step_s
        neighbors = filter(None, map(self._connections.get_by_peer_id, route.replies))
        overload_s = self._connections.requests.compute_overload_s(*neighbors)
        # A punch that is given up too early moves its load to a relay.
        if overload_s and route.state is not RouteState.DIALING:
            duration_s = max(duration_s, timeouts.base_s + overload_s)
        route.deadline = self._clock.now + duration_s
        self._clock.schedule(route.deadline)

    def _start_search(self, route: Route) -> None:
        route.token, route.connection = 0, None
        count = tuning.SAMPLE_COUNT * (2 if route.state is RouteState.FINDING_RELAY else 1)
        carrier = self._find_replaced_carrier(route)
        candidates = [carrier] if carrier is not None else []
        if not candidates or route.state is RouteState.FINDING_RELAY:
            candidates += self._selection.sample_neighbors(route.contact, count, carrier)
        for connection in candidates:
            self._ask_for_route(route, connection)
        self._clock.schedule(self._clock.now)

    def _ask_for_route(self, route: Route, connection: Connection) -> None:
        if connection.contact.peer_id not in route.replies:
            route.replies[connection.contact.peer_id] = None
            route.asked_at, route.stragglers_deadline = self._clock.now, math.inf
            self._connections.send_request(
                connection, RouteRequest(route.contact.peer_id), ("route", route.contact.peer_id)
            )

    def _advance_search(self, route: Route) -> None:
        is_relayed, carrier = route.state is RouteState.FINDING_RELAY, self._find_replaced_carrier(route)
        usable = [
            connection
            for peer_id, reply in route.replies.items()
            if reply
            and (reply.can_relay if is_relayed else reply.can_introduce)
            and (connection := self._connections.get_by_peer_id(peer_id))
            and (carrier is None or not is_relayed or self._selection.is_better(connection, carrier))
        ]
        # Public peers are few, so a relay that is one of them is compared with the other end's rendezvous.
        needs_more = not usable or (is_relayed and all(each.contact.address for each in usable))
        needs_more &= carrier is None or carrier.is_full
        is_late = self._clock.is_due(route.deadline)
        is_waiting = None in route.replies.values() and not is_late
        # A silent neighbor delays neither the rendezvous nor the choice of a relay, but only the search's failure.
        expects_replies = is_waiting and not self._clock.is_due(route.stragglers_deadline)
        if needs_more and not expects_replies and self._ask_rendezvous(route):
            return
        if (is_relayed and expects_replies) or (is_waiting and not usable):
            return
        if usable:
            via = min(usable, key=self._selection.compute_cost)
            via.relay_count += is_relayed
            route.token = self._generate_token()
            self._apply_event(route, RouteEvent.NEIGHBOR_FOUND)
            self._connections.send(via, IntroductionRequest(route.contact.peer_id, route.token, is_relayed))
        elif self._may_request_chain(route):
            self._apply_event(route, RouteEvent.STEP_FAILED)
        else:
            self._fail(route, RouteEvent.RULED_OUT, _NO_ROUTE)

    def _may_request_chain(self, route: Route) -> bool:
        """Return whether `route` needs a first connection, and no rendezvous has shown that its peer is gone."""
        contact, connections = route.contact, self._connections
        may_be_running = (
            contact.address is not None
            or connections.dials.has_failed(contact.rendezvous)
            or any(reply and reply.can_introduce for reply in route.replies.values())
        )
        is_initiator = route.role is RouteRole.INITIATOR
        return may_be_running and bool(connections.list_all()) and is_initiator and route.replaced is None

    def _request_chain(self, route: Route, *, may_punch: bool) -> None:
        contact, connections = route.contact, self._connections
        is_punch = may_punch and self.has_punched and any(contact.peer_id in each.named_at for each in connections)
        # Most other peers are gone. So nothing waits for the outcome, and only a repeated route searches far.
        visit_count = MAX_CHAIN_VISIT_COUNT if is_punch or connections.has_failed(contact, -math.inf) else 1
        if not is_punch:
            connections.dials.record_failure(contact.peer_id, _NO_ROUTE)
        route.token = self._generate_token()
        request = IntroductionRequest(contact.peer_id, route.token, is_relayed=not is_punch)
        self.introducer.extend_chain(request, RelayChain(contact, visit_count))

    def _generate_token(self) -> int:
        return self._rng.getrandbits(62) + 1

    def _ask_rendezvous(self, route: Route) -> bool:
        """Return whether an answer from the other end's rendezvous is still to come."""
        if (address := route.contact.rendezvous) is None:
            return False
        members = (each for each in self._connections if each.contact.address == address)
        connection = self._connections.find_seed(address) or next(members, None)
        if connection is not None and connection.contact.peer_id in route.replies:
            return False
        if connection is not None:
            self._ask_for_route(route, connection)
            self._reset_deadline(route)
            return True
        if route.state is RouteState.FINDING_INTRODUCER and address in self._seeds and self._ask_own_seed(route):
            return True
        if not route.has_dialed_rendezvous:
            route.has_dialed_rendezvous = True
            self._connections.dial(address)
        return self._connections.dials.get(address) is not None and not self._connections.dials.has_failed(address)

    def _ask_own_seed(self, route: Route) -> bool:
        """Have this peer's dedicated seed pass the request to the other end's. Return whether to wait for that.

        Seeds are connected to each other. A dial to the other seed would cost it a handshake for nearly every punch.
        """
        address = self._connections.addresses.rendezvous
        if not route.has_asked_own_seed and address and (seed := self._connections.find_seed(address)):
            route.has_asked_own_seed, route.token = True, self._generate_token()
            path, visited_ids = (self._local.peer_id,), (seed.contact.peer_id,)
            chain = RelayChain(route.contact, 1, path=path, visited_ids=visited_ids)
            self._connections.send(seed, IntroductionRequest(route.contact.peer_id, route.token, False, chain))
            self._connections.confirm_alive(seed)
            self._reset_deadline(route)
        return route.has_asked_own_seed and not self._clock.is_due(route.deadline)

    def _end_step(self, route: Route) -> None:
        if route.connection is not None:
            self._connections.close(route.connection)
        if route.state is RouteState.PUNCHING and route.connection is not None:
            self._counters["punches_failed"] += 1
            self._unpunchable_ids.put(route.contact.peer_id, None)
        if route.role is not RouteRole.INITIATOR:
            self._apply_event(route, RouteEvent.ABANDONED)
        elif route.state is RouteState.PUNCHING:
            self._apply_event(route, RouteEvent.STEP_FAILED)
        else:
            self._fail(route, RouteEvent.STEP_FAILED, "it answers neither a punch nor through a relay")

    def _fail(self, route: Route, event: RouteEvent, reason: str) -> None:
        """Apply `event`, which ends `route`, and record `reason` unless a tunnel to its peer still works."""
        self._apply_event(route, event)
        self._clock.schedule(self._clock.now)
        if route.replaced is None:
            # The punch may have failed only because the peer is gone.
            self._unpunchable_ids.pop(route.contact.peer_id, None)
            self._connections.dials.record_failure(route.contact.peer_id, reason)
