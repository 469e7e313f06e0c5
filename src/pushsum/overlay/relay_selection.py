"""Which neighbor should relay a tunnel, and when to look for a better route.

A tunnel is opened as soon as any relay is found, and few peers are connected to both ends at first. So the end that
opened it reviews its route, at intervals that grow with its age, and when a public partner has newly connected.
"""

from pushsum.base import tuning
from pushsum.base.contacts import Contact
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import OverlayComponent, OverlayContext


class RelaySelection(OverlayComponent):
    def __init__(self, context: OverlayContext) -> None:
        super().__init__(context)
        self._reviewed_at: dict[Connection, float] = {}

    def sample_neighbors(self, target: Contact, count: int, carrier: Connection | None) -> list[Connection]:
        """Return `count` direct neighbors, preferably partners only if `target` is one, and some public ones."""
        neighbors, partner_ids = [each for each in self._connections if not each.is_relayed], self._list_partner_ids()
        if carrier is not None and not carrier.is_full:
            # By their last known loads. Once those are even, a review sends nothing to them.
            neighbors = [each for each in neighbors if self.is_better(each, carrier)]
        self._rng.shuffle(neighbors)
        neighbors.sort(key=lambda each: (each.contact.peer_id in partner_ids) != (target.peer_id in partner_ids))
        # A relay to one public peer that cannot be dialed, such as a dual-stack host, probably reaches the others.
        proven = {self._connections.find_carrier(each) for each in self._connections if each.contact.address}
        public = sorted((each for each in neighbors if each.contact.address), key=lambda each: each not in proven)
        return neighbors[:count] + public[: tuning.SAMPLE_COUNT]

    def compute_cost(self, relay: Connection) -> int:
        if relay.is_seed:
            return tuning.SEED_RELAY_COST + relay.relay_count
        return relay.load + tuning.RELAY_LOAD * relay.relay_count

    def is_better(self, relay: Connection, carrier: Connection) -> bool:
        """Return whether a tunnel should move from `carrier` to `relay`."""
        cost = tuning.MIN_RELAY_COST_RATIO * self.compute_cost(relay) + tuning.MIN_RELAY_COST_DIFFERENCE
        return not relay.is_full and cost < self.compute_cost(carrier)

    def take_due_tunnels(self, max_count: int) -> list[Connection]:
        """Return up to `max_count` tunnels to review now."""
        now, timeouts, due = self._clock.now, self._connections.timeouts, []
        tunnels = [each for each in self._connections if each.is_relayed and each.is_outbound]
        self._reviewed_at = {each: self._reviewed_at.get(each, each.opened_at) for each in tunnels}
        partner_ids = self._list_partner_ids()
        public = (each for each in self._connections if each.contact.address and each.contact.peer_id in partner_ids)
        # By this time, the other end of a tunnel has connected to that relay too.
        ready_times = {each: each.opened_at + timeouts.new_partner_s for each in public if not each.is_relayed}
        for tunnel, reviewed_at in self._reviewed_at.items():
            carrier = self._connections.find_carrier(tunnel)
            is_full = carrier is not None and carrier.is_full
            max_interval_s = timeouts.full_relay_review_s if is_full else timeouts.max_tunnel_review_s
            is_partner = tunnel.contact.peer_id in partner_ids
            min_interval_s = timeouts.partner_tunnel_review_s if is_partner else timeouts.other_tunnel_review_s
            interval_s = min(
                max(min_interval_s, tuning.TUNNEL_REVIEW_AGE_FACTOR * (reviewed_at - tunnel.opened_at)), max_interval_s
            )
            has_new_relay = carrier is not None and any(
                reviewed_at < ready_at <= now and self.is_better(relay, carrier)
                for relay, ready_at in ready_times.items()
            )
            # What is in transit on a replaced tunnel must be sent again.
            if (has_new_relay or now >= reviewed_at + interval_s) and (is_full or not tunnel.requests):
                due.append(tunnel)
        due = self._rng.sample(due, max(0, min(len(due), max_count)))
        self._reviewed_at |= dict.fromkeys(due, now)
        return due

    def poll_loads(self, tunnel: Connection) -> None:
        """Ask the relay of `tunnel` for its load, and stay connected to the public partners that could replace it."""
        connections = self._connections
        contacts = [each for each in self._local.list_partners() if each.address]
        public = [each for each in contacts if not connections.dials.has_failed(each.address)][: tuning.SAMPLE_COUNT]
        others = filter(None, (connections.connect(each) for each in public if each.peer_id != self._local.peer_id))
        idle = [each for each in others if each.used_at < self._clock.now - connections.timeouts.relay_poll_s]
        for relay in filter(None, (connections.find_carrier(tunnel), *idle)):
            connections.send_keepalive(relay)

    def _list_partner_ids(self) -> set[int]:
        return {each.peer_id for each in self._local.list_partners()}
