"""When a peer that mixes in pairs assumes provisional weight, and when it releases the provisional mass."""

import math
from collections import deque

from pushsum.base import tuning
from pushsum.base.limits import BoundedDict
from pushsum.ledger.rebase_state import TrainingDistance
from pushsum.ledger.records import ProvisionalMassReleased
from pushsum.ledger.weights import MAX_PEER_UNITS
from pushsum.mixing import provisional_weight
from pushsum.mixing.freshness import Freshness
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.settings import SwarmSettings
from pushsum.wire.messages import PairReply, PairSummary
from pushsum.wire.versions import Feature

# How long a peer without weight searches for some if its partner already mixes with provisional weight.
_SHORT_SEARCH_ROUNDS = 1
# Returning weight passes through its first receivers, so only what a peer has held for this long counts.
_SETTLING_ROUNDS = 4
# Released mass enters this peer's own estimate, so it does in falling installments, which exchanges spread meanwhile.
_INSTALLMENT_COUNT = 12
# Less returning weight than this fraction of the joined weight hardly dilutes a provisional update.
_MIN_RISE_FRACTION = 0.05
# With provisional weight, exchanges go on until weights differ by this fraction, so that each shows what is missing.
WEIGHT_TOLERANCE = 1 / 1024


def _has_more_training(first: TrainingDistance, second: TrainingDistance) -> bool:
    """Return whether the lead of `first` exceeds the provisional training that only `second` has."""
    lead = first.compute_lead(second) - max(0.0, second.provisional - first.provisional)
    return lead > 0 or (lead == 0 and first.has_uncounted_training(second.uncounted_round))


class WeightSearch(Component):
    def __init__(self, context: PeerContext, settings: SwarmSettings, freshness: Freshness) -> None:
        super().__init__(context)
        self._settings = settings
        self._freshness = freshness
        # When to assume provisional weight, while neither this peer nor its partners hold any weight.
        self._deadline = math.inf
        # The last `PairReply.mean_joined_weight`. A peer behind NAT may itself know only a few untypical peers.
        self._partner_mean_weight = MAX_PEER_UNITS
        # Swarm rounds, and the weight that this peer held at its first offer in each.
        self._weight_samples: deque[tuple[int, int]] = deque(maxlen=_SETTLING_ROUNDS)
        # Of `_compute_expected_weight`, which falls with a resumed partner before that has taken any weight.
        self._expected_samples: deque[int] = deque(maxlen=2 * _SETTLING_ROUNDS)
        # The held weight in as many rounds as a release can take to start.
        self._recent_weights: deque[int] = deque(maxlen=3 * _SETTLING_ROUNDS)
        # When the held weight was last above the least of those.
        self._risen_at = -math.inf
        self._max_partner_provisional_weight = 0
        # By peer id, the `DistanceReport.former_join` of partners.
        self._former_joins = BoundedDict[int, tuple[int, int]](tuning.VIEW_SIZE)
        # The installments of a release that have yet to enter.
        self._installment_count = 0
        # Since when this peer has held over half of the mean joined weight.
        self._majority_since = math.inf
        # Whether a partner has mixed mostly with provisional weight, which then moves this peer's estimate too.
        self._has_provisional_partner = False
        # The local time at which a search found no weight. Peers that were seen only before it are absent.
        self._searched_at = -math.inf
        # The local time at which this peer last learned of a handover.
        self._handover_at = self._clock.local_time

    @property
    def is_searching(self) -> bool:
        return self._deadline < math.inf

    @property
    def is_weight_returning(self) -> bool:
        """Whether weight has recently arrived that dilutes provisional updates, whose mass may be about to enter."""
        # The held weight dips during an exchange.
        has_risen = self._clock.now < self._risen_at + self._clock.period_s
        return (has_risen or self._installment_count > 0) and provisional_weight.has_provisional_updates(self._state)

    def needs_estimate(self, connection: Connection, mixed_round: float) -> bool:
        """Return whether this peer's estimate stands for no mass, and is older than `mixed_round`.

        An estimate with provisional updates is needed too if that on `connection` has more training without them.
        """
        if self._freshness.has_newer_base(connection):
            return True
        is_unchanged = self._freshness.is_unchanged(self._state.holding.weight)
        return is_unchanged and self._freshness.is_newer(connection, mixed_round, is_current=False)

    def advance(self, *, is_leaving: bool, is_offering: bool) -> None:
        """Assume provisional weight if the search has timed out, unless an open offer has stated the old weight."""
        holding = self._state.holding
        risen_weight = holding.weight - min(self._recent_weights, default=0)
        if holding.provisional_mass and risen_weight > _MIN_RISE_FRACTION * self._state.joined_weight:
            self._risen_at = self._clock.now
        if holding.provisional_weight and 2 * holding.mixing_weight < holding.provisional_weight and not is_offering:
            # Debts have used it up.
            provisional_weight.assume_provisional_weight(self._writer)
        if holding.provisional_weight or is_leaving or not self._connections:
            self._deadline, self._has_provisional_partner = math.inf, False
            if self._clock.is_stale and (not self._connections or (self._has_newer_weight() and not is_offering)):
                # With it, the old estimate would pull the next partner back.
                provisional_weight.drop_provisional_weight(self._writer)
            return
        if self._clock.is_stale and self._has_newer_weight():
            return
        if holding.weight > 0:
            self._deadline = self._clock.now if holding.provisional_mass or self._has_provisional_partner else math.inf
        if self._clock.is_due(self._deadline) and not (is_offering or self._freshness.is_copying):
            if holding.weight <= 0 and not holding.provisional_mass:
                self._searched_at = self._clock.local_time
            is_one_unit = holding.weight > 0 and not provisional_weight.has_provisional_updates(self._state)
            provisional_weight.assume_provisional_weight(self._writer, is_one_unit=is_one_unit)

    def _has_newer_weight(self) -> bool:
        """Return whether a connected peer holds weight that is not provisional, and has more training."""
        reports, own = (each.distance_report for each in self._connections), self._state.training.distance
        return any(
            each and each.weight and not each.is_provisional and each.distance.compute_lead(own) > 0 for each in reports
        )

    def observe_partner(self, connection: Connection, partner: PairSummary) -> None:
        """Copy the estimate of `partner` if it is needed, and start or cancel the timeout of the search."""
        if self.needs_estimate(connection, partner.mixed_round or 0.0):
            self._freshness.request_estimate(connection)
        if connection.distance_report and connection.distance_report.former_join:
            self._former_joins.put(connection.contact.peer_id, connection.distance_report.former_join)
        self._max_partner_provisional_weight = max(self._max_partner_provisional_weight, partner.provisional_weight)
        if partner.provisional_weight > 1 and 2 * partner.weight < partner.provisional_weight:
            self._has_provisional_partner = True
        timeout_s = provisional_weight.compute_search_timeout_s(self._settings)
        if partner.provisional_weight:
            timeout_s = _SHORT_SEARCH_ROUNDS * self._clock.period_s
        has_found_weight = partner.weight > 0 and not self.would_lose_training(connection, partner)
        self._deadline = math.inf if has_found_weight else min(self._deadline, self._clock.now + timeout_s)

    def would_lose_training(self, connection: Connection, partner: PairSummary) -> bool:
        """Return whether one of this peer and `partner` has no weight, and the other has weight with less training.

        That weight would replace the estimate. So the search goes on, and at its timeout the two are averaged.
        """
        if Feature.TRAINING_DISTANCE not in connection.features or partner.is_leaving:
            return False
        # A peer that has any distance reports it before its first offer or reply.
        report, holding = connection.distance_report, self._state.holding
        own, other = self._state.training.distance, report.distance if report else TrainingDistance()
        if holding.weight == 0 == holding.provisional_weight:
            return partner.weight > 0 and _has_more_training(own, other)
        is_partner_weightless = partner.weight == 0 == partner.provisional_weight
        return holding.weight > 0 and is_partner_weightless and _has_more_training(other, own)

    def observe_reply(self, connection: Connection, reply: PairReply) -> None:
        self.observe_partner(connection, reply.summary)
        self._partner_mean_weight = reply.mean_joined_weight or MAX_PEER_UNITS

    def compute_mean_joined_weight(self) -> int:
        """Return the mean joined weight of this peer, and of those that it has seen within the staleness limit."""
        weights = self._list_recent_weights()
        return min(MAX_PEER_UNITS, (sum(weights.values()) + self._state.joined_weight) // (len(weights) + 1))

    def _is_present(self, seen_at: float) -> bool:
        return seen_at >= self._searched_at and self._clock.is_recent(seen_at)

    def _list_recent_weights(self) -> dict[int, int]:
        joins = (
            self._former_joins.get(peer_id) or (peer_id, each.joined_weight)
            for peer_id, each in self._state.ledger.observations.items()
            if self._is_present(each.seen_at) or self._connections.get_by_peer_id(peer_id)
        )
        return {peer_id: weight for peer_id, weight in joins if weight}

    def record_departure(self, peer_id: int) -> None:
        self._handover_at = self._clock.local_time
        if (observation := self._state.ledger.observations.get(peer_id)) is not None:
            provisional_weight.record_withdrawals(self._writer, {peer_id: observation.joined_weight})

    def _compute_expected_weight(self, mean_weight: int) -> int:
        """Return what this peer holds once all weight has returned: `mean_weight`, unless peers have handed over.

        Their weight spreads over the others. In a swarm that exceeds a view, they may have resumed unnoticed,
        so the recent partners need only hold the weight that the inherited mass is for.
        """
        state, clock = self._state, self._clock
        account = state.holding.provisional_account
        if not (absent_weights := account.absent_weights):
            return mean_weight
        cutoff = self._handover_at + _SETTLING_ROUNDS * clock.period_s
        partner_count = sum(
            self._connections.get_by_peer_id(peer_id) is not None
            or (self._is_present(each.seen_at) and (peer_id not in absent_weights or each.seen_at > cutoff))
            for peer_id, each in state.ledger.observations.items()
        )
        if len(state.ledger.observations) > tuning.VIEW_SIZE:
            return max(mean_weight, sum(account.inherited_weights.values()) // (partner_count + 1))
        weights = absent_weights | self._list_recent_weights() | {state.ledger.joined_peer_id: state.joined_weight}
        return sum(weights.values()) // (partner_count + 1)

    def release_mass_if_due(self) -> None:
        """Release the provisional mass if this peer holds nearly the mean joined weight.

        A fraction of that releases nothing, since it may be a new peer's weight, whose estimate has the same updates.
        """
        state, clock, samples = self._state, self._clock, self._weight_samples
        if not state.holding.provisional_weight:
            samples.clear()
            self._expected_samples.clear()
            self._recent_weights.clear()
            self._installment_count = 0
            return
        if samples and samples[-1][0] == clock.swarm_round:
            return
        samples.append((clock.swarm_round, state.holding.weight))
        self._recent_weights.append(max(0, state.holding.weight))
        if self._installment_count:
            self._release_installment()
            return
        held_weight = min(weight for _, weight in samples) if len(samples) == _SETTLING_ROUNDS else 0
        mean_weight = min(self.compute_mean_joined_weight(), self._partner_mean_weight)
        self._expected_samples.append(self._compute_expected_weight(mean_weight))
        expected_weight = max(1, *self._expected_samples)
        self._majority_since = min(self._majority_since, clock.now) if 2 * held_weight > expected_weight else math.inf
        if expected_weight - held_weight <= self._compute_max_missing_weight(expected_weight):
            self._start_release(is_rest_departed=False)
        elif clock.now - self._majority_since > self._settings.departure_timeout_s:
            self._start_release(is_rest_departed=True)

    def _compute_max_missing_weight(self, expected_weight: int) -> float:
        """Return how much of `expected_weight` may be missing at a release.

        The weight of new peers does not raise that limit, unless `expected_weight` is only the mean of a sample.
        """
        holding, weight = self._state.holding, expected_weight
        own_weight = holding.provisional_weight + sum(holding.provisional_account.inherited_weights.values())
        if own_weight > 1 and len(self._state.ledger.observations) <= tuning.VIEW_SIZE:
            weight = min(weight, max(own_weight, self._max_partner_provisional_weight))
        return max((1 - tuning.MIN_REMAINING_WEIGHT_FRACTION) * weight, 2 * WEIGHT_TOLERANCE * expected_weight)

    def _start_release(self, *, is_rest_departed: bool) -> None:
        """Release all mass at once if it has no updates or a receipt cancels some, and otherwise by installments."""
        is_cancelled = provisional_weight.compute_cancelled_distance(self._state, is_rest_departed=is_rest_departed)
        if is_cancelled or not provisional_weight.has_provisional_updates(self._state):
            provisional_weight.release_mass(self._context, 1.0, is_rest_departed=is_rest_departed)
            return
        provisional_weight.assume_provisional_weight(self._writer, is_one_unit=True)
        self._installment_count = _INSTALLMENT_COUNT
        self._release_installment()

    def _release_installment(self) -> None:
        """Release so much that the remaining mass falls with the square of the remaining installments."""
        self._installment_count = count = self._installment_count - 1
        if count:
            account = self._state.holding.provisional_account
            self._writer.write(ProvisionalMassReleased(1 - (count / (count + 1)) ** 2, account))
        else:
            provisional_weight.release_provisional_mass(self._writer)
