"""The search for the newest estimate, which keeps an older one from becoming current or replacing it.

- Stale peers that meet only each other cannot tell whether the whole swarm was off. So a mix between them counts only
  after they have searched for a current peer.
- A peer that is about to impose its estimate on others first copies any newer one: a coordinator, from a peer that
  asks to join, and a peer without weight, from another one. `Clock.mixed_round` orders the estimates.
- Provisional updates renew that time. An estimate that has them is compared with a weightless peer's by how far
  training has moved each. So is the estimate of negligible weight, whose mixes renew that time too.
"""

import math
from collections.abc import Iterator
from dataclasses import replace

from pushsum.base import tuning
from pushsum.base.arrays import Buffer, Float64Array
from pushsum.base.limits import BoundedDict
from pushsum.codec.vectors import decode_vector, encode_exact
from pushsum.errors import ProtocolError
from pushsum.ledger.rebase_state import TrainingDistance
from pushsum.ledger.records import StripeRebased
from pushsum.ledger.state import PeerState
from pushsum.mixing.provisional_weight import (
    assume_provisional_weight,
    compute_provisional_change,
    drop_provisional_weight,
    has_provisional_updates,
    has_training,
    is_negligible_weight,
)
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.overlay.membership import Membership
from pushsum.tensors.stripes import Stripe
from pushsum.wire.configuration import Member
from pushsum.wire.messages import DistanceReport, NewerEstimateReply, NewerEstimateRequest, Shuffle

_REQUEST = "newer estimate"
# Members date one publish a little differently.
MIN_LEAD_ROUNDS = 0.5
_SAMPLE_INTERVAL_ROUNDS = 0.25
# The training distance of an update arrives within this time after the update has changed the estimate.
_DISTANCE_DELAY_ROUNDS = 2


def decode_estimate(state: PeerState, reply: NewerEstimateReply) -> Iterator[tuple[Stripe, Float64Array]]:
    """Yield each stripe of `state` with its values in `reply`. Raise ProtocolError if `reply` is malformed."""
    if len(reply.stripes) != state.stripe_count:
        raise ProtocolError(f"expected an estimate of {state.stripe_count} stripes, got {len(reply.stripes)}")
    for stripe, data in zip(state.stripes, reply.stripes, strict=True):
        yield stripe, decode_vector(data, stripe.bounds)


def lacks_published_training(state: PeerState, report: DistanceReport) -> bool:
    """Return whether `report` has more published training than this provisional estimate has in total.

    Both peers must hold so little weight that an exchange of it would not bring that training.
    """
    return (
        report.distance.published > _sum_distance(state.training.distance)
        and max(report.weight, state.holding.weight) < tuning.STALE_WEIGHT_FRACTION * state.joined_weight
        and has_provisional_updates(state)
    )


def _sum_distance(distance: TrainingDistance) -> float:
    return distance.published + distance.provisional


class Freshness(Component):
    def __init__(self, context: PeerContext, membership: Membership) -> None:
        super().__init__(context)
        self._membership = membership
        # Since when this peer has been both stale and connected.
        self._stale_since = math.inf
        self._sample_at = self._started_at = self._clock.now
        # When a partner last offered a newer estimate that has not been copied.
        self._offered_at = -math.inf
        # When an estimate with more training last replaced a provisional one.
        self._replaced_at = -math.inf
        # The partners that have said that they are current since this peer became stale.
        self.current_ids: set[int] = set()
        # By incarnation, the peers that have asked to join.
        self._joiners = BoundedDict[int, Member](tuning.VIEW_SIZE)
        # The training distance that the estimate has. The saved one also rises on contact with a current peer.
        self._estimate_distance = self._state.training.distance
        # The digests of the estimate's stripes, and when they last changed.
        self._digests: list[int] = []
        self._changed_at = -math.inf

    @property
    def is_copying(self) -> bool:
        """Whether a newer estimate has been requested, or is about to be requested again."""
        is_offered = self._clock.now < self._offered_at + self._connections.timeouts.base_s
        return is_offered or any(_REQUEST in each.requests for each in self._connections)

    @property
    def is_announcing_copy(self) -> bool:
        """Whether partners may not know yet that this peer has copied an estimate, which they must copy too."""
        return self._clock.now < self._replaced_at + _DISTANCE_DELAY_ROUNDS * self._clock.period_s

    def track_estimate_distance(self, group_weight: int) -> None:
        """Count a rise of the saved distance if the estimate has changed: just now, if `group_weight` is negligible."""
        state, clock, distance = self._state, self._clock, self._state.training.distance
        previous_digests, self._digests = self._digests, list(map(state.holding.get_digest, state.stripes))
        if previous_digests and previous_digests != self._digests:
            self._changed_at = clock.now
        counted = self._estimate_distance
        if distance.published <= counted.published and not distance.has_uncounted_training(counted.uncounted_round):
            return
        max_weight = max((each.joined_weight for each in state.ledger.observations.values()), default=0)
        is_negligible = is_negligible_weight(group_weight, max_weight)
        has_mixed = group_weight > 0 and not is_negligible and self._changed_at > -math.inf
        if has_mixed or clock.now < self._changed_at + _DISTANCE_DELAY_ROUNDS * clock.period_s:
            self._estimate_distance = distance
        elif is_negligible and not (counted.published or counted.uncounted_round):
            # Mixes between untrained seeds must not order their estimate after a trained one.
            clock.mixed_round = 0.0

    def record_joiner(self, joiner: Member) -> None:
        self._joiners.put(joiner.contact.incarnation, joiner)

    def find_weightless_joiner(self, connection: Connection, group_weight: int) -> Member | None:
        """Return the joiner on `connection` if it holds no weight, and `group_weight` is negligible for it."""
        joiner = self._joiners.get(connection.contact.incarnation)
        if joiner is None or joiner.weight > (joiner.provisional_weight or 0):
            return None
        if joiner.is_written_off and joiner.weight < 0:
            return None
        return joiner if is_negligible_weight(group_weight, joiner.joined_weight) else None

    def compute_published_lead(self, connection: Connection) -> float:
        """Return how much more published training the peer on `connection` reports than this estimate has.

        Provisional training that it lacks counts against it. A current peer may report that without having it.
        The result is infinite if it has only more training by a legacy release, whose length is unknown.
        """
        report, state = connection.distance_report, self._state
        if report is None:
            return 0.0
        is_unreliable = report.is_current and not report.weight and state.holding.provisional_mass
        lacked_distance = state.training.distance.provisional - (0.0 if is_unreliable else report.distance.provisional)
        lead = report.distance.published - self._estimate_distance.published - max(0.0, lacked_distance)
        is_uncounted = lead == 0 and report.distance.has_uncounted_training(self._estimate_distance.uncounted_round)
        return math.inf if is_uncounted else lead

    def is_searching(self, *, needs_current_partner: bool = True) -> bool:
        """Return whether this peer is stale, and a mix with stale peers must not make it current yet.

        With `needs_current_partner`, a search that has found a current peer leaves the time to mix with one.
        """
        clock = self._clock
        if not clock.is_stale:
            return False
        has_found = (needs_current_partner and self.current_ids) or self.is_copying
        round_count = tuning.MAX_STALE_ROUNDS if has_found else tuning.CURRENT_PEER_SEARCH_ROUNDS
        return clock.now < max(self._stale_since + round_count * clock.period_s, self._started_at + clock.period_s)

    def advance(self, *, lacks_weight: bool) -> None:
        """Shuffle with random contacts during the search, and while the peer `lacks_weight`."""
        clock = self._clock
        if not (clock.is_stale and self._connections):
            self._stale_since = math.inf
            self.current_ids.clear()
        elif self._stale_since == math.inf:
            self._stale_since = min(each.opened_at for each in self._connections)
        is_sampling = lacks_weight or (self.is_searching() and not self.current_ids)
        if is_sampling and self._connections and clock.is_due(self._sample_at):
            self._sample_at = clock.now + _SAMPLE_INTERVAL_ROUNDS * clock.period_s
            clock.schedule(self._sample_at)
            if not self._connections.is_congested:
                self._membership.sample(tuning.SAMPLE_COUNT)

    def complete_shuffle(self, shuffle: Shuffle, *, is_current: bool, has_weight: bool) -> Shuffle:
        return replace(shuffle, is_current=is_current, mixed_round=0.0 if has_weight else self._clock.mixed_round)

    def handle_shuffle(self, connection: Connection, shuffle: Shuffle) -> None:
        if shuffle.is_current and self._clock.is_stale and len(self.current_ids) < tuning.VIEW_SIZE:
            self.current_ids.add(connection.contact.peer_id)

    def is_unchanged(self, held_weight: int) -> bool:
        """Return whether a mix among peers with `held_weight` in total only repeats an earlier estimate."""
        return held_weight <= 0 and not has_provisional_updates(self._state)

    def is_newer(self, connection: Connection, mixed_round: float, *, is_current: bool) -> bool:
        """Return whether the estimate on `connection`, which last mixed in `mixed_round`, should replace this peer's.

        If this peer `is_current` or has just joined, it must be newer by the staleness limit.
        """
        clock, report = self._clock, connection.distance_report
        # A former member's last report can be from before its provisional updates.
        is_provisional = report and (
            report.is_provisional or (self._state.holding.provisional_mass and not report.weight)
        )
        if report and is_provisional and self._state.holding.weight <= 0 and self._compute_lead(report) < 0:
            return False
        is_new_peer = clock.mixed_at is None and self._state.holding.weight > 0
        lead_rounds = clock.staleness_limit_s / clock.period_s if is_current or is_new_peer else MIN_LEAD_ROUNDS
        return mixed_round > clock.mixed_round + lead_rounds

    def has_more_training(self, connection: Connection) -> bool:
        """Return whether a returning, weightless peer on `connection` has more training than this provisional one."""
        report = connection.distance_report
        if report is None or report.is_current or report.weight or self._compute_lead(report) <= 0:
            return False
        return has_provisional_updates(self._state)

    def has_newer_base(self, connection: Connection) -> bool:
        """Return whether both peers are nearly weightless, and that on `connection` has more published training.

        Unlike `has_more_training`, it also holds for a current peer that has copied such an estimate.
        """
        report, state = connection.distance_report, self._state
        if report is None or not lacks_published_training(state, report):
            return False
        # A light seed takes a partner's distance without its estimate.
        observation = state.ledger.observations.get(connection.contact.peer_id)
        joined_weight = observation.joined_weight if observation else 0
        return not report.weight or is_negligible_weight(max(report.weight, state.holding.weight), joined_weight)

    def _compute_lead(self, report: DistanceReport) -> float:
        return _sum_distance(report.distance) - _sum_distance(self._state.training.distance)

    def request_estimate(self, connection: Connection) -> None:
        self._offered_at = self._clock.now
        if not any(_REQUEST in each.requests for each in self._connections):
            self._connections.send_request(connection, NewerEstimateRequest(), _REQUEST)

    def handle_reply(self, connection: Connection, reply: NewerEstimateReply, *, is_needed: bool) -> bool:
        """Rebase on the estimate in `reply` if it was requested and `is_needed`. Return whether that happened."""
        state, clock = self._state, self._clock
        if self._connections.complete_request(connection, _REQUEST) is None or not (reply.stripes and is_needed):
            return False
        # A malformed stripe must raise before any is replaced.
        for _ in decode_estimate(state, reply):
            pass
        stripes = reply.stripes
        report = connection.distance_report
        has_more_training = self.has_more_training(connection) or self.has_newer_base(connection)
        if report and has_more_training and not (report.is_provisional and report.is_current):
            stripes = self._add_provisional_change(reply)
        if has_more_training or not has_provisional_updates(state):
            drop_provisional_weight(self._writer)
        if report and has_more_training:
            self._replaced_at = clock.now
            distance = state.training.distance.merge(report.distance)
            distance = replace(distance, copied=max(distance.copied, report.distance.published))
            self._writer.write(replace(state.training, distance=distance))
        self.record_equal_estimate(connection)
        for index, data in enumerate(stripes):
            self._writer.write(StripeRebased(index, data))
        if has_more_training and state.holding.weight > 0 and not state.counted:
            # In pairs, the mass of the held weight alone would restore the old estimate.
            assume_provisional_weight(self._writer)
        self._counters["stale_shares_limited"] += clock.is_stale and state.holding.weight > 0
        clock.record_mix(clock.local_time - reply.age_s, reply.mixed_round)
        self._writer.write(clock.build_record())
        self._offered_at = -math.inf
        self._estimate_distance = self._estimate_distance.merge(report.distance if report else TrainingDistance())
        return True

    def record_equal_estimate(self, connection: Connection) -> None:
        """Take the distance of the peer on `connection`, whose estimate this weightless peer has fetched."""
        state, report = self._state, connection.distance_report
        if report is None or state.holding.weight > 0:
            return
        distance = state.training.distance.merge(report.distance)
        # A copy must not seem to have more training than its source.
        if _sum_distance(state.training.distance) < _sum_distance(distance) <= _sum_distance(report.distance):
            self._writer.write(replace(state.training, distance=distance))

    def _add_provisional_change(self, reply: NewerEstimateReply) -> tuple[Buffer, ...]:
        """Return the estimate in `reply` with this peer's provisional updates, unless they repeat its training."""
        state = self._state
        if has_training(state):
            return reply.stripes
        change = compute_provisional_change(state)
        return tuple(
            encode_exact(state.holding.cast_values(values + stripe.select(change)), stripe.bounds)
            for stripe, values in decode_estimate(state, reply)
        )
