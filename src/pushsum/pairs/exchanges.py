"""The rule of push-sum: a peer hands half of each of its shares to a fresh random partner, and gets half of that one's.

    peer -- PairInvitation --> partner      which answers with the epochs that both are in
    peer <-- PairHalves -----> partner      two calls at once, so that both directions of each link are in use

The invitation has no mass, so a dead, paused or slow partner costs only a timeout. One exchange serves all epochs.
A peer whose halves take long to send declines other exchanges, since halves that are in transit do not mix.
"""

import math
from collections.abc import Collection, Iterable
from dataclasses import dataclass

from pushsum.base.contacts import Contact
from pushsum.errors import ProtocolError
from pushsum.pairs.epochs import EpochTask
from pushsum.pairs.link_speed import LinkSpeed
from pushsum.pairs.partners import Partners
from pushsum.pairs.precision import Grid
from pushsum.pairs.share import PAYLOAD_COUNT, Share, decode_share
from pushsum.roster.context import Context
from pushsum.roster.limit_checks import check_weight
from pushsum.rpc.calls import Call, CallState, Request
from pushsum.wire.messages.handover import Confirmation
from pushsum.wire.messages.pairs import PairHalves, PairInvitation
from pushsum.wire.messages.shares import CallBody

# An epoch needs a fixed number of exchanges, so a higher rate only ends it sooner. Links usually allow fewer.
MAX_EXCHANGES_PER_ROUND = 32
# An invitation that has had no answer for this many intervals no longer delays the next.
_OVERDUE_INTERVAL_COUNT = 3
_MAX_INVITATION_COUNT = 4
# A peer whose shares are all empty invites once in this many intervals.
_EMPTY_INTERVAL_COUNT = 4
# A transfer is long if it takes more than this many intervals.
_LONG_INTERVAL_COUNT = 2


@dataclass(slots=True, eq=False)
class Participation:
    """This peer's soft state in one epoch."""

    grid: Grid
    share: Share
    # Only at the owner.
    task: EpochTask | None

    def take_half(self) -> Share:
        self.share, half = self.share.split_halves(self.grid)
        return half

    def add_half(self, half: Share) -> None:
        if self.task is not None:
            self.task.record_exchange(self.share, half)
        self.share += half


@dataclass(frozen=True, slots=True)
class _Transfer:
    call: Call[CallBody]
    started_at: float
    collection_ids: tuple[int, ...]
    # Of the masses.
    size_bytes: int


class Exchanges:
    def __init__(self, context: Context, partners: Partners) -> None:
        self._context = context
        self._partners = partners
        self.speed = LinkSpeed(context.clock)
        # By collection id. `Mixer` adds and removes them.
        self.participations: dict[int, Participation] = {}
        # Each with its start.
        self._invitations: list[tuple[Call[CallBody], float]] = []
        self._transfers: list[_Transfer] = []
        self._next_at = -math.inf

    @property
    def is_exchanging(self) -> bool:
        return bool(self._transfers)

    @property
    def _interval_s(self) -> float:
        return self._context.clock.period_s / MAX_EXCHANGES_PER_ROUND

    @property
    def _is_busy(self) -> bool:
        """Whether a transfer is open that has taken long, or probably will."""
        if not self._transfers:
            return False
        last = self._transfers[-1]
        expected_s = (self.speed.duration_s or math.inf) if last.size_bytes else 0
        duration_s = max(expected_s, self._context.clock.now - last.started_at)
        return duration_s > _LONG_INTERVAL_COUNT * self._interval_s

    def handle_invitation(self, request: Request[CallBody], body: PairInvitation, *, is_slow: bool) -> None:
        collection_ids = [key for key in body.collection_ids if key in self.participations]
        if is_slow and not collection_ids:
            request.refuse()
            return
        self._finish_calls()
        collection_ids = [] if self._is_busy else collection_ids
        request.send_reply(self._build_invitation(collection_ids))
        self._record_invitation(request.sender, body)
        self._send_halves(request.sender, collection_ids)

    def handle_halves(self, request: Request[CallBody], body: PairHalves) -> None:
        """Add the halves of the epochs that this peer is in, or raise ProtocolError."""
        if len(request.payloads) != (expected_count := PAYLOAD_COUNT * len(body.halves)):
            raise ProtocolError(f"a PairHalves must have {expected_count} payloads, got {len(request.payloads)}")
        # The partner's answer may be in the same batch, and this peer must halve its shares before it adds to them.
        self._finish_calls()
        for index, (key, conditions) in enumerate(body.halves):
            if (participation := self.participations.get(key)) is not None:
                payloads = request.payloads[index * PAYLOAD_COUNT : (index + 1) * PAYLOAD_COUNT]
                half = decode_share(payloads, conditions, participation.grid.bounds)
                if (sender := self._context.connections.get_by_contact(request.sender)) is not None:
                    check_weight(sender, half.find_weight_units(request.sender.peer_id))
                # Once all terms have spread, every half has these rows, and none needs to send them.
                if half and half.rows == participation.share.rows:
                    self._context.calls.cache_payload(half.rows)
                participation.add_half(half)
                self._context.counters["shares_received"] += bool(half)
        request.send_reply(Confirmation())

    def advance(self) -> None:
        for transfer in self._transfers:
            if self.participations.keys().isdisjoint(transfer.collection_ids):
                transfer.call.cancel()
        self._finish_calls()
        if self.participations and not self._is_busy and len(self._invitations) < _MAX_INVITATION_COUNT:
            self._invite_partner()

    def _invite_partner(self) -> None:
        context, clock = self._context, self._context.clock
        overdue_times = (each + _OVERDUE_INTERVAL_COUNT * self._interval_s for _, each in self._invitations)
        if not clock.is_due(max([self._next_at, *overdue_times])):
            return
        is_needed = any(each.share or each.task for each in self.participations.values())
        interval_count = context.rng.uniform(0.5, 1.5) * (1 if is_needed else _EMPTY_INTERVAL_COUNT)
        self._next_at = clock.now + interval_count * self._interval_s
        clock.schedule(self._next_at)
        if (
            contact := self._partners.draw_partner({call.contact.peer_id for call, _ in self._invitations})
        ) is not None:
            call = context.calls.start_call(contact, self._build_invitation(self.participations))
            self._invitations.append((call, clock.now))

    def _finish_calls(self) -> None:
        context, invitations, transfers = self._context, self._invitations, self._transfers
        self._invitations = [each for each in invitations if not each[0].is_finished]
        self._transfers = [each for each in transfers if not each.call.is_finished]
        for transfer in transfers:
            if transfer.call.state is CallState.ANSWERED and transfer.size_bytes:
                self.speed.record_transfer(context.clock.now - transfer.started_at, transfer.size_bytes)
            elif transfer.call.state is CallState.CANCELLED:
                self.speed.record_unfinished_transfer(context.clock.now - transfer.started_at, transfer.size_bytes)
            elif transfer.call.state in (CallState.FAILED, CallState.REFUSED):
                # A repeated half would lower the fractions of all other authors, so one that may have arrived is lost.
                context.counters["halves_lost"] += bool(transfer.size_bytes)
                self._partners.record_failure(transfer.call.contact.peer_id)
        for call, _ in invitations:
            if isinstance(call.reply, PairInvitation):
                self._record_invitation(call.contact, call.reply)
                context.counters["pair_exchanges"] += self._send_halves(call.contact, call.reply.collection_ids)
            elif call.is_finished:
                self._partners.record_failure(call.contact.peer_id)

    def _build_invitation(self, collection_ids: Iterable[int]) -> PairInvitation:
        return PairInvitation(tuple(collection_ids), self._partners.list_samples(), self.speed.bytes_per_s)

    def _record_invitation(self, contact: Contact, invitation: PairInvitation) -> None:
        self._partners.record_answer(contact, invitation.samples)
        self.speed.record_partner(invitation.bytes_per_s)

    def _send_halves(self, contact: Contact, collection_ids: Collection[int]) -> bool:
        """Send half of this peer's share in each of those epochs, and return whether it is in any."""
        context, payloads, headers = self._context, [], []
        for key, participation in self.participations.items():
            if key in collection_ids:
                half = participation.take_half()
                headers.append((key, half.conditions))
                payloads += half.encode_payloads(participation.grid.bounds)
                context.counters.update(halves_sent=int(bool(half)), shares_sent=int(bool(half)))
        if headers:
            call = context.calls.start_call(contact, PairHalves(tuple(headers)), payloads)
            keys = tuple(key for key, _ in headers)
            self._transfers.append(
                _Transfer(call, context.clock.now, keys, sum(map(len, payloads[PAYLOAD_COUNT - 1 :: PAYLOAD_COUNT])))
            )
            self._partners.record_partner(contact.peer_id)
        return bool(headers)
