"""Pairwise push-sum: finding a partner and agreeing on a share before any payload moves.

A push is Offer, then Accept or Decline. A pull is a Request, which the donor answers with an Offer. A declined or
failed attempt moves on to another candidate at once. If the last one has no free slot, it puts the peer on a waitlist.
"""

from dataclasses import dataclass, field
from enum import Enum

from pushsum.errors import ProtocolError
from pushsum.protocol import policy
from pushsum.protocol.connections import Connection, Connections
from pushsum.protocol.context import Context
from pushsum.protocol.membership import Membership
from pushsum.protocol.messages import Accept, Decline, Offer, Profile, Request, Withdraw
from pushsum.protocol.shares import Float32Plan, HandoverPlan, LatticePlan
from pushsum.protocol.standing import Standing
from pushsum.protocol.transfers import Transfers
from pushsum.protocol.waitlist import Waitlist
from pushsum.tensors import sketch

_MAX_CANDIDATE_COUNT = 4
_MAX_ATTEMPT_TIMEOUT_COUNT = 8
# A peer that nobody has pushed to for this long pulls. Such peers are what keeps the worst error high.
_PULL_AGE_ROUNDS = 3
_LIGHT_WEIGHT_RATIO = 0.02
_REFRESH_PACE_FRACTION = 0.5
# A donation to a leaf waits for the next group only if the last one ended this recently.
_MAX_GROUP_AGE_ROUNDS = 4
_REQUEST = "request"


class Purpose(Enum):
    PUSH = "push"
    PULL = "pull"
    # An offer that answers a Request.
    DONATION = "donation"
    HANDOVER = "handover"


@dataclass(slots=True)
class _Attempt:
    purpose: Purpose
    started_at: float
    sketch_seed: int
    may_retry: bool
    was_deferred: bool = False
    serves_waitlist: bool = False
    tried: set[str | None] = field(default_factory=set)


class Pairs:
    def __init__(
        self,
        context: Context,
        connections: Connections,
        membership: Membership,
        transfers: Transfers,
        standing: Standing,
    ) -> None:
        self._context = context
        self._connections = connections
        self._membership = membership
        self._transfers = transfers
        self._standing = standing
        # Keyed by (connection, offer number); number 0 is a Request.
        self._attempts: dict[tuple[Connection, int], _Attempt] = {}
        self._has_donated = False
        # Attempts that every candidate declined, each with the time of its one further try.
        self._retries: dict[Purpose, float] = {}
        # The address of a leaf that has pulled -> when to refresh it unasked, halfway to its next pull.
        self._refreshes: dict[str, float] = {}
        # Addresses of leaves whose donation waits until a group has mixed this peer's last update.
        self._deferred_leaves: list[str] = []
        self._group_mixed_at = -float("inf")
        # This peer pulls from a waiting peer that offered, and donates to one that asked.
        self._waitlists = {purpose: Waitlist(connections) for purpose in (Purpose.PULL, Purpose.DONATION)}

    def start_round(self, preferred: Connection | None) -> None:
        context, standing = self._context, self._standing
        if not context.can_move_mass or context.is_handing_over:
            return
        is_behind = standing.clock.age_rounds > _PULL_AGE_ROUNDS * standing.pace.rounds or not standing.has_caught_up
        is_light = standing.weight < _LIGHT_WEIGHT_RATIO * standing.mean_partner_weight
        lacks_weight = is_light or standing.defers_mass or self._needs_weight()
        if is_behind or lacks_weight or standing.clock.is_stale or context.address is None:
            self.start(Purpose.PULL)
        # A donation was this round's push.
        has_share = standing.weight > 0 and (standing.is_leaf or context.state.holding.pending is None)
        if has_share and not self._has_donated and self._transfers.budget.has_room:
            self.start(Purpose.PUSH, preferred)
        self._has_donated = False

    def start(self, purpose: Purpose, preferred: Connection | None = None) -> None:
        """Start an attempt, unless one with the same purpose is making progress."""
        if not self._list_progressing(purpose):
            self._try_next(self._create_attempt(purpose), preferred)

    def serve_waitlists(self) -> None:
        """Give each free slot to the peer that has waited longest. Called after every message."""
        if not self._context.can_move_mass or self._context.is_handing_over:
            return
        for purpose, waitlist in self._waitlists.items():
            connection = waitlist.find_next()
            if connection is not None and self._has_slot(purpose) and not self._is_serving(purpose):
                waitlist.remove(connection)
                attempt = _Attempt(purpose, self._context.now, self._context.rng.getrandbits(32), may_retry=False)
                attempt.serves_waitlist = True
                self._send_attempt(connection, attempt, is_forced=True)

    def handle_timer(self) -> None:
        for purpose in [purpose for purpose, retry_at in self._retries.items() if self._context.is_due(retry_at)]:
            del self._retries[purpose]
            if not self._context.is_handing_over:
                self._try_next(self._create_attempt(purpose, is_retry=True))
        for address in [address for address, due_at in self._refreshes.items() if self._context.is_due(due_at)]:
            del self._refreshes[address]
            if not self._context.is_handing_over:
                connection = self._connections.connect(address)
                self._send_attempt(connection, self._create_attempt(Purpose.DONATION), is_forced=True)

    def handle_group_mixed(self) -> None:
        self._group_mixed_at = self._context.now
        addresses, self._deferred_leaves = self._deferred_leaves, []
        for address in addresses:
            attempt = self._create_attempt(Purpose.DONATION)
            attempt.was_deferred = True
            self._send_attempt(self._connections.connect(address), attempt, is_forced=True)

    def handle_request(self, connection: Connection, request: Request) -> None:
        self._observe(connection, request.profile)
        would_donate = not self._context.is_handing_over and policy.should_donate(self._standing, request)
        if (
            would_donate
            and self._take_turn(connection, Purpose.DONATION, may_wait=request.is_forced)
            and self._can_send(request.profile)
        ):
            self._send_attempt(connection, self._create_attempt(Purpose.DONATION), is_forced=True)
            if request.profile.is_leaf and request.profile.pace is not None and connection.address is not None:
                due_at = self._context.now + _REFRESH_PACE_FRACTION * request.profile.pace * self._context.period_s
                self._refreshes[connection.address] = due_at
                self._context.schedule(due_at)
        else:
            self._decline(connection, 0)

    def handle_offer(self, connection: Connection, offer: Offer) -> None:
        state, standing, transfers = self._context.state, self._standing, self._transfers
        self._observe(connection, offer.profile)
        if offer.answers_request:
            self._end_attempt(connection, 0)
        would_accept = policy.should_accept_share(standing, offer, transfers.is_receiving)
        if not (would_accept and transfers.is_new(connection, offer.number) and self._can_receive(connection, offer)):
            self._decline(connection, offer.number)
            return
        own_sketch = None
        if not offer.is_handover:
            own_sketch = sketch.compute_sketch(state.holding.estimate, state.schema.bounds, offer.sketch_seed)
        transfers.expect(connection, offer.number)
        accept = Accept(offer.number, standing.build_profile(), own_sketch, self._needs_weight())
        self._connections.send(connection, accept)

    def handle_accept(self, connection: Connection, accept: Accept) -> None:
        context = self._context
        self._observe(connection, accept.profile)
        was_awaited = accept.number in connection.waits
        attempt = self._end_attempt(connection, accept.number)
        if attempt is None:
            if was_awaited:
                self._connections.send(connection, Withdraw(accept.number))
            return
        if attempt.purpose is not Purpose.HANDOVER:
            self._send_share(connection, accept, attempt)
        elif context.is_handing_over and context.can_move_mass and not self._transfers.is_sending:
            self._transfers.send(connection, accept.number, context.state.holding.weight, HandoverPlan())
        else:
            self._connections.send(connection, Withdraw(accept.number))

    def handle_decline(self, connection: Connection, decline: Decline) -> None:
        self._observe(connection, decline.profile)
        attempt = self._end_attempt(connection, decline.number)
        if attempt is not None and not self._try_next(attempt) and attempt.may_retry:
            self._schedule_retry(attempt.purpose)

    def handle_withdraw(self, connection: Connection, withdraw: Withdraw) -> None:
        was_expected = self._transfers.cancel((connection.peer.incarnation, withdraw.number))
        if was_expected and withdraw.agreed_mixed_at is not None:
            self._standing.record_mix(withdraw.agreed_mixed_at, replaces_estimate=True)
        elif was_expected and self._standing.clock.is_stale:
            self._schedule_retry(Purpose.PULL)

    def abandon(self, connection: Connection) -> None:
        """Move the attempts on a closed or late connection to other candidates."""
        for key in [key for key in self._attempts if key[0] is connection]:
            attempt = self._attempts.pop(key)
            # After a timeout, a fast peer's later rounds have already started their own attempts.
            if self._context.now - attempt.started_at < self._context.period_s * self._standing.pace.rounds:
                self._try_next(attempt)

    def _send_share(self, connection: Connection, accept: Accept, attempt: _Attempt) -> None:
        context, standing, receiver = self._context, self._standing, accept.profile
        can_send = self._can_send(receiver) and not context.is_handing_over
        weight = policy.choose_share_weight(context, standing, receiver) if can_send else 0
        if weight == 0 or self._defer_donation(connection, accept, attempt):
            self._connections.send(connection, Withdraw(accept.number))
            return
        if accept.sketch is None:
            raise ProtocolError(f"the acceptance of offer {accept.number} has no sketch")
        distances = policy.measure_distances(context, weight, accept.sketch, attempt.sketch_seed)
        influence = policy.compute_influence(standing, weight, receiver)
        if not accept.needs_weight and policy.is_agreement(context, influence * distances, accept.sketch):
            context.counters["agreements"] += 1
            self._connections.send(connection, Withdraw(accept.number, standing.clock.mixed_at))
            standing.record_sent_updates(context.state.receipts.count)
            if not standing.is_leaf:
                standing.record_mix(receiver.mixed_at, replaces_estimate=True)
            return
        self._has_donated |= attempt.purpose is Purpose.DONATION and not receiver.is_leaf
        if context.settings.share_encoding == "float32":
            self._transfers.send(connection, accept.number, weight, Float32Plan())
        else:
            plan = LatticePlan(policy.choose_step_ratio(standing, weight, receiver) * distances, attempt.sketch_seed)
            self._transfers.send(connection, accept.number, weight, plan, distances)

    def _defer_donation(self, connection: Connection, accept: Accept, attempt: _Attempt) -> bool:
        """A leaf takes a donation as its estimate, so it should not get one that holds an unmixed local update."""
        context = self._context
        has_unmixed_update = self._standing.mixed_update_index < context.state.receipts.count
        is_group_due = context.now - self._group_mixed_at < _MAX_GROUP_AGE_ROUNDS * context.period_s
        can_wait = accept.profile.is_leaf and not accept.needs_weight and not attempt.was_deferred
        if not (has_unmixed_update and is_group_due and can_wait) or connection.address is None:
            return False
        if connection.address not in self._deferred_leaves:
            self._deferred_leaves.append(connection.address)
        return True

    def _schedule_retry(self, purpose: Purpose) -> None:
        """Rounds keep their phase, so the same partner may be busy at this moment of every round."""
        self._retries[purpose] = self._context.now + self._context.rng.uniform(0.1, 0.6) * self._context.period_s
        self._context.schedule(self._retries[purpose])

    def _create_attempt(self, purpose: Purpose, *, is_retry: bool = False) -> _Attempt:
        may_retry = not is_retry and purpose in (Purpose.PUSH, Purpose.PULL)
        return _Attempt(purpose, self._context.now, self._context.rng.getrandbits(32), may_retry)

    def _try_next(self, attempt: _Attempt, connection: Connection | None = None) -> bool:
        """Ask the next candidate. Return False if there is none."""
        if attempt.purpose is Purpose.DONATION or attempt.serves_waitlist or len(attempt.tried) >= _MAX_CANDIDATE_COUNT:
            return False
        leaves = self._membership.get_leaf_addresses()
        if connection is None or connection.address in leaves:
            connection = self._membership.choose_partner(attempt.tried | leaves)
        # Only for a push is a leaf worse than no partner.
        if connection is None and attempt.purpose is not Purpose.PUSH:
            connection = self._membership.choose_partner(attempt.tried)
        if connection is None and attempt.purpose is Purpose.HANDOVER and None not in attempt.tried:
            connection = self._membership.choose_dial_only_partner()
        if connection is None:
            return False
        attempt.tried.add(connection.address)
        remaining_count = self._membership.count_partners(attempt.tried | leaves)
        is_forced = len(attempt.tried) == _MAX_CANDIDATE_COUNT or remaining_count == 0
        self._send_attempt(connection, attempt, is_forced=is_forced)
        return True

    def _send_attempt(self, connection: Connection, attempt: _Attempt, *, is_forced: bool) -> None:
        if attempt.purpose is Purpose.PULL:
            self._attempts[connection, 0] = attempt
            self._connections.ask(connection, Request(self._standing.build_profile(), is_forced), _REQUEST)
            return
        number = self._transfers.allocate_number()
        self._attempts[connection, number] = attempt
        offer = Offer(
            number,
            self._standing.build_profile(),
            is_forced,
            is_handover=attempt.purpose is Purpose.HANDOVER,
            answers_request=attempt.purpose is Purpose.DONATION,
            sketch_seed=attempt.sketch_seed,
        )
        self._connections.ask(connection, offer, number)

    def _end_attempt(self, connection: Connection, number: int) -> _Attempt | None:
        self._connections.fulfil(connection, number or _REQUEST)
        return self._attempts.pop((connection, number), None)

    def _decline(self, connection: Connection, number: int) -> None:
        self._context.counters["offers_declined"] += 1
        self._connections.send(connection, Decline(number, self._standing.build_profile()))

    def _observe(self, connection: Connection, profile: Profile) -> None:
        self._standing.observe(profile)
        self._membership.mark_leaf(connection.address, is_leaf=profile.is_leaf)

    def _needs_weight(self) -> bool:
        state = self._context.state
        # No sketch shows pending mass, so partners would otherwise find agreement and never send the weight for it.
        lacks_weight = state.holding.weight == 0 or self._standing.needs_weight_to_merge
        return lacks_weight or state.compute_owed_weight() > 0

    def _can_send(self, receiver: Profile) -> bool:
        # A stripe's correction is sized for the weight that its member had at the upload. A leaf takes too little
        # of that weight to matter.
        is_weight_free = not self._context.is_in_group or receiver.is_leaf
        return self._context.can_move_mass and is_weight_free and self._has_slot(Purpose.DONATION)

    def _can_receive(self, connection: Connection, offer: Offer) -> bool:
        context, standing = self._context, self._standing
        # A leaver that is in debt needs weight to pay with.
        if not context.can_move_mass or (context.is_handing_over and not context.state.compute_owed_weight()):
            return False
        # Other partners must not fill all the slots of the only peer to which a heavy one or a leaf can push.
        is_heavy = offer.profile.weight * _LIGHT_WEIGHT_RATIO > standing.weight
        is_stale = standing.clock.is_too_old(offer.profile.mixed_at, standing.clock.mixed_at)
        if offer.is_forced and ((is_heavy and not is_stale) or offer.profile.is_leaf):
            return self._transfers.has_spare_slot
        if offer.is_handover or offer.answers_request:
            return self._transfers.can_receive
        # A stale peer's share is limited, so it needs a donation first.
        return self._take_turn(connection, Purpose.PULL, may_wait=offer.is_forced and not is_stale)

    def _take_turn(self, connection: Connection, purpose: Purpose, *, may_wait: bool) -> bool:
        """Return whether a slot is free that no earlier peer waits for. If not, the peer may join the waitlist."""
        waitlist = self._waitlists[purpose]
        if self._has_slot(purpose) and waitlist.find_next() in (None, connection) and not self._is_serving(purpose):
            waitlist.remove(connection)
            return True
        if may_wait:
            waitlist.add(connection)
        return False

    def _has_slot(self, purpose: Purpose) -> bool:
        transfers = self._transfers
        return transfers.can_receive if purpose is Purpose.PULL else transfers.can_send and transfers.budget.has_room

    def _is_serving(self, purpose: Purpose) -> bool:
        return any(attempt.serves_waitlist for attempt in self._list_progressing(purpose))

    def _list_progressing(self, purpose: Purpose) -> list[_Attempt]:
        # Other traffic on a connection extends its waits, so an attempt whose reply was lost would never time out.
        cutoff = self._context.now - _MAX_ATTEMPT_TIMEOUT_COUNT * self._connections.timeout_s
        return [
            attempt
            for (connection, _), attempt in self._attempts.items()
            if attempt.purpose is purpose
            and attempt.started_at > cutoff
            and not self._connections.is_unresponsive(connection)
        ]
