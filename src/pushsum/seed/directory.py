"""The peers that a seed can name. It learns all of them from their own connections, so it saves none."""

from collections.abc import Sequence

from pushsum.base.contacts import Contact
from pushsum.base.limits import BoundedDict
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import OverlayComponent, OverlayContext
from pushsum.wire.messages import ReferralRequest, Referrals
from pushsum.wire.messages.connection import Stage

# An answer has the best of a sample of the connected peers, and some that are not connected.
_SAMPLE_COUNT, _CONNECTED_COUNT, _REMOTE_COUNT = 16, 4, 2
_MAX_REMOTE_COUNT = 32
_REMOTE_LIFETIME_ROUNDS = 12
# A public peer visits one of its seeds every 2 rounds, or more seldom if there are many public peers.
_MAX_HOST_COUNT, _HOST_LIFETIME_ROUNDS = 4, 64
# The members of a running swarm reach a seed that has been replaced within this time.
_DISCOVERY_ROUNDS = 4
_REQUEST = "referrals"


class Directory(OverlayComponent):
    def __init__(self, context: OverlayContext, other_seeds: Sequence[str], stage: Stage) -> None:
        super().__init__(context)
        # The greatest that any peer has ever had.
        self.stage = stage
        self._other_seeds = other_seeds
        # The last request of each client, and the keys as a list for sampling. Closed ones stay until the next round.
        self._requests: dict[Connection, ReferralRequest] = {}
        self._clients: list[Connection] = []
        # By peer id, with the time: public peers, which visit only briefly, and the clients of other seeds.
        self._remote = BoundedDict[int, tuple[Contact, float]](_MAX_REMOTE_COUNT)
        # By address, with the time: the public members without a budget.
        self._hosts = BoundedDict[str, tuple[Contact, float]](_MAX_HOST_COUNT)
        self._started_at = self._clock.now

    def sample_clients(
        self, count: int, excluded: Connection | None = None, *, is_unbudgeted: bool = False
    ) -> list[Connection]:
        """Return up to `count` random connected peers, preferably members that others can connect to directly."""
        clients = [each for each in self._clients if not each.has_budget] if is_unbudgeted else self._clients
        sample = self._rng.sample(clients, min(_SAMPLE_COUNT, len(clients)))
        sample = [each for each in sample if each is not excluded and self._connections.get(each.connection_id)]

        def rank_client(client: Connection) -> tuple[bool, ...]:
            request = self._requests[client]
            return request.stage is Stage.NEW, not request.is_reachable, client.is_waiting

        return sorted(sample, key=rank_client)[:count]

    def list_hosts(self) -> tuple[Contact, ...]:
        """Return the public members without a budget that have visited recently, the latest first."""
        cutoff = self._clock.now - _HOST_LIFETIME_ROUNDS * self._clock.period_s
        return tuple(contact for contact, seen_at in reversed(list(self._hosts.values())) if seen_at >= cutoff)

    def handle_request(self, connection: Connection, request: ReferralRequest) -> None:
        clock = self._clock
        self.stage = max(self.stage, request.stage)
        clients = self.sample_clients(_CONNECTED_COUNT, connection)
        contacts = [each.contact for each in clients]
        # Seeds exchange only their own clients, or they would circulate stopped peers forever.
        if not connection.is_seed:
            remote = [contact for contact, _ in self._remote.values()]
            contacts += self._rng.sample(remote, min(_REMOTE_COUNT, len(remote)))
            # The receiver connects to the first, which must at times be in a swarm that this seed does not serve.
            self._rng.shuffle(contacts)
            # A new peer downloads the whole model, which would otherwise be likely to cost a phone its budget.
            if request.stage is Stage.NEW and any(each.has_budget for each in clients) and (hosts := self.list_hosts()):
                contacts.insert(0, self._rng.choice(hosts))
            if connection not in self._requests:
                self._clients.append(connection)
            self._requests[connection] = request
            if connection.contact.address is not None:
                self._remote.put(connection.contact.peer_id, (connection.contact, clock.now))
                if request.stage is not Stage.NEW and not connection.has_budget:
                    self._hosts.put(connection.contact.address, (connection.contact, clock.now))
        is_empty = self.stage is Stage.NEW and clock.now >= self._started_at + _DISCOVERY_ROUNDS * clock.period_s
        self._connections.send(connection, Referrals(tuple(contacts), self.stage, is_empty))

    def handle_referrals(self, seed: Connection, referrals: Referrals) -> None:
        if self._connections.complete_request(seed, _REQUEST) is not None:
            self.stage = max(self.stage, referrals.stage)
            for contact in referrals.contacts:
                self._remote.put(contact.peer_id, (contact, self._clock.now))

    def request_referrals(self, seed: Connection) -> None:
        if _REQUEST not in seed.requests:
            self._connections.send_request(seed, ReferralRequest(self.stage, is_reachable=True), _REQUEST)

    def start_round(self) -> None:
        clock, connections = self._clock, self._connections
        self._requests = {key: each for key, each in self._requests.items() if connections.get(key.connection_id)}
        self._clients = list(self._requests)
        cutoff = clock.now - _REMOTE_LIFETIME_ROUNDS * clock.period_s
        for peer_id in [key for key, (_, seen_at) in self._remote.items() if seen_at < cutoff]:
            del self._remote[peer_id]
        for seed in connections.list_seeds():
            self.request_referrals(seed)
        self.dial_other_seeds()

    def dial_other_seeds(self) -> None:
        for address in self._other_seeds:
            if self._connections.find_seed(address) is None:
                self._connections.dial(address)
