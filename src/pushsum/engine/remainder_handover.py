"""Passes a leaver's rounding remainders to neighbors, since they matter if a tensor shrinks later.

A copy of a block's remainder has a label, and goes to any neighbor. The remainder of the leaver's own updates would
show which values those have changed. It is split into two shares, each of which alone is uniform noise, and two
neighbors add one each to their own remainders. A share has no label: the leaver subtracts it once it is confirmed, so
one whose confirmation is lost counts twice. That error is no greater than the remainder of an absent author.
"""

import math
import random
from dataclasses import dataclass

import numpy as np

from pushsum.accounts.grid import find_fine_segments
from pushsum.accounts.records import RemainderAdded
from pushsum.accounts.state import ReplicaState
from pushsum.accounts.sums import compact_mass, encode_mass
from pushsum.base.arrays import Bounds, Float64Array
from pushsum.codec.fixed_point import Segments
from pushsum.codec.random_bits import draw_secret_bytes
from pushsum.errors import ProtocolError
from pushsum.roster.context import Context
from pushsum.roster.neighbors import Neighbor, Neighbors
from pushsum.rpc.calls import Call, Request
from pushsum.wire.messages.handover import Confirmation, RemainderCopy, RemainderShare
from pushsum.wire.messages.shares import CallBody

# The bits of each value of a share. What stays on the leaver's disk is 2 ** -9 of its rounding step.
_SHARE_BIT_COUNT = 8
_MIN_EXPONENT = -1000


@dataclass(slots=True)
class _Delivery:
    body: RemainderCopy | RemainderShare
    payloads: list[bytes]
    call: Call[CallBody] | None = None
    retry_at: float = -math.inf
    is_confirmed: bool = False


class RemainderHandover:
    """The state of one call to `leave`."""

    def __init__(self, context: Context, neighbors: Neighbors) -> None:
        self._context = context
        self._neighbors = neighbors
        # By block id.
        self._copies: dict[int, _Delivery] = {}
        self._shares: list[_Delivery] = []
        # Each stripe's `sealed_label` when `_shares` were drawn. A later entry leaves another remainder.
        self._sealed_labels: list[int] | None = None

    @property
    def is_waiting(self) -> bool:
        return not all(each.is_confirmed for each in self._list_deliveries())

    def cancel(self) -> None:
        for call in filter(None, (each.call for each in self._list_deliveries())):
            call.cancel()

    def advance(self, *, is_ready: bool) -> None:
        """Deliveries start only if `is_ready`, which is when the peer's updates are published."""
        for delivery in self._list_deliveries():
            self._finish_delivery(delivery)
        if not is_ready:
            return
        self._add_deliveries()
        context = self._context
        for delivery in self._list_deliveries():
            is_due = delivery.call is None and context.clock.is_due(delivery.retry_at)
            if is_due and (recipients := self._list_recipients(delivery)):
                contact = context.rng.choice(recipients).contact
                delivery.call = context.calls.start_call(contact, delivery.body, delivery.payloads)
                self._count_exposure(delivery)

    def _list_deliveries(self) -> list[_Delivery]:
        return [*self._copies.values(), *self._shares]

    def _add_deliveries(self) -> None:
        state = self._context.state
        for index, log in enumerate(state.logs):
            for block_id in log.block_remainders.keys() & state.accounts[index].remainders.keys() - self._copies.keys():
                self._copies[block_id] = _Delivery(RemainderCopy(index, block_id), [log.block_remainders[block_id]])
        sealed_labels = [log.sealed_label for log in state.logs]
        if sealed_labels != self._sealed_labels and all(each.is_confirmed for each in self._shares):
            body = RemainderShare(any(log.has_had_update for log in state.logs))
            by_stripe = [_encode_shares(state, stripe.index, self._context.rng) for stripe in state.stripes]
            self._shares = [_Delivery(body, list(each)) for each in zip(*by_stripe, strict=True) if any(each)]
            self._sealed_labels = sealed_labels

    def _finish_delivery(self, delivery: _Delivery) -> None:
        context, call = self._context, delivery.call
        if call is None or not call.is_finished or delivery.is_confirmed:
            return
        if call.reply is None:
            delivery.call, delivery.retry_at = None, context.clock.now + context.clock.failure_retry_s
            return
        if isinstance(delivery.body, RemainderShare):
            for index, data in enumerate(delivery.payloads):
                context.save_record(RemainderAdded(index, data, -1.0, has_update=False))
        delivery.is_confirmed, delivery.payloads = True, []

    def _list_recipients(self, delivery: _Delivery) -> list[Neighbor]:
        """Prefer a neighbor that lacks the other share, or that is not the owner, which has the block's remainder."""
        context, available = self._context, self._neighbors.list_available()
        if isinstance(delivery.body, RemainderCopy):
            accounts = context.state.accounts[delivery.body.stripe_index].by_id.values()
            avoided_ids, may_share = [each.head.owner_id for each in accounts], True
        else:
            avoided_ids = self._list_share_recipient_ids()
            may_share = context.settings.small_batch_policy != "hold" or not delivery.body.has_update
        preferred = [each for each in available if each.contact.peer_id not in avoided_ids]
        return preferred or (available if may_share else [])

    def _list_share_recipient_ids(self) -> list[int]:
        return [each.call.contact.peer_id for each in self._shares if each.call is not None]

    def _count_exposure(self, delivery: _Delivery) -> None:
        peer_ids = self._list_share_recipient_ids()
        if (
            isinstance(delivery.body, RemainderShare)
            and delivery.body.has_update
            and len(set(peer_ids)) < len(peer_ids)
        ):
            self._context.counters["exposed_uploads"] += sum(map(bool, delivery.payloads))


def accept_remainder_share(context: Context, request: Request[CallBody], body: RemainderShare) -> None:
    """Add the share to this peer's remainders and confirm it, or raise ProtocolError."""
    stripes = context.state.stripes
    if len(request.payloads) != len(stripes):
        raise ProtocolError(f"a RemainderShare must have {len(stripes)} payloads, got {len(request.payloads)}")
    for stripe, data in zip(stripes, request.payloads, strict=True):
        # As in `AuthorLog.drop_join_remainder`.
        if body.has_update or not context.state.progress[stripe.index].branches:
            context.save_record(RemainderAdded(stripe.index, data, 1.0, body.has_update))
    request.send_reply(Confirmation())


def split_remainder(remainder: Float64Array, bounds: Bounds, rng: random.Random) -> tuple[Float64Array, Float64Array]:
    """Return two shares whose sum is `remainder`, rounded.

    Stochastic rounding adds a uniform dither and rounds to the nearest step, and the error of that is uniform too. The
    shares are a dither and an error, drawn from those with this sum. Neither depends on the value that was rounded.
    """
    segments, limit = Segments(bounds), 2 ** (_SHARE_BIT_COUNT - 1)
    peaks = segments.compute_peaks(remainder)
    exponents = np.maximum(np.frexp(peaks)[1] - _SHARE_BIT_COUNT, _MIN_EXPONENT)
    units = np.repeat(np.ldexp(1.0, exponents), segments.lengths)
    total = np.rint(remainder / units)
    low, high = np.maximum(-limit, total - limit), np.minimum(limit, total + limit)
    fractions = draw_secret_bytes(rng, 2 * len(total)).view(np.uint16) / 2**16
    first = np.floor(low + fractions * (high - low + 1)) * np.repeat(peaks > 0, segments.lengths)
    return first * units, (total - first) * units


def _encode_shares(state: ReplicaState, stripe_index: int, rng: random.Random) -> tuple[bytes, bytes]:
    """Omit fine segments, whose remainders are 2 ** 24 times smaller. A share could make a variance negative."""
    remainder, bounds = state.logs[stripe_index].unsealed_mass, state.stripes[stripe_index].bounds
    if not len(remainder):
        return b"", b""
    average = state.compute_average(stripe_index)
    is_fine = find_fine_segments(state, stripe_index, average if len(average) else remainder)
    first, second = split_remainder(np.where(np.repeat(is_fine, np.diff(bounds)), 0.0, remainder), bounds, rng)
    return encode_mass(compact_mass(first), bounds), encode_mass(compact_mass(second), bounds)
