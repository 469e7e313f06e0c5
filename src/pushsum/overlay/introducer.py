"""The middle of a traversal: introducing two neighbors to each other, and relaying for them.

An introduction names only addresses at which a peer has been observed, never ones that it claims, so no requester can
aim a punch at a third party. The one exception is a LAN address, which goes only to a peer behind the same router.

Two peers with no common neighbor need a chain. The request makes a depth-first search until a peer is connected to its
target, or can dial it. It first follows the path on which the target's name has come, so it needs no public peer.
The introduction returns on the same path. The ends then punch, or each peer on the path starts to relay.
"""

import math
from dataclasses import replace

from pushsum.base import tuning
from pushsum.base.contacts import Contact
from pushsum.base.hosts import is_ipv6, is_on_lan, split_address
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import OverlayComponent, OverlayContext
from pushsum.overlay.local_peer import LocalPeer
from pushsum.overlay.target_filter import TargetFilter
from pushsum.wire.messages import Introduction, IntroductionRequest, RelayChain


class Introducer(OverlayComponent):
    def __init__(self, context: OverlayContext, targets: TargetFilter) -> None:
        super().__init__(context)
        self._targets = targets
        # The requests that wait for a dial: the dialed address, the request and its chain.
        self._pending: list[tuple[str, IntroductionRequest, RelayChain]] = []

    def can_relay(self, first: Connection, second: Connection) -> bool:
        return not (first.is_relayed or second.is_relayed) and self._connections.relay_load < tuning.MAX_RELAY_COUNT

    def advance(self) -> None:
        pending, self._pending = self._pending, []
        for address, request, chain in pending:
            if self._connections.dials.get(address) is not None:
                self._pending.append((address, request, chain))
            else:
                self.extend_chain(request, chain)

    def handle_request(self, sender: Connection, request: IntroductionRequest) -> None:
        target, chain = self._connections.get_by_peer_id(request.peer_id), request.chain
        if chain is None:
            if target is not None and self._can_connect(sender, target, request.is_relayed):
                self._introduce_peers(sender, target, request)
            return
        if chain.path == (sender.contact.peer_id,):
            chain = replace(chain, origin=sender.contact, origin_addresses=sender.punch_addresses)
        if target is None and (address := self._dial_toward(chain.target)):
            self._pending.append((address, request, chain))
        else:
            self.extend_chain(request, chain)

    def extend_chain(self, request: IntroductionRequest, chain: RelayChain) -> None:
        """Complete `chain` if its target is a neighbor. Otherwise pass it to an unvisited neighbor, or backtrack."""
        connections, target = self._connections, self._connections.get_by_peer_id(chain.target.peer_id)
        request = replace(request, chain=chain)
        previous = connections.get_by_peer_id(chain.path[-1]) if chain.path else None
        if previous is not None and target is not None and self._can_connect(previous, target, request.is_relayed):
            self._introduce_peers(previous, target, request)
        elif chain.remaining_count and (neighbor := self._choose_next_hop(chain, request.is_relayed)):
            path, visited_ids = (
                (*chain.path, self._local.peer_id),
                (*chain.visited_ids, neighbor.contact.peer_id),
            )
            chain = replace(chain, remaining_count=chain.remaining_count - 1, path=path, visited_ids=visited_ids)
            connections.send(neighbor, replace(request, chain=chain))
        elif chain.remaining_count and previous is not None:
            connections.send(previous, replace(request, chain=replace(chain, path=chain.path[:-1])))

    def forward_introduction(self, sender: Connection, introduction: Introduction) -> None:
        """Pass `introduction` on to the last peer of its `return_path`. For a tunnel, relay to that from `sender`."""
        receiver = self._connections.get_by_peer_id(introduction.return_path[-1])
        if receiver is not None and self._can_connect(receiver, sender, introduction.is_relayed):
            if introduction.is_relayed:
                self._connections.start_relay(introduction.token, receiver, sender)
            self._connections.send(receiver, replace(introduction, return_path=introduction.return_path[:-1]))

    def introduce_client(self, client: Connection, target: Connection) -> None:
        """Open a tunnel to `target` for `client`, which has sent no Hello and so has no id of its own."""
        token = self._rng.getrandbits(63)
        self._connections.start_relay(token, client, target)
        self._connections.send(client, Introduction(target.contact, token, True, True, (), None))
        self._connections.send(target, Introduction(Contact(token, 0, None), token, True, False, (), None))

    def _can_connect(self, first: Connection, second: Connection, is_relayed: bool) -> bool:
        return first is not second and (not is_relayed or self.can_relay(first, second))

    def _introduce_peers(self, sender: Connection, target: Connection, request: IntroductionRequest) -> None:
        if request.is_relayed:
            self._connections.start_relay(request.token, sender, target)
        # If the target has vanished, the next RouteReply must say so.
        self._connections.confirm_alive(target)
        to_sender = _build_introduction(sender, target, request, is_initiator=True)
        to_target = _build_introduction(target, sender, request, is_initiator=False)
        if (chain := request.chain) is not None and chain.origin is not None and len(chain.path) > 1:
            to_sender = replace(to_sender, lan_address=None, return_path=chain.path[:-1])
            addresses = () if request.is_relayed else chain.origin_addresses
            to_target = replace(to_target, contact=chain.origin, punch_addresses=addresses, lan_address=None)
        self._connections.send(sender, to_sender)
        self._connections.send(target, to_target)

    def _dial_toward(self, target: Contact) -> str | None:
        """Dial `target` or its rendezvous. Return the address if the request should wait for that dial."""
        address = find_known_address(self._local, target) or target.rendezvous
        if address is None:
            return None
        outcome, has_failed = self._connections.dials.get_outcome(address), self._connections.dials.has_failed(address)
        cutoff = self._clock.now - tuning.CHAIN_FAILURE_ROUNDS * self._clock.period_s
        if has_failed and outcome is not None and outcome.ended_at > cutoff:
            return None
        if not (self._targets.admit_request() and self._targets.admit_attempt(address)):
            return None
        self._connections.dial(address)
        return None if has_failed else address

    def _choose_next_hop(self, chain: RelayChain, is_relayed: bool) -> Connection | None:
        connections, target = self._connections, chain.target
        excluded_ids = {target.peer_id, *chain.path, *chain.visited_ids}
        tunnel = connections.get_by_peer_id(target.peer_id)
        carrier = None if tunnel is None else connections.find_carrier(tunnel)

        def rank_neighbor(neighbor: Connection) -> tuple[float, ...]:
            is_rendezvous = target.rendezvous is not None and neighbor.contact.address == target.rendezvous
            named_at = neighbor.named_at.get(target.peer_id, -math.inf)
            return neighbor is carrier, is_rendezvous, named_at, self._rng.random()

        # A seed has too many clients to rank, and a random one is no nearer to the target.
        neighbors = connections.list_seeds() if connections.is_seed else connections.list_all()
        neighbors = [each for each in neighbors if each.contact.peer_id not in excluded_ids]
        neighbors = [each for each in neighbors if not (is_relayed and each.is_relayed)]
        return max(neighbors, key=rank_neighbor, default=None)


def find_known_address(local: LocalPeer, contact: Contact) -> str | None:
    """Return the address that a public `contact` had when it was last connected, or else `contact.address`.

    A dual-stack peer is named by its address in either family, and this peer may have only the other.
    """
    return (local.get_last_address(contact.peer_id) if contact.address else None) or contact.address


def _build_introduction(
    receiver: Connection, other: Connection, request: IntroductionRequest, *, is_initiator: bool
) -> Introduction:
    hosts, local = {split_address(each)[0] for each in receiver.punch_addresses}, other.addresses.local
    shares_router = any(split_address(each)[0] in hosts for each in other.punch_addresses if not is_ipv6(each))
    lan_address = local if local is not None and shares_router and is_on_lan(local) else None
    introduction = Introduction(
        other.contact, request.token, request.is_relayed, is_initiator, other.punch_addresses, lan_address
    )
    return replace(introduction, is_symmetric=other.addresses.is_symmetric)
