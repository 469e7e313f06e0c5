"""Pairwise push-sum: finding a partner and agreeing on a share before any payload moves.

A push is Offer, then Accept or Decline. A pull is a Request, which the donor answers with an Offer. A declined or
failed attempt moves on to another candidate at once, and nothing is ever queued.
"""

from dataclasses import dataclass, field
from enum import Enum

from pushsum.protocol import policy
from pushsum.protocol.connections import Connection, Connections
from pushsum.protocol.context import Context
from pushsum.protocol.membership import Membership
from pushsum.protocol.messages import Accept, Decline, Offer, Request, Withdraw
from pushsum.protocol.shares import Float32Plan, HandoverPlan
from pushsum.protocol.standing import Standing
from pushsum.protocol.transfers import Transfers

_MAX_CANDIDATE_COUNT = 4
# Each open transfer holds a share in memory. Transfers that have stalled count only toward the larger limit.
_MAX_PROGRESSING_COUNT = 2
_MAX_OPEN_COUNT = 4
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

    def start_round(self, preferred: Connection | None) -> None:
        context, standing = self._context, self._standing
        if not context.can_move_mass or context.is_handing_over:
            return
        if context.address is None or standing.weight == 0 or standing.clock.is_stale or not standing.has_caught_up:
            self.start(Purpose.PULL)
        if standing.weight > 0:
            self.start(Purpose.PUSH, preferred)

    def start(self, purpose: Purpose, preferred: Connection | None = None) -> None:
        """Start an attempt, unless one with the same purpose is making progress."""
        for (connection, _), attempt in self._attempts.items():
            if attempt.purpose is purpose and not self._connections.is_unresponsive(connection):
                return
        self._try_next(_Attempt(purpose, self._context.now), preferred)

    def handle_request(self, connection: Connection, request: Request) -> None:
        self._standing.observe(request.profile)
        if self._can_send() and self._standing.weight > 0 and not self._context.is_handing_over:
            self._send_offer(connection, _Attempt(Purpose.DONATION, self._context.now), is_forced=True)
        else:
            self._decline(connection, 0)

    def handle_offer(self, connection: Connection, offer: Offer) -> None:
        self._standing.observe(offer.profile)
        if offer.answers_request:
            self._end_attempt(connection, 0)
        if self._can_receive() and self._transfers.is_new(connection, offer.number) and self._wants(offer):
            self._transfers.expect(connection, offer.number)
            self._connections.send(connection, Accept(offer.number, self._standing.build_profile()))
        else:
            self._decline(connection, offer.number)

    def handle_accept(self, connection: Connection, accept: Accept) -> None:
        context = self._context
        self._standing.observe(accept.profile)
        attempt = self._end_attempt(connection, accept.number)
        if attempt is None:
            return
        is_handover = attempt.purpose is Purpose.HANDOVER
        if self._can_send() and is_handover == context.is_handing_over:
            if is_handover and self._transfers.count_outbound()[0] == 0:
                weight = context.state.holding.weight
                self._transfers.send(connection, accept.number, weight, HandoverPlan(), attempt.started_at)
                return
            if not is_handover and (weight := policy.choose_share_weight(context, self._standing, accept.profile)):
                self._transfers.send(connection, accept.number, weight, Float32Plan(), attempt.started_at)
                return
        self._connections.send(connection, Withdraw(accept.number))

    def handle_decline(self, connection: Connection, decline: Decline) -> None:
        self._standing.observe(decline.profile)
        attempt = self._end_attempt(connection, decline.number)
        if attempt is not None:
            self._try_next(attempt)

    def handle_withdraw(self, connection: Connection, withdraw: Withdraw) -> None:
        self._transfers.cancel((connection.peer.incarnation, withdraw.number))

    def handle_closed(self, connection: Connection) -> None:
        for key in [key for key in self._attempts if key[0] is connection]:
            attempt = self._attempts.pop(key)
            # After a timeout, later rounds have already started their own attempts.
            if self._context.now - attempt.started_at < self._context.period_s:
                self._try_next(attempt)

    def _try_next(self, attempt: _Attempt, connection: Connection | None = None) -> None:
        if attempt.purpose is Purpose.DONATION or len(attempt.tried) >= _MAX_CANDIDATE_COUNT:
            return
        connection = connection or self._membership.choose_partner(attempt.tried)
        if connection is None:
            return
        attempt.tried.add(connection.address)
        is_forced = len(attempt.tried) == _MAX_CANDIDATE_COUNT or not self._membership.count_partners(attempt.tried)
        if attempt.purpose is Purpose.PULL:
            self._attempts[connection, 0] = attempt
            self._connections.ask(connection, Request(self._standing.build_profile(), is_forced), _REQUEST)
        else:
            self._send_offer(connection, attempt, is_forced=is_forced)

    def _send_offer(self, connection: Connection, attempt: _Attempt, *, is_forced: bool) -> None:
        number = self._transfers.allocate_number()
        self._attempts[connection, number] = attempt
        offer = Offer(
            number,
            self._standing.build_profile(),
            is_forced,
            is_handover=attempt.purpose is Purpose.HANDOVER,
            answers_request=attempt.purpose is Purpose.DONATION,
        )
        self._connections.ask(connection, offer, number)

    def _end_attempt(self, connection: Connection, number: int) -> _Attempt | None:
        self._connections.fulfil(connection, number or _REQUEST)
        return self._attempts.pop((connection, number), None)

    def _decline(self, connection: Connection, number: int) -> None:
        self._context.counters["offers_declined"] += 1
        self._connections.send(connection, Decline(number, self._standing.build_profile()))

    def _wants(self, offer: Offer) -> bool:
        standing = self._standing
        if offer.is_handover and not offer.is_forced:
            return standing.weight <= policy.HEIR_WEIGHT_CAP * standing.mean_partner_weight
        return True

    def _can_send(self) -> bool:
        return self._context.can_move_mass and _has_room(*self._transfers.count_outbound())

    def _can_receive(self) -> bool:
        context = self._context
        # A leaver that is in debt needs weight to pay with.
        is_refusing = context.is_handing_over and not context.state.compute_owed_weight()
        return context.can_move_mass and not is_refusing and _has_room(*self._transfers.count_inbound())


def _has_room(open_count: int, progressing_count: int) -> bool:
    return open_count < _MAX_OPEN_COUNT and progressing_count < _MAX_PROGRESSING_COUNT
