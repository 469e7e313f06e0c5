"""The middle of a traversal: introducing two neighbors to each other, and relaying for them.

An introduction names only addresses at which a peer has been observed, never ones that it claims, so no requester can
aim a punch at a third party. The one exception is a LAN address, which goes only to a peer behind the same router.

Two peers with no common neighbor get a chain of relays. The request makes a depth-first search until a peer is
connected to its target, or can dial it. The introduction returns on the same path, and each peer on it starts to relay.
"""

from dataclasses import replace

from pushsum.base import tuning
from pushsum.base.hosts import is_ipv6, is_on_lan, split_address
from pushsum.ledger.shares import Contact
from pushsum.ledger.state import PeerState
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.overlay.target_filter import TargetFilter
from pushsum.wire.messages import Introduction, IntroductionRequest, RelayChain


class Introducer(Component):
    def __init__(self, context: PeerContext, targets: TargetFilter) -> None:
        super().__init__(context)
        self._targets = targets
        # The requests that wait for a dial: the dialed address, the token and the chain.
        self._pending: list[tuple[str, int, RelayChain]] = []

    def can_relay(self, first: Connection, second: Connection) -> bool:
        return not (first.is_relayed or second.is_relayed) and self._connections.relay_count < tuning.MAX_RELAY_COUNT

    def advance(self) -> None:
        pending, self._pending = self._pending, []
        for address, token, chain in pending:
            if self._connections.dials.get(address) is not None:
                self._pending.append((address, token, chain))
            else:
                self.extend_chain(token, chain)

    def handle_request(self, sender: Connection, request: IntroductionRequest) -> None:
        target, chain = self._connections.get_by_peer_id(request.peer_id), request.chain
        if chain is None:
            if (
                target is not None
                and target is not sender
                and (not request.is_relayed or self.can_relay(sender, target))
            ):
                self._introduce_peers(sender, target, request)
            return
        if chain.path == (sender.contact.peer_id,):
            chain = replace(chain, origin=sender.contact)
        if target is None and (address := self._dial_toward(chain.target)):
            self._pending.append((address, request.token, chain))
        else:
            self.extend_chain(request.token, chain)

    def extend_chain(self, token: int, chain: RelayChain) -> None:
        """Complete `chain` if its target is a neighbor. Otherwise pass it to an unvisited neighbor, or backtrack."""
        connections, target = self._connections, self._connections.get_by_peer_id(chain.target.peer_id)
        request = IntroductionRequest(chain.target.peer_id, token, True, chain)
        previous = connections.get_by_peer_id(chain.path[-1]) if chain.path else None
        if previous is not None and target is not None and target is not previous and self.can_relay(previous, target):
            self._introduce_peers(previous, target, request)
        elif chain.remaining_count and (neighbor := self._choose_next_hop(chain)):
            path, visited_ids = (
                (*chain.path, self._state.ledger.peer_id),
                (*chain.visited_ids, neighbor.contact.peer_id),
            )
            chain = replace(chain, remaining_count=chain.remaining_count - 1, path=path, visited_ids=visited_ids)
            connections.send(neighbor, replace(request, chain=chain))
        elif chain.remaining_count and previous is not None:
            connections.send(previous, replace(request, chain=replace(chain, path=chain.path[:-1])))

    def forward_introduction(self, sender: Connection, introduction: Introduction) -> None:
        """Relay between `sender` and the last peer of `introduction.return_path`, and pass it on to that peer."""
        receiver = self._connections.get_by_peer_id(introduction.return_path[-1])
        if receiver is not None and receiver is not sender and self.can_relay(receiver, sender):
            self._connections.start_relay(introduction.token, receiver, sender)
            self._connections.send(receiver, replace(introduction, return_path=introduction.return_path[:-1]))

    def _introduce_peers(self, sender: Connection, target: Connection, request: IntroductionRequest) -> None:
        if request.is_relayed:
            self._connections.start_relay(request.token, sender, target)
        # If the target has vanished, the next RouteReply must say so.
        self._connections.confirm_alive(target)
        to_sender = _build_introduction(sender, target, request, is_initiator=True)
        to_target = _build_introduction(target, sender, request, is_initiator=False)
        if (chain := request.chain) is not None and chain.origin is not None and len(chain.path) > 1:
            to_sender = replace(to_sender, lan_address=None, return_path=chain.path[:-1])
            to_target = replace(to_target, contact=chain.origin, punch_addresses=(), lan_address=None)
        self._connections.send(sender, to_sender)
        self._connections.send(target, to_target)

    def _dial_toward(self, target: Contact) -> str | None:
        """Dial `target` or its rendezvous. Return the address if the request should wait for that dial."""
        address = find_known_address(self._state, target) or target.rendezvous
        if address is None:
            return None
        outcome, has_failed = self._connections.dials.get_outcome(address), self._connections.dials.has_failed(address)
        cutoff = self._clock.now - tuning.MAX_REDELIVERY_ROUNDS * self._clock.period_s
        if has_failed and outcome is not None and outcome.ended_at > cutoff:
            return None
        if not (self._targets.admit_request() and self._targets.admit_attempt(address)):
            return None
        self._connections.dial(address)
        return None if has_failed else address

    def _choose_next_hop(self, chain: RelayChain) -> Connection | None:
        connections, target = self._connections, chain.target
        excluded_ids = {target.peer_id, *chain.path, *chain.visited_ids}
        tunnel = connections.get_by_peer_id(target.peer_id)
        carrier = None if tunnel is None else connections.find_carrier(tunnel)

        def rank_neighbor(neighbor: Connection) -> tuple[float, ...]:
            is_rendezvous = target.rendezvous is not None and neighbor.contact.address == target.rendezvous
            return neighbor is carrier, is_rendezvous, target.peer_id in neighbor.named_ids, self._rng.random()

        neighbors = [each for each in connections if not each.is_relayed and each.contact.peer_id not in excluded_ids]
        return max(neighbors, key=rank_neighbor, default=None)


def find_known_address(state: PeerState, contact: Contact) -> str | None:
    """Return the address that a public `contact` had when it was last connected, or else `contact.address`.

    A dual-stack peer is named by its address in either family, and this peer may have only the other.
    """
    observation = state.ledger.observations.get(contact.peer_id)
    return (observation.address if observation and contact.address else None) or contact.address


def _build_introduction(
    receiver: Connection, other: Connection, request: IntroductionRequest, *, is_initiator: bool
) -> Introduction:
    hosts, local = {split_address(each)[0] for each in receiver.punch_addresses}, other.addresses.local
    shares_router = any(split_address(each)[0] in hosts for each in other.punch_addresses if not is_ipv6(each))
    lan_address = local if local is not None and shares_router and is_on_lan(local) else None
    return Introduction(
        other.contact, request.token, request.is_relayed, is_initiator, other.punch_addresses, lan_address
    )
