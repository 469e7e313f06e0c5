"""Which neighbor should relay a tunnel, and when to look for a better route.

A tunnel is opened as soon as any relay is found, and in a new group only the coordinator and public peers are connected
to both ends. So the end that opened it reviews its route, at intervals that grow with its age, and when a public member
has newly connected.
"""

from pushsum.base import tuning
from pushsum.ledger.shares import Contact
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext


class RelaySelection(Component):
    def __init__(self, context: PeerContext) -> None:
        super().__init__(context)
        self._reviewed_at: dict[Connection, float] = {}

    def sample_neighbors(self, target: Contact, count: int, carrier: Connection | None) -> list[Connection]:
        """Return `count` direct neighbors, preferably members only if `target` is one, and some public ones."""
        neighbors, member_ids = [each for each in self._connections if not each.is_relayed], self._list_member_ids()
        if carrier is not None and carrier.load < tuning.FULL_LOAD:
            # By their last known loads. Once those are even, a review sends nothing to them.
            neighbors = [each for each in neighbors if self.is_better(each, carrier, target)]
        self._rng.shuffle(neighbors)
        neighbors.sort(key=lambda each: (each.contact.peer_id in member_ids) != (target.peer_id in member_ids))
        # A relay to one public peer that cannot be dialed, such as a dual-stack host, probably reaches the others.
        proven = {self._connections.find_carrier(each) for each in self._connections if each.contact.address}
        public = sorted((each for each in neighbors if each.contact.address), key=lambda each: each not in proven)
        return neighbors[:count] + public[: tuning.SAMPLE_COUNT]

    def compute_cost(self, relay: Connection, target: Contact) -> int:
        member_ids = self._list_member_ids()
        is_non_member = target.peer_id in member_ids and relay.contact.peer_id not in member_ids
        return relay.load + tuning.RELAY_LOAD * relay.relay_count + tuning.NON_MEMBER_RELAY_COST * is_non_member

    def is_better(self, relay: Connection, carrier: Connection, target: Contact) -> bool:
        """Return whether the tunnel to `target` should move from `carrier` to `relay`."""
        cost = tuning.MIN_RELAY_COST_RATIO * self.compute_cost(relay, target) + tuning.MIN_RELAY_COST_DIFFERENCE
        return relay.load < tuning.FULL_LOAD and cost < self.compute_cost(carrier, target)

    def take_due_tunnels(self, max_count: int) -> list[Connection]:
        """Return up to `max_count` tunnels to review now."""
        now, timeouts, due = self._clock.now, self._connections.timeouts, []
        tunnels = [each for each in self._connections if each.is_relayed and each.is_outbound]
        self._reviewed_at = {each: self._reviewed_at.get(each, each.opened_at) for each in tunnels}
        member_ids = self._list_member_ids()
        public = (each for each in self._connections if each.contact.address and each.contact.peer_id in member_ids)
        # By this time, the other end of a tunnel has connected to that relay too.
        ready_times = {each: each.opened_at + timeouts.new_member_s for each in public if not each.is_relayed}
        for tunnel, reviewed_at in self._reviewed_at.items():
            carrier = self._connections.find_carrier(tunnel)
            is_full = carrier is not None and carrier.load >= tuning.FULL_LOAD
            max_interval_s = timeouts.full_relay_review_s if is_full else timeouts.max_tunnel_review_s
            is_member = tunnel.contact.peer_id in member_ids
            min_interval_s = timeouts.member_tunnel_review_s if is_member else timeouts.other_tunnel_review_s
            interval_s = min(
                max(min_interval_s, tuning.TUNNEL_REVIEW_AGE_FACTOR * (reviewed_at - tunnel.opened_at)), max_interval_s
            )
            has_new_relay = carrier is not None and any(
                reviewed_at < ready_at <= now and self.is_better(relay, carrier, tunnel.contact)
                for relay, ready_at in ready_times.items()
            )
            # What is in transit on a replaced tunnel must be sent again.
            if (has_new_relay or now >= reviewed_at + interval_s) and (is_full or not tunnel.requests):
                due.append(tunnel)
        due = self._rng.sample(due, max(0, min(len(due), max_count)))
        self._reviewed_at |= dict.fromkeys(due, now)
        return due

    def poll_loads(self, tunnel: Connection) -> None:
        """Ask the relay of `tunnel` for its load, and stay connected to the public members that could replace it."""
        connections = self._connections
        contacts = [each.contact for each in self._state.counted if each.contact.address]
        public = [each for each in contacts if not connections.dials.has_failed(each.address)][: tuning.SAMPLE_COUNT]
        others = filter(
            None, (connections.connect(each) for each in public if each.peer_id != self._state.ledger.peer_id)
        )
        idle = [each for each in others if each.used_at < self._clock.now - connections.timeouts.relay_poll_s]
        for relay in filter(None, (connections.find_carrier(tunnel), *idle)):
            connections.send_keepalive(relay)

    def _list_member_ids(self) -> set[int]:
        return {each.contact.peer_id for each in self._state.counted}
