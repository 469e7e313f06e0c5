"""When a peer that mixes in pairs assumes provisional weight, and when it releases the provisional mass."""

import math

from pushsum.ledger.weights import MAX_PEER_UNITS
from pushsum.mixing import provisional_weight
from pushsum.mixing.freshness import Freshness
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.settings import SwarmSettings
from pushsum.wire.messages import PairReply, PairSummary

# How long a peer without weight searches for some if its partner already mixes with provisional weight.
_SHORT_SEARCH_ROUNDS = 1


class WeightSearch(Component):
    def __init__(self, context: PeerContext, settings: SwarmSettings, freshness: Freshness) -> None:
        super().__init__(context)
        self._settings = settings
        self._freshness = freshness
        # When to assume provisional weight, while neither this peer nor its partners hold any weight.
        self._deadline = math.inf
        # The last `PairReply.mean_joined_weight`. A peer behind NAT may itself know only a few untypical peers.
        self._partner_mean_weight = MAX_PEER_UNITS

    @property
    def is_searching(self) -> bool:
        return self._deadline < math.inf

    def needs_estimate(self, mixed_round: float) -> bool:
        """Return whether this peer's estimate stands for no mass, and is older than `mixed_round`."""
        is_unchanged = self._freshness.is_unchanged(self._state.holding.weight)
        return is_unchanged and self._freshness.is_newer(mixed_round, is_current=False)

    def advance(self, *, is_leaving: bool, is_offering: bool) -> None:
        """Assume provisional weight if the search has timed out, unless an open offer has stated the old weight."""
        holding = self._state.holding
        if holding.provisional_weight or is_leaving or not self._connections:
            self._deadline = math.inf
            if self._clock.is_stale and not self._connections:
                # With it, the old estimate would pull the next partner back.
                provisional_weight.drop_provisional_weight(self._writer)
            return
        if holding.weight > 0:
            self._deadline = self._clock.now if holding.provisional_mass else math.inf
        if self._clock.is_due(self._deadline) and not (is_offering or self._freshness.is_copying):
            provisional_weight.assume_provisional_weight(self._writer)

    def observe_partner(self, connection: Connection, partner: PairSummary) -> None:
        """Copy the estimate of `partner` if it is needed, and start or cancel the timeout of the search."""
        if self.needs_estimate(partner.mixed_round or 0.0):
            self._freshness.request_estimate(connection)
        timeout_s = provisional_weight.compute_search_timeout_s(self._settings)
        if partner.provisional_weight:
            timeout_s = _SHORT_SEARCH_ROUNDS * self._clock.period_s
        self._deadline = math.inf if partner.weight > 0 else min(self._deadline, self._clock.now + timeout_s)

    def observe_reply(self, connection: Connection, reply: PairReply) -> None:
        self.observe_partner(connection, reply.summary)
        self._partner_mean_weight = reply.mean_joined_weight or MAX_PEER_UNITS

    def compute_mean_joined_weight(self) -> int:
        state = self._state
        weights = [each.joined_weight for each in state.ledger.observations.values() if each.joined_weight]
        return min(MAX_PEER_UNITS, (sum(weights) + state.joined_weight) // (len(weights) + 1))

    def release_mass_if_due(self) -> None:
        """Release the provisional mass if this peer holds over half of the mean joined weight."""
        holding = self._state.holding
        if not holding.provisional_weight:
            return
        if 2 * holding.weight > min(self.compute_mean_joined_weight(), self._partner_mean_weight):
            provisional_weight.release_provisional_mass(self._writer)
