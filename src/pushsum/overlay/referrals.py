"""How a peer finds others through dedicated seeds, which are no members and so are in no view.

    peer -- ReferralRequest --> seed -- Referrals --> peer, which connects to some of the peers that they name

Every peer repeats that now and then with the next seed, so that swarms that have formed apart merge.
`seed/directory.py` is the seed's side.
"""

import math
from collections.abc import Sequence
from dataclasses import replace

from pushsum.base.contacts import Contact
from pushsum.base.limits import BoundedDict
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import OverlayComponent, OverlayContext
from pushsum.wire.messages import ReferralRequest, Referrals
from pushsum.wire.messages.connection import Stage

_REQUEST = "referrals"
# The mean interval between visits: without a connection to a member, with few, and otherwise.
_ISOLATED_VISIT_ROUNDS, _SPARSE_VISIT_ROUNDS, _VISIT_ROUNDS = 0.5, 2, 32
# A public peer's interval grows once a seed has this many connections, up to the second number of rounds.
_MIN_SEED_LOAD, _MAX_PUBLIC_VISIT_ROUNDS = 8, 64
_MIN_CONNECTION_COUNT = 3
_MAX_CANDIDATE_COUNT = 8
# Referred peers, and a seed's statement that the swarm is empty, are outdated after this long.
_LIFETIME_ROUNDS = 3


class ReferralClient(OverlayComponent):
    def __init__(self, context: OverlayContext, seeds: Sequence[str]) -> None:
        super().__init__(context)
        self._seeds = seeds
        # By the address of each dedicated seed that has answered in this run: its last answer, and the time of that.
        self._answers: dict[str, tuple[Referrals, float]] = {}
        # The seeds whose next answer leads to a connection even if this peer has enough.
        self._visited: set[str] = set()
        self._candidates = BoundedDict[int, tuple[Contact, float]](_MAX_CANDIDATE_COUNT)
        self._request = ReferralRequest(Stage.NEW, is_reachable=False)
        self._seed_index = 0
        # The number of connections of the last seed that has answered.
        self._seed_load = 0
        self._visited_at, self._jitter = self._clock.now, 1.0

    @property
    def is_waiting(self) -> bool:
        return any(_REQUEST in each.requests for each in self._connections.list_seeds())

    @property
    def is_swarm_empty(self) -> bool:
        """Whether all seeds are dedicated ones, and each has just stated that no peer has ever joined."""
        answers = [self._answers.get(seed) for seed in self._seeds]
        return bool(answers) and all(each and each[0].is_swarm_empty and self._is_recent(each[1]) for each in answers)

    @property
    def swarm_stage(self) -> Stage:
        """The greatest stage that a seed has stated."""
        return max((referrals.stage for referrals, _ in self._answers.values()), default=Stage.NEW)

    @property
    def has_answer(self) -> bool:
        """Whether any dedicated seed has stated a stage in this run."""
        return any(answered_at > -math.inf for _, answered_at in self._answers.values())

    @property
    def has_found_swarm(self) -> bool:
        """Whether a dedicated seed has stated that the swarm has members, and this peer is connected to enough."""
        return self.swarm_stage > Stage.NEW and len(self._connections) >= _MIN_CONNECTION_COUNT

    def is_dedicated_seed(self, address: str) -> bool:
        return address in self._answers

    def list_candidates(self) -> list[Contact]:
        return [contact for contact, referred_at in self._candidates.values() if self._is_recent(referred_at)]

    def handle_connected(self, seed: Connection) -> None:
        self._seed_load = seed.load
        if (address := seed.dialed_address) is not None and address in self._seeds and address not in self._answers:
            self._answers[address] = Referrals(), -math.inf
            self._visited.add(address)
            self._jitter = self._rng.uniform(0.5, 1.5)
        self._send_request(seed)

    def handle_referrals(self, seed: Connection, referrals: Referrals) -> None:
        connections, address = self._connections, seed.dialed_address
        connections.complete_request(seed, _REQUEST)
        if address is None or not seed.is_seed:
            return
        if address in self._answers:
            self._answers[address] = referrals, self._clock.now
        count = max(address in self._visited, _MIN_CONNECTION_COUNT - len(connections) - connections.route_count)
        self._visited.discard(address)
        for contact in referrals.contacts if count else ():
            if contact.peer_id == self._local.peer_id or connections.get_by_peer_id(contact.peer_id):
                continue
            contact = connections.translate_loopback(contact, seed)
            # A peer that has just started has yet to announce its rendezvous.
            contact = contact if contact.address or contact.rendezvous else replace(contact, rendezvous=address)
            self._candidates.put(contact.peer_id, (contact, self._clock.now))
            if count > 0:
                count -= 1
                connections.connect(contact)

    def visit_next_seed(self) -> None:
        """Connect to one more peer, which the next dedicated seed names."""
        if addresses := self._list_visited_addresses():
            self._visited_at, self._jitter = self._clock.now, self._rng.uniform(0.5, 1.5)
            self._seed_index += 1
            self._visit_seed(addresses[self._seed_index % len(addresses)])

    def advance(self, *, is_reachable: bool, contact_count: int) -> None:
        """`contact_count` is the number of public peers that this one knows."""
        clock, connections, request = self._clock, self._connections, self._request
        if (request.stage, request.is_reachable) != (stage := self._local.stage, is_reachable):
            self._request = request = ReferralRequest(stage, is_reachable)
            for seed in connections.list_seeds():
                self._send_request(seed)
        if not self._answers:
            return
        may_found = max(stage, self.swarm_stage) is Stage.NEW
        round_count: float = _VISIT_ROUNDS
        if may_found or not connections:
            round_count = _ISOLATED_VISIT_ROUNDS
        elif len(connections) < _MIN_CONNECTION_COUNT:
            round_count = _SPARSE_VISIT_ROUNDS
        elif connections.addresses.public is not None:
            # A public peer keeps no connection to a rendezvous, and may be the only one that a seed's clients have.
            factor = max(1, min(self._seed_load / _MIN_SEED_LOAD, contact_count))
            round_count = min(factor * _SPARSE_VISIT_ROUNDS, _MAX_PUBLIC_VISIT_ROUNDS)
        if clock.is_due(self._visited_at + self._jitter * round_count * clock.period_s):
            self.visit_next_seed()
            for address in self._list_visited_addresses() if may_found else ():
                self._visit_seed(address)
            clock.schedule(clock.now + _ISOLATED_VISIT_ROUNDS * clock.period_s)

    def _list_visited_addresses(self) -> list[str]:
        """Return the dedicated seeds, and if there are any, the seeds that have yet to be dialed."""
        untried = (each for each in self._seeds if self._connections.dials.get_outcome(each) is None)
        return list(dict.fromkeys([*self._answers, *untried])) if self._answers else []

    def _is_recent(self, time: float) -> bool:
        return self._clock.now - time <= _LIFETIME_ROUNDS * self._clock.period_s

    def _visit_seed(self, address: str) -> None:
        self._visited.add(address)
        if (seed := self._connections.find_seed(address)) is None:
            self._connections.dial(address)
        elif _REQUEST not in seed.requests:
            self._send_request(seed)

    def _send_request(self, seed: Connection) -> None:
        self._connections.send_request(seed, self._request, _REQUEST)
