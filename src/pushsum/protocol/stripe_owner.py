"""The owner's side of a group exchange: collect the members' copies of one stripe, and return their corrections.

An upload is only information: no mass moves and nothing is saved. Each correction is an ordinary exactly-once share
with zero weight, so a pair that fails costs only mixing. The owner goes ahead with whoever has arrived.
"""

from collections import deque
from dataclasses import dataclass

from pushsum.protocol.connections import Connection, Connections
from pushsum.protocol.context import Context
from pushsum.protocol.messages import GroupRoster, StripeInvite, StripeRefinementRequest, StripeUpload, Withdraw
from pushsum.protocol.stripes import Stripe
from pushsum.protocol.transfers import Transfers
from pushsum.protocol.weights import to_float
from pushsum.tensors import lattice, sketch

# Once half of the members have arrived, the rest get this multiple of the time that took, and at least half a round.
_STRAGGLER_FACTOR = 2.5
_MIN_WAIT_ROUNDS = 0.5
# The owner must answer before the members' connections time out.
_MAX_WAIT_TIMEOUT_FRACTION = 0.75


@dataclass(slots=True)
class _Member:
    number: int
    weight: float = 0.0
    decoding: lattice.Decoding | None = None


class StripeOwner:
    def __init__(
        self, context: Context, connections: Connections, transfers: Transfers, roster: GroupRoster, stripe: Stripe
    ) -> None:
        self._context = context
        self._connections = connections
        self._transfers = transfers
        self._roster = roster
        self._stripe = stripe
        self._members: dict[Connection, _Member] = {}
        self._sketch = sketch.compute_sketch(stripe.select(context.state.holding.estimate), stripe.bounds, roster.epoch)
        self._started_at = context.now
        self._deadline = context.now + _MAX_WAIT_TIMEOUT_FRACTION * connections.timeout_s
        self._arrival_count = 0
        self.is_finished = False

    def invite(self, connection: Connection) -> bool:
        if self.is_finished or len(self._members) >= self._roster.member_count - 1:
            return False
        if connection not in self._members:
            member = self._members[connection] = _Member(self._transfers.allocate_number())
            self._connections.send(connection, StripeInvite(self._roster.group_id, member.number, self._sketch))
        return True

    def handle_upload(self, connection: Connection, upload: StripeUpload) -> None:
        member, stripe = self._members.get(connection), self._stripe
        if member is None or upload.is_refinement != (member.decoding is not None):
            return
        if member.decoding is None:
            reference = stripe.select(self._context.state.holding.estimate)
            member.decoding = lattice.decode_points(upload.content, reference, stripe.bounds)
        elif member.decoding.request:
            lattice.apply_refinement(member.decoding, upload.content, stripe.bounds)
        else:
            return
        if member.decoding.request:
            self._connections.send(connection, StripeRefinementRequest(upload.group_id, member.decoding.request))
            return
        member.weight = to_float(upload.weight)
        self._arrival_count += 1
        if self._arrival_count == self._roster.member_count // 2:
            elapsed_s = self._context.now - self._started_at
            wait_s = max(_STRAGGLER_FACTOR * elapsed_s, _MIN_WAIT_ROUNDS * self._context.period_s)
            self._deadline = min(self._deadline, self._started_at + wait_s)

    def handle_closed(self, connection: Connection) -> None:
        self._members.pop(connection, None)

    def advance(self) -> None:
        context = self._context
        if self.is_finished:
            return
        is_complete = self._arrival_count >= self._roster.member_count - 1
        if is_complete or context.is_handing_over or context.is_due(self._deadline):
            self.is_finished = True
            self._return_corrections()

    def _return_corrections(self) -> None:
        context, members = self._context, self._members
        own_weight = to_float(context.state.compute_free_weight())
        arrived = []
        if own_weight > 0 and context.can_move_mass and not context.is_handing_over:
            # Light members come last: their steps are the least mass, so they leave the least error with the owner.
            arrived = sorted((each for each in members if members[each].weight), key=lambda each: -members[each].weight)
        uploads = deque(
            (members[each].weight, decoded.points) for each in arrived if (decoded := members[each].decoding)
        )
        own_values = self._stripe.select(context.state.holding.estimate)
        if uploads:
            corrections = self._stripe.build_corrections(own_values, own_weight, uploads)
            for connection, correction in zip(arrived, corrections, strict=True):
                self._transfers.send(connection, members.pop(connection).number, 0, correction)
        for connection, member in members.items():
            self._connections.send(connection, Withdraw(member.number))
        context.counters["stripes_missed"] += self._roster.member_count - 1 - len(arrived)
        members.clear()
